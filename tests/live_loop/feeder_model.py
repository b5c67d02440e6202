"""A feeder for the live loop's scenarios: the real controller, control step and live sum, a second at a time.

Only the plant is modelled. Farms sample every 3 s and when a signal comes, commands run out as a driver's do,
and meters report every 5 s. A scenario changes the public attributes between calls of `run`.
"""

import math
from collections import defaultdict, deque

import numba
import numpy as np
from msgspec.structs import replace

from lowmere.core.control.grant import NO_SIGNAL, HeardSignal, long_lapsed
from lowmere.core.control.meter_validator import SiteRatings
from lowmere.core.control.planner import BatteryParams, Targets
from lowmere.core.control.step import Bounds, StepInputs, turn
from lowmere.core.control.tracking import new_states
from lowmere.core.grid.arrays import pack
from lowmere.core.grid.samples import FeederSample
from lowmere.core.grid.site import DAY, Battery, Feeder, Site
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.limits.scales import DAY_PARTS
from lowmere.core.limits.state import CheckState, dump_state
from lowmere.core.limits.worst_days import NewSum, WorstDays, after_sum
from lowmere.core.live.backfill import PastReadings
from lowmere.core.live.checking_meters import Answer
from lowmere.core.live.feeder_loop import FeederLoop
from lowmere.core.live.interface import CapsInForce, RoundChecked
from lowmere.core.live.record import Handover
from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.signal import COMMAND_LIFE_S
from lowmere.core.secagg.live.values import PlainSum, Quantity
from lowmere.farm.control_loop import COMMAND_TIMEOUT_S
from tests.seeding import drawn

CAP_KW, FIRST, BOTH = 1000.0, 20_000 * DAY, ("main", "second")
CARRYING = -1.0  # as a `want`: the battery covers its farm's load
_KWH, _QUEUE = 1e6, 64  # Batteries never fill, and answer within this many seconds.


def sound(kw):
    return kw


