"""The interface of an aggregation strategy, and the clipping, trimming and bounds that apply to all."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from lowmere.grid.arrays import Floats, pack, unpack
from lowmere.learning.parameters import CLAIM, FORECAST, MAX_STEP, PARAMETERS
from lowmere.learning.update import LocalUpdate

CLIPPED_FROM = 0.75  # the quantile of a round's norms: under a quarter of the farms can't make it huge
TRIMMED = 0.15  # of the farms: more than the part that may lie
MAX_STATE = 4 * len(PARAMETERS)  # numbers


class Scores(NamedTuple):
    """What a round's farms say of their own steps. Arrays are by farm."""

    rewards: Floats
    violations: Floats
    price: float  # the day's mean α, in the version that they trained on
    honest: Floats  # reward - price * violation if the step is its gradient: the claim step's norm, squared


class Server(NamedTuple):
    """What a strategy carries from one version to the next."""

    parameters: Floats
    state: Floats  # its own, of up to MAX_STATE numbers; empty at first


class Strategy(NamedTuple):
    """Two pure functions, either of which can be swapped for another strategy's."""

    # Each counted farm's weight. They add up to 1, or are all 0.
    weights: Callable[[Scores], Floats]
    # From the trimmed steps (farm x parameter), the weights, and a generator that every replica seeds alike.
    aggregate: Callable[[Server, Floats, Floats, np.random.Generator], Server]


def aggregated(
    strategy: Strategy, server: Server, updates: Sequence[LocalUpdate], price: float, seed: int
) -> tuple[Server, Floats]:
    """The new parameters, each moved by at most MAX_STEP, with the new state; and each update's weight.

    Raises ValueError if the strategy returns what it may not.
    """
    if not (count := len(updates)):
        return server, np.zeros(0)
    steps = unpack(b"".join(each.step for each in updates)).reshape(count, -1)
    rewards, violations = np.clip([(u.reward, u.violation) for u in updates], -1e30, 1e30).T
    weights = strategy.weights(Scores(rewards, violations, price, (steps[:, CLAIM] ** 2).sum(1)))
    _require_weights(weights, count)
    steps = np.hstack([trimmed(clipped(steps[:, block]), weights) for block in (FORECAST, CLAIM)])
    before = server.parameters
    wanted, state = strategy.aggregate(
        server._replace(parameters=before.copy()), steps, weights, np.random.default_rng(seed)
    )
    if len(state) > MAX_STATE or not np.isfinite(unpack(pack(state))).all():
        raise ValueError(
            f"the rule's state has {len(state)} numbers, but must be at most {MAX_STATE}, all finite"
        )
    # The strategy may be another package's, so its step is bounded here.
    step = np.nan_to_num(wanted - before).clip(-MAX_STEP, MAX_STEP)
    return Server(np.clip(before + step, -1, 1), state), weights


def clipped(steps: Floats) -> Floats:
    """The steps (farm x parameter), each shortened to at most the CLIPPED_FROM quantile of their norms."""
    norms = np.sqrt((steps**2).sum(1, keepdims=True))
    bound = min(np.quantile(norms, CLIPPED_FROM, method="lower"), 1e6)
    shortened: Floats = steps * np.minimum(1, bound / np.maximum(norms, 1e-30))
    return shortened


def trimmed(steps: Floats, weights: Floats) -> Floats:
    """The steps, with zeros for the TRIMMED part that pull hardest along their mean, either way.

    Honest steps largely cancel, so a few that agree would rule the mean even when clipped. They then lie
    along it, and go first.
    """
    pulls = np.abs((steps * (weights[:, None] * steps).sum(0)).sum(1))
    kept: Floats = steps * (pulls <= np.quantile(pulls, 1 - TRIMMED, method="higher"))[:, None]
    return kept


def _require_weights(weights: Floats, count: int) -> None:
    if np.shape(weights) != (count,):
        raise ValueError(f"the rule's weights have shape {np.shape(weights)}, but must be ({count},)")
    if not (is_sound := np.isfinite(weights) & (weights >= 0)).all():
        farm = int(is_sound.argmin())
        raise ValueError(f"the rule's weight {farm} is {weights[farm]}, but must be finite and at least 0")
    if weights.any() and abs(weights.sum() - 1) > 1e-6:
        raise ValueError(f"the rule's weights add up to {weights.sum():g}, but must add up to 1, or all be 0")
