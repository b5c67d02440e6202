"""Finds feeder meters that read low together, by comparing them with the live sum of batteries' charging.

A jump in charging of which the meters show too little proves nothing, since load may have changed with it.
So it starts a test, as does half an hour of heavy charging. In each probe of a test the loop cuts all
charging and lets it return, at a moment of its own choosing:

    dip  = (before + after) / 2 - during,        in the meters and in the sum
    gain = the meters' dips / the sum's dips,    weighted, over the latest probes

Three probes show a gross error, and a few dozen a small one. One farm can deepen the sum's dip by its
battery's kW, so the part of an error that this could explain never costs more room than one connection (P7).

It can't see an offset, such as load that bypasses both meters. journal/decisions/gain-check.md has the
trials.
"""

import math
from collections import deque
from collections.abc import Sequence
from itertools import combinations
from typing import NamedTuple

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.secagg.live.values import TICK_S, SumReading

SOUND_GAIN = 0.99  # or more: the regulator's margin covers the rest
GROSS_GAIN = 0.93  # Meters that surely show less release no awards.
LEAST_GAIN = 0.3  # by which a reading is corrected
FIRST_DRIFT, LEAST_DRIFT = 0.03, 0.01  # of the cap: by how much load moves during a jump, until measured
DRIFT_TICKS, DRIFT_MEMORY = 3, 30  # that a jump spans, and over which that movement is measured
# In standard deviations: a steady level, what the meters missed of a suspicious jump, the least charging that
# is worth a probe, and a jump that can show an error of 15%.
STEADY_SIGMAS, SUSPECT_SIGMAS, PROBE_SIGMAS, TELLING_SIGMAS = 2.0, 3.0, 5.0, 10.0
HINT_SIGMAS = 1.5  # in place of the second, for meters that have never been probed
SURPRISE_SIGMAS, FOUND_SIGMAS = 2.0, 4.0  # of a gain: to probe again, and to raise the alarm
FULL = 0.3  # of the cap: a reading that may stand for an overload, either way, since both may be reversed
LONGEST_JUMP_S = 8 * TICK_S
MOST_PROBES = 5  # in one test
POOLS = 3, 4, 5, 8, 12, 16, 24, 32, 48, 64, 96  # the numbers of latest probes that are judged together
REST_S = 900.0  # after a test, before a suspicion may start another
UNTOLD_S = 1800.0  # for which a feeder may be full with no telling jump
DOUBT_S = 300.0  # the same, while the probes so far hint at an error
RETEST_S = 3600.0  # while awards are withheld, or the meters are late


class Pair(NamedTuple):
    """A sum of charging, and the meters' reading of about the same moment."""

    batteries: SumReading
    meter_kw: float
    oldest_s: float  # when the older of the two was taken


class _Probe(NamedTuple):
    """The dips that one cut made, in kW."""

    meter_kw: float
    sum_kw: float
    sigma_kw: float  # the standard deviation of their difference
    weight: float  # It is fixed before the cut, so that it shares no error with them.


class _Estimate(NamedTuple):
    """What some probes say together."""

    gain: float
    error: float  # its standard deviation
    dip_kw: float  # the sum's mean dip

    @classmethod
    def of(cls, probes: Sequence[_Probe]) -> "_Estimate":
        """Probes that disagree widen the error, so a step in load during one of them convicts nobody."""
        meter_kw, sum_kw, sigma_kw, weight = np.transpose(probes)
        total = weight @ sum_kw
        gain, count = weight @ meter_kw / total, len(probes)
        scatter = np.linalg.norm(weight * (meter_kw - gain * sum_kw)) * math.sqrt(count / max(count - 1, 1))
        error = max(scatter, np.linalg.norm(weight * sigma_kw)) / total
        return cls(float(gain), float(error), float(total / weight.sum()))

    def sigmas_under(self, gain: float) -> float:
        return (gain - self.gain) / self.error


def _rests_on_one(probes: list[_Probe]) -> bool:
    """Whether some probe is such that the others alone would not even hint at an error."""
    others = combinations(probes, len(probes) - 1)
    return any(_Estimate.of(each).sigmas_under(SOUND_GAIN) < SURPRISE_SIGMAS for each in others)


