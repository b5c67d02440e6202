"""What a farm computes from its own readings. This is where limits, control and learning meet."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple, Protocol

import numpy as np
from msgspec.structs import replace

from lowmere.core.control.demand_curve import demand_curve_kw
from lowmere.core.control.dispatch import Forecast, above_backup_kwh, day_ahead, has_battery
from lowmere.core.control.meter_validator import SiteRatings
from lowmere.core.control.planner import BatteryParams, Plan, PlanInputs, Targets, targets_at
from lowmere.core.control.step import NO_SIGNAL, Bounds, StepInputs, note_signal, turn
from lowmere.core.control.tracking import new_states
from lowmere.core.grid.arrays import Floats, pack, slots_from, unpack
from lowmere.core.grid.history import MeterHistory, Week
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR, Battery, Site
from lowmere.core.grid.tariff import RoundInputs, prices
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.limits import settings
from lowmere.core.limits.bids import NO_SALE, STEPS, Bids, bounded_bids
from lowmere.core.limits.envelope import (
    OperatingEnvelope,
    SafetyLimits,
    bounded_claim_kwh,
    envelope_for,
    shares_kw,
)
from lowmere.core.limits.fallback import within_fallback
from lowmere.core.limits.peaks import reported_peaks_kw
from lowmere.core.limits.safety_limits import share_scale
from lowmere.core.limits.scales import BID_SPAN, OPEN
from lowmere.core.limits.worst_case import design_shift, worst_case_draw
from lowmere.core.protocol.policy import STARTING_POLICY, Policy, sum_layout
from lowmere.core.secagg.proof import warm_up_proofs
from lowmere.learning.model import Model, ScenarioPlanner
from lowmere.learning.update import LocalUpdate, flaw


class ActiveLimits(NamedTuple):
    """What a farm must obey at one moment."""

    policy: Policy
    limit: SafetyLimits | None
    outlook: RoundInputs | None
    fallback: bool
    has_missed_round: bool = False  # It then charges as in fallback, but is not yet held to its share.
    bids: Bids | None = None  # that it made in the round of `limit`
    awaits_sale_until: int = 0  # the interval after those that it has bid for in a later round


class LocalFarm(Protocol):
    """What these functions need of a farm. `BatteryController` is one."""

    history: MeterHistory
    model: Model

    @property
    def site(self) -> Site:
        """Its battery, share and connection."""

    @property
    def shadow_kw(self) -> float:
        """The most that its battery can charge by itself, in shadow mode; 0 if it is commanded."""


def envelope_of(
    farm: LocalFarm, week: Week, now: int, policy: Policy, limit: SafetyLimits | None, fallback: bool
) -> OperatingEnvelope:
    """The farm's operating envelope from interval `now`, for the kWh a day that its model asks to shift."""
    claim_kwh = farm.model.claim(unpack(policy.parameters), farm.site, week)
    return envelope_for(farm.site, week, now, claim_kwh, policy.allowances, limit, fallback)


def local_update(
    farm: LocalFarm,
    policy: Policy,
    limit: SafetyLimits | None,
    outlook: RoundInputs,
    stored_kwh: float,
    rng: np.random.Generator,
) -> LocalUpdate:
    """The farm's update for a round. Its step is zero without a battery, prices or a day of readings."""
    site, now, parameters = farm.site, outlook.now, unpack(policy.parameters)
    week, before = farm.history.week_before(now), farm.history.week_before(now - DAY)
    peaks = pack(reported_peaks_kw(week, outlook, site.import_kw)) if week.known == DAY else b""
    tariff = prices(outlook, now - DAY, 2 * DAY)
    no_step = LocalUpdate(pack(np.zeros_like(parameters)), 0.0, 0.0, peaks)
    if not has_battery(site) or tariff is None or before.known < DAY:
        return no_step
    days = [envelope_of(farm, each, now, policy, limit, False) for each in (before, week)]
    inputs = PlanInputs(
        *tariff,
        np.concatenate([day.planned_limit_kw for day in days]),
        np.concatenate([day.required_discharge for day in days]),
    )
    update = farm.model.train(parameters, site, before, week, inputs, above_backup_kwh(site, stored_kwh), rng)
    return no_step if flaw(update) else replace(update, peaks=peaks)  # A flawed one is held as a fault.


