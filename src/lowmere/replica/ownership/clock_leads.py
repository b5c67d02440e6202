"""Which replicas' clocks are close enough to steer by. It does no I/O, and reads no clock.

Rounds allow for clocks that differ by minutes. A cap can't: an owner whose clock is ahead ends it early, and
records the wrong quarter-hours. So feeders go to the replicas whose clocks are within seconds of most.
"""

from collections import deque
from collections.abc import Collection

from lowmere.core.grid.time import MAX_SKEW_S

CLOSE_S = 10.0  # The live loop's margin covers a step of most of the cap for so long.
HEARTBEATS = 6  # by which a clock is judged. A delay makes it look slow, so the least delayed one counts.


class ClockLeads:
    """By how much each living replica's clock is ahead of ours."""

    def __init__(self) -> None:
        self._seen_s: dict[str, deque[float]] = {}

    def note(self, leads_s: dict[str, float], alive: Collection[str]) -> None:
        """Take the leads in the heartbeats that are new, by replica."""
        self._seen_s = {each: self._seen_s.get(each, deque(maxlen=HEARTBEATS)) for each in alive}
        for replica in leads_s.keys() & self._seen_s.keys():
            self._seen_s[replica].append(leads_s[replica])

    @property
    def errors_s(self) -> dict[str, float]:
        """The replicas whose clocks are not close to most, and how far out each may be.

        That is all of them if no clock is. Clocks that are minutes apart are left to `ClockJudge`.
        """
        leads_s = {each: max(seen_s) for each, seen_s in self._seen_s.items() if len(seen_s) == HEARTBEATS}
        found = {}
        for replica, lead_s in leads_s.items():
            gaps_s = [gap_s for other_s in leads_s.values() if (gap_s := abs(lead_s - other_s)) < MAX_SKEW_S]
            if 2 * sum(gap_s < CLOSE_S for gap_s in gaps_s) <= len(gaps_s):
                found[replica] = max(gaps_s)
        return found
