"""One run of a whole co-op: three replicas, a feeder's farms and meters, and an operator."""

import asyncio
import contextlib
import random
import shutil
import ssl
import tempfile
import traceback
import zlib
from collections import defaultdict
from collections.abc import Callable, Coroutine, Sequence
from functools import partial
from pathlib import Path
from typing import NamedTuple
from unittest.mock import patch

from lowmere.core.grid.samples import FeederSample
from lowmere.core.grid.site import Feeder
from lowmere.core.protocol.codec import decode
from lowmere.core.protocol.farm.machine import Dispatch
from lowmere.core.protocol.records import Decided, Entry, Evidence, Head
from lowmere.core.protocol.settings import Settings, Timings
from lowmere.core.secagg.keepers import MIN_SUM
from lowmere.farm.app import FarmApp
from lowmere.farm.config import check_farm, read_farm_config
from lowmere.farm.state_file import StateFile
from lowmere.meter.app import MeterApp
from lowmere.replica import launcher
from lowmere.replica.api.server import Api
from lowmere.replica.config import read_replica_config
from lowmere.replica.ownership.placement import WorkerId
from lowmere.replica.relay.process import Relay
from lowmere.runtime.clock import WallClock
from lowmere.store.catalogue import Bootstrap
from lowmere.store.client import Condition, Operation, Put
from lowmere.store.credentials import new_operator
from tests.schedules import history
from tests.schedules.checker import Breach
from tests.schedules.loop import Spinning
from tests.schedules.schedule import CALM_ROUNDS, KEYS
from tests.schedules.whole import events, plant
from tests.schedules.whole.checker import WholeChecker
from tests.schedules.whole.faults import Faults
from tests.schedules.whole.folders import SERVERS, import_history, write_folders
from tests.schedules.whole.machines import PROCESS, Machine, Process
from tests.schedules.whole.network import NetworkLoop
from tests.schedules.whole.operating import Operator
from tests.schedules.whole.scenario import PROGRAMS, REPLICAS, Scenario
from tests.schedules.whole.seams import simulated
from tests.schedules.whole.store import Store
from tests.schedules.whole.taps import overheard

OLD_DISK_S = 15.0  # when the copy is taken that a machine may later come back with
DEAL_S = 300.0  # An owner that has used up its deals of the live sum earns the next in this time.
IN_MEMORY = "/dev/shm" if Path("/dev/shm").is_dir() else None  # where a sync costs nothing


