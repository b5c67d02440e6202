"""Ticks need no connection and no one replica, by UDP or without it (P8)."""

import asyncio
import contextlib
import math
from unittest.mock import patch

import pytest

from lowmere.core.protocol.live_sum.messages import PadStock, TickReport
from lowmere.core.protocol.messages import Check
from lowmere.farm.round_client import RoundClient
from lowmere.replica.owner.datagram_link import DatagramLink
from lowmere.replica.ownership.shedding import Shedding
from tests.schedules.history import FarmSaid
from tests.schedules.whole.scenario import REPLICAS, Fault
from tests.schedules.whole.truth import checked_verdicts
from tests.schedules.whole.visits import run, status_of, until, watch
from tests.schedules.whole.world import World

pytestmark = pytest.mark.slow


def unsignalled(world: World) -> list[str]:
    def has_signal(site_id: str) -> bool:
        uptime_s = world.loop.time() + world.machines[site_id].uptime_ahead_s
        return bool(world.farms[site_id].round_client.machine.battery.fresh_signal(uptime_s))

    return [site_id for site_id in world.farms if not has_signal(site_id)]


async def until_all_have_every_key(world: World) -> None:
    keys = [farm.round_client.ticks.keys for farm in world.farms.values()]
    await until(lambda: all(len(each.by_address) == len(REPLICAS) for each in keys), 120)


@pytest.mark.parametrize("kind", ["no meter", "two meters"])
@pytest.mark.parametrize("has_udp", [True, False], ids=["udp", "udp is dropped"])
def test_no_grant_lapses_when_the_owners_replica_stands_still(kind, has_udp):
    async def visit(world: World) -> None:
        await until_all_have_every_key(world)
        for into_tick_s in 0, 3, 6:
            await asyncio.sleep(into_tick_s)
            async with contextlib.asynccontextmanager(world.faults.pause)(world.machines[world.owner], ""):
                assert not any(await watch(lambda: unsignalled(world), 40))
            assert not any(await watch(lambda: unsignalled(world), 20))

    faults = [] if has_udp else [Fault(0, "block_udp", "replicas", "", math.inf)]
    run(visit, *faults, kind=kind, round_s=3600, beat_s=0.5)


def test_no_grant_lapses_in_a_takeover_by_a_worker_that_batches_its_ticks(monkeypatch):
    relays_in_a_call = []

    def take(link: DatagramLink, take=DatagramLink.take):
        relays_in_a_call.append(len({relay for relay, *_ in link._held}))
        return take(link)

    async def visit(world: World) -> None:
        await until_all_have_every_key(world)
        async with contextlib.asynccontextmanager(world.faults.pause)(world.machines[world.owner], ""):
            assert not any(await watch(lambda: unsignalled(world), 40))
        assert not any(await watch(lambda: unsignalled(world), 20))

    monkeypatch.setattr("lowmere.replica.worker.relay_links.MANY_FARMS", 0)
    monkeypatch.setattr(DatagramLink, "take", take)
    run(visit, kind="no meter", round_s=3600, beat_s=0.5)
    assert max(relays_in_a_call) > 1


@pytest.mark.parametrize("is_the_owners", [True, False], ids=["the owner's replica", "another replica"])
def test_farms_whose_relay_stands_still_in_mid_tick_miss_no_signal(is_the_owners):
    async def visit(world: World) -> None:
        def oldest_s() -> float:
            return max(
                world.loop.time()
                + world.machines[site_id].uptime_ahead_s
                - farm.round_client.machine.battery.signal.held.issued_s
                for site_id, farm in world.farms.items()
            )

        await until_all_have_every_key(world)
        await until(lambda: 3 < oldest_s() < 5, 30)
        others = [name for name in REPLICAS if name != world.owner]
        paused = world.owner if is_the_owners else others[0]
        async with contextlib.asynccontextmanager(world.faults.pause)(world.machines[paused], ""):
            assert max(await watch(oldest_s, 40)) < 16

    run(visit, kind="no meter", round_s=3600, beat_s=0.5)


def test_signals_go_on_through_a_takeover_while_no_farm_can_connect(monkeypatch):
    async def visit(world: World) -> None:
        await until_all_have_every_key(world)
        with monkeypatch.context() as patched:
            patched.setattr("lowmere.client.dials.Dials.start", lambda *_: False)
            for site_id, farm in world.farms.items():
                world.machines[site_id].processes["farm"].context.run(farm.round_client.link.hang_up)
            await world.faults.play(Fault(5, "power_cut", "owner", "same", math.inf))
            assert not any(await watch(lambda: unsignalled(world), 60))
            assert not any(farm.round_client.link.owner for farm in world.farms.values())

    run(visit, round_s=3600, beat_s=0.5)


