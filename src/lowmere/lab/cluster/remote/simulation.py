"""`lowmere direct`: the director of parts that were started elsewhere. It writes the one run folder."""

import asyncio
import contextlib
import math
import secrets
from dataclasses import dataclass
from pathlib import Path

import msgspec

from lowmere.clock import INTERVAL_S
from lowmere.errors import UserError
from lowmere.grid.site import INTERVALS_PER_HOUR, stored_after
from lowmere.lab.cluster import control_messages
from lowmere.lab.cluster.local import Replica
from lowmere.lab.cluster.lockstep import meter_ids
from lowmere.lab.cluster.remote import orders
from lowmere.lab.cluster.remote.office import NodeServer
from lowmere.lab.cluster.remote.runner import Pace, PacingRunner, WatchedCluster
from lowmere.lab.cluster.remote.stage import RemoteControlServer
from lowmere.lab.cluster.simulation import SimulationResult, packed, run_to_end
from lowmere.lab.fleet.faults import Faults
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.run.folder import LOGS, NODES, OPERATOR, RunFolder
from lowmere.lab.run.history import HISTORY_FOLDER
from lowmere.lab.run.scenario import check_request, first_interval_of
from lowmere.pki.authority import write_certificate
from lowmere.protocol.owner.round_config import with_noise_floor
from lowmere.protocol.settings import Settings, Timings
from lowmere.provision.folders import Server, write_replica
from lowmere.provision.keys import CoopKeys
from lowmere.provision.operator import write_operator
from lowmere.secagg.noise import noise_for
from lowmere.store.catalogue import Bootstrap
from lowmere.store.operators import new_operator

SIGN_OFF_S = 60.0


@dataclass(frozen=True)
class NodeLayout:
    listen_host: str
    port: int  # for parts; the next is for their workers and farm hosts
    servers: tuple[Server, ...]
    farm_parts: int
    farms_per_process: int


@dataclass(frozen=True)
class RemoteOptions:
    rounds: int
    rule: str
    seed: int
    history: bool
    timings: Timings
    pace: Pace


