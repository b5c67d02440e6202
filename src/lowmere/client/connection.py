"""One connection to a worker. A simulation adds faults and listens in through its own `Connector`."""

import asyncio
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from typing import NamedTuple

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.messages import MAX_COORDINATOR_MESSAGE_BYTES, FromFarm, ToFarm, to_farm
from lowmere.runtime.pki.replica_list_cache import ReplicaListCache
from lowmere.runtime.pki.websocket import open_websocket, receive_bytes


class Connection(NamedTuple):
    """A farm's open connection to a worker. Both functions raise OSError once it is gone."""

    send: Callable[[FromFarm], Awaitable[None]]
    receive: Callable[[], Awaitable[ToFarm]]


Connector = Callable[[str], AbstractAsyncContextManager[Connection]]


def dialler(tls: ssl.SSLContext, kept: ReplicaListCache | None = None) -> Connector:
    """A `Connector` over mutual TLS. With `kept`, it connects only to the replicas in that list."""

    @asynccontextmanager
    async def dial(address: str) -> AsyncIterator[Connection]:
        async with open_websocket(address, tls, MAX_COORDINATOR_MESSAGE_BYTES, kept) as websocket:

            async def receive() -> ToFarm:
                return to_farm(await receive_bytes(websocket))

            yield Connection(lambda message: websocket.send_bytes(encode(message)), receive)

    return dial


class StandbyConnection:
    """A connection to the standby, opened ahead while the farm still waits for a silent owner.

    Nothing is said on it until it is used, so the standby can't take it for a vote against the owner.
    """

    def __init__(self, dial: Connector, address: str) -> None:
        self.address = address
        self._dialled: asyncio.Queue[Connection | OSError] = asyncio.Queue()
        self._holder = asyncio.create_task(self._hold(dial))

    @asynccontextmanager
    async def use(self) -> AsyncIterator[Connection]:
        """Yields the connection once it is open, and closes it afterwards."""
        try:
            if isinstance(dialled := await self._dialled.get(), OSError):
                raise dialled
            yield dialled
        finally:
            self.close()

    def close(self) -> None:
        """Hang up."""
        self._holder.cancel()

    async def _hold(self, dial: Connector) -> None:
        try:
            async with dial(self.address) as connection:
                self._dialled.put_nowait(connection)
                await asyncio.Future()
        except OSError as error:
            self._dialled.put_nowait(error)
