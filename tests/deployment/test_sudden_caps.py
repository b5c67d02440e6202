"""A lower cap that no round has been checked against sends farms to their shares, however it was stored."""

import contextlib
import itertools

import pytest
from msgspec.structs import replace

from lowmere.core.grid.time import time_at
from lowmere.core.protocol.caps import TemporaryCap, cap_in_force_kw
from lowmere.core.protocol.codec import encode
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.replica.api.caps import NewTemporaryCap, add_cap, cancel_cap, list_caps
from lowmere.replica.api.farms import FarmChange, NewCap, change_farm, set_nominal_cap
from lowmere.replica.api.overrides import FeederSelection, store_orders
from lowmere.replica.api.routes import Conflict, RequestContext
from lowmere.store import layout
from lowmere.store.audit_kind import AuditKind
from lowmere.store.backup import Backup, read_store
from lowmere.store.catalogue import Bootstrap, found
from lowmere.store.client import Get, value_of
from lowmere.store.credentials import read_register
from lowmere.store.feeder_log import Tip, overrides_in
from lowmere.store.restore import restore
from tests.deployment.coop import FEEDER
from tests.hostile.api import Member
from tests.protocol.world import SETTINGS
from tests.schedules.etcd import Etcd

KEYS, NOW_S = layout.FeederKeys("feeder"), SETTINGS.start_of(9) + 60


async def founded() -> RequestContext:
    await found(store := Etcd(), Bootstrap(SETTINGS, (FEEDER,)))
    return RequestContext("me", store, None, SimulatedClock(NOW_S), None)


async def orders_of(store):
    return overrides_in(*await store.read(Get(KEYS.orders)))


async def backup_of(call) -> Backup:
    return Backup("test", NOW_S - 86400, await read_store(call.client))


async def test_a_lower_usual_cap_sends_farms_to_their_shares_through_a_round_that_was_opened_early():
    call = await founded()
    call.client.put(KEYS.tip, encode(Tip(round=10, decided_round=10)))
    done = await set_nominal_cap(call, "feeder", NewCap(500))
    assert (await orders_of(call.client)).falls_back_through(10) == 10
    assert "until round 11" in done.message


async def caps_of(call):
    return value_of(*await call.client.read(Get(KEYS.caps)), tuple[TemporaryCap, ...], ())


