"""A co-op made by `lowmere init`, on real replicas, whose farms join by token."""

import asyncio
import contextlib
from pathlib import Path

import pytest

from lowmere.client.connection import dialler
from lowmere.core.protocol.messages import Hello, NewRoundInputs, OwnerChanged, Rejected, TryAnother, Welcome
from lowmere.errors import UserError
from lowmere.farm.config import FarmConfig, read_farm_config
from lowmere.farm.joining import join
from lowmere.farm.round_client import RoundClient
from lowmere.lab.cluster.ports import LOOPBACK, claim_ports
from lowmere.operator.connection import ask
from lowmere.replica.config import read_replica_config
from lowmere.runtime.clock import WallClock
from tests.deployment.coop import CommandLine, until
from tests.deployment.farms import connected, with_flat_history

SITES = "site_id,feeder_id,share_kw,battery_kwh,battery_kw,efficiency,wear_per_kwh,import_kw\n"


class InitialisedCoop(CommandLine):
    """A running co-op, made from the `feeders.csv` and `sites.csv` in `folder` with these `options`."""

    def __init__(self, folder, stack, names, *options: str, log: Path | None = None) -> None:
        super().__init__(folder, stack, folder / "coop/operator.toml", log)
        places = [f"--replica={name}={LOOPBACK}:{stack.enter_context(claim_ports())}" for name in names]
        written = self.ask("init", "coop", *places, *options)["replicas"]
        self.configs = {name: folder / path for name, path in written.items()}
        self.replicas = {name: self.new_replica(config) for name, config in self.configs.items()}
        for replica in self.replicas.values():
            replica.start()
        self.await_quorum()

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

    def farm_address(self, replica: str) -> str:
        return f"{LOOPBACK}:{read_replica_config(self.configs[replica]).farm_port}"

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
                        await wire.send(first or Hello(farm.identity().card, True, farm.site))
                        if isinstance(answer := await wire.receive(), NewRoundInputs):
                            answer = await wire.receive()
                        if not isinstance(answer, TryAnother | OwnerChanged):
                            return answer
                await asyncio.sleep(0.1)

    async def admits(self, farm: FarmConfig) -> bool:
        while isinstance(answer := await self.greeting(farm), Rejected) and "next round" in answer.detail:
            await asyncio.sleep(0.2)
        return isinstance(answer, Welcome)

    @staticmethod
    @contextlib.asynccontextmanager
    async def running(farm: FarmConfig):
        async with connected(controller := with_flat_history(RoundClient(farm, WallClock()))):
            await until(lambda: not controller.machine.trust.rebooted)
            yield controller


def coop_of_pairs(
    folder, stack, replicas: int, feeders: list[str], round_s: int = 2, log=None
) -> InitialisedCoop:
    """A co-op with a feeder for each test, of two farms whose shares of 50 kW fill its cap."""
    (folder / "feeders.csv").write_text("feeder_id,cap_kw\n" + "".join(f"{f},100\n" for f in feeders))
    rows = (f"{feeder}-{n},{feeder},50,100,50,0.95,0.03,200\n" for feeder in feeders for n in (1, 2))
    (folder / "sites.csv").write_text(SITES + "".join(rows))
    names = [f"r{number}" for number in range(replicas)]
    return InitialisedCoop(folder, stack, names, f"--round-s={round_s}", "--operator=engineer", log=log)


@pytest.fixture(scope="module")
def coop(request, tmp_path_factory):
    with contextlib.ExitStack() as stack:
        module = request.module
        yield coop_of_pairs(tmp_path_factory.mktemp("coop"), stack, module.REPLICAS, module.FEEDERS)
