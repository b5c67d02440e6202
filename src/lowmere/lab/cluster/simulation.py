"""Setting up a whole simulated co-op, running it, and taking it down.

`lowmere simulate` starts every process on this machine. `lowmere direct` leaves that to nodes (node.py).
"""

import asyncio
import contextlib
import logging
import math
import os
import secrets
import shutil
import signal
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec
import uvloop

from lowmere.core.grid.site import INTERVALS_PER_HOUR, stored_after
from lowmere.core.live.ledger import warm_up_ledger
from lowmere.core.protocol.live_sum.farm import warm_up_live_sum
from lowmere.core.protocol.messages import SUM_FORMAT
from lowmere.core.protocol.owner.round_config import with_noise_floor
from lowmere.core.protocol.settings import Settings, Timings
from lowmere.core.secagg.noise import noise_on
from lowmere.errors import UserError
from lowmere.lab.cluster import control_messages as control
from lowmere.lab.cluster.control_server import ControlServer
from lowmere.lab.cluster.fault_injector import InjectedFault
from lowmere.lab.cluster.local import MAX_WORKERS, LocalCluster, Replica, running_cluster
from lowmere.lab.cluster.lockstep import meter_ids
from lowmere.lab.cluster.node import farm_folder, start_farm_hosts, write_farms
from lowmere.lab.cluster.ports import LOOPBACK
from lowmere.lab.cluster.runner import LOOK_S, Pace, Runner
from lowmere.lab.fleet.faults import CUTTING, NO_FAULTS, Faults
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.plant.feeder_load import STEP_S
from lowmere.lab.plant.live_noise import LiveNoise
from lowmere.lab.plant.site import battery_lag_s
from lowmere.lab.run.folder import LOGS, NODES, OPERATOR, RunFolder
from lowmere.lab.run.history import HISTORY_FOLDER
from lowmere.lab.run.scenario import check_request, first_interval_of
from lowmere.lab.run.summary import Summary, summarise
from lowmere.provision.folders import Server, write_replica
from lowmere.provision.keys import CoopKeys
from lowmere.provision.operator import write_operator
from lowmere.runtime.clock import INTERVAL_S
from lowmere.runtime.files import raise_open_file_limit
from lowmere.runtime.pki.authority import write_certificate
from lowmere.store.catalogue import Bootstrap
from lowmere.store.credentials import new_operator
from lowmere.store.etcd.process import find_etcd
from lowmere.store.etcd.status import Status

log = logging.getLogger(__name__)

SIGN_OFF_S = 60.0  # for nodes to send the last of their history
FARMS_PER_CORE = 30  # beyond which the timings stretch
FEWEST_FARMS_PER_PROCESS = 8
TICKS_AHEAD = 1  # of the clock: the first deal is followed at once by an early tick


@dataclass(frozen=True)
class SimulationOptions:
    """The options of any simulation. None leaves the choice to the fleet and the machine."""

    rounds: int | None = None
    replicas: int = 3
    rule: str = "default"
    seed: int = 0
    upload_window_s: float | None = None
    farms_per_process: int | None = None
    history: bool = True


@dataclass(frozen=True)
class RemoteOptions:
    """The further options of a simulation on separate machines."""

    listen_host: str
    port: int
    servers: tuple[Server, ...]
    farm_nodes: int  # how many share the farms
    timings: Timings
    pace: Pace


@dataclass(frozen=True)
class SimulationResult:
    """A finished run's figures, its replica faults, and a note of each wait that ran out."""

    summary: Summary
    injected: list[InjectedFault]
    notes: list[str]


