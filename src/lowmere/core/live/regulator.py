"""The rule that turns a feeder's measured draw into a cut, an increment and a request for discharge.

The cap applies to a quarter-hour's mean. With `d` the batteries' response time, and `noise` the reading's:

    aim       = cap * (1 - MARGIN - MARGIN_PER_S * d) - 4 * noise / sqrt(readings in an interval)
    lift      = cap * (1 - MARGIN) - aim
    excess    = draw + reserve - aim + max(the same, integrated over the interval / time left, -lift)
    cut       = k * excess / room sold,     k = 1, or 2, 8, 32... as cuts in a row leave a clear excess
    increment = (-excess - increments that the reading can't show yet) / the batteries' kW
    discharge = m * sure excess / the batteries' kW,     m = 1, 2, 4...; at most 0 until a whole cut shows

Batteries may be unable to cover the load during a cut. So before a known one in the same interval, the draw
is held where the mean would fit if it stayed there, or fell only to the load where that is known.

Every farm hears the signal, so room of over a tenth of the cap is told only in coarse steps.
The lift uses what an interval has left. It spends the margins of the mean, never that for a meter's error.
Beyond their first step, `k` and `m` apply only to the part of an excess that outlasted an answer.

The sure excess counts only draw that is certainly there. It leaves out the reserve and whatever the live sum
may overstate, since neither is a reason to empty batteries. It also takes no credit for an earlier low draw.
In an interval's last minute, a sure excess that would take its mean over the cap gets discharge with the cut.
journal/decisions/one-signal.md has the trials.
"""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from msgspec import Struct, field

from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.limits.overrun import PROMPT_S
from lowmere.core.live.means import Intervals, mean_noise_kw

PERIOD_S = 10.0  # between signals
MARGIN = 0.007  # of the cap: for a meter's error, and a step in load at the very end of an interval
MARGIN_PER_S = 0.00015  # and for each second that batteries take to answer such a step
LEAST_LEFT_S = 55.0  # plus the response time, or noise would be chased ever harder as the interval ends
LEAST_SOLD = 0.05  # of the cap: batteries also charge by their fallback allowances, when nothing is sold
TOLD_ROOMS = 0.1, 0.2, 0.3, 0.5, 0.8  # of the cap: more room than the first is rounded down to one of these
_MOST_ESCALATIONS = 10


class Measurement(NamedTuple):
    """What one reading says of a feeder, in kW."""

    taken_s: float
    draw_kw: float
    unsure_kw: float  # the part of `draw_kw` that may not be there
    reserve_kw: float  # the most that may be there besides
    noise_kw: float  # the standard deviation of `draw_kw`
    unseen_kw: float  # increments that have been sent, and that the reading can't show yet
    battery_kw: float  # of the farms that will be sent the signal
    unmeasured_kw_s: float = 0.0  # the most by which this interval's gaps in the readings have passed the cap
    reserves_kw: Mapping[str, float] = {}  # a sum's reserve for import, by name
    freed_kw: float = 0.0  # of the guard, since a meter vouched for the sum
    lifted_kw: float = 0.0  # the part of `unsure_kw` that is put down to large farms' floors
    load_kw: float = math.inf  # the most of `draw_kw` that would be left if all charging stopped
    is_exact: bool = False  # Charging must rise in one step, so the increment is not rounded.


def aim_kw(cap_kw: float, noise_kw: float, response_s: float) -> float:
    """The mean draw that the loop steers for."""
    return cap_kw * (1 - MARGIN - MARGIN_PER_S * response_s) - mean_noise_kw(noise_kw)


def make_up_s(now_s: float, response_s: float) -> float:
    """The time over which an earlier excess in this interval is made up for."""
    return max(INTERVAL_S - now_s % INTERVAL_S, LEAST_LEFT_S + response_s)


class Escalation(Struct, omit_defaults=True):
    """Multiplies an excess for each answer in a row that it has outlasted."""

    answered_kw: list[float] = []
    counted_s: float = -math.inf

    def answer_kw(
        self, now_s: float, excess_kw: float, is_clear: bool, shown_s: float, growth: float
    ) -> float:
        """The excess to answer. The reading shows what was sent up to `shown_s`."""
        if not is_clear:
            self.answered_kw.clear()
            return excess_kw
        if not (self.answered_kw and shown_s < self.counted_s <= now_s):
            self.answered_kw, self.counted_s = [*self.answered_kw, excess_kw][-_MOST_ESCALATIONS:], now_s
        lasting_kw = min(excess_kw, *self.answered_kw[-2:])
        return excess_kw + (growth ** (len(self.answered_kw) - 1) - 1) * lasting_kw


