"""Noise in the sum, so that many sums over changing sets of farms can't be solved for one farm."""

import numpy as np
from numpy.typing import NDArray

# Chosen by attacking the sum: see docs/security.md.
FULL_NOISE_KW = 200.0
MOST_OF_CAP = 0.015


def noise_share(rng: np.random.Generator, length: int, noise_kw: float, farms: int) -> NDArray[np.float64]:
    """One farm's share. It is never negative, so the noisy sum is still an upper bound.

    `farms` shares of Gamma(1/farms, noise_kw) add up to an exponential whose mean and standard deviation
    are both noise_kw, however many farms there are. Replicas must not be able to guess `rng`'s seed.
    """
    return rng.gamma(1 / max(farms, 1), noise_kw, length)


def noise_for(cap_kw: float) -> float:
    """The default noise. It has one farm to hide, so a larger feeder needs no more; a smaller one
    can't spare as much of its cap."""
    return min(FULL_NOISE_KW, MOST_OF_CAP * cap_kw)
