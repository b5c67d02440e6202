"""A real farm's control loop: every few seconds it reads the meter, decides, and commands the battery."""

import asyncio
import contextlib
import logging
import math

from lowmere.core.control import tracking
from lowmere.core.control.checks import DeviceChecks, Devices
from lowmere.core.control.decide import COMMAND_TIMEOUT_S, Decision, Limit, whole_hold_s
from lowmere.core.control.health import Condition
from lowmere.core.control.misreadings import Misreading
from lowmere.core.control.peak_limit import KEPT_DRAWS
from lowmere.core.control.step import passes_award
from lowmere.core.grid.samples import Sample
from lowmere.core.grid.site import stored_after
from lowmere.core.protocol import savings
from lowmere.core.protocol.farm.battery_controller import BatteryCommand
from lowmere.devices.batteries import DeviceSample
from lowmere.devices.batteries.reloading import ReloadingDriver
from lowmere.devices.units import stored_kwh
from lowmere.farm.backup import BackupGuard
from lowmere.farm.buffered_writer import SEND_WAIT_S, BufferedWriter
from lowmere.farm.held_back import LEAST_SHORT_KW, asked_kw, branch_with_no_room
from lowmere.farm.reason import Holder
from lowmere.farm.recording import Recorder
from lowmere.farm.round_client import RoundClient
from lowmere.farm.supervision import feed_watchdog
from lowmere.runtime.clock import INTERVAL_S, Clock

log = logging.getLogger(__name__)

SAMPLE_S = 3.0
_UNTESTED = "the battery has not been tested since its fault, and will be when it is next asked to run"

_TRY_SWITCH = "; if it won't charge from the grid, run `lowmere farm check` with no sun, to try its switch"


