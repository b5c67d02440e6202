"""Transactions on one etcd member.

There are no leases, and a watch only says when to look: safety rests on the conditions of each transaction.
"""

import asyncio
import ssl
import zlib
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import TypeVar, cast

import aiohttp
import msgspec
from msgspec import Struct

from lowmere.core.protocol.codec import Malformed, decode
from lowmere.runtime.pki.replica_list_cache import ReplicaListCache
from lowmere.store import grpc
from lowmere.store.batching import Batcher
from lowmere.store.http2 import Headers, Http2Pool, OnData
from lowmere.store.replies import BadRequest as BadRequest
from lowmere.store.replies import Event, Pair, Response, TxnReply, WatchResult, failure_of
from lowmere.store.replies import StoreUnavailable as StoreUnavailable
from lowmere.store.witness import Request, Witnesses

MAX_REQUEST_BYTES = 16 * 2**20
MAX_OPERATIONS = MAX_REQUEST_BYTES  # in each branch of a transaction, so that only its bytes limit it
CONNECTIONS_PER_MEMBER = 100  # so that a witness that hangs takes up none of another's
DEADLINE_S = 1.0
_CHECKSUM_BYTES = 4
_GATEWAY = (":method", "POST"), ("content-type", "application/json"), ("grpc-metadata-hasleader", "true")

Reply = TypeVar("Reply")
T = TypeVar("T")
Default = TypeVar("Default")


class Item(Struct, frozen=True):
    """A key that was read, with its value."""

    key: str
    value: bytes
    revision: int  # of its last change
    created: int = 0  # the revision that made the key
    writes: int = 0  # since then, from 1


class ValueIs(Struct, frozen=True):
    """The condition that a key exists and has this value."""

    key: str
    value: bytes


class RevisionIs(Struct, frozen=True):
    """The condition that a key was last changed at this revision; or with 0, that it does not exist."""

    key: str
    revision: int


class NoneNewer(Struct, frozen=True):
    """The condition that no key in a range was written after this revision; with 0, that there is none."""

    key: str
    end: str | None
    revision: int


class Put(Struct, frozen=True):
    """A write of one key."""

    key: str
    value: bytes
    needs_witness: bool = False  # Another member must judge the transaction's conditions as this one does.


class Get(Struct, frozen=True):
    """A read of one key, or of those from `key` up to but not including `end`. Limit 0 is no limit."""

    key: str
    end: str | None = None
    limit: int = 0
    descending: bool = False
    keys_only: bool = False  # Each item's value is then empty.
    after_revision: int = 0  # Keys that were last written by then are counted, but not returned.
    # If all reads of a transaction with no conditions say so, no quorum is asked. The answer is then what
    # the store held at some moment after all that this member has told of. Another voter still confirms it.
    may_lag: bool = False


class Delete(Struct, frozen=True):
    """A deletion of one key, or of those from `key` up to but not including `end`."""

    key: str
    end: str | None = None


Condition = ValueIs | RevisionIs | NoneNewer
Operation = Put | Get | Delete


class TxnResult(Struct, frozen=True):
    """Whether a transaction's conditions held, what it read, and the store's revision after it."""

    succeeded: bool
    items: list[list[Item]]  # one list per operation of the branch taken; empty for a Put or a Delete
    revision: int
    counts: list[int] = []  # of the keys in each of those reads' ranges


def under(prefix: str, limit: int = 0, descending: bool = False) -> Get:
    """A read of the keys that begin with `prefix`."""
    return Get(prefix, prefix[:-1] + chr(ord(prefix[-1]) + 1), limit, descending)


def value_of(items: Sequence[Item], kind: type[T], default: Default) -> T | Default:
    """The decoded value that a read of one key found, or `default` if there is no such key."""
    return decode(items[0].value, kind) if items else default


def revision_of(items: Sequence[Item]) -> int:
    """The revision that a read of one key found, or 0 if there is no such key."""
    return items[0].revision if items else 0


def unchanged(key: str, items: Sequence[Item]) -> RevisionIs:
    """The condition that a key has not been written, made or deleted since the read that found `items`."""
    return RevisionIs(key, revision_of(items))


