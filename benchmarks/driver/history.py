"""A month's history, for the store of a new cluster. With an empty store, a benchmark would flatter it.

Every feeder gets its measured draws, an audit entry for each farm's join, and one for a cap each day.
A run begins at round 1, so earlier rounds are filed under a second name, which is in no roster. Nothing
reads their evidence, so random bytes of its usual size stand in for it.
"""

import asyncio
import hashlib
from collections.abc import Iterator, Mapping
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.driver.archive import archived
from lowmere.core.grid.site import DAY
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.protocol.codec import encode
from lowmere.store import layout
from lowmere.store.audit import AuditEntry
from lowmere.store.audit_kind import AuditKind
from lowmere.store.client import Client, Get, Put
from lowmere.store.draws import RecordedDraw
from lowmere.store.feeder_log import persist

MONTH_DAYS = 30
DAY_S = DAY * INTERVAL_S
EVIDENCE_BYTES, EVIDENCE_BYTES_PER_FARM = 2100, 5  # of one round, compressed
MOST_PUTS, MOST_BYTES, WRITE_S = 1000, 500_000, 30.0  # of one transaction


def history_bytes(farms: int, feeders: int, days: int) -> int:
    """About how large so many days' history is."""
    return 24 * days * (EVIDENCE_BYTES * feeders + EVIDENCE_BYTES_PER_FARM * farms)


async def store_history(
    client: Client,
    disk: Path,
    sizes: Mapping[str, int],
    now_s: float,
    days: int = MONTH_DAYS,
    *,
    is_audited: bool = True,
) -> None:
    """Store the days before today, once the cluster is founded. `sizes` has each feeder's count of farms.

    `disk` is the data folder of the replica that `client` asks. The others fetch the old records from it.
    """
    await store_all(client, filed_history(disk, sizes, now_s, days, is_audited=is_audited))


def filed_history(
    disk: Path, sizes: Mapping[str, int], now_s: float, days: int, *, is_audited: bool = True
) -> list[Put]:
    """Writes the old records in a replica's data folder, and returns the rest. Every call gives the same."""
    past, rng = range(int(now_s // DAY_S) - days, int(now_s // DAY_S)), np.random.default_rng(0)
    parts = [_rounds_and_draws({feeder_id: farms}, past, rng) for feeder_id, farms in sizes.items()]
    parts += [_audit_log(sizes, past, rng)] if is_audited and past else []
    left = (archived({put.key: put.value for put in part}, disk) for part in parts)
    return [Put(key, value) for values in left for key, value in values.items()]


async def store_all(client: Client, puts: list[Put]) -> None:
    """Stores these in order, once the cluster is founded."""

    async def write(puts: list[Put]) -> None:
        await persist(lambda _: client.txn((), puts, deadline_s=WRITE_S))

    while not (await persist(partial(client.txn, (), [Get(layout.SETTINGS)], ()))).items[0]:
        await asyncio.sleep(0.1)
    batch, size = [], 0
    for put in puts:
        batch.append(put)
        size += len(put.value)
        if len(batch) == MOST_PUTS or size > MOST_BYTES:
            await write(batch)
            batch, size = [], 0
    await write(batch)


def _rounds_and_draws(sizes: Mapping[str, int], days: range, rng: np.random.Generator) -> Iterator[Put]:
    for feeder_id, farms in sizes.items():
        keys, earlier = layout.FeederKeys(feeder_id), layout.FeederKeys(f"earlier-{feeder_id}")
        for round in range(1, 24 * len(days) + 1):
            yield Put(earlier.evidence(round), rng.bytes(EVIDENCE_BYTES + EVIDENCE_BYTES_PER_FARM * farms))
            yield Put(earlier.version(round), rng.bytes(32))
        for day in days:
            means_w = enumerate(rng.integers(10_000 * farms, 45_000 * farms, DAY).tolist(), day * DAY)
            draws = {
                (at, "import"): RecordedDraw(False, INTERVAL_S, w, 50_000 * farms, w // 9, w // 20, True)
                for at, w in means_w
            }
            yield Put(keys.draws(day) + hashlib.sha256(value := encode(draws)).hexdigest()[:16], value)


def _audit_log(sizes: Mapping[str, int], days: range, rng: np.random.Generator) -> Iterator[Put]:
    def stored(at_s: float, *fields) -> Put:
        key = f"{layout.CHANGES}{int(at_s * 1e9):020}-{rng.bytes(4).hex()}"
        return Put(key, encode(AuditEntry(at_s, *fields)))

    for number, (feeder_id, farms) in enumerate(sizes.items()):
        for farm in range(farms):
            site_id, joined_s = f"{feeder_id}-{farm}", days[0] * DAY_S + number + farm / farms
            yield stored(joined_s, f"farm {site_id}", f"{site_id} joined", AuditKind.JOIN, site_id)
        for day in days:
            what = f"capped {feeder_id} at {45 * farms} kW for the evening"
            yield stored((day + 0.5) * DAY_S + number, "operator", what, AuditKind.CAP, feeder_id)
