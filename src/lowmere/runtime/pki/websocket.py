"""A client's WebSocket to a worker, over mutual TLS."""

import asyncio
import contextlib
import random
import socket
import ssl
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from contextlib import asynccontextmanager
from contextvars import ContextVar
from typing import TYPE_CHECKING, Any, NoReturn, cast

import aiohttp

from lowmere.runtime.pki.keyed_response import KeyedResponse
from lowmere.runtime.pki.replica_list_cache import ReplicaListCache
from lowmere.runtime.resolver import RemoteResolver

if TYPE_CHECKING:
    from aiohttp.web import WebSocketResponse

ASK_S = 30.0
_progress: ContextVar["DialProgress | None"] = ContextVar("progress", default=None)


class DialProgress:
    """Tells a server that is only slow from one that can't be reached."""

    def __init__(self) -> None:
        self.sockets: list[socket.socket] = []

    def watch(self) -> None:
        """Follow the WebSockets that the present task opens from now on."""
        _progress.set(self)

    @property
    def has_reached(self) -> bool:
        """Whether TCP has connected. More dials would then only slow the server or the line further."""
        for opened in self.sockets:
            with contextlib.suppress(OSError):
                return bool(opened.getpeername())
        return False


@asynccontextmanager
async def open_websocket(
    address: str,
    tls: ssl.SSLContext,
    max_message_bytes: int,
    kept: ReplicaListCache | None = None,
    path: str = "/",
    on_answer: Callable[[KeyedResponse], None] | None = None,
) -> AsyncIterator[aiohttp.ClientWebSocketResponse]:
    """A connection to host:port. Raises OSError if there is none to be had.

    With `kept`, the worker's key must be in the replica list, and the connection is cut once it no longer is.
    `on_answer` is given the answer that opened it.
    """
    responses: list[KeyedResponse] = []

    async def remember(
        request: aiohttp.ClientRequest, send: aiohttp.ClientHandlerType
    ) -> aiohttp.ClientResponse:
        responses.append(cast(KeyedResponse, await send(request)))
        return responses[-1]

    # Closing the session drops the socket at once. A polite goodbye would wait on a paused replica.
    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(resolver=RemoteResolver(), socket_factory=_new_socket),
        timeout=aiohttp.ClientTimeout(),
        middlewares=[remember],
        response_class=KeyedResponse,
    ) as session:
        try:
            websocket = await session.ws_connect(
                f"wss://{address}{path}", ssl=tls, max_msg_size=max_message_bytes
            )
        except (aiohttp.ClientError, ValueError) as error:  # A worker can name any address.
            raise ConnectionError(str(error)) from None
        with (
            contextlib.closing(responses[-1]),  # or aiohttp logs an error when it is collected
            _only_while_listed(responses[-1], kept) if kept else contextlib.nullcontext(),
        ):
            if on_answer:
                on_answer(responses[-1])
            yield websocket


def _new_socket(found: tuple[Any, ...]) -> socket.socket:
    opened = socket.socket(*found[:3])
    if progress := _progress.get():
        progress.sockets.append(opened)
    return opened


@contextlib.contextmanager
def _only_while_listed(response: KeyedResponse, kept: ReplicaListCache) -> Iterator[None]:
    def cut_if_revoked() -> None:
        if not kept.name_of(response.server_key) and response.transport:
            response.transport.abort()

    kept.hear(response.headers)
    if not kept.name_of(response.server_key):
        raise ConnectionRefusedError(f"its key is not in replica list {kept.replicas.number}")
    kept.on_change.add(cut_if_revoked)
    try:
        yield
    finally:
        kept.on_change.discard(cut_if_revoked)


async def keep_asking_for_lists(
    addresses: Callable[[], Iterable[str]], tls: ssl.SSLContext, kept: ReplicaListCache, every_s: float
) -> NoReturn:
    """Fetches every address's replica list now and then, by opening a connection to it.

    The replica in use can't be relied on for this: a revoked one would never pass on the news.
    """

    async def ask(address: str) -> None:
        with contextlib.suppress(OSError):
            async with asyncio.timeout(ASK_S), open_websocket(address, tls, 2**16, kept):
                pass

    while True:
        await asyncio.sleep(every_s * random.SystemRandom().uniform(0.5, 1))
        await asyncio.gather(*map(ask, addresses()))


async def receive_bytes(websocket: "aiohttp.ClientWebSocketResponse | WebSocketResponse") -> bytes:
    """The next message. Raises OSError once the connection is gone."""
    message = await websocket.receive()
    if message.type is not aiohttp.WSMsgType.BINARY:
        raise ConnectionResetError("the coordinator closed the connection")
    return bytes(message.data)
