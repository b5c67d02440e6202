"""The safety half of a farm: how far it may charge, and the bound on its draw that the check sums.

    ceiling(t) = clip(anchor(t) + allowance(t) * need(t), 0, import_kw)     charging stops at this draw
    need(t) = clip(SHIFTABLE * demand - solar, LEAST_NEED * battery kWh, battery kWh)

The anchor is the farm's mean net load at that time of day over the seven days before. In the need, demand
and solar are kWh a day, over the six days from t - 7 days up to t - 1 day. Both use only readings at least
a day old and nothing that is learned, so they are the same at the check and at dispatch, and no other farm
can move them. The battery's kWh is a public bound on the need of a farm that isn't in the sum.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numba
import numpy as np
from numpy.typing import NDArray

from lowmere.grid.history import WEEK_DAYS, Week
from lowmere.grid.site import DAY, INTERVALS_PER_HOUR, Site
from lowmere.limits.load_jumps import demand_after_jumps
from lowmere.protocol.policy import CLOSED, Floats, Limit, Policy, unpack

FALLBACK_LIFE = DAY  # as far as an outlook sees: an older limit could have missed a cap of any depth
HALF_HOURS = DAY // 2
VARIANCE_UNIT_KW = 10.0  # kW^2 are divided by this, to fit the range and the noise of a sum of kW
RECENT = 8  # intervals over which the forecast error is measured
SHIFTABLE = 0.55  # of a day's demand: what falls in hours dear enough to be worth serving from the battery
LEAST_NEED = 0.6  # of the battery: with two price peaks a day, even the sunniest farm needs the grid


class Replay(NamedTuple):
    """The parts of what a farm adds to the private sum, or of that sum."""

    draw_kw: Floats  # candidate x slot
    variance: Floats  # kW^2 per slot, of the draw from one day to the next
    demand_kw: Floats  # per slot, the week's mean
    recent_kw: float  # mean demand over the last RECENT intervals
    usual_kw: float  # and over the same intervals of the whole week


def replay_length(candidate_count: int) -> int:
    return candidate_count * DAY + 2 * HALF_HOURS + 2


def split_replay(values: Floats) -> Replay:
    draws, halves, (recent_kw, usual_kw) = np.split(values, [-2 * HALF_HOURS - 2, -2])
    variance, demand_kw = halves.reshape(2, HALF_HOURS)
    demand_kw = np.interp(np.arange(DAY), 2 * np.arange(HALF_HOURS) + 0.5, demand_kw, period=DAY)
    variance = np.repeat(variance, 2) * VARIANCE_UNIT_KW
    return Replay(draws.reshape(-1, DAY), variance, demand_kw, float(recent_kw), float(usual_kw))


def slots_from(now: int) -> NDArray[np.int64]:
    """The slot of each of the day's intervals from `now`."""
    return (now + np.arange(DAY)) % DAY


def needs_kwh(site: Site, week: Week) -> Floats:
    """The grid energy that the battery could put to use in a day, for each of the week's columns."""
    so_far_kwh = np.append(0, (SHIFTABLE * week.demand_kw - week.solar_kw).cumsum()) / INTERVALS_PER_HOUR
    daily_kwh: Floats = (so_far_kwh[-DAY - 1 : -1] - so_far_kwh[:DAY]) / (WEEK_DAYS - 1)
    return daily_kwh.clip(LEAST_NEED * site.battery.kwh, site.battery.kwh)


def ceilings(site: Site, week: Week, now: int, policy: Policy, limit: Limit | None, fallback: bool) -> Floats:
    """The highest draw that charging may cause in each interval from `now`; -inf where it is closed."""
    if limit is None or now - limit.issued >= FALLBACK_LIFE:
        return np.full(DAY, -np.inf)
    slots = slots_from(now)
    limited = unpack(limit.fallback_allowance if fallback else limit.allowance)
    allowance = np.minimum(unpack(policy.allowance), limited)[slots]
    # The check assumes no sun in an open slot, so storing one's own surplus costs it nothing.
    open_kw = np.clip(week.anchor_kw + allowance * needs_kwh(site, week), 0.0, site.import_kw)
    ceiling_kw = np.where(allowance > CLOSED, open_kw, -np.inf)
    return np.minimum(ceiling_kw, shares(site, now, limit)) if fallback else ceiling_kw


def shares(site: Site, now: int, limit: Limit | None) -> Floats:
    """The farm's share in each interval from `now`, scaled by the temporary caps that it has heard of."""
    if limit is None:
        return np.full(DAY, float(site.share_kw))
    return site.share_kw * unpack(limit.share_scale)[slots_from(now)]


def replay(site: Site, week: Week, now: int, candidates: Sequence[Policy], cap_kw: float) -> Floats:
    """Each candidate's envelope: the draw on the last seven days with a battery that is always hungry.

        closed slot:  mean over days of  demand - solar
        open slot:    mean over days of  max(high, min(ceiling, high + battery kW))
                      high = (1 + stress) * demand, with no sun

    The ceiling here is not cut to `import_kw`, which can only take the farm further under its envelope.
    It bounds every plan and state of charge, and it rises with the allowance, so a mix of two versions is
    bounded by the larger of their sums. The stress costs little, because it shows only in the load that
    no ceiling absorbs. A closed slot needs none: batteries that don't charge can't cause a breach.

    Demand is counted as it is after any jump that matters on a feeder of `cap_kw`. The ceiling is not moved.
    """
    allowances = np.array([unpack(candidate.allowance) for candidate in candidates])
    stresses = np.array([unpack(candidate.stress) for candidate in candidates])
    battery = needs_kwh(site, week), float(site.battery.kw)
    demand_kw = demand_after_jumps(week.demand_kw, cap_kw)
    draw_kw, variance = _envelopes(demand_kw, *week[1:3], now % DAY, allowances, stresses, *battery)
    recent = demand_kw[:, -RECENT:]
    by_slot = [variance / VARIANCE_UNIT_KW, np.roll(demand_kw.mean(0), now % DAY)]
    halves = np.reshape(by_slot, (-1, 2)).mean(1)
    return np.concatenate([draw_kw.ravel(), halves, [recent[-1].mean(), recent.mean()]])


@numba.njit(cache=True)
def _envelopes(demand, solar, anchor, first_slot, allowances, stresses, need, kw):  # type: ignore[no-untyped-def]
    draw, variance = np.zeros(allowances.shape), np.zeros(DAY)
    for column in range(DAY):
        slot = (first_slot + column) % DAY
        for candidate in range(len(allowances)):
            allowance, total, squares = allowances[candidate, slot], 0.0, 0.0
            for day in range(WEEK_DAYS):
                drawn = demand[day, column] - solar[day, column]
                if allowance > CLOSED:
                    high = max(drawn, (1 + stresses[candidate, slot]) * demand[day, column])
                    drawn = max(high, min(anchor[column] + allowance * need[column], high + kw))
                total += drawn
                squares += drawn * drawn
            draw[candidate, slot] = total / WEEK_DAYS
            if allowance > CLOSED:
                variance[slot] = max(variance[slot], (squares - total * total / WEEK_DAYS) / (WEEK_DAYS - 1))
    return draw, variance
