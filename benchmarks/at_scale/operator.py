"""An operator who works through the whole run, at one replica's API."""

import asyncio
import contextlib
import math
import time
from typing import Any

import aiohttp

from benchmarks.driver.api import Api
from benchmarks.driver.machines import Machine
from lowmere.core.grid.time import INTERVAL_S, time_at
from lowmere.lab.fleet.synthetic import SHARE_KW
from tests.scale_check.plan import EMERGENCY_PART, QUIET_S, Run, feeder_id
from tests.scale_check.records import Records

LIMITS_EVERY_S = 300.0  # on each feeder
STATUS_EVERY_S = 2.0  # as the operator's page asks
ANSWER_S = 20.0  # A request that fails counts as taking this long.
AHEAD = 8  # intervals, from now until a new limit starts


async def operate(run: Run, replica: Machine, sizes: list[int], records: Records) -> None:
    """Schedule limits and read the status, from the quiet time on. At last, cut the largest feeder's cap."""
    api = Api(replica.folder / "replicas.crt", aiohttp.ClientTimeout(ANSWER_S))
    api.meet(replica)

    async def timed(table: str, request: str, body: Any = None) -> None:
        began_s = time.time()
        status = 0
        try:
            status, _ = await api.send(replica, run.token, request, body)
        finally:
            records.add(table, began_s, time.time() - began_s if status == 200 else ANSWER_S)

    async def every(period_s: float, work) -> None:
        """It does not wait for answers, so slow ones don't lighten the load."""
        first_s = run.start_s - QUIET_S
        for turn in range(math.ceil((run.emergency_s - first_s) / period_s)):
            await asyncio.sleep(first_s + turn * period_s - time.time())
            tasks.create_task(work(turn))

    async def change(turn: int) -> None:
        feeder, first = turn % len(sizes), int(time.time() // INTERVAL_S) + AHEAD
        body = {"cap_kw": 0.99 * SHARE_KW * sizes[feeder] - turn // len(sizes)}
        body |= {"start": time_at(first).isoformat(), "end": time_at(first + 1).isoformat()}
        await timed("changes", f"POST feeders/{feeder_id(feeder)}/caps", body)

    async with contextlib.aclosing(api), asyncio.TaskGroup() as tasks:
        tasks.create_task(every(LIMITS_EVERY_S / len(sizes), change))
        tasks.create_task(every(STATUS_EVERY_S, lambda _: timed("statuses", "GET status")))
        await asyncio.sleep(run.emergency_s - time.time())
        await timed(
            "changes", f"POST feeders/{feeder_id(0)}/caps", {"cap_kw": EMERGENCY_PART * SHARE_KW * sizes[0]}
        )
