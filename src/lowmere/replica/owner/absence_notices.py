"""Tells farms when the live sum lacked them, so that they can hide that time in hourly sums (P5)."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from typing import NoReturn

from msgspec.structs import replace

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.live_sum.absences import Absences
from lowmere.core.protocol.messages import Absence
from lowmere.core.secagg.live.values import SumReading
from lowmere.replica.link.gateway import frame
from lowmere.replica.link.peer import Peer


class AbsenceNotices:
    """One owner's `Absences`, joined to the store and the sessions.

    A farm that reports may have no session. So each `Open` is preceded by all that its farm has not
    acknowledged. A session keeps its order, and so an answer in that round acknowledges them.
    """

    def __init__(self, connections: Mapping[str, Peer]) -> None:
        self.record, self._connections = Absences(), connections
        self._has_changed = asyncio.Event()
        self._noted: object = None  # the record after the last sum
        self._told: dict[str, tuple[int, Absence]] = {}  # by farm: before which round's `Open`, and what span

    async def keep_stored(self, store: Callable[[bytes], Awaitable[None]]) -> NoReturn:
        """Store the record whenever it has changed, until cancelled. No tick waits for that."""
        stored = encode(self.record)
        while True:
            await self._has_changed.wait()
            self._has_changed.clear()
            if (latest := encode(self.record)) != stored:
                await store(stored := latest)

    def note(self, site_ids: Sequence[str], reading: SumReading) -> None:
        """Take a sum over these farms."""
        self._tell(self.record.note(site_ids, reading))
        # The past can be long, and is replaced whenever it changes. So it is not encoded in every tick.
        if (noted := (encode(replace(self.record, past=[])), self.record.past)) != self._noted:
            self._noted = noted
            self._has_changed.set()

    def tell_earlier(self, site_id: str) -> None:
        """Tell a farm that has restarted all of the last week's."""
        self._tell(self.record.earlier(site_id))

    def tell_before_open(self, now_s: float, round: int, site_ids: Sequence[str]) -> None:
        """Tell these farms what they must hide in this round's check."""
        self._tell(self.record.so_far(now_s, site_ids))
        ended = self.record.ended
        self._told.update((each, (round, ended[each])) for each in site_ids if each in ended)

    def answered(self, site_id: str, round: int) -> None:
        """Note that a farm has answered this round's `Open`."""
        if (told := self._told.get(site_id)) and told[0] == round:
            self.record.acknowledge(site_id, self._told.pop(site_id)[1].end_s)

    def _tell(self, absences: Iterable[tuple[str, Absence]]) -> None:
        for site_id, absence in absences:
            if connection := self._connections.get(site_id):
                connection.write(frame(absence))
