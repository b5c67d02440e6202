"""Finds feeder meters that read low together, by comparing them with the live sum of batteries' charging.

A jump in charging of which the meters show too little proves nothing, since load may have changed with it.
So it starts a test, as does such a climb, or half an hour of heavy charging. In each probe of a test the loop
cuts charging and lets it return, at a moment of its own choosing:

    dip = (before + after) / 2 - during,    in the meters and in the sum

Three probes show a gross error, and a few dozen a small one. One farm can deepen the sum's dip by its
battery's kW, so the part of an error that this explains costs at most one connection of room (P7).
The probes' own error counts against charging, and never towards discharge or the end of awards.

It can't see an offset, such as load that bypasses both meters.
journal/decisions/error-bounds-of-the-gain-check.md has the trials.
"""

import math
from typing import NamedTuple

import numpy as np
from msgspec import Struct

from lowmere.core.grid.arrays import Floats
from lowmere.core.live.gain_estimate import Estimate, Probe
from lowmere.core.secagg.live.values import TICK_S, SumReading

SOUND_GAIN = 0.99  # or more: the regulator's margin covers the rest
GROSS_GAIN = 0.93  # Meters that surely show less release no awards.
DOUBTED_GAIN = 0.02  # the most that is corrected besides, where the probes leave open whether one farm lies
LEAST_GAIN = 0.3  # by which a reading is corrected
FIRST_DRIFT, LEAST_DRIFT = 0.03, 0.01  # of the cap: by how much load moves in DRIFT_TICKS, until measured
DRIFT_TICKS, DRIFT_MEMORY = 3, 60  # that a prompt jump spans, and over which that movement is measured
# In standard deviations: a steady level, what the meters missed of a suspicious jump, the least charging that
# is worth a probe, and a jump that can show an error of 15%.
STEADY_SIGMAS, SUSPECT_SIGMAS, PROBE_SIGMAS, TELLING_SIGMAS = 2.0, 3.0, 5.0, 10.0
HINT_SIGMAS = 1.25  # in place of the second, for meters that have never been probed
SURPRISE_SIGMAS, FOUND_SIGMAS = 2.0, 4.0  # of a gain: to probe again, and to correct the reading
BOUND_SIGMAS = 2.0  # of a gain: either side of it, once it is found to be low
FULL = 0.3  # of the cap: a reading that may stand for an overload, either way, since both may be reversed
LONGEST_JUMP_S = 8 * TICK_S
SLOW_S = 2 * TICK_S  # A cut that takes longer to show takes half of the charging, and not all of it.
MOST_PROBES = 5  # in one test
POOLS = 3, 4, 5, 8, 12, 16, 24, 32, 48, 64, 96  # the numbers of latest probes that are judged together
REST_S = 900.0  # after a test, before a suspicion may start another
TEST_EVERY_S = 1800.0  # for which a feeder may be full with no telling jump
DOUBT_S = 300.0  # the same, while the probes so far hint at an error
RETEST_S = 3600.0  # while awards are withheld, or the meters are late


class Pair(NamedTuple):
    """A sum of charging, and the meters' reading of about the same moment."""

    batteries: SumReading
    meter_kw: float
    oldest_s: float  # when the older of the two was taken
    is_matched: bool = True  # False while the meters' delay is in doubt


class GainFinding(NamedTuple):
    """The probes that showed meters to read low, as one; and what was concluded from them."""

    gain: float
    error: float
    dip_kw: float
    sure_gain: float  # the most that they show, even if one farm has lied all that it can
    tested_s: float
    unexcused_gain: float = 1.0  # the least that they show, if one farm has lied all that it can
    is_confirmed: bool = True  # False while only one routine test has shown a small error


