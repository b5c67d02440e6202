"""What a section's last sum still proves of its load, while too few of its farms answer for another.

Each time of day that has passed since has replaced one reading in seven, so:

    mean load <= the last sum + days passed * (highest draw + highest export) / 7

The highest draw is the fault model's: each farm at its declared peak, and any one at its connection. The
bound is often far under the farms' usual peaks. It only decides whether a round is refused (P3), and allows
no charging. `grid/tree.py` says what a section is. Arrays are by slot.
"""

import zlib
from collections.abc import Iterator
from itertools import compress

import numpy as np

from lowmere.core.grid.arrays import Bools, Floats, pack, unpack
from lowmere.core.grid.history import WEEK, WEEK_DAYS
from lowmere.core.grid.site import DAY, Feeder
from lowmere.core.limits.reserve import FarmBounds
from lowmere.core.limits.state import CheckState, SectionSum


class Sections:
    """A feeder's sections in the round of interval `now`, whose sum has the farms that are `inside`."""

    def __init__(self, feeder: Feeder, state: CheckState, farms: FarmBounds, inside: Bools, now: int) -> None:
        self.numbers = np.array(feeder.sections, int)  # by farm
        self._branches, self._last, self._imports = feeder.summed_branches, state.section_sums, state.imports
        self._farms, self._inside, self._now = farms, inside, now
        sunless = state.sunless if feeder.export_cap_kw is None else ()  # Under a cap they may only sleep.
        self._export_kw = farms.export_kw * ~np.isin(farms.site_ids, sunless)

    def overstated_kw(self, members: Bools, bounds: FarmBounds) -> Floats:
        """How far the usual peaks of a constraint's farms in sections with no sum are above their load."""
        overstated_kw = np.zeros(DAY)
        for _, name, is_summed, heard in self._each():
            last = self._last.get(name)
            if is_summed or not last or last.farms_crc != self._crc(heard):
                continue
            if 0 <= self._now - last.taken < WEEK:
                days = np.bincount(np.arange(last.taken, self._now) % DAY, minlength=DAY)
                most_kw = unpack(last.most_kw) + days * self._span_kw(heard) / WEEK_DAYS
                # Peaks that have risen count in full, since an import can replace a whole week.
                most_kw += (self._farms.usual_kw[heard].sum(0) - unpack(last.usual_kw)).clip(0)
                overstated_kw += (bounds.usual_kw[heard[members]].sum(0) - most_kw.clip(0)).clip(0)
        return overstated_kw

    def sums(self, loads_kw: Floats, unsummed_kw: Floats) -> dict[str, SectionSum]:
        """What stands after this round, given each section's summed load and each farm's reserve."""
        sums = {}
        for section, name, is_summed, heard in self._each():
            if is_summed:
                figures_kw = loads_kw[section] + unsummed_kw[heard].sum(0), self._farms.usual_kw[heard].sum(0)
                sums[name] = SectionSum(self._now, self._crc(heard), *map(pack, figures_kw))
            elif name in self._last:
                sums[name] = self._last[name]
        return sums

    def _each(self) -> Iterator[tuple[int, str, bool, Bools]]:
        """Each section's number and name, whether it has a sum, and its farms that have declared peaks."""
        names = [branch.branch_id for branch in self._branches]
        for section, name in enumerate(["", *names] if names else []):
            members = self.numbers == section
            yield section, name, bool(self._inside[members].any()), members & ~self._farms.is_unheard

    def _span_kw(self, farms: Bools) -> float:
        peak_kw = self._farms.peak_kw[farms]
        one_kw = (self._farms.import_kw[farms] - peak_kw).max(initial=0)
        return float(peak_kw.sum() + one_kw + self._export_kw[farms].sum())

    def _crc(self, farms: Bools) -> int:
        marks = "\n".join(f"{i} {self._imports.get(i, 0)}" for i in compress(self._farms.site_ids, farms))
        return zlib.crc32(marks.encode() + pack(self._export_kw[farms]))
