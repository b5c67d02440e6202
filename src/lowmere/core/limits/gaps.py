"""What a farm says in the clear of the gaps in its mean load, and what follows for the sum.

Time that it leaves out is reserved for, as if the farm were absent. A gap that it fills with a high guess
stays in the sum, which is then the most that the load can be. The sum less the guesses is the least.
"""

import math
from collections.abc import Mapping
from typing import Annotated

import numpy as np
from msgspec import Meta, Struct

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.history import WEEK_DAYS
from lowmere.core.grid.site import DAY
from lowmere.core.limits.scales import BLOCK, DAY_PARTS
from lowmere.core.secagg.keepers import MIN_SUM

FINEST_KW = 2.0**-10  # A guess of no more than this is the arithmetic's rounding.


class Gaps(Struct, frozen=True, array_like=True):
    """One farm's. Any bytes have a meaning, and none mean that it has no gaps."""

    withheld: Annotated[bytes, Meta(max_length=DAY)] = b""  # `withheld_part`, in 255ths
    guessed: Annotated[bytes, Meta(max_length=DAY_PARTS)] = b""  # `guessed_kw`, in doublings of FINEST_KW
    has_one_day: bool = False  # What it has not withheld may be one day's readings, standing for all seven.

    @classmethod
    def of(cls, withheld_part: Floats, guessed_kw: Floats, has_one_day: bool) -> "Gaps":
        """From figures by slot, rounded up. A guess rests on readings, so it is told only coarsely (P5)."""
        most_kw = guessed_kw.reshape(DAY_PARTS, -1).max(1).clip(FINEST_KW)
        figures = np.ceil(255 * withheld_part), np.ceil(np.log2(most_kw / FINEST_KW))
        withheld, guessed = (bytes(each.astype(np.uint8)) if each.any() else b"" for each in figures)
        return cls(withheld, guessed, has_one_day)

    @property
    def withheld_part(self) -> Floats:
        """By slot, the part of its week that the farm has left out of its mean."""
        return np.frombuffer(self.withheld.ljust(DAY, b"\0"), np.uint8) / 255

    @property
    def reserved_part(self) -> Floats:
        """By slot, the part of its week for which the farm counts as absent."""
        return self.withheld_part.clip(self.has_one_day * (1 - 1 / WEEK_DAYS))

    @property
    def lacks_days(self) -> bool:
        """Whether that is more than one day in seven at any time of day."""
        return self.has_one_day or max(self.withheld, default=0) > math.ceil(255 / WEEK_DAYS)

    @property
    def guessed_kw(self) -> Floats:
        """By slot, the most by which its mean is above that of its readings."""
        doublings = np.frombuffer(self.guessed.ljust(DAY_PARTS, b"\0"), np.uint8).astype(float)
        return np.where(doublings, FINEST_KW * 2**doublings, 0.0).repeat(DAY // DAY_PARTS)


def exposed_farms(gaps: Mapping[str, Gaps]) -> set[str]:
    """Which of MIN_SUM or more farms to leave out, so that no value holds the readings of fewer.

    A farm adds a public figure for what it withholds, and so hides nobody with that (P5). It counts for
    another farm only where it has kept at least half as much of its week.
    """
    if sum(max(each.withheld, default=0) <= 255 / 2 for each in gaps.values()) >= MIN_SUM:
        return set()
    by_slot = np.reshape([1 - each.withheld_part for each in gaps.values()], (-1, DAY))
    weights = np.hstack([by_slot, by_slot.reshape(-1, DAY // BLOCK, BLOCK).all(2)])  # farm x value
    is_kept = np.ones(len(gaps), bool)
    while True:
        eighth = np.sort(weights * is_kept[:, None], 0)[-MIN_SUM]
        if not (is_exposed := is_kept & (weights > 2 * eighth).any(1)).any():
            break
        is_kept &= ~is_exposed
    return {site_id for site_id, is_in in zip(gaps, is_kept, strict=True) if not is_in}
