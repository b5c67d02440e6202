"""The mean load that the hourly sum may lack.

    an absent farm, time withheld, or readings lost           its declared peak, up to its usual peak
    time withheld since midnight                              its connection: no declared peak covers today
    any one absent farm, since its declared peaks ended       likewise, for a day
    an overload that a sum has shown                          stands while absent or lost days can explain it

None of it starts a discharge. Arrays are by slot, or farm x slot.
"""

from collections.abc import Mapping, Sequence
from itertools import compress
from typing import NamedTuple

import numpy as np

from lowmere.core.grid.arrays import Bools, Floats, unpack
from lowmere.core.grid.history import WEEK_DAYS
from lowmere.core.limits.gaps import NO_GAPS, Gaps, by_slot, unmeasured_kw
from lowmere.core.limits.reserve import FarmBounds
from lowmere.core.limits.scales import BLOCK
from lowmere.core.limits.state import CheckState, LastSum
from lowmere.core.limits.summed import Summed


class Lacking(NamedTuple):
    """The parts of farms' weeks for which the sum's mean has no reading. Most lack none, and have no row."""

    has_row: Bools  # by farm
    is_absent: Bools  # by row. The other parts are then 0.
    withheld: Floats
    today: Floats  # the part of the week that was withheld since midnight
    lost: Floats  # beyond what is withheld
    undeclared: Bools  # where an absent farm's last day is newer than its peaks
    unmetered: Bools  # where the summed days lack it too

    @classmethod
    def of(
        cls, site_ids: Sequence[str], inside: Bools, gaps: Mapping[str, Gaps], state: CheckState, now: int
    ) -> "Lacking":
        """From what the farms that are `inside` the sum of interval `now` have told."""
        own_gaps = (gaps.get(each, NO_GAPS) for each in site_ids)
        has_row = ~inside | np.array([bool(own.withheld or own.unread) for own in own_gaps], bool)
        site_ids, inside = list(compress(site_ids, has_row)), inside[has_row]
        told = [gaps.get(i, NO_GAPS) if is_in else NO_GAPS for i, is_in in zip(site_ids, inside, strict=True)]
        until = [state.lost_until(each, own.gap_end, now) for each, own in zip(site_ids, told, strict=True)]
        withheld = by_slot(each.withheld for each in told) / 255
        unread = by_slot(each.unread for each in told).clip(max=WEEK_DAYS)
        return cls(
            has_row,
            ~inside,
            withheld,
            np.minimum(by_slot(each.today for each in told) / 255 / WEEK_DAYS, withheld),
            np.greater(until, now)[:, None] * (unread / WEEK_DAYS - withheld).clip(0),
            ~inside[:, None] & state.undeclared(site_ids, now),
            (withheld == 1) & (unmeasured_kw(told) > 0).repeat(BLOCK, 1),
        )

    def among(self, farms: Bools) -> "Lacking":
        """The rows of some of the farms."""
        return Lacking._make([self.has_row[farms], *(each[farms[self.has_row]] for each in self[1:])])


class Unsummed(NamedTuple):
    """What is reserved for the farms of one feeder or branch, in kW."""

    has_readings: bool  # whether the sum holds any
    each_kw: Floats  # by farm
    unheard_kw: Floats  # for farms that have declared no peaks
    declared_kw: Floats  # for the others, as far as they have told
    heard_kw: Floats  # the same with a last day that was not declared, which is what must fit
    most_kw: Floats  # the same with every such day
    in_days_kw: Floats  # the part of `heard_kw` that the summed days hold already


def unsummed_load(
    farms: FarmBounds, lacking: Lacking, summed: Summed, last: LastSum | None, cap_kw: Floats
) -> Unsummed:
    """The reserve beside these farms' sum, given the `last` one before it."""
    rows, is_absent = lacking.has_row, lacking.is_absent[:, None]
    import_kw, highest_kw = farms.import_kw[rows, None], farms.highest_kw[rows, None]
    usual_kw, is_heard = farms.usual_kw[rows], ~farms.is_unheard[rows]

    def at_peaks_kw(part: Floats) -> Floats:
        return np.minimum(part * highest_kw, usual_kw)

    # The summed days hold all that was withheld, unless it was beyond a connection.
    spare_kw = (summed.most_load_kw() + farms.beyond_kw.sum() - summed.load_kw).clip(0)
    withheld_kw = at_peaks_kw(lacking.withheld - lacking.today) + lacking.today * import_kw
    withheld_kw = np.minimum(withheld_kw, import_kw)
    possible = (spare_kw / withheld_kw.sum(0).clip(1e-9)).clip(max=1)
    gone_kw = at_peaks_kw(is_absent + lacking.withheld + lacking.lost) - at_peaks_kw(lacking.withheld)
    reserved_kw = possible * withheld_kw + gone_kw
    declared_kw = reserved_kw[is_heard].sum(0)

    # An absent farm's new day may have replaced one with no load. A lost day is at its peak already.
    is_unread = is_absent | (lacking.withheld == 1)
    rise_kw = np.where(is_unread, import_kw, (lacking.lost > 0) * (import_kw - highest_kw))
    last_day_kw = np.minimum(rise_kw / WEEK_DAYS, import_kw - gone_kw)[is_heard]
    heard_kw = declared_kw + last_day_kw.max(0, initial=0, where=lacking.undeclared[is_heard])
    most_kw = declared_kw + last_day_kw.sum(0)
    if last:
        was_kw = unpack(last.load_kw)
        heard_kw = np.where(was_kw > cap_kw, (was_kw - summed.load_kw).clip(heard_kw, most_kw), heard_kw)
    each_kw = np.zeros(farms.usual_kw.shape)
    each_kw[rows] = withheld_kw + gone_kw
    return Unsummed(
        not rows.all() or bool((lacking.withheld[~lacking.is_absent] < 1).any()),
        each_kw,
        reserved_kw[~is_heard].sum(0),
        declared_kw,
        heard_kw,
        most_kw,
        (possible * withheld_kw * ~lacking.unmetered)[is_heard].sum(0),
    )