class _Test:
    """The probes of one test, and the one that is under way."""

    def __init__(self, is_first: bool, is_routine: bool = True) -> None:
        self.is_first = is_first  # Nothing had been found against the meters when it began.
        self.is_routine = is_routine  # No jump of which the meters showed too little started it.
        self.probes: list[Probe] = []
        self.cuts, self.cut = 0, 0.0  # how many have ended; and the part of charging that is being cut
        self.expected_kw = 0.0  # the charging that the next cut should stop; 0 until there is enough
        self.pairs: list[Pair] = []  # from before the cut, and then from during it
        self.shown_s = math.inf  # from when readings show its latest step; inf while it waits for charging

    def sigmas_under(self, gain: float) -> float:
        return Estimate.of(self.probes).sigmas_under(gain) if self.probes else 0.0


class GainCheck(Struct, dict=True, omit_defaults=True):
    """The gain that a feeder's meters are taken to have, and the tests that find it."""

    finding: GainFinding | None = None  # while they are taken to read low
    test_in_s: float = TEST_EVERY_S  # of a full feeder, until the next test; 0 or less during one
    tested_s: float = -math.inf
    probes: list[Probe] = []  # the latest
    drift: float = FIRST_DRIFT  # the standard deviation of the meters less the sum, over DRIFT_TICKS
    drift_ticks: int = DRIFT_TICKS  # that it is the mean of. The first guess counts as this many.

    def __post_init__(self) -> None:
        self._battery_kw: Floats = np.zeros(1)  # by farm
        self._last: Pair | None = None
        self._level: Pair | None = None  # the last that the next one found steady
        self._foot: tuple[float, float] | None = None  # the least charging since a test, and the load by then
        self._test: _Test | None = None

    @property
    def gain(self) -> float:
        """The least part of the draw that the meters are likely to show."""
        found = self.finding
        return max(found.gain - BOUND_SIGMAS * found.error, LEAST_GAIN) if found else 1.0

    @property
    def sure_gain(self) -> float:
        """The most of the draw that the meters show, whatever one farm has sent."""
        return self.finding.sure_gain if self.finding else 1.0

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
    def is_probing(self) -> bool:
        """Whether a cut has been sent and has yet to show, so that no increment may undo it."""
        return bool(self._test and self._test.cut)

    @property
    def has_cut(self) -> bool:
        """Whether a test is under way that has cut any charging."""
        return bool(self._test and (self._test.cut or self._test.cuts or len(self._test.pairs) > 1))

    def corrected_kw(self, meter_kw: float, connection_kw: float) -> float:
        """The most draw that a reading stands for. `connection_kw` is the largest of any farm."""
        found, test = self.finding, self._test
        if not found or meter_kw < 0 or (test and (test.is_first or self.is_gross)):
            return meter_kw
        unexcused_gain = min(max(found.unexcused_gain, found.sure_gain - DOUBTED_GAIN), found.sure_gain)
        most_kw = meter_kw / unexcused_gain + connection_kw
        return min(meter_kw / self.gain, math.inf if self.is_gross else most_kw)

    def wants_a_cut(self, now_s: float, response_s: float) -> float:
        """The part of all charging that this signal must cut, for a probe."""
        if not (test := self._test):
            return 0.0
        since_s = test.shown_s if test.shown_s < math.inf or not self._last else self._last.oldest_s
        if abs(now_s - since_s) > LONGEST_JUMP_S + response_s:
            self._end_test(now_s)  # The sums have stopped, or charging never settled.
            return 0.0
        if bool(test.cut) == (len(test.pairs) == 1):
            return float(test.cut == 1)  # Half a cut would compound if it were repeated.
        expected_gain = 1.0 if test.is_first else self._believed
        is_whole = response_s <= SLOW_S or test.sigmas_under(expected_gain) > SUSPECT_SIGMAS
        test.cut, test.shown_s = 0.0 if test.cut else 1.0 if is_whole else 0.5, now_s + response_s
        return test.cut

    def retest_hourly(self, now_s: float) -> None:
        """Start a test, unless one has ended within RETEST_S."""
        if not 0 <= now_s - self.tested_s < RETEST_S:
            self._test = self._test or _Test(not self.finding)

    def give_up_test(self, now_s: float) -> None:
        """End any test, without the probe that is under way."""
        if self._test:
            self._end_test(now_s)

    def restart_test(self) -> None:
        """Forget the drift, and the probes of any test under way, whose pairs were not of one moment."""
        self.drift_ticks = DRIFT_TICKS
        if self._test:
            for _ in self._test.probes[-len(self.probes) :]:
                self.probes.pop()
            self._test = _Test(self._test.is_first, self._test.is_routine)

    def note(self, now_s: float, pair: Pair, battery_kw: Floats, cap_kw: float, usual_kw: float) -> None:
        """Take a tick's figures. `battery_kw` is by farm. The load's drift is a part of the usual cap."""
        if len(battery_kw) != len(self._battery_kw):
            self._last = self._level = self._test = None
        last, self._last, self._battery_kw, reading = self._last, pair, battery_kw, pair.batteries
        sigma_kw = self._jump_sigma_kw(reading, usual_kw, 0.0)
        is_full = abs(pair.meter_kw) > FULL * cap_kw
        if is_full and reading.total_kw > TELLING_SIGMAS * sigma_kw:
            self.test_in_s -= TICK_S
        if self.is_gross:
            self.retest_hourly(now_s)
        elif self.test_in_s <= 0:
            self._test = self._test or _Test(not self.finding)
        if not last:
            return
        charged_kw = reading.total_kw - last.batteries.total_kw
        is_steady = abs(charged_kw) <= STEADY_SIGMAS * sigma_kw
        can_probe = reading.total_kw > PROBE_SIGMAS * sigma_kw
        if self._test:
            # A sum that is a tick behind the meters still looks steady when they have begun to move.
            is_level = is_steady and abs(pair.meter_kw - last.meter_kw) <= SUSPECT_SIGMAS * sigma_kw
            self._go_on(now_s, self._test, pair, usual_kw, is_level, can_probe)
        if not is_steady:
            return
        if not (self._test and self._test.shown_s < math.inf):  # A probe's edges are no movement of load.
            # One step must not hide the jump that it starts.
            moved_kw = min(abs(pair.meter_kw - last.meter_kw - charged_kw), 2 * sigma_kw)
            self._learn_drift(moved_kw, reading, usual_kw)
        # From a tick before the jump to a tick after it, since meters and farms are not read at one instant.
        level, self._level = self._level, last
        if level and not (self._test or self.is_gross):
            is_rested = not 0 <= now_s - self.tested_s < REST_S
            if self._is_suspect(level, last, pair, sigma_kw) and is_full and can_probe and is_rested:
                shown = (pair.meter_kw - level.meter_kw) / (reading.total_kw - level.batteries.total_kw)
                self._test, self.test_in_s = _Test(not self.finding, is_routine=shown > 1), 0.0
            elif self._has_missed_a_climb(pair, sigma_kw) and is_full:  # Each test begins a new climb.
                self.test_in_s = 0.0

    def _has_missed_a_climb(self, pair: Pair, sigma_kw: float) -> bool:
        """Whether the meters show too little of a climb in charging, however small its steps were."""
        charging_kw, load_kw = pair.batteries.total_kw, pair.meter_kw - pair.batteries.total_kw
        least_kw, was_kw = self._foot or (charging_kw, load_kw)
        if charging_kw <= least_kw + STEADY_SIGMAS * sigma_kw:
            self._foot = min(least_kw, charging_kw), load_kw
        has_climbed = charging_kw - least_kw > PROBE_SIGMAS * sigma_kw
        return has_climbed and was_kw - load_kw > SUSPECT_SIGMAS * sigma_kw

    def _learn_drift(self, moved_kw: float, reading: SumReading, usual_kw: float) -> None:
        """Take one tick's change in the meters less the sum. The sum's noise does not add up over ticks."""
        variance = DRIFT_TICKS * (moved_kw**2 - 2 * reading.noise_kw**2) / usual_kw**2
        self.drift_ticks = min(self.drift_ticks + 1, DRIFT_MEMORY)
        variance = self.drift**2 + (variance - self.drift**2) / self.drift_ticks
        self.drift = math.sqrt(max(variance, LEAST_DRIFT**2))

    def _jump_sigma_kw(self, reading: SumReading, usual_kw: float, span_s: float) -> float:
        """The standard deviation of a change in the meters less the sum. Load drifts as a random walk."""
        drift_kw = self.drift * usual_kw * math.sqrt(max(span_s / (DRIFT_TICKS * TICK_S), 1.0))
        return math.hypot(math.sqrt(2) * reading.noise_kw, drift_kw)

    def _is_suspect(self, before: Pair, landed: Pair, after: Pair, sigma_kw: float) -> bool:
        """Whether a jump that no test made calls for one. A large one that the meters show puts it off."""
        jump_kw = after.batteries.total_kw - before.batteries.total_kw
        if abs(jump_kw) < SUSPECT_SIGMAS * sigma_kw or not self._has_same_farms(before, after, jump_kw):
            return False
        if not 0 < after.oldest_s - before.oldest_s <= LONGEST_JUMP_S:
            return False
        missed = self._believed - (after.meter_kw - before.meter_kw) / jump_kw
        # The level after the jump is the mean of two ticks here, since one sum's noise can hide a hint.
        start_kw, *ends_kw = (each.batteries.total_kw - each.meter_kw for each in (before, landed, after))
        hint_kw = (sum(ends_kw) / 2 - start_kw) * math.copysign(1.0, jump_kw)
        if not self.probes and hint_kw > HINT_SIGMAS * sigma_kw:
            return True  # Nothing has yet shown these meters to be sound, and one probe can.
        if abs(missed) <= 1 - GROSS_GAIN:
            if abs(jump_kw) >= TELLING_SIGMAS * sigma_kw:
                self.test_in_s = self._patience_s
            return False
        # Discharge that ends with the jump can hide an error, so meters that were never tested are now.
        return (missed if self.probes else abs(missed)) * jump_kw > SUSPECT_SIGMAS * sigma_kw

    def _go_on(
        self, now_s: float, test: _Test, pair: Pair, usual_kw: float, is_steady: bool, can_probe: bool
    ) -> None:
        """Take the next of a probe's three pairs, if this is it."""
        if not test.pairs:
            if test.expected_kw and is_steady:
                test.pairs.append(pair)
            else:
                test.expected_kw = can_probe * pair.batteries.total_kw
        elif len(test.pairs) == 1 and not test.cut:  # The cut has yet to be sent.
            test.pairs = [pair]
        elif pair.oldest_s < test.shown_s:
            return
        elif len(test.pairs) == 1:
            # Either may be a little behind the other, so each gets more time to show a dip that it lacks.
            before, waited_s = test.pairs[0], pair.oldest_s - test.shown_s
            dip_kw = before.batteries.total_kw - pair.batteries.total_kw
            awaits_sum = waited_s < 2 * TICK_S and dip_kw < test.cut * test.expected_kw / 2
            awaits_meters = waited_s < TICK_S and before.meter_kw - pair.meter_kw < dip_kw / 2
            if not (awaits_sum or awaits_meters):
                test.pairs.append(pair)
                test.expected_kw *= test.cut
        elif is_steady and not test.cut:
            was_gross = self.is_gross
            if probe := self._probe(test.pairs[0], test.pairs[1], pair, test.expected_kw, usual_kw):
                test.probes.append(probe)
                self.probes = [*self.probes, probe][-POOLS[-1] :]
                if pair.is_matched:
                    self._judge(now_s, test)
            # A test may wait for charging to return, but not while it suspends a correction.
            test.pairs, test.cuts, test.shown_s = [], test.cuts + 1, now_s if self.finding else math.inf
            test.expected_kw = can_probe * pair.batteries.total_kw
            is_spent = test.cuts == MOST_PROBES or not can_probe
            if self._is_settled(test) or was_gross < self.is_gross or is_spent:
                self._end_test(now_s)

    def _is_settled(self, test: _Test) -> bool:
        """Whether a test's probes bear out what is believed. One that makes a finding runs to its end."""
        if not test.probes or (test.is_first and self.finding):
            return False
        surprise = (estimate := Estimate.of(test.probes)).sigmas_under(self._believed)
        if self.finding:
            return abs(surprise) < SURPRISE_SIGMAS
        # One probe must outweigh the jump that started its test.
        is_against_a_jump = not test.is_routine and len(test.probes) == 1
        return surprise < SURPRISE_SIGMAS / (1 + is_against_a_jump) and estimate.gain > GROSS_GAIN

    def _probe(
        self, before: Pair, during: Pair, after: Pair, expected_kw: float, usual_kw: float
    ) -> Probe | None:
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
        # A dip is the mean of two jumps, which share the sum's noise in the middle.
        jump_kw = self._jump_sigma_kw(cut, usual_kw, (after.oldest_s - before.oldest_s) / 2)
        sigma_kw = math.sqrt((jump_kw**2 + cut.noise_kw**2) / 2 + late_kw**2 / 4)
        meter_kw = (before.meter_kw + after.meter_kw) / 2 - during.meter_kw
        return Probe(meter_kw, sum_kw + late_kw, sigma_kw, expected_kw / sigma_kw**2)

    def _worst_run(self, fewest: int) -> Estimate | None:
        """The run of latest probes that most surely shows an error."""
        runs = [Estimate.of(self.probes[-count:]) for count in POOLS if len(self.probes) >= fewest]
        return max(runs, key=lambda run: run.sigmas_under(SOUND_GAIN), default=None)

    def _judge(self, now_s: float, test: _Test) -> None:
        """Make, renew or end the finding, after a probe of this test."""
        last, latest = self.finding, self.probes[-2:]
        seem_mended = [Estimate.of([i]).sigmas_under(self._believed) < -SUSPECT_SIGMAS for i in latest]
        if last and seem_mended[-1]:
            if not all(seem_mended):  # Load may have fallen during one probe.
                return
            self.probes = latest
        worst, self.finding = self._worst_run(1 if last else POOLS[0]), None
        if not worst or worst.sigmas_under(SOUND_GAIN) <= (SURPRISE_SIGMAS if last else FOUND_SIGMAS):
            return
        battery_kw = float(self._battery_kw.max())
        sure_gain, unexcused_gain = (worst.with_liar(battery_kw, i * BOUND_SIGMAS) for i in (1, -1))
        if sure_gain < GROSS_GAIN:  # No farm can explain it, so the meters are at fault for all of it.
            sure_gain = min(worst.gain + BOUND_SIGMAS * worst.error, sure_gain)
        if last and not test.is_first:  # Corrected meters leave shallower dips, which take nothing back.
            sure_gain, unexcused_gain = min(sure_gain, last.sure_gain), last.unexcused_gain
        sure_gain = max(sure_gain, worst.gain, LEAST_GAIN)
        is_confirmed = (
            not (test.is_first and test.is_routine) or worst.sigmas_under(GROSS_GAIN) > FOUND_SIGMAS
        )
        self.finding = GainFinding(*worst, sure_gain, now_s, unexcused_gain, is_confirmed)

    @property
    def _believed(self) -> float:
        return self.finding.gain if self.finding else 1.0

    @property
    def _patience_s(self) -> float:
        worst = None if self.finding else self._worst_run(1)
        return DOUBT_S if worst and worst.sigmas_under(SOUND_GAIN) > SURPRISE_SIGMAS else TEST_EVERY_S

    def _has_same_farms(self, one: Pair, other: Pair, jump_kw: float) -> bool:
        """A farm that has come or gone moves the sum, and not the feeder."""
        return bool(self._battery_kw @ (one.batteries.absent != other.batteries.absent) < abs(jump_kw) / 10)

    def _end_test(self, now_s: float) -> None:
        self._test, self.tested_s, self.test_in_s = None, now_s, self._patience_s
        self._foot = None
