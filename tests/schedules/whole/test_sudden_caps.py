"""An operator's changes act within 30 s, though the next round is most of an hour away."""

import asyncio
import math
import random
from collections.abc import Callable

import pytest
from msgspec.structs import replace

from lowmere.core.grid.time import INTERVAL_S
from tests.schedules.whole import plant
from tests.schedules.whole.operating import API, FEEDER
from tests.schedules.whole.scenario import Fault
from tests.schedules.whole.visits import now, run, until
from tests.schedules.whole.world import World

pytestmark = pytest.mark.slow
PROMPT_S = 30
HOURLY = {"round_s": 3600, "beat_s": 0.5}


def at_every_farm(world: World, figure: Callable) -> set:
    """What `figure` makes of each farm's machine, at the present moment by that farm's clocks."""
    return {
        world.machines[site_id]
        .processes["farm"]
        .context.run(lambda c=farm.round_client: figure(c.machine, c.moment()))
        for site_id, farm in world.farms.items()
    }


def shares_kw(world: World) -> set[float]:
    def share_kw(machine, moment) -> float:
        return machine.battery.plan(moment, int(moment.now_s // INTERVAL_S)).bounds.share_kw

    return at_every_farm(world, share_kw)


def in_fallback(world: World) -> set[bool]:
    return at_every_farm(world, lambda machine, moment: machine.limits.in_fallback(moment))


def asked_to_discharge(world: World) -> set[bool]:
    def is_asked(machine, moment) -> bool:
        return bool((signal := machine.battery.fresh_signal(moment.uptime_s)) and signal.discharge > 0)

    return at_every_farm(world, is_asked)


async def until_status_says(world: World, words: str) -> None:
    async def says() -> bool:
        return words in (await world.operator.command("status")).stdout

    await until(says, PROMPT_S)


async def until_measured_against(world: World, cap_kw: float, share_kw: float) -> None:
    """A new owner shows the cap before its first reading, while farms still hold the last one's signal."""

    async def is_so() -> bool:
        (feeder,) = (await world.operator.call("GET", f"{API}/status"))["feeders"]
        live = (feeder["live"] or {}).get("now") or {}
        return live.get("cap_kw") == cap_kw and live["draw_kw"] is not None and shares_kw(world) == {share_kw}

    await until(is_so, PROMPT_S)


def test_a_cap_acts_at_once_and_outlives_the_owner():
    async def visit(world: World) -> None:
        world.other_load_kw = 500.0
        await world.operator.add_cap(250)
        for is_last in False, True:
            await until_measured_against(world, 250, 25)
            await until(lambda: asked_to_discharge(world) == {True}, PROMPT_S)
            shown = await world.operator.command("status")
            assert shown.exit_code == 1 and "of 250 kW, OVER the cap" in shown.stdout
            assert "cap: 250 kW, cut from 500 kW" in shown.stdout
            if not is_last:
                owner = world.owner
                await world.faults.play(Fault(0, "power_cut", "owner", "same", float("inf")))
                await until(lambda was=owner: world.owner != was)
        await world.operator.cancel_caps()
        await until_measured_against(world, 500, math.inf)  # Its round was checked for that.

    run(visit, kind="two meters", **HOURLY)


def test_a_lower_cap_for_good_a_new_meter_and_a_restore_wait_for_no_round(monkeypatch):
    async def visit(world: World) -> None:
        call, posted_kw = world.operator.call, [400]

        async def keep_posting(tokens: dict[str, str]) -> None:
            while True:
                for meter_id, token in tokens.items():
                    await world.operator.post_reading(
                        meter_id, token, posted_kw[0] + 0.4 * random.random(), now(world)
                    )
                await asyncio.sleep(1)

        assert in_fallback(world) == {False}
        await call("POST", f"{FEEDER}/nominal-cap", {"cap_kw": 500})
        await until(lambda: in_fallback(world) == {True}, PROMPT_S)
        await until_status_says(world, "cap: 500 kW; farms keep to their shares")

        tokens = {}
        for meter_id in "scada", "spare":
            added = await call("POST", f"{FEEDER}/meters", {"meter_id": meter_id, "posts_to_api": True})
            tokens[meter_id] = added["secret"]
        posting = asyncio.create_task(keep_posting(tokens))
        await until_status_says(world, "draw: 400 of 500 kW")
        await world.operator.change("restore", "", f"{API}/restore", await call("GET", f"{API}/backup"))
        posted_kw[0] = 450
        await until_status_says(world, "draw: 450 of 500 kW")
        posting.cancel()

    roomy = replace(plant.feeder_of("no meter"), cap_kw=600.0)
    monkeypatch.setattr(plant, "feeder_of", lambda _: roomy)
    run(visit, **HOURLY)
