"""A cluster on this machine: its replicas' folders, processes and links, and what its store says."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterator, Sequence
from pathlib import Path
from typing import Literal, TypeVar

from msgspec.structs import replace

from lowmere.lab.cluster.partition_proxy import LINKS_PROXY_HOST, PartitionProxy
from lowmere.lab.cluster.ports import BLOCK, LOOPBACK, claim_ports
from lowmere.lab.cluster.processes import ReplicaProcess
from lowmere.lab.fleet.faults import STOPPING, ReplicaAction
from lowmere.provision.folders import Server, write_replica
from lowmere.provision.keys import CoopKeys
from lowmere.replica.config import ApiConfig, ReplicaConfig, read_replica_config
from lowmere.runtime.config import read_config, write_config
from lowmere.store.catalogue import Bootstrap
from lowmere.store.client import Client, StoreUnavailable
from lowmere.store.etcd.config import Peer
from lowmere.store.etcd.status import Status, SupervisorClient

T = TypeVar("T")
ReplicaPart = Literal["supervisor", "store", "worker"]

MAX_WORKERS = 8
_BEHIND_PROXY = BLOCK - 4  # The store's three ports move to the end of the replica's block.
_COMMAND_WORDS: dict[ReplicaPart, str] = {
    "supervisor": "lowmere.lab.cluster.replica_host",
    "store": "--tls-min-version=TLS1.3",
    "worker": "--multiprocessing-fork",
}


class Replica(ReplicaProcess):
    """A simulation's replica, on the clock of the runner at `address`, and a client of its store."""

    def __init__(
        self, number: int, config: Path, address: str, logs: Path, *, keeps_copy: bool = False
    ) -> None:
        """With `keeps_copy`, it keeps the default outside copy, in a folder beside its own."""
        self.number, self.member = number, read_replica_config(config).member
        command = _COMMAND_WORDS["supervisor"], address, number, config, "copy" * keeps_copy
        super().__init__(Path(self.member.data_dir), *command, log=logs / f"{self.member.name}.log")
        self.env["XDG_STATE_HOME"] = str(config.parent.with_name("state"))
        self._etcd_log = logs / f"{self.member.name}-etcd.log"
        self.faults: frozenset[ReplicaAction] = frozenset()
        # The runner goes past any proxy.
        supervisor_url = f"https://{LOOPBACK}:{self.member.supervisor_port}"
        self.peer: Peer = replace(self.member.me, supervisor_url=supervisor_url)
        self.client = Client(self.member.local_client_url, self.member.tls.client(), reads_alone=True)

    def suffer(self, faults: Collection[ReplicaAction]) -> None:
        """Kill, start, pause or resume the replica, so that it is under these faults and no others."""
        self.faults = frozenset(faults)
        if self.faults & STOPPING:
            self.kill()
        elif not self.group:
            self.start()
        self.pause("pause" in self.faults)

    def kill_only(self, part: ReplicaPart) -> None:
        """Kill one part. The replica must start its store member or its workers again by itself."""
        if not self.group:
            return
        self.group.kill_those_with(_COMMAND_WORDS[part])
        if part == "supervisor":  # which a service manager would start again
            self.kill()
            self.suffer(self.faults)

    def kill(self) -> None:
        """Kill the replica, and move etcd's log off its disk, so that the log survives a wipe."""
        if self.group:
            super().kill()
            with contextlib.suppress(FileNotFoundError), self._etcd_log.open("ab") as log:
                log.write((self.disk / "etcd.log").read_bytes())
                (self.disk / "etcd.log").unlink()

    async def copy_disk_paused(self, label: int) -> None:
        """Copy its disk with the replica paused, so that the copy is what a crash would have left."""
        self.pause()
        await asyncio.to_thread(self.copy_disk, label, "etcd.log*", "*.tmp")
        self.suffer(self.faults)


