"""A farm's own trace of the live signal: for how much of the time it has had none that released its award."""

import math

MEMORY_S = 7 * 86_400.0
PRIOR_S = 6 * 3600.0  # of perfect reception, which a farm starts from at each boot
# A long outage says little of the coming hour, so no more than this counts. journal/awards-that-go-unused.md
MOST_UNHEARD = 0.15


class Reception:
    """A fading mean over about a week. It is not saved: a farm that knows nothing counts its whole award."""

    def __init__(self) -> None:
        self._unheard_s, self._total_s, self._noted_s = 0.0, PRIOR_S, -math.inf

    @property
    def unheard(self) -> float:
        """The part of the time in which it could not have used an award."""
        return min(self._unheard_s / self._total_s, MOST_UNHEARD)

    def note(self, uptime_s: float, heard: float, longest_s: float) -> None:
        """Count the time since the last call, up to `longest_s`. It had a signal for the part `heard`."""
        seconds, self._noted_s = min(max(uptime_s - self._noted_s, 0.0), longest_s), uptime_s
        fade = math.exp(-seconds / MEMORY_S)
        self._unheard_s = fade * self._unheard_s + max(1 - heard, 0.0) * seconds
        self._total_s = fade * self._total_s + seconds
