"""Real replicas of the store, each a supervisor and its etcd in one process group, and a writing load."""

import asyncio
import contextlib
import itertools
import os
import random
import signal
import socket
import sys
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from typing import TypeVar

import msgspec
import psutil
from msgspec.structs import replace

from lowmere.lab.cluster.processes import ReplicaProcess
from lowmere.runtime.pki.authority import Authority, write_certificate
from lowmere.runtime.pki.tls import TlsFiles
from lowmere.store.client import Client, Get, Item, Put, RevisionIs, StoreUnavailable, under
from lowmere.store.etcd.config import MemberConfig, Peer
from lowmere.store.etcd.member_list import MemberList
from lowmere.store.etcd.membership import Admin, Membership, RaftProgress
from lowmere.store.etcd.recovery import mark_new_cluster
from lowmere.store.etcd.status import Status, SupervisorClient

PATIENCE_S = 60
SPARES = 5  # addresses for replicas that come later
# A background job ignores SIGINT, and so would its children.
HEED_SIGINT = "import signal; signal.signal(signal.SIGINT, signal.default_int_handler)\n"
SUPERVISE = """
import asyncio, logging, pathlib, sys, msgspec
from lowmere.store.etcd.config import MemberConfig
from lowmere.store.etcd.supervisor import Supervisor
logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
asyncio.run(Supervisor(msgspec.json.decode(pathlib.Path(sys.argv[1]).read_bytes(), type=MemberConfig)).run())
"""

T = TypeVar("T")


async def answered(request: Callable[[], Awaitable[T]]) -> T:
    """The answer to a request that may be repeated. On a busy machine any one try can time out."""
    async with asyncio.timeout(PATIENCE_S):
        while True:
            try:
                return await request()
            except StoreUnavailable:
                await asyncio.sleep(0.02)


def free_urls(host: str, count: int) -> list[str]:
    with contextlib.ExitStack() as stack:
        sockets = [stack.enter_context(socket.create_server((host, 0))) for _ in range(count)]
        return [f"https://{host}:{each.getsockname()[1]}" for each in sockets]


