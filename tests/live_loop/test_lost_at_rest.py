"""The signal is lost while batteries are idle, and the meters show load that leaves no room for firm."""

import math

import numpy as np
import pytest

from lowmere.core.control.planner import BatteryParams
from lowmere.core.control.step import NO_SIGNAL, Bounds, bounded_kw
from lowmere.core.control.tracking import ControlSample, new_states, track
from lowmere.core.grid.site import DAY
from lowmere.core.live.controller import Broadcast
from lowmere.core.live.interface import FeedbackInputs, RoundChecked
from lowmere.core.protocol.messages import rounded_down
from tests.live_loop import test_unchecked_load
from tests.live_loop.test_unchecked_load import (
    BOLD_KW,
    BOTH,
    CAP_KW,
    FIRM_KW,
    USUAL_KW,
    Night,
    with_one_meter_or_two,
)


def charging_after_a_lapse_kw(night, *wanted_under_it_kw):
    """What batteries charge once the present signal has lapsed. Under it they are idle, unless told."""
    _, level = rounded_down(0.0, night.live.tick(night.now_s).level)
    # All the batteries as one, at a farm with no load.
    state, battery = new_states(1)[0], BatteryParams(1e4, 1e3, 1.0, 0.0)
    bounds = Bounds(FIRM_KW, BOLD_KW, checked_s=night.now_s - 840)
    under_it = [(5 * step, kw, level) for step, kw in enumerate(wanted_under_it_kw or [0.0])]
    for later_s, wanted_kw, signal in *under_it, (60, math.inf, NO_SIGNAL):
        sample = ControlSample(night.now_s + later_s, 0.0, 0.0, 0.0, 0.0, 0.0)
        track(state, sample, 0.0)
        charging_kw = bounded_kw(state, sample, wanted_kw, bounds, battery, signal)
    return charging_kw


def idle_night(monkeypatch, load_kw, meters=BOTH, cheap_from=1):
    monkeypatch.setattr(test_unchecked_load, "LOAD_KW", load_kw)
    return Night(meters, cheap_from=cheap_from)


def grant(night, usual_kw, firm_kw, bold_kw):
    """Each is one figure, or one for each slot."""
    rows = (each * np.ones(DAY) for each in (usual_kw, bold_kw, bold_kw - firm_kw, firm_kw))
    night.live.follow(RoundChecked(FeedbackInputs(*rows, 1.0, True)))


@with_one_meter_or_two
@pytest.mark.parametrize("cheap_from", [1, 4])
@pytest.mark.parametrize("load_kw", [0.99 * CAP_KW, 0.9 * CAP_KW, 0.5 * CAP_KW])
def test_batteries_that_start_after_the_signal_is_lost_keep_to_the_room_that_the_meters_showed(
    monkeypatch, load_kw, cheap_from, meters
):
    night = idle_night(monkeypatch, load_kw, meters, cheap_from)
    night.run(840)
    assert load_kw + charging_after_a_lapse_kw(night) <= CAP_KW


def test_so_do_those_that_wait_for_an_allowance(monkeypatch):
    night = idle_night(monkeypatch, 0.9 * CAP_KW, cheap_from=2 * DAY)
    is_open = np.arange(DAY) >= 2
    grant(night, USUAL_KW, FIRM_KW * is_open, 10 + BOLD_KW * is_open)
    night.run(840)
    assert 0.9 * CAP_KW + charging_after_a_lapse_kw(night) <= CAP_KW


def test_so_do_those_that_start_with_no_fall_in_price(monkeypatch):
    night = idle_night(monkeypatch, 0.9 * CAP_KW, cheap_from=2 * DAY)
    night.run(840)
    assert 0.9 * CAP_KW + charging_after_a_lapse_kw(night) <= CAP_KW


@with_one_meter_or_two
@pytest.mark.parametrize("load_kw", [0.5 * CAP_KW, 0.7 * CAP_KW, 0.9 * CAP_KW])
def test_they_still_take_the_part_of_the_firm_allowance_that_fits(monkeypatch, load_kw, meters):
    night = idle_night(monkeypatch, load_kw, meters, cheap_from=2 * DAY)
    night.run(840)
    assert 0.98 * CAP_KW < load_kw + charging_after_a_lapse_kw(night) <= CAP_KW


@pytest.mark.parametrize("cheap_from", [1, 2 * DAY])
@pytest.mark.parametrize("idle_steps", [1, 4])
def test_charging_that_began_after_the_last_signal_ends_with_it(monkeypatch, idle_steps, cheap_from):
    night = idle_night(monkeypatch, 0.9 * CAP_KW, cheap_from=cheap_from)
    night.run(840)
    wanted_kw = [0.0] * idle_steps + [math.inf] * (5 - idle_steps)
    assert 0.9 * CAP_KW + charging_after_a_lapse_kw(night, *wanted_kw) <= CAP_KW


def test_batteries_that_charge_on_an_ordinary_night_keep_the_whole_firm_allowance(monkeypatch):
    night = idle_night(monkeypatch, USUAL_KW, cheap_from=0)
    night.run(840)
    assert charging_after_a_lapse_kw(night, math.inf) == FIRM_KW


@with_one_meter_or_two
@pytest.mark.parametrize(
    ("load_kw", "usual_kw"),
    [(CAP_KW - FIRM_KW - 20, USUAL_KW), (800.0, np.where(np.arange(DAY) < 1, 800.0, USUAL_KW))],
    ids=["within the margin", "a usual peak that ends"],
)
def test_load_that_leaves_room_for_the_firm_allowance_sets_no_hold(monkeypatch, load_kw, usual_kw, meters):
    night = idle_night(monkeypatch, load_kw, meters)
    grant(night, usual_kw, FIRM_KW, BOLD_KW)
    night.run(840)
    assert charging_after_a_lapse_kw(night) == FIRM_KW


def test_a_hold_that_ends_with_its_interval_is_lifted_though_nothing_was_sold(monkeypatch):
    night = idle_night(monkeypatch, 0.9 * CAP_KW, cheap_from=2 * DAY)
    firm_kw = np.where(np.arange(DAY) == 3, FIRM_KW, 0.0)
    grant(night, USUAL_KW, firm_kw, firm_kw)
    night.run(895)
    assert night.live.tick(night.now_s).level < 1
    monkeypatch.setattr(test_unchecked_load, "LOAD_KW", USUAL_KW)
    night.run(30)
    assert night.live.status(night.now_s).level == 1
    night.run(900)
    grant(night, USUAL_KW, firm_kw, firm_kw)
    assert night.live.tick(night.now_s) is None


def test_a_signal_that_is_no_longer_needed_goes_on_until_an_outcome_lifts_its_hold(monkeypatch):
    night = idle_night(monkeypatch, USUAL_KW, cheap_from=2 * DAY)
    grant(night, USUAL_KW, FIRM_KW, np.where(np.arange(DAY) == 3, BOLD_KW, FIRM_KW))
    night.run(2000)
    assert night.live.tick(night.now_s).level == 1
    grant(night, USUAL_KW, FIRM_KW, FIRM_KW)
    assert night.live.tick(night.now_s) is None


def test_so_does_one_that_a_new_owner_takes_over(monkeypatch):
    night = idle_night(monkeypatch, USUAL_KW, cheap_from=2 * DAY)
    night.live.resume(night.now_s + 20, Broadcast(1.0), (FIRM_KW, FIRM_KW))
    grant(night, USUAL_KW, FIRM_KW, FIRM_KW)
    night.run(60)
    assert night.live.tick(night.now_s) == Broadcast(1.0)
