"""The owner's side of the live loop: the feeder's meter readings go in, and the signal's level comes out.

A pure machine, and all in memory: a new owner judges the meters afresh, and needs nothing from the last.
If it is given that one's level and means, it takes them over. Times are on the feeder's clock.
"""

import math
from collections.abc import Container, Iterable
from typing import NamedTuple

import numpy as np
from msgspec import Struct

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR
from lowmere.core.grid.tariff import caps_kw, steep_falls
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.limits import settings
from lowmere.core.limits.settings import HOLDING_LEVEL
from lowmere.core.live.absences import Absences
from lowmere.core.live.interface import CapsInForce, FeedbackInputs, Metering, RoundChecked, RoundNews
from lowmere.core.live.meter_monitor import BY_COMPARISON, IMPOSSIBLE, FeederMeterMonitor, MeterFault
from lowmere.core.live.regulator import PERIOD_S, Regulator, margin
from lowmere.core.live.response_time import ResponseTimes
from lowmere.core.live.returns import STEADY_S, Returns
from lowmere.core.live.span_guard import LOOK_AHEAD_S, SpanGuard

COVERED = 0.8  # of an interval: with fewer readings its mean is unknown
METERS_NEEDED = 2  # for the bold allowance, since one meter can't show that it reads low
KEPT_INTERVALS = 2 * INTERVALS_PER_HOUR
ALARM_AFTER_S = 60.0  # of a meter's silence, so that a change of owner raises none
_FAULTS: dict[MeterFault, str] = {
    "silent": "has sent no reading, and is not used",
    "late": "sends its readings too late, and is not used",
    "stuck": "is stuck at one value, and is not used",
    "impossible": f"reads over {IMPOSSIBLE} times the cap, and is not used",
    "frozen": "does not follow the changes that another meter shows, so one is wrong. It is not used",
    "higher": "read far more than both the cap and another meter, and is not used",
    "lower": "reads less than another meter, so one of them is wrong. The signal goes by the higher",
}


class Broadcast(NamedTuple):
    """What to tell the farms."""

    level: float | None  # None sends them to their firm limit at once
    firm_only: bool = False  # The level scales the firm allowance, and releases nothing beyond it.


_NOT_RESUMED = -math.inf, Broadcast(None), 0.0


class LiveStatus(Struct, frozen=True):
    """The feeder at this moment, for the operator."""

    draw_kw: float | None  # the highest fresh reading; None if there is none
    measured_s: float | None
    mean_kw: float | None  # in this interval so far
    cap_kw: float
    level: float | None  # of the signal; None while none is sent
    why_no_signal: str  # empty while one is sent
    meters: dict[str, MeterFault | None]  # every meter that has been heard, and its fault
    alarms: tuple[Alarm, ...]  # about the meters
    is_doubted: bool  # The farms' summed draw shows that the reading is too low, so it is not steered by.
    firm_room_kw: float | None  # what batteries may add in this interval with no signal; None until checked
    bold_room_kw: float | None  # and at level 1
    firm_only: bool = False  # Too few meters report, so a signal can only withhold.
    over_cap_s: float = 0.0  # for how long the draw has been over the cap, without a break
    response_s: float = 0.0  # that the signal allows for batteries to answer it
    notices: tuple[Alarm, ...] = ()  # about the batteries
    on_fallback: bool = False  # Farms may have only fallback's allowance, so the level may be far too high.
    away_kw: float = 0.0  # of the batteries at farms that have left, and for which room is kept


