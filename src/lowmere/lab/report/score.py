"""A dispatch's score. Breaches and savings count over the whole run, and the optimum over `scored`."""

from dataclasses import dataclass

from lowmere.grid.arrays import Floats
from lowmere.grid.site import DAY
from lowmere.lab.report.optimum import optimum
from lowmere.lab.run.accounting import Accounting

WORSE_OFF = -1.0  # a smaller loss is rounding
SHORT_RUN = 4 * DAY  # intervals


@dataclass(frozen=True, eq=False)
class Score:
    draw_kw: Floats  # feeder x interval
    peak_over_cap: float
    breaches: int
    saving_by_farm: Floats  # over the whole run
    saving: Floats  # by interval of the scored span
    optimum: Floats  # likewise

    @property
    def farms_worse_off(self) -> int:
        return int((self.saving_by_farm < WORSE_OFF).sum())

    @property
    def of_optimum(self) -> float | None:
        """None where there was nothing to save, as in a few hours spent charging."""
        best = float(self.optimum.sum())
        return float(self.saving.sum()) / best if best > -WORSE_OFF else None


def scored(intervals: int) -> slice:
    """What is set against the optimum: a run's second half, after the learning, or all of a short run.

    Half of a short run may hold no cheap hours, so a dispatch that missed them would score as well as any.
    """
    return slice(0 if intervals < SHORT_RUN else intervals // 2, intervals)


def score(
    ledger: Accounting, battery_kw: Floats, cycled_kw: Floats | None = None, *, span: slice | None = None
) -> Score:
    draw_kw, savings, late = (
        ledger.draw_kw(battery_kw),
        ledger.savings(battery_kw, cycled_kw),
        span or scored(ledger.intervals),
    )
    return Score(
        draw_kw=draw_kw,
        peak_over_cap=float(ledger.over_cap(draw_kw).max()),
        breaches=ledger.breaches(draw_kw),
        saving_by_farm=savings.sum(1),
        saving=savings[:, late].sum(0),
        optimum=optimum(ledger, battery_kw, late, cycled_kw=cycled_kw),
    )
