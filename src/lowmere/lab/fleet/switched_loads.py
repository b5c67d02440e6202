"""Loads that switch on and off by themselves, which make a farm's demand spiky and hard to forecast.

Thermostats and occasional machines are each farm's own. The weather and the time switches are shared, so
they move the whole feeder, by the day and within minutes. Arrays are farm x interval, starting at midnight.
journal/fixes/live-loop/spiky-fleet.md compares the result with measured meters.
"""

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import DAY
from lowmere.lab.fleet import dairy

PARLOUR = 0.3  # the part of `dairy`'s demand that is kept beside these loads
# kW for each cow, at the median farm
HEATING_KW = 0.17  # A heat pump or a room heater, on a thermostat.
STORAGE_KW = 0.2  # Water heaters and ice banks, on a time switch.
MACHINE_KW = 0.2  # A slurry pump, a feed mill.

SWITCH_HOURS = (19.0, 20.0, 22.0, 1.0, 3.0, 12.5)
SWITCH_CHANCES = (0.15, 0.2, 0.25, 0.25, 0.2, 0.1)  # that a farm has a heater on each
MACHINE_RUNS_A_DAY = 1.0


def cold(rng: np.random.Generator, days: int) -> Floats:
    """The need for heat, for all farms alike: about 1, with spells of several days and a change each day."""
    spells = np.sin(2 * np.pi * (np.arange(days * DAY) / DAY / rng.uniform(16, 24) + rng.random()))
    changes = 0.08 * dairy.wander(rng, days, DAY) + 0.08 * dairy.wander(rng, days, 10)
    return np.asarray(np.exp(0.27 * spells + changes))


def switch_hours(rng: np.random.Generator, days: int) -> Floats:
    """Switch x day: when the network operator's signal closes each time switch. Some days it is moved."""
    shape = len(SWITCH_HOURS), days
    moved_h = rng.choice([-0.5, 0, 0.5, 1], shape, p=[0.08, 0.76, 0.08, 0.08])
    return np.asarray(np.array(SWITCH_HOURS)[:, None] + moved_h)


def demand_kw_per_cow(
    rng: np.random.Generator, dairy_kw: Floats, cold: Floats, switch_hours: Floats
) -> Floats:
    """The farms' demand with switched loads, given the regular demand of `dairy.demand_kw_per_cow`."""
    farms, days = len(dairy_kw), len(cold) // DAY

    def rating(median_kw: float) -> Floats:
        return median_kw * rng.lognormal(0, 0.5, (farms, 1))

    busy = np.repeat(rng.lognormal(0, rng.uniform(0.03, 0.3, (farms, 1)), (farms, days)), DAY, axis=1)
    duty = (rng.uniform(0.1, 0.4, (farms, 1)) * cold * busy).clip(0, 0.9)
    heating = _on_and_off(rng, duty, rng.uniform(1, 2.2, farms))
    run_intervals = rng.uniform(2, 6, farms)
    machines = _on_and_off(rng, MACHINE_RUNS_A_DAY * run_intervals[:, None] / DAY * busy, run_intervals)
    storage = np.zeros_like(dairy_kw)
    for hours, chance in zip(switch_hours, SWITCH_CHANCES, strict=True):
        start = 4 * (hours + 24 * np.arange(days))
        length_h = rng.uniform(0.7, 2.5, (farms, 1)) * rng.lognormal(0, 0.3, (farms, days))
        length_h *= (cold * busy)[:, start.astype(int)]
        storage += (rng.random((farms, 1)) < chance) * _timed_runs(start, 4 * length_h, len(cold))
    switched_kw = rating(HEATING_KW) * heating + rating(STORAGE_KW) * storage + rating(MACHINE_KW) * machines
    return np.asarray(PARLOUR * dairy_kw + switched_kw)


def _on_and_off(rng: np.random.Generator, duty: Floats, run_intervals: Floats) -> Floats:
    """The part of each interval that a machine is on: `duty` of the time, in runs of that mean length."""
    is_on, luck = np.zeros(duty.shape, bool), rng.random(duty.shape)
    stops = 1 / run_intervals
    for at in range(1, duty.shape[1]):
        starts = stops * duty[:, at] / (1 - duty[:, at])
        is_on[:, at] = np.where(is_on[:, at - 1], luck[:, at] > stops, luck[:, at] < starts)
    late = rng.random((len(duty), 1)) / 2  # No machine keeps to the meter's quarter-hours.
    return np.asarray((1 - late) * is_on + late * np.roll(is_on, 1, axis=1))


def _timed_runs(start: Floats, length: Floats, intervals: int) -> Floats:
    """The part of each interval that daily runs cover, from `start` (day) for `length` (farm x day)."""
    covered = np.zeros((len(length), intervals))
    for day, first in enumerate(start.astype(int)):
        since = np.arange(min(DAY, intervals - first))
        covered[:, first : first + DAY] += (length[:, day, None] - since).clip(0, 1)
    return covered
