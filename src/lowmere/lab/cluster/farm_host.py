"""The processes that run farms: real controllers, each with a simulated clock, meter and battery.

    python -m lowmere.lab.cluster.farm_host RUNNER FIRST END

forks hosts FIRST up to END. It has never seen the fleet, so a host holds only the readings that it is sent.
"""

import asyncio
import contextlib
import gc
import logging
import os
import ssl
import sys
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from lowmere.client.connection import dialler
from lowmere.core.grid.site import INTERVALS_PER_HOUR
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.farm.local import warm_up
from lowmere.core.protocol.messages import Pong, Signal, to_farm
from lowmere.core.protocol.outcome import Outcome, policy_sha256
from lowmere.core.secagg.mask_keys import mask_public_key, sign_card
from lowmere.farm.config import read_farm_config
from lowmere.farm.round_client import RoundClient
from lowmere.lab.cluster import control_messages as control
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.lab.cluster.crashing_disk import CrashingDisk
from lowmere.lab.cluster.faulty_link import FaultyLink
from lowmere.lab.fleet.faults import FarmDisk
from lowmere.lab.plant.feeder_meter import STEP_S
from lowmere.lab.plant.site import POWER, STORED, SimulatedSite, warm_up_sites
from lowmere.lab.run.history import History, HistoryRecorder
from lowmere.runtime.clock import INTERVAL_S
from lowmere.runtime.logs import log_to_stderr

log = logging.getLogger(__name__)

NICENESS = 10  # Farms that starved the replicas would cause failovers that nobody asked for.
LOOK_S = 0.02
MOST_MISSED_SIGNALS = 4  # in a row, after which a farm is not waited for; it may have been revoked


