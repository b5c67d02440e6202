"""Caps by time: single spans, and schedules that repeat by day and month."""

from collections.abc import Iterable
from functools import lru_cache
from typing import Annotated, Literal

import numpy as np
from msgspec import Meta, Struct

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.local_hours import LocalHours
from lowmere.core.grid.site import DAY, Amount
from lowmere.core.grid.time import checked_timezone

MAX_PERIODS = 2500  # each quarter-hour of weekdays and weekends in every month is 2,304

Direction = Literal["import", "export"]
Target = tuple[Direction, str, str]  # what a cap is on: a direction, and any branch's or site's id
CapSpan = tuple[int, int, float]  # a temporary cap's first interval, the one after its last, and its kW


def lowest_kw(spans: Iterable[CapSpan], first: int, count: int) -> Floats:
    """The lowest cap in each of `count` intervals from `first`; inf where there is none."""
    cap_kw = np.full(count, np.inf)
    for start, end, kw in spans:
        during = cap_kw[max(start - first, 0) : max(end - first, 0)]
        np.minimum(during, kw, out=during)
    return cap_kw


def lowest_during(spans: Iterable[CapSpan], first: int, count: int) -> float:
    """The lowest cap in any of `count` intervals from `first`; inf if there is none."""
    return min((kw for start, end, kw in spans if start < first + count and first < end), default=np.inf)


class Period(LocalHours, frozen=True, kw_only=True):
    """A cap in some hours."""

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

    def spans(self, first: int, end: int) -> list[CapSpan]:
        """Its caps from interval `first` up to but not including `end`."""
        if end <= first:
            return []
        days = [_day_of(self, day) for day in range(first // DAY, (end - 1) // DAY + 1)]
        cap_kw = np.concatenate(days)[first % DAY :][: end - first]
        edges = [0, *(np.flatnonzero(cap_kw[1:] != cap_kw[:-1]) + 1).tolist(), len(cap_kw)]
        runs = zip(edges, edges[1:], cap_kw[edges[:-1]].tolist(), strict=False)
        return [(first + start, first + stop, kw) for start, stop, kw in runs if kw < np.inf]


@lru_cache(maxsize=8192)
def _day_of(schedule: CapSchedule, day: int) -> Floats:
    cap_kw = np.full(DAY, np.inf)
    for period in schedule.periods:
        np.minimum(cap_kw, period.cap_kw, out=cap_kw, where=period.in_day(day, schedule.timezone))
    return cap_kw
