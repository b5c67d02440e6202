"""A dispatch's score. Breaches count over the whole run; money over its second half, after the learning."""

from dataclasses import dataclass

from lowmere.grid.arrays import Floats
from lowmere.report.optimum import optimum
from lowmere.sim.ledger import Ledger

WORSE_OFF = -1.0  # a smaller loss is rounding


@dataclass(frozen=True, eq=False)
class Score:
    draw_kw: Floats  # feeder x interval
    peak_over_cap: float
    breaches: int
    saving_by_farm: Floats  # over the whole run
    saving: Floats  # by interval of the second half
    optimum: Floats  # likewise

    @property
    def farms_worse_off(self) -> int:
        return int((self.saving_by_farm < WORSE_OFF).sum())

    @property
    def of_optimum(self) -> float | None:
        """None where there was nothing to save, as in a few hours spent charging."""
        best = float(self.optimum.sum())
        return float(self.saving.sum()) / best if best > -WORSE_OFF else None


def second_half(intervals: int) -> slice:
    return slice(intervals // 2, intervals)


def score(ledger: Ledger, battery_kw: Floats) -> Score:
    draw_kw, savings, late = (
        ledger.draw_kw(battery_kw),
        ledger.savings(battery_kw),
        second_half(ledger.intervals),
    )
    return Score(
        draw_kw=draw_kw,
        peak_over_cap=float(ledger.over_cap(draw_kw).max()),
        breaches=ledger.breaches(draw_kw),
        saving_by_farm=savings.sum(1),
        saving=savings[:, late].sum(0),
        optimum=optimum(ledger, battery_kw, late),
    )
