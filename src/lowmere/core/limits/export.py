"""What a round settles for an export cap: each farm's share of it, and the export that plans may count on.

A farm may export its share, a part of its export connection, since the cap holds even if all do. More needs a
lease from the live loop: see `live/export.py`. Sites that have not shown that they curtail come off the cap
first, and so does all that absent farms may still hold.

Curtailment raises the import, so a share can be a matter of safety. The cap is therefore dealt out in this
order, evenly within each step:

    1. to a branch's farms that have sun, as far as its demand needed that sun on the week's worst day; or
       first of all, if it has no sum, as far as its declared demand does (`needed_solar.py`)
    2. to all farms that have sun, as far as the feeder's did
    3. to a branch's farms that have sun, as far as the branch's connections are over its firm cap
    4. to all farms that have sun, unless two meters let leases fill the cap
    5. to all farms

Where the shares fall short of 1 and 2, the import cap wins: at those times of day, a farm with no lease may
export its part of what is needed, and an alarm says so. journal/decisions/export-shares-and-branches.md has
the other rules that were tried.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.grid.arrays import Bools, Floats, pack, unpack
from lowmere.core.grid.cap_schedule import lowest_during
from lowmere.core.grid.site import DAY, Feeder
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.limits.alarms import on_branch, slot_in_words
from lowmere.core.limits.envelope import ALL_ZERO, ROUNDING, SafetyLimits, has_tag, site_tags
from lowmere.core.limits.needed_solar import unsummed_needs_kw
from lowmere.core.limits.reserve import FarmBounds, farm_bounds, summed_under
from lowmere.core.limits.state import CheckState

SHARED = 0.98  # of the cap. The rest is for farms' meters' errors, and the seconds that inverters take.
AMPLE = 8.0  # times a farm's usual export: room that no weather fills
NAMED = 5  # farms in one alarm


def export_share(feeder: Feeder) -> float | None:
    """The farms' mean share, once all that are listed as curtailing do; None with no export cap."""
    if feeder.export_cap_kw is None:
        return None
    listed_kw = sum(site.connection_kw[1] for site in feeder.installed_sites if site.curtails)
    return _part(SHARED * feeder.export_cap_kw - feeder.uncurtailed_kw, listed_kw)


def hidden_export_kw(feeder: Feeder, farms: FarmBounds) -> float:
    """The most export that a live sum of all farms can miss: by floors, uninstalled sites and one liar.

    A liar reports its whole import while it exports. A declared guard covers only a meter that reads nothing.
    """
    false_kw = farms.export_kw + farms.import_kw * (feeder.guard == "connection") - farms.lifted_kw
    uninstalled_kw = sum(site.connection_kw[1] for site in feeder.sites if not site.installed)
    return float(farms.lifted_kw.sum() + false_kw.max(initial=0) + uninstalled_kw)


def export_room(feeder: Feeder, farms: FarmBounds, load_kw: Floats) -> Floats:
    """By slot, how many times the week's mean export fits under the cap, up to AMPLE."""
    room_kw = (feeder.export_cap_kw or 0.0) - (
        0.0 if feeder.has_two_meters else hidden_export_kw(feeder, farms)
    )
    room: Floats = np.minimum(max(room_kw, 0.0) / (-load_kw).clip(1e-9), AMPLE)
    return room


def export_binds(feeder: Feeder, limit: SafetyLimits, outlook: RoundInputs) -> list[str]:
    """A part of a round's reason, if the week's mean export would not have fitted at some time of day."""
    if not limit.export_room or feeder.export_cap_kw is None:
        return []
    room, caps_kw = unpack(limit.export_room), outlook.export_caps_kw(feeder.export_cap_kw)
    is_cut = (caps_kw < feeder.export_cap_kw) & (room < AMPLE)
    room[is_cut] *= caps_kw[is_cut] / feeder.export_cap_kw
    if room[slot := int(room.argmin())] >= 1:
        return []
    return [f"the export cap binds, at {caps_kw[slot]:.0f} kW, most at {slot_in_words(slot)}"]


