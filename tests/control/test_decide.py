"""The lowest bound wins, and its name is the reason."""

import math

import pytest

from lowmere.core.control.decide import Lease, Limit, decide
from lowmere.core.control.health import TRANSITIONS, Condition, Evidence, Finding, Health, Trust
from lowmere.core.control.tracking import new_states

RATED_KW = 50.0


def decided(stepped_kw, *findings, lease=None, **rooms_kw):
    state, health = new_states(1)[0], Health()
    for name in ("connection_room_kw", "draw_room_kw", "grant_kw"):
        state[name] = rooms_kw.get(name, math.inf)
    state["setpoint_kw"] = stepped_kw
    health.update(0.0, findings)
    decision = decide(state, RATED_KW, health, lease or Lease(), rooms_kw.get("site_limit_kw", math.inf))
    assert state["setpoint_kw"] == decision.setpoint_kw
    return decision.setpoint_kw, decision.reason


@pytest.mark.parametrize("order", [1, -1])
def test_of_several_conditions_the_lowest_bound_each_way_is_applied_and_named(order):
    findings = [Finding(Condition.METER_FAINT), Finding(Condition.EASED, "", 3.0, 3.0)][::order]
    assert decided(40.0, *findings) == (3.0, Condition.EASED)
    assert decided(-40.0, *findings) == (0.0, Condition.METER_FAINT)
    assert decided(2.0, *findings) == (2.0, None)


@pytest.mark.parametrize(
    ("rooms_kw", "reason"),
    [
        ({"connection_room_kw": 20.0}, Limit.CONNECTION),
        ({"connection_room_kw": 20.0, "site_limit_kw": 20.0}, Limit.SITE),
        ({"draw_room_kw": 20.3}, Limit.DRAW),
        ({"grant_kw": 20.0}, Limit.GRANT),
        ({"connection_room_kw": 30.0, "draw_room_kw": 30.0, "grant_kw": 30.0}, None),
    ],
)
def test_a_limit_is_named_only_if_the_step_has_reached_it(rooms_kw, reason):
    assert decided(20.0, **rooms_kw) == (20.0, reason)


def test_a_late_battery_leaves_its_grant_before_that_lapses():
    assert decided(40.0, lease=Lease(10.0, 30.0, 8.0, 15.0)) == (8.0, Limit.GRANT_ENDING)
    assert decided(40.0, lease=Lease(29.0, 30.0, 8.0, 15.0)) == (40.0, None)


def test_a_passed_trial_ends_every_state_of_distrust():
    assert all(TRANSITIONS[each, Evidence.TRIAL_PASSED] is Trust.SOUND for each in set(Trust) - {Trust.SOUND})


def test_a_fault_stops_the_battery_then_tries_it_and_is_shown_throughout():
    health = Health()
    health.disprove(0.0, Finding(Condition.METER_DISPROVED, "it is reversed"))
    for now_s, condition in (3.0, Condition.STOPPED), (30.0, Condition.ON_TRIAL):
        health.update(now_s, [])
        assert condition in health and health.troubles == {"meter": "it is reversed"} and health.is_gap
    health.note(Evidence.FOLLOWED)
    health.update(60.0, [])
    assert not health.found