class GainFinding(NamedTuple):
    """The probes that showed meters to read low, as one; and what was concluded from them."""

    gain: float
    error: float
    dip_kw: float
    sure_gain: float
    tested_s: float


class _Test:
    """The probes of one test, and the one that is under way."""

    def __init__(self) -> None:
        self.probes: list[_Probe] = []
        self.cuts, self.is_cutting = 0, False
        self.expected_kw = 0.0  # the charging that the next cut should stop; 0 until there is enough
        self.pairs: list[Pair] = []  # from before the cut, and then from during it
        self.shown_s = math.inf  # from when readings show the cut, or its end


class GainCheck:
    """The gain that a feeder's meters are taken to have, and the tests that find it."""

    def __init__(self) -> None:
        self._found: _Estimate | None = None  # while they are taken to read low
        self.sure_gain = 1.0  # the part that they show even if one farm has lied all that it can
        self._patience_s = UNTOLD_S
        self._probes: deque[_Probe] = deque(maxlen=POOLS[-1])
        self._battery_kw: Floats = np.zeros(1)  # by farm
        self._last: Pair | None = None
        self._level: Pair | None = None  # the last that the next one found steady
        self._drift = FIRST_DRIFT  # the standard deviation of the meters less the sum, over DRIFT_TICKS
        self._test: _Test | None = None
        self._tested_s = -math.inf
        self._untold_s = 0.0  # for which the feeder has been full since the last telling jump

    @property
    def gain(self) -> float:
        """The least part of the draw that the meters are likely to show."""
        return max(self._found.gain - 2 * self._found.error, LEAST_GAIN) if self._found else 1.0

    @property
    def is_gross(self) -> bool:
        """Whether the meters are too far out to release awards, whatever one farm has sent."""
        return self.sure_gain < GROSS_GAIN

    @property
    def withholds_awards(self) -> bool:
        """A test needs charging to cut, so it takes even such meters at their word."""
        return self.is_gross and not self._test

    @property
    def is_unbounded(self) -> bool:
        """Whether the meters show so little, or so wrong a sign, that no correction bounds the draw."""
        return self.gain <= LEAST_GAIN

    @property
    def finding(self) -> GainFinding | None:
        """What the next owner must know; None unless the meters read low."""
        found = self._found
        return GainFinding(*found, float(self.sure_gain), max(self._tested_s, 0.0)) if found else None

    def inherit(self, finding: GainFinding) -> None:
        """Go on from the last owner's finding, which only new probes can undo."""
        gain, error, dip_kw, self.sure_gain, self._tested_s = finding
        self._found, sigma_kw = _Estimate(gain, error, dip_kw), error * dip_kw
        self._probes.appendleft(_Probe(gain * dip_kw, dip_kw, sigma_kw, dip_kw / sigma_kw**2))

    def corrected_kw(self, meter_kw: float, connection_kw: float) -> float:
        """The most draw that a reading stands for. `connection_kw` is the largest of any farm."""
        if not self._found or meter_kw < 0 or (self.is_gross and self._test):
            return meter_kw
        return min(
            meter_kw / self.gain, math.inf if self.is_gross else meter_kw / self.sure_gain + connection_kw
        )

    def wants_a_cut(self, now_s: float, response_s: float) -> bool:
        """Whether this signal must cut all charging, for a probe."""
        if not (test := self._test):
            return False
        if test.shown_s < math.inf and abs(now_s - test.shown_s) > LONGEST_JUMP_S + response_s:
            self._end_test(now_s)  # The sums have stopped, or charging never settled.
            return False
        if test.is_cutting != (len(test.pairs) == 1):
            test.is_cutting, test.shown_s = not test.is_cutting, now_s + response_s
        return test.is_cutting

    def retest_hourly(self, now_s: float) -> None:
        """Start a test, unless one has ended within RETEST_S."""
        if not 0 <= now_s - self._tested_s < RETEST_S:
            self._test = self._test or _Test()

    def give_up_test(self, now_s: float) -> None:
        """End any test, without the probe that is under way."""
        if self._test:
            self._end_test(now_s)

    def restart_test(self) -> None:
        """Forget the probes of the test that is under way, whose pairs were not of one moment."""
        if self._test:
            for _ in self._test.probes[-len(self._probes) :]:
                self._probes.pop()
            self._test = _Test()

    def note(self, now_s: float, pair: Pair, battery_kw: Floats, cap_kw: float) -> None:
        """Take a tick's figures. `battery_kw` is by farm."""
        if len(battery_kw) != len(self._battery_kw):
            self._last = self._level = self._test = None
        last, self._last, self._battery_kw, reading = self._last, pair, battery_kw, pair.batteries
        sigma_kw = math.hypot(math.sqrt(2) * reading.noise_kw, self._drift * cap_kw)  # of a jump
        is_full = abs(pair.meter_kw) > FULL * cap_kw
        if is_full and reading.total_kw > TELLING_SIGMAS * sigma_kw:
            self._untold_s += TICK_S
        if self.is_gross:
            self.retest_hourly(now_s)
        elif self._untold_s > self._patience_s:
            self._test = self._test or _Test()
        if not last:
            return
        charged_kw = reading.total_kw - last.batteries.total_kw
        is_steady = abs(charged_kw) <= STEADY_SIGMAS * sigma_kw
        can_probe = reading.total_kw > PROBE_SIGMAS * sigma_kw
        if self._test:
            self._go_on(now_s, self._test, pair, cap_kw, is_steady, can_probe)
        if not is_steady:
            return
        # The sum's noise is not added up over the ticks. One step must not hide the jump that it starts.
        moved_kw = min(abs(pair.meter_kw - last.meter_kw - charged_kw), 2 * sigma_kw)
        variance = DRIFT_TICKS * (moved_kw**2 - 2 * reading.noise_kw**2) / cap_kw**2
        self._drift = math.sqrt(
            max(self._drift**2 + (variance - self._drift**2) / DRIFT_MEMORY, LEAST_DRIFT**2)
        )
        # From a tick before the jump to a tick after it, since meters and farms are not read at one instant.
        level, self._level = self._level, last
        if level and not (self._test or self.is_gross):
            is_rested = not 0 <= now_s - self._tested_s < REST_S
            if self._is_suspect(level, pair, sigma_kw) and is_full and can_probe and is_rested:
                self._test = _Test()

    def _is_suspect(self, before: Pair, after: Pair, sigma_kw: float) -> bool:
        """Whether a jump that no test made calls for one. A large one that the meters show puts it off."""
        jump_kw = after.batteries.total_kw - before.batteries.total_kw
        if abs(jump_kw) < SUSPECT_SIGMAS * sigma_kw or not self._has_same_farms(before, after, jump_kw):
            return False
        if not 0 < after.oldest_s - before.oldest_s <= LONGEST_JUMP_S:
            return False
        missed = self._believed - (after.meter_kw - before.meter_kw) / jump_kw
        if not self._probes and missed * abs(jump_kw) > HINT_SIGMAS * sigma_kw:
            return True  # Nothing has yet shown these meters to be sound, and one probe can.
        if abs(missed) <= 1 - GROSS_GAIN:
            self._untold_s *= abs(jump_kw) < TELLING_SIGMAS * sigma_kw
            return False
        # Discharge that ends with the jump can hide an error, so meters that were never tested are now.
        return (missed if self._probes else abs(missed)) * jump_kw > SUSPECT_SIGMAS * sigma_kw

    def _go_on(
        self, now_s: float, test: _Test, pair: Pair, cap_kw: float, is_steady: bool, can_probe: bool
    ) -> None:
        """Take the next of a probe's three pairs, if this is it."""
        if not test.pairs:
            if test.expected_kw and is_steady:
                test.pairs.append(pair)
            else:
                test.expected_kw = can_probe * pair.batteries.total_kw
        elif len(test.pairs) == 1 and not test.is_cutting:  # The cut has yet to be sent.
            test.pairs = [pair]
        elif pair.oldest_s < test.shown_s:
            return
        elif len(test.pairs) == 1:
            test.pairs.append(pair)
        elif is_steady and not test.is_cutting:
            was = bool(self._found), self.is_gross
            if probe := self._probe(test.pairs[0], test.pairs[1], pair, test.expected_kw, cap_kw):
                test.probes.append(probe)
                self._judge(probe)
            test.pairs, test.cuts, test.shown_s = [], test.cuts + 1, math.inf
            surprise = _Estimate.of(test.probes).sigmas_under(self._believed) if test.probes else math.inf
            is_settled = (abs(surprise) if self._found else surprise) < SURPRISE_SIGMAS
            if is_settled or was < (bool(self._found), self.is_gross) or test.cuts == MOST_PROBES:
                self._end_test(now_s)

    def _probe(
        self, before: Pair, during: Pair, after: Pair, expected_kw: float, cap_kw: float
    ) -> _Probe | None:
        """The dips; None if there was too little to cut after all, or farms came or went."""
        cut = during.batteries
        sum_kw = (before.batteries.total_kw + after.batteries.total_kw) / 2 - cut.total_kw
        if sum_kw < expected_kw / 4 or not all(
            self._has_same_farms(i, during, sum_kw) for i in (before, after)
        ):
            return None
        # A late farm is carried at its report from before the cut.
        present_kw, prompt_kw = self._battery_kw @ ~cut.absent, self._battery_kw @ (cut.age == 0)
        late_kw = sum_kw * float(present_kw / max(prompt_kw, 1e-9) - 1)
        sigma_kw = math.sqrt(1.5 * cut.noise_kw**2 + (self._drift * cap_kw) ** 2 / 2 + late_kw**2 / 4)
        meter_kw = (before.meter_kw + after.meter_kw) / 2 - during.meter_kw
        return _Probe(meter_kw, sum_kw + late_kw, sigma_kw, expected_kw / sigma_kw**2)

    def _judge(self, probe: _Probe) -> None:
        """Go by the run of latest probes that most surely shows an error, if any does."""
        self._probes.append(probe)
        probes = list(self._probes)
        seem_mended = [_Estimate.of([i]).sigmas_under(self._believed) < -SUSPECT_SIGMAS for i in probes[-2:]]
        if self._found and seem_mended[-1]:
            if not all(seem_mended):  # Load may have fallen during one probe.
                return
            probes, self._probes = probes[-2:], deque(probes[-2:], POOLS[-1])
        pools = [_Estimate.of(probes[-count:]) for count in POOLS if self._found or count <= len(probes)]
        worst = max(pools, key=lambda each: each.sigmas_under(SOUND_GAIN), default=None)
        needed = SURPRISE_SIGMAS if self._found else FOUND_SIGMAS
        sigmas = worst.sigmas_under(SOUND_GAIN) if worst else 0.0
        if (
            worst
            and sigmas > needed
            and not self._found
            and _rests_on_one(probes[-POOLS[pools.index(worst)] :])
        ):
            sigmas = needed
        self._found = worst if sigmas > needed else None
        self._patience_s = DOUBT_S if SURPRISE_SIGMAS < sigmas <= needed else UNTOLD_S
        if found := self._found:  # What deep dips have proved, later and shallower ones don't take back.
            sure_gain = found.gain * found.dip_kw / max(found.dip_kw - float(self._battery_kw.max()), 1e-9)
            self.sure_gain = max(min(sure_gain, self.sure_gain), found.gain, LEAST_GAIN)
        else:
            self.sure_gain = 1.0

    @property
    def _believed(self) -> float:
        return self._found.gain if self._found else 1.0

    def _has_same_farms(self, one: Pair, other: Pair, jump_kw: float) -> bool:
        """A farm that has come or gone moves the sum, and not the feeder."""
        return bool(self._battery_kw @ (one.batteries.absent != other.batteries.absent) < abs(jump_kw) / 10)

    def _end_test(self, now_s: float) -> None:
        self._test, self._tested_s, self._untold_s = None, now_s, 0.0
