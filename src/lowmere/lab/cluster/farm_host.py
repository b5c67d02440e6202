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
from collections import Counter, defaultdict

import msgspec
import uvloop

from lowmere.compile_cache import log_late_compiling
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.farm.local import warm_up
from lowmere.core.protocol.messages import Pong, to_farm
from lowmere.core.secagg.mask_keys import mask_public_key, sign_card
from lowmere.lab.cluster import control_messages as control
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.lab.cluster.message_counts import CountedConnection, MessageCounts
from lowmere.lab.cluster.simulated_farm import SimulatedFarm
from lowmere.lab.plant.feeder_load import STEP_S
from lowmere.lab.plant.site import warm_up_sites
from lowmere.lab.run.history import History
from lowmere.runtime.logs import log_to_stderr

log = logging.getLogger(__name__)

NICENESS = 10  # Farms that starved the replicas would cause failovers that nobody asked for.
LOOK_S = 0.02
# A full collection stops all of a host's farms for as long as all their own would take together.
COLLECTOR_THRESHOLDS = 20_000, 10, 10
LONGEST_SEARCH_S = 30  # for which time runs at the real speed while a farm looks for its owner


class FarmHost:
    """One process's farms, on one clock, doing as the runner says."""

    def __init__(self, index: int, assign: control.Assign, runner: control.Channel) -> None:
        self._runner, self._clock = runner, SimulatedClock(assign.now_s)
        self._next_step_s = assign.now_s
        self._searched_s: Counter[str] = Counter()  # by farm: for how long it has looked for its owner
        self._ownerless_s: Counter[str] = Counter()  # by feeder: simulated time, until the last step
        self._standing_changed = asyncio.Event()
        history = History(assign.history, index)
        farms = [
            SimulatedFarm(hosted, assign.fault_seed, self._clock, history, self._on_standing)
            for hosted in assign.farms
        ]
        self._farms = {farm.site_id: farm for farm in farms}
        self._connections: dict[str, CountedConnection] = {}
        self._counts = MessageCounts(lambda: self._connections)

    async def run(self) -> None:
        """Run the farms until the runner hangs up."""
        async with asyncio.TaskGroup() as tasks:
            for farm in self._farms.values():
                farm.start(tasks)
            while message := await self._runner.receive():
                self._runner.send(await self._obey(message))
            for farm in self._farms.values():
                farm.stop()

    async def _obey(self, message: control.AnyControlMessage) -> control.HostAnswer:
        farms = self._farms.values()
        match message:
            case control.SendReports():
                self._clock.set(message.now_s)
                for farm in farms:
                    farm.round_client.repeat_if_due()
                    await farm.round_client.ticks.send_due()
                return control.RanStep(await self._counts.newly_sent())
            case control.RunStep():
                battery_kw = await self._step(message)
                return control.RanStep(await self._counts.newly_sent(), battery_kw)
            case control.Exchange():
                await self._counts.catch_up(message.sent, message.wait_s)
                return control.RanStep(await self._counts.newly_sent())
            case control.Begin():
                self._clock.set(message.now_s)
                self._next_step_s = message.now_s
                for farm, faults in zip(farms, message.faults, strict=True):
                    farm.begin(message.round, faults)
            case control.AwaitInputs():
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(message.wait_s):
                        while any(
                            farm.has_yet_to_hear(message.outlooks.get(farm.feeder_id)) for farm in farms
                        ):
                            await asyncio.sleep(LOOK_S)
            case control.EndHour():
                return control.RanHour(tuple(filter(None, (farm.end_hour() for farm in farms))))
        return control.Done()

    async def _step(self, message: control.RunStep) -> dict[str, float]:
        """Each feeder's battery power. A host that started in mid-hour idles until the next."""
        if message.now_s != self._next_step_s:
            return {}
        self._next_step_s += STEP_S
        await self._await_connections(message)
        self._clock.set(message.now_s)
        battery_kw: dict[str, float] = defaultdict(float)
        for farm in self._farms.values():
            battery_kw[farm.feeder_id] += farm.step(message.now_s)
        return battery_kw

    async def _await_connections(self, step: control.RunStep) -> None:
        """Let real time pass while farms look for their owner, as their timeouts are real.

        They get a step, and the simulated time that went by faster than that while there was no owner.
        """

        def is_searching(farm: SimulatedFarm) -> bool:
            return farm.link.is_looking_for(step.fences.get(farm.feeder_id), step.faulty)

        searching = list(filter(is_searching, self._farms.values()))
        self._searched_s = Counter(
            {farm.site_id: self._searched_s[farm.site_id] + STEP_S for farm in searching}
        )
        if awaited := [farm for farm in searching if self._searched_s[farm.site_id] <= LONGEST_SEARCH_S]:
            owed_s = STEP_S + max(self._ownerless_s[farm.feeder_id] for farm in awaited)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(min(owed_s, LONGEST_SEARCH_S)):
                    while awaited := list(filter(is_searching, awaited)):
                        self._standing_changed.clear()
                        await self._standing_changed.wait()
        ownerless = {farm.feeder_id for farm in self._farms.values()}.difference(step.fences)
        self._ownerless_s = Counter({each: self._ownerless_s[each] + STEP_S for each in ownerless})

    def _on_standing(self, standing: control.FarmStanding) -> None:
        if connection := self._farms[standing.site_id].link.to_owner:
            self._connections[standing.site_id] = connection
        else:
            self._connections.pop(standing.site_id, None)
        self._standing_changed.set()
        self._runner.send(standing)


async def host(address: str, index: int) -> None:
    """Run one host's farms, until the runner at `address` hangs up."""
    runner = await control.Channel.connect(address)
    runner.send(control.HostHello(index))
    if isinstance(assign := await runner.receive(), control.Assign):
        farms = FarmHost(index, assign, runner)
        gc.freeze()
        gc.set_threshold(*COLLECTOR_THRESHOLDS)
        await farms.run()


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
    log_late_compiling()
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
