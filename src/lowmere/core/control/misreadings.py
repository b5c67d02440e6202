"""Which other readings of a farm's figures are still possible. Pure: samples go in.

A gateway's update can reverse a figure or change its unit, and the result may look like a sound farm. One
rule covers each such `Misreading`:

- It is *open* at boot, after a silence, and after any sample at which it could have begun unseen.
- It is *ruled out* when it would make the demand impossible, or when the meter follows a move of the battery
  or the sun in a way that it can't explain. That also proves the unbroken run of samples before.
- While it is open, demand that it would change is unproved. `farm/unproved.py` holds that back.

See journal/decisions/demand-counts-once-it-is-proved.md.
"""

import math
from collections import deque
from collections.abc import Callable
from enum import Enum
from itertools import pairwise
from typing import NamedTuple

from lowmere.core.control.battery_response import LEAST_KW
from lowmere.core.control.export import SOLAR_LATE_S
from lowmere.core.control.health import Condition, Health, Trust, least_step_kw
from lowmere.core.control.rescaled import DRIFT_KW, ERROR, SIZES, faint_grid_kw, faint_solar_kw
from lowmere.core.control.setpoint_step import KILO, MATCH, matches
from lowmere.core.control.tracking import LONGEST_GAP_S
from lowmere.core.grid.history import Week
from lowmere.core.grid.samples import Sample
from lowmere.core.grid.site import Site

JUMP = math.sqrt(KILO)  # A figure that moves by this factor at once is nearer to another unit than its own.
SETTLED = 3  # samples before a move, and after it
KEPT_S = 2 * SOLAR_LATE_S  # for a move to show in every figure, with settled samples on either side
TWILIGHT_S = 600.0  # Sun of a few watts, at dawn or dusk, changes by more than MATCH in this time.
TOLERANCE_KW = 1.0  # in a quarter-hour's mean. A meter in whole kW is no more exact.
SUNNY_DAYS = 3  # of the week, which then has the whole of one day's sun, even if it began at noon


class Misreading(Enum):
    """A way in which one figure can be wrong: its name, the factor that puts it right, and words for it."""

    GRID_REVERSED = "grid_kw", -1.0, "the grid figure may be reversed"
    GRID_TOO_SMALL = "grid_kw", KILO, "the grid figure may be 1,000 times too small"
    SOLAR_TOO_SMALL = "solar_kw", KILO, "the solar figure may be 1,000 times too small"
    SOLAR_TOO_LARGE = "solar_kw", 1 / KILO, "the solar figure may be 1,000 times too large"

    def __init__(self, figure: str, times: float, words: str) -> None:
        self.figure, self.times, self.words = figure, times, words

    def shown_kw(self, sample: Sample) -> float:
        """The figure as it was read."""
        return float(getattr(sample, self.figure))

    def error_kw(self, sample: Sample) -> float:
        """By how much the true demand would be above the sample's."""
        return (self.times - 1) * self.shown_kw(sample)

    def demand_kw(self, sample: Sample) -> float:
        """The true demand, if the figure is wrong in this way."""
        return sample.demand_kw + self.error_kw(sample)


# The cross-check's suspicion may be of the battery's sign too, so it is a cause by itself.
Cause = Misreading | Condition


class Doubts(NamedTuple):
    """What one sample has shown."""

    errors_kw: dict[Cause, float]  # in its demand, by each cause that is open and possible
    ruled_out: set[Cause]  # for all samples since the last break
    broken: set[Cause]  # The figure may have been put right, so no later proof covers earlier samples.


