"""Faults that come one after another. Every replica draws the same ones from the plan's seed."""

import asyncio
import itertools
import random
import sys
import time

from benchmarks.driver.machines import Machine
from tests.scale_check.plan import Run

KINDS = "pause", "kept", "empty", "old"  # The last three are kills, by the disk that comes back.
CALM_END_S = 30.0


async def strike(run: Run, number: int, replica: Machine) -> None:
    """From the first round on, as many replicas as may fail are away for half of each period."""
    plan, rng = run.plan, random.Random(run.plan.seed)
    await asyncio.sleep(run.start_s - plan.fault_every_s - time.time())
    await replica.take_image()
    for turn, kind in enumerate(itertools.cycle(rng.sample(KINDS, len(KINDS)))):
        from_s = run.start_s + (turn + rng.random() / 4) * plan.fault_every_s
        until_s = from_s + plan.fault_every_s / 2
        if until_s > run.end_s - CALM_END_S:
            return
        if number in rng.sample(range(len(plan.servers)), (len(plan.servers) - 1) // 2):
            await asyncio.sleep(from_s - time.time())
            print(f"{from_s - run.start_s:4.0f} s  {replica.name}: {kind}", file=sys.stderr)
            await _be_away(replica, kind, until_s)


async def _be_away(replica: Machine, kind: str, until_s: float) -> None:
    if kind == "pause":
        with replica.frozen():
            await asyncio.sleep(until_s - time.time())
        return
    await replica.power_off()
    await replica.change_disk(kind)
    await asyncio.sleep(until_s - time.time())
    replica.start()
