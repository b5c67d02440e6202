"""The most bytes a second that a relay's long messages may put on its link. It is a pure machine.

A window holds messages back only once a queue has formed. That is too late for those whose answers are
longer than they are, and come later. So once the link has been full, its rate is remembered.
"""

import math

FULL_AFTER = 10  # late messages in a row, each of them acknowledged. Farms that have gone show nothing.
CUT = 0.6  # of the rate, each time
GROWTH = 0.1  # of the rate, in each second for which it holds messages back
KEPT_S = (
    3 * 3600.0
)  # since the link was last full. Each round tries a higher rate, and so fills a narrow one.
SAVED_S = 0.02  # of unused rate, so that timers needn't be exact


class SendRate:
    """It has no limit until the link has been full. Times are monotonic seconds."""

    def __init__(self) -> None:
        self.free_s = -math.inf  # from when the next message may go
        self.bytes_per_s, self._cut_s, self._late = math.inf, -math.inf, 0

    def spend(self, now_s: float, size_bytes: int) -> None:
        """Note a message. The size includes its answer."""
        if now_s > self._cut_s + KEPT_S:
            self.bytes_per_s = math.inf
        elif now_s < self.free_s + SAVED_S:
            self.bytes_per_s += GROWTH * size_bytes
        self.free_s = max(self.free_s, now_s - SAVED_S) + size_bytes / self.bytes_per_s

    def came_in_time(self) -> None:
        """Note a message that met no long queue."""
        self._late = 0

    def came_late(self, now_s: float, sent_s: float, bytes_per_s: float, least_bytes_per_s: float) -> None:
        """Note one that did, and the rate at which messages are now getting through."""
        self._late += sent_s > self._cut_s
        if self._late >= FULL_AFTER:
            self.bytes_per_s = max(min(CUT * self.bytes_per_s, bytes_per_s), least_bytes_per_s)
            self._cut_s, self._late = now_s, 0
