"""The feeder's last week, as a version carries it, and how a farm fills the readings that it lacks from it.

It is the secure sum's highest demand in each 90 minutes, over the shares of the farms that had readings then.
So it holds eight farms or more and the sum's noise, and nothing more leaves a farm for it (P5). Each block is
published once: two totals of the same time, with one farm missing from either, would show that farm's demand.
"""

from statistics import NormalDist

import numpy as np
from numpy.typing import NDArray

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.history import WEEK, WEEK_DAYS, Week
from lowmere.core.grid.site import DAY
from lowmere.core.limits.scales import BLOCK

SIZE = WEEK // BLOCK  # bytes, one for each block of the week from Thursday 00:00 UTC; 0 if unread
STEPS = 64  # to a share
USUAL = 0.5  # of its share: a farm's demand, where nothing says more
PRIOR_READINGS = 8  # the weight of its share in a farm's level, against its own readings
PRIOR_DAYS = 0.5  # and of the feeder's shape at some time of day, against its own days
DOUBT = 0.6  # of a guess: its standard error at a time of day that has never been read
_QUANTILES = np.array([NormalDist().inv_cdf((day + 0.5) / WEEK_DAYS) for day in range(WEEK_DAYS)])[:, None]


def feeder_days(days_kw: Floats, shares_kw: Floats, now: int, earlier: bytes, earlier_at: int) -> bytes:
    """From a sum in interval `now`: its days' demand by block, and the shares that each block is of.

    Blocks that began before interval `earlier_at`, when the `earlier` week was summed, stay as it has them.
    A block that `now` cuts in two holds parts of two days, so it is left unread for a later sum.
    """
    steps = np.rint(STEPS * days_kw / np.maximum(shares_kw, 1e-9)).clip(1, 255) * (shares_kw > 0)
    starts = now - WEEK + DAY * np.arange(WEEK_DAYS)[:, None] + (np.arange(0, DAY, BLOCK) - now) % DAY
    week, blocks = _bytes_of(earlier).copy(), starts % WEEK // BLOCK
    is_new = (starts >= earlier_at) | (week[blocks] == 0)
    is_whole = (now - starts - 1) % DAY >= BLOCK - 1
    week[blocks[is_new]] = (steps * is_whole)[is_new]
    return week.tobytes()


def filled(week: Week, now: int, share_kw: float, days: bytes) -> Week:
    """The week before interval `now`, with a best guess for each missing reading.

    Demand is the feeder's at the farm's own level, plus the farm's usual difference from that at that time
    of day. This is only for plans: the cap check takes the worst.
    """
    if not week.is_missing.any():
        return week
    middles = np.arange(SIZE) * BLOCK + (BLOCK - 1) / 2
    parts = _bytes_of(days) / STEPS
    parts[parts == 0] = parts[parts > 0].mean() if parts.any() else USUAL
    theirs = np.interp(np.arange(now - WEEK, now) % WEEK, middles, parts, period=WEEK).reshape(-1, DAY)
    is_read, prior = ~week.is_missing, PRIOR_READINGS * theirs.mean()
    level_kw = (week.demand_kw[is_read].sum() + prior * share_kw) / (theirs[is_read].sum() + prior)
    guess_kw, counts = level_kw * theirs, is_read.sum(0)
    guess_kw += (is_read * (week.demand_kw - guess_kw)).sum(0) / (counts + PRIOR_DAYS)
    demand_kw = np.where(is_read, week.demand_kw, guess_kw.clip(0))
    solar_kw = np.where(is_read, week.solar_kw, (is_read * week.solar_kw).sum(0) / counts.clip(1))
    baseline_kw = np.where(counts, week.baseline_kw, demand_kw.mean(0))
    return week._replace(demand_kw=demand_kw, solar_kw=solar_kw, baseline_kw=baseline_kw)


def _bytes_of(days: bytes) -> NDArray[np.uint8]:
    return np.frombuffer(days if len(days) == SIZE else bytes(SIZE), np.uint8)


def doubt_kw(week: Week) -> Floats:
    """What to add to each scenario of a `filled` week, whose days are more alike than the farm's will be."""
    apart_kw: Floats = _QUANTILES * DOUBT * week.demand_kw.mean(0) * week.is_missing.mean(0) ** 2
    return apart_kw
