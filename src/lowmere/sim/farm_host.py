"""The processes that run farms: real controllers, each with a simulated clock, meter and battery.

    python -m lowmere.sim.farm_host DIRECTOR FIRST END

forks hosts FIRST up to END. It has never seen the fleet, so a host holds only the readings that it is sent.
"""

import asyncio
import gc
import logging
import os
import ssl
import sys
import time
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from lowmere.clock import INTERVAL_S
from lowmere.farm.config import read_farm_config
from lowmere.farm.controller import Controller
from lowmere.farm.link.wire import dialler
from lowmere.fleet.faults import FarmDisk
from lowmere.logs import log_to_stderr
from lowmere.protocol.codec import encode
from lowmere.protocol.farm import Dispatch, Reading
from lowmere.protocol.local import warm_up
from lowmere.protocol.messages import Pong, to_farm
from lowmere.protocol.outcome import Outcome, policy_sha256
from lowmere.secagg.cards import mask_public_key, sign_card
from lowmere.sim import cues
from lowmere.sim.clock import SimulatedClock
from lowmere.sim.crashing_disk import CrashingDisk
from lowmere.sim.faulty_link import FaultyLink
from lowmere.sim.history import History, Recorder
from lowmere.sim.yard import Yard

log = logging.getLogger(__name__)

NICENESS = 10  # Farms that starved the replicas would cause failovers that nobody asked for.


class SimulatedFarm:
    def __init__(
        self, brief: cues.Brief, assign: cues.Assign, director: cues.Channel, history: History
    ) -> None:
        config = read_farm_config(Path(brief.config))
        self._site, self._director = config.site, director
        traces_kw = np.frombuffer(brief.demand_kw), np.frombuffer(brief.solar_kw)
        self._yard = Yard(config.site.battery, brief.first_interval, *traces_kw)
        if brief.resume:
            self._yard.resume(*brief.resume)
        self._adoptions: list[cues.Adoption] = []
        self._version = 0
        self._connected = False
        self._clock = SimulatedClock(assign.now_s)
        self._recorder = Recorder(history, config, self._clock)
        dial = self._recorder.below_faults(dialler(config.tls.client()))
        self._link = FaultyLink(config, dial, assign.fault_seed, self._on_connected)
        seed = f"{assign.fault_seed} {config.site.site_id}"
        self._config, self._disk = config, CrashingDisk(Path(config.data_dir), seed, self._on_crash)
        self._boot()

    def start(self, tasks: asyncio.TaskGroup) -> None:
        self._tasks, self._task = tasks, tasks.create_task(self.controller.link.run())

    def stop(self) -> None:
        self._task.cancel()

    def begin(self, begin: cues.Begin, index: int) -> None:
        self._clock.set(begin.now_s)
        self._link.begin(begin.round, begin.faults[index])
        self._disk.begin(begin.faults[index])

    def run_hour(self, first_interval: int) -> cues.Hour:
        self._disk.crash_if_due()  # The round gave it nothing to save.
        dispatches = self._yard.run_hour(first_interval, self._dispatch)
        adoptions, self._adoptions = tuple(self._adoptions), []
        return cues.Hour(self._site.site_id, dispatches, adoptions)

    def _boot(self) -> None:
        dial = self._recorder.above_faults(self._link.dial)
        self.controller = Controller(self._config, self._clock, dial, self._on_saved, self._disk)
        self._yard.give_history(self.controller.machine.history)

    def _on_crash(self, left: FarmDisk) -> None:
        """Other farms may share the process, so the controller is dropped, and a new one reads the disk."""
        self.stop()
        self._link.unplug()
        self._recorder.booted()
        self._boot()
        self.start(self._tasks)
        machine = self.controller.machine
        # Only a save that the crash left whole is an adoption. What an old disk holds was saved long ago.
        if left == "kept" and machine.outcome and machine.version > self._version:
            self._on_saved(machine.outcome)
        self._version = machine.version
        self._report()

    def _dispatch(self, interval: int, reading: Reading) -> Dispatch:
        self._clock.set(interval * INTERVAL_S)
        return self._recorder.dispatched(interval, reading, self.controller.dispatch(interval, reading))

    def _on_saved(self, outcome: Outcome) -> None:
        held_s = time.time()
        if outcome.version != self._version:
            self._version = outcome.version
            self._adoptions.append(cues.Adoption(outcome.version, policy_sha256(outcome.policy), held_s))
        self._report()

    def _on_connected(self, connected: bool) -> None:
        if connected != self._connected:
            self._connected = connected
            self._report()

    def _report(self) -> None:
        heard_round = max(self.controller.machine.heard_round, self._link.unplugged_round)
        self._director.send(cues.Standing(self._site.site_id, self._connected, heard_round))


async def host(address: str, index: int) -> None:
    """Until the director goes."""
    director = await cues.Channel.connect(address)
    director.send(cues.HostHello(index))
    assign = await director.receive()
    if not isinstance(assign, cues.Assign):
        return
    history = History(assign.history, index)
    farms = [SimulatedFarm(brief, assign, director, history) for brief in assign.farms]
    async with asyncio.TaskGroup() as tasks:
        for farm in farms:
            farm.start(tasks)
        while cue := await director.receive():
            if isinstance(cue, cues.Begin):
                for position, farm in enumerate(farms):
                    farm.begin(cue, position)
                director.send(cues.Begun())
            elif isinstance(cue, cues.RunHour):
                director.send(cues.RanHour(tuple(farm.run_hour(cue.first_interval) for farm in farms)))
        for farm in farms:
            farm.stop()


def _rehearse() -> None:
    """Whatever is loaded on first use must be loaded before the fork, or each farm pays for its own copy."""
    warm_up()
    uvloop.run(asyncio.sleep(0))
    ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    "host".encode("idna")
    msgspec.toml.decode(b"")
    to_farm(encode(Pong()))
    secret = bytes(32)
    sign_card(secret, "site", "feeder", mask_public_key(secret))


def fork_hosts(address: str, indexes: range) -> None:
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