class RemoteSimulation:
    def __init__(
        self, fleet: Fleet, out: Path, layout: NodeLayout, plan: RemoteOptions, faults: Faults
    ) -> None:
        """Raises UserError if anything is amiss. Nothing has started yet."""
        check_request(fleet, plan.rule, plan.rounds)
        if len(layout.servers) not in (1, 3, 5):
            raise UserError(f"--replica is given {len(layout.servers)} times, but a cluster has 1, 3 or 5")
        if faults.replica_events:
            raise UserError(
                "the faults file has replica events, but this director can't reach other machines"
            )
        self._fleet, self._layout, self._plan, self._faults = fleet, layout, plan, faults
        self._hosts = packed(fleet, layout.farms_per_process)
        self._hosts_per_part = math.ceil(len(self._hosts) / layout.farm_parts)
        if self._hosts_per_part * (layout.farm_parts - 1) >= len(self._hosts):
            raise UserError(f"{len(self._hosts)} farm processes would leave one of the --farm-parts empty")
        epoch_s = first_interval_of(fleet, 1) * INTERVAL_S
        operator, token = new_operator("simulation", "operator")
        settings = Settings(epoch_s, rule=plan.rule, timings=plan.timings)
        feeders = tuple(map(with_noise_floor, fleet.feeders))
        self._founding = Bootstrap(settings, feeders, (operator,), meters=meter_ids(fleet))
        manifest = {**vars(plan), **vars(layout), "replicas": len(layout.servers)}
        manifest["hostile"] = faults.hostile()
        self.folder = self._run = RunFolder(out.resolve(), fleet, plan.rounds, msgspec.to_builtins(manifest))
        (self._run.path / LOGS).mkdir()
        self._keys, folder = CoopKeys.create(), self._run.path / NODES / "keys"
        self._keys.save(folder)
        trusted, urls = f"{NODES}/replicas.crt", [each.api_url for each in layout.servers]
        write_certificate(self._run.path / trusted, self._keys.replicas.certificate)
        write_operator(self._run.path / OPERATOR, urls, token, trusted)
        files = {path.name: path.read_bytes() for path in folder.iterdir()}
        self._coop = orders.Coop(secrets.token_hex(4), files, layout.servers, layout.port + 1)
        self._office = NodeServer(self._replica_orders, self._farms_orders, self._run.path / HISTORY_FOLDER)
        self._stage = RemoteControlServer(
            self._hosts, self._assignment, epoch_s - 1, answer_s=plan.pace.longest_s, on_lost=self._restart
        )
        self._director: PacingRunner | None = None  # once the cluster runs

    def run(self) -> SimulationResult:
        return run_to_end(self._run, self._direct())

    async def _direct(self) -> PacingRunner:
        plan = self._plan
        async with contextlib.AsyncExitStack() as stack:
            await self._listen(stack)
            cluster = await self._watch_cluster(stack)
            director = PacingRunner(
                self._run, self._faults, plan.timings, self._stage, cluster, pace=plan.pace
            )

            # Owners go unrecorded: their leases can't be timed against other machines' wall clocks.
            await stack.enter_async_context(director.lockstep.connected(self._keys, None))

            def on_round(round: int) -> None:
                self._director = director

            await director.run(plan.rounds, plan.history, on_round)
            director.notes += [f"{name} did not sign off" for name in await self._office.end(SIGN_OFF_S)]
        return director

    async def _listen(self, stack: contextlib.AsyncExitStack) -> None:
        host = self._layout.listen_host
        for port, serve in enumerate((self._office.serve, self._stage.serve), self._layout.port):
            try:
                stack.callback((await asyncio.start_server(serve, host, port, backlog=4096)).close)
            except OSError as error:
                raise UserError(f"can't listen on {host}:{port}: {error.strerror}") from None

    async def _watch_cluster(self, stack: contextlib.AsyncExitStack) -> WatchedCluster:
        """The director asks each replica with a certificate of that replica's name."""
        servers, replicas = list(self._layout.servers), []
        for number, server in enumerate(servers):
            folder = self._run.path / NODES / server.name
            config = write_replica(folder, self._keys, self._founding, server, servers, server.host)
            replicas.append(Replica(number, config, "", self._run.path / LOGS))
            stack.push_async_callback(replicas[-1].client.close)
        cluster = WatchedCluster(servers, replicas)
        await stack.enter_async_context(cluster.link)
        stack.callback(asyncio.create_task(cluster.watch()).cancel)
        return cluster

    def _replica_orders(self, number: int) -> orders.BeReplica | orders.NodeRefusal:
        if not 0 <= number < len(self._layout.servers):
            return orders.NodeRefusal(f"this run's replicas are 0 to {len(self._layout.servers) - 1}")
        return orders.BeReplica(self._coop, self._founding, is_new=self._director is None)

    def _farms_orders(
        self, number: int, shipped_bytes: dict[str, int]
    ) -> orders.BeFarms | orders.NodeRefusal:
        if not 0 <= number < self._layout.farm_parts:
            return orders.NodeRefusal(f"this run's farms parts are 0 to {self._layout.farm_parts - 1}")
        fleet, first = self._fleet, number * self._hosts_per_part
        hosts = range(first, min(first + self._hosts_per_part, len(self._hosts)))
        self._stage.forget(hosts)
        farms = tuple(
            orders.FarmEnrolment(
                fleet.row(site_id), feeder.feeder_id, fleet.site(site_id), noise_for(feeder.cap_kw)
            )
            for host in hosts
            for site_id in self._hosts[host]
            for feeder in [fleet.feeder_of(site_id)]
        )
        settings, seed = self._founding.settings, self._plan.seed
        return orders.BeFarms(self._coop, settings, seed, hosts.start, hosts.stop, farms, shipped_bytes)

    def _restart(self, host: int) -> None:
        self._office.hang_up_on_farms(host // self._hosts_per_part)

    def _assignment(self, host: int) -> control_messages.Assign:
        hours = self._director.hours_run if self._director else 0
        now_s = first_interval_of(self._fleet, hours + 1) * INTERVAL_S - (0 if self._director else 1)
        briefs = tuple(self._brief(site_id, hours) for site_id in self._hosts[host])
        return control_messages.Assign(
            now_s, self._faults.seed, briefs, HISTORY_FOLDER if self._plan.history else None
        )

    def _brief(self, site_id: str, hours: int) -> control_messages.Brief:
        fleet, row = self._fleet, self._fleet.row(site_id)
        battery = fleet.site(site_id).battery
        stored_kwh, so_far = battery.kwh / 2, (row, slice(hours * INTERVALS_PER_HOUR))
        lost_per_cycled_kw = (1 / battery.efficiency - battery.efficiency) / INTERVALS_PER_HOUR
        for kw, cycled_kw in zip(self._run.battery_kw[so_far], self._run.cycled_kw[so_far], strict=True):
            if not math.isnan(kw):  # An hour that is being run without this farm is not yet filed as idle.
                stored_kwh = stored_after(battery, stored_kwh - cycled_kw * lost_per_cycled_kw, kw)
        return control_messages.Brief(
            f"{orders.farm_folder(row)}/farm.toml",
            fleet.first_interval,
            fleet.demand_kw[row].tobytes(),
            fleet.solar_kw[row].tobytes(),
            fleet.feeder_of(site_id).metered,
            (first_interval_of(fleet, hours + 1), float(stored_kwh)),
        )
