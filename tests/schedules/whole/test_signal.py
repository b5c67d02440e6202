"""The live signal (P8) on a feeder with two meters: withheld, forged, and under owners that hang."""

import asyncio
import contextlib
import math
from unittest.mock import patch

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from lowmere.client.connection import dialler
from lowmere.core.live.meter_monitor import SILENT_S
from lowmere.core.live.regulator import PERIOD_S
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.datagrams.messages import REQUEST, STAMP_BYTES, Kind, Sealed
from lowmere.core.protocol.datagrams.sealing import Sealer
from lowmere.core.protocol.messages import Hello, OwnerChanged
from lowmere.core.protocol.meter_messages import FeederReading
from lowmere.core.protocol.signal import LIFE_S, sign_signal
from lowmere.core.protocol.signal_messages import STEPS_PER_S, WHOLE, Signal
from lowmere.farm.config import read_farm_config
from lowmere.farm.round_client import RoundClient
from lowmere.lab.checker.signals import issued_s
from lowmere.meter.config import read_meter_config
from lowmere.replica.owner.fence_reader import LEASE_S
from lowmere.runtime.pki.websocket import open_websocket, receive_bytes
from tests.schedules import workload
from tests.schedules.history import FarmSaid, OwnerSaid
from tests.schedules.whole.folders import SERVERS
from tests.schedules.whole.scenario import REPLICAS, Fault
from tests.schedules.whole.visits import LOOK_S, run, status_of, until, watch
from tests.schedules.whole.world import World

pytestmark = pytest.mark.slow
FARM = "farm-04"
PROMISED_S = 30  # docs/promises.md


class Scene:
    """A metered co-op, and the replica that owns its feeder at the start. Times are that one's uptime."""

    def __init__(self, world: World) -> None:
        self.world, self.owner = world, world.machines[world.owner]
        self.others = [each for each in world.farms if each != FARM]
        server = SERVERS[REPLICAS.index(world.owner)]
        self._relay, self.fence = f"{server.host}:{server.farm_port}", self.signals()[-1].fence

    @property
    def now_s(self) -> float:
        return self.world.loop.time() + self.owner.uptime_ahead_s

    def signals(self, to: str = "") -> list[Signal]:
        """All that owners have sent, to this farm or to any."""
        said = (each for _, each in self.world.history if isinstance(each, OwnerSaid))
        return [
            each.message for each in said if isinstance(each.message, Signal) and to in ("", each.site_id)
        ]

    def has_signal(self, site_id: str) -> bool:
        uptime_s = self.world.loop.time() + self.world.machines[site_id].uptime_ahead_s
        return self.world.farms[site_id].round_client.machine.battery.fresh_signal(uptime_s) is not None

    async def until_the_others_follow_a_new_owner(self) -> None:
        await until(
            lambda: all(self.signals(i)[-1].fence > self.fence and self.has_signal(i) for i in self.others)
        )

    def paused(self, machine: str, program: str = "") -> contextlib.AbstractAsyncContextManager:
        return contextlib.asynccontextmanager(self.world.faults.pause)(self.world.machines[machine], program)

    @contextlib.contextmanager
    def meters_pulled(self):
        """Their programs run on, but get nothing from their devices."""
        with patch("tests.schedules.whole.world._FeederMeter.read", side_effect=ConnectionError("unplugged")):
            yield

    @contextlib.asynccontextmanager
    async def meter_socket(self):
        """A meter's connection to the owner, which keeps writing whether or not that reads."""
        world, config = self.world, read_meter_config(self.world.folder / "meter-main/meter.toml")
        async with open_websocket(self._relay, config.tls.client(), 2**16) as websocket:
            await receive_bytes(websocket)
            yield lambda: websocket.send_bytes(encode(FeederReading(self.now_s, world.draw_kw)))

    @contextlib.asynccontextmanager
    async def loyal_farm(self):
        """A farm's connection to the owner, which never looks for another."""
        world, config = self.world, read_farm_config(self.world.folder / FARM / "farm.toml")
        client = world.farms[FARM].round_client
        hello, datagrams = (
            world.machines[FARM].processes["farm"].context.run(client.hello),
            client.ticks.machine,
        )

        nonces = []

        async def keep_knocking() -> None:
            with contextlib.suppress(ConnectionError):
                while True:
                    nonces.append(datagrams._nonce())
                    datagrams._counter += 1
                    await wire.send(
                        Sealed(sealer.seal_request(nonces[-1], REQUEST.pack(0, Kind.PASSED_ON, 0)))
                    )
                    await asyncio.sleep(2.5)

        async def next_reply_s() -> float:
            """The owner's uptime in its next reply."""
            while True:
                message = await wire.receive()
                assert not isinstance(message, OwnerChanged)
                for nonce in nonces if isinstance(message, Sealed) else ():
                    if contents := sealer.open_reply(nonce, message.data):
                        return int.from_bytes(contents[:STAMP_BYTES]) / STEPS_PER_S

        async with self.paused(FARM), dialler(config.tls.client())(self._relay) as wire:
            await wire.send(hello)
            sealer, knocking = Sealer(wire.datagrams.key), asyncio.create_task(keep_knocking())
            async with asyncio.timeout(60):
                await next_reply_s()
            yield wire, next_reply_s
            knocking.cancel()