class Simulation:
    """One run of a fleet on real replicas and farm controllers, with simulated time and batteries.

    Creating it checks the request and begins the run folder, or raises UserError. `run` starts the processes.
    """

    # Whether replicas keep outside copies. Off, so that a faults file that wipes disks leaves no other copy
    # of the store. Benchmarks turn it on, since deployed replicas wait for their copies.
    # See journal/decisions/a-light-load.md.
    keeps_outside_copies = False

    def __init__(
        self,
        fleet: Fleet,
        out: Path,
        options: SimulationOptions,
        faults: Faults = NO_FAULTS,
        remote: RemoteOptions | None = None,
    ) -> None:
        _check(fleet, options, faults, remote)
        self._fleet, self._options, self._faults, self._remote = fleet, options, faults, remote
        self.rounds = options.rounds or fleet.rounds
        site_ids, packing = fleet.site_ids, options.farms_per_process or _packing(len(fleet.site_ids))
        self.timings = remote.timings if remote else _timings(len(site_ids), options.upload_window_s)
        self.hosts: Sequence[Sequence[str]] = [
            site_ids[i : i + packing] for i in range(0, len(site_ids), packing)
        ]
        farm_nodes = remote.farm_nodes if remote else 1
        self._hosts_per_node = math.ceil(len(self.hosts) / farm_nodes)
        if self._hosts_per_node * (farm_nodes - 1) >= len(self.hosts):
            raise UserError(
                f"--farm-parts is {farm_nodes}, but with {len(self.hosts)} farm processes a part gets none"
            )
        manifest = {"rounds": self.rounds, "farms_per_process": packing, "timings": self.timings}
        manifest |= {
            "faults": faults,
            "hostile": faults.hostile(),
            "remote": remote,
            "sum_format": SUM_FORMAT,
        }
        self.folder = RunFolder(
            out.resolve(), fleet, self.rounds, msgspec.to_builtins(vars(options) | manifest)
        )
        (self.folder.path / LOGS).mkdir()
        self._nodes = self.folder.path / NODES
        self._keys = CoopKeys.create()
        self._run_id = secrets.randbits(32)
        operator, self._token = new_operator("simulation", "operator")
        settings = Settings(
            first_interval_of(fleet, 1) * INTERVAL_S,
            rule=options.rule,
            timings=self.timings,
            timezone=fleet.timezone,
            currency=fleet.currency,
        )
        feeders = tuple(map(with_noise_floor, fleet.feeders))
        self._bootstrap = Bootstrap(settings, feeders, (operator,), meters=meter_ids(fleet))
        self._noise_of = _live_noises(fleet, options.seed)
        self._runner: Runner | None = None
        if remote:
            self._keys.save(self._nodes / "keys")
            write_certificate(self._nodes / "replicas.crt", self._keys.replicas.certificate)
            urls = [each.api_url for each in remote.servers]
            write_operator(self.folder.path / OPERATOR, urls, self._token, f"{NODES}/replicas.crt")

    def run(self, on_round: Callable[[int], None] = lambda round: None) -> SimulationResult:
        """Run to the end. `on_round` is called with 0 once all farms are connected, then after each round.

        SIGTERM is taken as Ctrl-C: everything is stopped, and KeyboardInterrupt is raised.
        """
        raise_open_file_limit()
        if not self._remote:  # On a first run, every worker and relay would compile these for itself.
            warm_up_live_sum()
            warm_up_ledger()
        try:
            runner = uvloop.run(self._run(on_round))
        except asyncio.CancelledError:
            raise KeyboardInterrupt from None
        finally:
            shutil.rmtree(self._nodes, ignore_errors=True)
        result = SimulationResult(summarise(self.folder), runner.injector.history, runner.notes)
        injected = [fault._asdict() for fault in result.injected]
        self.folder.finish({"summary": vars(result.summary), "strikes": injected, "notes": result.notes})
        return result

    def for_host(self, index: int) -> control.Assign:
        """The farms of one host, as they stand now: on separate machines, a host may restart in mid-run."""
        now_s, hours = self._bootstrap.settings.epoch_s - STEP_S, None
        if self._runner and self._runner.has_started:
            hours = self._runner.hours_run
            now_s = first_interval_of(self._fleet, hours + 1) * INTERVAL_S
        farms = tuple(self._hosted_farm(site_id, hours) for site_id in self.hosts[index])
        history = HISTORY_FOLDER if self._remote else str(self.folder.path / HISTORY_FOLDER)
        return control.Assign(now_s, self._faults.seed, farms, history if self._options.history else None)

    def for_node(self, hello: control.NodeHello) -> control.StartNode | control.NodeRefusal:
        """The job of one node, with the keys that it needs to write its configs."""
        if not (remote := self._remote):
            return control.NodeRefusal("this run is on one machine; use `lowmere direct`")
        count = len(remote.servers) if hello.role == "replica" else remote.farm_nodes
        if not 0 <= hello.number < count:
            return control.NodeRefusal(
                f"the number is {hello.number}, but must be 0 to {count - 1} for {hello.role}"
            )
        is_new = not (self._runner and self._runner.has_started)
        job = (
            control.StartReplica(self._bootstrap, is_new)
            if hello.role == "replica"
            else self._farms_of(hello.number)
        )
        keys = {path.name: path.read_bytes() for path in (self._nodes / "keys").iterdir()}
        return control.StartNode(self._run_id, keys, remote.servers, job)

    async def _run(self, on_round: Callable[[int], None]) -> Runner:
        task, remote, history = asyncio.current_task(), self._remote, self.folder.path / HISTORY_FOLDER
        assert task
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
        pace, answer_s = (remote.pace, remote.pace.longest_s) if remote else (None, None)
        server = ControlServer(self, self._bootstrap.settings.epoch_s - STEP_S, history, answer_s)
        async with contextlib.AsyncExitStack() as stack:
            address = await self._listen(stack, server)
            if remote:
                cluster = await self._watch_cluster(stack, list(remote.servers))
            else:
                cluster = await self._start_processes(stack, server, address)
            runner = self._runner = Runner(self.folder, self._faults, self.timings, server, cluster, pace)
            # On separate machines owners go unrecorded, since their leases can't be timed by one wall clock.
            owners_folder = str(history) if self._options.history and not remote else None
            await stack.enter_async_context(runner.lockstep.connected(self._keys, owners_folder))
            await runner.run(self.rounds, self._options.history, on_round)
            runner.notes += [f"{name} did not sign off" for name in await server.end_nodes(SIGN_OFF_S)]
        return runner

    async def _listen(self, stack: contextlib.AsyncExitStack, server: ControlServer) -> str:
        host, port = (self._remote.listen_host, self._remote.port) if self._remote else (LOOPBACK, 0)
        try:
            listener = await asyncio.start_server(server.serve, host, port, backlog=4096)
        except OSError as error:
            raise UserError(f"can't listen on {host}:{port}: {error.strerror}") from None
        stack.callback(listener.close)
        return f"{host}:{listener.sockets[0].getsockname()[1]}"

    async def _start_processes(
        self, stack: contextlib.AsyncExitStack, server: ControlServer, address: str
    ) -> LocalCluster:
        logs, replicas = self.folder.path / LOGS, self._options.replicas
        workers = _workers(len(self._fleet.feeders), replicas)
        proxied = any(event.do in CUTTING for event in self._faults.replica_events)
        cluster = await stack.enter_async_context(
            running_cluster(
                self._nodes,
                logs,
                self._keys,
                self._bootstrap,
                address,
                replicas=replicas,
                workers=workers,
                proxied=proxied,
                keeps_copies=self.keeps_outside_copies,
            )
        )
        urls = [f"http://{each.host}:{each.api_port}" for each in cluster.servers]
        write_operator(self.folder.path / OPERATOR, urls, self._token, None)
        job = self._farms_of(0)
        # In a thread, since the replicas are starting, and need us meanwhile.
        await asyncio.to_thread(write_farms, self._nodes, self._keys, cluster.servers, job)
        farms = start_farm_hosts(address, job, logs)
        stack.callback(farms.kill)
        server.watches += [cluster.failure, farms.failure]
        return cluster

    async def _watch_cluster(self, stack: contextlib.AsyncExitStack, servers: list[Server]) -> LocalCluster:
        """Follow replicas that nodes run. Each is asked with a certificate of that replica's own name."""
        replicas = []
        for number, server in enumerate(servers):
            folder = self._nodes / server.name
            config = write_replica(folder, self._keys, self._bootstrap, server, servers, server.host)
            replicas.append(Replica(number, config, "", self.folder.path / LOGS))
            stack.push_async_callback(replicas[-1].client.close)
        cluster = _WatchedCluster(servers, replicas)
        await stack.enter_async_context(cluster.link)
        stack.callback(asyncio.create_task(cluster.watch()).cancel)
        return cluster

    def _farms_of(self, node: int) -> control.StartFarms:
        fleet, first = self._fleet, node * self._hosts_per_node
        end = min(first + self._hosts_per_node, len(self.hosts))
        farms = tuple(
            control.FarmEnrolment(fleet.row(each), feeder.feeder_id, fleet.site(each), noise_on(feeder))
            for site_ids in self.hosts[first:end]
            for each in site_ids
            for feeder in [fleet.feeder_of(each)]
        )
        return control.StartFarms(self._bootstrap.settings, self._options.seed, first, end, farms)

    def _hosted_farm(self, site_id: str, hours: int | None) -> control.HostedFarm:
        fleet, row, feeder = self._fleet, self._fleet.row(site_id), self._fleet.feeder_of(site_id)
        return control.HostedFarm(
            str(farm_folder(Path() if self._remote else self._nodes, row) / "farm.toml"),
            fleet.first_interval,
            fleet.demand_kw[row].tobytes(),
            fleet.solar_kw[row].tobytes(),
            battery_lag_s(feeder, self._faults),
            feeder.cap_kw,
            *self._noise_of[site_id],
            None
            if hours is None
            else (first_interval_of(fleet, hours + 1), self._stored_kwh(site_id, hours)),
            fleet.may_curtail(site_id),
            fleet.own_demand_tariff(site_id),
        )

    def _stored_kwh(self, site_id: str, hours: int) -> float:
        """A battery's charge after so many hours, from what has been filed. It starts half full."""
        battery, run = self._fleet.site(site_id).battery, self.folder
        stored_kwh, so_far = battery.kwh / 2, (self._fleet.row(site_id), slice(hours * INTERVALS_PER_HOUR))
        lost_per_cycled_kw = (1 / battery.efficiency - battery.efficiency) / INTERVALS_PER_HOUR
        for kw, cycled_kw in zip(run.battery_kw[so_far], run.cycled_kw[so_far], strict=True):
            if not math.isnan(kw):  # An hour that is being run without this farm is not yet filed as idle.
                stored_kwh = stored_after(battery, stored_kwh - cycled_kw * lost_per_cycled_kw, kw)
        return float(stored_kwh)


