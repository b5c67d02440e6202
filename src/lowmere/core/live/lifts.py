"""How much of a sum that is over its cap is only the floors of farms' ranges.

A farm that draws less than its floor lifts the sum, so the same sum can be an overload or an idle large farm.
Only then are the farms with such floors asked, and only which of three levels their draws reach:

    its floor                                  it lifts the sum by nothing
    its floor, less its part of the excess     if all reach this, the true draw is over the cap
    0                                          it hides no export

With one large farm, that tells what a meter would: whether the feeder is over its cap. Steering exactly to
the cap would trace that farm's draw. So a proved overload is taken to be a step larger than it was shown to
be, and is tested again after a while. journal/decisions/a-floor-in-the-live-sum-is-unsure.md has the trials.
"""

import math
from collections.abc import Iterator

import numpy as np
from msgspec import Struct

from lowmere.core.grid.arrays import Floats
from lowmere.core.live.checking_meters import (
    ANSWER_LIFE_S,
    CONFIRMED_AFTER,
    CONFIRMED_STEP,
    DOUBTED_S,
    JUST_OVER_KW,
)
from lowmere.core.live.farms_sum import FarmsSum
from lowmere.core.live.means import Flow
from lowmere.core.secagg.live.values import SumReading


class Lifts(Struct, dict=True, omit_defaults=True):
    """The farms' answers at the feeder's head or on one branch. None of them is stored."""

    assumed: tuple[float, float] | None = None  # when an overload was proved, and the lift that then counts

    def __post_init__(self) -> None:
        self._answers: dict[str, tuple[float, float]] = {}  # by farm: when, and the level that it reaches
        self._excess_kw = -math.inf  # of the last sum over its cap, without what is carried for absent farms
        self._most_kw = self._ruled_out_kw = 0.0  # of the last sum's lift, by the answers
        self._proofs = 0  # in a row

    def read(self, now_s: float, site_id: str, level_kw: float | None) -> None:
        """Take the highest level that a farm says that its draw reaches, if any."""
        self._answers[site_id] = now_s, -math.inf if level_kw is None else level_kw

    def narrowed(self, now_s: float, sums: FarmsSum, reading: SumReading, draw: Flow, cap_kw: float) -> Flow:
        """A sum's draw, with only the lift that the answers leave. Call it once for each sum."""
        fresh = {name: each for name, each in self._answers.items() if abs(now_s - each[0]) <= ANSWER_LIFE_S}
        self._answers, self._most_kw = fresh, draw.lifted_kw
        if fresh:
            self._most_kw = float(sums.lifts_kw(reading, self._levels_kw(sums)).sum())
        excess_kw, self._ruled_out_kw = draw.kw - draw.carried_kw - cap_kw, draw.lifted_kw - self._most_kw
        is_proved = bool(fresh) and excess_kw > 0 and self._most_kw <= self._excess_kw
        self._excess_kw, self._proofs = excess_kw, (self._proofs + 1) * (is_proved and self._most_kw > 0)
        if self._proofs == CONFIRMED_AFTER:
            self._proofs, self.assumed = 0, (now_s, max(self._most_kw - CONFIRMED_STEP * cap_kw, 0.0))
        most_kw = min(self._most_kw, max(excess_kw - JUST_OVER_KW, 0.0)) if is_proved else self._most_kw
        return draw._replace(lifted_kw=most_kw)

    def load_kw(self, now_s: float) -> float:
        """How much of what floors could have added to the last sum is steered for as load."""
        at_s, assumed_kw = self.assumed or (-math.inf, 0.0)
        is_assumed = 0 <= now_s - at_s < DOUBTED_S
        return self._ruled_out_kw + is_assumed * max(self._most_kw - assumed_kw, 0.0)

    def questions(
        self, sums: FarmsSum, reading: SumReading, is_discharging: bool
    ) -> Iterator[tuple[str, tuple[float, ...]]]:
        """The farms to ask after this sum, each with its levels. Discharge holds the sum under the cap."""
        if self._excess_kw <= 0 and not is_discharging:
            return
        floor_kw, is_asked = reading.least_kw, sums.lifts_kw(reading) > 0
        lifts_kw = sums.lifts_kw(reading, self._levels_kw(sums).clip(0))
        shared_kw = max(self._excess_kw - JUST_OVER_KW, 0.0)
        part = min(shared_kw / max((1 + sums.bounds.losses) * floor_kw.clip(0) @ (lifts_kw > 0), 1.0), 1.0)
        for farm in np.flatnonzero(is_asked):
            kw = float(floor_kw[farm])
            yield sums.bounds.site_ids[farm], (kw, float((1 - part) * kw), 0.0) if kw > 0 else (kw,)

    def _levels_kw(self, sums: FarmsSum) -> Floats:
        return np.array([self._answers.get(each, (0.0, -math.inf))[1] for each in sums.bounds.site_ids])
