"""The feeder's last week, as a version carries it, and how a farm fills the readings that it lacks from it.

It is the secure sum's highest demand in each 90 minutes, over the shares of the farms that had readings then.
So it holds eight farms or more and the sum's noise, and nothing more leaves a farm for it (P5).
"""

from statistics import NormalDist

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.history import WEEK, WEEK_DAYS, Week
from lowmere.core.grid.site import DAY
from lowmere.core.limits.scales import BLOCK

SIZE = WEEK // BLOCK  # bytes, one for each block of the week from Thursday 00:00 UTC
STEPS = 64  # to a share
USUAL = 0.5  # of its share: a farm's demand, where nothing says more
PRIOR_READINGS = 8  # the weight of its share in a farm's level, against its own readings
PRIOR_DAYS = 0.5  # and of the feeder's shape at some time of day, against its own days
DOUBT = 0.6  # of a guess: its standard error at a time of day that has never been read
_QUANTILES = np.array([NormalDist().inv_cdf((day + 0.5) / WEEK_DAYS) for day in range(WEEK_DAYS)])[:, None]


def feeder_days(days_kw: Floats, shares_kw: Floats, now: int) -> bytes:
    """From a sum in interval `now`: its days' demand by block, and the shares that each block is of."""
    is_read, parts = shares_kw > 0, days_kw / np.maximum(shares_kw, 1e-9)
    parts[:, ~is_read] = parts[:, is_read].mean() if is_read.any() else USUAL
    starts = now - WEEK + DAY * np.arange(WEEK_DAYS)[:, None] + (np.arange(0, DAY, BLOCK) - now) % DAY
    week = np.empty(SIZE, np.uint8)
    week[starts % WEEK // BLOCK] = np.rint(STEPS * parts).clip(1, 255)
    return week.tobytes()


def filled(week: Week, now: int, share_kw: float, days: bytes) -> Week:
    """The week before interval `now`, with a best guess for each missing reading.

    Demand is the feeder's at the farm's own level, plus the farm's usual difference from that at that time
    of day. This is only for plans: the cap check takes the worst.
    """
    if not week.is_missing.any():
        return week
    middles = np.arange(SIZE) * BLOCK + (BLOCK - 1) / 2
    parts = np.frombuffer(days, np.uint8).clip(1) / STEPS if len(days) == SIZE else np.full(SIZE, USUAL)
    theirs = np.interp(np.arange(now - WEEK, now) % WEEK, middles, parts, period=WEEK).reshape(-1, DAY)
    is_read, prior = ~week.is_missing, PRIOR_READINGS * theirs.mean()
    level_kw = (week.demand_kw[is_read].sum() + prior * share_kw) / (theirs[is_read].sum() + prior)
    guess_kw, counts = level_kw * theirs, is_read.sum(0)
    guess_kw += (is_read * (week.demand_kw - guess_kw)).sum(0) / (counts + PRIOR_DAYS)
    demand_kw = np.where(is_read, week.demand_kw, guess_kw.clip(0))
    solar_kw = np.where(is_read, week.solar_kw, (is_read * week.solar_kw).sum(0) / counts.clip(1))
    baseline_kw = np.where(counts, week.baseline_kw, demand_kw.mean(0))
    return week._replace(demand_kw=demand_kw, solar_kw=solar_kw, baseline_kw=baseline_kw)


def doubt_kw(week: Week) -> Floats:
    """What to add to each scenario of a `filled` week, whose days are more alike than the farm's will be."""
    apart_kw: Floats = _QUANTILES * DOUBT * week.demand_kw.mean(0) * week.is_missing.mean(0) ** 2
    return apart_kw
