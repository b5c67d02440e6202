"""The record of who changed what. A change and its record are stored in one transaction, or not at all."""

import asyncio
import secrets
import time
from collections.abc import Sequence

from msgspec import Struct

from lowmere.protocol.codec import decode, encode
from lowmere.store import layout
from lowmere.store.client import Client, Condition, Get, Operation, Put, RevisionIs, StoreUnavailable, under

TRIES = 4  # enough to outlast an election
DEADLINE_S = 4.0


class Change(Struct, frozen=True):
    time_s: float
    who: str
    what: str


async def change(
    client: Client, who: str, what: str, conditions: Sequence[Condition], writes: Sequence[Operation]
) -> bool:
    """False if a condition failed. After StoreUnavailable it may or may not have been made."""
    now_ns = time.time_ns()
    key = f"{layout.CHANGES}{now_ns:020}-{secrets.token_hex(4)}"
    recorded = [Put(key, encode(Change(now_ns / 1e9, who, what))), Put(layout.NOTICE, b"")]
    tries_left = TRIES
    while True:
        try:
            result = await client.txn(
                [RevisionIs(key, 0), *conditions], [*writes, *recorded], [Get(key)], DEADLINE_S
            )
            return result.succeeded or bool(result.items[0])  # A try that timed out may have committed.
        except StoreUnavailable:
            if not (tries_left := tries_left - 1):
                raise
            await asyncio.sleep(0.5)


async def read_changes(client: Client, limit: int) -> list[Change]:
    """The newest first."""
    every = under(layout.CHANGES)
    (items,) = await client.read(Get(every.key, every.end, limit, descending=True))
    return [decode(item.value, Change) for item in items]
