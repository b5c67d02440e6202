"""The value of the energy that is left at a plan's end, carried from plan to plan.

A plan ends at the time of day at which it starts, so earlier days' plans say what a kWh is worth then:

    leftover(slot) += RATE * (DISCOUNT * the value that the day's plan found for that slot - leftover(slot))

It is kept in memory only. After a restart, plans use the day's lowest price until it is known again.
"""

import numpy as np

from lowmere.core.grid.arrays import Floats, pack, unpack
from lowmere.core.grid.site import DAY

RATE = 0.3  # the weight of the newest day
DISCOUNT = 0.9  # a day. Nearer 1, farms bid scarce room away from those that need it today.


class LeftoverValue:
    """A fading mean of what one farm's plans have found a stored kWh to be worth, by slot and cell."""

    def __init__(self) -> None:
        self._by_slot: dict[int, tuple[int, bytes]] = {}  # the interval last noted, and the mean

    def at(self, interval: int) -> Floats | None:
        """By cell, the money per kWh at this time of day; None if no plan of the last days reached it."""
        noted, mean = self._by_slot.get(interval % DAY, (interval, b""))
        return unpack(mean) if mean and abs(interval - noted) <= 3 * DAY else None

    def note(self, interval: int, values: Floats) -> None:
        """Take in a plan's values for the start of an interval. Only the first for each interval counts."""
        if self._by_slot.get(interval % DAY, (None,))[0] != interval and np.isfinite(values).all():
            new, old = DISCOUNT * np.maximum(values, 0), self.at(interval)
            self._by_slot[interval % DAY] = interval, pack(new if old is None else old + RATE * (new - old))
