"""The battery under `lowmere farm check`: commands and readings, and the limits that no step may pass.

No round has allowed the check's charging. So it charges only what it has already discharged in the same
quarter-hour, or spare solar, and never adds to that quarter-hour's mean draw.
"""

import math
from collections.abc import Awaitable, Callable
from contextlib import suppress
from statistics import median

from lowmere.core.control.decide import COMMAND_TIMEOUT_S
from lowmere.core.control.step import METER_NOISE
from lowmere.core.grid.site import MAX_RESPONSE_S, Site
from lowmere.devices.batteries import DeviceSample, Driver
from lowmere.devices.batteries.guard import stop_battery
from lowmere.farm.commissioning_readings import IMPLAUSIBLE, Failed, Undecided
from lowmere.farm.gauge import GAUGE_STEP, drained_kwh
from lowmere.runtime.clock import INTERVAL_S, Clock

SAMPLE_S = 1.0
STEADY_SAMPLES = 3
WRITE_TRIES = 3
FIRST_READING_S = 60.0  # Some devices report only now and then.
METER_LAG_S = 10.0  # by which the controller allows the meter's figure to trail the battery's
# Parts of the battery's kW: the power that it is tried at, and the least that can be told from noise.
TEST_POWER, LEAST_POWER = 0.25, 0.05
TOLERANCE = 0.25  # of the power that it is tried at
MOST_CHARGE = 2.0  # times the discharge that makes room for it, so that both fit in a quarter-hour


class FellShort(Failed):
    """The battery did not reach a setpoint."""


