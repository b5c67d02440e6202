"""One connection to a worker. A simulation adds faults and listens in through its own `Connector`."""

import ssl
from collections.abc import AsyncIterator, Callable
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from typing import Protocol

import aiohttp

from lowmere.pki.replica_list_cache import ReplicaListCache
from lowmere.pki.websocket import open_websocket, receive_bytes
from lowmere.protocol.codec import encode
from lowmere.protocol.messages import MAX_COORDINATOR_MESSAGE_BYTES, FromFarm, ToFarm, to_farm


class Connection(Protocol):
    """Both methods raise OSError once the connection is gone."""

    async def send(self, message: FromFarm) -> None: ...

    async def receive(self) -> ToFarm: ...


Connector = Callable[[str], AbstractAsyncContextManager[Connection]]


class _WebSocket:
    def __init__(self, websocket: aiohttp.ClientWebSocketResponse) -> None:
        self._websocket = websocket

    async def send(self, message: FromFarm) -> None:
        await self._websocket.send_bytes(encode(message))

    async def receive(self) -> ToFarm:
        return to_farm(await receive_bytes(self._websocket))


def dialler(tls: ssl.SSLContext, kept: ReplicaListCache | None = None) -> Connector:
    """With `kept`, it connects only to the replicas in that list."""

    @asynccontextmanager
    async def dial(address: str) -> AsyncIterator[Connection]:
        async with open_websocket(address, tls, MAX_COORDINATOR_MESSAGE_BYTES, kept) as websocket:
            yield _WebSocket(websocket)

    return dial
