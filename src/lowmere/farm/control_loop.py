"""A real farm's control loop: every few seconds it reads the meter, decides, and commands the battery."""

import asyncio
import contextlib
import logging
import math
import secrets

from lowmere.core.control import tracking
from lowmere.core.control.cross_check import PROBATION, CrossCheck, least_step_kw
from lowmere.core.control.dispatch import has_battery
from lowmere.core.control.rescaled import RescaleWatch
from lowmere.core.grid.samples import SampleWithoutSolar
from lowmere.core.grid.site import MOST_CONNECTIONS, RESPONSE_STEP_S, stored_after
from lowmere.core.protocol import savings
from lowmere.core.protocol.farm.battery_controller import BatteryCommand
from lowmere.core.protocol.signal import COMMAND_LIFE_S
from lowmere.core.secagg.live.values import TICK_S
from lowmere.devices.batteries import UNDATED_ANSWER_S, DeviceSample, ReservingDriver
from lowmere.devices.units import stored_kwh
from lowmere.farm.backup import BackupGuard
from lowmere.farm.buffered_writer import SEND_WAIT_S, BufferedWriter
from lowmere.farm.measured import IntervalRecord, PartRecorder
from lowmere.farm.repricing import GuessedSaving, true_prices
from lowmere.farm.round_client import RoundClient
from lowmere.runtime.clock import INTERVAL_S, Clock

log = logging.getLogger(__name__)

SAMPLE_S = 3.0
COMMAND_TIMEOUT_S = 15.0  # after which the battery stops by itself, if we have died
MOST_LATENESS_S = COMMAND_LIFE_S - TICK_S  # Any more would end a command before the next signal is due.
SIGNAL_SLACK_S = 4.0  # for a signal that comes late, where the battery would overrun its grant anyway