def with_export_shares(
    state: CheckState, feeder: Feeder, farms: FarmBounds, checked: Bools, needed_kw: Mapping[str, Floats]
) -> CheckState:
    """The state once a round has issued its shares. A `checked` farm has heard the last, but may miss these.

    `needed_kw` is as in `CheckState.needed_solar_kw`, for each part that had a sum. A share falls at once,
    but rises only into room that no farm can still hold, so the cap holds whoever misses the outcome.
    """
    known = state.needed_solar_kw | {name: pack(kw) for name, kw in needed_kw.items()}
    needs = {name: known[name] for name in _names(feeder) if unpack(known.get(name, b"")).any()}
    state = replace(state, needed_solar_kw=needs)
    if feeder.export_cap_kw is None:
        state = replace(state, issued_export_shares={}, export_shares={}, export_cap_kw=None)
        curtailing = state.curtailing if feeder.branches else ()  # Any branch may get a timed cap.
        return replace(state, held_needs={}, curtailing=curtailing)
    ids, size_kw, shared_kw = farms.site_ids, _curtailable_kw(feeder, state), _shared_kw(feeder, state)
    last = np.array([state.issued_export_shares.get(each, 1.0) for each in ids])
    held = np.where(checked, last, [state.export_shares.get(each, 1.0) for each in ids])
    due = _due_shares(feeder, state)
    rise, free_kw = (due - last).clip(0), shared_kw - held @ size_kw
    issued = np.minimum(last + rise * _part(float(free_kw), rise @ size_kw), due)
    kept = held * ~checked  # Only what is left after that can be dealt.
    issued *= _part(shared_kw - kept @ size_kw + ROUNDING * shared_kw, (issued - kept).clip(0) @ size_kw)
    if state.export_cap_kw is None or feeder.export_cap_kw < state.export_cap_kw:
        held = kept  # Checked farms have heard of the lower cap, and given up their shares.
    held = np.maximum(held, issued)
    # Farms give up their shares only under a cap that those don't fit, so one that none can reach costs none.
    spare_kw = max(shared_kw - float(held @ size_kw), 0.0)
    return replace(
        state,
        export_cap_kw=max(feeder.export_cap_kw - spare_kw / SHARED, 0.0),
        held_needs=dict(_held_needs(feeder, state, checked)),
        issued_export_shares=dict(zip(ids, issued.tolist(), strict=True)),
        export_shares=dict(zip(ids, held.tolist(), strict=True)),
    )


def with_issued_shares(limit: SafetyLimits, feeder: Feeder, state: CheckState) -> SafetyLimits:
    """The limits with the state's shares: the highest on each summed branch, and the farms that have less.

    A farm on another branch may go by any of the first, so it is listed unless it has the highest of all.
    """
    shares = [state.issued_export_shares[site.site_id] for site in feeder.installed_sites]
    highest, lower = dict.fromkeys(_names(feeder), 0.0), dict[float, list[str]]()
    for site, share in zip(feeder.installed_sites, shares, strict=True):
        name = feeder.tree.nearest_summed(site.branch_id)
        highest[name] = max(highest[name], share)
    for site, share in zip(feeder.installed_sites, shares, strict=True):
        if share < highest.get(site.branch_id, max(highest.values())):
            lower.setdefault(share, []).append(site.site_id)
    beyond_shares, within_shares = [], []
    for name, needed_kw, sunny_kw in _needs(feeder, state):
        if _falls_short(given_kw := float(shares @ sunny_kw), needed_kw, sunny_kw):
            beyond_shares.append((name, pack((needed_kw / sunny_kw.sum()).clip(max=1))))
        elif given_kw and needed_kw.any():
            within_shares.append((name, pack((needed_kw / given_kw).clip(max=1))))
    return replace(
        limit,
        export_share=highest.pop(""),
        branch_export_shares=tuple(highest.items()),
        lower_export_shares=tuple((share, site_tags(ids)) for share, ids in lower.items()),
        export_cap_kw=state.export_cap_kw,
        needed_export_shares=tuple(beyond_shares),
        needed_parts_of_shares=tuple(within_shares),
    )