class SimulatedFarm:
    """A real farm controller, with a simulated clock, meter and battery, and faults in its link and disk."""

    def __init__(
        self,
        hosted: control.HostedFarm,
        assign: control.Assign,
        runner: control.Channel,
        history: History,
        on_signal: Callable[[], None],
    ) -> None:
        config = read_farm_config(Path(hosted.config))
        self.feeder_id, self.is_metered = config.feeder_id, hosted.is_metered
        self.missed_signals = 0  # in a row
        self._site, self._runner = config.site, runner
        traces_kw = np.frombuffer(hosted.demand_kw), np.frombuffer(hosted.solar_kw)
        self._plant = SimulatedSite(config.site.battery, hosted.first_interval, *traces_kw)
        if hosted.resume:
            self._plant.resume(*hosted.resume)
        self._adoptions: list[control.Adoption] = []
        self._version = self._next_interval = 0
        self._connected = False
        self._clock = SimulatedClock(assign.now_s)
        self._recorder = HistoryRecorder(history, config, self._clock)
        dial = self._recorder.below_faults(dialler(config.tls.client(), config.replica_list_cache()))
        self._link = FaultyLink(config, dial, assign.fault_seed, self._on_connected, on_signal)
        seed = f"{assign.fault_seed} {config.site.site_id}"
        self._config, self._disk = config, CrashingDisk(Path(config.data_dir), seed, self._on_crash)
        self._boot()

    def start(self, tasks: asyncio.TaskGroup) -> None:
        """Start connecting to the cluster."""
        self._tasks, self._task = tasks, tasks.create_task(self.round_client.link.run())

    def stop(self) -> None:
        """Hang up."""
        self._task.cancel()

    def begin(self, begin: control.Begin, index: int) -> None:
        """Start a round. `index` is this farm's place among its host's farms."""
        self._clock.set(begin.now_s)
        self._link.begin(begin.round, begin.faults[index])
        self._disk.begin(begin.faults[index])

    def awaits(self, signal: Signal) -> bool:
        """Whether it should get this signal, and has yet to hear it or to date it."""
        if not self._site.battery.kwh or not self._link.lets_signals_through:
            return False
        last = self._link.last_signal
        if not last or (last.fence, last.issued_s, last.round) < (
            signal.fence,
            signal.issued_s,
            signal.round,
        ):
            return True
        return self.round_client.machine.battery.signal.needs_sync(self._clock.uptime_s())

    def step(self, now_s: float) -> float:
        """Take one control step on a metered feeder. Returns the battery's kW for the next 5 s."""
        self._disk.crash_if_due()
        self._clock.set(now_s)
        interval, into_s = divmod(int(now_s), INTERVAL_S)
        stored_kwh = self._plant.row[STORED] if into_s else self._plant.reading(interval).stored_kwh
        self._plant.step(self.round_client.machine, now_s, self.round_client.turn)
        self._record(now_s, float(stored_kwh), [power_kw := float(self._plant.row[POWER])])
        return power_kw

    def run_until(self, first_interval: int, end: int) -> None:
        """With no meter, run the intervals of the hour from `first_interval` that are left before `end`."""
        self._disk.crash_if_due()  # The round gave it nothing to save.
        for interval in () if self.is_metered else range(max(first_interval, self._next_interval), end):
            self._run_alone(interval)
        self._next_interval = end

    def has_yet_to_hear(self, outlook: RoundInputs | None) -> bool:
        """Whether it is connected, and doesn't know these caps."""
        limits = self.round_client.machine.limits
        heard = limits.new_outlook or limits.outlook
        if not (outlook and heard and self._connected):
            return False
        return (heard.cap_kw, heard.later_caps) != (outlook.cap_kw, outlook.later_caps)

    def run_hour(self, first_interval: int) -> control.Hour | None:
        """What the farm did in the hour. None if it started too late for a metered hour's steps."""
        self.run_until(first_interval, first_interval + INTERVALS_PER_HOUR)
        if not (dispatches := self._plant.take_hour()):
            return None
        adoptions, self._adoptions = tuple(self._adoptions), []
        return control.Hour(self._site.site_id, dispatches, adoptions)

    def _boot(self) -> None:
        dial = self._recorder.above_faults(self._link.dial)
        self.round_client = RoundClient(self._config, self._clock, dial, self._on_saved, self._disk)
        self._link.spoiler.attach(self.round_client.machine)
        self._plant.give_history(self.round_client.machine.battery.history)

    def _on_crash(self, left: FarmDisk) -> None:
        """Other farms may share the process, so the controller is dropped, and a new one reads the disk."""
        self.stop()
        self._link.unplug()
        if left == "empty":
            self._plant.lose_readings()
        self._recorder.booted(self._plant.readings_from)
        self._boot()
        self.start(self._tasks)
        machine = self.round_client.machine
        # Only a save that the crash left whole is an adoption. What an old disk holds was saved long ago.
        if left == "kept" and machine.outcome and machine.version > self._version:
            self._on_saved(machine.outcome)
        self._version = machine.version
        self._report()

    def _run_alone(self, interval: int) -> None:
        self._clock.set(interval * INTERVAL_S)
        client, stored_kwh = self.round_client, self._plant.reading(interval).stored_kwh
        powers_kw = self._plant.run_alone(client.machine, client.moment(), interval, client.clock_is_wrong)
        self._record(interval * INTERVAL_S, stored_kwh, powers_kw.tolist())

    def _record(self, first_s: float, stored_kwh: float, powers_kw: list[float]) -> None:
        """Records consecutive steps, and ends the interval if they reach its end."""
        if self._site.battery.kwh:
            self._recorder.stepped(first_s, stored_kwh, *powers_kw)
        interval, into_s = divmod(int(first_s), INTERVAL_S)
        if into_s + STEP_S * len(powers_kw) == INTERVAL_S:
            reading = self._plant.reading(interval)
            dispatch = self._plant.end(self.round_client.machine, interval, self._plant.row)
            self._recorder.dispatched(interval, reading, dispatch)

    def _on_saved(self, outcome: Outcome) -> None:
        held_s = time.time()
        if outcome.version != self._version:
            self._version = outcome.version
            self._adoptions.append(control.Adoption(outcome.version, policy_sha256(outcome.policy), held_s))
        self._report()

    def _on_connected(self, connected: bool) -> None:
        if connected != self._connected:
            self._connected = connected
            self._report()

    def _report(self) -> None:
        heard_round = max(self.round_client.machine.heard_round, self._link.unplugged_round)
        self._runner.send(control.FarmStanding(self._site.site_id, self._connected, heard_round))