class ControlLoop:
    """Joins the battery controller to a driver. In shadow mode it commands nothing."""

    def __init__(
        self,
        controller: RoundClient,
        driver: ReloadingDriver,
        writer: BufferedWriter,
        clock: Clock,
        backup: BackupGuard,
        devices: Devices,
    ) -> None:
        self.troubles: dict[str, str] = {}  # of the last turn: a sentence for each part, such as "meter"
        self.turned_s: float | None = None  # the uptime at which that turn ended
        self.failure = ""  # why the turns since then have not ended, if they raised an error
        self.recall_trouble = ""  # why the history could not be read
        self.remark = ""  # the driver's warning about a sample that could still be used
        self.command = BatteryCommand({})  # of the last turn
        self.sample = Sample(math.nan, math.nan, math.nan, math.nan, "", -math.inf)  # of the last turn
        self.backup, self._devices = backup, devices
        self._recorder = Recorder(writer, devices.is_shadow)
        self.battery = controller.machine.battery
        self.battery.control_state["is_shadow"] = devices.is_shadow
        self.battery.checks = self._checks = DeviceChecks(devices, self.battery.health, self.battery.response)
        self._round_client, self._driver, self._writer = controller, driver, writer
        self.battery.has_own_programme = self._has_own_programme
        self._clock, self._commanded_s = clock, clock.uptime_s()
        self._interval = clock.now_s() // INTERVAL_S  # of the last turn
        self._history_loaded_for: tuple[int, int, bool] | None = None  # see `recall`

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
                resumed = last.means if last.shadow == self._devices.is_shadow else idle
                tracking.resume(state, resumed)
                self._recorder.start_after(resumed)
            self.battery.stored_kwh = last.stored_kwh
        await self.recall()

    async def recall(self) -> None:
        """Load the planner's history and the month's draws, if the interval or the database has changed."""
        now = int(self._clock.now_s() // INTERVAL_S)
        has_demand_charge = bool(
            self.battery.planning.peaks.tariff(self._round_client.machine.limits.outlook)
        )
        if (state := (now, self._writer.last_change_ns(), has_demand_charge)) != self._history_loaded_for:
            try:
                if has_demand_charge:
                    month = range(now - KEPT_DRAWS, now)
                    draw_kw = await self._writer.draws_kw(month, self._devices.is_shadow)
                    self.battery.planning.peaks.draws.record(month.start, draw_kw)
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
            try:
                await self.turn()
            except Exception as error:
                self.failure = f"the control step has failed ({error!r})"
                if self._is_commanding:
                    with contextlib.suppress(Exception):  # The last command then runs out by itself.
                        await self._driver.stop_battery()
                raise
            self.failure = ""
            feed_watchdog()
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
        sample = self._checks.believed(await self._read(), self.battery.site)
        self.sample = sample = self._as_if_commanded(sample) if self._devices.is_shadow else sample
        cautious = self._cautious(sample) if self._is_commanding else sample
        interval = self._clock.now_s() // INTERVAL_S
        self.battery.control_state["keeps_full"] = self.battery.keeps_full
        self.battery.can_curtail = self._driver.can_curtail
        self.battery.lacks_solar_timer = self._driver.lacks_solar_timer
        self.battery.limits_discharge = self._driver.limits_discharge
        self.battery.has_grid_switch = self._driver.has_grid_switch
        self.battery.overrides_grid_switch = (
            self._driver.overrides_grid_switch and not self._devices.needs_grid_switch
        )
        self._checks.listing_trouble = self._driver.trouble
        self.command = command = self._round_client.turn(cautious)
        self._driver.allow_grid_charging(not self.battery.grid_charging_limit)
        self._writer.outlook = self._round_client.machine.limits.outlook
        self._writer.tariff_id = self.battery.site.tariff_id
        if command.is_tracked:
            self._record(sample)
            self._recorder.note_charging(self._clock.now_s(), sample.battery_kw, *self.request)
        self.remark = "" if command.troubles else sample.trouble or self._remark()
        troubles = await self._send(command.decision) | await self._limit_solar(command) | command.troubles
        self.battery.has_own_programme = self._has_own_programme
        troubles |= self.battery.health.troubles
        if self.backup.trouble:
            troubles["battery"] = "; ".join(filter(None, (troubles.get("battery"), self.backup.trouble)))
        if self.battery.response.trouble and "battery" not in troubles:
            may_need_switch = self.battery.grid_charging_limit and self.battery.overrides_grid_switch
            troubles["setpoint"] = self.battery.response.trouble + (_TRY_SWITCH if may_need_switch else "")
        if self._is_untested and not troubles.keys() & {"battery", "setpoint", "meter"}:
            self.remark = self.remark or _UNTESTED
        await self._writer.sync()
        if interval != self._interval:
            self._interval = interval
            await self._writer.write(SEND_WAIT_S)
        for part in {*troubles, *self.troubles}:
            if (part in troubles) != (part in self.troubles):
                log.warning("the %s: %s", part, troubles.get(part, "all is well again"))
        self.troubles, self.turned_s = troubles, self._clock.uptime_s()

    @property
    def is_held_for_a_later_cap(self) -> bool:
        """Whether solar is already under a cap on export that lies ahead, since the inverter has no timer."""
        is_untimed = self.battery.inverter.took_limit and self._driver.lacks_solar_timer
        share_kw = self.battery.export_share_kw
        return is_untimed and self.command.solar_fallback_kw < (math.inf if share_kw is None else share_kw)

    @property
    def load_kw(self) -> float | None:
        """The farm's draw before its battery. One that was stopped for a false figure is taken to be idle."""
        if self.command.is_tracked:
            return self.sample.grid_kw - self.sample.battery_kw
        is_stopped = self._checks.cross_check.false_kw
        return self.sample.grid_kw if is_stopped and math.isfinite(self.sample.grid_kw) else None

    @property
    def holder(self) -> Holder:
        """What bounded the battery in the last turn."""
        bound, bounds, site = self.command.decision.reason, self.command.bounds, self.battery.site
        signal = self.battery.fresh_signal(self._clock.uptime_s())
        if bounds and bound in (Limit.DRAW, Limit.CLOSED):
            limit_kw = bounds.award_kw if signal and signal.releases_awards else bounds.allowance_kw
            limit_kw = bounds.measured_kw if signal and passes_award.py_func(bounds, signal) else limit_kw
            heard = self._round_client.machine.limits.active_limits(self._round_client.moment()).outlook
            interval = int(self._clock.now_s() // INTERVAL_S)
            if branch_id := branch_with_no_room(heard, site.site_id, interval, limit_kw):
                return Holder(Limit.GRANT, branch_id)
        named = self.battery.signal.binding if signal else None
        return Holder(bound, named if named or site.branch_id else "", lacks_signal=not signal)

    @property
    def request(self) -> tuple[float, str]:
        """The kW at which the battery asked to charge in the last turn, and any limit that held it back."""
        if not self.command.bounds:
            return 0.0, ""
        battery, got_kw = self.battery, max(self.command.setpoint_kw, 0.0)
        figures = battery.stored_kwh, self.sample.grid_kw - self.sample.battery_kw
        is_refilling = bool(battery.control_state["is_refilling"])
        kw = asked_kw(battery.inputs, *figures, is_refilling, self._clock.now_s())
        return max(kw, got_kw), self.holder.in_words if kw > got_kw + LEAST_SHORT_KW else ""

    @property
    def _is_untested(self) -> bool:
        return self.battery.response.has_stalled or self.battery.health.is_faulty

    @property
    def _has_own_programme(self) -> bool:
        return self._devices.has_own_programme or self._driver.has_own_programme

    @property
    def _is_commanding(self) -> bool:
        return (
            self.battery.site.battery.kwh > 0
            and self._devices.is_battery_tried
            and not self._devices.is_shadow
        )

    def _record(self, sample: Sample) -> None:
        battery, means = self.battery, tracking.interval_means(self.battery.control_state)
        if doubts := self._checks.doubts(sample, battery.site, battery.history, means[-1].interval):
            now_s, is_confirmed = self._clock.now_s(), self._round_client.is_clock_confirmed
            self._recorder.record(now_s, means, sample, doubts, battery.inputs.targets, is_confirmed)
        else:
            self._recorder.start_after(means[-1])

    def _remark(self) -> str:
        if Condition.AWAITS_METER in self.battery.health:
            return Condition.AWAITS_METER.why
        causes = self._recorder.unproved.causes(before=int(self._interval) - 1)
        words = " and ".join(each.words for each in Misreading if each in causes)
        if words:
            return f"recent demand is not yet counted, since {words}: compare it with the device's display"
        if self.is_held_for_a_later_cap:
            return "the solar inverter has no timer, so it is already held under a later cap on export"
        if self.battery.stores_only_solar:
            return (
                "the battery stores only spare solar: if this computer failed during a charge from the grid, "
                f"the inverter's own programme could pass {self.battery.grid_charging_limit}"
            )
        return ""

    async def _read(self) -> Sample:
        try:
            read = await self._driver.read()
        except Exception as error:  # A driver may be anyone's.
            read = DeviceSample(math.nan, math.nan, math.nan, math.nan, str(error) or repr(error))
        sample = Sample.of(read, self._clock.uptime_s())
        if not (battery_kwh := self.battery.site.battery.kwh):
            return sample._replace(battery_kw=0.0, stored_kwh=0.0)
        if math.isnan(stored_kwh(sample.stored_kwh, "kWh", battery_kwh)) and not math.isnan(
            sample.stored_kwh
        ):
            found = f"the charge reads {sample.stored_kwh:g} kWh of {battery_kwh:g}: check its unit and sign"
            return sample._replace(stored_kwh=math.nan, trouble=found)
        return sample

    def _cautious(self, sample: Sample) -> Sample:
        site = self.battery.site
        believed = sample._replace(battery_kw=math.nan) if self.battery.health.is_faulty else sample
        self.backup.sampled(believed, site)
        return self.backup.cautious(sample, site)

    def _as_if_commanded(self, sample: Sample) -> Sample:
        """For shadow mode: the sample, with the charge that our setpoints would have left."""
        battery, now_s = self.battery, self._clock.uptime_s()
        intervals, self._commanded_s = min(now_s - self._commanded_s, COMMAND_TIMEOUT_S) / INTERVAL_S, now_s
        mean_kw = self.command.setpoint_kw * intervals
        battery.stored_kwh = stored_after(battery.site.battery, battery.stored_kwh, mean_kw)
        return sample._replace(stored_kwh=battery.stored_kwh) if math.isfinite(sample.stored_kwh) else sample

    async def _send(self, decision: Decision) -> dict[str, str]:
        """Send the setpoint to the battery. Returns the trouble by part; empty if it was taken."""
        if self._is_commanding and decision.hold_s:
            now_s = self._clock.uptime_s()
            try:
                if decision.must_stop:
                    await self._driver.stop_battery()
                else:
                    await self._driver.command(decision.setpoint_kw, decision.hold_s)
            except Exception as error:
                self.battery.response.commanded(now_s, decision.setpoint_kw, 0)
                return {"battery": f"it took no command: {str(error) or repr(error)}"}
            self.battery.response.commanded(now_s, decision.setpoint_kw, decision.hold_s)
        return {}

    async def _limit_solar(self, command: BatteryCommand) -> dict[str, str]:
        """Send the limit to the solar inverter; or with no export cap, lift any that it was left with."""
        limit_kw, fallback_kw = command.solar_limit_kw, command.solar_fallback_kw
        if self._devices.is_shadow or (limit_kw is None and not self._driver.can_curtail):
            self.battery.inverter.took_limit = False
            return {}
        limit_kw = math.inf if limit_kw is None else limit_kw
        hold_s = whole_hold_s(command.ends_s - self._clock.uptime_s())
        try:
            await self._driver.limit_solar(limit_kw, fallback_kw, hold_s)
        except Exception as error:
            self.battery.inverter.took_limit = False
            if not self.sample.has_solar:  # It is asleep, unless the meter shows its sun.
                return {}
            return {"solar": f"it took no limit: {str(error) or repr(error)}"}
        self.battery.inverter.took_limit = True
        return {}
