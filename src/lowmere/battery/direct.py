"""A direct policy over local features: the rival of the planner. `DirectPilot` stands in for `Pilot`.

It has two levels of charge, each linear in the features: it buys up to one and discharges down to the other.
"""

import math

import numba
import numpy as np

from lowmere.battery import allowance
from lowmere.battery.physics import DAY, INTERVALS_PER_HOUR
from lowmere.battery.pilot import Pilot, _peaks_kw, _relief
from lowmere.battery.planner import CELLS, Terms, marginal_values
from lowmere.battery.policy import MAX_STEP, Contribution, Limit, Outlook, Policy, pack, unpack
from lowmere.battery.prices import prices
from lowmere.battery.training import FULL_STEP_GAIN, NUDGE, _saving

SOON = 8  # intervals


class DirectPilot(Pilot):
    def setpoint(
        self,
        interval: int,
        stored_kwh: float,
        policy: Policy,
        limit: Limit | None,
        outlook: Outlook | None,
        fallback: bool,
    ) -> float:
        demand_kw, solar_kw = self._readings.at(interval)
        tariff = prices(outlook, interval, DAY)
        if not self._has_battery or math.isnan(demand_kw) or tariff is None:
            return 0.0
        week = self._readings.week_before(interval)
        ceiling_kw = allowance.ceilings(self._site, week, interval, policy, limit, fallback)
        terms = Terms(*tariff, ceiling_kw, _relief(limit, interval, fallback))
        state = demand_kw - solar_kw, self._within_battery(stored_kwh)
        return float(_move(week.anchor_kw, terms, 0, self._plant, unpack(policy.parameters), *state))

    def train(
        self,
        policy: Policy,
        limit: Limit | None,
        outlook: Outlook,
        stored_kwh: float,
        rng: np.random.Generator,
    ) -> Contribution:
        """As the planner is trained: yesterday again, with the parameters nudged both ways."""
        now, plant, parameters = outlook.now, self._plant, unpack(policy.parameters)
        week, before = self._readings.week_before(now), self._readings.week_before(now - DAY)
        peaks, tariff = pack(_peaks_kw(week, now)), prices(outlook, now - DAY, 2 * DAY)
        if not self._has_battery or tariff is None or before.known < DAY:
            return Contribution(pack(0 * parameters), 0.0, 0.0, peaks)
        ceiling_kw = [allowance.ceilings(self._site, w, now, policy, limit, False) for w in (before, week)]
        terms = Terms(*tariff, np.concatenate(ceiling_kw), np.tile(_relief(limit, now, False), 2))
        days_kw, today = week.demand_kw - week.solar_kw, Terms(*(row[DAY:] for row in terms))
        cells = marginal_values(days_kw, today, plant, 0 * parameters, 1)[0]
        worth = np.concatenate([[0], cells.cumsum() * plant.kwh / CELLS])
        fill_price = plant.kwh * max(float(np.abs(terms.import_price).mean()), 1e-6)
        direction, stored_kwh = rng.choice([-1.0, 1.0], len(parameters)), self._within_battery(stored_kwh)
        rewards, violations = [], []
        for side in (NUDGE, -NUDGE):
            nudged = np.clip(parameters + side * direction, -1, 1)
            power_kw, left_kwh = _rerun(before.anchor_kw, days_kw[-1], terms, plant, nudged, stored_kwh)
            start, end = np.interp([stored_kwh, left_kwh], np.linspace(0, plant.kwh, CELLS + 1), worth)
            rewards.append((_saving(days_kw[-1], power_kw, terms, plant) + end - start) / fill_price)
            beyond_kw = np.clip(days_kw[-1] + power_kw - self._site.share_kw, 0, np.maximum(power_kw, 0))
            violations.append(beyond_kw.sum() / INTERVALS_PER_HOUR / plant.kwh)
        step = MAX_STEP * np.clip((rewards[0] - rewards[1]) / FULL_STEP_GAIN, -1, 1) * direction
        return Contribution(pack(step), float(np.mean(rewards)), float(np.mean(violations)), peaks)


@numba.njit(cache=True)
def _rerun(usual_kw, net_kw, terms, plant, parameters, stored_kwh):  # type: ignore[no-untyped-def]
    power_kw = np.empty(DAY)
    for step in range(DAY):
        power_kw[step] = move_kw = _move(usual_kw, terms, step, plant, parameters, net_kw[step], stored_kwh)
        flow_kw = move_kw * plant.efficiency if move_kw > 0 else move_kw / plant.efficiency
        stored_kwh += flow_kw / INTERVALS_PER_HOUR
    return power_kw, stored_kwh


@numba.njit(cache=True)
def _features(usual_kw, terms, now, plant):  # type: ignore[no-untyped-def]
    """From the coming day's tariff and the farm's usual load. Energies are in battery fills."""
    price, fill_kw = terms.import_price[now], plant.kwh * INTERVALS_PER_HOUR
    rank = paying = dearer = sun = soon = refill = 0.0
    for ahead in range(1, DAY):
        later, net_kw = terms.import_price[now + ahead], usual_kw[(now + ahead) % DAY]
        load = min(max(net_kw, 0.0), plant.kw) / fill_kw
        if later < price:
            rank += 1 / DAY
            soon += (ahead <= SOON) / SOON
            if (price - plant.wear_per_kwh) * plant.efficiency > later / plant.efficiency:
                refill += max(0.0, min(plant.kw, terms.ceiling_kw[now + ahead] - net_kw)) / fill_kw
        paying += load * ((later - plant.wear_per_kwh) * plant.efficiency > price / plant.efficiency)
        dearer += load * (later > price and refill < 0.5)
        sun += min(max(-net_kw, 0.0), plant.kw) / fill_kw
    return rank, min(paying, 1.5), min(dearer, 1.5), min(sun, 1.0), soon, refill


@numba.njit(cache=True)
def _move(usual_kw, terms, now, plant, p, net_kw, stored_kwh):  # type: ignore[no-untyped-def]
    """With all parameters 0: buy in the cheap hours what can be used at a profit after wear, keep what
    dearer hours need, and store the farm's own surplus."""
    rank, paying, dearer, sun, soon, refill = _features(usual_kw, terms, now, plant)
    price = terms.import_price[now]
    buy_to = paying * (1 + 0.5 * p[0]) - 3 * (1 + p[1]) * rank - 0.5 * (1 + p[2]) * sun - 0.5 * p[3] * soon
    buy_to = 1.0 if price < 0 else min(max(buy_to, 0.0), 1.0) * (paying > 0)
    keep = min(max(dearer * (1 + 0.5 * p[4]) - 0.5 * (1 + p[5]) * sun, buy_to), 1.0)
    if price <= plant.wear_per_kwh or refill + sun == 0:
        keep = 1.0
    kw_in, kw_out = INTERVALS_PER_HOUR / plant.efficiency, INTERVALS_PER_HOUR * plant.efficiency
    wanted_kw = max((stored_kwh - keep * plant.kwh) * kw_out, terms.relief[now] * net_kw)
    discharge_kw = min(min(wanted_kw, net_kw), min(plant.kw, stored_kwh * kw_out))
    if discharge_kw > 0:
        return -discharge_kw
    wanted_kw = max((buy_to * plant.kwh - stored_kwh) * kw_in, -net_kw)
    room_kw = min(plant.kw, (plant.kwh - stored_kwh) * kw_in, terms.ceiling_kw[now] - net_kw)
    return max(0.0, min(wanted_kw, room_kw))
