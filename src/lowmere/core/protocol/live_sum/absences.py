"""When the live sum of draws lacked each farm, so that the farm can hide just that time in hourly sums (P5).

Replicas can subtract what they saw live from a later hourly sum. The rest is a farm's load wherever only one
of the two holds it. So hiding too little leaks, and so does hiding a time when it was counted or metered.
"""

import math
import zlib
from collections.abc import Iterable, Iterator, Sequence
from itertools import compress

import numpy as np
from msgspec import Struct

from lowmere.core.grid.history import WEEK
from lowmere.core.grid.site import DAY
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.protocol.messages import Absence
from lowmere.core.secagg.live.values import LATE_TICKS, NOT_COUNTED, TICK_S, Quantity, SumReading

MOST_KEPT = 10_000  # past absences of one feeder, which keeps its record well within the store's limit


class Absences(Struct):
    """One feeder's record, on its own clock. It is stored, since an absence can outlast an owner."""

    began_s: float = math.inf  # the first of the sums of draws that are still going on
    lacked_since_s: dict[str, float] = {}  # for each farm that the last sum lacked
    ended: dict[str, Absence] = {}  # until its farm has gone on reporting after being told
    summed_until_s: float = 0.0  # the end of the last interval in which a sum lacked any farm
    roster: bytes = b""  # a checksum of the id of each farm that the last owner knew of
    past: list[tuple[str, float, float]] = []  # the last week's, oldest first, since a farm may lose its disk

    def note(self, site_ids: Sequence[str], reading: SumReading) -> list[tuple[str, Absence]]:
        """Take a sum over these farms. Returns what to tell those that are back."""
        if (now_s := reading.taken_s) > self.summed_until_s + INTERVAL_S:  # With no sums, none was lacked.
            self._end(list(self.lacked_since_s), self.summed_until_s)
        if self.past and self.past[0][2] < now_s - (WEEK + DAY) * INTERVAL_S:
            self.past = [each for each in self.past if each[2] >= now_s - (WEEK + DAY / 2) * INTERVAL_S]
        is_of_draws = reading.quantity == Quantity.DRAW
        lacked = np.flatnonzero(reading.age == NOT_COUNTED).tolist() if is_of_draws else []
        self.began_s = min(self.began_s, now_s) if is_of_draws else math.inf
        since_s = {site_ids[row]: self.lacked_since_s.get(site_ids[row], now_s) for row in lacked}
        self._end(self.lacked_since_s.keys() - since_s.keys(), now_s)
        if since_s:
            self.lacked_since_s, self.summed_until_s = since_s, (now_s // INTERVAL_S + 1) * INTERVAL_S
        return self._tell(site_ids, reading) if self.ended else []

    def so_far(self, now_s: float, site_ids: Iterable[str]) -> Iterator[tuple[str, Absence]]:
        """What to tell these farms before a check, which may come before a sum has counted them again."""
        for site_id in site_ids:
            if site_id in self.ended:
                yield site_id, self.ended[site_id]
            if site_id in self.lacked_since_s:
                yield site_id, Absence(self.lacked_since_s[site_id], min(now_s, self.summed_until_s))

    def earlier(self, site_id: str) -> list[tuple[str, Absence]]:
        """What to tell again to a farm that has connected, and may be on an old or an empty disk."""
        return [(site_id, Absence(first_s, end_s)) for each, first_s, end_s in self.past if each == site_id]

    def _end(self, site_ids: Iterable[str], end_s: float) -> None:
        for site_id in site_ids:
            first_s, untold = self.lacked_since_s.pop(site_id), self.ended.get(site_id)
            self.ended[site_id] = Absence(untold.first_s if untold else first_s, end_s)
            self.past.append((site_id, first_s, end_s))
        del self.past[:-MOST_KEPT]

    def _tell(self, site_ids: Sequence[str], reading: SumReading) -> list[tuple[str, Absence]]:
        silent = {site_ids[row] for row in np.flatnonzero(reading.age).tolist()}
        told = [(site_id, absence) for site_id, absence in self.ended.items() if site_id not in silent]
        for site_id, absence in told:
            if reading.taken_s >= absence.end_s + LATE_TICKS * TICK_S:
                del self.ended[site_id]
        return told

    def follow_roster(self, now_s: float, site_ids: Sequence[str]) -> None:
        """Take the roster. Every sum so far has lacked any farm that is new, to this owner or the last."""
        checksums = np.array([zlib.crc32(each.encode()) for each in site_ids], "<u4")
        is_new = ~np.isin(checksums, np.frombuffer(self.roster, "<u4"))
        if self.roster and is_new.any() and self.began_s < math.inf:
            self.lacked_since_s |= dict.fromkeys(compress(site_ids, is_new), self.began_s)
            self.summed_until_s = max(self.summed_until_s, now_s)
        self.roster = checksums.tobytes()
