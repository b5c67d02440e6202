"""Routes for tariffs' terms and prices, and for the co-op's time zone and currency."""

from collections import Counter, defaultdict
from typing import Annotated

import numpy as np
from msgspec import Meta
from msgspec.structs import replace

from lowmere.core.grid.arrays import Floats, pack
from lowmere.core.grid.plausibility import (
    USUAL_PRICE,
    Doubt,
    PriceRow,
    find_gap,
    find_wrong_unit,
    likely_mistakes,
    when,
)
from lowmere.core.grid.site import DAY, MAIN_TARIFF
from lowmere.core.grid.time import checked_timezone, time_at
from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.price_book import (
    MARKET,
    MAX_DAYS,
    TOO_MANY_DAYS,
    TariffTerms,
    checked_currency,
    checked_tariff_id,
    terms_doubts,
)
from lowmere.core.protocol.settings import Prices
from lowmere.errors import UserError
from lowmere.replica.answers.tariff import Price
from lowmere.replica.api.feeders import read_settings, rosters_of
from lowmere.replica.api.routes import (
    HOW_TO_INSIST,
    Conflict,
    Done,
    NotFound,
    PartialChange,
    RequestContext,
    Routes,
    refuse_doubts,
)
from lowmere.replica.monitoring.price_coverage import read_coverage
from lowmere.replica.monitoring.tariffs import TariffCoverage
from lowmere.replica.ownership.heartbeat import refuse_if_outvoted
from lowmere.runtime.clock import INTERVAL_S
from lowmere.runtime.tables.times import YEARS
from lowmere.store import layout
from lowmere.store.audit import AuditEvent
from lowmere.store.audit_kind import AuditKind
from lowmere.store.catalogue import read_price_book
from lowmere.store.client import Delete, Get, Item, NoneNewer, Operation, Put

routes = Routes()
UsualPrice = Annotated[float, Meta(gt=0, le=1e6)]


class LoadedPrice(Price, frozen=True, forbid_unknown_fields=True):
    """One interval's prices per kWh, on one tariff."""

    tariff_id: str = MAIN_TARIFF

    def __post_init__(self) -> None:
        checked_tariff_id(self.tariff_id)


class Locale(PartialChange, frozen=True):
    """The co-op's time zone, by its IANA name, and its currency, by its ISO 4217 code."""

    timezone: str | None = None
    currency: str | None = None

    def __post_init__(self) -> None:
        super().__post_init__()
        checked_currency(self.currency or "")
        if self.timezone is not None:
            checked_timezone(self.timezone)


@routes.post("/api/v1/locale", role="operator")
async def set_locale(call: RequestContext, body: Locale) -> Done:
    """Set the co-op's time zone or its currency. No price is moved or converted."""
    settings = replace(await read_settings(call), **body.given())
    what = " and ".join(f"the {key} to {value or 'none'}" for key, value in body.given().items())
    await call.commit(AuditEvent(f"set {what}"), Put(layout.SETTINGS, encode(settings)))
    return Done(f"Set {what}. No price was moved or converted.")


@routes.get("/api/v1/tariffs", role="viewer")
async def list_tariffs(call: RequestContext) -> list[TariffCoverage]:
    """Every tariff that has farms, terms or coming prices, and how long its prices last."""
    await refuse_if_outvoted(call.client)
    farms = Counter[str]()
    for feeder in (await rosters_of(call)).values():
        farms.update(feeder.farms_by_tariff)
    return list(await read_coverage(call.client, _now(call), farms))


