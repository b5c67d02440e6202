"""What a farm computes from its own readings. This is where limits, control and learning meet."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cache
from typing import NamedTuple, Protocol

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from lowmere.core.control.demand_curve import DemandCurve
from lowmere.core.control.dispatch import (
    Forecast,
    above_backup_kwh,
    day_ahead,
    has_battery,
    planned_power_kw,
    planned_saving,
    room_taken_kw,
)
from lowmere.core.control.grant import NO_SIGNAL
from lowmere.core.control.health import Scale
from lowmere.core.control.leftover import LeftoverValue
from lowmere.core.control.meter_validator import SiteRatings
from lowmere.core.control.peak_limit import PeakPlanner
from lowmere.core.control.planner import CELLS, BatteryParams, Plan, PlanInputs, Targets, targets_at
from lowmere.core.control.step import Bounds, StepInputs, turn
from lowmere.core.control.sun import SunForecast
from lowmere.core.control.tracking import new_states
from lowmere.core.grid.arrays import Floats, pack, slots_from, unpack
from lowmere.core.grid.billing import DemandCharge, DemandTariff
from lowmere.core.grid.cap_schedule import lowest_kw
from lowmere.core.grid.history import MeterHistory, Week
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR, Battery, Site
from lowmere.core.grid.tariff import RoundInputs, prices, reference_price
from lowmere.core.limits.bids import STEPS, YIELDS, Bids, bounded_bids, ladder, most_bids_kw
from lowmere.core.limits.envelope import (
    ALL_CLOSED,
    OperatingEnvelope,
    SafetyLimits,
    award_kw,
    bounded_claim_kwh,
    envelope_for,
    expected_price,
    has_bid,
    planned_limit_kw,
)
from lowmere.core.limits.gaps import Gaps
from lowmere.core.limits.peaks import ALL_DAY, Declaration, declaration
from lowmere.core.limits.scales import BID_SPAN
from lowmere.core.limits.summed import OwnLoad, farms_gaps, own_load
from lowmere.core.protocol.farm.forecasting import Forecaster, moved_on, week_to_plan_on
from lowmere.core.protocol.farm.prepared import Prepared
from lowmere.core.protocol.live_sum.farm import warm_up_live_sum
from lowmere.core.protocol.policy import STARTING_POLICY, Policy
from lowmere.learning.interface import Model, Situation, Yesterday
from lowmere.learning.model import ScenarioPlanner
from lowmere.learning.update import FORECASTER_WEIGHTS, LEAST_PENALTY, LocalUpdate, flaw

SUNNY = 1.5, 3.0  # times the week's mean export: the least and the most that is expected on a clear day
Absences = Sequence[tuple[float, float]]  # as in `Saved`


class ActiveLimits(NamedTuple):
    """What a farm must obey at one moment."""

    policy: Policy
    limit: SafetyLimits | None
    outlook: RoundInputs | None
    fallback: bool
    has_missed_round: bool = False  # It then charges as in fallback, but is not yet held to its share.
    bids: Bids | None = None  # that it made in the round of `limit`
    saved: SafetyLimits | None = None  # with no `limit`, as after a boot: those on its disk, closed

    @property
    def restrictions(self) -> SafetyLimits | None:
        """The limits that scale its share and require its discharge, whether or not a version runs."""
        return self.limit or self.saved

    @property
    def current_limit(self) -> SafetyLimits | None:
        """The limits, while their awards and their prices hold."""
        return None if self.fallback or self.has_missed_round else self.limit


@dataclass
class Planning:
    """What a farm plans by besides its readings. None of it is needed for safety."""

    leftover: LeftoverValue = field(default_factory=LeftoverValue)
    sun: SunForecast | None = None
    is_greedy: bool = False  # for fault injection: it trains on its reward alone
    prepared: Prepared = field(default_factory=Prepared)
    peaks: PeakPlanner = field(default_factory=PeakPlanner)
    forecaster: Forecaster = field(default_factory=Forecaster)


class LocalFarm(Protocol):
    """What these functions need of a farm. `BatteryController` is one."""

    history: MeterHistory
    model: Model
    planning: Planning
    scale: Scale
    stored_kwh: float
    keeps_full: bool

    @property
    def site(self) -> Site:
        """Its battery, share and connection."""

    @property
    def shadow_kw(self) -> float:
        """The most that its battery can charge by itself, in shadow mode; 0 if it is commanded."""

    @property
    def unsteered_kw(self) -> float:
        """The most that its battery can charge with no grant: in shadow mode, or if its controller dies."""

    @property
    def stores_only_solar(self) -> bool:
        """Whether its battery may not charge from the grid, whatever room it is given."""


def _parameters(farm: LocalFarm, policy: Policy) -> Floats:
    return policy.model_parameters(len(farm.model.parameter_names))


def _envelope(
    farm: LocalFarm,
    week: Week,
    now: int,
    policy: Policy,
    limit: SafetyLimits | None,
    load_kw: float | None = None,
    demand_rise: float | None = None,
) -> OperatingEnvelope:
    """`envelope_for` the kWh a day that the farm's model asks to shift."""
    parameters = _parameters(farm, policy)
    claim_kwh, pace = farm.model.claim(parameters, farm.site, week), farm.model.pace(parameters)
    found = envelope_for(farm.site, week, now, claim_kwh, policy.allowance, limit, load_kw, demand_rise, pace)
    if week.known == DAY or not limit or demand_rise is not None:
        return found
    guessed = week_to_plan_on(farm.site, week, now, policy)  # It moves what a plan counts on, and no bound.
    return found._replace(planned_limit_kw=planned_limit_kw(farm.site, guessed, found.even_kw, pace))


