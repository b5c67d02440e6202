"""The upgrade gate: whether every replica runs this release, so that none needs the last one's formats.

Until it opens, replicas write only what the last release can read. It never closes again: heartbeats are then
stored in a format that the last release refuses, so its workers stop and its API can change nothing.
"""

from collections.abc import Sequence

from lowmere.core.grid.site import Feeder
from lowmere.core.limits.layout import is_flat
from lowmere.core.protocol.codec import decode, encode, encode_as
from lowmere.errors import UserError
from lowmere.store import layout
from lowmere.store.client import Client, Get, Item, Operation, Put, RevisionIs, unchanged, value_of

GENERATION = 1  # Raise it in each release that stores or sends what the one before can't read.
EARLIER_ROSTER = 2  # the format of `Feeder` in the last release
OPEN_GATE = Put(layout.UPGRADED, encode(GENERATION))


def is_upgraded_in(items: Sequence[Item]) -> bool:
    """Whether a read of `layout.UPGRADED` found the gate open."""
    return value_of(items, int, 0) >= GENERATION


async def is_upgraded(client: Client) -> bool:
    """Whether every listed replica has been seen to run this release. Once true, it stays true."""
    return is_upgraded_in(*await client.read(Get(layout.UPGRADED)))


async def with_readable_rosters(client: Client, writes: Sequence[Operation]) -> Sequence[Operation]:
    """The writes, with each roster as every replica can read it. Raises UserError for one that can't be."""
    rosters = {
        each.key: each.value
        for each in writes
        if isinstance(each, Put) and each.key.startswith(layout.ROSTERS)
    }
    if not rosters or await is_upgraded(client):
        return writes
    earlier = {}
    for key, value in rosters.items():
        if not is_flat(feeder := decode(value, Feeder)):
            raise UserError(
                f"feeder {feeder.feeder_id} would have a branch inside another, with an export cap or with "
                "no sum of its own. That needs every replica to be upgraded"
            )
        if slow := next((site for site in feeder.sites if site.timeout_s is not None), None):
            raise UserError(f"the `timeout_s` of {slow.site_id} needs every replica to be upgraded")
        earlier[key] = Put(key, encode_as(feeder, EARLIER_ROSTER))
    return [earlier.get(each.key, each) for each in writes]


async def mark_upgraded(client: Client, list_revision: int, deadline_s: float | None = None) -> None:
    """Opens the gate, unless the replica list is no longer the one whose replicas were seen."""
    (items,) = (await client.txn((), [Get(layout.UPGRADED)], (), deadline_s)).items
    if not is_upgraded_in(items):
        same = [RevisionIs(layout.REPLICA_LIST, list_revision), unchanged(layout.UPGRADED, items)]
        await client.txn(same, [OPEN_GATE], (), deadline_s)
