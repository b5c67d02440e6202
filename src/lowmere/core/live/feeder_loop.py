"""A feeder's live loop: readings of its draw go in, and signals and its status come out.

It runs one loop over the feeder's constraints, and `decide.py` has each decision. With two meters it steers
by those. With fewer it steers by the live sum of the farms' own meters, plus a reserve.

A pure machine. A new owner goes on from the last one's `Handover`. Times are on the feeder's clock.
"""

import math
from collections.abc import Collection, Iterator, Mapping

import numpy as np

from lowmere.alarms import only_alarms, only_notices
from lowmere.core.grid.arrays import Bools
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR, Feeder
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.limits.branch_parts import may_be_signalled
from lowmere.core.live.backfill import Gaps
from lowmere.core.live.beyond_listings import FarmsBeyond
from lowmere.core.live.checked_sum import CheckedSum
from lowmere.core.live.checking_meters import Answer, Question
from lowmere.core.live.constraint import Constraint, constraints_of, slot_at
from lowmere.core.live.constraint_log import ClockDoubt, measured_before
from lowmere.core.live.decide import Tick, decide, is_signal_due
from lowmere.core.live.interface import CapsInForce, Decision, Measured, RoundChecked, RoundNews, SentToShares
from lowmere.core.live.means import KEPT_INTERVALS, Flow, Intervals
from lowmere.core.live.meter_monitor import IMPOSSIBLE, LATE_S, is_under
from lowmere.core.live.meters import METERS_NEEDED
from lowmere.core.live.record import ConstraintState, Handover, LoopState
from lowmere.core.live.report import Report
from lowmere.core.live.response_time import ResponseTimes
from lowmere.core.live.status import EXPORT, IMPORT, LiveStatus, Source, constraint_name
from lowmere.core.secagg.live.values import TICK_S, Quantity, Ranges, SumReading

_NO_FEEDER = Feeder("", 0.0, ())  # until the roster is known


