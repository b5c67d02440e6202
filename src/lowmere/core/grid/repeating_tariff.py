"""Repeating tariffs: prices that follow the local clock and calendar, such as day and night rates."""

from functools import lru_cache
from typing import Annotated, Literal, get_args

import numpy as np
from msgspec import Meta, Struct
from numpy.typing import NDArray

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import DAY
from lowmere.core.grid.time import checked_timezone, local_time_at

MAX_RATES = 100
Integers = NDArray[np.int64]
PerKwh = Annotated[float, Meta(ge=-1e6, le=1e6)]
Weekday = Literal["mon", "tue", "wed", "thu", "fri", "sat", "sun"]
WEEKDAYS: tuple[Weekday, ...] = get_args(Weekday)
_QUARTERS = tuple(f"{slot // 4:02}:{slot % 4 * 15:02}" for slot in range(DAY + 1))


class Rate(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """Prices per kWh from `start` until `end` by the local clock. A price that is left out is not changed.

    If `end` is before `start`, the rate holds from `start` to midnight and from midnight to `end`. So
    `days` and `months` are those of the moment that is priced, and not of the evening on which a night began.
    """

    start: str = "00:00"
    end: str = "24:00"
    days: Annotated[tuple[Weekday, ...], Meta(min_length=1, max_length=7)] | None = None
    months: (
        Annotated[tuple[Annotated[int, Meta(ge=1, le=12)], ...], Meta(min_length=1, max_length=12)] | None
    ) = None
    import_price: PerKwh | None = None
    export_price: PerKwh | None = None

    def __post_init__(self) -> None:
        for key, found in ("start", self.start), ("end", self.end):
            if found not in _QUARTERS:
                raise ValueError(
                    f'`{key}`: found {found[:20]!r}; expected a quarter of an hour, such as "08:15"'
                )
        if self.start in (self.end, "24:00"):
            raise ValueError(f"`start`: found {self.start}; expected a time before 24:00 that is not `end`")
        if self.import_price is None and self.export_price is None:
            raise ValueError("found no price; expected `import_price`, `export_price` or both")

    def holds_at(self, slots: Integers, weekdays: Integers, months: Integers) -> NDArray[np.bool_]:
        """Whether it holds at each of these local times. Monday is weekday 0, and January is month 1."""
        has_started, has_not_ended = slots >= _QUARTERS.index(self.start), slots < _QUARTERS.index(self.end)
        holds = has_started & has_not_ended if self.start < self.end else has_started | has_not_ended
        if self.days:
            holds &= np.array([each in self.days for each in WEEKDAYS])[weekdays]
        if self.months:
            holds &= np.array([each in self.months for each in range(13)])[months]
        return holds


class RepeatingTariff(Struct, frozen=True, forbid_unknown_fields=True):
    """Standard prices per kWh, and rates that replace them at times. A later rate overrides an earlier."""

    timezone: str
    import_price: PerKwh
    export_price: PerKwh
    rates: Annotated[tuple[Rate, ...], Meta(max_length=MAX_RATES)] = ()

    def __post_init__(self) -> None:
        try:
            checked_timezone(self.timezone)
        except ValueError as error:
            raise ValueError(f"`timezone`: {error}") from None

    def prices(self, first: int, count: int) -> Floats:
        """Import prices and export prices, in two rows, for `count` intervals from `first`.

        When the clocks go back, the repeated hour has its rate twice. When they go forward, it has none.
        """
        days = [_day_of(self, day) for day in range(first // DAY, (first + count) // DAY + 1)]
        return np.hstack(days)[:, first % DAY :][:, :count]


@lru_cache(maxsize=1024)
def _day_of(tariff: RepeatingTariff, day: int) -> Floats:
    """The prices of one UTC day. Days count from the Unix epoch."""
    times = (local_time_at(day * DAY + slot, tariff.timezone) for slot in range(DAY))
    local = np.array([(4 * each.hour + each.minute // 15, each.weekday(), each.month) for each in times]).T
    rows = np.outer([tariff.import_price, tariff.export_price], np.ones(DAY))
    for rate in tariff.rates:
        holds = rate.holds_at(*local)
        for row, price in zip(rows, (rate.import_price, rate.export_price), strict=True):
            if price is not None:
                row[holds] = price
    return rows
