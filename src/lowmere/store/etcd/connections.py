"""Admission to a supervisor's port. A connection is anonymous unless its key is in the replica list."""

import asyncio
import socket
import ssl
from collections.abc import Callable

from lowmere.runtime.pki.authority import fingerprint
from lowmere.runtime.pki.connection_limiter import ConnectionLimiter, InboundConnection
from lowmere.runtime.pki.tls import peer_key

MAX_ANONYMOUS = 128
# While there is no room, one connection makes way this often. So each has a second at least.
EVICTION_S = 1 / MAX_ANONYMOUS
MAX_WAITING = 256
CONNECTIONS_PER_REPLICA = 64


class ReplicaLimiter(ConnectionLimiter[InboundConnection]):
    """Limits a supervisor's connections. `is_listed` is given a peer's key's fingerprint, and its address."""

    def __init__(
        self,
        tls: ssl.SSLContext,
        http: Callable[[], asyncio.Protocol],
        is_listed: Callable[[bytes, str], bool],
    ) -> None:
        super().__init__(MAX_WAITING, MAX_WAITING, CONNECTIONS_PER_REPLICA)
        self._tls, self._http, self._is_listed = tls, http, is_listed

    async def _make_room(self) -> None:
        await asyncio.sleep(EVICTION_S if len(self._anonymous) >= MAX_ANONYMOUS else 0)
        if len(self._anonymous) >= MAX_ANONYMOUS:
            self._close(self._oldest_of_busiest()[0])

    def _start(self, tasks: asyncio.TaskGroup, address: str, accepted: socket.socket) -> InboundConnection:
        connection = InboundConnection(address, self._http())
        connection.task = tasks.create_task(self._shake_hands(connection, accepted))
        return connection

    async def _shake_hands(self, connection: InboundConnection, accepted: socket.socket) -> None:
        """No error may get out: it would close the port."""
        try:
            connection.transport, _ = await asyncio.get_running_loop().connect_accepted_socket(
                lambda: connection.http, accepted, ssl=self._tls
            )
            key = fingerprint(peer_key(connection.transport))
        except Exception:
            if not connection.transport:
                accepted.close()
            self._close(connection)
            return
        if self._is_listed(key, connection.address):
            self._identify(connection, key)