class FeederLoop:
    """Measures the flow under each of a feeder's caps, keeps its interval means, and decides the signals."""

    def __init__(self) -> None:
        self.state, self.responses, self._beyond = LoopState(), ResponseTimes(), FarmsBeyond()
        self.constraints = constraints_of(_NO_FEEDER, b"")
        self.site_ids: tuple[str, ...] = ()  # the installed sites, in the order of every array by farm
        self.meters_branch: Mapping[str, str] = {}  # by enrolled meter; empty for one at the feeder's head
        self.is_urgent = False  # An order is ending charging that leases on export count on.
        self._caps: CapsInForce | None = None
        # By branch: when it last had a cap on export. It is measured for another hour, to finish its record.
        self._timed_exports: dict[str, int] = {}
        self._merge_state, self._may_signal = b"", np.ones((DAY, 0), bool)  # by slot and farm
        self._ranges: dict[Quantity, Ranges] = {}
        self._clock = ClockDoubt()
        self._has_new_reading = False
        self._began_s, self._known_s = math.inf, -math.inf  # the second: at the last reading
        self._fit_state()

    # What it is told.

    def follow(self, *news: RoundNews) -> None:
        """Take what the round machine has to tell, oldest first."""
        was, merge_state = self._feeder, self._merge_state
        for each in news:
            if isinstance(each, CapsInForce):
                self._caps = each
            elif isinstance(each, RoundChecked):
                self._merge_state = each.merge_state
        if not (news and self._caps):
            return
        timed, now = self._timed_exports, self._caps.outlook.now
        self._timed_exports = {name: at for name, at in timed.items() if now <= at + INTERVALS_PER_HOUR}
        self._timed_exports |= dict.fromkeys(self._caps.outlook.branches_with_export_caps(), now)
        if (was, merge_state, timed.keys()) != (self._feeder, self._merge_state, self._timed_exports.keys()):
            self._follow_roster(was, self._feeder)
        self.constraints = [each.under(self._caps.outlook) for each in self.constraints]
        self._may_signal = may_be_signalled(self._feeder, self._merge_state, *self._caps[1:3])
        if any(isinstance(each, SentToShares) for each in news):
            self.is_urgent = any(each.side < 0 and own.sent for each, own in self._measured_at(""))

    def _follow_roster(self, was: Feeder, feeder: Feeder) -> None:
        """Work out the constraints again. Leases and sums over other farms or batteries no longer count."""
        last = {each.name: each.farms for each in self.constraints}
        self.constraints = constraints_of(feeder, self._merge_state, self._timed_exports)
        self._fit_state()
        for each in self.constraints:
            if each.farms != last.get(each.name):
                self.state.constraints[each.name].leases = None
            if each.side > 0 and (each.farms != last.get(each.name) or was.sections != feeder.sections):
                self.state.sums[each.branch_id].reading = None
        bounds = self._head.sums.bounds
        sections = np.array(feeder.sections if feeder.tree.summed else (), np.int64)
        self.site_ids = bounds.site_ids
        self._ranges = {
            Quantity.DRAW: Ranges.of_draws(bounds.floor_kw, bounds.import_kw)._replace(sections=sections),
            Quantity.BATTERY: Ranges.of_batteries(bounds.battery_kw),
        }
        self.responses.begin(feeder)

    def enrol(self, meter_ids: Collection[str]) -> None:
        """Take the enrolled meters. A mapping gives each one's branch, and otherwise all are at the head."""
        self.meters_branch = meter_ids if isinstance(meter_ids, Mapping) else dict.fromkeys(meter_ids, "")
        self._fit_state()

    def _fit_state(self) -> None:
        """Give the record a part for each constraint, and drop what it has of revoked meters."""
        state, places = self.state, [each.branch_id for each in self.constraints]
        state.sums = {branch_id: state.sums.get(branch_id) or CheckedSum() for branch_id in places}
        for each in self.constraints:
            state.constraints.setdefault(each.name, ConstraintState())
        state.meters.enrol(self._meters_at(""))
        for each in self._imports:
            are_asked = (each.branch_id or self._feeder.metered) and each.nominal_kw and not self.is_metered
            state.sums[each.branch_id].enrol(self._meters_at(each.branch_id) if are_asked else ())

    def _meters_at(self, branch_id: str) -> list[str]:
        return [meter_id for meter_id, place in self.meters_branch.items() if place == branch_id]

    def begin(self, now_s: float) -> None:
        """Note that it is in charge from now on, so that a lack of readings is told in time."""
        self._began_s = min(self._began_s, now_s)
        for each in self.constraints:
            self.state.constraints[each.name].leases_at(now_s, each)

    def doubt_clock(self, error_s: float, is_witnessed: bool = True) -> None:
        """Take by how much the owner's clock may be out, either way. With no witness, it proves nothing."""
        self._clock = ClockDoubt(error_s, is_witnessed)

    def inherit(self, now_s: float, last: Handover) -> None:
        """Take over the last owner's record. Call it once, after `follow` and `enrol`."""
        self.state = last.state.saved()
        self._finish_timed_exports(int(now_s // INTERVAL_S))
        names = {each.name for each in self.constraints}
        for name, intervals in self.state.intervals.items():
            if name not in names and max(intervals, default=0) < now_s // INTERVAL_S - KEPT_INTERVALS:
                del self.state.constraints[name]
        self._fit_state()
        self._restart(now_s)

    def _finish_timed_exports(self, now: int) -> None:
        """Measure on, until the next round, each branch's export whose record the last owner left open."""
        recorded, timed = self.state.intervals, self._timed_exports
        for name in self._feeder.tree.summed:
            last = max(recorded.get(constraint_name(EXPORT, name), ()), default=0)
            if name not in timed and last >= now - 1:
                self._timed_exports = self._timed_exports | {name: now + 1 - INTERVALS_PER_HOUR}
        if self._caps and self._timed_exports != timed:
            self._follow_roster(self._feeder, self._feeder)
            self.follow(self._caps)

    def _restart(self, now_s: float) -> None:
        """Go on from the record with leases at their worst: as a new owner, or if the clock went back."""
        for own in self.state.constraints.values():
            own.leases, own.log.read_s = None, now_s
            own.regulator.catch_up(now_s, own.log.means.intervals)
        self.begin(now_s)

    # Readings.

    def read(self, now_s: float, meter_id: str, measured_s: float, kw: float) -> None:
        """Take a meter's reading, import positive. It is dropped unless the feeder `is_metered`."""
        meters = self.state.meters
        if self.is_metered and meter_id in meters.enrolled:
            self._note_time(now_s)
            period_s = meters.silence_s(now_s, meter_id)
            meters.read(now_s, meter_id, measured_s, kw, self._head.nominal_kw)
            if reading := meters.reading:
                if is_under(*reading.span, self._head.nominal_kw):  # The later meter may be the sound one.
                    period_s += min(max(reading.newest_s - measured_s, 0.0), LATE_S)
                self._log_reading(now_s, "", reading.newest_s, period_s)
                self._check_meters(now_s)

    def ask_for_mean(self, now_s: float, meter_id: str) -> float:
        """Over how many last seconds a meter that has just been `read` is to give its mean; mostly 0."""
        is_usable = self.state.meters.faults(now_s).get(meter_id, "silent") in (None, "lower")
        return self.state.meters.backfill.ask(now_s, meter_id) if self.is_metered and is_usable else 0.0

    def read_mean(self, now_s: float, meter_id: str, covered_s: float, kw: float) -> None:
        """Take a meter's answer, and make up for any excess in it, in either direction."""
        backfill, (least_kw, most_kw) = self.state.meters.backfill, self._head.possible
        kw = min(max(kw / self.state.meters.gain_check.sure_gain, least_kw), most_kw)
        lacking_s = backfill.answer(meter_id, min(covered_s, now_s % INTERVAL_S), kw)
        for constraint, own in self._measured_at(""):
            cap_kw = own.log.caps.so_far_kw(now_s, constraint)
            own.regulator.catch_up(now_s, backfilled := backfill.intervals(cap_kw, constraint.side))
            own.log.backfill(backfilled)
            own.gaps = own.gaps._replace(unmeasured_s=min(own.gaps.unmeasured_s, lacking_s))

    def read_sum(self, now_s: float, reading: SumReading) -> None:
        """Take a live sum. It is dropped unless it is over the present `ranges`."""
        if not self._ranges or reading.quantity != self.quantity or len(reading.age) != len(self.site_ids):
            return
        if len(reading.sections_kw) != self._ranges[Quantity.DRAW].sections.max(initial=-1) + 1:
            return
        self._note_time(now_s)
        if self.is_metered:
            self.state.sums[""].reading = reading
            self.state.meters.note_charging(reading)
            self._check_meters(now_s)
            return
        self.state.meters.backfill.metered_since_s = None
        self._beyond.note(now_s, self.site_ids, reading)
        for each in self._imports:
            if not (each.parent and reading.absent[each.members].all()):
                below = self._feeder.tree.sections_below(each.branch_id)
                own = reading.of_sections(below, each.members) if each.parent else reading
                state, response_s = self.state.constraints[each.name], self.responses.allowed_s
                (ledger, _), means = state.leases_at(now_s, each), state.log.means.intervals
                self.state.sums[each.branch_id].read(now_s, own, each, ledger, response_s, means)
                self._log_reading(now_s, each.branch_id, reading.taken_s)

    def read_excess(self, now_s: float, answer: Answer, meter_id: str = "") -> None:
        """Take what a meter, by default the head's only one, says of the last sum."""
        meter_id = meter_id or min(self.state.meters.enrolled, default="")
        if not (summed := self.state.sums.get(branch_id := self.meters_branch.get(meter_id, ""))):
            return
        summed.checking.read(now_s, meter_id, answer)
        for each, own in () if answer.is_about_a_sum else self._measured_at(branch_id):
            if not self._flow(now_s, each):
                told = summed.checking.checked(now_s, Flow(0.0, each.possible), each.cap_kw(now_s), each.side)
                own.log.note_with_no_sum(now_s, each, told, self._clock)

    def _note_time(self, now_s: float) -> None:
        if now_s < self._known_s:
            self._restart(now_s)
        self._known_s = now_s

    def _log_reading(self, now_s: float, branch_id: str, taken_s: float, period_s: float = 0.0) -> None:
        self._has_new_reading = True
        source: Source = "meters" if self.is_metered else "farms"
        for constraint, own in self._measured_at(branch_id):
            if own.gaps == Gaps():
                own.first_read_s = float(now_s)
            own.gaps = own.gaps.with_reading(float(now_s))
            if flow := self._flow(now_s, constraint):
                flow = flow._replace(period_s=period_s)
                own.log.note(now_s, constraint, flow, self._clock, now_s - taken_s, source)

    def _check_meters(self, now_s: float) -> None:
        """Compare the meters with the sum of charging, and make up for what they are found to have missed."""
        meters, head = self.state.meters, self._head
        if not meters.can_compare:
            return
        check, figures_kw = meters.gain_check, (head.cap_kw(now_s), head.sums.largest_connection_kw)
        was_kw, was_gain = check.corrected_kw(*figures_kw), check.gain
        meters.compare(now_s, head)
        missed_kw = max(check.corrected_kw(*figures_kw) - was_kw, 0.0)
        self.state.constraints[IMPORT].regulator.make_up(now_s, missed_kw)
        for own in self.state.constraints.values() if check.gain < was_gain == 1 else ():
            own.log.means.doubt_gain(check.gain)  # Nobody knows when that began.

    # What it asks, and decides.

    @property
    def is_metered(self) -> bool:
        """Whether the feeder has enough meters to be steered by them. Branches need the sum of draws."""
        feeder = self._feeder
        return feeder.metered and not feeder.tree.summed and len(self.state.meters.enrolled) >= METERS_NEEDED

    @property
    def quantity(self) -> Quantity:
        """What the feeder's live sum must add up."""
        return Quantity.BATTERY if self.is_metered else Quantity.DRAW

    @property
    def ranges(self) -> Ranges | None:
        """The ranges of that sum, in the order of `site_ids`; None until the roster is known."""
        return self._ranges.get(self.quantity)

    def is_due(self, now_s: float) -> bool:
        """Whether to call `decisions` now: after each sum of draws, or when the meters call for a signal."""
        if not self.is_metered:
            return self._has_new_reading
        return is_signal_due(now_s, self._began_s, self.state.constraints[IMPORT], self.state.meters.reading)

    def decisions(self, now_s: float, connected: Bools | None = None) -> list[tuple[Bools, Decision]]:
        """The next signals, each with the farms that may be sent it. There are none with no new reading.

        `connected` are the farms that can be sent one, and by default all.
        """
        self.begin(now_s)
        has_new_reading, self._has_new_reading = self._has_new_reading, False
        if not (has_new_reading or self.is_urgent):
            return []
        summed, is_metered = self.state.sums[""].fresh(now_s, self.quantity), self.is_metered
        connected = self._may_signal[slot_at(now_s)] & (True if connected is None else connected)
        absent = summed.absent if summed and not is_metered else np.zeros_like(connected)
        charging = summed if is_metered else None
        delays_s = self.responses.allowed_s, self.responses.beyond_allowed_s, self._clock.error_s
        tick = Tick(now_s, connected, absent, is_metered, charging, *delays_s, self.is_urgent)
        signals = decide(tick, self.constraints, self.state)
        self.is_urgent &= not signals
        return signals

    def questions(self, now_s: float, reading: SumReading) -> Iterator[tuple[Question, float]]:
        """For the head and each branch with meters: their question, and its total in this sum."""
        for each in self._imports if reading is self.state.sums[""].reading else ():
            summed, sent = self.state.sums[each.branch_id], self.state.constraints[each.name].sent
            if summed.meter_ids and summed.reading and sent and 0 <= now_s - sent.at_s < TICK_S:
                asked, least_kw = self._question(now_s, each), summed.flows[1].bounds_alone.least
                # A meter that only a false farm would excuse may be low. Export caps steer by this figure.
                least_kw += each.sums.false_kw(summed.reading) if asked.caps_kw[1] is None else 0.0
                asked = summed.checking.about_sum(now_s, asked, sent.seen, least_kw)
                yield asked, summed.reading.total_kw

    def questions_with_no_sum(self, now_s: float) -> list[Question]:
        """For the head and each branch whose sums have stopped: whether its meters read over a cap."""
        asked = []
        for each in self._imports:
            summed = self.state.sums[each.branch_id]
            if summed.meter_ids and summed.silence_s(now_s, self._began_s) >= 2 * TICK_S:
                summed.checking.note_question(now_s)
                asked.append(self._question(now_s, each))
        return asked

    def _question(self, now_s: float, constraint: Constraint) -> Question:
        caps_kw = {each.side: each.cap_kw(now_s) for each, _ in self._measured_at(constraint.branch_id)}
        scale_kw, both_kw = float(constraint.nominal_kw), (caps_kw[1], caps_kw.get(-1))
        return Question(IMPOSSIBLE * scale_kw, scale_kw, None, constraint.branch_id, both_kw)

    # What it reports.

    @property
    def intervals(self) -> Intervals:
        """The import in each recent interval."""
        return self.state.constraints[IMPORT].log.means.intervals

    def caps_in_force(self, interval: int) -> list[str]:
        """The names of its branches' caps and of its caps on export in an interval, measured or not."""
        names = [EXPORT] * (self._feeder.export_cap_kw is not None)
        names += [constraint_name("branch", each.branch_id) for each in self._feeder.branches]
        for limit in self._caps.outlook.site_limits or () if self._caps else ():
            if limit.branch_id and any(
                start < interval + 1 and interval < end for start, end, _ in limit.spans
            ):
                names.append(constraint_name(EXPORT, limit.branch_id))
        return names

    def handover(self, now_s: float) -> Handover:
        """All that the operator is shown, and that the next owner must go on from."""
        return Handover(self.status(now_s), self.state.saved())

    def measured(self, now: int) -> Measured:
        """What goes into the evidence of the round that began in interval `now`."""
        alarms = self._report(max(self._known_s, now * INTERVAL_S)).meter_alarms("")
        return measured_before(now, self.state.intervals, tuple(alarms))

    def status(self, now_s: float) -> LiveStatus:
        """The flow under each cap, the last signal and the meters' faults, as of `now_s`."""
        beyond = () if self.is_metered else self._beyond.alarms(self._feeder.overruled)
        unheld = self._caps.alarms if self._caps else ()
        notices = self.responses.notices() + self._clock.notices() + only_notices(unheld)
        return self._report(now_s).status(beyond + only_alarms(unheld), notices)

    def _report(self, now_s: float) -> Report:
        response_s = self.responses.allowed_s
        return Report(now_s, self.constraints, self.state, self.is_metered, self._began_s, response_s)

    # Its constraints and their sources.

    @property
    def _feeder(self) -> Feeder:
        return self._caps.feeder if self._caps else _NO_FEEDER

    @property
    def _head(self) -> Constraint:
        return self.constraints[0]

    @property
    def _imports(self) -> list[Constraint]:
        """One for the head and each branch, in the order of their sections."""
        return [each for each in self.constraints if each.side > 0]

    def _measured_at(self, branch_id: str) -> list[tuple[Constraint, ConstraintState]]:
        states = self.state.constraints
        return [(each, states[each.name]) for each in self.constraints if each.branch_id == branch_id]

    def _flow(self, now_s: float, constraint: Constraint) -> Flow | None:
        return self.state.source(constraint, self.is_metered).flow(now_s, constraint)