class Client:
    """Runs transactions on one etcd member. Create it inside a running event loop.

    Another voter confirms what it reads, unless it `reads_alone`, as one that looks at that very copy does.
    With `kept`, that voter's key must be in the replica list, as a revoked one's member may be left.
    """

    def __init__(
        self,
        url: str,
        tls: ssl.SSLContext,
        deadline_s: float | None = None,
        kept: ReplicaListCache | None = None,
        *,
        reads_alone: bool = False,
    ) -> None:
        self._url, self._deadline_s = url, deadline_s or DEADLINE_S
        self._kept, self._reads_alone = kept, reads_alone
        self._witnesses, self._batcher = Witnesses(self.call), Batcher(self._send)
        self._pool = Http2Pool(tls, CONNECTIONS_PER_MEMBER)

    async def txn(
        self,
        conditions: Sequence[Condition],
        then: Sequence[Operation],
        otherwise: Sequence[Operation] = (),
        deadline_s: float | None = None,
    ) -> TxnResult:
        """Runs `then` if all the conditions hold, else `otherwise`. It is linearizable, even for reads.

        A damaged member could confirm a write that no other applies, unless the write `needs_witness`. Then
        `otherwise` may only read.
        """
        if not any(isinstance(each, Put) and each.needs_witness for each in then):
            only_reads = all(isinstance(each, Get) for each in (*then, *otherwise))
            is_witnessed = only_reads and not self._reads_alone
            return await self._txn(conditions, then, otherwise, deadline_s, is_witnessed)
        judge = partial(self._txn, conditions, (), otherwise, deadline_s, is_witnessed=True)
        if not (result := await judge()).succeeded:
            return result
        if (result := await self._txn(conditions, then, otherwise, deadline_s, is_witnessed=False)).succeeded:
            return result
        if (result := await judge()).succeeded:
            raise StoreUnavailable("the store changed while a write was judged")
        return result

    async def _txn(
        self,
        conditions: Sequence[Condition],
        then: Sequence[Operation],
        otherwise: Sequence[Operation],
        deadline_s: float | None,
        is_witnessed: bool,
    ) -> TxnResult:
        # etcd answers a transaction with no operations from the member's own, possibly stale, copy.
        padding = () if then or otherwise else (Get("/"),)
        request: Request = {
            "compare": [_compare(condition) for condition in conditions],
            "success": [_request(operation) for operation in then],
            "failure": [_request(operation) for operation in otherwise or padding],
        }
        reply = await self._batcher.send(request, deadline_s or self._deadline_s, is_witnessed)
        items = list(map(_items, then if reply.succeeded else otherwise, reply.responses))
        counts = [each.response_range.count if each.response_range else 0 for each in reply.responses]
        return TxnResult(reply.succeeded, items, reply.header.revision, counts)

    async def _send(self, request: Request, deadline_s: float | None, is_witnessed: bool) -> TxnReply:
        if is_witnessed:
            return await self._witnesses.read(request, deadline_s or self._deadline_s)
        return await self.call("kv/txn", request, TxnReply, deadline_s)

    async def read(self, *gets: Get) -> list[list[Item]]:
        """The items of each read, all at one revision."""
        return (await self.txn((), gets)).items

    async def count(self, key: str, end: str) -> int:
        """The number of keys in a range, without reading their values."""
        read = {"request_range": {**_span(Get(key, end)), "count_only": True}}
        request: Request = {"compare": [], "success": [read], "failure": []}
        (found,) = (await self._batcher.send(request, self._deadline_s, not self._reads_alone)).responses
        return found.response_range.count if found.response_range else 0

    async def revisions(self, spans: Sequence[Get], deadline_s: float | None = None) -> dict[str, int]:
        """The revision of each key in these ranges, without its value. It only says when to look."""
        ranges = [{"request_range": {**_span(span), "keys_only": True}} for span in spans]
        reply = await self.call("kv/txn", {"success": ranges}, TxnReply, deadline_s)
        found = [each.response_range.kvs for each in reply.responses if each.response_range]
        return {pair.key.decode(errors="replace"): pair.mod_revision for pairs in found for pair in pairs}

    async def detach_leases(self) -> None:
        """Frees every key from any lease, whose end would delete it. Only an intruder makes one."""
        for lease in (await self.call("lease/leases", {}, _Leases)).leases:
            for key in (await self.call("lease/timetolive", {"ID": lease.id, "keys": True}, _Lease)).keys:
                is_leased = {"key": key, "target": "LEASE", "lease": lease.id}
                again = {"request_put": {"key": key, "ignore_value": True}}
                await self.call("kv/txn", {"compare": [is_leased], "success": [again]}, TxnReply)

    async def watch(self, span: Get, on_change: Callable[[], None]) -> None:
        """Calls `on_change` at the start, and soon after each write in the range, until the watch ends.

        That raises StoreUnavailable, and the caller then opens another.
        """
        await self._watch(_span(span), lambda _: on_change())

    async def watch_events(
        self, span: Get, after_revision: int, on_events: Callable[[list[Item], int], None]
    ) -> None:
        """As `watch`, but `on_events` is given what was written, in order, and the revision that it reaches.

        It is first called with no items. A deleted key has 0 `writes`. No other voter confirms any of it.
        An `after_revision` of 0 is now. An earlier one costs 0.1 s, for etcd to look up the past.
        """

        def on_result(result: WatchResult) -> None:
            if items := [_written(each) for each in result.events]:
                on_events(items, items[-1].revision)
            elif result.created:
                on_events([], after_revision or result.header.revision)

        await self._watch(_span(span) | {"start_revision": after_revision and after_revision + 1}, on_result)

    async def _watch(self, request: dict[str, object], on_result: Callable[[WatchResult], None]) -> None:
        unread = bytearray()

        def on_data(data: bytes) -> None:
            unread.extend(data)
            for result in grpc.WATCH.take_replies(unread, WatchResult):
                if result.canceled:  # A member that catches up from a snapshot leaves the stream open.
                    raise StoreUnavailable("etcd cancelled the watch")
                on_result(result)

        await self._ask(
            grpc.WATCH.path, grpc.HEADERS, grpc.WATCH.encode({"create_request": request}), on_data
        )
        raise StoreUnavailable("etcd ended the watch")

    async def stream(self, path: str, part_type: type[Reply], on_part: Callable[[Reply], object]) -> None:
        """Calls `on_part` with each part of a long reply. Raises StoreUnavailable unless all arrive."""
        unread, silence_s = bytearray(), 10 * self._deadline_s

        def on_data(data: bytes) -> None:
            if not limit.expired():
                limit.reschedule(asyncio.get_running_loop().time() + silence_s)
            *lines, unread[:] = (unread + data).split(b"\n")
            for line in lines:
                if (part := msgspec.json.decode(line).get("result")) is None:
                    raise StoreUnavailable(line[:200].decode(errors="replace"))
                on_part(msgspec.convert(part, part_type, strict=False))

        try:
            async with asyncio.timeout(silence_s) as limit:
                await self._ask(f"v3/{path}", _GATEWAY, b"{}", on_data)
        except (TimeoutError, msgspec.DecodeError) as error:
            raise StoreUnavailable(f"etcd's answer was cut short: {error}") from None
        if unread:
            raise StoreUnavailable(unread[:200].decode(errors="replace"))

    async def call(
        self,
        path: str,
        request: object,
        reply_type: type[Reply],
        deadline_s: float | None = None,
        url: str = "",
    ) -> Reply:
        """The reply to any request, as etcd's gateway names it. Raises StoreUnavailable or BadRequest.

        `url` is another member's.
        """
        if method := grpc.METHODS.get(path):
            headers, body = await self._fetch(
                method.path, grpc.HEADERS, method.encode(request), deadline_s, url
            )
            grpc.require_success(headers)
            if not (replies := method.take_replies(body, reply_type)):
                raise StoreUnavailable("etcd's answer was cut short")
            return cast(Reply, replies[0])
        headers, body = await self._fetch(
            f"v3/{path}", _GATEWAY, msgspec.json.encode(request), deadline_s, url
        )
        if headers.get(":status") != "200":
            raise _failure(body)
        # Not strict, because the gateway writes 64-bit numbers as strings.
        return msgspec.json.decode(body, type=reply_type, strict=False)

    async def metrics(self, deadline_s: float) -> bytes:
        """The member's metrics, in Prometheus's text format. Raises StoreUnavailable."""
        return bytes((await self._fetch("metrics", ((":method", "GET"),), b"", deadline_s))[1])

    async def _fetch(
        self, path: str, headers: Headers, data: bytes, deadline_s: float | None, url: str = ""
    ) -> tuple[Mapping[str, str], bytearray]:
        deadline_s, body = deadline_s or self._deadline_s, bytearray()
        try:
            async with asyncio.timeout(deadline_s):
                return await self._ask(path, headers, data, body.extend, url), body
        except TimeoutError:
            raise StoreUnavailable(f"etcd did not answer within {deadline_s:g} s") from None

    async def _ask(
        self, path: str, headers: Headers, data: bytes, on_data: OnData, url: str = ""
    ) -> Mapping[str, str]:
        if self._pool.is_closed:
            raise StoreUnavailable("the connection to etcd has been closed")
        check_key = partial(self._require_listed, url) if url else None
        try:
            return await self._pool.send(f"{url or self._url}/{path}", headers, data, on_data, check_key)
        except (aiohttp.ClientError, OSError) as error:
            raise StoreUnavailable(f"etcd can't be reached: {error}") from None

    def _require_listed(self, url: str, key: bytes) -> None:
        if self._kept and not any(each.tls_key == key for each in self._kept.refresh().replicas):
            raise StoreUnavailable(f"{url} lacks its key in the replica list")

    async def close(self) -> None:
        """Closes the connections."""
        await self._pool.close()


