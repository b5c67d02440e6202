"""A farm's battery controller: readings go in, and the battery's kW comes out."""

import math

from lowmere.control.step import NO_SIGNAL, StepInputs, step
from lowmere.control.tracking import ControlSample, new_states
from lowmere.grid.history import MeterHistory
from lowmere.grid.site import Site, stored_after
from lowmere.learning.model import Model, ScenarioPlanner
from lowmere.protocol.farm import local
from lowmere.protocol.farm.active_limits import LimitSelector
from lowmere.protocol.farm.state import Clocks, Dispatch, SiteReading
from lowmere.protocol.farm.trust import Trust
from lowmere.protocol.signal import SignalReceiver


class BatteryController:
    """Keeps a farm's readings, plans from them, and runs the control step within the active limits."""

    _step_inputs = local.step_inputs  # A test of the protocol alone can replace the planning.

    def __init__(self, trust: Trust, limits: LimitSelector) -> None:
        self._trust, self._limits = trust, limits
        self.history = MeterHistory.of(self.site)
        self.model: Model = ScenarioPlanner()
        self.signal = SignalReceiver(trust.feeder_id, trust.replicas.signing_keys)
        self.control_state = new_states(1)[0]
        self.stored_kwh = self.site.battery.kwh / 2

    @property
    def site(self) -> Site:
        """The site as it is trained, checked and steered by."""
        return self._trust.site

    def observe(self, interval: int, reading: SiteReading) -> None:
        """File an interval's means, as far as it has run."""
        self.history.observe(interval, reading.demand_kw, reading.solar_kw, reading.battery_kw)
        self.stored_kwh = reading.stored_kwh

    def step_inputs(self, moment: Clocks, interval: int, open_wait_s: float = 0.0) -> StepInputs:
        """The plan for an interval that has been observed. It holds until the limits or mean load change."""
        return self._step_inputs(interval, self._limits.active_limits(moment, open_wait_s))

    def signal_level(self, moment: Clocks) -> float:
        """The level of a fresh live signal for the outcome that it runs, or NO_SIGNAL."""
        level = self.signal.level(moment.uptime_s, None if self._trust.rebooted else self._trust.outcome)
        return NO_SIGNAL if level is None else level

    def step(self, moment: Clocks, sample: ControlSample, inputs: StepInputs) -> float:
        """One control step: the battery's kW until the next sample."""
        if self.signal.is_firm_only:
            inputs = inputs._replace(bounds=inputs.bounds._replace(bold_kw=inputs.bounds.firm_kw))
        return float(step(self.control_state, sample, inputs, self.signal_level(moment)))

    def dispatch(self, moment: Clocks, interval: int, reading: SiteReading) -> Dispatch:
        """One control step for a whole interval, whose load is steady and known at its start."""
        self.history.observe(interval, reading.demand_kw, reading.solar_kw)
        battery_kw = local.steady_step(self.step_inputs(moment, interval), interval, *reading[:3])
        if math.isfinite(reading.stored_kwh):
            stored_kwh = stored_after(self.site.battery, reading.stored_kwh, battery_kw)
            self.observe(interval, reading._replace(stored_kwh=stored_kwh, battery_kw=battery_kw))
        return Dispatch(battery_kw, self._limits.running_version(moment), self._limits.in_fallback(moment))
