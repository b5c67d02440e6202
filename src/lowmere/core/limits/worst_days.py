"""The worst day of groups of farms, which bounds their load while they are absent together.

Farms peak at different times, so a group's worst day is far under the sum of its members' declared peaks.
The hourly sum gives it for the farms in that sum. For farms that have left since an earlier sum:

    their days <= the earlier sum - this one + the peaks of all that joined + one farm's connection + noise

The connection is for a farm that has stayed, and overstates its days. Demand is never negative, so a group's
figure also bounds any part of it. journal/decisions/absent-farms-as-a-group.md has the trials.
"""

import math
import zlib
from collections.abc import Collection, Iterator, Sequence
from itertools import compress
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from lowmere.core.grid.arrays import Bools, Floats, pack, unpack
from lowmere.core.grid.history import WEEK_DAYS
from lowmere.core.grid.site import DAY
from lowmere.core.limits.scales import BLOCK
from lowmere.core.secagg.keepers import MIN_SUM

KEPT_SUMS = 3  # Each has one block that mixes two days, so a departure needs two sums on either side.
NOISE_MARGIN = 3 * math.sqrt(2)  # times one sum's noise: three deviations of the difference of two
_BLOCK_STARTS = np.arange(0, DAY, BLOCK)


class DaysSum(Struct, frozen=True):
    """The `days_kw` of one hourly sum."""

    taken: int  # interval
    roster_crc: int
    missing: tuple[str, ...]  # the farms of that roster that it lacks
    days_kw: bytes  # packed, day x block, with any demand that readings may not show

    def mean_demand_kw(self) -> Floats:
        """By slot, the week's mean of its block's highest demand, as if there were no sun."""
        demand_kw: Floats = _days_kw(self).mean(0).repeat(BLOCK)
        return demand_kw


class AbsentGroup(Struct, frozen=True):
    """Farms that left the sums together, and have not come back."""

    left: int  # interval
    site_ids: tuple[str, ...]
    worst_kw: bytes  # packed, by block; infinite where no two sums have shown it


class SummedDays(NamedTuple):
    """Bounds on some farms' summed demand, by slot."""

    taken: int  # interval
    earlier_kw: Floats  # in the week until a day before that
    latest_kw: Floats  # in that last day, in which a present overload may have begun


class WorstDays(Struct, frozen=True):
    """What the sums have shown of a feeder's or a branch's groups. With none, declared peaks count."""

    sums: tuple[DaysSum, ...] = ()  # newest first
    absent: tuple[AbsentGroup, ...] = ()

    def as_of(self, now: int, silent: Collection[str]) -> "WorstDays":
        """Without what is out of date: sums after a day, and a farm's group once it has declared a new week.

        The `silent` farms have declared nothing today.
        """
        groups = (
            each
            if each.left // DAY == now // DAY
            else replace(each, site_ids=tuple(filter(silent.__contains__, each.site_ids)))
            for each in self.absent
        )
        return WorstDays(tuple(each for each in self.sums if 0 < now - each.taken < DAY), tuple(groups))

    def last_of(self, site_ids: Sequence[str]) -> DaysSum | None:
        """The last sum, if it is of this roster."""
        return self.sums[0] if self.sums and self.sums[0].roster_crc == _crc(site_ids) else None

    def days(self, site_ids: Sequence[str], highest_kw: Floats, shift: int) -> SummedDays | None:
        """These farms' days by the last sum; None if that is of another roster.

        Those that it lacks count at their `highest_kw`. An earlier day counts `shift` slots either way.
        """
        if not (last := self.last_of(site_ids)):
            return None
        days_kw = _days_kw(last) + highest_kw @ np.isin(site_ids, last.missing)
        return SummedDays(last.taken, highest_near_kw(days_kw[:-1].max(0), shift), days_kw[-1].repeat(BLOCK))

    def groups(self, site_ids: Sequence[str]) -> Iterator[tuple[Bools, Floats]]:
        """Each group's farms, and its worst day by block. No farm is in two."""
        if last := self.last_of(site_ids):
            yield ~np.isin(site_ids, last.missing), _days_kw(last).max(0)
        for group in self.absent:
            yield np.isin(site_ids, group.site_ids), unpack(group.worst_kw)


