"""A feeder's meters together: which reading to steer by, whether awards may be released, and the alarms."""

import math
from collections import defaultdict, deque
from collections.abc import Collection
from typing import NamedTuple

from msgspec import Struct, field
from msgspec.structs import astuple

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.grid.bounded import Bounded
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.live.backfill import MeterBackfill
from lowmere.core.live.constraint import Constraint
from lowmere.core.live.gain_check import GainCheck, Pair
from lowmere.core.live.ledger import SAMPLE_AGE_S, Ledger, rounding_s
from lowmere.core.live.means import Flow
from lowmere.core.live.meter_lag import MeterLag
from lowmere.core.live.meter_monitor import (
    BY_COMPARISON,
    BY_LINK,
    IMPOSSIBLE,
    LATE_S,
    METER_ERROR,
    MOST_DRAW,
    SILENT_S,
    FeederMeterMonitor,
    MeterFault,
    is_under,
)
from lowmere.core.live.regulator import Measurement
from lowmere.core.secagg.live.values import TICK_S, SumReading

METERS_NEEDED = 2  # to steer by, since one meter can't show that it reads low
ALARM_AFTER_S = 60.0  # of a fault, so that a change of owner raises none
RELEARN_S = ALARM_AFTER_S + 2 * SILENT_S  # that a new owner may need to raise such an alarm for itself
FROZEN_DRAW = 0.98  # of the cap: the most draw for which a meter that seems frozen is believed
ALONE_MARGIN = 0.005  # of the cap: one meter's error is not offset by going by the higher of two
_FAULTS: dict[MeterFault, str] = {
    "silent": "has sent no reading, and is not used",
    "late": "sends its readings too late, and is not used",
    "stuck": "is stuck at one value, and is not used",
    "impossible": f"reads over {IMPOSSIBLE} times the cap, and is not used",
    "frozen": "does not follow the changes that another meter shows, so one is wrong. It is not used",
    "higher": "read far more than both the cap and another meter, and is not used",
    "lower": (
        "reads less than another meter, so one of them is wrong. "
        "The signal goes by the higher, and under an export cap also by the one that shows more export"
    ),
}


class MeterReading(NamedTuple):
    """What the meters that report say together."""

    oldest_s: float  # when the oldest of their readings was measured
    newest_s: float
    kw: float  # the highest
    disputed_kw: float  # of that: what a meter that is known to read lower does not show
    meters: int  # how many
    frozen_kw: float  # the highest reading of any that seems frozen, and is not among them
    lowest_kw: float  # the one that shows the most export
    span: Bounded  # of all fresh readings, even those that are not steered by: any one may be the true one
    unconfirmed_kw: float | None = None  # a lone meter's own reading, if it differed from one that is lost
    guessed_kw: float = 0.0  # of `kw`: what the lost one would not show, if its fault was an offset


