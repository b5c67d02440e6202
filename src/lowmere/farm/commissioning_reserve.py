"""The step of `lowmere farm check` that sees the inverter hold its reserve, on which the backup rests."""

import math
from collections.abc import Callable

from lowmere.devices.batteries import DeviceSample
from lowmere.farm.backup import covers_backup
from lowmere.farm.charge_count import DRIFT, GAUGE_REPORT_S, GAUGE_STEP, drained_kwh
from lowmere.farm.commissioning_bench import FIRST_READING_S, METER_LAG_S, Bench
from lowmere.farm.commissioning_readings import Failed, Undecided
from lowmere.farm.control_loop import COMMAND_TIMEOUT_S

Ask = Callable[[str], bool] | None  # puts a question to the installer, if there is one
LEVELS = 10  # in the whole battery, that are offered to a reserve which doesn't go as high as the charge
UNASKED_S = 3600.0  # the longest discharge to such a level that needs nobody's consent


async def try_reserve(bench: Bench, ask: Ask) -> None:
    """Raise the reserve, see the battery refuse to discharge below it, and leave it at the backup.

    What the driver can't set, the installer is asked to.
    """
    site = bench.site
    idle, is_by_hand = await bench.settle_at_zero(), False
    try:
        raised_kwh, is_by_hand = await _raise(bench, idle.stored_kwh, ask)
        if raised_kwh > idle.stored_kwh + GAUGE_STEP * site.battery.kwh or raised_kwh >= site.battery.kwh:
            await _see_no_discharge(bench)
        else:
            await _discharge_to(bench, raised_kwh, idle, ask)
    finally:
        await set_reserve(bench, site.backup_kwh)
        if is_by_hand and not await _set_by_hand(bench, site.backup_kwh, ask):
            raise Undecided("the inverter's own minimum charge must be left at the backup")
    kept_kwh = await set_reserve(bench, site.backup_kwh)
    if kept_kwh and not covers_backup(kept_kwh, site):
        raise Failed(f"the inverter's reserve is {kept_kwh:g} kWh: it must be at least {site.backup_kwh:g}")
    bench.is_reserve_read = kept_kwh > 0
    bench.say("reserve    it refused to discharge below its reserve")
    await bench.give_back()


async def set_reserve(bench: Bench, wanted_kwh: float) -> float:
    """The reserve that the inverter reports, once it has had time to show the new one; 0 if none."""
    if not (set_kwh := getattr(bench.driver, "set_reserve", None)):
        return 0.0
    until_s = bench.clock.uptime_s() + COMMAND_TIMEOUT_S
    while True:
        is_last = bench.clock.uptime_s() > until_s
        try:
            kwh = float(await set_kwh(wanted_kwh))
            if -1e-6 <= (kwh - wanted_kwh) / bench.site.battery.kwh <= GAUGE_STEP or is_last:
                return kwh
        except OSError as error:
            if is_last:
                raise Undecided(f"the inverter's reserve could not be set, so look at it: {error}") from None
        await bench.command(0.0)


