"""The live signal (P8) on real replicas and the wall clock, with real farms' links and a real meter's.

All processes share one uptime, so a signal's date can be compared with the moment of a fault.
"""

import asyncio
import contextlib
import json
import math
import random
import time

import psutil
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from lowmere.client.connection import dialler
from lowmere.client.meter_session import MeterSession
from lowmere.core.grid.site import DAY
from lowmere.core.live.meter_monitor import SILENT_S
from lowmere.core.live.regulator import PERIOD_S
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.messages import OwnerChanged, Ping, Pong
from lowmere.core.protocol.meter_messages import FeederReading
from lowmere.core.protocol.settings import Timings
from lowmere.core.protocol.signal import LIFE_S, sign_signal
from lowmere.core.protocol.signal_messages import STEPS_PER_S, WHOLE, Signal
from lowmere.farm.config import read_farm_config
from lowmere.farm.database import FarmDatabase
from lowmere.farm.round_client import RoundClient
from lowmere.meter.config import read_meter_config
from lowmere.provision.folders import write_meter
from lowmere.replica.coordinator.signal_sender import LEASE_S
from lowmere.runtime.clock import INTERVAL_S, WallClock
from lowmere.runtime.pki.websocket import open_websocket, receive_bytes
from lowmere.runtime.tables.cells import time_of
from tests.deployment.coop import FEEDER, METER_IDS, running_coop, until
from tests.deployment.farms import with_flat_history

pytestmark = pytest.mark.cluster
uptime_s = WallClock().uptime_s


def issued_s(signal):
    return signal.issued / STEPS_PER_S


def at_the_cap():
    return FEEDER.cap_kw * random.uniform(0.99, 1.0)


class Farm(RoundClient):
    """Keeps every signal, and when it greeted each owner. An attacker on its line can withhold signals."""

    def __init__(self, config):
        super().__init__(config, WallClock())
        self.config, self.signals, self.greeted_s, self.is_withheld = config, [], [], False
        with_flat_history(self)

    def hello(self):
        self.greeted_s.append(uptime_s())
        return super().hello()

    def hear(self, message):
        if isinstance(message, Signal):
            self.signals.append(message)
            if self.is_withheld:
                return None
        return super().hear(message)

    def is_told(self, signal):
        """Whether it holds a fresh signal after the attacker has given it this signal."""
        RoundClient.hear(self, signal)
        return self.has_signal()

    def has_signal(self):
        return self.machine.battery.fresh_signal(uptime_s()) is not None


