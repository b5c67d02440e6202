"""Every replica's clock is wrong by less than a round. A change then would drop caps that are in force."""

import contextlib
import math
import time

import pytest
from msgspec.structs import replace

from lowmere.core.grid.site import DAY
from lowmere.core.grid.tariff import caps_kw
from lowmere.core.grid.time import time_at
from lowmere.core.protocol.caps import TemporaryCap, cap_in_force_kw
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.overrides import Overrides
from lowmere.core.protocol.settings import outlook_at
from lowmere.replica.api.caps import NewTemporaryCap, add_cap, cancel_cap, list_caps
from lowmere.replica.api.clock import TOLD_EVERY_S, check_clock_against_rounds
from lowmere.replica.owner.status_records.progress import ClockNote, FeederProgress, ProgressRecorder
from lowmere.replica.ownership.heartbeat import WrongClock
from lowmere.store import layout
from tests.coordinator import test_monitor
from tests.coordinator.test_feeder_without_farms import guarded_owner
from tests.coordinator.test_monitor import FARMS, ROSTER
from tests.deployment.test_sudden_caps import NOW_S, caps_of, founded

roster, scene = test_monitor.roster, test_monitor.scene
KEYS = layout.FeederKeys(ROSTER.feeder_id)


async def check(scene) -> None:
    await check_clock_against_rounds(scene.store, scene.clock.now_s())


@pytest.mark.parametrize("error_s", [2700, -2700])
async def test_changes_are_refused_just_while_most_farms_dispute_the_clock(scene, error_s):
    scene.tasks[-1].cancel()
    owner = await guarded_owner(scene, ROSTER.feeder_id)
    recorder = ProgressRecorder(scene.store, owner)
    for wrong in 0, 1, len(FARMS), 0:
        for row, site_id in enumerate(FARMS):
            owner.clock_check.heard(site_id, time.time() - error_s * (row < wrong))
        for _ in range(2):  # after which it rests, unless something changes
            await recorder.record()
        with pytest.raises(WrongClock, match="most farms") if wrong > 1 else contextlib.nullcontext():
            await check(scene)


async def test_one_feeders_dispute_counts_though_many_others_have_no_farm_to_ask(scene):
    scene.tasks[-1].cancel()
    for keys in (layout.FeederKeys(f"a{number}") for number in range(20)):
        scene.store.put(keys.tip, scene.store.items[KEYS.tip].value)
        scene.store.put(keys.progress, encode(FeederProgress(None, 0, 0, {})))
        scene.store.put(keys.clock, encode(ClockNote(None)))
    await check(scene)
    owner = await guarded_owner(scene, ROSTER.feeder_id)
    for site_id in FARMS:
        owner.clock_check.heard(site_id, time.time() - 2700)
    await ProgressRecorder(scene.store, owner).record()
    with pytest.raises(WrongClock, match="most farms"):
        await check(scene)


@pytest.mark.parametrize(("heard", "is_refused"), [(2, False), (3, True), (7, True)])
async def test_fewer_farms_than_a_round_needs_can_dispute_the_clock(scene, heard, is_refused):
    scene.tasks[-1].cancel()
    owner = await guarded_owner(scene, ROSTER.feeder_id)
    for site_id in FARMS[:heard]:
        owner.clock_check.heard(site_id, time.time() - 2700)
    await ProgressRecorder(scene.store, owner).record()
    with pytest.raises(WrongClock, match="most farms") if is_refused else contextlib.nullcontext():
        await check(scene)


async def test_a_confirmation_from_before_the_jump_does_not_outweigh_the_farms(scene):
    note(scene, ROSTER.feeder_id, False)
    scene.store.put(KEYS.orders, encode(Overrides(clock_confirmed_s=scene.clock.now_s() - 2700)))
    with pytest.raises(WrongClock, match="most farms"):
        await check(scene)


async def test_a_confirmation_lasts_until_farms_have_told_their_time_again_however_short_the_rounds(scene):
    note(scene, ROSTER.feeder_id, False)
    scene.store.put(layout.SETTINGS, encode(replace(test_monitor.QUICK, round_s=60)))
    scene.store.put(KEYS.orders, encode(Overrides(clock_confirmed_s=scene.clock.now_s() - TOLD_EVERY_S)))
    await check(scene)


def is_in_force(cap: TemporaryCap, now: int) -> bool:
    by_owner_kw = caps_kw(outlook_at(now, math.inf, (), [cap]))[now % DAY]
    assert by_owner_kw == cap_in_force_kw(now, math.inf, [cap])
    return by_owner_kw == cap.cap_kw


async def caps_after_changes_under_an_unnoticed_error() -> list[float]:
    """The caps in force by the true time, of 500 kW from before, and 550 kW from then."""
    call = await founded()
    await add_cap(call, "feeder", NewTemporaryCap(500, end=time_at(now := int(NOW_S // 900) + 1)))
    call.clock.set(NOW_S + 2700)
    for cap_kw in 550, 560:
        await add_cap(call, "feeder", NewTemporaryCap(cap_kw))
    await cancel_cap(call, "feeder", (await list_caps(call, "feeder"))[-1].id)
    return [cap.cap_kw for cap in await caps_of(call) if is_in_force(cap, now - 1)]


async def test_a_fast_clock_that_nothing_shows_drops_no_cap():
    assert 500 in await caps_after_changes_under_an_unnoticed_error()


async def test_a_cap_from_now_is_not_dated_by_a_fast_clock_that_nothing_shows():
    assert 550 in await caps_after_changes_under_an_unnoticed_error()


def note(scene, feeder_id: str, is_upheld: bool | None, doubt: str = "") -> None:
    keys = layout.FeederKeys(feeder_id)
    scene.store.put(keys.progress, encode(FeederProgress(None, 0, 0, {}, doubt)))
    scene.store.put(keys.clock, encode(ClockNote(is_upheld)))


@pytest.mark.parametrize("doubted", [(False, ""), (None, "it has jumped")], ids=["by farms", "with no farms"])
@pytest.mark.parametrize("by_operator", [False, True])
async def test_the_operator_or_another_feeders_farms_can_vouch_for_a_doubted_clock(
    scene, doubted, by_operator
):
    note(scene, ROSTER.feeder_id, *doubted)
    with pytest.raises(WrongClock, match="confirm-clock"):
        await check(scene)
    if by_operator:
        scene.store.put(KEYS.orders, encode(Overrides(clock_confirmed_s=scene.clock.now_s())))
    else:
        note(scene, "other", True)
    await check(scene)
