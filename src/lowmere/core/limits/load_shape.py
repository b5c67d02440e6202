"""The load that an outcome's limits are worked out from, so that two outcomes don't show one farm's day (P5).

Every farm is sent limits by quarter-hour, and can work back to the summed load behind them. Two such loads,
over sets of farms that differ by one, would differ by that farm's usual day. So the detail within each of the
DAY_PARTS comes from one sum, the *shape*, and a sum over other farms moves each part only as a whole:

    for a bound    the shape, raised in each part until it is nowhere under the new sum
    for a plan     the shape, moved to the new sum's mean in each part

A sum replaces the shape if it is over the same farms, has MIN_SUM more, or shares no day with it.
See journal/decisions/limits-from-one-load-shape.md. Arrays are in kW by slot.
"""

import zlib
from collections.abc import Mapping
from typing import NamedTuple

import msgspec
import numpy as np

from lowmere.core.grid.arrays import Floats, pack, unpack
from lowmere.core.grid.history import WEEK, WEEK_DAYS
from lowmere.core.grid.site import DAY
from lowmere.core.limits.gaps import Gaps
from lowmere.core.limits.scales import DAY_PARTS
from lowmere.core.secagg.keepers import MIN_SUM

PART = DAY // DAY_PARTS  # slots


class LoadShape(msgspec.Struct, frozen=True):
    """The sum of a feeder or branch that its limits take their detail from. Arrays are packed."""

    taken: int  # interval
    farms_crc: int  # of the farms in it, each with how much of its week it lacked
    whole_farms: int  # that had a reading for every time of day
    load_kw: bytes  # the week's mean
    worst_kw: bytes  # the worst day's demand

    @classmethod
    def of(cls, now: int, gaps: Mapping[str, Gaps], load_kw: Floats, worst_kw: Floats) -> "LoadShape":
        """From the sum of interval `now`, and the `gaps` of each farm in it."""
        # A farm that loses its readings, or withholds hours of them, leaves the sum as an absent one does.
        farms = [
            (site_id, 255 not in own.withheld, WEEK_DAYS * sum(own.withheld) < 255 * PART)
            for site_id, own in sorted(gaps.items())
        ]
        whole = sum(is_whole for _, is_whole, _ in farms)
        return cls(now, zlib.crc32(msgspec.msgpack.encode(farms)), whole, pack(load_kw), pack(worst_kw))

    def may_replace(self, held: "LoadShape") -> bool:
        """Whether the two can't be subtracted to show fewer than MIN_SUM farms on the same days."""
        return (
            self.farms_crc == held.farms_crc
            or self.whole_farms >= held.whole_farms + MIN_SUM
            or abs(self.taken - held.taken) >= WEEK
        )


class Shaping(NamedTuple):
    """Turns a round's loads into those that farms may learn. With no earlier shape to keep, they stay."""

    kept: LoadShape | None = None

    def expected_kw(self, load_kw: Floats) -> Floats:
        """A mean load, for plans."""
        if not self.kept:
            return load_kw
        shape_kw = unpack(self.kept.load_kw)
        moved_kw: Floats = shape_kw + np.reshape(load_kw - shape_kw, (-1, PART)).mean(1).repeat(PART)
        return moved_kw

    def overload_kw(self, load_kw: Floats, cap_kw: Floats) -> Floats:
        """A bound on a mean load in each part where that passes the cap, and 0 in the others.

        The bound alone can be over a cap that the load never reaches, and farms would discharge in vain.
        """
        most_kw = _raised(unpack(self.kept.load_kw), load_kw) if self.kept else load_kw
        return np.where(np.reshape(load_kw > cap_kw, (-1, PART)).any(1).repeat(PART), most_kw, 0.0)

    def most_demand_kw(self, worst_kw: Floats) -> Floats:
        """A bound on the worst day's demand."""
        return _raised(unpack(self.kept.worst_kw), worst_kw) if self.kept else worst_kw


def next_shape(held: LoadShape | None, new: LoadShape | None) -> tuple[LoadShape | None, Shaping]:
    """The shape that stands after a round with a `new` sum or none, and what it does to its loads."""
    if new and (not held or new.may_replace(held)):
        return new, Shaping()
    return held, Shaping(held)


def _raised(shape_kw: Floats, kw: Floats) -> Floats:
    raised_kw: Floats = shape_kw + np.reshape(kw - shape_kw, (-1, PART)).max(1).repeat(PART)
    return raised_kw
