"""`lowmere simulate`: setting up a whole co-op on this machine, running it, and taking it down."""

import asyncio
import contextlib
import math
import os
import resource
import shutil
import signal
from collections.abc import Callable, Coroutine, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec
import psutil
import uvloop

from lowmere.clock import INTERVAL_S
from lowmere.errors import UserError
from lowmere.etcd.process import find_etcd
from lowmere.lab.cluster import control_messages
from lowmere.lab.cluster.control_server import ControlServer
from lowmere.lab.cluster.fault_injector import InjectedFault
from lowmere.lab.cluster.local import MAX_WORKERS, running_cluster
from lowmere.lab.cluster.lockstep import meter_ids
from lowmere.lab.cluster.ports import LOOPBACK
from lowmere.lab.cluster.processes import ProcessGroup
from lowmere.lab.cluster.runner import Runner
from lowmere.lab.fleet.faults import CUTTING, NO_FAULTS, Faults
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.run.folder import LOGS, NODES, OPERATOR, RunFolder
from lowmere.lab.run.history import HISTORY_FOLDER
from lowmere.lab.run.scenario import check_request, farm_secret, first_interval_of
from lowmere.lab.run.summary import Summary, summarise
from lowmere.protocol.owner.round_config import with_noise_floor
from lowmere.protocol.settings import Settings, Timings
from lowmere.provision.folders import write_farm
from lowmere.provision.keys import CoopKeys
from lowmere.provision.operator import write_operator
from lowmere.secagg.noise import noise_for
from lowmere.store.catalogue import Bootstrap
from lowmere.store.operators import new_operator

FARMS_PER_CORE = 30  # beyond which the timings stretch
FEWEST_STEPPED_FARMS = 16  # in a process, on a metered fleet
PROCESS_BYTES = 14 * 2**20  # a farm process's own memory, with room to spare
REPLICA_BYTES = 500 * 2**20


@dataclass(frozen=True)
class SimulationOptions:
    """None leaves the choice to the fleet and the machine."""

    rounds: int | None = None
    replicas: int = 3
    rule: str = "default"
    seed: int = 0
    upload_window_s: float | None = None
    farms_per_process: int | None = None
    history: bool = True


@dataclass(frozen=True)
class SimulationResult:
    summary: Summary
    strikes: list[InjectedFault]
    notes: list[str]


class Simulation:
    def __init__(
        self, fleet: Fleet, out: Path, options: SimulationOptions, faults: Faults = NO_FAULTS
    ) -> None:
        """Raises UserError if anything is amiss. Nothing has started yet."""
        _check(fleet, options, faults)
        self.rounds = options.rounds or fleet.rounds
        self.timings = _timings(len(fleet.site_ids), options.upload_window_s)
        packing = options.farms_per_process or _packing(fleet, options.replicas)
        self.hosts = packed(fleet, packing)
        self._fleet, self._options, self._faults = fleet, options, faults
        self._epoch_s = first_interval_of(fleet, 1) * INTERVAL_S
        manifest = {"rounds": self.rounds, "farms_per_process": packing, "timings": self.timings}
        manifest["hostile"] = faults.hostile()
        self.folder = self._run = RunFolder(
            out.resolve(), fleet, self.rounds, msgspec.to_builtins(vars(options) | manifest)
        )
        self._configs: dict[str, Path] = {}

    def run(self, on_round: Callable[[int], None] = lambda round: None) -> SimulationResult:
        """`on_round` is called with 0 once all farms are connected, and then after each round.

        SIGTERM is taken as Ctrl-C: everything is stopped, and KeyboardInterrupt is raised.
        """
        try:
            return run_to_end(self._run, self._direct(on_round))
        except asyncio.CancelledError:
            raise KeyboardInterrupt from None

    async def _direct(self, on_round: Callable[[int], None]) -> Runner:
        task = asyncio.current_task()
        assert task
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
        async with contextlib.AsyncExitStack() as stack:
            director = await self._set_up(stack)
            await director.run(self.rounds, self._options.history, on_round)
        return director

    async def _set_up(self, stack: contextlib.AsyncExitStack) -> Runner:
        fleet, options, keys = self._fleet, self._options, CoopKeys.create()
        nodes, logs = self._run.path / NODES, self._run.path / LOGS
        logs.mkdir()
        operator, token = new_operator("simulation", "operator")
        settings = Settings(self._epoch_s, rule=options.rule, timings=self.timings)
        stage = ControlServer(self.hosts, self._assignment, self._epoch_s - 1)
        server = await asyncio.start_server(stage.serve, LOOPBACK, 0, backlog=4096)
        stack.callback(server.close)
        address = f"{LOOPBACK}:{server.sockets[0].getsockname()[1]}"
        cluster = await stack.enter_async_context(
            running_cluster(
                nodes,
                logs,
                keys,
                Bootstrap(
                    settings,
                    tuple(map(with_noise_floor, fleet.feeders)),
                    (operator,),
                    meters=meter_ids(fleet),
                ),
                address,
                replicas=options.replicas,
                workers=_workers(len(fleet.feeders), options.replicas),
                proxied=any(event.do in CUTTING for event in self._faults.replica_events),
            )
        )
        urls = [f"http://{each.host}:{each.api_port}" for each in cluster.servers]
        write_operator(self._run.path / OPERATOR, urls, token, None)
        for row, site_id in enumerate(fleet.site_ids):
            feeder, secret = fleet.feeder_of(site_id), farm_secret(options.seed, site_id)
            folder, site, floor_kw = nodes / f"farm-{row}", fleet.site(site_id), noise_for(feeder.cap_kw)
            self._configs[site_id] = write_farm(
                folder, keys, feeder.feeder_id, site, cluster.servers, secret, settings, floor_kw
            )
            await asyncio.sleep(0)  # The replicas are starting, and need us meanwhile.
        farms = ProcessGroup(
            "lowmere.lab.cluster.farm_host", address, 0, len(self.hosts), log=logs / "farms.log"
        )
        stack.callback(farms.kill)
        stage.watches += [cluster.failure, farms.failure]
        director = Runner(self._run, self._faults, self.timings, stage, cluster)
        await stack.enter_async_context(director.lockstep.connected(keys, self._history_folder()))
        return director

    def _assignment(self, host: int) -> control_messages.Assign:
        briefs = self._briefs(self.hosts[host])
        return control_messages.Assign(self._epoch_s - 1, self._faults.seed, briefs, self._history_folder())

    def _history_folder(self) -> str | None:
        return str(self._run.path / HISTORY_FOLDER) if self._options.history else None

    def _briefs(self, site_ids: Sequence[str]) -> tuple[control_messages.Brief, ...]:
        fleet = self._fleet
        return tuple(
            control_messages.Brief(
                str(self._configs[site_id]),
                fleet.first_interval,
                fleet.demand_kw[fleet.row(site_id)].tobytes(),
                fleet.solar_kw[fleet.row(site_id)].tobytes(),
                fleet.feeder_of(site_id).metered,
            )
            for site_id in site_ids
        )


