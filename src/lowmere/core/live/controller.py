"""The owner's side of the live loop: readings of the feeder's draw go in, and decisions come out.

With two meters it steers by the higher. With fewer it steers by the live sum of the farms' own meters, plus a
reserve. It never takes both, since their difference would show the draw of a farm that the sum lacks.

A pure machine. A new owner goes on from the last one's `Handover`. Times are on the feeder's clock.
"""

import math
from collections.abc import Collection

import numpy as np
from msgspec.structs import replace

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.grid.arrays import Bools
from lowmere.core.grid.bounded import Bounded
from lowmere.core.grid.site import DAY, Branch, Feeder
from lowmere.core.grid.tariff import caps_kw
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.limits.reserve import live_limits
from lowmere.core.live.beyond_listings import FarmsBeyond
from lowmere.core.live.checking_meters import Answer, CheckingMeters, Question, tolerated_kw
from lowmere.core.live.constraint import ConstraintLog, measured_before, possible_draw, slot_at, with_gap
from lowmere.core.live.farms_sum import FarmsSum
from lowmere.core.live.interface import CapsInForce, Decision, Measured, RoundChecked, RoundNews
from lowmere.core.live.ledger import Ledger, rounding_s
from lowmere.core.live.means import Flow, Intervals
from lowmere.core.live.meter_monitor import IMPOSSIBLE
from lowmere.core.live.meters import ALARM_AFTER_S, METERS_NEEDED, FeederMeters, MeterFindings, MeterReading
from lowmere.core.live.recall import Recall
from lowmere.core.live.record import Handover
from lowmere.core.live.regulator import PERIOD_S, Measurement, Regulator, make_up_s
from lowmere.core.live.response_time import ResponseTimes
from lowmere.core.live.sent import Sent, is_signal_due
from lowmere.core.live.status import IMPORT, LiveStatus, Source
from lowmere.core.secagg.live.values import LATE_TICKS, TICK_S, Quantity, Ranges, SumReading

PAUSE_S = 2 * 3600.0  # after a lapse, if the allowances don't fit; a cut-off farm then keeps its share (P4)
FULL = 0.95  # of the cap: above this the signal may be what holds batteries back, even from their own surplus
BINDS_UNDER = 0.03  # of its cap: a constraint with less headroom to share out is holding farms back
SIGNAL_SHOWN_S = 2 * PERIOD_S
SUM_LIFE_S = 1.2 * TICK_S
NO_SUM_AFTER_S = 120.0  # with no live sum, before the operator is told: a new owner must deal its keepers


