"""Hours that come back by the local clock and calendar, such as weekday evenings in winter."""

from calendar import month_abbr
from functools import lru_cache
from typing import Annotated, ClassVar, Literal, get_args

import numpy as np
from msgspec import Meta, Struct
from numpy.typing import NDArray

from lowmere.core.grid.arrays import Bools
from lowmere.core.grid.site import DAY
from lowmere.core.grid.time import CAP_STEP_S, CAP_STEPS, local_time_at

Weekday = Literal["mon", "tue", "wed", "thu", "fri", "sat", "sun"]
WEEKDAYS: tuple[Weekday, ...] = get_args(Weekday)
STEP_TIMES = tuple(f"{minute // 60:02}:{minute % 60:02}" for minute in range(0, 1441, CAP_STEP_S // 60))
QUARTERS = STEP_TIMES[::CAP_STEPS]


class LocalHours(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """From `start` until `end` by the local clock, on some days and in some months.

    If `end` is before `start`, they run from `start` to midnight and from midnight to `end`. So `days` and
    `months` are those of each moment, and not of the evening on which a night began.
    """

    TIMES: ClassVar[tuple[str, ...]] = QUARTERS  # at which they may start and end
    EXPECTED: ClassVar[str] = 'a quarter of an hour, such as "08:15"'

    start: str = "00:00"
    end: str = "24:00"
    days: Annotated[tuple[Weekday, ...], Meta(min_length=1, max_length=7)] | None = None
    months: (
        Annotated[tuple[Annotated[int, Meta(ge=1, le=12)], ...], Meta(min_length=1, max_length=12)] | None
    ) = None

    def __post_init__(self) -> None:
        for key, found in ("start", self.start), ("end", self.end):
            if found not in self.TIMES:
                raise ValueError(f"`{key}`: found {found[:20]!r}; expected {self.EXPECTED}")
        if self.start in (self.end, "24:00"):
            raise ValueError(f"`start`: found {self.start}; expected a time before 24:00 that is not `end`")

    def in_words(self) -> str:
        """These hours, with every day and month by name."""
        days = f"on {' '.join(self.days)}" if self.days else "every day"
        months = f" in {' '.join(month_abbr[each] for each in self.months)}" if self.months else ""
        return f"from {self.start} to {self.end} {days}{months}"

    def in_day(self, day: int, timezone: str) -> Bools:
        """Which parts of a UTC day, each from one of TIMES, are in these hours. Day 0 is the Unix epoch's.

        When the clocks go back, the repeated hour comes twice. When they go forward, it never comes.
        """
        slots, weekdays, months = _local_times(day, timezone, len(times := self.TIMES) // DAY)
        has_started, has_not_ended = slots >= times.index(self.start), slots < times.index(self.end)
        holds: Bools = has_started & has_not_ended if self.start < self.end else has_started | has_not_ended
        if self.days:
            holds &= np.array([each in self.days for each in WEEKDAYS])[weekdays]
        if self.months:
            holds &= np.array([each in self.months for each in range(13)])[months]
        return holds


@lru_cache(maxsize=64)
def _local_times(day: int, timezone: str, parts: int) -> NDArray[np.int64]:
    """The local slot, weekday and month of so many parts of each interval. Monday is 0, and January is 1."""
    times = (local_time_at(day * DAY + slot, timezone) for slot in range(DAY))
    rows = [
        (parts * (4 * each.hour + each.minute // 15) + part, each.weekday(), each.month)
        for each in times
        for part in range(parts)
    ]
    return np.array(rows).T
