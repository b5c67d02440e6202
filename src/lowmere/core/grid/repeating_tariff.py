"""Repeating tariffs: prices that follow the local clock and calendar, such as day and night rates."""

from functools import lru_cache
from typing import Annotated

import numpy as np
from msgspec import Meta, Struct

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.local_hours import LocalHours
from lowmere.core.grid.site import DAY
from lowmere.core.grid.time import checked_timezone

MAX_RATES = 100
PerKwh = Annotated[float, Meta(ge=-1e6, le=1e6)]


class Rate(LocalHours, frozen=True):
    """Prices per kWh in some hours. A price that is left out is not changed."""

    import_price: PerKwh | None = None
    export_price: PerKwh | None = None

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.import_price is None and self.export_price is None:
            raise ValueError("found no price; expected `import_price`, `export_price` or both")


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
        """Import prices and export prices, in two rows, for `count` intervals from `first`."""
        days = [_day_of(self, day) for day in range(first // DAY, (first + count) // DAY + 1)]
        return np.hstack(days)[:, first % DAY :][:, :count]


@lru_cache(maxsize=1024)
def _day_of(tariff: RepeatingTariff, day: int) -> Floats:
    """The prices of one UTC day. Days count from the Unix epoch."""
    rows = np.outer([tariff.import_price, tariff.export_price], np.ones(DAY))
    for rate in tariff.rates:
        holds = rate.in_day(day, tariff.timezone)
        for row, price in zip(rows, (rate.import_price, rate.export_price), strict=True):
            if price is not None:
                row[holds] = price
    return rows
