"""Holds demand back from the cap check until the figures behind it are proved. Pure: records go in and out.

A part of an interval is always written to the logbook. It is marked as unproved while something that is still
possible would change its mean, and is written again without the mark once that is ruled out. So a restart or
a fault leaves the mark for good. `core/control/misreadings.py` says what is possible.
"""

import math
from collections import defaultdict
from dataclasses import dataclass, field

from lowmere.core.control.misreadings import TOLERANCE_KW, Cause, Doubts, Misreading
from lowmere.core.grid.history import WEEK
from lowmere.farm.measured import ENOUGH_S, IntervalRecord

DEVIATIONS = 3.0  # of the noise in a sum of samples, which any mean has
# A bill goes by the grid figure, so these leave it alone.
_OF_SOLAR: set[Cause] = {each for each in Misreading if each.figure == "solar_kw"}


@dataclass
class _Error:
    """The energy by which a part's demand would be wrong, for one cause."""

    kw_s: float = 0.0
    variance: float = 0.0  # of that sum, from the changes between samples
    last_kw: float = 0.0

    def add(self, kw: float, seconds: float) -> None:
        self.kw_s += kw * seconds
        self.variance += ((kw - self.last_kw) * seconds) ** 2 / 2
        self.last_kw = kw


@dataclass
class _Part:
    record: IntervalRecord
    errors: dict[Cause, _Error] = field(default_factory=lambda: defaultdict(_Error))
    lost: set[Cause] = field(default_factory=set)  # that no later proof can rule out

    @property
    def causes(self) -> set[Cause]:
        """Those that would change its mean by more than the tolerance."""
        tolerance_kw_s = TOLERANCE_KW * max(self.record.means.covered_s, ENOUGH_S)
        return {
            cause
            for cause, error in self.errors.items()
            if abs(error.kw_s) > tolerance_kw_s + DEVIATIONS * math.sqrt(error.variance)
        }

    @property
    def marked(self) -> IntervalRecord:
        causes = self.lost | self.causes
        return self.record._replace(
            is_unproved=bool(causes), is_grid_sound=bool(causes) and causes <= _OF_SOLAR
        )


class UnprovedParts:
    """The part in progress, and earlier ones that await a proof."""

    def __init__(self) -> None:
        self._parts: dict[tuple[int, float], _Part] = {}  # by interval and first sample

    def causes(self, before: int) -> set[Cause]:
        """Why parts of the intervals before this one are still held back."""
        parts = (part for (interval, _), part in self._parts.items() if interval < before)
        return {cause for part in parts for cause in part.causes}

    def marked(self, record: IntervalRecord, seconds: float, doubts: Doubts) -> IntervalRecord:
        """A part's record with its mark, given the doubts of the sample for its last `seconds`."""
        if (key := record.means[:2]) not in self._parts:
            self._parts = {
                each: part
                for each, part in self._parts.items()
                if part.causes and not part.lost - _OF_SOLAR and each[0] > key[0] - WEEK
            }
        part = self._parts.setdefault(key, _Part(record))
        part.record = record
        for cause, kw in doubts.errors_kw.items():
            part.errors[cause].add(kw, seconds)
        return part.marked

    def settle(self, doubts: Doubts) -> list[IntervalRecord]:
        """End the causes that a sample rules out or puts beyond proof. Returns the records that gain."""
        proved, (_, ruled_out, broken) = [], doubts
        for part in self._parts.values():
            mattered = part.causes & (broken | ruled_out)
            was = part.marked if mattered else None
            for cause in broken | ruled_out:
                part.errors.pop(cause, None)
            part.lost |= mattered & broken
            if was and part.marked != was:
                proved.append(part.marked)
        return proved
