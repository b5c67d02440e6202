"""A restore puts back the backup's prices, and leaves those that it never had."""

import copy

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY
from lowmere.core.protocol.caps import TemporaryCap
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.price_book import DayAhead, TariffTerms
from lowmere.core.protocol.settings import Prices
from lowmere.replica.api.caps import NewTemporaryCap, add_cap, cancel_cap, list_caps
from lowmere.replica.api.routes import RequestContext
from lowmere.replica.openadr.stored_caps import store_event_caps
from lowmere.store import layout
from lowmere.store.audit import AuditEvent
from lowmere.store.audit_kind import AuditKind
from lowmere.store.catalogue import put_tariff
from lowmere.store.client import Delete, Get, Put, value_of
from lowmere.store.restore import restore
from tests.deployment.test_sudden_caps import NOW_S, backup_of, founded


def day_of(*prices: float) -> Prices:
    row = pack(np.repeat(prices, DAY // len(prices)))
    return Prices(7 * DAY, row, row, announced=0)


async def test_later_prices_in_the_backups_last_utc_day_stay():
    call = await founded()
    await put_tariff(call.client, [day_of(0.25, np.nan)])
    backup = await backup_of(call)
    await put_tariff(call.client, [day_of(0.75, 0.5)])
    await restore(call.client, backup, "me", NOW_S, force=True)
    assert value_of(*await call.client.read(Get(layout.tariff(7))), Prices, None) == day_of(0.25, 0.5)


@pytest.mark.parametrize(
    ("market", "left"), [(None, None), ((0.125, 0.125), None), ((0.125, np.nan), day_of(np.nan, 9))]
)
async def test_a_later_price_goes_wherever_the_backups_rates_or_market_give_one(market, left):
    call, day_ahead = await founded(), market and DayAhead("entsoe", "IE_SEM")
    fetched = [replace(day_of(*market), tariff_id=day_ahead.market)] if market else []
    await put_tariff(call.client, fetched, {"main": TariffTerms("UTC", 0.25, 0.125, day_ahead=day_ahead)})
    backup = await backup_of(call)
    await put_tariff(call.client, [day_of(9)])
    await restore(call.client, backup, "me", NOW_S, force=False)
    assert value_of(*await call.client.read(Get(layout.tariff(7))), Prices, None) == left


@pytest.mark.parametrize("later_kw", [400, 500])
async def test_a_forced_restore_deletes_what_the_backup_had_deleted_and_keeps_what_is_later(later_kw):
    async def price(call, tariff_id, is_kept=True):
        terms, day = TariffTerms("UTC", 0.25, 0.125), replace(day_of(0.5), tariff_id=tariff_id)
        values = {layout.tariff_terms(tariff_id): terms, layout.tariff(7, tariff_id): day}
        writes = (Put(key, encode(value)) if is_kept else Delete(key) for key, value in values.items())
        await call.commit(AuditEvent("priced", AuditKind.TARIFF, tariff_id), *writes)
        return values.keys()

    def on(store):
        return RequestContext("me", store, None, first.clock, None)

    lost = (first := await founded()).client
    await add_cap(on(lost), "feeder", NewTemporaryCap(500))
    dropped = await price(on(lost), "night")
    older = copy.deepcopy(lost)
    await cancel_cap(on(lost), "feeder", (await list_caps(on(lost), "feeder"))[0].id)
    await price(on(lost), "night", is_kept=False)
    await add_cap(on(older), "feeder", NewTemporaryCap(later_kw))
    added = await price(on(older), "weekend")
    await restore(older, await backup_of(on(lost)), "me", NOW_S, force=True)
    assert [cap.cap_kw for cap in await list_caps(on(older), "feeder")] == [later_kw]
    assert (dropped | added) & older.items.keys() == added


async def test_a_forced_restore_tells_a_cancelled_event_from_a_later_one():
    older, ended = await founded(), TemporaryCap(0, 2**31, 500.0, 0, "ended")
    await store_event_caps(older, {"feeder": [ended]}, (), fence=0)
    lost = RequestContext("me", copy.deepcopy(older.client), None, older.clock, None)
    await store_event_caps(lost, {"feeder": []}, (), fence=0)
    await store_event_caps(older, {"feeder": [ended, replace(ended, event_id="later")]}, (), fence=0)
    await restore(older.client, await backup_of(lost), "me", NOW_S, force=True)
    assert [cap.event_id for cap in await list_caps(older, "feeder")] == ["later"]


async def test_a_forced_restore_keeps_a_later_cap_that_an_earlier_release_set():
    older, lost = await founded(), await founded()
    await lost.commit(AuditEvent("changed"))
    cap = Put(layout.FeederKeys("feeder").caps, encode([TemporaryCap(0, 2**31, 500.0, 0)]))
    await older.commit(AuditEvent("capped", AuditKind.CAP, "feeder", 500), cap)
    await restore(older.client, await backup_of(lost), "me", NOW_S, force=True)
    assert [cap.cap_kw for cap in await list_caps(older, "feeder")] == [500]


async def test_the_cap_of_a_branch_that_has_gone_does_not_come_back():
    call, key = await founded(), layout.FeederKeys("feeder").caps
    whole, backup = TemporaryCap(0, layout.LAST, 500.0, 0), await backup_of(call)
    backup.values[key] = encode([whole, replace(whole, branch_id="mill")])
    await restore(call.client, backup, "me", NOW_S, force=False)
    assert value_of(*await call.client.read(Get(key)), list[TemporaryCap], None) == [whole]
