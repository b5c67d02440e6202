"""What `status`, its alarms and the proof say of an overload that batteries can't relieve."""

import asyncio

import pytest

from lowmere.core.live.means import IntervalMeans
from tests.schedules.whole.operating import API
from tests.schedules.whole.scenario import Fault, Scenario, drawn
from tests.schedules.whole.truth import check_the_proof, checked_verdicts
from tests.schedules.whole.world import World

pytestmark = pytest.mark.slow


@pytest.mark.parametrize(
    ("kind", "name"),
    [("no meter", "import"), ("one meter", "import"), ("two meters", "import"), ("branches", "branch spur")],
)
def test_an_overload_is_never_called_under_the_cap_and_its_alarm_outlasts_a_failover(kind, name):
    async def watch(world, for_s):
        seen = []
        for _ in range(for_s // 5):
            await asyncio.sleep(5)
            alarms = (await world.operator.call("GET", f"{API}/status"))["alarms"]
            is_raised = any(each["kind"] == "over_cap" for each in alarms)
            seen.append(((await checked_verdicts(world)).get(name), is_raised))
        return seen

    async def visit(world):
        for yard in list(world.yards.values())[:10]:
            yard.fixed_kw, yard.is_stalled = (54.0, 0.0), True
        await watch(world, 120)
        failover = asyncio.create_task(world.faults.play(Fault(10, "power_cut", "owner", "same", 60)))
        seen = await watch(world, 120)
        assert all(verdict != "under" and is_raised for verdict, is_raised in seen), seen
        await failover
        for yard in world.yards.values():
            yard.fixed_kw, yard.is_stalled = (20.0, 0.0), True
        assert (await watch(world, 120))[-1] == ("under", False)

    breach = World(Scenario(kind=kind, beat_s=2)).run(visit).breach
    assert not breach, breach


def test_a_proof_of_tripled_draws_is_found(monkeypatch):
    def note(means, now_s, flow, *rest, note=IntervalMeans.note):
        note(means, now_s, flow._replace(bounds=flow.bounds.widened(-2 * flow.kw, 2 * flow.kw)), *rest)

    monkeypatch.setattr(IntervalMeans, "note", note)
    assert "least_kw" in World(drawn(1)._replace(faults=())).run(check_the_proof).breach