class ControlLoop:
    """Joins the battery controller to a driver. In `shadow` mode it commands nothing."""

    def __init__(
        self,
        controller: RoundClient,
        driver: ReservingDriver,
        writer: BufferedWriter,
        clock: Clock,
        shadow: bool,
        backup: BackupGuard,
        is_battery_tried: bool,
        was_seen_to_run_alone: bool,
        has_undated_meter: bool,
    ) -> None:
        self.troubles: dict[str, str] = {}  # of the last turn: a sentence for each part, such as "meter"
        self.turned_s: float | None = None  # the uptime at which that turn ended
        self.recall_trouble = ""  # why the history could not be read
        self.remark = ""  # the driver's warning about a sample that could still be used
        self.command = BatteryCommand({})  # of the last turn
        self.sample = DeviceSample(math.nan, math.nan, math.nan, math.nan)  # of the last turn
        self.backup = backup
        self._was_seen_to_run_alone = was_seen_to_run_alone  # by the check, after a command had run out
        self._has_undated_meter = has_undated_meter  # whose readings may have been delayed unseen
        self._is_battery_tried = is_battery_tried  # by the check, which may have seen only a meter
        self._cross_check = CrossCheck()
        self._rescale_watch = RescaleWatch(is_live=not shadow)
        self._recorder = PartRecorder()
        self._run = secrets.token_hex(8)
        self.battery = controller.machine.battery
        self.battery.control_state["is_shadow"] = shadow
        self._round_client, self._driver, self._writer = controller, driver, writer
        self.battery.has_own_programme = self._has_own_programme
        self._clock, self._shadow, self._commanded_s = clock, shadow, clock.uptime_s()
        self._interval = clock.now_s() // INTERVAL_S  # of the last turn
        self._history_loaded_for: tuple[int, int] | None = None  # the interval, and the database's mtime

    async def resume(self) -> None:
        """Take up the readings and the interval in progress, from before a restart."""
        await self._writer.recover()
        state = self.battery.control_state
        interval, into_s = divmod(self._clock.now_s(), INTERVAL_S)
        if records := await self._writer.last_entries(int(interval), savings.KEPT):
            for means in (each.means for each in records if not each.shadow):
                self._round_client.machine.round.savings.note(means.interval, means.saving)
            last = records[0]
            if last.means.interval == interval and last.means.covered_s <= into_s:
                idle = last.means._replace(mean=last.means.mean._replace(battery_kw=0.0), saving=0.0)
                tracking.resume(state, resumed := last.means if last.shadow == self._shadow else idle)
                self._recorder = PartRecorder(resumed)
            self.battery.stored_kwh = last.stored_kwh
        await self.recall()

    async def recall(self) -> None:
        """Load the planner's history from the database, if the interval or the file has changed."""
        now = int(self._clock.now_s() // INTERVAL_S)
        if (state := (now, self._writer.last_change_ns())) != self._history_loaded_for:
            try:
                self.battery.recall(*await self._writer.history(now))
                self._history_loaded_for, self.recall_trouble = state, ""
            except OSError as error:  # The planner keeps what it has, and we try again.
                self.recall_trouble = str(error)

    async def keep_recalling(self) -> None:
        """Call `recall` every few seconds."""
        while True:
            await asyncio.sleep(SAMPLE_S)
            await self.recall()

    async def run(self) -> None:
        """Take a turn every SAMPLE_S, and at once when the limits or the signal change."""
        while True:
            self._round_client.news.clear()
            await self.turn()
            with contextlib.suppress(TimeoutError):
                # Just after a multiple of SAMPLE_S, and so at the start of each interval.
                async with asyncio.timeout(SAMPLE_S - self._clock.now_s() % SAMPLE_S + 0.01):
                    await self._round_client.news.wait()

    async def stop(self) -> None:
        """Close the driver, which zeroes the battery. If it can't, the last command runs out by itself."""
        try:
            await self._driver.close()
        except Exception as error:
            log.error("the battery may run for up to %g s more: %s", COMMAND_TIMEOUT_S, error)

    async def turn(self) -> None:
        """One pass of the loop: read a sample, decide, record the interval's means, and send the command."""
        if self._is_commanding:
            is_current = self._round_client.machine.trust.is_listing_current
            await self.backup.set_reserve(self._clock.uptime_s(), self.battery.site, is_current)
        sample = self._rescale_watch.checked(self._clock.uptime_s(), await self._read(), self.battery.site)
        self.sample = sample = self._as_if_commanded(sample) if self._shadow else self._checked(sample)
        cautious = self._cautious(sample) if self._is_commanding else sample
        interval = self._clock.now_s() // INTERVAL_S
        self.battery.control_state["keeps_full"] = self.battery.keeps_full
        self.battery.can_curtail = self._driver.can_curtail
        self.command = command = self._allowed(self._round_client.turn(cautious))
        figures = self._rescale_watch.troubles | self._cross_check.troubles(self._clock.uptime_s())
        if is_meter_false := "meter" in figures or self._is_in_watts(sample):
            self.battery.withhold_live_kw()
        self._writer.outlook = self._round_client.machine.limits.outlook
        self._writer.tariff_id = self.battery.site.tariff_id
        for each in tracking.interval_means(self.battery.control_state) if command.is_tracked else ():
            if is_meter_false or self._is_in_doubt():  # The time is a gap, and the next part starts after it.
                self._recorder = PartRecorder(each)
            else:
                self._record(each, sample)
        self.remark = "" if command.troubles else sample.trouble or self._still_meter_remark()
        troubles = await self._send(command) | await self._limit_solar(command) | command.troubles
        self.battery.has_own_programme = self._has_own_programme
        troubles |= self._late_meter_trouble() | figures
        if has_battery(self.battery.site) and not self._is_battery_tried:
            troubles["battery"] = "only the co-op lists it: put it in farm.toml, and run `lowmere farm check`"
        if self.backup.trouble:
            troubles["battery"] = "; ".join(filter(None, (troubles.get("battery"), self.backup.trouble)))
        if self.battery.response.trouble and "battery" not in troubles:
            troubles["setpoint"] = self.battery.response.trouble
        await self._writer.sync()
        if interval != self._interval:
            self._interval = interval
            await self._writer.write(SEND_WAIT_S)
        for part in {*troubles, *self.troubles}:
            if (part in troubles) != (part in self.troubles):
                log.warning("the %s: %s", part, troubles.get(part, "all is well again"))
        self.troubles, self.turned_s = troubles, self._clock.uptime_s()

    @property
    def load_kw(self) -> float | None:
        """The farm's draw before its battery. One that was stopped for a false figure is taken to be idle."""
        if self.command.is_tracked:
            return self.sample.grid_kw - self.sample.battery_kw
        is_stopped = self._cross_check.fault and self._cross_check.fault.false_kw
        return self.sample.grid_kw if is_stopped and math.isfinite(self.sample.grid_kw) else None

    def _timed(self, command: BatteryCommand, now_s: float) -> tuple[float, int]:
        """The setpoint and its hold. A late battery may time that from arrival, so its award ends early."""
        setpoint_kw, response_s = command.setpoint_kw, self.battery.response.reported_s or 0
        if command.bounds and response_s > RESPONSE_STEP_S:
            firm_kw = max(command.bounds.allowance_kw - (self.load_kw or 0.0), 0.0)
            is_too_late = response_s > MOST_LATENESS_S + 2 * RESPONSE_STEP_S  # Rounding and a ramp add those.
            left_s = command.ends_s - now_s - min(response_s, MOST_LATENESS_S - SIGNAL_SLACK_S * is_too_late)
            if setpoint_kw > firm_kw and left_s > 0:
                return setpoint_kw, math.ceil(min(left_s, COMMAND_TIMEOUT_S))
            if setpoint_kw > firm_kw and command.ends_s - now_s > MOST_LATENESS_S - SIGNAL_SLACK_S:
                return setpoint_kw, 0  # The signal may only be late, and a lower setpoint ends the grant.
            setpoint_kw = min(setpoint_kw, firm_kw)
        return setpoint_kw, _hold_s(command, now_s)

    @property
    def _has_own_programme(self) -> bool:
        return self._was_seen_to_run_alone or self._driver.has_own_programme

    @property
    def _is_commanding(self) -> bool:
        return self.battery.site.battery.kwh > 0 and self._is_battery_tried and not self._shadow

    def _late_meter_trouble(self) -> dict[str, str]:
        """The check's limit on a meter whose readings have no time, for a delay that began after it."""
        response_s = self.battery.response.measured_s or 0
        if not (self._has_undated_meter and response_s > UNDATED_ANSWER_S + RESPONSE_STEP_S):
            return {}
        return {
            "meter": f"a command takes {response_s:g} s to show, so readings may be old, and the battery "
            "charges at a tenth of its power: make the gateway prompt, or give `driver.grid.time_path`"
        }

    def _is_in_doubt(self) -> bool:
        """Whether the last sample's demand may be false."""
        watch, site = self._rescale_watch, self.battery.site
        is_hidden = self.battery.response.may_hide_power(self._clock.uptime_s(), site)
        return bool(watch.troubles) or watch.is_in_doubt or self._cross_check.may_be_false or is_hidden

    def _is_in_watts(self, sample: DeviceSample) -> bool:
        """Whether the meter is far beyond both the connection and the week's readings.

        With no such readings the listing may be what is wrong, and the cap check must hear of the load (P3).
        """
        if not sample.grid_kw > MOST_CONNECTIONS * max(self.battery.site.connection_kw):
            return False
        week = self.battery.history.week_before(int(self._clock.now_s() // INTERVAL_S))
        return bool(
            week.is_sound.any() and sample.grid_kw > MOST_CONNECTIONS * week.demand_kw[week.is_sound].max()
        )

    def _record(self, means: tracking.IntervalMean, sample: DeviceSample) -> None:
        writer, is_confirmed = self._writer, self._round_client.is_clock_confirmed
        part, assumed = self._recorder.part(self._clock.now_s(), means, sample)
        writer.note(IntervalRecord(part, sample.stored_kwh, self._shadow, is_confirmed, assumed, self._run))
        if sample.battery_kw and not self._shadow:
            tariff_id = writer.tariff_id if true_prices(writer.outlook, means.interval) else None
            begun = [(each.interval, each.tariff_id) for each in writer.guesses[-1:]]
            is_begun = (means.interval, tariff_id) in begun
            so_far = writer.guesses.pop() if is_begun else GuessedSaving(means.interval, tariff_id=tariff_id)
            writer.guesses.append(so_far.plus(sample, self._recorder.sampled_s, self.battery.inputs.targets))

    def _still_meter_remark(self) -> str:
        is_waiting = self.battery.response.awaits_meter and self.command.setpoint_kw <= 0
        return "the meter may be stuck, so slow charging waits for its figure to change" if is_waiting else ""

    async def _read(self) -> DeviceSample:
        try:
            sample = await self._driver.read()
        except Exception as error:  # A driver may be anyone's.
            sample = DeviceSample(math.nan, math.nan, math.nan, math.nan, str(error) or repr(error))
        if not (battery_kwh := self.battery.site.battery.kwh):
            return sample._replace(battery_kw=0.0, stored_kwh=0.0)
        if math.isnan(stored_kwh(sample.stored_kwh, "kWh", battery_kwh)) and not math.isnan(
            sample.stored_kwh
        ):
            found = f"the charge reads {sample.stored_kwh:g} kWh of {battery_kwh:g}: check its unit and sign"
            return sample._replace(stored_kwh=math.nan, trouble=found)
        return sample

    def _checked(self, sample: DeviceSample) -> DeviceSample:
        if sentence := self._rescale_watch.troubles.get("meter"):
            self._cross_check.confirm_doubt(self._clock.uptime_s(), sentence)
        rated_kw, response_s = self.battery.site.battery.kw, self.battery.response.assumed_s
        return self._cross_check.checked(self._clock.uptime_s(), sample, rated_kw, response_s)

    def _cautious(self, sample: DeviceSample) -> DeviceSample:
        site = self.battery.site
        believed = sample._replace(battery_kw=math.nan) if self._cross_check.fault else sample
        self.backup.sampled(self._clock.uptime_s(), believed, site)
        return self.backup.cautious(sample, site)

    def _allowed(self, command: BatteryCommand) -> BatteryCommand:
        setpoint_kw = self._cross_check.allowed_kw(self._clock.uptime_s(), command.setpoint_kw)
        setpoint_kw = self._rescale_watch.allowed_kw(setpoint_kw, self.battery.site)
        if self._late_meter_trouble():  # Only a move of the battery can show that the delay has ended.
            setpoint_kw = min(setpoint_kw, PROBATION * least_step_kw(self.battery.site.battery.kw))
        setpoint_kw = setpoint_kw if self._is_battery_tried else 0.0
        if setpoint_kw != command.setpoint_kw:
            self.battery.control_state["setpoint_kw"] = setpoint_kw
        if command.is_tracked and self._rescale_watch.is_out_of_step:  # It idles, but no part is at fault.
            command = command._replace(troubles={})
        return command._replace(setpoint_kw=setpoint_kw)

    def _as_if_commanded(self, sample: DeviceSample) -> DeviceSample:
        """For shadow mode: the sample, with the charge that our setpoints would have left."""
        battery, now_s = self.battery, self._clock.uptime_s()
        intervals, self._commanded_s = min(now_s - self._commanded_s, COMMAND_TIMEOUT_S) / INTERVAL_S, now_s
        mean_kw = self.command.setpoint_kw * intervals
        battery.stored_kwh = stored_after(battery.site.battery, battery.stored_kwh, mean_kw)
        return sample._replace(stored_kwh=battery.stored_kwh) if math.isfinite(sample.stored_kwh) else sample

    async def _send(self, command: BatteryCommand) -> dict[str, str]:
        """Send the setpoint to the battery. Returns the trouble by part; empty if it was taken."""
        if self._is_commanding:
            now_s = self._clock.uptime_s()
            setpoint_kw, hold_s = self._timed(command, now_s)
            if not hold_s:  # The last command runs out by itself.
                return {}
            if setpoint_kw < command.setpoint_kw:  # The owner will see that, and may grant the room again.
                self.battery.control_state["setpoint_kw"] = setpoint_kw
            try:
                if self._cross_check.must_stop(now_s, setpoint_kw):
                    await self._driver.stop_battery()
                else:
                    await self._driver.command(setpoint_kw, hold_s)
            except Exception as error:
                self._cross_check.commanded(now_s, setpoint_kw, 0)
                return {"battery": f"it took no command: {str(error) or repr(error)}"}
            self._cross_check.commanded(now_s, setpoint_kw, hold_s)
            self.battery.response.commanded(now_s, setpoint_kw, hold_s)
        return {}

    async def _limit_solar(self, command: BatteryCommand) -> dict[str, str]:
        """Send the limit to the solar inverter; or with no export cap, lift any that it was left with."""
        limit_kw, fallback_kw = command.solar_limit_kw, command.solar_fallback_kw
        if self._shadow or (limit_kw is None and not self._driver.can_curtail):
            self.battery.inverter.took_limit = False
            return {}
        if limit_kw is None:
            limit_kw = fallback_kw = math.inf
        try:
            await self._driver.limit_solar(limit_kw, fallback_kw, _hold_s(command, self._clock.uptime_s()))
        except Exception as error:
            self.battery.inverter.took_limit = False
            if isinstance(self.sample, SampleWithoutSolar):  # It is asleep, unless the meter shows its sun.
                return {}
            return {"solar": f"it took no limit: {str(error) or repr(error)}"}
        self.battery.inverter.took_limit = True
        return {}


def _hold_s(command: BatteryCommand, now_s: float) -> int:
    return max(math.floor(min(COMMAND_TIMEOUT_S, command.ends_s - now_s)), 1)
