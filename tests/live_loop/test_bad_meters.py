"""The owner's live loop against a simple feeder, one of whose meters fails at every kind of moment."""

from collections import deque

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.alarms import AlarmKind
from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY, Feeder
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.limits.for_feedback import feedback_inputs
from lowmere.core.limits.settings import HOLDING_LEVEL
from lowmere.core.limits.state import CheckState
from lowmere.core.live.controller import FeederController
from lowmere.core.live.interface import CapsInForce, RoundChecked
from lowmere.core.live.reconciliation import Reconciliation
from lowmere.core.protocol.signal import LIFE_S
from tests.open_bugs import still_open

CAP_KW, IDLE_KW, FIRM_KW, BOLD_KW = 1000.0, 500.0, 200.0, 500.0  # the last two: what batteries would charge
FIRST = 20_000 * DAY
SETTLED = Reconciliation()


class Plant:
    """Load that is 30% over its usual level, so that bold charging alone would put the feeder at 115%."""

    def __init__(self, reconciliation=SETTLED, load_kw=1.3 * IDLE_KW, hungry=1.0, goes_by=2, noise=0.01):
        self.live, self.load_kw, self.hungry, self.noise = FeederController(), load_kw, hungry, noise
        outlook = RoundInputs(FIRST, FIRST, b"", b"", CAP_KW, pack(np.full(DAY, CAP_KW)))
        self.live.follow(CapsInForce(Feeder("f", CAP_KW, (), metered=True, meters=goes_by), outlook))
        self.decide(reconciliation)
        self.now_s, self.level, self.expires_s = FIRST * 900.0, None, 0.0
        self.draws_kw, self.charged_kw, self.firm_only, self.told = [], [], False, set()
        self.meters = {"main": lambda kw: kw, "second": lambda kw: kw}
        self.late_s, self._on_the_way, self._rngs = 5, deque(), {}

    def decide(self, reconciliation):
        rows = np.outer([IDLE_KW, BOLD_KW, BOLD_KW - FIRM_KW, FIRM_KW], np.ones(DAY))
        self.live.follow(
            RoundChecked(feedback_inputs(CheckState(live_rows=pack(rows), reconciliation=reconciliation)))
        )

    def run(self, seconds):
        for _ in range(seconds // 5):
            self.charged_kw.append(self._battery_kw())
            self.draws_kw.append(self.load_kw + self.charged_kw[-1])
            for name, spoil in self.meters.items():
                rng = self._rngs.setdefault(name, np.random.default_rng(len(self._rngs)))
                kw = spoil(self.draws_kw[-1] * (0.99 + self.noise * rng.normal()))
                if kw is not None:
                    self._on_the_way.append((name, self.now_s, kw))
            while self._on_the_way and self._on_the_way[0][1] + self.late_s <= self.now_s:
                self.live.read(self.now_s, *self._on_the_way.popleft())
            if sent := self.live.tick(self.now_s):
                (self.level, self.firm_only), self.expires_s = sent, self.now_s + LIFE_S
            self.told |= set(self.live.alarms(self.now_s))
            self.now_s += 5
        return self

    def with_second(self, is_there):
        if not is_there:
            del self.meters["second"]
        return self

    @property
    def has_signal(self):
        return self.level is not None and self.now_s < self.expires_s

    @property
    def is_on_firm(self):
        return not self.has_signal or self.firm_only

    @property
    def worst_mean_kw(self):
        return np.reshape(self.draws_kw, (-1, 180)).mean(1).max()

    def _battery_kw(self):
        """On firm they give nothing back, unlike real farms, so that the loop alone must keep the cap."""
        if not self.has_signal:
            return self.hungry * FIRM_KW
        span_kw = FIRM_KW if self.firm_only else BOLD_KW
        level = 1.0 if self.level > HOLDING_LEVEL else self.level
        return level * (self.hungry * span_kw if level > 0 else 0.7 * self.load_kw)


def test_sound_meters_keep_the_feeder_just_under_its_cap():
    plant = Plant().run(2700)
    assert np.mean(plant.draws_kw[180:]) > 0.975 * CAP_KW and plant.worst_mean_kw < CAP_KW
    assert not plant.told


@pytest.mark.parametrize("goes_by", [1, 2])
def test_one_meter_releases_nothing_beyond_firm_and_the_operator_is_told(goes_by):
    plant = Plant(goes_by=goes_by).with_second(False).run(900)
    assert max(plant.charged_kw) == FIRM_KW and plant.live.status(plant.now_s).firm_only
    assert {each.kind for each in plant.told} == {AlarmKind.SECOND_METER_MISSING}
    assert not plant.run(900).live.metering(FIRST + 2).is_reading


def test_one_meter_still_scales_firm_charging_down():
    plant = Plant(load_kw=900.0).with_second(False).run(1800)
    assert plant.worst_mean_kw < CAP_KW and 50 < np.mean(plant.charged_kw[180:]) < 100


def test_the_return_of_the_second_meter_does_not_release_all_of_bold_at_once():
    plant = Plant().with_second(False).run(300)
    plant.meters["second"] = lambda kw: kw
    assert not plant.run(600).is_on_firm and max(plant.draws_kw) < 1.02 * CAP_KW


def test_a_short_silence_of_both_meters_costs_only_its_own_length():
    plant = Plant(hungry=0.0).run(300)
    sound, plant.meters = plant.meters, {}
    plant.run(15).meters = sound
    plant.run(60).hungry = 1.0
    assert np.mean(plant.run(180).draws_kw[-24:]) > 0.95 * CAP_KW and not plant.told


@pytest.mark.parametrize("has_second", [True, False])
@pytest.mark.parametrize("hungry", [1.0, 0.3, 0.0])
def test_a_sudden_load_is_answered_within_30_s_whether_or_not_batteries_were_charging(hungry, has_second):
    plant = Plant(hungry=hungry).with_second(has_second).run(1200)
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
    "15% low": lambda kw: 0.85 * kw,
    "a third": lambda kw: kw / 3,
    "frozen": lambda kw: 970.0 + kw % 1,
    "nine times": lambda kw: 9 * kw,
}


