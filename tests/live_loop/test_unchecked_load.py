"""The live loop through its changes, while the meters show load that the firm allowance has no room for."""

import math

import numpy as np
import pytest

from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY, Feeder
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.live.controller import Broadcast, FeederController
from lowmere.core.live.interface import CapsInForce, FeedbackInputs, RoundChecked
from lowmere.core.protocol.signal import LIFE_S

CAP_KW, USUAL_KW, LOAD_KW, FIRM_KW, BOLD_KW = 900.0, 200.0, 600.0, 500.0, 650.0  # Firm would give 122%.
FIRST, BOTH = 20_000 * DAY, ("main", "second")

with_one_meter_or_two = pytest.mark.parametrize("meters", [BOTH[:1], BOTH], ids=["one meter", "two"])


class Night:
    """Batteries charge all they may while power is cheap. With no signal, they keep to what the last left."""

    def __init__(self, meters, part=1.0, cheap_from=0):
        self.prices = np.where(np.arange(2 * DAY) < cheap_from, 0.35, 0.06)
        self.now_s, self.meters, self.part, self.allowed_kw = FIRST * 900.0, meters, part, 0.0
        self.on_shares, self._rng = False, np.random.default_rng(0)
        self.change_owner()

    def change_owner(self):
        self.live = FeederController()
        self.set_caps(np.full(DAY, CAP_KW))
        self.decide(self.part)

    def set_caps(self, caps_kw):
        outlook = RoundInputs(FIRST, FIRST, pack(self.prices), pack(self.prices), CAP_KW, pack(caps_kw))
        self.live.follow(CapsInForce(Feeder("f", CAP_KW, (), metered=True), outlook))

    def decide(self, part, ends_fallback=False, missed_s=math.inf):
        """A round grants this part of FIRM_KW and BOLD_KW."""
        self.part, firm_kw, bold_kw = part, part * FIRM_KW, part * BOLD_KW
        rows = np.outer([USUAL_KW, bold_kw, bold_kw - firm_kw, firm_kw], np.ones(DAY))
        self.live.follow(RoundChecked(FeedbackInputs(*rows, 1.0, True), ends_fallback, missed_s, CAP_KW))
        self.renew_signal()

    def draw_kw(self):
        is_charging = self.prices[int(self.now_s // 900) - FIRST] < 0.1 and not self.on_shares
        return LOAD_KW + is_charging * self.allowed_kw

    def run(self, seconds, is_silent=False):
        """The draw at each step of 5 s."""
        draws_kw = []
        for _ in range(seconds // 5):
            self.now_s += 5
            draws_kw.append(self.draw_kw())
            for meter_id in () if is_silent else self.meters:
                self.live.read(self.now_s, meter_id, self.now_s, draws_kw[-1] + self._rng.normal())
            self.renew_signal()
        return np.array(draws_kw)

    def fills_the_feeder_without_passing_the_cap(self):
        draws_kw = self.run(90)
        assert draws_kw.max() < CAP_KW and draws_kw[-1] > 0.95 * CAP_KW

    def renew_signal(self):
        if (sent := self.live.tick(self.now_s)) and sent.level is not None:
            self.allowed_kw = sent.level * self.part * (FIRM_KW if sent.firm_only else BOLD_KW)


@with_one_meter_or_two
@pytest.mark.parametrize("is_new_owner", [False, True])
def test_a_signal_that_comes_back_does_not_release_what_the_last_one_withheld(meters, is_new_owner):
    night = Night(meters)
    night.run(200)
    assert night.run(50, is_silent=True).max() < CAP_KW
    if is_new_owner:
        night.change_owner()
    night.fills_the_feeder_without_passing_the_cap()


@with_one_meter_or_two
def test_an_allowance_that_rises_adds_only_the_unused_headroom(meters):
    night = Night(meters, part=0.3)
    night.run(200)
    night.decide(1.0)
    night.fills_the_feeder_without_passing_the_cap()


@with_one_meter_or_two
def test_so_does_one_that_rises_before_a_new_owners_first_signal(meters):
    night = Night(meters, part=0.3)
    night.run(200)
    last = night.live.status(night.now_s)
    night.change_owner()
    sent, room_kw = Broadcast(last.level, last.firm_only), (last.firm_room_kw, last.bold_room_kw)
    night.live.resume(night.now_s + LIFE_S, sent, room_kw)
    night.decide(1.0)
    night.fills_the_feeder_without_passing_the_cap()


@with_one_meter_or_two
def test_farms_leave_their_shares_within_the_unused_headroom(meters):
    night = Night(meters)
    night.on_shares = True
    night.run(200)
    night.on_shares = False
    night.decide(1.0, ends_fallback=True)
    night.fills_the_feeder_without_passing_the_cap()


@with_one_meter_or_two
def test_the_cheap_hours_open_within_the_unused_headroom(meters):
    night = Night(meters, cheap_from=1)
    night.run(880)
    night.fills_the_feeder_without_passing_the_cap()


@pytest.mark.parametrize(("climbed_s", "silent_s"), [(10, 0), (20, 20)])
def test_headroom_that_a_level_has_taken_is_not_released_again_before_a_reading_shows_it(climbed_s, silent_s):
    night = Night(BOTH)
    night.run(200)
    night.decide(0.3)
    night.run(climbed_s)
    night.decide(1.0)
    assert night.run(silent_s, is_silent=True).max(initial=0) < CAP_KW
    night.fills_the_feeder_without_passing_the_cap()
