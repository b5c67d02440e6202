"""The parts of a branch's cap on export that its farms are due. See branch_parts.py for when they rise."""

from collections.abc import Sequence

from lowmere.core.grid.cap_schedule import CapSpan
from lowmere.core.grid.site import Feeder, uncurtailed_kw
from lowmere.core.grid.tariff import SiteLimit


def export_limit(feeder: Feeder, branch_id: str, spans: Sequence[CapSpan]) -> SiteLimit:
    """A branch's caps on export, less what nothing can limit, in the parts that its farms are due."""
    unlimited_kw = uncurtailed_kw(feeder.sites_under(branch_id))
    return SiteLimit(
        tuple(due_parts(feeder, branch_id).items()), "export", tuple(spans), branch_id, unlimited_kw
    )


def due_parts(feeder: Feeder, branch_id: str) -> dict[str, float]:
    """By farm that curtails, in proportion to its export connection."""
    sites = (site for site in feeder.sites_under(branch_id) if site.installed and site.curtails)
    each_kw = {site.site_id: kw for site in sites if (kw := site.connection_kw[1])}
    whole_kw = sum(each_kw.values())
    return {site_id: kw / whole_kw for site_id, kw in each_kw.items()}