def blames_main(plant):
    return any("feeder meter main" in each.text for each in plant.live.alarms(plant.now_s))


@pytest.mark.parametrize("how", FAILURES)
@pytest.mark.parametrize("into_s", [0, 5, 20, 60, 400, 850, 880, 895])
def test_a_failing_meter_causes_no_breach_while_the_other_is_sound(how, into_s):
    plant = Plant().run(900 + into_s)
    plant.meters["main"] = FAILURES[how]
    assert plant.run(2700 - into_s).worst_mean_kw < CAP_KW and min(plant.charged_kw) >= 0
    assert not any("second" in each.text for each in plant.told)
    assert blames_main(plant) or how == "frozen"  # which shows only once the draw changes


@pytest.mark.parametrize("how", FAILURES)
@pytest.mark.parametrize("into_s", [0, 5, 20, 60, 400, 850, 880, 895])
def test_a_lone_failing_meter_sends_farms_to_firm_before_any_breach(how, into_s):
    plant = Plant(goes_by=1).with_second(False).run(900 + into_s)
    fails_alone_without_a_breach(plant, how, into_s)


@pytest.mark.parametrize("how", FAILURES)
@pytest.mark.parametrize("into_s", [0, 5, 20, 60, 400, 850, 880, 895])
def test_so_does_one_that_fails_under_the_bold_allowance_as_the_other_is_lost(how, into_s):
    plant = Plant().run(900 + into_s)
    assert plant.charged_kw[-1] > FIRM_KW
    fails_alone_without_a_breach(plant.with_second(False), how, into_s)


def fails_alone_without_a_breach(plant, how, into_s):
    plant.meters["main"] = FAILURES[how]
    assert plant.run(45).is_on_firm
    since = len(plant.charged_kw)
    assert plant.run(2700 - 45 - into_s).is_on_firm and plant.worst_mean_kw < CAP_KW
    assert max(plant.charged_kw[since:]) <= FIRM_KW
    shown_kw = plant.live.status(plant.now_s).draw_kw
    is_misled = shown_kw is None or shown_kw != pytest.approx(plant.draws_kw[-1], rel=0.1)
    assert is_misled, "a fault that leaves the loop a true reading proves nothing"


@pytest.mark.parametrize("how", ["silent", "stuck"])
@pytest.mark.parametrize("into_s", [0, 5, 20, 60, 400, 850, 880, 895])
def test_the_signal_is_withdrawn_when_a_lone_meter_stops(how, into_s):
    plant = Plant(goes_by=1).with_second(False).run(900 + into_s)
    plant.meters["main"] = FAILURES[how]
    assert not plant.run(45).has_signal
    assert not plant.run(2700 - 45 - into_s).has_signal and plant.worst_mean_kw < CAP_KW


