"""Tells a relay that has failed from one that is slow, or behind a full link. It is a pure machine.

A farm whose ping is late asks every relay for its replica list's number. Relays answer datagrams before all
else, so only one that stays silent while others answer has failed. Leaving any other would add to its load.
"""

import math

from lowmere.core.secagg.live.values import TICK_S

EVERY_S = TICK_S  # at most, since a relay takes few datagrams from a farm
LATE_TRIPS = 4  # times the quickest answer's round trip, after which a relay is silent
SLOW_TRIP_S = 0.8  # More than a satellite takes, so a queue on the way is full, and drops datagrams too.


class Probes:
    """One farm's last question to all relays. Times are its uptime."""

    def __init__(self) -> None:
        self._asked_s = -math.inf
        self._trips_s: dict[str, float] = {}  # by address

    def is_due(self, now_s: float) -> bool:
        """Whether the relays may be asked again."""
        return now_s >= self._asked_s + EVERY_S

    def asked(self, now_s: float) -> None:
        """Note a new question."""
        self._asked_s, self._trips_s = now_s, {}

    def answered(self, now_s: float, address: str) -> None:
        """Note an answer."""
        self._trips_s.setdefault(address, now_s - self._asked_s)

    def has_answered(self, address: str) -> bool:
        """Whether this relay has."""
        return address in self._trips_s

    @property
    def is_way_slow(self) -> bool:
        """Whether no relay has answered promptly. A new connection would then be no better."""
        return self._quickest_s > SLOW_TRIP_S

    def better_than(self, now_s: float, address: str) -> list[str]:
        """The relays that have answered, if this one should have by now and has not."""
        is_late = not self.is_way_slow and now_s - self._asked_s > LATE_TRIPS * self._quickest_s
        return list(self._trips_s) if is_late and not self.has_answered(address) else []

    @property
    def _quickest_s(self) -> float:
        return min(self._trips_s.values(), default=math.inf)
