"""What a real owner does, in virtual time, when the operator changes something in the middle of a round."""

import asyncio

import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import pack, unpack
from lowmere.core.grid.site import DAY
from lowmere.core.protocol.caps import TemporaryCap
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.farm.machine import SiteReading
from lowmere.core.protocol.messages import NewRoundInputs
from lowmere.core.protocol.overrides import Overrides
from lowmere.core.protocol.settings import Prices
from lowmere.core.protocol.signal_messages import WHOLE
from lowmere.replica.owner.feeder_owner import Owner
from lowmere.replica.owner.status_records.live_draw import DrawRecorder
from lowmere.store import layout
from lowmere.store.catalogue import put_caps, put_tariff
from lowmere.store.recovery_marker import RecoveryMarker
from tests.coordinator.test_signal_sender import CAP_KW, ONE, OWNER_KEY, in_virtual_time, scene  # noqa: F401
from tests.protocol.world import FIRST, REPLICA, of_type

KEYS = layout.FeederKeys("feeder")


async def set_caps(scene, *caps):  # noqa: F811
    await put_caps(scene, "feeder", caps)
    scene.put(KEYS.orders, encode(Overrides(share_through=1)))
    scene.owner.notice()
    await asyncio.sleep(0.1)


async def change_owner(scene):  # noqa: F811
    await DrawRecorder(scene, scene).record([scene.owner])
    scene.tasks[1].cancel()
    scene.owner = Owner("feeder", scene.put(OWNER_KEY, b""), scene, REPLICA, scene, None)
    scene.tasks.append(asyncio.create_task(scene.owner.run()))
    await scene.owner.loaded.wait()
    for site_id in list(scene.farms):
        scene.join(site_id)
    await asyncio.sleep(0.1)


def share_kw(scene):  # noqa: F811
    farm = scene.world.farms[ONE]
    farm.battery.observe(FIRST, SiteReading(20.0, 0.0, 50.0))
    return farm.battery.plan(scene.world.moment, FIRST).bounds.share_kw


def shown(scene):  # noqa: F811
    return scene.owner.live_loop.status(scene.now_s())


@pytest.mark.parametrize("metered", [True, False])
@in_virtual_time
async def test_a_cap_scales_shares_at_once_through_a_change_of_owner_until_it_is_cancelled(scene, metered):  # noqa: F811
    await set_caps(scene, TemporaryCap(FIRST, FIRST + DAY, CAP_KW / 2, FIRST - 1))
    assert share_kw(scene) == 25
    await change_owner(scene)
    assert share_kw(scene) == 25
    await set_caps(scene)
    assert share_kw(scene) == 50


@in_virtual_time
async def test_the_signal_follows_a_cap_at_once_and_through_a_change_of_owner_until_it_ends(scene):  # noqa: F811
    await set_caps(scene, TemporaryCap(FIRST, FIRST + 1, 0.8 * CAP_KW, FIRST - 1))
    await scene.meter(40)
    assert scene.farms[ONE].signals()[-1].discharge > 0
    assert shown(scene).cap_kw == 0.8 * CAP_KW and shown(scene).over_cap_s >= 30
    await change_owner(scene)
    await scene.meter(2)
    first = scene.farms[ONE].signals()[0]
    assert first.cut > 0 and first.discharge >= 0 and shown(scene).cap_kw == 0.8 * CAP_KW
    await scene.meter(1100, 5)
    assert scene.farms[ONE].signals()[-1].increment > 0
    assert (shown(scene).cap_kw, shown(scene).over_cap_s, shown(scene).alarms) == (CAP_KW, 0, ())


@in_virtual_time
async def test_a_new_owner_gives_no_increment_until_a_reading_can_show_the_last_owners(scene):  # noqa: F811
    await change_owner(scene)
    await scene.meter(12)
    assert [each.increment > 0 for each in scene.farms[ONE].signals()] == [False, True]


@in_virtual_time
async def test_the_meter_is_read_while_a_restore_holds_the_rounds(scene):  # noqa: F811
    scene.put(layout.GAP, encode(RecoveryMarker(first_round=3)))
    await change_owner(scene)
    await scene.meter(10)
    assert shown(scene).cap_kw == CAP_KW and shown(scene).draw_kw == pytest.approx(0.9 * CAP_KW, abs=1)


@pytest.mark.parametrize("metered", [False])
@in_virtual_time
async def test_new_meters_are_read_at_once(scene, metered):  # noqa: F811
    scene.put(KEYS.roster, encode(replace(scene.owner.machine.config.feeder, metered=True)))
    scene.enrol_meters()
    scene.owner.notice()
    await scene.meter(10)
    assert shown(scene).cap_kw == CAP_KW and shown(scene).mean_kw == pytest.approx(0.9 * CAP_KW, abs=1)


@in_virtual_time
async def test_new_prices_reach_farms_at_once_and_other_changes_send_nothing(scene):  # noqa: F811
    scene.farms[ONE].heard.clear()  # A greeting is answered with the prices.
    scene.owner.notice()
    await asyncio.sleep(0.1)
    assert not of_type(scene.farms[ONE].heard, NewRoundInputs)
    await put_tariff(scene, [Prices(FIRST, pack([0.5] * DAY), pack([0.0] * DAY), 0)])
    scene.owner.notice()
    await asyncio.sleep(0.1)
    outlook = scene.world.farms[ONE].limits.active_limits(scene.world.moment).outlook
    assert unpack(outlook.import_price)[FIRST - outlook.first] == 0.5


@in_virtual_time
async def test_a_change_to_another_feeder_costs_one_read(scene):  # noqa: F811
    await asyncio.sleep(1.5 - scene.monotonic() % 1)  # between two renewals of the lease
    reads = scene.reads
    scene.owner.notice()
    await asyncio.sleep(0.1)
    assert scene.reads == reads + 1


@pytest.mark.parametrize("is_new_owner", [False, True])
@in_virtual_time
async def test_increments_fit_the_headroom_whichever_farms_are_connected(scene, is_new_owner):  # noqa: F811
    def shared_out_kw():
        signals = {site_id: farm.signals(scene.uptime_s() - 11)[-1:] for site_id, farm in scene.farms.items()}
        sites = scene.world.sites
        return sum(each.increment / WHOLE * sites[i].battery.kw for i, got in signals.items() for each in got)

    others = [site_id for site_id in scene.farms if site_id != ONE]
    for site_id in others:
        scene.farms.pop(site_id).close()
    if is_new_owner:
        await change_owner(scene)
    await scene.meter(60)
    assert 0.05 * CAP_KW < shared_out_kw() < 0.1 * CAP_KW  # The meters read 90% of the cap.
    for site_id in others:
        scene.join(site_id)
    await scene.meter(20)
    assert 0.05 * CAP_KW < shared_out_kw() < 0.1 * CAP_KW