class NewSum(NamedTuple):
    """A round's sum over a feeder or a branch. Arrays are by farm, or else day x block."""

    now: int
    site_ids: Sequence[str]
    inside: Bools
    least_kw: Floats  # as read
    most_kw: Floats  # with any demand that readings may not show
    noise_kw: float
    highest_kw: Floats  # each farm's declared peak
    import_kw: Floats


def highest_near_kw(by_block_kw: Floats, shift: int) -> Floats:
    """By slot, the highest figure of any block within `shift` slots either way."""
    near = (np.arange(DAY)[:, None] + np.arange(-shift, shift + 1)) % DAY
    highest_kw: Floats = by_block_kw[near // BLOCK].max(1)
    return highest_kw


def after_sum(known: WorstDays, new: NewSum) -> WorstDays:
    """What is known once there has been this sum. `known` is as of its time."""
    crc, missing = _crc(new.site_ids), ~new.inside
    earlier = [each for each in known.sums if each.roster_crc == crc]
    groups = [
        (each.left, np.isin(new.site_ids, each.site_ids) & missing, unpack(each.worst_kw))
        for each in known.absent
    ]
    if earlier:
        have_left = missing & ~np.isin(new.site_ids, earlier[0].missing)
        groups.append((new.now, have_left, np.full(len(_BLOCK_STARTS), np.inf)))
    absent = []
    for left, farms, worst_kw in groups:
        if farms.sum() < MIN_SUM:
            continue
        for each in earlier:  # Each block is set once, since the lowest of many would pick out the noise.
            worst_kw = np.where(np.isinf(worst_kw), _by_difference_kw(farms, each, new), worst_kw)
        absent.append(AbsentGroup(left, tuple(compress(new.site_ids, farms)), pack(worst_kw)))
    newest = DaysSum(new.now, crc, tuple(compress(new.site_ids, missing)), pack(new.most_kw.ravel()))
    return WorstDays((newest, *earlier)[:KEPT_SUMS], tuple(absent))


def _by_difference_kw(farms: Bools, earlier: DaysSum, new: NewSum) -> Floats:
    """By block, the worst day of farms that the new sum lacks; infinite where the two can't be compared."""
    worst_kw, lacked = np.full(len(_BLOCK_STARTS), np.inf), np.isin(new.site_ids, earlier.missing)
    if (lacked & farms).sum() >= MIN_SUM:  # It was taken after they left.
        return worst_kw
    # A block's days move up by one as it passes, and meanwhile each of its values mixes two.
    has_passed = (_BLOCK_STARTS - earlier.taken) % DAY < new.now - earlier.taken
    is_whole = ~(_is_passing(earlier.taken) | _is_passing(new.now))
    earlier_kw = _days_kw(earlier)
    by_block_kw = np.where(
        has_passed, (earlier_kw[1:] - new.least_kw[:-1]).max(0), (earlier_kw - new.least_kw).max(0)
    )
    margin_kw = NOISE_MARGIN * new.noise_kw + new.import_kw[new.inside].max()
    margin_kw += new.highest_kw[lacked & (new.inside | farms)].sum()
    return np.where(is_whole, by_block_kw.clip(0) + margin_kw, worst_kw)


def _is_passing(now: int) -> Bools:
    """By block: whether interval `now` lies inside it, after its first."""
    is_passing: Bools = (now % DAY > _BLOCK_STARTS) & (now % DAY < _BLOCK_STARTS + BLOCK)
    return is_passing


def _days_kw(summed: DaysSum) -> Floats:
    return unpack(summed.days_kw).reshape(WEEK_DAYS, -1)


def _crc(site_ids: Sequence[str]) -> int:
    return zlib.crc32("\n".join(site_ids).encode())
