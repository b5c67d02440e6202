"""Branches' caps that farms hold by themselves, with no sum: each on export, and on import the unsummed.

On import, each farm is reserved for as if absent: at its bound, and any one at its connection. With `room`
as what the cap leaves beyond that, a farm's charging may take its draw up to

    its bound + its part of the room,    or where there is none,    its bound + room

The second fits while the others are at their bounds, so a farm still charges while its own load is low.
It charges from the grid only by a grant, and is signalled only while the limit that it has heard still holds.

On export, a farm holds its part however long it is cut off. So a part falls at once, but rises only into what
no farm can still hold. One that can't curtail, or does not answer and has not heard of a cap this low, comes
off the cap first. journal/decisions/holding-a-branch-with-no-sum.md has the trials.
"""

from collections.abc import Collection, Container, Iterable, Iterator
from typing import NamedTuple

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from lowmere.alarms import Alarm
from lowmere.core.grid.arrays import Bools, pack, slots_from, unpack
from lowmere.core.grid.cap_schedule import CapSpan, lowest_by_step_kw
from lowmere.core.grid.site import DAY, Feeder, Site
from lowmere.core.grid.tariff import LATER_HORIZON, ChargeLimit, RoundInputs, SiteLimit
from lowmere.core.limits.constraint import USED
from lowmere.core.limits.envelope import ROUNDING
from lowmere.core.limits.export import branch_export_alarms, export_alarms
from lowmere.core.limits.export_parts import due_parts
from lowmere.core.limits.needed_solar import needed_solar_alarms, solar_needs
from lowmere.core.limits.overrun import overrun_reserve_kw
from lowmere.core.limits.reserve import farm_bounds
from lowmere.core.limits.scales import BID_SPAN
from lowmere.core.limits.state import CheckState, HeardCaps, load_state


class Links(NamedTuple):
    """What an owner knows of its farms that the check's state does not."""

    answering: Container[str]  # the farms that hear, and acknowledge, what is sent now
    unable: Container[str] = ()  # those that report that they can't limit their solar
    opened: RoundInputs | None = None  # that the last round opened with. Any farm may hold it.


def for_farms(outlook: RoundInputs, feeder: Feeder, merge_state: bytes, links: Links) -> RoundInputs:
    """The operator's caps as farms are to hear them, given the check's state and who can hear them now."""
    if not (feeder.branches or outlook.limits_export):
        return outlook
    state, summed = load_state(merge_state), feeder.tree.summed
    on_charging = _charge_limits(outlook, feeder, state)
    return replace(
        outlook,
        site_limits=tuple(limit for limit, _ in _site_limits(outlook, feeder, state, links)) or UNSET,
        charge_limits=(*on_charging, *solar_needs(outlook, feeder, state)) or UNSET,
        branches=tuple(each for each in outlook.branches if each[0] in summed),
        branch_caps=tuple(each for each in outlook.branch_caps if each[0] in summed),
        stepped_caps=tuple(each for each in outlook.stepped_caps or () if each[0] in ("", *summed)) or UNSET,
        parents=tuple((b.branch_id, b.parent_id) for b in feeder.summed_branches if b.parent_id) or UNSET,
    )


def unheld_alarms(
    outlook: RoundInputs, heard: RoundInputs, feeder: Feeder, merge_state: bytes, links: Links
) -> tuple[Alarm, ...]:
    """Why farms may pass a cap on export, given the operator's `outlook`, which they have `heard` thus."""
    if not (heard.limits_export or any(not each.branch_id for each in heard.charge_limits or ())):
        return ()
    state = load_state(merge_state)
    holders = {limit.branch_id: own for limit, own in _site_limits(outlook, feeder, state, links)}
    # Before a round has asked them, no farm has a part, and so none is to be named.
    unheld = branch_export_alarms(feeder, state, outlook, holders) if state.peaks else ()
    if outlook.export_caps and state.export_cap_kw is not None:
        curtailing = tuple(site_id for site_id in state.curtailing if site_id not in links.unable)
        unheld += export_alarms(feeder, replace(state, curtailing=curtailing), outlook)
    return *unheld, *needed_solar_alarms(feeder, state, heard)


def _site_limits(
    outlook: RoundInputs, feeder: Feeder, state: CheckState, links: Links
) -> Iterator[tuple[SiteLimit, set[str]]]:
    """Each with no part above what its farm may hold, and less the farms that may hold none; and the rest."""
    curtailing = {site_id for site_id in state.curtailing if site_id not in links.unable}
    opened = {each.branch_id: each.net_spans for each in (links.opened and links.opened.site_limits) or ()}
    for limit in outlook.site_limits or ():
        holders = set[str]()
        if name := limit.branch_id:
            held, sites = state.export_parts.get(name, {}), feeder.sites_under(name)
            parts = tuple((site_id, min(part, held.get(site_id, 0.0))) for site_id, part in limit.parts)
            limit, able = limit._replace(parts=parts), curtailing.intersection(dict(parts))
            linked = {site_id for site_id in able if site_id in links.answering}
            holders = linked | able.intersection(_holders(state, name))
            hoped = _held_by(limit, sites, holders)
            is_under_opened = links.opened and _is_lower(hoped.net_spans, opened.get(name, ()), outlook.now)
            holders = linked if is_under_opened or _is_news(hoped, state, outlook.now) else holders
            limit = _held_by(limit, sites, holders)
        yield limit, holders


def _held_by(limit: SiteLimit, sites: Iterable[Site], holders: Container[str]) -> SiteLimit:
    """A branch's caps on export, less the connections of the farms with parts that are not among these."""
    parts = dict(limit.parts)
    others = (site for site in sites if site.site_id in parts and site.site_id not in holders)
    return limit._replace(unlimited_kw=limit.unlimited_kw + sum(site.connection_kw[1] for site in others))


