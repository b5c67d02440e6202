"""Real replicas on the wall clock, with short rounds, and the commands that an operator would type."""

import contextlib
import json
import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from lowmere.grid.site import Battery, Feeder, Site
from lowmere.lab.cluster.ports import LOOPBACK, claim_ports
from lowmere.protocol.settings import Settings, Timings
from lowmere.provision.folders import Server, write_replica
from lowmere.provision.keys import CoopKeys
from lowmere.provision.operator import write_operator
from lowmere.store.catalogue import Bootstrap
from lowmere.store.operators import new_operator

LOWMERE = Path(sys.executable).parent / "lowmere"
SITES = tuple(Site(f"farm-{number}", 50, Battery(100, 50, 0.95, 0.03)) for number in range(9))
FEEDER = Feeder("feeder", 600, SITES)
QUICK = Timings(upload_window_s=1, grace_s=1, patience_s=1, beat_s=0.25)
METER_ID = "head"  # of each metered feeder


def eventually(condition: Callable[[], Any], within_s: float = 120) -> Any:
    deadline_s = time.monotonic() + within_s
    while not (found := condition()):
        assert time.monotonic() < deadline_s, "it never came about"
        time.sleep(0.1)
    return found


class Coop:
    def __init__(
        self, folder: Path, stack: contextlib.ExitStack, replicas: int, feeders, round_s: float, timings=QUICK
    ):
        self.folder, self.keys, self._stack = folder, CoopKeys.create(), stack
        self.servers = [
            Server(f"replica-{number}", LOOPBACK, stack.enter_context(claim_ports()), workers=1)
            for number in range(replicas)
        ]
        self.settings = Settings(time.time(), round_s=round_s, timings=timings)
        operator, self.token = new_operator("engineer", "operator")
        meters = {feeder.feeder_id: (METER_ID,) for feeder in feeders if feeder.metered}
        founding = Bootstrap(self.settings, tuple(feeders), (operator,), meters=meters)
        self.configs = [
            write_replica(folder / each.name, self.keys, founding, each, self.servers, LOOPBACK)
            for each in self.servers
        ]
        self.trusted = self.configs[0].with_name("replicas.crt")
        urls = [each.api_url for each in self.servers]
        self.operator = write_operator(folder / "operator.toml", urls, self.token, str(self.trusted))
        self.replicas = [self.start("replica", config) for config in self.configs]

    def start(self, *arguments: object) -> subprocess.Popen:
        """A program that runs until the test ends."""
        process = self._stack.enter_context(subprocess.Popen([LOWMERE, *map(str, arguments)]))
        self._stack.callback(process.terminate)
        return process

    def run(self, *arguments: object) -> subprocess.CompletedProcess:
        environment = os.environ | {"LOWMERE_OPERATOR": str(self.operator)}
        return subprocess.run(
            [LOWMERE, *map(str, arguments)], env=environment, cwd=self.folder, capture_output=True, text=True
        )

    def ask(self, *arguments: object) -> Any:
        """The JSON of a command that must succeed."""
        done = self.run(*arguments, "--json")
        assert done.returncode == 0, done.stderr
        return json.loads(done.stdout)


@contextlib.contextmanager
def running_coop(
    folder: Path, replicas: int = 1, feeders=(FEEDER,), round_s: float = 3, timings=QUICK
) -> Iterator[Coop]:
    with contextlib.ExitStack() as stack:
        coop = Coop(folder, stack, replicas, feeders, round_s, timings)
        eventually(lambda: coop.run("changes").returncode == 0)
        yield coop
