"""A clock that is out by less than rounds allow must neither end a cap early nor clear a breach."""

import time

import pytest

from lowmere.core.protocol.codec import encode
from lowmere.replica.ownership.clock_guard import ClockGuard, ClockReading, JumpDetector
from lowmere.replica.ownership.clock_leads import HEARTBEATS, ClockLeads
from lowmere.replica.ownership.heartbeat import Heartbeat, HeartbeatSender
from lowmere.replica.ownership.placement import WorkerId
from lowmere.store import layout
from tests.coordinator.test_monitor import roster, scene  # noqa: F401
from tests.live_loop.feeder_model import CAP_KW, FIRST, FeederModel

# ruff: noqa: F811


@pytest.mark.parametrize(
    ("leads_s", "owners", "own_error_s"),
    [
        ({"y": -100, "z": -100}, "yz", 100),
        ({"y": 100, "z": 0}, "xz", 0),
        ({"y": 3, "z": -3}, "xyz", 0),
        ({"y": 100}, "xy", 100),
    ],
)
async def test_feeders_go_to_the_replicas_whose_clocks_are_within_seconds_of_most(
    scene, leads_s, owners, own_error_s
):
    sender = HeartbeatSender(scene.store, WorkerId("x", 0, "", ""))
    for _ in range(HEARTBEATS + 1):
        for name, lead_s in leads_s.items():
            beat = Heartbeat(WorkerId(name, 0, "", ""), time.time() + lead_s)
            scene.store.put(f"{layout.WORKERS}{name}/0", encode(beat))
        view = await sender.beat(1.0, {}, (), has_given_up=False, is_slow=False)
    assert {each.replica for each in view.live} == set(owners)
    assert view.clock_error_s == pytest.approx(own_error_s, abs=2)


def test_heartbeats_that_were_held_up_are_not_taken_for_a_slow_clock():
    leads = ClockLeads()
    for late_s in [0.0] * HEARTBEATS + [60.0] * (HEARTBEATS - 1):
        leads.note({"a": 0.0, "b": 0.0, "c": -late_s}, "abc")
        assert not leads.errors_s


def test_an_owner_whose_clock_may_be_out_keeps_a_cap_for_longer_and_proves_less():
    feeder = FeederModel(load_kw=400.0, allowance_kw=0.0)
    feeder.set_cap([CAP_KW, 600.0] + [CAP_KW] * 94)
    feeder.live.doubt_clock(100.0)
    feeder.run(2000)
    for start in 800, 900, 1000:
        assert sum(feeder.draws_kw[start : start + 900]) / 900 < 600
    assert feeder.live.intervals[FIRST + 1].verdict == "may_be_over" and feeder.draws_kw[-1] > 850


@pytest.mark.parametrize("error_s", [20, 100])
def test_idle_seconds_that_a_fast_clock_took_from_the_last_quarter_hour_pay_for_no_surge(error_s):
    feeder = FeederModel(300.0, 0.0, 900.0)
    feeder.live.doubt_clock(error_s)
    feeder.want[:] = 0
    feeder.run(900 + error_s)
    feeder.want[:] = 1
    for other_kw, seconds in (0.0, 100), (1666.0, 150), (0.0, 650):
        feeder.other_kw = other_kw
        feeder.run(seconds)
    assert 0.9 < sum(feeder.draws_kw[-900:]) / 900 / CAP_KW < 1


@pytest.mark.parametrize(("farms_behind", "error_s"), [(4, 0), (5, 100)])
def test_most_farms_clocks_put_a_lone_replicas_in_doubt(farms_behind, error_s):
    guard = ClockGuard(JumpDetector(now := ClockReading(5000.0, 5000.0, 7.0)))
    for number in range(9):
        guard.heard(f"farm-{number}", now.wall_s - 100 * (number < farms_behind), now.monotonic_s)
    assert guard.error_s(now) == error_s


@pytest.mark.parametrize("gap_s", [-86_400, -900, 130, 900])
@pytest.mark.parametrize("farms", [9, 3, 2])
def test_a_clock_that_is_far_from_most_farms_puts_whole_intervals_in_doubt(gap_s, farms):
    guard = ClockGuard(JumpDetector(now := ClockReading(5000.0, 5000.0, 7.0)))
    for number in range(farms):
        guard.heard(f"farm-{number}", now.wall_s - gap_s, now.monotonic_s)
    assert guard.error_s(now) == 900


@pytest.mark.parametrize("gaps_s", [(900,), (900, 0)])
def test_one_farm_alone_puts_no_clock_in_doubt(gaps_s):
    guard = ClockGuard(JumpDetector(now := ClockReading(5000.0, 5000.0, 7.0)))
    for number, gap_s in enumerate(gaps_s):
        guard.heard(f"farm-{number}", now.wall_s - gap_s, now.monotonic_s)
    assert guard.error_s(now) == 0
