"""A farm's battery controller: a sample of its meter and battery goes in, and a setpoint comes out.

A real farm, and a simulated one that hears a live signal over its own connection, call `turn` at each sample.
Where the load is steady and nothing else can change for a whole interval, the simulators call `plan` once,
and then the compiled part of `turn` for each sample, which gives the same setpoints.
"""

import math
from typing import NamedTuple

from lowmere.core.control.battery_response import BatteryResponse
from lowmere.core.control.meter_validator import HUGE_IMPORT, NEGATIVE, SiteRatings, explain
from lowmere.core.control.slow_start import PROMPT_S, SlowStart
from lowmere.core.control.step import IDLE, NO_SIGNAL, Bounds, StepInputs, note_signal, turn
from lowmere.core.control.tracking import IntervalMean, highest_load_kw, interval_means, new_states
from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.history import MAX_READING_KW, MeterHistory
from lowmere.core.grid.samples import DeviceSample, SampleWithoutSolar
from lowmere.core.grid.site import Site
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.protocol.farm import local
from lowmere.core.protocol.farm.active_limits import LimitSelector
from lowmere.core.protocol.farm.state import Clocks, SiteReading
from lowmere.core.protocol.farm.trust import Trust
from lowmere.core.protocol.outcome import Outcome
from lowmere.core.protocol.signal import SignalReceiver
from lowmere.learning.model import Model, ScenarioPlanner

REPLAN_AFTER = 0.02  # of the battery's kW: a change in the interval's mean load that calls for a new plan


class BatteryCommand(NamedTuple):
    """What one turn decided."""

    # A sentence for each faulty part: meter, solar, battery or clock. With any, the battery idles.
    troubles: dict[str, str]
    setpoint_kw: float = 0.0  # positive is charging
    ends_s: float = math.inf  # the uptime by which it must have run out, since the signal behind it lapses
    bounds: Bounds | None = None  # None if it could not plan
    is_tracked: bool = False  # whether the sample was believed, and counts in the interval's means


