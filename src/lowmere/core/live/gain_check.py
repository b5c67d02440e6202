"""Finds feeder meters that read low together, by comparing their jumps with those of the batteries' live sum.

When batteries' summed power jumps from one steady level to another, the feeder's draw jumps with it. A jump
of which the meters show too little proves nothing, since load may have changed with it: meters that begin
to read low look just like a fall in load. So it starts a test: the loop cuts all charging and lets it return,
at moments of its own choosing, until the median of those jumps clears the meters or convicts them. A feeder
that has been full for long with no telling jump is tested too.

It checks the meters' gain, and can't see an offset, such as load that bypasses both. journal/gain-check.md
has the trials.
"""

import math
import statistics
from typing import NamedTuple

from lowmere.core.grid.arrays import Floats
from lowmere.core.secagg.live.values import TICK_S, SumReading

SOUND_GAIN = 0.93  # or more
LEAST_GAIN = 0.3  # by which a reading is corrected
FIRST_DRIFT, LEAST_DRIFT = 0.03, 0.01  # of the cap: by how much load moves during a jump, until measured
DRIFT_TICKS, DRIFT_MEMORY = 3, 30  # that a jump spans, and over which that movement is measured
# Of the drift and the sum's noise together: a steady level, what the meters missed of a suspicious jump, a
# jump that counts in a test, and what they missed of all those.
STEADY_SIGMAS, SUSPECT_SIGMAS, JUMP_SIGMAS, FOUND_SIGMAS = 2.0, 3.0, 5.0, 4.0
TELLING_SIGMAS = 10.0  # A jump of this size can show an error of 15%.
FULL = 0.3  # of the cap: a reading that may stand for an overload, either way, since both may be reversed
LONGEST_JUMP_S = 8 * TICK_S
LEAST_JUMPS, MOST_PROBES = 4, 8  # to convict the meters; and the cuts in one test, each of which makes two
REST_S = 900.0  # after a test, before a suspicion may start another
UNTOLD_S = 1800.0  # for which a feeder may be full with no telling jump
RETEST_S = 3600.0  # after a conviction


class _Pair(NamedTuple):
    """A sum of battery power, and the meters' reading when it came."""

    batteries: SumReading
    meter_kw: float


class _Test:
    """The cuts of one test, and the jumps that they have made."""

    def __init__(self) -> None:
        self.jumps: list[tuple[float, float]] = []  # each one's gain, and its size in sigmas
        self.probes, self.is_cutting = 0, False
        self.changed_s = -math.inf  # when the last cut began or ended; -inf once its jump has been seen


