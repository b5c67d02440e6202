"""An HTTP answer that says whose key sent it."""

import asyncio
from typing import Self

import aiohttp
from aiohttp.connector import Connection

from lowmere.runtime.pki.authority import fingerprint
from lowmere.runtime.pki.tls import peer_key


class KeyedResponse(aiohttp.ClientResponse):
    """An answer that remembers the fingerprint of its server's key, since its connection is soon released."""

    server_key = b""
    transport: asyncio.Transport | None = None

    async def start(self, connection: Connection) -> Self:
        """Notes the server's key, and then reads the response's headers."""
        if (transport := connection.transport) and transport.get_extra_info("ssl_object"):
            try:
                self.server_key, self.transport = fingerprint(peer_key(transport)), transport
            except ValueError:  # The server has just sent an alert, as when it refuses our certificate.
                raise aiohttp.ClientConnectionError("the server ended the TLS session") from None
        await super().start(connection)
        return self
