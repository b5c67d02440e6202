"""What a farm computes from its own readings. This is where limits, control and learning meet."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple, Protocol

import numpy as np
from msgspec.structs import replace

from lowmere.control.congestion import congested
from lowmere.control.dispatch import Forecast, above_backup_kwh, day_ahead, has_battery, move_kw
from lowmere.control.planner import Plan, PlanInputs
from lowmere.control.realtime import Aim
from lowmere.grid.arrays import Floats, pack, unpack
from lowmere.grid.history import MeterHistory, Week
from lowmere.grid.outlook import Outlook
from lowmere.grid.prices import prices
from lowmere.grid.site import DAY, INTERVALS_PER_HOUR, Battery, Site
from lowmere.learning.model import Model, ScenarioPlanner
from lowmere.learning.update import LocalUpdate
from lowmere.limits.envelope import OperatingEnvelope, SafetyLimits, envelope_for, shares_kw
from lowmere.limits.peaks import reported_peaks_kw
from lowmere.limits.scales import OPEN
from lowmere.limits.worst_case import worst_case_draw
from lowmere.protocol.policy import STARTING_POLICY, Policy, sum_layout


class ActiveLimits(NamedTuple):
    """What a farm must obey at one moment."""

    policy: Policy
    limit: SafetyLimits | None
    outlook: Outlook | None
    fallback: bool


class LocalFarm(Protocol):
    """What these functions need of a farm. `FarmMachine` is one."""

    site: Site
    history: MeterHistory
    model: Model


def envelope_of(
    farm: LocalFarm, week: Week, now: int, policy: Policy, limit: SafetyLimits | None, fallback: bool
) -> OperatingEnvelope:
    """The farm's operating envelope from interval `now`, for the claim that its model makes."""
    claim_kwh = farm.model.claim(unpack(policy.parameters), farm.site, week)
    return envelope_for(farm.site, week, now, claim_kwh, policy.allowances, limit, fallback)


def local_update(
    farm: LocalFarm,
    policy: Policy,
    limit: SafetyLimits | None,
    outlook: Outlook,
    stored_kwh: float,
    rng: np.random.Generator,
) -> LocalUpdate:
    """The farm's update for a round. Its step is zero without a battery, prices or a day of readings."""
    site, now, parameters = farm.site, outlook.now, unpack(policy.parameters)
    week, before = farm.history.week_before(now), farm.history.week_before(now - DAY)
    peaks = pack(reported_peaks_kw(week, outlook)) if week.known == DAY else b""
    tariff = prices(outlook, now - DAY, 2 * DAY)
    if not has_battery(site) or tariff is None or before.known < DAY:
        return LocalUpdate(pack(np.zeros_like(parameters)), 0.0, 0.0, peaks)
    days = [envelope_of(farm, each, now, policy, limit, False) for each in (before, week)]
    inputs = PlanInputs(
        *congested(tariff, policy.price, now),
        np.concatenate([day.import_limit_kw for day in days]),
        np.concatenate([day.required_discharge for day in days]),
    )
    update = farm.model.train(parameters, site, before, week, inputs, above_backup_kwh(site, stored_kwh), rng)
    return replace(update, peaks=peaks)


def check_vector(
    farm: LocalFarm, candidates: Sequence[Policy], outlook: Outlook, stored_kwh: float
) -> Floats:
    """What the farm adds to the secure sum, before noise, in the order of `sum_layout`."""
    first, week = candidates[0], farm.history.week_before(outlook.now)
    claim_kwh = farm.model.claim(unpack(first.parameters), farm.site, week)
    allowances = [candidate.allowances for candidate in candidates]
    sections = worst_case_draw(farm.site, week, outlook.now, claim_kwh, allowances, outlook.nominal_cap_kw)
    planned_kw = _planned_kw(farm, week, first, outlook, stored_kwh) if first.price else np.empty(0)
    return sum_layout(candidates).pack(planned_kw=planned_kw, **sections)


def plan_for(farm: LocalFarm, interval: int, active: ActiveLimits, steps: int) -> Plan | None:
    """The plan from `interval`, with values for `steps` intervals; None if something is missing."""
    policy, limit, outlook, fallback = active
    reading = farm.history.at(interval)
    if (
        not has_battery(farm.site)
        or math.isnan(reading[0])
        or (tariff := prices(outlook, interval, DAY)) is None
    ):
        return None
    week = farm.history.week_before(interval)
    envelope = envelope_of(farm, week, interval, policy, limit, fallback)
    inputs = PlanInputs(
        *congested(tariff, policy.price, interval), envelope.import_limit_kw, envelope.required_discharge
    )
    return farm.model.plan(unpack(policy.parameters), farm.site, week, reading, inputs, steps)


