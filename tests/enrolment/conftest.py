"""A co-op made by `lowmere init`, on real replicas, whose farms join by token."""

import asyncio
import contextlib
import json
import os
import subprocess
from pathlib import Path

import pytest

from lowmere.cli.remote import ask
from lowmere.client.connection import dialler
from lowmere.clock import WallClock
from lowmere.coordinator.config import read_replica_config
from lowmere.errors import UserError
from lowmere.farm.config import FarmConfig, read_farm_config
from lowmere.farm.joining import join
from lowmere.farm.round_client import RoundClient
from lowmere.lab.cluster.ports import LOOPBACK, claim_ports
from lowmere.protocol.messages import Hello, NewRoundInputs, Redirect, Rejected, Welcome
from tests.deployment.coop import LOWMERE, eventually

SITES = "site_id,feeder_id,share_kw,battery_kwh,battery_kw,efficiency,wear_per_kwh,import_kw\n"


class Founded:
    """Each test has a feeder of its own, of two farms, whose shares of 50 kW fill its cap."""

    def __init__(
        self, folder: Path, stack: contextlib.ExitStack, replicas: int, feeders: list[str], round_s: int = 2
    ) -> None:
        self.folder, self.operator, self._stack = folder, folder / "coop/operator.toml", stack
        (folder / "feeders.csv").write_text("feeder_id,cap_kw\n" + "".join(f"{f},100\n" for f in feeders))
        rows = (
            f"{feeder}-{number},{feeder},50,100,50,0.95,0.03,200\n" for feeder in feeders for number in (1, 2)
        )
        (folder / "sites.csv").write_text(SITES + "".join(rows))
        ports = [stack.enter_context(claim_ports()) for _ in range(replicas)]
        options = [f"--replica=r{number}={LOOPBACK}:{port}" for number, port in enumerate(ports)]
        self.configs = self.ask("init", "coop", *options, f"--round-s={round_s}", "--operator=engineer")[
            "replicas"
        ]
        self.replicas = {name: self.start("replica", config) for name, config in self.configs.items()}
        eventually(lambda: self.run("changes").returncode == 0)

    def start(self, *arguments: object) -> subprocess.Popen:
        process = self._stack.enter_context(
            subprocess.Popen([LOWMERE, *map(str, arguments)], cwd=self.folder)
        )
        self._stack.callback(process.terminate)
        return process

    def run(self, *arguments: object) -> subprocess.CompletedProcess:
        environment = os.environ | {"LOWMERE_OPERATOR": str(self.operator)}
        command = [LOWMERE, *map(str, arguments)]
        return subprocess.run(command, env=environment, cwd=self.folder, capture_output=True, text=True)

    def ask(self, *arguments: object):
        done = self.run(*arguments, "--json")
        assert done.returncode == 0, done.stderr
        return json.loads(done.stdout)

    def post(self, path: str, **body: object) -> str | None:
        """Why it was refused. It saves starting a process."""
        try:
            ask(self.operator, "POST", f"/api/v1/{path}", body, into=bytes)
        except UserError as error:
            return str(error)
        return None

    def farms(self, feeder_id: str) -> dict[str, dict]:
        listed = ask(self.operator, "GET", f"/api/v1/farms?feeder_id={feeder_id}", into=list)
        return {each["site_id"]: each for each in listed}

    def door_of(self, replica: str) -> str:
        return f"{LOOPBACK}:{read_replica_config(self.folder / self.configs[replica]).farm_port}"

    def token(self, site_id: str, *options: str) -> str:
        return self.ask("farms", "invite", site_id, *options)["token"]

    def join(self, site_id: str, folder: str = "") -> FarmConfig:
        join(self.token(site_id), self.folder / (folder or site_id))
        return read_farm_config(self.folder / (folder or site_id) / "farm.toml")

    @staticmethod
    async def greeting(farm: FarmConfig, first: object = None) -> object:
        """What the farm's owner answers."""
        dial, addresses = dialler(farm.tls.client()), []
        async with asyncio.timeout(120):
            while True:
                addresses = addresses or list(farm.replicas)
                with contextlib.suppress(OSError):
                    async with dial(addresses.pop()) as wire:
                        await wire.send(first or Hello(farm.identity().card, True, None, farm.site))
                        if isinstance(answer := await wire.receive(), NewRoundInputs):
                            answer = await wire.receive()
                        if not isinstance(answer, Redirect):
                            return answer
                        addresses += [answer.owner] if answer.owner else []
                await asyncio.sleep(0.1)

    async def admits(self, farm: FarmConfig) -> bool:
        while isinstance(answer := await self.greeting(farm), Rejected) and "next round" in answer.detail:
            await asyncio.sleep(0.2)
        return isinstance(answer, Welcome)

    @staticmethod
    @contextlib.asynccontextmanager
    async def running(farm: FarmConfig):
        controller = RoundClient(farm, WallClock())
        link = asyncio.create_task(controller.link.run())
        try:
            await Founded.until(lambda: not controller.machine.rebooted)
            yield controller
        finally:
            link.cancel()
            await asyncio.wait([link])

    @staticmethod
    async def until(condition) -> None:
        async with asyncio.timeout(120):
            while not condition():
                await asyncio.sleep(0.05)


@pytest.fixture(scope="module")
def coop(request, tmp_path_factory):
    with contextlib.ExitStack() as stack:
        yield Founded(tmp_path_factory.mktemp("coop"), stack, request.module.REPLICAS, request.module.FEEDERS)