def share_of(limit: SafetyLimits, site_id: str, branch_id: str | None) -> float | None:
    """A farm's export share; None with no export cap. With an unknown branch, it is the lowest of any."""
    if limit.export_share is None:
        return None
    sections: dict[str | None, float] = dict([("", limit.export_share), *limit.branch_export_shares])
    lower = (share for share, tags in limit.lower_export_shares if has_tag(tags, site_id))
    return min([sections.get(branch_id, min(sections.values())), *lower])


def needed_share_of(limit: SafetyLimits, path: Sequence[str], interval: int, share: float = 0.0) -> float:
    """The part of its export connection that import caps need of a farm with this share on this path."""
    needs = (
        whole * float(unpack(parts)[interval % DAY])
        for whole, by_name in ((1.0, limit.needed_export_shares), (share, limit.needed_parts_of_shares))
        for name, parts in by_name
        if name in ("", *path)
    )
    return max(needs, default=0.0)


def held_shares(feeder: Feeder, state: CheckState) -> Floats:
    """By farm, the highest share that it may hold. One that does not curtail has its whole connection."""
    shares = [state.export_shares.get(site.site_id, 1.0) for site in feeder.installed_sites]
    return np.where(_curtailable_kw(feeder, state) > 0, shares, 1.0)


def unleased_shares(feeder: Feeder, state: CheckState) -> Floats:
    """Slot x farm: the most of its export connection that it may use with no lease."""
    shares = np.maximum(held_shares(feeder, state), _unsummed_needs(feeder, state))
    for name, _, sunny_kw in _needs(feeder, state):
        shares = np.maximum(shares, np.outer(unpack(state.held_needs.get(name, ALL_ZERO)), sunny_kw > 0))
    return shares


def export_alarms(feeder: Feeder, state: CheckState, outlook: RoundInputs) -> tuple[Alarm, ...]:
    """Why the shares may not hold the export cap: solar that an import cap needs, or that nothing limits."""
    shares = np.array([state.issued_export_shares.get(site.site_id, 0.0) for site in feeder.installed_sites])
    caps_kw = outlook.export_caps_kw(usual_kw := feeder.export_cap_kw or 0.0)
    found = [*_not_curtailing(feeder, state, float(caps_kw.min()))]
    for name, needed_kw, sunny_kw in _needs(feeder, state):
        over_kw = np.where(caps_kw < usual_kw, needed_kw.clip(max=sunny_kw.sum()) - caps_kw, 0.0)
        if _falls_short(given_kw := float(shares @ sunny_kw), needed_kw, sunny_kw):
            slot, short = int(needed_kw.argmax()), f"export shares give only {given_kw:.0f} kW"
        elif round(over_kw[slot := int(over_kw.argmax())]) > 0:
            short = f"a timed cap allows only {caps_kw[slot]:.0f} kW of export"
        else:
            continue
        text = (
            f"demand needs up to {needed_kw[slot]:.0f} kW of solar to stay under the cap, at "
            f"{slot_in_words(slot)}, and {short}. "
            "With no signal farms export what it needs, so the export cap may then be passed"
        )
        alarm = Alarm(AlarmKind.BRANCH_NEEDS_SOLAR if name else AlarmKind.FEEDER_NEEDS_SOLAR, text)
        found.append(on_branch(name, alarm) if name else alarm)
    return tuple(found)