class Scene:
    def __init__(self, coop):
        self.coop, self.is_metering, self.tasks = coop, True, []
        self.farms = [Farm(read_farm_config(coop.write_farm(site))) for site in FEEDER.sites]
        paths = (
            write_meter(coop.folder / i, coop.keys, "feeder", FEEDER.cap_kw, i, coop.servers)
            for i in METER_IDS
        )
        self.meters = list(map(read_meter_config, paths))

    async def keep_metering(self, link):
        while True:
            if self.is_metering:
                link.send(time.time(), at_the_cap())
            await asyncio.sleep(1)

    async def signalled(self, after_fence=0):
        """Waits until every farm holds a signal of a later owner, and returns that one's fence."""

        def has_one(farm):
            is_dated = not farm.machine.battery.signal.needs_sync(uptime_s())
            return farm.has_signal() and is_dated and farm.signals[-1].fence > after_fence

        await until(lambda: all(map(has_one, self.farms)))
        return self.farms[0].signals[-1].fence

    def start_program(self):
        """Replaces the last farm with a real `lowmere farm run`, and returns its config."""
        folder, now = self.coop.folder / self.farms.pop().config.site.site_id, int(time.time() // INTERVAL_S)
        config = folder / "farm.toml"
        config.write_text(config.read_text() + '[driver]\nkind = "trace"\npath = "meter.csv"\n')
        kw = {interval: (20 + math.sin(interval), 0.0) for interval in range(now - 8 * DAY, now + 8)}
        FarmDatabase(folder / "data").add_history({each: kw[each] for each in kw if each < now}, False)
        rows = (f"{time_of(interval)},{demand_kw},0" for interval, (demand_kw, _) in kw.items())
        (folder / "meter.csv").write_text("\n".join(["time,demand_kw,solar_kw", *rows]))
        self.coop.load_tariff(dict.fromkeys(range(now, now + DAY), 0.2), 0.1)
        self.coop.start("farm", "run", config)
        return config

    @property
    def owners_relay(self):
        return f"{self.first_owner.host}:{self.first_owner.farm_port}"

    def owners_processes(self):
        """The owner's worker, and the other processes of its replica."""
        replica = self.coop.replicas[self.coop.servers.index(self.first_owner)]
        family = list(map(psutil.Process, replica.group.pids()))
        (worker,) = (p for p in family if p.name() == "lowmere-worker")
        return worker, [each for each in family if each != worker]

    @contextlib.asynccontextmanager
    async def meter_socket(self):
        """A meter's connection to the present owner, which keeps writing whether or not that reads."""
        async with open_websocket(self.owners_relay, self.meters[0].tls.client(), 2**16) as websocket:
            await receive_bytes(websocket)
            yield lambda: websocket.send_bytes(encode(FeederReading(uptime_s(), at_the_cap())))


@contextlib.asynccontextmanager
async def metered(folder, replicas, beat_s=0.5, with_program=False, round_s=3600):
    """Rounds wait for all the farms. By default there is only one, so that no new outcome ends a signal."""
    timings, feeder = Timings(120, 120, 120, beat_s=beat_s), replace(FEEDER, metered=True)
    with running_coop(folder, replicas, [feeder], round_s, timings) as coop:
        scene = Scene(coop)
        if with_program:
            scene.program = scene.start_program()
        bodies = [farm.link.run() for farm in scene.farms]
        for meter in scene.meters:
            link = MeterSession(meter.replicas, meter.tls.client(), WallClock())
            bodies += [link.run(), scene.keep_metering(link)]
        scene.tasks += map(asyncio.create_task, bodies)
        try:
            await scene.signalled()
            name = await asyncio.to_thread(coop.owner_of, feeder.feeder_id)
            (scene.first_owner,) = (server for server in coop.servers if server.name == name)
            yield scene
        finally:
            for task in scene.tasks:
                task.cancel()
            await asyncio.wait(scene.tasks)


@contextlib.contextmanager
def stopped(processes):
    """Yields an uptime by which all of them had stopped."""
    try:
        for process in processes:
            process.suspend()
        while any(process.status() != psutil.STATUS_STOPPED for process in processes):
            time.sleep(0.001)
        yield uptime_s()
    finally:
        for process in processes:
            process.resume()


async def test_a_withheld_signal_lapses_and_no_replay_or_forgery_revives_it(tmp_path):
    async with metered(tmp_path, 1) as scene:
        farm, *others = scene.farms
        farm.is_withheld, held = True, len(farm.signals)
        await asyncio.sleep(issued_s(farm.signals[-1]) + LIFE_S + 0.01 - uptime_s())
        assert not farm.has_signal() and all(other.has_signal() for other in others)

        late = farm.signals[held]  # which it has never been given
        await asyncio.sleep(issued_s(late) + LIFE_S + 0.01 - uptime_s())
        assert not any(farm.is_told(each) for each in farm.signals[: held + 1])
        fresh = farm.signals[-1]
        key = Ed25519PrivateKey.from_private_bytes(
            scene.coop.keys.of_replica(scene.coop.servers[0].name, 1).signing
        )
        forgeries = [
            replace(late, issued=fresh.issued),
            replace(fresh, increment=WHOLE),
            sign_signal("feeder", fresh, Ed25519PrivateKey.generate()),
            sign_signal("another feeder", fresh, key),
        ]
        assert not any(map(farm.is_told, forgeries)) and "not signed" in farm.signal_trouble
        assert farm.is_told(fresh)

        farm.is_withheld = scene.is_metering = False
        await until(lambda: not any(each.has_signal() for each in scene.farms), SILENT_S + LIFE_S + 1)
        assert not any(map(farm.is_told, farm.signals[-2:]))


async def test_a_lone_owner_that_wakes_with_old_readings_releases_nothing_until_it_has_new_ones(tmp_path):
    async with metered(tmp_path, 1) as scene, scene.meter_socket() as send_reading:
        scene.is_metering, farm = False, scene.farms[0]
        with stopped([scene.owners_processes()[0]]) as stopped_s:
            for _ in range(3):
                await send_reading()
            await asyncio.sleep(stopped_s + LIFE_S + 0.01 - uptime_s())
            assert not any(each.has_signal() for each in scene.farms)
        await until(lambda: all(each.link.owner for each in scene.farms))
        await asyncio.sleep(2 * PERIOD_S)
        assert not [each for each in farm.signals if issued_s(each) > stopped_s]
        assert not any(each.has_signal() for each in scene.farms)
        scene.is_metering = True
        await scene.signalled()


async def test_a_paused_owner_that_wakes_deposed_signs_nothing_for_a_farm_that_stayed(tmp_path):
    async with metered(tmp_path, 3) as scene, scene.meter_socket() as send_reading:
        fence, (worker, rest) = await scene.signalled(), scene.owners_processes()
        address, loyal = scene.owners_relay, scene.farms.pop()
        scene.tasks[len(scene.farms)].cancel()
        async with dialler(loyal.config.tls.client())(address) as wire:
            await wire.send(loyal.hello())
            while not isinstance(await wire.receive(), Signal):
                pass
            with stopped([worker, *rest]) as stopped_s:
                await send_reading()
                await scene.signalled(after_fence=fence)
                await asyncio.sleep(stopped_s + PERIOD_S + LEASE_S - uptime_s())  # so that a tick is due
                await send_reading()
            with contextlib.suppress(ConnectionError):
                async with asyncio.timeout(60):
                    while not isinstance(message := await wire.receive(), OwnerChanged):
                        assert not isinstance(message, Signal) or issued_s(message) < stopped_s


async def answer_to_a_ping(wire) -> Pong:
    await wire.send(Ping(uptime_s=(asked_s := uptime_s())))
    while not (isinstance(message := await wire.receive(), Pong) and message.echo_s == asked_s):
        pass
    return message


async def test_an_owner_cut_off_from_the_store_stops_signing_though_farms_and_meter_reach_it(tmp_path):
    async with metered(tmp_path, 3, beat_s=3.0) as scene:  # It keeps its farms for ten of these.
        fence, farm = await scene.signalled(), scene.farms[0]
        store = [each for each in scene.owners_processes()[1] if each.name() != "lowmere-relay"]
        address, witness = scene.owners_relay, scene.farms.pop()
        scene.tasks[len(scene.farms)].cancel()
        async with dialler(witness.config.tls.client())(address) as wire:
            await wire.send(witness.hello())
            while not isinstance(await wire.receive(), Signal):
                pass
            with stopped(store) as cut_s:
                async with asyncio.timeout(60):
                    while (pong := await answer_to_a_ping(wire)).uptime_s <= cut_s + LEASE_S + PERIOD_S:
                        await asyncio.sleep(1)
                assert pong.fence == fence
                await scene.signalled(after_fence=fence)
        assert max(issued_s(each) for each in farm.signals if each.fence == fence) < cut_s + LEASE_S
        assert min(at_s for at_s in farm.greeted_s if at_s > cut_s) > cut_s + LEASE_S + PERIOD_S


async def test_a_real_farms_status_follows_the_signal(tmp_path):
    async with metered(tmp_path, 1, with_program=True, round_s=20) as scene:
        latest = {}  # by the kind of limit, its round and quarter-hour, and its kW

        async def kind_once(why):
            """The limit's kind, once the status gives this reason for it."""
            while True:
                done = await asyncio.to_thread(scene.coop.run, "farm", "status", scene.program, "--json")
                if live := json.loads(done.stdout)["live"]:
                    latest[live["limit"]["kind"]] = (live["round"], time.time() // 900), live["ceiling_kw"]
                    if why in live["limit"]["why"]:
                        return live["limit"]["kind"]

        # Limits of different rounds are within the sum's noise of each other, so both must be of one.
        async with asyncio.timeout(300):
            while True:
                scene.is_metering = True
                assert await kind_once("the live signal is fresh") == "bold"
                scene.is_metering = False
                assert await kind_once("the last live signal lapsed") == "firm"
                (bold_at, bold_kw), (firm_at, firm_kw) = latest["bold"], latest["firm"]
                if bold_at == firm_at:
                    break
        assert (firm_kw or 0) < bold_kw
