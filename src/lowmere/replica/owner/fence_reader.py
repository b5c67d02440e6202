"""One read of the store that renews the signal's lease for all of a worker's feeders."""

import asyncio

from lowmere.store.client import Client, Get, revision_of
from lowmere.store.feeder_log import Fenced
from lowmere.store.layout import FeederKeys

GATHER_S = 0.005  # for other owners, whose timers are set for the same moment


class FenceReader:
    """Confirms owners' fences. Those that ask together share a read, which begins after each has asked."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._next: asyncio.Task[dict[str, int]] | None = None  # It has yet to send its request.
        self._waits_s: dict[str, float] = {}  # by each feeder that it is for

    async def confirm(self, feeder_id: str, fence: int, wait_s: float) -> None:
        """Returns if this was the fence at some moment during the call. One try; it may be Fenced."""
        self._waits_s[feeder_id] = max(wait_s, self._waits_s.get(feeder_id, 0.0))
        if not self._next:
            self._next = asyncio.create_task(self._read())
            self._next.add_done_callback(lambda read: read.cancelled() or read.exception())  # All may leave.
        if (await asyncio.shield(self._next))[feeder_id] != fence:
            raise Fenced

    async def _read(self) -> dict[str, int]:
        await asyncio.sleep(GATHER_S)
        waits_s, self._waits_s, self._next = self._waits_s, {}, None
        gets = [Get(FeederKeys(feeder_id).owner) for feeder_id in waits_s]
        result = await self._client.txn((), gets, (), max(waits_s.values()))
        return dict(zip(waits_s, map(revision_of, result.items), strict=True))