def _situation(
    farm: LocalFarm,
    policy: Policy,
    now: int,
    week: Week,
    reading: tuple[float, float] | None,
    outlook: RoundInputs | None,
) -> Situation:
    """What the farm knows in interval `now`, given the week to plan on."""
    leftover, sun = farm.planning.leftover.at(now), farm.planning.sun
    timezone = outlook.timezone if outlook else "UTC"
    own = Situation(farm.site, now, *week[:2], reading, timezone, leftover, sun.around(now) if sun else None)
    return farm.planning.forecaster.corrected(own, week, policy, outlook)


def local_update(
    farm: LocalFarm,
    policy: Policy,
    limit: SafetyLimits | None,
    outlook: RoundInputs,
    stored_kwh: float,
    rng: np.random.Generator,
) -> LocalUpdate:
    """The farm's update for a round. Its step is zero without a battery, prices or a day of readings."""
    site, now, parameters = farm.site, outlook.now, _parameters(farm, policy)
    week, before = farm.history.week_before(now), farm.history.week_before(now - DAY)
    declared = declared_peaks(farm, now)
    tariff = prices(outlook, now - DAY, 2 * DAY)
    figures = declared._asdict() | {"gap_end": declared.gap_end or UNSET}
    figures["sun_hours"] = UNSET if declared.sun_hours == ALL_DAY else declared.sun_hours
    old, new = week_to_plan_on(site, before, now - DAY, policy), week_to_plan_on(site, week, now, policy)

    @cache
    def situation(step: int) -> Situation:
        reading = (float(new.demand_kw[-1, step]), float(new.solar_kw[-1, step])) if step < DAY else None
        return _situation(farm, policy, now - DAY + step, moved_on(old, new, step), reading, outlook)

    figures["forecaster_step"] = farm.planning.forecaster.trained(situation(0), before, week, policy)
    no_step = replace(LocalUpdate(pack(np.zeros_like(parameters)), 0.0, 0.0, b""), **figures)
    if not has_battery(site) or tariff is None or before.known < DAY:
        return no_step
    claim_kwh = farm.model.claim(parameters, site, week)
    usual = envelope_for(site, week, now, claim_kwh, policy.allowance, limit)
    scale = (limit.penalty if limit else 0.0) * reference_price(outlook, tariff[0])
    yesterday = Yesterday(
        situation,
        net_kw=week.demand_kw[-1] - week.solar_kw[-1],
        stored_kwh=above_backup_kwh(site, stored_kwh),
        tariff=tariff,
        penalty=_twice(scale * expected_price(limit, now)),
        import_limit_kw=lambda pace: _twice(
            planned_limit_kw(site, week, usual.even_kw, pace) if limit else usual.planned_limit_kw
        ),
        required_discharge=_twice(usual.required_discharge),
        own_limit_kw=_twice(usual.planned_limit_kw),
        least_penalty=scale * LEAST_PENALTY,
        heeds_penalty=not farm.planning.is_greedy,
    )
    update = farm.model.train(parameters, yesterday, rng)
    is_flawed = flaw(update, len(parameters))  # The owner would hold that as a fault.
    return no_step if is_flawed else replace(update, **figures)


