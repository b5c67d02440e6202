"""Which of a sum's values have enough true contributors to hide each of them (P5).

A site with no battery, or in shadow mode, adds 0 for its bids, its plan and its saving, and replicas know
which sites those are. So each section's total of these needs MIN_SUM steered batteries, or none.
"""

from collections import Counter
from collections.abc import Container, Mapping

from lowmere.core.grid.site import Feeder, Site
from lowmere.core.secagg.keepers import MIN_SUM
from lowmere.learning.update import LocalUpdate


def branches_without_bids(feeder: Feeder, updates: Mapping[str, LocalUpdate]) -> tuple[str, ...]:
    """The branches whose farms bid by their listings, since their bids would show. The head is `""`."""
    idle = {site_id for site_id, update in updates.items() if update.is_shadow}
    branch_ids = set[str]()
    # A branch's farms may be in two sections, so taking them out of one can leave the other too few.
    while exposed := _exposed(feeder, updates.keys() - idle, idle):
        branch_ids |= {site.branch_id for site in exposed}
        idle |= {site.site_id for site in feeder.installed_sites if site.branch_id in branch_ids}
    return tuple(sorted(branch_ids))


def savers(feeder: Feeder, updates: Mapping[str, LocalUpdate]) -> tuple[str, ...]:
    """The farms with a saving for yesterday; none if a section's total would show any of them."""
    idle = {site_id for site_id, update in updates.items() if update.lacks_saving}
    found = {site.site_id for site in feeder.installed_sites if site.battery.kwh} & (updates.keys() - idle)
    return () if _exposed(feeder, found, idle) else tuple(sorted(found))


def hide_each_other(feeder: Feeder, site_ids: Container[str]) -> bool:
    """Whether these farms are MIN_SUM or more in each section that has any, and some section has."""
    others = {site.site_id for site in feeder.installed_sites if site.site_id not in site_ids}
    return len(others) < len(feeder.installed_sites) and not _exposed(feeder, site_ids, others)


def _exposed(feeder: Feeder, sure: Container[str], idle: Container[str]) -> list[Site]:
    """The batteries that are not `idle`, in each section where under MIN_SUM are `sure` to add a value."""
    placed = zip(feeder.installed_sites, feeder.sections, strict=True)
    batteries = [(site, at) for site, at in placed if site.battery.kwh and site.site_id not in idle]
    counts = Counter(at for site, at in batteries if site.site_id in sure)
    return [site for site, at in batteries if counts[at] < MIN_SUM]