def test_in_a_large_cluster_farms_greet_a_new_owner_in_turn_and_all_are_in_the_next_round(monkeypatch):
    monkeypatch.setattr("lowmere.replica.ownership.placement.REDIAL_S_PER_FARM", 12.0)

    async def visit(world: World) -> None:
        def welcomed() -> int:
            return sum(bool(farm.round_client.link.owner) for farm in world.farms.values())

        await until_all_have_every_key(world)
        await world.faults.play(Fault(0, "power_cut", "owner", "same", math.inf))
        assert not any(await watch(lambda: unsignalled(world), 35))
        assert welcomed() < len(world.farms) - 2
        assert not any(await watch(lambda: unsignalled(world), 110))
        assert welcomed() == len(world.farms)
        await world.until_well()

    run(visit, round_s=300, beat_s=0.5)


def test_in_a_large_cluster_farms_that_were_in_an_early_check_greet_a_new_owner_at_once(monkeypatch):
    monkeypatch.setattr("lowmere.replica.ownership.placement.REDIAL_S_PER_FARM", 12.0)

    async def visit(world: World) -> None:
        clients, checking, hear = [each.round_client for each in world.farms.values()], {}, RoundClient.hear
        all_are_checking = asyncio.Event()

        def note_check(client: RoundClient, message):
            if isinstance(message, Check):
                checking[client] = message.round
                if len(checking) == len(clients):
                    all_are_checking.set()
            return hear(client, message)

        await until_all_have_every_key(world)
        with patch.object(RoundClient, "hear", note_check):  # It must be undone before the world's own is.
            await all_are_checking.wait()
        await world.faults.play(Fault(0, "power_cut", "owner", "same", math.inf))
        await until(lambda: all(each.machine.heard_round >= checking[each] for each in clients), 20)

    run(visit, round_s=300, beat_s=0.5)


def test_a_farm_that_hears_only_datagrams_falls_back_after_two_rounds(monkeypatch):
    async def visit(world: World) -> None:
        await until_all_have_every_key(world)
        link = world.farms["farm-04"].round_client.link
        with monkeypatch.context() as patched:
            patched.setattr(link._dials, "start", lambda *_: False)
            world.machines["farm-04"].processes["farm"].context.run(link.hang_up)
            await asyncio.sleep(3.5 * world.scenario.round_s)
            assert (await status_of(world, "farm-04")).fallback and "farm-04" not in unsignalled(world)

    run(visit, kind="two meters")


def test_a_farms_list_of_what_it_has_sent_counts_each_report_that_left_as_a_datagram():
    async def visit(world: World) -> None:
        await asyncio.sleep(35)
        writer = world.farms["farm-04"]._writer
        await world.at_farm("farm-04", writer.write())
        said = (each for _, each in world.history if isinstance(each, FarmSaid) and each.site_id == "farm-04")
        totals = {each.kind: each.messages for each in writer._database.totals()}
        assert totals["TickReport"] == sum(isinstance(each.message, TickReport) for each in said) >= 3

    run(visit, round_s=3600)


def test_a_shed_feeder_is_named_in_status_and_is_signalled_again_with_no_deal(monkeypatch):
    shed = set[str]()
    monkeypatch.setattr(Shedding, "shed", property(lambda _: frozenset(shed), lambda *_: None), raising=False)

    async def visit(world: World) -> None:
        async def is_named() -> bool:
            return "its worker is overloaded" in (await world.operator.command("status")).stdout

        await until_all_have_every_key(world)
        since = len(world.history)
        shed.add(world.feeder.feeder_id)
        await until(is_named, 20)
        await until(lambda: len(unsignalled(world)) == len(world.farms), 40)
        assert await checked_verdicts(world) == {"import": "not_measured"}
        await asyncio.sleep(200)
        shed.clear()
        await until(lambda: not unsignalled(world), 40)
        assert not await is_named()
        said = (event.message for _, event in world.history[since:] if isinstance(event, FarmSaid))
        assert not any(isinstance(message, PadStock) for message in said)

    run(visit, round_s=3600)


@pytest.mark.parametrize("kind", ["no meter", "two meters", "branches"])
def test_no_grant_lapses_while_three_datagrams_in_ten_are_lost(kind):
    async def visit(world: World) -> None:
        await until_all_have_every_key(world)
        await world.faults.play(Fault(0, "drop_datagrams", "", 0.3, math.inf))
        assert not sum(map(len, await watch(lambda: unsignalled(world), 300)))

    run(visit, kind=kind, round_s=3600, beat_s=2)