async def _raise(bench: Bench, stored_kwh: float, ask: Ask) -> tuple[float, bool]:
    """Set the reserve above the charge, or else as high as it goes. Also returns whether that was by hand."""
    site, level_kwh = bench.site, bench.site.battery.kwh / LEVELS
    step_kwh = GAUGE_STEP * site.battery.kwh
    above_kwh = min(stored_kwh + 2 * step_kwh, site.battery.kwh)
    levels = range(math.ceil(above_kwh / level_kwh) - 1, math.floor(site.backup_kwh / level_kwh), -1)
    for wanted_kwh in above_kwh, *(each * level_kwh for each in levels), site.backup_kwh:
        if (kwh := await set_reserve(bench, wanted_kwh)) > min(wanted_kwh * (1 - 1e-6), stored_kwh):
            return kwh, False
        # Never above the charge: nothing could stop an inverter that refills it, while we await the answer.
        by_hand_kwh = max(min(wanted_kwh, (stored_kwh + 1e-9) // step_kwh * step_kwh), site.backup_kwh)
        if ask and wanted_kwh == above_kwh and by_hand_kwh < site.backup_kwh + step_kwh / 2:
            raise Undecided("the battery has too little above its backup to try its reserve: charge it first")
        if await _set_by_hand(bench, by_hand_kwh, ask):
            return _percent(bench, by_hand_kwh) / 100 * site.battery.kwh, True
        if not (kwh or ask):
            break
    raise Undecided(
        "the backup rests on the inverter's own reserve, which the driver could not set to "
        f"{_percent(bench, wanted_kwh)}%: add `reserve` to the driver, or run the check at a terminal, and "
        "set it by hand when asked. If it doesn't go as high as the backup, lower `backup_kwh`"
    )


def _percent(bench: Bench, kwh: float) -> int:
    return min(math.ceil(round(100 * kwh / bench.site.battery.kwh, 6)), 100)


async def _set_by_hand(bench: Bench, kwh: float, ask: Ask) -> bool:
    if not (
        ask and ask(f"Set the inverter's own minimum charge to {_percent(bench, kwh)}%. Did it take that?")
    ):
        return False
    await _take_control(bench)
    return True


async def _take_control(bench: Bench) -> None:
    """While the installer answered, the devices may have hung up, and the battery run its own programme."""
    await bench.read(FIRST_READING_S)
    until_s = bench.clock.uptime_s() + bench.response_s + METER_LAG_S
    while bench.clock.uptime_s() < until_s:
        await bench.command(0.0)


async def _rest(bench: Bench, seconds: float) -> None:
    """Hold the battery idle for so long, unless it charges. A new reserve may take that long to act."""
    until_s = bench.clock.uptime_s() + seconds
    while bench.clock.uptime_s() < until_s:
        if (await bench.command(0.0)).battery_kw > bench.tolerance_kw:
            return


async def _see_no_discharge(bench: Bench) -> None:
    await _rest(bench, METER_LAG_S)
    if sample := await _next_discharge(bench):
        await _fail(bench, sample)
    await _rest(bench, bench.response_s)  # A late battery has yet to refuse the last commands.


async def _discharge_to(bench: Bench, reserve_kwh: float, idle: DeviceSample, ask: Ask) -> None:
    """See the battery stop at a reserve that is below its charge. The energy is counted, as gauges lag."""
    site, last = bench.site, idle
    step_kwh = GAUGE_STEP * site.battery.kwh
    for_s = (idle.stored_kwh - reserve_kwh) / drained_kwh(site, bench.power_kw, 1)
    plan = f"discharge to its reserve, {_percent(bench, reserve_kwh)}%, for {for_s / 60:.0f} minutes"
    if for_s > UNASKED_S:
        if not (ask and ask(f"The battery must {plan}. Go on?")):
            raise Undecided(f"the battery must {plan}: agree to that at a terminal, or first use its charge")
        await _take_control(bench)
    bench.say(f"           the battery will now {plan}")
    left_kwh, counted_s = math.inf, bench.clock.uptime_s()
    while sample := await _next_discharge(bench):
        last, was_s, counted_s = sample, counted_s, bench.clock.uptime_s()
        left_kwh -= drained_kwh(site, -sample.battery_kw, counted_s - was_s)
        left_kwh = min(left_kwh, (1 + DRIFT) * (sample.stored_kwh + step_kwh - reserve_kwh))
        late_kwh = drained_kwh(site, bench.power_kw, bench.response_s + METER_LAG_S)
        if left_kwh < -late_kwh:
            await _fail(bench, sample)
        if sample.stored_kwh <= site.backup_kwh + late_kwh < reserve_kwh:
            raise Undecided("it passed its reserve, and neared its backup: charge it, and try again")
    await _rest(bench, bench.response_s)
    if last.stored_kwh > reserve_kwh + step_kwh + drained_kwh(site, bench.power_kw, GAUGE_REPORT_S):
        raise Undecided(
            f"it stopped at {last.stored_kwh:.0f} kWh, above its reserve of {reserve_kwh:g}: try again"
        )


async def _next_discharge(bench: Bench) -> DeviceSample | None:
    """Ask for discharge. Returns the first sample that shows any, or None if the battery refuses."""
    until_s = bench.clock.uptime_s() + bench.response_s + METER_LAG_S  # Its figure may be that late too.
    while True:
        if (sample := await bench.command(-bench.power_kw, may_refill=True)).battery_kw < -bench.tolerance_kw:
            return sample
        if bench.clock.uptime_s() >= until_s:
            break
    if bench.never_exports and sample.grid_kw <= 2 * bench.tolerance_kw:
        raise Undecided("the load fell too low to try the reserve with no export: try again under more load")
    return None


async def _fail(bench: Bench, sample: DeviceSample) -> None:
    await bench.command(0.0)
    raise Failed(
        f"it discharged below its reserve, with its charge at {sample.stored_kwh:.0f} kWh: check the "
        "reserve's unit. An inverter that keeps no reserve under remote control can't have a backup"
    )
