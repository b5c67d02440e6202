"""The replicas of a simulation: their processes, disks and links, and what the store says."""

import asyncio
import contextlib
import shutil
import signal
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from pathlib import Path
from typing import Literal, TypeVar

from msgspec.structs import replace

from lowmere.config import read_config, write_config
from lowmere.coordinator.config import ApiConfig, ReplicaConfig, read_replica_config
from lowmere.etcd.config import Peer
from lowmere.etcd.status import Status, SupervisorClient
from lowmere.lab.cluster.partition_proxy import PartitionProxy
from lowmere.lab.cluster.ports import BLOCK, LOOPBACK, claim_ports
from lowmere.lab.cluster.processes import ProcessGroup
from lowmere.lab.fleet.faults import STOPPING, ReplicaAction
from lowmere.provision.folders import Server, write_replica
from lowmere.provision.keys import CoopKeys
from lowmere.store.catalogue import Bootstrap
from lowmere.store.client import Client, StoreUnavailable

T = TypeVar("T")
ReplicaPart = Literal["supervisor", "store", "worker"]

MAX_WORKERS = 8
_BEHIND_PROXY = BLOCK - 4  # The store's three ports move to the end of the replica's block.
_COMMAND_WORDS: dict[ReplicaPart, str] = {
    "supervisor": "lowmere.lab.cluster.replica_host",
    "store": "--tls-min-version=TLS1.3",
    "worker": "--multiprocessing-fork",
}


class Replica:
    def __init__(self, number: int, config: Path, director: str, logs: Path) -> None:
        self.number, self.member = number, read_replica_config(config).member
        self.faults: frozenset[ReplicaAction] = frozenset()
        self.group: ProcessGroup | None = None
        self._arguments, self._logs = (director, number, config), logs
        self._disk = Path(self.member.data_dir)
        # The director goes past any proxy.
        supervisor_url = f"https://{LOOPBACK}:{self.member.supervisor_port}"
        self.peer: Peer = replace(self.member.me, supervisor_url=supervisor_url)
        self.client = Client(self.member.local_client_url, self.member.tls.client())

    def suffer(self, faults: Collection[ReplicaAction]) -> None:
        """From now on, these faults and no others."""
        self.faults = frozenset(faults)
        if self.faults & STOPPING:
            self.stop()
            return
        self.group = self.group or ProcessGroup(
            "lowmere.lab.cluster.replica_host", *self._arguments, log=self._logs / f"{self.member.name}.log"
        )
        self.group.signal(signal.SIGSTOP if "pause" in self.faults else signal.SIGCONT)

    def kill_only(self, part: ReplicaPart) -> None:
        """The replica must start its store member or its workers again by itself."""
        if not self.group:
            return
        self.group.kill_those_with(_COMMAND_WORDS[part])
        if part == "supervisor":  # which a service manager would start again
            self.stop()
            self.suffer(self.faults)

    def stop(self) -> None:
        if self.group:
            self.group.kill()
            self.group = None
            with contextlib.suppress(FileNotFoundError):  # Moved out, so that it survives a wipe.
                with (self._logs / f"{self.member.name}-etcd.log").open("ab") as log:
                    log.write((self._disk / "etcd.log").read_bytes())
                (self._disk / "etcd.log").unlink()

    async def copy_disk(self, label: int) -> None:
        """With the replica paused, so that the copy is what a crash would have left."""
        if self.group:
            self.group.signal(signal.SIGSTOP)
        with contextlib.suppress(FileNotFoundError):
            ignore = shutil.ignore_patterns("etcd.log*", "*.tmp")
            await asyncio.to_thread(shutil.copytree, self._disk, self._copy(label), ignore=ignore)
        self.suffer(self.faults)

    def wipe(self) -> None:
        shutil.rmtree(self._disk, ignore_errors=True)

    def roll_back(self, label: int) -> None:
        self.wipe()
        if self._copy(label).exists():
            shutil.copytree(self._copy(label), self._disk)

    def forget_copy(self, label: int) -> None:
        shutil.rmtree(self._copy(label), ignore_errors=True)

    def _copy(self, label: int) -> Path:
        return self._disk.with_name(f"copy-{label}")


class LocalCluster:
    def __init__(self, servers: list[Server], replicas: list[Replica]) -> None:
        self.servers, self.replicas = servers, replicas
        self.switchboard = PartitionProxy(self._pids_of)
        self.link = SupervisorClient.of(replicas[0].member, deadline_s=2.0)

    @property
    def sound(self) -> list[Replica]:
        """Those that no fault is holding."""
        return [replica for replica in self.replicas if not replica.faults]

    @property
    def has_majority(self) -> bool:
        return 2 * len(self.sound) > len(self.replicas)

    async def voters(self) -> dict[Replica, Status]:
        """The sound replicas that have a quorum."""
        sound = self.sound
        found = await self.link.survey(
            [replica.peer for replica in sound], self.replicas[0].member.cluster_id
        )
        statuses = {replica: found.get(replica.member.name) for replica in sound}
        return {replica: each for replica, each in statuses.items() if each and each.state == "voting"}

    async def ask(self, request: Callable[[Client], Awaitable[T]]) -> T:
        """Through the first sound replica that answers. Raises StoreUnavailable if none does."""
        for replica in self.sound:
            with contextlib.suppress(StoreUnavailable):
                return await request(replica.client)
        raise StoreUnavailable("no replica has a quorum")

    def failure(self) -> str | None:
        return next(filter(None, (each.group.failure() for each in self.replicas if each.group)), None)

    def _pids_of(self, replica: int) -> list[int]:
        group = self.replicas[replica].group
        return group.pids() if group else []


@contextlib.asynccontextmanager
async def running_cluster(
    folder: Path,
    logs: Path,
    keys: CoopKeys,
    founding: Bootstrap,
    director: str,
    *,
    replicas: int,
    workers: int,
    proxied: bool,
) -> AsyncIterator[LocalCluster]:
    async with contextlib.AsyncExitStack() as stack:
        ports = [stack.enter_context(claim_ports()) for _ in range(replicas)]
        servers = [Server(f"replica-{number}", LOOPBACK, port, workers) for number, port in enumerate(ports)]
        members = []
        for number, server in enumerate(servers):
            config = write_replica(folder / server.name, keys, founding, server, servers, LOOPBACK)
            _serve_plain_http(config, server)
            if proxied:
                _move_behind_proxy(config, server)
            members.append(Replica(number, config, director, logs))
            stack.push_async_callback(members[-1].client.close)
        cluster = LocalCluster(servers, members)
        await stack.enter_async_context(cluster.link)
        stack.callback(cluster.switchboard.close)
        for replica, server in zip(members, servers, strict=True):
            for port in range(server.port, server.api_port) if proxied else ():
                await cluster.switchboard.forward(replica.number, port, port + _BEHIND_PROXY)
            stack.callback(replica.stop)
            replica.suffer(())
        yield cluster


def _serve_plain_http(path: Path, server: Server) -> None:
    """No browser would trust a certificate that was made for one run."""
    write_config(path, replace(read_config(path, ReplicaConfig), api=ApiConfig(LOOPBACK, server.api_port)))


def _move_behind_proxy(path: Path, server: Server) -> None:
    config, port = read_config(path, ReplicaConfig), server.port + _BEHIND_PROXY
    member = replace(
        config.member, listen_peer_port=port, listen_client_port=port + 1, listen_supervisor_port=port + 2
    )
    write_config(path, replace(config, member=member))
