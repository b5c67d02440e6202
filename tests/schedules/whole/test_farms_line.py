"""What a farm's line carries between rounds, and how soon it is missed when that line is cut."""

import asyncio

import pytest

from tests.schedules.whole.network import Socket
from tests.schedules.whole.operating import FEEDER
from tests.schedules.whole.udp import Port, Udp
from tests.schedules.whole.visits import run, until
from tests.schedules.whole.world import World

pytestmark = pytest.mark.slow
MONTH_S, SETTLE_S = 31 * 86400, 100  # By then it has every replica's key.
HEADERS = 2 * 52  # bytes of IPv4 and TCP for each write: its own packet's, and its acknowledgement's
UDP_HEADERS = 28
# Of the 200 that a farm may use in a month, for an ordinary farm and a keeper. Rounds and deals need more.
TICKS_MB, KEEPERS_MB = 95, 150


@pytest.mark.parametrize("kind", ["no meter", "two meters"])
def test_between_rounds_a_sound_farm_is_not_pinged_and_keeps_to_its_data_allowance(kind, monkeypatch):
    sent, datagrams, send, arrive = [], [], Socket._send, Udp._arrive

    def counting_udp(udp: Udp, sender: Port, address: tuple[str, int], data: bytes) -> None:
        datagrams.append(({sender.process.machine, udp._loop.machines[address[0]]}, len(data) + UDP_HEADERS))
        arrive(udp, sender, address, data)

    def counting(socket: Socket, data: bytes) -> None:
        sent.append(({socket.process.machine, socket.peer.process.machine}, len(data) + HEADERS))
        send(socket, data)

    async def visit(world: World) -> None:
        await asyncio.sleep(SETTLE_S)
        monkeypatch.setattr(Socket, "_send", counting)
        monkeypatch.setattr(Udp, "_arrive", counting_udp)
        await asyncio.sleep(200)
        farms = [world.machines[farm] for farm in world.farms]
        lines = [[size for ends, size in sent + datagrams if farm in ends] for farm in farms]
        month_mb = [sum(line) * MONTH_S / 200e6 for line in lines]
        assert min(month_mb) < TICKS_MB and max(month_mb) < KEEPERS_MB
        assert {round(len(line) / 20) for line in lines} == {2, 4}, "packets in each tick, both ways"

    run(visit, kind=kind, round_s=3600)


@pytest.mark.parametrize("into_tick_s", [0, 3, 9])
def test_a_farm_whose_line_is_cut_between_rounds_is_named_within_13_s(into_tick_s):
    async def visit(world: World) -> None:
        async def silent() -> list[str]:
            return (await world.operator.call("GET", FEEDER))["silent"]

        await asyncio.sleep(SETTLE_S)
        await asyncio.sleep(into_tick_s)
        assert not await silent()
        world.loop.partitions.append(lambda one, *_: one is world.machines["farm-03"])
        assert await until(silent, 13) == ["farm-03"]
        world.loop.partitions.clear()

    run(visit, round_s=3600)
