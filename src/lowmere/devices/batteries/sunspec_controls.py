"""The SunSpec models that run a battery or limit solar, and the order of writes that makes a crash safe."""

import asyncio
import math
from collections.abc import Callable
from contextlib import suppress

from lowmere.devices import sunspec as models
from lowmere.devices.modbus import READ_BACK_GAP_S, READ_BACK_S, Device, Refused
from lowmere.runtime.clock import Clock

_PROOF_W, _PROOF_S = 10.0, 2  # a setpoint that does no harm if it never reverts, and its timer
_PROOF_RETRY_S = 60.0
# When the timer runs out, control stays on, at 0 W. Left to its own programme, a battery might charge.
_REVERT_TO_IDLE = {models.REVERT_W: 0.0, models.ENABLED_AFTER_REVERT: 1}
_BOTH_LIMITS = {models.LIMITS_IN_FORCE: 3.0}


class _Model:
    """One control model of one device."""

    NUMBER: int
    LAST: models.Point  # The registers are read up to this point's.

    def __init__(self, device: Device, clock: Clock) -> None:
        self._device, self._clock = device, clock
        self.is_proved, self._next_proof_s = False, -math.inf  # of its timer

    async def is_present(self) -> bool:
        """Whether the device has this model."""
        return await self._device.has(self.NUMBER, self.LAST)

    async def _registers(self) -> list[int]:
        return await self._device.model(self.NUMBER, up_to=self.LAST)

    async def _shows(self, is_right: Callable[[list[int]], bool], within_s: float) -> bool:
        for _ in range(round(within_s / READ_BACK_GAP_S)):
            if is_right(await self._registers()):
                return True
            await asyncio.sleep(READ_BACK_GAP_S)
        return False

    async def _confirm(self, points: dict[models.Point, float], complaint: str) -> None:
        if not await self._shows(lambda now: _holds(now, points), READ_BACK_S):
            raise OSError(complaint)


class PowerSetpoint(_Model):
    """Model 704: the inverter's AC power in watts, with a revert timer that can be seen to count down."""

    NUMBER, LAST = models.CONTROLS, models.SETPOINT_W

    async def run(self, charging_w: float, ends_s: float) -> None:
        """Ask for power only while the timer is running, so that a crash at any point is safe."""
        controls = await self._registers()
        if math.isnan(models.REVERT_AFTER_S.value(controls) + models.REVERT_LEFT_S.value(controls)):
            raise OSError("has no revert timer in model 704, so it is not run")
        is_counting = models.REVERT_LEFT_S.value(controls) > 0
        has_reverted = models.SETPOINT_W.value(controls) == 0
        is_proved = self.is_proved and _holds(controls, _REVERT_TO_IDLE)
        if not (is_proved and (is_counting or has_reverted)):
            await self._prove_revert(controls)
            is_counting = False
        if (left_s := math.ceil(ends_s - self._clock.uptime_s())) <= 0:
            await self.stop()
            return
        if not is_counting:
            await self._set(controls, 0, left_s)
        await self._set(controls, -charging_w, left_s)

    async def _prove_revert(self, controls: list[int]) -> None:
        """Let a harmless setpoint run out, and see it revert. Some firmware counts down and does nothing."""
        complaint = "does not revert its setpoint when its timer runs out, so it is not run"
        if self._clock.uptime_s() < self._next_proof_s:
            raise OSError(complaint)
        await self._device.write(controls, {models.REVERT_W: 0})
        await self._set(controls, 0, _PROOF_S)
        await self._set(controls, max(_PROOF_W, models.SETPOINT_W.scale(controls)), _PROOF_S)
        if not await self._shows(lambda now: _holds(now, _setpoint_points(0)), _PROOF_S + READ_BACK_S):
            self._next_proof_s = self._clock.uptime_s() + _PROOF_RETRY_S
            raise OSError(complaint)
        self.is_proved = True

    async def _set(self, controls: list[int], setpoint_w: float, hold_s: int) -> None:
        """Write the timer and then the setpoint, and read both back. Either write may restart the timer."""
        await self._device.write(controls, {models.ENABLED_AFTER_REVERT: 1, models.REVERT_AFTER_S: hold_s})
        await self._device.write(controls, points := _setpoint_points(setpoint_w))
        if not await self._shows(lambda now: _is_armed(now, hold_s) and _holds(now, points), READ_BACK_S):
            is_armed = _is_armed(await self._registers(), hold_s)
            raise OSError(
                "does not keep its setpoint"
                if is_armed
                else "does not start its revert timer, so it is not run"
            )

    async def stop(self) -> None:
        """Hold the battery at 0 W."""
        await self._device.write(await self._registers(), _setpoint_points(0))
        await self._confirm({models.SETPOINT_W: 0}, "does not keep its setpoint")


