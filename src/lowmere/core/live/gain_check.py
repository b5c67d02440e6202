"""Finds feeder meters that read low together, by comparing their steps with those of the batteries' live sum.

When batteries' summed power jumps within one tick, the feeder's draw jumps with it, and load has had little
time to change. A jump of which the meters show too little is a suspicion, and the reading is corrected by it
at once. That cuts charging, which makes another jump: one that the loop chose, so no change of load explains
it. If the meters show that one in full they are cleared, and otherwise they are found to read low.

It checks the meters' gain. It can't see an offset, such as load that bypasses both.
"""

import math
from collections import deque

import numpy as np

from lowmere.core.secagg.live.values import TICK_S, SumReading

LEAST_JUMP, JUMP_SIGMAS = 0.04, 5.0  # a smaller jump, of the cap or of the sum's noise, shows nothing
LEAST_SHORTFALL, SHORTFALL_SIGMAS = 0.025, 3.0  # likewise, for what the meters did not show of it
SOUND_GAIN = 0.93  # or more, in a jump
LEAST_GAIN = 0.3  # Less is a battery that follows its own farm's load or sun, which the feeder never sees.
NEAR_CAP = 0.9  # A suspicion matters only if it puts the draw over this part of the cap.
SUSPICION_S, FINDING_S = 90.0, 3600.0  # for which each lasts with no further jump


class GainCheck:
    """The gain that a feeder's meters are taken to have."""

    def __init__(self) -> None:
        self._readings: deque[tuple[float, float]] = deque(maxlen=16)  # the meters' time and kW
        self._last: tuple[SumReading, float] | None = None  # a sum, and the meters' kW at its time
        self._jumps, self._jumped_s = 0, -math.inf  # in a row, of which the meters showed too little
        self._shown = self._squares = 0.0  # of those, for least squares
        self.found_s = math.inf  # since when the meters have been known to read low

    @property
    def gain(self) -> float:
        """The part of the draw that the meters show."""
        return max(self._shown / self._squares, LEAST_GAIN) if self._jumps else 1.0

    def note_meters(self, measured_s: float, kw: float) -> None:
        """Take the reading that the loop would steer by."""
        if self._readings and self._readings[-1][0] == measured_s:
            self._readings.pop()
        self._readings.append((measured_s, kw))

    def expire(self, now_s: float) -> None:
        """Drop what no recent jump supports."""
        if not 0 <= now_s - self._jumped_s < (FINDING_S if self._jumps > 1 else SUSPICION_S):
            self._clear()

    def note_sum(self, now_s: float, reading: SumReading, battery_kw: np.ndarray, cap_kw: float) -> None:
        """Take a sum of battery power. `battery_kw` is by farm."""
        last, self._last = self._last, None
        for measured_s, kw in reversed(self._readings):
            if -1.0 <= reading.taken_s - measured_s <= TICK_S / 2:
                self._last = reading, kw
                break
        if not (last and self._last and reading.tick == last[0].tick + 1):
            return
        (before, before_kw), meter_kw = last, self._last[1]
        jump_kw, noise_kw = reading.total_kw - before.total_kw, math.sqrt(2) * reading.noise_kw
        least_kw = max(LEAST_JUMP * cap_kw, JUMP_SIGMAS * noise_kw)
        if abs(jump_kw) < least_kw or len(before.age) != len(battery_kw):
            return
        # A farm that has come or gone moves the sum, and not the feeder.
        if battery_kw @ (reading.absent != before.absent) > abs(jump_kw) / 10:
            return
        gain = (meter_kw - before_kw) / jump_kw
        if self._jumps:
            is_low = gain < (1 + self.gain) / 2
        else:
            shortfall_kw = max(LEAST_SHORTFALL * cap_kw, SHORTFALL_SIGMAS * noise_kw)
            is_short = LEAST_GAIN <= gain < SOUND_GAIN and (1 - gain) * abs(jump_kw) > shortfall_kw
            is_low = is_short and meter_kw > NEAR_CAP * gain * cap_kw and reading.total_kw > least_kw
        if not is_low:
            self._clear()
        elif gain >= LEAST_GAIN:
            self._jumps, self._jumped_s = self._jumps + 1, now_s
            self._shown, self._squares = self._shown + gain * jump_kw**2, self._squares + jump_kw**2
            if self._jumps > 1:
                self.found_s = min(self.found_s, now_s)

    def _clear(self) -> None:
        self._jumps, self._shown, self._squares, self.found_s = 0, 0.0, 0.0, math.inf
