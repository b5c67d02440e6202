"""What farms' declared peaks say of the branches that are too small to be summed.

Such a branch's farms charge only within its cap, but nothing measures their load. No figure is shown, since
it would be that of a few farms.

A usual peak is of demand, and of four hours. Peaks seldom coincide and solar covers some, so the hourly sum
says what part of them is drawn at each time of day. journal/decisions/the-load-of-a-small-branch.md has the
trials.
"""

from collections.abc import Iterator, Mapping, Sequence
from itertools import compress
from typing import NamedTuple

import numpy as np

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.grid.arrays import Bools, Floats, unpack
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR, Feeder
from lowmere.core.grid.time import CAP_STEP_S, INTERVAL_S
from lowmere.core.limits.alarms import on_branch
from lowmere.core.limits.peaks import USUAL_GRAIN
from lowmere.core.limits.reserve import FarmBounds, farm_bounds, summed_under
from lowmere.core.limits.scales import DAY_PARTS
from lowmere.core.limits.state import CheckState, load_state
from lowmere.core.limits.worst_days import WorstDays
from lowmere.core.protocol.caps import TemporaryCap, lowest_by_target_kw
from lowmere.replica.monitoring.health import DoubtedBranch


class DeclaredLoad(NamedTuple):
    """Of one branch, in kW and with losses."""

    cap_kw: float  # with no temporary cap
    highest_kw: float  # its farms' declared peaks. Sites that have declared none count at their bounds.
    usual_kw: Floats  # by slot: its likely load on a mean day
    # The same under a temporary cap. The branch has no record of keeping that, so with no sum peaks coincide.
    under_a_cut_kw: Floats


def declared_loads(feeder: Feeder, merge_state: bytes) -> dict[str, DeclaredLoad]:
    """By branch with no sum."""
    if not (unsummed := [each for each in feeder.branches if each.branch_id not in feeder.tree.summed]):
        return {}
    state = load_state(merge_state)
    farms, with_losses, loads = farm_bounds(feeder, state), 1 + feeder.losses, {}
    rows = {site_id: row for row, site_id in enumerate(farms.site_ids)}
    peaks_kw = with_losses * farms.usual_kw * ~farms.is_unheard[:, None]
    is_dark = _is_dark(farms) | np.isin(farms.site_ids, state.sunless)[:, None]
    above = {each.branch_id: feeder.tree.nearest_summed(each.branch_id) for each in unsummed}
    drawn_parts = {name: _drawn_parts(feeder, state, farms, is_dark, name) for name in set(above.values())}
    for branch in unsummed:
        own = feeder.on_branch(branch)
        members = np.array([rows[site.site_id] for site in own.installed_sites], int)
        highest_kw = (farms.highest_kw[members] + farms.beyond_kw[members]).sum() + own.uninstalled_kw
        together_kw, one_kw = peaks_kw[members].sum(0), peaks_kw[members].max(0, initial=0) / USUAL_GRAIN
        if (drawn := drawn_parts[above[branch.branch_id]]) is None:
            likely_kw = one_kw, together_kw / USUAL_GRAIN
        else:
            with_sun_kw, with_none_kw = drawn[0] * together_kw, np.maximum(drawn[1] * together_kw, one_kw)
            likely_kw = (np.where(is_dark[members].all(0), with_none_kw, with_sun_kw),) * 2
        loads[branch.branch_id] = DeclaredLoad(branch.cap_kw, with_losses * float(highest_kw), *likely_kw)
    return loads


def _is_dark(farms: FarmBounds) -> Bools:
    """Farm x slot: whether it has no sun in all the hours that its usual peak is of."""
    by_hour = np.transpose([farms.may_export(slot) for slot in range(0, DAY, INTERVALS_PER_HOUR)])
    is_dark: Bools = ~by_hour.reshape(-1, DAY_PARTS, 24 // DAY_PARTS).any(2).repeat(DAY // DAY_PARTS, 1)
    return is_dark


def _drawn_parts(
    feeder: Feeder, state: CheckState, farms: FarmBounds, is_dark: Bools, name: str
) -> tuple[Floats, Floats] | None:
    """By slot, the mean load of a summed branch or of the feeder, over its farms' usual peaks.

    The second is for farms that have no sun, whose overload the others' solar would hide. None if it has had
    no sum for a day.
    """
    members = summed_under(feeder, name)
    last = state.worst_days.get(name, WorstDays()).last_of(tuple(compress(farms.site_ids, members)))
    if not (last and name in state.last_sums):
        return None
    summed = members & ~farms.is_unheard & ~np.isin(farms.site_ids, last.missing)
    peaks_kw = (summed @ farms.usual_kw).clip(1.0)
    drawn = (unpack(state.last_sums[name].load_kw) / peaks_kw).clip(max=1)
    demanded = (last.mean_demand_kw() / peaks_kw).clip(max=1 / USUAL_GRAIN)
    return drawn, np.where(is_dark[summed].all(0), drawn, np.maximum(drawn, demanded))


def doubted_branches(
    loads: Mapping[str, DeclaredLoad], caps: Sequence[TemporaryCap], now_s: float
) -> tuple[DoubtedBranch, ...]:
    """Those whose declared peaks don't fit under the caps in force."""
    timed_kw = lowest_by_target_kw(int(now_s // CAP_STEP_S), caps) if loads else {}
    slot, found = int(now_s // INTERVAL_S) % DAY, []
    for branch_id, load in loads.items():
        cap_kw = min(load.cap_kw, timed_kw.get(("import", branch_id, ""), load.cap_kw))
        if load.highest_kw > cap_kw:
            likely_kw = load.under_a_cut_kw if cap_kw < load.cap_kw else load.usual_kw
            found.append(DoubtedBranch(branch_id, cap_kw, bool(likely_kw[slot] > cap_kw)))
    return tuple(found)


def doubt_alarms(branches: Sequence[DoubtedBranch]) -> Iterator[Alarm]:
    """An alarm for each that is usually over its cap at this time of day, and one notice for the rest."""
    for branch_id, cap_kw in ((each.branch_id, each.cap_kw) for each in branches if each.is_likely_over):
        text = f"the draw may be over the cap of {cap_kw:.0f} kW. Nothing measures it, "
        text += "and its farms' usual peaks point to more at this time of day"
        yield on_branch(branch_id, Alarm(AlarmKind.OVER_CAP, text))
    if others := [each.branch_id for each in branches if not each.is_likely_over]:
        more = f" and {len(others) - 1} more" * (len(others) > 1)
        text = (
            f"nothing measures branch {others[0]}{more}, where farms' declared peaks add up to over the cap"
        )
        yield Alarm(AlarmKind.PEAKS_OVER_CAP, text)
