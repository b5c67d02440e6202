"""The interface of an aggregation strategy, and the bound on steps that applies to all of them."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from lowmere.core.grid.arrays import Floats, pack, unpack
from lowmere.learning.update import MAX_STEP, LocalUpdate


class Strategy(NamedTuple):
    """Two pure functions, either of which can be swapped for another strategy's."""

    # (rewards, violations) -> each counted farm's weight. They add up to at most 1.
    weights: Callable[[Floats, Floats], Floats]
    # (parameters, steps as farm x parameter, weights) -> new parameters
    aggregate: Callable[[Floats, Floats, Floats], Floats]


def aggregated(strategy: Strategy, parameters: bytes, updates: Sequence[LocalUpdate]) -> tuple[bytes, bytes]:
    """The new parameters, each moved by at most MAX_STEP, and each update's weight; both packed."""
    if not (count := len(updates)):
        return parameters, b""
    steps = unpack(b"".join(each.step for each in updates)).reshape(count, -1)
    rewards, violations = np.array([(each.reward, each.violation) for each in updates], np.float64).T
    weights = strategy.weights(rewards, violations)
    before = unpack(parameters)
    wanted = strategy.aggregate(before.copy(), steps.clip(-MAX_STEP, MAX_STEP), weights)
    # The strategy may be another package's, so its step is bounded here too.
    step = np.nan_to_num(wanted - before).clip(-MAX_STEP, MAX_STEP)
    return pack(np.clip(before + step, -1, 1)), pack(weights)