async def test_a_replica_that_is_ahead_drops_no_cap_that_the_owner_still_has_in_force():
    call, now = await founded(), int(NOW_S // 900)
    ending = TemporaryCap(now - 4, now, 700, announced=0)
    call.client.put(KEYS.caps, encode([ending, TemporaryCap(now + 8, now + 12, 600, announced=0)]))
    await cancel_cap(call, "feeder", (await list_caps(call, "feeder"))[0].id)
    assert await caps_of(call) == (ending,)


@pytest.mark.parametrize("lag_s", [0, 30, 100, 3600])
@pytest.mark.parametrize("start", [None, time_at(int(NOW_S // 900))])
async def test_a_cap_from_now_is_in_force_at_an_owner_whose_clock_lags(lag_s, start):
    call = await founded()
    for _ in range(2):
        await add_cap(call, "feeder", NewTemporaryCap(500, start))
    assert cap_in_force_kw(int((NOW_S - lag_s) // 900), 900, await caps_of(call)) == 500
    assert [cap.start.timestamp() for cap in await list_caps(call, "feeder")] == [NOW_S] * 2


async def test_a_restored_cap_sends_farms_to_their_shares_wherever_the_restore_is_killed(monkeypatch):
    monkeypatch.setattr("lowmere.store.restore.BATCH_KEYS", 1)
    for last in itertools.count():
        call = await founded()
        await add_cap(in_round_1(call), "feeder", NewTemporaryCap(400))
        backup = await backup_of(call)
        await cancel_cap(call, "feeder", (await list_caps(call, "feeder"))[0].id)
        await store_orders(call, FeederSelection(), "paused", AuditKind.PAUSE, paused=True)
        dying, count = Member(call.client), itertools.count()

        async def die(_, count=count, last=last):
            if next(count) == last:
                raise InterruptedError

        dying.before, done = die, None
        with contextlib.suppress(InterruptedError):
            done = await restore(dying, backup, "me", NOW_S, force=False)
        again = done or await restore(call.client, backup, "me", NOW_S, force=False)
        orders = await orders_of(call.client)
        assert (orders.share_through, orders.paused) == (again.first_round - 1, True), last
        if done:
            break


def in_round_1(call) -> RequestContext:
    return RequestContext("me", call.client, None, SimulatedClock(SETTINGS.start_of(1)), None)


async def test_after_a_total_loss_farms_keep_to_their_shares_since_their_cap_may_have_been_higher():
    await store_orders(call := await founded(), FeederSelection(), "paused", AuditKind.PAUSE, paused=True)
    before = await orders_of(call.client)
    done = await restore(empty := Etcd(), await backup_of(call), "me", NOW_S, force=False)
    assert await orders_of(empty) == replace(before, share_through=done.first_round - 1)


async def test_a_restore_that_brings_back_no_cap_gives_no_order():
    await add_cap(in_round_1(call := await founded()), "feeder", NewTemporaryCap(500))
    backup = await backup_of(call)
    await add_cap(in_round_1(call), "feeder", NewTemporaryCap(400))
    before = await orders_of(call.client)
    await restore(call.client, backup, "me", NOW_S, force=False)
    assert await orders_of(call.client) == before


@pytest.mark.parametrize("force", [False, True])
@pytest.mark.parametrize("backed_up_kw", [[], [500]])
async def test_a_restore_keeps_the_caps_that_were_set_since_the_backup(backed_up_kw, force):
    call = await founded()
    for cap_kw in backed_up_kw:
        await add_cap(in_round_1(call), "feeder", NewTemporaryCap(cap_kw))
    backup = await backup_of(call)
    await add_cap(in_round_1(call), "feeder", NewTemporaryCap(400))
    for _ in range(2):
        await restore(call.client, backup, "me", NOW_S, force=force)
        assert [cap.cap_kw for cap in await caps_of(call)] == [*backed_up_kw, 400]


async def test_a_restore_into_a_rolled_back_store_keeps_a_cancelled_cap_cancelled():
    call = await founded()
    await add_cap(in_round_1(call), "feeder", NewTemporaryCap(500))
    old_disk, (cap,) = dict(call.client.items), await list_caps(in_round_1(call), "feeder")
    await cancel_cap(in_round_1(call), "feeder", cap.id)
    backup = await backup_of(call)
    call.client.items = old_disk
    await restore(call.client, backup, "me", NOW_S, force=False)
    assert not await caps_of(call)


@pytest.mark.parametrize("is_capped", [True, False])
async def test_a_higher_nominal_cap_frees_no_share_of_a_temporary_cap_until_farms_have_heard(is_capped):
    """A farm that is cut off goes on scaling its share by the old nominal cap."""
    call, site = await founded(), FEEDER.sites[0]
    if is_capped:
        await add_cap(call, "feeder", NewTemporaryCap(FEEDER.cap_kw / 2))
    await set_nominal_cap(call, "feeder", NewCap(2 * FEEDER.cap_kw), insist=True)
    others_kw = sum(each.share_kw for each in FEEDER.sites[1:])
    rise = FarmChange(share_kw=2 * FEEDER.cap_kw - 1.5 * others_kw)
    with pytest.raises(Conflict, match="until they confirm") if is_capped else contextlib.nullcontext():
        await change_farm(call, site.site_id, rise, insist=True)


@pytest.mark.parametrize("times", [1.1, 2, 29 / 9])
@pytest.mark.parametrize("is_changed", [False, True])
async def test_such_a_rise_can_be_taken_back_while_they_have_not(times, is_changed):
    call = await founded()
    await add_cap(call, "feeder", NewTemporaryCap(FEEDER.cap_kw / 2))
    for cap_kw in times * FEEDER.cap_kw, 2 * times * FEEDER.cap_kw, FEEDER.cap_kw:
        await set_nominal_cap(call, "feeder", NewCap(cap_kw), insist=True)
        if is_changed:
            await change_farm(call, FEEDER.sites[0].site_id, FarmChange(backup_kwh=cap_kw / 1e4), insist=True)
    register = await read_register(call.client, "feeder")
    assert [register.taken_kw(each.site_id, NOW_S) for each in FEEDER.sites] == pytest.approx(
        [each.share_kw for each in FEEDER.sites]
    )
