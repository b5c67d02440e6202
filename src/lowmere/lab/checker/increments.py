"""The check of one feeder's signals against its true draw (P8): no increment shares out more than its room.

    draw at the reading + increments since + this one  <=  cap - guard + the reading's error

The draw is the traces' and the batteries' own, so a fault in a reading that the owner believed shows here.
"""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict

import numpy as np

from lowmere.core.grid.site import Feeder
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.protocol.signal_messages import WHOLE, Signal
from lowmere.core.secagg.live.values import TICK_S, Quantity
from lowmere.lab.checker.invariants import CheckReport, Invariant
from lowmere.lab.checker.live_reports import TOP_LEVEL
from lowmere.lab.checker.observations import Observations
from lowmere.lab.checker.run_data import RunData
from lowmere.lab.checker.signals import JUST_MEASURED_S, issued_s
from lowmere.lab.plant.feeder_load import STEP_S, FeederLoad

DEVIATIONS = 5.0  # of a reading's noise
SILENT_S = 30.0  # A meter with no reading for this long does not report.
TICKS_LEAD_S = 300.0  # Ticks' numbers run ahead of the clock, by less than this.


class Increments:
    """Judges the signals that reached one feeder's farms."""

    def __init__(
        self, data: RunData, feeder: Feeder, load: FeederLoad, observed: Observations, report: CheckReport
    ) -> None:
        self._data, self._feeder, self._load, self._report = data, feeder, load, report
        self._signals = sorted(observed.signalled_kw, key=issued_s)
        self._times_s = [issued_s(each) for each in self._signals]
        added_kw = [each.increment / WHOLE * observed.signalled_kw[each] for each in self._signals]
        self._added_kw = np.append(0, np.cumsum(added_kw)).tolist()  # by all before each
        self._battery_kw = np.broadcast_to(observed.steps_kw, data.steps).tolist()
        draws = [(terms, told) for terms, told in observed.epochs.items() if terms.quantity == Quantity.DRAW]
        spans_kw = np.array(
            list({site: kw.span_kw for _, told in draws for site, _, kw in told.claims.values()}.values())
        )
        # Ranges are widened after an apparent overload, which says nothing of the guard before it.
        narrowest_kw: dict[str, float] = {}
        for site, _, kw in (claim for _, told in draws for claim in told.claims.values()):
            narrowest_kw[site] = min(kw.span_kw, narrowest_kw.get(site, math.inf))
        self._least_guard_kw = max(narrowest_kw.values(), default=0.0)
        self._epochs = [  # when each was summed, and its widest range
            (min(ticks) * TICK_S, max(ticks) * TICK_S, max(kw.span_kw for _, _, kw in told.claims.values()))
            for _, told in draws
            if told.claims and (ticks := [entry.tick for entry in told.answers])
        ]
        noise_kw = max((terms.noise_kw for terms, _ in draws), default=0.0)
        self._noise_kw = math.sqrt(noise_kw**2 + ((spans_kw / TOP_LEVEL) ** 2).sum() / 4)
        self._read_s: defaultdict[str, list[float]] = defaultdict(list)  # by meter
        for meter_id, taken_s, _ in data.meter_readings[feeder.feeder_id]:
            self._read_s[meter_id].append(taken_s)

    def judge(self) -> None:
        """Judges every signal."""
        for index, signal in enumerate(self._signals):
            round = self._data.round_at(int(issued_s(signal) // INTERVAL_S))
            if signal.releases_awards and self._feeder.has_two_meters:
                self._judge_release(signal, round)
            if signal.releases_awards and signal.reading_age_s < JUST_MEASURED_S:
                example = f"its reading is {signal.reading_age_s} s old, as only two meters' can be"
                self._expect(Invariant.TWO_METERS, self._feeder.has_two_meters, round, example)
            if signal.increment and 1 <= round <= self._data.rounds:
                self._judge_increment(index, signal, round)

    def _judge_release(self, signal: Signal, round: int) -> None:
        now_s = issued_s(signal)
        reporting = sum(
            bisect_right(s, now_s) > bisect_left(s, now_s - SILENT_S) for s in self._read_s.values()
        )
        if any(times_s[-1] >= now_s for times_s in self._read_s.values()):  # Otherwise the record ends early.
            self._expect(Invariant.TWO_METERS, reporting >= 2, round, f"{reporting} reported")

    def _judge_increment(self, index: int, signal: Signal, round: int) -> None:
        now_s, first_s = issued_s(signal), self._data.first_interval * INTERVAL_S
        steps = range(
            max(int(now_s - signal.reading_age_s - first_s) // STEP_S, 0), int(now_s - first_s) // STEP_S + 1
        )
        # The reading may be of any of these steps, and may show the batteries as they were a step before.
        draws_kw = [
            self._load.idle_kw(first_s + STEP_S * step)
            + (self._battery_kw[shown] if shown >= 0 else 0.0)
            + self._unshown_kw(index, first_s + STEP_S * shown, first_s + STEP_S * step - signal.response_s)
            for step in steps
            for shown in (step - 1, step)
        ]
        margin_kw = self._margin_kw(round, max(map(abs, draws_kw)), self._guard_kw(signal))
        if margin_kw is None or math.isnan(sum(draws_kw)):
            self._report.notes["increments not judged, for a lost history or two faults at once"] += 1
            return
        most_kw = self._data.known_cap_kw(self._feeder, int(now_s // INTERVAL_S)) - margin_kw
        example = f"at {now_s % 3600:.0f} s it allows a draw of {min(draws_kw):.0f} kW, over {most_kw:.0f}"
        self._expect(Invariant.INCREMENT, min(draws_kw) <= most_kw, round, example)

    def _unshown_kw(self, index: int, shown_s: float, due_s: float) -> float:
        """This increment, and those since the batteries' step at `shown_s`.

        A battery loses one that was issued by `due_s` and has not shown, which `GrantBound` holds it to.
        """
        first = min(max(bisect_left(self._times_s, shown_s), bisect_right(self._times_s, due_s)), index)
        return float(self._added_kw[index + 1] - self._added_kw[first])

    def _guard_kw(self, signal: Signal) -> float:
        """The least guard of any epoch that the signal's reading may be from."""
        from_s, until_s = issued_s(signal) - signal.reading_age_s - SILENT_S, issued_s(signal) + TICKS_LEAD_S
        spans_kw = (kw for first_s, last_s, kw in self._epochs if first_s <= until_s and from_s <= last_s)
        return max(min(spans_kw, default=0.0), self._least_guard_kw) * (self._feeder.guard == "connection")

    def _margin_kw(self, round: int, draw_kw: float, guard_kw: float) -> float | None:
        """How far under the cap the true draw must stay. None outside the fault model."""
        faults, rounds = self._data.faults, (round - 1, round)
        if self._feeder.has_two_meters:
            if any(faults.meter_fault(each, meter=1) for each in rounds):
                return None
            return -draw_kw * (abs(faults.meter.bias) + DEVIATIONS * faults.meter.noise)
        hostile = self._data.hostile_in(self._feeder.feeder_id, round, since=round - 1)
        if len(hostile) > (self._feeder.guard == "connection"):
            return None
        failures = {faults.meter_fault(each) for each in rounds} if self._feeder.metered else {"silent"}
        if failures != {"silent"}:  # A meter may have freed the guard, and objects to a lie only after a sum.
            if hostile and failures - {None, "silent"}:
                return None
            return (-guard_kw if hostile else 0.0) - DEVIATIONS * self._noise_kw
        return (0.0 if hostile else guard_kw) - DEVIATIONS * self._noise_kw

    def _expect(self, claim: Invariant, holds: object, round: int, example: str) -> None:
        feeder_id = self._feeder.feeder_id
        if self._data.operated[feeder_id].can_judge(self._report, claim, round, holds):
            self._report.expect(claim, holds, "feeder {}, round {}: {}", feeder_id, round, example)