def run_to_end(run: RunFolder, directing: Coroutine[None, None, Runner]) -> SimulationResult:
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))  # one for each farm host
    try:
        director = uvloop.run(directing)
    finally:
        shutil.rmtree(run.path / NODES, ignore_errors=True)
    result = SimulationResult(summarise(run), director.strikes.history, director.notes)
    strikes = [strike._asdict() for strike in result.strikes]
    run.finish({"summary": vars(result.summary), "strikes": strikes, "notes": result.notes})
    return result


def packed(fleet: Fleet, per_host: int) -> list[tuple[str, ...]]:
    """Each farm host's farms."""
    return [fleet.site_ids[start : start + per_host] for start in range(0, len(fleet.site_ids), per_host)]


def _check(fleet: Fleet, options: SimulationOptions, faults: Faults) -> None:
    if options.replicas not in (1, 3, 5):
        raise UserError(f"--replicas is {options.replicas}, but a cluster has 1, 3 or 5")
    check_request(fleet, options.rule, options.rounds)
    if options.upload_window_s is not None and not 0 < options.upload_window_s < math.inf:
        raise UserError(f"--upload-window is {options.upload_window_s}, but must be above 0 seconds")
    if not fleet.feeders[0].metered and any(event.phase == "live" for event in faults.replica_events):
        raise UserError(f'the phase "live" needs a meter, but feeder {fleet.feeders[0].feeder_id} has none')
    find_etcd()


def _cores() -> int:
    return len(os.sched_getaffinity(0))


def _timings(farms: int, upload_window_s: float | None) -> Timings:
    stretch = max(1.0, farms / _cores() / FARMS_PER_CORE)
    return Timings(
        upload_window_s=upload_window_s or stretch,
        check_window_s=30 * stretch,
        grace_s=2 * stretch,
        patience_s=math.sqrt(stretch),
        beat_s=0.25,
    )


def _packing(fleet: Fleet, replicas: int) -> int:
    """One farm to a process, if there is the memory for it. With a meter, every step wakes every process."""
    farms = len(fleet.site_ids)
    if any(feeder.metered for feeder in fleet.feeders):
        return max(math.ceil(farms / _cores()), FEWEST_STEPPED_FARMS)
    room_bytes = psutil.virtual_memory().available - replicas * REPLICA_BYTES
    return math.ceil(farms / max(room_bytes // PROCESS_BYTES, _cores()))


def _workers(feeders: int, replicas: int) -> int:
    return max(1, min(math.ceil(feeders / replicas), _cores() // (2 * replicas), MAX_WORKERS))
