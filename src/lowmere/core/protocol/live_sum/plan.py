"""What a feeder's live sum is to add up."""

from typing import NamedTuple

import numpy as np

from lowmere.core.secagg.live.shares import Range
from lowmere.core.secagg.live.values import Ranges


class SumPlan(NamedTuple):
    """What is to be summed."""

    site_ids: tuple[str, ...]  # in the order of the ranges
    ranges: Ranges
    noise_kw: float

    def can_replace(self, other: "SumPlan") -> bool:
        """Whether sums of the other will do until this one is dealt."""
        is_alike = self.site_ids == other.site_ids and self.ranges.quantity == other.ranges.quantity
        return is_alike and np.array_equal(self.ranges.sections, other.ranges.sections)

    def equals(self, other: "SumPlan") -> bool:
        """Whether nothing differs."""
        return (
            self.site_ids == other.site_ids
            and self.noise_kw == other.noise_kw
            and self.ranges.equals(other.ranges)
        )

    def range_at(self, place: int) -> Range:
        """The range of the farm with this place in the roster."""
        return Range(int(self.ranges.low_kw[place]), int(self.ranges.high_kw[place]))

    def section_at(self, place: int) -> int:
        """The total that the farm with this place is in."""
        return int(self.ranges.sections[place]) if len(self.ranges.sections) else 0
