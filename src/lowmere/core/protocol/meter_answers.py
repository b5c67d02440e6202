"""A checking meter's answers over time, so that no rhythm of a load hides it from them.

`answer_to` goes by the lowest reading, since the draw may have fallen just before the sum. But a whole
tick lies between two sums, so its mean is over the higher of them only if both miss some load. Likewise the
mean of several ticks is within that of the sums around them, with the lowest left out.
"""

import math
from collections import deque
from collections.abc import Sequence
from statistics import fmean

from msgspec.structs import replace

from lowmere.core.protocol.meter_messages import Compare, Excess, answer_to
from lowmere.core.secagg.live.values import TICK_S

TICKS = 6  # of the longer mean, so that one motor's start neither raises an alarm nor ends a meter's vouching


class MeterAnswers:
    """Answers one owner's questions, which come a tick apart."""

    def __init__(self) -> None:
        self._asked_s = -math.inf
        self._past: deque[tuple[Compare, float]] = deque(maxlen=TICKS + 1)  # each with its tick's mean

    def answer(self, now_s: float, compare: Compare, readings_kw: Sequence[float]) -> Excess:
        """The answer to a question, given the readings of the tick before it."""
        if not TICK_S / 2 < now_s - self._asked_s < 1.5 * TICK_S:
            self._past.clear()
        self._asked_s = now_s
        self._past.append((compare, fmean(readings_kw)))
        told = answer_to(compare, *readings_kw)
        allowed_kw, means_kw = [each.allowed_kw for each, _ in self._past], [kw for _, kw in self._past]
        tick, minute = (answer_to(compare, kw) for kw in _levels_kw(means_kw, allowed_kw, readings_kw))
        half = len(readings_kw) // 2 or 1
        halves = answer_to(compare, fmean(readings_kw[:half]), fmean(readings_kw[-half:]))
        sides = [answer_to(*each).over_cap for each in self._past][1:]
        told = replace(
            told,
            steps=max(told.steps, tick.steps, minute.steps),
            vouches=told.vouches and minute.vouches,
            over_cap=halves.over_cap or int(sum(sides) / TICKS),
        )
        exports_kw = [-each.least_kw for each, _ in self._past if each.least_kw is not None]
        if len(exports_kw) < len(means_kw):
            return told
        export_kw = max(_levels_kw([-kw for kw in means_kw], exports_kw, [-kw for kw in readings_kw]))
        return replace(told, steps_under=max(told.steps_under, answer_to(compare, -export_kw).steps_under))


def _levels_kw(means_kw: list[float], sums_kw: list[float], readings_kw: Sequence[float]) -> list[float]:
    """The last sum plus what the sums missed, over one tick and over TICKS; kept within the last readings."""
    levels_kw = [
        sums_kw[-1] + fmean(means_kw[-ticks:]) - fmean(sorted(sums_kw[-ticks - 1 :])[1:])
        if ticks < len(sums_kw)
        else -math.inf
        for ticks in (1, TICKS)
    ]
    return [min(max(kw, min(readings_kw)), max(readings_kw)) for kw in levels_kw]
