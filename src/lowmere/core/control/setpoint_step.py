"""One change of a battery's setpoint, and how its power figure and the farm's meter have answered it."""

import math
from dataclasses import dataclass
from typing import NamedTuple

KILO = 1000.0  # by which a figure in the wrong unit is out
TRAILS_S = 11.0  # by which one sound figure may trail the other
MATCH, STILL = 0.25, 0.1  # parts of a step: the error of a figure that follows it, and of one that stays put


class Moment(NamedTuple):
    """One sample, and the setpoint that was in force."""

    time_s: float
    told_kw: float
    battery_kw: float
    draw_kw: float  # the meter's figure and the solar's, so that curtailment hides no step
    grid_kw: float


@dataclass
class Step:
    """A change of setpoint, and which figures have followed it."""

    before: Moment
    kw: float
    seen_s: float  # at the first sample after it
    is_clean: bool  # It is large beside the load's swing, and no step the other way may still be showing.
    is_test: bool  # It was made only to test the meter.
    is_trial: bool  # The meter was in doubt before it.
    battery_followed: bool = False
    battery_moved_s: float = math.inf
    meter_followed_s: float = math.inf
    meter_moved_s: float = math.inf
    meter_moved_kw: float = 0.0

    def note(self, now: Moment) -> None:
        """Take a later sample. A battery may give only a part of what it is told."""
        battery_kw, draw_kw = self._moves_kw(now)
        self.is_clean &= (now.told_kw - self.before.told_kw) / self.kw > 1 - MATCH
        self.battery_followed |= battery_kw / self.kw > MATCH
        if abs(battery_kw / self.kw) > STILL:
            self.battery_moved_s = min(self.battery_moved_s, now.time_s)
        if abs(draw_kw / self.kw) > 2 * MATCH:
            self.meter_moved_s = min(self.meter_moved_s, now.time_s)
        self.meter_moved_kw = max(self.meter_moved_kw, abs(draw_kw))
        if matches(draw_kw, self.kw) or (battery_kw / self.kw > MATCH and matches(draw_kw, battery_kw)):
            self.meter_followed_s = min(self.meter_followed_s, now.time_s)

    @property
    def is_followed(self) -> bool:
        """Whether both figures have followed it."""
        return self.battery_followed and self.meter_followed_s < math.inf

    @property
    def is_timely(self) -> bool:
        """Whether the meter waited for the battery. A move long before the battery's was a load's."""
        return self.meter_moved_s >= self.battery_moved_s - TRAILS_S

    def is_mirrored(self, now: Moment, is_suspected: bool) -> bool:
        """Whether the figures have moved opposite ways: by the same amount, unless that is suspected."""
        battery_kw, draw_kw = self._moves_kw(now)
        if now.time_s > self.battery_moved_s + TRAILS_S or not matches(abs(battery_kw), abs(self.kw)):
            return False
        if not self.is_timely:
            return False
        if is_suspected:
            return draw_kw / battery_kw < -MATCH
        return self.is_clean and (self.is_opposed(now) if self.is_test else matches(-draw_kw, battery_kw))

    def is_opposed(self, now: Moment) -> bool:
        """Whether the battery has followed it, and the meter has moved the other way."""
        battery_kw, draw_kw = self._moves_kw(now)
        return battery_kw / self.kw > 1 - MATCH and -2 < draw_kw / battery_kw < -0.5

    def shows_frozen(self, now: Moment) -> bool:
        """Whether a running battery's figure is the same to the last digit, though it was told to slow."""
        return now.battery_kw == self.before.battery_kw and -now.battery_kw / self.kw > 1 - MATCH

    def is_beyond_battery(self, least_kw: float) -> bool:
        """Whether it runs, and both setpoints ask for all of that: a derated battery would not move."""
        told_kw, battery_kw = self.before.told_kw, self.before.battery_kw
        return (
            abs(battery_kw) > least_kw
            and min(told_kw / battery_kw, (told_kw + self.kw) / battery_kw) > 1 - STILL
        )

    def _moves_kw(self, now: Moment) -> tuple[float, float]:
        return now.battery_kw - self.before.battery_kw, now.draw_kw - self.before.draw_kw


def matches(found_kw: float, expected_kw: float) -> bool:
    """Whether a power is the expected one, within MATCH of it."""
    return abs(found_kw - expected_kw) <= MATCH * abs(expected_kw)