def bids_for(farm: LocalFarm, candidate: Policy, now: int, stored_kwh: float, active: ActiveLimits) -> Bids:
    """The farm's bids from interval `now`, planned with the candidate's parameters and the `active` prices.

    With no prices, or a meter that seems to hide load, the battery will be idle, and it bids nothing.
    """
    site, history, wanted_kw = farm.site, farm.history, np.zeros((STEPS, BID_SPAN))
    week, parameters = history.week_before(now), unpack(candidate.parameters)
    read_in = next((each for each in (now, now - 1) if not math.isnan(history.as_read(each)[0])), None)
    reading = None if read_in is None else history.at(read_in)
    tariff = prices(active.outlook, now, DAY)
    if has_battery(site) and tariff and not (reading and math.isnan(reading[0])):
        envelope = envelope_of(farm, week, now, active.policy, active.limit, False)
        inputs = _plan_inputs(tariff, envelope, active.limit, now, INTERVALS_PER_HOUR)
        plan = farm.model.plan(parameters, site, week, reading, inputs, BID_SPAN)
        plan = plan._replace(inputs=inputs._replace(import_price=tariff[0]))
        extra_price = np.abs(tariff[0]).mean() * np.array(settings.BID_PRICES)
        wanted_kw = demand_curve_kw(plan, BatteryParams.of(site), stored_kwh - site.backup_kwh, extra_price)
        wanted_kw[0], wanted_kw[1:3] = site.battery.kw, wanted_kw[1:3] * [[4], [2]]
    claim_kwh = bounded_claim_kwh(site, farm.model.claim(parameters, site, week))
    return bounded_bids(site, week, now, claim_kwh, candidate.allowances.headroom, wanted_kw)


def check_vector(
    farm: LocalFarm,
    candidates: Sequence[Policy],
    outlook: RoundInputs,
    attempt: int = 1,
    bids: Bids | None = None,
) -> Floats:
    """What the farm adds to the secure sum, before noise, in the order of `sum_layout`.

    Its real draw goes only in a round's first attempt. The least of several noisy sums is nearly exact, and
    the feeder's meter less that would be the draw of a farm that is missing from them.
    """
    first, week = candidates[0], farm.history.week_before(outlook.now)
    claim_kwh = farm.model.claim(unpack(first.parameters), farm.site, week)
    allowances = [candidate.allowances for candidate in candidates]
    earlier = farm.history.week_before(outlook.now - design_shift(allowances))
    cap_kw = outlook.nominal_cap_kw
    sections = worst_case_draw(
        farm.site, week, outlook.now, claim_kwh, allowances, cap_kw, bids, earlier, farm.shadow_kw
    )
    last_hour_kw = _last_hour_kw(farm, week, outlook.now) if first.allowances.headroom else np.empty(0)
    return sum_layout(candidates).pack(last_hour_kw=last_hour_kw * (attempt == 1), **sections)


def _last_hour_kw(farm: LocalFarm, week: Week, now: int) -> Floats:
    """The measured draw in each of the four intervals before `now`.

    With no reading it is the week's lowest load at that time: a high guess would accuse the feeder's meter.
    """
    draw_kw = np.array([farm.history.draw_kw(each) for each in range(now - INTERVALS_PER_HOUR, now)])
    lowest_kw = np.minimum((week.demand_kw - week.solar_kw).min(0), week.baseline_kw)
    return np.where(np.isfinite(draw_kw), draw_kw, lowest_kw[-INTERVALS_PER_HOUR:])


def binding_share_kw(site: Site, interval: int, active: ActiveLimits) -> float:
    """The share that the farm keeps to in an interval, under any temporary cap; inf unless in fallback."""
    share_kw = float(shares_kw(site, interval, active.limit, active.fallback)[0])
    if active.fallback and active.outlook:  # It may have a cap that no outcome has brought yet.
        share_kw = min(share_kw, site.share_kw * float(share_scale(active.outlook)[interval % DAY]))
    return share_kw


def step_inputs(farm: LocalFarm, interval: int, active: ActiveLimits) -> StepInputs:
    """What the control step needs in an interval that has been observed.

    With a reading that can't be trusted the battery stays idle. With no prices it only keeps to the share.
    """
    site, battery = farm.site, BatteryParams.of(farm.site)
    share_kw = binding_share_kw(site, interval, active)
    checked_s = float(active.limit.issued * INTERVAL_S if active.limit else 0)
    bounds = Bounds(-math.inf, -math.inf, share_kw, float(site.import_kw), float(site.backup_kwh), checked_s)
    if not has_battery(site) or math.isnan(farm.history.at(interval)[0]):
        return StepInputs(Targets(), bounds, battery._replace(kw=0.0))
    if (tariff := prices(active.outlook, interval, DAY)) is None:
        return StepInputs(Targets(), bounds, battery)
    plan, envelope = _plan(farm, interval, active, tariff, 1)
    targets = targets_at(plan.values[0], plan.inputs, 0, battery)
    demand_kw, solar_kw = farm.history.at(interval)
    allowed_kw = envelope.firm_now_kw(demand_kw)
    firm_kw, bold_kw = _limits_kw(allowed_kw, demand_kw - solar_kw, interval, active)
    usual_kw = float(farm.history.week_before(interval).baseline_kw[0])
    usual_room_kw = _limits_kw(allowed_kw, usual_kw, interval, active)[0] - usual_kw
    return StepInputs(
        targets._replace(import_price=float(tariff[0][0]), export_price=float(tariff[1][0])),
        bounds._replace(firm_kw=firm_kw, bold_kw=min(bold_kw, bounds.import_kw), usual_room_kw=usual_room_kw),
        battery,
    )


