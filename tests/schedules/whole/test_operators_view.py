"""What the operator's commands and metrics show, while loads jump, and meters and owners fail."""

import asyncio
import json
import random
import re
import subprocess

import pytest
from prometheus_client.parser import text_string_to_metric_families

from tests.schedules.whole.folders import SERVERS
from tests.schedules.whole.operating import API, FEEDER
from tests.schedules.whole.visits import now, run, until, watch
from tests.schedules.whole.world import World

pytestmark = pytest.mark.slow
READING = r"(?:[:\[]400\.\d|\} 400\d{3}\.)"  # in JSON, or in watts


def kill_the_owner(world: World) -> str:
    """Returns the replica's name."""
    for process in world.machines[world.owner].processes.values():
        world.loop.kill(process)
    return world.owner


async def until_status_says(world: World, words: str, within_s: float = 60) -> None:
    async def says() -> bool:
        await asyncio.sleep(2)
        return words in (await world.operator.command("status")).stdout

    await until(says, within_s)


@pytest.mark.tools
def test_every_replica_shows_the_draw_and_a_meters_fault_outlives_the_owner():
    async def visit(world: World) -> None:
        operator, posted_kw, rng = world.operator, 400, random.Random(0)

        async def keep_posting(meter_id: str) -> None:
            """Each reading is under 0.4 kW above `posted_kw`, so none is stuck."""
            added = await operator.call(
                "POST", f"{FEEDER}/meters", {"meter_id": meter_id, "posts_to_api": True}
            )
            while await asyncio.sleep(0.5, True):
                if posted_kw:
                    reading = posted_kw + 0.4 * rng.random(), now(world)
                    tasks.append(
                        asyncio.create_task(operator.post_reading(meter_id, added["secret"], *reading))
                    )

        async def gauge_is(name: str, holds, servers=SERVERS) -> bool:
            for server in servers:
                families = text_string_to_metric_families(await operator.read_at(server, "/metrics"))
                gauges = {each.name: each.value for family in families for each in family.samples}
                if not gauges or not holds(gauges.get(f"lowmere_feeder_{name}")):
                    return False
            return True

        async def until_drawn(kw: int | None, servers=SERVERS) -> None:
            await until(
                lambda: gauge_is("draw_watts", lambda watts: (watts and watts // 1000) == kw, servers)
            )

        for yard in world.yards.values():
            yard.is_meter_silent = True
        await until_status_says(world, "draw: NOT KNOWN, since the farms have given no fresh sum")
        tasks = [asyncio.create_task(keep_posting(each)) for each in ("scada", "spare")]
        await until_drawn(400)
        assert "draw: 400 of 500 kW, 100 kW unused" in (await operator.command("status")).stdout
        text = await operator.read_at(SERVERS[0], "/metrics")
        assert not subprocess.run(["promtool", "check", "metrics"], input=text, text=True).returncode
        viewer = await operator.call("POST", f"{API}/operators", {"name": "onlooker", "role": "viewer"})
        for path in "/metrics", f"{API}/status", FEEDER:
            assert re.search(READING, await operator.read_at(SERVERS[0], path))
            assert (shown := await operator.read_at(SERVERS[0], path, viewer["token"]))
            assert not re.search(READING, shown)
        posted_kw = 600
        await until(lambda: gauge_is("signal_level", lambda level: (level or 0) < 0))

        posted_kw = None
        await until_drawn(None)
        await until(lambda: gauge_is("meter_alarms", lambda count: count == 2))
        done = await operator.command("status", "--json")
        assert done.exit_code == 1 and (health := json.loads(done.stdout))["running"]
        assert any("meter scada has sent no reading" in each for each in health["problems"])

        async def has_new_owner() -> bool:
            (feeder,) = (await operator.call("GET", f"{API}/status"))["feeders"]
            assert feeder["live"]["alarms"]
            return feeder["live"]["now"] and feeder["owner"] != f"{owner}/0"

        owner = kill_the_owner(world)
        await until(has_new_owner)
        posted_kw = 450
        await until_drawn(450, [each for each in SERVERS if each.name != owner])

    run(visit)


def test_a_branch_is_held_through_a_step_in_load_and_an_export_cap_through_sudden_sun():
    async def visit(world: World) -> None:
        command, yards = world.operator.command, list(world.yards.values())
        branch_cap_kw, export_cap_kw = world.feeder.branches[0].cap_kw, world.feeder.export_cap_kw

        def branch_kw() -> float:
            return sum(yard.draw_kw for yard in yards[:10])

        def export_kw() -> float:
            return -world.draw_kw

        def fix(some: list, demand_kw: float, sun_kw: float = 0.0, is_stalled: bool = False) -> None:
            for yard in some:
                yard.fixed_kw, yard.is_stalled = (demand_kw, sun_kw), is_stalled
                yard.step()

        fix(yards, 20)
        await until(lambda: branch_kw() > 0.7 * branch_cap_kw, 120)
        fix(yards[:10], 38)
        assert branch_kw() > branch_cap_kw
        await until(lambda: branch_kw() < 390)
        assert max(await watch(branch_kw, 20)) < branch_cap_kw and yards[-1].battery_kw > 20

        fix(yards[:13], 10, is_stalled=True)
        fix(yards[13:], 20, sun_kw=200)
        await until(lambda: export_kw() > 0)
        await until(lambda: 0.55 < export_kw() / export_cap_kw < 0.75, 120)  # Shares alone allow under half.
        assert max(await watch(export_kw, 30)) < export_cap_kw
        assert all(yard.battery_kw > 35 and yard.solar_kw < 200 for yard in yards[13:])

        status = (await command("status")).stdout
        assert "branch mill: " in status and "export: " in status
        last = json.loads((await command("rounds", "feeder", "--json")).stdout)[0]
        assert last["sites_checked"] == len(yards)
        assert "  mill, which BINDS: " in (await command("why", "feeder", last["round"])).stdout
        why = " ".join((await command("why", "feeder", last["round"], "--branch=mill")).stdout.split())
        assert "On branch mill: " in why and "Cap 450.0 450.0" in why
        path = f"{FEEDER}/rounds/{last['round']}?branch_id=yard"
        assert "checked no branch yard" in (await world.operator.call("GET", path, final=[404]))["error"]

    run(visit, kind="branch and export cap", round_s=20)
