"""The upgrade gate: whether every replica runs this release, so that none needs the last one's formats.

Until it opens, replicas write only what the last release can read. It never closes again: heartbeats are then
stored in a format that the last release refuses, so its workers stop and its API can change nothing.
"""

from collections.abc import Sequence

from lowmere.core.protocol.codec import encode, encode_as
from lowmere.store import layout
from lowmere.store.client import Client, Get, Item, Put, RevisionIs, unchanged, value_of

GENERATION = 2  # Raise it in each release that stores or sends what the one before can't read.
OPEN_GATE = Put(layout.UPGRADED, encode(GENERATION))


def is_upgraded_in(items: Sequence[Item]) -> bool:
    """Whether a read of `layout.UPGRADED` found the gate open."""
    return value_of(items, int, 0) >= GENERATION


async def is_upgraded(client: Client) -> bool:
    """Whether every listed replica has been seen to run this release. Once true, it stays true."""
    return is_upgraded_in(*await client.read(Get(layout.UPGRADED)))


def encode_gated(value: object, is_upgraded: bool) -> bytes:
    """The bytes of a value whose `FORMAT` has risen: under its `RELEASED_FORMAT` until the gate opens.

    The last release skips a struct's new fields, but refuses a longer named tuple.
    """
    released = getattr(value, "RELEASED_FORMAT", None)
    return encode(value) if is_upgraded or released is None else encode_as(value, released)


async def mark_upgraded(client: Client, list_revision: int, deadline_s: float | None = None) -> None:
    """Opens the gate, unless the replica list is no longer the one whose replicas were seen."""
    (items,) = (await client.txn((), [Get(layout.UPGRADED)], (), deadline_s)).items
    if not is_upgraded_in(items):
        same = [RevisionIs(layout.REPLICA_LIST, list_revision), unchanged(layout.UPGRADED, items)]
        await client.txn(same, [OPEN_GATE], (), deadline_s)
