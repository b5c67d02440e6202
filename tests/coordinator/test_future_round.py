"""The replicas' clocks are set right while a round that they opened a month early is running."""

import asyncio

import pytest

from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.overrides import Overrides
from lowmere.replica.owner.feeder_owner import Owner, read_clocks
from lowmere.replica.ownership.clock_guard import ClockGuard, JumpDetector
from lowmere.store import layout
from lowmere.store.feeder_log import Tip
from lowmere.store.recovery_marker import RecoveryMarker
from tests.coordinator import test_stored_versions
from tests.coordinator.test_stored_versions import ALONE, KEYS, in_virtual_time
from tests.protocol.world import SETTINGS

cluster = test_stored_versions.cluster
MONTH_S = 30 * 86400


async def take_over(cluster):
    cluster.owning.cancel()
    guard = ClockGuard(JumpDetector(read_clocks(cluster)))
    cluster.owner = Owner("feeder", cluster.put(KEYS.owner, b""), cluster, ALONE, cluster, None, guard=guard)
    cluster.owning = asyncio.create_task(cluster.owner.run())
    await cluster.owner.loaded.wait()


def tip(cluster):
    return decode(cluster.items[KEYS.tip].value, Tip)


async def open_early(cluster, is_taken_over=True):
    """No farm is there, and the operator has confirmed the wrong time."""
    await cluster.found(ALONE)
    confirmed = Overrides(clock_confirmed_s=SETTINGS.start_of(2) + MONTH_S)
    cluster.put(KEYS.orders, encode(confirmed))
    await cluster.until(2, -1)
    await take_over(cluster)
    await asyncio.sleep(0.5)
    cluster.suspended_s = MONTH_S
    await asyncio.sleep(2)
    if is_taken_over:
        await take_over(cluster)
    assert tip(cluster).round == SETTINGS.round_at(cluster.now_s()) > tip(cluster).decided_round == 1
    cluster.suspended_s = 0


@in_virtual_time
async def test_the_next_owner_does_not_decide_it_but_withdraws_it_once_farms_agree(cluster):
    await open_early(cluster)
    await take_over(cluster)
    await asyncio.sleep(600)
    assert tip(cluster).decided_round == 1 and "30 days before" in cluster.owner.clock_check.doubt
    for site_id in cluster.world.sites:
        cluster.owner.clock_check.heard(site_id, cluster.now_s())
    await asyncio.sleep(1)
    assert tip(cluster).round == 2


@pytest.mark.parametrize("is_taken_over", [False, True])
@in_virtual_time
async def test_its_owner_does_not_decide_it_nor_sleep_for_a_month(cluster, is_taken_over):
    await open_early(cluster, is_taken_over)
    await asyncio.sleep(SETTINGS.round_s / 2)
    assert tip(cluster).decided_round == 1 and cluster.owning.done()


@in_virtual_time
async def test_a_restore_holds_the_rounds_without_blaming_the_clock(cluster, caplog):
    await cluster.found(ALONE)
    await cluster.until(2, -1)
    cluster.put(layout.GAP, encode(RecoveryMarker(layout.LAST, restore_id="under way")))
    await take_over(cluster)
    await asyncio.sleep(2 * SETTINGS.round_s)
    assert tip(cluster).round == 1 and not cluster.owning.done()
    assert not cluster.owner.clock_check.doubt and "clock" not in caplog.text
