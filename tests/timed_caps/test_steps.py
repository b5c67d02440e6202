"""Caps that change every 5 minutes: as they are stored, in the live loop, and at a farm."""

import math
import random
from datetime import UTC, datetime

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import unpack
from lowmere.core.grid.bounded import Bounded
from lowmere.core.grid.cap_schedule import (
    CapSchedule,
    Period,
    in_whole_intervals,
    lowest_by_step_kw,
    lowest_kw,
)
from lowmere.core.grid.site import DAY, Battery, Feeder, Site
from lowmere.core.grid.tariff import SiteLimit
from lowmere.core.live.constraint import constraints_of
from lowmere.core.live.constraint_log import ClockDoubt, ConstraintLog
from lowmere.core.live.interface import CapsInForce
from lowmere.core.live.means import Flow
from lowmere.core.protocol.caps import NO_END, TemporaryCap
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.messages import NewRoundInputs
from lowmere.core.protocol.settings import outlook_at
from lowmere.replica.api.caps import MOST_STORED, add_cap, list_caps, load_caps
from lowmere.replica.api.new_caps import NewTemporaryCap
from tests.farm import rig as one
from tests.live_loop.feeder_model import BOTH, CAP_KW, FIRST, FeederModel
from tests.timed_caps.test_api import IDS, KEYS, NOW, coop, outlook_of


def at(minutes):
    return datetime.fromtimestamp(900 * (NOW + 1) + 60 * minutes, UTC)


@pytest.mark.parametrize("start", [None, at(10)])
async def test_a_cap_from_now_is_confirmed_and_listed_from_when_it_was_set(start):
    call, cap = await coop(), NewTemporaryCap(300, start, branch_id="mill")
    call.clock.set(at(11).timestamp())
    assert f"from {at(11):%Y-%m-%d %H:%M} UTC" in (await add_cap(call, "feeder", cap)).message
    call.clock.set(at(13).timestamp())
    assert [each.start for each in await list_caps(call, "feeder")] == [at(11)]
    assert "already" in (await load_caps(call, "feeder", [cap])).message


async def test_a_cap_is_widened_to_five_minutes_and_a_round_goes_by_the_lowest_in_each_quarter_hour():
    call, cap = await coop(), NewTemporaryCap(300, at(6), at(19), branch_id="mill")
    await add_cap(call, "feeder", cap)
    assert [(each.start, each.end) for each in await list_caps(call, "feeder")] == [(at(5), at(20))]
    assert "already" in (await load_caps(call, "feeder", [cap])).message
    outlook = await outlook_of(call)
    assert unpack(outlook.on_branch("mill", 400).cap_kw)[:4].tolist() == [400, 300, 300, 400]
    assert all(type(time) is int for _, span in outlook.branch_caps for time in span[:2])  # for 0.6.0
    steps_kw = outlook.caps_by_step_kw("import", "mill", 400)
    assert [steps_kw[3 * (NOW + 1) + n] for n in range(6)] == [400, 300, 300, 300, 400, 400]
    assert not outlook.caps_by_step_kw("import", "", 1000)


async def test_a_cap_on_export_and_a_sites_limit_keep_their_steps():
    call = await coop()
    for target in {"direction": "export"}, {"site_id": IDS[4]}:
        await add_cap(call, "feeder", NewTemporaryCap(50, at(5), at(10), **target), insist=True)
    outlook = await outlook_of(call)
    assert list(outlook.caps_by_step_kw("export", "", 900).values())[3:6] == [900, 50, 900]
    own_kw = lowest_by_step_kw(outlook.site_spans(IDS[4], "import"), NOW + 1, 1)
    assert own_kw.tolist() == [math.inf, 50, math.inf]


async def test_however_many_caps_events_have_set_an_operator_can_add_one():
    call, many = (
        await coop(),
        [TemporaryCap(NOW, NO_END, kw, 0, "e", site_id=IDS[4]) for kw in range(MOST_STORED)],
    )
    call.client.put(KEYS.caps, encode(many))
    assert "capped at 300 kW" in (await add_cap(call, "feeder", NewTemporaryCap(300))).message


def test_a_schedule_changes_every_five_minutes_by_the_local_clock():
    schedule = CapSchedule((Period("05:50", "06:05", cap_kw=7),), "Asia/Kathmandu")  # 5:45 ahead
    spans = TemporaryCap(0, NO_END, 7, 0, schedule=schedule).spans(FIRST, FIRST + DAY)
    assert np.isfinite(lowest_by_step_kw(spans, FIRST, DAY)).nonzero()[0].tolist() == [1, 2, 3]