class FeederController:
    """Measures one feeder's draw, keeps its interval means, and decides its signal."""

    def __init__(self, branch: Branch | None = None) -> None:
        self.responses = ResponseTimes()
        self.site_ids: tuple[str, ...] = ()  # the installed sites, in the order of every array by farm
        self.recipients: Bools = np.zeros(0, bool)  # Only these farms may be sent the last decision.
        self.branch = branch  # if it steers only that part of its feeder
        self.log = ConstraintLog("branch", branch.branch_id) if branch else ConstraintLog(IMPORT)
        self._possible = Bounded(0.0, 0.0)  # what the draw can be at all
        self._feeder: Feeder | None = None
        self._merge_state = b""
        self._cap_kw = self._sold_kw = self._allowance_kw = [0.0] * DAY  # by slot
        self._battery_kw, self._connection_kw = np.zeros(0), 0.0  # by farm; and the largest
        self._ranges: dict[Quantity, Ranges] = {}
        self._meters, self._regulator = FeederMeters(), Regulator()
        self._sums: FarmsSum | None = None
        self._ledger: Ledger | None = None  # from the first tick with this roster
        self._sum: SumReading | None = None  # the last, of either quantity
        self._summed_flows: tuple[Flow, Flow] | None = None  # the import and export by the last sum of draws
        self._checking, self._beyond = CheckingMeters(), FarmsBeyond()
        self._recall = Recall()
        self._sent: Sent | None = None
        self._has_new_reading = False
        self._began_s = math.inf
        self._known_s = -math.inf  # at the last tick

    # What it is told.

    def follow(self, *news: RoundNews) -> None:
        """Take what the round machine has to tell, oldest first."""
        was = self._feeder, self._merge_state
        for each in news:
            if isinstance(each, CapsInForce):
                self._feeder, self._cap_kw = each.feeder, caps_kw(each.outlook).tolist()
            elif isinstance(each, RoundChecked):
                self._merge_state = each.merge_state
        if news and (feeder := self._feeder) and was != (feeder, self._merge_state):
            bounds, sold_kw, allowance_kw = live_limits(feeder, self._merge_state, self.branch)
            if tuple(bounds.site_ids) != self.site_ids or (bounds.battery_kw != self._battery_kw).any():
                self.site_ids, self._battery_kw = tuple(bounds.site_ids), bounds.battery_kw
                self._ledger = self._sum = None
            part = feeder.on_branch(self.branch) if self.branch else feeder
            self._possible = possible_draw(part)
            self._sums, self._connection_kw = FarmsSum(part, bounds), float(bounds.import_kw.max(initial=0))
            self._sold_kw, self._allowance_kw = sold_kw.tolist(), allowance_kw.tolist()
            self._ranges = {
                Quantity.DRAW: Ranges.of_draws(bounds.floor_kw, bounds.import_kw),
                Quantity.BATTERY: Ranges.of_batteries(bounds.battery_kw),
            }
            self.responses.begin(feeder)

    def begin(self, now_s: float) -> None:
        """Note that it is in charge from now on, so that a lack of readings is told in time."""
        self._began_s = min(self._began_s, now_s)
        self._ledger = self._ledger or Ledger(now_s, self._battery_kw)

    def enrol(self, meter_ids: Collection[str]) -> None:
        """Take the feeder's enrolled meters, without the revoked."""
        self._meters.enrol(meter_ids)
        self._checking.keep_only(meter_ids)

    def doubt_clock(self, error_s: float, is_witnessed: bool = True) -> None:
        """Take by how much the owner's clock may be out, either way. With no witness, it proves nothing."""
        for log in self._logs:
            log.clock_error_s, log.means.is_witnessed = error_s, is_witnessed

    def inherit(self, now_s: float, last: Handover) -> None:
        """Take over what the last owner measured and found. Call it once, after `follow` and `enrol`."""
        self.log.inherit(now_s, last)
        self._regulator.inherit(now_s, last.intervals.get(self.log.name, {}))
        found = last.findings.get(self.log.name, MeterFindings())
        self._regulator.inherit_owed(now_s, found.owed)
        self._meters.inherit(now_s, last.status.meters, found)
        self._checking.inherit(now_s, found, self._meters.enrolled)
        self._recall.metered_since_s, self._recall.gaps = found.metered_since_s, found.gaps

    def read(self, now_s: float, meter_id: str, measured_s: float, kw: float) -> None:
        """Take a meter's reading, import positive. It is dropped unless the feeder `is_metered`."""
        if self._feeder and self.is_metered and meter_id in self._meters.enrolled:
            period_s = self._meters.silence_s(now_s, meter_id)
            self._meters.read(now_s, meter_id, measured_s, kw, self._feeder.cap_kw)
            if reading := self._meters.reading:
                self._recall.note_reading(now_s)
                flows = self._meters.flows(reading, self._possible)
                self._note(now_s, *(each._replace(period_s=period_s) for each in flows))
                self._check_meters(now_s)

    def ask_for_mean(self, now_s: float, meter_id: str) -> float:
        """Over how many last seconds a meter that has just been `read` is to give its mean; mostly 0."""
        is_sound = self.is_metered and self._meters.faults(now_s).get(meter_id, "silent") in (None, "lower")
        return self._recall.ask(now_s, meter_id) if is_sound else 0.0

    def read_mean(self, now_s: float, meter_id: str, covered_s: float, kw: float) -> None:
        """Take a meter's answer, and make up for any excess in it."""
        kw = min(max(kw / self._meters.gain_check.sure_gain, self._possible.least), self._possible.most)
        self._recall.answer(meter_id, min(covered_s, now_s % INTERVAL_S), kw)
        so_far = self.intervals.get(int(now_s // INTERVAL_S))
        cap_kw = so_far.cap_kw if so_far else self._cap_kw[slot_at(now_s)]
        self._regulator.inherit(now_s, recalled := self._recall.intervals(cap_kw, 1))
        self.log.recall(recalled)

    def read_sum(self, now_s: float, reading: SumReading) -> None:
        """Take a live sum. It is dropped unless it is over the present `ranges`."""
        if not self._sums or reading.quantity != self.quantity or len(reading.age) != len(self.site_ids):
            return
        self._sum = reading
        if not self.is_metered:
            self._recall.note_sum(now_s)
            self._checking.note_question(reading.taken_s)
            seen, reserves_kw, _ = self._measure(now_s, self._sums, reading)
            self._summed_flows = self._sums.flows(reading, seen, reserves_kw, self._cap_kw[slot_at(now_s)])
            self._note(now_s, *self._summed_flows)
            if not self.branch:
                self._beyond.note(now_s, self.site_ids, reading)
        else:
            self._meters.note_charging(reading)
            self._check_meters(now_s)

    def _check_meters(self, now_s: float) -> None:
        """Compare the meters with the sum of charging, and make up for what they are found to have missed."""
        if not self._meters.can_compare:
            return
        check, cap_kw = self._meters.gain_check, self._cap_kw[slot_at(now_s)]
        was_kw, was_gain = check.corrected_kw(cap_kw, self._connection_kw), check.gain
        self._meters.compare(now_s, self._battery_kw, cap_kw)
        self._regulator.make_up(now_s, max(check.corrected_kw(cap_kw, self._connection_kw) - was_kw, 0.0))
        for log in self._logs if check.gain < was_gain == 1 else ():  # Nobody knows when that began.
            log.means.doubt_gain(check.gain)

    def read_excess(self, now_s: float, answer: Answer, meter_id: str = "") -> None:
        """Take what a meter, by default the only one, says of the last sum."""
        self._checking.read(now_s, meter_id or min(self._meters.enrolled, default=""), answer)
        if not (answer.is_about_a_sum or self._fresh_flows(now_s)):
            for log, cap_kw, side in self._caps_at(now_s):
                possible = self._possible if side > 0 else self._possible.mirrored()
                told = self._checking.checked(now_s, Flow(0.0, possible), cap_kw, side)
                log.note_with_no_sum(now_s, told, cap_kw, possible)

    def _caps_at(self, now_s: float) -> list[tuple[ConstraintLog, float, int]]:
        """The log, the figure and the side of each cap that its own meters measure."""
        return [(self.log, self._cap_kw[slot_at(now_s)], 1)]

    def _note(self, now_s: float, draw: Flow, export: Flow) -> None:
        cap_kw, self._has_new_reading = self._cap_kw[slot_at(now_s)], True
        self.log.note(now_s, self._checking.checked(now_s, draw, cap_kw, 1), cap_kw, self._possible)

    def _measure(
        self, now_s: float, sums: FarmsSum, summed: SumReading
    ) -> tuple[Measurement, dict[str, float], float]:
        """What a sum of draws says, its reserves by name, and what two meters have freed of the guard."""
        slot, response_s = slot_at(now_s), self.responses.allowed_s
        ledger = self._ledger or Ledger(now_s, self._battery_kw)
        counted_s = response_s + rounding_s(now_s, summed.taken_s)
        seen, reserves_kw = sums.measure(summed, slot, ledger, counted_s, self._checking.over_sum_kw(now_s))
        figures_kw = reserves_kw["guard_kw"], tolerated_kw(self._cap_kw[slot], seen.noise_kw)
        if freed_kw := self._checking.freed_kw(now_s, *figures_kw, response_s):
            reserves_kw["guard_kw"] -= freed_kw
            seen = seen._replace(reserve_kw=seen.reserve_kw - freed_kw)
        return seen, reserves_kw, freed_kw

    # What it decides.

    @property
    def is_metered(self) -> bool:
        """Whether the feeder has enough meters to be steered by them. Branches need the sum of draws."""
        feeder = self._feeder
        return (
            bool(feeder and feeder.metered and not feeder.branches)
            and len(self._meters.enrolled) >= METERS_NEEDED
        )

    @property
    def quantity(self) -> Quantity:
        """What the feeder's live sum must add up."""
        return Quantity.BATTERY if self.is_metered else Quantity.DRAW

    @property
    def ranges(self) -> Ranges | None:
        """The ranges of that sum, in the order of `site_ids`; None until the roster is known."""
        return self._ranges.get(self.quantity)

    def is_due(self, now_s: float) -> bool:
        """Whether it is time for a signal by the meters."""
        return is_signal_due(now_s, self._began_s, self._sent, self._meters.reading, self.log.is_over)

    def tick(self, now_s: float, connected: Bools | None = None) -> Decision | None:
        """The next signal, for `recipients`; None with no new reading, which lets grants lapse in the end.

        `connected` are the farms that can be sent it, and by default all.
        """
        if now_s < self._known_s:  # The clock was set back, so nothing that is dated still holds.
            self._ledger, self._regulator, self._began_s = None, Regulator(), now_s
            self._regulator.inherit(now_s, self.intervals)
        self.begin(now_s)
        ledger, self._known_s = self._ledger, now_s
        has_new_reading, self._has_new_reading = self._has_new_reading, False
        if not (ledger and has_new_reading):
            return None
        response_s = self.responses.allowed_s
        reached = self._battery_kw > 0 if connected is None else connected & (self._battery_kw > 0)
        cap_kw = self._cap_to_keep_kw(now_s)
        slot, summed, freed_kw = slot_at(now_s), self._fresh_sum(now_s), 0.0
        if self.is_metered and (reading := self._meters.look(now_s)):
            self.recipients, reserves_kw = reached, dict[str, float]()
            reading = reading._replace(oldest_s=reading.oldest_s - self._meters.lag.allowed_s)
            unseen_kw = ledger.unseen_kw(reading.oldest_s, response_s + rounding_s(now_s, reading.oldest_s))
            seen, decision = self._by_meters(now_s, reading, summed, cap_kw, unseen_kw)
        elif not self.is_metered and self._sums and summed:
            self.recipients = reached & ~summed.absent
            seen, reserves_kw, freed_kw = self._measure(now_s, self._sums, summed)
            seen = self._checking.judged(now_s, seen, self._cap_kw[slot])
            seen = seen._replace(unmeasured_kw_s=self._unmeasured_kw_s(now_s, cap_kw))
            seen = self.log.with_clock_error(seen, cap_kw)
            parts = self._regulator.decide(now_s, seen, cap_kw, self._sold_kw[slot], response_s)
            age_s, pause_s = now_s - seen.taken_s + LATE_TICKS * TICK_S, self._pause_s(seen, slot, cap_kw)
            decision = Decision(*parts, age_s, response_s, pause_s, True)
        else:
            return None
        ledger.note(now_s, decision.increment, self.recipients, self.responses.beyond_allowed_s)
        self._sent = Sent(now_s, decision, seen, reserves_kw, freed_kw)
        return decision

    def _unmeasured_kw_s(self, now_s: float, cap_kw: float) -> float:
        """The most by which this interval's gaps have passed the cap."""
        if not (self._sums and (unmeasured_s := self._recall.unmeasured_s(now_s))):
            return 0.0
        worst = self._sums.worst_draw(slot_at(now_s))
        if self.is_metered:  # Meters read on through a takeover. Both must have lost their past for this.
            worst = worst._replace(surge_kw=worst.lasting_kw)
            if self._recall.have_two_answered:  # Both were down at once: limit L3 in docs/limits.md.
                return 0.0
        return worst.excess_kw_s(unmeasured_s, cap_kw)

    def _cap_to_keep_kw(self, now_s: float) -> float:
        """The lowest cap that may be in force by the time that batteries have answered a signal."""
        error_s, (interval, into_s) = self.log.clock_error_s, divmod(now_s, INTERVAL_S)
        soon_s = now_s + self.responses.allowed_s + PERIOD_S + error_s
        last = self.intervals.get(int(interval) - 1) if into_s < error_s else None
        return min(
            self._cap_kw[slot_at(now_s)], self._cap_kw[slot_at(soon_s)], last.cap_kw if last else math.inf
        )

    def _by_meters(
        self,
        now_s: float,
        reading: MeterReading,
        batteries: SumReading | None,
        cap_kw: float,
        unseen_kw: float,
    ) -> tuple[Measurement, Decision]:
        check, slot, response_s = self._meters.gain_check, slot_at(now_s), self.responses.allowed_s
        battery_kw = float(self._battery_kw @ self.recipients)
        seen = self._meters.measure(reading, cap_kw, self._connection_kw, unseen_kw, battery_kw)
        seen = seen._replace(unmeasured_kw_s=self._unmeasured_kw_s(now_s, cap_kw))
        seen = self.log.with_clock_error(seen, cap_kw)
        # A first cut is twice the excess, in case farms use only half of the room. The sum may show less.
        sold_kw = min(self._sold_kw[slot], 2 * batteries.total_kw if batteries else math.inf)
        cut, increment, discharge = self._regulator.decide(now_s, seen, cap_kw, sold_kw, response_s)
        cut = self._meters.lag.spread(cut)
        probed = check.wants_a_cut(now_s, response_s + self._meters.lag.allowed_s)
        if probed or check.is_probing:
            cut, increment = max(cut, probed), 0.0
        pause_s = self._pause_s(seen, slot, cap_kw)
        releases_awards = reading.meters >= METERS_NEEDED and not check.withholds_awards
        age_s = now_s - reading.oldest_s
        return seen, Decision(cut, increment, discharge, age_s, response_s, pause_s, releases_awards)

    def last_import(self, now_s: float) -> tuple[float, dict[str, float], float]:
        """The draw and the reserves that the last decision rested on, and the cap that they must soon fit."""
        assert self._sent
        return self._sent.seen.draw_kw, self._sent.reserves_kw, self._cap_to_keep_kw(now_s)

    def _pause_s(self, seen: Measurement, slot: int, cap_kw: float) -> float:
        """All farms may lose the signal at once, so they may climb only if the reading has room for all."""
        most_kw = min(cap_kw - self._allowance_kw[slot], FULL * cap_kw)
        return PAUSE_S if seen.draw_kw + seen.reserve_kw > most_kw else 0.0

    def _fresh_sum(self, now_s: float) -> SumReading | None:
        last = self._sum
        is_fresh = last and last.quantity == self.quantity and 0 <= now_s - last.taken_s <= SUM_LIFE_S
        return last if is_fresh else None

    # What it reports.

    @property
    def intervals(self) -> Intervals:
        """The draw in each recent interval."""
        return self.log.means.intervals

    @property
    def _logs(self) -> list[ConstraintLog]:
        return [self.log]

    def findings(self) -> dict[str, MeterFindings]:
        """What has been found against the meters, by the name of the constraint that they measure."""
        found = replace(
            self._meters.findings,
            objected_s=self._checking.objected_s,
            excesses=self._checking.excesses,
            shortfalls=self._checking.shortfalls,
            owed=self._regulator.owed,
            confirmed=self._checking.confirmed,
            metered_since_s=self._recall.metered_since_s,
            gaps=self._recall.gaps,
        )
        return {self.log.name: found}

    def handover(self, now_s: float) -> Handover:
        """All that the operator is shown, and that the next owner must go on from."""
        intervals = {log.name: log.means.intervals for log in self._logs}
        return Handover(self.status(now_s), intervals, self.findings())

    def measured(self, now: int) -> Measured:
        """What goes into the evidence of the round that began in interval `now`."""
        latest_s = max(self._known_s, self._meters.arrived_s, now * INTERVAL_S)
        return measured_before(now, self._logs, self._alarms(latest_s))

    def status(self, now_s: float) -> LiveStatus:
        """The feeder's draw, its last signal and its meters' faults, as of `now_s`."""
        fresh, cap_kw = self._fresh_flows(now_s), self._cap_kw[slot_at(now_s)]
        sent = self._sent if self._sent and 0 <= now_s - self._sent.at_s <= SIGNAL_SHOWN_S else None
        why = "no meter has a usable reading" if self.is_metered else "the farms' live sum gives no reading"
        so_far = self.intervals.get(int(now_s // INTERVAL_S))
        draw = self._checking.checked(now_s, fresh[1], cap_kw, 1) if fresh else None
        reserved_kw = sum(sent.reserves_kw.values()) if sent else 0.0
        is_full = bool(draw and draw.kw + reserved_kw > (1 - BINDS_UNDER) * cap_kw)
        steering = bool(sent and (sent.decision.cut or is_full)), reserved_kw
        own = self.log.status(now_s, draw, cap_kw, self._source(now_s, cap_kw, 1), steering)
        if (unmeasured_s := self._recall.unmeasured_s(now_s)) and self._sums:
            own = with_gap(own, unmeasured_s, self._sums.worst_draw(slot_at(now_s)).surge_kw)
        if excess_kw_s := self._unmeasured_kw_s(now_s, cap_kw):
            held_back_kw = min(excess_kw_s / make_up_s(now_s, self.responses.allowed_s), cap_kw)
            own = replace(own, unmeasured_s=unmeasured_s, held_back_kw=float(held_back_kw))
        beyond = self._beyond.alarms(self._feeder.overruled) if self._feeder and not self.is_metered else ()
        return LiveStatus(
            draw_kw=own.kw,
            measured_s=fresh[0] if fresh else None,
            mean_kw=so_far.mean_kw if so_far else own.kw,
            cap_kw=cap_kw,
            why_no_signal="" if sent else why,
            meters=self._meters.faults(now_s) if self.is_metered else {},
            alarms=self._alarms(now_s) + beyond,
            is_doubted=self._meters.gain_check.gain < 1,
            over_cap_s=own.over_cap_s,
            response_s=self.responses.allowed_s,
            notices=self.responses.notices() + self._notices(now_s) + self.log.notices(),
            source="meters" if self.is_metered else "farms",
            cut=sent.decision.cut if sent else None,
            increment_kw=sent.decision.increment * sent.seen.battery_kw if sent else 0.0,
            discharge_kw=max(sent.decision.discharge, 0.0) * sent.seen.battery_kw if sent else 0.0,
            discharge=max(sent.decision.discharge, 0.0) if sent else 0.0,
            releases_awards=bool(sent and sent.decision.releases_awards),
            sold_kw=self._sold_kw[slot_at(now_s)],
            allowance_kw=self._allowance_kw[slot_at(now_s)],
            reserves_kw=sent.reserves_kw if sent else {},
            absent_farms=int(np.count_nonzero(self._sum.absent)) if self._sum and not self.is_metered else 0,
            constraints=(own,),
        )

    def _fresh_flows(self, now_s: float) -> tuple[float, Flow, Flow] | None:
        """When the latest reading was taken, and its import and export; None if it is too old."""
        if self.is_metered and (reading := self._meters.look(now_s)):
            return reading.newest_s, *self._meters.flows(reading, self._possible)
        if not self.is_metered and self._summed_flows and (summed := self._fresh_sum(now_s)):
            return summed.taken_s, *self._summed_flows
        return None

    def _source(self, now_s: float, cap_kw: float, side: int) -> Source:
        return "meters" if self.is_metered or self._checking.over_cap(now_s, cap_kw, side) else "farms"

    def question(self, now_s: float) -> Question | None:
        """What to ask the meters that check its sum; None if there are none, or no signal was just sent."""
        if not (
            (sent := self._sent) and 0 <= now_s - sent.at_s < TICK_S and (asked := self._question(now_s))
        ):
            return None
        return self._checking.about_sum(now_s, asked, sent, len(self._meters.enrolled))

    def question_with_no_sum(self, now_s: float) -> Question | None:
        """Asks those meters only whether they read over a cap; None unless its sums have stopped."""
        if self.is_metered or self._unsummed_s(now_s) < 2 * TICK_S or not (asked := self._question(now_s)):
            return None
        self._checking.note_question(now_s)
        return asked

    def _question(self, now_s: float) -> Question | None:
        if not (self._is_checked and (own := self.branch or self._feeder) and own.cap_kw):
            return None
        branch_id, export_kw = (own.branch_id, None) if isinstance(own, Branch) else ("", own.export_cap_kw)
        caps = self._cap_kw[slot_at(now_s)], export_kw
        return Question(float(IMPOSSIBLE * own.cap_kw), float(own.cap_kw), None, branch_id, caps)

    def _unsummed_s(self, now_s: float) -> float:
        return now_s - (self._sum.taken_s if self._sum else self._began_s)

    @property
    def _is_checked(self) -> bool:
        return bool(self._meters.enrolled and (self.branch or (self._feeder and self._feeder.metered)))

    def _alarms(self, now_s: float) -> tuple[Alarm, ...]:
        if self.is_metered:
            return self._meters.alarms(now_s, self._began_s)
        if not (self._feeder and self._is_checked and now_s - self._began_s >= ALARM_AFTER_S):
            return ()
        text = "the feeder has one meter of the two needed, so the farms' live sum steers it"
        found = [] if self._feeder.branches else [Alarm(AlarmKind.SECOND_METER_MISSING, text)]
        return *found, *self._checking.alarms(self._meters.enrolled)

    def _notices(self, now_s: float) -> tuple[Alarm, ...]:
        if self.is_metered or not self.site_ids or self._unsummed_s(now_s) < NO_SUM_AFTER_S:
            return ()
        text = "the live sum gives no reading, so farms keep to their fallback allowances"
        return (Alarm(AlarmKind.NO_LIVE_SUM, text),)
