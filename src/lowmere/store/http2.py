"""HTTP/2 requests to etcd, on aiohttp's pooled connections. gRPC needs HTTP/2, and aiohttp speaks none.

A connection carries one request at a time, and is closed if that fails or is given up. So no request waits
behind another, and none is sent into a link that has gone silent. That leaves only framing and flow control
(RFC 9113) to do here. `h2` and `grpcio` took three times the CPU: see journal/decisions/between-rounds.md.
"""

import asyncio
import ssl
import struct
from collections.abc import Callable, Mapping
from functools import lru_cache, partial
from typing import cast

import aiohttp
import hpack
from aiohttp.client_proto import ResponseHandler
from yarl import URL

from lowmere.runtime.pki.keyed_response import server_key_of
from lowmere.store.connector import PatientConnector

MOST_URLS = 64  # whose requests are kept ready
_NO_TIMEOUT = aiohttp.ClientTimeout()

_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
_FRAME = struct.Struct(">IBI")  # its length and type, its flags, and its stream
_SETTING, _NUMBER = struct.Struct(">HI"), struct.Struct(">I")
_DATA, _HEADERS, _RESET, _SETTINGS, _PING, _GO_AWAY, _WINDOW_UPDATE = 0, 1, 3, 4, 6, 7, 8  # types of frame
_END_STREAM, _ACK, _END_HEADERS = 1, 1, 4  # flags
_HEADER_TABLE_SIZE, _ENABLE_PUSH, _INITIAL_WINDOW_SIZE, _MAX_FRAME_SIZE = 1, 2, 4, 5  # settings
_FIRST_WINDOW, _SENT_FRAME_BYTES, _LAST_STREAM = 65_535, 16_384, 2**31 - 1
WINDOW_BYTES = 2**30  # that the server may send unasked. It is topped up when half is used.

Headers = tuple[tuple[str, str], ...]
OnData = Callable[[bytes], object]


class Http2Pool:
    """Sends requests to a few URLs. Create it inside a running event loop, and close it."""

    def __init__(self, tls: ssl.SSLContext, per_host: int) -> None:
        """`tls` is made to ask for HTTP/2, so nothing else may use it."""
        tls.set_alpn_protocols(["h2"])
        # New handshakes cost more than idle connections do, and etcd never closes one.
        self._connector = PatientConnector(ssl=tls, keepalive_timeout=3600, limit=0, limit_per_host=per_host)
        self._connector._factory = partial(
            cast(type[ResponseHandler], _Connection), loop=asyncio.get_running_loop()
        )
        self._request_to = lru_cache(MOST_URLS)(_request_to)

    @property
    def is_closed(self) -> bool:
        """Whether it has been closed."""
        return self._connector.closed

    async def send(
        self, url: str, headers: Headers, body: bytes, on_data: OnData, check_key: OnData | None = None
    ) -> Mapping[str, str]:
        """The answer's headers and trailers, however long they take. Raises aiohttp.ClientError or OSError.

        `on_data` is given the answer's body as it comes. `check_key` is given the fingerprint of the server's
        key before anything is sent. Whatever either raises ends the request.
        """
        request, head = self._request_to(url, headers)
        connection = await self._connector.connect(request, traces=[], timeout=_NO_TIMEOUT)
        try:
            transport = connection.transport
            if transport is None or transport.is_closing():
                raise aiohttp.ServerDisconnectedError
            if check_key:
                check_key(server_key_of(transport))
            answer = await cast(_Connection, connection.protocol).send(head, body, on_data)
            connection.release()
            return answer
        finally:
            connection.close()  # unless it has been released

    async def close(self) -> None:
        """Closes the connections."""
        await self._connector.close()


