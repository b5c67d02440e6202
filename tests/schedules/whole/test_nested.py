"""A tree of limits, of which some are held by their farms with no sum."""

import asyncio

import pytest

from tests.schedules.whole import plant
from tests.schedules.whole.harsh import drawn_harsh
from tests.schedules.whole.operating import API
from tests.schedules.whole.scenario import Fault, Scenario
from tests.schedules.whole.truth import check_the_proof
from tests.schedules.whole.visits import now, run, until, watch
from tests.schedules.whole.world import World

pytestmark = pytest.mark.slow
POLE = "farm-00", "farm-01", "farm-02"
MILL = "farm-03", "farm-04", "farm-05"


def draw_kw(world: World, farms: tuple[str, ...]) -> float:
    return sum(world.yards[each].draw_kw for each in farms)


def test_a_tree_keeps_every_cap_through_harsh_faults():
    world = World(drawn_harsh(2, kind=plant.TREE)).run(check_the_proof)
    assert not world.breach, "python -m tests.schedules.whole --harsh --kind tree --first 2 --trace"
    assert world.checker.caps.highest["export branch mill"] > 0.5, "it was not approached, so not tested"


def test_farms_that_hear_a_round_open_with_a_higher_limit_and_then_only_datagrams_keep_to_a_cut():
    async def errand(world: World) -> None:
        await world.operator.add_branch_cap("pole", 150.0)
        await world.until_well()
        await asyncio.sleep(30)
        allowed_kw = draw_kw(world, POLE)
        await world.operator.cancel_caps()
        limits = [world.farms[each].round_client.machine.limits for each in POLE]
        last = limits[0].open_round
        world.loop.without_tcp[world.machines["farm-19"]] += 1  # The round waits for it.
        await until(lambda: all(each.open_round > last for each in limits), world.scenario.round_s)
        world.loop.without_tcp.update(world.machines[each] for each in POLE)
        await world.operator.add_branch_cap("pole", 150.0)
        await asyncio.sleep(30)
        assert max(await watch(lambda: draw_kw(world, POLE), 15)) < 60 < allowed_kw  # Their load is 52 kW.
        assert not world.farms["farm-15"].round_client.machine.limits.is_sent_to_share

    world = World(Scenario((), plant.TREE, round_s=200, beat_s=2, stored_kwh=(100, 100)))
    for site_id in POLE:  # Only they charge, so no other cap binds.
        world.yards[site_id].stored_kwh = 10.0
    assert not world.run(errand).breach


def mills_export_kw(world: World) -> float:
    """What the limits that its farms go by let the branch export."""
    heard = {each: world.farms[each].round_client.machine.limits.outlook for each in MILL}
    return sum(own.site_limit_kw(each, "export", own.now, 1)[0] for each, own in heard.items())


async def next_outcome(world: World) -> None:
    machines = [world.farms[each].round_client.machine for each in MILL]
    last = machines[0].heard_round
    await until(lambda: all(each.heard_round > last for each in machines), 2 * world.scenario.round_s)


def test_a_branch_goes_on_exporting_after_a_takeover_in_the_round_in_which_its_cap_fell():
    async def errand(world: World) -> None:
        await next_outcome(world)
        await world.operator.add_branch_cap("mill", 60.0, "export")
        await until(lambda: mills_export_kw(world) == pytest.approx(60), 10)
        owner = world.owner
        await world.faults.play(Fault(0, "power_cut", "owner", "same", float("inf")))
        await until(lambda: world.owner != owner)
        seen_kw = await watch(lambda: mills_export_kw(world), 30)
        assert max(seen_kw) <= 60.01 and seen_kw[-1] == pytest.approx(60)

    assert not World(Scenario((), plant.TREE, round_s=120, beat_s=2)).run(errand).breach


def test_a_branch_goes_on_exporting_after_a_takeover_just_as_the_round_after_a_cut_opens():
    async def errand(world: World) -> None:
        await next_outcome(world)
        await world.operator.add_branch_cap("mill", 60.0, "export")
        outcome = world.farms[MILL[0]].round_client.machine.trust.outcome
        await asyncio.sleep(outcome.start_s + outcome.length_s - now(world).timestamp() - 1)
        await world.faults.play(Fault(0, "power_cut", "owner", "same", float("inf")))
        await asyncio.sleep(30)
        seen_kw.append(mills_export_kw(world))

    seen_kw = []
    run(errand, kind=plant.TREE, round_s=60)
    assert seen_kw == [pytest.approx(60)]


def test_a_hung_farm_comes_off_its_branchs_new_export_cap_until_it_has_acknowledged_its_part():
    async def errand(world: World) -> None:
        await next_outcome(world)
        hang = asyncio.create_task(world.faults.play(Fault(0, "pause", MILL[0], "", 40)))
        await asyncio.sleep(1)
        await world.operator.add_branch_cap("mill", 60.0, "export")
        await asyncio.sleep(12)
        assert mills_export_kw(world) == pytest.approx(100 / 3), "the others leave it all of the cap"
        alarms = (await world.operator.call("GET", f"{API}/status"))["alarms"]
        assert any(each["kind"] == "export_cap_unheld" and MILL[0] in each["text"] for each in alarms)
        await hang
        await until(lambda: mills_export_kw(world) == pytest.approx(60), 30)

    run(errand, kind=plant.TREE, round_s=200)


def test_an_inverter_that_stops_obeying_in_mid_round_comes_off_its_branchs_export_cap():
    async def errand(world: World) -> None:
        await next_outcome(world)
        world.yards[MILL[0]].can_curtail = False
        await until(lambda: mills_export_kw(world) == pytest.approx(100 - plant.SUNNY_EXPORT_KW), 30)
        world.yards[MILL[0]].can_curtail = True
        await until(lambda: mills_export_kw(world) == pytest.approx(100), 60)

    run(errand, kind=plant.TREE, round_s=200)


def test_a_branchs_export_cap_holds_if_it_is_cancelled_and_set_again_with_a_farm_cut_off_in_between():
    async def errand(world: World) -> None:
        await world.operator.add_branch_cap("mill", 60.0, "export")
        await next_outcome(world)
        await next_outcome(world)
        await world.operator.cancel_caps()
        await asyncio.sleep(3)
        cut = asyncio.create_task(world.faults.play(Fault(0, "partition", MILL[0], "everything", 40)))
        await asyncio.sleep(30)
        await world.operator.add_branch_cap("mill", 60.0, "export")
        await asyncio.sleep(3)
        assert mills_export_kw(world) == pytest.approx(60)
        await cut
        await world.operator.cancel_caps()
        await until(lambda: mills_export_kw(world) == pytest.approx(100), world.scenario.round_s)

    assert not World(Scenario((), plant.TREE, round_s=120, beat_s=2)).run(errand).breach
