"""A farm's bill. The planner, the optimum, the report and the statement all use `bill`.

    bill = sum over intervals of (import * import_price - export * export_price)
         + sum over demand charges and months of price_per_kw * max(least_kw, highest import in its hours)

The highest import is a quarter-hour's mean, and months follow the local calendar.
"""

from collections.abc import Iterator, Sequence
from datetime import datetime
from functools import lru_cache
from typing import Annotated, NamedTuple
from zoneinfo import ZoneInfo

import numpy as np
from msgspec import Meta, Struct

from lowmere.core.grid.arrays import Bools, Floats
from lowmere.core.grid.local_hours import LocalHours
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR, Amount
from lowmere.core.grid.time import INTERVAL_S, checked_timezone, local_time_at

MAX_DEMAND_CHARGES = 8


class DemandCharge(LocalHours, frozen=True, kw_only=True):
    """A price on each calendar month's highest quarter-hour of import, in some hours or in all."""

    price_per_kw: Annotated[float, Meta(ge=0, le=1e9)]
    least_kw: Amount = 0.0  # is billed however low the peak was


DemandCharges = Annotated[tuple[DemandCharge, ...], Meta(max_length=MAX_DEMAND_CHARGES)]


class DemandPeriod(NamedTuple):
    """One demand charge in one month, over some span of intervals."""

    price_per_kw: float
    least_kw: float
    holds: Bools  # by interval of the span: whether its import counts

    def billed_kw(self, draw_kw: Floats) -> float:
        """The kW that are paid for. A draw that is NaN sets no peak."""
        return float(np.fmax.reduce(draw_kw[self.holds], initial=self.least_kw))


class DemandTariff(Struct, frozen=True):
    """A farm's demand charges, and the time zone of their months and hours."""

    timezone: str
    charges: DemandCharges

    def __post_init__(self) -> None:
        checked_timezone(self.timezone)

    def months(self, span: range) -> Iterator[range]:
        """Each whole local month that has any of these intervals."""
        start = span.start
        while start < span.stop:
            yield (month := month_of(start, self.timezone))
            start = month.stop

    def holds(self, charge: DemandCharge, month: range, span: range) -> Bools:
        """Which intervals of the `span` count for one charge in one month."""
        holds, start = np.zeros(len(span), bool), max(month.start, span.start)
        part = _hours_in(charge, self.timezone, month)[start - month.start : max(span.stop - month.start, 0)]
        holds[start - span.start :][: len(part)] = part
        return holds

    def periods(self, span: range, pro_rata: bool = False) -> list[DemandPeriod]:
        """The periods in a span of intervals. If `pro_rata`, a part of a month pays that part's price."""
        periods = []
        for month in self.months(span):
            part = (min(month.stop, span.stop) - max(month.start, span.start)) / len(month) if pro_rata else 1
            for charge in self.charges:
                if (holds := self.holds(charge, month, span)).any():
                    periods.append(DemandPeriod(part * charge.price_per_kw, charge.least_kw, holds))
        return periods


def bill(
    draw_kw: Floats, import_price: Floats, export_price: Floats, periods: Sequence[DemandPeriod] = ()
) -> Floats:
    """The money that a draw costs, by interval. A demand charge is spread evenly over its period.

    Prices are per kWh. With no `periods`, the arrays may have any shape.
    """
    cost: Floats = draw_kw * np.where(draw_kw > 0, import_price, export_price) / INTERVALS_PER_HOUR
    return cost + demand_cost(draw_kw, periods) if periods else cost


def demand_cost(draw_kw: Floats, periods: Sequence[DemandPeriod]) -> Floats:
    """The part of the `bill` that is for demand."""
    cost = np.zeros(len(draw_kw))
    for period in periods:
        cost[period.holds] += period.price_per_kw * period.billed_kw(draw_kw) / period.holds.sum()
    return cost


@lru_cache(maxsize=64)
def month_of(interval: int, timezone: str) -> range:
    """The intervals of the local calendar month that has this one."""
    now = local_time_at(interval, timezone)
    starts = (
        datetime(now.year + month // 12, month % 12 + 1, 1, tzinfo=ZoneInfo(timezone))
        for month in (now.month - 1, now.month)
    )
    return range(*(int(start.timestamp() // INTERVAL_S) for start in starts))


@lru_cache(maxsize=64)
def _hours_in(hours: LocalHours, timezone: str, month: range) -> Bools:
    days = [hours.in_day(day, timezone) for day in range(month.start // DAY, month.stop // DAY + 1)]
    return np.hstack(days)[month.start % DAY :][: len(month)]
