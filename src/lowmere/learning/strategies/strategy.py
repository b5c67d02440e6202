"""The interface of an aggregation strategy, and the bound on steps that applies to all of them."""

from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from lowmere.core.grid.arrays import Floats, pack, unpack
from lowmere.learning.update import FORECASTER_WEIGHTS, MAX_STEP, LocalUpdate, forecaster_steps

State = dict[str, Floats]  # flat arrays, stored in 32 bits; empty in the first round
MOST_STATE = 4096  # numbers, since the state is stored with every round


class Strategy(NamedTuple):
    """Pure functions, any of which can be swapped for another strategy's."""

    # (rewards, violations) -> each counted farm's weight. They add up to at most 1.
    weights: Callable[[Floats, Floats], Floats]
    # (parameters, steps as farm x parameter, weights) -> new parameters
    aggregate: Callable[[Floats, Floats, Floats], Floats]
    # (changes in reward, changes in violation) -> how good each step is, from -1 to 1. Its size multiplies
    # the farm's weight, and a step whose gain is negative is turned round.
    gains: Callable[[Floats, Floats], Floats] | None = None
    # (the aggregated step, the last round's state) -> the step to take, and the state to keep
    optimiser: Callable[[Floats, State], tuple[Floats, State]] | None = None


class Aggregate(NamedTuple):
    """What a strategy made of one round's updates. Arrays are packed."""

    parameters: bytes
    weights: bytes  # negative for a step that was turned round
    state: dict[str, bytes]


def aggregated(
    strategy: Strategy, parameters: bytes, updates: Sequence[LocalUpdate], state: Mapping[str, bytes]
) -> Aggregate:
    """Applies a strategy. Each parameter moves by at most MAX_STEP."""
    if not (count := len(updates)):
        return Aggregate(parameters, b"", dict(state))
    steps = unpack(b"".join(update.step for update in updates)).reshape(count, -1).clip(-MAX_STEP, MAX_STEP)
    scores = np.array([(u.reward, u.violation, u.reward_change, u.violation_change) for u in updates], float)
    gains = strategy.gains(*scores.T[2:]).clip(-1, 1) if strategy.gains else np.ones(count)
    weights, sides = strategy.weights(*scores.T[:2]) * np.abs(gains), np.where(gains < 0, -1.0, 1.0)
    before = unpack(parameters)
    step = strategy.aggregate(before.copy(), sides[:, None] * steps, weights) - before
    kept: State = {}
    if strategy.optimiser:
        step, kept = strategy.optimiser(step, {name: unpack(values) for name, values in state.items()})
        if (size := sum(map(np.size, kept.values()))) > MOST_STATE:
            raise ValueError(f"the rule's state has {size} numbers, but may have at most {MOST_STATE}")
    return Aggregate(
        _moved(before, step), pack(sides * weights), {name: pack(values) for name, values in kept.items()}
    )


def aggregated_forecaster(
    strategy: Strategy, shared: bytes, updates: Sequence[LocalUpdate], penalty: float = 1.0
) -> bytes:
    """The forecaster's next weights, by a strategy's `weights` and `aggregate`. With none yet, the first."""
    before = unpack(shared or pack([*FORECASTER_WEIGHTS.values()]))
    if not updates:
        return pack(before)
    rewards, violations = np.array([(each.reward, each.violation) for each in updates], float).T
    steps = forecaster_steps(updates).clip(-MAX_STEP, MAX_STEP)
    weights = strategy.weights(rewards, penalty * violations)
    return _moved(before, strategy.aggregate(before.copy(), steps, weights) - before)


def _moved(before: Floats, step: Floats) -> bytes:
    """The strategy may be another package's, so its step is bounded here too."""
    moved = np.clip(before + np.nan_to_num(step).clip(-MAX_STEP, MAX_STEP), -1, 1)
    return pack(moved)
