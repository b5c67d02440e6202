"""What a real owner does, in virtual time, while its last outcome waits for signatures."""

import asyncio

import pytest

from lowmere.core.grid.site import DAY
from lowmere.core.protocol.caps import TemporaryCap
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.farm.machine import Clocks, SiteReading
from lowmere.core.protocol.overrides import Overrides
from lowmere.replica.signer.signing import Signer
from lowmere.store.catalogue import put_caps
from lowmere.store.credentials import Enrolment, read_register
from tests.coordinator.test_between_rounds import KEYS, change_owner, shown
from tests.coordinator.test_signal_sender import CAP_KW, ONE, in_virtual_time, scene  # noqa: F401
from tests.protocol.world import FIRST, REPLICA
from tests.schedules.nodes import Disk

takeovers = pytest.mark.parametrize("is_taken_over", [False, True], ids=["same owner", "new owner"])


async def leave_unsigned(scene, is_taken_over):  # noqa: F811
    """Round 2's outcome is stored, and the only signer has stopped."""
    scene.tasks[0].cancel()
    await scene.meter(3600, 5)
    assert KEYS.evidence(2) in scene.items and scene.world.farms[ONE].heard_round == 1
    if is_taken_over:
        await asyncio.wait_for(change_owner(scene), 10)


def share_kw(scene):  # noqa: F811
    farm, interval = scene.world.farms[ONE], int(scene.now_s() // 900)
    farm.battery.observe(interval, SiteReading(20.0, 0.0, 50.0))
    return farm.battery.plan(Clocks(scene.now_s(), scene.now_s()), interval).bounds.share_kw


def versions(scene):  # noqa: F811
    return {farm.version for farm in scene.world.farms.values()}


@takeovers
@pytest.mark.parametrize("metered", [False])
@in_virtual_time
async def test_an_order_and_a_revocation_act_and_the_version_follows(scene, is_taken_over, metered):  # noqa: F811
    await leave_unsigned(scene, is_taken_over)
    revoked = (await read_register(scene, "feeder", None)).put({"farm-01": Enrolment(revoked=True)})
    scene.apply((), [revoked], ())
    scene.put(KEYS.orders, encode(Overrides(to_share=True)))
    scene.owner.notice()
    await asyncio.sleep(0.1)
    assert scene.world.farms[ONE].limits.is_sent_to_share
    assert "farm-01" not in scene.owner.connections and versions(scene) == {1}
    scene.tasks.append(asyncio.create_task(Signer(scene, scene, Disk(), lambda: REPLICA, int).run()))
    await asyncio.sleep(1)
    assert (scene.world.farms[ONE].version, scene.world.farms["farm-01"].version) == (2, 1)
    assert scene.world.farms[ONE].limits.is_sent_to_share


@takeovers
@in_virtual_time
async def test_a_cap_acts_and_still_does_once_the_next_round_is_overdue(scene, is_taken_over):  # noqa: F811
    await leave_unsigned(scene, is_taken_over)
    await put_caps(scene, "feeder", [TemporaryCap(FIRST, FIRST + DAY, CAP_KW / 2, FIRST - 1)])
    scene.put(KEYS.orders, encode(Overrides(share_through=2)))
    scene.owner.notice()
    await scene.meter(10)
    assert (share_kw(scene), shown(scene).cap_kw) == (25, CAP_KW / 2)
    await scene.meter(3600, 5)
    scene.join(ONE)
    await asyncio.sleep(0.1)
    assert share_kw(scene) == 25
    await asyncio.wait_for(change_owner(scene), 10)
    assert share_kw(scene) == 25
