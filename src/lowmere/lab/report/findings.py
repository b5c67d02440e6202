"""Everything that a report says about one run."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from lowmere.clock import INTERVAL_S
from lowmere.grid.arrays import Floats
from lowmere.lab.report.baselines import planning_alone, safe_part, uncoordinated
from lowmere.lab.report.measured import MeterTotals, totals
from lowmere.lab.report.run import Run
from lowmere.lab.report.score import Score, score
from lowmere.lab.run.accounting import Accounting
from lowmere.lab.run.scenario import first_interval_of


@dataclass(frozen=True, eq=False)
class Findings:
    run: Run
    ledger: Accounting
    lowmere: Score
    fixed: Score  # of farms that plan alone, and charge within `fixed_part` of their shares
    fixed_part: float
    alone_kw: Floats  # feeder x interval, with whole shares
    uncoordinated_kw: Floats  # likewise

    @property
    def times(self) -> NDArray[np.datetime64]:
        """The start of each interval, and the end of the last."""
        intervals = first_interval_of(self.run.fleet, 1) + np.arange(self.ledger.intervals + 1)
        return (intervals * INTERVAL_S).astype("datetime64[s]")

    @property
    def fixed_name(self) -> str:
        """What to call the rival, which is called safe only if it had no breach."""
        return "Fixed limits that breach the cap" if self.fixed.breaches else "Safe fixed limits"

    @property
    def tightest(self) -> tuple[int, int]:
        """The feeder and interval of the worst breach, or else where draw or load pressed the cap hardest."""
        ledger, draw_kw = self.ledger, self.lowmere.draw_kw
        strain, breached = ledger.over_cap(np.maximum(draw_kw, ledger.idle_kw)), ledger.breached(draw_kw)
        return divmod(int((strain * breached if breached.any() else strain).argmax()), ledger.intervals)

    @property
    def meters(self) -> dict[int, MeterTotals]:
        """The totals of each metered feeder, by its number in the fleet."""
        numbers = [number for number, feeder in enumerate(self.run.fleet.feeders) if feeder.metered]
        return {each: totals(self.run.measured, each, self.ledger.cap_kw[each]) for each in numbers}

    @property
    def tightest_metered(self) -> tuple[int, int]:
        """The metered feeder and the interval in which the measured draw was the largest part of the cap."""
        strain = np.nan_to_num(self.ledger.over_cap(self.run.measured.draw_kw), nan=-1e9)
        feeder = max(self.meters, key=lambda each: strain[each].max())
        return feeder, int(strain[feeder].argmax())


def examine(run: Run) -> Findings:
    ledger = Accounting(run.fleet, run.battery_kw.shape[1])
    lowmere, part = score(ledger, run.battery_kw, run.cycled_kw), safe_part(run.fleet)
    alone_kw, uncoordinated_kw = (ledger.draw_kw(each(ledger)) for each in (planning_alone, uncoordinated))
    fixed = score(ledger, planning_alone(ledger, part))
    return Findings(run, ledger, lowmere, fixed, part, alone_kw, uncoordinated_kw)