def _limits_kw(firm_kw: float, load_kw: float, interval: int, active: ActiveLimits) -> tuple[float, float]:
    """The import limits in an interval with no live signal, and with one.

    A sale was checked with every farm at its award, so the award binds with no signal too. A farm that has
    bid, but has not heard the price, may have been awarded nothing. So may one that has lost its bids.
    """
    limit, bold_kw = active.limit, firm_kw
    if limit and limit.cleared and 0 <= interval - limit.issued < BID_SPAN:
        step, bold_kw = float(unpack(limit.cleared)[interval - limit.issued]), -math.inf
        if active.bids and active.bids.first == limit.issued and step < NO_SALE:
            bold_kw = load_kw + active.bids.award_kw(step, interval, load_kw)
    firm_kw = -math.inf if interval < active.awaits_sale_until else min(firm_kw, bold_kw)
    return firm_kw, firm_kw if active.fallback or active.has_missed_round else bold_kw


def forecast(farm: LocalFarm, interval: int, stored_kwh: float, active: ActiveLimits) -> Forecast | None:
    """The day from `interval`, if the limits stay as they are; None with no battery, reading or prices."""
    tariff = prices(active.outlook, interval, DAY)
    if not has_battery(farm.site) or math.isnan(farm.history.at(interval)[0]) or tariff is None:
        return None
    expected = day_ahead(farm.site, _plan(farm, interval, active, tariff, DAY)[0], stored_kwh)
    return expected._replace(import_price=tariff[0])


def _plan(
    farm: LocalFarm, interval: int, active: ActiveLimits, tariff: tuple[Floats, Floats], steps: int
) -> tuple[Plan, OperatingEnvelope]:
    """The plan from `interval`, with values for `steps` intervals. It plans to the bold import limit."""
    policy, week = active.policy, farm.history.week_before(interval)
    envelope = envelope_of(farm, week, interval, policy, active.limit, active.fallback)
    reading = farm.history.at(interval)
    if active.limit and (active.fallback or active.has_missed_round):
        rise, net_kw = farm.history.demand_rise(active.limit.issued, interval), reading[0] - reading[1]
        envelope = within_fallback(envelope, farm.site, week, interval, active.limit, net_kw, rise)
    limit = None if active.fallback or active.has_missed_round else active.limit
    sold = max(limit.issued + INTERVALS_PER_HOUR - interval, 1) if limit else 0
    inputs = _plan_inputs(tariff, envelope, limit, interval, sold)
    return farm.model.plan(unpack(policy.parameters), farm.site, week, reading, inputs, steps), envelope


def _plan_inputs(
    tariff: tuple[Floats, Floats],
    envelope: OperatingEnvelope,
    limit: SafetyLimits | None,
    now: int,
    sold: int,
) -> PlanInputs:
    """The tariff and envelope from interval `now`. After the first `sold`, congestion adds to the prices."""
    extra_price = np.zeros(DAY)
    if limit and limit.usual_price:
        usual_price = unpack(limit.usual_price)[slots_from(now)] * np.abs(tariff[0]).mean()
        extra_price[sold:] = settings.PLANNED_PRICE * usual_price[sold:]
    return PlanInputs(
        tariff[0] + extra_price,
        tariff[1] + extra_price,
        envelope.planned_limit_kw,
        envelope.required_discharge,
    )


@dataclass
class StandaloneFarm:
    """A `LocalFarm` that is in no co-op, for warming up, benchmarks and tests."""

    site: Site
    history: MeterHistory
    model: Model
    shadow_kw: float = 0.0

    @classmethod
    def of(cls, site: Site) -> "StandaloneFarm":
        """A farm with no readings yet."""
        return cls(site, MeterHistory.of(site), ScenarioPlanner())


def warm_up() -> None:
    """Compile the planner, or load it from the cache, so that forked farms share one copy."""
    now, ones = 8 * DAY, np.ones(DAY)
    farm = StandaloneFarm.of(Site("", 1.0, Battery(2.0, 1.0, 0.95, 0.0)))
    farm.history.record(0, np.ones(now + 1), np.zeros(now + 1))
    limit = SafetyLimits(now, pack(OPEN * ones), pack(OPEN * ones), pack(ones), pack(0 * ones))
    outlook = RoundInputs(now, now, pack(ones), pack(ones), 1.0, pack(ones))
    local_update(farm, STARTING_POLICY, limit, outlook, 1.0, np.random.default_rng(0))
    check_vector(farm, [STARTING_POLICY], outlook)
    warm_up_proofs()
    inputs = step_inputs(farm, now, ActiveLimits(STARTING_POLICY, limit, outlook, False))
    turn(new_states(1)[0], (0.0, 0.0), (0.0,) * 4, SiteRatings.of(farm.site), inputs, NO_SIGNAL, False)
    note_signal(new_states(1)[0], 0.0, 1.0, 0.0)