class FeederMeters(Struct, dict=True, omit_defaults=True):
    """Judges each meter, and keeps the checks of their common gain and delay, on the feeder's clock."""

    monitors: dict[str, FeederMeterMonitor] = {}  # of those that have ever been heard
    gain_check: GainCheck = field(default_factory=GainCheck)
    lag: MeterLag = field(default_factory=MeterLag)
    suspects: frozenset[str] = frozenset()  # those whose gain or delay has been found wrong
    backfill: MeterBackfill = field(default_factory=MeterBackfill)

    def __post_init__(self) -> None:
        self.enrolled: frozenset[str] = frozenset()
        self._charging: deque[SumReading] = deque(maxlen=int(LATE_S / TICK_S) + 1)  # not yet compared
        self._usual_cap_kw = 0.0
        self.reading: MeterReading | None = None  # as of the last `read` or `look`

    def enrol(self, meter_ids: Collection[str]) -> None:
        """Go by these meters. What any other has read, or shown about these, is forgotten.

        A wrong gain or a delay was found of all the meters together, so it holds while any of them is left.
        """
        self.enrolled = frozenset(meter_ids)
        if revoked := self.monitors.keys() - self.enrolled:
            self.reading, self.suspects = None, self.suspects & self.enrolled
            if not self.suspects:
                self.gain_check, self.lag = GainCheck(), MeterLag()
            for meter_id in revoked:
                del self.monitors[meter_id]
            for monitor in self.monitors.values():
                monitor.forget_comparisons()

    def read(self, now_s: float, meter_id: str, measured_s: float, kw: float, usual_cap_kw: float) -> None:
        """Take an enrolled meter's reading. One from the future counts as taken now."""
        monitor, self._usual_cap_kw = self.monitors.get(meter_id), usual_cap_kw
        if not monitor or monitor.arrived_s > now_s + SILENT_S:  # The clock was set back.
            monitor = self.monitors[meter_id] = FeederMeterMonitor(*astuple(monitor) if monitor else ())
            monitor.sound_s = now_s
        if abs(kw) > IMPOSSIBLE * usual_cap_kw:
            monitor.note_impossible(now_s)
        else:
            monitor.note(now_s, min(measured_s, now_s), kw, usual_cap_kw)
            fresh = [each for each in self.monitors.values() if each.is_fresh(now_s)]
            for one in fresh:
                one.compare([each for each in fresh if each is not one], usual_cap_kw)
            for one in (each for each in fresh if monitor in fresh and each is not monitor):
                one.note_difference(meter_id, monitor, usual_cap_kw)
        if self.look(now_s):
            self.backfill.note_reading(now_s)

    @property
    def are_enough(self) -> bool:
        """Whether enough meters report for their reading to release anything."""
        return bool(self.reading and self.reading.meters >= METERS_NEEDED)

    def silence_s(self, now_s: float, meter_id: str) -> float:
        """For how long a meter's last reading has stood, if it still does; or else 0."""
        monitor = self.monitors.get(meter_id)
        return now_s - monitor.arrived_s if monitor and monitor.is_fresh(now_s) else 0.0

    def note_charging(self, charging: SumReading) -> None:
        """Take a live sum of batteries' charging. It waits for the meters' reading of the same moment."""
        self._charging.append(charging)

    @property
    def can_compare(self) -> bool:
        """Whether the meters have reached the moment of a sum that is waiting."""
        reading, waiting = self.reading, self._charging
        return bool(reading and waiting and reading.oldest_s >= waiting[0].taken_s - SAMPLE_AGE_S)

    def compare(self, now_s: float, head: Constraint) -> None:
        """Check the meters against the last sum whose moment they have reached."""
        reading, charging, battery_kw = self.reading, self._charging.popleft(), head.steered_kw
        while self.can_compare:
            charging = self._charging.popleft()
        if not reading or reading.oldest_s - charging.taken_s > TICK_S:
            return
        if reading.lowest_kw < 0 and is_under(reading.lowest_kw, reading.kw, head.nominal_kw):
            self.gain_check.give_up_test(now_s)  # Under export, the higher of two may be the only faulty one.
            return
        hidden_s, usual_kw = self.lag.hidden_s, max(head.nominal_kw, 1.0)  # Noise doesn't fall with the cap.
        matched = self.lag.match(charging, reading.kw, usual_kw)
        if hidden_s != self.lag.hidden_s:
            self.gain_check.restart_test()
        if hidden_s:  # Only a jump can show that they have been mended.
            self.gain_check.retest_hourly(now_s)
        if matched and len(matched.age) == len(battery_kw):
            pair = Pair(
                matched, reading.kw, min(reading.oldest_s, charging.taken_s), not self.lag.is_in_doubt
            )
            self.gain_check.note(now_s, pair, battery_kw, head.cap_kw(now_s), usual_kw)
        is_wrong = self.gain_check.gain < 1 or self.lag.hidden_s
        self.suspects = (self.suspects or frozenset(self.monitors)) if is_wrong else frozenset()

    def look(self, now_s: float) -> MeterReading | None:
        """The reading as of now; None if no meter has a usable one."""
        by_fault = defaultdict[MeterFault | None, list[FeederMeterMonitor]](list)
        for monitor in self.monitors.values():
            by_fault[monitor.fault(now_s)].append(monitor)
        for monitor in by_fault[None]:
            monitor.sound_s = now_s
        self.reading = None
        if used := by_fault[None] + by_fault["lower"]:
            times_s, used_kw = [each.measured_s for each in used], [each.kw for each in used]
            fresh_kw = [each.kw for each in used + by_fault["frozen"] + by_fault["higher"]]
            lost = self._lost_beside(now_s, used[0]) if len(fresh_kw) == 1 else []
            sure_kw = max(used_kw)
            for meter_id in lost:
                implied_kw = used[0].implied_kw(meter_id, self._usual_cap_kw)
                fresh_kw += implied_kw
                if not self.monitors[meter_id].is_set_aside:
                    used_kw.append(implied_kw[0])
                    sure_kw = max(sure_kw, min(implied_kw))
            disputed_kw = max((max(used_kw) - each.kw for each in by_fault["lower"]), default=0.0)
            frozen_kw = max((each.kw for each in by_fault["frozen"]), default=-math.inf)
            figures = max(used_kw), disputed_kw, len(used), frozen_kw, min(used_kw)
            span, unconfirmed_kw = Bounded(min(fresh_kw), max(fresh_kw)), used[0].kw if lost else None
            doubts = span, unconfirmed_kw, max(used_kw) - sure_kw
            self.reading = MeterReading(min(times_s), max(times_s), *figures, *doubts)
        return self.reading

    def _lost_beside(self, now_s: float, monitor: FeederMeterMonitor) -> list[str]:
        """The meters that it last differed from, and that no longer arrive. They may have been right."""
        return [each for each in monitor.differences if self.monitors[each].fault(now_s) in BY_LINK]

    def measure(
        self, now_s: float, constraint: Constraint, cap_kw: float, ledger: Ledger, response_s: float
    ) -> Measurement | None:
        """What the regulator makes of the reading; None if there is none."""
        if not (reading := self.look(now_s)):
            return None
        check, error_kw = self.gain_check, METER_ERROR * cap_kw
        taken_s = reading.oldest_s - self.lag.allowed_s
        steering_kw = ledger.unseen_kw(taken_s, response_s + rounding_s(now_s, taken_s)), ledger.total_kw
        # A meter that seems frozen may be the sound one, on a steady flow. Small steps soon show that.
        if constraint.side < 0:  # The meters' own error, and any low gain, are reserved for.
            export_kw = max(-reading.lowest_kw, min(-reading.span.least, FROZEN_DRAW * cap_kw))
            reserve_kw = error_kw + max(export_kw / max(check.gain, METER_ERROR) - export_kw, 0.0)
            return Measurement(taken_s, export_kw, 0.0, reserve_kw, error_kw, *steering_kw)
        sure_kw = max(reading.kw, min(reading.frozen_kw, FROZEN_DRAW * cap_kw))
        is_alone = reading.meters < METERS_NEEDED or reading.disputed_kw > 0
        are_both_low = check.sure_gain < 1  # so the higher offsets no error either
        sure_kw += (is_alone or are_both_low) * ALONE_MARGIN * cap_kw
        draw_kw = check.corrected_kw(sure_kw, constraint.sums.largest_connection_kw)
        sure_kw = min(max(sure_kw, sure_kw / check.sure_gain), draw_kw) - reading.guessed_kw
        figures = taken_s, draw_kw, draw_kw - sure_kw, 0.0, error_kw
        return Measurement(*figures, *steering_kw, is_exact=check.has_cut)  # Steps would blur a probe.

    def flow(self, now_s: float, constraint: Constraint) -> Flow | None:
        """The flow under a cap, with its least and its most; None if no meter has a usable reading."""
        if not (reading := self.look(now_s)):
            return None
        check, doubt, is_import = self.gain_check, "the meters differ", constraint.side > 0
        kw, bounds = (
            (reading.kw, reading.span) if is_import else (-reading.lowest_kw, reading.span.mirrored())
        )
        unreserved_kw = 0.0
        if reading.unconfirmed_kw is not None:
            doubt = "the only meter that reports differed from another"
            if is_import and kw > MOST_DRAW * max(self._usual_cap_kw, reading.unconfirmed_kw):
                kw -= reading.guessed_kw  # A meter that read so much would be set aside as "higher".
            if bounds.most > constraint.side * reading.unconfirmed_kw:  # Their difference may have grown.
                unreserved_kw = max(constraint.possible.most - bounds.most, 0.0)
                bounds = bounds.widened(0.0, unreserved_kw)
        if check.gain < 1:
            least_kw, most_kw = bounds
            bounds = Bounded(min(least_kw, least_kw / check.gain), max(most_kw, most_kw / check.gain))
            doubt = "the meters read low"
        # Late readings show all of an interval but its last seconds.
        if unseen := 1.0 if check.is_unbounded else self.lag.hidden_s / INTERVAL_S:
            bounds = bounds.with_gap(unseen, constraint.possible)
            doubt = doubt if check.gain < 1 else "the meters' readings are older than they say"
        return Flow(kw / check.sure_gain, bounds, doubt, unreserved_kw=unreserved_kw)

    def faults(self, now_s: float) -> dict[str, MeterFault | None]:
        """Every meter that has been heard, and its fault."""
        return {meter_id: each.fault(now_s) for meter_id, each in sorted(self.monitors.items())}

    def alarms(self, now_s: float, began_s: float) -> tuple[Alarm, ...]:
        """What the operator must know about the meters of a feeder that has been steered since `began_s`."""
        found = []
        if len(self.monitors) < METERS_NEEDED and now_s - began_s >= ALARM_AFTER_S:
            heard = "only one feeder meter of the two needed has" if self.monitors else "no feeder meter has"
            kind = AlarmKind.SECOND_METER_MISSING if self.monitors else AlarmKind.METER_MISSING
            found.append(Alarm(kind, f"{heard} sent a reading, so farms keep to their fallback allowances"))
        for meter_id, fault in self.faults(now_s).items():
            if fault and now_s - max(self.monitors[meter_id].sound_s, began_s) >= ALARM_AFTER_S:
                kind = AlarmKind.METERS_DIFFER if fault in BY_COMPARISON else AlarmKind.METER_FAULT
                found.append(Alarm(kind, f"the feeder meter {meter_id} {_FAULTS[fault]}"))
        for meter_id, monitor in sorted(self.monitors.items()):
            if monitor.fault(now_s) is None and self.reading and self.reading.unconfirmed_kw is not None:
                text = f"the feeder meter {meter_id} differed from one that is now lost, and may be wrong"
                found.append(
                    Alarm(AlarmKind.METERS_DIFFER, f"{text}. The signal allows for their difference")
                )
        if finding := self.gain_check.finding:
            text = f"the meters show only {self.gain_check.gain:.0%} of the changes in batteries' power, " + (
                "so they read low. Their reading is corrected, and farms keep to their fallback allowances"
                if self.gain_check.is_gross
                else "so they read low, or a farm's figure for its battery is wrong. Room is kept free"
            )
            if finding.is_confirmed:
                found.append(Alarm(AlarmKind.METER_READS_LOW, text))
            else:
                found.append(Alarm(AlarmKind.METERS_DIFFER, f"in one routine test {text}"))
        if self.lag.hidden_s:
            text = (
                f"the meters' readings are {self.lag.hidden_s:g} s older than they say. "
                "The live signal allows for that, so it answers a rise in load that much later"
            )
            found.append(Alarm(AlarmKind.METER_FAULT, text))
        return tuple(found)
