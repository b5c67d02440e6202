"""One read of the store that renews the signal's lease for all of a worker's feeders."""

import asyncio

from msgspec.structs import replace

from lowmere.store import layout
from lowmere.store.client import Client, Get, RevisionIs, revision_of, under
from lowmere.store.feeder_log import Fenced
from lowmere.store.upgrade import is_upgraded_in

GATHER_S = 0.005  # for other owners, whose timers are set for the same moment
_UNKNOWN = 2**62  # No key has this revision.
_OWNERS = replace(under(layout.OWNERS), keys_only=True)


class FenceReader:
    """Confirms owners' fences. Those that ask together share a read, which begins after each has asked."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._next: asyncio.Task[dict[str, int]] | None = None  # It has yet to send its request.
        self._wait_s = 0.0  # the longest that any of its askers waits
        self._known: tuple[int, dict[str, int]] = (
            _UNKNOWN,
            {},
        )  # the fences, as of a revision of `layout.MOVED`

    async def confirm(self, feeder_id: str, fence: int, wait_s: float) -> None:
        """Returns if this was the fence at some moment during the call. One try; it may be Fenced."""
        self._wait_s = max(wait_s, self._wait_s)
        if not self._next:
            self._next = asyncio.create_task(self._read())
            self._next.add_done_callback(lambda read: read.cancelled() or read.exception())  # All may leave.
        if (await asyncio.shield(self._next)).get(feeder_id) != fence:
            raise Fenced

    async def _read(self) -> dict[str, int]:
        """Every feeder's fence. They are read only if some feeder has changed hands."""
        await asyncio.sleep(GATHER_S)
        wait_s, self._wait_s, self._next = self._wait_s, 0.0, None
        (moved, fences), gets = self._known, [Get(layout.UPGRADED), Get(layout.MOVED), _OWNERS]
        result = await self._client.txn([RevisionIs(layout.MOVED, moved)], (), gets, wait_s)
        if not result.succeeded:
            upgraded, marks, owners = result.items
            fences = {layout.feeder_of(each.key): each.revision for each in owners}
            # An earlier release changes an owner, and does not write that key.
            self._known = (revision_of(marks) if marks and is_upgraded_in(upgraded) else _UNKNOWN), fences
        return fences
