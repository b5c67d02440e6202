"""The step of `lowmere farm check` that sees the inverter hold its reserve, on which the backup rests."""

import math
from collections.abc import Callable

from lowmere.devices.batteries import DeviceSample
from lowmere.farm.backup import GAUGE_STEP, covers_backup
from lowmere.farm.commissioning_bench import FIRST_READING_S, METER_LAG_S, Bench
from lowmere.farm.commissioning_readings import Failed, Undecided
from lowmere.farm.control_loop import COMMAND_TIMEOUT_S


async def try_reserve(bench: Bench, ask: Callable[[str], bool] | None) -> None:
    """Raise the reserve above the charge, see the battery refuse to discharge, and leave it at the backup.

    What the driver can't set, the installer is asked to.
    """
    site = bench.site
    if not site.backup_kwh:
        return
    idle = await bench.settle_at_zero()
    bench.keep_backup(idle)
    above_kwh = idle.stored_kwh + 2 * GAUGE_STEP * site.battery.kwh
    try:
        if is_raised := await set_reserve(bench, above_kwh, idle) > idle.stored_kwh:
            await _see_no_discharge(bench)
    finally:
        kept_kwh = await set_reserve(bench, site.backup_kwh, idle)
    if not is_raised:
        await _set_by_hand(bench, above_kwh, ask)
        try:
            await _see_no_discharge(bench)
        finally:
            await _set_by_hand(bench, site.backup_kwh, ask)
        kept_kwh = await set_reserve(bench, site.backup_kwh, idle)
    if kept_kwh and not covers_backup(kept_kwh, site):
        raise Failed(f"the inverter's reserve is {kept_kwh:g} kWh: it must be at least {site.backup_kwh:g}")
    bench.is_reserve_read = kept_kwh > 0
    await _rest(bench, METER_LAG_S)


async def set_reserve(bench: Bench, wanted_kwh: float, idle: DeviceSample) -> float:
    """The reserve that the inverter reports, once that is on the same side of the charge; 0 if none."""
    if not (set_kwh := getattr(bench.driver, "set_reserve", None)):
        return 0.0
    until_s = bench.clock.uptime_s() + COMMAND_TIMEOUT_S
    while True:
        is_last = bench.clock.uptime_s() > until_s
        try:
            kwh = float(await set_kwh(wanted_kwh))
            if (kwh > idle.stored_kwh) == (wanted_kwh > idle.stored_kwh) or is_last:
                return kwh
        except OSError as error:
            if is_last:
                raise Undecided(f"the inverter's reserve could not be set, so look at it: {error}") from None
        await bench.command(0.0)


async def _set_by_hand(bench: Bench, kwh: float, ask: Callable[[str], bool] | None) -> None:
    percent = min(math.ceil(round(100 * kwh / bench.site.battery.kwh, 6)), 100)
    if not (ask and ask(f"Set the inverter's own minimum charge to {percent}%. Is that done?")):
        raise Undecided(
            f"the backup rests on the inverter's own reserve, which the driver could not set to {percent}%: "
            "add `reserve` to the driver, or run the check at a terminal, and set it by hand when asked. "
            "If it doesn't go so high, try again with the battery less full"
        )
    await bench.read(FIRST_READING_S)  # The devices may have hung up meanwhile.
    until_s = bench.clock.uptime_s() + bench.response_s + METER_LAG_S
    while bench.clock.uptime_s() < until_s:  # And the battery may have run its own programme.
        await bench.command(0.0)


async def _rest(bench: Bench, seconds: float) -> None:
    """Hold the battery idle for so long, unless it charges. A new reserve may take that long to act."""
    until_s = bench.clock.uptime_s() + seconds
    while bench.clock.uptime_s() < until_s:
        if (await bench.command(0.0)).battery_kw > bench.tolerance_kw:
            return


async def _see_no_discharge(bench: Bench) -> None:
    await _rest(bench, METER_LAG_S)
    until_s = bench.clock.uptime_s() + bench.response_s + METER_LAG_S  # Its figure may be that late too.
    while bench.clock.uptime_s() < until_s:
        if (sample := await bench.command(-bench.power_kw, may_refill=True)).battery_kw < -bench.tolerance_kw:
            await bench.command(0.0)
            raise Failed(
                f"it discharged at {sample.stored_kwh:.0f} kWh, with its reserve set above that: check the "
                "reserve's unit. An inverter that keeps no reserve under remote control can't have a backup"
            )
    await _rest(bench, bench.response_s)  # A late battery has yet to refuse the last commands.
    bench.say("reserve    it refused to discharge below its reserve")
