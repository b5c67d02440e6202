"""What a dairy farm uses and generates, built up from its machines.

The figures are plausible orders of magnitude, not fitted to any real farm's meter.
Arrays are farm x interval, starting at midnight; the farms keep UTC.
"""

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import DAY

ROBOTIC_FRACTION = 0.2

# kWh per cow and day
MILKING_KWH = 0.35  # Vacuum and milk pumps.
COOLING_KWH = 0.45
WATER_KWH = 0.35
BASE_KWH = 0.35  # Lights, scrapers, drinking water.


def demand_kw_per_cow(rng: np.random.Generator, farms: int, delay_h: Floats) -> Floats:
    """Demand in kW per cow, as farm x interval, for as many days as `delay_h` has.

    `delay_h` says, for each day, how much later than usual evening milking starts.
    """
    days = len(delay_h)

    def habit(mean: float, spread: float) -> Floats:
        return np.clip(rng.normal(mean, spread, (farms, 1, 1)), mean - 2 * spread, mean + 2 * spread)

    def today(usual_h: Floats) -> Floats:
        return usual_h + rng.normal(0, 0.2, (farms, days, 1))

    milking_h = habit(2.2, 0.45)
    morning, evening = today(habit(6.0, 0.7)), today(habit(16.3, 0.8)) + delay_h[:, None]
    # The tank keeps cooling after the last cow, and the wash water is reheated once it has been used.
    parlour = sum(
        part * MILKING_KWH * _run(start, milking_h)
        + part * COOLING_KWH * _run(start + 0.3, milking_h + 1.5)
        + part * WATER_KWH * _run(start + milking_h, habit(2.5, 0.5))
        for start, part in ((morning, 0.55), (evening, 0.45))
    )
    # Robots milk round the clock as cows wander in, and stop for three washes.
    first_wash = habit(3.5, 1.2)
    visits = rng.gamma(8, 1 / 8, (farms, days, DAY))
    robots = visits * (1.4 * MILKING_KWH + COOLING_KWH) / 24 + sum(
        WATER_KWH / 3 * _run(today(first_wash + 8 * wash), habit(1.2, 0.2)) for wash in range(3)
    )
    robotic = rng.random((farms, 1, 1)) < ROBOTIC_FRACTION
    demand = np.where(robotic, robots, parlour) + habit(1, 0.2) * BASE_KWH / 24
    demand *= rng.lognormal(0, 0.06, (farms, days, 1)) * rng.uniform(0.88, 1.12, demand.shape)
    return demand.reshape(farms, -1)


def sky(rng: np.random.Generator, days: int) -> Floats:
    """Solar output per kW of panels, for all farms alike: a spring sun, weather, and passing clouds."""
    hour = (np.arange(days * DAY) % DAY + 0.5) / 4
    sun = np.cos((hour - 12.5) / 13.5 * np.pi).clip(0) ** 1.4
    clearness = 0.6 + 0.25 * wander(rng, days, DAY) + 0.12 * wander(rng, days, 5)
    return np.asarray(0.85 * sun * clearness.clip(0.08, 1))


def wander(rng: np.random.Generator, days: int, step: int) -> Floats:
    """A curve of about unit spread that takes a new turn every `step` intervals."""
    knots = np.arange(0, days * DAY + step, step)
    return np.asarray(np.interp(np.arange(days * DAY), knots, rng.standard_normal(len(knots))))


def _run(start_h: Floats, length_h: Floats) -> Floats:
    """The mean power, in each interval of each day, of a machine that uses 1 kWh in one steady run."""
    since_h = np.arange(DAY) / 4 - start_h
    power = 4 * ((since_h + 0.25).clip(0, length_h) - since_h.clip(0, length_h)) / length_h
    past_midnight = 4 * (length_h - (since_h + 24)).clip(0, 0.25) / length_h
    return np.asarray(power + np.roll(past_midnight, 1, axis=1))
