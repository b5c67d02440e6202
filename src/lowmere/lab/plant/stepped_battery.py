"""A simulated farm's battery on a metered feeder, which its real controller sets every 5 s."""

import math

from lowmere.control.step import StepInputs
from lowmere.control.tracking import ControlSample
from lowmere.farm.round_client import RoundClient
from lowmere.grid.site import INTERVALS_PER_HOUR, Battery
from lowmere.grid.time import INTERVAL_S
from lowmere.lab.plant.feeder_meter import STEP_S, STEPS
from lowmere.lab.plant.site import SimulatedSite, run_battery
from lowmere.lab.run.history import HistoryRecorder
from lowmere.protocol.farm.machine import Clocks, Dispatch, SiteReading


class SteppedBattery:
    """Call `step` at every step of an hour, from its start, and then `take_hour`.

    A real farm plans again at every sample. Here the load is steady within an interval, so the farm plans at
    the interval's start, and again only if its limits change.
    """

    def __init__(self, battery: Battery, site: SimulatedSite, recorder: HistoryRecorder) -> None:
        self._battery, self._site, self._recorder = battery, site, recorder
        self._hour: list[Dispatch] = []
        self._reading = SiteReading(math.nan, math.nan, 0.0)  # at the start of the interval
        self._inputs: StepInputs | None = None  # None while the battery must be idle
        self._planned_for: tuple[object, ...] = ()
        self._running: tuple[int | None, bool] = (None, True)  # the version, and whether in fallback
        self._power_kw = self._stored_kwh = 0.0
        self._in_kw = self._out_kw = 0.0  # summed over the interval's steps

    def step(self, controller: RoundClient, now_s: float) -> float:
        """The kW that the battery gives from `now_s` until the next step."""
        interval, into_s = divmod(int(now_s), INTERVAL_S)
        machine = controller.machine
        if not into_s:
            self._begin(interval)
        if self._battery.kwh or not into_s:
            heard = machine.outcome, machine.limits.new_outlook, machine.site
            limits = (machine, *heard, machine.trust.rebooted, machine.limits.is_sent_to_share)
            if limits != self._planned_for:
                self._planned_for = limits
                self._plan(controller, interval)
        stored_kwh = self._stored_kwh
        if self._inputs:
            self._run(controller, Clocks(now_s, now_s), self._inputs)
        if self._battery.kwh:
            self._recorder.stepped(now_s, stored_kwh, self._power_kw)
        if into_s == INTERVAL_S - STEP_S:
            self._end(controller, interval)
        return self._power_kw

    def take_hour(self) -> tuple[Dispatch, ...] | None:
        """What it did in each interval since the last call; None unless that was a whole hour."""
        hour, self._hour = tuple(self._hour), []
        return hour if len(hour) == INTERVALS_PER_HOUR else None

    def _begin(self, interval: int) -> None:
        self._reading = self._site.reading(interval)
        self._stored_kwh, self._in_kw, self._out_kw = self._reading.stored_kwh, 0.0, 0.0
        self._planned_for, self._running = (), (None, True)

    def _plan(self, controller: RoundClient, interval: int) -> None:
        machine, moment, reading = controller.machine, controller.moment(), self._believed(controller)
        machine.battery.observe(interval, reading)
        inputs = machine.battery.step_inputs(moment, interval)
        self._inputs = inputs if inputs.battery.kw and math.isfinite(sum(reading)) else None
        if not self._inputs:
            self._power_kw = 0.0
        # An interval counts as in fallback only if all of it was.
        if not (is_in_fallback := machine.limits.in_fallback(moment)) or self._running[1]:
            self._running = machine.limits.running_version(moment), is_in_fallback

    def _run(self, controller: RoundClient, moment: Clocks, inputs: StepInputs) -> None:
        battery, (demand_kw, solar_kw, _, _) = self._battery, self._reading
        sample = ControlSample(
            moment.now_s, demand_kw, solar_kw, self._power_kw, self._power_kw, self._stored_kwh
        )
        setpoint_kw = controller.machine.battery.step(moment, sample, inputs)
        self._power_kw, self._stored_kwh = run_battery(
            setpoint_kw, demand_kw - solar_kw, self._stored_kwh, battery.kwh, battery.efficiency, STEP_S
        )
        if self._power_kw > 0:
            self._in_kw += self._power_kw
        else:
            self._out_kw -= self._power_kw

    def _end(self, controller: RoundClient, interval: int) -> None:
        in_kw, out_kw = self._in_kw / STEPS, self._out_kw / STEPS
        dispatch = Dispatch(in_kw - out_kw, *self._running, cycled_kw=min(in_kw, out_kw))
        self._site.resume(interval + 1, self._stored_kwh)
        reading = self._believed(controller)._replace(battery_kw=dispatch.battery_kw)
        controller.machine.battery.observe(interval, reading)
        self._hour.append(self._recorder.dispatched(interval, self._reading, dispatch))

    def _believed(self, controller: RoundClient) -> SiteReading:
        """The present reading. A farm whose clock is wrong files none, as in `RoundClient.dispatch`."""
        if controller.clock_is_wrong:
            return SiteReading(math.nan, math.nan, self._stored_kwh)
        return self._reading._replace(stored_kwh=self._stored_kwh)
