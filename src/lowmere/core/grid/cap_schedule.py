"""Caps by time: single spans, and schedules that repeat by day and month."""

import math
from collections.abc import Iterable
from functools import lru_cache
from typing import Annotated, ClassVar, Literal

import numpy as np
from msgspec import Meta, Struct

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.local_hours import STEP_TIMES, LocalHours
from lowmere.core.grid.site import DAY, Amount
from lowmere.core.grid.time import CAP_STEPS, checked_timezone

MAX_PERIODS = 2500  # each quarter-hour of weekdays and weekends in every month is 2,304

Direction = Literal["import", "export"]
Target = tuple[Direction, str, str]  # what a cap is on: a direction, and any branch's or site's id
# A temporary cap's start and end, and its kW. Times are in intervals, with thirds for steps of 5 minutes.
CapSpan = tuple[float, float, float]
WholeSpan = tuple[int, int, float]  # one of whole intervals


def lowest_kw(spans: Iterable[CapSpan], first: int, count: int) -> Floats:
    """The lowest cap at any time in each of `count` intervals from `first`; inf where there is none."""
    cap_kw = np.full(count, np.inf)
    for start, end, kw in spans:
        during = cap_kw[max(math.floor(start) - first, 0) : max(math.ceil(end) - first, 0)]
        np.minimum(during, kw, out=during)
    return cap_kw


def lowest_by_step_kw(spans: Iterable[CapSpan], first: int, count: int) -> Floats:
    """The same for each 5-minute step of those intervals."""
    in_steps = ((round(CAP_STEPS * start), round(CAP_STEPS * end), kw) for start, end, kw in spans)
    return lowest_kw(in_steps, CAP_STEPS * first, CAP_STEPS * count)


def lowest_during(spans: Iterable[CapSpan], start: float, end: float) -> float:
    """The lowest cap at any time between these; inf if there is none."""
    return min((kw for first, last, kw in spans if first < end and start < last), default=np.inf)


def in_whole_intervals(spans: Iterable[CapSpan]) -> list[WholeSpan]:
    """The same caps, widened. An interval in which they change gets one span, of the lowest."""
    whole, split_kw = list[WholeSpan](), dict[int, float]()
    for start, end, kw in spans:
        if math.ceil(start) < math.floor(end):
            whole.append((math.ceil(start), math.floor(end), kw))
        for interval in (math.floor(each) for each in (start, end) if each % 1):
            split_kw[interval] = min(kw, split_kw.get(interval, kw))
    return whole + [(interval, interval + 1, kw) for interval, kw in split_kw.items()]


def spans_of(steps_kw: Floats, first_step: int) -> list[CapSpan]:
    """One span for each run of equal caps in these steps, but for those with none."""
    if not len(steps_kw):
        return []
    edges = [0, *(np.flatnonzero(steps_kw[1:] != steps_kw[:-1]) + 1).tolist(), len(steps_kw)]
    times = [time_of_step(first_step + edge) for edge in edges]
    runs = zip(times, times[1:], steps_kw[edges[:-1]].tolist(), strict=False)
    return [run for run in runs if run[2] < np.inf]


def time_of_step(step: int) -> float:
    """When a step starts, in intervals. A whole number stays an int, which is shorter on the wire."""
    return step / CAP_STEPS if step % CAP_STEPS else step // CAP_STEPS


class Period(LocalHours, frozen=True, kw_only=True):
    """A cap in some hours."""

    TIMES: ClassVar[tuple[str, ...]] = STEP_TIMES
    EXPECTED: ClassVar[str] = 'a time in steps of 5 minutes, such as "08:05"'

    cap_kw: Amount


class CapSchedule(Struct, frozen=True, forbid_unknown_fields=True, cache_hash=True):
    """Caps that repeat. Where periods overlap the lowest holds, and outside them there is none."""

    periods: Annotated[tuple[Period, ...], Meta(min_length=1, max_length=MAX_PERIODS)]
    timezone: str = ""  # in a request, empty for the co-op's

    def __post_init__(self) -> None:
        try:
            checked_timezone(self.timezone or "UTC")
        except ValueError as error:
            raise ValueError(f"`timezone`: {error}") from None

    def kw_in(self, step: int) -> float:
        """Its cap in one 5-minute step; inf if it has none."""
        day, into = divmod(step, CAP_STEPS * DAY)
        return float(_day_of(self, day)[into])

    def spans(self, first: int, end: int) -> list[CapSpan]:
        """Its caps from interval `first` up to but not including `end`."""
        if end <= first:
            return []
        days = [_day_of(self, day) for day in range(first // DAY, (end - 1) // DAY + 1)]
        cap_kw = np.concatenate(days)[CAP_STEPS * (first % DAY) :][: CAP_STEPS * (end - first)]
        return spans_of(cap_kw, CAP_STEPS * first)


@lru_cache(maxsize=8192)
def _day_of(schedule: CapSchedule, day: int) -> Floats:
    cap_kw = np.full(CAP_STEPS * DAY, np.inf)
    for period in schedule.periods:
        np.minimum(cap_kw, period.cap_kw, out=cap_kw, where=period.in_day(day, schedule.timezone))
    return cap_kw
