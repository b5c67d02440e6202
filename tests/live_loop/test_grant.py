"""A farm's grant, in the compiled control step."""

import math

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from pytest import approx

from lowmere.core.control.grant import CLIMB_S, LIFE_S, NO_SIGNAL, HeardSignal
from lowmere.core.control.meter_validator import SiteRatings
from lowmere.core.control.planner import BatteryParams, Targets
from lowmere.core.control.step import Bounds, StepInputs, turn
from lowmere.core.control.tracking import new_states

BATTERY_KW, LOAD_KW, ALLOWANCE_KW, AWARD_KW = 100.0, 40.0, 20.0, 60.0  # the last two: of charging
HUNGRY, BOUNDS = Targets(math.inf, 400.0, 400.0), Bounds(LOAD_KW + ALLOWANCE_KW, LOAD_KW + AWARD_KW)


class Farm:
    """It boots at the start of an interval, and samples every second."""

    def __init__(self, targets=HUNGRY, bounds=BOUNDS, load_kw=LOAD_KW, delay_s=0):
        self.inputs, self.load_kw = (
            StepInputs(targets, bounds, BatteryParams(400.0, BATTERY_KW, 0.95, 0.0)),
            load_kw,
        )
        self.state, self.now_s, self.signal = new_states(1)[0], 9e8, NO_SIGNAL
        self.setpoints_kw, self.delay_s, self.is_stalled = [0.0] * (1 + delay_s), delay_s, False

    def run(self, seconds):
        """The setpoint in each second."""
        for _ in range(seconds):
            power_kw = 0.0 if self.is_stalled else self.setpoints_kw[-1 - self.delay_s]
            grid_kw = self.load_kw + power_kw + self.now_s % 2 * 1e-6
            figures, ratings = (grid_kw, 100.0, power_kw, 50.0), SiteRatings(BATTERY_KW, 100.0, 200.0)
            turn(self.state, (self.now_s, self.now_s), figures, ratings, self.inputs, self.signal)
            self.setpoints_kw.append(float(self.state["setpoint_kw"]))
            self.now_s += 1
        return np.array(self.setpoints_kw[-seconds:])

    def hear(self, age_s=0.0, seconds=10, **fields):
        """The setpoint `seconds` after a signal."""
        self.signal = HeardSignal(self.now_s - age_s, response_s=self.delay_s + 2.0)._replace(**fields)
        return self.run(seconds)[-1]


def test_it_is_zero_at_boot_and_then_climbs_slowly_to_the_fallback_allowance():
    setpoints_kw = Farm().run(200)
    assert not setpoints_kw[: int(LIFE_S)].any() and setpoints_kw[-1] == approx(ALLOWANCE_KW)
    assert np.diff(setpoints_kw).max() <= BATTERY_KW / CLIMB_S + 1e-5


def test_a_signal_that_lapsed_before_the_boot_does_not_hasten_the_climb():
    assert Farm().hear(age_s=600, increment=1.0, seconds=20) == 0


def test_increments_add_up_to_the_award_and_a_cut_takes_its_part():
    farm = Farm()
    assert [farm.hear(increment=0.25) for _ in range(3)] == approx([25, 50, AWARD_KW])
    assert farm.hear(cut=0.25) == approx(45) and farm.hear() == approx(45)


@pytest.mark.parametrize(("increment", "expected_kw"), [(0.1, 0), (0.39, 0), (0.41, 41), (1.0, BATTERY_KW)])
def test_a_grant_too_small_for_a_mix_of_dear_surplus_and_cheap_import_is_left_unused(increment, expected_kw):
    prices = {"import_price": 0.1, "export_price": 0.5}
    targets = Targets(math.inf, 0.0, 400.0, **prices, little_surplus_kwh=400.0, surplus_part=0.25)
    assert Farm(targets, load_kw=-10.0).hear(increment=increment) == approx(expected_kw)


def test_a_signal_that_releases_no_award_only_keeps_the_farm_under_its_allowance():
    farm = Farm()
    assert [farm.hear(increment=0.15, releases_awards=False) for _ in range(2)] == approx([15, ALLOWANCE_KW])