def _holders(state: CheckState, branch_id: str) -> tuple[str, ...]:
    return state.heard_exports.get(branch_id, HeardCaps()).holders


def _is_news(limit: SiteLimit, state: CheckState, now: int) -> bool:
    """Whether a branch's caps on export are, at any time to come, under those of the last round."""
    return _is_lower(limit.net_spans, state.heard_exports.get(limit.branch_id, HeardCaps()).spans, now)


def _is_lower(spans: tuple[CapSpan, ...], was: tuple[CapSpan, ...], now: int) -> bool:
    if spans == was:
        return False
    now_kw, was_kw = (lowest_by_step_kw(each, now, LATER_HORIZON) for each in (spans, was))
    return bool((now_kw < was_kw).any())


def with_holders(state: CheckState, outlook: RoundInputs, holders: Container[str]) -> CheckState:
    """The state once these farms have said that they hold their parts of a round's caps on export."""
    heard = {}
    for limit in (each for each in outlook.site_limits or () if each.branch_id):
        earlier = set(() if _is_news(limit, state, outlook.now) else _holders(state, limit.branch_id))
        own = tuple(site_id for site_id, _ in limit.parts if site_id in holders or site_id in earlier)
        heard[limit.branch_id] = HeardCaps(limit.net_spans, own)
    return replace(state, heard_exports=heard)


def _charge_limits(outlook: RoundInputs, feeder: Feeder, state: CheckState) -> Iterator[ChargeLimit]:
    if not (unsummed := [each for each in feeder.branches if each.branch_id not in feeder.tree.summed]):
        return
    farms, spans = farm_bounds(feeder, state), dict[str, list[CapSpan]]()
    rows = {site_id: row for row, site_id in enumerate(farms.site_ids)}
    # Until a farm has heard such a limit, it may hold a fallback allowance.
    has_heard = [site_id in state.charge_limits for site_id in rows]
    bounds_kw = np.where(has_heard, farms.peak_kw + farms.beyond_kw, farms.bound_kw.max(1))
    for branch_id, span in outlook.branch_caps:
        spans.setdefault(branch_id, []).append(span)
    for branch in unsummed:
        name, own, usable = branch.branch_id, feeder.on_branch(branch), USED / (1 + feeder.losses)
        if not (ids := [site.site_id for site in own.installed_sites]):
            continue
        members = [rows[site_id] for site_id in ids]
        bound_kw, kwh = bounds_kw[members], farms.battery_kwh[members]
        one_kw = (farms.import_kw[members] - bound_kw).max(initial=0)
        overrun_s = np.array([site.overrun_s for site in own.installed_sites])
        overrun_kw = overrun_reserve_kw(farms.battery_kw[members], overrun_s, branch.cap_kw)
        reserved_kw = float(bound_kw.sum() + one_kw + own.uninstalled_kw + overrun_kw)
        yield ChargeLimit(
            name,
            feeder.tree.nearest_summed(name),
            usable * branch.cap_kw - reserved_kw,
            tuple((start, end, usable * kw - reserved_kw) for start, end, kw in spans.get(name, ())),
            tuple(zip(ids, bound_kw.tolist(), (kwh / max(kwh.sum(), 1e-9)).tolist(), strict=True)),
        )


def once_heard(state: CheckState, feeder: Feeder, outlook: RoundInputs, heard: Collection[str]) -> CheckState:
    """The state once these farms have surely heard a round's outlook."""
    export_parts = {}
    for name in (branch.branch_id for branch in feeder.branches):
        due, last = due_parts(feeder, name), state.export_parts.get(name, {})
        held = {i: min(last.get(i, 0.0), part if i in heard else 1.0) for i, part in due.items()}
        rises = {site_id: max(part - held[site_id], 0.0) for site_id, part in due.items()}
        fits = min(max(1 + ROUNDING - sum(held.values()), 0.0) / max(sum(rises.values()), ROUNDING), 1.0)
        export_parts[name] = {site_id: held[site_id] + fits * rise for site_id, rise in rises.items()}
    told_kw = outlook.charge_limits_kw(outlook.now, BID_SPAN)
    told = {i: pack(kw) * (i in heard) for i, kw in told_kw.items() if i in heard or i in state.charge_limits}
    return replace(state, export_parts=export_parts, charge_limits=told, charge_limits_from=outlook.now)


def may_be_signalled(
    feeder: Feeder, merge_state: bytes, outlook: RoundInputs, opened: RoundInputs | None = None
) -> Bools:
    """Slot x installed farm: whether no limit that it may hold is above the one in force.

    It holds that of its last sum's round, or of the one that has `opened` since. A grant outlasts its signal,
    so that goes for the next slot too.
    """
    if not outlook.charge_limits:
        return np.broadcast_to(True, (DAY, len(feeder.installed_sites)))
    state, may = load_state(merge_state), np.ones((DAY, len(feeder.installed_sites)), bool)
    first = state.charge_limits_from
    limits_kw, slots = outlook.charge_limits_kw(first, BID_SPAN), slots_from(first)[: BID_SPAN - 1]
    opened_kw = opened.charge_limits_kw(first, BID_SPAN) if opened else limits_kw
    for column, site in enumerate(feeder.installed_sites):
        if (limit_kw := limits_kw.get(site.site_id)) is not None:
            may[:, column] = False
            if told := state.charge_limits.get(site.site_id):
                held_kw = np.maximum(unpack(told), opened_kw.get(site.site_id, np.inf))
                holds = unpack(pack(held_kw)).clip(0) <= unpack(pack(limit_kw)).clip(0)
                may[slots, column] = holds[:-1] & holds[1:]
    return may
