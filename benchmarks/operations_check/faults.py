"""The schedule of faults of replicas and farms, drawn from a seed. `ReplicaProcess` inflicts them."""

import asyncio
import itertools
import random
import time
from pathlib import Path

from benchmarks.operations_check.deployment import Deployment
from benchmarks.operations_check.farms import Farms
from tests.operations_check.record import Event

KINDS = ("kill", "pause", "wipe", "pause", "old-disk", "replace", "kill-all", "kill")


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
            name = self._random.choice(sorted(self._coop.running))
            start = time.time()
            await self._inject(kind, name, self._random.uniform(0.2, 1.5) * self._coop.round_s)
            await self._coop.settle()
            self._coop.record("fault", what=kind, replica=name, start=start)

    async def _inject(self, kind: str, name: str, for_s: float) -> None:
        coop, replica = self._coop, self._coop.running[name]
        if kind == "pause":
            replica.pause()
            await asyncio.sleep(for_s)
            replica.pause(False)
            return
        if kind == "old-disk":
            await asyncio.to_thread(coop.kill(name).copy_disk, 0)
            coop.start(name)
            await coop.settle()
            await asyncio.sleep(coop.round_s)
        names = list(coop.running) if kind == "kill-all" else [name]
        for each in names:
            coop.kill(each)
        if kind == "wipe":
            replica.wipe()
        if kind == "old-disk":
            replica.roll_back(0)
        await asyncio.sleep(for_s)
        if kind == "replace":
            await self._change("replace", name, coop.placed(name))
        for each in names:
            coop.start(each)

    async def grow(self) -> None:
        """From three replicas to five."""
        for name in "de":
            place, start = self._coop.placed(name), time.time()
            await self._coop.command("replicas", "add", place)
            self._coop.start(name)
            await self._change("add", name, place)
            await self._coop.settle()
            self._coop.record("fault", what="add", replica=name, start=start)

    async def _change(self, verb: str, name: str, place: str) -> None:
        """It is refused until the old replica is seen to be silent, or the new one to be waiting."""
        audit = ["replica", name]
        async with asyncio.timeout(120):
            while (await self._coop.command("replicas", verb, place, op=verb, audit=audit)).status != 200:
                await asyncio.sleep(0.5)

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
        coop, names, start = self._coop, list(self._coop.running), time.time()
        for name in names:
            coop.kill(name).wipe()
        coop.recovery_epoch += 1
        coop.record("loss", taken=[backup.start, backup.t])
        (file := coop.folder / "backup").write_bytes(backup.raw)
        for name in names:
            coop.start(name)
        words = ("restore", file, "--yes", "--replica", coop.config_of(names[0]))
        async with asyncio.timeout(180):
            while (await coop.command(*words, op="rebuild")).status != 200:
                await asyncio.sleep(0.5)
        await coop.settle()
        coop.record("fault", what="lose-all", replica="", start=start)
