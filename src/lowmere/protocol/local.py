"""One farm's private readings, and everything that is computed from them."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import ArrayLike

from lowmere.control.congestion import congested, mean_power_kw, planned_kw
from lowmere.control.planner import Plant, Terms, best_move, marginal_values, scenarios
from lowmere.control.realtime import Aim
from lowmere.grid.history import Readings, Week
from lowmere.grid.prices import prices
from lowmere.grid.site import DAY, INTERVALS_PER_HOUR, Battery, Site
from lowmere.learning.spsa import learn
from lowmere.limits import worst_case as allowance
from lowmere.limits.load_jumps import demand_after_jumps
from lowmere.protocol.policy import (
    DAY_PARTS,
    OPEN,
    PARAMETERS,
    STARTING_POLICY,
    Contribution,
    Floats,
    Limit,
    Outlook,
    Policy,
    pack,
    unpack,
)

# Peaks are rounded to a power of this, in kW. An exact one would move each day by a seventh of a reading.
PEAK_GRAIN = 1.1
# Of the battery: a backup that is short by less is not refilled, or a coarse gauge would make it cycle.
REFILL_SLACK = 0.02


class Duty(NamedTuple):
    """What a farm must obey at one moment."""

    policy: Policy
    limit: Limit | None
    outlook: Outlook | None
    fallback: bool


class Forecast(NamedTuple):
    import_price: Floats
    load_kw: Floats
    battery_kw: Floats
    ceiling_kw: Floats


class _Plan(NamedTuple):
    net_kw: Floats  # scenario x interval
    terms: Terms
    values: Floats  # step x cell


class Pilot:
    def __init__(self, site: Site) -> None:
        self.refit(site)
        self._readings = Readings(unknown_kw=float(max(site.share_kw, site.battery.kw)))

    def refit(self, site: Site) -> None:
        battery = site.battery
        self._site = site
        # The planner sees only the part of the battery that is above its backup.
        self._plant = Plant(
            *map(float, (site.usable_kwh, battery.kw, battery.efficiency, battery.wear_per_kwh))
        )
        self._has_battery = site.usable_kwh > 0 and battery.kw > 0

    def observe(self, interval: int, demand_kw: float, solar_kw: float) -> None:
        """NaN is a missing reading. The same interval again replaces the first."""
        self._readings.record(interval, np.array([demand_kw]), np.array([solar_kw]))

    def recall(self, first_interval: int, demand_kw: ArrayLike, solar_kw: ArrayLike) -> None:
        self._readings.record(first_interval, np.asarray(demand_kw), np.asarray(solar_kw))

    def train(
        self,
        policy: Policy,
        limit: Limit | None,
        outlook: Outlook,
        stored_kwh: float,
        rng: np.random.Generator,
    ) -> Contribution:
        now = outlook.now
        week, before = self._readings.week_before(now), self._readings.week_before(now - DAY)
        peaks = pack(_peaks_kw(week, outlook)) if week.known == DAY else b""
        tariff = prices(outlook, now - DAY, 2 * DAY)
        if not self._has_battery or tariff is None or before.known < DAY:
            return Contribution(pack(np.zeros(len(PARAMETERS))), 0.0, 0.0, peaks)
        ceiling_kw = [allowance.ceilings(self._site, w, now, policy, limit, False) for w in (before, week)]
        terms = Terms(
            *congested(tariff, policy, now),
            np.concatenate(ceiling_kw),
            np.tile(_relief(limit, now, False), 2),
        )
        parameters, stored_kwh = unpack(policy.parameters), self._usable_kwh(stored_kwh)
        lesson = learn(before, week, terms, self._plant, self._site.share_kw, parameters, stored_kwh, rng)
        return Contribution(pack(lesson.step), lesson.reward, lesson.violation, peaks)

    def replay(
        self,
        candidates: Sequence[Policy],
        active: Policy,
        limit: Limit | None,
        outlook: Outlook,
        stored_kwh: float,
    ) -> Floats:
        """What this farm adds to the private sum. The envelopes hold for any version, limit and state
        of charge. A candidate with a congestion price also asks for the farm's plan, which goes first."""
        week = self._readings.week_before(outlook.now)
        envelopes = allowance.replay(self._site, week, outlook.now, candidates, outlook.nominal_cap_kw)
        if not candidates[0].price:
            return envelopes
        plan_kw = planned_kw(week, self._plant, candidates[0], outlook, self._usable_kwh(stored_kwh))
        return np.concatenate([plan_kw, envelopes])

    def setpoint(
        self,
        interval: int,
        stored_kwh: float,
        policy: Policy,
        limit: Limit | None,
        outlook: Outlook | None,
        fallback: bool,
    ) -> float:
        """The battery's kW (positive is charging) for an interval that has been observed."""
        demand_kw, solar_kw = self._readings.at(interval)
        if not self._has_battery or math.isnan(demand_kw):
            return 0.0
        plant, net_kw, usable_kwh = self._plant, demand_kw - solar_kw, self._usable_kwh(stored_kwh)
        power_kw = 0.0
        if plan := self._plan(interval, demand_kw, solar_kw, Duty(policy, limit, outlook, fallback), 1):
            power_kw = self._move_kw(plan, stored_kwh, net_kw, 1.0)
        if fallback and (over_kw := net_kw - allowance.shares(self._site, interval, limit)[0]) > 0:
            power_kw = min(
                power_kw, -min(over_kw, plant.kw, usable_kwh * plant.efficiency * INTERVALS_PER_HOUR)
            )
        return float(power_kw)

    def aim(self, interval: int, stored_kwh: float, load_kw: float, left: float, duty: Duty) -> Aim | None:
        """As `setpoint`, for the live load and the part of the interval that is `left`.

        None if the meter's readings can't be trusted.
        """
        demand_kw, solar_kw = self._readings.at(interval)
        if math.isnan(demand_kw):
            return None
        share_kw = allowance.shares(self._site, interval, duty.limit)[0] if duty.fallback else math.inf
        idle = Aim(0.0, -math.inf, float(share_kw), self._site.import_kw, self._site.backup_kwh)
        if not self._has_battery or not (plan := self._plan(interval, demand_kw, solar_kw, duty, 1)):
            return idle
        power_kw = self._move_kw(plan, stored_kwh, load_kw, left)
        return idle._replace(battery_kw=power_kw, ceiling_kw=float(plan.terms.ceiling_kw[0]))

    def forecast(self, interval: int, stored_kwh: float, duty: Duty) -> Forecast | None:
        """The day from `interval`, if the duty stays as it is."""
        demand_kw, solar_kw = self._readings.at(interval)
        if not self._has_battery or math.isnan(demand_kw):
            return None
        if not (plan := self._plan(interval, demand_kw, solar_kw, duty, DAY)):
            return None
        stored_kwh = self._usable_kwh(stored_kwh)
        battery_kw = mean_power_kw(plan.values, plan.net_kw, plan.terms, self._plant, stored_kwh)
        return Forecast(plan.terms.import_price, plan.net_kw.mean(0), battery_kw, plan.terms.ceiling_kw)

    def metered_slots(self, now: int) -> int:
        """Times of day with a reading in the week before `now`."""
        return self._readings.week_before(now).known

    def _plan(self, interval: int, demand_kw: float, solar_kw: float, duty: Duty, steps: int) -> _Plan | None:
        policy, limit, outlook, fallback = duty
        if (tariff := prices(outlook, interval, DAY)) is None:
            return None
        week, parameters = self._readings.week_before(interval), unpack(policy.parameters)
        ceiling_kw = allowance.ceilings(self._site, week, interval, policy, limit, fallback)
        terms = Terms(*congested(tariff, policy, interval), ceiling_kw, _relief(limit, interval, fallback))
        net_kw = scenarios(week.demand_kw, week.solar_kw, demand_kw, solar_kw, parameters)
        return _Plan(net_kw, terms, marginal_values(net_kw, terms, self._plant, parameters, steps))

    def _move_kw(self, plan: _Plan, stored_kwh: float, net_kw: float, left: float) -> float:
        """The plan's kW for the part of the interval that is `left`. A low backup is refilled first."""
        # Moving some energy in part of an interval takes the power that moves more of it in a whole one.
        plant = self._plant._replace(kwh=self._plant.kwh / left)
        power_kw = best_move(
            plan.values[0], self._usable_kwh(stored_kwh) / left, net_kw, plan.terms, 0, plant
        )
        short_kwh = self._site.backup_kwh - REFILL_SLACK * self._site.battery.kwh - max(stored_kwh, 0.0)
        if short_kwh > 0:
            refill_kw = short_kwh * INTERVALS_PER_HOUR / plant.efficiency / left
            power_kw = max(power_kw, min(refill_kw, plant.kw, plan.terms.ceiling_kw[0] - net_kw))
        return float(power_kw)

    def _usable_kwh(self, stored_kwh: float) -> float:
        """What is stored above the backup."""
        return min(max(float(stored_kwh) - self._site.backup_kwh, 0.0), self._plant.kwh)