class MisreadingWatch:
    """Give it each sample that was believed."""

    def __init__(self, health: Health) -> None:
        self._health = health
        self._open: set[Misreading] = set()
        self._opened_s = dict.fromkeys(Misreading, -math.inf)  # Evidence from before then is out of date.
        self._last: dict[Misreading, Sample] = {}  # in which its figure showed anything
        self._recent: deque[Sample] = deque()
        self._steady_sun = Sample(
            0.0, 0.0, 0.0, 0.0, "", math.inf
        )  # since which solar has stayed within MATCH

    def sampled(self, sample: Sample, site: Site, week: Callable[[], Week], is_followed: bool) -> Doubts:
        """Take a sample. It `is_followed` if it shows the meter following a step of the setpoint."""
        step_kw = least_step_kw(site.battery.kw)
        self._remember(sample, step_kw)
        doubts = Doubts({}, set(), set())
        for each in Misreading:
            if each.figure == "solar_kw" and sample.solar_kw <= 0:
                continue
            if self._follow(each, sample, step_kw):
                doubts.broken.add(each)
            if each in self._open and self._is_ruled_out(each, site, week, is_followed):
                doubts.ruled_out.add(each)
                self._open.remove(each)
            elif each in self._open and _is_possible(each, sample, week, step_kw):
                doubts.errors_kw[each] = each.error_kw(sample)
        if Condition.RUNS_WHILE_SUSPECT in self._health:
            doubts.errors_kw[Condition.RUNS_WHILE_SUSPECT] = 2 * max(
                abs(sample.grid_kw), abs(sample.battery_kw)
            )
        if Misreading.GRID_REVERSED in doubts.broken:
            doubts.broken.add(Condition.RUNS_WHILE_SUSPECT)
        if self._health.trust is Trust.SOUND:
            doubts.ruled_out.add(Condition.RUNS_WHILE_SUSPECT)
        return doubts

    def _follow(self, misreading: Misreading, now: Sample, step_kw: float) -> bool:
        """Open a misreading that may have begun by this sample. Returns whether its run is broken."""
        last, self._last[misreading] = self._last.get(misreading), now
        # Solar that is too large is a fault by every noon, so a night need not break its run.
        is_large = misreading is Misreading.SOLAR_TOO_LARGE
        is_back = not last or now.taken_s > last.taken_s + (TWILIGHT_S if is_large else LONGEST_GAP_S)
        if not last or is_back or _may_begin(misreading, last, now, step_kw):
            self._open.add(misreading)
            self._opened_s[misreading] = now.taken_s
        return not last or (is_back and not is_large) or _is_put_right(misreading, last, now, step_kw)

    def _remember(self, sample: Sample, step_kw: float) -> None:
        now_s, recent = sample.taken_s, self._recent
        last = recent[-1] if recent else sample
        if now_s > last.taken_s + LONGEST_GAP_S or sample.has_solar != last.has_solar:
            recent.clear()
        recent.append(sample)
        while recent[0].taken_s < now_s - KEPT_S:
            recent.popleft()
        is_steady = len(recent) > 1 and matches(sample.solar_kw, self._steady_sun.solar_kw)
        if sample.solar_kw <= step_kw or not is_steady:
            self._steady_sun = sample

    def _is_ruled_out(
        self, misreading: Misreading, site: Site, week: Callable[[], Week], is_followed: bool
    ) -> bool:
        """Whether the figure can't be misread in this way now."""
        now, step_kw = self._recent[-1], least_step_kw(site.battery.kw)
        match misreading:
            case Misreading.GRID_REVERSED:
                is_proved = is_followed
            case Misreading.GRID_TOO_SMALL:
                is_proved = abs(now.grid_kw) > faint_grid_kw(site) or self._is_noise(site)
            case Misreading.SOLAR_TOO_SMALL:
                is_proved = now.solar_kw > faint_solar_kw(site)
            case Misreading.SOLAR_TOO_LARGE:
                is_proved = now.taken_s >= self._steady_sun.taken_s + TWILIGHT_S and not _is_dark(week())
        return (
            is_proved
            or self._has_followed_move(misreading, step_kw)
            or self._is_impossible(misreading, step_kw)
        )

    def _is_noise(self, site: Site) -> bool:
        """Whether the meter, made 1,000 times larger, would jump by the farm's whole size at most samples."""
        size_kw, recent = faint_grid_kw(site) / SIZES, self._recent
        jumps = sum(abs(now.grid_kw - last.grid_kw) > size_kw for last, now in pairwise(recent))
        return recent[-1].taken_s - recent[0].taken_s > SOLAR_LATE_S and jumps > len(recent) / 2

    def _has_followed_move(self, misreading: Misreading, step_kw: float) -> bool:
        """Whether the battery or the sun has moved, and the demand stayed as shown, but not as misread."""
        recent, now = list(self._recent), self._recent[-1]
        for start, first in enumerate(recent[: 1 - 2 * SETTLED]):
            moved_kw = abs(now.battery_kw - now.solar_kw - first.battery_kw + first.solar_kw)
            if (
                moved_kw > step_kw
                and abs(misreading.demand_kw(now) - misreading.demand_kw(first)) > moved_kw / 2
            ):
                shown_kw = [each.demand_kw for each in recent[start : start + SETTLED] + recent[-SETTLED:]]
                if max(shown_kw) - min(shown_kw) < MATCH * moved_kw:
                    return True
        return False

    def _is_impossible(self, misreading: Misreading, step_kw: float) -> bool:
        """Whether a sample since it opened would have a demand below 0, even after late figures caught up."""
        recent, times = self._recent, {misreading.figure: misreading.times}
        start_s, end_s = self._opened_s[misreading], recent[-1].taken_s - SOLAR_LATE_S
        if not (old := [each for each in recent if start_s <= each.taken_s <= end_s]):
            return False
        grid_kw = old[-1].grid_kw * times.get("grid_kw", 1)
        solar_kw = max(each.solar_kw for each in recent) * times.get("solar_kw", 1)
        battery_kw = min(each.battery_kw for each in recent)
        return grid_kw - battery_kw + solar_kw < -step_kw - ERROR * (abs(solar_kw) + abs(battery_kw))


