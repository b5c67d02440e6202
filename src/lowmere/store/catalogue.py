"""What the operator puts in the store: settings, rosters, tariffs, caps and the replica list."""

import asyncio
import contextlib
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from datetime import date
from typing import ClassVar

from msgspec import Struct
from msgspec.structs import replace

from lowmere.core.grid.holidays import date_of
from lowmere.core.grid.site import DAY, Feeder
from lowmere.core.grid.tariff import HORIZON, PRICE_HISTORY
from lowmere.core.protocol.caps import TemporaryCap
from lowmere.core.protocol.codec import Malformed, decode, encode
from lowmere.core.protocol.messages import SignedReplicaList
from lowmere.core.protocol.price_book import PriceBook, TariffTerms
from lowmere.core.protocol.replica_list import verify_list
from lowmere.core.protocol.settings import Prices, Settings
from lowmere.store import layout
from lowmere.store.batching import MOST_TOGETHER
from lowmere.store.client import Client, Get, Item, Put, RevisionIs, unchanged, under, value_of
from lowmere.store.credentials import NEW, MeterEnrolment, Meters, put_enrolments
from lowmere.store.feeder_log import Fenced
from lowmere.store.logins import Operator
from lowmere.store.recovery_marker import RecoveryMarker, marker_in
from lowmere.store.upgrade import OPEN_GATE

_WRITE_DEADLINE_S = 10.0
_DAYS_PER_WRITE = 100


class Bootstrap(Struct, frozen=True):
    """What a new cluster starts with."""

    FORMAT: ClassVar[int] = 5

    settings: Settings
    feeders: tuple[Feeder, ...]
    operators: tuple[Operator, ...] = ()
    by_invitation: bool = False  # Otherwise its farms' folders were made with the co-op's keys.
    meters: dict[str, tuple[str, ...]] = {}  # by feeder: the ids of those whose folders were made likewise


@dataclass(frozen=True)
class FeederConfig:
    """What a feeder's owner needs in order to open a round."""

    edition: tuple[int, int]  # changes when the settings or the roster do
    settings: Settings
    roster: bytes  # left encoded, since it is large and seldom changes
    tariffs: PriceBook
    caps: tuple[TemporaryCap, ...]
    gap: RecoveryMarker

    def feeder(self) -> Feeder:
        """The roster, decoded."""
        return decode(self.roster, Feeder)


async def found(client: Client, bootstrap: Bootstrap) -> None:
    """Gives a new cluster its rosters, logins and settings. It does nothing if there are settings.

    They go in last, so any replica can finish the job.
    """
    unfounded = [RevisionIs(layout.SETTINGS, 0), RevisionIs(layout.GAP, 0)]  # and not being restored

    async def add(feeder: Feeder) -> None:
        puts = [Put(layout.FeederKeys(feeder.feeder_id).roster, encode(feeder))]
        if bootstrap.by_invitation:
            puts.append(put_enrolments(feeder.feeder_id, {site.site_id: NEW for site in feeder.sites}))
        if meter_ids := bootstrap.meters.get(feeder.feeder_id):
            puts.append(Meters(feeder.feeder_id, {}).put(dict.fromkeys(meter_ids, MeterEnrolment())))
        # One that another founder has written is left alone.
        is_new = RevisionIs(puts[0].key, 0)
        await client.txn([*unfounded, is_new], puts, deadline_s=_WRITE_DEADLINE_S)

    for first in range(0, len(bootstrap.feeders), MOST_TOGETHER):
        await asyncio.gather(*map(add, bootstrap.feeders[first : first + MOST_TOGETHER]))
    sizes = {feeder.feeder_id: len(feeder.sites) for feeder in bootstrap.feeders}
    last = {layout.FEEDERS: sizes, layout.OPERATORS: bootstrap.operators, layout.SETTINGS: bootstrap.settings}
    await client.txn(unfounded, [OPEN_GATE, *(Put(key, encode(value)) for key, value in last.items())])


