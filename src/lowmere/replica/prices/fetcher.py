"""Keeping the store's market prices ahead of the clock.

Every replica does it, so one that is dead or cut off from the market delays nothing. All store the same
figures. A replica asks often while the store has too few, and otherwise hourly, for corrections.
"""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Iterable, Sequence

import numpy as np

from lowmere.core.grid.arrays import Floats, pack
from lowmere.core.grid.plausibility import USUAL_PRICE, PriceRow, find_wrong_unit, placeholder_runs, when
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR
from lowmere.core.grid.time import time_at
from lowmere.core.protocol.codec import Malformed, decode, encode
from lowmere.core.protocol.price_book import DayAhead
from lowmere.core.protocol.settings import Prices
from lowmere.errors import UserError
from lowmere.replica.config import ReplicaConfig
from lowmere.replica.prices.entsoe import DamagedAnswer, PricedPeriod, day_ahead_prices
from lowmere.runtime.clock import INTERVAL_S, Clock
from lowmere.store import layout
from lowmere.store.catalogue import read_price_book, terms_in
from lowmere.store.client import (
    Client,
    Delete,
    Get,
    Operation,
    Put,
    StoreUnavailable,
    unchanged,
    under,
)
from lowmere.store.notices import keep_watching
from lowmere.store.recovery_marker import marker_in

log = logging.getLogger(__name__)

LOOK_S = 5.0  # between looks at the store, while any tariff follows a market
RETRY_S = 300.0  # between one replica's requests to a market that lacks prices
REFRESH_S = 3600.0  # and to one that has them
PATIENCE_S = 120.0  # for a source's answer
# Europe's auction publishes at about 13:00, when 11 hours of today's prices are left.
WANTED = 12 * INTERVALS_PER_HOUR
HIGHEST_PRICE = 1e6


async def fetch_prices(config: ReplicaConfig, client: Client, clock: Clock) -> None:
    """Fetch prices as they are needed, until cancelled."""
    fetcher, has_news = PriceFetcher(client, clock, config.member.name), asyncio.Event()
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(keep_watching(client, under(layout.TARIFF_TERMS), lambda _: has_news.set()))
        while True:
            has_news.clear()
            with contextlib.suppress(StoreUnavailable, Malformed):
                await fetcher.look()
            await asyncio.sleep(LOOK_S)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(0 if fetcher.follows_a_market else RETRY_S):
                    await has_news.wait()


