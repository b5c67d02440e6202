"""The peaks that a farm declares, by which it is reserved for whenever it is missing from a sum.

They go in the clear (P5), so they are rounded up, and are of the week that ended at midnight UTC. A change
then shows neither the hour nor the size of any reading. Only load beyond the connection is declared at once.
"""

from typing import NamedTuple

import numpy as np

from lowmere.core.grid.arrays import Bools, Floats, pack
from lowmere.core.grid.history import WEEK, MeterHistory, Week
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR, Site
from lowmere.core.limits.scales import DAY_PARTS

# Each figure is rounded up to a power of its grain, in kW. The more it says of one reading, the coarser.
USUAL_GRAIN, HIGHEST_GRAIN, BEYOND_GRAIN = 1.1, 1.25, 2.0
CONNECTION_SLACK = 1.1  # Load up to this many times the connection counts, but may be the meter's error.
ALL_DAY = 0, 24


class Declaration(NamedTuple):
    """A farm's peaks. One with under a day of readings declares nothing, unless they pass its listing."""

    peaks: bytes = b""  # its usual peaks: the highest of the week's mean demand in each of DAY_PARTS, packed
    highest_kw: float = 0.0  # its declared peak: the week's highest demand
    has_sun: bool = True  # whether it generated anything in that week. If not, it has nothing to export.
    gap_end: int = 0  # the `last_gap_end` of the last seven days
    sun_hours: tuple[int, int] = ALL_DAY  # the first hour in UTC in which it may generate, and for how many


def declaration(site: Site, history: MeterHistory, now: int, unmeasured_kw: float = 0.0) -> Declaration:
    """The farm's declaration in interval `now`. Its demand may be `unmeasured_kw` above any reading."""
    latest, week = history.week_before(now), history.week_before(now - now % DAY)
    import_kw, _ = site.connection_kw
    load_kw = max(
        (each.is_sound.any(0) * (possible_demand_kw(site, each) - each.solar_kw)).max()
        for each in (week, latest)
    )
    if latest.known < DAY and load_kw <= import_kw:
        return Declaration()
    usual_kw, sun_hours = possible_demand_kw(site, week).mean(0), _sun_hours(week)
    if week.known < DAY:
        week, usual_kw = latest, np.roll(possible_demand_kw(site, latest).mean(0), now % DAY)
    highest_kw = rounded_up(possible_demand_kw(site, week).max() + unmeasured_kw, HIGHEST_GRAIN).clip(
        max=import_kw
    )
    if load_kw > import_kw:
        highest_kw = import_kw + rounded_up(load_kw - import_kw, BEYOND_GRAIN)
        if load_kw <= CONNECTION_SLACK * import_kw:  # Rounding must not get it named.
            highest_kw = highest_kw.clip(max=CONNECTION_SLACK * import_kw)
    peaks_kw = rounded_up(usual_kw.reshape(DAY_PARTS, -1).max(1), USUAL_GRAIN)
    has_sun = bool(week.solar_kw.any() or latest.solar_kw.any())
    peaks = pack(np.minimum(peaks_kw, highest_kw))
    return Declaration(peaks, float(highest_kw), has_sun, last_gap_end(latest, now), sun_hours)


def _sun_hours(week: Week) -> tuple[int, int]:
    """All but the longest night of a week that ends at midnight. That is cut short, since days lengthen."""
    is_dark = (week.is_sound.any(0) & ~week.solar_kw.any(0)).reshape(24, -1).all(1)
    is_dark &= np.roll(is_dark, 1) & np.roll(is_dark, -1)
    if is_dark.all() or not is_dark.any():
        return ALL_DAY
    sunny = np.flatnonzero(~is_dark)
    nights = np.diff(sunny, prepend=sunny[-1] - 24) - 1  # before each sunny hour
    return int(sunny[nights.argmax()]), int(24 - nights.max())


def long_gaps(week: Week) -> Bools:
    """Day x column: the intervals of each hour or more with no reading."""
    is_missing = week.is_missing.ravel()
    gap = np.cumsum(~is_missing)
    is_long: Bools = is_missing & (np.bincount(gap, is_missing)[gap] >= INTERVALS_PER_HOUR)
    return is_long.reshape(-1, DAY)


def last_gap_end(week: Week, now: int) -> int:
    """The interval after the last of the `long_gaps` in the week before `now`; 0 if there is none."""
    places = np.flatnonzero(long_gaps(week))
    return now - WEEK + int(places[-1]) + 1 if len(places) else 0


def possible_demand_kw(site: Site, week: Week) -> Floats:
    """The week's demand, with each spike that the farm's connection, battery and sun could have supplied.

    One that comes at the same time on two days counts whatever its size, since the listing may be too low.
    """
    read_kw = week.demand_kw + week.spikes_kw
    most_kw = site.connection_kw[0] + site.battery.kw + week.solar_kw
    is_routine = (week.spikes_kw > 0).sum(0) > 1
    return np.where((read_kw <= most_kw) | is_routine, read_kw, week.demand_kw)


def rounded_up(kw: Floats | float, grain: float) -> Floats:
    """The next power of `grain`, and at least 1 kW."""
    rounded_kw: Floats = grain ** np.ceil(np.log(np.maximum(kw, 1.0)) / np.log(grain))
    return rounded_kw
