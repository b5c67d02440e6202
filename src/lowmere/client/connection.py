"""One connection to a relay. A simulation adds faults and listens in through its own `Connector`."""

import ssl
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from typing import NamedTuple

from msgspec.structs import replace

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.datagrams.sealing import KEY_HEADER, FarmKey, key_from_text
from lowmere.core.protocol.differences import Differences
from lowmere.core.protocol.messages import MAX_COORDINATOR_MESSAGE_BYTES, FromFarm, Hello, ToFarm, to_farm
from lowmere.runtime.pki.keyed_response import KeyedResponse
from lowmere.runtime.pki.replica_list_cache import ReplicaListCache
from lowmere.runtime.pki.websocket import open_websocket, receive_bytes


class DatagramAccess(NamedTuple):
    """What a farm needs to send datagrams to one relay."""

    replica: bytes  # the fingerprint of its TLS key
    ip: str  # as it was last connected to, so that no tick waits for a name to be looked up
    port: int
    key: FarmKey


class Connection(NamedTuple):
    """A farm's open connection to a relay. Both functions raise OSError once it is gone."""

    send: Callable[[FromFarm], Awaitable[None]]
    receive: Callable[[], Awaitable[ToFarm]]
    datagrams: DatagramAccess | None = None  # if the relay takes them


Connector = Callable[[str], AbstractAsyncContextManager[Connection]]


def dialler(tls: ssl.SSLContext, kept: ReplicaListCache | None = None) -> Connector:
    """A `Connector` over mutual TLS. With `kept`, it connects only to the replicas in that list."""

    @asynccontextmanager
    async def dial(address: str) -> AsyncIterator[Connection]:
        offered: list[DatagramAccess] = []

        def note_offer(answer: KeyedResponse) -> None:
            peer = answer.transport and answer.transport.get_extra_info("peername")
            if peer and (key := key_from_text(answer.headers.get(KEY_HEADER, ""))):
                offered.append(DatagramAccess(answer.server_key, peer[0], peer[1], key))

        async with open_websocket(
            address, tls, MAX_COORDINATOR_MESSAGE_BYTES, kept, "/", note_offer
        ) as websocket:
            differences = Differences()

            def send(message: FromFarm) -> Awaitable[None]:
                message = replace(message, takes_differences=True) if isinstance(message, Hello) else message
                return websocket.send_bytes(encode(message))

            async def receive() -> ToFarm:
                return to_farm(differences.whole(await receive_bytes(websocket)))

            yield Connection(send, receive, *offered)

    return dial
