"""The owner's side of the live loop: readings of the feeder's draw go in, and decisions come out.

With two meters it steers by the higher. With fewer it steers by the live sum of the farms' own meters, plus a
reserve. It never takes both, since their difference would show the draw of a farm that the sum lacks.

A pure machine, and all in memory: a new owner needs nothing from the last. Times are on the feeder's clock.
"""

import math
from collections.abc import Collection, Iterable
from typing import NamedTuple

import numpy as np

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.grid.arrays import Bools, pack
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR, Branch, Feeder
from lowmere.core.grid.tariff import caps_kw
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.limits.reserve import live_limits
from lowmere.core.live.checking_meters import CheckingMeters, Question, tolerated_kw
from lowmere.core.live.farms_sum import FarmsSum
from lowmere.core.live.interface import CapsInForce, Decision, Measured, RoundNews
from lowmere.core.live.ledger import Ledger, rounding_s
from lowmere.core.live.means import HOLD_S, IntervalMeans, MeasuredInterval, breach_alarm
from lowmere.core.live.meter_monitor import METER_ERROR
from lowmere.core.live.meters import ALARM_AFTER_S, METERS_NEEDED, FeederMeters, MeterReading
from lowmere.core.live.regulator import PERIOD_S, Measurement, Regulator, aim_kw
from lowmere.core.live.response_time import ResponseTimes
from lowmere.core.live.status import LiveStatus
from lowmere.core.secagg.live.values import LATE_TICKS, TICK_S, Quantity, Ranges, SumReading

LEAST_GAP_S = 2.0  # between signals, while the meters read over the cap
PAUSE_S = 2 * 3600.0  # after a lapse, if the allowances don't fit; a cut-off farm then keeps its share (P4)
FULL = 0.95  # of the cap: above this the signal may be what holds batteries back, even from their own surplus
FROZEN_DRAW = 0.98  # of the cap: the most draw for which a meter that seems frozen is believed
ALONE_MARGIN = 0.005  # of the cap: one meter's error is not offset by going by the higher of two
SUM_LIFE_S = 1.2 * TICK_S
NO_SUM_AFTER_S = 120.0  # with no live sum, before the operator is told: a new owner must deal its keepers


class _Sent(NamedTuple):
    """The last decision, and what it rested on."""

    at_s: float
    decision: Decision
    seen: Measurement
    reserves_kw: dict[str, float]
    freed_kw: float  # of the guard, since two meters vouched for the sum


