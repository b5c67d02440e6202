"""Groups a worker's feeders, so that each group's ticks begin together.

A link's batch, a write to the store and a wake-up each cost as much as ten farms' reports. Feeders that tick
together share them. See journal/decisions/feeders-that-tick-together.md.
"""

from collections.abc import Hashable
from dataclasses import dataclass, field

from lowmere.core.secagg.live.values import TICK_S

GROUP_FARMS = 2000  # at most, since their reports come at once, and each feeder's signal waits for all
MOST_LEAD_S = TICK_S / 2  # by which one tick is shortened
CLOSE_S = 0.01  # A feeder that is so near its group stays where it is.


@dataclass(eq=False)
class _Group:
    began_s: float  # one of its ticks
    farms: dict[Hashable, int] = field(default_factory=dict)  # by feeder

    def lag_s(self, began_s: float) -> float:
        """By how much a tick that began then follows one of the group's."""
        return (began_s - self.began_s + CLOSE_S) % TICK_S - CLOSE_S


class TickGroups:
    """One worker's groups. Times are its uptime."""

    def __init__(self) -> None:
        self._groups: dict[Hashable, _Group] = {}  # by feeder

    def lead_s(self, feeder: Hashable, farms: int, began_s: float) -> float:
        """How much sooner a feeder's next tick should begin, given when its last did.

        Ticks only move earlier. So no signal is delayed, and a farm that misses the new timing samples later
        than the owner takes it to, which is safe.
        """
        if feeder not in self._groups:
            self._groups[feeder] = self._nearest_with_room(farms, began_s)
        (group := self._groups[feeder]).farms[feeder] = farms
        lag_s = group.lag_s(began_s)
        return min(lag_s, MOST_LEAD_S) if lag_s > CLOSE_S else 0.0

    def leave(self, feeder: Hashable) -> None:
        """Free a feeder's place."""
        if group := self._groups.pop(feeder, None):
            del group.farms[feeder]

    def _nearest_with_room(self, farms: int, began_s: float) -> _Group:
        groups = dict.fromkeys(self._groups.values())
        with_room = (group for group in groups if sum(group.farms.values()) + farms <= GROUP_FARMS)
        return min(with_room, key=lambda group: group.lag_s(began_s), default=_Group(began_s))
