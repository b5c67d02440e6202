"""Doing the same reads for many feeders, in round trips that grow with their farms and not with their number.

Each read waits for a majority of the store. So the work for a page of feeders runs side by side, and all that
it reads at one step goes in one request. `batching.py` does that for callers that are strangers to each
other, and so only for a few at a time, and within the deadline of a small read.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from typing import Any, TypeVar, cast

from lowmere.store.client import Client, Condition, Get, Item, Operation, TxnResult
from lowmere.store.pages import DEADLINE_S

T = TypeVar("T")

PAGE_FARMS = 10_000  # as many as the largest feeder has
LEAST_FARMS = 10  # that a feeder counts as, since its records are never empty


def pages_of(sizes: Mapping[str, int]) -> Iterator[dict[str, int]]:
    """The feeders, with how many farms each has, in groups whose records fit in one request."""
    page, farms = dict[str, int](), 0
    for feeder_id, size in sizes.items():
        weight = max(size, LEAST_FARMS)
        if page and farms + weight > PAGE_FARMS:
            yield page
            page, farms = {}, 0
        page[feeder_id], farms = size, farms + weight
    if page:
        yield page


async def for_all(
    client: Client, sizes: Mapping[str, int], work: Callable[[Client, str], Awaitable[T]]
) -> dict[str, T]:
    """Each feeder's result, in order. `work` is given its feeder_id, and the client that it must read by."""
    if len(sizes) == 1:
        return {feeder_id: await work(client, feeder_id) for feeder_id in sizes}
    found, together = dict[str, T](), cast(Client, _Together(client))
    for page in pages_of(sizes):
        tasks = [asyncio.ensure_future(work(together, feeder_id)) for feeder_id in page]
        try:
            found.update(zip(page, await asyncio.gather(*tasks), strict=True))
        finally:
            for task in tasks:
                task.cancel()
    return found


class _Together:
    """Stands in for a `Client`. It gathers reads until a turn of the event loop adds none."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._waiting: list[tuple[Sequence[Get], asyncio.Future[TxnResult]]] = []
        self._tasks: set[asyncio.Task[None]] = set()

    def __getattr__(self, name: str) -> Any:
        return getattr(self._client, name)

    async def read(self, *gets: Get) -> list[list[Item]]:
        """As `Client.read`."""
        return (await self.txn((), gets)).items

    async def txn(
        self, conditions: Sequence[Condition], then: Sequence[Operation], *rest: Any, **options: Any
    ) -> TxnResult:
        """As `Client.txn`. One that does more than read goes alone."""
        if conditions or not then or not all(isinstance(each, Get) for each in then):
            return await self._client.txn(conditions, then, *rest, **options)
        if not self._waiting:
            self._tasks.add(task := asyncio.create_task(self._send()))
            task.add_done_callback(self._tasks.discard)
        answer: asyncio.Future[TxnResult] = asyncio.get_running_loop().create_future()
        self._waiting.append((cast(Sequence[Get], then), answer))
        return await answer

    async def _send(self) -> None:
        count = 0
        while count < len(self._waiting):
            count = len(self._waiting)
            await asyncio.sleep(0)
        waiting, self._waiting = self._waiting, []
        gets = list(dict.fromkeys(get for own, _ in waiting for get in own))
        try:
            found = await self._client.txn((), gets, (), DEADLINE_S)
        except Exception as error:
            for _, answer in waiting:
                if not answer.done():
                    answer.set_exception(error)
            return
        items, counts = dict(zip(gets, found.items, strict=True)), dict(zip(gets, found.counts, strict=False))
        for own, answer in waiting:
            if not answer.done():
                own_counts = [counts.get(get, 0) for get in own]
                answer.set_result(TxnResult(True, [items[get] for get in own], found.revision, own_counts))
