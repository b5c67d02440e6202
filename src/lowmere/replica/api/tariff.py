"""Routes to show and load the tariff: the prices that all farms pay."""

from collections import defaultdict
from datetime import datetime
from typing import Annotated

import numpy as np
from msgspec import Meta, Struct

from lowmere.core.grid.arrays import Floats, pack
from lowmere.core.grid.plausibility import (
    USUAL_PRICE,
    PriceRow,
    find_gap,
    find_wrong_unit,
    likely_mistakes,
    when,
)
from lowmere.core.grid.site import DAY
from lowmere.core.grid.time import time_at
from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.settings import Prices
from lowmere.errors import UserError
from lowmere.replica.api.routes import HOW_TO_INSIST, Done, RequestContext, Routes
from lowmere.replica.coordinator.heartbeat import refuse_if_outvoted
from lowmere.runtime.clock import INTERVAL_S
from lowmere.runtime.tables.times import YEARS
from lowmere.store import layout
from lowmere.store.audit import AuditEvent, AuditKind
from lowmere.store.client import Get, Item, Put

routes = Routes()
MAX_DAYS = 1000  # as many as fit in one transaction
PerKwh = Annotated[float, Meta(ge=-1e6, le=1e6)]


class Price(Struct, frozen=True, forbid_unknown_fields=True):
    """One interval's prices, per kWh."""

    time: Annotated[datetime, Meta(tz=True)]  # the start of a quarter of an hour
    import_price: PerKwh
    export_price: PerKwh


@routes.get("/api/v1/tariff", role="viewer")
async def show_tariff(call: RequestContext, days: Annotated[int, Meta(ge=1, le=MAX_DAYS)] = 2) -> list[Price]:
    """The known prices, from the start of today (UTC)."""
    await refuse_if_outvoted(call.client)
    now = int(call.clock.now_s() // INTERVAL_S)
    (items,) = await call.client.read(Get(layout.tariff(now // DAY), layout.tariff(now // DAY + days)))
    blocks = [block for item in items if (block := decode(item.value, Prices)).announced <= now]
    return [
        Price(time_at(block.first + offset), float(f"{bought:.7g}"), float(f"{sold:.7g}"))
        for block in blocks
        for offset, (bought, sold) in enumerate(block.rows.T)
        if np.isfinite(bought)
    ]


@routes.post("/api/v1/tariff", role="operator")
async def load_tariff(
    call: RequestContext,
    body: Annotated[list[Price], Meta(min_length=1)],
    usual_price: Annotated[float, Meta(gt=0, le=1e6)] = USUAL_PRICE,
    allow_gaps: bool = False,
    insist: bool = False,
) -> Done:
    """Set the prices of these intervals, all or none. Other intervals keep theirs.

    Prices far beyond `usual_price`, which is roughly what a kWh costs in the co-op's currency, are refused.
    So is a gap among them, or between the coming prices that are stored and these, unless `allow_gaps`.
    So are a spike, hours of zeros, and prices that are all over a day old or mostly higher for export than
    for import, unless `insist`.
    """
    await refuse_if_outvoted(call.client)
    days = _by_day(body)
    rows = sorted(
        PriceRow(int(price.time.timestamp() // INTERVAL_S), number, price.import_price, price.export_price)
        for number, price in enumerate(body, 1)
    )
    gap = None if allow_gaps else find_gap(rows, "pass allow_gaps=true")
    if problem := gap or find_wrong_unit(rows, usual_price, "say what is usual with usual_price"):
        raise UserError(f"row {problem.row}, `{problem.column}`: {problem.sentence}")
    for problem in (
        () if insist else likely_mistakes(rows, usual_price, int(call.clock.now_s() // INTERVAL_S))
    ):
        raise UserError(f"row {problem.row}, `{problem.column}`: {problem.sentence} {HOW_TO_INSIST}")
    if not allow_gaps:
        await _must_follow_on(call, rows[0].interval)
    keys = [layout.tariff(day) for day in days]
    first, last = (f"{each(price.time for price in body):%Y-%m-%d %H:%M %Z}" for each in (min, max))
    what = f"loaded {len(body)} prices, from {first} to {last}"
    stored = zip(keys, days, await call.read(*keys), strict=True)
    writes = [Put(key, encode(_over(day, days[day], items))) for key, day, items in stored]
    await call.commit(AuditEvent(what, AuditKind.TARIFF), *writes)
    return Done(f"{what[0].upper()}{what[1:]}. Farms get them now.")


async def _must_follow_on(call: RequestContext, first: int) -> None:
    """Refuses prices from interval `first` if the stored ones run out between now and then."""
    now = int(call.clock.now_s() // INTERVAL_S)
    if first <= now:
        return
    (items,) = await call.client.read(Get(layout.tariff(now // DAY), layout.tariff(first // DAY + 1)))
    blocks = [decode(item.value, Prices) for item in items]
    priced = {block.first + int(at) for block in blocks for at in np.flatnonzero(np.isfinite(block.rows[0]))}
    end = max((each + 1 for each in priced if now <= each < first), default=first)
    if end < first and first not in priced:
        raise UserError(
            f"the stored prices end at {when(end)}, and the earliest row is for {when(first)}. "
            "Was a day skipped, or is the time zone wrong? "
            "If the gap is meant, use --allow-gaps (in the API, allow_gaps=true)."
        )


def _by_day(prices: list[Price]) -> dict[int, Floats]:
    days: dict[int, Floats] = defaultdict(lambda: np.full((2, DAY), np.nan))
    for price in prices:
        interval, rest_s = divmod(price.time.timestamp(), INTERVAL_S)
        day, slot = divmod(int(interval), DAY)
        if rest_s or interval < 0 or price.time.year not in YEARS:
            raise UserError(f"{price.time.isoformat()} is not the start of a quarter-hour from 1970 to 9998")
        if np.isfinite(days[day][0, slot]):
            raise UserError(f"{price.time.isoformat()} has two prices")
        days[day][:, slot] = price.import_price, price.export_price
        if len(days) > MAX_DAYS:
            raise UserError(f"load at most {MAX_DAYS} days at a time")
    return days


def _over(day: int, new: Floats, stored: list[Item]) -> Prices:
    """A day's stored prices, with the new ones laid over them."""
    block = Prices(day * DAY, pack(new[0]), pack(new[1]), announced=0)
    return block.over(*(decode(item.value, Prices) for item in stored))