class RateLimits(_Model):
    """Model 124: limits on charging and on discharging, as percentages of `WChaMax`.

    A negative limit forces the opposite flow, so the two can leave the battery one power only. When the
    timeout runs out the battery returns to its own programme. The model doesn't show the time that is left.
    """

    NUMBER, LAST = models.STORAGE, models.CHARGE_PERCENT

    def __init__(self, device: Device, clock: Clock, has_watchdog: bool) -> None:
        super().__init__(device, clock)
        self._has_watchdog, self.may_charge_from_grid = has_watchdog, True

    async def run(self, charging_w: float, ends_s: float) -> None:
        """See the timeout work, with the battery idle, and only then write the limits."""
        storage = await self._registers()
        if math.isnan(models.LIMITS_TIMEOUT_S.value(storage)):
            raise OSError("has no timeout in model 124, so it is not run")
        if not (most_w := models.MOST_CHARGING_W.value(storage)) > 0:
            raise OSError("gives no WChaMax in model 124, as if it had no battery")
        if not (self.is_proved or self._has_watchdog):
            await self._prove_timeout(storage)
        left_s = math.ceil(ends_s - self._clock.uptime_s())
        if not _holds(
            storage := await self._registers(), timeout := {models.LIMITS_TIMEOUT_S: max(left_s, 1.0)}
        ):
            await self._device.write(storage, timeout)
            await self._confirm(timeout, "does not keep a timeout, so it is not run")
        percent = min(max(100 * charging_w / most_w, -100), 100) if left_s > 0 else 0.0
        limits = await self._limit(storage, percent)
        await self._confirm(limits | timeout | _BOTH_LIMITS, "does not keep its setpoint")

    async def stop(self) -> None:
        """Hold the battery at 0 W, until the timeout. Charging from the grid goes off even if that fails."""
        storage = await self._registers()
        try:
            await self._limit(storage, 0)
        except OSError:
            await self._switch_grid_charging(await self._registers(), False)
            raise

    async def _prove_timeout(self, storage: list[int]) -> None:
        """Let idle limits run out. Nothing is read meanwhile, since any request restarts some timers."""
        if self._clock.uptime_s() >= self._next_proof_s:
            await self._device.write(storage, {models.LIMITS_TIMEOUT_S: _PROOF_S})
            idle = await self._limit(storage, 0) | _BOTH_LIMITS
            await self._confirm(idle, "does not keep its setpoint")
            await asyncio.sleep(_PROOF_S + READ_BACK_S)
            self.is_proved = not _holds(await self._registers(), idle)
            self._next_proof_s = -math.inf if self.is_proved else self._clock.uptime_s() + _PROOF_RETRY_S
        if not self.is_proved:
            raise OSError("does not show its limits lapse at their timeout, so it is not run")

    async def _limit(self, storage: list[int], percent: float) -> dict[models.Point, float]:
        """Both in one request, or they would cross. Then the mode, which restarts some devices' timeout."""
        limits = {models.DISCHARGE_PERCENT: -percent, models.CHARGE_PERCENT: percent}
        await self._device.write(storage, limits)
        await self._confirm(limits, "does not keep its setpoint")
        await self._device.write(storage, _BOTH_LIMITS)
        await self._switch_grid_charging(storage, percent > 0 and self.may_charge_from_grid)
        return limits

    async def _switch_grid_charging(self, storage: list[int], is_on: bool) -> None:
        """`ChaGriSet` outlasts the timeout, so a device that acknowledges a 0 must also show it."""
        if models.CHARGES_FROM_GRID.value(storage) != (not is_on):
            return
        switch = {models.CHARGES_FROM_GRID: float(is_on)}
        if is_on:
            await self._device.write(storage, switch)
            return
        with suppress(Refused):  # It may be read-only, and switched on by hand.
            await self._device.write(storage, switch)
            await self._confirm(switch, "does not switch off its charging from the grid (ChaGriSet)")


