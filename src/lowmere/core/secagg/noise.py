"""Noise in the sum, so that many sums over changing sets of farms can't be solved for one farm.

Each group of keepers adds a third of it, so it is as large in a sum of 8 farms as in one of 900.
"""

import math
from typing import Annotated

import numpy as np
from msgspec import Meta

from lowmere.core.grid.site import Feeder
from lowmere.core.secagg.field import stream
from lowmere.core.secagg.keepers import GROUPS
from lowmere.core.secagg.ranges import UNITS_PER_KW, Integers

# Chosen by attacking the sum: see docs/results.md.
FULL_NOISE_KW = 200.0
MOST_OF_CAP = 0.015
NOISE_MEAN = math.sqrt(
    GROUPS
)  # times `noise_kw`: what the noise adds to each value of the hourly sum, on average
NoiseFloor = Annotated[float, Meta(ge=0, le=FULL_NOISE_KW)]


def group_noise(secret: bytes, count: int, noise_kw: float) -> Integers:
    """One group's part of the hourly sum's noise, in units. It is never negative, so the sum stays a bound.

    The groups' three exponentials add up to a gamma whose deviation is `noise_kw`. That tails off on both
    sides of its mean, so n sums leave about 1/sqrt(n) of it, where one exponential would leave 1/n.
    A bell would need a margin of five deviations, and this takes NOISE_MEAN.
    """
    uniform = (stream(secret, b"noise", count) + 0.5) / 2**31
    noise: Integers = (-np.log(uniform) * noise_kw * NOISE_MEAN / GROUPS * UNITS_PER_KW).astype(np.int64)
    return noise


def noise_for(cap_kw: float) -> float:
    """The default noise for a feeder with this cap, in kW.

    It has one farm to hide, so a larger feeder needs no more; a smaller one can't spare as much of its cap.
    """
    return min(FULL_NOISE_KW, MOST_OF_CAP * cap_kw)


def noise_on(feeder: Feeder) -> float:
    """The default noise in each of a feeder's totals, in kW: what its smallest branch can spare."""
    return noise_for(feeder.smallest_cap_kw)
