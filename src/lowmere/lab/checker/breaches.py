"""The check of the feeders' real draw against their caps, an operator's included."""

from collections.abc import Mapping, Sequence

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import INTERVALS_PER_HOUR
from lowmere.lab.checker.invariants import CheckReport, Invariant
from lowmere.lab.checker.operator_actions import OperatorActions
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.run.accounting import Accounting, Held
from lowmere.lab.run.operated_caps import with_operated_caps
from lowmere.lab.run.store_records import OperatorActionLog


def judge_breaches(
    fleet: Fleet,
    operations: OperatorActionLog,
    battery_kw: Sequence[Floats | float],
    report: CheckReport,
    farms_kw: Mapping[str, Floats] | None = None,
) -> None:
    """Judges every interval. `battery_kw` is each feeder's total by interval; NaN where unknown.

    `farms_kw` is the same for each farm that is on a branch or under an export cap, with its curtailment.
    """
    added_kw = np.array(battery_kw)
    accounting = Accounting(with_operated_caps(fleet, operations), added_kw.shape[1])
    draw_kw = accounting.idle_kw + added_kw
    figures = zip(fleet.feeders, draw_kw, accounting.cap_kw, accounting.breached(draw_kw), strict=True)
    caps = [Held(feeder.feeder_id, "", *each) for feeder, *each in figures]
    if farms_kw:
        caps += accounting.other_caps(
            np.array([farms_kw.get(each, 0 * draw_kw[0]) for each in fleet.site_ids])
        )
    for feeder_id, name, kw, cap_kw, breached in caps:
        operated, where = (
            OperatorActions(operations, feeder_id),
            f"{feeder_id}, {name}" if name else feeder_id,
        )
        for column in np.flatnonzero(~np.isnan(kw)).tolist():
            round, holds = column // INTERVALS_PER_HOUR + 1, not breached[column]
            if operated.can_judge(report, Invariant.NO_BREACH, round, holds):
                example = "feeder {}, round {}: {:.0f} of {:.0f} kW"
                report.expect(Invariant.NO_BREACH, holds, example, where, round, kw[column], cap_kw[column])