def _twice(day: Floats) -> Floats:
    return np.concatenate([day, day])


def bids_for(farm: LocalFarm, candidate: Policy, now: int, stored_kwh: float, active: ActiveLimits) -> Bids:
    """The farm's bids from interval `now`, planned with the candidate's parameters and the `active` prices.

    In shadow mode, or with load that may be hidden, it bids nothing. With no prices it bids only for room
    that is free, to refill its backup. To keep full, it bids at every price for what fills it in an hour.
    """
    site, history, wanted_kw = farm.site, farm.history, np.zeros((STEPS, BID_SPAN))
    week, parameters = history.week_before(now), _parameters(farm, candidate)
    reading = _latest_reading(history, now)
    tariff, planned_kw = prices(active.outlook, now, DAY), np.zeros(DAY)
    claim_kwh = bounded_claim_kwh(site, farm.model.claim(parameters, site, week))
    headroom = unpack(active.limit.headroom if active.limit else ALL_CLOSED)
    if may_charge := _may_bid(farm, reading):
        wanted_kw[0] = site.battery.kw
    if may_charge and tariff:
        envelope = _envelope(farm, week, now, active.policy, active.limit)
        inputs = _plan_inputs(farm, active.outlook, tariff, envelope, active.limit, now, INTERVALS_PER_HOUR)
        inputs = farm.planning.peaks.limited(inputs, site, active.outlook, now, week, reading, stored_kwh)
        guessed = week_to_plan_on(site, week, now, active.policy)
        situation = _situation(farm, candidate, now, guessed, reading, active.outlook)
        plan = farm.model.plan(parameters, situation, inputs, DAY)
        power_kw = planned_power_kw(site, plan, stored_kwh)
        planned_kw = room_taken_kw(plan, power_kw, week.baseline_kw)[slots_from(-now)]
        curve = DemandCurve(plan, BID_SPAN, BatteryParams.of(site), stored_kwh - site.backup_kwh)
        extra_price = ladder(expected_price(active.limit, now)[:BID_SPAN])
        wanted_kw = curve.wanted_kw(reference_price(active.outlook, tariff[0]) * extra_price)
        wanted_kw[0], wanted_kw[1:3] = site.battery.kw, wanted_kw[1:3] * [[4], [2]]
        most_kw = most_bids_kw(site, now, claim_kwh, headroom)
        wanted_kw = np.maximum(
            wanted_kw, curve.least_kw(most_kw, YIELDS * planned_saving(site, plan, power_kw))
        )
    if may_charge and farm.keeps_full:
        wanted_kw = np.maximum(wanted_kw, (site.battery.kwh - stored_kwh) / site.battery.efficiency)
    if farm.stores_only_solar:  # Room that it can't use would raise the price for others.
        wanted_kw = np.minimum(wanted_kw, week.solar_kw.max(0)[:BID_SPAN])
    bids = bounded_bids(site, week, now, claim_kwh, headroom, wanted_kw)
    if active.limit:
        bids = replace(bids, absorbs=active.limit.absorbs)
    return replace(bids, planned_kw=pack(np.fmin(np.fmax(planned_kw, 0), site.battery.kw)))


def listed_bids(farm: LocalFarm, now: int, active: ActiveLimits) -> Bids:
    """Bids that show nothing of its charge or its plan: the most that its listed battery may bid."""
    site, limit, week = farm.site, active.limit, farm.history.week_before(now)
    wanted_kw = np.full(
        (STEPS, BID_SPAN), site.battery.kw * _may_bid(farm, _latest_reading(farm.history, now))
    )
    headroom = unpack(limit.headroom if limit else ALL_CLOSED)
    bids = bounded_bids(site, week, now, np.full(DAY, site.battery.kwh), headroom, wanted_kw)
    return replace(bids, absorbs=limit.absorbs) if limit else bids


