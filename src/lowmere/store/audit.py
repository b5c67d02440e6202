"""The audit log: who changed what. A change and its entry are stored in one transaction, or not at all."""

import asyncio
import hashlib
import secrets
import time
from collections.abc import Sequence
from typing import ClassVar, NamedTuple

from msgspec import Struct, to_builtins

from lowmere.core.protocol.caps import TemporaryCap
from lowmere.core.protocol.codec import decode, encode
from lowmere.runtime.clock import MAX_SKEW_S
from lowmere.store import layout
from lowmere.store.audit_kind import AuditKind
from lowmere.store.client import (
    Client,
    Condition,
    Get,
    Item,
    NoneNewer,
    Operation,
    Put,
    StoreUnavailable,
    under,
)
from lowmere.store.notices import notice_of
from lowmere.store.pages import read_items, read_last
from lowmere.store.segments import AUDIT, Fetch, fetch_values, no_history, number_of, segments_in

MOST_SEGMENTS = 100  # hold far more entries than may be asked for
TRIES = 4  # enough to outlast an election
DEADLINE_S = 4.0
BEAT_LOOKS, BEAT_LOOK_S = 8, 0.25  # for fresh heartbeats, when the stored ones outvote this machine's clock


class AuditEvent(NamedTuple):
    """A change, as its maker describes it. The fields are those of `CapsEntry`."""

    what: str
    kind: AuditKind = AuditKind.OTHER
    target: str = ""
    value: float | None = None
    cap_ids: tuple[str, ...] = ()


class AuditEntry(Struct, frozen=True):
    """One stored entry of the audit log."""

    time_s: float
    who: str
    what: str  # in words, for people
    kind: AuditKind = AuditKind.OTHER
    target: str = ""  # the feeder, farm, login or replica; empty if it is all of them, or several
    value: float | None = None  # a cap or share in kW, or the version to go back to


class CapsEntry(AuditEntry, frozen=True):
    """An entry that names the caps that it set. An earlier release reads past them, and rewrites no entry."""

    cap_ids: tuple[str, ...] = ()


class _BeatTime(Struct, frozen=True):
    """The time in a worker's heartbeat."""

    FORMAT: ClassVar[int] = 4  # as the whole heartbeat's

    wall_s: float


def cap_id(cap: TemporaryCap) -> str:
    """The name by which a cap is listed, cancelled and recorded: a hash of its figures, in any format."""
    as_stored = decode(encode(cap), TemporaryCap)
    return hashlib.sha256(encode(to_builtins(as_stored))).hexdigest()[:16]


async def change(
    client: Client, who: str, what: AuditEvent, conditions: Sequence[Condition], writes: Sequence[Operation]
) -> bool:
    """Makes a change and its audit entry, if the conditions hold, and says whether it did.

    After StoreUnavailable it may or may not have been made.
    """
    key, end, tries_left, is_overtaken = "", under(layout.CHANGES).end, TRIES, False
    while True:
        try:
            if not key:
                key, time_s = await _next_key_and_time(client, is_overtaken)
            entry = CapsEntry(time_s, who, *what) if what.cap_ids else AuditEntry(time_s, who, *what[:-1])
            recorded = Put(key, encode(entry), needs_witness=True), notice_of(writes)
            result = await client.txn(
                [NoneNewer(key, end, 0), *conditions], [*writes, *recorded], [Get(key, end, 1)], DEADLINE_S
            )
            if result.succeeded or not result.items[0]:
                return result.succeeded
            if result.items[0][0].key == key:  # A try that timed out has committed.
                return True
            key, is_overtaken = "", True  # Another entry sorts after this one, but was stored before it.
        except StoreUnavailable:
            if not (tries_left := tries_left - 1):
                raise
            await asyncio.sleep(0.5)


async def _next_key_and_time(client: Client, is_overtaken: bool) -> tuple[str, float]:
    """A key for the time by most replicas, and that time. Once overtaken, it sorts after every stored one."""
    time_s = await agreed_time_s(client, *await client.read(under(layout.WORKERS)))
    # etcd reads a whole range to find its last key.
    later = Get(f"{layout.CHANGES}{int(time_s * 1e9):020}", under(layout.CHANGES).end, 1, descending=True)
    newest = (await client.read(later))[0] if is_overtaken else []
    last_ns = int(newest[0].key.removeprefix(layout.CHANGES).partition("-")[0]) if newest else 0
    return f"{layout.CHANGES}{max(int(time_s * 1e9), last_ns + 1):020}-{secrets.token_hex(4)}", time_s


async def agreed_time_s(client: Client, beats: list[Item]) -> float:
    """This machine's time, unless more replicas that are beating agree on another."""
    seen_revision = max((item.revision for item in beats), default=0)
    if _outvoting_time_s(beats) is not None:
        for _ in range(BEAT_LOOKS):  # Stopped replicas' last heartbeats agree with each other too.
            await asyncio.sleep(BEAT_LOOK_S)
            (beats,) = await client.read(under(layout.WORKERS))
            if _outvoting_time_s(beats) is None:
                break
            if time_s := _outvoting_time_s([item for item in beats if item.revision > seen_revision]):
                return time_s
    return time.time()


def _outvoting_time_s(beats: list[Item]) -> float | None:
    """The time in two or more replicas' latest heartbeats, if fewer agree with this machine's clock."""
    by_replica = {
        item.key.rpartition("/")[0]: decode(item.value, _BeatTime).wall_s
        for item in sorted(beats, key=lambda item: item.revision)
    }

    def votes(time_s: float) -> int:
        return sum(abs(time_s - other_s) < MAX_SKEW_S for other_s in by_replica.values())

    best_s = max(by_replica.values(), key=lambda time_s: (votes(time_s), time_s), default=0.0)
    return best_s if votes(best_s) > max(votes(time.time()), 1) else None


async def read_changes(client: Client, limit: int, fetch: Fetch = no_history) -> list[AuditEntry]:
    """The last `limit` entries of the audit log, newest first."""
    return list((await read_changes_by_id(client, limit, fetch)).values())


async def read_changes_by_id(
    client: Client, limit: int, fetch: Fetch = no_history, before: str = ""
) -> dict[str, AuditEntry]:
    """As `read_changes`, by the ends of their keys. With `before`, only those older than that one."""
    end = layout.CHANGES + before if before else None
    found = {each.key: each.value for each in await read_last(client, layout.CHANGES, limit, end)}
    # Any that have moved meanwhile are in this later read.
    prefix = f"{layout.SEGMENTS}{AUDIT}/"
    if end:  # Segments are named by their last entries, so any later one may reach back this far.
        index = (await read_items(client, under(prefix)))[::-1]
    else:
        index = await read_last(client, prefix, min(limit, MOST_SEGMENTS))
    for segment in segments_in(each.key for each in index):
        if len(found) >= limit and number_of(sorted(found)[-limit]) > segment.last:
            break
        if not end or segment.first <= number_of(end):
            values = await fetch_values(segment, fetch)
            found |= {key: value for key, value in values.items() if not end or key < end}
    newest = sorted(found, reverse=True)[:limit]
    return {key.removeprefix(layout.CHANGES): decode(found[key], AuditEntry) for key in newest}
