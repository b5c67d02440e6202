"""Farms' and feeder meters' connections: WebSockets over mutual TLS, with bounded buffers."""

import asyncio
import contextlib
import hashlib
import logging
import math
import ssl
import struct
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, Mapping
from functools import partial
from typing import NamedTuple

from aiohttp import WSCloseCode, WSMsgType, hdrs, web

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.differences import Difference
from lowmere.core.protocol.messages import (
    MAX_FARM_MESSAGE_BYTES,
    NAMED_FOR,
    FromFarm,
    Rejected,
    ToFarm,
)
from lowmere.core.protocol.meter_messages import ToMeter
from lowmere.replica.link.admission import CONNECTIONS_PER_FARM, HandshakeLimiter
from lowmere.replica.link.batches import MAX_BATCH_BYTES, Wire
from lowmere.replica.link.coalescing import Coalescer
from lowmere.replica.link.greeting import read_message
from lowmere.runtime.pki.authority import public_der
from lowmere.runtime.pki.tls import common_name, metered_feeder, peer_key
from lowmere.runtime.pki.tls_transport import TlsTransport
from lowmere.runtime.pki.websocket import receive_bytes
from lowmere.runtime.tcp_info import TcpInfo, tcp_info

log = logging.getLogger(__name__)

MESSAGES_PER_SECOND = 256
BYTES_PER_MESSAGE = 8192  # A longer message counts as several.
MAX_UNSENT_BYTES = 2 * 2**20  # already waiting when we have more to say, beyond what we said in one go
MAX_UNPROVEN_BYTES = 128 * 2**10  # received, until the register has accepted the key
MAX_ANSWERED_BYTES = 256 * 2**10  # A longer message closes the connection.
WORKERS_PATH = "/link"
LOG_EVERY_S = 600.0  # between lines in the log about one farm


def frame(message: ToFarm | ToMeter | Difference) -> bytes:
    """A binary WebSocket frame. Made once, it can be written to any number of farms."""
    data = encode(message)
    if len(data) < 126:
        return struct.pack("!BB", 0x82, len(data)) + data
    if len(data) < 2**16:
        return struct.pack("!BBH", 0x82, 126, len(data)) + data
    return struct.pack("!BBQ", 0x82, 127, len(data)) + data


def unframe(framed: bytes) -> bytes:
    """The encoded message in what `frame` has made."""
    return framed[{126: 4, 127: 10}.get(framed[1], 2) :]


class RateLimitedLog:
    """Names farms that misbehave in the log, but too seldom for them to fill it."""

    def __init__(self) -> None:
        self._logged_s: dict[str, float] = {}
        self._unlogged: Counter[str] = Counter()
        self._key_logged_s: dict[bytes, float] = {}

    def add(self, site_id: str, what: str) -> None:
        """Log what a farm did wrong, unless it has been named in the last LOG_EVERY_S."""
        if time.monotonic() < self._logged_s.get(site_id, -math.inf) + LOG_EVERY_S:
            self._unlogged[site_id] += 1
            return
        self._logged_s[site_id], more = time.monotonic(), self._unlogged.pop(site_id, 0)
        message = "farm %s misbehaved: %r (and %d times since it was last named)"
        log.warning(message, site_id, what, more, extra={"farm": site_id})

    def add_rejection(self, site_id: str, answer: Rejected) -> None:
        """Log a rejection that no honest farm would have earned."""
        if answer.reason in NAMED_FOR or answer.reason == "unknown":
            self.add(site_id, f"{answer.reason}: {answer.detail}")

    def add_excess(self, site_id: str, key: bytes, refusal: str | None) -> None:
        """Log a key with too many connections. If the register refuses it, its holder is not the farm."""
        if time.monotonic() >= self._key_logged_s.get(key, -math.inf) + LOG_EVERY_S:
            self._key_logged_s[key] = time.monotonic()
            message = "key %s, in the name of farm %s, opened more than %d connections at once%s"
            why = f": {refusal}" if refusal else ""
            log.warning(message, key.hex()[:16], site_id, CONNECTIONS_PER_FARM, why, extra={"farm": site_id})