class GainCheck:
    """The gain that a feeder's meters are taken to have, and the test that finds it."""

    def __init__(self) -> None:
        self.gain = 1.0  # the part of the draw that the meters show
        self._last: _Pair | None = None
        self._level: _Pair | None = None  # the last that the next one found steady
        self._drift = FIRST_DRIFT  # the standard deviation of the meters less the sum, over DRIFT_TICKS
        self._test: _Test | None = None
        self._tested_s = -math.inf
        self._untold_s = 0.0  # for which the feeder has been full since the last telling jump

    @property
    def steering_gain(self) -> float:
        """The gain to steer by. A test needs charging to cut, so it takes the meters at their word."""
        return 1.0 if self._test else self.gain

    def wants_a_cut(self, now_s: float, cap_kw: float, response_s: float) -> bool:
        """Whether this signal must cut all charging, for a test."""
        if not (test := self._test) or 0 <= now_s - test.changed_s < LONGEST_JUMP_S + response_s:
            return bool(test and test.is_cutting)
        last = self._last and self._last.batteries
        if test.is_cutting:
            test.is_cutting, test.changed_s = False, now_s
        elif test.probes == MOST_PROBES:
            self._end_test(now_s, self.gain)
        elif (
            last
            and now_s - last.taken_s < 2 * TICK_S
            and last.total_kw > JUMP_SIGMAS * self._sigma_kw(last, cap_kw)
        ):
            test.is_cutting, test.changed_s, test.probes = True, now_s, test.probes + 1
        return test.is_cutting

    def note(
        self, now_s: float, reading: SumReading, meter_kw: float, battery_kw: Floats, cap_kw: float
    ) -> None:
        """Take a sum of battery power, and the meters' latest reading. `battery_kw` is by farm."""
        cap_kw = max(cap_kw, 1.0)
        last, self._last, sigma_kw = self._last, _Pair(reading, meter_kw), self._sigma_kw(reading, cap_kw)
        if abs(meter_kw) > FULL * cap_kw and reading.total_kw > TELLING_SIGMAS * sigma_kw:
            self._untold_s += TICK_S
        is_retest = self.gain < 1 and not 0 <= now_s - self._tested_s < RETEST_S
        if is_retest or (self.gain == 1 and self._untold_s > UNTOLD_S):
            self._test = self._test or _Test()
        if not last or abs(reading.total_kw - last.batteries.total_kw) > STEADY_SIGMAS * sigma_kw:
            return
        moved_kw = meter_kw - last.meter_kw - (reading.total_kw - last.batteries.total_kw)
        # The sum's noise is not added up over the ticks. One step must not hide the jump that it starts.
        variance = DRIFT_TICKS * (min(abs(moved_kw), 2 * sigma_kw) ** 2 - 2 * reading.noise_kw**2) / cap_kw**2
        self._drift = math.sqrt(
            max(self._drift**2 + (variance - self._drift**2) / DRIFT_MEMORY, LEAST_DRIFT**2)
        )
        # From a tick before the jump to a tick after it, since meters and farms are not read at one instant.
        level, self._level = self._level, last
        if not level or not 0 < reading.taken_s - level.batteries.taken_s <= LONGEST_JUMP_S:
            return
        before, jump_kw = level.batteries, reading.total_kw - level.batteries.total_kw
        least_kw = (JUMP_SIGMAS if self._test else SUSPECT_SIGMAS) * sigma_kw
        if abs(jump_kw) < least_kw or len(before.age) != len(battery_kw):
            return
        # A farm that has come or gone moves the sum, and not the feeder.
        if battery_kw @ (reading.absent != before.absent) < abs(jump_kw) / 10:
            is_full = reading.total_kw > JUMP_SIGMAS * sigma_kw and abs(meter_kw) > FULL * cap_kw
            self._note_jump(now_s, (meter_kw - level.meter_kw) / jump_kw, jump_kw / sigma_kw, is_full)

    def _note_jump(self, now_s: float, gain: float, sigmas: float, is_full: bool) -> None:
        if not (test := self._test):
            is_short = sigmas > 0 and gain < SOUND_GAIN and (1 - gain) * sigmas > SUSPECT_SIGMAS
            if gain >= SOUND_GAIN and abs(sigmas) >= TELLING_SIGMAS:
                self._untold_s = 0.0
            elif is_short and is_full and self.gain == 1:
                self._test = None if 0 <= now_s - self._tested_s < REST_S else _Test()
        elif test.changed_s > -math.inf and test.is_cutting == (sigmas < 0):
            test.jumps.append((gain, sigmas))
            test.changed_s = -math.inf
            gain = statistics.median(each for each, _ in test.jumps)
            size, is_enough = math.hypot(*(each for _, each in test.jumps)), len(test.jumps) >= LEAST_JUMPS
            if gain >= SOUND_GAIN and (self.gain == 1 or is_enough):
                self._end_test(now_s, 1.0)
            # Each jump begins where the last one ended, so they share their errors, and count for half.
            elif is_enough and (1 - gain) * size / math.sqrt(2) > FOUND_SIGMAS:
                self._end_test(now_s, max(gain - 2 / size, LEAST_GAIN))  # the least that it is likely to be

    def _end_test(self, now_s: float, gain: float) -> None:
        self.gain, self._test, self._tested_s, self._untold_s = gain, None, now_s, 0.0

    def _sigma_kw(self, reading: SumReading, cap_kw: float) -> float:
        """The standard deviation of a jump of the meters less that of the sum."""
        return math.hypot(math.sqrt(2) * reading.noise_kw, self._drift * cap_kw)
