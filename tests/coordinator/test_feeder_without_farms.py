"""After an outage, a feeder that no farm has joined waits for farms' clocks, beside one that is running."""

import asyncio
import time

import pytest
from msgspec.structs import replace

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.overrides import Overrides
from lowmere.core.secagg.keepers import MIN_SUM
from lowmere.replica.monitoring.diagnosis import clock_problem, excuse_those_without_farms
from lowmere.replica.owner.feeder_owner import Owner, read_clocks
from lowmere.replica.owner.status_records.progress import FeederProgress, ProgressRecorder
from lowmere.replica.ownership.clock_guard import ClockGuard, JumpDetector
from lowmere.store import layout
from lowmere.store.recovery_marker import RecoveryMarker
from tests.coordinator import test_monitor
from tests.coordinator.test_monitor import FARMS, QUICK, ROSTER, WORKER_IDS

scene, roster = test_monitor.scene, test_monitor.roster
MONTH_S = 30 * 86400


@pytest.fixture
async def held(scene, monkeypatch):
    """The scene's feeder, nine rounds after its last. `held.others` are the co-op's other feeders."""
    scene.others = [replace(await scene.feeder(), feeder_id="north", version=1, awaits_farms=False)]

    def beside_the_others(feeders, held):
        return excuse_those_without_farms([*feeders, *scene.others], held)

    monkeypatch.setattr(
        "lowmere.replica.monitoring.feeder_reader.excuse_those_without_farms", beside_the_others
    )
    monkeypatch.setattr("lowmere.replica.owner.feeder_owner.CLOCK_LOOK_S", 0.001)
    scene.tasks[-1].cancel()
    scene.clock.set(QUICK.start_of(10))
    scene.owner = await guarded_owner(scene, ROSTER.feeder_id)
    return scene


async def guarded_owner(scene, feeder_id):
    fence = scene.store.put(layout.FeederKeys(feeder_id).owner, encode(WORKER_IDS[0]))
    guard = ClockGuard(JumpDetector(read_clocks(scene.clock)))
    owner = Owner(feeder_id, fence, scene.store, scene.own, scene.clock, None, guard=guard)
    scene.tasks.append(asyncio.create_task(owner.run()))
    await owner.loaded.wait()
    return owner


async def told(held):
    await ProgressRecorder(held.store, held.owner).record()
    health = await held.monitor.health()
    return health.running, [each.kind for each in health.alarms]


async def test_it_stops_nothing_but_opens_no_round_until_its_own_farms_agree(held):
    assert await told(held) == (True, [])
    assert held.owner.clock_check.doubt and held.owner.machine.round == 1
    for site_id in FARMS:
        held.owner.clock_check.heard(site_id, time.time())
    await held.decide(10)
    assert await told(held) == (True, [])


async def test_farms_that_come_and_disagree_raise_the_alarm(held):
    for site_id in FARMS[:MIN_SUM]:
        held.owner.clock_check.heard(site_id, time.time() - MONTH_S)
    assert await told(held) == (False, ["clock_wrong"])


@pytest.mark.parametrize("other", [{"clock_problem": "rounds are held"}, {"awaits_farms": True}])
async def test_it_is_raised_unless_another_feeders_farms_vouch_for_the_clock(held, other):
    held.others = [replace(held.others[0], **other)]
    is_running, kinds = await told(held)
    assert not is_running and kinds[0] == "clock_wrong"


async def test_a_feeder_whose_farms_have_gone_silent_is_not_excused(held):
    feeder = replace(held.others[0], feeder_id="south", clock_problem="rounds are held")
    assert not excuse_those_without_farms([feeder, *held.others], {"south"})[0].is_running
    assert excuse_those_without_farms([replace(feeder, farms=0), *held.others], {"south"})[0].is_running


async def test_a_feeder_that_is_added_long_after_a_restore_is_not_held(held):
    held.store.put(layout.GAP, encode(gap := RecoveryMarker(first_round=3)))
    held.store.put(layout.FeederKeys("south").roster, encode(replace(ROSTER, feeder_id="south", sites=())))
    old, new = await guarded_owner(held, ROSTER.feeder_id), await guarded_owner(held, "south")
    assert (old.machine.round, bool(old.clock_check.doubt)) == (2, True)
    assert (new.machine.round, new.clock_check.doubt) == (10, "")
    now_s, nothing = QUICK.start_of(10), FeederProgress(None, 0, 0, {})
    assert clock_problem(QUICK, now_s, 1, 0, gap, nothing)
    assert not clock_problem(QUICK, now_s, 0, 0, gap, nothing)


async def test_a_co_op_with_no_farm_at_all_is_held_until_the_operator_confirms_the_clock(held):
    held.others = []
    assert await told(held) == (False, ["clock_wrong"])
    assert held.owner.machine.round == 1
    orders = Overrides(clock_confirmed_s=held.clock.now_s())
    held.store.put(layout.FeederKeys(ROSTER.feeder_id).orders, encode(orders))
    held.owner.notice()
    await held.decide(10)
    assert await told(held) == (True, [])
