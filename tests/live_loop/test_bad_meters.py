"""The owner's live loop against a simple feeder, whose meter fails at every kind of moment."""

from collections import deque

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.grid.arrays import pack
from lowmere.grid.feeder import Feeder
from lowmere.grid.outlook import Outlook
from lowmere.grid.site import DAY
from lowmere.limits.meter_guard import MeterGuard
from lowmere.limits.reconciliation import Reconciliation
from lowmere.limits.state import State, dump_state
from lowmere.protocol.live import LiveLoop
from lowmere.protocol.signal import LIFE_S

CAP_KW, IDLE_KW, FIRM_KW, BOLD_KW = 1000.0, 500.0, 200.0, 500.0  # the last two: what batteries would charge
FIRST = 20_000 * DAY
SETTLED = Reconciliation(weight=1e9)


class Plant:
    """Load that is 30% over its usual level, so that bold charging alone would put the feeder at 115%."""

    def __init__(self, reconciliation=SETTLED, load_kw=1.3 * IDLE_KW, hungry=1.0):
        self.live, self.load_kw, self.hungry = LiveLoop(), load_kw, hungry
        outlook = Outlook(FIRST, FIRST, b"", b"", CAP_KW, pack(np.full(DAY, CAP_KW)))
        self.live.begin(Feeder("f", CAP_KW, (), metered=True), outlook)
        self.decide(reconciliation)
        self.now_s, self.level, self.expires_s = FIRST * 900.0, None, 0.0
        self.draws_kw, self.charged_kw = [], []
        self.meters = {"main": lambda kw: kw}
        self.late_s, self._on_the_way, self._rng = 5, deque(), np.random.default_rng(0)

    def decide(self, reconciliation):
        rows = np.outer([IDLE_KW, BOLD_KW, BOLD_KW - FIRM_KW, FIRM_KW], np.ones(DAY))
        self.live.follow(dump_state(State(live_rows=pack(rows), reconciliation=reconciliation)))

    def run(self, seconds):
        for _ in range(seconds // 5):
            self.charged_kw.append(self._battery_kw())
            self.draws_kw.append(self.load_kw + self.charged_kw[-1])
            for name, spoil in self.meters.items():
                kw = spoil(self.draws_kw[-1] * (0.99 + 0.01 * self._rng.normal()))
                if kw is not None:
                    self._on_the_way.append((name, self.now_s, kw))
            while self._on_the_way and self._on_the_way[0][1] + self.late_s <= self.now_s:
                self.live.read(self.now_s, *self._on_the_way.popleft())
            if sent := self.live.tick(self.now_s):
                self.level, self.expires_s = sent.level, self.now_s + LIFE_S
            self.now_s += 5
        return self

    @property
    def is_on_firm(self):
        return self.level is None or self.now_s >= self.expires_s

    @property
    def worst_mean_kw(self):
        return np.reshape(self.draws_kw, (-1, 180)).mean(1).max()

    def _battery_kw(self):
        """On firm they give nothing back, unlike real farms, so that the loop alone must keep the cap."""
        if self.is_on_firm:
            return self.hungry * FIRM_KW
        return self.level * (self.hungry * BOLD_KW if self.level > 0 else 0.7 * self.load_kw)


def test_a_sound_meter_keeps_the_feeder_just_under_its_cap():
    plant = Plant().run(2700)
    assert np.mean(plant.draws_kw[180:]) > 0.975 * CAP_KW and plant.worst_mean_kw < CAP_KW
    assert not plant.live.alarms(plant.now_s)


@pytest.mark.parametrize("hungry", [1.0, 0.3, 0.0])
def test_a_sudden_load_is_answered_within_30_s_whether_or_not_batteries_were_charging(hungry):
    plant = Plant(hungry=hungry).run(1200)
    plant.load_kw = 1.15 * CAP_KW
    assert plant.run(35).draws_kw[-1] < CAP_KW
    assert np.mean(plant.run(300).draws_kw[-60:]) < CAP_KW


FAILURES = {
    "silent": lambda kw: None,
    "stuck": lambda kw: 900.0,
    "half": lambda kw: kw / 2,
    "a phase lost": lambda kw: kw * 2 / 3,
    "reversed": lambda kw: -kw,
    "a thousandth": lambda kw: kw / 1000,
}


@pytest.mark.parametrize("how", FAILURES)
@pytest.mark.parametrize("into_s", [0, 5, 20, 60, 400, 850, 880, 895])
def test_a_failing_meter_sends_farms_to_firm_before_any_breach(how, into_s):
    plant = Plant().run(900 + into_s)
    plant.meters["main"] = FAILURES[how]
    assert plant.run(45).is_on_firm
    assert plant.run(2700 - 45 - into_s).is_on_firm and plant.worst_mean_kw < CAP_KW


@pytest.mark.parametrize("how", FAILURES)
def test_it_raises_an_alarm_and_is_used_again_once_it_is_sound(how):
    plant = Plant().run(1200)
    plant.meters["main"] = FAILURES[how]
    assert "main" in plant.run(120).live.alarms(plant.now_s)[0].text
    plant.meters["main"] = lambda kw: kw
    plant.run(1380).decide(replace(SETTLED, confirmed=FIRST + 2))
    assert not plant.run(30).is_on_firm and not plant.live.alarms(plant.now_s)


@pytest.mark.parametrize("how", ["half", "reversed"])
def test_one_that_failed_while_the_draw_was_too_small_to_show_it(how):
    plant = Plant(load_kw=20.0, hungry=0.0).run(300)
    plant.meters["main"] = FAILURES[how]
    plant.run(600).load_kw, plant.hungry = 1.3 * IDLE_KW, 1.0
    assert plant.run(1800).is_on_firm and plant.worst_mean_kw < CAP_KW


def test_a_new_owner_does_not_blame_the_meter_when_the_last_owners_signal_lapses():
    guard = MeterGuard()
    for index, kw in enumerate([980.0, 979.0, 620.0, 621.0, 622.0, 623.0, 624.0, 780.0]):
        guard.note(300.0 + 5 * index, 300.0 + 5 * index, kw, CAP_KW, level=0.9)
        assert guard.fault(300.0 + 5 * index) is None


def test_a_late_meter():
    plant = Plant().run(1200)
    plant.late_s = 60
    assert plant.run(30).is_on_firm and plant.run(570).is_on_firm
    assert "late" in plant.live.alarms(plant.now_s)[0].text


def test_with_two_meters_the_higher_counts_and_one_may_fail():
    plant = Plant()
    plant.meters = {"low": lambda kw: 0.9 * kw, "main": lambda kw: kw}
    assert plant.run(1800).worst_mean_kw < CAP_KW
    plant.meters["low"] = FAILURES["half"]
    assert not plant.run(1800).is_on_firm and plant.worst_mean_kw < CAP_KW


def test_a_meter_that_the_farms_contradict_is_not_used():
    plant = Plant().run(900)
    plant.decide(replace(SETTLED, short_kw=300.0))
    assert plant.run(5).is_on_firm


def test_an_interval_over_the_cap_is_shown():
    plant = Plant(load_kw=5 * CAP_KW).run(910)
    (alarm,) = plant.live.metering(FIRST + 1).alarms
    assert "the cap of 1000 kW was breached: from 00:00" in alarm.text
