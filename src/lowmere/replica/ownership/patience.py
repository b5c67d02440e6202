"""How many beats a peer may miss. It does no I/O, and reads no clock.

A peer that keeps outliving silences is slow. Giving it up would move its feeders and farms to others, and so
slow them too. One pause shows nothing. So it may be silent SLOW_MARGIN times as long as the shortest of its
last SLOW_SILENCES, while those are all within SLOW_BEATS.
"""

from collections import deque

SLOW_MARGIN, SLOW_SILENCES, SLOW_BEATS, MOST_SILENT_BEATS = 4, 3, 120, 60
LEAST_MISSED = 2  # beats, for a silence


class Patience:
    """One peer's recent silences. Times are counts of our own beats."""

    def __init__(self) -> None:
        self._silences: deque[tuple[float, float]] = deque(maxlen=SLOW_SILENCES)  # each one's end and length

    def heard(self, beat: float, missed: float) -> None:
        """Note a sign of life, after so many beats with none."""
        if missed >= LEAST_MISSED:
            self._silences.append((beat, missed))

    def beats(self, beat: float, usual: float) -> float:
        """After how many silent beats to give the peer up."""
        recent = [missed for ended, missed in self._silences if beat < ended + SLOW_BEATS]
        slow = min(SLOW_MARGIN * min(recent), MOST_SILENT_BEATS) if len(recent) == SLOW_SILENCES else 0
        return max(usual, slow)