def metered(visit, round_s: float = 3600, beat_s: float = 0.5) -> None:
    """By default there is only one round, so that no new outcome ends a signal."""
    run(lambda world: visit(Scene(world)), kind="two meters", round_s=round_s, beat_s=beat_s)


def test_a_withheld_signal_lapses_and_no_replay_or_forgery_revives_it():
    async def visit(scene: Scene) -> None:
        farm, process = scene.world.farms[FARM].round_client, scene.world.machines[FARM].processes["farm"]

        def is_told(signal: Signal) -> bool:
            """Whether it holds a fresh signal once it has been given this one."""
            process.context.run(RoundClient.hear, farm, signal)
            return scene.has_signal(FARM)

        farm.hear = lambda message: None if isinstance(message, Signal) else RoundClient.hear(farm, message)
        held = scene.signals(FARM)
        assert scene.has_signal(FARM)
        await asyncio.sleep(issued_s(held[-1]) + LIFE_S + 0.01 - scene.now_s)
        assert not scene.has_signal(FARM) and all(map(scene.has_signal, scene.others))

        late = scene.signals(FARM)[len(held)]  # which it has never been given
        await asyncio.sleep(issued_s(late) + LIFE_S + 0.01 - scene.now_s)
        assert not any(map(is_told, [*held, late]))
        fresh, key = scene.signals(FARM)[-1], workload.REPLICAS[REPLICAS.index(scene.owner.name)].key
        forgeries = [
            replace(late, issued=fresh.issued),
            replace(fresh, increment=WHOLE - (fresh.increment == WHOLE)),
            sign_signal(workload.FEEDER_ID, fresh, Ed25519PrivateKey.from_private_bytes(bytes(32))),
            sign_signal("another feeder", fresh, key),
        ]
        assert not any(map(is_told, forgeries)) and "not signed" in farm.signal_trouble
        assert is_told(fresh)

        del farm.hear
        with scene.meters_pulled():
            await until(lambda: not any(map(scene.has_signal, scene.world.farms)), SILENT_S + LIFE_S + 1)
            assert not any(map(is_told, scene.signals(FARM)[-2:]))

    metered(visit)


def test_a_lone_owner_that_wakes_with_old_readings_releases_nothing_until_it_has_new_ones():
    async def visit(scene: Scene) -> None:
        world = scene.world
        for name in sorted({*REPLICAS} - {scene.owner.name}):
            await world.faults.play(Fault(0, "kill", name, "worker", math.inf))
        async with scene.meter_socket() as send_reading:
            with scene.meters_pulled():
                async with scene.paused(scene.owner.name, "worker"):
                    stopped_s = scene.now_s
                    for _ in range(3):
                        await send_reading()
                    await asyncio.sleep(LIFE_S + 0.01)
                    assert not any(map(scene.has_signal, world.farms))
                await until(lambda: all(each.round_client.link.owner for each in world.farms.values()))
                await asyncio.sleep(2 * PERIOD_S)
                assert not [each for each in scene.signals() if issued_s(each) > stopped_s]
                assert not any(map(scene.has_signal, world.farms))
            await until(lambda: all(map(scene.has_signal, world.farms)))

    metered(visit)


def test_a_paused_owner_that_wakes_deposed_signs_nothing_for_a_farm_that_stayed():
    async def visit(scene: Scene) -> None:
        async with scene.meter_socket() as send_reading, scene.loyal_farm() as (wire, _):
            async with scene.paused(scene.owner.name):
                stopped_s = scene.now_s
                await send_reading()
                await scene.until_the_others_follow_a_new_owner()
                await asyncio.sleep(stopped_s + PERIOD_S + LEASE_S - scene.now_s)  # so that a tick is due
                await send_reading()
            with contextlib.suppress(ConnectionError):
                async with asyncio.timeout(60):
                    while not isinstance(await wire.receive(), OwnerChanged):
                        pass
        assert max(issued_s(each) for each in scene.signals() if each.fence == scene.fence) < stopped_s

    metered(visit)


