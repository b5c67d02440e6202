"""A real farm's control loop: every few seconds it reads the meter, decides, and commands the battery."""

import asyncio
import contextlib
import logging
import math

from lowmere.clock import INTERVAL_S, Clock
from lowmere.control import tracking
from lowmere.control.battery_response import BatteryResponse
from lowmere.control.meter_validator import MeterVerdict, SiteMeterValidator, below_zero
from lowmere.control.step import Bounds
from lowmere.control.tracking import Flows
from lowmere.devices.batteries import DeviceSample, Driver
from lowmere.farm.buffered_writer import BufferedWriter
from lowmere.farm.database import IntervalRecord
from lowmere.farm.round_client import RoundClient
from lowmere.grid.history import MAX_READING_KW
from lowmere.grid.site import stored_after
from lowmere.protocol.farm.machine import SiteReading

log = logging.getLogger(__name__)

SAMPLE_S = 3.0
COMMAND_TIMEOUT_S = 15.0  # after which the battery stops by itself, if we have died


class ControlLoop:
    """Joins the battery controller to a driver. In `shadow` mode it commands nothing."""

    def __init__(
        self, controller: RoundClient, driver: Driver, writer: BufferedWriter, clock: Clock, shadow: bool
    ) -> None:
        self.troubles: dict[str, str] = {}  # by part, in the last turn
        self.turned_s: float | None = None  # the uptime at which that turn ended
        self.remark = ""  # the driver's, on a sample that was still good
        self.flows: Flows | None = None  # in the last turn, if its sample was good
        self.bounds: Bounds | None = None  # in the last turn, if it could plan
        self.setpoint_kw = 0.0
        self.battery_kw: float | None = None  # as measured in the last turn
        self.response = BatteryResponse()
        self.stored_kwh = controller.machine.site.battery.kwh / 2  # make-believe in shadow mode
        self._controller, self._machine = controller, controller.machine
        self._driver, self._writer, self._clock, self._shadow = driver, writer, clock, shadow
        self._commanded_s = clock.uptime_s()
        self._ends_s = math.inf  # the uptime by which this turn's command must have run out
        self._validator = SiteMeterValidator()
        self._recalled: tuple[int, int] | None = None

    async def resume(self) -> None:
        """Take up the readings, and the interval in progress, from before a restart."""
        interval, into_s = divmod(self._clock.now_s(), INTERVAL_S)
        if last := await self._writer.last_entry(int(interval)):
            if last.means.interval == interval and last.means.covered_s <= into_s:
                idle = last.means._replace(mean=last.means.mean._replace(battery_kw=0.0), saving=0.0)
                tracking.resume(
                    self._machine.battery.control_state, last.means if last.shadow == self._shadow else idle
                )
            self.stored_kwh = last.stored_kwh
        await self.recall()

    async def recall(self) -> None:
        """Give the planner the logbook's readings, if an import or the clock may have changed them."""
        now = int(self._clock.now_s() // INTERVAL_S)
        if (state := (now, self._writer.last_change_ns())) != self._recalled:
            with contextlib.suppress(OSError):  # The planner keeps what it has, and we try again.
                history = await self._writer.history(now)
                self._machine.battery.history.record(*history)
                self._recalled = state

    async def keep_recalling(self) -> None:
        """Call `recall` every few seconds."""
        while True:
            await asyncio.sleep(SAMPLE_S)
            await self.recall()

    async def run(self) -> None:
        """Take a turn every SAMPLE_S, and at once when the limits or the signal change."""
        while True:
            self._controller.news.clear()
            await self.turn()
            with contextlib.suppress(TimeoutError):
                # Just after a multiple of SAMPLE_S, and so at the start of each interval.
                async with asyncio.timeout(SAMPLE_S - self._clock.now_s() % SAMPLE_S + 0.01):
                    await self._controller.news.wait()

    async def stop(self) -> None:
        """Close the driver, which zeroes the battery. If it can't, the last command runs out by itself."""
        try:
            await self._driver.close()
        except Exception as error:
            log.error("the battery may run for up to %g s more: %s", COMMAND_TIMEOUT_S, error)

    async def turn(self) -> None:
        """Read one sample, decide, and command the battery."""
        sample = await self._read()
        await self._controller.await_due_signal()
        troubles, verdict = self._troubles_in(sample), MeterVerdict()
        self.battery_kw, self._ends_s = None if "battery" in troubles else sample.battery_kw, math.inf
        if is_judged := self.battery_kw is not None and not self._shadow:
            self.response.sampled(self._clock.uptime_s(), sample, self._machine.site)
        if not troubles.keys() & {"meter", "battery"}:
            verdict = self._validator.judge(
                self._clock.uptime_s(), sample, self._machine.site, not self._shadow
            )
        self.flows, self.bounds, doubt, battery_kw = None, None, verdict.trouble, 0.0
        if not troubles and not doubt:
            self.flows = self._flows_in(sample)
            battery_kw = verdict.throttle * self._step(self.flows)
            if not self.bounds:
                is_negative = sample.demand_kw < 0
                doubt = below_zero(sample) if is_negative else "its readings are stuck, or too low to be true"
        if doubt:
            # With the other figures good, the driver's trouble can only be the solar inverter's.
            troubles["solar" if sample.trouble and doubt == below_zero(sample) else "meter"] = doubt
        self.remark = "" if troubles else sample.trouble
        troubles = await self._command(battery_kw) | troubles
        if is_judged and self.response.trouble and "battery" not in troubles:
            troubles["setpoint"] = self.response.trouble
        for part in {*troubles, *self.troubles}:
            if (part in troubles) != (part in self.troubles):
                log.warning("the %s: %s", part, troubles.get(part, "all is well again"))
        self.troubles, self.turned_s = troubles, self._clock.uptime_s()

    async def _read(self) -> DeviceSample:
        try:
            sample = await self._driver.read()
        except Exception as error:  # A driver may be anyone's.
            sample = DeviceSample(math.nan, math.nan, math.nan, math.nan, str(error) or repr(error))
        return sample if self._machine.site.battery.kwh else sample._replace(battery_kw=0.0, stored_kwh=0.0)

    async def _command(self, battery_kw: float) -> dict[str, str]:
        """Returns the trouble, if any."""
        battery, now_s = self._machine.site.battery, self._clock.uptime_s()
        intervals = min(now_s - self._commanded_s, COMMAND_TIMEOUT_S) / INTERVAL_S
        was_kw, self.setpoint_kw, self._commanded_s = self.setpoint_kw, battery_kw, now_s
        if self._shadow:
            self.stored_kwh = stored_after(battery, self.stored_kwh, was_kw * intervals)
        elif battery.kwh:
            hold_s = max(math.floor(min(COMMAND_TIMEOUT_S, self._ends_s - now_s)), 1)
            try:
                await self._driver.command(battery_kw, hold_s)
            except Exception as error:
                return {"battery": f"it took no command: {str(error) or repr(error)}"}
            self.response.commanded(now_s, battery_kw, hold_s)
        return {}

    def _troubles_in(self, sample: DeviceSample) -> dict[str, str]:
        troubles, silent = {}, f"silent: {sample.trouble}" if sample.trouble else "silent"
        if not (abs(sample.grid_kw) < MAX_READING_KW and abs(sample.solar_kw) < MAX_READING_KW):
            troubles["meter"] = silent
        if not (abs(sample.battery_kw) < MAX_READING_KW and math.isfinite(sample.stored_kwh)):
            troubles["battery"] = silent
        if self._controller.clock_is_wrong:
            troubles["clock"] = f"{self._controller.skew_s:+.0f} s from the coordinator's"
        return troubles

    def _flows_in(self, sample: DeviceSample) -> Flows:
        if not self._shadow:
            self.stored_kwh = sample.stored_kwh
        return Flows(
            sample.demand_kw, sample.solar_kw, self.setpoint_kw if self._shadow else sample.battery_kw
        )

    def _step(self, flows: Flows) -> float:
        """Plans again, and returns the control step's kW. `bounds` is None if the readings are doubted."""
        machine, moment = self._machine, self._controller.moment()
        interval = int(moment.now_s // INTERVAL_S)
        sample = tracking.ControlSample(
            *map(float, (moment.now_s, *flows, self.setpoint_kw, self.stored_kwh))
        )
        mean, load_kw = tracking.with_sample(machine.battery.control_state, sample)
        # The mean can be under 0 early in an interval, while a late figure has yet to show a step.
        demand_kw = mean.demand_kw if mean.demand_kw > 0 else load_kw + flows.solar_kw
        battery_kw = 0.0 if self._shadow else mean.battery_kw
        machine.battery.observe(interval, SiteReading(demand_kw, mean.solar_kw, self.stored_kwh, battery_kw))
        inputs = machine.battery.step_inputs(moment, interval, self._controller.open_wait_s)
        if self._controller.check_trouble:  # The check that its limits rest on was made without this farm.
            inputs = inputs._replace(bounds=inputs.bounds._replace(firm_kw=-math.inf, bold_kw=-math.inf))
        machine.battery.control_state["response_s"] = 0.0 if self._shadow else self.response.assumed_s
        setpoint_kw = machine.battery.step(moment, sample, inputs)
        if not math.isnan(machine.battery.signal_level(moment)):
            self._ends_s = machine.battery.signal.commands_end_s
        for each in tracking.interval_means(machine.battery.control_state):
            self._writer.note(IntervalRecord(each, self.stored_kwh, self._shadow))
        self.bounds = None if math.isnan(machine.battery.history.at(interval)[0]) else inputs.bounds
        return setpoint_kw
