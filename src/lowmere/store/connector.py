"""Connections between replicas, whose handshakes outlast the requests that began them."""

import asyncio
from typing import Any

import aiohttp
from aiohttp.connector import Connection

LATE_HANDSHAKE_S = 10.0  # for which one may go on after its request has been given up


class PatientConnector(aiohttp.TCPConnector):
    """Finishes a handshake whose request has timed out, and keeps the connection for the next request.

    A request that times out closes its connection. If handshakes were given up too, then on a busy machine
    every later request would spend its time on one, and time out as well. The late request is never sent.
    """

    def __init__(self, **options: Any) -> None:
        super().__init__(**options)
        self._late: dict[object, asyncio.Task[Connection]] = {}  # at most one for each address

    async def connect(self, req: aiohttp.ClientRequest, *args: Any, **options: Any) -> Connection:
        """A connection from the pool, or a new one."""
        if (pooled := await self._get(req.connection_key, [])) is not None:  # That needs no task.
            return pooled
        connecting = asyncio.create_task(super().connect(req, *args, **options))
        try:
            return await asyncio.shield(connecting)
        except asyncio.CancelledError:
            connecting.add_done_callback(_put_in_pool)
            if (earlier := self._late.get(req.connection_key)) and not earlier.done():
                connecting.cancel()
            else:
                self._late[req.connection_key] = connecting
                asyncio.get_running_loop().call_later(LATE_HANDSHAKE_S, connecting.cancel)
            raise

    async def close(self, **options: Any) -> None:
        """Gives up the handshakes, and closes the connections."""
        for connecting in self._late.values():
            connecting.cancel()
        await super().close(**options)


def _put_in_pool(connecting: asyncio.Task[Connection]) -> None:
    if not connecting.cancelled() and not connecting.exception():
        connecting.result().release()