@pytest.mark.parametrize("seed", range(20))
def test_whole_intervals_have_the_lowest_of_their_steps(seed):
    rng = random.Random(seed)
    steps_kw = tuple(rng.choice([None, 10.0, 20.0, 30.0]) for _ in range(rng.randrange(1, 40)))
    first = 3 * FIRST + rng.randrange(3)
    cap = replace(TemporaryCap.between(300 * first, 300 * (first + len(steps_kw)), 10, 0), steps_kw=steps_kw)
    expected_kw = np.full(45, np.inf)
    expected_kw[first % 3 :][: len(steps_kw)] = [kw or np.inf for kw in steps_kw]
    spans = cap.spans(FIRST, FIRST + 15)
    assert lowest_by_step_kw(spans, FIRST, 15).tolist() == expected_kw.tolist()
    assert (
        lowest_kw(in_whole_intervals(spans), FIRST, 15).tolist() == expected_kw.reshape(-1, 3).min(1).tolist()
    )


@pytest.mark.parametrize("meters", [BOTH, ()], ids=["two meters", "no meter"])
def test_the_live_loop_keeps_to_each_step_and_uses_the_room_of_the_higher_ones(meters):
    steps_kw = (1000.0, 1000.0, 1000.0, 1000.0, 700.0, 950.0, 650.0, 1000.0, 750.0)
    cap = TemporaryCap(FIRST, FIRST + 3, 650, 0, steps_kw=steps_kw)
    model = FeederModel(load_kw=400.0, allowance_kw=50.0, award_kw=700.0, meters=meters)
    model.live.follow(CapsInForce(model.feeder, outlook_at(FIRST, CAP_KW, (), [cap])))
    model.run(3 * 900 + 20)
    means_kw = np.reshape(model.draws_kw[: 3 * 900], (-1, 300)).mean(1)
    assert (means_kw <= steps_kw).all()
    if meters:
        assert means_kw[3] > 950 and means_kw[5] > 900 and means_kw[7] > 950
    else:  # A sum can't tell load from charging. Before a cut, the draw is one that could last through it.
        guard_kw = model.status.reserves_kw["guard_kw"]
        lasting_kw = np.array([(1000 + 700) / 2, 950, (1000 + 750) / 2])
        assert (means_kw[[3, 5, 7]] > 0.96 * (lasting_kw - guard_kw)).all()
    logged = model.live.state.intervals["import"]
    assert [logged[FIRST + n].cap_kw for n in (1, 2)] == pytest.approx([2650 / 3, 800])


@pytest.mark.parametrize(
    ("steps_kw", "measured_kw", "unseen_kw", "until_s", "verdict"),
    [
        ((1000, 1000, 200), 600, 1500, 750, "may_be_over"),  # The true mean is 750, and the cap is 733.
        ((200, 200, 1000), 840, -1500, 750, "may_be_over"),  # 450 and 467
        ((1000, 1000, 200), 730, 0, 900, "under"),
        ((200, 200, 1000), 470, 0, 900, "over"),
    ],
)
def test_a_step_that_was_not_measured_counts_in_a_quarter_hours_verdict(
    steps_kw, measured_kw, unseen_kw, until_s, verdict
):
    feeder = Feeder("f", 1000.0, (Site("a", 1.0, Battery(1, 1, 1, 0), 2000.0, 2000.0),), losses=0.0)
    (constraint,), log = constraints_of(feeder, b""), ConstraintLog()
    constraint = constraint._replace(steps_kw=dict(enumerate(steps_kw)))
    assert constraint.possible.least <= unseen_kw <= constraint.possible.most
    for now_s in range(0, until_s + 1, 5):
        log.note(now_s, constraint, Flow(measured_kw, Bounded(measured_kw, measured_kw)), ClockDoubt())
    assert log.means.intervals[0].verdict == verdict


async def test_a_farm_keeps_to_each_step_of_its_own_limit_and_gives_back_nothing_for_an_earlier_one(tmp_path):
    rig = one.Rig(tmp_path)
    rig.stored_kwh = 60.0
    await rig.boot()
    rig.publish(1)
    spans = ((one.NOW, one.NOW + 1 / 3, 45.0), (one.NOW + 1 / 3, one.NOW + 2 / 3, 12.0))
    client, own = rig.program.round_client, SiteLimit(((one.SITE.site_id, 1.0),), "import", spans)
    client.hear(NewRoundInputs(replace(client.machine.limits.outlook, site_limits=(own,)), 2))
    await rig.run(450)
    assert [each.kw for each in rig.program._status().own_limits] == [12]
    await rig.run(450)
    first, second, third = np.reshape(rig.draws_kw, (3, -1))
    assert first.mean() > 40 and first.max() <= 45.01
    assert second == pytest.approx(12, abs=0.1)
    assert third.mean() > 45
