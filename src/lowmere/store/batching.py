"""Sends transactions that are made together as one request, so that many feeders cost few round trips.

Each caller gets an answer that it could have got alone. Nothing waits on a timer, or for an earlier request.
Nested transactions would be simpler, but etcd logs even those that only read, and `replay.py` reads none.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterator, Sequence
from typing import Any, NamedTuple

import msgspec

from lowmere.store.replies import BadRequest, Response, TxnReply
from lowmere.store.witness import Request

MOST_TOGETHER = 64  # transactions in one request
MOST_BYTES = 2**15  # of values in a transaction that shares a request; a larger one would hold up the rest
MERGED_TRIES = 3  # of writes whose conditions keep failing, before each goes alone
WOKEN_AT_ONCE = 8  # callers in one turn of the event loop, so that heartbeats get through between them

Send = Callable[
    [Request, float, bool], Awaitable[TxnReply]
]  # given its deadline, and whether it is witnessed
Ask = Callable[[Request], Awaitable[TxnReply]]
Span = tuple[bytes, bytes]  # from the first key up to the second


class _Kind(NamedTuple):
    """What transactions must have in common to share a request."""

    only_reads: bool
    has_puts: bool  # A store that is over its quota refuses a request with any, but takes deletions.
    deadline_s: float
    is_witnessed: bool


class _Waiting(NamedTuple):
    request: Request
    reply: asyncio.Future[TxnReply]


class Batcher:
    """Gathers transactions until a turn of the event loop adds none."""

    def __init__(self, send: Send) -> None:
        self._send = send
        self._gathering: dict[_Kind, list[_Waiting]] = {}
        self._tasks: set[asyncio.Task[None]] = set()

    async def send(self, request: Request, deadline_s: float, is_witnessed: bool) -> TxnReply:
        """The reply to a transaction, as `Client.call` takes it. Raises what sending it would."""
        only_reads = all("request_range" in each for each in request["success"] + request["failure"])
        if not _may_share(request, only_reads):
            return await self._send(request, deadline_s, is_witnessed)
        has_puts = any("request_put" in each for each in request["success"])
        kind = _Kind(only_reads, has_puts, deadline_s, is_witnessed)
        if len(self._gathering.get(kind, ())) in (0, MOST_TOGETHER):
            self._gathering[kind] = []
            self._tasks.add(task := asyncio.create_task(self._gather(kind, self._gathering[kind])))
            task.add_done_callback(self._tasks.discard)
        self._gathering[kind].append(waiting := _Waiting(request, asyncio.get_running_loop().create_future()))
        return await waiting.reply

    async def _gather(self, kind: _Kind, batch: list[_Waiting]) -> None:
        size = 0
        while size < len(batch):
            size = len(batch)
            await asyncio.sleep(0)
        if self._gathering.get(kind) is batch:
            del self._gathering[kind]
        batch = [each for each in batch if not each.reply.cancelled()]
        if len(batch) == 1:
            await self._answer(kind, batch)
            return
        alone = set() if kind.only_reads else _dependent([each.request for each in batch])
        together = [each for at, each in enumerate(batch) if at not in alone]
        parts = [together, *([batch[at]] for at in sorted(alone))]
        await asyncio.gather(*(self._answer(kind, part) for part in parts if part))

    async def _answer(self, kind: _Kind, batch: list[_Waiting]) -> None:
        def send(request: Request) -> Awaitable[TxnReply]:
            return self._send(request, kind.deadline_s, kind.is_witnessed)

        requests, send_all = [each.request for each in batch], _read_all if kind.only_reads else _write_all
        try:
            replies = {0: await send(requests[0])} if len(batch) == 1 else await send_all(requests, send)
        except Exception as error:
            for each in batch:
                if not each.reply.done():
                    each.reply.set_exception(error)
            return
        for count, (at, reply) in enumerate(sorted(replies.items()), 1):
            if not batch[at].reply.done():
                batch[at].reply.set_result(reply)
            if count % WOKEN_AT_ONCE == 0:
                await asyncio.sleep(0)
        left = [each for at, each in enumerate(batch) if at not in replies and not each.reply.done()]
        await asyncio.gather(*(self._answer(kind, [each]) for each in left))


def _may_share(request: Request, only_reads: bool) -> bool:
    """Whether its conditions are all on revisions, and it only reads, or writes a little if they hold."""
    if any(each["target"] != "MOD" for each in request["compare"]):
        return False
    if only_reads:
        return True
    size = sum(len(each["request_put"]["value"]) for each in request["success"] if "request_put" in each)
    reads = [["request_range" in each for each in request[branch]] for branch in ("success", "failure")]
    return size <= MOST_BYTES and not any(reads[0]) and all(reads[1])


class _Reads:
    """The reads of many transactions, each once: those that judge their conditions, and their `branches`."""

    def __init__(self, requests: Sequence[Request], branches: Sequence[str]) -> None:
        self.ranges: list[Any] = []
        self._places: dict[bytes, int] = {}
        self._plans = [
            (
                [(each, self._place_of(_read_for(each))) for each in request["compare"]],
                {branch: list(map(self._place_of, request[branch])) for branch in branches},
            )
            for request in requests
        ]

    def _place_of(self, read: Any) -> int:
        place = self._places.setdefault(msgspec.msgpack.encode(read), len(self.ranges))
        if place == len(self.ranges):
            self.ranges.append(read)
        return place

    def replies(self, found: TxnReply) -> Iterator[TxnReply]:
        """Each transaction's, given the answer to `ranges`. A branch that was not read has no responses."""
        for conditions, branches in self._plans:
            succeeded = all(_holds(each, found.responses[place]) for each, place in conditions)
            places = branches.get("success" if succeeded else "failure", ())
            yield TxnReply(found.header, succeeded, [found.responses[place] for place in places])