def setpoint(
    farm: LocalFarm,
    interval: int,
    stored_kwh: float,
    policy: Policy,
    limit: SafetyLimits | None,
    outlook: Outlook | None,
    fallback: bool,
) -> float:
    """The battery's kW (positive is charging) for an interval that has been observed."""
    site, (demand_kw, solar_kw) = farm.site, farm.history.at(interval)
    if not has_battery(site) or math.isnan(demand_kw):
        return 0.0
    net_kw, power_kw = demand_kw - solar_kw, 0.0
    if plan := plan_for(farm, interval, ActiveLimits(policy, limit, outlook, fallback), 1):
        power_kw = move_kw(site, plan, stored_kwh, net_kw, 1.0)
    if (over_kw := net_kw - shares_kw(site, interval, limit, fallback)[0]) > 0:
        lasting_kw = above_backup_kwh(site, stored_kwh) * site.battery.efficiency * INTERVALS_PER_HOUR
        power_kw = min(power_kw, -min(over_kw, site.battery.kw, lasting_kw))
    return float(power_kw)


def aim(
    farm: LocalFarm, interval: int, stored_kwh: float, load_kw: float, left: float, active: ActiveLimits
) -> Aim | None:
    """As `setpoint`, for the live load and the part of the interval that is `left`.

    None if the meter's readings can't be trusted.
    """
    site = farm.site
    if math.isnan(farm.history.at(interval)[0]):
        return None
    share_kw = shares_kw(site, interval, active.limit, active.fallback)[0]
    idle = Aim(0.0, -math.inf, float(share_kw), site.import_kw, site.backup_kwh)
    if not (plan := plan_for(farm, interval, active, 1)):
        return idle
    power_kw = move_kw(site, plan, stored_kwh, load_kw, left)
    return idle._replace(battery_kw=power_kw, ceiling_kw=float(plan.inputs.import_limit_kw[0]))


def forecast(farm: LocalFarm, interval: int, stored_kwh: float, active: ActiveLimits) -> Forecast | None:
    """The day from `interval`, if the limits stay as they are."""
    plan = plan_for(farm, interval, active, DAY)
    return day_ahead(farm.site, plan, stored_kwh) if plan else None


def _planned_kw(farm: LocalFarm, week: Week, policy: Policy, outlook: Outlook, stored_kwh: float) -> Floats:
    """The coming day's draw by slot, as the mean over the last seven days' loads.

    No import limit is applied: a congestion price has to see the demand that an allowance would hide.
    """
    draw_kw: Floats = (week.demand_kw - week.solar_kw).mean(0)
    if (tariff := prices(outlook, outlook.now, DAY)) is not None and has_battery(farm.site):
        inputs = PlanInputs(
            *congested(tariff, policy.price, outlook.now), np.full(DAY, np.inf), np.zeros(DAY)
        )
        plan = farm.model.plan(unpack(policy.parameters), farm.site, week, None, inputs, DAY)
        draw_kw += day_ahead(farm.site, plan, stored_kwh).battery_kw
    return np.roll(draw_kw, outlook.now % DAY)


@dataclass
class StandaloneFarm:
    """A `LocalFarm` that is in no co-op, for warming up, benchmarks and tests."""

    site: Site
    history: MeterHistory
    model: Model

    @classmethod
    def of(cls, site: Site) -> "StandaloneFarm":
        return cls(site, MeterHistory.of(site), ScenarioPlanner())


def warm_up() -> None:
    """Compile the planner, or load it from the cache, so that forked farms share one copy."""
    now, ones = 8 * DAY, np.ones(DAY)
    farm = StandaloneFarm.of(Site("", 1.0, Battery(2.0, 1.0, 0.95, 0.0)))
    farm.history.record(0, np.ones(now + 1), np.zeros(now + 1))
    limit = SafetyLimits(now, pack(OPEN * ones), pack(OPEN * ones), pack(ones), pack(0 * ones))
    outlook = Outlook(now, now, pack(ones), pack(ones), 1.0, pack(ones))
    local_update(farm, STARTING_POLICY, limit, outlook, 1.0, np.random.default_rng(0))
    check_vector(farm, [replace(STARTING_POLICY, price=pack(ones))], outlook, 1.0)
    setpoint(farm, now, 1.0, STARTING_POLICY, limit, outlook, False)
