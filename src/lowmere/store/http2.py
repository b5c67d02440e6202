"""HTTP/2 requests to etcd, by `h2` on aiohttp's pooled connections. gRPC needs HTTP/2, and aiohttp has none.

A connection carries one request at a time, and is closed if that fails or is given up. So no request waits
behind another, and none is sent into a link that has gone silent. See journal/decisions/between-rounds.md.
"""

import asyncio
import ssl
from collections.abc import Callable, Mapping
from functools import lru_cache, partial
from typing import cast

import aiohttp
from aiohttp.client_proto import ResponseHandler
from h2 import events
from h2.config import H2Configuration
from h2.connection import H2Connection
from h2.exceptions import H2Error
from h2.settings import SettingCodes
from yarl import URL

from lowmere.runtime.pki.keyed_response import server_key_of
from lowmere.store.connector import PatientConnector

MOST_URLS = 64  # whose requests are kept ready
WINDOW_BYTES = 2**30  # that the server may send unasked, so that a long answer waits for no round trip
FRAME_BYTES = 2**20
_NO_TIMEOUT = aiohttp.ClientTimeout()
_UNCHECKED_HEADERS = H2Configuration(  # Ours are constants, and only their statuses are read of etcd's.
    validate_outbound_headers=False,
    normalize_outbound_headers=False,
    validate_inbound_headers=False,
    normalize_inbound_headers=False,
)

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


class _Link(H2Connection):
    MAX_CLOSED_STREAMS = 8  # that it remembers. The default takes megabytes.


class _Connection(ResponseHandler):
    """The client's end of one connection. The pool knows it as one of aiohttp's own."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        super().__init__(loop)
        self._link, self._stream = _Link(_UNCHECKED_HEADERS), 0
        self._answer: asyncio.Future[dict[str, str]] = loop.create_future()
        self._on_data: OnData = lambda _: None
        self._headers: dict[str, str] = {}
        self._unsent: memoryview | None = None  # of the request's body; None once its end has been sent

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._link.initiate_connection()
        self._link.update_settings(
            {SettingCodes.INITIAL_WINDOW_SIZE: WINDOW_BYTES, SettingCodes.MAX_FRAME_SIZE: FRAME_BYTES}
        )
        self._link.increment_flow_control_window(WINDOW_BYTES)
        self._flush()

    def send(self, headers: Headers, body: bytes, on_data: OnData) -> asyncio.Future[dict[str, str]]:
        self._answer, self._on_data, self._headers = self._loop.create_future(), on_data, {}
        try:
            self._stream, self._unsent = self._link.get_next_available_stream_id(), memoryview(body)
            self._link.send_headers(self._stream, headers)
            self._flush()
        except H2Error as error:
            raise aiohttp.ClientError(f"the request can't be sent: {error!r}") from None
        return self._answer

    def data_received(self, data: bytes) -> None:
        try:
            for event in self._link.receive_data(data):
                if isinstance(event, events.ConnectionTerminated):
                    raise aiohttp.ServerDisconnectedError
                if not self._answer.done() and getattr(event, "stream_id", None) == self._stream:
                    self._take(event)
            self._flush()
        except H2Error as error:
            self._fail(aiohttp.ClientError(f"the answer is not HTTP/2: {error!r}"))
        except Exception as error:
            self._fail(error)

    def connection_lost(self, exc: BaseException | None) -> None:
        self._fail(exc if isinstance(exc, OSError) else aiohttp.ServerDisconnectedError())
        super().connection_lost(exc)

    def _take(self, event: events.Event) -> None:
        if isinstance(event, events.DataReceived):
            self._link.acknowledge_received_data(event.flow_controlled_length, self._stream)
            self._on_data(event.data)
        elif isinstance(event, events.ResponseReceived | events.TrailersReceived):
            self._headers |= {
                name.decode("latin-1"): value.decode("latin-1") for name, value in event.headers
            }
        elif isinstance(event, events.StreamReset):
            raise aiohttp.ClientError(f"the server reset the request, with code {event.error_code}")
        elif isinstance(event, events.StreamEnded):
            if self._unsent is not None:  # It has refused the request without reading all of it.
                self._unsent = None
                self.force_close()
            self._answer.set_result(self._headers)
            self._on_data = lambda _: None  # or an idle connection would keep its last answer in memory

    def _flush(self) -> None:
        """Writes what is due, with as much of the request's body as the server has room for."""
        link = self._link
        while (unsent := self._unsent) is not None:
            room = max(min(link.local_flow_control_window(self._stream), link.max_outbound_frame_size), 0)
            if unsent and not room:
                break
            self._unsent = unsent[room:] or None
            link.send_data(self._stream, bytes(unsent[:room]), end_stream=self._unsent is None)
        if (data := link.data_to_send()) and self.transport and not self.transport.is_closing():
            self.transport.write(data)

    def _fail(self, error: BaseException) -> None:
        if self._stream and not self._answer.done():
            self._answer.set_exception(error)
        self._unsent = None
        self.close()


def _request_to(url: str, headers: Headers) -> tuple[aiohttp.ClientRequest, Headers]:
    """What the pool needs of a request, and all its headers."""
    try:
        parsed = URL(url)
        request = aiohttp.ClientRequest("POST", parsed)
    except ValueError:
        raise aiohttp.InvalidURL(url) from None
    if parsed.scheme not in ("http", "https"):
        raise aiohttp.InvalidURL(url)
    where = (":scheme", parsed.scheme), (":authority", request.headers["Host"]), (":path", parsed.raw_path_qs)
    return request, (*where, *headers)
