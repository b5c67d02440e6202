"""Narrower ranges in the live sum for the largest farms, while an export cap is near.

A liar can report the top of its range while it exports, so the widest range comes off the export cap. A lower
top frees that room. A draw above it then goes unseen, so what is cut off comes off the import cap instead,
which has room to spare while the feeder exports. journal/curtailing-less.md has the trials.

Each reading says which ranges it was taken over, and both caps reserve by those. So when to narrow is a
matter of money, and never of safety.
"""

import math

import numpy as np

from lowmere.core.grid.site import Feeder
from lowmere.core.limits.reserve import FLOOR_COST
from lowmere.core.secagg.live.values import Ranges

MOST_CUT_OFF = 1 / 3  # of the import cap
# Parts of each cap that the reading and its reserves take. Ranges narrow from the first until the second.
EXPORT_FROM, EXPORT_UNTIL = 0.6, 0.0
IMPORT_FROM, IMPORT_UNTIL = 0.7, 0.9
LEAST_GAP_S = 900.0  # before they narrow again: each change takes new pads, and shows as a step in the sum


def narrowed(feeder: Feeder, ranges: Ranges) -> Ranges | None:
    """The ranges of draws with the widest cut down from the top; None if that frees nothing.

    The width is chosen as the guard is. No top goes below zero, and a branch's farms keep theirs.
    """
    spans_kw = ranges.high_kw - ranges.low_kw
    if feeder.guard == "declared" or not spans_kw.any():
        return None
    least_kw = np.where(feeder.sections, spans_kw, -ranges.low_kw).max()
    widths_kw = np.ceil(np.linspace(spans_kw.max(), least_kw, 101)).astype(np.int64)
    widths_kw = np.union1d(widths_kw, np.sort(spans_kw)[-20:].clip(least_kw))  # The best is often a farm's.
    above_kw = (spans_kw - widths_kw[:, None]).clip(0)
    fits = above_kw.sum(1) <= MOST_CUT_OFF * feeder.cap_kw
    best_kw = above_kw[np.where(fits, widths_kw + FLOOR_COST * above_kw.sum(1), np.inf).argmin()]
    return ranges._replace(high_kw=ranges.high_kw - best_kw, above_kw=best_kw) if best_kw.any() else None


class Narrowing:
    """Decides when a feeder's live sum should have its `narrowed` ranges."""

    def __init__(self) -> None:
        self.narrow: Ranges | None = None
        self._is_on, self._ended_s = False, -math.inf

    @property
    def ranges(self) -> Ranges | None:
        """The narrow ranges, while they are wanted."""
        return self.narrow if self._is_on else None

    def note(self, now_s: float, export_kw: tuple[float, float], import_kw: tuple[float, float]) -> None:
        """Take, for each way, what the last reading and the reserves of whole ranges come to, and the cap."""
        if not self.narrow or abs(now_s - self._ended_s) < LEAST_GAP_S:
            return
        least, most = (EXPORT_UNTIL, IMPORT_UNTIL) if self._is_on else (EXPORT_FROM, IMPORT_FROM)
        is_wanted = bool(
            export_kw[0] > least * export_kw[1]
            and import_kw[0] + self.narrow.above_kw.sum() < most * import_kw[1]
        )
        if self._is_on and not is_wanted:
            self._ended_s = now_s
        self._is_on = is_wanted
