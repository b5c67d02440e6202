"""When the live sum of draws lacked each farm, so that the farm can hide just that time in hourly sums (P5).

Replicas can subtract what they saw live from a later hourly sum. The rest is a farm's load wherever only one
of the two holds it. So hiding too little leaks, and so does hiding a time when it was counted or metered.
"""

import math
from collections.abc import Iterable, Sequence

import numpy as np
from msgspec import Struct

from lowmere.core.protocol.messages import Absence
from lowmere.core.secagg.live.values import LATE_TICKS, NOT_COUNTED, TICK_S, Quantity, SumReading


class Absences(Struct):
    """One feeder's record, on its own clock. It is stored, since an absence can outlast an owner."""

    began_s: float = math.inf  # the first of the sums of draws that are still going on
    lacked_since_s: dict[str, float] = {}  # for each farm that the last sum lacked
    ended: dict[str, Absence] = {}  # until its farm has gone on reporting after being told

    def note(self, site_ids: Sequence[str], reading: SumReading) -> list[tuple[str, Absence]]:
        """Take a sum over these farms. Returns what to tell those that are back."""
        now_s, was_lacked = reading.taken_s, self.lacked_since_s
        is_of_draws = reading.quantity == Quantity.DRAW
        lacked = np.flatnonzero(reading.age == NOT_COUNTED).tolist() if is_of_draws else []
        self.began_s = min(self.began_s, now_s) if is_of_draws else math.inf
        self.lacked_since_s = {site_ids[row]: was_lacked.get(site_ids[row], now_s) for row in lacked}
        for site_id in was_lacked.keys() - self.lacked_since_s.keys():
            untold = self.ended.get(site_id)
            self.ended[site_id] = Absence(untold.first_s if untold else was_lacked[site_id], now_s)
        return self._tell(site_ids, reading) if self.ended else []

    def _tell(self, site_ids: Sequence[str], reading: SumReading) -> list[tuple[str, Absence]]:
        silent = {site_ids[row] for row in np.flatnonzero(reading.age).tolist()}
        told = [(site_id, absence) for site_id, absence in self.ended.items() if site_id not in silent]
        for site_id, absence in told:
            if reading.taken_s >= absence.end_s + LATE_TICKS * TICK_S:
                del self.ended[site_id]
        return told

    def listed(self, site_ids: Iterable[str]) -> None:
        """Note farms that are new on the roster: every sum so far has lacked them."""
        if self.began_s < math.inf:
            self.lacked_since_s |= dict.fromkeys(site_ids, self.began_s)