def branch_export_alarms(
    feeder: Feeder, state: CheckState, outlook: RoundInputs, holders: Mapping[str, Iterable[str]]
) -> tuple[Alarm, ...]:
    """Names the farms that hold no part, on the branch where they leave the least of its next day's cap.

    `holders` has, by branch, the farms that do.
    """
    curtailing, found = set(state.curtailing), []
    for limit in (each for each in outlook.site_limits or () if each.branch_id):
        name, cap_kw = limit.branch_id, lowest_during(limit.spans, outlook.now, outlook.now + DAY)
        known = replace(state, curtailing=tuple(curtailing.intersection(holders.get(name, ()))))
        own = replace(feeder, sites=feeder.sites_under(name))
        unproved_kw = sum(_unproved_kw(own, known).values())
        if cap_kw < np.inf and (unproved_kw or own.uncurtailed_kw > cap_kw):
            found.append((cap_kw - unproved_kw - own.uncurtailed_kw, name, own, known, cap_kw))
    if not found:
        return ()
    _, name, own, known, cap_kw = min(found)
    return tuple(on_branch(name, alarm) for alarm in _not_curtailing(own, known, cap_kw))


def unproved_in_sun(feeder: Feeder, state: CheckState, now: int) -> list[str]:
    """The farms that have not shown that they curtail, though by interval `now` their sun may be up."""
    if not feeder.branches and feeder.export_cap_kw is None:  # No round has kept their answers.
        return []
    farms, sunless = farm_bounds(feeder, state), set(state.sunless)
    is_awake = dict(zip(farms.site_ids, farms.may_export(now % DAY) & ~farms.is_unheard, strict=True))
    return [each for each in _unproved_kw(feeder, state) if is_awake[each] and each not in sunless]


def _held_needs(feeder: Feeder, state: CheckState, checked: Bools) -> Iterator[tuple[str, bytes]]:
    """A farm that is not `checked` still goes by the need of an earlier round."""
    for name, needed_kw, sunny_kw in _needs(feeder, state):
        kept = unpack(state.held_needs.get(name, ALL_ZERO)) * sunny_kw[~checked].any()
        yield name, pack(np.clip(needed_kw / max(sunny_kw.sum(), 1e-9), kept, 1))


def _falls_short(given_kw: float, needed_kw: Floats, sunny_kw: Floats) -> bool:
    return round(given_kw) < round(float(min(needed_kw.max(), sunny_kw.sum())))


def _not_curtailing(feeder: Feeder, state: CheckState, cap_kw: float) -> tuple[Alarm, ...]:
    """Names the farms that are listed as curtailing, and don't.

    It is an alarm if their sun fills the cap, with that of the sites that are listed with no limit.
    """
    unproved_kw, sunless = _unproved_kw(feeder, state), set(state.sunless)
    sunny_kw = sum(kw for each, kw in unproved_kw.items() if each in state.peaks and each not in sunless)
    unlimited = (site for site in feeder.sites if not (site.installed and site.curtails))
    listed_kw = sum(site.connection_kw[1] for site in unlimited if site.site_id not in sunless)
    if listed_kw > cap_kw:
        text = (
            f"sites that are listed as not curtailing, or not installed, may export {listed_kw:.0f} kW, "
            f"over the export cap of {cap_kw:.0f} kW"
        )
        return (Alarm(AlarmKind.EXPORT_CAP_UNHELD, text),)
    if not unproved_kw:
        return ()
    names = ", ".join(list(unproved_kw)[:NAMED]) + " and others" * (len(unproved_kw) > NAMED)
    text = (
        f"{len(unproved_kw)} farm(s) have not shown that they can limit their solar, and count at "
        f"{sum(unproved_kw.values()):.0f} kW of the export cap of {cap_kw:.0f} kW: {names}"
    )
    is_unheld = sunny_kw + listed_kw > cap_kw
    return (Alarm(AlarmKind.EXPORT_CAP_UNHELD if is_unheld else AlarmKind.FARMS_NOT_CURTAILING, text),)


