"""Machines that each have a network namespace. The run itself is their router, and can drop their packets."""

import contextlib
import itertools
import subprocess
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from benchmarks.driver.machines import Machine
from lowmere.provision.folders import DEFAULT_PORT

_subnets = itertools.count(1)


def become_the_router() -> None:
    """Call it in namespaces of the run's own, so that the host's network is untouched."""
    subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True)
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    _ip(["link set lo up"])


def networked(name: str, parent: Path, program: Sequence[object]) -> Machine:
    """A machine with a new address, and a folder that no earlier machine of this name had."""
    subnet = next(_subnets)
    space, router, host = f"{name}-{subnet}", f"10.88.{subnet}.1", f"10.88.{subnet}.2"
    _ip([f"netns add {space}", f"link add to{subnet} type veth peer name wan netns {space}"])
    _ip([f"addr add {router}/24 dev to{subnet}", f"link set to{subnet} up"])
    own = ["link set lo up", f"addr add {host}/24 dev wan", "link set wan up"]
    _ip([*own, f"route add default via {router}"], "-netns", space)
    return Machine(
        name, parent / space, ["nsenter", f"--net=/run/netns/{space}", *program], host, DEFAULT_PORT
    )


@contextlib.contextmanager
def dropping(senders: list[Machine], receivers: list[Machine], port: int = 0) -> Iterator[None]:
    """The router silently drops these packets, or only those that come from one port, by TCP or UDP."""
    kinds = [f"ipproto {protocol} sport {port}" for protocol in ("tcp", "udp")] if port else [""]
    pairs = [(a, b) for a in senders for b in receivers if a is not b]
    rules = [f"from {a.host} to {b.host} {kind} blackhole" for a, b in pairs for kind in kinds]
    _ip(f"rule add {rule}" for rule in rules)
    try:
        yield
    finally:
        _ip(f"rule del {rule}" for rule in rules)


def _ip(lines: Iterable[str], *options: str) -> None:
    subprocess.run(["ip", *options, "-batch", "-"], input="\n".join(lines), text=True, check=True)
