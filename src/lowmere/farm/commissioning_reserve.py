"""The step of `lowmere farm check` that sees the inverter hold its reserve, on which the backup rests."""

import math
from collections.abc import Callable
from itertools import pairwise

from lowmere.core.control.decide import COMMAND_TIMEOUT_S
from lowmere.core.grid.site import Site
from lowmere.devices.batteries import DeviceSample
from lowmere.farm.backup import covers_backup
from lowmere.farm.commissioning_bench import FIRST_READING_S, METER_LAG_S, SAMPLE_S, Bench
from lowmere.farm.commissioning_readings import Failed, Undecided
from lowmere.farm.gauge import GAUGE_REPORT_S, GAUGE_STEP, drained_kwh

Ask = Callable[[str], bool] | None  # puts a question to the installer, if there is one
LEVELS = 10  # in the whole battery, that are offered to a reserve which doesn't go as high as the charge
UNASKED_S = 3600.0  # the longest discharge to such a level that needs nobody's consent
DRIFT = 0.1  # of the energy that is counted: the error of a power figure and of the listed efficiency
_UNREAD = (
    "a backup rests on the inverter's own reserve, which the driver can't read: give the driver a "
    "`reserve`, or list no backup and set the inverter's minimum charge yourself"
)


async def try_reserve(bench: Bench, ask: Ask) -> None:
    """Raise the reserve, see the battery refuse to discharge below it, and leave it at the backup."""
    site, idle = bench.site, await bench.settle_at_zero()
    try:
        raised_kwh = await _raise(bench, idle)
        if raised_kwh > idle.stored_kwh + GAUGE_STEP * site.battery.kwh or raised_kwh >= site.battery.kwh:
            await _see_no_discharge(bench)
        else:
            await _discharge_to(bench, raised_kwh, idle, ask)
    finally:
        kept_kwh = await set_reserve(bench, site.backup_kwh)
    if not covers_backup(kept_kwh, site):
        raise Failed(f"the inverter's reserve is {kept_kwh:g} kWh: it must be at least {site.backup_kwh:g}")
    bench.say("reserve    it refused to discharge below its reserve")
    await bench.give_back()


async def set_reserve(bench: Bench, wanted_kwh: float, most_kwh: float = math.inf) -> float:
    """The reserve that the inverter reports, once it has had time to show the new one. Raises Undecided.

    Above `most_kwh` the inverter would refill it. That is returned at once, and a refill as infinity.
    """
    if not (set_kwh := getattr(bench.driver, "set_reserve", None)):
        raise Undecided(_UNREAD)
    until_s = bench.clock.uptime_s() + COMMAND_TIMEOUT_S
    while True:
        is_last = bench.clock.uptime_s() > until_s
        try:
            kwh = float(await set_kwh(wanted_kwh))
            if is_last and not kwh:
                raise Undecided(_UNREAD)
            if (
                -1e-6 <= (kwh - wanted_kwh) / bench.site.battery.kwh <= GAUGE_STEP
                or kwh > most_kwh
                or is_last
            ):
                return kwh
        except OSError as error:
            if is_last:
                raise Undecided(f"{_UNREAD} ({error})") from None
        if (await bench.command(0.0)).battery_kw > bench.tolerance_kw and most_kwh < math.inf:
            return math.inf


async def _raise(bench: Bench, idle: DeviceSample) -> float:
    """Set the reserve just above the charge, or else as high as it goes. Returns what the inverter reports.

    An inverter may refill a reserve at its full power. Where the connection has no room for that, the
    reserve goes no higher than the charge.
    """
    site, stored_kwh = bench.site, idle.stored_kwh
    step_kwh, level_kwh = GAUGE_STEP * site.battery.kwh, site.battery.kwh / LEVELS
    has_room = idle.grid_kw + site.battery.kw <= site.import_kw
    top_kwh = stored_kwh + 2 * step_kwh if has_room else (stored_kwh + 1e-9) // step_kwh * step_kwh
    top_kwh = max(min(top_kwh, site.battery.kwh), site.backup_kwh)
    levels = range(math.ceil(top_kwh / level_kwh) - 1, math.floor(site.backup_kwh / level_kwh), -1)
    tries_kwh = top_kwh, *(each * level_kwh for each in levels), site.backup_kwh
    for wanted_kwh, next_kwh in pairwise((*tries_kwh, site.backup_kwh * (1 - 1e-6))):
        most_kwh = math.inf if has_room or wanted_kwh <= site.backup_kwh else stored_kwh + 1e-6
        if (kwh := await set_reserve(bench, wanted_kwh, most_kwh)) > most_kwh:  # The driver rounded it up.
            await set_reserve(bench, site.backup_kwh)
            for _ in range(round(COMMAND_TIMEOUT_S / SAMPLE_S)):  # A late report must not spoil the next try.
                await bench.command(0.0)
        elif kwh > next_kwh:
            return kwh
    raise Undecided(
        f"the inverter's reserve stays at {_percent(site, kwh)}%, under the backup: raise it on the "
        "inverter, or lower `backup_kwh`"
    )


def _percent(site: Site, kwh: float) -> int:
    return min(math.ceil(round(100 * kwh / site.battery.kwh, 6)), 100)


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
    late_kwh = drained_kwh(site, bench.power_kw, bench.response_s + METER_LAG_S)
    # An inverter that ignores its reserve is seen to do so only this far below it.
    if reserve_kwh < (least_kwh := site.backup_kwh + (1 + DRIFT) * step_kwh + 2 * late_kwh):
        raise Undecided(
            f"the reserve went only to {_percent(site, reserve_kwh)}%, and trying it under "
            f"{_percent(site, least_kwh)}% could spend the backup: raise it on the inverter for the check, "
            "charge the battery, lower the farm's load, or lower `backup_kwh`"
        )
    for_s = (idle.stored_kwh - reserve_kwh) / drained_kwh(site, bench.power_kw, 1)
    plan = f"discharge to its reserve, {_percent(site, reserve_kwh)}%, for {for_s / 60:.0f} minutes"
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
        if left_kwh < -late_kwh:
            await _fail(bench, sample)
        if sample.stored_kwh <= site.backup_kwh + late_kwh:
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
