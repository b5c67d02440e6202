"""`lowmere farm check`: runs the battery for a minute or two, to try its signs, response and timeout."""

import math
from collections.abc import Callable
from statistics import median

from lowmere.core.control.step import METER_NOISE
from lowmere.core.grid.site import MAX_RESPONSE_S, Site
from lowmere.devices.batteries import LONGEST_WATCHDOG_S, DeviceSample, Driver
from lowmere.farm.charge_count import GAUGE_STEP, drained_kwh
from lowmere.farm.commissioning_readings import (
    IMPLAUSIBLE,
    Displays,
    Failed,
    Undecided,
    refuse_wrong_readings,
    rule_out_hidden_faults,
    rule_out_small_units,
)
from lowmere.farm.control_loop import COMMAND_TIMEOUT_S
from lowmere.runtime.clock import Clock

SAMPLE_S = 1.0
STEADY_SAMPLES = 3
FIRST_READING_S = 60.0  # Some devices report only now and then.
METER_LAG_S = 10.0  # by which the controller allows the meter's figure to trail the battery's
TRIES = 3  # of a step whose effect on the meter the farm's own load may have hidden
# Parts of the battery's kW: the power that it is tried at, and the least that can be told from noise.
TEST_POWER, LEAST_POWER = 0.25, 0.05
TOLERANCE = 0.25  # of the power that it is tried at
ROOM = 0.05  # of the battery's kWh, that it needs to be able to charge
GIVING_BACK_S = 300.0  # at most


async def check_installation(
    driver: Driver,
    site: Site,
    clock: Clock,
    say: Callable[[str], None],
    power_kw: float | None = None,
    read_only: bool = False,
    display_percent: float | None = None,
    display_grid_kw: float | None = None,
    display_solar_kw: float | None = None,
    least_load_kw: float = 0.0,
) -> None:
    """Run the check, and close the driver. Raises Failed or Undecided, unless it passes.

    `say` is given a line for the installer at each step. By default the battery is tried at a power that
    keeps the farm within its share, since no round has checked this charging. `display_percent` is the charge
    on the battery's own display; without it, the caller must have someone watch that display.
    `least_load_kw` is the lowest draw that the farm is known to have, with its battery idle.
    """
    check = _Check(driver, site, clock, say, Displays(display_percent, display_grid_kw, display_solar_kw))
    try:
        await (check.readings() if read_only else check.run(power_kw, least_load_kw))
    finally:
        try:
            await driver.close()
        except OSError as error:
            say(f"           the battery could not be told to stop, so look at it: {error}")


