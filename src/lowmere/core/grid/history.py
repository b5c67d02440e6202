"""One farm's recent meter readings. They never leave the farm.

A reading is *sound* unless it is missing, zero or negative, one of a stuck run, or a spike. Only sound
readings make the baseline. Any other is replaced by the worst sound one at its time of day, so a bad meter
can't shrink the checked sum. A spike may be real, so what it was above that is kept apart.
"""

from typing import NamedTuple

import numba
import numpy as np
from numpy.typing import NDArray

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import DAY, Site

WEEK_DAYS = 7
# Training replays yesterday with the week before it; one more day lets a round be answered late.
KEPT = (WEEK_DAYS + 2) * DAY
MAX_READING_KW = 100_000.0  # no farm draws this: it is a meter fault
STUCK = 4  # equal readings in a row
EQUAL_KW = 1e-6  # Means of equal samples differ by rounding, and no meter shows so little.
SPIKE = 3.0  # times the farm's ordinary peak
LONGEST_SPIKE = 3  # intervals; a longer one is taken for real load
WEEK = WEEK_DAYS * DAY
UNSOUND = -1.0, 0.0  # a demand and solar that stand for a reading which was taken, but may be wrong


class Week(NamedTuple):
    """The seven days before some interval `now`, oldest first, gaps filled. Column j is the time of day
    of `now + j`, so it holds only readings that are at least a day older than that interval."""

    demand_kw: Floats  # day x column
    solar_kw: Floats
    baseline_kw: Floats  # mean of demand - solar over the sound readings; 0 where there are none
    known: int  # columns with at least one reading
    spikes_kw: Floats  # day x column: how far a spike was above the `demand_kw` that replaced it; else 0
    is_sound: NDArray[np.bool_]  # day x column: which readings were not replaced
    is_missing: NDArray[np.bool_]  # day x column: which had no reading at all


def assumed_demand_kw(site: Site) -> float:
    """The demand that a farm with no readings is taken to have: its share, or its battery's kW if larger."""
    return float(max(site.share_kw, site.battery.kw))


