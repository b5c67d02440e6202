"""The most that one farm can have bid, from its opened share and the equations in docs/concepts/bids.md.

Bids follow from a farm's plan, which is its own affair. What P3 checked is the draw that the share holds at
each price, so the bids are worked back from that.
"""

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import DAY, Battery
from lowmere.core.limits.scales import BID_SPAN, OPEN
from lowmere.lab.checker.meter import SiteTraces

CEILINGS = 4.0, 2.4, 1.8, 1.55, 1.4, 1.3, 1.2, 1.0, 0.8  # times the headroom, at each price but the first
NO_SALE = 1 + len(CEILINGS)
ABSORBS, REACH = 0.75, 4.0
_HALVINGS = 24


def slots_of_bids(now: int) -> np.ndarray:
    """The slots of the intervals that a round's bids are for."""
    return (now + np.arange(BID_SPAN)) % DAY


def at_step(rows: Floats, step: Floats) -> Floats:
    """By interval, the mix of two neighbouring `rows` (one for each price, and no sale) at `step`."""
    mixed: Floats = ((1 - np.abs(np.arange(NO_SALE + 1)[:, None] - step)).clip(0) * rows).sum(0)
    return mixed


class BidBounds:
    """Upper bounds on one farm's bids in a round, in kW, as price x interval. They start at the ceilings."""

    def __init__(
        self, battery: Battery, meter: SiteTraces, now: int, headroom: Floats, absorbs: float
    ) -> None:
        """`headroom`, by slot, and `absorbs` are from the outcome that the farm held when it bid."""
        self._now, self._battery_kw, self._absorbs = now, battery.kw, absorbs
        self._days_kw = meter.loads_kw(now)[:, :BID_SPAN]
        self._usual_kw = meter.planned_load_kw(now)[:BID_SPAN]
        self._hiding_kw = meter.hiding_kw(now)[:BID_SPAN]
        rates = np.outer(CEILINGS, headroom[slots_of_bids(now)]).clip(0, OPEN)
        self.most_kw = (np.vstack([np.full(BID_SPAN, OPEN), rates]) * battery.kwh).clip(max=battery.kw)

    def draws_kw(self, bids_kw: Floats) -> Floats:
        """The week's mean draw if each of these bids is awarded."""
        draws_kw: Floats = (self._days_kw + self._rooms_kw(bids_kw[:, None], self._days_kw)).mean(1)
        return draws_kw + self._hiding_kw

    def tighten(self, draws_kw: Floats) -> None:
        """Lowers the bounds to the highest bids whose draws are no more than these."""
        low_kw = np.zeros_like(self.most_kw)
        for _ in range(_HALVINGS):
            middle_kw = (low_kw + self.most_kw) / 2
            fits = self.draws_kw(middle_kw) <= draws_kw
            low_kw, self.most_kw = np.where(fits, middle_kw, low_kw), np.where(fits, self.most_kw, middle_kw)

    def awards_kw(self, step: Floats, load_kw: float) -> Floats:
        """By interval, the most charging that a sale at `step` allows a farm with this load."""
        return at_step(np.vstack([self._rooms_kw(self.most_kw, load_kw), np.zeros(BID_SPAN)]), step)

    def _rooms_kw(self, bids_kw: Floats, load_kw: Floats | float) -> Floats:
        bought_kw = np.minimum(bids_kw - self._absorbs * (load_kw - self._usual_kw), REACH * bids_kw)
        rooms_kw: Floats = np.maximum(bought_kw, -load_kw).clip(0, self._battery_kw)
        return rooms_kw