def _latest_reading(history: MeterHistory, now: int) -> tuple[float, float] | None:
    read_in = next((each for each in (now, now - 1) if not math.isnan(history.as_read(each)[0])), None)
    return None if read_in is None else history.at(read_in)


def _may_bid(farm: LocalFarm, reading: tuple[float, float] | None) -> bool:
    may_hide_load = farm.scale is Scale.DOUBTED or (reading and math.isnan(reading[0]))
    return has_battery(farm.site) and not (farm.shadow_kw or may_hide_load)


def prepare(farm: LocalFarm, now: int, absences: Absences) -> None:
    """Work out the part of `check_vector` and `gaps` that doesn't depend on the merge."""
    _own_part(farm, now, absences)


def check_vector(farm: LocalFarm, now: int, bids: Bids | None = None, absences: Absences = ()) -> Floats:
    """What the farm adds to the secure sum of the round that starts in interval `now`, before noise."""
    return _own_part(farm, now, absences)[0].with_bids(bids)


def gaps(farm: LocalFarm, now: int, absences: Absences = ()) -> Gaps:
    """What its `check_vector` lacks."""
    return _own_part(farm, now, absences)[1]


def _own_part(farm: LocalFarm, now: int, absences: Absences) -> tuple[OwnLoad, Gaps]:
    week = farm.history.week_before(now)
    return farm.planning.prepared(_load_and_gaps, farm.site, week, now, absences, _unmeasured_kw(farm))


def _load_and_gaps(
    site: Site, week: Week, now: int, absences: Absences, unmeasured_kw: float
) -> tuple[OwnLoad, Gaps]:
    return own_load(site, week, now, absences), farms_gaps(site, week, now, absences, unmeasured_kw)


def declared_peaks(farm: LocalFarm, now: int) -> Declaration:
    """What the farm declares in interval `now`. Solar that is not proved may be there, whatever it reads."""
    declared = declaration(farm.site, farm.history, now, _unmeasured_kw(farm))
    return declared if farm.scale is Scale.PROVED else declared._replace(has_sun=True, sun_hours=ALL_DAY)


def _unmeasured_kw(farm: LocalFarm) -> float:
    """How far its demand may be above its readings. Unstated or unproved solar may hide any amount."""
    return farm.unsteered_kw if farm.scale is Scale.PROVED else farm.site.connection_kw[0]


def binding_share_kw(site: Site, interval: int, active: ActiveLimits) -> float:
    """The share that the farm keeps to in an interval, under any temporary cap; inf unless in fallback."""
    if not active.fallback:
        return math.inf
    scale = unpack(active.restrictions.share_scale) if active.restrictions else np.ones(DAY)
    return site.share_kw * round(float(scale[interval % DAY]), 7)  # It has been through 32 bits.


def site_limit_kw(site: Site, outlook: RoundInputs | None, first: int, count: int) -> Floats:
    """The site's own limit on import in each of `count` intervals from `first`; inf where it has none."""
    return outlook.site_limit_kw(site.site_id, "import", first, count) if outlook else np.full(count, np.inf)


def charge_limit_kw(site: Site, outlook: RoundInputs | None, first: int, count: int) -> Floats:
    """The highest draw that its charging may cause under branches with no sum; -inf where none."""
    limits_kw = outlook.charge_limits_kw(first, count) if outlook else {}
    limit_kw = limits_kw.get(site.site_id, np.full(count, np.inf))
    return np.where(limit_kw < 0, -np.inf, limit_kw)


