"""Where a whole co-op still misses a cap, says too little of one, or loses its signal."""

import asyncio
import contextlib
import math

import pytest

from lowmere.core.control.grant import LIFE_S
from lowmere.core.protocol.editions.farm import CatchUp, HeldEdition
from tests.open_bugs import still_open
from tests.schedules.whole.operating import API, FEEDER
from tests.schedules.whole.scenario import Fault, Scenario
from tests.schedules.whole.test_datagrams import unsignalled, until_all_have_every_key
from tests.schedules.whole.test_editions import FARM
from tests.schedules.whole.visits import run, until, watch
from tests.schedules.whole.world import World

pytestmark = pytest.mark.slow


@still_open("a farm of 0.7.0 takes any signal, and hears of a cap only in a session")
def test_a_farm_that_knows_no_editions_takes_no_signal_while_it_lacks_a_cap(monkeypatch):
    monkeypatch.setattr(HeldEdition, "covers", lambda *_: True)
    monkeypatch.setattr(CatchUp, "named", lambda *_, **__: None)

    async def visit(world: World) -> None:
        await until_all_have_every_key(world)
        await world.faults.play(Fault(0, "block_tls", "farm", "", math.inf))
        await world.operator.add_site_limit(FARM, "import", 30.0)
        await asyncio.sleep(2 * LIFE_S)

    assert "SITE_LIMIT" not in (World(Scenario((), round_s=3600, beat_s=2)).run(visit).breach or "")


@still_open("the list goes by what farms have reported, and a silent one reports nothing")
def test_an_export_cap_that_a_silent_farm_can_pass_is_listed_as_not_held():
    listed = []

    async def visit(world: World) -> None:
        async def has_alarm() -> bool:
            return "export_cap_unheld" in str(await world.operator.call("GET", f"{API}/status"))

        (branch,) = world.feeder.summed_branches
        sites = world.feeder.sites_under(branch.branch_id)
        silent = next(site for site in sites if site.curtails and site.connection_kw[1])
        await until_all_have_every_key(world)
        await world.faults.play(Fault(0, "pause", silent.site_id, "", math.inf))
        await asyncio.sleep(60)
        # One other farm there can't curtail, and the cap has room for that one alone.
        cap = {"cap_kw": 1.2 * silent.connection_kw[1], "direction": "export", "branch_id": branch.branch_id}
        await world.operator.call("POST", f"{FEEDER}/caps?insist=true", cap)
        await until(has_alarm, 60)
        listed.extend(await world.operator.call("GET", f"{FEEDER}/caps"))

    run(visit, kind="every cap", round_s=3600)
    assert listed[0]["unheld"]


@still_open("a takeover and lost datagrams together can outlast a grant")
def test_no_grant_lapses_when_owners_hang_while_three_datagrams_in_ten_are_lost():
    lapsed = []

    async def visit(world: World) -> None:
        await until_all_have_every_key(world)
        await world.faults.play(Fault(0, "drop_datagrams", "", 0.3, math.inf))
        for into_tick_s in range(0, 16, 2):
            await asyncio.sleep(20 + into_tick_s)
            async with contextlib.asynccontextmanager(world.faults.pause)(world.machines[world.owner], ""):
                lapsed.extend(filter(None, await watch(lambda: unsignalled(world), 40)))
            if lapsed:
                return

    run(visit, kind="branches", round_s=3600, beat_s=0.5)
    assert not lapsed
