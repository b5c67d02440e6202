"""The value of the energy that is left at a plan's end, carried from plan to plan.

A plan ends at the time of day at which it starts, so earlier days' plans say what a kWh is worth then:

    leftover(slot) += RATE * (DISCOUNT * the value that the day's plan found for that slot - leftover(slot))

It is kept in memory only. After a restart, plans use the day's lowest price until it is known again.
"""

import numpy as np

from lowmere.core.grid.arrays import Floats, pack, unpack
from lowmere.core.grid.site import DAY

LIFE = 3 * DAY
RATE = 0.3  # the weight of the newest day
DISCOUNT = 0.9  # a day. Nearer 1, farms bid scarce room away from those that need it today.


class LeftoverValue:
    """A fading mean of what one farm's plans have found a stored kWh to be worth, by slot and cell."""

    def __init__(self) -> None:
        # The interval that was last noted, that day's highest price, and the packed mean.
        self._by_slot: dict[int, tuple[int, float, bytes]] = {}

    def at(self, interval: int) -> Floats | None:
        """By cell, the money per kWh at this time of day; None if no plan of the last days reached it."""
        noted, _, mean = self._by_slot.get(interval % DAY, (interval, 0.0, b""))
        return unpack(mean) if mean and abs(interval - noted) <= LIFE else None

    def note(self, interval: int, values: Floats, highest_price: float) -> None:
        """Take in a plan's values for the start of an interval. Only the first for each interval counts.

        The mean starts afresh once prices have halved, so that a spike or a mistaken tariff leaves no trace.
        """
        noted, price, _ = self._by_slot.get(interval % DAY, (None, 0.0, b""))
        if noted != interval and np.isfinite(values).all():
            mean, old = DISCOUNT * np.maximum(values, 0), self.at(interval)
            if old is not None and price <= 2 * highest_price:
                mean = old + RATE * (mean - old)
            self._by_slot[interval % DAY] = interval, highest_price, pack(mean)

    def forget(self) -> None:
        """Drop all that earlier plans found."""
        self._by_slot.clear()
