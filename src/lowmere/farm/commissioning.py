"""`lowmere farm check`: runs the battery for a few minutes, to try each kind of write, and its signs."""

import math
from collections.abc import Callable
from typing import NamedTuple, cast

from lowmere.core.control.battery_response import LEAST_KW
from lowmere.core.control.checks import UNDATED_ANSWER_S, unlisted_timeout
from lowmere.core.grid.site import MAX_RESPONSE_S, MAX_TIMEOUT_S, USUAL_TIMEOUT_S, Site
from lowmere.devices.batteries import DeviceSample, Driver, ReservingDriver
from lowmere.farm.commissioning_bench import (
    FIRST_READING_S,
    LEAST_POWER,
    METER_LAG_S,
    MOST_CHARGE,
    SAMPLE_S,
    STEADY_SAMPLES,
    TEST_POWER,
    TOLERANCE,
    Bench,
    FellShort,
)
from lowmere.farm.commissioning_readings import (
    Displays,
    Failed,
    Undecided,
    refuse_wrong_readings,
    rule_out_hidden_faults,
    rule_out_small_units,
)
from lowmere.farm.commissioning_reserve import set_reserve, try_reserve
from lowmere.farm.commissioning_solar import try_solar_limit
from lowmere.farm.gauge import GAUGE_STEP
from lowmere.runtime.clock import Clock

TRIES = 3  # of a step whose effect on the meter the farm's own load may have hidden
ROOM = 0.05  # of the battery's kWh, that it needs to be able to charge
CHARGING_S = METER_LAG_S + 2 * STEADY_SAMPLES * SAMPLE_S  # at most, in one step, besides the response time


class Findings(NamedTuple):
    """What a passed check saw."""

    idle: DeviceSample  # the readings with the battery idle
    is_solar_silent: bool  # throughout
    has_own_programme: bool  # The battery ran by itself after a command had run out.
    timeout_s: float = 0.0  # within which it stopped by itself
    needs_grid_switch: bool = False  # It refused a charge with that switch off.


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
    ask: Callable[[str], bool] | None = None,
    has_room: bool = True,
    has_export_cap: bool = False,
) -> Findings:
    """Run the check, and close the driver. Raises Failed or Undecided, unless it passes.

    `say` is given a line for the installer at each step. By default the battery is tried at a power that
    keeps the farm within its share, since no round has checked this charging. `display_percent` is the charge
    on the battery's own display; without it, the caller must have someone watch that display.
    `least_load_kw` is the lowest draw that the farm is known to have, with its battery idle. `ask` puts a
    question to the installer, if there is one. `has_room` says that rounds keep room for the whole battery.
    """
    shown = Displays(display_percent, display_grid_kw, display_solar_kw)
    check = _Check(bench := Bench(driver, site, clock, say), shown, ask)
    try:
        idle = await (check.readings() if read_only else check.run(power_kw, least_load_kw, has_room))
        if not read_only:
            await try_solar_limit(bench, has_export_cap)
        return Findings(
            idle, bench.is_solar_silent, check.has_own_programme, check.timeout_s, check.needs_grid_switch
        )
    finally:
        try:
            await driver.close()
        except OSError as error:
            say(f"           the battery could not be told to stop, so look at it: {error}")