class MeteredFarms:
    """Those of a host's farms that are on metered feeders. Call `on_signal` whenever one may have news."""

    def __init__(self, now_s: float) -> None:
        self.farms: Sequence[SimulatedFarm] = ()
        self._news = asyncio.Event()
        self._next_s = now_s  # the step that is due

    def on_signal(self) -> None:
        """Look again at which farms still wait for a signal."""
        self._news.set()

    def begin(self, now_s: float) -> None:
        """Start an hour, whose first step is at `now_s`."""
        self._next_s = now_s

    async def step(self, message: control.RunStep) -> control.RanStep:
        """Step every farm once it has its signal. A host that started in mid-hour idles until the next."""
        if message.now_s != self._next_s:
            return control.RanStep({}, ())
        self._next_s = message.now_s + STEP_S
        unheard = await self._await_signals(message) if message.signals else set()
        battery_kw: dict[str, float] = defaultdict(float)
        for farm in self.farms:
            battery_kw[farm.feeder_id] += farm.step(message.now_s)
        return control.RanStep(dict(battery_kw), tuple(unheard))

    async def _await_signals(self, message: control.RunStep) -> set[str]:
        """Returns the feeders of the farms that it waited for in vain."""

        def awaits(farm: SimulatedFarm) -> bool:
            return (signal := message.signals.get(farm.feeder_id)) is not None and farm.awaits(signal)

        behind = [farm for farm in self.farms if awaits(farm)]
        if waiting := [farm for farm in behind if farm.missed_signals < MOST_MISSED_SIGNALS]:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(message.wait_s):
                    while waiting := [farm for farm in waiting if awaits(farm)]:
                        self._news.clear()
                        await self._news.wait()
        missed = {farm for farm in behind if awaits(farm)}
        for farm in self.farms:
            farm.missed_signals = farm.missed_signals + 1 if farm in missed else 0
        return {farm.feeder_id for farm in waiting if farm in missed}


async def host(address: str, index: int) -> None:
    """Run one host's farms, until the runner at `address` hangs up."""
    runner = await control.Channel.connect(address)
    runner.send(control.HostHello(index))
    assign = await runner.receive()
    if not isinstance(assign, control.Assign):
        return
    history = History(assign.history, index)
    metered = MeteredFarms(assign.now_s)
    farms = [SimulatedFarm(hosted, assign, runner, history, metered.on_signal) for hosted in assign.farms]
    metered.farms = [farm for farm in farms if farm.is_metered]
    async with asyncio.TaskGroup() as tasks:
        for farm in farms:
            farm.start(tasks)
        while message := await runner.receive():
            runner.send(await _obey(message, farms, metered))
        for farm in farms:
            farm.stop()


async def _obey(message: object, farms: Sequence[SimulatedFarm], metered: MeteredFarms) -> control.HostAnswer:
    match message:
        case control.Begin():
            for position, farm in enumerate(farms):
                farm.begin(message, position)
            metered.begin(message.now_s)
        case control.RunStep():
            return await metered.step(message)
        case control.RunUntil():
            for farm in farms:
                farm.run_until(message.first_interval, message.interval)
        case control.AwaitInputs():
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(message.wait_s):
                    while any(farm.has_yet_to_hear(message.outlooks.get(farm.feeder_id)) for farm in farms):
                        await asyncio.sleep(LOOK_S)
        case control.RunHour():
            hours = [farm.run_hour(message.first_interval) for farm in farms]
            return control.RanHour(tuple(hour for hour in hours if hour))
    return control.Done()


def _rehearse() -> None:
    """Whatever is loaded on first use must be loaded before the fork, or each farm pays for its own copy."""
    warm_up()
    warm_up_sites()
    uvloop.run(asyncio.sleep(0))
    ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    "host".encode("idna")
    msgspec.toml.decode(b"")
    to_farm(encode(Pong()))
    secret = bytes(32)
    sign_card(secret, "site", "feeder", mask_public_key(secret))


def fork_hosts(address: str, indexes: range) -> None:
    """Fork a process for each of these hosts, and wait for them all."""
    os.nice(NICENESS)
    _rehearse()
    gc.freeze()  # Or each child's collector would write to, and so copy, all that they share.
    for index in indexes:
        if os.fork() == 0:
            log_to_stderr(f"host-{index}", logging.WARNING)
            try:
                uvloop.run(host(address, index))
            except Exception:
                log.exception("this host has failed")
            finally:
                os._exit(0)
    for _ in indexes:
        os.wait()


if __name__ == "__main__":
    fork_hosts(sys.argv[1], range(int(sys.argv[2]), int(sys.argv[3])))