@pytest.mark.parametrize("how", [each for each in FAILURES if each != "frozen"])
def test_it_raises_an_alarm_and_is_used_again_once_it_is_sound(how):
    plant = Plant().run(1200)
    plant.meters["main"] = FAILURES[how]
    assert "main" in plant.run(120).live.alarms(plant.now_s)[0].text
    plant.meters["main"] = lambda kw: kw
    assert not plant.run(120).is_on_firm and not plant.live.alarms(plant.now_s)


@pytest.mark.parametrize("step", [0.08, -0.08])
def test_a_frozen_meter_is_found_after_one_step_of_8_percent(step):
    plant = Plant().run(1200)
    plant.meters["main"] = FAILURES["frozen"]
    plant.run(30).load_kw += step * CAP_KW
    assert "main does not follow" in plant.run(120).live.alarms(plant.now_s)[0].text and plant.is_on_firm


def test_a_frozen_meter_is_found_once_the_draw_changes_though_the_two_stay_close():
    plant = Plant().run(1200)
    plant.meters["main"] = FAILURES["frozen"]
    for step_kw in 45, -90, 90, -45:
        plant.run(30).load_kw += step_kw
    assert "main does not follow" in plant.run(60).live.alarms(plant.now_s)[0].text and plant.is_on_firm