class FeederModel:
    """By default load is 65% of the cap, fallback allowances add 20%, and awards would take it to 115%."""

    overruled = ()
    timeout_s, is_timeout_listed = 0.0, True  # Over 0, every battery runs for that long after any command.
    worst_day_kw = None  # of all farms together, if an hourly sum has shown it
    latest_kw = None  # the same for the last day alone, in a sum of this moment

    def __init__(
        self,
        load_kw=650.0,
        allowance_kw=200.0,
        award_kw=500.0,
        meters=BOTH,
        enrolled=None,
        farms=20,
        delay_s=1,
        response_s=5.0,
        noise=0.003,
        seed=0,
    ):
        """Figures in kW are the whole feeder's. `meters` report, and by default are those `enrolled`."""
        self.rng, self.now_s, self.cap_kw = np.random.default_rng(drawn(seed)), FIRST * 900.0, CAP_KW
        self.load_kw, self.other_kw = np.full(farms, load_kw / farms), 0.0  # the second is no member's
        self.battery_kw = np.full(farms, 1.1 * CAP_KW / farms)
        self.import_kw = np.full(farms, 2.5 * CAP_KW / farms)
        self.allowance_kw, self.award_kw = np.full((2, farms), [[allowance_kw], [award_kw]]) / farms
        self.want = np.ones(farms)  # the part of its award that each farm's plan asks for
        self.delay_s = np.full(farms, delay_s)
        # Its battery does nothing; it hears nothing; its line is down; its computer is.
        self.is_stalled, self.is_deaf, self.is_cut_off, self.is_off = np.zeros((4, farms), bool)
        self.is_mute = np.zeros(farms, bool)  # It hears, but sends no report.
        self.hides = np.zeros(farms, bool)  # It reports the least that it can.
        self.added_kw = np.zeros(farms)  # to what it reports
        self.meters, self.enrolled = dict.fromkeys(meters, sound), meters if enrolled is None else enrolled
        self.noise, self.meter_late_s, self.late_reports = noise, 0, 0.0
        self.sum_noise, self.sum_noises_kw = 0.005, []  # of the cap; and in each sum, unless it lacked a farm
        self.meter_period_s, self.meter_gain = 5, 1.0
        self.usual_rise = 1.0  # a farm's declared peak, over the load that it had at first
        self.has_owner, self.response_s, self.losses = True, response_s, 0.0
        self.draws_kw, self.charged_kw, self.caps_kw, self.told = [], [], [], set()
        self.power_kw, self.decision, self.decided_s = np.zeros(farms), None, -math.inf
        self._usual_kw, self._states = self.load_kw.copy(), new_states(farms)
        self._heard = np.tile(np.array(NO_SIGNAL, float), (farms, 1))
        self._commands = np.zeros(
            (farms, _QUEUE, 2)
        )  # by second: the last command's kW, and its seconds left
        self._sampled = np.zeros((farms, 2))  # the draw and the battery's kW in each farm's last sample
        self._readings, self._signals, self.link_delay_s = deque(), deque(), 0
        self.live, self._past = None, defaultdict(PastReadings)
        self.change_owner()

    def change_owner(self, inherits=True):
        last, self.live, self._sum = self.live, FeederLoop(), None
        self.live.enrol(self.enrolled)
        self.set_cap(self.cap_kw)
        self.decide()
        self.live.begin(self.now_s)
        if last and inherits:
            self.live.inherit(self.now_s, decode(encode(last.handover(self.now_s)), Handover))
        return self

    def set_cap(self, cap_kw):
        """One figure, or one for each slot."""
        self.cap_kw = cap_kw * np.ones(DAY)
        sites = tuple(
            Site(f"farm-{n:03}", CAP_KW / len(self.want), Battery(4 * kw, kw, 1.0, 0.0), import_kw, 0.0)
            for n, (kw, import_kw) in enumerate(zip(self.battery_kw, self.import_kw, strict=True))
        )
        if self.timeout_s and self.is_timeout_listed:
            sites = tuple(replace(site, timeout_s=self.timeout_s) for site in sites)
        feeder = Feeder("f", CAP_KW, sites, bool(self.enrolled), self.response_s, losses=self.losses)
        self.feeder = feeder = replace(feeder, overruled=self.overruled)
        self.live.follow(CapsInForce(feeder, RoundInputs(FIRST, FIRST, b"", b"", CAP_KW, pack(self.cap_kw))))

    def decide(self, award_kw=None, sold_kw=None):
        """A round's outcome."""
        if award_kw is not None:
            self.award_kw[:] = award_kw / len(self.award_kw)
        usual_kw = dict(zip(self.live.site_ids, (self.usual_rise * self._usual_kw).tolist(), strict=True))
        state = CheckState(
            peaks={site_id: pack(np.full(DAY_PARTS, kw)) for site_id, kw in usual_kw.items()},
            highest_kw=usual_kw,
            daily_fallbacks={0: pack(np.full(DAY, (self.allowance_kw / (4 * self.battery_kw)).max()))},
            sold_kw=pack(np.full(DAY, self.award_kw.sum() if sold_kw is None else sold_kw)),
        )
        if self.worst_day_kw is not None:
            days_kw, farms = np.full((7, 16), self.worst_day_kw), np.ones(len(usual_kw), bool)
            days_kw[-1], now = self.latest_kw or self.worst_day_kw, int(self.now_s // 900)
            summed = NewSum(
                now, self.live.site_ids, farms, days_kw, days_kw, 0.0, self._usual_kw, self.import_kw
            )
            state = replace(state, worst_days={"": after_sum(WorstDays(), summed)})
        self.live.follow(RoundChecked(dump_state(state)))

    def boot(self, farms):
        """These farms' computers start, remembering nothing."""
        self.is_off[farms], self._heard[farms] = False, NO_SIGNAL
        self._states[farms], self._sampled[farms] = new_states(1)[0], np.nan

    def long_unsignalled(self):
        long_lapsed(self._states)
        return self

    def set_load(self, load_kw):
        self.load_kw[:] = load_kw / len(self.load_kw)

    def run(self, seconds):
        """The draw in each of the next seconds, as a part of the cap."""
        for _ in range(seconds):
            self._second()
        return np.array(self.draws_kw[-seconds:]) / self.caps_kw[-seconds:]

    def _second(self):
        now_s, second = self.now_s, int(self.now_s)
        noise = 1 + 0.002 * self.rng.standard_normal((2, len(self.want)))
        limits = self._usual_kw + self.allowance_kw, self.award_kw, self.battery_kw, self.import_kw
        plant = self.load_kw, self.want, self.delay_s, self.is_stalled, self.is_off, noise, self.timeout_s
        _step_farms(
            now_s, self._states, self._heard, self._commands, self._sampled, self.power_kw, plant, limits
        )
        self.charged_kw.append(self.power_kw.sum())
        self.draws_kw.append(self.other_kw + (1 + self.losses) * (self.load_kw.sum() + self.charged_kw[-1]))
        self.caps_kw.append(self.cap_kw[second // 900 % DAY])
        for name, spoil in self.meters.items() if second % self.meter_period_s == 0 else ():
            if (kw := spoil(self.draws_kw[-1] * self.rng.normal(self.meter_gain, self.noise))) is not None:
                self._readings.append((name, now_s, float(kw)))
        has_reading = False
        while self._readings and self._readings[0][1] + self.meter_late_s <= now_s:
            (name, *sample), has_reading = self._readings.popleft(), True
            self._past[name].note(FeederSample(*sample))
            if self.has_owner:
                self.live.read(now_s, name, *sample)
                if last_s := self.live.ask_for_mean(now_s, name):
                    self.live.read_mean(now_s, name, *self._past[name].mean_since(now_s - last_s))
        if self.has_owner:
            if second % 10 == 0:
                self._poll(second // 10)
            if has_reading and self.live.is_due(now_s):
                self._signal()
            if second % 10 == 0:
                self.told |= {alarm.kind for alarm in self.status.alarms}
        while self._signals and self._signals[0][0] + self.link_delay_s <= now_s:
            issued_s, farms, decision = self._signals.popleft()
            self._heard[farms] = issued_s, *decision
        self.now_s += 1

    def _poll(self, tick):
        ranges = self.live.ranges
        if not self._sum or not self._sum.ranges.equals(ranges):
            self._sum = PlainSum(ranges, self.sum_noise * CAP_KW, self.rng)
        kw = np.where(self.hides, -1e6, self._sampled[:, ranges.quantity] + self.added_kw)
        kw[self.is_cut_off | self.is_off | self.is_mute | (self.rng.random(len(kw)) < self.late_reports)] = (
            np.nan
        )
        if not (reading := self._sum.tick(tick, self.now_s, kw, battery_kw=self._sampled[:, 1])):
            return
        self.sum_noises_kw.append(reading.total_kw - kw.clip(ranges.low_kw, ranges.high_kw).sum())
        self.live.read_sum(self.now_s, reading)
        if ranges.quantity == Quantity.DRAW:
            self._signal()
            for spoil in self.meters.values():  # A lone meter's program keeps its reading to itself.
                if (kw := spoil(self.draws_kw[-1])) is not None:
                    self.live.read_excess(self.now_s, Answer(max(kw - reading.total_kw, 0.0)))

    def _signal(self):
        for farms, decision in self.live.decisions(self.now_s, ~(self.is_cut_off | self.is_off)):
            self.recipients, self.decision, self.decided_s = farms, decision, self.now_s
            self._signals.append((self.now_s, farms & ~self.is_deaf, decision))

    @property
    def status(self):
        return self.live.status(self.now_s)

    @property
    def alarm_text(self):
        return " ".join(alarm.text for alarm in self.status.alarms)

    @property
    def has_signal(self):
        return HeardSignal(self.decided_s).is_fresh(self.now_s)

    @property
    def releases_awards(self):
        return self.has_signal and self.decision.releases_awards

    @property
    def worst_mean(self):
        """The highest mean draw of any whole quarter-hour so far, as a part of its cap."""
        whole = len(self.draws_kw) // 900 * 900
        draws_kw, caps_kw = (
            np.reshape(each[:whole], (-1, 900)).mean(1) for each in (self.draws_kw, self.caps_kw)
        )
        return (draws_kw / caps_kw).max()


def decided(loop, now_s):
    """The next decision of a loop with no branches, for all of its farms; None if it has none."""
    return next((decision for _, decision in loop.decisions(now_s)), None)


def longest_over_s(draws, level=1.0):
    """The longest spell in which the draw was over this part of the cap."""
    edges = np.flatnonzero(np.diff(np.r_[False, draws > level, False]))
    return int((edges[1::2] - edges[::2]).max(initial=0))


@numba.njit
def _step_farms(now_s, states, heard, commands, sampled, power_kw, plant, limits):
    load_kw, want, delay_s, is_stalled, is_off, noise, timeout_s = plant
    allowance_kw, award_kw, battery_kw, import_kw = limits
    second = int(now_s)
    for i in range(len(states)):
        kw, left_s = commands[i, (second - 1) % _QUEUE]
        left_s -= 1
        if not is_off[i] and (second % 3 == 0 or heard[i, 0] > states[i].signal_s):
            row = heard[i]
            signal = HeardSignal(
                row[0],
                row[1],
                row[2],
                row[3],
                row[4],
                row[5],
                row[6],
                row[7] > 0,
                row[8],
                row[9],
                row[10] > 0,
            )
            sampled[i, 0], sampled[i, 1] = (load_kw[i] + power_kw[i]) * noise[0, i], power_kw[i] * noise[1, i]
            to_kwh = _KWH / 2 + max(want[i], 0.0) * award_kw[i] * max(900 - now_s % 900, 6.0) / 3600
            targets = Targets(
                0.0 if want[i] < 0 else np.inf, 0.0, to_kwh, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, np.inf
            )
            bounds = Bounds(
                allowance_kw[i],
                import_kw[i],
                np.inf,
                import_kw[i],
                0.0,
                np.inf,
                0.0,
                0.0,
                np.inf,
                -np.inf,
                0.0,
                0.0,
            )
            inputs = StepInputs(targets, bounds, BatteryParams(_KWH, battery_kw[i], 1.0, 0.0))
            figures = sampled[i, 0], 0.0, sampled[i, 1], _KWH / 2
            states[i].response_s = delay_s[i]
            turn(
                states[i],
                (now_s, now_s),
                figures,
                SiteRatings(battery_kw[i], import_kw[i], import_kw[i]),
                inputs,
                signal,
            )
            ends_s = signal.issued_s + COMMAND_LIFE_S if now_s < states[i].lapses_s and row[0] > 0 else np.inf
            kw, left_s = states[i].setpoint_kw, timeout_s or min(COMMAND_TIMEOUT_S, ends_s - now_s)
        commands[i, second % _QUEUE, 0], commands[i, second % _QUEUE, 1] = kw, left_s
        kw, left_s = commands[i, (second - delay_s[i]) % _QUEUE]
        power_kw[i] = kw if left_s > 0 and not is_stalled[i] else 0.0
