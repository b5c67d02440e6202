"""An HTTP answer that says whose key sent it."""

import asyncio
import ssl
from typing import Self
from weakref import WeakKeyDictionary

import aiohttp
from aiohttp.connector import Connection

from lowmere.runtime.pki.authority import fingerprint
from lowmere.runtime.pki.tls import peer_key

_FINGERPRINTS: WeakKeyDictionary[ssl.SSLObject, bytes] = WeakKeyDictionary()


def server_key_of(transport: asyncio.Transport) -> bytes:
    """The fingerprint of the server's key; empty with no TLS. TLS 1.3 can't change it within a session."""
    if not (session := transport.get_extra_info("ssl_object")):
        return b""
    if session not in _FINGERPRINTS:
        try:
            _FINGERPRINTS[session] = fingerprint(peer_key(transport))
        except ValueError:  # The server has just sent an alert, as when it refuses our certificate.
            raise aiohttp.ClientConnectionError("the server ended the TLS session") from None
    return _FINGERPRINTS[session]


class KeyedResponse(aiohttp.ClientResponse):
    """An answer that remembers the fingerprint of its server's key, since its connection is soon released."""

    server_key = b""
    transport: asyncio.Transport | None = None

    async def start(self, connection: Connection) -> Self:
        """Notes the server's key, and then reads the response's headers."""
        if (transport := connection.transport) and transport.get_extra_info("ssl_object"):
            self.server_key, self.transport = server_key_of(transport), transport
        await super().start(connection)
        return self