class Regulator(Struct, omit_defaults=True):
    """Applies the rule to each reading."""

    interval: int = -1
    ahead: float = 0.0  # in that interval, in kW s: the excess with the reserve
    surely_ahead: float = 0.0  # and the sure excess
    decided_s: float = -math.inf
    over_kw: float = 0.0  # the last of each
    surely_over_kw: float = 0.0
    cuts: Escalation = field(default_factory=Escalation)
    discharges: Escalation = field(default_factory=Escalation)
    stopped_s: float = math.inf  # since when all charging has been cut
    is_discharging: bool = False
    eased_s: float = math.inf  # since when that has left clear headroom

    def catch_up(self, now_s: float, intervals: Intervals) -> None:
        """After a gap or a change of clock: drop all credit, and go by these means if they show more owed."""
        self._turn_to(now_s)
        self.ahead, self.surely_ahead = max(self.ahead, 0.0), max(self.surely_ahead, 0.0)
        self.over_kw, self.surely_over_kw = max(self.over_kw, 0.0), max(self.surely_over_kw, 0.0)
        if so_far := intervals.get(self.interval):
            aimed_kw = aim_kw(so_far.cap_kw, 0.0, 0.0)
            reserved_kw = so_far.most_kw - so_far.unreserved_kw
            self.ahead = max(self.ahead, (reserved_kw - aimed_kw) * so_far.covered_s)
            self.surely_ahead = max(self.surely_ahead, (so_far.sure_kw - aimed_kw) * so_far.covered_s)

    def _turn_to(self, now_s: float) -> None:
        if now_s // INTERVAL_S != self.interval:
            self.interval, self.ahead, self.surely_ahead = int(now_s // INTERVAL_S), 0.0, 0.0

    def make_up(self, now_s: float, missed_kw: float) -> None:
        """Allow for this interval's readings having been too low by so much. It asks for no discharge."""
        if now_s // INTERVAL_S == self.interval:
            self.ahead += missed_kw * (now_s % INTERVAL_S)

    def decide(
        self,
        now_s: float,
        seen: Measurement,
        cap_kw: float,
        sold_kw: float,
        response_s: float,
        steps: Sequence[tuple[float, float]] = (),
        rating_kw: float = 0.0,
    ) -> tuple[float, float, float]:
        """The cut, the increment and the discharge, as in a `Decision`.

        `steps` are the seconds and the cap of each step that is left of this interval. Room is rounded by
        the cap, or by the feeder's `rating_kw` if that is more.
        """
        excess_kw, sure_kw = self._excesses_kw(now_s, seen, cap_kw, response_s)
        lasting_kw = self._lasting_kw(seen, cap_kw, response_s, steps)
        excess_kw = max(excess_kw, seen.draw_kw + seen.reserve_kw - lasting_kw)
        shown_s, battery_kw = seen.taken_s - response_s, max(seen.battery_kw, 1.0)
        clear_kw = 0.0 if seen.draw_kw > cap_kw else 2 * seen.noise_kw  # an excess that noise can't explain

        self.eased_s = min(self.eased_s, now_s) if sure_kw < -seen.noise_kw else math.inf
        if shown_s >= self.eased_s:
            self.is_discharging = False
        elif sure_kw > 0 and (
            shown_s >= self.stopped_s or self._cannot_wait(now_s, seen, cap_kw, response_s)
        ):
            self.is_discharging = True
        is_clear = self.is_discharging and sure_kw > clear_kw
        discharge = self.discharges.answer_kw(now_s, sure_kw, is_clear, shown_s, 2.0) / battery_kw
        if self.is_discharging:
            return 1.0, 0.0, _within(discharge, -1.0, 1.0)

        charging_kw = max(min(sold_kw, battery_kw), LEAST_SOLD * cap_kw, 1.0)
        is_clear = excess_kw > clear_kw
        cut_kw = (1 + is_clear) * self.cuts.answer_kw(now_s, excess_kw, is_clear, shown_s, 4.0)
        cut = _within(cut_kw / charging_kw, 0.0, 1.0)
        self.stopped_s = min(self.stopped_s, now_s) if cut == 1 else math.inf
        room_kw, spare_kw, scale_kw = -excess_kw, max(-sure_kw, 0.0), max(cap_kw, rating_kw)
        # Room for every battery at once tells nothing, since the signal's figures end at 1.
        if not seen.is_exact and room_kw - seen.unseen_kw < battery_kw:
            room_kw = _coarse_kw(room_kw, scale_kw)
        spare_kw = _coarse_kw(spare_kw, scale_kw) if spare_kw < battery_kw else battery_kw
        return cut, _within((room_kw - seen.unseen_kw) / battery_kw, 0.0, 1.0), -spare_kw / battery_kw

    def _lasting_kw(
        self, seen: Measurement, cap_kw: float, response_s: float, steps: Sequence[tuple[float, float]]
    ) -> float:
        """The highest draw that could last through the coming cuts; infinity if there is none.

        Where the load is known, only its excess over each cut is owed. A later step gives no credit.
        """
        first = next((n for n, (_, kw) in enumerate(steps) if n and kw < steps[0][1]), len(steps))
        lasts_s, lasting_kw = sum(each_s for each_s, _ in steps[:first]), math.inf
        room_kw_s = aim_kw(cap_kw, seen.noise_kw, response_s) * lasts_s - self.ahead - seen.unmeasured_kw_s
        aims = sorted((aim_kw(kw, seen.noise_kw, response_s), step_s) for step_s, kw in steps[first:])
        owed_kw_s = sum(max(seen.load_kw + seen.reserve_kw - kw, 0.0) * step_s for kw, step_s in aims)
        until_cut_kw = (room_kw_s - owed_kw_s) / lasts_s if owed_kw_s else math.inf
        for aimed_kw, step_s in aims:
            room_kw_s, lasts_s = room_kw_s + aimed_kw * step_s, lasts_s + step_s
            lasting_kw = min(lasting_kw, room_kw_s / lasts_s)
        return max(lasting_kw, until_cut_kw)

    def _cannot_wait(self, now_s: float, seen: Measurement, cap_kw: float, response_s: float) -> bool:
        """Whether the interval could end over its cap, if discharge waited for a whole cut to show."""
        left_s = INTERVAL_S - now_s % INTERVAL_S
        # Slow batteries take longer to show the cut, to start discharging, and to give the excess back.
        if not response_s < left_s <= LEAST_LEFT_S + response_s + 5 * max(response_s - PROMPT_S, 0.0):
            return False
        # The excess may have begun just after the last reading.
        lasts_s = PERIOD_S + now_s - seen.taken_s + min(left_s, PERIOD_S + 2 * response_s)
        margin_kw = cap_kw - aim_kw(cap_kw, seen.noise_kw, response_s)
        return self.surely_ahead + self.surely_over_kw * lasts_s > margin_kw * INTERVAL_S

    def _excesses_kw(
        self, now_s: float, seen: Measurement, cap_kw: float, response_s: float
    ) -> tuple[float, float]:
        """The excess with the reserve, and the sure one."""
        self._turn_to(now_s)
        held_s = min(max(now_s - self.decided_s, 0.0), now_s % INTERVAL_S, 2 * PERIOD_S)
        self.ahead += self.over_kw * held_s
        self.surely_ahead += self.surely_over_kw * held_s
        aimed_kw = aim_kw(cap_kw, seen.noise_kw, response_s)
        over_kw, lift_kw = seen.draw_kw - aimed_kw, (1 - MARGIN) * cap_kw - aimed_kw
        self.over_kw, self.surely_over_kw = over_kw + seen.reserve_kw, over_kw - seen.unsure_kw
        self.decided_s, left_s = now_s, make_up_s(now_s, response_s)
        return (
            self.over_kw + max((self.ahead + seen.unmeasured_kw_s) / left_s, -lift_kw),
            self.surely_over_kw + max(self.surely_ahead / left_s, 0.0),
        )


def _coarse_kw(room_kw: float, scale_kw: float) -> float:
    """The room that a signal tells of. Far under the cap it is rounded down, or it would give the draw."""
    if room_kw > scale_kw > 0:  # The flow is the other way.
        return room_kw // scale_kw * scale_kw
    return max((part * scale_kw for part in TOLD_ROOMS if 0 < part * scale_kw <= room_kw), default=room_kw)


def _within(value: float, least: float, most: float) -> float:
    return min(max(value, least), most)