def test_a_signal_asks_for_no_charging_that_the_plan_does_not_want_and_unused_increments_do_not_add_up():
    farm = Farm(Targets())
    assert [farm.hear(increment=0.1) for _ in range(5)] == [0] * 5
    farm.inputs = farm.inputs._replace(targets=HUNGRY)
    assert not farm.run(5).any() and farm.hear(increment=0.1) == approx(10)


@pytest.mark.parametrize(("increment", "later_kw"), [(0.1, 5), (0.99, 5), (1.0, AWARD_KW)])
def test_room_that_a_farm_did_not_take_at_once_is_gone_unless_all_batteries_fit(increment, later_kw):
    farm = Farm(load_kw=LOAD_KW + AWARD_KW - 5)
    assert farm.hear(increment=increment, seconds=2) == approx(5, abs=0.01)
    farm.load_kw = LOAD_KW
    assert farm.run(22).max() == approx(later_kw, abs=0.01)
    assert farm.state["grant_kw"] == approx(increment * BATTERY_KW), (
        "or the farmer's page would blame the feeder"
    )


def test_a_repeated_or_earlier_signal_adds_nothing():
    farm = Farm()
    farm.hear(increment=0.1, seconds=5)
    first = farm.signal
    assert farm.hear(increment=0.1, seconds=5) == approx(20)
    for signal in first, farm.signal:
        farm.signal = signal
        assert farm.run(3)[-1] == approx(20)


def test_a_signal_that_comes_late_still_cuts_but_adds_nothing():
    farm = Farm()
    farm.hear(increment=0.4, seconds=20)
    assert farm.hear(age_s=15, increment=0.2, seconds=2) == approx(40)
    assert farm.hear(age_s=15, cut=0.5, seconds=2) == approx(20)


def test_power_that_a_stalled_battery_did_not_take_is_no_longer_its_own():
    farm = Farm()
    farm.hear(increment=0.5)
    farm.is_stalled = True
    farm.run(3)
    farm.is_stalled = False
    farm.run(2)
    assert farm.hear(increment=0.1, reading_age_s=4.0) == approx(10)


def test_a_slow_battery_keeps_the_increments_on_their_way_and_a_repeated_cut_does_not_compound():
    farm = Farm(delay_s=30)
    assert [farm.hear(increment=0.1) for _ in range(4)] == approx([10, 20, 30, 40])
    assert [farm.hear() for _ in range(4)] == approx([40] * 4)
    assert [farm.hear(cut=0.5) for _ in range(3)] == approx([20] * 3)


def test_discharge_builds_on_measured_power_is_given_up_in_steps_and_never_exports():
    farm = Farm()
    steps = 0.1, 0.1, 0.0, -0.15, 0.9, -0.9
    assert [farm.hear(cut=1.0, discharge=each) for each in steps] == approx([-10, -20, -20, -5, -LOAD_KW, 0])


def test_discharge_for_the_feeder_spares_the_backup():
    assert Farm(bounds=BOUNDS._replace(backup_kwh=50.0)).hear(cut=1.0, discharge=1.0) == 0


@pytest.mark.parametrize(("fields", "kw"), [({"cut": 0.5}, 15), ({"cut": 1.0, "discharge": 0.5}, 0)])
def test_its_own_surplus_is_stored_with_no_signal_but_gives_way_to_one(fields, kw):
    farm = Farm(load_kw=-30.0, bounds=Bounds(0.0, 50.0))
    assert farm.run(120)[-1] == approx(30)
    assert farm.hear(**fields) == approx(kw)


@pytest.mark.parametrize("allowance_kw", [ALLOWANCE_KW, -math.inf])
def test_a_lapse_leaves_the_fallback_allowance_and_asks_nothing_back(allowance_kw):
    farm = Farm(bounds=BOUNDS._replace(allowance_kw=LOAD_KW + allowance_kw))
    for _ in range(30):
        farm.hear(increment=1.0)
    assert farm.run(500)[int(LIFE_S) - 10 :] == approx(max(allowance_kw, 0.0), abs=1e-3)