def _peaks_kw(week: Week, outlook: Outlook) -> Floats:
    demand_kw = demand_after_jumps(week.demand_kw, outlook.nominal_cap_kw)
    by_slot_kw = np.roll(demand_kw.mean(0), outlook.now % DAY)
    peaks_kw = by_slot_kw.reshape(DAY_PARTS, -1).max(1)
    powers = np.round(np.log(peaks_kw.clip(min=1.0)) / math.log(PEAK_GRAIN))
    return np.where(peaks_kw > 0, PEAK_GRAIN**powers, 0.0)


def _relief(limit: Limit | None, now: int, fallback: bool) -> Floats:
    """In fallback the share says when to discharge, and the limit's forecast may be days old."""
    if limit is None or fallback:
        return np.zeros(DAY)
    return unpack(limit.relief)[allowance.slots_from(now)]


def warm_up() -> None:
    """Compile the planner, or load it from the cache, so that forked farms share one copy."""
    now, ones = 8 * DAY, np.ones(DAY)
    pilot = Pilot(Site("", 1.0, Battery(2.0, 1.0, 0.95, 0.0)))
    pilot.recall(0, np.ones(now + 1), np.zeros(now + 1))
    limit = Limit(now, pack(OPEN * ones), pack(OPEN * ones), pack(ones), pack(0 * ones))
    outlook = Outlook(now, now, pack(ones), pack(ones), 1.0, pack(ones))
    pilot.train(STARTING_POLICY, limit, outlook, 1.0, np.random.default_rng(0))
    pilot.replay([replace(STARTING_POLICY, price=pack(ones))], STARTING_POLICY, limit, outlook, 1.0)
    pilot.setpoint(now, 1.0, STARTING_POLICY, limit, outlook, False)