def step_inputs(farm: LocalFarm, interval: int, active: ActiveLimits) -> StepInputs:
    """What the control step needs in an interval that has been observed.

    With a reading that can't be trusted the battery stays idle. With no prices it has bounds, and no targets.
    """
    site, battery = farm.site, BatteryParams.of(farm.site)
    share_kw = binding_share_kw(site, interval, active)
    bounds = Bounds(-math.inf, -math.inf, share_kw, float(site.import_kw), float(site.backup_kwh))
    if not has_battery(site) or math.isnan(farm.history.at(interval)[0]):
        return StepInputs(Targets(), bounds, battery._replace(kw=0.0))
    envelope, targets = _envelope_in_force(farm, interval, active), Targets()
    if tariff := prices(active.outlook, interval, DAY):
        plan = _plan(farm, interval, active, tariff, envelope, 1)
        farm.planning.leftover.note(interval + 1, plan.values[0], float(tariff[0].max()))
        targets = targets_at(plan.values[0], plan.inputs, 0, battery)
        targets = targets._replace(import_price=float(tariff[0][0]), export_price=float(tariff[1][0]))
    demand_kw, solar_kw = farm.history.at(interval)
    allowance_kw, limit = float(envelope.allowance_kw[0]), active.current_limit
    awarded_kw = award_kw(site, limit, active.bids, interval, demand_kw - solar_kw) if limit else None
    measured_kw = bounds.import_kw if limit and has_bid(site, limit, active.bids, interval) else -math.inf
    most_kw = float(charge_limit_kw(site, active.outlook, interval, 1)[0])
    bounds = bounds._replace(
        allowance_kw=min(allowance_kw, most_kw),
        award_kw=min(allowance_kw if awarded_kw is None else float(awarded_kw), most_kw),
        measured_kw=min(measured_kw, most_kw),
    )
    return StepInputs(targets, bounds, battery)


def bounds_for_both(farm: LocalFarm, bounds: Bounds, now: int, other: int, active: ActiveLimits) -> Bounds:
    """The bounds of interval `now`, lowered for an `other` that it may really be, whose limits are `active`.

    Only what no signal holds is lowered: the fallback allowance, the share, and a branch with no sum.
    """
    if bounds.allowance_kw > -math.inf:
        demand_kw, solar_kw = farm.history.at(now)
        held, week = active.restrictions, farm.history.week_before(other)
        rise = farm.history.demand_rise(held.issued, now) if held and not active.current_limit else None
        envelope = _envelope(farm, week, other, active.policy, held, demand_kw - solar_kw, rise)
        bounds = bounds._replace(allowance_kw=min(bounds.allowance_kw, float(envelope.allowance_kw[0])))
    most_kw = float(charge_limit_kw(farm.site, active.outlook, other, 1)[0])
    return bounds._replace(
        share_kw=min(bounds.share_kw, binding_share_kw(farm.site, other, active)),
        allowance_kw=min(bounds.allowance_kw, most_kw),
        award_kw=min(bounds.award_kw, most_kw),
        measured_kw=min(bounds.measured_kw, most_kw),
    )


def forecast(farm: LocalFarm, interval: int, stored_kwh: float, active: ActiveLimits) -> Forecast | None:
    """The day from `interval`, if the limits stay as they are; None with no battery, reading or prices."""
    tariff = prices(active.outlook, interval, DAY)
    if not has_battery(farm.site) or math.isnan(farm.history.at(interval)[0]) or tariff is None:
        return None
    plan = _plan(farm, interval, active, tariff, _envelope_in_force(farm, interval, active), DAY)
    expected = day_ahead(farm.site, plan, stored_kwh)
    return expected._replace(import_price=tariff[0])


def _envelope_in_force(farm: LocalFarm, interval: int, active: ActiveLimits) -> OperatingEnvelope:
    """The farm's limits from `interval`, at its present load."""
    policy, limit, week = active.policy, active.current_limit, farm.history.week_before(interval)
    reading, rise = farm.history.at(interval), None
    if (held := active.restrictions) and not limit:
        rise = farm.history.demand_rise(held.issued, interval)
    envelope = _envelope(farm, week, interval, policy, held, reading[0] - reading[1], rise)
    if held and active.fallback:
        shares_kw = farm.site.share_kw * unpack(held.share_scale)[slots_from(interval)]
        envelope = envelope._replace(planned_limit_kw=np.minimum(envelope.planned_limit_kw, shares_kw))
    return envelope


def _plan(
    farm: LocalFarm,
    interval: int,
    active: ActiveLimits,
    tariff: tuple[Floats, Floats],
    envelope: OperatingEnvelope,
    steps: int,
) -> Plan:
    """The plan from `interval`, with values for `steps` intervals. It counts on the awards to come."""
    limit, week, reading = active.current_limit, farm.history.week_before(interval), farm.history.at(interval)
    sold = max(limit.issued + INTERVALS_PER_HOUR - interval, 1) if limit else 0
    inputs = _plan_inputs(farm, active.outlook, tariff, envelope, limit, interval, sold)
    known = farm.site, active.outlook, interval, week, reading, farm.stored_kwh
    inputs = farm.planning.peaks.limited(inputs, *known)
    guessed = week_to_plan_on(farm.site, week, interval, active.policy)
    situation = _situation(farm, active.policy, interval, guessed, reading, active.outlook)
    return farm.model.plan(_parameters(farm, active.policy), situation, inputs, steps)