class _Check:
    """The steps of one check, and what they have measured so far."""

    def __init__(
        self, driver: Driver, site: Site, clock: Clock, say: Callable[[str], None], shown: Displays
    ) -> None:
        self._shown = shown
        self._ran_s = -math.inf  # when the battery last ran, which a late meter may still show
        self._charged_kws = 0.0  # kW times seconds, net of discharge
        self._driver, self._site, self._clock, self._say = driver, site, clock, say
        self._power_kw = self._response_s = 0.0
        self._idle: DeviceSample | None = None  # the last readings with the battery idle
        self._trouble = ""  # the last that was said

    async def readings(self) -> DeviceSample:
        """Read all the figures, and command nothing."""
        sample, site = await self._read(FIRST_READING_S), self._site
        part = sample.stored_kwh / (site.battery.kwh or 1)
        self._say(
            f"readings   grid {sample.grid_kw:z.1f} kW (import is positive), solar {sample.solar_kw:z.1f} kW"
        )
        self._say(f"           battery {sample.battery_kw:z.1f} kW (charging is positive), {part:.0%} full")
        if sample.trouble:
            self._say(f"           {sample.trouble}")
        refuse_wrong_readings(sample, site, self._shown)
        return sample

    async def run(self, power_kw: float | None, least_load_kw: float) -> None:
        """All the steps."""
        idle = await self.readings()
        if has_battery := bool(self._site.battery.kwh and self._site.battery.kw):
            self._power_kw = power_kw or TEST_POWER * self._site.battery.kw
            idle = await self._settle_at_zero()
        if idle.demand_kw < -max(TOLERANCE * self._power_kw, 1.0):
            raise Failed(
                f"the farm seems to make {-idle.demand_kw:.1f} kW more than its solar does: reverse the "
                "grid's sign, or if the farm really is exporting, add its solar to the driver"
            )
        self._say(f"load       the farm itself uses {idle.demand_kw:z.1f} kW")
        rule_out_small_units(idle, self._site, self._shown, has_battery)
        if not has_battery:
            return
        self._power_kw = self._charging_power(idle, power_kw)
        self._say(f"           charging at {self._power_kw:.1f} kW: watch the battery's own display")
        await self._step(self._power_kw, "charge")
        await self._timeout()
        if self._site.usable_kwh:  # A battery that is all backup is never discharged.
            await self._reserve()
            await self._discharge()
            await self._export(least_load_kw)
            await self._give_back()
        self._say(f"response   it answers a command within {math.ceil(self._response_s)} s")
        rule_out_hidden_faults(idle, self._site, self._shown, TOLERANCE * TEST_POWER * self._site.battery.kw)

    def _charging_power(self, idle: DeviceSample, asked_kw: float | None) -> float:
        site = self._site
        room = max(min(ROOM, site.usable_kwh / site.battery.kwh / 4), GAUGE_STEP)
        if idle.stored_kwh > (1 - room) * site.battery.kwh:
            raise Undecided(f"the battery is too full to charge: try again below {1 - room:.0%}")
        bound, bound_kw = ("share", site.share_kw) if not asked_kw else ("connection", math.inf)
        room_kw = min(bound_kw, site.import_kw) - idle.grid_kw
        if room_kw < (asked_kw or LEAST_POWER * site.battery.kw):
            raise Undecided(
                f"the farm draws {idle.grid_kw:.1f} kW, which leaves too little of its {bound} to charge in: "
                "try again when the load is lower" + ", or give --kw" * (not asked_kw)
            )
        return min(self._power_kw, room_kw, site.battery.kw)

    async def _reserve(self) -> None:
        """A reserve that the inverter confirms replaces our margin, so see it refuse to go below one."""
        site, idle = self._site, await self._settle_at_zero()
        if not (site.backup_kwh and (set_reserve := getattr(self._driver, "set_reserve", None))):
            return
        self._power_kw = max(min(self._power_kw, idle.grid_kw), LEAST_POWER * site.battery.kw)
        self._keep_backup(idle)

        async def reported_kwh(wanted_kwh: float) -> float:
            """Set the reserve, and wait until the inverter reports one on the same side of the charge."""
            until_s = self._clock.uptime_s() + COMMAND_TIMEOUT_S
            while True:
                kwh = float(await set_reserve(wanted_kwh))
                if (kwh > idle.stored_kwh) == (
                    wanted_kwh > idle.stored_kwh
                ) or self._clock.uptime_s() > until_s:
                    return kwh
                await self._command(0.0)

        try:
            try:
                kept_kwh = await reported_kwh(idle.stored_kwh + 2 * GAUGE_STEP * site.battery.kwh)
                if kept_kwh > idle.stored_kwh:
                    await self._see_no_discharge(kept_kwh)
                elif kept_kwh:
                    self._say(
                        "reserve    it can't be raised from here, so see that it holds under remote control"
                    )
            finally:
                await reported_kwh(site.backup_kwh)
        except OSError as error:
            raise Undecided(f"the inverter's reserve could not be set, so look at it: {error}") from None

    async def _see_no_discharge(self, reserve_kwh: float) -> None:
        until_s = self._clock.uptime_s() + self._response_s + STEADY_SAMPLES * SAMPLE_S
        while self._clock.uptime_s() < until_s:
            sample = await self._command(-self._power_kw)
        if sample.battery_kw < -self._tolerance_kw:
            raise Failed(
                f"it discharged at {sample.stored_kwh:.0f} kWh, under a reserve of {reserve_kwh:.0f}: "
                "check the reserve's unit, or leave `reserve` out, so that Lowmere keeps a margin"
            )
        self._say("reserve    it refused to discharge below its reserve")

    async def _discharge(self) -> None:
        idle = await self._settle_at_zero()
        self._power_kw = max(min(self._power_kw, idle.grid_kw), LEAST_POWER * self._site.battery.kw)
        self._keep_backup(idle)
        await self._step(-self._power_kw, "discharge")

    async def _export(self, least_load_kw: float) -> None:
        """Export a little, briefly. Behind a meter with no sign, export would ask for more discharge."""
        rated_kw = self._site.battery.kw
        plain_kw = LEAST_POWER * rated_kw / 2
        for _ in range(TRIES):
            sample = idle = await self._settle_at_zero()
            if min(idle.grid_kw, least_load_kw) > rated_kw - 2 * plain_kw:
                self._say("export     impossible: the farm always uses all that the battery can give")
                return
            if idle.grid_kw > rated_kw - 2 * plain_kw:
                raise Undecided(
                    f"the farm draws {idle.grid_kw:.1f} kW, so the battery can't show that the meter counts "
                    f"export: try again with a load under {rated_kw - 2 * plain_kw:.0f} kW"
                )
            if idle.grid_kw > -plain_kw:
                self._power_kw = min(idle.grid_kw + 3 * plain_kw, rated_kw)
                self._keep_backup(idle)
            deadline_s = self._clock.uptime_s() + self._response_s / TEST_POWER + METER_LAG_S  # It may ramp.
            while sample.grid_kw > -plain_kw and self._clock.uptime_s() < deadline_s:
                sample = await self._command(-self._power_kw)
            if sample.grid_kw <= -plain_kw:
                self._say(f"export     the meter reads {sample.grid_kw:.1f} kW")
                return
            if max(abs(sample.grid_kw), abs(idle.grid_kw + sample.battery_kw)) < plain_kw:
                self._say("export     impossible: the inverter holds the meter at 0 kW")
                return
        found = f"with a load of {idle.grid_kw:.1f} kW, the battery gave {-sample.battery_kw:.1f} kW"
        if idle.grid_kw + sample.battery_kw > -plain_kw:
            raise Undecided(f"{found}, too little to show that the meter counts export: lower the load")
        raise Failed(f"{found}, and the meter read {sample.grid_kw:z.1f} kW: it must show export as negative")

    async def _give_back(self) -> None:
        """Discharge what the check has charged, so that it adds nothing to the quarter-hour's mean draw."""
        sample = await self._settle_at_zero()
        self._power_kw = min(TEST_POWER * self._site.battery.kw, sample.grid_kw)
        until_s = self._clock.uptime_s() + GIVING_BACK_S
        if self._power_kw >= LEAST_POWER * self._site.battery.kw:  # If not, it charged from spare sun.
            while self._charged_kws > 0 and self._has_spare(sample) and self._clock.uptime_s() < until_s:
                sample = await self._command(-self._power_kw)

    def _has_spare(self, sample: DeviceSample) -> bool:
        """Whether a step of discharge leaves the backup whole."""
        site, step_s = self._site, 2 * (self._response_s + METER_LAG_S)
        needed_kwh = GAUGE_STEP * site.battery.kwh + drained_kwh(site, self._power_kw, step_s)
        return sample.stored_kwh >= site.backup_kwh + needed_kwh

    def _keep_backup(self, sample: DeviceSample) -> None:
        if not self._has_spare(sample):
            raise Undecided("the battery has too little above its backup to try a discharge: charge it first")

    async def _step(self, setpoint_kw: float, name: str) -> None:
        """Go from idle to a setpoint. The battery's figure and the meter's must both follow."""
        for _ in range(TRIES):
            idle = await self._settle_at_zero()
            if setpoint_kw > 0:
                self._keep_within_connection(idle.grid_kw + setpoint_kw)
            moved = await self._await_move(setpoint_kw)
            deadline_s = self._clock.uptime_s() + METER_LAG_S
            while True:
                rise_kw = moved.grid_kw + moved.solar_kw - idle.grid_kw - idle.solar_kw
                if self._is_near(abs(rise_kw), abs(moved.battery_kw)) or self._clock.uptime_s() > deadline_s:
                    break
                moved = await self._steady(setpoint_kw)
            if not (fault := self._fault(setpoint_kw, moved.battery_kw, rise_kw)):
                self._say(
                    f"{name:<11}told {setpoint_kw:.1f} kW: the battery reads {moved.battery_kw:.1f} kW, "
                    f"and the meter moved by {rise_kw:+.1f} kW"
                )
                return
        raise Failed(
            f"told {setpoint_kw:.1f} kW, the battery read {moved.battery_kw:.1f} kW, and the meter moved by "
            f"{rise_kw:+z.1f} kW: {fault}"
        )

    def _fault(self, setpoint_kw: float, battery_kw: float, rise_kw: float) -> str:
        """What is wrong with the signs and scales; empty if nothing is."""
        if not self._is_near(abs(rise_kw), abs(battery_kw)):
            return (
                "the two should be equal. Check their units, that the battery is behind this meter, "
                "and that no large load was switching"
            )
        if not self._is_near(abs(battery_kw), abs(setpoint_kw)):
            return "check the setpoint's unit and range, and any limit that is set in the battery"
        return {
            (True, True): "",
            (False, True): "reverse the battery's sign",
            (False, False): "reverse the setpoint's sign",
            (True, False): "reverse the signs of both the battery and the setpoint; or, if the battery's "
            "display did show what it was told, the grid's",
        }[battery_kw * setpoint_kw > 0, rise_kw * setpoint_kw > 0]

    async def _timeout(self) -> None:
        """Charge, and fall silent. Nothing is even read, since any request restarts some devices' timers.

        A watchdog that stands between us and the battery may die too. It is given a long time, so that only
        the battery's own can end the charge.
        """
        is_relayed = getattr(self._driver, "has_outside_watchdog", False)
        for _ in range(TRIES):  # A figure that comes late can only make the battery seem slower.
            charging = await self._await_move(self._power_kw)
            # LONGEST_WATCHDOG_S is as short as the last command of a grant.
            await self._command(self._power_kw, MAX_RESPONSE_S if is_relayed else LONGEST_WATCHDOG_S)
            silent_s = LONGEST_WATCHDOG_S - SAMPLE_S + self._response_s
            self._say(f"           now silent for {silent_s:.0f} s, as if the controller had died")
            await self._sleep(silent_s)
            self._charged_kws += charging.battery_kw * silent_s
            self._ran_s = self._clock.uptime_s()
            after = await self._read(COMMAND_TIMEOUT_S)
            # Back on its own programme, a battery may store spare solar. That takes nothing from the feeder.
            is_spare = after.grid_kw < self._tolerance_kw and not self._is_near(
                after.battery_kw, charging.battery_kw
            )
            if after.battery_kw < self._tolerance_kw or is_spare:
                self._say("timeout    it had stopped by itself")
                return
        rule = "have" if is_relayed else "end each command when told to, or have"
        raise Failed(
            f"the battery still charged at {after.battery_kw:.1f} kW after {silent_s:.0f} s of silence, "
            f"so it would go on if {'Home Assistant' if is_relayed else 'the controller'} died: "
            f"it must {rule} a watchdog of {LONGEST_WATCHDOG_S} s or less"
        )

    async def _settle_at_zero(self) -> DeviceSample:
        """The readings once the battery is idle, and the meter has had time to show that."""
        started_s = self._clock.uptime_s()
        while abs((sample := await self._command(0.0)).battery_kw) > self._tolerance_kw:
            if self._clock.uptime_s() - started_s > MAX_RESPONSE_S:
                raise Failed(
                    f"told to be idle, the battery still ran at {sample.battery_kw:.1f} kW after "
                    f"{MAX_RESPONSE_S:g} s: switch on its remote control, and stop whatever else steers it"
                )
        until_s = self._ran_s + SAMPLE_S + METER_LAG_S
        while self._clock.uptime_s() < until_s and not self._meter_is_back(sample):
            sample = await self._command(0.0)
        self._idle = await self._steady(0.0)
        return self._idle

    def _meter_is_back(self, sample: DeviceSample) -> bool:
        return self._idle is not None and self._is_near(sample.demand_kw, self._idle.demand_kw)

    async def _await_move(self, setpoint_kw: float) -> DeviceSample:
        """The readings once the battery has reached the setpoint's size, in either direction."""
        started_s, size_kw = self._clock.uptime_s(), abs(setpoint_kw)
        while abs((sample := await self._command(setpoint_kw)).battery_kw) < size_kw - self._tolerance_kw:
            if self._clock.uptime_s() - started_s > MAX_RESPONSE_S:
                raise Failed(
                    f"told {setpoint_kw:.1f} kW, the battery read only {sample.battery_kw:z.2f} kW after "
                    f"{MAX_RESPONSE_S:g} s: check that its remote control is on, that it may charge from the "
                    "grid, and the units of the setpoint and of the battery's figure"
                )
        self._response_s = max(self._response_s, self._clock.uptime_s() - started_s)
        return await self._steady(setpoint_kw)

    async def _steady(self, setpoint_kw: float) -> DeviceSample:
        samples = [await self._command(setpoint_kw) for _ in range(STEADY_SAMPLES)]
        grid_kw, solar_kw, battery_kw, stored_kwh = (
            median(each) for each in list(zip(*samples, strict=True))[:4]
        )
        return DeviceSample(grid_kw, solar_kw, battery_kw, stored_kwh)

    async def _command(self, setpoint_kw: float, hold_s: float = COMMAND_TIMEOUT_S) -> DeviceSample:
        """Send a command, and read a moment later."""
        sent_s = self._clock.uptime_s()
        try:
            await self._driver.command(setpoint_kw, hold_s)
        except OSError as error:
            raise Undecided(f"the battery took no command: {error}") from None
        await self._sleep(SAMPLE_S)
        sample = await self._read(COMMAND_TIMEOUT_S / 2)
        self._charged_kws += sample.battery_kw * (self._clock.uptime_s() - sent_s)
        if abs(sample.battery_kw) > self._tolerance_kw:
            self._ran_s = self._clock.uptime_s()
        if setpoint_kw and abs(sample.battery_kw) > IMPLAUSIBLE * self._power_kw:
            raise Failed(
                f"told {setpoint_kw:.1f} kW, the battery read {sample.battery_kw:,.1f} kW: "
                "check the units of the setpoint and of the battery's figure"
            )
        if setpoint_kw > 0:
            self._keep_within_connection(sample.grid_kw)
        return sample

    def _keep_within_connection(self, draw_kw: float) -> None:
        if draw_kw > (1 + METER_NOISE) * self._site.import_kw:
            raise Undecided(
                "the farm's load rose, and charging takes it over its connection: try again later"
            )

    async def _read(self, patience_s: float) -> DeviceSample:
        """A sample with all its figures. With no battery, only the meter's are needed."""
        deadline_s = self._clock.uptime_s() + patience_s
        while True:
            try:
                sample = await self._driver.read()
                if not self._site.battery.kwh:
                    sample = sample._replace(battery_kw=0.0, stored_kwh=0.0)
                if all(map(math.isfinite, sample[:4])):
                    return sample
                trouble = sample.trouble
            except OSError as error:
                trouble = str(error)
            if self._clock.uptime_s() >= deadline_s:
                raise Undecided(trouble or "a figure is missing")
            if trouble != self._trouble:
                self._say(f"           waiting up to {deadline_s - self._clock.uptime_s():.0f} s: {trouble}")
            self._trouble = trouble
            await self._sleep(SAMPLE_S)

    @property
    def _tolerance_kw(self) -> float:
        return TOLERANCE * self._power_kw

    def _is_near(self, one_kw: float, other_kw: float) -> bool:
        return abs(one_kw - other_kw) <= self._tolerance_kw

    async def _sleep(self, seconds: float) -> None:
        await self._clock.sleep_until(self._clock.now_s() + seconds)
