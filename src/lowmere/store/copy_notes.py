"""How far each replica's outside copy has got.

A change or an outcome waits for most copies, so that any quorum that comes back has one that holds it.
"""

import asyncio
import contextlib
import time
from collections.abc import Collection

from msgspec import Struct

from lowmere.core.protocol.codec import Malformed, decode
from lowmere.store import layout
from lowmere.store.client import Client, Get, Item, StoreUnavailable, revision_of, under

CHANGE_S, LOOK_S = 5.0, 0.05  # The change is in force meanwhile.
COPY_S = 20.0  # that an outcome waits for the outside copies, after which a slow one is failing
FRESH_S = 1200.0  # A replica that still keeps a copy notes that in each quarter-hour.


class CopyNote(Struct, frozen=True):
    """What one replica last stored about its copy."""

    time_s: float
    revision: int = 0  # up to which the copy holds every change
    failure: str = ""  # why it can't be written


def fresh_notes(items: list[Item]) -> dict[str, CopyNote]:
    """The notes, by replica, of those that still keep a copy."""
    notes = {}
    for item in items:
        with contextlib.suppress(Malformed):
            notes[item.key.removeprefix(layout.COPIES)] = decode(item.value, CopyNote)
    return {name: note for name, note in notes.items() if abs(time.time() - note.time_s) < FRESH_S}


async def until_copied(client: Client) -> None:
    """Waits a few seconds at most, until most of the copies that can be written hold every change so far."""
    with contextlib.suppress(StoreUnavailable, TimeoutError):
        async with asyncio.timeout(CHANGE_S):
            revision = revision_of(*await client.read(Get(layout.NOTICE)))
            while True:
                notes = fresh_notes(*await client.read(under(layout.COPIES)))
                working = [each for each in notes.values() if not each.failure]
                if not working or 2 * sum(each.revision >= revision for each in working) > len(working):
                    return
                await asyncio.sleep(LOOK_S)


async def until_held(client: Client, revision: int, signers: Collection[str], own_name: str) -> None:
    """Waits until the revision is in as many copies as a majority's `signers` can write. Others may be dead.

    It knows that its own has a copy, and a lone one's must hold it. Raises StoreUnavailable.
    """
    while True:
        notes = {own_name: CopyNote(0.0)} | fresh_notes(*await client.read(under(layout.COPIES)))
        working = {name: note for name, note in notes.items() if not note.failure}
        enough = max(len(working.keys() & signers), bool(working)) if len(signers) > 1 else 1
        if sum(each.revision >= revision for each in working.values()) >= enough:
            return
        await asyncio.sleep(LOOK_S)


async def read_coming_votes(client: Client) -> dict[str, bytes]:
    """The votes that wait for the copies, by the keys that they will have."""
    coming, stored = await client.read(under(layout.COMING_VOTES + layout.VOTES), under(layout.VOTES))
    revisions = {each.key: each.revision for each in stored}
    by_key = {each.key.removeprefix(layout.COMING_VOTES): each for each in coming}
    return {key: each.value for key, each in by_key.items() if each.revision > revisions.get(key, 0)}
