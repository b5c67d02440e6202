"""A signal rests on the orders that its farm holds, whatever has become of the farm's session."""

import asyncio
import math
from collections.abc import Iterator

import pytest
from msgspec.structs import replace

from lowmere.core.protocol.editions.messages import EditionPiece, EditionWanted
from lowmere.core.protocol.messages import Hello, NewRoundInputs, Signal
from lowmere.core.secagg.live.values import TICK_S
from lowmere.replica.owner.datagram_link import DatagramLink
from tests.schedules.history import FarmHeard, FarmSaid
from tests.schedules.whole.operating import API, FEEDER
from tests.schedules.whole.scenario import Fault
from tests.schedules.whole.test_datagrams import unsignalled, until_all_have_every_key
from tests.schedules.whole.visits import run, until, watch
from tests.schedules.whole.world import World

pytestmark = pytest.mark.slow
FARM, PROMPT_S = "farm-04", 3.0
LOSSES = {
    "planned stop": Fault(0, "stop_worker", "owner", "", math.inf),
    "killed worker": Fault(0, "kill", "owner", "worker", math.inf),
    "power cut": Fault(0, "power_cut", "owner", "same", math.inf),
    "no TCP, as after a change of address": Fault(0, "block_tls", "farm", "", math.inf),
}


@pytest.fixture(autouse=True)
def _in_a_large_cluster(monkeypatch):
    """Farms that lose their owner then greet the next after one to two minutes."""
    monkeypatch.setattr("lowmere.replica.ownership.placement.REDIAL_S_PER_FARM", 12.0)


def machine_of(world: World, site_id: str):
    return world.farms[site_id].round_client.machine


def events(world: World, since: int, kind: type, message: type) -> Iterator:
    found = (each for _, each in world.history[since:] if isinstance(each, kind))
    return (each for each in found if isinstance(each.message, message))


def limit_kw(world: World) -> float:
    spans = machine_of(world, FARM).limits.outlook.site_spans(FARM, "import")
    return min((kw for _, _, kw in spans), default=math.inf)


@pytest.mark.parametrize("loss", LOSSES)
def test_farms_with_no_working_session_hear_each_order_at_once_and_lose_no_grant(loss):
    async def visit(world: World) -> None:
        await until_all_have_every_key(world)
        since = len(world.history)
        await world.faults.play(LOSSES[loss])
        lapses = asyncio.create_task(watch(lambda: unsignalled(world), 45))
        await asyncio.sleep(15)
        await world.operator.add_site_limit(FARM, "import", 30.0)
        await until(lambda: limit_kw(world) == 30, PROMPT_S)
        await asyncio.sleep(TICK_S)
        await world.operator.order("to-share")
        await until(lambda: all(machine_of(world, i).limits.is_sent_to_share for i in world.farms), PROMPT_S)
        assert not any(await lapses)
        assert len(list(events(world, since, FarmSaid, Hello))) < len(world.farms) / 2

    run(visit, round_s=3600, beat_s=0.5)


def test_a_farm_that_cannot_get_an_order_takes_no_newer_signal_and_is_named_until_it_has(monkeypatch):
    async def visit(world: World) -> None:
        async def silent() -> list[str]:
            return (await world.operator.call("GET", FEEDER))["silent"]

        async def is_named() -> bool:
            return await silent() == [FARM]

        async def is_well() -> bool:
            return not await silent() and not unsignalled(world)

        def drop_pieces(link, site_ids, message, tell=DatagramLink.tell) -> None:
            tell(link, () if isinstance(message, EditionPiece) else site_ids, message)

        world.loop.without_tcp[world.machines[FARM]] += 1
        with monkeypatch.context() as patched:
            patched.setattr(DatagramLink, "tell", drop_pieces)
            await world.operator.add_site_limit(FARM, "import", 30.0)
            await asyncio.sleep(1)
            since = len(world.history)
            await until(is_named, 3 * TICK_S)
            await until(lambda: unsignalled(world) == [FARM], TICK_S)
            assert FARM not in {each.site_id for each in events(world, since, FarmHeard, Signal)}
        await until(lambda: not unsignalled(world), TICK_S + PROMPT_S)
        assert limit_kw(world) == 30
        world.loop.without_tcp.clear()
        await until(is_well, 150)

    run(visit, kind="two meters", round_s=3600, beat_s=0.5)


def test_a_farm_whose_listing_has_changed_greets_at_once_and_the_others_wait_their_turn():
    async def visit(world: World) -> None:
        await until_all_have_every_key(world)
        await world.faults.play(LOSSES["killed worker"])
        await asyncio.sleep(10)
        since, share_kw = len(world.history), machine_of(world, FARM).site.share_kw - 5
        await world.operator.call("POST", f"{API}/farms/{FARM}?insist=true", {"share_kw": share_kw})
        await until(lambda: machine_of(world, FARM).site.share_kw == share_kw, PROMPT_S)
        assert not any(await watch(lambda: unsignalled(world), 30))
        assert [each.site_id for each in events(world, since, FarmSaid, Hello)] == [FARM]

    run(visit, round_s=3600, beat_s=0.5)


def test_neither_a_cap_that_sessions_bring_nor_a_takeover_makes_a_farm_ask_for_an_edition():
    async def visit(world: World) -> None:
        await until_all_have_every_key(world)
        since = len(world.history)
        for cap_kw in 50.0, 45.0, 40.0:
            await world.operator.add_site_limit(FARM, "import", cap_kw)
            assert not any(await watch(lambda: unsignalled(world), 7))
        await world.faults.play(LOSSES["killed worker"])
        assert not any(await watch(lambda: unsignalled(world), 40))
        assert not list(events(world, since, FarmSaid, EditionWanted))

    run(visit, round_s=3600, beat_s=0.5)


def test_caps_that_a_session_brings_late_do_not_undo_those_that_came_by_datagram():
    async def visit(world: World) -> None:
        await world.operator.add_site_limit(FARM, "import", 50.0)
        await until(lambda: limit_kw(world) == 50, PROMPT_S)
        *_, late = (
            each.message for each in events(world, 0, FarmHeard, NewRoundInputs) if each.site_id == FARM
        )
        await world.operator.add_site_limit(FARM, "import", 30.0)
        await until(lambda: limit_kw(world) == 30, PROMPT_S)
        of_the_last_owner = late.edition._replace(fence=late.edition.fence - 1, serial=99)
        for each in late, replace(late, edition=of_the_last_owner):
            world.machines[FARM].processes["farm"].context.run(world.farms[FARM].round_client.hear, each)
            assert limit_kw(world) == 30

    run(visit, round_s=3600)