class MeasuredInterval(NamedTuple):
    """The readings of one interval, so far."""

    covered_s: float
    mean_kw: float
    cap_kw: float  # its mean over the same time, since a cap may be set or cancelled at any moment
    disputed_kw: float = 0.0  # of `mean_kw`: what a meter that is known to read lower did not show

    @property
    def is_covered(self) -> bool:
        """Whether there were enough for its mean to count as known."""
        return self.covered_s >= COVERED * INTERVAL_S

    def plus(self, more: "MeasuredInterval") -> "MeasuredInterval":
        """These readings and more of the same interval, together."""
        covered_s = self.covered_s + more.covered_s
        pairs = zip(self[1:], more[1:], strict=True)
        return MeasuredInterval(covered_s, *(a + (b - a) * more.covered_s / covered_s for a, b in pairs))


class FeederController:
    """Judges a feeder's meters, keeps their interval means, and decides the signal."""

    def __init__(self) -> None:
        self.responses, self.absences = ResponseTimes(), Absences()
        self._returns = Returns()
        self._usual_cap_kw = 0.0
        self._firm_only = True  # as of the last tick
        self._first_read_s = math.inf  # since the last time that no meter reported
        self.cap_kw: Floats | None = None  # by slot; None with no meter
        self._inputs: FeedbackInputs | None = None
        self.revoked: tuple[str, ...] | None = None  # the feeder's revoked meters, once they are known
        self._monitors: dict[str, FeederMeterMonitor] = {}
        self._sound_s: dict[str, float] = {}  # when each meter last had no fault
        self.intervals: dict[int, MeasuredInterval] = {}
        self._regulator: Regulator | None = None
        self._spans = SpanGuard(0.0)  # made afresh whenever the level is
        self._began_s = math.inf  # at the first tick
        self._looked_s = -math.inf  # at the last
        self._known_s = -math.inf  # at the last tick or reading
        self._read_s = self._ticked_s = self._counted_s = -math.inf
        self._sent: float | None = None
        self._needed_in = -1  # the last interval in which a signal could matter
        self._was_sent_in_round = False  # If so, silence would leave farms a hold until the next outcome.
        self._price_falls = np.zeros(DAY, bool)  # by slot: whether power turns much cheaper at its start
        self._resumed = _NOT_RESUMED  # when the last owner's signal expires, that signal, and its span
        self._checked = RoundChecked(None)
        self._all_start = False  # whether it has just been told that farms left fallback
        self._was_on_fallback = False  # at the last level: whether farms may have taken its allowance unasked
        self._was_firm_only = False  # at the last level
        self._bold_until_s = 0.0  # until when a signal may have released more than the firm allowance
        self._under_cap_s = math.inf  # when the draw was last not known to be over the cap

    @property
    def is_metered(self) -> bool:
        """Whether the operator has the feeder steered by meters."""
        return self.cap_kw is not None

    def follow(self, *news: RoundNews) -> None:
        """Take what the round machine has to tell, oldest first."""
        for each in news:
            if isinstance(each, CapsInForce):
                feeder, outlook = each
                self._price_falls = steep_falls(outlook)
                self.responses.begin(feeder)
                self.absences.begin(feeder)
                self.cap_kw = caps_kw(outlook) if feeder.metered else None
                self._usual_cap_kw = feeder.cap_kw
            else:
                if each.ends_fallback or self._is_span_estimated:
                    self.end_fallback()
                self._inputs, self._checked, self._was_sent_in_round = each.inputs, each, False
                self.absences.note_outcome()

    def end_fallback(self) -> None:
        """Start the level afresh at the next tick. In fallback it could rise with no effect on the draw."""
        self._all_start = True

    def resume(
        self,
        expires_s: float,
        sent: Broadcast,
        room_kw: tuple[float, float],
        on_fallback: bool = False,
        away_kw: float = 0.0,
    ) -> None:
        """Take the last owner's signal, which farms hold until `expires_s`. Call it before the first tick.

        `room_kw` is the firm and the bold room that it was made for. The rest is as in its status.
        """
        self.absences.inherit(away_kw)
        self._was_on_fallback, self._was_firm_only = on_fallback, sent.firm_only
        self._bold_until_s = max(expires_s, 0.0)  # Its earlier signals are not known.
        self._resumed = expires_s, sent, room_kw[0 if sent.firm_only else 1]

    def inherit(self, now_s: float, intervals: dict[int, MeasuredInterval], meter_ids: Iterable[str]) -> None:
        """Take over what the last owner measured, and which meters it knew. Call it once, at any time."""
        ours, self.intervals = self.intervals, dict(intervals)
        for interval, measured in ours.items():
            self._add(interval, measured)
        for meter_id in meter_ids:
            self._monitors.setdefault(meter_id, FeederMeterMonitor())
            self._sound_s.setdefault(meter_id, now_s)

    def read(self, now_s: float, meter_id: str, measured_s: float, kw: float) -> None:
        """Take a reading of the feeder's draw, import positive. One from the future counts as taken now."""
        if self.cap_kw is None:
            return
        self._known_s = now_s
        scale_kw = max(self._usual_cap_kw, float(self._inputs.idle_kw[_slot(now_s)]) if self._inputs else 0.0)
        monitor = self._monitors.setdefault(meter_id, FeederMeterMonitor())
        if monitor.arrived_s > now_s + settings.SILENT_S:  # The clock was set back, so this would seem old.
            monitor = self._monitors[meter_id] = FeederMeterMonitor()
            self._regulator = None
        self._sound_s.setdefault(meter_id, now_s)
        if abs(kw) > IMPOSSIBLE * self._usual_cap_kw:
            monitor.note_impossible(now_s)
            return
        monitor.note(now_s, min(measured_s, now_s), kw, scale_kw)
        fresh = [each for each in self._monitors.values() if each.is_fresh(now_s)]
        for one in fresh:
            one.compare([each for each in fresh if each is not one], scale_kw)

    def note_connected(self, now_s: float, site_ids: Container[str]) -> None:
        """Take the farms that are connected, before a tick. That matters only while there is a level."""
        if self._regulator:
            self.absences.note(now_s, site_ids)

    def forget(self, meter_id: str) -> None:
        """Drop a meter that has been revoked, and what it showed about the others."""
        self._sound_s.pop(meter_id, None)
        if self._monitors.pop(meter_id, None):
            for monitor in self._monitors.values():
                monitor.forget_comparisons()

    def is_due(self, now_s: float) -> bool:
        """Whether a tick would compute a new level. With none in force, the first reading is used at once."""
        return not self._regulator or not 0 <= now_s - self._ticked_s < 0.9 * PERIOD_S

    def awaits_a_reading(self, now_s: float) -> bool:
        """Whether a meter that reports has sent nothing since the last level was computed."""
        return any(each.arrived_s <= self._ticked_s for each in self._reporting(now_s))

    def tick(self, now_s: float) -> Broadcast | None:
        """What to send now; None if nothing is needed. A tick that is not due repeats the last level."""
        self._began_s, self._looked_s, self._known_s = min(self._began_s, now_s), now_s, now_s
        self._sound_s |= {name: now_s for name, each in self._monitors.items() if not each.fault(now_s)}
        reporting = self._reporting(now_s)
        self._returns.note(now_s, {name for name, each in self._monitors.items() if each in reporting})
        firm_only = self._has_too_few_meters(now_s)
        self._read_s = max(self._read_s, self._began_s) if firm_only else now_s
        self._first_read_s = min(self._first_read_s, now_s) if reporting else math.inf
        # Meters never start at the same instant, and the last owner's signal is still in force meanwhile.
        is_starting = firm_only and not self._regulator and 0 <= now_s - self._first_read_s < PERIOD_S
        inputs, monitor = self._inputs, None if is_starting else self._highest(reporting)
        if monitor:
            lower_kw = [each.kw for each in reporting if each.fault(now_s) == "lower"]
            self._count(monitor, monitor.kw - min(lower_kw, default=monitor.kw))
        self._firm_only = firm_only
        is_over = monitor and self.cap_kw is not None and monitor.kw > self.cap_kw[_slot(now_s)]
        self._under_cap_s = min(self._under_cap_s, now_s) if is_over else now_s
        if not monitor or not inputs or not inputs.is_trusted or self.cap_kw is None:
            was_sent, self._sent, self._regulator = self._sent, None, None
            if now_s - self._began_s > settings.SILENT_S and now_s < self._resumed[0]:
                was_sent, self._resumed = self._resumed[1].level, _NOT_RESUMED
            return None if was_sent is None else Broadcast(None)
        self._was_sent_in_round |= self._resumed[1].level is not None
        level = self._level(now_s, monitor, inputs, float(self.cap_kw[_slot(now_s)]))
        if level > HOLDING_LEVEL:
            away_kw = self.absences.away(monitor.measured_s).least_kw
            draw_kw = inputs.correction * monitor.kw + min(away_kw, self._span_kw(inputs, _slot(now_s)))
            part = self._firm_part(now_s, draw_kw, inputs, self.cap_kw) if level == 1 else 0.0
            level = HOLDING_LEVEL + part * (1 - HOLDING_LEVEL)
        is_sold = inputs.beyond_firm_kw[[_slot(now_s), _slot(now_s + LOOK_AHEAD_S)]].max() > 0
        if is_sold and level > 0 and not firm_only:
            self._bold_until_s = now_s + LOOK_AHEAD_S
        was_holding = self._sent is not None and self._sent < 1  # Farms hold on until they hear a level of 1.
        if level < 1 or was_holding or is_sold:
            self._needed_in = int(now_s // INTERVAL_S)
        self._was_sent_in_round |= self._needed_in == now_s // INTERVAL_S
        self._sent = level if self._was_sent_in_round else None
        return None if self._sent is None else Broadcast(level, firm_only)

    def measured_kw(self, now: int) -> Floats:
        """The mean draw in each of the four intervals before `now`; NaN where there were too few readings."""
        intervals = (self.intervals.get(each) for each in range(now - INTERVALS_PER_HOUR, now))
        return np.array([each.mean_kw if each and each.is_covered else np.nan for each in intervals])

    def metering(self, now: int) -> Metering:
        """What the check of the round that began in interval `now` needs to know, as of the last news."""
        is_reading = not self._looked_s - self._read_s >= INTERVAL_S
        breaches = tuple(
            breach_alarm(interval * INTERVAL_S, each.mean_kw, each.cap_kw, each.disputed_kw)
            for interval, each in sorted(self.intervals.items())
            if now - INTERVALS_PER_HOUR <= interval < now and each.is_covered and each.mean_kw > each.cap_kw
        )
        return Metering(
            self.measured_kw(now), is_reading, breaches + self.alarms(self._known_s), revoked=self.revoked
        )

    def status(self, now_s: float) -> LiveStatus:
        """The feeder's draw, the signal and the meters' faults, as of `now_s`."""
        now, inputs = int(now_s // INTERVAL_S), self._inputs
        faults = {name: each.fault(now_s) for name, each in self._monitors.items()}
        monitor = self._highest(self._reporting(now_s))
        firm_kw, bold_kw = inputs.room_kw(now % DAY) if inputs else (None, None)
        return LiveStatus(
            draw_kw=monitor.kw if monitor else None,
            measured_s=monitor.measured_s if monitor else None,
            mean_kw=self.intervals[now].mean_kw if now in self.intervals else None,
            cap_kw=0.0 if self.cap_kw is None else float(self.cap_kw[now % DAY]),
            level=self._sent,
            why_no_signal="" if self._sent is not None else self._why_no_signal(faults),
            meters=faults,
            alarms=self.alarms(now_s),
            is_doubted=bool(monitor and inputs and not inputs.is_trusted),
            firm_room_kw=firm_kw,
            bold_room_kw=bold_kw,
            firm_only=self._has_too_few_meters(now_s),
            over_cap_s=max(self._looked_s - self._under_cap_s, 0.0),
            response_s=self.responses.allowed_s,
            notices=self.responses.notices(),
            on_fallback=self._was_on_fallback or self._is_span_estimated,
            away_kw=self.absences.expected_kw,
        )

    def alarms(self, now_s: float) -> tuple[Alarm, ...]:
        """What the operator must know about the meters."""
        found = []
        if len(self._monitors) < METERS_NEEDED and now_s - self._began_s >= ALARM_AFTER_S:
            heard = "only one feeder meter of the two needed has" if self._monitors else "no feeder meter has"
            text = f"{heard} sent a reading, so farms keep to their firm limits"
            kind = AlarmKind.SECOND_METER_MISSING if self._monitors else AlarmKind.METER_MISSING
            found.append(Alarm(kind, text))
        for meter_id, monitor in sorted(self._monitors.items()):
            if (fault := monitor.fault(now_s)) and now_s - self._sound_s[meter_id] >= ALARM_AFTER_S:
                kind = AlarmKind.METERS_DIFFER if fault in BY_COMPARISON else AlarmKind.METER_FAULT
                found.append(Alarm(kind, f"the feeder meter {meter_id} {_FAULTS[fault]}"))
            elif now_s - self._returns.unsteady_s.get(meter_id, now_s) >= STEADY_S + ALARM_AFTER_S:
                text = (
                    f"the feeder meter {meter_id} keeps dropping out, so it does not count as a second meter"
                )
                found.append(Alarm(AlarmKind.METER_FAULT, text))
        return tuple(found)

    @property
    def _is_span_estimated(self) -> bool:
        """If so, the level says as little of what farms charge as it does in fallback."""
        return bool(self._inputs and self._inputs.is_estimated)

    def _reporting(self, now_s: float) -> list[FeederMeterMonitor]:
        return [each for each in self._monitors.values() if each.is_reporting(now_s)]

    def _has_too_few_meters(self, now_s: float) -> bool:
        """Whether the bold allowance must be withheld. A meter that comes and goes is still steered by."""
        steady = (each for name, each in self._monitors.items() if name not in self._returns.unsteady_s)
        return sum(each.is_reporting(now_s) for each in steady) < METERS_NEEDED

    def _level(
        self, now_s: float, monitor: FeederMeterMonitor, inputs: FeedbackInputs, cap_kw: float
    ) -> float:
        slot, draw_kw, is_due = _slot(now_s), inputs.correction * monitor.kw, self.is_due(now_s)
        span_kw, response_s = self._span_kw(inputs, slot), self.responses.allowed_s
        spare_kw = max((1 - margin(response_s)) * cap_kw - draw_kw, 0.0)
        if not self._regulator:
            first_level, fits_kw = self._first_level(now_s, inputs, draw_kw, spare_kw)
            self._regulator, self._spans = Regulator(response_s, first_level), SpanGuard(fits_kw)
            self._regulator.hold(1.0, now_s + response_s - PERIOD_S)
        self._regulator.response_s = response_s
        self._start_afresh(now_s, self._regulator, inputs)
        away = self.absences.away(monitor.measured_s - response_s)
        kept_kw = max(self._regulator.level, 0.0) * min(away.most_kw, span_kw)
        spare_kw = max(spare_kw - kept_kw, 0.0)
        coming_kw = self._span_kw(inputs, _slot(now_s + LOOK_AHEAD_S))
        self._spans.fit(self._regulator, now_s, monitor.measured_s, (span_kw, coming_kw), spare_kw)
        if not is_due:
            return self._regulator.level
        covered_s, mean_kw, mean_cap_kw, *_ = self.intervals.get(int(now_s // INTERVAL_S), (0.0, 0.0, cap_kw))
        mean_kw *= cap_kw / mean_cap_kw if mean_cap_kw else 1.0  # A new cap does not count backwards.
        self._ticked_s, so_far = now_s, (covered_s, inputs.correction * mean_kw)
        reading, idle_kw = (monitor.measured_s, draw_kw), float(inputs.idle_kw[slot])
        # A meter that seems frozen may be the sound one, on a steady draw. Small steps soon show that.
        is_disputed = any(
            each.fault(now_s) == "frozen" and each.kw > monitor.kw for each in self._monitors.values()
        )
        most_rise_kw = settings.METER_ERROR * cap_kw if is_disputed else math.inf
        return self._regulator.next_level(
            now_s, reading, so_far, cap_kw, span_kw, idle_kw, most_rise_kw, away
        )

    def _firm_part(self, now_s: float, draw_kw: float, inputs: FeedbackInputs, cap_kw: Floats) -> float:
        """The part of the firm allowance that fits on top of this draw, from now until the next round.

        The draw above the usual load may be load or charging, and a lapse ends neither. If not all fits after
        a steep fall in price, none is given: until then batteries may be carrying more load than it shows.
        """
        slots = (_slot(now_s) + np.arange(1 + INTERVALS_PER_HOUR)) % DAY
        extra_kw, error_kw = draw_kw - inputs.idle_kw[slots[0]], settings.METER_ERROR * cap_kw[slots]
        room_kw = cap_kw[slots] - error_kw - inputs.idle_kw[slots] - extra_kw
        room_kw, firm_kw = room_kw.clip(0), inputs.firm_span_kw[slots]
        is_short = (room_kw < firm_kw) & (extra_kw > error_kw)
        if is_short[1:][self._price_falls[slots[1:]].cumsum() > 0].any():
            return 0.0
        return float((room_kw[is_short] / firm_kw[is_short]).min(initial=1.0))

    def _span_kw(self, inputs: FeedbackInputs, slot: int) -> float:
        """Of the firm room and the bold, the one that the level scales."""
        return inputs.room_kw(slot)[0 if self._firm_only else 1]

    def _first_level(
        self, now_s: float, inputs: FeedbackInputs, draw_kw: float, spare_kw: float
    ) -> tuple[float, float]:
        """The last owner's level while farms hold it, or else one that fits whatever they are doing.

        It comes with the span that it was made for. The new level is within the firm allowance, the headroom,
        and the draw above the usual load. It is 0 if farms may be giving back, which would pass for headroom.
        """
        (expires_s, sent, span_kw), self._resumed = self._resumed, _NOT_RESUMED
        if sent.level is not None and now_s < expires_s:
            return sent.level, span_kw
        slot = _slot(now_s)
        most_kw = min(inputs.room_kw(slot)[0], spare_kw, draw_kw - float(inputs.idle_kw[slot]))
        span_kw = self._span_kw(inputs, slot)
        return 0.0 if self._may_give_back(now_s) else max(most_kw, 0.0) / max(span_kw, 1.0), span_kw

    def _may_give_back(self, now_s: float) -> bool:
        """Whether farms may have charged beyond firm in this interval. On firm limits they return it."""
        return now_s // INTERVAL_S <= self._bold_until_s // INTERVAL_S

    def _start_afresh(self, now_s: float, regulator: Regulator, inputs: FeedbackInputs) -> None:
        """Hold the level at 0 when farms leave fallback or their firm limits, and when power turns cheap.

        The level then says nothing of what they charge. Nor does the draw show the room, since batteries may
        be carrying load that no round has checked. Only a reading that is taken at level 0 shows it.
        """
        slot, coming = _slot(now_s), _slot(now_s + LOOK_AHEAD_S)
        on_fallback = now_s >= self._checked.missed_s or self._is_cut(slot)
        leaves_firm = self._was_firm_only and not self._firm_only and self._may_give_back(now_s)
        if self._all_start or leaves_firm or (self._was_on_fallback and not on_fallback):
            regulator.hold(0.0, now_s + regulator.response_s)
            self._spans = SpanGuard(self._span_kw(inputs, slot))
        self._all_start, self._was_on_fallback, self._was_firm_only = False, on_fallback, self._firm_only
        next_s = (now_s // INTERVAL_S + 1) * INTERVAL_S
        turns_cheap = next_s - now_s <= 2 * PERIOD_S and self._price_falls[coming]
        if turns_cheap or (self._is_cut(slot) and not self._is_cut(coming)):
            regulator.hold(0.0, next_s + regulator.response_s)

    def _is_cut(self, slot: int) -> bool:
        """Whether the slot's cap is under the one that the farms' limits were checked for."""
        return self.cap_kw is not None and bool((self.cap_kw < self._checked.checked_cap_kw)[slot])

    def _count(self, monitor: FeederMeterMonitor, disputed_kw: float) -> None:
        """Add a reading to its interval's mean. It stands for the time since the last one counted."""
        seconds = monitor.measured_s - self._counted_s
        if -settings.LATE_S <= seconds <= 0:  # Another meter's newer reading has been counted.
            return
        self._counted_s = monitor.measured_s
        if seconds < 0 or self.cap_kw is None:  # The clock was set back, or the loop turned off.
            return
        seconds, interval = min(seconds, 2 * PERIOD_S), int(monitor.measured_s // INTERVAL_S)
        cap_kw, so_far = float(self.cap_kw[interval % DAY]), self.intervals.get(interval)
        if not so_far:  # By number and not by age, since the clock may have jumped ahead.
            earlier = sorted(each for each in self.intervals if each < interval)
            self.intervals = {each: self.intervals[each] for each in earlier[1 - KEPT_INTERVALS :]}
        elif interval < self._looked_s // INTERVAL_S:  # A new round's cap for that slot is tomorrow's.
            cap_kw = so_far.cap_kw
        self._add(interval, MeasuredInterval(seconds, monitor.kw, cap_kw, disputed_kw))

    def _add(self, interval: int, more: MeasuredInterval) -> None:
        """Add to an interval, unless it is full or has ended, as by a last owner whose clock was ahead."""
        so_far = self.intervals.get(interval) or more._replace(covered_s=0.0)
        if so_far.covered_s < INTERVAL_S and not (so_far.is_covered and interval + 1 in self.intervals):
            self.intervals[interval] = so_far.plus(more)

    def _why_no_signal(self, faults: dict[str, MeterFault | None]) -> str:
        if not self._inputs:
            return "no round has been checked with the meter yet"
        if not self._inputs.is_trusted:
            return "the meter reads far less than the farms say that they draw"
        if None in faults.values() or "lower" in faults.values():
            return "none is needed: the firm limits allow as much, and the draw is under the cap"
        return "no meter has a usable reading"

    @staticmethod
    def _highest(monitors: Iterable[FeederMeterMonitor]) -> FeederMeterMonitor | None:
        return max(monitors, key=lambda monitor: monitor.kw, default=None)


def breach_alarm(start_s: float, mean_kw: float, cap_kw: float, disputed_kw: float) -> Alarm:
    """The alarm for an interval whose measured mean was over the cap, if only by one of the meters."""
    hours, minutes = divmod(int(start_s) // 60 % (24 * 60), 60)
    start, lower_kw = f"from {hours:02}:{minutes:02}", mean_kw - disputed_kw
    if lower_kw > cap_kw:
        text = f"was breached: {start} the meter's mean was {mean_kw:.0f} kW"
    else:
        text = f"may have been breached: {start} the meters' means were {mean_kw:.0f} and {lower_kw:.0f} kW"
    return Alarm(AlarmKind.CAP_BREACHED, f"the cap of {cap_kw:.0f} kW {text}")


def _slot(now_s: float) -> int:
    return int(now_s // INTERVAL_S) % DAY
