"""Holds what Lowmere says of each cap, in `status` and in the month's proof, to the power that flowed."""

import asyncio
import csv
from datetime import datetime

import numpy as np

from lowmere.core.grid.time import INTERVAL_S, time_at
from lowmere.replica.api.proof import RECORDED_WITHIN_S
from tests.schedules.whole import events, plant
from tests.schedules.whole.operating import FEEDER
from tests.schedules.whole.world import World

SHOWN_S = 40  # The oldest report in a sum that `status` shows is from this long ago at most.


def flows_kw(world: World, name: str, start_s: float, end_s: float) -> np.ndarray:
    """Second x farm: each one's true part of the flow under a cap, with its losses."""
    farms = [site.site_id for site in plant.sites_under(world.feeder, name)]
    seconds = (
        each for at_s, each in world.history if start_s <= at_s < end_s and type(each) is events.Flowed
    )
    draws_kw = [
        [each.farms[farm].load_kw + each.farms[farm].battery_kw for farm in farms] for each in seconds
    ]
    return np.array(draws_kw) * (1 + world.feeder.losses) * (-1 if name.startswith("export") else 1)


async def check_the_proof(world: World) -> None:
    """The signed row of each cap bounds the true mean of the run's first whole quarter-hour."""
    end_s = plant.LEAD_S + INTERVAL_S
    await asyncio.sleep(end_s + RECORDED_WITHIN_S + 5 - world.loop.time())
    proof = await world.operator.call("GET", f"{FEEDER}/proof?month={time_at(plant.FIRST):%Y-%m}")
    rows = csv.DictReader(proof["table"].splitlines())
    rows = [row for row in rows if datetime.fromisoformat(row["start"]) == time_at(plant.FIRST)]
    assert sorted(row["constraint"] for row in rows) == sorted(world.checker.caps.highest), rows
    for row in rows:
        if row["constraint"].partition("branch ")[2] not in ("", *world.feeder.tree.summed):
            assert (row["over_cap"], row["draw_kw"]) == ("unknown", ""), row
            continue
        true_kw = flows_kw(world, row["constraint"], plant.LEAD_S, end_s).sum(1).mean()
        assert float(row["least_kw"]) <= true_kw <= float(row["most_kw"]), (true_kw, row)
        seconds = world.checker.caps.between(row["constraint"], plant.LEAD_S, end_s)
        cap_kw = np.mean([each.cap_kw for each in seconds])
        assert row["over_cap"] != "no" or true_kw <= cap_kw, (true_kw, cap_kw, row)


async def checked_verdicts(world: World) -> dict[str, str]:
    """Each cap's verdict in `status`, whose bounds must allow a flow that there has lately been."""
    asked_s = world.loop.time()
    live = (await world.operator.call("GET", FEEDER))["feeder"]["live"]
    verdicts = {}
    for cap in live["now"]["caps"] if live["now"] else ():
        verdicts[name := events.name_of(cap)] = cap["verdict"]
        if cap["verdict"] != "not_measured":
            lately_kw = flows_kw(world, name, asked_s - SHOWN_S, world.loop.time() + 1)
            assert cap["least_kw"] <= lately_kw.max(0).sum() and lately_kw.min(0).sum() <= cap["most_kw"], cap
    return verdicts