class PeerSocket:
    """One farm's or meter's WebSocket, with limits on the size and the rate of its messages."""

    def __init__(
        self,
        site_id: str,
        websocket: web.WebSocketResponse,
        transport: asyncio.Transport,
        bad_peers: RateLimitedLog,
        admit: Callable[[], None],
        on_message: Callable[[], None],
    ) -> None:
        self._on_message = on_message
        self.admit = admit  # Call it once the register has accepted the key.
        self.site_id = site_id  # from its certificate; or the id of a meter
        self._websocket, self._transport, self._bad_peers = websocket, transport, bad_peers
        self.key_der = public_der(peer_key(transport))
        self._burst_bytes = self._longest_burst_bytes = 0  # of long messages, in one turn of the event loop
        self.count_silence_by(int)
        self.count_rate_by(time.monotonic)

    @property
    def fingerprint(self) -> bytes:
        """The SHA-256 of the peer's TLS key."""
        return hashlib.sha256(self.key_der).digest()

    def count_rate_by(self, uptime_s: Callable[[], float]) -> None:
        """Apply the limit on messages a second by this clock, from now on."""
        self._uptime_s, self._messages, self._counted_since_s = uptime_s, 0, uptime_s()

    def count_silence_by(self, looks: Callable[[], int]) -> None:
        """Note this count in `heard_look`, now and at each message."""
        self._looks, self.heard_look = looks, looks()

    async def receive(self) -> FromFarm | Rejected | None:
        """As `receive_bytes`, but the message is decoded."""
        data = await self.receive_bytes()
        return None if data is None else read_message(data)

    async def receive_bytes(self) -> bytes | Rejected | None:
        """The next message; or the rejection to send, if its size or framing is wrong; or None at the end."""
        while True:
            await self._throttle()
            message = await self._websocket.receive()
            self.heard_look = self._looks()
            self._on_message()
            if message.type is WSMsgType.PING:
                self.write(struct.pack("!BB", 0x8A, len(message.data)) + message.data)
            elif message.type is not WSMsgType.PONG:
                break
        if message.type is WSMsgType.ERROR:
            code = getattr(message.data, "code", None)  # Without one, the network failed and not the farm.
            return code and Rejected(0, "oversized" if code == WSCloseCode.MESSAGE_TOO_BIG else "malformed")
        if message.type not in (WSMsgType.BINARY, WSMsgType.TEXT):
            return None
        self._messages += len(message.data) // BYTES_PER_MESSAGE
        if len(message.data) > MAX_FARM_MESSAGE_BYTES:
            return Rejected(0, "oversized", f"at most {MAX_FARM_MESSAGE_BYTES} bytes")
        if message.type is WSMsgType.TEXT:
            return Rejected(0, "malformed", "messages are binary")
        return bytes(message.data)

    def reject(self, answer: Rejected) -> None:
        """Send a rejection, and log the peer if no honest farm would have earned it."""
        self._bad_peers.add_rejection(self.site_id, answer)
        self.write(frame(answer))

    def write(self, framed: bytes) -> None:
        """Send a frame, without waiting. A farm that doesn't read is dropped, and catches up later."""
        if self._transport.is_closing():
            return
        if len(framed) > BYTES_PER_MESSAGE:  # A keeper's questions grow with the roster, and come together.
            if not self._burst_bytes:
                asyncio.get_running_loop().call_soon(self._end_burst)
            self._burst_bytes += len(framed)
            self._longest_burst_bytes = max(self._longest_burst_bytes, self._burst_bytes)
        if self._transport.get_write_buffer_size() > MAX_UNSENT_BYTES + self._longest_burst_bytes:
            self._transport.abort()
        else:
            self._transport.write(framed)

    def tcp_info(self) -> TcpInfo | None:
        """The connection's progress, if that is known."""
        return tcp_info(self._transport)

    def close(self) -> None:
        """Drop the connection at once, with anything that is unsent."""
        self._transport.abort()

    def finish(self) -> None:
        """Close the connection, after what has been written."""
        self._transport.close()

    def _end_burst(self) -> None:
        self._burst_bytes = 0

    async def _throttle(self) -> None:
        self._messages += 1
        if self._messages >= MESSAGES_PER_SECOND:
            await asyncio.sleep(self._counted_since_s + 1 - self._uptime_s())
            self._messages, self._counted_since_s = 0, self._uptime_s()


class Workers(NamedTuple):
    """How a port takes workers' links. The first two are given the fingerprint of the peer's key."""

    is_listed: Callable[[bytes], bool]
    serve: Callable[[bytes, Wire], Awaitable[None]]
    hosts: Callable[[], Iterable[str]] = tuple  # from which they dial
    are_stalled: Callable[[], bool] = bool  # for want of a store


def _turn_away(request: web.BaseRequest, bad_peers: RateLimitedLog) -> web.Response:
    if transport := request.transport:
        if certificate := transport.get_extra_info("peercert"):
            bad_peers.add(common_name(certificate), "malformed: not a request for a plain WebSocket")
        transport.abort()
    return web.Response(status=400)


