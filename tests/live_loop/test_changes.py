"""The live loop through a change of owner, of cap and of price, on an evening that is heavier than usual."""

import numpy as np
import pytest

from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY, Feeder
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.limits.for_feedback import feedback_inputs
from lowmere.core.limits.state import CheckState
from lowmere.core.live.controller import Broadcast, FeederController
from lowmere.core.live.interface import CapsInForce, RoundChecked
from lowmere.core.protocol.signal import LIFE_S

CAP_KW, USUAL_KW, LOAD_KW, BOLD_KW = 1000.0, 500.0, 680.0, 480.0  # Level 1 would give 116%.
FIRST = 20_000 * DAY


class Evening:
    """Batteries carry the load until power is cheap, and answer a level within a step of 5 s."""

    def __init__(self, cheap_from=0, bold_kw=BOLD_KW):
        self.prices = np.where(np.arange(2 * DAY) < cheap_from, 0.35, 0.06)
        self.now_s, self.level, self.cap_kw, self.bold_kw = FIRST * 900.0, 0.0, CAP_KW, bold_kw
        self._rng = np.random.default_rng(0)
        self.change_owner()

    def change_owner(self, resumes=True):
        self.live = FeederController()
        self.set_cap(self.cap_kw)
        self.decide(self.bold_kw)
        if resumes:
            self.live.resume(self.now_s - 5 + LIFE_S, Broadcast(self.level), (0.0, self.bold_kw))

    def set_cap(self, cap_kw):
        self.cap_kw, prices = cap_kw, pack(self.prices)
        outlook = RoundInputs(FIRST, FIRST, prices, prices, CAP_KW, pack(np.full(DAY, cap_kw)))
        self.live.follow(CapsInForce(Feeder("f", CAP_KW, (), metered=True), outlook))

    def decide(self, bold_kw, ends_fallback=False):
        self.bold_kw, rows = bold_kw, np.outer([USUAL_KW, bold_kw, bold_kw, 0], np.ones(DAY))
        self.live.follow(RoundChecked(feedback_inputs(CheckState(live_rows=pack(rows))), ends_fallback))

    def renew_signal(self):
        if sent := self.live.tick(self.now_s):
            self.level = sent.level

    def run(self, seconds):
        """The draw at each step."""
        draws_kw = []
        for _ in range(seconds // 5):
            self.now_s += 5
            is_cheap = self.prices[int(self.now_s // 900) - FIRST] < 0.1
            battery_kw = self.level * (self.bold_kw if self.level > 0 else 500)
            draws_kw.append(LOAD_KW + battery_kw if is_cheap else 0.2 * LOAD_KW)
            for meter_id in "main", "second":
                self.live.read(self.now_s, meter_id, self.now_s, draws_kw[-1] + self._rng.normal())
            self.renew_signal()
        return np.array(draws_kw)


@pytest.mark.parametrize("cap_kw", [CAP_KW, 500.0])
def test_a_new_owner_goes_on_from_the_last_level_whether_it_charges_or_discharges(cap_kw):
    evening = Evening()
    evening.set_cap(cap_kw)
    evening.run(200)
    was = evening.level
    evening.change_owner()
    draws_kw = [*evening.run(5)]
    assert evening.level <= was
    draws_kw += [*evening.run(60)]
    assert 0.95 * cap_kw < min(draws_kw) <= max(draws_kw) < cap_kw


def test_a_new_owner_that_finds_no_level_does_not_take_load_for_charging():
    evening = Evening()
    evening.run(200)
    evening.change_owner(resumes=False)
    draws_kw = evening.run(60)
    assert draws_kw.max() < CAP_KW and draws_kw[-1] > 0.95 * CAP_KW


def test_the_cheap_hours_open_under_the_cap_and_are_used_within_a_minute():
    evening = Evening(cheap_from=1)
    evening.run(880)
    assert evening.level == 1
    assert evening.run(75).max() < CAP_KW
    draws_kw = evening.run(60)
    assert 0.95 * CAP_KW < draws_kw.min() <= draws_kw.max() < CAP_KW


def test_an_outcome_with_more_room_does_not_release_it_all_at_once():
    evening = Evening(bold_kw=100)
    evening.run(200)
    assert evening.level == 1
    evening.decide(BOLD_KW)
    evening.renew_signal()
    draws_kw = evening.run(60)
    assert 0.95 * CAP_KW < draws_kw.min() <= draws_kw.max() < CAP_KW


def test_a_cap_that_is_cut_late_in_an_interval_is_held_at_once_and_is_no_breach_of_the_time_before():
    evening = Evening()
    evening.run(700)
    evening.set_cap(600.0)
    draws_kw = evening.run(195)
    assert 0.9 * 600 < draws_kw[4:].min() <= draws_kw[4:].max() < 600
    assert evening.live.status(evening.now_s).cap_kw == 600
    evening.set_cap(CAP_KW)
    draws_kw = evening.run(60)
    assert draws_kw.max() < CAP_KW and draws_kw[-1] > 0.95 * CAP_KW
    assert not evening.live.metering(FIRST + 1).alarms


def test_farms_leave_their_shares_without_all_charging_at_once():
    evening = Evening()
    evening.bold_kw = 0.0  # They charge nothing, whatever the level.
    evening.run(200)
    assert evening.level == 1
    evening.decide(BOLD_KW, ends_fallback=True)
    evening.renew_signal()
    draws_kw = evening.run(60)
    assert draws_kw.max() < CAP_KW and draws_kw[-1] > 0.95 * CAP_KW
