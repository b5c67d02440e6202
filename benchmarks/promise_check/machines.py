"""Machines: each is a folder, a network namespace and one program. The run itself is their router."""

import asyncio
import contextlib
import itertools
import os
import re
import shutil
import signal
import subprocess
from collections.abc import Iterable, Iterator
from pathlib import Path

import psutil

API_PORT, RELAY_PORT = 7403, 7404
_subnets = itertools.count(1)


def become_the_router() -> None:
    """Call it in namespaces of the run's own, so that the host's network is untouched."""
    subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True)
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    _ip(["link set lo up"])


def _ip(lines: Iterable[str], *options: str) -> None:
    subprocess.run(["ip", *options, "-batch", "-"], input="\n".join(lines), text=True, check=True)


@contextlib.contextmanager
def dropping(senders: list["Machine"], receivers: list["Machine"], port: int = 0) -> Iterator[None]:
    """The router silently drops these packets, or only those that come from one port."""
    only = f"ipproto tcp sport {port}" if port else ""
    rules = [f"from {a.ip} to {b.ip} {only} blackhole" for a in senders for b in receivers if a is not b]
    _ip(f"rule add {rule}" for rule in rules)
    try:
        yield
    finally:
        _ip(f"rule del {rule}" for rule in rules)


class Machine:
    def __init__(self, name: str, parent: Path, program: list[str]) -> None:
        subnet = next(_subnets)
        self.name, self.ip, self.folder = name, f"10.88.{subnet}.2", parent / f"{name}-{subnet}"
        self._program, self._copy = program, parent / "copies" / self.folder.name
        self.process: subprocess.Popen | None = None
        space, router = self.folder.name, f"10.88.{subnet}.1"
        self._inside = ["nsenter", f"--net=/run/netns/{space}"]
        _ip([f"netns add {space}", f"link add to{subnet} type veth peer name wan netns {space}"])
        _ip([f"addr add {router}/24 dev to{subnet}", f"link set to{subnet} up"])
        own = ["link set lo up", f"addr add {self.ip}/24 dev wan", "link set wan up"]
        _ip([*own, f"route add default via {router}"], "-netns", space)

    def start(self) -> None:
        with self.folder.with_suffix(".log").open("a") as log:
            self.process = subprocess.Popen(
                self._inside + self._program, cwd=self.folder, stdout=log, stderr=log, start_new_session=True
            )

    def processes(self, role: str = "") -> list[psutil.Process]:
        """All that are alive, or a replica's supervisor, etcd, api, signer, worker or relay."""
        found = []
        for each in psutil.process_iter() if self.process else ():
            with contextlib.suppress(psutil.Error, OSError):
                if os.getsid(each.pid) == self.process.pid and role in ("", role and self._role(each)):
                    found += [each] * (each.status() != psutil.STATUS_ZOMBIE or each.num_threads() > 1)
        return found

    def _role(self, process: psutil.Process) -> str:
        if process.pid == self.process.pid:
            return "supervisor"
        name = process.name().removeprefix("lowmere-")
        if name in ("worker", "relay") or "spawn_main" not in " ".join(process.cmdline()):
            return name
        listeners = subprocess.check_output([*self._inside, "ss", "-Hltnp", f"sport = {API_PORT}"], text=True)
        return "api" if re.search(rf"pid={process.pid}\b", listeners) else "signer"

    @contextlib.contextmanager
    def frozen(self, role: str = "") -> Iterator[list[psutil.Process]]:
        send(signal.SIGSTOP, stopped := self.processes(role))
        try:
            yield stopped
        finally:
            send(signal.SIGCONT, stopped)

    async def kill(self) -> None:
        while left := self.processes():
            send(signal.SIGKILL, left)
            await asyncio.sleep(0.02)

    async def stop(self) -> int | None:
        """As systemd would. Returns its exit code, or None if it had not ended in 20 s."""
        self.process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            await asyncio.to_thread(self.process.wait, 20)
        return self.process.returncode

    async def copy_disk(self) -> None:
        with self.frozen():
            await asyncio.to_thread(_put, self.folder, self._copy)

    async def change_disk(self, disk: str) -> None:
        """Leave its data `kept`, `empty` or `old`, or put back an old `image` of its whole folder."""
        if disk == "empty":
            shutil.rmtree(self.folder / "data")
        elif disk != "kept":
            part = "data" if disk == "old" else ""
            await asyncio.to_thread(_put, self._copy / part, self.folder / part)


def send(number: int, processes: list[psutil.Process]) -> None:
    for each in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            each.send_signal(number)


def _put(source: Path, target: Path) -> None:
    shutil.rmtree(target, ignore_errors=True)
    target.parent.mkdir(exist_ok=True)
    subprocess.run(
        ["cp", "-a", "--sparse=always", source, target], check=True
    )  # etcd's logs are mostly holes.
