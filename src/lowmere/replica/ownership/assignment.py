"""Stores changes of owner, many in one transaction. Each is conditional on its own feeder's fence."""

from collections.abc import Sequence

from lowmere.core.protocol.codec import encode
from lowmere.replica.ownership.plan import Assign
from lowmere.store import layout
from lowmere.store.client import Client, Get, Put, RevisionIs, revision_of

TRIES = 2  # Whatever is left then is placed afresh after the next heartbeat.


async def assign(client: Client, actions: Sequence[Assign], deadline_s: float) -> dict[str, int]:
    """Returns the new fence of each feeder that had not changed hands meanwhile."""
    for _ in range(TRIES):
        if not actions:
            break
        keys = [layout.FeederKeys(each.feeder_id).owner for each in actions]
        fences = [RevisionIs(key, each.fence) for key, each in zip(keys, actions, strict=True)]
        puts = [Put(key, encode(each.worker)) for key, each in zip(keys, actions, strict=True)]
        result = await client.txn(fences, [*puts, Put(layout.MOVED, b"")], list(map(Get, keys)), deadline_s)
        if result.succeeded:
            return {each.feeder_id: result.revision for each in actions}
        found = zip(actions, result.items, strict=True)
        actions = [each for each, items in found if revision_of(items) == each.fence]
    return {}
