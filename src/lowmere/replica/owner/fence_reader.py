"""One read of the store that renews the signal's lease for all of a worker's feeders."""

import asyncio
import math
from collections.abc import Callable
from typing import NamedTuple, NoReturn

from msgspec.structs import replace

from lowmere.core.live.ledger import OVERLAP_S
from lowmere.replica.ownership.clock_guard import ClockReading
from lowmere.store import layout
from lowmere.store.client import Client, Get, RevisionIs, revision_of, under
from lowmere.store.feeder_log import Fenced, persist
from lowmere.store.polling import sleep_to_poll

RENEW_S = 1.0
LEASE_S = OVERLAP_S  # from asking for the proof; long enough to sit out an election in the store
GATHER_S = 0.005  # for other owners that ask at about the same moment
_UNKNOWN = 2**62  # No key has this revision.
_OWNERS = replace(under(layout.OWNERS), keys_only=True)


class Follower(NamedTuple):
    """An owner whose fence is to be confirmed every RENEW_S."""

    feeder_id: str
    fence: int
    read_clocks: Callable[[], ClockReading]
    on_confirmed: Callable[[ClockReading], None]  # given the clocks from before the read


class FenceReader:
    """Confirms owners' fences. Those that ask together share a read, which begins after each has asked."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self.answered_s = -math.inf  # by the event loop's clock, when a read last got through
        self._next: asyncio.Task[dict[str, int]] | None = None  # It has yet to send its request.
        self._wait_s = 0.0  # the longest that any of its askers waits
        self._known: tuple[int, dict[str, int]] = (
            _UNKNOWN,
            {},
        )  # the fences, as of a revision of `layout.MOVED`
        self._followers: dict[asyncio.Future[NoReturn], Follower] = {}
        self._renewing: asyncio.Task[None] | None = None  # while there are any

    async def confirm(self, feeder_id: str, fence: int, wait_s: float) -> None:
        """Returns if this was the fence at some moment during the call. One try; it may be Fenced."""
        if (await self._fences(wait_s)).get(feeder_id) != fence:
            raise Fenced

    async def follow(self, follower: Follower) -> NoReturn:
        """Confirm a fence every RENEW_S, until cancelled or Fenced. One task does so for all."""
        ended: asyncio.Future[NoReturn] = asyncio.get_running_loop().create_future()
        self._followers[ended] = follower
        self._renewing = renewing = self._renewing or asyncio.create_task(self._keep_renewing())
        try:
            await ended
        finally:
            del self._followers[ended]
            if not self._followers:
                self._renewing = None
                renewing.cancel()

    async def _keep_renewing(self) -> None:
        while True:
            await sleep_to_poll(RENEW_S)
            try:
                await persist(self._renew)
            except Exception as error:
                for ended in [each for each in self._followers if not each.done()]:
                    ended.set_exception(error)

    async def _renew(self, wait_s: float) -> None:
        """A follower that comes during the read waits for the next, since this one may predate its fence."""
        followers = dict(self._followers)
        asked = next(iter(followers.values())).read_clocks()
        fences = await self._fences(min(wait_s, LEASE_S))
        for ended, (feeder_id, fence, _, on_confirmed) in followers.items():
            if ended.done():
                continue
            try:
                if fences.get(feeder_id) != fence:
                    raise Fenced
                on_confirmed(asked)
            except Exception as error:  # It ends only that owner.
                ended.set_exception(error)

    async def _fences(self, wait_s: float) -> dict[str, int]:
        self._wait_s = max(wait_s, self._wait_s)
        if not self._next:
            self._next = asyncio.create_task(self._read())
            self._next.add_done_callback(lambda read: read.cancelled() or read.exception())  # All may leave.
        return await asyncio.shield(self._next)

    async def _read(self) -> dict[str, int]:
        """Every feeder's fence. They are read only if some feeder has changed hands."""
        await asyncio.sleep(GATHER_S)
        wait_s, self._wait_s, self._next = self._wait_s, 0.0, None
        (moved, fences), gets = self._known, [Get(layout.MOVED), _OWNERS]
        result = await self._client.txn([RevisionIs(layout.MOVED, moved)], (), gets, wait_s)
        self.answered_s = asyncio.get_running_loop().time()
        if not result.succeeded:
            marks, owners = result.items
            fences = {layout.feeder_of(each.key): each.revision for each in owners}
            self._known = (revision_of(marks) if marks else _UNKNOWN), fences
        return fences
