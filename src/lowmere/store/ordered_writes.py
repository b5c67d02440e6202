"""Writes that replace their writer's earlier ones, and must never be replaced by them.

A request that has timed out may wait in a paused leader, and be committed after later ones.
"""

from collections.abc import Sequence
from typing import Any

from lowmere.store.client import Client, Condition, NoneNewer, Operation, Put, TxnResult


class OrderedWriter:
    """Runs one writer's transactions, one at a time, so that a late one changes nothing."""

    def __init__(self, client: Client, fence: int = 0) -> None:
        """A `fence`, after which no other has written the keys, saves the first write a try."""
        self._client = client
        self._revision = fence  # of the store, in the last answer

    async def txn(self, conditions: Sequence[Condition], then: Sequence[Operation], *rest: Any) -> TxnResult:
        """As `Client.txn`. A request is void once any key that it puts is written after the last answer."""
        for _ in range(2):  # An earlier request may have been committed unseen. That voids all the others.
            unwritten = [NoneNewer(each.key, None, self._revision) for each in then if isinstance(each, Put)]
            result = await self._client.txn([*conditions, *unwritten], then, *rest)
            self._revision = result.revision
            if result.succeeded:
                break
        return result
