"""When the live sum of draws lacked each farm, so that the farm can hide just that time in hourly sums (P5).

Replicas can subtract what they saw live from a later hourly sum. The rest is a farm's load wherever only one
of the two holds it. So hiding too little leaks, and so does hiding a time when it was counted or metered.
"""

import math
import zlib
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property
from itertools import compress

import numpy as np
from msgspec import Struct

from lowmere.core.grid.history import WEEK
from lowmere.core.grid.site import DAY
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.protocol.messages import Absence
from lowmere.core.secagg.live.values import NOT_COUNTED, Quantity, SumReading

MOST_KEPT = 10_000  # past absences of one feeder, which keeps its record well within the store's limit


class Absences(Struct, dict=True):
    """One feeder's record, on its own clock. It is stored, since an absence can outlast an owner."""

    began_s: float = math.inf  # the first of the sums of draws that are still going on
    lacked_since_s: dict[str, float] = {}  # for each farm that the last sum lacked
    ended: dict[str, Absence] = {}  # for each farm, the span of those that it has not acknowledged
    summed_until_s: float = 0.0  # the end of the last interval in which a sum lacked any farm
    roster: bytes = b""  # a checksum of the id of each farm that the last owner knew of
    past: list[tuple[str, float, float]] = []  # the last week's, oldest first, since a farm may lose its disk

    def note(self, site_ids: Sequence[str], reading: SumReading) -> list[tuple[str, Absence]]:
        """Take a sum over these farms. Returns the absences that have just ended."""
        now_s, ended = reading.taken_s, []
        if now_s > self.summed_until_s + INTERVAL_S:  # With no sums, none was lacked.
            ended = self._end(list(self.lacked_since_s), self.summed_until_s)
        if self.past and self.past[0][2] < now_s - (WEEK + DAY) * INTERVAL_S:
            oldest_s = now_s - (WEEK + DAY / 2) * INTERVAL_S
            self._keep([each for each in self.past if each[2] >= oldest_s])
            self.ended = {site_id: span for site_id, span in self.ended.items() if span.end_s >= oldest_s}
        is_of_draws = reading.quantity == Quantity.DRAW
        lacked = np.flatnonzero(reading.age == NOT_COUNTED).tolist() if is_of_draws else []
        self.began_s = min(self.began_s, now_s) if is_of_draws else math.inf
        since_s = {site_ids[row]: self.lacked_since_s.get(site_ids[row], now_s) for row in lacked}
        ended += self._end(sorted(self.lacked_since_s.keys() - since_s.keys()), now_s)
        if since_s:
            self.lacked_since_s, self.summed_until_s = since_s, (now_s // INTERVAL_S + 1) * INTERVAL_S
        return ended

    def so_far(self, now_s: float, site_ids: Iterable[str]) -> Iterator[tuple[str, Absence]]:
        """What to tell these farms before a check, which may come before a sum has counted them again."""
        for site_id in site_ids:
            if span := self.ended.get(site_id):
                past = [each for each in self._by_farm.get(site_id, ()) if each.end_s > span.first_s]
                is_kept = past and past[0].first_s <= span.first_s
                yield from ((site_id, absence) for absence in (past if is_kept else [span]))
            if site_id in self.lacked_since_s:
                yield site_id, Absence(self.lacked_since_s[site_id], min(now_s, self.summed_until_s))

    def acknowledge(self, site_id: str, until_s: float) -> None:
        """Note that a farm has heard of its absences that had ended by then."""
        if (span := self.ended.pop(site_id, None)) and span.end_s > until_s:
            later = [each.first_s for each in self._by_farm.get(site_id, ()) if each.end_s > until_s]
            self.ended[site_id] = Absence(min(later, default=until_s), span.end_s)

    def earlier(self, site_id: str) -> list[tuple[str, Absence]]:
        """What to tell again to a farm that has connected, and may be on an old or an empty disk."""
        return [(site_id, absence) for absence in self._by_farm.get(site_id, ())]

    @cached_property
    def _by_farm(self) -> dict[str, list[Absence]]:
        """An index of `past`. Each farm that greets asks for its own, among thousands that are others'."""
        by_farm = defaultdict(list)
        for site_id, first_s, end_s in self.past:
            by_farm[site_id].append(Absence(first_s, end_s))
        return by_farm

    def _keep(self, past: list[tuple[str, float, float]]) -> None:
        self.past = past[-MOST_KEPT:]
        vars(self).pop("_by_farm", None)

    def _end(self, site_ids: Iterable[str], end_s: float) -> list[tuple[str, Absence]]:
        ended = [(site_id, Absence(self.lacked_since_s.pop(site_id), end_s)) for site_id in site_ids]
        for site_id, absence in ended:
            self.ended[site_id] = Absence(self.ended.get(site_id, absence).first_s, end_s)
        if ended:
            self._keep(self.past + [(site_id, absence.first_s, end_s) for site_id, absence in ended])
        return ended

    def follow_roster(self, now_s: float, site_ids: Sequence[str]) -> None:
        """Take the roster. Every sum so far has lacked any farm that is new, to this owner or the last."""
        checksums = np.array([zlib.crc32(each.encode()) for each in site_ids], "<u4")
        is_new = ~np.isin(checksums, np.frombuffer(self.roster, "<u4"))
        if self.roster and is_new.any() and self.began_s < math.inf:
            self.lacked_since_s |= dict.fromkeys(compress(site_ids, is_new), self.began_s)
            self.summed_until_s = max(self.summed_until_s, now_s)
        self.roster = checksums.tobytes()
