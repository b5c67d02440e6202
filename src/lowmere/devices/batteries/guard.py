"""The layer above every driver, whoever wrote it.

A command renews the device's timer before it changes the setpoint. If the rest then fails, the old setpoint
has a new lease. So after any doubt about a command, the battery is only told to stop, in a way that renews no
timer, until the device has confirmed that in good time. And since a device may carry out a request whose
sender has given up, only one is ever in flight.
"""

import asyncio
import math
from collections.abc import Awaitable
from contextlib import suppress
from typing import Any, TypeVar

from lowmere.core.grid.samples import DeviceSample
from lowmere.core.grid.site import USUAL_TIMEOUT_S
from lowmere.runtime.clock import Clock

PATIENCE_S = 10.0  # for which a caller waits
ABANDON_S = 30.0  # after which a command that is still in flight is taken for lost
SHORTEST_HOLD_S = 1
IDLE_KW = 0.5
# What a driver may say of its devices, and what holds if it says nothing. `ReservingDriver` explains most.
TRAITS: dict[str, bool | float] = {
    "can_curtail": False,
    "lacks_solar_timer": False,
    "limits_discharge": False,
    "has_own_programme": False,
    "has_grid_switch": False,
    "overrides_grid_switch": False,
    "fixed_timeout_s": 0.0,
    "has_outside_watchdog": False,  # Something between the driver and the battery ends its commands.
    "has_undated_meter": False,  # Its readings may have been delayed unseen.
    "reads_solar": True,  # or is told that there is none
}

T = TypeVar("T")


async def stop_battery(driver: Any) -> None:
    """Zero a driver's setpoint, and renew no timer; or, if it has no method for that, the shortest."""
    await (driver.stop_battery() if hasattr(driver, "stop_battery") else driver.command(0.0, SHORTEST_HOLD_S))


