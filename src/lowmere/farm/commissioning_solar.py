"""The step of `lowmere farm check` that tries the limit on solar, on which every export cap rests."""

import math

from lowmere.core.control.decide import COMMAND_TIMEOUT_S
from lowmere.core.protocol.farm.curtailment import OBEYS_WITHIN_S, OVER_LIMIT, OVER_LIMIT_KW
from lowmere.farm.commissioning_bench import SAMPLE_S, Bench
from lowmere.farm.commissioning_readings import Failed


async def try_solar_limit(bench: Bench, has_export_cap: bool) -> None:
    """Write a limit, and see the panels follow it. It takes away only solar that is being exported.

    Closing the driver leaves the inverter at the fallback. Under an export cap the farm's share is unknown
    here, so that is the present output, which is within whatever limit the controller left.
    """
    if not (
        getattr(bench.driver, "can_curtail", False) and (limit := getattr(bench.driver, "limit_solar", None))
    ):
        return
    if bench.is_solar_silent:
        bench.say("solar      NOT TRIED: its limit, since the inverter is silent. Check again by day")
        return
    before = sample = await bench.read(COMMAND_TIMEOUT_S)
    solar_kw = max(before.solar_kw, 0.0)
    limit_kw = solar_kw - min(solar_kw / 2, max(before.battery_kw - before.grid_kw, 0.0))
    fallback_kw, until_s = solar_kw if has_export_cap else math.inf, bench.clock.uptime_s() + OBEYS_WITHIN_S
    while True:
        await bench.write(
            "the solar inverter took no limit", lambda: limit(limit_kw, fallback_kw, COMMAND_TIMEOUT_S)
        )
        if sample.solar_kw <= OVER_LIMIT * limit_kw + OVER_LIMIT_KW:
            break
        if bench.clock.uptime_s() > until_s:
            raise Failed(
                f"limited to {limit_kw:.1f} kW, the panels still gave {sample.solar_kw:.1f} kW after "
                f"{OBEYS_WITHIN_S:g} s: switch on the inverter's remote control, and check the limit's unit"
            )
        await bench.sleep(SAMPLE_S)
        sample = await bench.read(COMMAND_TIMEOUT_S)
    if sample is before:
        bench.say("solar      it took a limit; too little is exported to see the panels follow it")
    else:
        bench.say(f"solar      limited to {limit_kw:.1f} kW, the panels gave {sample.solar_kw:.1f} kW")
    if has_export_cap:
        bench.say(f"           they stay limited to {fallback_kw:.1f} kW until the controller runs live")
