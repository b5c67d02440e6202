"""Noise in the sum, so that many sums over changing sets of farms can't be solved for one farm.

Each group of keepers adds a third of it, so it is as large in a sum of 8 farms as in one of 900.
"""

from typing import Annotated

import numpy as np
from msgspec import Meta

from lowmere.core.secagg.field import stream
from lowmere.core.secagg.ranges import UNITS_PER_KW, Integers

# Chosen by attacking the sum: see docs/security.md.
FULL_NOISE_KW = 200.0
MOST_OF_CAP = 0.015
NOISE_MEAN = 1.0  # times `noise_kw`: what the noise adds to each value of the hourly sum, on average
NoiseFloor = Annotated[float, Meta(ge=0, le=FULL_NOISE_KW)]


def group_noise(secret: bytes, count: int, noise_kw: float) -> Integers:
    """One group's part of the noise, in units. It is never negative, so the noisy sum stays an upper bound.

    Three parts of Gamma(1/3, noise_kw) add up to an exponential whose mean and standard deviation are both
    noise_kw. A group's members must agree on it whatever their numpy, so it is drawn here, by Johnk's method.
    """
    tries = 2 * count + 200  # Four in five are accepted.
    first, second, third = (stream(secret, b"noise", 3 * tries).reshape(3, tries) + 0.5) / 2**31
    x, y = first * first * first, second * np.sqrt(second)
    gamma = (-np.log(third) * x / (x + y))[x + y <= 1][:count]
    noise: Integers = (gamma * noise_kw * UNITS_PER_KW).astype(np.int64)
    return noise


def noise_for(cap_kw: float) -> float:
    """The default noise for a feeder with this cap, in kW.

    It has one farm to hide, so a larger feeder needs no more; a smaller one can't spare as much of its cap.
    """
    return min(FULL_NOISE_KW, MOST_OF_CAP * cap_kw)
