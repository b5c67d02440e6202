"""Holding the plan to the live meter, within an interval.

The planner thinks in quarter-hour means, but a milking plant starts in a second. So at every sample

    battery <= max(room(ceiling), -charged / soon)      and, if it charges, <= ceiling - load
    battery <= room(share)                              in fallback
    battery <= max(0, import_kw - load)                 a fuse knows no means
    battery >= -load                                    it never discharges into the grid, or below its backup
    room(bound) = bound - load + (bound - mean draw so far) * covered / left

`room` is the power that ends the interval with its mean draw at the bound, if the load stays. So when the
load jumps, the battery first backs off and then gives back what it has charged in this interval.
A mean that is already over the ceiling is made good `soon`, and not over all that is `left`: later the load
may be too high for that, or too low to take any discharge.
"""

import math
from collections import deque
from typing import NamedTuple

from lowmere.grid.site import INTERVALS_PER_HOUR, Battery

_INTERVAL_S = 3600 // INTERVALS_PER_HOUR
# The load is the meter less the battery, and the two are not read at one instant. If our own charging is
# taken for a fall in the load, that invites more. So the worst load of this long counts.
STEADY_S = 15.0
LATE_S = 13.0  # by which one of the two figures may trail the other: ten seconds, and a sample
_FADE = 0.999  # a sample, of what is known of that: half in about half an hour
LONGEST_GAP_S = 30.0  # between samples; nothing is known of a longer one
SOON_S = 15.0  # or twice that if a figure is late, since the making up is then seen late too
LEAST_LEFT_S = 6.0  # a command lasts a few seconds, however little of the interval is left
BACKUP_TAPER_S = (
    45.0  # Discharge tapers towards the backup, so that a late gauge or a last command spares it.
)


class Aim(NamedTuple):
    """What the planner asks for now, and the bounds on the farm's draw in this interval."""

    battery_kw: float
    ceiling_kw: float  # -inf where charging is closed
    share_kw: float  # inf unless in fallback
    import_kw: float = math.inf  # the connection, which bounds every sample and not just the mean
    backup_kwh: float = 0.0


class Flows(NamedTuple):
    demand_kw: float = 0.0
    solar_kw: float = 0.0
    battery_kw: float = 0.0

    @property
    def load_kw(self) -> float:
        """The draw with an idle battery."""
        return self.demand_kw - self.solar_kw

    @property
    def draw_kw(self) -> float:
        return self.load_kw + self.battery_kw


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
        for draw_kw in (flows.load_kw, flows.draw_kw)
    )
    return idle - run + battery.wear_per_kwh * min(flows.battery_kw, 0.0)


class _Seen(NamedTuple):
    time_s: float
    draw_kw: float
    battery_kw: float
    setpoint_kw: float


class _Pairing:
    """The load, when the meter's figure comes later than the battery's, or the other way round.

    Each step of the battery then looks like a change of load, and answering that makes another step. So the
    load is taken to have stayed, as far as a recent figure or setpoint of the battery can explain the meter.
    That can hide a real change for LATE_S, but not from the tally, which counts the figures as they come.
    """

    def __init__(self) -> None:
        self.load_kw = 0.0
        self._together_kw = 0.0  # the battery's steps that the meter showed at once, less those it did not
        self._recent: deque[_Seen] = deque()

    @property
    def is_late(self) -> bool:
        return self._together_kw < 0

    def note(self, seen: _Seen) -> None:
        while self._recent and not 0 <= seen.time_s - self._recent[0].time_s <= LATE_S:
            self._recent.popleft()
        battery_kw = seen.battery_kw
        if self._recent:
            if self._together_kw <= 0:  # or not yet known
                battery_kw = _within(seen.draw_kw - self.load_kw, self._possible_kw(seen))
            last = self._recent[-1]
            rise_kw, step_kw = seen.draw_kw - last.draw_kw, seen.battery_kw - last.battery_kw
            self._together_kw = _FADE * self._together_kw + abs(rise_kw) - abs(rise_kw - step_kw)
        self._recent.append(seen)
        self.load_kw = seen.draw_kw - battery_kw

    def _possible_kw(self, seen: _Seen) -> list[float]:
        """A late meter shows an earlier figure. A late figure has yet to show a change of setpoint."""
        changed_kw = [seen.battery_kw + seen.setpoint_kw - each.setpoint_kw for each in self._recent]
        coming_kw = _within(seen.setpoint_kw, [seen.battery_kw, *changed_kw])
        return [seen.battery_kw, coming_kw, *(each.battery_kw for each in self._recent)]


def _within(value: float, span: list[float]) -> float:
    return min(max(value, min(span)), max(span))


