"""The rounding and noise of a simulated feeder's live sum, which follow from the run's seed.

So a simulation repeats, and agrees with its study. A deployed farm's come from secrets that it never saves.
"""

import functools

import numpy as np
from msgspec import Struct

from lowmere.core.grid.arrays import Floats
from lowmere.core.secagg.keepers import GROUPS
from lowmere.core.secagg.live.values import NOISE_WORDS
from lowmere.core.secagg.ranges import Integers
from lowmere.lab.plant.feeder_load import seeded


def live_sum_rng(seed: int, feeder_id: str) -> np.random.Generator:
    """The generator from which a study's `PlainSum` draws, tick after tick."""
    return seeded("live sum", seed, feeder_id)


class LiveNoise(Struct, frozen=True):
    """Finds what that `PlainSum` draws at any tick: a number for each farm, and then each section's words."""

    seed: int
    feeder_id: str
    first_tick: int
    farms: int
    sections: int

    def dither(self, farm: int, tick: int) -> float:
        """The number by which the farm with this place in the roster rounds its report."""
        return float(_drawn_at(self, tick)[farm])

    def words(self, tick: int, section: int, group: int) -> Integers:
        """The words from which one group of keepers makes its part of a section's noise."""
        fractions = _drawn_at(self, tick)[self.farms :].reshape(-1, GROUPS, NOISE_WORDS)
        words: Integers = (fractions[section % self.sections, group] * 2**31).astype(np.int64)
        return words


@functools.lru_cache(maxsize=64)  # A process hosts many farms of few feeders.
def _drawn_at(noise: LiveNoise, tick: int) -> Floats:
    count = noise.farms + noise.sections * GROUPS * NOISE_WORDS
    rng = live_sum_rng(noise.seed, noise.feeder_id)
    assert isinstance(rng.bit_generator, np.random.PCG64)
    rng.bit_generator.advance((tick - noise.first_tick) * count)
    return rng.random(count)