class MeterHistory:
    """The last nine days of one farm's demand and solar, in kW by interval."""

    def __init__(self, unknown_kw: float) -> None:
        """`unknown_kw` is the least demand assumed at a time of day that has never been metered."""
        self._unknown_kw, self._peak_kw = unknown_kw, 0.0
        self._intervals = np.full(KEPT, np.iinfo(np.int64).min, np.int64)
        self._kw = np.full((2, KEPT), np.nan)

    @classmethod
    def of(cls, site: Site) -> "MeterHistory":
        """An empty history, which assumes `assumed_demand_kw`."""
        return cls(assumed_demand_kw(site))

    def assume_as_for(self, site: Site) -> None:
        """Keeps the readings, and assumes for unmetered times what an empty history of this site would."""
        self._unknown_kw = self.of(site)._unknown_kw

    def assume_no_less_than_for(self, site: Site) -> None:
        """As `assume_as_for`, but never lowers the assumption: a farm that gives up share is no smaller."""
        self._unknown_kw = max(self._unknown_kw, self.of(site)._unknown_kw)

    def observe(self, interval: int, demand_kw: float, solar_kw: float) -> None:
        """Records one interval's mean kW. NaN is a missing reading. The same interval again replaces it."""
        if not (abs(demand_kw) <= MAX_READING_KW and abs(solar_kw) <= MAX_READING_KW):
            demand_kw = solar_kw = np.nan
        place = interval % KEPT
        self._intervals[place], self._kw[0, place], self._kw[1, place] = interval, demand_kw, solar_kw

    def most_solar_kw(self, now: int) -> float:
        """The most sun at this time of day in the week before interval `now`."""
        return max(float(self.week_before(now).solar_kw[:, 0].max()), 0.0)

    def metered_slots(self, now: int) -> int:
        """How many times of day have a reading in the week before `now`."""
        return self.week_before(now).known

    def record(self, first_interval: int, demand_kw: Floats, solar_kw: Floats) -> None:
        """Records the mean kW of consecutive intervals."""
        intervals = (first_interval + np.arange(len(demand_kw)))[-KEPT:]
        kw = np.array([demand_kw[-KEPT:], solar_kw[-KEPT:]], np.float64)
        kw[:, ~(np.abs(kw) <= MAX_READING_KW).all(0)] = np.nan
        self._intervals[intervals % KEPT] = intervals
        self._kw[:, intervals % KEPT] = kw

    def at(self, interval: int) -> tuple[float, float]:
        """Demand and solar; both NaN if either is missing, or if the meter seems to be hiding load."""
        return (
            (np.nan, np.nan) if _hides_load(self._intervals, self._kw, interval) else self.as_read(interval)
        )

    def may_hide_load(self, interval: int) -> bool:
        """Whether the reading is missing, or `at` doubts it and the week had more demand at this time."""
        if not np.isnan(self.at(interval)[0]):
            return False
        return not self.as_read(interval)[0] >= self.week_before(interval).demand_kw[:, 0].max()

    def as_read(self, interval: int) -> tuple[float, float]:
        """Demand and solar; both NaN if either is missing."""
        if self._intervals[interval % KEPT] != interval:
            return np.nan, np.nan
        return float(self._kw[0, interval % KEPT]), float(self._kw[1, interval % KEPT])

    def demand_rise(self, since: int, now: int) -> float:
        """By what fraction the day before interval `now` had more demand than the days before `since`.

        Those are the whole days, up to a week, that are still kept. It is 0 for a fall, or with no readings.
        """
        days = min(WEEK_DAYS, (KEPT - 1 - (now - since)) // DAY)
        before_kw, _ = _span(self._intervals, self._kw, since - days * DAY, max(days, 0) * DAY)
        latest_kw, _ = _span(self._intervals, self._kw, now - DAY, DAY)
        before_kw, latest_kw = before_kw[before_kw > 0], latest_kw[latest_kw > 0]
        if not len(before_kw) or not len(latest_kw):
            return 0.0
        return max(float(latest_kw.mean() / before_kw.mean()) - 1, 0.0)

    def week_before(self, now: int) -> Week:
        """The seven days before interval `now`, with faulty readings mended."""
        *week, peak_kw = _clean_week(self._intervals, self._kw, now, max(self._unknown_kw, self._peak_kw))
        self._peak_kw = max(self._peak_kw, peak_kw)  # A meter may die for longer than we keep readings.
        return Week(*week)


@numba.njit(cache=True)
def _span(intervals, kw, first, count):  # type: ignore[no-untyped-def]
    """Demand and solar for `count` intervals from `first`, out of the ring buffer; NaN where missing."""
    demand, solar, place = np.empty(count), np.empty(count), first % KEPT
    for index in range(count):
        held = intervals[place] == first + index
        demand[index], solar[index] = (kw[0, place], kw[1, place]) if held else (np.nan, np.nan)
        place = place + 1 if place + 1 < KEPT else 0
    return demand, solar


@numba.njit(cache=True)
def _hides_load(intervals, kw, interval):  # type: ignore[no-untyped-def]
    """Whether the meter seems to show too little load in this interval.

    It does if it has shown none for a day, or is dead or stuck at under half of a recent day's at this time.
    """
    demand, _ = _span(intervals, kw, interval - DAY + 1, DAY)
    if _alive(demand)[-1]:
        return False
    if not (demand > 0).any():
        return True  # The plan would buy energy for load that is only assumed.
    for day in range(1, WEEK_DAYS + 1):
        place = (interval - day * DAY) % KEPT
        if intervals[place] == interval - day * DAY and kw[0, place] > max(2 * demand[-1], 0.0):
            return True
    return False


@numba.njit(cache=True)
def _alive(demand):  # type: ignore[no-untyped-def]
    """Which readings are positive, and not in a run of STUCK equal ones."""
    alive, run = np.empty(len(demand), np.bool_), 0
    for index in range(len(demand)):
        alive[index] = demand[index] > 0
        run = run + 1 if index and abs(demand[index] - demand[index - 1]) <= EQUAL_KW else 1
        if run >= STUCK:
            for back in range(STUCK):
                alive[index - back] = False
    return alive


@numba.njit(cache=True)
def _ordinary_peak(values, alive):  # type: ignore[no-untyped-def]
    """A level that the farm reaches on every day, or always at some time of day. Spikes can't raise it."""
    every_day, always = np.inf, 0.0
    for day in range(WEEK_DAYS):
        highest = 0.0
        for index in range(day * DAY, (day + 1) * DAY):
            if alive[index]:
                highest = max(highest, values[index])
        if highest > 0:
            every_day = min(every_day, highest)
    for column in range(DAY):
        lowest, count = np.inf, 0
        for index in range(column, WEEK, DAY):
            if alive[index]:
                lowest, count = min(lowest, values[index]), count + 1
        if count > 1:
            always = max(always, lowest)
    return max(every_day, always)


@numba.njit(cache=True)
def _drop_spikes(values, above_kw, demand, alive):  # type: ignore[no-untyped-def]
    run = 0
    for index in range(WEEK + 1):
        if index < WEEK and abs(values[index]) > above_kw:
            run += 1
            continue
        if run <= LONGEST_SPIKE:
            for spike in range(index - run, index):
                demand[spike], alive[spike] = np.nan, False
        run = 0


@numba.njit(cache=True)
def _clean_week(intervals, kw, now, unknown_kw):  # type: ignore[no-untyped-def]
    # Runs are found from a little earlier, so that a reading's verdict doesn't change as it ages.
    demand, solar = _span(intervals, kw, now - WEEK - STUCK, WEEK + STUCK)
    sound, demand, solar = _alive(demand)[STUCK:], demand[STUCK:], solar[STUCK:]
    peak_kw, as_read, missing = _ordinary_peak(demand, sound), demand.copy(), np.isnan(demand)
    _drop_spikes(demand, SPIKE * peak_kw, demand, sound)
    _drop_spikes(solar, SPIKE * peak_kw + 2 * SPIKE * _noon_kw(solar), demand, sound)
    highest_kw, working = unknown_kw, False
    for index in range(WEEK):
        if demand[index] > 0:
            highest_kw, working = max(highest_kw, demand[index]), True
    baseline, known = np.zeros(DAY), 0
    for column in range(DAY):
        baseline[column], metered = _fill_column(demand, solar, sound, column, working, highest_kw)
        known += metered
    shape, peak_kw = (WEEK_DAYS, DAY), peak_kw if peak_kw < np.inf else 0.0
    for index in range(WEEK):
        as_read[index] = as_read[index] - demand[index] if as_read[index] > demand[index] else 0.0
    spikes, is_sound, is_missing = as_read.reshape(shape), sound.reshape(shape), missing.reshape(shape)
    return demand.reshape(shape), solar.reshape(shape), baseline, known, spikes, is_sound, is_missing, peak_kw


@numba.njit(cache=True)
def _noon_kw(solar):  # type: ignore[no-untyped-def]
    """The most sun that lasted an hour or so: a dull day says nothing about the panels."""
    noon_kw = 0.0
    for index in range(0, WEEK, 4):
        level_kw = min(solar[index], solar[index + 3])
        if level_kw > noon_kw and solar[index + 3] >= level_kw:
            noon_kw = level_kw
    return noon_kw


@numba.njit(cache=True, inline="always")
def _fill_column(demand, solar, sound, column, working, highest_kw):  # type: ignore[no-untyped-def]
    """Mends one time of day in place. Returns its baseline, and whether it was ever metered."""
    any_sound = False
    for index in range(column, WEEK, DAY):
        any_sound |= sound[index]
    count, total_kw, most_kw, least_sun_kw = 0, 0.0, 0.0, np.inf
    for index in range(column, WEEK, DAY):
        # A working meter that is flat at this time on every day shows a steady load, not a fault.
        sound[index] |= working and not any_sound and demand[index] >= 0
        if sound[index]:
            count, total_kw = count + 1, total_kw + demand[index] - solar[index]
            most_kw, least_sun_kw = max(most_kw, demand[index]), min(least_sun_kw, solar[index])
    if not count:
        most_kw, least_sun_kw = highest_kw, 0.0
    for index in range(column, WEEK, DAY):
        if not sound[index]:
            demand[index] = demand[index] if demand[index] > most_kw else most_kw
            solar[index] = least_sun_kw
    return total_kw / max(count, 1), count > 0