class _Check:
    """The steps of one check."""

    def __init__(self, bench: Bench, shown: Displays, ask: Callable[[str], bool] | None) -> None:
        self._bench, self._shown, self._ask = bench, shown, ask
        self._discharge_kw = 0.0  # at which that was tried; 0 for a battery that is all backup
        self.has_own_programme = self.needs_grid_switch = False
        self.timeout_s = float(
            getattr(bench.driver, "fixed_timeout_s", 0.0)
        )  # as the driver says, until it is tried

    async def readings(self) -> DeviceSample:
        """Read all the figures, and command nothing."""
        bench = self._bench
        sample, site = await bench.read(FIRST_READING_S), bench.site
        part = sample.stored_kwh / (site.battery.kwh or 1)
        bench.say(
            f"readings   grid {sample.grid_kw:z.1f} kW (import is positive), solar {sample.solar_kw:z.1f} kW"
        )
        bench.say(f"           battery {sample.battery_kw:z.1f} kW (charging is positive), {part:.0%} full")
        if sample.trouble:
            bench.say(f"           {sample.trouble}")
        refuse_wrong_readings(sample, site, self._shown)
        return sample

    async def run(self, power_kw: float | None, least_load_kw: float, has_room: bool) -> DeviceSample:
        """All the steps. Returns the readings with the battery idle."""
        bench = self._bench
        idle = await self.readings()
        if has_battery := bool(bench.site.battery.kwh and bench.site.battery.kw):
            if problem := unlisted_timeout(self.timeout_s, bench.site):
                raise Undecided(
                    f"{problem}, and let the controller run in shadow mode until it has heard that"
                )
            bench.power_kw = power_kw or TEST_POWER * bench.site.battery.kw
            idle = await bench.settle_at_zero()
        if idle.demand_kw < -max(TOLERANCE * bench.power_kw, 1.0):
            raise Failed(
                f"the farm seems to make {-idle.demand_kw:.1f} kW more than its solar does: reverse the "
                "grid's sign, or if the farm really is exporting, add its solar to the driver"
            )
        bench.say(f"load       the farm itself uses {idle.demand_kw:z.1f} kW")
        rule_out_small_units(idle, bench.site, self._shown, has_battery)
        if not has_battery:
            return idle
        bench.power_kw = charge_kw = self._charging_power(idle, power_kw)
        if bench.site.usable_kwh:
            await self._discharge()
            await self._export(least_load_kw)
            if bench.never_exports:  # Then a setpoint that is far too large gives the load too.
                await self._discharge_part_of_load()
            await bench.settle_at_zero()
            most_kw = power_kw or MOST_CHARGE * self._discharge_kw + max(-idle.grid_kw, 0.0)
            bench.power_kw = min(charge_kw, most_kw)
        elif not has_room:
            raise Undecided(
                "a battery that is all backup can't make room for its own charge: run the controller with "
                "`shadow = true` for three hours, so that rounds keep room for it, and then try again"
            )
        await self._step(bench.power_kw, "charge")
        await self._timeout()
        await self._charge_with_switch_off()
        await bench.stop(0.0)  # which must switch off any charging from the grid
        if bench.site.backup_kwh and self._discharge_kw:  # Last, since it may leave nothing to discharge.
            await bench.settle_at_zero()
            bench.power_kw = self._discharge_kw
            await try_reserve(bench, self._ask)
        bench.say(f"response   it answers a command within {math.ceil(bench.response_s)} s")
        rule_out_hidden_faults(idle, bench.site, self._shown, TOLERANCE * TEST_POWER * bench.site.battery.kw)
        return idle

    def _charging_power(self, idle: DeviceSample, asked_kw: float | None) -> float:
        bench = self._bench
        site = bench.site
        room = max(min(ROOM, site.usable_kwh / site.battery.kwh / 4), GAUGE_STEP)
        # One that is nearly all backup may start full. It charges only what it has first discharged.
        if (
            idle.stored_kwh > (1 - room) * site.battery.kwh
            and not 0 < site.usable_kwh <= ROOM * site.battery.kwh
        ):
            raise Undecided(f"the battery is too full to charge: try again below {1 - room:.0%}")
        bound, bound_kw = ("share", site.share_kw) if not asked_kw else ("connection", math.inf)
        room_kw = min(bound_kw, site.import_kw) - idle.grid_kw
        if room_kw < (asked_kw or LEAST_POWER * site.battery.kw):
            raise Undecided(
                f"the farm draws {idle.grid_kw:.1f} kW, which leaves too little of its {bound} to charge in: "
                "try again when the load is lower" + ", or give --kw" * (not asked_kw)
            )
        return min(bench.power_kw, room_kw, site.battery.kw)

    async def _discharge(self) -> None:
        bench = self._bench
        idle = await bench.settle_at_zero()
        bench.power_kw = max(min(bench.power_kw, idle.grid_kw), LEAST_POWER * bench.site.battery.kw)
        bench.keep_backup(idle)
        if bench.site.backup_kwh:  # One that was left above the charge would refuse the discharge.
            await set_reserve(bench, bench.site.backup_kwh)
        self._discharge_kw = bench.power_kw
        try:
            await self._step(-bench.power_kw, "discharge")
        except FellShort:
            if (await bench.steady(-bench.power_kw)).grid_kw > bench.tolerance_kw:
                raise
            self._discharge_kw = await self._discharge_part_of_load()
        else:
            await bench.stop(-bench.power_kw)
            bench.say("stop       it stopped when told to")

    async def _discharge_part_of_load(self) -> float:
        """The discharge step for an inverter that may not export. Returns the most that it can be told."""
        bench = self._bench
        await bench.settle_at_zero()
        for _ in range(
            round((bench.response_s + METER_LAG_S) / SAMPLE_S)
        ):  # A light load hides in the tolerance.
            await bench.command(0.0)
        was_kw, load_kw = bench.power_kw, (await bench.steady(0.0)).grid_kw
        if load_kw < LEAST_KW:
            raise Undecided(
                f"the battery exports nothing, and the farm draws only {load_kw:z.1f} kW for it to supply: "
                "switch on a load, or wait until dark, and see that its remote control is on"
            )
        bench.power_kw = min(self._discharge_kw, load_kw / 2)
        await self._step(-bench.power_kw, "discharge")
        bench.power_kw = was_kw
        return min(self._discharge_kw, load_kw)

    async def _export(self, least_load_kw: float) -> None:
        """Export a little, briefly. Behind a meter with no sign, export would ask for more discharge."""
        bench = self._bench
        rated_kw = bench.site.battery.kw
        plain_kw = LEAST_POWER * rated_kw / 2
        for _ in range(TRIES):
            sample = idle = await bench.settle_at_zero()
            if min(idle.grid_kw, least_load_kw) > rated_kw - 2 * plain_kw:
                bench.say("export     impossible: the farm always uses all that the battery can give")
                return
            if idle.grid_kw > rated_kw - 2 * plain_kw:
                raise Undecided(
                    f"the farm draws {idle.grid_kw:.1f} kW, so the battery can't show that the meter counts "
                    f"export: try again with a load under {rated_kw - 2 * plain_kw:.0f} kW"
                )
            if idle.grid_kw > -plain_kw:
                bench.power_kw = min(idle.grid_kw + 3 * plain_kw, rated_kw)
                bench.keep_backup(idle)
            deadline_s = bench.clock.uptime_s() + bench.response_s / TEST_POWER + METER_LAG_S  # It may ramp.
            while sample.grid_kw > -plain_kw and bench.clock.uptime_s() < deadline_s:
                sample = await bench.command(-bench.power_kw)
            if sample.grid_kw <= -plain_kw:
                bench.say(f"export     the meter reads {sample.grid_kw:.1f} kW")
                return
            if max(abs(sample.grid_kw), abs(idle.grid_kw + sample.battery_kw)) < plain_kw:
                bench.say("export     impossible: the inverter holds the meter at 0 kW")
                bench.never_exports = True
                return
        found = f"with a load of {idle.grid_kw:.1f} kW, the battery gave {-sample.battery_kw:.1f} kW"
        if idle.grid_kw + sample.battery_kw > -plain_kw:
            raise Undecided(f"{found}, too little to show that the meter counts export: lower the load")
        raise Failed(f"{found}, and the meter read {sample.grid_kw:z.1f} kW: it must show export as negative")

    async def _step(self, setpoint_kw: float, name: str) -> None:
        """Go from idle to a setpoint. The battery's figure and the meter's must both follow."""
        bench = self._bench
        for _ in range(TRIES):
            if setpoint_kw > 0:
                await self._make_room(steps=2)  # The timeout's follows at once.
                bench.say(f"           charging at {setpoint_kw:.1f} kW: watch the battery's own display")
            idle = await bench.settle_at_zero()
            bench.keep_within_connection(idle.grid_kw + abs(setpoint_kw))  # Its sign may be wrong.
            sent_s, moved = bench.clock.uptime_s(), await bench.await_move(setpoint_kw)
            deadline_s = bench.clock.uptime_s() + METER_LAG_S
            while True:
                rise_kw = moved.grid_kw + moved.solar_kw - idle.grid_kw - idle.solar_kw
                if bench.is_near(abs(rise_kw), abs(moved.battery_kw)) or bench.clock.uptime_s() > deadline_s:
                    break
                moved = await bench.steady(setpoint_kw)
            if not (fault := self._fault(setpoint_kw, moved.battery_kw, rise_kw)):
                bench.say(
                    f"{name:<11}told {setpoint_kw:.1f} kW: the battery reads {moved.battery_kw:.1f} kW, "
                    f"and the meter moved by {rise_kw:+.1f} kW"
                )
                self._time_meter(bench.clock.uptime_s() - sent_s - STEADY_SAMPLES * SAMPLE_S)
                return
        raise Failed(
            f"told {setpoint_kw:.1f} kW, the battery read {moved.battery_kw:.1f} kW, and the meter moved by "
            f"{rise_kw:+z.1f} kW: {fault}"
        )

    def _time_meter(self, delay_s: float) -> None:
        """A delay before the broker looks like a slow battery, but it also hides load from the controller."""
        self._bench.say(f"           the meter showed that within {math.ceil(delay_s)} s")
        if delay_s > UNDATED_ANSWER_S and getattr(self._bench.driver, "has_undated_meter", False):
            raise Failed(
                f"the meter took {delay_s:.0f} s to show a step, and may take {UNDATED_ANSWER_S} s, so its "
                "readings may be old: make its gateway prompt, or if the battery is what is slow, give "
                "`driver.grid.time_path`"
            )

    def _fault(self, setpoint_kw: float, battery_kw: float, rise_kw: float) -> str:
        """What is wrong with the signs and scales; empty if nothing is."""
        bench = self._bench
        if not bench.is_near(abs(rise_kw), abs(battery_kw)):
            return (
                "the two should be equal. Check their units, that the battery is behind this meter, "
                "and that no large load was switching"
            )
        if not bench.is_near(abs(battery_kw), abs(setpoint_kw)):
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
        the battery's own can end the charge. The shortest timeout that it may have is tried first.
        """
        bench = self._bench
        is_relayed = getattr(bench.driver, "has_outside_watchdog", False)
        least_s, listed_s = max(self.timeout_s, USUAL_TIMEOUT_S), USUAL_TIMEOUT_S + bench.site.overrun_s
        # A figure that comes late can only make the battery seem slower.
        for timeout_s in [least_s] * (least_s < listed_s) + [listed_s] * TRIES:
            await self._make_room(steps=1, more_s=timeout_s - USUAL_TIMEOUT_S)
            charging = await bench.await_move(bench.power_kw)
            # USUAL_TIMEOUT_S is as short as the last command of a grant.
            await bench.command(
                bench.power_kw, MAX_RESPONSE_S + listed_s - USUAL_TIMEOUT_S if is_relayed else USUAL_TIMEOUT_S
            )
            silent_s = timeout_s - SAMPLE_S + bench.response_s
            bench.say(f"           now silent for {silent_s:.0f} s, as if the controller had died")
            after = await bench.fall_silent(silent_s, charging)
            # Back on its own programme, a battery may store spare solar. That takes nothing from the feeder.
            is_spare = after.grid_kw < bench.tolerance_kw and not bench.is_near(
                after.battery_kw, charging.battery_kw
            )
            if after.battery_kw < bench.tolerance_kw or is_spare:
                bench.say("timeout    it had stopped by itself")
                self.timeout_s = timeout_s
                self.has_own_programme = abs(after.battery_kw) > bench.tolerance_kw
                if self.has_own_programme or getattr(bench.driver, "has_own_programme", False):
                    bench.say(
                        "           it then runs its own programme, which must not charge from the grid"
                    )
                return
        rule = "have" if is_relayed else "end each command when told to, or have"
        raise Failed(
            f"the battery still charged at {after.battery_kw:.1f} kW after {silent_s:.0f} s of silence, "
            f"so it would go on if {'Home Assistant' if is_relayed else 'the controller'} died: "
            f"it must {rule} a watchdog of {listed_s:g} s or less"
            + f", or the co-op must list its `timeout_s`, of up to {MAX_TIMEOUT_S} s"
            * (listed_s < MAX_TIMEOUT_S)
        )

    async def _charge_with_switch_off(self) -> None:
        """Try a driver's word that its commands override the switch for charging from the grid."""
        bench, driver = self._bench, cast(ReservingDriver, self._bench.driver)
        if not getattr(driver, "overrides_grid_switch", False):
            return
        await self._make_room(steps=1)
        await bench.settle_at_zero()
        driver.allow_grid_charging(False)
        try:
            charging = await bench.await_move(bench.power_kw)
        except FellShort:
            self.needs_grid_switch = True
            bench.say("switch     it needs its switch for charging from the grid, so may store only solar")
        else:
            is_proved = charging.battery_kw > charging.solar_kw + bench.tolerance_kw
            source = "the grid" if is_proved else "the sun or the grid"
            bench.say(f"switch     it charges from {source} with its own programme barred from the grid")
        finally:
            driver.allow_grid_charging(True)

    async def _make_room(self, steps: int, more_s: float = 0.0) -> None:
        if self._discharge_kw:
            await self._bench.make_room(
                steps * (CHARGING_S + self._bench.response_s) + more_s, self._discharge_kw
            )
