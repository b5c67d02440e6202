"""A second voter's word that what one member has read is so.

Each member judges a transaction's conditions by its own database, where no checksum covers a revision. With a
damaged one it can miss a write that the others apply, and it can't tell. So its answer counts only if another
voter finds the same keys, last written at the same revisions. The values have checksums, and are not sent.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, TypeVar

from lowmere.store.replies import Members, StoreUnavailable, TxnReply

TRIES = 5  # A write between two members' answers can make them judge the conditions differently.
AGAIN_S = 0.1  # A voter that has just started counts in the quorum a moment before it answers clients.
USUAL_S = 0.05  # after our own answer, for that of the last witness; then all the others are asked too

T = TypeVar("T")
Request = dict[str, list[Any]]  # a transaction that only reads, as the gateway takes it
Call = Callable[[str, object, type[Any], float, str], Coroutine[Any, Any, Any]]  # as `Client.call`


class CopiesDiffer(StoreUnavailable):
    """This member has read something else than another. One of them is damaged."""


class Witnesses:
    """Reads from one member, and has any other voter confirm it."""

    def __init__(self, call: Call) -> None:
        self._call = call
        self._requests: set[asyncio.Task[Any]] = set()
        self._usual = ""  # the URL of the voter that confirmed the last read

    async def read(self, request: Request, deadline_s: float) -> TxnReply:
        """The member's own reply. Raises StoreUnavailable unless another voter agrees, or there is none."""
        until_s, mine = time.monotonic() + deadline_s, self._start(self._txn(request, deadline_s))
        asks: dict[asyncio.Task[TxnReply], str] = {}  # under way, and to which URL
        differ: set[str] = set()
        if usual := self._usual:
            asks[self._start(self._confirmed_by(usual, request, mine, deadline_s))] = usual
            await mine
            done, _ = await asyncio.wait(asks, timeout=USUAL_S)
            if done and (confirmed := await self._first_confirmed(asks, differ, until_s)):
                return confirmed
        while True:
            listed: Members = await self._call("cluster/member/list", {}, Members, deadline_s, "")
            others = [
                each for each in listed.members if each.id != listed.header.member_id and not each.is_learner
            ]
            urls = {url for each in others for url in each.client_urls} - differ - set(asks.values())
            asks |= {self._start(self._confirmed_by(url, request, mine, deadline_s)): url for url in urls}
            reply = await mine
            if not others:
                self._usual = ""
                return reply
            if confirmed := await self._first_confirmed(asks, differ, until_s):
                return confirmed
            if asks:
                continue
            if len(differ) == len(others):
                raise CopiesDiffer("this replica's copy of the store differs from the others'")
            if differ or time.monotonic() >= until_s:
                raise StoreUnavailable("no other replica confirms what this one's copy of the store holds")
            await asyncio.sleep(AGAIN_S)

    async def _confirmed_by(
        self, url: str, request: Request, first: Awaitable[TxnReply], deadline_s: float
    ) -> TxnReply:
        if _may_lag(request):
            if await self._held_then(url, request, await first, deadline_s):
                return await first
            request = _with_options(request, serializable=False)
        theirs, mine = await self._txn(_keys_of(request), deadline_s, url), await first
        for _ in range(TRIES):
            if mine.succeeded == theirs.succeeded:
                if _found(mine) == _found(theirs):
                    return mine
                # A write may have come between the two, so they are compared as of our revision. That must be
                # no earlier than theirs, since a member that has missed a write is a revision behind.
                if (revision := mine.header.revision) >= theirs.header.revision:
                    then = _keys_of(
                        {"success": request["success" if mine.succeeded else "failure"]}, revision
                    )
                    if _found(mine) == _found(await self._txn(then, deadline_s, url)):
                        return mine
                    break
            else:
                theirs = await self._txn(_keys_of(request), deadline_s, url)
            mine = await self._txn(request, deadline_s)
        raise CopiesDiffer

    async def _held_then(self, url: str, request: Request, mine: TxnReply, deadline_s: float) -> bool:
        """Whether that voter held the same at our revision. It asks a quorum only if it is not yet there."""
        then = _keys_of(request, mine.header.revision)
        try:
            theirs = await self._txn(then, deadline_s / 2, url)
        except StoreUnavailable:
            theirs = await self._txn(_with_options(then, serializable=False), deadline_s / 2, url)
        return _found(mine) == _found(theirs)

    async def _txn(self, request: Request, deadline_s: float, url: str = "") -> TxnReply:
        reply: TxnReply = await self._call("kv/txn", request, TxnReply, deadline_s, url)
        return reply

    def _start(self, request: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        """It runs to its end even if another has answered first: to cancel it would cost its connection."""
        self._requests.add(task := asyncio.create_task(request))
        task.add_done_callback(self._forget)
        return task

    def _forget(self, task: asyncio.Task[Any]) -> None:
        self._requests.discard(task)
        if not task.cancelled():
            task.exception()  # so that it is not logged

    async def _first_confirmed(
        self, asks: dict[asyncio.Task[TxnReply], str], differ: set[str], until_s: float
    ) -> TxnReply | None:
        """Takes out the asks as they end. None once all have, or once one that failed is due again."""
        again_s = None
        while asks:
            done, _ = await asyncio.wait(asks, timeout=again_s, return_when=asyncio.FIRST_COMPLETED)
            if not done:
                break
            for ask in done:
                url = asks.pop(ask)
                try:
                    confirmed, self._usual = ask.result(), url
                    return confirmed
                except CopiesDiffer:
                    differ.add(url)
                except StoreUnavailable:
                    again_s = AGAIN_S if time.monotonic() < until_s else None
        return None


def _keys_of(request: Request, revision: int = 0) -> Request:
    """The same reads without their values, as of a revision; 0 is the latest."""
    return _with_options(request, keys_only=True, revision=revision)


def _may_lag(request: Request) -> bool:
    reads = request["success"] + request["failure"]
    return not request["compare"] and all(each["request_range"].get("serializable") for each in reads)


def _with_options(request: Request, **options: object) -> Request:
    return request | {
        branch: [{"request_range": each["request_range"] | options} for each in request[branch]]
        for branch in request.keys() - {"compare"}
    }


def _found(reply: TxnReply) -> list[tuple[int, list[tuple[bytes, int]]]]:
    ranges = [each.response_range for each in reply.responses if each.response_range]
    return [(each.count, [(pair.key, pair.mod_revision) for pair in each.kvs]) for each in ranges]
