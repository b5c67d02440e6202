"""The schedule of faults of replicas and farms, drawn from a seed."""

import asyncio
import itertools
import random
import time
from pathlib import Path

from benchmarks.operations_check.deployment import Deployment
from benchmarks.operations_check.farms import Farms
from tests.operations_check.record import Event

KINDS = ("kill", "pause", "wipe", "pause", "old-disk", "replace", "kill-all", "kill")
DISKS = {"wipe": "empty", "old-disk": "old"}


class Faults:
    def __init__(self, coop: Deployment, seed: int) -> None:
        self._coop, self._random = coop, random.Random(f"{seed} replicas")
        self._farms_random = random.Random(f"{seed} farms")
        self._kinds = itertools.cycle(self._random.sample(KINDS, len(KINDS)))

    async def fail_replicas(self, for_s: float) -> None:
        """One fault at a time, and the next soon after the replicas say that they have healed."""
        until_s = time.time() + for_s
        while time.time() < until_s:
            await asyncio.sleep(self._random.uniform(0.5, 2) * self._coop.round_s)
            kind = next(self._kinds)
            name = self._random.choice(sorted(self._coop.replicas))
            start = time.time()
            await self._inject(kind, name, self._random.uniform(0.2, 1.5) * self._coop.round_s)
            await self._coop.settle()
            self._coop.record("fault", what=kind, replica=name, start=start)

    async def _inject(self, kind: str, name: str, for_s: float) -> None:
        coop, replica = self._coop, self._coop.replicas[name]
        if kind == "pause":
            with replica.frozen():
                await asyncio.sleep(for_s)
            return
        if kind == "old-disk":
            await replica.power_off()
            await replica.take_image()
            replica.start()
            await coop.settle()
            await asyncio.sleep(coop.round_s)
        victims = list(coop.replicas.values()) if kind == "kill-all" else [replica]
        await asyncio.gather(*(victim.power_off() for victim in victims))
        await replica.change_disk(DISKS.get(kind, "kept"))
        await asyncio.sleep(for_s)
        if kind == "replace":
            await self._change("replace", name)
            return
        for victim in victims:
            victim.start()

    async def grow(self) -> None:
        """From three replicas to five."""
        for name in "de":
            start = time.time()
            await self._change("add", name)
            await self._coop.settle()
            self._coop.record("fault", what="add", replica=name, start=start)

    async def _change(self, verb: str, name: str) -> None:
        """It is refused until the old replica is seen to be silent, or the new one to be waiting."""
        async with asyncio.timeout(120):
            await self._coop.bring_in(verb, name, op=verb, audit=["replica", name])

    async def fail_farms(self, farms: Farms, folders: list[Path], stop: asyncio.Event) -> None:
        rng, round_s = self._farms_random, self._coop.round_s
        while not stop.is_set():
            folder = rng.choice(folders)
            if rng.random() < 0.5:
                farms.boot(folder)
            else:
                farms.cut_off(folder, rng.uniform(0.5, 5) * round_s)
            await asyncio.sleep(round_s)

    async def lose_every_disk(self, backup: Event) -> None:
        """And restore the backup, as the docs say to."""
        coop, replicas, start = self._coop, list(self._coop.replicas.values()), time.time()
        for replica in replicas:
            replica.kill()
            replica.wipe()
        coop.recovery_epoch += 1
        coop.record("loss", taken=[backup.start, backup.t])
        (file := coop.folder / "backup").write_bytes(backup.answer)
        for replica in replicas:
            replica.start()
        async with asyncio.timeout(180):
            await coop.must("restore", file, "--yes", "--replica", replicas[0].config, "--json", op="rebuild")
        await coop.settle()
        coop.record("fault", what="lose-all", replica="", start=start)
