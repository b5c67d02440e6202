"""One connection to a relay. A simulation adds faults and listens in through its own `Connector`."""

import ssl
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from typing import NamedTuple

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.messages import MAX_COORDINATOR_MESSAGE_BYTES, FromFarm, ToFarm, to_farm
from lowmere.runtime.pki.replica_list_cache import ReplicaListCache
from lowmere.runtime.pki.websocket import open_websocket, receive_bytes


class Connection(NamedTuple):
    """A farm's open connection to a relay. Both functions raise OSError once it is gone."""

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
