"""Giving way to a change that was overtaken, so that a stream of others can't keep it out.

Its caller must ask again (see caller.py), which takes a round trip, and a program that never rests would
always come first. So it takes the turn, and other changes wait for it a moment. No promise rests on this.
"""

import asyncio
import hashlib
import time

from aiohttp import web

from lowmere.store import layout
from lowmere.store.client import Client, Delete, Get, Put, RevisionIs, revision_of, unchanged

TURN_S = 1.0  # after which its caller is taken to have gone
LOOK_S = 0.05
TICKET_BYTES = 2**16  # of the body; enough to tell requests apart


async def _ticket(who: str, request: web.Request) -> bytes:
    """What a request is known by when it is sent again."""
    body = await request.read()
    return hashlib.sha256(
        f"{who!r} {request.method} {request.raw_path} ".encode() + body[:TICKET_BYTES]
    ).digest()


async def take(client: Client, who: str, request: web.Request) -> None:
    """Takes the turn, unless another has it."""
    await client.txn([RevisionIs(layout.TURN, 0)], [Put(layout.TURN, await _ticket(who, request))])


async def give_way(client: Client, who: str, request: web.Request) -> list[Delete]:
    """Waits for any other request's turn to end. If the turn is ours, returns the write that ends it."""
    (taken,) = await client.read(Get(layout.TURN))
    if not taken or taken[0].value == await _ticket(who, request):
        return [Delete(each.key) for each in taken]
    until_s = time.monotonic() + TURN_S
    while time.monotonic() < until_s:
        await asyncio.sleep(LOOK_S)
        if revision_of(*await client.read(Get(layout.TURN))) != revision_of(taken):
            return []
    await client.txn([unchanged(layout.TURN, taken)], [Delete(layout.TURN)])
    return []