class BatteryController:
    """Keeps a farm's readings, plans from them, and steers the battery within the active limits."""

    _step_inputs = local.step_inputs  # A test of the protocol alone can replace the planning.

    def __init__(self, trust: Trust, limits: LimitSelector) -> None:
        self._trust, self._limits = trust, limits
        self.history = MeterHistory.of(trust.sized_site)
        self.model: Model = ScenarioPlanner()
        self.signal = SignalReceiver(trust.feeder_id, trust.replicas.signing_keys)
        self.response = BatteryResponse()  # Tell it of every command that the battery takes.
        self.slow_start = SlowStart()  # and this too
        self.control_state = new_states(1)[0]
        self.stored_kwh = self.site.battery.kwh / 2
        self._uncommanded_kw = 0.0  # in shadow mode: the mean of its own discharge in this interval, negative
        self._planned_for: tuple[object, ...] = ()
        self._planned_load_kw, self._inputs = math.nan, IDLE

    @property
    def site(self) -> Site:
        """The site as it is trained, checked and steered by."""
        return self._trust.site

    @property
    def shadow_kw(self) -> float:
        """The most that its battery can charge by itself, in shadow mode; 0 if it is commanded.

        Lowering the listed power, or the installed one, doesn't slow a battery that is told nothing.
        """
        if not self.control_state["is_shadow"]:
            return 0.0
        batteries = self._trust.listed.battery, self._trust.installed.battery
        return float(max(each.kw if each.kwh else 0.0 for each in batteries))

    def recall(
        self,
        first_interval: int,
        demand_kw: Floats,
        solar_kw: Floats,
        battery_kw: dict[int, float],
        imports: bytes,
    ) -> None:
        """Add stored means of earlier intervals to the history, and plan again at the next sample."""
        self._trust.imports = imports
        self.history.record(first_interval, demand_kw, solar_kw)
        for interval, kw in battery_kw.items():
            self.history.record_battery(interval, kw)
        self._planned_for = ()

    def observe(self, interval: int, reading: SiteReading) -> None:
        """Put an interval's means so far in the history, which is in memory."""
        self.history.observe(interval, reading.demand_kw, reading.solar_kw, reading.battery_kw)
        self.stored_kwh = reading.stored_kwh

    def plan(self, moment: Clocks, interval: int, open_wait_s: float = 0.0) -> StepInputs:
        """The plan for an interval that has been observed. It holds until the limits or mean load change."""
        active, refusal = self._limits.active_limits(moment, open_wait_s), self._limits.check_refusal
        demand_kw, solar_kw = self.history.at(interval)
        is_near = abs(demand_kw - solar_kw - self._planned_load_kw) <= REPLAN_AFTER * self.site.battery.kw
        if not (is_near and self._planned_for == (interval, active, self.site, refusal)):
            self._planned_for, self._planned_load_kw = (
                (interval, active, self.site, refusal),
                demand_kw - solar_kw,
            )
            self._inputs = self._step_inputs(interval, active)
            if refusal:  # The check that its limits rest on was made without this farm.
                closed = self._inputs.bounds._replace(firm_kw=-math.inf, bold_kw=-math.inf)
                self._inputs = self._inputs._replace(bounds=closed)
        return self._inputs

    def signal_level(self, moment: Clocks) -> float:
        """The level of a fresh live signal for the outcome that it runs, or NO_SIGNAL."""
        level = self.signal.level(moment.uptime_s, None if self._trust.rebooted else self._trust.outcome)
        return NO_SIGNAL if level is None else level

    def turn(
        self, moment: Clocks, sample: DeviceSample, open_wait_s: float = 0.0, clock_trouble: str = ""
    ) -> BatteryCommand:
        """The setpoint until the next sample. `open_wait_s` is as for `LimitSelector.active_limits`."""
        command = self._command(moment, sample, open_wait_s, clock_trouble)
        outcome, level = self._trust.outcome, self.signal_level(moment)
        if outcome and not math.isnan(level):
            if command.troubles:  # It may not be idle at a lapse.
                self.note_while_idle(moment, outcome, level)
            # The owner may end a level of 1 at any later outcome, even of a round that has begun by now.
            at_s = _in_round_s(moment, outcome) if level < 1 else _first_s(outcome)
            self.control_state["withheld_s"] = at_s
        return command

    def note_while_idle(self, moment: Clocks, outcome: Outcome, level: float) -> None:
        """Set the hold that a signal of this level, for this outcome, leaves an idle battery."""
        note_signal(self.control_state, _in_round_s(moment, outcome), float(level), 0.0)

    def _command(
        self, moment: Clocks, sample: DeviceSample, open_wait_s: float, clock_trouble: str
    ) -> BatteryCommand:
        state, silent = self.control_state, f"silent: {sample.trouble}" if sample.trouble else "silent"
        troubles = {"clock": clock_trouble} if clock_trouble else {}
        if not (abs(sample.grid_kw) < MAX_READING_KW and abs(sample.solar_kw) < MAX_READING_KW):
            troubles["meter"] = silent
        if not (abs(sample.battery_kw) < MAX_READING_KW and math.isfinite(sample.stored_kwh)):
            troubles["battery"] = silent
        elif not state["is_shadow"]:
            self.response.sampled(moment.uptime_s, sample, self.site)
            state["response_s"] = self.response.assumed_s
        if troubles:
            state["setpoint_kw"] = 0.0
            return BatteryCommand(troubles)
        if isinstance(sample, SampleWithoutSolar):  # Too little sun would understate its demand.
            sample = sample._replace(solar_kw=self.history.most_solar_kw(int(moment.now_s // INTERVAL_S)))
        return self._steer(moment, sample, open_wait_s)

    def _steer(self, moment: Clocks, sample: DeviceSample, open_wait_s: float) -> BatteryCommand:
        state, interval, inputs = self.control_state, int(moment.now_s // INTERVAL_S), IDLE
        ratings = SiteRatings.of(self._trust.sized_site)
        given = tuple(map(float, moment)), tuple(map(float, sample[:4])), ratings
        trial = state.copy()  # The plan needs the interval's means with this sample in them.
        # This is `control.step.turn`. Its verdicts up to HUGE_IMPORT mean that the sample is believed.
        if turn(trial, *given, IDLE, NO_SIGNAL, False) <= HUGE_IMPORT:
            mean = (so_far := interval_means(trial)[-1]).mean
            # The mean can be under 0 early in an interval, while a late figure has yet to show a step.
            demand_kw = mean.demand_kw if mean.demand_kw > 0 else highest_load_kw(trial) + sample.solar_kw
            battery_kw = self._count_uncommanded(so_far, sample) if state["is_shadow"] else mean.battery_kw
            self.observe(interval, SiteReading(demand_kw, mean.solar_kw, sample.stored_kwh, battery_kw))
            inputs = self.plan(moment, interval, open_wait_s)
        level = self.signal_level(moment)
        verdict = turn(state, *given, inputs, float(level), self.signal.is_firm_only)
        may_ramp = level > 0 and self.response.assumed_s <= PROMPT_S
        started = self.slow_start.part(moment.uptime_s, level) if may_ramp else 1.0
        if started < 1 and state["setpoint_kw"] > 0:  # A lapse must not release the rest either.
            state["setpoint_kw"] *= started
            note_signal(state, float(moment.now_s), float(level), float(state["setpoint_kw"]))
        wanted_kw = float(state["setpoint_kw"])
        state["setpoint_kw"] = self.response.allowed_kw(wanted_kw, self.site)
        # A verdict of 0 is SOUND.
        if not verdict and not math.isnan(self.history.at(interval)[0]):
            ends_s = math.inf if math.isnan(level) else self.signal.commands_end_s
            return BatteryCommand({}, float(state["setpoint_kw"]), ends_s, inputs.bounds, is_tracked=True)
        fault = verdict or (NEGATIVE if sample.demand_kw < 0 else None)
        doubt = (
            explain(fault, sample, self.site) if fault else "its readings are stuck, or too low to be true"
        )
        # With the other figures good, the driver's trouble can only be the solar inverter's.
        part = "solar" if sample.trouble and fault == NEGATIVE else "meter"
        return BatteryCommand({part: doubt}, is_tracked=verdict <= HUGE_IMPORT)

    def _count_uncommanded(self, so_far: IntervalMean, sample: DeviceSample) -> float:
        """In shadow mode, what the battery adds to the interval's mean draw. Its charging is in the demand.

        `so_far` has this sample in it, and the control state not yet.
        """
        before = [each for each in interval_means(self.control_state) if each.interval == so_far.interval]
        weight = 1 - before[0].covered_s / so_far.covered_s if before and so_far.covered_s else 1.0
        self._uncommanded_kw += weight * (min(sample.battery_kw, 0.0) - self._uncommanded_kw)
        return self._uncommanded_kw


def _in_round_s(moment: Clocks, outcome: Outcome) -> float:
    """The time of a signal for this outcome. It is after that round began, even by a slow clock."""
    return max(float(moment.now_s), _first_s(outcome))


def _first_s(outcome: Outcome) -> float:
    """The earliest time of a hold that this outcome does not lift."""
    return float(outcome.limit.issued * INTERVAL_S + 1)