class Bench:
    """One battery, and what has been measured of it so far."""

    def __init__(self, driver: Driver, site: Site, clock: Clock, say: Callable[[str], None]) -> None:
        self.driver, self.site, self.clock, self.say = driver, site, clock, say
        self.power_kw = self.response_s = 0.0  # of the present step, and the longest of any
        self.is_solar_silent = True  # in every sample so far
        self.never_exports = False  # since the inverter holds the meter at 0 kW
        self._ran_s = -math.inf  # when the battery last ran, which a late meter may still show
        self._interval, self._given_kws = -1.0, 0.0  # the net discharge in it, in kW times seconds
        self._idle: DeviceSample | None = None  # the last readings with the battery idle
        self._trouble = ""  # the last that was said

    async def make_room(self, for_s: float, discharge_kw: float) -> None:
        """Discharge as much as charging at `power_kw` for so long will take, in the same quarter-hour."""
        charge_kw, sample = self.power_kw, await self.read(COMMAND_TIMEOUT_S)
        drawn_kw = max(charge_kw - self._spare_kw, 0.0)
        self._count(sample, 0.0)
        if not drawn_kw or (self._given_kws >= drawn_kw * for_s and self._left_s >= for_s + self.response_s):
            return
        sample = await self.settle_at_zero()
        self.power_kw = max(discharge_kw, drawn_kw / MOST_CHARGE)
        giving_s = max(drawn_kw * for_s - self._given_kws, 0.0) / self.power_kw / (1 - TOLERANCE)
        if self._left_s < giving_s + for_s + 3 * (self.response_s + METER_LAG_S):
            self.say(f"           waiting {self._left_s:.0f} s for the next quarter-hour")
            ending = self._interval
            while self._interval == ending:
                sample = await self.command(0.0)
        self.say(f"           discharging at {self.power_kw:.1f} kW, to make room on the feeder for a charge")
        while self._given_kws < drawn_kw * for_s:
            self.keep_backup(sample)
            if self._left_s < for_s:
                raise Undecided("the battery discharged too little to make room for a charge: try again")
            sample = await self.command(-self.power_kw)
        await self.settle_at_zero()
        self.power_kw = charge_kw

    async def give_back(self) -> None:
        """Discharge what an inverter has charged by itself in this quarter-hour, to refill its reserve."""
        while self._given_kws < 0 and (await self.command(-self.power_kw)).stored_kwh > self.site.backup_kwh:
            pass

    async def fall_silent(self, seconds: float, charging: DeviceSample) -> DeviceSample:
        """The readings after so long with no request at all."""
        await self.sleep(seconds)
        self._count(charging, seconds)
        self._ran_s = self.clock.uptime_s()
        return await self.read(COMMAND_TIMEOUT_S)

    async def settle_at_zero(self) -> DeviceSample:
        """The readings once the battery is idle, and the meter has had time to show that."""
        started_s = self.clock.uptime_s()
        while abs((sample := await self.command(0.0)).battery_kw) > self.tolerance_kw:
            if self.clock.uptime_s() - started_s > MAX_RESPONSE_S:
                raise Failed(
                    f"told to be idle, the battery still ran at {sample.battery_kw:.1f} kW after "
                    f"{MAX_RESPONSE_S:g} s: switch on its remote control, and stop whatever else steers it"
                )
        until_s = self._ran_s + SAMPLE_S + METER_LAG_S
        while self.clock.uptime_s() < until_s and not self._meter_is_back(sample):
            sample = await self.command(0.0)
        self._idle = await self.steady(0.0)
        return self._idle

    def _meter_is_back(self, sample: DeviceSample) -> bool:
        return self._idle is not None and self.is_near(sample.demand_kw, self._idle.demand_kw)

    async def await_move(self, setpoint_kw: float) -> DeviceSample:
        """The readings once the battery has reached the setpoint's size, in either direction."""
        leave = "charge from the grid" if setpoint_kw > 0 else "export (or try again under more load)"
        started_s, size_kw = self.clock.uptime_s(), abs(setpoint_kw)
        while abs((sample := await self.command(setpoint_kw)).battery_kw) < size_kw - self.tolerance_kw:
            if self.clock.uptime_s() - started_s > MAX_RESPONSE_S:
                raise FellShort(
                    f"told {setpoint_kw:.1f} kW, the battery read only {sample.battery_kw:z.2f} kW after "
                    f"{MAX_RESPONSE_S:g} s: check that its remote control is on, that it may {leave}, "
                    "and the units of the setpoint and of the battery's figure"
                )
        self.response_s = max(self.response_s, self.clock.uptime_s() - started_s)
        return await self.steady(setpoint_kw)

    async def steady(self, setpoint_kw: float) -> DeviceSample:
        """The medians of a few readings at a setpoint."""
        samples = [await self.command(setpoint_kw) for _ in range(STEADY_SAMPLES)]
        grid_kw, solar_kw, battery_kw, stored_kwh = (
            median(each) for each in list(zip(*samples, strict=True))[:4]
        )
        return DeviceSample(grid_kw, solar_kw, battery_kw, stored_kwh)

    async def command(
        self, setpoint_kw: float, hold_s: float = COMMAND_TIMEOUT_S, may_refill: bool = False
    ) -> DeviceSample:
        """Send a command, and read a moment later. One that `may_refill` its reserve chooses the power."""
        sent_s = self.clock.uptime_s()
        await self.write("the battery took no command", lambda: self.driver.command(setpoint_kw, hold_s))
        await self.sleep(SAMPLE_S)
        sample = await self.read(COMMAND_TIMEOUT_S / 2)
        self._count(sample, self.clock.uptime_s() - sent_s)
        if abs(sample.battery_kw) > self.tolerance_kw:
            self._ran_s = self.clock.uptime_s()
        if setpoint_kw and not may_refill and abs(sample.battery_kw) > IMPLAUSIBLE * self.power_kw:
            raise Failed(
                f"told {setpoint_kw:.1f} kW, the battery read {sample.battery_kw:,.1f} kW: "
                "check the units of the setpoint and of the battery's figure"
            )
        if setpoint_kw:  # With a wrong sign, a discharge charges.
            self.keep_within_connection(sample.grid_kw)
        if setpoint_kw > 0 and self.site.usable_kwh and self._given_kws < -self.tolerance_kw * SAMPLE_S:
            raise Undecided("the battery has charged all that it first discharged: try again")
        return sample

    async def write(self, complaint: str, send: Callable[[], Awaitable[None]]) -> None:
        """Send something to a device. As in the control loop, one that fails is sent again."""
        for _ in range(WRITE_TRIES - 1):
            with suppress(OSError):
                await send()
                return
            await self.sleep(SAMPLE_S)
        try:
            await send()
        except OSError as error:
            raise Undecided(f"{complaint}: {error}") from None

    async def stop(self, setpoint_kw: float) -> None:
        """Send the stop that follows a fault, and see the battery leave the setpoint that it runs at."""
        await self.write("the battery took no stop", lambda: stop_battery(self.driver))
        until_s = self.clock.uptime_s() + self.response_s + METER_LAG_S
        while setpoint_kw and self.is_near(
            (sample := await self.read(COMMAND_TIMEOUT_S)).battery_kw, setpoint_kw
        ):
            if self.clock.uptime_s() > until_s:
                raise Failed(
                    f"told to stop, the battery still ran at {sample.battery_kw:.1f} kW: check the profile's "
                    "`stop`, or that the battery takes a setpoint of 0"
                )
            await self.sleep(SAMPLE_S)
            self._ran_s = self.clock.uptime_s()

    def keep_within_connection(self, draw_kw: float) -> None:
        """Raise Undecided if this draw is over it."""
        if draw_kw > (1 + METER_NOISE) * self.site.import_kw:
            raise Undecided(
                "the farm's load rose, and charging takes it over its connection: try again later"
            )

    def keep_backup(self, sample: DeviceSample) -> None:
        """Raise Undecided unless a step of discharge leaves the backup whole."""
        site, step_s = self.site, 2 * (self.response_s + METER_LAG_S)
        rounding_kwh = min(GAUGE_STEP * site.battery.kwh, site.usable_kwh / 4)
        if (needed_kwh := rounding_kwh + drained_kwh(site, self.power_kw, step_s)) > site.usable_kwh:
            raise Undecided(
                "even when full, the battery has too little above its backup to try a discharge: lower "
                f"`backup_kwh`, or make it the whole {site.battery.kwh:g}"
            )
        if sample.stored_kwh < site.backup_kwh + needed_kwh:
            raise Undecided("the battery has too little above its backup to try a discharge: charge it first")

    async def read(self, patience_s: float) -> DeviceSample:
        """A sample with all its figures. With no battery, only the meter's are needed."""
        deadline_s = self.clock.uptime_s() + patience_s
        while True:
            try:
                sample = await self.driver.read()
                self.is_solar_silent &= math.isnan(sample.solar_kw)
                if math.isnan(sample.solar_kw):  # Its inverter may be asleep.
                    sample = sample._replace(solar_kw=0.0)
                if not self.site.battery.kwh:
                    sample = sample._replace(battery_kw=0.0, stored_kwh=0.0)
                if all(map(math.isfinite, sample[:4])):
                    return sample
                trouble = sample.trouble
            except OSError as error:
                trouble = str(error)
            if self.clock.uptime_s() >= deadline_s:
                raise Undecided(trouble or "a figure is missing")
            if trouble != self._trouble:
                self.say(f"           waiting up to {deadline_s - self.clock.uptime_s():.0f} s: {trouble}")
            self._trouble = trouble
            await self.sleep(SAMPLE_S)

    @property
    def tolerance_kw(self) -> float:
        """By how much two powers that should be equal may differ."""
        return TOLERANCE * self.power_kw

    def is_near(self, one_kw: float, other_kw: float) -> bool:
        """Whether they are within the tolerance."""
        return abs(one_kw - other_kw) <= self.tolerance_kw

    async def sleep(self, seconds: float) -> None:
        """Wait, and send nothing."""
        await self.clock.sleep_until(self.clock.now_s() + seconds)

    def _count(self, sample: DeviceSample, seconds: float) -> None:
        if (interval := self.clock.now_s() // INTERVAL_S) != self._interval:
            self._interval, self._given_kws = interval, 0.0
            seconds = min(seconds, INTERVAL_S - self._left_s)
        self._given_kws -= seconds * min(sample.battery_kw, max(sample.battery_kw - self._spare_kw, 0.0))

    @property
    def _spare_kw(self) -> float:
        """What the farm exports with its battery idle."""
        return max(-self._idle.grid_kw, 0.0) if self._idle else 0.0

    @property
    def _left_s(self) -> float:
        return INTERVAL_S - self.clock.now_s() % INTERVAL_S