def _plan_inputs(
    farm: LocalFarm,
    outlook: RoundInputs | None,
    tariff: tuple[Floats, Floats],
    envelope: OperatingEnvelope,
    limit: SafetyLimits | None,
    now: int,
    sold: int,
) -> PlanInputs:
    """The tariff and envelope from interval `now`. After the first `sold`, congestion adds to the prices."""
    extra_price = expected_price(limit, now) * reference_price(outlook, tariff[0])
    extra_price[:sold] = 0
    export_price = tariff[1]
    if limit and limit.export_room:
        # Export that may be curtailed is worth less, so the plan keeps room to store it.
        room = unpack(limit.export_room)[slots_from(now)]
        if outlook and outlook.export_caps and 0 < outlook.export_limit_kw < math.inf:
            room *= (lowest_kw(outlook.export_caps, now, DAY) / outlook.export_limit_kw).clip(max=1)
        kept = np.interp(room, SUNNY, (0, 1))
        kept[0] = 1  # The control step stores what can't be exported now, whatever the plan.
        export_price = np.minimum(export_price, kept * export_price)
    limit_kw = np.minimum(envelope.planned_limit_kw, site_limit_kw(farm.site, outlook, now, DAY))
    limit_kw = np.minimum(limit_kw, charge_limit_kw(farm.site, outlook, now, DAY))
    if farm.stores_only_solar:
        limit_kw = limit_kw.clip(max=0)
    return PlanInputs(tariff[0], export_price, limit_kw, envelope.required_discharge, extra_price)


@dataclass
class StandaloneFarm:
    """A `LocalFarm` that is in no co-op, for warming up, benchmarks and tests."""

    site: Site
    history: MeterHistory
    model: Model
    shadow_kw: float = 0.0
    planning: Planning = field(default_factory=Planning)
    scale: Scale = Scale.PROVED
    stored_kwh: float = 0.0
    keeps_full: bool = False
    stores_only_solar: bool = False

    @property
    def unsteered_kw(self) -> float:
        """The most that its battery can charge with no grant."""
        return self.shadow_kw

    @classmethod
    def of(cls, site: Site) -> "StandaloneFarm":
        """A farm with no readings yet."""
        return cls(site, MeterHistory.of(site), ScenarioPlanner())


def warm_up() -> None:
    """Compile the planner, or load it from the cache, so that forked farms share one copy."""
    now, ones = 8 * DAY, np.ones(DAY)
    farm = StandaloneFarm.of(Site("", 1.0, Battery(2.0, 1.0, 0.95, 0.0)))
    farm.history.record(0, np.ones(now + 1), np.zeros(now + 1))
    limit = SafetyLimits(now, 1.0, 1.0, pack(ones))
    outlook = RoundInputs(now, now, pack(ones), pack(ones), 1.0, pack(ones))
    outlook = replace(outlook, demand=DemandTariff("UTC", (DemandCharge(price_per_kw=1.0),)))
    learned = Policy.of(np.zeros(0), STARTING_POLICY.allowance, pack([*FORECASTER_WEIGHTS.values()]))
    local_update(farm, learned, limit, outlook, 1.0, np.random.default_rng(0))
    check_vector(farm, now)
    farm.planning.leftover.note(now, np.ones(CELLS), 1.0)
    bids_for(farm, STARTING_POLICY, now, 1.0, ActiveLimits(STARTING_POLICY, limit, outlook, False))
    farm.history.demand_rise(now, now)
    warm_up_live_sum()
    inputs = step_inputs(farm, now, ActiveLimits(STARTING_POLICY, limit, outlook, False))
    forecast(farm, now, 1.0, ActiveLimits(STARTING_POLICY, limit, outlook, False))
    turn(new_states(1)[0], (0.0, 0.0), (0.0,) * 4, SiteRatings.of(farm.site), inputs, NO_SIGNAL)