class PriceFetcher:
    """Keeps the store's market prices ahead of the clock, on behalf of one replica."""

    def __init__(self, client: Client, clock: Clock, replica: str) -> None:
        self._client, self._clock, self._replica = client, clock, replica
        self._asked_s: dict[str, float] = {}  # by market, on the monotonic clock
        self.follows_a_market = True  # unless the last look found that no tariff does

    async def look(self) -> None:
        """Fetch each market whose turn has come: sooner if it lacks a price in the next WANTED intervals."""
        self.follows_a_market = True
        (stored,) = await self._client.read(under(layout.TARIFF_TERMS))
        followed = [each.day_ahead for each in terms_in(stored).values()]
        self.follows_a_market = any(followed)
        due = {each.market: each for each in followed if each and self._unasked_s(each.market) >= RETRY_S}
        if not due:
            return
        now = int(self._clock.now_s() // INTERVAL_S)
        days = range(now // DAY - 1, now // DAY + 3)  # Farms train on yesterday's prices.
        book = await read_price_book(self._client, range(now // DAY, now // DAY + 2))
        for market, day_ahead in due.items():
            is_short = np.isnan(book.prices(market, now, WANTED, known_at=now)).any()
            if is_short or self._unasked_s(market) >= REFRESH_S:
                self._asked_s[market] = time.monotonic()
                await self._fetch(day_ahead, days, book.market_currencies.get(market, ""))

    def _unasked_s(self, market: str) -> float:
        return time.monotonic() - self._asked_s.get(market, -math.inf)

    async def _fetch(self, day_ahead: DayAhead, days: range, stored_currency: str) -> None:
        market = day_ahead.market
        try:
            async with asyncio.timeout(PATIENCE_S):
                by_day, left_out, currency = await asyncio.to_thread(_ask_source, day_ahead, days)
            if np.isnan(by_day).all():
                raise UserError(
                    left_out or f"{day_ahead.source} has no recent prices for the area {day_ahead.area}"
                )
            if stored_currency not in ("", currency):
                raise UserError(
                    f"the market has changed from {stored_currency} to {currency}; run "
                    f"`lowmere tariff unload {market}`, and set factors that suit {currency}"
                )
        except Exception as error:  # The library must not take the API down, nor show the token.
            why = (
                str(error)
                if isinstance(error, UserError)
                else f"its answer can't be read ({type(error).__name__})"
            )
            log.warning("the prices of %s can't be fetched: %s", market, why)
            text = f"replica {self._replica} can't fetch them: {why[:300]}"
            await self._client.txn((), [Put(layout.FETCH_ERRORS + market, text.encode())])
            return
        await self._store(market, days, by_day, left_out, currency)

    async def _store(self, market: str, days: range, by_day: Floats, left_out: str, currency: str) -> None:
        """Lay the prices over the stored ones. If another replica has just done so, nothing is stored."""
        keys = [layout.GAP, layout.CURRENCIES + market, *(layout.tariff(day, market) for day in days)]
        found = await self._client.read(*map(Get, keys))
        if marker_in(found[0]).is_restoring:
            return
        puts = [] if found[1] else [Put(keys[1], currency.encode())]
        for day, new, key, items in zip(days, by_day, keys[2:], found[2:], strict=True):
            block = Prices(day * DAY, pack(new), pack(new), announced=0, tariff_id=market)
            old = [decode(item.value, Prices) for item in items]
            if np.isfinite(new).any() and (merged := block.over(*old)) not in old:
                puts.append(Put(key, encode(merged)))
        notice = [Put(layout.NOTICE, b"")] if puts else []  # at which owners send farms the new prices
        errors = layout.FETCH_ERRORS + market
        writes: list[Operation] = [
            *puts,
            *notice,
            Put(errors, left_out.encode()) if left_out else Delete(errors),
        ]
        if (await self._client.txn(list(map(unchanged, keys, found)), writes)).succeeded and puts:
            log.info("fetched new prices of %s", market)


def _ask_source(day_ahead: DayAhead, days: range) -> tuple[Floats, str, str]:
    """What `_plausible` makes of the source's prices, and their currency."""
    request = day_ahead.area, time_at(days.start * DAY), time_at(days.stop * DAY)
    try:
        periods = day_ahead_prices(*request)
    except DamagedAnswer:
        periods = day_ahead_prices(*request)
    return *_plausible(periods, days), periods[0].currency if periods else ""


def _plausible(periods: Sequence[PricedPeriod], days: range) -> tuple[Floats, str]:
    """The prices by day that pass the checks of loaded prices, and a sentence on any that were left out.

    A spike passes, since the market states its unit and so it is real.
    """
    prices, first, left_out = _by_day(periods, days).ravel(), days.start * DAY, ""
    rows = [
        PriceRow(first + at, at, price, price) for at, price in enumerate(prices.tolist()) if price == price
    ]
    is_in_euros = all(each.currency == "EUR" for each in periods)
    if is_in_euros and (problem := find_wrong_unit(rows, USUAL_PRICE, "use `lowmere tariff load`")):
        raise UserError(problem.sentence)
    for run in placeholder_runs(rows):
        prices[[each.row for each in run]] = np.nan
        hours, start = len(run) / INTERVALS_PER_HOUR, when(run[0].interval)
        left_out = (
            f"the market gives 0 for {hours:g} hours from {start}, which is taken for prices not yet out"
        )
    return prices.reshape(-1, DAY), left_out


def _by_day(periods: Iterable[PricedPeriod], days: range) -> Floats:
    """Day x slot, with NaN where no period has a price. Raises UserError for a period that can't be right."""
    row = np.full(len(days) * DAY, np.nan)
    for start, end, price, _ in periods:
        first, last = (each.timestamp() / INTERVAL_S - days.start * DAY for each in (start, end))
        if first % 1 or last % 1 or not (start.tzinfo and end.tzinfo) or abs(price) > HIGHEST_PRICE:
            raise UserError(
                f"found {price} from {start} to {end}; expected whole quarter-hours, with a time zone"
            )
        if not math.isnan(price):
            row[max(int(first), 0) : max(int(last), 0)] = price
    return row.reshape(-1, DAY)