class Cluster:
    def __init__(self, root: Path, size: int, **settings: int) -> None:
        # A loopback address of its own, so that nothing else takes the port of a replica that is down.
        host = "127." + ".".join(str(random.SystemRandom().randrange(2, 255)) for _ in range(3))
        authority = Authority.create("replicas")
        write_certificate(root / "ca.crt", authority.certificate)
        authority.issue("replica", root / "replica", [host])
        self.tls = TlsFiles(str(root / "replica.crt"), str(root / "replica.key"), str(root / "ca.crt"))
        urls = free_urls(host, 3 * (size + SPARES))
        self._spare_urls = urls[3 * size :]
        self.peers = tuple(Peer(f"r{i}", *urls[3 * i : 3 * i + 3]) for i in range(size))
        self.configs = [
            MemberConfig(peer.name, "test", str(root / peer.name), self.peers, self.tls, host, **settings)
            for peer in self.peers
        ]
        self.configs = [
            replace(each, member_list_file=f"{each.data_dir}.member list") for each in self.configs
        ]
        self.root, self.all = root, range(size)
        self.replicas = [self._process(i) for i in self.all]
        self.clients = [Client(peer.client_url, self.tls.client(), reads_alone=True) for peer in self.peers]
        self.admins = [Admin(client, MemberList(0, self.peers)) for client in self.clients]
        self.link = SupervisorClient(self.tls, 1.0)
        self.confirmed: dict[str, bytes] = {}
        self._keys = itertools.count()
        self.writers: list[asyncio.Task[None]] = []

    def prepare(self, name: str = "") -> int:
        """One more machine, not started: a new replica, or the replacement of the one named."""
        i = len(self.peers)
        peer = Peer(name or f"r{i}", *(self._spare_urls.pop() for _ in range(3)))
        folder = str(self.root / f"r{i}")
        peers = tuple({each.name: each for each in (*self.peers, peer)}.values())
        config = replace(self.configs[0], name=peer.name, peers=peers, is_founder=False)
        self.configs.append(replace(config, data_dir=folder, member_list_file=f"{folder}.member list"))
        self.replicas.append(self._process(i))
        self.peers, self.all = (*self.peers, peer), range(i + 1)
        self.clients.append(Client(peer.client_url, self.tls.client(), reads_alone=True))
        self.admins.append(Admin(self.clients[i], MemberList(0, self.peers)))
        self.writers.append(asyncio.create_task(self.load(i)))
        return i

    def _process(self, i: int) -> ReplicaProcess:
        command = Path(sys.executable), "-c", HEED_SIGINT + SUPERVISE, self.root / f"r{i}.json"
        return ReplicaProcess(Path(self.configs[i].data_dir), *command, log=self.root / f"r{i}.log")

    def start(self, *replicas: int) -> None:
        for i in replicas:
            (self.root / f"r{i}.json").write_bytes(msgspec.json.encode(self.configs[i]))
            self.replicas[i].start()

    def signal(self, number: signal.Signals, *replicas: int) -> None:
        for i in replicas:
            self.replicas[i].group.signal(number)

    async def pause(self, i: int) -> None:
        """Returns once every thread of the replica has stopped. SIGSTOP alone returns before that."""
        self.signal(signal.SIGSTOP, i)
        supervisor = psutil.Process(self.replicas[i].process.pid)
        async with asyncio.timeout(PATIENCE_S):
            while any(
                psutil.Process(thread.id).status() != psutil.STATUS_STOPPED
                for process in (supervisor, *supervisor.children(recursive=True))
                for thread in process.threads()
            ):
                await asyncio.sleep(0.01)

    def resume_etcd(self, i: int) -> None:
        """After a pause. Its supervisor stays frozen."""
        for etcd in psutil.Process(self.replicas[i].process.pid).children():
            etcd.resume()

    def kill(self, *replicas: int) -> None:
        self.signal(signal.SIGKILL, *replicas)
        for i in replicas:
            self.replicas[i].kill()

    def copy_disk(self, i: int) -> int:
        """The label of a new copy of the disk, as a crash would leave it."""
        self.replicas[i].pause()
        self.replicas[i].copy_disk(label := next(self._keys))
        self.replicas[i].pause(False)
        return label

    def swap_disk(self, i: int, copy: int | None) -> None:
        """Give the replica a copy from `copy_disk`, or with None an empty disk."""
        if copy is None:
            self.replicas[i].wipe()
        else:
            self.replicas[i].roll_back(copy)

    async def until(self, wanted: Callable[[Status], object], *replicas: int) -> list[Status]:
        found: dict[str, Status] = {}
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(PATIENCE_S):
                while True:
                    found = await self.link.survey([self.peers[i] for i in replicas], "test")
                    if len(found) == len(replicas) and all(map(wanted, found.values())):
                        return [found[self.peers[i].name] for i in replicas]
                    await asyncio.sleep(0.02)
        raise AssertionError(f"replicas {replicas} are stuck: {found}")

    async def voting(self, *replicas: int) -> list[Status]:
        return await self.until(lambda status: status.state == "voting", *(replicas or self.all))

    async def membership(self, i: int) -> Membership:
        return await answered(self.admins[i].membership)

    async def progress(self, i: int) -> RaftProgress:
        return await answered(self.admins[i].progress)

    async def read(self, i: int, span: Get) -> list[Item]:
        return (await answered(lambda: self.clients[i].txn((), [span], deadline_s=PATIENCE_S))).items[0]

    async def try_write(self, i: int) -> bool:
        key = f"/test/{next(self._keys):08}"
        value = os.urandom(40)
        try:
            assert (await self.clients[i].txn([RevisionIs(key, 0)], [Put(key, value)])).succeeded
        except StoreUnavailable:
            return False
        self.confirmed[key] = value
        return True

    async def write(self, i: int, count: int = 5) -> None:
        for _ in range(count):
            async with asyncio.timeout(PATIENCE_S):
                while not await self.try_write(i):
                    await asyncio.sleep(0.02)

    async def load(self, i: int) -> None:
        while True:
            await asyncio.sleep(0.01 if await self.try_write(i) else 0.05)

    async def check(self, *replicas: int) -> None:
        """Each replica votes, takes writes, and holds every write that was ever confirmed."""
        await self.voting(*replicas)
        for i in replicas or self.all:
            await self.write(i, 1)
            confirmed = dict(self.confirmed)
            held = {item.key: item.value for item in await self.read(i, under("/test/"))}
            assert [key for key, value in confirmed.items() if held.get(key) != value] == []


@contextlib.asynccontextmanager
async def new_cluster(root: Path, size: int, **settings: int) -> AsyncIterator[Cluster]:
    """Marked as new but not started, with a writer trying every replica all the time."""
    cluster = Cluster(root, size, **settings)
    for config in cluster.configs:
        mark_new_cluster(config)
    writers = cluster.writers
    writers += [asyncio.create_task(cluster.load(i)) for i in cluster.all]
    try:
        async with cluster.link:
            yield cluster
        assert not [writer.exception() for writer in writers if writer.done()]
    finally:
        for writer in writers:
            writer.cancel()
        await asyncio.gather(*writers, return_exceptions=True)
        for replica in cluster.replicas:
            replica.kill()
        for client in cluster.clients:
            await client.close()


@contextlib.asynccontextmanager
async def started_cluster(root: Path, size: int, **settings: int) -> AsyncIterator[Cluster]:
    """A `new_cluster` whose replicas have all started, vote, and hold every confirmed write."""
    async with new_cluster(root, size, **settings) as cluster:
        cluster.start(*cluster.all)
        await cluster.check()
        yield cluster
