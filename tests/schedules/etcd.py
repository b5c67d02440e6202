"""A model of etcd's transactions: each is atomic, at some moment after it was sent, or never."""

import asyncio
from collections.abc import Callable, Sequence

from lowmere.store.client import (
    Condition,
    Delete,
    Get,
    Item,
    NoneNewer,
    Operation,
    Put,
    StoreUnavailable,
    TxnResult,
    ValueIs,
)
from tests.schedules.faults import Faults


class Etcd:
    """The keys and their revisions. It can also stand in for a store client that answers at once."""

    def __init__(self) -> None:
        self.items: dict[str, Item] = {}
        self._revision = 0
        self._watches: list[tuple[Get, Callable[[], None]]] = []
        self._followers: list[tuple[Get, Callable[[list[Item], int], None], asyncio.Event]] = []
        self._events: list[Item] = []  # of the transaction that is being applied

    def __getstate__(self) -> dict:
        """An image of the store has no watches."""
        return self.__dict__ | {"_watches": [], "_followers": []}

    def roll_back(self, items: dict[str, Item]) -> None:
        """etcd restarts on an old disk, which ends its watches."""
        self.items = dict(items)
        for _, _, ended in self._followers:
            ended.set()

    def revision_of(self, key: str) -> int:
        return self.items[key].revision if key in self.items else 0

    def put(self, key: str, value: bytes) -> int:
        return self.apply((), [Put(key, value)], ()).revision

    def apply(
        self, conditions: Sequence[Condition], then: Sequence[Operation], otherwise: Sequence[Operation]
    ) -> TxnResult:
        succeeded = all(map(self._holds, conditions))
        operations = then if succeeded else otherwise
        self._revision += (writes := any(not isinstance(each, Get) for each in operations))
        events = self._events = []
        found = [self._do(each) for each in operations]
        newer = [
            [item for item in items if item.revision > each.after_revision]
            for each, items in zip(operations, found, strict=True)
        ]
        result = TxnResult(succeeded, newer, self._revision, list(map(len, found)))
        for span, on_events, ended in list(self._followers) if writes else ():
            seen = [each for each in events if span.key <= each.key < (span.end or span.key + "\0")]
            # Unlike etcd, the model gives a revision to a deletion of nothing.
            if (seen or not events) and not ended.is_set():
                on_events(seen, self._revision)
        return result

    async def txn(self, conditions, then, otherwise=(), deadline_s: float = 1.0) -> TxnResult:
        return self.apply(conditions, then, otherwise)

    async def read(self, *gets: Get, deadline_s: float = 1.0) -> list[list[Item]]:
        return (await self.txn((), gets)).items

    async def close(self) -> None:
        pass

    async def revisions(self, spans: Sequence[Get], deadline_s: float = 1.0) -> dict[str, int]:
        return {item.key: item.revision for span in spans for item in self._do(span)}

    async def watch(self, span: Get, on_change: Callable[[], None]) -> None:
        self._watches.append((span, on_change))
        await asyncio.Future()

    async def watch_events(self, span: Get, after_revision: int, on_events) -> None:
        """The model keeps no past, as if it were compacted at once."""
        if 0 < after_revision < self._revision:
            raise StoreUnavailable("etcd cancelled the watch")
        self._followers.append(follower := (span, on_events, ended := asyncio.Event()))
        try:
            on_events([], self._revision)
            await ended.wait()
            raise StoreUnavailable("etcd ended the watch")
        finally:
            self._followers.remove(follower)

    def _holds(self, condition: Condition) -> bool:
        if isinstance(condition, ValueIs):
            return condition.key in self.items and self.items[condition.key].value == condition.value
        if isinstance(condition, NoneNewer):
            found = self._do(Get(condition.key, condition.end))
            return all(each.revision <= condition.revision for each in found)
        return self.revision_of(condition.key) == condition.revision

    def _do(self, operation: Operation) -> list[Item]:
        if isinstance(operation, Put):
            key, last = operation.key, self.items.get(operation.key)
            created, writes = (last.created, last.writes + 1) if last else (self._revision, 1)
            self.items[key] = Item(key, operation.value, self._revision, created, writes)
            self._events.append(self.items[key])
            for span, on_change in self._watches:
                if span.key <= key < span.end:
                    on_change()
            return []
        end = operation.end or operation.key + "\0"
        keys = sorted(key for key in self.items if operation.key <= key < end)
        if isinstance(operation, Delete):
            for key in keys:
                del self.items[key]
                self._events.append(Item(key, b"", self._revision))
            return []
        return [
            self.items[key] for key in sorted(keys, reverse=operation.descending)[: operation.limit or None]
        ]


class Client:
    """Stands in for `lowmere.store.client.Client`. A request outlives its deadline, and its sender."""

    def __init__(
        self,
        etcd: Etcd,
        faults: Faults,
        can_send: Callable[[], bool],
        on_commit: Callable[[Sequence[Operation]], None],
    ) -> None:
        self._etcd, self._faults, self._can_send, self._on_commit = etcd, faults, can_send, on_commit

    async def read(self, *gets: Get) -> list[list[Item]]:
        return (await self.txn((), gets)).items

    async def revisions(self, spans: Sequence[Get], deadline_s: float) -> dict[str, int]:
        result = await self.txn((), spans, (), deadline_s)
        return {item.key: item.revision for items in result.items for item in items}

    async def watch(self, span: Get, on_change: Callable[[], None]) -> None:
        await self._etcd.watch(span, on_change)

    async def watch_events(self, span: Get, after_revision: int, on_events) -> None:
        """The watcher hears in its own process, and not in the writer's."""
        news = asyncio.Queue()
        watch = asyncio.create_task(
            self._etcd.watch_events(span, after_revision, lambda *each: news.put_nowait(each))
        )
        watch.add_done_callback(lambda _: news.put_nowait(None))
        try:
            while each := await news.get():
                on_events(*each)
            await watch
        finally:
            watch.cancel()

    async def txn(
        self,
        conditions: Sequence[Condition],
        then: Sequence[Operation],
        otherwise: Sequence[Operation] = (),
        deadline_s: float = 1.0,
    ) -> TxnResult:
        loop = asyncio.get_running_loop()
        answer: asyncio.Future[TxnResult] = loop.create_future()
        there_s, back_s = self._faults.transaction_delays_s()

        def reply(result: TxnResult | None) -> None:
            if not answer.done():
                answer.set_result(result)

        def arrive() -> None:
            result = self._etcd.apply(conditions, then, otherwise)
            if result.succeeded:
                self._on_commit(then)
            if back_s is not None:
                loop.call_later(back_s, reply, result)

        if self._can_send() and there_s is not None:
            loop.call_later(there_s, arrive)
        deadline = loop.call_later(deadline_s, reply, None)
        result = await answer
        deadline.cancel()
        if result is None:
            raise StoreUnavailable("no answer")
        return result
