"""How far ahead each tariff has prices, and the alarm for when that is not far enough."""

from collections.abc import Iterable, Iterator, Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.grid.plausibility import when
from lowmere.core.grid.site import DAY, MAIN_TARIFF
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.protocol.price_book import MARKET, PriceBook
from lowmere.replica.monitoring.tariffs import TariffCoverage
from lowmere.store import layout
from lowmere.store.catalogue import read_price_book
from lowmere.store.client import Client, under

DAYS_BACK = 7  # A tariff with no price since then counts as not yet set up.
DAYS_AHEAD = 1000  # that are looked at
WARNING_S = 6 * 3600  # Europe's auction leaves 11 hours when it is on time, and 9 when it is run again.


async def read_coverage(client: Client, now: int, farms: Mapping[str, int]) -> tuple[TariffCoverage, ...]:
    """Each tariff that has terms, coming prices or `farms`, at interval `now`."""
    book = await read_price_book(client, range(max(now // DAY - DAYS_BACK, 0), now // DAY + DAYS_AHEAD + 1))
    (items,) = await client.read(under(layout.FETCH_ERRORS))
    errors = {
        item.key.removeprefix(layout.FETCH_ERRORS): item.value.decode(errors="replace") for item in items
    }
    set_up, found = book.tariff_ids, []
    coming = {
        day.tariff_id for day in book.days if np.isfinite(day.rows[0, max(now + 1 - day.first, 0) :]).any()
    }
    for tariff_id in sorted(set_up & {MAIN_TARIFF, *book.terms, *coming} | farms.keys()):
        terms = book.terms.get(tariff_id)
        market = terms.day_ahead.market if terms and terms.day_ahead else ""
        count = DAYS_AHEAD * DAY if terms and not market else _priced_intervals(book, tariff_id, now)
        unfit = book.currency_problem(terms) if terms else ""
        coverage = TariffCoverage(
            tariff_id,
            farms.get(tariff_id, 0),
            terms,
            until_s=(now + count) * INTERVAL_S if count else None,
            is_set_up=tariff_id in set_up,
            awaits_market=bool(unfit or (market and not _priced_intervals(book, market, now))),
            fetch_error=unfit or errors.get(market, ""),
        )
        summary = _in_words(coverage, market.removeprefix(MARKET))
        if terms and (note := book.currency_note(terms)):
            summary += f" ({note})"
        if terms and terms.demand:
            listed = " and ".join(f"{each.price_per_kw:g}" for each in terms.demand)
            summary += f", with {listed} per kW of a month's peak"
        found.append(replace(coverage, summary=summary))
    return tuple(found)


def priced_until_s(tariffs: Iterable[TariffCoverage]) -> float | None:
    """When the first farm's prices run out; None if one has none for now."""
    return min((each.until_s or 0 for each in tariffs if each.farms), default=0) or None


def price_alarms(tariffs: Sequence[TariffCoverage], now_s: float) -> Iterator[Alarm]:
    """An alarm for each tariff whose farms will soon have no prices; a notice while no tariff is set up."""
    kind = AlarmKind.PRICES_RUN_OUT if any(each.is_set_up for each in tariffs) else AlarmKind.NO_PRICES
    for each in tariffs:
        if each.farms and (each.until_s or now_s) < now_s + WARNING_S:
            state = f"Tariff {each.tariff_id}, of {each.farms} farm(s), has {each.summary}."
            yield Alarm(kind, f"{state} Run `lowmere tariff load` or `lowmere tariff set`.")


def _priced_intervals(book: PriceBook, tariff_id: str, now: int) -> int:
    bought, _ = book.prices(tariff_id, now, DAYS_AHEAD * DAY, known_at=now + DAYS_AHEAD * DAY)
    return int(np.append(np.isfinite(bought), False).argmin())


def _in_words(found: TariffCoverage, market: str) -> str:
    if found.terms and not market:
        return "repeating prices"
    source, error = market and f" from {market}", found.fetch_error and f": {found.fetch_error}"
    if not found.until_s:
        return f"no prices for now{source}{error}"
    until = f"until {when(int(found.until_s // INTERVAL_S))}"
    if found.awaits_market:
        return f"loaded prices {until}, and none{source}{error}"
    return f"prices{source} {until}{error}"
