"""Reads of ranges that grow with the fleet, in requests that don't."""

import math
import time
from collections.abc import AsyncIterator

from msgspec.structs import replace

from lowmere.store import layout
from lowmere.store.client import Client, Get, Item, TxnResult, under

FIRST_PAGE_KEYS, PAGE_KEYS, PAGE_BYTES = 16, 10_000, 2 * 2**20
DEADLINE_S = 30.0
LOOKS_BACK_S = 600, 6 * 3600, 10 * 86_400, 400 * 86_400, math.inf


async def read_pages(client: Client, span: Get) -> AsyncIterator[TxnResult]:
    """The reads that cover a range, in order. Each is of its own revision.

    etcd limits a page by its keys, so its bytes are foreseen from the last page of the same kind of key.
    """
    first, end, limit = span.key, span.end, min(FIRST_PAGE_KEYS, PAGE_KEYS)
    while True:
        result = await client.txn((), [replace(span, key=first, end=end, limit=limit)], deadline_s=DEADLINE_S)
        yield result
        (page,) = result.items
        if len(page) == limit and span.end:
            first, end = page[-1].key + "\0", min(span.end, _end_of_kind(page[-1].key))
            fitting = PAGE_BYTES * limit // sum(len(each.key) + len(each.value) for each in page)
            is_of_one_kind = _end_of_kind(page[0].key) == _end_of_kind(page[-1].key)
            limit = max(min(fitting, 8 * limit if is_of_one_kind else limit, PAGE_KEYS), 1)
        elif end and end != span.end:
            first, end, limit = end, span.end, min(FIRST_PAGE_KEYS, PAGE_KEYS)
        else:
            return


async def read_items(client: Client, span: Get) -> list[Item]:
    """The items in a range, read a page at a time."""
    return [item async for page in read_pages(client, span) for item in page.items[0]]


async def read_span(client: Client, span: Get) -> dict[str, bytes]:
    """The values in a range, by key, read a page at a time."""
    return {item.key: item.value for item in await read_items(client, span)}


async def read_last(client: Client, prefix: str, limit: int, end: str | None = None) -> list[Item]:
    """The last items under a prefix whose keys go on with a time in nanoseconds, newest first.

    With `end`, they are the last before that key.
    etcd reads the whole of a range to find its last keys, so this looks back over ever longer times.
    """
    items, end, now_s = list[Item](), end or under(prefix).end, time.time()
    for back_s in LOOKS_BACK_S:
        first = f"{prefix}{int(max(now_s - back_s, 0) * 1e9):020}"
        if end and first >= end:
            continue
        span = Get(first, end, limit - len(items), descending=True)
        items += (await client.txn((), [span], deadline_s=DEADLINE_S)).items[0]
        if len(items) == limit:
            break
        end = first
    return items


def _end_of_kind(key: str) -> str:
    """The first key after all those in this one's top folder."""
    folder_end = key.find("/", len(layout.ROOT))
    return key[:folder_end] + "0" if folder_end >= 0 else key + "\1"
