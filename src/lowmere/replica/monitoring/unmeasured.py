"""What farms' declared peaks say of the branches that are too small to be summed.

Such a branch's farms charge only within its cap, but nothing measures their load. No figure is shown, since
it would be that of a few farms.
"""

from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import DAY, Feeder
from lowmere.core.grid.time import CAP_STEP_S, INTERVAL_S
from lowmere.core.limits.alarms import on_branch
from lowmere.core.limits.peaks import USUAL_GRAIN
from lowmere.core.limits.reserve import farm_bounds
from lowmere.core.limits.scales import DAY_PARTS
from lowmere.core.limits.state import load_state
from lowmere.core.protocol.caps import TemporaryCap, lowest_by_target_kw
from lowmere.replica.monitoring.health import DoubtedBranch


class DeclaredLoad(NamedTuple):
    """Of one branch, in kW and with losses."""

    cap_kw: float  # with no temporary cap
    highest_kw: float  # its farms' declared peaks. Sites that have declared none count at their bounds.
    usual_kw: Floats  # by part of the day: the least that the declared peaks of a mean day add up to


def declared_loads(feeder: Feeder, merge_state: bytes) -> dict[str, DeclaredLoad]:
    """By branch with no sum."""
    if not (unsummed := [each for each in feeder.branches if each.branch_id not in feeder.tree.summed]):
        return {}
    farms, with_losses, loads = farm_bounds(feeder, load_state(merge_state)), 1 + feeder.losses, {}
    rows = {site_id: row for row, site_id in enumerate(farms.site_ids)}
    for branch in unsummed:
        own = feeder.on_branch(branch)
        members = np.array([rows[site.site_id] for site in own.installed_sites], int)
        highest_kw = (farms.highest_kw[members] + farms.beyond_kw[members]).sum() + own.uninstalled_kw
        usual_kw = ~farms.is_unheard[members] @ farms.usual_kw[members, :: DAY // DAY_PARTS] / USUAL_GRAIN
        loads[branch.branch_id] = DeclaredLoad(
            branch.cap_kw, with_losses * float(highest_kw), with_losses * usual_kw
        )
    return loads


def doubted_branches(
    loads: Mapping[str, DeclaredLoad], caps: Sequence[TemporaryCap], now_s: float
) -> tuple[DoubtedBranch, ...]:
    """Those whose declared peaks don't fit under the caps in force."""
    timed_kw = lowest_by_target_kw(int(now_s // CAP_STEP_S), caps) if loads else {}
    part, found = int(now_s // INTERVAL_S) % DAY * DAY_PARTS // DAY, []
    for branch_id, load in loads.items():
        cap_kw = min(load.cap_kw, timed_kw.get(("import", branch_id, ""), load.cap_kw))
        if load.highest_kw > cap_kw:
            found.append(DoubtedBranch(branch_id, cap_kw, bool(load.usual_kw[part] > cap_kw)))
    return tuple(found)


def doubt_alarms(branches: Sequence[DoubtedBranch]) -> Iterator[Alarm]:
    """An alarm for each that is usually over its cap at this time of day, and one notice for the rest."""
    for branch_id, cap_kw in ((each.branch_id, each.cap_kw) for each in branches if each.is_likely_over):
        text = f"the draw may be over the cap of {cap_kw:.0f} kW. Nothing measures it, "
        text += "and its farms' usual peaks at this time of day add up to more"
        yield on_branch(branch_id, Alarm(AlarmKind.OVER_CAP, text))
    if others := [each.branch_id for each in branches if not each.is_likely_over]:
        more = f" and {len(others) - 1} more" * (len(others) > 1)
        text = (
            f"nothing measures branch {others[0]}{more}, where farms' declared peaks add up to over the cap"
        )
        yield Alarm(AlarmKind.PEAKS_OVER_CAP, text)
