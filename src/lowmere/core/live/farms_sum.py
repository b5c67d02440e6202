"""What a live sum of draws says of its feeder: the draw, and the reserve for all that the sum can't see."""

import numpy as np

from lowmere.core.grid.arrays import Bools
from lowmere.core.grid.site import Feeder
from lowmere.core.limits.reserve import FarmBounds, reserve
from lowmere.core.live.ledger import SAMPLE_AGE_S, Ledger
from lowmere.core.live.regulator import Measurement
from lowmere.core.secagg.live.values import SumReading


class FarmsSum:
    """Reads sums over one table of farms' bounds."""

    def __init__(self, feeder: Feeder, bounds: FarmBounds) -> None:
        self._bounds, self._lifted_kw = bounds, float(bounds.lifted_kw.sum())
        self._is_believed = np.array([each not in feeder.overruled for each in bounds.site_ids], float)
        self._room_kw = np.ascontiguousarray((bounds.import_kw[:, None] - bounds.bound_kw).T)  # slot x farm
        self._reserved: tuple[tuple[int, bytes], dict[str, float]] | None = None  # These seldom change.

    def draw_kw(self, reading: SumReading) -> tuple[float, float]:
        """The feeder's draw with its losses, and the part of that which ranges' floors may have added."""
        return reading.total_kw + self._bounds.losses * abs(reading.total_kw), self._lifted_kw

    def measure(
        self, reading: SumReading, slot: int, ledger: Ledger, response_s: float, excess_kw: float
    ) -> tuple[Measurement, dict[str, float]]:
        """The measurement, and its reserve by name. A lone meter reads `excess_kw` more than the sum.

        All of it is as at the feeder's head, with losses.
        """
        absent, with_losses = reading.absent, 1 + self._bounds.losses
        if not self._reserved or self._reserved[0] != (slot, absent.tobytes()):
            self._reserved = (slot, absent.tobytes()), reserve(self._bounds, absent, slot)._asdict()
        unseen_kw, present_kw, granted_kw, least_kw, carried_kw = ledger.account(
            reading, response_s, self._room_kw[slot]
        )
        (draw_kw, lifted_kw), reserves_kw = self.draw_kw(reading), dict(self._reserved[1])
        reserves_kw["absent_kw"] -= least_kw  # An absent farm's last report may still be in the total.
        reserves_kw["live_grants_kw"] = granted_kw
        reserves_kw["beyond_listings_kw"] = self._beyond_kw(reading, absent)
        if len(reading.above_kw):
            reserves_kw["above_ranges_kw"] = float(reading.above_kw @ ~absent)
        reserves_kw = {name: with_losses * kw for name, kw in reserves_kw.items()}
        reserve_kw = sum(reserves_kw.values())
        reserves_kw["meter_excess_kw"] = max(reading.total_kw + excess_kw - draw_kw - reserve_kw, 0.0)
        reserve_kw += reserves_kw["meter_excess_kw"]
        seen = draw_kw, lifted_kw + carried_kw, reserve_kw, reading.noise_kw
        batteries_kw = with_losses * unseen_kw, with_losses * present_kw
        return Measurement(reading.taken_s - SAMPLE_AGE_S, *seen, *batteries_kw), reserves_kw

    def _beyond_kw(self, reading: SumReading, absent: Bools) -> float:
        """A report tells of one more connection at most. A farm that tells that counts as it declared."""
        if not reading.beyond_kw.any():
            return 0.0
        is_at_most = ~absent & (reading.beyond_kw >= self._bounds.import_kw)
        return float(np.maximum(reading.beyond_kw, is_at_most * self._bounds.beyond_kw) @ self._is_believed)
