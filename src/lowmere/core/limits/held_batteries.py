"""The batteries that farms may be charging by, which the roster no longer lists.

A farm goes by its old listing until it hears the new one. So a battery that the operator lowers is reserved
for in full until its farm is in a sum, or until any fallback that it holds has lapsed.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from lowmere.core.grid.site import INTERVALS_PER_HOUR, Site
from lowmere.core.limits.scales import FALLBACK_LIFE
from lowmere.core.limits.state import CheckState, HeldBattery

HOLD = FALLBACK_LIFE + INTERVALS_PER_HOUR  # intervals. The hour more is for clocks that differ.


def with_listings(state: CheckState, sites: Iterable[Site], checked: Iterable[str], now: int) -> CheckState:
    """The state once a round has had these installed `sites`. The `checked` farms know their listings."""
    listed, held, informed = {}, {}, set(checked)
    for site in sites:
        site_id, kwh, kw = site.site_id, float(site.battery.kwh), float(site.battery.kw)
        if site_id in informed or site_id in state.peaks or site_id in state.batteries:
            listed[site_id] = kwh, kw
        if site_id in informed:
            continue
        was_kwh, was_kw = state.batteries.get(site_id, (kwh, kw))
        if (old := state.held_batteries.get(site_id)) and now < old.until:
            held[site_id] = old
        if kwh < was_kwh or kw < was_kw:
            old = held.get(site_id, HeldBattery(0.0, 0.0, now))
            held[site_id] = HeldBattery(max(old.kwh, was_kwh), max(old.kw, was_kw), now + HOLD)
    return replace(state, batteries=listed, held_batteries=held)


def as_held(site: Site, state: CheckState) -> Site:
    """The site with the largest battery that its farm may be charging by."""
    if not (held := state.held_batteries.get(site.site_id)):
        return site
    kwh, kw = max(site.battery.kwh, held.kwh), max(site.battery.kw, held.kw)
    return replace(site, battery=replace(site.battery, kwh=kwh, kw=kw))