class World:
    def __init__(self, scenario: Scenario) -> None:
        self.scenario, self.feeder = scenario, plant.feeder_of(scenario.kind)
        self.history: history.History = []
        self.sigterms = {name: asyncio.Event() for name in REPLICAS}  # for their workers
        self.checker, self.breach = WholeChecker(self.feeder, scenario), ""
        self.loop, self._rng = NetworkLoop(scenario.seed), random.Random(scenario.seed)
        self.store = Store(self.loop, self._committed)
        self.faults = Faults(self)
        self.owner = REPLICAS[0]  # the replica that last took the feeder
        self.other_load_kw = 0.0  # that is no member's, so only the feeder's meters see it
        self.meter_gains: dict[str, float] = {}  # by machine, for the feeder's meters that read wrongly
        self.farms: dict[str, FarmApp] = {}  # each one's latest program
        self.is_emptied: defaultdict[str, bool] = defaultdict(bool)  # by machine: its disk, readings and all
        self.yards = {
            site.site_id: plant.Yard(
                site, random.Random(self._rng.random()), self.loop.time, scenario.late_s * self._rng.random()
            )
            for site in self.feeder.sites
        }
        for yard in self.yards.values() if scenario.stored_kwh else ():
            yard.stored_kwh = self._rng.uniform(*scenario.stored_kwh)
        others = [*self.yards, *(f"meter-{each}" for each in plant.meters_of(scenario.kind))]
        hosts = {server.name: server.host for server in SERVERS}
        hosts |= {name: f"127.0.2.{number}" for number, name in enumerate(others, 1)}
        self.machines = {name: Machine(name, host) for name, host in hosts.items()}
        self.loop.machines = {machine.host: machine for machine in self.machines.values()}
        self.store.members = [self.machines[name] for name in REPLICAS]
        self._stored: defaultdict[str, asyncio.Event] = defaultdict(asyncio.Event)  # by kind of entry
        self._has_ended = False

    @property
    def draw_kw(self) -> float:
        """What truly flows at the feeder's head."""
        return self.other_load_kw + (1 + self.feeder.losses) * sum(y.draw_kw for y in self.yards.values())

    def run(self, visit: Callable[["World"], Coroutine] | None = None) -> "World":
        """Run to the end, or to the first `breach`. A test's `visit` is made once all is well again."""
        office = Process(Machine("office", "127.0.3.1"), "operator", str(self.scenario.seed))
        self.loop.set_exception_handler(lambda loop, context: self._raised(context.get("exception")))
        with contextlib.ExitStack() as stack:
            self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=IN_MEMORY)))
            self._found()
            stack.enter_context(simulated(self.loop, self.store, plant.START_S))
            stack.enter_context(patch("lowmere.meter.app.open_source", lambda *_: _FeederMeter(self)))
            stack.enter_context(overheard(self.record))
            playing = self.loop.create_task(self._play(visit), context=office.context)
            playing.add_done_callback(self._task_ended)
            playing.add_done_callback(lambda _: self._end())
            try:
                self.loop.run_forever()
            except Spinning:
                self.breach = f"NO_CRASH: something spins at {self.loop.time():.3f} s"
            self._has_ended = True
            for machine in self.machines.values():
                for process in machine.processes.values():
                    self.loop.kill(process)
            self.loop.wind_up()
        return self

    def record(self, event: NamedTuple) -> None:
        """Add an event to the history, and judge it at once."""
        if self._has_ended:
            return
        self.checker.now_s = now_s = self.loop.time()
        self.history.append((now_s, event))
        try:
            self.checker.see(event)
        except Exception as error:  # It must not reach the program that is being overheard.
            text = error if isinstance(error, Breach) else traceback.format_exc()
            self.breach = f"{text} (event {len(self.history) - 1}, at {now_s:.3f} s)"
            self._end()

    async def until_stored(self, kind: str) -> None:
        """Wait until an entry of this kind is stored, or for a round if none is."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self.scenario.round_s):
                await self._stored[kind].wait()

    async def until_well(self) -> None:
        """Wait for a new round that publishes with every farm, and for a signal. None is a breach."""
        calm_s = self.loop.time()
        await asyncio.sleep(self.scenario.least_s - calm_s)
        latest_s = calm_s + CALM_ROUNDS * self.scenario.round_s + DEAL_S
        while (troubles := await self._troubles(calm_s)) and self.loop.time() < latest_s:
            await asyncio.sleep(5)
        self.record(events.Unwell(troubles))

    def at_farm(self, site_id: str, work: Coroutine) -> asyncio.Task:
        """Run something within a farm's program."""
        return self.loop.create_task(work, context=self.machines[site_id].processes["farm"].context)

    def boot(self, machine: Machine) -> None:
        machine.has_power, machine.boots = True, machine.boots + 1
        machine.uptime_ahead_s = self._rng.uniform(20, 60) - self.loop.time()
        self.start_programs(machine)

    def start_programs(self, machine: Machine) -> None:
        """Start those of a machine's programs that are not running."""
        for program in ("etcd", *PROGRAMS) if machine.name in REPLICAS else machine.name.split("-")[:1]:
            if machine.has_power and (program not in machine.processes or machine.processes[program].is_dead):
                process = Process(machine, program, f"{self.scenario.seed} {self.loop.time()}")
                process.task = self.loop.create_task(self._program(machine, program), context=process.context)
                process.task.add_done_callback(self._task_ended)

    def _found(self) -> None:
        scenario, (login, token) = self.scenario, new_operator("engineer", "operator")
        grace_s = min(Timings().grace_s, scenario.round_s / 2)
        timings = Timings(scenario.round_s / 4, scenario.round_s / 2, grace_s, beat_s=scenario.beat_s)
        settings = Settings(plant.START_S + 5, scenario.round_s, timings=timings)
        meters = {self.feeder.feeder_id: plant.meters_of(scenario.kind)}
        write_folders(self.folder, Bootstrap(settings, (self.feeder,), (login,), meters=meters))
        tls = ssl.create_default_context(cafile=self.folder / REPLICAS[0] / "replicas.crt")
        self.operator = Operator(SERVERS, token, tls, self.record)

    async def _program(self, machine: Machine, program: str) -> None:
        home, clock = self.folder / machine.name, WallClock()
        if program == "farm":
            return await self._farm(machine, home / "farm.toml")
        if program == "meter":
            return await MeterApp(home / "meter.toml", clock).run()
        config = read_replica_config(home / "replica.toml")
        return await {
            "etcd": asyncio.Event().wait,
            "worker": lambda: launcher.work_on_wall_clock(config, 0, self.sigterms[machine.name]),
            "relay": lambda: Relay(config, 0, clock.uptime_s).run(),
            "signer": lambda: launcher.sign_on_wall_clock(config),
            "api": lambda: Api(config, clock).run(),
        }[program]()

    async def _farm(self, machine: Machine, path: Path) -> None:
        site_id, config, yard = machine.name, read_farm_config(path), self.yards[machine.name]
        check_farm(path, config)
        self.record(history.Started(site_id, WallClock().uptime_s()))
        self.record(history.Booted(site_id, StateFile(Path(config.data_dir)).load()))
        self.farms[site_id] = FarmApp(config, lambda site: yard, WallClock())
        yard.on_command = partial(self._commanded, site_id)
        yard.on_refusal = lambda kw: self.record(events.Refused(site_id, kw, yard.last_read.battery_kw))
        await self.farms[site_id].run()

    async def _play(self, visit: Callable[["World"], Coroutine] | None) -> None:
        for machine in self.machines.values():
            machine.clock_error_s = self._rng.uniform(-1, 1)
            self.boot(machine)
        for work in self._flow(), self.operator.load_tariff(), self.operator.keep_looking():
            self.loop.create_task(work).add_done_callback(self._task_ended)
        if plant.is_harsh(self.scenario.kind):
            self.loop.create_task(self.operator.watch_status()).add_done_callback(self._task_ended)
        self.loop.call_later(OLD_DISK_S, self._copy_disks)
        await asyncio.gather(*map(self.faults.play, self.scenario.faults))
        sections = dict(zip(self.yards, self.feeder.sections, strict=True))
        with_readings = [at for site_id, at in sections.items() if not self.is_emptied[site_id]]
        if any(with_readings.count(at) < MIN_SUM for at in sections.values()):
            await self._import_histories()
        await self.until_well()
        await self.operator.read_audit_log()
        if visit:
            await visit(self)
        versions = [item for item in self.store.items.values() if "/versions/" in item.key]
        self.record(history.Ended({int(item.key[-10:]): item.value.hex() for item in versions}))

    async def _import_histories(self) -> None:
        """With too few farms' readings there is no sum. After two such rounds, installers import them."""
        await asyncio.sleep(2 * self.scenario.round_s)
        for site in self.feeder.sites:
            import_history(self.folder / site.site_id, site)
        self.is_emptied.clear()

    async def _troubles(self, calm_s: float) -> tuple[str, ...]:
        """What the history shows to be wrong still; or if nothing, what the farms' own statuses do."""
        if troubles := self.checker.troubles_since(calm_s):
            return troubles
        statuses = {
            each: await self.at_farm(each, self.farms[each].describe()) for each in self.checker.members
        }
        return tuple(
            f"{site_id}: {text}"
            for site_id, status in statuses.items()
            for part, text in status.troubles.items()
            if part != "history" or not self.is_emptied[site_id]
            if part != "solar" or self.yards[site_id].can_curtail
        ) + tuple(
            f"{site_id} does not say that it has lost its readings"
            for site_id, status in statuses.items()
            if self.is_emptied[site_id] and "history" not in status.troubles
        )

    async def _flow(self) -> None:
        while True:
            await asyncio.sleep(1.5 - self.loop.time() % 1)  # in the middle of each second
            for yard in self.yards.values():
                yard.step()
            self.record(events.Flowed({site_id: yard.flow() for site_id, yard in self.yards.items()}))

    def _copy_disks(self) -> None:
        for data in self.folder.glob("*/data"):
            sockets = [each.name for each in data.iterdir() if each.is_socket()]
            shutil.copytree(data, data.with_name("old"), ignore=shutil.ignore_patterns(*sockets))

    def _commanded(self, site_id: str, battery_kw: float) -> None:
        client = self.farms[site_id].round_client
        limits, moment = client.machine.limits, client.moment()
        dispatch = Dispatch(battery_kw, limits.running_version(moment), limits.in_fallback(moment))
        self.record(history.Dispatched(site_id, moment.now_s, dispatch))
        if client.clock_is_wrong and all(each.kind != "wrong_clock" for each in self.scenario.faults):
            self.record(events.Unwell((f"{site_id} takes its right clock for wrong",)))
        signal = client.machine.battery.fresh_signal(moment.uptime_s)
        yard = self.yards[site_id]
        read, is_misread = yard.last_read, yard.late_figure or yard.frozen_figure
        load_kw = read.grid_kw - read.battery_kw if is_misread else yard.load_kw
        self.record(history.Sampled(site_id, signal, min(load_kw, yard.load_kw), battery_kw, read.battery_kw))
        if self.checker.has_unchecked_cap:
            self.record(events.UnderACut(site_id, limits.active_limits(moment).fallback))

    def _committed(self, conditions: Sequence[Condition], operations: Sequence[Operation]) -> None:
        puts = {each.key.split("/")[2]: each.value for each in operations if isinstance(each, Put)}
        if "owners" in puts:
            self.owner, fence = decode(puts["owners"], WorkerId).replica, self.store.revision_of(KEYS.owner)
            self.record(history.TookOver(fence))
            self.record(history.Started(fence, self.loop.time() + self.machines[self.owner].uptime_ahead_s))
        if "roster" in puts:
            self.record(events.Listed(decode(puts["roster"], Feeder)))
        logged = [each for each in operations if isinstance(each, Put) and each.key.split("/")[2] == "log"]
        entries = [decode(each.value, Entry) for each in logged]
        if "head" in puts and "evidence" in puts:
            evidence = decode(zlib.decompress(puts["evidence"]), Evidence)
            entries.append(Decided(evidence.round, decode(puts["head"], Head), evidence))
        for entry in entries:
            fence = next((each.revision for each in conditions if each.key == KEYS.owner), 0)
            self.record(history.Committed(fence, entry))
            self._stored.pop(type(entry).__name__, asyncio.Event()).set()

    def _task_ended(self, task: asyncio.Task) -> None:
        if not task.cancelled():
            self._raised(task.exception())

    def _raised(self, error: BaseException | None) -> None:
        if error:
            self.record(history.Raised("".join(traceback.format_exception(error))))

    def _end(self) -> None:
        if not self._has_ended:
            self._has_ended = True
            self.loop.stop()


class _FeederMeter:
    def __init__(self, world: World) -> None:
        self._world = world

    async def read(self) -> FeederSample:
        self._world.record(history.MeterRead(name := PROCESS.get().machine.name))
        self._world.checker.caps.at_meters.append((self._world.loop.time(), self._world.draw_kw))
        gain = self._world.meter_gains.get(name, 1.0)
        return FeederSample(WallClock().uptime_s(), gain * self._world.draw_kw)

    async def close(self) -> None:
        pass
