"""A machine is a folder, an address and one program, which can be started and made to fail."""

import asyncio
import contextlib
import shutil
import signal
import subprocess
from collections.abc import AsyncIterator, Iterator, Sequence
from pathlib import Path

import psutil

from lowmere.lab.cluster.processes import LOWMERE, ReplicaProcess
from lowmere.provision.folders import Server
from lowmere.replica.config import read_replica_config
from lowmere.store.client import Client

REPLICA = LOWMERE, "replica", "replica.toml"
STOP_S = 20  # as long as systemd waits


class Machine(ReplicaProcess):
    """Its program runs in its folder. A replica keeps the default outside copy, in a folder beside that."""

    def __init__(
        self,
        name: str,
        folder: Path,
        program: Sequence[object],
        host: str,
        port: int,
        logs: Path | None = None,
    ) -> None:
        self.name, self.folder, self.host, self.port = name, folder.absolute(), host, port
        log = (logs or folder.parent) / f"{folder.name}.log"
        super().__init__(self.folder / "data", Path("env"), f"--chdir={self.folder}", *program, log=log)
        self.env["XDG_STATE_HOME"] = str(self.folder.with_name("state"))
        self._image = self.folder.with_name("copies") / folder.name

    @classmethod
    def replica(cls, server: Server, config: Path, logs: Path | None = None) -> "Machine":
        """The replica whose folder has this config, not yet started."""
        return cls(server.name, config.parent, REPLICA, server.host, server.port, logs)

    @property
    def server(self) -> Server:
        """A replica's addresses."""
        return Server(self.name, self.host, self.port, 1)

    @property
    def config(self) -> Path:
        """A replica's config."""
        return self.folder / "replica.toml"

    @property
    def has_ended(self) -> bool:
        return not self.group or self.process.poll() is not None

    @contextlib.asynccontextmanager
    async def store(self, deadline_s: float | None = None) -> AsyncIterator[Client]:
        """A client of a replica's store."""
        member = read_replica_config(self.config).member
        client = Client(member.local_client_url, member.tls.client(), deadline_s)
        try:
            yield client
        finally:
            await client.close()

    def processes(self, role: str = "") -> list[psutil.Process]:
        """All that are alive, or a replica's supervisor, etcd, api, signer, worker or relay."""
        found = []
        for pid in self.group.pids() if self.group else ():
            with contextlib.suppress(psutil.Error, OSError):
                process = psutil.Process(pid)
                is_alive = process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
                found += [process] * (is_alive and role in ("", role and self.role_of(process)))
        return found

    def role_of(self, process: psutil.Process) -> str:
        """Raises psutil.Error if it has ended."""
        if process.pid == self.process.pid:
            return "supervisor"
        return process.name().removeprefix("lowmere-")

    @contextlib.contextmanager
    def frozen(self, role: str = "") -> Iterator[list[psutil.Process]]:
        send(signal.SIGSTOP, stopped := self.processes(role))
        try:
            yield stopped
        finally:
            send(signal.SIGCONT, stopped)

    @contextlib.contextmanager
    def slow_disk(self, delay_s: float) -> Iterator[None]:
        """Each sync by the processes that it has now takes so much longer. Other calls are slowed too."""
        tracer = subprocess.Popen(
            [*_delaying(delay_s), *(f"--attach={each.pid}" for each in self.processes())]
        )
        try:
            yield
            assert tracer.poll() is None, "strace could not slow the disk"
        finally:
            tracer.terminate()
            tracer.wait()

    @contextlib.contextmanager
    def starting_on_a_slow_disk(self, delay_s: float) -> Iterator[None]:
        """If it starts meanwhile, each sync takes so much longer until it ends, and no other call does."""
        folder, *program = sound = self._arguments
        self._arguments = folder, *_delaying(delay_s), "--daemonize=pgroup", "--seccomp-bpf", *program
        try:
            yield
        finally:
            self._arguments = sound

    def install(self, old: Path, new: Path) -> None:
        """From its next start, run the programs of another checkout."""
        self._arguments = tuple(str(each).replace(f"{old}/", f"{new}/") for each in self._arguments)

    async def power_off(self) -> None:
        """Kill all its processes at once. Clients go on while they end."""
        if group := self.group:
            group.signal(signal.SIGKILL)
            while self.group is group and self.processes():
                await asyncio.sleep(0.02)
            if self.group is group:
                self.kill()

    async def shut_down(self) -> int | None:
        """As systemd would. Returns its exit code, or None if it had not ended in time."""
        self.process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            await asyncio.to_thread(self.process.wait, STOP_S)
        return self.process.returncode

    async def take_image(self) -> None:
        """Keep a copy of its folder, as a crash would have left it."""
        with self.frozen():
            await asyncio.to_thread(_put, self.folder, self._image)

    async def change_disk(self, disk: str) -> None:
        """Leave its data `kept`, `empty` or `old`, or put back an old `image` of its whole folder."""
        if disk == "empty":
            self.wipe()
        elif disk != "kept":
            part = "data" if disk == "old" else ""
            await asyncio.to_thread(_put, self._image / part, self.folder / part)


def send(number: int, processes: list[psutil.Process]) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def _delaying(delay_s: float) -> list[str]:
    calls = "fsync,fdatasync"
    return [
        "strace",
        "-fqqo",
        "/dev/null",
        f"--trace={calls}",
        f"--inject={calls}:delay_enter={1e6 * delay_s:.0f}",
    ]


def _put(source: Path, target: Path) -> None:
    shutil.rmtree(target, ignore_errors=True)
    target.parent.mkdir(exist_ok=True)
    # etcd's logs are mostly holes.
    subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)