def _due_shares(feeder: Feeder, state: CheckState) -> Floats:
    size_kw = _curtailable_kw(feeder, state)
    (_, feeders_kw, sunny_kw), *branches = _needs(feeder, state)
    # A farm with no export to limit is given its section's share, which keeps it out of the outcome's lists.
    sunny = (sunny_kw > 0) | (size_kw == 0)
    on_branches = [sunny & summed_under(feeder, name) for name in feeder.tree.summed]
    possible_kw = [
        (1 + own.losses) * sum(site.connection_kw[0] for site in own.sites) - own.lowest_cap_kw
        for own in map(feeder.on_branch, feeder.summed_branches)
    ]
    steps: list[tuple[list[Bools], list[float]]] = [
        (on_branches, [needed_kw.max() for _, needed_kw, _ in branches]),
        ([sunny], [feeders_kw.max()]),
        (on_branches, possible_kw),
        ([sunny], [sunny_kw.sum() * (not feeder.has_two_meters)]),
        ([np.ones(len(size_kw), bool)], [size_kw.sum()]),
    ]
    shares, shared_kw = _unsummed_needs(feeder, state).max(0), _shared_kw(feeder, state)
    shares *= _part(shared_kw, shares @ size_kw)
    for groups, wanted_kw in steps:
        rise = np.zeros(len(size_kw))
        for group, kw in zip(groups[::-1], wanted_kw[::-1], strict=True):  # A branch goes before its parent.
            left = group * (1 - shares - rise)
            rise += left * _part(kw - group * (shares + rise) @ size_kw, left @ size_kw)
        shares += rise * _part(shared_kw - shares @ size_kw, rise @ size_kw)
    due: Floats = shares.clip(max=1)
    return due


def _unsummed_needs(feeder: Feeder, state: CheckState) -> Floats:
    """Slot x farm: the part of its export connection that branches with no sum need, if it curtails."""
    size_kw = _curtailable_kw(feeder, state)
    needs: Floats = np.minimum(unsummed_needs_kw(feeder, state), size_kw) / size_kw.clip(1e-9)
    return needs


def _names(feeder: Feeder) -> list[str]:
    return ["", *feeder.tree.summed]


def _needs(feeder: Feeder, state: CheckState) -> list[tuple[str, Floats, Floats]]:
    """For the feeder and each branch: its name, the solar that it needs by slot, and who can give that.

    The last is by farm: the export connections of its farms that curtail, unless they declare no sun.
    """
    sunless = set(state.sunless)
    kw = _curtailable_kw(feeder, state) * [site.site_id not in sunless for site in feeder.installed_sites]
    return [
        (name, unpack(state.needed_solar_kw.get(name, ALL_ZERO)), kw * summed_under(feeder, name))
        for name in _names(feeder)
    ]


def _shared_kw(feeder: Feeder, state: CheckState) -> float:
    unlimited_kw = feeder.uncurtailed_kw + sum(_unproved_kw(feeder, state).values())
    return SHARED * (feeder.export_cap_kw or 0.0) - unlimited_kw


def _unproved_kw(feeder: Feeder, state: CheckState) -> dict[str, float]:
    """The export connections of the farms that are listed as curtailing, and have not declared that."""
    proved = set(state.curtailing)
    listed = (site for site in feeder.installed_sites if site.curtails and site.connection_kw[1])
    return {site.site_id: site.connection_kw[1] for site in listed if site.site_id not in proved}


def _curtailable_kw(feeder: Feeder, state: CheckState) -> Floats:
    proved, sites = set(state.curtailing), feeder.installed_sites
    return np.array([site.connection_kw[1] * (site.curtails and site.site_id in proved) for site in sites])


def _part(room_kw: float | Floats, wanted_kw: float | Floats) -> float:
    """The part of what is wanted that fits."""
    return float(np.clip(room_kw / np.maximum(wanted_kw, 1e-9), 0, 1))
