"""How far each replica's outside copy has got.

A change waits a little for most of the copies, so that any quorum that comes back has one that holds it.
"""

import asyncio
import contextlib
import time

from msgspec import Struct

from lowmere.core.protocol.codec import Malformed, decode
from lowmere.store import layout
from lowmere.store.client import Client, Get, Item, StoreUnavailable, revision_of, under

LOOKS, LOOK_S = 100, 0.05  # The change is in force meanwhile.
FAILING_S = 60.0  # A copy that still fails notes that more often.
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
    revision = None
    for _ in range(LOOKS):
        try:
            items, changes = await client.read(
                under(layout.COPIES), under(layout.CHANGES, 1, descending=True)
            )
        except StoreUnavailable:
            return
        revision = revision or revision_of(changes)
        working = [each for each in fresh_notes(items).values() if not each.failure]
        if not working or 2 * sum(each.revision >= revision for each in working) > len(working):
            return
        await asyncio.sleep(LOOK_S)


async def until_one_holds(client: Client, name: str, revision: int) -> None:
    """Waits until this replica's copy holds the revision or is failing.

    Unlike `until_copied`, it knows that there is a copy. Raises StoreUnavailable.
    """
    while True:
        note = fresh_notes(*await client.read(Get(layout.COPIES + name))).get(name)
        if note and (time.time() - note.time_s < FAILING_S if note.failure else note.revision >= revision):
            return
        await asyncio.sleep(LOOK_S)
