"""Dialling ahead, so that a farm shakes hands with the standby while it still waits for a silent owner."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from lowmere.client.connection import Connection, Connector


class StandbyConnection:
    """Nothing is said on it until it is used, so the standby can't take it for a vote against the owner."""

    def __init__(self, dial: Connector, address: str) -> None:
        self.address = address
        self._dialled: asyncio.Queue[Connection | OSError] = asyncio.Queue()
        self._holder = asyncio.create_task(self._hold(dial))

    @asynccontextmanager
    async def use(self) -> AsyncIterator[Connection]:
        try:
            if isinstance(dialled := await self._dialled.get(), OSError):
                raise dialled
            yield dialled
        finally:
            self.close()

    def close(self) -> None:
        self._holder.cancel()

    async def _hold(self, dial: Connector) -> None:
        try:
            async with dial(self.address) as wire:
                self._dialled.put_nowait(wire)
                await asyncio.Future()
        except OSError as error:
            self._dialled.put_nowait(error)