class OutputLimit(_Model):
    """A limit on an inverter's output. It is above the fallback only while model 704's timer runs.

    Model 123's timeout lifts the limit altogether. So it is used only while the fallback is no limit.
    """

    NUMBER, LAST = models.CONTROLS, models.OUTPUT_PERCENT

    async def set(self, limit_w: float, fallback_w: float, untimed_w: float, hold_s: int) -> bool:
        """Write the limit, and read it back. Returns whether a timer can end a limit at this fallback.

        With no such timer, the limit is at most `untimed_w`.
        """
        most_w = await self._device.measure(models.MOST_OUTPUT_W)
        percent, fallback, untimed = (
            100 * w / most_w if w < most_w else 100.0 for w in (limit_w, fallback_w, untimed_w)
        )
        safe, lasting = min(percent, fallback), min(percent, untimed)
        if not await self.is_present():
            return await self._set_in_model_123(lasting, fallback == 100, hold_s)
        if math.isnan(left_s := models.OUTPUT_REVERT_LEFT_S.value(controls := await self._registers())):
            await self._keep(controls, {models.OUTPUT_PERCENT: lasting, models.OUTPUT_LIMITED: 1})
            return False
        if not left_s:
            await self._lease(controls, safe, fallback, hold_s)
        try:
            await self._lease(controls, percent, fallback, hold_s)
        except OSError:
            await self._device.write(controls, {models.OUTPUT_LIMITED: 1, models.OUTPUT_PERCENT: safe})
            raise
        return True

    async def _set_in_model_123(self, percent: float, may_lift: bool, hold_s: int) -> bool:
        old = await self._device.model(models.OLD_CONTROLS, models.OLD_OUTPUT_PERCENT)
        timeout_s = models.OLD_OUTPUT_TIMEOUT_S.value(old)
        is_timed = may_lift and not math.isnan(timeout_s)
        limit, switch = {models.OLD_OUTPUT_PERCENT: percent}, {models.OLD_OUTPUT_LIMITED: 1.0}
        if is_timed and percent < 100:
            timeout = {models.OLD_OUTPUT_TIMEOUT_S: float(hold_s)}
            await self._keep(old, timeout)
            await self._device.write(
                old, switch
            )  # This starts the timer, before there is a limit to outlast it.
            await self._keep(old, limit | switch, renews=True)
        else:
            await self._keep(
                old, limit | ({models.OLD_OUTPUT_TIMEOUT_S: 0.0} if timeout_s > 0 else {}) | switch
            )
        return is_timed

    async def _lease(self, controls: list[int], percent: float, fallback: float, hold_s: int) -> None:
        points = {
            models.OUTPUT_LIMITED: 1,
            models.OUTPUT_PERCENT: percent,
            models.OUTPUT_REVERT_PERCENT: fallback,
            models.OUTPUT_LIMITED_AFTER_REVERT: 1,
            models.OUTPUT_REVERT_AFTER_S: hold_s,
        }
        await self._device.write(controls, points)
        if not await self._shows(
            lambda now: _holds(now, points) and models.OUTPUT_REVERT_LEFT_S.value(now) > 0, READ_BACK_S
        ):
            raise OSError("does not keep its output limit, or does not start its revert timer")

    async def _keep(self, model: list[int], points: dict[models.Point, float], renews: bool = False) -> None:
        """Write points in turn, unless they are there already and no timer needs renewing."""
        if renews or not _holds(model, points):
            for point, value in points.items():
                await self._device.write(model, {point: value})
            await asyncio.sleep(READ_BACK_GAP_S)
            if not _holds(await self._device.model(model[0], max(points, key=lambda p: p.end)), points):
                raise OSError("does not keep its output limit")


async def write_reserve(battery: Device, model: list[int], point: models.Point, percent: float) -> float:
    """The reserve that the battery shows afterwards. One that is already right is not written again."""
    step = point.scale(model)
    wanted = {point: math.ceil(round(percent / step, 6)) * step}
    if not _holds(model, wanted):
        with suppress(Refused):  # It may be read-only, and set high enough by hand.
            await battery.write(model, wanted)
            await asyncio.sleep(READ_BACK_GAP_S)
        model = await battery.model(model[0], point)
    return point.value(model)


def _setpoint_points(setpoint_w: float) -> dict[models.Point, float]:
    """The points to write for a setpoint. Some devices restart the timer only if the enable is with it."""
    return {models.ENABLED: 1, models.IN_WATTS: 1, models.SETPOINT_W: setpoint_w}


def _is_armed(controls: list[int], hold_s: int) -> bool:
    """Whether the revert timer is running, and will idle the battery within `hold_s`.

    It goes by the time left, since some devices take a revert time and never count it down.
    """
    longest_s = models.REVERT_AFTER_S.value(controls)
    return 0 < models.REVERT_LEFT_S.value(controls) <= longest_s <= hold_s and _holds(
        controls, _REVERT_TO_IDLE
    )


def _holds(controls: list[int], values: dict[models.Point, float]) -> bool:
    return all(point.held(controls) == point.registers(value, controls) for point, value in values.items())