class FeederController:
    """Measures one feeder's draw, keeps its interval means, and decides its signal."""

    def __init__(self) -> None:
        self.responses = ResponseTimes()
        self.site_ids: tuple[str, ...] = ()  # the installed sites, in the order of every array by farm
        self.recipients: Bools = np.zeros(0, bool)  # Only these farms may be sent the last decision.
        self.branch: Branch | None = None  # if it steers only that part of its feeder
        self._feeder: Feeder | None = None
        self._merge_state = b""
        self._cap_kw = self._sold_kw = self._allowance_kw = [0.0] * DAY  # by slot
        self._battery_kw, self._connection_kw = np.zeros(0), 0.0  # by farm; and the largest
        self._ranges: dict[Quantity, Ranges] = {}
        self._meters, self._means, self._regulator = FeederMeters(), IntervalMeans(), Regulator()
        self._sums: FarmsSum | None = None
        self._ledger: Ledger | None = None  # from the first tick with this roster
        self._sum: SumReading | None = None  # the last, of either quantity
        self._checking = CheckingMeters()
        self._sent: _Sent | None = None
        self._has_new_reading = False
        self._began_s = self._over_since_s = math.inf
        self._known_s = -math.inf  # at the last tick

    # What it is told.

    def follow(self, *news: RoundNews) -> None:
        """Take what the round machine has to tell, oldest first."""
        was = self._feeder, self._merge_state
        for each in news:
            if isinstance(each, CapsInForce):
                self._feeder, self._cap_kw = each.feeder, caps_kw(each.outlook).tolist()
            else:
                self._merge_state = each.merge_state
        if news and (feeder := self._feeder) and was != (feeder, self._merge_state):
            bounds, sold_kw, allowance_kw = live_limits(feeder, self._merge_state, self.branch)
            if tuple(bounds.site_ids) != self.site_ids or (bounds.battery_kw != self._battery_kw).any():
                self.site_ids, self._battery_kw = tuple(bounds.site_ids), bounds.battery_kw
                self._ledger = self._sum = None
            self._sums, self._connection_kw = FarmsSum(feeder, bounds), float(bounds.import_kw.max(initial=0))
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

    def inherit(self, now_s: float, intervals: dict[int, MeasuredInterval], meter_ids: Iterable[str]) -> None:
        """Take over what the last owner measured, and which meters it knew. Call it once, at any time."""
        for interval, measured in sorted(intervals.items()):
            self._means.add(interval, measured)
        if so_far := intervals.get(now := int(now_s // INTERVAL_S)):
            over_kw = so_far.mean_kw - so_far.disputed_kw - aim_kw(so_far.cap_kw, 0.0, 0.0)
            self._regulator.inherit(now, max(over_kw, 0.0) * so_far.covered_s)
        self._meters.expect(now_s, meter_ids)

    def read(self, now_s: float, meter_id: str, measured_s: float, kw: float) -> None:
        """Take a meter's reading, import positive. It is dropped unless the feeder `is_metered`."""
        if self._feeder and self.is_metered and meter_id in self._meters.enrolled:
            self._meters.read(now_s, meter_id, measured_s, kw, self._feeder.cap_kw)
            if reading := self._meters.reading:
                self._note_draw(now_s, reading.kw, reading.disputed_kw)

    def read_sum(self, now_s: float, reading: SumReading) -> None:
        """Take a live sum. It is dropped unless it is over the present `ranges`."""
        if not self._sums or reading.quantity != self.quantity or len(reading.age) != len(self.site_ids):
            return
        self._sum = reading
        if not self.is_metered:
            self._note_draw(now_s, *self._sums.draw_kw(reading))
        else:
            check, cap_kw = self._meters.gain_check, self._cap_kw[_slot(now_s)]
            was_kw = check.corrected_kw(cap_kw, self._connection_kw)
            self._meters.compare(now_s, reading, self._battery_kw, cap_kw)
            self._regulator.make_up(now_s, max(check.corrected_kw(cap_kw, self._connection_kw) - was_kw, 0.0))

    def read_excess(self, now_s: float, kw: float, meter_id: str = "", vouches: bool | None = None) -> None:
        """Take the answer of a meter, by default the only one: it reads so much more than the last sum."""
        self._checking.read(now_s, meter_id or min(self._meters.enrolled, default=""), kw, vouches)

    def _note_draw(self, now_s: float, draw_kw: float, disputed_kw: float) -> None:
        cap_kw, self._has_new_reading = self._cap_kw[_slot(now_s)], True
        reserves_kw = self._sent.reserves_kw if self._sent else {}
        unseen_kw = max(sum(reserves_kw.values()) - reserves_kw.get("guard_kw", 0.0), 0.0)
        self._means.note(now_s, draw_kw, cap_kw, disputed_kw, unseen_kw)
        is_over = draw_kw - (0.0 if self.is_metered else disputed_kw) > cap_kw
        self._over_since_s = min(self._over_since_s, now_s) if is_over else math.inf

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
        """Whether it is time for a signal: every PERIOD_S, and sooner while the meters read over the cap.

        It waits a little for a second meter's reading of the same moment. A cut is followed early only once
        the reading can show it, or if the draw has risen further.
        """
        reading, sent = self._meters.reading, self._sent
        waited_s = now_s - (sent.at_s if sent else self._began_s - 0.95 * PERIOD_S)
        if not reading or 0 <= waited_s < LEAST_GAP_S:
            return False
        is_whole = reading.meters >= METERS_NEEDED and reading.newest_s - reading.oldest_s < LEAST_GAP_S
        if not 0 <= waited_s < 0.95 * PERIOD_S + (0.0 if is_whole else LEAST_GAP_S):
            return True
        if not sent:
            return False
        is_news = not sent.decision.cut or reading.kw > sent.seen.draw_kw + 2 * sent.seen.noise_kw
        is_shown = reading.oldest_s >= sent.at_s + sent.decision.response_s
        return self._over_since_s <= now_s and (is_shown or (is_news and sent.decision.discharge <= 0))

    def tick(self, now_s: float, connected: Bools | None = None) -> Decision | None:
        """The next signal, for `recipients`; None with no new reading, which lets grants lapse in the end.

        `connected` are the farms that can be sent it, and by default all.
        """
        if now_s < self._known_s:  # The clock was set back, so nothing that is dated still holds.
            self._ledger, self._regulator, self._began_s = None, Regulator(), now_s
        self.begin(now_s)
        ledger, self._known_s = self._ledger, now_s
        has_new_reading, self._has_new_reading = self._has_new_reading, False
        if not (ledger and has_new_reading):
            return None
        response_s = self.responses.allowed_s
        reached = self._battery_kw > 0 if connected is None else connected & (self._battery_kw > 0)
        # A cap that is about to fall is met in time.
        cap_kw = min(self._cap_kw[_slot(now_s)], self._cap_kw[_slot(now_s + response_s + PERIOD_S)])
        slot, summed, freed_kw = _slot(now_s), self._fresh_sum(now_s), 0.0
        if self.is_metered and (reading := self._meters.look(now_s)):
            self.recipients, reserves_kw = reached, dict[str, float]()
            reading = reading._replace(oldest_s=reading.oldest_s - self._meters.lag.hidden_s)
            unseen_kw = ledger.unseen_kw(reading.oldest_s, response_s + rounding_s(now_s, reading.oldest_s))
            seen, decision = self._by_meters(now_s, reading, summed, cap_kw, unseen_kw)
        elif not self.is_metered and self._sums and summed:
            self.recipients = reached & ~summed.absent
            excess_kw = self._checking.over_sum_kw(now_s)
            counted_s = response_s + rounding_s(now_s, summed.taken_s)
            seen, reserves_kw = self._sums.measure(summed, slot, ledger, counted_s, excess_kw)
            figures_kw = reserves_kw["guard_kw"], tolerated_kw(self._cap_kw[slot], seen.noise_kw)
            if freed_kw := self._checking.freed_kw(now_s, *figures_kw, response_s):
                reserves_kw["guard_kw"] -= freed_kw
                seen = seen._replace(reserve_kw=seen.reserve_kw - freed_kw)
            parts = self._regulator.decide(now_s, seen, cap_kw, self._sold_kw[slot], response_s)
            age_s, pause_s = now_s - seen.taken_s + LATE_TICKS * TICK_S, self._pause_s(seen, slot, cap_kw)
            decision = Decision(*parts, age_s, response_s, pause_s, True)
        else:
            return None
        ledger.note(now_s, decision.increment, self.recipients)
        self._sent = _Sent(now_s, decision, seen, reserves_kw, freed_kw)
        return decision

    def _by_meters(
        self,
        now_s: float,
        reading: MeterReading,
        batteries: SumReading | None,
        cap_kw: float,
        unseen_kw: float,
    ) -> tuple[Measurement, Decision]:
        check, slot, response_s = self._meters.gain_check, _slot(now_s), self.responses.allowed_s
        # A meter that seems frozen may be the sound one, on a steady draw. Small steps soon show that.
        sure_kw = max(reading.kw, min(reading.frozen_kw, FROZEN_DRAW * cap_kw))
        is_alone = reading.meters < METERS_NEEDED or reading.disputed_kw > 0
        sure_kw += is_alone * ALONE_MARGIN * cap_kw
        draw_kw = check.corrected_kw(sure_kw, self._connection_kw)
        battery_kw = float(self._battery_kw @ self.recipients)
        figures = draw_kw, draw_kw - sure_kw, 0.0, METER_ERROR * cap_kw, unseen_kw, battery_kw
        seen = Measurement(reading.oldest_s, *figures)
        # A first cut is twice the excess, in case farms use only half of the room. The sum may show less.
        sold_kw = min(self._sold_kw[slot], 2 * batteries.total_kw if batteries else math.inf)
        cut, increment, discharge = self._regulator.decide(now_s, seen, cap_kw, sold_kw, response_s)
        if check.wants_a_cut(now_s, response_s + self._meters.lag.hidden_s):
            cut, increment = 1.0, 0.0
        pause_s = self._pause_s(seen, slot, cap_kw)
        releases_awards = reading.meters >= METERS_NEEDED and not check.withholds_awards
        age_s = now_s - reading.oldest_s
        return seen, Decision(cut, increment, discharge, age_s, response_s, pause_s, releases_awards)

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
    def intervals(self) -> dict[int, MeasuredInterval]:
        """The draw in each recent interval."""
        return self._means.intervals

    def measured(self, now: int) -> Measured:
        """What goes into the evidence of the round that began in interval `now`."""
        hour = self._means.last_hour(now)
        breaches = tuple(
            breach_alarm(interval * INTERVAL_S, *each[1:4])
            for interval, each in hour.items()
            if each.is_breach(self.is_metered)
        )
        means = [hour.get(each) for each in range(now - INTERVALS_PER_HOUR, now)]
        draw_kw, cap_kw = np.transpose([each[1:3] if each else (np.nan, np.nan) for each in means])
        alarms = self._alarms(max(self._known_s, now * INTERVAL_S))
        return Measured(pack(draw_kw), pack(cap_kw), breaches + alarms)

    def status(self, now_s: float) -> LiveStatus:
        """The feeder's draw, its last signal and its meters' faults, as of `now_s`."""
        draw_kw = measured_s = None
        if self.is_metered and (reading := self._meters.look(now_s)):
            draw_kw, measured_s = reading.kw, reading.newest_s
        elif not self.is_metered and self._sums and (summed := self._fresh_sum(now_s)):
            draw_kw, measured_s = self._sums.draw_kw(summed)[0], summed.taken_s
        sent = self._sent if self._sent and 0 <= now_s - self._sent.at_s <= HOLD_S else None
        why = "no meter has a usable reading" if self.is_metered else "the farms' live sum gives no reading"
        so_far = self.intervals.get(int(now_s // INTERVAL_S))
        return LiveStatus(
            draw_kw=draw_kw,
            measured_s=measured_s,
            mean_kw=so_far.mean_kw if so_far else draw_kw,
            cap_kw=self._cap_kw[_slot(now_s)],
            why_no_signal="" if sent else why,
            meters=self._meters.faults(now_s) if self.is_metered else {},
            alarms=self._alarms(now_s),
            is_doubted=self._meters.gain_check.gain < 1,
            over_cap_s=0.0 if draw_kw is None else max(now_s - self._over_since_s, 0.0),
            response_s=self.responses.allowed_s,
            notices=self.responses.notices() + self._notices(now_s),
            source="meters" if self.is_metered else "farms",
            cut=sent.decision.cut if sent else None,
            increment_kw=sent.decision.increment * sent.seen.battery_kw if sent else 0.0,
            discharge_kw=max(sent.decision.discharge, 0.0) * sent.seen.battery_kw if sent else 0.0,
            discharge=max(sent.decision.discharge, 0.0) if sent else 0.0,
            releases_awards=bool(sent and sent.decision.releases_awards),
            sold_kw=self._sold_kw[_slot(now_s)],
            allowance_kw=self._allowance_kw[_slot(now_s)],
            reserves_kw=sent.reserves_kw if sent else {},
            absent_farms=int(np.count_nonzero(self._sum.absent)) if self._sum and not self.is_metered else 0,
        )

    def question(self, now_s: float) -> Question | None:
        """What to ask the meters that check its sum; None if there are none, or no signal was just sent."""
        sent, own = self._sent, self.branch or self._feeder
        if not (self._is_checked and own and own.cap_kw and sent and 0 <= now_s - sent.at_s < TICK_S):
            return None
        reserve_kw = sum(sent.reserves_kw.values()) - sent.reserves_kw.get("meter_excess_kw", 0.0)
        counted_kw, unguarded_kw = float(sent.seen.draw_kw + reserve_kw), None
        if len(self._meters.enrolled) >= METERS_NEEDED and not self._checking.is_doubted(now_s):
            slack_kw = tolerated_kw(self._cap_kw[_slot(now_s)], sent.seen.noise_kw)
            unguarded_kw = float(counted_kw - sent.reserves_kw.get("guard_kw", 0.0) + slack_kw)
        return Question(counted_kw + float(sent.freed_kw), float(own.cap_kw), unguarded_kw)

    @property
    def _is_checked(self) -> bool:
        return bool(self._meters.enrolled and (self.branch or (self._feeder and self._feeder.metered)))

    def _alarms(self, now_s: float) -> tuple[Alarm, ...]:
        if self.is_metered:
            return self._meters.alarms(now_s, self._began_s)
        if not (self._feeder and self._is_checked):
            return ()
        text = "the feeder has one meter of the two needed, so the farms' live sum steers it"
        found = [] if self._feeder.branches else [Alarm(AlarmKind.SECOND_METER_MISSING, text)]
        summed_s = self._sum.taken_s if self._sum else -math.inf  # With no sums, a silence shows nothing.
        found += [
            Alarm(AlarmKind.METER_FAULT, f"meter {meter_id} has no reading")
            for meter_id in sorted(self._meters.enrolled)
            if summed_s - max(self._checking.answered_s(meter_id), self._began_s) >= NO_SUM_AFTER_S
        ]
        return tuple(found) if now_s - self._began_s >= ALARM_AFTER_S else ()

    def _notices(self, now_s: float) -> tuple[Alarm, ...]:
        summed_s = self._sum.taken_s if self._sum else self._began_s
        if self.is_metered or not self.site_ids or now_s - summed_s < NO_SUM_AFTER_S:
            return ()
        text = "the live sum gives no reading, so farms keep to their fallback allowances"
        return (Alarm(AlarmKind.NO_LIVE_SUM, text),)


def _slot(now_s: float) -> int:
    return int(now_s // INTERVAL_S) % DAY
