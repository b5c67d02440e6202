"""Fleets that are part of the way through their installation."""

from dataclasses import replace as changed

import numpy as np
from msgspec.structs import replace


def staged(fleet, installed: int, states_peak: bool = True):
    """The fleet of one feeder with only its first farms installed, and the true peak of the rest."""
    (feeder,) = fleet.feeders
    sites = tuple(replace(site, installed=index < installed) for index, site in enumerate(feeder.sites))
    rows = [fleet.row(site.site_id) for site in sites[installed:]]
    peak_kw = float(np.nansum(fleet.demand_kw[rows], 0).max()) if states_peak else None
    return changed(fleet, feeders=(replace(feeder, sites=sites, uninstalled_peak_kw=peak_kw),))