@pytest.mark.parametrize(
    ("load_kw", "every_s", "gains"), [(960, 10, (0.5, 0.8)), (1100, 5, (0, 1)), (1100, 25, (0, 1))]
)
def test_a_meter_that_jumps_about_causes_no_breach_by_making_a_steady_one_seem_frozen(
    load_kw, every_s, gains
):
    plant = Plant(load_kw=load_kw, noise=0.0001).run(900)
    plant.meters["main"] = lambda kw: kw * gains[int(plant.now_s // every_s) % 2]
    assert plant.run(1800).worst_mean_kw < CAP_KW


@pytest.mark.parametrize("frozen_kw", [700, 960])
def test_a_meter_that_is_frozen_low_releases_nothing_when_the_sound_one_falls_silent(frozen_kw):
    """With no signal, farms keep to what the last one had withheld."""
    plant, rng = Plant(load_kw=900).run(900), np.random.default_rng(0)
    plant.meters["main"] = lambda _: frozen_kw + 0.01 * rng.random()
    for plant.load_kw in 900, 1100, 900:
        plant.run(300)
    assert plant.charged_kw[-1] < FIRM_KW / 2 and plant.live.status(plant.now_s).meters["main"] == "frozen"
    plant.with_second(False)
    while plant.run(5).has_signal:
        assert plant.draws_kw[-1] < 1.02 * CAP_KW and len(plant.draws_kw) < 720
    assert plant.run(300).live.status(plant.now_s).meters["main"] == "frozen" and not plant.has_signal


@pytest.mark.parametrize("has_second", [True, False])
@pytest.mark.parametrize("how", ["half", "reversed", "15% low", "a third"])
def test_one_that_failed_while_the_draw_was_too_small_to_show_it(how, has_second):
    plant = Plant(load_kw=20.0, hungry=0.0).with_second(has_second).run(300)
    plant.meters["main"] = FAILURES[how]
    plant.run(600).load_kw, plant.hungry = 1.3 * IDLE_KW, 1.0
    assert plant.run(1800).worst_mean_kw < CAP_KW
    assert blames_main(plant) if has_second else plant.is_on_firm


@pytest.mark.parametrize("how", ["15% low", "a phase lost", "a third", "reversed"])
def test_one_that_fails_during_a_silence(how):
    plant = Plant().run(1000)
    plant.meters["main"] = FAILURES["silent"]
    plant.run(20).meters["main"] = FAILURES[how]
    assert blames_main(plant.run(120)) and plant.run(1560).worst_mean_kw < CAP_KW


def test_a_meter_that_reads_nine_times_too_high_is_not_believed_again_at_a_low_draw():
    plant = Plant().run(900)
    plant.meters["main"] = FAILURES["nine times"]
    plant.run(900).load_kw, plant.hungry = 150.0, 0.0
    assert min(plant.run(1800).charged_kw) >= 0 and plant.live.measured_kw(FIRST + 4).max() < CAP_KW


def test_a_new_owner_does_not_blame_the_meter_when_the_last_owners_signal_lapses():
    live = Plant().live
    for index, kw in enumerate([980.0, 979.0, 620.0, 621.0, 622.0, 623.0, 624.0, 780.0]):
        for name in "main", "second":
            live.read(300.0 + 5 * index, name, 300.0 + 5 * index, kw)
        assert live.status(300.0 + 5 * index).meters == {"main": None, "second": None}


def test_a_new_owner_waits_a_moment_for_the_second_meter():
    live = Plant().live
    live.read(300.0, "main", 300.0, 980.0)
    assert live.tick(300.0) is None
    live.read(300.5, "second", 300.5, 980.0)
    assert not live.tick(300.5).firm_only


@pytest.mark.parametrize("period_s", [1, 5])
@pytest.mark.parametrize("noises", [(0.01, 0.01), (0.01, 0.0005)])
@pytest.mark.parametrize(("mean_kw", "spike_kw"), [(950, 0), (500, 400), (-600, 0), (-200, 400), (3, 0)])
def test_sound_meters_raise_no_alarm_on_steady_spiky_or_exporting_feeders(
    mean_kw, spike_kw, noises, period_s
):
    """They are 2% apart, and one is 3 s behind the other without saying so."""
    live, rng, seconds = Plant().live, np.random.default_rng(1), 2 * 3600
    is_on = np.cumsum(rng.random(seconds) < 1 / 20) % 2
    draw_kw = mean_kw + spike_kw * is_on
    for second in range(3, seconds, period_s):
        for name, gain, noise, lag in zip("ab", (0.99, 1.01), noises, (0, 3), strict=True):
            live.read(second, name, second, draw_kw[second - lag] * rng.normal(gain, noise))
        assert not live.tick(second).firm_only and not live.alarms(second)


def test_a_late_meter():
    plant = Plant().run(1200)
    plant.late_s = 60
    assert not plant.run(30).has_signal and not plant.run(570).has_signal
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


def test_a_reading_that_came_after_the_last_tick_is_not_taken_for_silence():
    plant = Plant().run(900)
    plant.meters["main"] = FAILURES["15% low"]
    plant.run(120).live.read(plant.now_s, "main", plant.now_s, 0.85 * plant.draws_kw[-1])
    (alarm,) = plant.live.metering(FIRST + 1).alarms
    assert "main reads less than another meter" in alarm.text


@pytest.mark.parametrize(
    ("load_kw", "verdict"), [(900.0, "may have been breached"), (5000.0, "was breached")]
)
def test_a_breach_that_only_the_higher_of_two_meters_shows_is_told_as_doubtful(load_kw, verdict):
    plant = Plant(load_kw=load_kw)
    plant.meters["main"] = lambda kw: 1.5 * kw
    plant._battery_kw = lambda: 0.0  # They are empty.
    assert verdict in plant.run(910).live.metering(FIRST + 1).alarms[0].text


@pytest.mark.xfail(
    strict=True, reason="only a round can show an error that both meters share: known-issues.md"
)
@pytest.mark.parametrize("jump_kw", [0, 100], ids=["steady", "demand jumps"])
def test_two_meters_that_read_low_together_cause_no_breach(jump_kw):
    plant = Plant().run(900)
    plant.meters = dict.fromkeys(plant.meters, FAILURES["15% low"])
    plant.load_kw += jump_kw
    assert plant.run(900).worst_mean_kw < CAP_KW


def test_two_meters_that_read_low_together_give_the_readings_of_sound_ones_on_a_lighter_feeder():
    low, sound = Plant(), Plant(load_kw=0.85 * 1.3 * IDLE_KW, hungry=0.85)
    low.meters = dict.fromkeys(low.meters, FAILURES["15% low"])
    assert 0.85 * np.array(low.run(1800).draws_kw) == pytest.approx(sound.run(1800).draws_kw)
    assert sound.worst_mean_kw < CAP_KW < low.worst_mean_kw


def dated_as_new(late_s):
    readings_kw = deque(maxlen=late_s // 5 + 1)
    return lambda kw: readings_kw.append(kw) or readings_kw[0]


@pytest.mark.parametrize("names", ["main", pytest.param("main second", marks=still_open("no date shows it"))])
def test_gateways_that_hide_their_delay_do_not_make_the_feeder_swing(names):
    plant = Plant().run(900)
    plant.meters |= {name: dated_as_new(60) for name in names.split()}
    plant.run(300).load_kw += 200
    assert max(plant.run(1500).draws_kw[-180:]) < 1.05 * CAP_KW