class _Http(web.RequestHandler):
    limiter: HandshakeLimiter
    bad_peers: RateLimitedLog
    received_bytes = 0

    def data_received(self, data: bytes) -> None:
        self.received_bytes += len(data)
        if self.received_bytes > MAX_UNPROVEN_BYTES and self.limiter.is_unproven(self) and self.transport:
            self.transport.abort()
        else:
            super().data_received(data)

    def connection_lost(self, exc: BaseException | None) -> None:
        super().connection_lost(exc)
        self.limiter.ended(self)

    async def finish_response(
        self, request: web.BaseRequest, resp: web.StreamResponse, start_time: float | None
    ) -> tuple[web.StreamResponse, bool]:
        """A WebSocket keeps its last error, whose traceback would keep the TLS buffers, in a cycle."""
        try:
            return await super().finish_response(request, resp, start_time)
        finally:
            if isinstance(resp, web.WebSocketResponse) and (error := resp.exception()):
                error.__traceback__ = error.__context__ = None

    def handle_error(
        self,
        request: web.BaseRequest,
        status: int = 500,
        exc: BaseException | None = None,
        message: str | None = None,
    ) -> web.StreamResponse:
        """aiohttp would log a traceback for each bad request, and no name."""
        return (
            _turn_away(request, self.bad_peers)
            if status < 500
            else super().handle_error(request, status, exc, message)
        )


async def serve(
    host: str,
    port: int,
    tls: ssl.SSLContext,
    converse: Callable[[PeerSocket], Awaitable[None]],
    on_excess: Callable[[str, bytes], None],
    converse_with_meter: Callable[[str, PeerSocket], Awaitable[None]],
    headers: Callable[[], Mapping[str, str]] = dict,
    most_waiting: Callable[[], int] = int,
    is_registered: Callable[[str, bytes], bool] = lambda site_id, key: False,
    workers: Workers | None = None,
    peer_log: RateLimitedLog | None = None,
    farms_headers: Callable[[str, bytes], Mapping[str, str]] = lambda site_id, key: {},
    shared_coalescer: Coalescer | None = None,
) -> None:
    """Serve farms and meters on a port, until cancelled.

    The certificate alone decides whether a connection is a farm's or a meter's, and a meter's feeder.
    `on_excess` is given the name and fingerprint of a key with too many connections. `headers` go with
    each answer, and hold the replica list. `most_waiting` and `is_registered` are for `HandshakeLimiter`.
    `farms_headers` go only to a farm, and are given its name and its key's fingerprint.
    `shared_coalescer` is told of other messages too.
    """
    bad_peers, coalescer = peer_log or RateLimitedLog(), shared_coalescer or Coalescer()

    async def handle(request: web.BaseRequest) -> web.StreamResponse:
        is_link = request.path == WORKERS_PATH
        # A little over the limit still gets a typed answer; far over it, the connection is closed.
        websocket = web.WebSocketResponse(
            max_msg_size=MAX_BATCH_BYTES if is_link else MAX_ANSWERED_BYTES + 1,
            compress=False,
            timeout=1,
            autoping=False,
        )
        transport = request.transport
        certificate = transport and transport.get_extra_info("peercert")
        if not transport or not certificate or not _is_plain(request, websocket):
            return _turn_away(request, bad_peers)
        admit = partial(limiter.admit, request.protocol)
        connection = PeerSocket(
            common_name(certificate), websocket, transport, bad_peers, admit, coalescer.note_message
        )
        if is_link and not (workers and workers.is_listed(connection.fingerprint)):
            transport.abort()
            return web.Response(status=403)
        with contextlib.suppress(ConnectionError):
            websocket.headers.update(headers())
            if (feeder_id := metered_feeder(certificate)) is None and not is_link:
                websocket.headers.update(farms_headers(connection.site_id, connection.fingerprint))
            await websocket.prepare(request)
            if is_link and workers:
                admit()
                if isinstance(transport, TlsTransport):
                    transport.read_eagerly()
                stream = Wire(websocket.send_bytes, partial(receive_bytes, websocket), connection.tcp_info)
                with contextlib.closing(connection):
                    await workers.serve(connection.fingerprint, stream)
            elif feeder_id is None:
                if isinstance(transport, TlsTransport):  # Datagrams, links and meters never wait for farms.
                    transport.read_through(limiter.reads)
                await converse(connection)
            else:
                await converse_with_meter(feeder_id, connection)
        return websocket if websocket.prepared else web.Response(status=400)

    loop, server = asyncio.get_running_loop(), web.Server(handle)

    def http() -> _Http:
        protocol = _Http(server, loop=loop, access_log=None, keepalive_timeout=5)  # type: ignore[arg-type]
        protocol.limiter, protocol.bad_peers = limiter, bad_peers
        return protocol

    limiter: HandshakeLimiter = HandshakeLimiter(
        tls,
        http,
        on_excess,
        most_waiting,
        is_registered,
    )
    coalescer.peers, coalescer.has_other_work = limiter.peers, limiter.has_queue
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(coalescer.run())
        tasks.create_task(limiter.drop_closing())
        if workers:
            limiter.is_store_stalled = workers.are_stalled
            tasks.create_task(limiter.keep_preferring(workers.hosts))
        await limiter.serve(host, port)


def _is_plain(request: web.BaseRequest, websocket: web.WebSocketResponse) -> bool:
    if request.body_exists or hdrs.SEC_WEBSOCKET_PROTOCOL in request.headers:
        return False
    try:
        return websocket.can_prepare(request).ok
    except ValueError:  # a key that is not ASCII
        return False
