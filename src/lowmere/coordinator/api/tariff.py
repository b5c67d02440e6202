"""The prices that all farms pay."""

from collections import defaultdict
from datetime import datetime
from typing import Annotated

import numpy as np
from msgspec import Meta, Struct

from lowmere.battery.physics import DAY
from lowmere.battery.policy import Floats, pack, unpack
from lowmere.clock import INTERVAL_S, time_at
from lowmere.coordinator.api.routes import Call, Done, Routes
from lowmere.errors import UserError
from lowmere.protocol.codec import decode, encode
from lowmere.protocol.settings import Prices
from lowmere.store import layout
from lowmere.store.client import Get, Item, Put, unchanged

routes = Routes()
MAX_DAYS = 1000  # as many as fit in one transaction
PerKwh = Annotated[float, Meta(ge=-1e6, le=1e6)]


class Price(Struct, frozen=True, forbid_unknown_fields=True):
    time: Annotated[datetime, Meta(tz=True)]  # the start of a quarter of an hour
    import_price: PerKwh
    export_price: PerKwh


@routes.get("/api/v1/tariff", role="viewer")
async def show_tariff(call: Call, days: Annotated[int, Meta(ge=1, le=MAX_DAYS)] = 2) -> list[Price]:
    """The known prices, from the start of today (UTC)."""
    now = int(call.clock.now_s() // INTERVAL_S)
    (items,) = await call.client.read(Get(layout.tariff(now // DAY), layout.tariff(now // DAY + days)))
    blocks = [block for item in items if (block := decode(item.value, Prices)).announced <= now]
    return [
        Price(time_at(block.first + offset), float(f"{bought:.7g}"), float(f"{sold:.7g}"))
        for block in blocks
        for offset, (bought, sold) in enumerate(_rows(block).T)
        if np.isfinite(bought)
    ]


@routes.post("/api/v1/tariff", role="operator")
async def load_tariff(call: Call, body: Annotated[list[Price], Meta(min_length=1)]) -> Done:
    """Set the prices of these intervals, all or none. Other intervals keep theirs."""
    days = _by_day(body)
    keys = [layout.tariff(day) for day in days]
    first, last = (f"{each(price.time for price in body):%Y-%m-%d %H:%M %Z}" for each in (min, max))
    what = f"loaded {len(body)} prices, from {first} to {last}"
    while True:
        found = dict(zip(keys, await call.client.read(*map(Get, keys)), strict=True))
        conditions = [unchanged(key, found[key]) for key in keys]
        writes = [
            Put(key, encode(_over(day, days[day], found[key]))) for key, day in zip(keys, days, strict=True)
        ]
        if await call.change(what, conditions, writes):
            return Done(f"{what[0].upper()}{what[1:]}. Farms get them when the next round opens.")


def _by_day(prices: list[Price]) -> dict[int, Floats]:
    days: dict[int, Floats] = defaultdict(lambda: np.full((2, DAY), np.nan))
    for price in prices:
        interval, rest_s = divmod(price.time.timestamp(), INTERVAL_S)
        day, slot = divmod(int(interval), DAY)
        if rest_s or interval < 0:
            raise UserError(f"{price.time.isoformat()} is not the start of a quarter of an hour")
        if np.isfinite(days[day][0, slot]):
            raise UserError(f"{price.time.isoformat()} has two prices")
        days[day][:, slot] = price.import_price, price.export_price
        if len(days) > MAX_DAYS:
            raise UserError(f"load at most {MAX_DAYS} days at a time")
    return days


def _over(day: int, new: Floats, stored: list[Item]) -> Prices:
    rows = np.full((2, DAY), np.nan)
    for block in (decode(item.value, Prices) for item in stored):
        rows[:, block.first % DAY :][:, : len(block.import_price) // 4] = _rows(block)
    bought, sold = np.where(np.isnan(new), rows, new)
    return Prices(day * DAY, pack(bought), pack(sold), announced=0)


def _rows(block: Prices) -> Floats:
    return np.array([unpack(block.import_price), unpack(block.export_price)])
