"""The solar that import caps need, where no signal can spare it. The import cap wins over any cap on export.

The live loop spares solar only from its own leases, and only for an import cap that it measures. So a farm is
told the least that its solar may be limited to, and an alarm says so beforehand:

    on a branch with no sum    by how much its farms' declared demand is over its cap
    under a site's or a        its part, by export connection, of the solar that the feeder or a summed branch
    branch's cap on export     above it needed on the week's worst day

On a branch with no sum nobody knows whose panels are large, so each farm may generate all that is needed.
A farm with no panels counts there at its declared peak. One with panels counts at its usual peak for that
part of the day, since its sun shines whenever its neighbour's is curtailed, and any one at its declared peak.
Connections don't count: a cap on export yields only to load that was measured or stated.
"""

from collections.abc import Iterable, Iterator

import numpy as np

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.grid.arrays import Floats, slots_from, unpack
from lowmere.core.grid.cap_schedule import CapSpan, lowest_kw, spans_of
from lowmere.core.grid.site import DAY, Feeder, Site
from lowmere.core.grid.tariff import ChargeLimit, RoundInputs
from lowmere.core.grid.time import CAP_STEPS, NO_END
from lowmere.core.limits.alarms import on_branch, slot_in_words
from lowmere.core.limits.reserve import farm_bounds
from lowmere.core.limits.state import CheckState


def solar_needs(outlook: RoundInputs, feeder: Feeder, state: CheckState) -> Iterator[ChargeLimit]:
    """What farms under a cap on export are told, for the day from now. Later the highest need holds."""
    own_limits = (each for each in outlook.site_limits or () if each.direction == "export")
    limited = {site_id for each in own_limits for site_id, _ in each.parts}
    dark = _without_panels(state)
    capped = limited if feeder.export_cap_kw is None else {site.site_id for site in feeder.sites}
    for name, cap_kw, load_kw in _unsummed_loads_kw(feeder, state) if capped else ():
        cuts = [span for each, span in outlook.branch_caps if each == name]
        needed_kw = load_kw[slots_from(outlook.now)] - lowest_kw(cuts, outlook.now, DAY).clip(max=cap_kw)
        later = (span for span in ((0, NO_END, cap_kw), *cuts) if span[1] > outlook.now + DAY)
        rooms = _rooms(needed_kw, outlook.now)
        rooms += [(max(start, outlook.now + DAY), end, kw - float(load_kw.max())) for start, end, kw in later]
        parts = ((site, 1.0) for site in _curtailing(feeder, name) if site.site_id in capped)
        yield from _told(name, rooms, parts)
    for name, packed in state.needed_solar_kw.items() if limited else ():
        sites, needed_kw = _curtailing(feeder, name), unpack(packed)[slots_from(outlook.now)]
        whole_kw = sum(site.connection_kw[1] for site in sites if site.site_id not in dark)
        parts = ((s, s.connection_kw[1] / max(whole_kw, s.connection_kw[1])) for s in sites)
        rooms = [*_rooms(needed_kw, outlook.now), (outlook.now + DAY, NO_END, -float(needed_kw.max()))]
        yield from _told(name, rooms, (each for each in parts if each[0].site_id in limited))


def unsummed_needs_kw(feeder: Feeder, state: CheckState) -> Floats:
    """Slot x installed farm: the solar that branches with no sum need of it, under their usual caps."""
    columns = {site.site_id: column for column, site in enumerate(feeder.installed_sites)}
    needs_kw, dark = np.zeros((DAY, len(columns))), _without_panels(state)
    for name, cap_kw, load_kw in _unsummed_loads_kw(feeder, state):
        sunny = [columns[s.site_id] for s in _curtailing(feeder, name) if s.site_id not in dark]
        needs_kw[:, sunny] = np.maximum(needs_kw[:, sunny], (load_kw - cap_kw)[:, None])
    return needs_kw


