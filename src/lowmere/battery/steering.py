"""Holding the plan to the live meter, within an interval.

The planner thinks in quarter-hour means, but a milking plant starts in a second. So at every sample

    battery <= max(room(ceiling), -charged / soon)      and, if it charges, <= ceiling - load
    battery <= room(share)                              in fallback
    battery >= -load                                    it never discharges into the grid
    room(bound) = bound - load + (bound - mean draw so far) * covered / left

`room` is the power that ends the interval with its mean draw at the bound, if the load stays. So when the
load jumps, the battery first backs off and then gives back what it has charged in this interval.
A mean that is already over the ceiling is made good `soon`, and not over all that is `left`: later the load
may be too high for that, or too low to take any discharge.
"""

import math
from collections import deque
from typing import NamedTuple

from lowmere.battery.physics import INTERVALS_PER_HOUR, Battery

_INTERVAL_S = 3600 // INTERVALS_PER_HOUR
# The load is the meter less the battery, and the two are not read at one instant. If the meter lags, our
# own charging looks like a fall in the load, which invites more. So the worst load of this long counts.
STEADY_S = 15.0
LONGEST_GAP_S = 30.0  # between samples; nothing is known of a longer one
SOON_S = 30.0
LEAST_LEFT_S = 6.0  # a command lasts a few seconds, however little of the interval is left


class Aim(NamedTuple):
    """What the planner asks for now, and the bounds on the farm's draw in this interval."""

    battery_kw: float
    ceiling_kw: float  # -inf where charging is closed
    share_kw: float  # inf unless in fallback


class Flows(NamedTuple):
    demand_kw: float = 0.0
    solar_kw: float = 0.0
    battery_kw: float = 0.0

    @property
    def load_kw(self) -> float:
        """The draw with an idle battery."""
        return self.demand_kw - self.solar_kw


class Tally(NamedTuple):
    """One interval, so far."""

    interval: int
    began_s: float  # at its first sample
    covered_s: float = 0.0
    mean: Flows = Flows()
    saving: float = 0.0  # against an idle battery

    def plus(self, flows: Flows, seconds: float, saving_per_h: float) -> "Tally":
        covered_s = self.covered_s + seconds
        weight = seconds / covered_s if covered_s else 1.0
        mean = Flows(*(old + weight * (new - old) for old, new in zip(self.mean, flows, strict=True)))
        return Tally(
            self.interval, self.began_s, covered_s, mean, self.saving + saving_per_h * seconds / 3600
        )


def saving_per_h(flows: Flows, import_price: float, export_price: float, battery: Battery) -> float:
    """The bill with an idle battery, less the bill with this one and its wear."""
    idle, run = (
        draw_kw * (import_price if draw_kw > 0 else export_price)
        for draw_kw in (flows.load_kw, flows.load_kw + flows.battery_kw)
    )
    return idle - run + battery.wear_per_kwh * min(flows.battery_kw, 0.0)


class Helm:
    """Give it each good sample with `note`, and then ask it to `steer`."""

    def __init__(
        self,
    ) -> None:
        self.tally = Tally(-1, 0.0)
        self._loads: deque[tuple[float, float]] = deque()  # time and kW
        self._now_s = -math.inf

    def note(self, now_s: float, flows: Flows, saving_per_h: float) -> list[Tally]:
        """A sample stands for the time since the one before. Returns the tallies that it has changed."""
        seconds, self._now_s = now_s - self._now_s, now_s
        if not 0 <= seconds <= LONGEST_GAP_S:
            seconds = 0.0
            self._loads.clear()
        self._loads.append((now_s, flows.load_kw))
        while self._loads[0][0] < now_s - STEADY_S:
            self._loads.popleft()
        interval, ended = int(now_s // _INTERVAL_S), []
        if interval != self.tally.interval:
            if (before_s := seconds - now_s % _INTERVAL_S) > 0:
                ended, seconds = [self.tally.plus(flows, before_s, saving_per_h)], seconds - before_s
            self.tally = Tally(interval, now_s)
        self.tally = self.tally.plus(flows, seconds, saving_per_h)
        return [*ended, self.tally]

    @property
    def load_kw(self) -> float:
        """The highest of late."""
        return max(kw for _, kw in self._loads)

    @property
    def left(self) -> float:
        """The part of the interval that is still to come."""
        return max(_INTERVAL_S - self._now_s % _INTERVAL_S, LEAST_LEFT_S) / _INTERVAL_S

    def steer(self, aim: Aim, battery: Battery, stored_kwh: float) -> float:
        """The battery's kW until the next sample. Time with no samples counts as spent at the bound."""
        mean, load_kw = self.tally.mean, self.load_kw
        past_to_left = self.tally.covered_s / _INTERVAL_S / self.left
        is_over = mean.load_kw + mean.battery_kw > aim.ceiling_kw > -math.inf
        soon_s = min(SOON_S, _INTERVAL_S - self._now_s % _INTERVAL_S)
        past_to_soon = self.tally.covered_s / soon_s if is_over else past_to_left

        def room_kw(bound_kw: float, pace: float) -> float:
            if math.isinf(bound_kw):
                return bound_kw
            return bound_kw - load_kw + (bound_kw - mean.load_kw - mean.battery_kw) * pace

        power_kw = min(
            aim.battery_kw,
            battery.kw,
            max(min(aim.ceiling_kw, aim.share_kw) - load_kw, 0.0),
            max(room_kw(aim.ceiling_kw, past_to_soon), -mean.battery_kw * past_to_soon),
            room_kw(aim.share_kw, past_to_left),
        )
        lasting_kw = stored_kwh * battery.efficiency * INTERVALS_PER_HOUR / self.left
        most_out_kw = max(0.0, min(battery.kw, lasting_kw, *(kw for _, kw in self._loads)))
        return max(power_kw, -most_out_kw) + 0.0  # never -0.0
