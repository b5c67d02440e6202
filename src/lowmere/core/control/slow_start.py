"""The slow start of a battery that has not been following the level, and whose room others may have taken.

The owner can't tell a short stop from batteries that have filled, so it raises the level. If many then
started at once, the draw would pass its aim by up to that rise times the cap (SIG-4). So a battery takes

    part = SPARE / (the level now - the level before it stopped)

of its charging, and the rest over RAMP_S. That waits whenever the level falls, since the feeder is then full.
If the level has not risen, or has come back down, its room is there and it starts at once.
Pure: uptimes and levels go in.
"""

import math

from lowmere.core.limits.settings import HOLDING_LEVEL, METER_ERROR

SPARE = 2 * METER_ERROR  # of the cap: the least that the regulator leaves unused
RAMP_S = 120.0  # from no charging to all of it
ECHO_S = 10.0  # after a stop, for which a level can still come from a reading that was taken during it
PROMPT_S = 10.0  # The regulator would see a slower battery's ramp too late, and give its room away again.
PAUSE_S = PROMPT_S + 5.0  # after a fall in the level: until that has shown, and the next signal has come


class SlowStart:
    """The part of its charging that a battery may take. Tell it of every command that the battery takes."""

    def __init__(self) -> None:
        self._level, self._part = 1.0, 1.0  # at the last command that followed a level
        self._runs_out_s = -math.inf  # when that command does
        self._grows_from_s = -math.inf  # when that part begins to grow
        self._restarted_s = -math.inf  # at the first such command after the last stop
        self._known_level = 1.0  # the highest whose rise has been allowed for, since just before that stop
        self._whole_level = 1.0  # that level, when it last took all of its charging

    def part(self, now_s: float, level: float) -> float:
        """The part under this level, from 0 to 1."""
        ran_s = max(0.0, min(now_s, self._runs_out_s) - self._grows_from_s) if self._part < 1 else 0.0
        part, rise = min(self._part + ran_s / RAMP_S, 1.0), level - self._known_level
        part = min(part, SPARE / rise) if rise > 0 and self._has_just_stopped(now_s) else part
        return max(part, SPARE / max(level - self._whole_level, SPARE))

    def followed(self, now_s: float, level: float, hold_s: float) -> None:
        """The battery has taken a command that follows this level, for `hold_s`."""
        self._part = self.part(now_s, level)
        self._known_level = max(self._known_level, level) if self._has_just_stopped(now_s) else level
        if self._part == 1:
            self._whole_level = self._known_level
        if now_s >= self._runs_out_s:
            self._restarted_s = now_s
        has_fallen = level < min(self._level, HOLDING_LEVEL)
        self._grows_from_s = max(self._grows_from_s, now_s + PAUSE_S * has_fallen)
        self._level, self._runs_out_s = level, now_s + hold_s

    def stopped(self, now_s: float) -> None:
        """The battery has taken a command that follows no level: it has no signal, or its farm a fault."""
        self._runs_out_s = min(self._runs_out_s, now_s)

    def _has_just_stopped(self, now_s: float) -> bool:
        return now_s >= self._runs_out_s or now_s < self._restarted_s + ECHO_S
