"""Meters that check a live sum of draws: a feeder's lone one, and all those of a feeder with branches.

A reading less the sum would show a farm that is missing from it, so they keep their readings (P5). Each says
only by how much it reads more than the sum with all its reserves. That excess is reserved too.

Where there are two, each also says whether it vouches for the sum without the guard. While two do and none
objects, no farm is hiding load, and most of the guard is freed. journal/branch-meters.md has the trials.
"""

import math
from collections.abc import Collection
from typing import NamedTuple

from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.secagg.live.values import TICK_S

ANSWER_LIFE_S = 30.0
DOUBTED_S = 900.0  # after an objection, nobody is asked to vouch: more answers would trace the hidden load
TOLERANCE, TOLERATED_NOISE = 0.02, 3.0  # of the cap, and times the sum's noise: a sound meter's difference


class Question(NamedTuple):
    """What the meters are asked after a sum. `Compare` carries it."""

    allowed_kw: float
    cap_kw: float
    unguarded_kw: float | None


class _Answer(NamedTuple):
    at_s: float
    over_sum_kw: float
    vouches: bool | None


class CheckingMeters:
    """The last answer of each meter of one feeder or branch."""

    def __init__(self) -> None:
        self._answers: dict[str, _Answer] = {}
        self._objected_s = -math.inf

    def keep_only(self, meter_ids: Collection[str]) -> None:
        """Forget what any other meter said."""
        self._answers = {each: answer for each, answer in self._answers.items() if each in meter_ids}

    def read(self, now_s: float, meter_id: str, over_sum_kw: float, vouches: bool | None) -> None:
        """Take an answer. `vouches` is None if that was not asked."""
        self._answers[meter_id] = _Answer(now_s, over_sum_kw, vouches)
        if vouches is False:
            self._objected_s = now_s

    def answered_s(self, meter_id: str) -> float:
        """When a meter last answered."""
        return self._answers[meter_id].at_s if meter_id in self._answers else -math.inf

    def over_sum_kw(self, now_s: float) -> float:
        """The most by which a meter reads more than the sum, if that is beyond the reserves; or 0."""
        return max((each.over_sum_kw for each in self._fresh(now_s)), default=0.0) if self._answers else 0.0

    def is_doubted(self, now_s: float) -> bool:
        """Whether a meter has lately refused to vouch."""
        return 0 <= now_s - self._objected_s < DOUBTED_S

    def freed_kw(self, now_s: float, guard_kw: float, tolerated_kw: float, response_s: float) -> float:
        """The part of the guard that need not be reserved now.

        What stays covers a lie within the tolerance, and a whole one until the meters and batteries answer.
        """
        if len(self._answers) < 2 or self.is_doubted(now_s):
            return 0.0
        late_s = ANSWER_LIFE_S + TICK_S + response_s
        is_vouched_for = sum(bool(each.vouches) for each in self._fresh(now_s)) >= 2
        return is_vouched_for * max(guard_kw * (1 - late_s / INTERVAL_S) - tolerated_kw, 0.0)

    def _fresh(self, now_s: float) -> list[_Answer]:
        return [each for each in self._answers.values() if abs(now_s - each.at_s) <= ANSWER_LIFE_S]


def tolerated_kw(cap_kw: float, noise_kw: float) -> float:
    """By how much a meter may read more than a sum and still vouch for it."""
    return TOLERANCE * cap_kw + TOLERATED_NOISE * noise_kw
