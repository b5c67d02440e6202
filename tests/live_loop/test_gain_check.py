"""Two meters that read low together, found by the live sum of battery power."""

from functools import partial

import numpy as np
import pytest

from lowmere.alarms import AlarmKind
from lowmere.core.live.gain_check import DOUBTED_GAIN
from tests.live_loop.feeder_model import BOTH, CARRYING, FIRST, FeederModel, sound
from tests.open_bugs import still_open


def reading_low(feeder, gain):
    feeder.meters = dict.fromkeys(BOTH, lambda kw: gain * kw)
    return feeder


def is_found(feeder):
    return AlarmKind.METER_READS_LOW in feeder.told


@pytest.mark.parametrize(("gain", "farms"), [(0.85, 100), (0.75, 20), (0.5, 20)])
@pytest.mark.parametrize("jump_kw", [0, 100], ids=["steady", "demand jumps"])
def test_meters_that_begin_to_read_low_together_are_found_in_minutes_and_cause_no_breach(
    gain, farms, jump_kw
):
    feeder = FeederModel(farms=farms)
    feeder.run(900)
    reading_low(feeder, gain).other_kw += jump_kw
    feeder.run(300)
    assert is_found(feeder) and not feeder.releases_awards
    feeder.run(600 + 2 * 3600)
    assert feeder.worst_mean < 1


@pytest.mark.parametrize("jump_kw", [0, 100], ids=["steady", "demand jumps"])
def test_an_error_that_one_of_20_farms_could_fake_is_corrected_and_causes_no_breach(jump_kw):
    feeder = FeederModel()
    feeder.run(900)
    reading_low(feeder, 0.85).other_kw += jump_kw
    feeder.run(300)
    assert is_found(feeder) and feeder.releases_awards
    feeder.run(600 + 2 * 3600)
    assert feeder.worst_mean < 1


@pytest.mark.parametrize("gain", [0.9, 0.85, 0.75, 0.5])
@pytest.mark.parametrize("others_kw", [0.0, 300.0], ids=["members alone", "beside load that is no member's"])
def test_meters_that_have_always_read_low_are_found_when_charging_starts(gain, others_kw):
    feeder = reading_low(FeederModel(load_kw=650.0 - others_kw), gain)
    feeder.other_kw, feeder.want[:] = others_kw, 0
    feeder.run(900)
    feeder.want[:] = 1
    feeder.run(300)
    assert is_found(feeder) and feeder.status.is_doubted
    feeder.run(1500)
    assert feeder.worst_mean < 1


def test_meters_whose_error_no_jump_has_shown_are_tested_once_the_feeder_has_been_full_for_half_an_hour():
    feeder = FeederModel()
    feeder.run(900)
    reading_low(feeder, 0.9).other_kw += 110  # The reading stays as it was.
    feeder.run(1200)
    assert "in one routine test the meters show only" in feeder.alarm_text and feeder.status.is_doubted
    assert feeder.run(2100).max() < 1 and is_found(feeder)


def test_sound_meters_pass_that_test_with_one_cut():
    draws = FeederModel().run(3500)[60:]
    assert 10 <= np.count_nonzero(draws < 0.9) <= 30


def test_meters_that_are_both_reversed_are_found_in_minutes_and_cause_no_breach():
    feeder = FeederModel()
    feeder.run(900)
    reading_low(feeder, -1.0).run(300)
    assert is_found(feeder) and not feeder.releases_awards
    feeder.run(2 * 3600)
    assert feeder.worst_mean < 1


def test_mended_meters_are_cleared_by_the_next_hours_test():
    feeder = reading_low(FeederModel(), 0.75)
    feeder.run(300)
    feeder.meters = dict.fromkeys(BOTH, sound)
    assert feeder.run(4200)[-60:].min() > 0.95 and not feeder.alarm_text


