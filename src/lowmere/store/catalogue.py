"""What the operator puts in the store: settings, rosters, tariffs and caps."""

from collections.abc import Sequence
from dataclasses import dataclass

from msgspec import Struct

from lowmere.grid.site import DAY, Feeder
from lowmere.grid.tariff import HORIZON, PRICE_HISTORY
from lowmere.protocol.codec import decode, encode
from lowmere.protocol.settings import Prices, Settings, TemporaryCap
from lowmere.store import layout
from lowmere.store.client import Client, Get, Put, RevisionIs, value_of
from lowmere.store.credentials import NEW, put_enrolments
from lowmere.store.meters import MeterEnrolment, Meters
from lowmere.store.operators import Operator
from lowmere.store.recovery_marker import RecoveryMarker, gap_in

_WRITE_DEADLINE_S = 10.0
_DAYS_PER_WRITE = 100


class Bootstrap(Struct, frozen=True):
    """What a new cluster starts with."""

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
    tariff: list[Prices]
    caps: tuple[TemporaryCap, ...]
    gap: RecoveryMarker

    def feeder(self) -> Feeder:
        return decode(self.roster, Feeder)


async def found(client: Client, founding: Bootstrap) -> None:
    """Does nothing to a cluster that has settings. They go in last, so any replica can finish the job."""
    unfounded = [RevisionIs(layout.SETTINGS, 0), RevisionIs(layout.GAP, 0)]  # and not being restored
    for feeder in founding.feeders:
        puts = [Put(layout.FeederKeys(feeder.feeder_id).roster, encode(feeder))]
        if founding.by_invitation:
            puts.append(put_enrolments(feeder.feeder_id, {site.site_id: NEW for site in feeder.sites}))
        if meter_ids := founding.meters.get(feeder.feeder_id):
            puts.append(Meters(feeder.feeder_id, {}).put(dict.fromkeys(meter_ids, MeterEnrolment())))
        if not (await client.txn(unfounded, puts, deadline_s=_WRITE_DEADLINE_S)).succeeded:
            return
    sizes = {feeder.feeder_id: len(feeder.sites) for feeder in founding.feeders}
    last = {layout.FEEDERS: sizes, layout.OPERATORS: founding.operators, layout.SETTINGS: founding.settings}
    await client.txn(unfounded, [Put(key, encode(value)) for key, value in last.items()])


async def put_tariff(client: Client, days: Sequence[Prices]) -> None:
    """Each block lies within one UTC day, and replaces that day's prices."""
    puts = [Put(layout.tariff(day.first // DAY), encode(day)) for day in days]
    for start in range(0, len(puts), _DAYS_PER_WRITE):
        await client.txn((), puts[start : start + _DAYS_PER_WRITE], deadline_s=_WRITE_DEADLINE_S)


async def put_caps(client: Client, feeder_id: str, caps: Sequence[TemporaryCap]) -> None:
    await client.txn(
        (), [Put(layout.FeederKeys(feeder_id).caps, encode(tuple(caps)))], deadline_s=_WRITE_DEADLINE_S
    )


async def read_facts(client: Client, feeder_id: str, interval: int, deadline_s: float) -> FeederConfig:
    keys = layout.FeederKeys(feeder_id)
    gets = [Get(layout.SETTINGS), Get(keys.roster), _tariff_days(interval), Get(keys.caps), Get(layout.GAP)]
    (settings,), (roster,), tariff, caps, gap = (await client.txn((), gets, deadline_s=deadline_s)).items
    return FeederConfig(
        (settings.revision, roster.revision),
        decode(settings.value, Settings),
        roster.value,
        [decode(day.value, Prices) for day in tariff],
        value_of(caps, tuple[TemporaryCap, ...], ()),
        gap_in(gap),
    )


async def read_prices_and_caps(
    client: Client, feeder_id: str, interval: int, deadline_s: float
) -> tuple[list[Prices], tuple[TemporaryCap, ...]]:
    """The part of the facts that makes the outlook from `interval`."""
    gets = [_tariff_days(interval), Get(layout.FeederKeys(feeder_id).caps)]
    tariff, caps = (await client.txn((), gets, deadline_s=deadline_s)).items
    return [decode(day.value, Prices) for day in tariff], value_of(caps, tuple[TemporaryCap, ...], ())


def _tariff_days(interval: int) -> Get:
    first, last = (interval - PRICE_HISTORY) // DAY, (interval + 2 * HORIZON) // DAY
    return Get(layout.tariff(first), layout.tariff(last + 1))
