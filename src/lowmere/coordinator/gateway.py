"""Farms' connections: WebSockets over mutual TLS, with bounded buffers."""

import asyncio
import contextlib
import socket
import ssl
import struct
import time
from collections import Counter
from collections.abc import Awaitable, Callable

from aiohttp import WSCloseCode, WSMsgType, web

from lowmere.protocol.codec import Malformed, encode
from lowmere.protocol.messages import MAX_FARM_MESSAGE_BYTES, FromFarm, Rejected, ToFarm, from_farm
from lowmere.trust.tls import common_name

# Farms are let in a few at a time, or a storm of reconnects would fill the event loop and silence our beats.
HANDSHAKES_PER_BATCH = 8
BATCH_S = 0.02  # the longest wait for a batch to finish, so that slow farms don't hold up the rest
MAX_HANDSHAKES = 512
HANDSHAKE_S = 20.0
CONNECTIONS_PER_FARM = 4
MESSAGES_PER_SECOND = 256
MAX_UNSENT_BYTES = 2**20  # already waiting when we have more to say


def frame(message: ToFarm) -> bytes:
    """A binary WebSocket frame. Made once, it can be written to any number of farms."""
    data = encode(message)
    if len(data) < 126:
        return struct.pack("!BB", 0x82, len(data)) + data
    if len(data) < 2**16:
        return struct.pack("!BBH", 0x82, 126, len(data)) + data
    return struct.pack("!BBQ", 0x82, 127, len(data)) + data


class Connection:
    def __init__(self, site_id: str, websocket: web.WebSocketResponse, transport: asyncio.Transport) -> None:
        self.site_id = site_id  # from its certificate
        self._websocket, self._transport = websocket, transport
        self._messages, self._counted_since_s = 0, time.monotonic()

    async def receive(self) -> FromFarm | Rejected | None:
        """The next message, or the answer that it deserves if it can't be read, or None at the end."""
        await self._throttle()
        message = await self._websocket.receive()
        if message.type is WSMsgType.ERROR:
            too_big = getattr(message.data, "code", None) == WSCloseCode.MESSAGE_TOO_BIG
            return Rejected(0, "oversized" if too_big else "malformed")
        if message.type not in (WSMsgType.BINARY, WSMsgType.TEXT):
            return None
        if len(message.data) > MAX_FARM_MESSAGE_BYTES:
            return Rejected(0, "oversized", f"at most {MAX_FARM_MESSAGE_BYTES} bytes")
        if message.type is WSMsgType.TEXT:
            return Rejected(0, "malformed", "messages are binary")
        try:
            return from_farm(message.data)
        except Malformed as error:
            return Rejected(0, "malformed", str(error))

    def write(self, framed: bytes) -> None:
        """Never waits. A farm that doesn't read is dropped, and catches up when it connects again."""
        if self._transport.is_closing():
            return
        if self._transport.get_write_buffer_size() > MAX_UNSENT_BYTES:
            self._transport.abort()
        else:
            self._transport.write(framed)

    def close(self) -> None:
        self._transport.abort()

    async def _throttle(self) -> None:
        self._messages += 1
        if self._messages % MESSAGES_PER_SECOND == 0:
            await asyncio.sleep(self._counted_since_s + 1 - time.monotonic())
            self._counted_since_s = time.monotonic()


async def serve(
    host: str, port: int, tls: ssl.SSLContext, converse: Callable[[Connection], Awaitable[None]]
) -> None:
    open_by_farm: Counter[str] = Counter()

    async def handle(request: web.BaseRequest) -> web.StreamResponse:
        transport = request.transport
        if transport is None:
            return web.Response(status=400)
        site_id = common_name(transport.get_extra_info("peercert"))
        if open_by_farm[site_id] >= CONNECTIONS_PER_FARM:
            transport.abort()
            return web.Response(status=429)
        # A little over the limit still gets a typed answer; far over it, the connection is closed.
        websocket = web.WebSocketResponse(max_msg_size=4 * MAX_FARM_MESSAGE_BYTES, compress=False, timeout=1)
        open_by_farm[site_id] += 1
        try:
            with contextlib.suppress(ConnectionError):
                await websocket.prepare(request)
                await converse(Connection(site_id, websocket, transport))
        finally:
            open_by_farm[site_id] -= 1
        return websocket if websocket.prepared else web.Response(status=400)

    loop, server = asyncio.get_running_loop(), web.Server(handle, access_log=None, keepalive_timeout=5)
    room = asyncio.Semaphore(MAX_HANDSHAKES)

    async def shake_hands(accepted: socket.socket) -> None:
        try:
            await loop.connect_accepted_socket(server, accepted, ssl=tls, ssl_handshake_timeout=HANDSHAKE_S)
        except (OSError, TimeoutError):
            accepted.close()
        finally:
            room.release()

    with socket.create_server((host, port), backlog=16384) as listener:
        listener.setblocking(False)
        async with asyncio.TaskGroup() as handshakes:
            while True:
                batch = []
                for _ in range(HANDSHAKES_PER_BATCH):
                    await room.acquire()
                    batch.append(handshakes.create_task(shake_hands(await _accept(listener))))
                await asyncio.wait(batch, timeout=BATCH_S)


async def _accept(listener: socket.socket) -> socket.socket:
    while True:
        try:
            try:
                return listener.accept()[0]
            except BlockingIOError:
                return (await asyncio.get_running_loop().sock_accept(listener))[0]
        except OSError:  # Out of file descriptors, most likely. Farms wait in the backlog meanwhile.
            await asyncio.sleep(0.1)
