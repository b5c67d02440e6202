"""Requests to a replica's API, each made once, with what came of it."""

import json
import ssl
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import aiohttp

from benchmarks.driver.machines import Machine
from lowmere.runtime.pki.checks import key_fingerprint
from lowmere.runtime.pki.tokens import bind
from tests.operations_check.record import UNKNOWN, UNSENT


class Api:
    """Create it inside a running event loop, and close it."""

    def __init__(self, authority: Path, timeout: aiohttp.ClientTimeout) -> None:
        tls = ssl.create_default_context(cafile=authority)
        connector = aiohttp.TCPConnector(ssl=tls, force_close=True, limit=0)
        self._session = aiohttp.ClientSession(connector=connector, timeout=timeout)
        self._session._retry_connection = False  # Or a DELETE whose answer was lost could pass for unsent.
        self._tls_keys: dict[Machine, bytes] = {}

    def meet(self, replica: Machine) -> None:
        """Note the key to which tokens for this replica are bound."""
        self._tls_keys[replica] = key_fingerprint(str(replica.folder / "replica.crt"))

    async def send(self, via: Machine, token: str, request: str, body: Any = None) -> tuple[int, Any]:
        """The status and the answer. `request` is a method and a path. A relative path is within /api/v1."""
        method, path = request.split()
        url = via.server.api_url + (path if path[0] == "/" else f"/api/v1/{path}")
        data = body if isinstance(body, bytes | AsyncIterator | None) else json.dumps(body)
        headers = {"Authorization": f"Bearer {bind(token, self._tls_keys[via])}"}
        try:
            async with self._session.request(method, url, data=data, headers=headers) as got:
                return got.status, await (
                    got.json() if got.content_type == "application/json" else got.read()
                )
        except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError) as error:
            return UNSENT, {"error": repr(error)}
        except (aiohttp.ClientError, OSError) as error:
            return UNKNOWN, {"error": repr(error)}

    async def aclose(self) -> None:
        await self._session.close()