class GuardedDriver:
    """A `ReservingDriver` around any `Driver`. It never hangs, and in shadow mode it passes on no command."""

    def __init__(self, driver: Any, shadow: bool, clock: Clock, overrun_s: float = 0.0) -> None:
        self._driver, self._shadow, self._clock = driver, shadow, clock
        self._longest_timeout_s = max(self.fixed_timeout_s, USUAL_TIMEOUT_S + overrun_s if overrun_s else 0.0)
        self._confirmed: tuple[float, float] | None = 0.0, 0.0  # the setpoint and its hold; None in doubt
        self._flight: asyncio.Future[None] | None = None  # the last command or stop
        self._sent_s = -math.inf  # the uptime at which that began
        # Where any request renews the timer, only silence stops a battery that takes no zero.
        self._any_request_renews = bool(getattr(driver, "any_request_renews", False))
        self._silence_s = 0.0  # that would end every power that the device may still hold
        self._ran_in_doubt = False  # whether the last reading, taken in doubt, failed to show it idle
        self._silent_until_s = -math.inf
        self._solar_fallback_kw: float | None = None  # of the last limit on solar

    def __getattr__(self, name: str) -> Any:
        """The driver's traits, such as `can_curtail`. Some change once it has reached its device."""
        if name not in TRAITS:
            raise AttributeError(name)
        return type(TRAITS[name])(getattr(self._driver, name, TRAITS[name]))

    def allow_grid_charging(self, is_allowed: bool) -> None:
        """Say whether later commands may switch on charging from the grid."""
        if self.has_grid_switch:
            self._driver.allow_grid_charging(is_allowed)

    async def read(self) -> DeviceSample:
        """The devices' present readings, with NaN for any that is missing."""
        self._keep_silent()
        self._ran_in_doubt = not self._confirmed
        asked_s, given = self._clock.uptime_s(), await _in_time(self._driver.read())
        self._refuse_if_late(asked_s)  # No timeout fires for an answer that waited while we were paused.
        grid_kw, solar_kw, battery_kw, kwh = (math.nan if each is None else float(each) for each in given[:4])
        self._ran_in_doubt &= not abs(battery_kw) < IDLE_KW
        return DeviceSample(grid_kw, solar_kw, battery_kw, kwh, str(given.trouble or ""))

    async def command(self, battery_kw: float, hold_s: float) -> None:
        """Run the battery at `battery_kw`, charging if positive, for at most `hold_s`."""
        if not (math.isfinite(battery_kw) and 0 < hold_s < math.inf):
            raise ValueError(f"can't run a battery at {battery_kw} kW for {hold_s} s")
        await self._send((battery_kw, hold_s))

    async def stop_battery(self) -> None:
        """Zero the setpoint, and renew no timer."""
        await self._send(None)

    async def set_reserve(self, backup_kwh: float) -> float:
        """Tell the device never to discharge below `backup_kwh`. Returns the kWh that it says it keeps."""
        return await self._reserve_kwh("set_reserve", backup_kwh)

    async def read_reserve(self) -> float:
        """The kWh that the device says it keeps; 0 if the driver can't tell without setting it."""
        return await self._reserve_kwh("read_reserve")

    async def _reserve_kwh(self, method: str, *arguments: float) -> float:
        if self._shadow or not (ask := getattr(self._driver, method, None)):
            return 0.0
        self._keep_silent()
        reserve_kwh = float(await _in_time(ask(*arguments)))
        if not math.isfinite(reserve_kwh):
            raise OSError("the inverter has not reported its reserve")
        return reserve_kwh

    async def limit_solar(self, limit_kw: float, fallback_kw: float, hold_s: float) -> None:
        """Let the panels give at most `limit_kw` for `hold_s`, and `fallback_kw` after that."""
        if not (limit_kw >= 0 and fallback_kw >= 0 and 0 < hold_s < math.inf):
            raise ValueError(f"can't limit solar to {limit_kw} kW for {hold_s} s, and then {fallback_kw} kW")
        if not self.can_curtail:
            raise OSError("the [driver] table sets up no way to curtail it")
        if not self._shadow:
            self._keep_silent()
            self._solar_fallback_kw = fallback_kw
            await _in_time(self._driver.limit_solar(limit_kw, fallback_kw, hold_s))

    async def close(self) -> None:
        """Stop the battery, if it was commanded, leave the solar at its fallback, and hang up."""
        flight, self._flight = self._flight, None
        if flight:  # The zero must not overtake a command.
            with suppress(Exception):
                await _in_time(flight)
        if (fallback_kw := self._solar_fallback_kw) is not None:
            if flight:  # First, since a hybrid's limit allows for its discharge.
                with suppress(Exception):
                    await _in_time(stop_battery(self._driver))
            with suppress(Exception):  # It may be asleep. Its last limit was safe to leave.
                await self.limit_solar(fallback_kw, fallback_kw, USUAL_TIMEOUT_S)
            self._solar_fallback_kw = None
        await _in_time(self._driver.close())

    async def _send(self, command: tuple[float, float] | None) -> None:
        if self._shadow:
            return
        self._keep_silent()
        if self._flight and not self._flight.done():
            if (waited_s := self._clock.uptime_s() - self._sent_s) < ABANDON_S:
                raise TimeoutError(f"the device has yet to answer a command of {waited_s:.0f} s ago")
            self._flight.cancel()
        self._sent_s = self._clock.uptime_s()
        self._flight = asyncio.ensure_future(self._command(*command) if command else self._stop())
        self._flight.add_done_callback(lambda flight: flight.cancelled() or flight.exception())
        await _answer(self._flight)

    async def _command(self, battery_kw: float, hold_s: float) -> None:
        if not self._confirmed:
            await self._stop()
        was_kw, was_hold_s = self._confirmed or (0.0, 0.0)
        self._confirmed = None
        try:
            if was_kw * (was_kw - battery_kw) > 0 and hold_s > was_hold_s:
                # The old setpoint's lease is ending, so it must not get the new one's.
                await self._run(battery_kw, was_hold_s)
            await self._run(battery_kw, hold_s)
        except Exception:
            with suppress(Exception):
                await self._stop()
            raise
        self._confirmed = battery_kw, hold_s

    async def _run(self, battery_kw: float, hold_s: float) -> None:
        if (left_s := hold_s - math.floor(self._clock.uptime_s() - self._sent_s)) <= 0:
            raise TimeoutError("the command ran out while the device was busy")
        if battery_kw:
            runs_s = max(min(hold_s, ABANDON_S - SHORTEST_HOLD_S), self._longest_timeout_s)
            self._silence_s = max(self._silence_s, runs_s + SHORTEST_HOLD_S)
        await self._driver.command(battery_kw, left_s)
        self._refuse_if_late(self._sent_s)

    async def _stop(self) -> None:
        self._confirmed = None
        try:
            await stop_battery(self._driver)
        except OSError:
            if self._any_request_renews and self._ran_in_doubt:
                self._silent_until_s, self._silence_s = self._clock.uptime_s() + self._silence_s, 0.0
            raise
        self._refuse_if_late(self._sent_s)
        self._confirmed, self._silence_s, self._ran_in_doubt = (0.0, 0.0), 0.0, False

    def _keep_silent(self) -> None:
        if self._clock.uptime_s() < self._silent_until_s:
            raise OSError("the battery takes no zero, so it is sent nothing until its timer has run out")

    def _refuse_if_late(self, asked_s: float) -> None:
        if (took_s := self._clock.uptime_s() - asked_s) > PATIENCE_S:
            raise TimeoutError(f"the device took {took_s:.0f} s to answer")


async def _in_time(work: Awaitable[T]) -> T:
    task = asyncio.ensure_future(work)
    try:
        return await _answer(task)
    finally:
        task.cancel()


async def _answer(task: asyncio.Future[T]) -> T:
    # Not asyncio.timeout: a library that turns a cancellation into an error of its own would defeat it.
    if not (await asyncio.wait([task], timeout=PATIENCE_S))[0]:
        raise TimeoutError(f"the driver got no answer from its devices in {PATIENCE_S:g} s")
    return task.result()
