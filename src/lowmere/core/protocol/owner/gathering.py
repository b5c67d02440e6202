"""How long a new owner waits for its predecessor's farms to find it. Nothing here bears on safety."""

import math
from collections.abc import Collection, Iterable

from lowmere.core.protocol.owner.outbox import Timer
from lowmere.core.protocol.owner.participants import Participants
from lowmere.core.protocol.owner.stragglers import LINGER_S, is_nearly_all
from lowmere.core.protocol.settings import Timings

UPLOAD = 0.25  # of the grace period: the time in which a farm that has come back can upload again
LULL = 0.5  # of the time in which nearly all came back. See journal/decisions/the-rounds-turnaround.md.


class Gathering:
    """Ends once all farms are back; or nearly all, and no more are coming; or their grace period is over.

    A farm that is silent so holds nobody up for that period. It is still expected until then, so the check
    waits for it as for any other, and in full if the sum may need it.
    """

    def __init__(
        self,
        now: float,
        participants: Participants,
        timer: Timer,
        roster: Collection[str] = (),
        uploaded: Iterable[str] = (),
    ) -> None:
        """`uploaded` are the farms whose updates are stored."""
        self._participants, self._timer = participants, timer
        self._lacking = set(roster).difference(uploaded)  # until each has found this owner
        # The rest have then had time to train, and need only send their updates again.
        self._has_updates = is_nearly_all(len(self._lacking), len(roster))
        self._returning = participants.awaited()  # farms that have yet to find this owner
        self._expected = len(self._returning)
        self._began_s = self._last_back_s = self._last_lacking_s = now
        self._nearly_all_s = math.inf
        self.uploads_close_s = math.inf  # Once it has ended: when those that are back can have uploaded.

    def joined(self, now: float, site_id: str) -> None:
        """Note that a farm has connected."""
        if site_id in self._returning:
            self._returning.remove(site_id)
            self._last_back_s = now
        if site_id in self._lacking:
            self._lacking.remove(site_id)
            self._last_lacking_s = now

    def has_ended(self, now: float, timings: Timings, paced_until_s: float | None = None) -> bool:
        """Whether the round may go on. Until then, the timer is set for when to ask again.

        Farms that take turns to connect are back shortly before `paced_until_s`. The time until then shows
        no queue, and the last few hold nobody up beyond it.
        """
        ends_s = min(self._participants.wait_until(self._returning), self._began_s + timings.check_window_s)
        upload_s = UPLOAD * timings.grace_s
        if self._timer.reached(now, ends_s):
            self._participants.give_up_on(self._returning)
            sent_s = self._last_lacking_s + min(upload_s, LINGER_S) if self._has_updates else now + upload_s
            self._returning, self.uploads_close_s = set(), min(self.uploads_close_s, max(now, sent_s))
        elif self.uploads_close_s == math.inf and is_nearly_all(len(self._returning), self._expected):
            self._nearly_all_s = min(self._nearly_all_s, now)
            from_s = max(self._began_s, paced_until_s or -math.inf)
            lull_s = max(upload_s, LULL * (self._nearly_all_s - from_s))
            latest_s = math.inf if paced_until_s is None else max(paced_until_s, self._nearly_all_s + lull_s)
            if self._timer.reached(now, min(self._last_back_s + lull_s, latest_s)):
                self.uploads_close_s = now
        return self.uploads_close_s < math.inf
