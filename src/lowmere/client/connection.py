"""One connection to a worker. `Dial` is the seam through which a simulation adds faults and listens in."""

import ssl
from collections.abc import AsyncIterator, Callable
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from typing import Protocol

import aiohttp

from lowmere.pki.replica_list_cache import KeptList
from lowmere.pki.websocket import open_websocket, receive_bytes
from lowmere.protocol.codec import encode
from lowmere.protocol.messages import MAX_COORDINATOR_MESSAGE_BYTES, FromFarm, ToFarm, to_farm


class Wire(Protocol):
    """Both methods raise OSError once the connection is gone."""

    async def send(self, message: FromFarm) -> None: ...

    async def receive(self) -> ToFarm: ...


Dial = Callable[[str], AbstractAsyncContextManager[Wire]]


class _WebSocket:
    def __init__(self, websocket: aiohttp.ClientWebSocketResponse) -> None:
        self._websocket = websocket

    async def send(self, message: FromFarm) -> None:
        await self._websocket.send_bytes(encode(message))

    async def receive(self) -> ToFarm:
        return to_farm(await receive_bytes(self._websocket))


def dialler(tls: ssl.SSLContext, kept: KeptList | None = None) -> Dial:
    """With `kept`, it connects only to the replicas in that list."""

    @asynccontextmanager
    async def dial(address: str) -> AsyncIterator[Wire]:
        async with open_websocket(address, tls, MAX_COORDINATOR_MESSAGE_BYTES, kept) as websocket:
            yield _WebSocket(websocket)

    return dial
