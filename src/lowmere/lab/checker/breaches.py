"""The check of the feeders' real draw against their caps, an operator's included."""

from collections.abc import Mapping, Sequence

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import INTERVALS_PER_HOUR
from lowmere.lab.checker.invariants import CheckReport, Invariant
from lowmere.lab.checker.operator_actions import OperatorActions
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.run.accounting import Accounting
from lowmere.lab.run.store_records import OperatorActionLog


def judge_breaches(
    fleet: Fleet,
    operations: OperatorActionLog,
    battery_kw: Sequence[Floats | float],
    report: CheckReport,
    farms_kw: Mapping[str, Floats] | None = None,
) -> None:
    """Judges every interval. `battery_kw` is each feeder's total by interval; NaN where unknown.

    `farms_kw` is the same for each farm that is under any other cap than that, with its curtailment.
    """
    accounting = Accounting(fleet, np.array(battery_kw).shape[1], operations)
    added_kw = np.zeros(accounting.load_kw.shape)
    for site_id, kw in (farms_kw or {}).items():
        added_kw[fleet.row(site_id)] = kw
    for feeder, total_kw in zip(fleet.feeders, battery_kw, strict=True):
        # Only the feeder's own cap binds its other farms, so one of them can stand for all.
        if others := [site.site_id for site in feeder.sites if site.site_id not in (farms_kw or {})]:
            rows = [fleet.row(site.site_id) for site in feeder.sites]
            added_kw[fleet.row(others[0])] = total_kw - added_kw[rows].sum(0)
    for feeder_id, name, kw, cap_kw, breached, _ in accounting.caps(added_kw):
        operated = OperatorActions(operations, feeder_id)
        where = feeder_id if name == "import" else f"{feeder_id}, {name}"
        for column in np.flatnonzero(~np.isnan(kw)).tolist():
            round, holds = column // INTERVALS_PER_HOUR + 1, not breached[column]
            if not holds or operated.can_judge(report, Invariant.NO_BREACH, round, holds):
                example = "feeder {}, round {}: {:.0f} of {:.0f} kW"
                report.expect(Invariant.NO_BREACH, holds, example, where, round, kw[column], cap_kw[column])
