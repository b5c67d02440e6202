"""A farm's battery controller: a sample of its meter and battery goes in, and a setpoint comes out.

A real farm, and a simulated one that hears a live signal over its own connection, call `turn` at each sample.
Where the load is steady and nothing else can change for a whole interval, the simulators call `plan` once,
and then the compiled part of `turn` for each sample, which gives the same setpoints.
"""

import math
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from lowmere.core.control.battery_response import BatteryResponse
from lowmere.core.control.checks import DeviceChecks
from lowmere.core.control.decide import Decision, Lease, decide
from lowmere.core.control.export import AT_LIMIT
from lowmere.core.control.grant import NO_SIGNAL, HeardSignal
from lowmere.core.control.health import Condition, Finding, Health, Scale
from lowmere.core.control.meter_validator import HUGE_IMPORT, NEGATIVE, SiteRatings, explain
from lowmere.core.control.step import IDLE, WATT_KW, Bounds, StepInputs, turn
from lowmere.core.control.tracking import DEMAND, SOLAR, copy_of, highest_load_kw, new_states
from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.cap_schedule import CapSpan, lowest_by_step_kw, lowest_during, time_of_step
from lowmere.core.grid.history import MAX_READING_KW, MeterHistory
from lowmere.core.grid.samples import DeviceSample, Sample
from lowmere.core.grid.site import Site
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.grid.time import CAP_STEP_S, CAP_STEPS, INTERVAL_S, MAX_SKEW_S
from lowmere.core.limits.overrun import overrun_reserve_kw
from lowmere.core.protocol.farm import local
from lowmere.core.protocol.farm.active_limits import LimitSelector
from lowmere.core.protocol.farm.curtailment import (
    ExportShare,
    InverterWatch,
    export_share,
    limit_without_battery_kw,
)
from lowmere.core.protocol.farm.forecasting import Forecaster
from lowmere.core.protocol.farm.state import Clocks, SiteReading
from lowmere.core.protocol.farm.trust import Trust
from lowmere.core.protocol.farm.unattended import why_no_grid_charging
from lowmere.core.protocol.signal import COMMAND_LIFE_S, SignalReceiver
from lowmere.learning.forecaster import OwnFit
from lowmere.learning.interface import Model
from lowmere.learning.model import ScenarioPlanner

REPLAN_AFTER = 0.02  # of the battery's kW: a change in the interval's mean load that calls for a new plan
SAMPLE_LIFE_S = 5.0  # An older sample is no reading for the live sum.
LEAST_SKEW_S = 2.0  # Less may be only the delay of the message that the clocks were compared by.
_ALL_TIME = 0, 2**31


class BatteryCommand(NamedTuple):
    """What one turn decided."""

    # A sentence for each faulty part: meter, solar, battery or clock. With any, the battery idles.
    troubles: dict[str, str]
    decision: Decision = Decision()
    ends_s: float = math.inf  # the uptime by which it must have run out, since the signal behind it lapses
    bounds: Bounds | None = None  # None if it could not plan
    is_tracked: bool = False  # whether the sample was believed, and counts in the interval's means
    solar_limit_kw: float | None = None  # the most that the panels may give; None if nothing limits them
    solar_fallback_kw: float = math.inf  # the same, once this command has run out

    @property
    def setpoint_kw(self) -> float:
        """The battery's power; positive is charging."""
        return self.decision.setpoint_kw