@pytest.mark.parametrize("seed", range(4))
def test_sound_meters_are_not_accused_while_loads_jump_and_batteries_start_stop_and_follow_them(
    seed, noise=0
):
    feeder, rng = FeederModel(noise=0.01, seed=seed + 1000 * noise), np.random.default_rng(seed)
    feeder.late_reports = 0.05
    for _ in range(200):
        feeder.want[:] = np.where(rng.random(20) < rng.random(), 1.0, rng.choice([0.0, CARRYING]))
        feeder.set_load(rng.uniform(500, 800))
        feeder.run(int(rng.integers(20, 200)))
    assert not feeder.told


@pytest.mark.slow
def test_steps_in_load_during_two_probes_of_three_convict_no_sound_meters():
    for noise in range(30, 45):
        test_sound_meters_are_not_accused_while_loads_jump_and_batteries_start_stop_and_follow_them(1, noise)


@pytest.mark.parametrize("seed", range(4))
def test_meters_that_read_a_tenth_low_are_found_within_three_hours_while_farms_are_absent(seed):
    feeder = FeederModel(seed=seed)
    feeder.is_off[0], feeder.late_reports, feeder.other_kw = True, 0.05, 70.0
    feeder.run(900)
    reading_low(feeder, 0.9).run(3 * 3600)
    assert is_found(feeder)


@pytest.mark.parametrize("farms", [100, 30])
def test_one_farms_false_battery_power_does_not_convict_sound_meters(farms):
    feeder = FeederModel(allowance_kw=0.0, farms=farms)
    for _ in range(3600):
        is_cut = feeder.decision and feeder.decision.cut == 1
        feeder.added_kw[0] = -1e6 if is_cut else 1e6
        feeder.run(1)
    assert not is_found(feeder) and feeder.releases_awards


def faking_every_probe(farms, seed=0, charges=True):
    feeder = FeederModel(allowance_kw=0.0, farms=farms, seed=seed)
    feeder.want[0] = charges
    for _ in range(3 * 3600):
        feeder.added_kw[0] = -1e6 if feeder.decision and feeder.decision.cut == 1 else 1e6
        feeder.run(1)
    return feeder


@pytest.mark.parametrize("farms", [10, 20, 30])
def test_one_farm_that_fakes_every_probe_takes_no_more_room_than_its_connection(farms):
    feeder = faking_every_probe(farms)
    assert feeder.releases_awards and "or a farm's figure" in feeder.alarm_text
    assert np.median(feeder.draws_kw[-3600:]) > 980 - feeder.import_kw[0]


def test_meters_that_read_four_percent_low_are_found_and_corrected_within_a_days_charging():
    feeder = reading_low(FeederModel(), 0.96)
    feeder.run(6 * 3600)
    assert is_found(feeder) and feeder.releases_awards
    assert all(0.95 < feeder.run(900).mean() < 1 for _ in range(8))


@pytest.mark.slow
@pytest.mark.parametrize(
    ("scenario", "figure"),
    [
        (test_an_error_that_one_of_20_farms_could_fake_is_corrected_and_causes_no_breach, 100),
        (test_one_farms_false_battery_power_does_not_convict_sound_meters, 30),
    ],
)
def test_low_meters_cause_no_breach_and_one_test_of_a_liar_convicts_nobody_whatever_the_noise(
    scenario, figure, monkeypatch
):
    model = FeederModel
    for seed in range(1, 41):
        monkeypatch.setitem(globals(), "FeederModel", partial(model, seed=seed))
        scenario(figure)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("farms", [10, 30])
def test_a_lie_that_is_the_very_image_of_low_meters_ends_no_award_and_has_an_alarm_that_names_both(
    farms, seed
):
    """Limit L3. This farm never charges, and fakes all of its battery. Any doubt goes to the cap."""
    feeder = faking_every_probe(farms, seed, charges=False)
    assert feeder.releases_awards and "read low, or a farm's figure" in feeder.alarm_text
    assert np.median(feeder.draws_kw[-3600:]) > 980 - feeder.import_kw[0] - 1000 * DOUBTED_GAIN
    assert min(feeder.charged_kw) >= 0 and feeder.worst_mean < 1