def test_an_owner_cut_off_from_the_store_stops_signing_though_farms_and_meter_reach_it():
    async def visit(scene: Scene) -> None:
        async with scene.loyal_farm() as (_, next_reply_s), scene.paused(scene.owner.name, "etcd"):
            cut_s, since = scene.now_s, len(scene.world.history)
            async with asyncio.timeout(60):
                while await next_reply_s() <= cut_s + LEASE_S + PERIOD_S:
                    pass
            said = [each.message for _, each in scene.world.history[since:] if isinstance(each, FarmSaid)]
            assert not any(isinstance(each, Hello) for each in said)
            await scene.until_the_others_follow_a_new_owner()
        assert max(issued_s(each) for each in scene.signals() if each.fence == scene.fence) < cut_s + LEASE_S

    metered(visit, beat_s=3.0)  # It keeps its farms for ten of these.


def test_a_farms_status_follows_the_signal():
    async def visit(scene: Scene) -> None:
        async def once_it_says(why: str):
            status = await status_of(scene.world, FARM)
            return why in status.limit.why and status

        for _ in range(2):
            granted = await until(lambda: once_it_says("the live signal is fresh"))
            with scene.meters_pulled():
                lapsed = await until(lambda: once_it_says("the last live signal lapsed"))
            assert (granted.limit.kind, lapsed.limit.kind) == ("bold", "firm")
            assert granted.round == lapsed.round and (lapsed.ceiling_kw or 0) < granted.ceiling_kw

    metered(visit)


def test_batteries_answer_a_sudden_load_and_lose_their_grants_when_the_meters_are_pulled():
    """The load is no member's, so no farm can see it on its own meter, and only the signal can answer it."""

    async def visit(scene: Scene) -> None:
        world, cap_kw, yards = scene.world, scene.world.feeder.cap_kw, scene.world.yards.values()

        async def seconds_over_the_cap(load_kw: float) -> float:
            world.other_load_kw = load_kw
            assert world.draw_kw > 1.1 * cap_kw
            draws_kw = await watch(lambda: world.draw_kw, 45)
            return LOOK_S * max(look for look, kw in enumerate([math.inf, *draws_kw], 1) if kw > cap_kw)

        async def statuses_if(holds):
            statuses = [await status_of(world, each) for each in world.yards]
            return all(map(holds, statuses, yards)) and statuses

        def allowed_kw(status, yard) -> float:
            return max(status.ceiling_kw or 0, yard.load_kw)

        def is_on_its_allowance(status, yard) -> bool:
            has_lapsed = status.limit.kind == "firm" and status.limit.signal is None
            return has_lapsed and yard.draw_kw <= allowed_kw(status, yard) + 1

        # The worst case: the batteries are full, and the signal has long since released all charging.
        for yard in yards:
            yard.stored_kwh = yard.site.battery.kwh
        await asyncio.sleep(60)
        await until(
            lambda: statuses_if(lambda status, yard: abs(yard.battery_kw) < 1 and status.limit.signal == 1)
        )
        assert await seconds_over_the_cap(7 / 6 * cap_kw - world.draw_kw) <= PROMISED_S
        assert max(yard.battery_kw for yard in yards) < 0

        world.other_load_kw = 0
        for yard in yards:
            yard.stored_kwh = yard.site.backup_kwh + 1
        await until(lambda: world.draw_kw > 0.9 * cap_kw and min(yard.battery_kw for yard in yards) > 0, 120)
        assert await seconds_over_the_cap(cap_kw / 3) <= PROMISED_S

        world.other_load_kw = 0
        await until(
            lambda: world.draw_kw > 0.93 * cap_kw and statuses_if(lambda s, _: s.limit.kind == "bold"), 120
        )
        granted_kw = sum(yard.draw_kw for yard in yards)
        with scene.meters_pulled():
            statuses = await until(lambda: statuses_if(is_on_its_allowance), PROMISED_S)
        assert sum(map(allowed_kw, statuses, yards)) < granted_kw - 20, "the allowances were no lower"

    metered(visit, round_s=10)
