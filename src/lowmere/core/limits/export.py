"""What a round settles for an export cap: each farm's share of it, and the export that plans may count on.

A farm may always export its share, a part of its export connection, since the cap holds even if all do. More
needs a lease from the live loop: see `live/export.py`. The sites that can't curtail come off the cap first.

Curtailment raises a branch's import, so on a branch a share is a matter of safety, and elsewhere only of
money. The cap is therefore dealt out in this order, evenly within each step:

    1. to a branch's farms that have sun, as far as its demand was over its cap on the week's worst day
    2. to the same farms, as far as the branch's connections are over its firm cap
    3. to all farms

journal/export-shares-and-branches.md has the other rules that were tried.
"""

from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.grid.arrays import Bools, Floats, unpack
from lowmere.core.grid.site import Feeder
from lowmere.core.limits.alarms import on_branch, slot_in_words
from lowmere.core.limits.envelope import SafetyLimits, has_tag, site_tags
from lowmere.core.limits.reserve import FarmBounds
from lowmere.core.limits.state import CheckState

SHARED = 0.98  # of the cap. The rest is for farms' meters' errors, and the seconds that inverters take.
AMPLE = 8.0  # times a farm's usual export: room that no weather fills


def export_share(feeder: Feeder) -> float | None:
    """The farms' mean share, which with no branches is that of each; None with no export cap."""
    if feeder.export_cap_kw is None:
        return None
    return _part(_shared_kw(feeder), _curtailable_kw(feeder).sum())


def uncurtailed_kw(feeder: Feeder) -> float:
    """The summed export connections of the sites whose solar nothing limits."""
    return sum(site.connection_kw[1] for site in feeder.sites if not (site.installed and site.curtails))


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


def export_binds(feeder: Feeder, limit: SafetyLimits) -> list[str]:
    """A part of a round's reason, if the week's mean export would not have fitted at some time of day."""
    if (room := unpack(limit.export_room)).min(initial=AMPLE) >= 1:
        return []
    return [
        f"the export cap binds, at {feeder.export_cap_kw:.0f} kW, most at {slot_in_words(int(room.argmin()))}"
    ]


def with_export_shares(
    state: CheckState, feeder: Feeder, farms: FarmBounds, checked: Bools, over_kw: Mapping[str, float]
) -> CheckState:
    """The state once a round has issued its shares. A `checked` farm has heard the last, but may miss these.

    `over_kw` is how far demand alone was over its cap, for each branch that had a sum. A share falls at once,
    but rises only into room that no farm can still hold, so the cap holds whoever misses the outcome.
    """
    if feeder.export_cap_kw is None:
        return replace(state, issued_export_shares={}, export_shares={}, branches_over_kw={})
    known_kw, ids, size_kw = {**state.branches_over_kw, **over_kw}, farms.site_ids, _curtailable_kw(feeder)
    state = replace(
        state, branches_over_kw={b.branch_id: known_kw.get(b.branch_id, 0.0) for b in feeder.branches}
    )
    last = np.array([state.issued_export_shares.get(each, 1.0) for each in ids])
    held = np.where(checked, last, [state.export_shares.get(each, 1.0) for each in ids])
    due = _due_shares(feeder, state)
    rise, free_kw = (due - last).clip(0), _shared_kw(feeder) - held @ size_kw
    issued = np.minimum(last + rise * _part(float(free_kw), rise @ size_kw), due)
    return replace(
        state,
        issued_export_shares=dict(zip(ids, issued.tolist(), strict=True)),
        export_shares=dict(zip(ids, np.maximum(held, issued).tolist(), strict=True)),
    )


def with_issued_shares(limit: SafetyLimits, feeder: Feeder, state: CheckState) -> SafetyLimits:
    """The limits with the state's shares: the highest of each section, and the farms that have less."""
    shares = [state.issued_export_shares[site.site_id] for site in feeder.installed_sites]
    highest, lower = np.zeros(feeder.section_count), dict[float, list[str]]()
    np.maximum.at(highest, np.array(feeder.sections, int), shares)
    for site, section, share in zip(feeder.installed_sites, feeder.sections, shares, strict=True):
        if share < highest[section]:
            lower.setdefault(share, []).append(site.site_id)
    return replace(
        limit,
        export_share=float(highest[0]),
        branch_export_shares=tuple(
            (b.branch_id, float(highest[n])) for n, b in enumerate(feeder.branches, 1)
        ),
        lower_export_shares=tuple((share, site_tags(ids)) for share, ids in lower.items()),
    )


