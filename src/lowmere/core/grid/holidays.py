"""Public holidays. Each is a day of the co-op's own calendar, counted from 1 January 1970."""

import hashlib
from collections.abc import Iterable
from datetime import date, timedelta
from functools import lru_cache

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import DAY
from lowmere.core.grid.time import local_time_at

# A round's inputs have those that training looks back on, and those of a week with no contact.
DAYS_BEFORE, DAYS_AFTER = 9, 9
MOST_HOLIDAYS = 1000
_EPOCH = date(1970, 1, 1)


def day_of(holiday: date) -> int:
    """A date's number."""
    return (holiday - _EPOCH).days


def date_of(day: int) -> date:
    """The date that has this number. One that no `date` can hold counts as the nearest."""
    return _EPOCH + timedelta(min(max(day, day_of(date.min)), day_of(date.max)))


def digest_of(holidays: Iterable[date]) -> str:
    """What names a list of holidays: the SHA-256 of its dates, in order, with commas between."""
    return hashlib.sha256(",".join(map(date.isoformat, sorted(set(holidays)))).encode()).hexdigest()


def near(days: Iterable[int], now: int) -> tuple[int, ...]:
    """The holidays that a farm needs in the round from interval `now`."""
    return tuple(sorted({day for day in days if -DAYS_BEFORE <= day - now // DAY <= DAYS_AFTER}))


def on_holiday(days: tuple[int, ...], timezone: str, first: int, count: int) -> Floats:
    """1 for each of `count` intervals from `first` that is on one of these days, and else 0."""
    if not days:
        return np.zeros(count)
    utc_days = range(first // DAY, (first + count - 1) // DAY + 1)
    return np.concatenate([_in_utc_day(days, timezone, each) for each in utc_days])[first % DAY :][:count]


@lru_cache(maxsize=32)
def _in_utc_day(days: tuple[int, ...], timezone: str, utc_day: int) -> Floats:
    times = (local_time_at(utc_day * DAY + slot, timezone) for slot in range(DAY))
    return np.array([day_of(each.date()) in days for each in times], float)
