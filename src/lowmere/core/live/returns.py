"""The meters that keep dropping out and coming back, and so don't count as a feeder's second.

Each time a second meter returns, charging stops until a reading shows the room (SIG-4). If that happens every
few minutes or sooner, batteries charge more by staying on their firm limits.
"""

from collections.abc import Set

STEADY_S = 180.0  # A meter that drops out this soon after it came back must then report for this long.


class Returns:
    """Follows which meters report. Times are on the feeder's clock."""

    def __init__(self) -> None:
        self._reporting: Set[str] = set()  # at the last call
        self._dropped: set[str] = set()  # those that have dropped out at all
        self._back_s: dict[str, float] = {}  # when each of those last came back
        self.unsteady_s: dict[str, float] = {}  # those that come and go, and since when

    def note(self, now_s: float, reporting: Set[str]) -> None:
        """Take the meters that report now. If none does, the fault may be the owner's: all start afresh."""
        self._back_s |= dict.fromkeys((reporting - self._reporting) & self._dropped, now_s)
        for meter_id in self._back_s.keys() & self._reporting:
            if not 0 <= now_s - self._back_s[meter_id] < STEADY_S:
                self.unsteady_s.pop(meter_id, None)
            elif meter_id not in reporting:
                self.unsteady_s.setdefault(meter_id, now_s)
        self._dropped |= self._reporting - reporting
        self._reporting = reporting
        if not reporting:
            self._dropped, self._back_s, self.unsteady_s = set(), {}, {}
