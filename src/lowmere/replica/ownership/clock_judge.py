"""Whether a worker's clock is disputed, and whether it gives way. It does no I/O, and reads no clock.

When the replicas' clocks have no majority, farms' clocks decide. Each owner counts its farms in a
`ClockGuard`, and this draws the conclusion for the whole worker.
"""

import math
from collections import deque
from collections.abc import Collection
from enum import Enum, auto

from lowmere.core.grid.time import MAX_SKEW_S
from lowmere.replica.ownership.clock_guard import ClockReading, JumpDetector
from lowmere.replica.ownership.heartbeat import DEAD_AFTER_BEATS, ClusterView

AFRESH_BEATS = DEAD_AFTER_BEATS + 1  # in which every live worker's clock is seen again


class FarmsVerdict(Enum):
    """What one feeder's farms say of their owner's clock."""

    UPHELD = auto()
    UNDECIDED = auto()  # Too few agree with it, and too few differ.
    NEAR = auto()  # Most differ, by so little that this replica could still sign their rounds in time.
    FAR = auto()


class ClockJudge:
    """One worker's judgement of its own clock."""

    def __init__(self, replica: str, now: ClockReading) -> None:
        self.jumps = JumpDetector(now)
        self.gives_way = False  # Farms have outvoted our clock, and the replicas' clocks still differ.
        self._replica = replica
        self._offsets_s: deque[float] = deque(maxlen=AFRESH_BEATS)  # our clock's, at the last heartbeats
        self._are_split = False
        self._outvoted_s = -math.inf  # when farms last outvoted it, as our uptime

    def is_disputed(self, now: ClockReading) -> bool:
        """Whether the replicas' clocks have no majority, or ours was set too lately for that to show."""
        return self._are_split or self._was_just_set(now)

    def observe(
        self, view: ClusterView, now: ClockReading, uptime_s: float, verdicts: Collection[FarmsVerdict]
    ) -> None:
        """Take a heartbeat's view, and the verdict of each feeder that this worker has loaded.

        It gives way until its clock is set, or it would take the farms' feeder straight back. But if another
        replica is outvoted too, the farms' clocks may be what is wrong. Then it gives way however far they
        are from ours, and asks them again after a round.
        """
        self.jumps.recent_jump_s(now, view.settings)  # so that a jump can settle
        self._offsets_s.append(now.offset_s)
        self._are_split = view.clocks_are_split
        are_both_out = bool(view.giving_way - {self._replica})
        if not self._are_split or FarmsVerdict.UPHELD in verdicts or self._was_just_set(now):
            self.gives_way = False
        elif FarmsVerdict.NEAR in verdicts or (are_both_out and FarmsVerdict.FAR in verdicts):
            self.gives_way, self._outvoted_s = True, uptime_s
        elif are_both_out and uptime_s > self._outvoted_s + view.settings.round_s:
            self.gives_way = False

    def _was_just_set(self, now: ClockReading) -> bool:
        return any(abs(offset_s - now.offset_s) > MAX_SKEW_S for offset_s in self._offsets_s)