class _WatchedCluster(LocalCluster):
    """Replicas that we neither start nor give faults. Those that last said they were voting are sound."""

    def __init__(self, servers: list[Server], replicas: list[Replica]) -> None:
        super().__init__(servers, replicas)
        self._voters: dict[Replica, Status] = {}

    @property
    def sound(self) -> list[Replica]:
        return list(self._voters)

    async def voters(self) -> dict[Replica, Status]:
        return self._voters

    async def watch(self) -> None:
        while True:
            voters = await self.voters_among({replica: replica.member.me for replica in self.replicas})
            if voters.keys() != self._voters.keys():
                log.info("voting: %s", ", ".join(each.name for each in voters.values()) or "nobody")
            self._voters = voters
            await asyncio.sleep(LOOK_S)


def _check(fleet: Fleet, options: SimulationOptions, faults: Faults, remote: RemoteOptions | None) -> None:
    if options.replicas not in (1, 3, 5):
        option = "the count of --replica" if remote else "--replicas"
        raise UserError(f"{option} is {options.replicas}, but a cluster has 1, 3 or 5")
    check_request(fleet, options.rule, options.rounds)
    if options.upload_window_s is not None and not 0 < options.upload_window_s < math.inf:
        raise UserError(f"--upload-window is {options.upload_window_s}, but must be above 0 seconds")
    if remote and faults.replica_events:
        raise UserError("the faults file has replica events, but `lowmere direct` can't reach other machines")
    if not remote:
        find_etcd()


def _live_noises(fleet: Fleet, seed: int) -> dict[str, tuple[LiveNoise, int]]:
    """For each farm, its feeder's noise and its place in that."""
    first_tick, noises = first_interval_of(fleet, 1) * INTERVAL_S // STEP_S + TICKS_AHEAD, {}
    for feeder in fleet.feeders:
        sites = feeder.installed_sites
        noise = LiveNoise(seed, feeder.feeder_id, first_tick, len(sites), feeder.section_count)
        noises.update(
            {site.site_id: (noise, 0) for site in feeder.sites}
        )  # Those not installed never report.
        noises.update({site.site_id: (noise, place) for place, site in enumerate(sites)})
    return noises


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


def _packing(farms: int) -> int:
    """One process to a core, less one for the owner, since every step wakes every process."""
    return max(math.ceil(farms / max(_cores() - 1, 1)), FEWEST_FARMS_PER_PROCESS)


def _workers(feeders: int, replicas: int) -> int:
    return max(1, min(math.ceil(feeders / replicas), _cores() // (2 * replicas), MAX_WORKERS))
