"""All that is replaced in the programs: their modules' clocks, entropy and sockets, and etcd."""

import contextlib
import gc
import os
import random
import secrets
import socket
import sys
import time
from collections.abc import Iterator
from types import ModuleType, SimpleNamespace
from unittest.mock import patch

from lowmere.farm.database import FarmDatabase
from lowmere.store.client import Client
from lowmere.store.etcd.status import SupervisorClient
from tests.schedules.whole.machines import PROCESS
from tests.schedules.whole.network import NetworkLoop
from tests.schedules.whole.store import Store


def _like(module: ModuleType, **replaced: object) -> SimpleNamespace:
    return SimpleNamespace(**vars(module) | replaced)


def _entropy() -> random.Random:
    return PROCESS.get().entropy


@contextlib.contextmanager
def simulated(loop: NetworkLoop, store: Store, start_s: float) -> Iterator[None]:
    """Within it, Lowmere's modules see the machine of the process that calls them. Others are untouched."""

    def wall_s() -> float:
        return start_s + loop.time() + PROCESS.get().machine.clock_error_s

    def uptime_s(clock_id: int = 0) -> float:
        return loop.time() + PROCESS.get().machine.uptime_ahead_s

    def write_and_date(database: FarmDatabase, *records: object, write=FarmDatabase.write) -> None:
        write(database, *records)
        os.utime(database.path, (wall_s(), wall_s()))

    async def accept_tls(accepted: object, tls: object, protocol: object) -> object:
        """OpenSSL can't read a socket that is only in memory."""
        return (await loop.connect_accepted_socket(lambda: protocol, accepted, ssl=tls))[0]

    stand_ins = {
        "time": (time, _like(time, time=wall_s, monotonic=uptime_s, clock_gettime=uptime_s)),
        "os": (os, _like(os, urandom=lambda count: _entropy().randbytes(count))),
        "gc": (gc, _like(gc, freeze=int, collect=int)),
        "socket": (socket, _like(socket, create_server=loop.listen)),
        "Client": (Client, store.client),
        "random": (
            random,
            SimpleNamespace(
                Random=lambda *seed: random.Random(*seed) if seed else _entropy(),
                SystemRandom=_entropy,
                sample=lambda *arguments: _entropy().sample(*arguments),
                uniform=lambda *arguments: _entropy().uniform(*arguments),
            ),
        ),
        "secrets": (
            secrets,
            _like(
                secrets,
                randbits=lambda count: _entropy().getrandbits(count),
                token_bytes=lambda count: _entropy().randbytes(count),
                token_hex=lambda count: _entropy().randbytes(count).hex(),
            ),
        ),
    }
    boot_id = SimpleNamespace(read_text=lambda: str(PROCESS.get().machine.boots))
    patches = [
        patch.object(module, name, stand_in)
        for module_name, module in list(sys.modules.items())
        if module_name.startswith("lowmere.") and module_name != Client.__module__
        for name, (real, stand_in) in stand_ins.items()
        if vars(module).get(name) is real
    ]
    patches += [
        patch("aiohappyeyeballs.start_connection", loop.dial),
        patch("lowmere.replica.link.admission.accept_tls", accept_tls),
        patch("lowmere.runtime.udp.client", loop.udp.client),
        patch("lowmere.runtime.udp_port.listen", loop.udp.listen),
        patch("lowmere.farm.usual_boot.BOOT_ID", boot_id),
        patch.object(FarmDatabase, "write", write_and_date),
        patch("lowmere.farm.pending.PendingFile._sync", lambda *_: None),  # The real power is never cut.
        patch.object(SupervisorClient, "survey", store.survey),
    ]
    with contextlib.ExitStack() as stack:
        for each in patches:
            stack.enter_context(each)
        yield
