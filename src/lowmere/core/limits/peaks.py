"""The peaks that a farm declares, by which it is reserved for whenever it is missing from a sum.

They go in the clear (P5), so they are rounded up, and are of the week that ended at midnight UTC. A change
then shows neither the hour nor the size of any reading. Only load beyond the connection is declared at once.
"""

from typing import NamedTuple

import numpy as np

from lowmere.core.grid.arrays import Floats, pack
from lowmere.core.grid.history import WEEK_DAYS, MeterHistory, Week
from lowmere.core.grid.site import DAY, Site
from lowmere.core.limits.scales import DAY_PARTS

# Each figure is rounded up to a power of its grain, in kW. The more it says of one reading, the coarser.
USUAL_GRAIN, HIGHEST_GRAIN, BEYOND_GRAIN = 1.1, 1.25, 2.0


class Declaration(NamedTuple):
    """What a farm declares. A farm with less than a day of readings declares nothing."""

    peaks: bytes = b""  # its usual peaks: the highest of the week's mean demand in each of DAY_PARTS, packed
    highest_kw: float = 0.0  # its declared peak: the week's highest demand
    has_sun: bool = True  # whether it generated anything in that week. If not, it has nothing to export.


def declaration(site: Site, history: MeterHistory, now: int, shadow_kw: float = 0.0) -> Declaration:
    """The farm's declaration in interval `now`. `shadow_kw` is the power of a battery that runs by itself."""
    latest, week = history.week_before(now), history.week_before(now - now % DAY)
    if latest.known < DAY:
        return Declaration()
    usual_kw = possible_demand_kw(site, week).mean(0)
    if week.known < DAY:
        week, usual_kw = latest, np.roll(possible_demand_kw(site, latest).mean(0), now % DAY)
    import_kw, _ = site.connection_kw
    highest_kw = rounded_up(possible_demand_kw(site, week).max() + shadow_kw, HIGHEST_GRAIN).clip(
        max=import_kw
    )
    load_kw = max((possible_demand_kw(site, each) - each.solar_kw).max() for each in (week, latest))
    if load_kw > import_kw:
        highest_kw = import_kw + rounded_up(load_kw - import_kw, BEYOND_GRAIN)
    peaks_kw = rounded_up(usual_kw.reshape(DAY_PARTS, -1).max(1), USUAL_GRAIN)
    has_sun = bool(week.solar_kw.any() or latest.solar_kw.any())
    return Declaration(pack(np.minimum(peaks_kw, highest_kw)), float(highest_kw), has_sun)


def possible_demand_kw(site: Site, week: Week) -> Floats:
    """The week's demand, with each spike that the farm's connection, battery and sun could have supplied.

    One that comes at the same time on most days counts whatever its size, since the listing may be too low.
    """
    read_kw = week.demand_kw + week.spikes_kw
    most_kw = site.connection_kw[0] + site.battery.kw + week.solar_kw
    is_routine = (week.spikes_kw > 0).sum(0) > WEEK_DAYS / 2
    return np.where((read_kw <= most_kw) | is_routine, read_kw, week.demand_kw)


def rounded_up(kw: Floats | float, grain: float) -> Floats:
    """The next power of `grain`, and at least 1 kW."""
    rounded_kw: Floats = grain ** np.ceil(np.log(np.maximum(kw, 1.0)) / np.log(grain))
    return rounded_kw
