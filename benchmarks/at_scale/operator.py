"""Operators who work through the whole run, with the product's client. Each asks another replica first."""

import asyncio
import math
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lowmere.core.grid.time import INTERVAL_S, time_at
from lowmere.core.secagg.mask_keys import public_key
from lowmere.errors import Unavailable, UserError
from lowmere.lab.fleet.synthetic import SHARE_KW
from lowmere.operator.client import Client
from lowmere.provision.operator import write_operator
from tests.scale_check.plan import EMERGENCY_PART, QUIET_S, Run, feeder_id
from tests.scale_check.records import Records

LIMITS_EVERY_S = 300.0  # on each feeder
STATUS_EVERY_S = 2.0  # as the operator's page asks
FAILED_S = 20.0  # A request that fails counts as taking at least this long.
AHEAD = 8  # intervals, from now until a new limit starts
MOST_AT_ONCE = 200


async def operate(run: Run, folder: Path, sizes: list[int], records: Records) -> None:
    """Schedule limits and read the status, from the quiet time on. At last, cut the largest feeder's cap."""
    urls, cluster_key = [each.api_url for each in run.plan.servers], public_key(run.keys.signing)
    configs = (
        write_operator(
            folder / f"operator-{n}.toml", urls[n:] + urls[:n], run.token, "replicas.crt", cluster_key
        )
        for n in range(len(urls))
    )
    clients, threads = list(map(Client, configs)), ThreadPoolExecutor(MOST_AT_ONCE)

    def timed(table: str, turn: int, call: Callable[[Client, int], object]) -> None:
        began_s, least_s = time.time(), 0.0
        try:
            call(clients[turn % len(clients)], turn)
        except (Unavailable, UserError):
            least_s = FAILED_S
        records.add(table, began_s, max(time.time() - began_s, least_s))

    def begin(table: str, turn: int, call: Callable[[Client, int], object]) -> asyncio.Future[None]:
        return asyncio.wrap_future(threads.submit(timed, table, turn, call))

    async def every(period_s: float, table: str, call: Callable[[Client, int], object]) -> None:
        """It does not wait for answers, so slow ones don't lighten the load."""
        first_s, calls = run.start_s - QUIET_S, []
        for turn in range(math.ceil((run.emergency_s - first_s) / period_s)):
            await asyncio.sleep(first_s + turn * period_s - time.time())
            calls.append(begin(table, turn, call))
        await asyncio.gather(*calls)

    def change(client: Client, turn: int) -> None:
        feeder, first = turn % len(sizes), int(time.time() // INTERVAL_S) + AHEAD
        kw = 0.99 * SHARE_KW * sizes[feeder] - turn // len(sizes)
        client.caps.add(feeder_id(feeder), kw, start=time_at(first), end=time_at(first + 1))

    def cut(client: Client, _: int) -> None:
        client.caps.add(feeder_id(0), EMERGENCY_PART * SHARE_KW * sizes[0])

    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(every(LIMITS_EVERY_S / len(sizes), "changes", change))
        tasks.create_task(every(STATUS_EVERY_S, "statuses", lambda client, _: client.status()))
        await asyncio.sleep(run.emergency_s - time.time())
        await begin("changes", 1, cut)  # That operator's first replica is the first to be paused.
