"""A client's WebSocket to a worker, over mutual TLS."""

import ssl
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

import aiohttp


@asynccontextmanager
async def open_websocket(
    address: str, tls: ssl.SSLContext, max_message_bytes: int
) -> AsyncIterator[aiohttp.ClientWebSocketResponse]:
    """A connection to host:port. Raises OSError if there is none to be had."""
    # Closing the session drops the socket at once. A polite goodbye would wait on a paused replica.
    async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout()) as session:
        try:
            websocket = await session.ws_connect(f"wss://{address}/", ssl=tls, max_msg_size=max_message_bytes)
        except (aiohttp.ClientError, ValueError) as error:  # A worker can name any address.
            raise ConnectionError(str(error)) from None
        yield websocket


async def receive_bytes(websocket: aiohttp.ClientWebSocketResponse) -> bytes:
    """The next message. Raises OSError once the connection is gone."""
    message = await websocket.receive()
    if message.type is not aiohttp.WSMsgType.BINARY:
        raise ConnectionResetError("the coordinator closed the connection")
    return bytes(message.data)
