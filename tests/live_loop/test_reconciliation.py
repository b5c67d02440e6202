"""The feeder's meter against the farms' summed draw."""

import numpy as np
import pytest
from pytest import approx

from lowmere.alarms import AlarmKind
from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.limits.check import CapCheck
from lowmere.core.limits.fleet_bounds import Group, OverListing
from lowmere.core.limits.for_feedback import farms_draw
from lowmere.core.limits.scales import DAY_PARTS
from lowmere.core.limits.state import CheckState, dump_state, load_state
from lowmere.core.limits.uninstalled import Uninstalled
from lowmere.core.live.controller import FeederController
from lowmere.core.live.reconciliation import FarmsDraw, Reconciliation, reconciled
from lowmere.lab.fleet.synthetic import generate
from tests.open_bugs import still_open

CAP_KW, NOISE_KW, FIRST = 10_000.0, 150.0, 20_000 * DAY


def group(count, each_kw):
    """Farms with a peak of `each_kw`, and batteries of half that."""
    sizes = np.full(count, each_kw)
    return Group(sizes, sizes / 2, sizes, np.tile(sizes[:, None], DAY_PARTS))


def exactly(draw_kw):
    return FarmsDraw(*np.full((3, 4), draw_kw), NOISE_KW, 0.0)


class Feeder:
    """Farms of one size, any of which can move the sum by twice its part of the cap."""

    def __init__(self, farms=200, seed=0):
        self.found, self.now, self._rng = Reconciliation(), FIRST, np.random.default_rng(seed)
        self.alarms, self._farms = [], farms

    def run(self, hours, gain=0.99, other_kw=lambda hour: 0.0, lie_kw=0.0, absent=0.0, absent_draw=1.0):
        """`absent_draw` is what each absent farm draws, over what a checked one does."""
        each_kw, away = CAP_KW / self._farms, round(absent * self._farms)
        groups = group(self._farms - away, each_kw), group(away, each_kw)
        for _ in range(hours):
            farm_kw = self._rng.uniform(0.3, 0.95, 4) * each_kw
            checked_kw = (self._farms - away) * farm_kw
            meter_kw = gain * (checked_kw + away * absent_draw * farm_kw + other_kw(self.now % DAY // 4))
            summed_kw = checked_kw + lie_kw + self._rng.exponential(NOISE_KW, 4)
            self.now += 4
            farms = farms_draw(summed_kw, NOISE_KW, *groups, 2 * each_kw, self.now)
            self.found = reconciled(self.found, self.now, meter_kw, farms, CAP_KW)
            self.alarms += self.found.alarms(CAP_KW)
        return self.found

    def kinds(self):
        return {alarm.kind for alarm in self.alarms}


def village_kw(hour):
    return 700.0


@pytest.mark.parametrize("absent", [0.0, 0.02, 0.3])
def test_a_sound_meter_raises_no_alarm_in_a_month_and_costs_little(absent):
    feeder = Feeder()
    found = feeder.run(720, absent=absent)
    assert not feeder.alarms and found.other_load_kw().max() < 0.015 * CAP_KW
    assert found.correction < 1.005


@pytest.mark.parametrize("absent_draw", [0.0, 1.5])
@pytest.mark.parametrize("away", [1, 3, 12])
def test_whatever_a_small_feeders_absent_farms_draw_is_not_held_against_the_meter(away, absent_draw):
    feeder = Feeder(farms=30)
    feeder.run(48, other_kw=village_kw)
    found = feeder.run(336, other_kw=village_kw, absent=away / 30, absent_draw=absent_draw)
    assert not feeder.alarms and found.correction < 1.01


def test_a_new_meter_that_is_a_little_low_is_corrected_within_a_day():
    assert 0.96 * Feeder().run(24, gain=0.96).correction > 0.985


def test_a_slow_drift_is_corrected_as_it_grows_and_then_told():
    feeder = Feeder()
    for gain in np.linspace(0.99, 0.95, 600):
        assert gain * feeder.run(1, gain).correction > 0.982
    assert feeder.alarms[-1].kind == AlarmKind.SUM_ABOVE_METER


@pytest.mark.parametrize(("farms", "absent", "within_h"), [(10, 0.0, 3), (200, 0.0, 3), (900, 0.05, 3)])
def test_an_error_that_other_load_would_hide_is_told_and_stays_corrected(farms, absent, within_h):
    feeder = Feeder(farms)
    feeder.run(72, other_kw=village_kw, absent=absent)
    assert not feeder.alarms
    feeder.run(within_h, 0.9, village_kw, absent=absent)
    hours = [feeder.run(1, 0.9, village_kw, absent=absent) for _ in range(336)]
    assert all(found.alarms(CAP_KW) for found in hours)
    assert [0.9 * found.correction for found in hours] == approx([1.0] * 336, abs=0.035)
    feeder.run(within_h, other_kw=village_kw, absent=absent)
    assert not feeder.found.alarms(CAP_KW)


@still_open("a shared error of 10% can take over three hours to be told")
def test_such_an_error_is_told_as_soon_where_the_other_load_was_learned_too_low():
    feeder = Feeder(900, seed=4)
    feeder.run(72, other_kw=village_kw, absent=0.05)
    assert feeder.run(3, 0.9, village_kw, absent=0.05).alarms(CAP_KW)


@pytest.mark.parametrize("gain", [0.85, 0.5, 0.0, -1.0])
def test_a_meter_that_is_far_too_low_is_caught_in_one_round_and_trusted_again_when_sound(gain):
    feeder = Feeder()
    feeder.run(48)
    assert feeder.run(1, gain).short_kw > 0 and "not used" in feeder.alarms[-1].text
    assert feeder.run(11, gain).short_kw > 0
    after = feeder.run(1)
    assert not after.short_kw and after.correction < 1.005


@pytest.mark.parametrize(("farms", "withholds_bold"), [(200, False), (15, False), (6, True)])
def test_one_farms_false_draw_is_not_blamed_on_the_meter(farms, withholds_bold):
    feeder = Feeder(farms)
    feeder.run(48)
    hours = [feeder.run(1, lie_kw=2 * CAP_KW / farms) for _ in range(72)]
    assert feeder.kinds() <= {AlarmKind.SUM_ABOVE_METER}
    assert all("a farm overstates its draw" in alarm.text for alarm in feeder.alarms)
    assert any(found.short_kw for found in hours) == withholds_bold


@pytest.mark.parametrize(("gain", "is_confirmed"), [(0.99, True), (2 / 3, False), (0.5, False)])
def test_a_small_draw_is_enough_to_confirm_a_sound_meter_and_no_other(gain, is_confirmed):
    """With the least noise that a sum can have, which flatters a low meter most."""
    for draw_kw in np.linspace(0.11, 0.2, 10) * CAP_KW:
        hour = np.full(4, gain * draw_kw), exactly(draw_kw - NOISE_KW), CAP_KW
        assert (not reconciled(Reconciliation(short_kw=900.0), FIRST, *hour).short_kw) == is_confirmed


def test_load_that_is_no_members_is_reserved_for_at_its_time_of_day():
    found = Feeder().run(96, gain=1.0, other_kw=lambda hour: 1500.0 if 17 <= hour < 21 else 400.0)
    assert found.other_load_kw()[68:84] == approx(1500, abs=200)
    assert found.other_load_kw()[:68] == approx(400, abs=200)


def test_load_beyond_a_listing_is_not_reserved_for_a_second_time():
    checked = group(200, 50.0)
    checked.over_listing = OverListing(np.full((1, DAY_PARTS), 2050.0), np.array([50.0]))
    farms = farms_draw(np.full(4, 5000 + NOISE_KW), NOISE_KW, checked, group(0, 50.0), 100.0, FIRST)
    assert not reconciled(Reconciliation(), FIRST, np.full(4, 7000.0), farms, CAP_KW).other_load_kw().any()


def test_a_sum_that_is_too_low_is_told_and_reserved_for_in_the_same_round():
    feeder = Feeder()
    feeder.run(48, gain=1.0)
    assert feeder.run(1, gain=1.0, lie_kw=-2000).other_load_kw().min() > 1500
    assert "false" in feeder.alarms[-1].text


@pytest.mark.parametrize(("gain", "hours"), [(9, 1), (3, 24)])
def test_wild_readings_teach_nothing(gain, hours):
    feeder = Feeder()
    feeder.run(42, other_kw=village_kw)
    feeder.run(hours, gain, village_kw)
    feeder.alarms.clear()
    assert all(feeder.run(1, other_kw=village_kw).other_load_kw().max() < 1000 for _ in range(48))
    assert not feeder.alarms


def test_a_wild_reading_is_not_reserved_for_once_the_meter_is_silent():
    found = reconciled(Reconciliation(), FIRST, np.full(4, 45_000.0), exactly(5000.0), CAP_KW)
    found = reconciled(found, FIRST + 4, np.full(4, np.nan), exactly(5000.0), CAP_KW)
    assert not found.other_load_kw().any()


def test_revoking_a_meter_clears_what_was_learned_once():
    feeder = Feeder()
    feeder.run(96, gain=3)
    feeder.found = feeder.found.without(("stolen",), feeder.now)
    assert not feeder.found.other_load_kw().any()
    learned = feeder.run(24, other_kw=village_kw)
    assert learned.without(("stolen",), feeder.now) == learned
    rejoined = learned.without((), feeder.now)
    assert rejoined.other_load_kw().any() and not rejoined.without(("stolen",), FIRST).other_load_kw().any()


def test_the_check_forgets_the_other_load_once_the_owner_hears_of_a_revocation():
    (feeder,), live = generate(8, days=8, meter=True).feeders, FeederController()
    outlook = RoundInputs(FIRST, FIRST, b"", b"", feeder.cap_kw, pack(np.full(DAY, feeder.cap_kw)))
    cap_check = CapCheck(feeder)
    state = dump_state(CheckState(reconciliation=Reconciliation(other_kw=pack(np.full(24, feeder.cap_kw)))))
    trial = cap_check.propose(state, outlook, {})

    def other_kw():
        found = cap_check.check(trial, trial.candidates[-1], outlook, (), None, live.metering(FIRST))
        return load_state(found.state).reconciliation.other_load_kw().max()

    assert other_kw() == feeder.cap_kw
    live.revoked = ("stolen",)
    assert other_kw() == 0


def test_an_interval_is_counted_once_however_short_the_rounds():
    hour = np.full(4, 5000.0), exactly(5000.0), CAP_KW
    once = reconciled(Reconciliation(), FIRST, *hour)
    assert reconciled(once, FIRST, *hour) == once


def test_one_hours_unlucky_noise_is_allowed_for_in_that_round_and_accuses_no_meter():
    """Noise of 4.5 times its mean comes about once in 50,000 hours, or every few weeks on 100 feeders."""
    found = Feeder().run(48)
    for hour, noises in enumerate([4.5, 1, 1, 1, 1, 1]):
        draw_kw = exactly(4000.0 + (noises - 1) * NOISE_KW)
        found = reconciled(found, found.through + 4, np.full(4, 3960.0), draw_kw, CAP_KW)
        assert not found.alarms(CAP_KW) and (found.correction > 1.05) == (hour == 0)


@pytest.mark.parametrize("unknown_kw", [0, pytest.param(6000, marks=still_open("they may just draw less"))])
def test_meters_that_read_a_quarter_low_are_found_beside_uninstalled_sites(unknown_kw):
    found, uninstalled = Reconciliation(), Uninstalled(stated_kw=unknown_kw)
    for now in range(FIRST, FIRST + DAY, 4):
        farms = uninstalled.widened(exactly(4000.0), now)
        found = reconciled(found, now, np.full(4, 0.75 * (4000 + 0.8 * unknown_kw)), farms, CAP_KW)
    assert found.alarms(CAP_KW)