def needed_solar_alarms(feeder: Feeder, state: CheckState, outlook: RoundInputs) -> Iterator[Alarm]:
    """For the need that most passes a farm's limit on export in the next day, as farms hear of both."""
    if not (needs := [each for each in outlook.charge_limits or () if not each.branch_id]):
        return
    now, by_farm, worst = outlook.now, outlook.limits_by_farm(), (0.5, "", "", 0.0, 0.0, 0)
    export_kw = {site.site_id: site.connection_kw[1] for site in feeder.installed_sites}
    has_share = lowest_kw(outlook.export_caps or (), now, DAY) >= (state.export_cap_kw or 0.0)
    dark = _without_panels(state)
    for need in needs:
        needed_kw = -lowest_kw(need.spans, now, DAY)
        for site_id, _, part in (each for each in need.farms if each[0] not in dark):
            most_kw = outlook.with_limits(by_farm[site_id]).site_limit_kw(site_id, "export", now, DAY)
            if need.summed_id not in ("", *feeder.tree.summed):  # Others' shares have their own alarm.
                share = state.issued_export_shares.get(site_id, float(feeder.export_cap_kw is None))
                most_kw = np.minimum(most_kw, has_share * share * export_kw[site_id])
            over_kw = np.minimum(part * needed_kw, export_kw[site_id]) - most_kw
            at = int(over_kw.argmax())
            worst = max(worst, (over_kw[at], need.summed_id, site_id, needed_kw[at], most_kw[at], at))
    _, name, site_id, kw, limit_kw, at = worst
    if site_id:
        text = (
            f"demand needs up to {kw:.0f} kW of solar to stay under the cap, at "
            f"{slot_in_words((now + at) % DAY)}, and {site_id} may then export only {limit_kw:.0f} kW. "
            "Farms generate what it needs, so a cap on export may then be passed"
        )
        alarm = Alarm(AlarmKind.BRANCH_NEEDS_SOLAR if name else AlarmKind.FEEDER_NEEDS_SOLAR, text)
        yield on_branch(name, alarm) if name else alarm


def _unsummed_loads_kw(feeder: Feeder, state: CheckState) -> Iterator[tuple[str, float, Floats]]:
    """For each branch with no sum: its id, its usual cap, and its declared demand by slot."""
    if not (unsummed := [each for each in feeder.branches if each.branch_id not in feeder.tree.summed]):
        return
    farms, rise = farm_bounds(feeder, state), 1 + feeder.safety * feeder.design_rise
    rows = {site_id: row for row, site_id in enumerate(farms.site_ids)}
    shares_kw = [site.share_kw for site in feeder.installed_sites]
    peak_kw = np.where(farms.is_unheard, shares_kw, farms.highest_kw + farms.beyond_kw)[:, None]
    has_panels = ~np.isin(farms.site_ids, list(_without_panels(state)))[:, None]
    usual_kw = np.where(has_panels, np.minimum(rise * farms.usual_kw, peak_kw), peak_kw)
    for branch in unsummed:
        own = feeder.on_branch(branch)
        members = [rows[site.site_id] for site in own.installed_sites]
        load_kw = usual_kw[members].sum(0) + (peak_kw[members] - usual_kw[members]).max(0, initial=0)
        stated_kw = own.uninstalled_kw * (feeder.uninstalled_peak_kw is not None)
        yield branch.branch_id, branch.cap_kw, (1 + feeder.losses) * (load_kw + stated_kw)


def _without_panels(state: CheckState) -> set[str]:
    """A farm whose inverter sleeps is `sunless` too, but has declared its hours of sun."""
    return set(state.sunless) - state.sun_hours.keys()


def _curtailing(feeder: Feeder, branch_id: str) -> list[Site]:
    return [s for s in feeder.sites_under(branch_id) if s.installed and s.curtails and s.connection_kw[1]]


def _rooms(needed_kw: Floats, now: int) -> list[CapSpan]:
    """The needs by interval from `now`, as spans of room."""
    return spans_of(np.where(needed_kw > 0, -np.ceil(needed_kw), np.inf).repeat(CAP_STEPS), CAP_STEPS * now)


def _told(name: str, rooms: list[CapSpan], parts: Iterable[tuple[Site, float]]) -> Iterator[ChargeLimit]:
    """A farm of 0.7.0 takes it for a limit on charging, so its bounds keep that above the connection."""
    if spans := tuple(span for span in rooms if span[2] < 0):
        most_kw = -min(kw for _, _, kw in spans)
        if farms := tuple((site.site_id, site.connection_kw[0] + most_kw, part) for site, part in parts):
            yield ChargeLimit("", name, 0.0, spans, farms)