async def put_tariff(
    client: Client, days: Sequence[Prices], terms: Mapping[str, TariffTerms] | None = None
) -> None:
    """Stores prices and terms. Each block lies within one UTC day, and replaces its tariff's for that day."""
    puts = [Put(layout.tariff(day.first // DAY, day.tariff_id), encode(day)) for day in days]
    puts += [Put(layout.tariff_terms(tariff_id), encode(each)) for tariff_id, each in (terms or {}).items()]
    for start in range(0, len(puts), _DAYS_PER_WRITE):
        await client.txn((), puts[start : start + _DAYS_PER_WRITE], deadline_s=_WRITE_DEADLINE_S)


def put_holidays(days: Iterable[int]) -> Put:
    """The write that replaces the public holidays."""
    return Put(layout.HOLIDAYS, encode(sorted(days)))


async def read_holidays(client: Client) -> list[date]:
    """The public holidays, in order."""
    return [date_of(day) for day in _holidays_in(*await client.read(Get(layout.HOLIDAYS)))]


def _holidays_in(items: list[Item]) -> tuple[int, ...]:
    return value_of(items, tuple[int, ...], ())


async def put_caps(client: Client, feeder_id: str, caps: Sequence[TemporaryCap]) -> None:
    """Replaces a feeder's temporary caps."""
    put = Put(layout.FeederKeys(feeder_id).caps, encode(tuple(caps)))
    await client.txn((), [put], deadline_s=_WRITE_DEADLINE_S)


async def read_feeder_config(
    client: Client, feeder_id: str, interval: int, deadline_s: float
) -> FeederConfig:
    """What is needed to open a feeder's round at `interval`, all as of one revision."""
    keys = layout.FeederKeys(feeder_id)
    gets = [*map(Get, (keys.roster, keys.caps, layout.GAP, layout.UNREVIEWED))]
    found = await client.txn((), gets + _book_reads(_round_days(interval)), deadline_s=deadline_s)
    rosters, caps, gap, unreviewed, (settings,), *tariffs = found.items
    if not rosters:
        raise Fenced  # The feeder has been removed, and its owner's key with it.
    (roster,) = rosters
    return FeederConfig(
        (settings.revision, roster.revision),
        decode(settings.value, Settings),
        roster.value,
        _book_in([settings], *tariffs),
        value_of(caps, tuple[TemporaryCap, ...], ()),
        replace(marker_in(gap), first_round=layout.LAST) if unreviewed else marker_in(gap),
    )


def price_and_cap_reads(feeder_id: str, interval: int) -> list[Get]:
    """The reads of the tariffs and temporary caps that make a feeder's `RoundInputs` from `interval`."""
    return [Get(layout.FeederKeys(feeder_id).caps), *_book_reads(_round_days(interval))]


def prices_and_caps_in(found: Sequence[list[Item]]) -> tuple[PriceBook, tuple[TemporaryCap, ...]]:
    """What `price_and_cap_reads` found, decoded."""
    caps, *book = found
    return _book_in(*book), value_of(caps, tuple[TemporaryCap, ...], ())


async def read_price_book(client: Client, days: range) -> PriceBook:
    """Every tariff's terms, and its prices on these UTC days."""
    return _book_in(*await client.read(*_book_reads(days)))


def terms_in(items: Sequence[Item]) -> dict[str, TariffTerms]:
    """The terms that were read from under `layout.TARIFF_TERMS`, by tariff_id."""
    return {item.key.removeprefix(layout.TARIFF_TERMS): decode(item.value, TariffTerms) for item in items}


def _round_days(interval: int) -> range:
    return range((interval - PRICE_HISTORY) // DAY, (interval + 2 * HORIZON) // DAY + 1)


def _book_reads(days: range) -> list[Get]:
    prices = Get(layout.tariff(days.start), layout.tariff(days.stop))
    tariffs = prices, under(layout.TARIFF_TERMS), under(layout.CURRENCIES)
    return [Get(layout.SETTINGS), *tariffs, Get(layout.HOLIDAYS)]


def _book_in(
    settings: list[Item], days: list[Item], terms: list[Item], currencies: list[Item], holidays: list[Item]
) -> PriceBook:
    ours = value_of(settings, Settings, Settings(0))
    blocks = [decode(day.value, Prices) for day in days]
    theirs = {
        each.key.removeprefix(layout.CURRENCIES): each.value.decode(errors="replace") for each in currencies
    }
    return PriceBook(blocks, terms_in(terms), ours.timezone, ours.currency, theirs, _holidays_in(holidays))


async def exchange_replica_list(
    client: Client, ours: SignedReplicaList, cluster_key: bytes, deadline_s: float | None = None
) -> SignedReplicaList:
    """The higher of our replica list and the store's. Ours is stored if it is the higher.

    Any replica can write to the store, so a value there counts only if the cluster key signed it.
    """
    number = verify_list(ours, cluster_key).number
    while True:
        (items,) = (await client.txn((), [Get(layout.REPLICA_LIST)], (), deadline_s)).items
        with contextlib.suppress(Malformed):
            stored = decode(items[0].value if items else b"", SignedReplicaList)
            if verify_list(stored, cluster_key).number >= number:
                return stored
        write = Put(layout.REPLICA_LIST, encode(ours))
        if (await client.txn([unchanged(layout.REPLICA_LIST, items)], [write], (), deadline_s)).succeeded:
            return ours