class LocalCluster:
    """A simulation's replicas, and the proxy that can cut the links between them."""

    def __init__(self, servers: list[Server], replicas: list[Replica]) -> None:
        self.servers, self.replicas = servers, replicas
        self.proxy = PartitionProxy(self._pids_of)
        self.link = SupervisorClient.of(replicas[0].member, deadline_s=2.0)

    @property
    def sound(self) -> list[Replica]:
        """The replicas that are under no fault."""
        return [replica for replica in self.replicas if not replica.faults]

    @property
    def has_majority(self) -> bool:
        """Whether more than half of the replicas are under no fault."""
        return 2 * len(self.sound) > len(self.replicas)

    def faulty_relays(self) -> tuple[str, ...]:
        """The addresses of the relays whose replicas are under a fault."""
        faulty = (
            server for server, replica in zip(self.servers, self.replicas, strict=True) if replica.faults
        )
        return tuple(f"{each.host}:{each.farm_port + n}" for each in faulty for n in range(each.workers))

    async def voters(self) -> dict[Replica, Status]:
        """The sound replicas that have a quorum."""
        return await self.voters_among({replica: replica.peer for replica in self.sound})

    async def voters_among(self, peers: dict[Replica, Peer]) -> dict[Replica, Status]:
        """Those of these replicas that have a quorum, each asked at the address given."""
        found = await self.link.survey(list(peers.values()), self.replicas[0].member.cluster_id)
        statuses = {replica: found.get(replica.member.name) for replica in peers}
        return {replica: each for replica, each in statuses.items() if each and each.state == "voting"}

    async def ask(self, request: Callable[[Client], Awaitable[T]]) -> T:
        """The answer of the first sound replica that gives one. Raises StoreUnavailable if none does."""
        for replica in self.sound:
            with contextlib.suppress(StoreUnavailable):
                return await request(replica.client)
        raise StoreUnavailable("no replica has a quorum")

    def failure(self) -> str | None:
        """What to tell the user, if a replica has ended by itself."""
        return next(filter(None, (each.group.failure() for each in self.replicas if each.group)), None)

    def _pids_of(self, replica: int) -> list[int]:
        group = self.replicas[replica].group
        return group.pids() if group else []


@contextlib.contextmanager
def cluster_folders(
    folder: Path, keys: CoopKeys, bootstrap: Bootstrap, names: Sequence[str], workers: int = 1
) -> Iterator[dict[Server, Path]]:
    """Write a new cluster's folders, and yield each replica's config. Its ports are ours meanwhile."""
    with contextlib.ExitStack() as stack:
        servers = [Server(name, LOOPBACK, stack.enter_context(claim_ports()), workers) for name in names]
        yield {
            each: write_replica(folder / each.name, keys, bootstrap, each, servers, LOOPBACK)
            for each in servers
        }


@contextlib.asynccontextmanager
async def running_cluster(
    folder: Path,
    logs: Path,
    keys: CoopKeys,
    bootstrap: Bootstrap,
    address: str,
    *,
    replicas: int,
    workers: int,
    proxied: bool,
    keeps_copies: bool = False,
) -> AsyncIterator[LocalCluster]:
    """Run a simulation's replicas under the runner at `address`. Only a `proxied` cluster can be cut."""
    async with contextlib.AsyncExitStack() as stack:
        names = [f"replica-{number}" for number in range(replicas)]
        configs = stack.enter_context(cluster_folders(folder, keys, bootstrap, names, workers))
        servers, members = list(configs), []
        for number, (server, config) in enumerate(configs.items()):
            _adapt_config(config, server, proxied)
            members.append(Replica(number, config, address, logs, keeps_copy=keeps_copies))
            stack.push_async_callback(members[-1].client.close)
        cluster = LocalCluster(servers, members)
        await stack.enter_async_context(cluster.link)
        stack.callback(cluster.proxy.close)
        for replica, server in zip(members, servers, strict=True):
            for port in range(server.port, server.api_port) if proxied else ():
                await cluster.proxy.forward(replica.number, port, port + _BEHIND_PROXY)
            for port in range(server.farm_port, server.last_port + 1) if proxied else ():
                await cluster.proxy.forward(replica.number, port, port, LINKS_PROXY_HOST)
            stack.callback(replica.kill)
            replica.suffer(())
        yield cluster


def _adapt_config(path: Path, server: Server, proxied: bool) -> None:
    """Serve the API as plain HTTP, since no browser would trust one run's certificate, and make room for
    the proxy on the store's ports."""
    config, port = read_config(path, ReplicaConfig), server.port + _BEHIND_PROXY
    moved = replace(
        config.member, listen_peer_port=port, listen_client_port=port + 1, listen_supervisor_port=port + 2
    )
    api = ApiConfig(LOOPBACK, server.api_port)
    write_config(path, replace(config, api=api, member=moved if proxied else config.member))