def _read_for(condition: dict[str, Any]) -> dict[str, Any]:
    span = {"key": condition["key"], "range_end": condition.get("range_end", b"")}
    return {"request_range": span | {"keys_only": True}}


def _holds(condition: dict[str, Any], found: Response) -> bool:
    pairs = found.response_range.kvs if found.response_range else []
    revision, wanted = max((each.mod_revision for each in pairs), default=0), condition["mod_revision"]
    return bool(revision < wanted if condition.get("result") == "LESS" else revision == wanted)


async def _read_all(requests: Sequence[Request], send: Ask) -> dict[int, TxnReply]:
    """The replies, by place. What is read only if a condition fails may be large, so it is read apart."""

    async def read(requests: Sequence[Request], *branches: str) -> Iterator[TxnReply]:
        reads = _Reads(requests, branches)
        ranges = reads.ranges or requests[0]["failure"]  # With none, a member would answer from its own copy.
        return reads.replies(await send({"compare": [], "success": ranges, "failure": []}))

    with contextlib.suppress(BadRequest):  # Each then goes alone.
        replies = dict(enumerate(await read(requests, "success")))
        if again := [at for at, each in replies.items() if not each.succeeded and requests[at]["failure"]]:
            replies.update(
                zip(again, await read([requests[at] for at in again], "success", "failure"), strict=True)
            )
        return replies
    return {}


async def _write_all(requests: Sequence[Request], send: Ask) -> dict[int, TxnReply]:
    """Makes all the writes if all the conditions hold. If not, it reads which did, and sends those again.

    It returns the replies by place. Those that have none were not written, and must go alone.
    """
    replies, left = dict[int, TxnReply](), dict(enumerate(requests))
    for _ in range(MERGED_TRIES):
        if len(left) < 2:
            break
        reads = _Reads(list(left.values()), ["failure"])
        merged = {
            part: [each for one in left.values() for each in one[part]] for part in ("compare", "success")
        }
        try:
            found = await send(merged | {"failure": reads.ranges})
        except BadRequest:  # It may be one caller's mistake, or too much for one request.
            break
        if found.succeeded:
            replies |= {
                at: TxnReply(found.header, True, [Response()] * len(left[at]["success"])) for at in left
            }
        else:
            judged = zip(left, reads.replies(found), strict=True)
            replies |= {at: reply for at, reply in judged if not reply.succeeded}
        left = {at: each for at, each in left.items() if at not in replies}
    return replies


def _dependent(requests: Sequence[Request]) -> set[int]:
    """Those that write a key that another names, or name one that another writes.

    etcd judges all conditions before any write, so these can't share a request.
    """
    spans = sorted((*span, writes, at) for at, each in enumerate(requests) for span, writes in _spans(each))
    found, open_spans = set[int](), list[tuple[bytes, bool, int]]()
    for first, end, writes, at in spans:
        open_spans = [each for each in open_spans if each[0] > first]
        for _, other_writes, other in open_spans:
            if other != at and (writes or other_writes):
                found |= {at, other}
        open_spans.append((end, writes, at))
    return found


def _spans(request: Request) -> Iterator[tuple[Span, bool]]:
    """Each range of keys that it names, and whether it writes there."""
    operations = (pair for each in request["success"] + request["failure"] for pair in each.items())
    for name, named in (*(("compare", each) for each in request["compare"]), *operations):
        span = named["key"], named.get("range_end") or named["key"] + b"\0"
        yield span, name in ("request_put", "request_delete_range")
