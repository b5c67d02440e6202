"""How long a worker waits for its store. A worker that is only busy must not take its store for slow."""

from lowmere.replica.ownership.plan import PATIENCE_BEATS
from lowmere.runtime.loop_lag import LoopLag

WRITE_S = 1.0  # for a change of owner to be stored
SLOW_WRITE_S = 10.0  # for that or a heartbeat, once the usual waits have proved too short
LAG_MARGIN = 4  # A wait is longer by so many times our event loop's lag in the last heartbeat.
MOST_SLOW_BEATS = 2 * PATIENCE_BEATS  # A slow disk is quick now and then, which must not move feeders.


class StorePace:
    """How long a worker waits for its store, judged by how long its heartbeats have taken."""

    def __init__(self) -> None:
        self._slow_beats = 0  # quick heartbeats that it takes to show that the store is no longer slow
        self.lag = LoopLag()  # Enter it for each heartbeat.

    @property
    def is_slow(self) -> bool:
        """Whether the store has lately answered, but late."""
        return self._slow_beats > 0

    @property
    def write_s(self) -> float:
        """The deadline for storing a change of owner."""
        return SLOW_WRITE_S if self.is_slow else WRITE_S + self._own_delay_s

    @property
    def _own_delay_s(self) -> float:
        return min(LAG_MARGIN * self.lag.busy_s, SLOW_WRITE_S - WRITE_S)

    def heartbeat_s(self, beat_s: float, has_quorum: bool) -> float:
        """The deadline for a heartbeat: short, in case the store's leader dies with it, unless that fails."""
        usual_s = _usual_wait_s(beat_s)
        return usual_s + self._own_delay_s if has_quorum and not self.is_slow else max(usual_s, SLOW_WRITE_S)

    def answered(self, took_s: float, deadline_s: float, beat_s: float) -> None:
        """Note a stored heartbeat. Time beyond its deadline, and any lag, were ours and not the store's."""
        if min(took_s - self._own_delay_s, deadline_s) > _usual_wait_s(beat_s):
            self._slow_beats = min(2 * self._slow_beats + 1, MOST_SLOW_BEATS)
        else:
            self._slow_beats = max(self._slow_beats - 1, 0)


def _usual_wait_s(beat_s: float) -> float:
    return max(2 * beat_s, 0.5)
