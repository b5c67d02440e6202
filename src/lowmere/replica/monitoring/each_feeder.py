"""Reading one kind of record for all feeders."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Sequence
from typing import TypeVar

from lowmere.core.protocol.codec import decode
from lowmere.store import layout
from lowmere.store.client import Item

T = TypeVar("T")

AT_ONCE = 64  # feeders that are read together, and so in one request


async def for_each(
    feeder_ids: Collection[str], read: Callable[[str], Awaitable[T]], at_once: int = AT_ONCE
) -> dict[str, T]:
    """Each feeder's result. Many are read at once, since each read waits for a majority of the store."""
    slots = asyncio.Semaphore(at_once)

    async def in_turn(feeder_id: str) -> T:
        async with slots:
            return await read(feeder_id)

    tasks = [asyncio.create_task(in_turn(each)) for each in feeder_ids]
    try:
        return dict(zip(feeder_ids, await asyncio.gather(*tasks), strict=True))
    finally:
        for task in tasks:
            task.cancel()


def by_feeder(items: Sequence[Item], kind: type[T]) -> dict[str, T]:
    """The items' decoded values, by the feeder in their keys."""
    return {layout.feeder_of(item.key): decode(item.value, kind) for item in items}
