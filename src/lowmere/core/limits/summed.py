"""What each farm puts in the hourly secure sum: 366 values from its own last seven days.

No value is one reading. A day's values are each farm's highest demand in 90 minutes: their sum bounds every
quarter-hour, but is not the sum of any. The mean is such a sum, so the mean less the live sum would show a
farm that the live sum lacked. A farm therefore withholds the time that it was away from its mean.

Demand that no reading shows is not in the sum, where it would pass for sun that the feeder needs. A farm
states it in its `Gaps`, and the check reserves for it.
"""

import math
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from lowmere.core.grid.arrays import Floats, slots_from, unpack
from lowmere.core.grid.history import WEEK, WEEK_DAYS, Week
from lowmere.core.grid.site import DAY, Site
from lowmere.core.limits.bids import STEPS, Bids
from lowmere.core.limits.gaps import BLOCKS, Gaps
from lowmere.core.limits.peaks import (
    last_gap_end,
    long_gaps,
    possible_demand_kw,
)
from lowmere.core.limits.scales import BID_SPAN, BLOCK
from lowmere.core.limits.worst_days import highest_near_kw
from lowmere.core.secagg.layout import SumLayout
from lowmere.core.secagg.ranges import GridConnection, ValueKind

LAYOUT = SumLayout(
    {"load_kw": ValueKind.NET_BOUND, "days_kw": ValueKind.BOUND, "bid_kw": ValueKind.NET_BOUND},
    load_kw=(DAY,),
    days_kw=(WEEK_DAYS, BLOCKS),
    bid_kw=(STEPS, BID_SPAN),
    planned_kw=(DAY,),
    saving_kw=(2,),
)


class Summed(NamedTuple):
    """One farm's values, or their sum. Noise and rounding only ever raise a sum."""

    load_kw: Floats  # by slot: the week's mean of demand less solar
    days_kw: Floats  # day x block: the highest demand, as if there were no sun
    bid_kw: Floats  # step x interval: the week's mean draw, had the bids at that step been awarded
    planned_kw: Floats  # by slot: the charging that is planned. It moves the learned price, and no limit.
    saving_kw: Floats  # yesterday's gain and loss, which `protocol/savings.py` fills in. They move nothing.

    def with_unmeasured(self, by_block_kw: Floats) -> "Summed":
        """These values, with so much more demand on every day."""
        return self._replace(days_kw=self.days_kw + by_block_kw)

    def worst_day_kw(self, shift: int) -> Floats:
        """By slot, the highest demand of any day, within `shift` slots either way."""
        return highest_near_kw(self.days_kw.max(0), shift)

    def most_load_kw(self) -> Floats:
        """By slot, a bound on the mean load that holds all withheld time and all doubted readings."""
        most_kw: Floats = self.days_kw.mean(0).repeat(BLOCK)
        return most_kw

    def solar_kw(self) -> Floats:
        """By slot, about the week's mean solar: by how much its block's demand is above its load."""
        solar_kw: Floats = self.days_kw.mean(0) - self.load_kw.reshape(-1, BLOCK).max(1)
        return solar_kw.repeat(BLOCK)

    def latest_excess_kw(self, now: int) -> float:
        """By how much demand in the last two whole blocks before interval `now` was above the week's mean."""
        by_day_kw = self.days_kw[:, now % DAY // BLOCK - np.array([1, 2])].mean(1)
        return float(by_day_kw[-1] - by_day_kw.mean())


class OwnLoad(NamedTuple):
    """A farm's values as far as its readings fix them. Only its bids depend on the merge."""

    idle_kw: Floats  # in the order of LAYOUT, with no bids
    on_sale_kw: Floats  # day x interval: its load at the times of day that are on sale

    def with_bids(self, bids: Bids | None) -> Floats:
        """Its values in the order of LAYOUT."""
        values_kw = self.idle_kw.copy()
        if bids:
            sections = LAYOUT.unpack(values_kw)
            sections["bid_kw"] += bids.rooms_kw(self.on_sale_kw).mean(1)
            sections["planned_kw"][:] = unpack(bids.planned_kw) if bids.planned_kw else 0.0
        return values_kw


def own_load(site: Site, week: Week, now: int, absences: Iterable[tuple[float, float]]) -> OwnLoad:
    """From a farm's week before interval `now`. `farms_gaps` says what it lacks.

    Each absence is a start and an end, in intervals and fractions of one.
    """
    by_slot, demand_kw, is_metered = slots_from(-now), possible_demand_kw(site, week), week.is_sound.any(0)
    is_read = ~long_gaps(week)  # The mean is that of the days that were read, so a gap asks for no discharge.
    load_kw = is_metered * (demand_kw - week.solar_kw)
    load_kw = np.where(is_read, load_kw, (is_read * load_kw).sum(0) / is_read.sum(0).clip(1))
    mean_kw = ((1 - _withheld(week, now, absences)) * load_kw).mean(0)
    idle_kw = LAYOUT.pack(
        load_kw=mean_kw[by_slot],
        days_kw=(is_metered * demand_kw)[:, by_slot].reshape(WEEK_DAYS, BLOCKS, BLOCK).max(2),
        bid_kw=mean_kw[:BID_SPAN] + np.zeros((STEPS, 1)),
        planned_kw=np.zeros(DAY),
        saving_kw=np.zeros(2),
    )
    return OwnLoad(idle_kw, load_kw[:, :BID_SPAN].copy())


def farms_gaps(
    site: Site, week: Week, now: int, absences: Iterable[tuple[float, float]], unmeasured_kw: float
) -> Gaps:
    """What a farm says beside its values.

    It withholds the time that it was absent, and all of a slot with no sound reading, as after a lost disk.
    In such a slot its demand may be its whole connection, and in others `unmeasured_kw` above a reading.
    """
    withheld, is_today = _withheld(week, now, absences), slots_from(now) < now % DAY
    figures = np.ceil(255 * withheld.mean(0)), long_gaps(week).sum(0), np.ceil(255 * withheld[-1] * is_today)
    left_out, unread, today = (
        bytes(each[slots_from(-now)].astype(np.uint8)).rstrip(b"\0") for each in figures
    )
    import_kw, _ = GridConnection.of(site)
    is_metered = np.reshape(week.is_sound[:, slots_from(-now)].any(0), (BLOCKS, BLOCK)).all(1)
    by_block_kw = np.where(is_metered, math.ceil(min(unmeasured_kw, import_kw)), import_kw)
    stated_kw = tuple(by_block_kw.tolist()) if by_block_kw.any() else ()
    return Gaps(left_out, unread, last_gap_end(week, now), today, stated_kw)


def _withheld(week: Week, now: int, absences: Iterable[tuple[float, float]]) -> Floats:
    away, intervals = np.zeros((WEEK_DAYS, DAY)), np.arange(now - WEEK, now).reshape(WEEK_DAYS, DAY)
    for first, end in absences:
        away += (np.minimum(end, intervals + 1) - np.maximum(first, intervals)).clip(0)
    return np.where(week.is_sound.any(0), away.clip(max=1), 1.0)
