"""The check of the feeders' real draw against their caps, an operator's included."""

from collections.abc import Sequence

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import INTERVALS_PER_HOUR
from lowmere.lab.checker.invariants import CheckReport, Invariant
from lowmere.lab.checker.operator_actions import OperatorActions
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.run.accounting import Accounting
from lowmere.lab.run.operated_caps import with_operated_caps
from lowmere.lab.run.store_records import OperatorActionLog


def judge_breaches(
    fleet: Fleet, operations: OperatorActionLog, battery_kw: Sequence[Floats | float], report: CheckReport
) -> None:
    """Judges every interval. `battery_kw` is each feeder's total by interval; NaN where unknown."""
    added_kw = np.array(battery_kw)
    accounting = Accounting(with_operated_caps(fleet, operations), added_kw.shape[1])
    draw_kw = accounting.idle_kw + added_kw
    for row, (feeder, breached) in enumerate(zip(fleet.feeders, accounting.breached(draw_kw), strict=True)):
        operated = OperatorActions(operations, feeder.feeder_id)
        for column in np.flatnonzero(~np.isnan(draw_kw[row])).tolist():
            round, holds = column // INTERVALS_PER_HOUR + 1, not breached[column]
            if operated.can_judge(report, Invariant.NO_BREACH, round, holds):
                figures = feeder.feeder_id, round, draw_kw[row, column], accounting.cap_kw[row, column]
                report.expect(
                    Invariant.NO_BREACH, holds, "feeder {}, round {}: {:.0f} of {:.0f} kW", *figures
                )
