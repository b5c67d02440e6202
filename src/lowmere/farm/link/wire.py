"""One connection to a worker. `Dial` is the seam through which a simulation adds faults and listens in."""

import ssl
from collections.abc import AsyncIterator, Callable
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from typing import Protocol

import aiohttp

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
        message = await self._websocket.receive()
        if message.type is not aiohttp.WSMsgType.BINARY:
            raise ConnectionResetError("the coordinator closed the connection")
        return to_farm(message.data)


def dialler(tls: ssl.SSLContext) -> Dial:
    @asynccontextmanager
    async def dial(address: str) -> AsyncIterator[Wire]:
        # Closing the session drops the socket at once. A polite goodbye would wait on a paused replica.
        async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout()) as session:
            try:
                websocket = await session.ws_connect(
                    f"wss://{address}/", ssl=tls, max_msg_size=MAX_COORDINATOR_MESSAGE_BYTES
                )
            except (aiohttp.ClientError, ValueError) as error:  # A Redirect can hold any address.
                raise ConnectionError(str(error)) from None
            yield _WebSocket(websocket)

    return dial