class Helm:
    """Give it each good sample with `note`, and then ask it to `steer`."""

    def __init__(self) -> None:
        self.tally = Tally(-1, 0.0)
        self._opening = self.tally  # its first LATE_S, which a late figure fills from the interval before
        self._pairing = _Pairing()
        self._loads: deque[tuple[float, float]] = deque()  # time and kW
        self._samples: deque[_Seen] = deque()  # of the same times
        self._peak_kw = -math.inf  # of the load, in this interval
        self._now_s = -math.inf

    def note(self, now_s: float, flows: Flows, setpoint_kw: float, saving_per_h: float) -> list[Tally]:
        """A sample stands for the time since the one before. Returns the tallies that it has changed."""
        seconds, self._now_s = now_s - self._now_s, now_s
        if not 0 <= seconds <= LONGEST_GAP_S:
            seconds = 0.0
            self._loads.clear()
            self._samples.clear()
        self._samples.append(_Seen(now_s, flows.draw_kw, flows.battery_kw, setpoint_kw))
        self._pairing.note(self._samples[-1])
        self._loads.append((now_s, self._pairing.load_kw))
        while self._loads[0][0] < now_s - STEADY_S:
            self._loads.popleft()
            self._samples.popleft()
        interval, ended = int(now_s // _INTERVAL_S), []
        if interval != self.tally.interval:
            if (before_s := seconds - now_s % _INTERVAL_S) > 0:
                ended, seconds = [self.tally.plus(flows, before_s, saving_per_h)], seconds - before_s
            self.tally, self._peak_kw = Tally(interval, now_s), -math.inf
        self.tally = self.tally.plus(flows, seconds, saving_per_h)
        self._peak_kw = max(self._peak_kw, self._pairing.load_kw)
        if self.tally.covered_s <= LATE_S:
            self._opening = self.tally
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
        load_kw, past_to_left = self.load_kw, self.tally.covered_s / _INTERVAL_S / self.left
        is_over = aim.ceiling_kw > -math.inf and self._spare_kw(aim.ceiling_kw) < 0
        soon_s = min(SOON_S * (2 if self._pairing.is_late else 1), _INTERVAL_S - self._now_s % _INTERVAL_S)
        past_to_soon = self.tally.covered_s / soon_s if is_over else past_to_left
        opening_kw = self._in_doubt(-self._opening.mean.battery_kw, self._opening.covered_s)
        charged_kw = self.tally.mean.battery_kw + opening_kw

        def room_kw(bound_kw: float, pace: float) -> float:
            return bound_kw if math.isinf(bound_kw) else bound_kw - load_kw + self._spare_kw(bound_kw) * pace

        power_kw = min(
            aim.battery_kw,
            battery.kw,
            max(min(aim.ceiling_kw, aim.share_kw) - load_kw, 0.0),
            self._connection_room_kw(aim.import_kw),
            max(room_kw(aim.ceiling_kw, past_to_soon), -charged_kw * past_to_soon),
            room_kw(aim.share_kw, past_to_left),
        )
        lasts = max(self.left, BACKUP_TAPER_S / _INTERVAL_S) if aim.backup_kwh else self.left
        lasting_kw = (stored_kwh - aim.backup_kwh) * battery.efficiency * INTERVALS_PER_HOUR / lasts
        most_out_kw = max(0.0, min(battery.kw, lasting_kw, *(kw for _, kw in self._loads)))
        return max(power_kw, -most_out_kw) + 0.0  # never -0.0

    def _connection_room_kw(self, import_kw: float) -> float:
        """The most charging that keeps the meter within the connection.

        A figure over it is never put down to lateness: all of the excess comes off the setpoint at once.
        """
        over_kw = (seen.draw_kw - seen.setpoint_kw for seen in self._samples if seen.draw_kw > import_kw)
        return max(import_kw - max([self.load_kw, *over_kw]), 0.0)

    def _spare_kw(self, bound_kw: float) -> float:
        """By which the mean draw so far is surely under the bound."""
        opening_kw = self._in_doubt(bound_kw - self._opening.mean.draw_kw, self._opening.covered_s)
        unseen_kw = self._in_doubt(self._peak_kw - bound_kw, LATE_S)  # The peak may be back already.
        return bound_kw - self.tally.mean.draw_kw - opening_kw - unseen_kw

    def _in_doubt(self, power_kw: float, seconds: float) -> float:
        """By how much that may flatter a mean of the tally, if a figure is known to be late."""
        if not self._pairing.is_late or not self.tally.covered_s:
            return 0.0
        return max(power_kw, 0.0) * min(seconds / self.tally.covered_s, 1.0)
