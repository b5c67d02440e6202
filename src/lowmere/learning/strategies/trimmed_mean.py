"""The default for the forecaster's weights: a weighted mean that leaves out the highest and the lowest steps.

After Yin and others, "Byzantine-Robust Distributed Learning" (2018). Unlike the vote, it never fades, so what
one holiday has taught lasts until the next.
"""

import math

import numpy as np

from lowmere.core.grid.arrays import Floats

TRIM = 0.2  # of the farms, at each end. With no more liars than that, a step lies among the honest ones.


def trimmed_mean_step(parameters: Floats, steps: Floats, weights: Floats) -> Floats:
    cut = min(math.ceil(TRIM * len(steps)), (len(steps) - 1) // 2)
    kept = np.argsort(steps, axis=0, kind="stable")[cut : len(steps) - cut]
    total = np.maximum(weights[kept].sum(0), 1e-12)
    moved: Floats = parameters + (weights[kept] * np.take_along_axis(steps, kept, 0)).sum(0) / total
    return moved