class BatteryController:
    """Keeps a farm's readings, plans from them, and steers the battery within the active limits."""

    _step_inputs = local.step_inputs  # A test of the protocol alone can replace the planning.

    def __init__(self, trust: Trust, limits: LimitSelector) -> None:
        self._trust, self._limits = trust, limits
        self.history = MeterHistory.of(trust.sized_site)
        self.model: Model = ScenarioPlanner()
        self.planning = local.Planning(forecaster=Forecaster(OwnFit(trust.saved.own_fit)))
        self.signal = SignalReceiver(trust.feeder_id, trust.replicas.signing_keys)
        self.response = BatteryResponse()  # Tell it of every command that is sent.
        self.health = Health()
        self.checks: DeviceChecks | None = None  # of a real farm's devices
        self.control_state = new_states(1)[0]
        self.stored_kwh = self.site.battery.kwh / 2
        self.keeps_full = False  # at the farmer's wish. It changes the targets, and never a bound.
        self.scale = Scale.PROVED
        self.can_curtail = False  # whether the installer has set its solar inverter up to be limited
        self.lacks_solar_timer = False  # with which that inverter would go to its fallback by itself
        self.limits_discharge = False  # The inverter is a hybrid, whose limit is on its whole output.
        self.has_grid_switch = False  # with no timer, for charging from the grid
        self.overrides_grid_switch = False  # Its commands charge from the grid with that switch off.
        self.grid_charging_limit = ""  # that an unattended charge could pass, so that the switch stays off
        self.has_own_programme = False  # that the battery returns to when its last command has run out
        self.inverter = InverterWatch()
        # What its limits must hold for: the 5 minutes of the last turn, or the interval of the last plan.
        self._during: tuple[float, float] = 0, 1
        self._knows_time, self._moment = True, Clocks(0.0, 0.0)  # as of the last turn
        self._possible_s = 0.0, 0.0  # the earliest and the latest that the coordinator's clock showed then
        self.sample_life_s = SAMPLE_LIFE_S
        self._believed = -math.inf, 0.0, 0.0  # the last sample's uptime, draw and battery power, if sound
        self._planned_for: tuple[object, ...] = ()
        self._planned_load_kw, self._inputs = math.nan, IDLE
        self._curtailed_in = -1  # the last interval in which its solar was at its limit

    @property
    def site(self) -> Site:
        """The site as it is trained, checked and steered by."""
        return self._trust.site

    @property
    def _interval(self) -> int:
        return int(self._during[0])

    @property
    def shadow_kw(self) -> float:
        """The most that its battery can charge by itself, in shadow mode; 0 if it is commanded."""
        return self.unsteered_kw if self.control_state["is_shadow"] else 0.0

    @property
    def unsteered_kw(self) -> float:
        """The most that its battery can charge with no grant: in shadow mode, or if its controller dies.

        Lowering the listed power, or the installed one, doesn't slow a battery that gets no commands.
        """
        if not (self.control_state["is_shadow"] or self.has_own_programme):
            return 0.0
        batteries = self._trust.listed.battery, self._trust.installed.battery
        return float(max(each.kw if each.kwh else 0.0 for each in batteries))

    @property
    def stores_only_solar(self) -> bool:
        """Whether charging from the grid needs a switch that must stay off."""
        return bool(self.grid_charging_limit) and not self.overrides_grid_switch

    def recall(self, first_interval: int, demand_kw: Floats, solar_kw: Floats, imports: bytes) -> None:
        """Add stored means of earlier intervals to the history, and plan again at the next sample."""
        self._trust.imports = imports
        self.history.record(first_interval, demand_kw, solar_kw)
        self._planned_for = ()

    def observe(self, interval: int, reading: SiteReading) -> None:
        """Put an interval's means so far in the history, which is in memory."""
        self.history.observe(interval, reading.demand_kw, reading.solar_kw)
        self.stored_kwh = reading.stored_kwh

    def plan(self, moment: Clocks, interval: int) -> StepInputs:
        """The plan for an interval that has been observed. It holds until the limits or mean load change."""
        if interval != self._interval:
            self._during = interval, interval + 1
            self._possible_s = (float(interval * INTERVAL_S),) * 2
        active, refusal = self._limits.active_limits(moment), self._limits.check_refusal
        demand_kw, solar_kw = self.history.at(interval)
        is_near = abs(demand_kw - solar_kw - self._planned_load_kw) <= REPLAN_AFTER * self.site.battery.kw
        wanted_for = interval, active, self.site, refusal, self.stores_only_solar
        if not (is_near and self._planned_for == wanted_for):
            self._planned_for, self._planned_load_kw = wanted_for, demand_kw - solar_kw
            self._inputs = self._step_inputs(interval, active)
            if self._limits.is_charging_held:  # Its plans may have gone by a thief's prices (P7).
                self.planning.leftover.forget()
            # The check was made without this farm's demand, or it does not know its own limits.
            if refusal or self.scale is Scale.DOUBTED or not self._limits.outlook:
                closed = self._inputs.bounds._replace(
                    allowance_kw=-math.inf, award_kw=-math.inf, measured_kw=-math.inf
                )
                self._inputs = self._inputs._replace(bounds=closed)
        return self.inputs

    @property
    def inputs(self) -> StepInputs:
        """The last plan, with a full battery as its target if the farmer wants that."""
        if not self.keeps_full:
            return self._with_limits_now(self._inputs)
        kwh = self._inputs.battery.kwh
        full = self._inputs.targets._replace(keep_kwh=math.inf, from_surplus_kwh=kwh, from_grid_kwh=kwh)
        return self._with_limits_now(self._inputs._replace(targets=full._replace(peak_limit_kw=math.inf)))

    @property
    def export_share_kw(self) -> float | None:
        """What it may export with no lease; None with no export cap."""
        share = self._export_share()
        return share.kw if share else None

    @property
    def lowest_export_kw(self) -> float:
        """What it may export with no lease under every cap that it has heard of, however far ahead."""
        share = self._export_share(_ALL_TIME[1])
        return share.kw if share else math.inf

    @property
    def is_solar_asleep(self) -> bool:
        """Whether, under an export cap, only the night keeps it from showing that it curtails."""
        is_limited = self.can_curtail and not self.control_state["is_shadow"]
        return is_limited and self.inverter.is_asleep and self.export_share_kw is not None

    @property
    def _by_either_clock(self) -> tuple[float, float]:
        """What its timed caps must hold for: its own step, widened to the coordinator's."""
        first, last = (int(at_s // CAP_STEP_S) for at_s in self._possible_s)
        return min(self._during[0], time_of_step(first)), max(self._during[1], time_of_step(last + 1))

    def _export_share(self, intervals: int = 0) -> ExportShare | None:
        """Under the lowest caps now, and to the end of so many intervals; or with no sure time, ever."""
        start, end = self._by_either_clock
        during = (start, max(end, self._interval + intervals)) if self._knows_time else _ALL_TIME
        return export_share(self._trust, self._limits.outlook, self.can_curtail, self._interval, during)

    def _with_limits_now(self, inputs: StepInputs) -> StepInputs:
        """With the limits that may change within an interval: the site's own on import, and any on export."""
        if (heard := self._limits.outlook) and heard.site_limits:
            spans = list(heard.site_spans(self.site.site_id, "import"))
            own_kw = lowest_during(spans, *self._by_either_clock)
            inputs = inputs._replace(bounds=_under_own_limit(inputs.bounds, spans, self._during[0], own_kw))
        for at_s in (each for each in self._possible_s if each // INTERVAL_S != self._interval):
            active = self._limits.active_limits(self._moment._replace(now_s=at_s))
            both = self._interval, int(at_s // INTERVAL_S)
            inputs = inputs._replace(bounds=local.bounds_for_both(self, inputs.bounds, *both, active))
        if heard and self.site.overrun_s:
            start = max(self._possible_s[1] / INTERVAL_S, self._during[0])
            inputs = inputs._replace(bounds=_with_room_to_run_on(inputs.bounds, self.site, heard, start))
        if self.stores_only_solar:
            inputs = inputs._replace(bounds=_with_no_grid_charging(inputs.bounds))
        # A limit that is set for a price must lapse by itself, or it would outlast a controller that dies.
        can_lapse = self.can_curtail and not self.lacks_solar_timer
        if can_lapse and inputs.targets.export_price < 0 and not self.control_state["is_shadow"]:
            inputs = inputs._replace(bounds=inputs.bounds._replace(export_costs=float(self.site.curtails)))
        if not (share := self._export_share()):
            return inputs
        bounds = inputs.bounds._replace(
            export_share_kw=share.share_kw,
            export_kw=min(self.site.connection_kw[1], share.most_kw),
            needed_export_kw=share.needed_kw,
            needed_solar_kw=share.needed_solar_kw,
        )
        if -math.inf < bounds.award_kw < 0:  # Curtailment raises the draw, which must not use up the award.
            bounds = bounds._replace(award_kw=0.0)
        return inputs._replace(bounds=bounds)

    def fresh_signal(self, uptime_s: float) -> HeardSignal | None:
        """The live signal that it holds, unless that has lapsed."""
        return self.signal.held if self.signal.held.is_fresh(uptime_s) else None

    def live_kw(self, uptime_s: float) -> tuple[float, float] | None:
        """The farm's draw and its battery's power, for the live sum; None with no sound and recent sample."""
        return self._believed[1:] if uptime_s <= self._believed[0] + self.sample_life_s else None

    def turn(
        self, moment: Clocks, read: DeviceSample | Sample, clock_trouble: str = "", skew_s: float | None = 0.0
    ) -> BatteryCommand:
        """The setpoint and the limit on solar until the next sample. With no sound one, that is its share.

        `skew_s` is by how much its clock is ahead of the coordinator's; None if it has not compared them.
        """
        sample = read if isinstance(read, Sample) else Sample.of(read, moment.uptime_s)
        step, self._knows_time = int(moment.now_s // CAP_STEP_S), not clock_trouble
        self._during, self._moment = (time_of_step(step), time_of_step(step + 1)), moment
        is_ignored = clock_trouble or (skew_s is not None and abs(skew_s) < LEAST_SKEW_S)
        ahead_s = (0.0,) if is_ignored else (MAX_SKEW_S, -MAX_SKEW_S) if skew_s is None else (0.0, skew_s)
        self._possible_s = moment.now_s - max(ahead_s), moment.now_s - min(ahead_s)
        self.inverter.sampled(moment.uptime_s, sample, float(self.control_state["solar_limit_kw"]))
        command = self._decided(moment, sample, *self._stepped(moment, sample, clock_trouble))
        # The fallback is under every cap that the farm has heard of, since its controller may stay stopped.
        command = command._replace(solar_fallback_kw=self.lowest_export_kw)
        if command.troubles or not sample.has_solar:
            self.control_state["price_leave_kw"] = math.inf
        limit_kw = float(self.control_state["solar_limit_kw"])
        if (share_kw := self.export_share_kw) is None:
            if self.control_state["price_leave_kw"] < math.inf:
                return command._replace(solar_limit_kw=limit_kw)
            self.control_state["solar_limit_kw"] = math.inf
            return command
        if command.troubles.keys() == {"battery"} and sample.has_solar:
            limit_kw = limit_without_battery_kw(self.control_state, moment, sample, self.inputs.bounds)
        elif not command.is_tracked or not sample.has_solar:
            limit_kw = self.control_state["solar_limit_kw"] = share_kw
        return command._replace(solar_limit_kw=limit_kw)

    def _decided(
        self, moment: Clocks, sample: Sample, command: BatteryCommand, found: list[Finding]
    ) -> BatteryCommand:
        """Bring the health up to date, and decide."""
        lease = Lease(command.ends_s - moment.uptime_s, COMMAND_LIFE_S)
        if self.checks:
            found += self.checks.findings(sample, self.site, self.history, self._interval)
            if command.bounds:
                firm_kw = max(command.bounds.allowance_kw - (sample.grid_kw - sample.battery_kw), 0.0)
                lease = lease._replace(firm_kw=firm_kw, response_s=self.response.reported_s or 0)
        self.health.update(sample.taken_s, found + [Finding(Condition.UNREADABLE)] * bool(command.troubles))
        if any(each.is_unsummed for each in self.health.found):
            self._believed = -math.inf, 0.0, 0.0
        if command.is_tracked and Condition.OUT_OF_STEP in self.health:  # It idles, but no part is at fault.
            command = command._replace(troubles={})
        site_limit_kw = (command.bounds or IDLE.bounds).site_limit_kw
        decision = decide(self.control_state, self.site.battery.kw, self.health, lease, site_limit_kw)
        return command._replace(decision=decision)

    def _stepped(
        self, moment: Clocks, sample: Sample, clock_trouble: str
    ) -> tuple[BatteryCommand, list[Finding]]:
        """Take the control step, if the sample has every figure that it needs."""
        state, silent = self.control_state, f"silent: {sample.trouble}" if sample.trouble else "silent"
        self._believed = -math.inf, 0.0, 0.0
        troubles = {"clock": clock_trouble} if clock_trouble else {}
        if not (abs(sample.grid_kw) < MAX_READING_KW and abs(sample.solar_kw) < MAX_READING_KW):
            troubles["meter"] = silent
        if not (abs(sample.battery_kw) < MAX_READING_KW and math.isfinite(sample.stored_kwh)):
            troubles["battery"] = silent
        elif not state["is_shadow"]:
            self.response.sampled(sample, self.site)
            state["response_s"] = self.response.assumed_s
        if troubles:
            return BatteryCommand(troubles), []
        if not sample.has_solar:  # Too little sun would understate its demand.
            sample = sample._replace(solar_kw=self.history.most_solar_kw(int(moment.now_s // INTERVAL_S)))
        return self._steer(moment, sample)

    def _steer(self, moment: Clocks, sample: Sample) -> tuple[BatteryCommand, list[Finding]]:
        state, interval, inputs = self.control_state, int(moment.now_s // INTERVAL_S), IDLE
        ratings = SiteRatings.of(self._trust.sized_site)
        given = tuple(map(float, moment)), tuple(map(float, sample[:4])), ratings
        trial = copy_of(state)  # The plan needs the interval's means with this sample in them.
        # This is `control.step.turn`. Its verdicts up to HUGE_IMPORT mean that the sample is believed.
        if turn(trial, *given, IDLE, NO_SIGNAL) <= HUGE_IMPORT:
            demand_kw, solar_kw = trial["mean"][DEMAND : SOLAR + 1].tolist()
            if max(abs(demand_kw), abs(sample.demand_kw)) < WATT_KW:  # a reading of 0, but for rounding
                demand_kw = 0.0
            elif demand_kw <= 0:  # Early in an interval, a late figure has yet to show a step.
                demand_kw = highest_load_kw(trial) + sample.solar_kw
            self.observe(interval, SiteReading(demand_kw, solar_kw, sample.stored_kwh))
            self.grid_charging_limit = self._why_no_grid_charging(moment, sample, interval)
            inputs = self.plan(moment, interval)
            if sample.solar_kw > AT_LIMIT * state["solar_limit_kw"]:
                self._curtailed_in = interval
            if self._curtailed_in == interval:
                load_kw = sample.demand_kw - sample.solar_kw
                inputs = inputs._replace(bounds=_at_load(inputs.bounds, self._planned_load_kw, load_kw))
        found = []
        if self.limits_discharge and self.lacks_solar_timer and not state["is_shadow"]:
            # A limit that is raised for a discharge would stay raised, so only a limit on import may do that.
            unplanned = inputs.targets._replace(keep_kwh=math.inf, peak_limit_kw=math.inf)
            turn(trial := copy_of(state), *given, inputs._replace(targets=unplanned), self.signal.held)
            most_kw = max(self.lowest_export_kw - sample.solar_kw, -float(trial["setpoint_kw"]), 0.0)
            found.append(Finding(Condition.OUTPUT_LIMITED, discharge_kw=most_kw))
        verdict = turn(state, *given, inputs, self.signal.held)
        found += self.response.findings(float(state["setpoint_kw"]), self.site)
        # A verdict of 0 is SOUND.
        is_sound = not verdict and not math.isnan(self.history.at(interval)[0])
        if not (is_sound or verdict) and self.history.may_hide_load(interval):
            found.append(Finding(Condition.LOAD_MAY_BE_HIDDEN))  # or the site is only idle
        if verdict <= HUGE_IMPORT:  # Load beyond a listing must be told.
            self._believed = moment.uptime_s, sample.grid_kw, float(state["shown_kw"])
        if is_sound:
            granted = HeardSignal(float(state["signal_s"]))  # The receiver may have been replaced since.
            ends_s = granted.issued_s + COMMAND_LIFE_S if granted.is_fresh(moment.uptime_s) else math.inf
            return BatteryCommand({}, ends_s=ends_s, bounds=inputs.bounds, is_tracked=True), found
        fault = verdict or (NEGATIVE if sample.demand_kw < 0 else None)
        doubt = (
            explain(fault, sample, self.site) if fault else "its readings are stuck, or too low to be true"
        )
        # With the other figures good, the driver's trouble can only be the solar inverter's.
        part = "solar" if sample.trouble and fault == NEGATIVE else "meter"
        return BatteryCommand({part: doubt}, is_tracked=verdict <= HUGE_IMPORT), found

    def _why_no_grid_charging(self, moment: Clocks, sample: Sample, interval: int) -> str:
        if not self.has_grid_switch or self.control_state["is_shadow"]:
            return ""
        load_kw = max(float(self.history.week_before(interval).demand_kw.max()), sample.demand_kw)
        active = self._limits.active_limits(moment)
        return why_no_grid_charging(self.site, load_kw + self.unsteered_kw, active, interval)


def _with_no_grid_charging(bounds: Bounds) -> Bounds:
    """The bounds under which the battery stores only spare solar."""
    return bounds._replace(
        allowance_kw=min(bounds.allowance_kw, 0.0),
        award_kw=min(bounds.award_kw, 0.0),
        measured_kw=min(bounds.measured_kw, 0.0),
    )


def _under_own_limit(bounds: Bounds, spans: Iterable[CapSpan], start: float, own_kw: float) -> Bounds:
    """The bounds under a site's limits on import, which are `own_kw` in the step that begins at `start`."""
    steps_kw = lowest_by_step_kw(spans, interval := int(start), 1).tolist()
    past = round(CAP_STEPS * (start - interval))
    # A share bounds the interval's mean, in which the steps that are past had limits of their own.
    mean_kw = own_kw + sum(kw - own_kw for kw in steps_kw[:past]) / CAP_STEPS if own_kw < math.inf else own_kw
    return bounds._replace(
        share_kw=min(bounds.share_kw, mean_kw),
        import_kw=min(bounds.import_kw, own_kw),
        site_limit_kw=own_kw,
        measured_kw=min(bounds.measured_kw, own_kw),
    )


def _with_room_to_run_on(bounds: Bounds, site: Site, heard: RoundInputs, start: float) -> Bounds:
    """The bounds on charging, for a battery that runs on until its timeout if its controller dies at `start`.

    The farm's limits hold from that much earlier, and the site's own keeps the room that a feeder would.
    """
    end = start + (site.timeout_s or 0.0) / INTERVAL_S
    own_kw = lowest_during(heard.site_spans(site.site_id, "import"), start, end)
    own_kw -= overrun_reserve_kw(np.array([site.battery.kw]), np.array([site.overrun_s]), own_kw)
    most_kw = min(own_kw, float(local.charge_limit_kw(site, heard, int(end), 1)[0]))
    return bounds._replace(
        allowance_kw=min(bounds.allowance_kw, most_kw),
        award_kw=min(bounds.award_kw, most_kw),
        measured_kw=min(bounds.measured_kw, most_kw),
    )


def _at_load(bounds: Bounds, planned_kw: float, load_kw: float) -> Bounds:
    """The bounds, lowered as far as the load is under the mean that they were planned for.

    They are on top of that mean, which curtailment has raised. Sun that returns must not add to their room.
    """

    def lowered(limit_kw: float, by_kw: float) -> float:
        return min(limit_kw, max(limit_kw - by_kw, 0.0))

    return bounds._replace(
        allowance_kw=lowered(bounds.allowance_kw, planned_kw - max(load_kw, 0.0)),
        award_kw=lowered(bounds.award_kw, planned_kw - load_kw),
    )