def share_of(limit: SafetyLimits, site_id: str, branch_id: str | None) -> float | None:
    """A farm's export share; None with no export cap. With an unknown branch, it is the lowest of any."""
    if limit.export_share is None:
        return None
    sections: dict[str | None, float] = dict([("", limit.export_share), *limit.branch_export_shares])
    lower = (share for share, tags in limit.lower_export_shares if has_tag(tags, site_id))
    return min([sections.get(branch_id, min(sections.values())), *lower])


def short_branches(feeder: Feeder, state: CheckState) -> tuple[Alarm, ...]:
    """A notice for each branch that needed more of its farms' solar than their shares let them give."""
    shares = np.array([state.issued_export_shares[site.site_id] for site in feeder.installed_sites])
    found = []
    for branch, sunny_kw in zip(feeder.branches, _sunny_kw(feeder, state), strict=True):
        over_kw, given_kw = state.branches_over_kw[branch.branch_id], shares @ sunny_kw
        if round(given_kw) < round(min(over_kw, sunny_kw.sum())):
            text = (
                f"demand was up to {over_kw:.0f} kW over the cap, and with no signal the export cap lets "
                f"its farms' solar cover only {given_kw:.0f} kW of their neighbours'"
            )
            found.append(on_branch(branch.branch_id, Alarm(AlarmKind.BRANCH_NEEDS_SOLAR, text)))
    return tuple(found)


def _due_shares(feeder: Feeder, state: CheckState) -> Floats:
    sunny_kw, size_kw, room_kw = _sunny_kw(feeder, state), _curtailable_kw(feeder), _shared_kw(feeder)
    seen_kw = [state.branches_over_kw[branch.branch_id] for branch in feeder.branches]
    possible_kw = [
        (1 + own.losses) * sum(site.connection_kw[0] for site in own.sites) - own.lowest_cap_kw
        for own in map(feeder.on_branch, feeder.branches)
    ]
    most_kw, given_kw = sunny_kw.sum(1), np.zeros(len(feeder.branches))
    for needed_kw in seen_kw, possible_kw:
        more_kw = (np.minimum(needed_kw, most_kw) - given_kw).clip(0)
        given_kw += more_kw * _part(room_kw - given_kw.sum(), more_kw.sum())
    by_section = np.array([0.0, *map(_part, given_kw, most_kw)])
    # A farm with no export to limit is given its section's share, which keeps it out of the outcome's lists.
    first = by_section[list(feeder.sections)] * (sunny_kw.any(0) | (size_kw == 0))
    shares: Floats = first + (1 - first) * _part(room_kw - given_kw.sum(), size_kw.sum() - given_kw.sum())
    return shares.clip(max=1)


def _shared_kw(feeder: Feeder) -> float:
    return SHARED * (feeder.export_cap_kw or 0.0) - uncurtailed_kw(feeder)


def _curtailable_kw(feeder: Feeder) -> Floats:
    return np.array([site.connection_kw[1] * site.curtails for site in feeder.installed_sites], float)


def _sunny_kw(feeder: Feeder, state: CheckState) -> Floats:
    """Branch x farm: the export connections of its farms that curtail, unless they declare no sun."""
    sunless = set(state.sunless)
    kw = _curtailable_kw(feeder) * [site.site_id not in sunless for site in feeder.installed_sites]
    on_branch_kw: Floats = np.equal.outer(np.arange(1, feeder.section_count), feeder.sections) * kw
    return on_branch_kw


def _part(room_kw: float, wanted_kw: float) -> float:
    """The part of what is wanted that fits."""
    return float(np.clip(room_kw / max(wanted_kw, 1e-9), 0, 1))