class _Lease(Struct, rename={"id": "ID"}):
    id: int = 0
    keys: list[bytes] = []


class _Leases(Struct):
    leases: list[_Lease] = []


class _Error(Struct):
    code: int
    message: str


async def read_record(client: Client, key: str, kind: type[T], deadline_s: float | None = None) -> T | None:
    """A key's value, for records that can be made again: None if it is missing or can't be read."""
    try:
        return value_of((await client.txn((), [Get(key)], (), deadline_s)).items[0], kind, None)
    except Malformed:
        return None


def _failure(body: bytearray) -> Exception:
    try:
        error = msgspec.json.decode(body, type=_Error)
    except msgspec.DecodeError:
        return StoreUnavailable(body[:200].decode(errors="replace"))
    return failure_of(error.code, error.message)


def _compare(condition: Condition) -> dict[str, object]:
    if isinstance(condition, ValueIs):
        key = condition.key.encode()
        return {"key": key, "target": "VALUE", "value": with_checksum(key, condition.value)}
    if isinstance(condition, NoneNewer):
        return {**_span(condition), "target": "MOD", "result": "LESS", "mod_revision": condition.revision + 1}
    return {"key": condition.key.encode(), "target": "MOD", "mod_revision": condition.revision}


def _request(operation: Operation) -> dict[str, object]:
    if isinstance(operation, Put):
        key = operation.key.encode()
        return {"request_put": {"key": key, "value": with_checksum(key, operation.value)}}
    span = _span(operation)
    if isinstance(operation, Get):
        order = {"sort_order": "DESCEND"} if operation.descending else {}
        span |= {"keys_only": True} if operation.keys_only else {}
        span |= {"serializable": True} if operation.may_lag else {}
        span |= {"min_mod_revision": operation.after_revision + 1} if operation.after_revision else {}
        return {"request_range": {**span, **order, "limit": operation.limit}}
    return {"request_delete_range": span}


