"""One read that answers the many that a task is about to make, each of which would wait for a quorum.

It stands only until the task next waits for anything. So the task sees just what it would have seen if all
those reads had been answered in the same instant, and a loop that waits for a change never sees it twice.
"""

import asyncio
from collections.abc import Sequence
from typing import Any, cast

from lowmere.store.client import Client, Condition, Get, Item, Operation, StoreUnavailable, TxnResult


class ReadAhead:
    """Stands in for a `Client`, for one task."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._found: dict[Get, list[Item]] = {}
        self._counts: dict[Get, int] = {}
        self._revision = 0
        self._failure: StoreUnavailable | None = None

    def __getattr__(self, name: str) -> Any:
        self._found = {}
        return getattr(self._client, name)

    @property
    def client(self) -> Client:
        """Itself, for code that takes a client."""
        return cast(Client, self)

    async def fetch(self, gets: Sequence[Get]) -> None:
        """Reads these, unless an earlier read still stands. If that fails, the next transaction does."""
        if self._found:
            return
        try:
            result = await self._client.txn((), gets := list(dict.fromkeys(gets)))
        except StoreUnavailable as error:
            self._failure = error
        else:
            self._found, self._revision = dict(zip(gets, result.items, strict=True)), result.revision
            self._counts = dict(zip(gets, result.counts, strict=False))
            asyncio.get_running_loop().call_soon(self._found.clear)

    async def read(self, *gets: Get) -> list[list[Item]]:
        """As `Client.read`."""
        return (await self.txn((), gets)).items

    async def txn(
        self, conditions: Sequence[Condition], then: Sequence[Operation], *rest: Any, **options: Any
    ) -> TxnResult:
        """As `Client.txn`."""
        if failure := self._failure:
            self._failure = None
            raise failure
        if then and not conditions and all(each in self._found for each in then):
            gets = cast(Sequence[Get], then)
            counts = [self._counts[each] for each in gets if each in self._counts]
            return TxnResult(True, [self._found[each] for each in gets], self._revision, counts)
        self._found = {}
        return await self._client.txn(conditions, then, *rest, **options)