def _may_begin(misreading: Misreading, last: Sample, now: Sample, step_kw: float) -> bool:
    """Whether the figure could have gone wrong between two samples, and look like this."""
    was_kw, now_kw = misreading.shown_kw(last), misreading.shown_kw(now)
    if misreading.figure == "grid_kw" and abs(was_kw) < step_kw:  # Near 0, it looks the same either way.
        return True
    if misreading.times < 0:
        return was_kw * now_kw < 0
    return abs(was_kw) > JUMP * abs(now_kw) if misreading.times > 1 else abs(now_kw) > JUMP * abs(was_kw)


def _is_put_right(misreading: Misreading, last: Sample, now: Sample, step_kw: float) -> bool:
    """Whether the figure has jumped to what the last one would have meant, and no other figure has moved."""
    was_kw, now_kw = misreading.shown_kw(last), misreading.shown_kw(now)
    jump_kw = abs(now_kw - was_kw)
    is_alone = abs(now.demand_kw - last.demand_kw) > jump_kw / 2
    meant_kw = misreading.times * was_kw
    return jump_kw > step_kw and is_alone and matches(now_kw, meant_kw) and abs(now_kw - meant_kw) < DRIFT_KW


def _is_possible(misreading: Misreading, sample: Sample, week: Callable[[], Week], step_kw: float) -> bool:
    """Whether this one sample could have been misread, by its demand and by the week's sun at this time."""
    match misreading:
        case Misreading.GRID_REVERSED:
            return misreading.demand_kw(sample) > -LEAST_KW
        case Misreading.SOLAR_TOO_SMALL:
            return not _is_dark(week())
        case Misreading.SOLAR_TOO_LARGE:
            is_unusual = sample.solar_kw > step_kw and sample.solar_kw > 2 * _most_sun_kw(week())
            return is_unusual and misreading.demand_kw(sample) > LEAST_KW
    return True


def _is_dark(week: Week) -> bool:
    """Whether the week has had sun, but none at this time of day. A sensor's offset is then no misreading."""
    sunny_days = (week.is_sound & (week.solar_kw > TOLERANCE_KW)).any(1).sum()
    return bool(sunny_days >= SUNNY_DAYS and _most_sun_kw(week) < TOLERANCE_KW)


def _most_sun_kw(week: Week) -> float:
    return float(week.solar_kw[:, 0].max())