@routes.post("/api/v1/tariffs/{tariff_id}", role="operator")
async def set_terms(
    call: RequestContext,
    tariff_id: str,
    body: TariffTerms,
    usual_price: UsualPrice = USUAL_PRICE,
    insist: bool = False,
) -> Done:
    """Set a tariff's repeating rates, demand charges, and any market that it follows. Loaded prices win."""
    await refuse_if_outvoted(call.client)
    try:
        checked_tariff_id(tariff_id)
    except ValueError as error:
        raise UserError(f"`tariff_id`: {error}") from None
    await _must_be_in(call, body.currency)
    refuse_doubts(terms_doubts(body, usual_price), insist)
    book = await read_price_book(call.client, range(1))
    if problem := book.currency_problem(body):
        raise Conflict(problem)
    refuse_doubts(book.currency_doubts(body), insist)
    kind = f"follow {body.day_ahead.market.removeprefix(MARKET)}" if body.day_ahead else "repeat"
    done = f"Tariff {tariff_id} is set, and its prices {kind}."
    if body.timezone != (ours := (await read_settings(call)).timezone):
        done += (
            f" It goes by {body.timezone} time, but the co-op's schedules, holidays and proofs go by {ours}; "
            "`lowmere tariff locale` changes that."
        )
    # Farms reprice the running quarter-hour's saving by a market's price, but not by a repeating one.
    has_market = bool(body.day_ahead or book.terms.get(tariff_id, body).day_ahead)
    kept = await _keeping_past_prices(call, tariff_id, keeps_running=has_market)
    if kept and has_market:
        done += " The new prices start with the next quarter-hour."
    if overriding := await _coming_keys(call, tariff_id, _now(call) + 1):
        done += f" The {len(overriding)} day(s) that were loaded still hold, until `lowmere tariff unload`."
    what = AuditEvent(
        f"set the terms of tariff {tariff_id}, whose prices {kind}", AuditKind.TARIFF, tariff_id
    )
    await call.commit(what, Put(layout.tariff_terms(tariff_id), encode(body)), *kept)
    return Done(done)


@routes.delete("/api/v1/tariffs/{tariff_id}", role="operator")
async def unset_terms(call: RequestContext, tariff_id: str) -> Done:
    """Take a tariff's terms away. It keeps its past prices, and those that were loaded."""
    await refuse_if_outvoted(call.client)
    if not await _has_terms(call, tariff_id):
        raise NotFound(f"tariff {tariff_id} has no rates from `lowmere tariff set`")
    what = AuditEvent(f"removed the terms of tariff {tariff_id}", AuditKind.TARIFF, tariff_id)
    kept = await _keeping_past_prices(call, tariff_id)
    await call.commit(what, Delete(layout.tariff_terms(tariff_id)), *kept)
    return Done(f"Tariff {tariff_id} now has only the prices that are loaded.")


@routes.get("/api/v1/tariff", role="viewer")
async def show_tariff(
    call: RequestContext, days: Annotated[int, Meta(ge=1, le=MAX_DAYS)] = 2, tariff_id: str = MAIN_TARIFF
) -> list[Price]:
    """A tariff's known prices, from the start of today (UTC), whether loaded, repeating or fetched."""
    await refuse_if_outvoted(call.client)
    today = (now := _now(call)) // DAY
    book = await read_price_book(call.client, range(today, today + days))
    rows = book.prices(tariff_id, today * DAY, days * DAY, known_at=now).astype(np.float32)
    if np.isnan(rows).all() and (doubts := await unknown_tariff_doubts(call, tariff_id)):
        raise NotFound(f"`tariff_id`: {doubts[0].sentence}")
    return [
        Price(time_at(interval), float(f"{bought:.7g}"), float(f"{sold:.7g}"))
        for interval, (bought, sold) in enumerate(rows.T, today * DAY)
        if np.isfinite(bought)
    ]