@pytest.mark.slow
@still_open("where the probes can't tell a lie from low meters, up to 2% of the cap more is kept free")
def test_noise_in_the_probes_adds_nothing_to_the_room_that_a_liar_takes():
    for seed in range(8):
        feeder = faking_every_probe(20, seed, charges=False)
        assert np.median(feeder.draws_kw[-3600:]) > 980 - feeder.import_kw[0]


@pytest.mark.parametrize("seed", range(3))
def test_a_test_of_sound_meters_leaves_slow_batteries_a_third_of_their_charging_or_more(seed):
    feeder = FeederModel(delay_s=30, response_s=33.0, farms=10, seed=seed)
    feeder.run(2700)
    assert 0.3 < min(feeder.charged_kw[300:]) / np.median(feeder.charged_kw) < 0.6 and not feeder.told


@pytest.mark.parametrize("gain", [0.6, 0.85])
def test_low_meters_are_found_behind_slow_batteries_too(gain):
    feeder = reading_low(FeederModel(delay_s=30, response_s=33.0), gain)
    feeder.want[:] = 0
    feeder.run(900)
    feeder.want[:] = 1
    feeder.run(900)
    assert is_found(feeder) and max(feeder.run(900).mean() for _ in range(2)) < 1


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(1, 21))
def test_meters_that_have_always_read_a_tenth_low_are_found_at_once_whatever_the_noise(seed):
    feeder = reading_low(FeederModel(seed=seed), 0.9)
    feeder.want[:] = 0
    feeder.run(900)
    feeder.want[:] = 1
    feeder.run(300)
    assert is_found(feeder)


@pytest.mark.parametrize("seed", range(4))
def test_an_error_that_one_farm_could_fake_is_in_the_recorded_bounds_whole(seed):
    feeder = FeederModel(seed=seed)
    feeder.run(900)
    reading_low(feeder, 0.85).other_kw += 100
    feeder.run(1810)
    for interval, true_kw in enumerate(np.reshape(feeder.draws_kw[:2700], (3, 900)).mean(1), FIRST):
        assert feeder.live.intervals[interval].bounds.most >= true_kw


@pytest.mark.parametrize(
    "spoil", [abs, lambda kw: -kw, lambda kw: 0.6 * kw], ids=["no sign", "reversed", "low"]
)
def test_one_faulty_meter_on_a_feeder_that_exports_does_not_convict_both(spoil):
    feeder = FeederModel()
    feeder.other_kw, feeder.meters["main"] = -1900.0, spoil
    feeder.run(2700)
    assert feeder.told == {AlarmKind.METERS_DIFFER}


@pytest.mark.parametrize("gain", [0.75, 0.85])
@pytest.mark.parametrize("after_s", range(0, 50, 10))
def test_a_test_whose_sums_stop_does_not_go_on_taking_low_meters_at_their_word(after_s, gain):
    feeder = reading_low(FeederModel(), gain)
    feeder.want[:] = 0
    feeder.run(300)
    feeder.want[:] = 1
    while not feeder.status.is_doubted:
        feeder.run(1)
    while not feeder.live.state.meters.gain_check._test:  # Gross meters are taken at their word each hour.
        feeder.run(1)
    feeder.run(after_s + 1)
    feeder.is_mute[:] = True
    assert feeder.run(400)[-200:].mean() < 1


@pytest.mark.parametrize("after_s", [300, 1000])
def test_meters_that_read_half_are_found_by_charging_that_climbs_in_small_steps(after_s):
    """That is how batteries take up room beyond their awards."""
    feeder = FeederModel(600.0, 0.0, 1000.0)
    feeder.want[:] = 0.3
    feeder.run(after_s)
    reading_low(feeder, 0.5)
    for want in np.linspace(0.3, 1.0, 36):
        feeder.want[:] = want
        feeder.run(10)
    assert is_found(feeder)