def test_a_farm_does_not_climb_for_as_long_as_its_last_signal_said():
    farm = Farm()
    farm.hear(increment=0.05, pause_s=600.0)
    assert farm.run(600) == approx(5) and farm.run(120)[-1] == approx(ALLOWANCE_KW)


PARTS = st.floats(0, 1)
SIGNALS = st.fixed_dictionaries(
    {"age_s": st.floats(0, 40), "seconds": st.integers(1, 40), "releases_awards": st.booleans()},
    optional={
        "cut": PARTS,
        "increment": PARTS,
        "discharge": st.floats(-1, 1),
        "reading_age_s": st.floats(0, 99),
    },
)


@settings(deadline=None, derandomize=True)
@given(st.lists(SIGNALS, max_size=30))
def test_no_signals_release_more_than_the_award_their_increments_or_the_allowance_once_they_lapse(signals):
    farm, newest_s = Farm(), -math.inf
    for fields in signals:
        before_kw, newest_s = max(farm.setpoints_kw[-1], 0.0), max(newest_s, farm.now_s - fields["age_s"])
        was_granted_kw, seconds = float(farm.state["grant_kw"]), fields["seconds"]
        farm.hear(**fields)
        setpoints_kw = np.array(farm.setpoints_kw[-seconds:])
        has_lapsed = farm.now_s - seconds + np.arange(seconds) >= newest_s + LIFE_S
        assert (
            setpoints_kw.max() <= AWARD_KW + 1e-6 and (setpoints_kw[has_lapsed] <= ALLOWANCE_KW + 1e-6).all()
        )
        most_kw = max(before_kw + BATTERY_KW * fields.get("increment", 0.0), was_granted_kw)
        assert (setpoints_kw[~has_lapsed] <= most_kw + 1e-6).all()


def test_a_farm_that_boots_in_mid_charge_as_its_load_rises_keeps_to_its_award_at_every_sample():
    farm = Farm()
    farm.setpoints_kw = [25.0]
    farm.run(1)
    farm.load_kw += 25
    farm.run(3)
    assert farm.hear(increment=1.0, seconds=1) <= AWARD_KW - 25 + 0.01
    assert farm.hear(increment=1.0, seconds=20) == approx(AWARD_KW - 25, abs=0.01)


METERED = BOUNDS._replace(measured_kw=200.0)


def test_beyond_its_award_a_farm_takes_a_quarter_of_each_increment_that_two_meters_give():
    farm = Farm(bounds=METERED)
    granted_kw = [farm.hear(increment=0.4, reading_age_s=5.0) for _ in range(4)]
    assert granted_kw == approx([40, AWARD_KW + 5, AWARD_KW + 15, AWARD_KW + 25], abs=0.1)


@pytest.mark.parametrize(
    ("bounds", "signal", "most_kw"),
    [
        (METERED, {"reading_age_s": 23.0}, AWARD_KW),
        (METERED, {"releases_awards": False}, ALLOWANCE_KW),
        (BOUNDS, {}, AWARD_KW),
    ],
    ids=["by the live sum", "by one meter", "with no bids in the sum"],
)
def test_no_other_signal_releases_room_beyond_the_award(bounds, signal, most_kw):
    farm = Farm(bounds=bounds)
    assert max(farm.hear(increment=1.0, **signal) for _ in range(6)) == approx(most_kw, abs=0.1)


def test_after_a_whole_cut_a_farm_returns_at_the_full_rate_to_where_it_was_beyond_its_award():
    farm = Farm(bounds=METERED)
    *_, was_kw = (farm.hear(increment=0.4) for _ in range(4))
    assert farm.hear(cut=1.0) == 0
    assert farm.hear(increment=was_kw / BATTERY_KW) == approx(was_kw, abs=0.1) and was_kw > AWARD_KW + 20


def test_what_was_charged_beyond_the_award_is_not_given_back_when_meters_stop_steering():
    farm = Farm(bounds=METERED)
    assert [farm.hear(increment=1.0) for _ in range(20)][-1] == approx(BATTERY_KW)
    assert farm.hear(increment=1.0, reading_age_s=23.0) == approx(AWARD_KW, abs=0.1)
    assert farm.run(60)[-30:] == approx(ALLOWANCE_KW, abs=0.1)