def _span(operation: Get | Delete | NoneNewer) -> dict[str, object]:
    return {"key": operation.key.encode(), "range_end": (operation.end or "").encode()}


def _items(operation: Operation, response: Response) -> list[Item]:
    if not isinstance(operation, Get) or response.response_range is None:
        return []
    return list(map(_bare_item if operation.keys_only else _item, response.response_range.kvs))


def _written(event: Event) -> Item:
    return _item(event.kv) if event.type == "PUT" else _bare_item(event.kv)


def _bare_item(pair: Pair) -> Item:
    return Item(pair.key.decode(errors="replace"), b"", pair.mod_revision, pair.create_revision, pair.version)


def _item(pair: Pair) -> Item:
    if (value := without_checksum(pair.key, pair.value)) is None:
        raise StoreUnavailable(
            f"the value of {pair.key.decode(errors='replace')} fails its checksum on this replica, "
            "which will copy the store afresh if others have it"
        )
    return Item(pair.key.decode(), value, pair.mod_revision, pair.create_revision, pair.version)


def with_checksum(key: bytes, value: bytes) -> bytes:
    """The value as it is stored, with a CRC-32 of its key and itself, since etcd's database has none."""
    return value + zlib.crc32(value, zlib.crc32(key)).to_bytes(_CHECKSUM_BYTES, "big")


def without_checksum(key: bytes, stored: bytes) -> bytes | None:
    """The value that was put, or None if it or its key has changed since."""
    value = stored[:-_CHECKSUM_BYTES]
    return value if with_checksum(key, value) == stored else None