@routes.post("/api/v1/tariff", role="operator")
async def load_tariff(
    call: RequestContext,
    body: Annotated[list[LoadedPrice], Meta(min_length=1)],
    usual_price: UsualPrice = USUAL_PRICE,
    allow_gaps: bool = False,
    insist: bool = False,
    currency: str = "",
) -> Done:
    """Set the prices of these intervals, all or none. Other intervals keep theirs.

    Prices far beyond `usual_price`, which is roughly what a kWh costs in the co-op's currency, are refused.
    So is a gap among them, or between the coming prices that are stored and these, unless `allow_gaps`.
    So are a spike, hours of zeros, and prices that are all over a day old or mostly higher for export than
    for import, export that costs money at nearly all hours, and a tariff that has no farms, terms or prices
    yet, unless `insist`. If a `currency` is given, it must be the co-op's.
    """
    await refuse_if_outvoted(call.client)
    await _must_be_in(call, currency)
    days, tariffs = _by_day(body), defaultdict(list)
    for number, price in enumerate(body, 1):
        interval = int(price.time.timestamp() // INTERVAL_S)
        tariffs[price.tariff_id].append(PriceRow(interval, number, price.import_price, price.export_price))
    refuse_doubts(await unknown_tariff_doubts(call, *tariffs), insist)
    for tariff_id, rows in tariffs.items():
        rows.sort()
        gap = None if allow_gaps else find_gap(rows, "pass allow_gaps=true")
        if problem := gap or find_wrong_unit(rows, usual_price, "say what is usual with usual_price"):
            raise UserError(f"row {problem.row}, `{problem.column}`: {problem.sentence}")
        for problem in () if insist else likely_mistakes(rows, usual_price, _now(call)):
            raise UserError(f"row {problem.row}, `{problem.column}`: {problem.sentence} {HOW_TO_INSIST}")
        if not allow_gaps and not await _has_terms(call, tariff_id):
            await _must_follow_on(call, tariff_id, rows[0].interval)
    keys = [layout.tariff(*place) for place in days]
    first, last = (f"{each(price.time for price in body):%Y-%m-%d %H:%M %Z}" for each in (min, max))
    named = "" if tariffs.keys() == {MAIN_TARIFF} else f" of {', '.join(list(tariffs)[:10])}"
    what = f"loaded {len(body)} prices{named}, from {first} to {last}"
    stored = zip(keys, days, await call.read(*keys), strict=True)
    writes = [Put(key, encode(_over(*place, days[place], items))) for key, place, items in stored]
    await call.commit(AuditEvent(what, AuditKind.TARIFF, min(tariffs) if len(tariffs) == 1 else ""), *writes)
    return Done(f"{what[0].upper()}{what[1:]}. Farms get them now.")


@routes.delete("/api/v1/tariff", role="operator")
async def unload_tariff(call: RequestContext, tariff_id: str) -> Done:
    """Drop a tariff's loaded prices from the next quarter-hour on, so that its terms hold.

    Given a market's name, such as market:entsoe/IE_SEM, it drops the fetched ones, which are fetched again.
    """
    await refuse_if_outvoted(call.client)
    if not tariff_id.startswith(MARKET) and not await _has_terms(call, tariff_id):
        raise Conflict(
            f"tariff {tariff_id} has no rates, so it would have no prices; see `lowmere tariff set`"
        )
    keys = await _coming_keys(call, tariff_id, (now := _now(call)) + 1)
    what = f"dropped {len(keys)} day(s) of coming prices of {tariff_id}"
    writes: list[Operation] = [Delete(key) for key in keys if key != layout.tariff(now // DAY, tariff_id)]
    if tariff_id.startswith(MARKET):
        writes.append(Delete(layout.CURRENCIES + tariff_id))
    writes += await _keeping_past_prices(call, tariff_id, keeps_coming=False)
    # With nothing to delete, it must still stop a load that was held up. See `Transaction.commit`.
    marking = [] if any(isinstance(each, Delete) for each in writes) else [Put(layout.DELETED, b"")]
    await call.commit(AuditEvent(what, AuditKind.TARIFF, tariff_id), *writes, tidying=marking)
    return Done(f"{what[0].upper()}{what[1:]}.")


async def unknown_tariff_doubts(call: RequestContext, *tariff_ids: str) -> list[Doubt]:
    """A doubt about each of these that is not the main tariff, and has no terms, coming prices or farms."""
    if set(tariff_ids) == {MAIN_TARIFF}:
        return []
    known = sorted({MAIN_TARIFF, *(each.tariff_id for each in await list_tariffs(call))})
    expected = f"expected a tariff that has farms, terms or prices: {', '.join(known[:10])}."
    return [Doubt("tariff_id", f"found {each!r}; {expected}") for each in tariff_ids if each not in known][:5]


def _now(call: RequestContext) -> int:
    return int(call.clock.now_s() // INTERVAL_S)


async def _must_be_in(call: RequestContext, currency: str) -> None:
    if currency and (ours := (await read_settings(call)).currency) not in ("", currency.upper()):
        raise Conflict(
            f"`currency`: found {currency[:20]}; expected the co-op's {ours}. Nothing is converted"
        )


async def _has_terms(call: RequestContext, tariff_id: str) -> bool:
    return any(await call.read(layout.tariff_terms(tariff_id)))


async def _keeping_past_prices(
    call: RequestContext, tariff_id: str, keeps_running: bool = True, keeps_coming: bool = True
) -> list[Put]:
    """The writes that store the prices so far as loaded ones, so that only a load can change them.

    Farms book their saving by past prices, and would take a change in those for a correction.
    """
    days = range(max((now := _now(call)) // DAY - 2, 0), now // DAY + 1)  # all that an open round is sent
    keys = [layout.tariff(day, tariff_id) for day in days]
    *loaded, _ = await call.read(*keys, layout.tariff_terms(tariff_id))  # A change in any voids the writes.
    book, writes = await read_price_book(call.client, days), []
    for day, key, items in zip(days, keys, loaded, strict=True):
        rows = book.prices(tariff_id, day * DAY, DAY, known_at=now)
        rows[:, now + keeps_running - day * DAY :] = np.nan
        if items or np.isfinite(rows).any():
            writes.append(Put(key, encode(_over(day, tariff_id, rows, items if keeps_coming else []))))
    return writes


async def _coming_keys(call: RequestContext, tariff_id: str, first: int) -> list[str]:
    """The keys of a tariff's stored prices, from interval `first` on. A later load voids the change."""
    span = layout.tariff(first // DAY), layout.tariff(first // DAY + MAX_DAYS)
    (items,) = await call.client.read(Get(*span))
    call.conditions.append(NoneNewer(*span, max((item.revision for item in items), default=0)))
    days = {item.key: decode(item.value, Prices) for item in items}
    return [
        key
        for key, day in days.items()
        if day.tariff_id == tariff_id and np.isfinite(day.rows[:, max(first - day.first, 0) :]).any()
    ]


async def _must_follow_on(call: RequestContext, tariff_id: str, first: int) -> None:
    """Refuses prices from interval `first` if the tariff's stored ones run out between now and then."""
    if first <= (now := _now(call)):
        return
    book = await read_price_book(call.client, range(now // DAY, first // DAY + 1))
    blocks = [block for block in book.days if block.tariff_id == tariff_id]
    priced = {block.first + int(at) for block in blocks for at in np.flatnonzero(np.isfinite(block.rows[0]))}
    end = max((each + 1 for each in priced if now <= each < first), default=first)
    if end < first and first not in priced:
        raise UserError(
            f"the stored prices end at {when(end)}, and the earliest row is for {when(first)}. "
            "Was a day skipped, or is the time zone wrong? "
            "If the gap is meant, use --allow-gaps (in the API, allow_gaps=true)."
        )


def _by_day(prices: list[LoadedPrice]) -> dict[tuple[int, str], Floats]:
    days: dict[tuple[int, str], Floats] = defaultdict(lambda: np.full((2, DAY), np.nan))
    for price in prices:
        interval, rest_s = divmod(price.time.timestamp(), INTERVAL_S)
        day, slot = divmod(int(interval), DAY)
        if rest_s or interval < 0 or price.time.year not in YEARS:
            raise UserError(f"{price.time.isoformat()} is not the start of a quarter-hour from 1970 to 9998")
        if np.isfinite(days[day, price.tariff_id][0, slot]):
            raise UserError(f"{price.time.isoformat()} has two prices")
        days[day, price.tariff_id][:, slot] = price.import_price, price.export_price
        if len(days) > MAX_DAYS:
            raise UserError(TOO_MANY_DAYS)
    return days


def _over(day: int, tariff_id: str, new: Floats, stored: list[Item]) -> Prices:
    """A day's stored prices, with the new ones laid over them."""
    block = Prices(day * DAY, pack(new[0]), pack(new[1]), announced=0, tariff_id=tariff_id)
    return block.over(*(decode(item.value, Prices) for item in stored))