class _Connection(ResponseHandler):
    """The client's end of one connection. The pool knows it as one of aiohttp's own."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        super().__init__(loop)
        self._unread, self._stream = bytearray(), -1
        self._answer: asyncio.Future[dict[str, str]] = loop.create_future()
        self._on_data: OnData = lambda _: None
        self._headers: dict[str, str] = {}
        self._unsent: memoryview | None = None  # of the request's body; None once its end has been sent
        # Flow control, in bytes: for the whole connection, and for the present stream.
        self._first_room, self._room, self._stream_room = _FIRST_WINDOW, _FIRST_WINDOW, 0  # to send
        self._taken = self._stream_taken = 0  # of our windows

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._write(_greeting())

    def send(self, head: bytes, body: bytes, on_data: OnData) -> asyncio.Future[dict[str, str]]:
        self._stream += 2
        if self._stream == _LAST_STREAM:
            self.force_close()
        self._answer, self._on_data, self._headers = self._loop.create_future(), on_data, {}
        self._unsent, self._stream_room, self._stream_taken = memoryview(body), self._first_room, 0
        self._write(_frame(_HEADERS, _END_HEADERS, self._stream, head) + self._data_that_fits())
        return self._answer

    def data_received(self, data: bytes) -> None:
        unread, at = self._unread, 0
        unread += data
        try:
            while len(unread) - at >= _FRAME.size:
                length_and_type, flags, stream = _FRAME.unpack_from(unread, at)
                if (end := at + _FRAME.size + (length_and_type >> 8)) > len(unread):
                    break
                payload, at = bytes(unread[at + _FRAME.size : end]), end
                if not stream:
                    self._take_for_connection(length_and_type & 0xFF, flags, payload)
                elif stream == self._stream and not self._answer.done():
                    self._take_for_stream(length_and_type & 0xFF, flags, payload)
            del unread[:at]
            self._write(self._data_that_fits())
        except (struct.error, hpack.HPACKError) as error:
            self._fail(aiohttp.ClientError(f"the answer is not HTTP/2: {error}"))
        except Exception as error:
            self._fail(error)

    def connection_lost(self, exc: BaseException | None) -> None:
        self._fail(exc if isinstance(exc, OSError) else aiohttp.ServerDisconnectedError())
        super().connection_lost(exc)

    def _take_for_connection(self, kind: int, flags: int, payload: bytes) -> None:
        if kind == _WINDOW_UPDATE:
            self._room += _NUMBER.unpack(payload)[0]
        elif kind == _SETTINGS and not flags & _ACK:
            first_room = dict(_SETTING.iter_unpack(payload)).get(_INITIAL_WINDOW_SIZE, self._first_room)
            self._stream_room += first_room - self._first_room
            self._first_room = first_room
            self._write(_frame(_SETTINGS, _ACK, 0, b""))
        elif kind == _PING and not flags & _ACK:
            self._write(_frame(_PING, _ACK, 0, payload))
        elif kind == _GO_AWAY:  # It still answers a request that it has begun.
            self.force_close()
            if self._answer.done() or _NUMBER.unpack_from(payload)[0] < self._stream:
                raise aiohttp.ServerDisconnectedError

    def _take_for_stream(self, kind: int, flags: int, payload: bytes) -> None:
        if kind == _WINDOW_UPDATE:
            self._stream_room += _NUMBER.unpack(payload)[0]
        elif kind == _RESET:
            raise aiohttp.ClientError(f"the server reset the request, with code {_NUMBER.unpack(payload)[0]}")
        elif kind == _HEADERS and flags & ~_END_STREAM == _END_HEADERS:
            self._headers |= _headers_in(payload)
        elif kind == _DATA and not flags & ~_END_STREAM:
            self._top_up(len(payload))
            self._on_data(payload)
        elif kind in (_HEADERS, _DATA):
            raise aiohttp.ClientError("the answer is padded or has long headers, which etcd's never has")
        if kind in (_HEADERS, _DATA) and flags & _END_STREAM and not self._answer.done():
            if self._unsent is not None:  # It has refused the request without reading all of it.
                self._unsent = None
                self.force_close()
            self._answer.set_result(self._headers)
            self._on_data = lambda _: None  # or an idle connection would keep its last answer in memory

    def _data_that_fits(self) -> bytes:
        frames = []
        while (unsent := self._unsent) is not None:
            size = max(min(len(unsent), self._room, self._stream_room, _SENT_FRAME_BYTES), 0)
            if unsent and not size:
                break
            self._unsent = unsent[size:] or None
            frames.append(_frame(_DATA, 0 if self._unsent else _END_STREAM, self._stream, unsent[:size]))
            self._room -= size
            self._stream_room -= size
        return b"".join(frames)

    def _top_up(self, size: int) -> None:
        self._taken += size
        self._stream_taken += size
        if self._taken > WINDOW_BYTES // 2:
            self._write(_window_update(0, self._taken))
            self._write(_window_update(self._stream, self._stream_taken))
            self._taken = self._stream_taken = 0

    def _write(self, data: bytes) -> None:
        if data and self.transport and not self.transport.is_closing():
            self.transport.write(data)

    def _fail(self, error: BaseException) -> None:
        if self._stream > 0 and not self._answer.done():
            self._answer.set_exception(error)
        self._unread, self._unsent = bytearray(), None
        self.close()


def _frame(kind: int, flags: int, stream: int, payload: bytes | memoryview) -> bytes:
    return _FRAME.pack(len(payload) << 8 | kind, flags, stream) + payload


def _window_update(stream: int, size: int) -> bytes:
    return _frame(_WINDOW_UPDATE, 0, stream, _NUMBER.pack(size))


def _greeting() -> bytes:
    settings = {
        _HEADER_TABLE_SIZE: 0,  # The same bytes then always mean the same headers, so are decoded only once.
        _ENABLE_PUSH: 0,
        _INITIAL_WINDOW_SIZE: WINDOW_BYTES,
        _MAX_FRAME_SIZE: 2**20,
    }
    packed = b"".join(_SETTING.pack(*each) for each in settings.items())
    return _PREFACE + _frame(_SETTINGS, 0, 0, packed) + _window_update(0, WINDOW_BYTES - _FIRST_WINDOW)


@lru_cache(16)
def _headers_in(block: bytes) -> dict[str, str]:
    pairs = hpack.Decoder().decode(block, raw=True)
    return {bytes(name).decode("latin-1"): bytes(value).decode("latin-1") for name, value in pairs}


def _request_to(url: str, headers: Headers) -> tuple[aiohttp.ClientRequest, bytes]:
    """What the pool needs of a request, and its encoded headers."""
    try:
        parsed = URL(url)
        request = aiohttp.ClientRequest("POST", parsed)
    except ValueError:
        raise aiohttp.InvalidURL(url) from None
    if parsed.scheme not in ("http", "https"):
        raise aiohttp.InvalidURL(url)
    where = (":scheme", parsed.scheme), (":authority", request.headers["Host"]), (":path", parsed.raw_path_qs)
    fields = [hpack.NeverIndexedHeaderTuple(*each) for each in (*where, *headers)]
    return request, hpack.Encoder().encode(fields, huffman=False)
