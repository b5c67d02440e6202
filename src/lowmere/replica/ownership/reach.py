"""Whether farms can reach their feeder's owner. It does no I/O, and reads no clock.

A relay that has no link to the owner sends its farms away, and the owner hears nothing of them. So that
relay's worker names them in its heartbeats, and the owner counts.
"""

import math
from collections.abc import Collection, Iterable

from msgspec import Struct

from lowmere.client.dials import MAX_CONNECT_S
from lowmere.client.silence import GREETING_WAIT
from lowmere.core.protocol.settings import Timings

MOST_STRAYS = 256  # in one heartbeat. Those that are left out come again.
FORGET_S = 3 * MAX_CONNECT_S  # A farm that is still looking has been round the replicas by then.


class Stray(Struct, frozen=True, array_like=True):
    """A farm that a relay has sent away, for want of an owner. Only the owner can judge its key."""

    site_id: str
    fingerprint: bytes


class Reach:
    """One owner's count of the farms that keep asking relays for it in vain. Times are monotonic seconds."""

    def __init__(self) -> None:
        self._arrived_s: dict[str, float] = {}
        self._strayed_s: dict[str, tuple[float, float]] = {}  # first and last, since each farm was here
        self._asked_s: dict[str, dict[str, float]] = {}  # by replica: when each farm last asked there

    def arrived(self, now_s: float, site_id: str) -> None:
        """Note that a farm has reached us, whatever we then told it."""
        self._arrived_s[site_id] = now_s
        self._strayed_s.pop(site_id, None)

    def strayed(self, now_s: float, site_ids: Iterable[str], timings: Timings, replica: str = "") -> None:
        """Note what a replica reports. A farm that has just arrived may be quicker than that report."""
        for site_id in site_ids:
            if now_s >= self._arrived_s.get(site_id, -math.inf) + timings.patience_s:
                first_s, last_s = self._strayed_s.get(site_id, (now_s, now_s))
                self._strayed_s[site_id] = first_s if now_s < last_s + FORGET_S else now_s, now_s
                self._asked_s.setdefault(replica, {})[site_id] = now_s

    def cut_off(self, now_s: float, timings: Timings) -> set[str]:
        """The farms that have been looking for longer than they would wait for their turn at a busy owner."""
        longest_s = min(GREETING_WAIT * timings.patience_s, MAX_CONNECT_S)
        self._strayed_s = {each: at for each, at in self._strayed_s.items() if now_s < at[1] + FORGET_S}
        return {each for each, (first_s, last_s) in self._strayed_s.items() if last_s >= first_s + longest_s}

    def most_at_one_replica(self, now_s: float, site_ids: set[str]) -> set[str]:
        """The most of these farms that one replica has lately heard from, and so could serve."""
        heard = (
            {each for each in site_ids & asked_s.keys() if now_s < asked_s[each] + FORGET_S}
            for asked_s in self._asked_s.values()
        )
        return max(heard, key=len, default=set())


def is_out_of_reach(cut_off: set[str], in_touch: Collection[str]) -> bool:
    """Whether more farms are cut off than have the owner, even without any one of them, which may lie.

    A farm can be in both, since a connection that is cut doesn't close.
    """
    return len(cut_off) - 1 > sum(each not in cut_off for each in in_touch)
