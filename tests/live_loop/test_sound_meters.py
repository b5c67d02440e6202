"""The gain check tests a full feeder's meters every half hour, so noise gets many chances to convict them."""

import numpy as np
import pytest

from lowmere.core.live.gain_check import GainCheck, Pair
from lowmere.core.live.meter_lag import MeterLag
from lowmere.core.secagg.live.values import TICK_S, Quantity, SumReading
from tests.live_loop.feeder_model import FeederModel

CAP_KW, LOAD_KW, CHARGING_KW, NOISE_KW = 13_450.0, 6_800.0, 5_500.0, 200.0  # as on 269 homes in autumn


def convicted_after_h(gain: float, hours: int, seed: int = 0, cuts: list[bool] | None = None) -> float | None:
    """When two meters with this gain and 1% of noise are first found to read low, if they ever are."""
    check, rng, ticks = GainCheck(), np.random.default_rng(seed), int(hours * 3600 / TICK_S)
    errors_kw, gains = NOISE_KW * rng.normal(size=ticks), gain + 0.01 * rng.normal(size=(2, ticks)).max(0)
    ages, zeros, battery_kw, charging_kw = np.zeros(1, np.uint8), np.zeros(1), np.ones(1), [CHARGING_KW] * 2
    for tick, (error_kw, read) in enumerate(zip(errors_kw.tolist(), gains.tolist(), strict=True)):
        now_s, kw = tick * TICK_S, charging_kw.pop(0)
        summed = SumReading(Quantity.BATTERY, tick, now_s, kw + error_kw, NOISE_KW, ages, zeros, zeros)
        check.note(now_s, Pair(summed, read * (LOAD_KW + kw), now_s), battery_kw, CAP_KW, CAP_KW)
        if check.gain < 1:
            return now_s / 3600
        charging_kw.append(0.0 if check.wants_a_cut(now_s, 2 * TICK_S) else CHARGING_KW)
        if cuts is not None:
            cuts.append(not charging_kw[-1])
    return None


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(4))
def test_a_thousand_hours_of_charging_convict_no_sound_meters(seed):
    assert convicted_after_h(0.99, hours=1000, seed=seed) is None


def test_meters_that_read_15_percent_low_are_convicted_within_three_tests():
    found_h = [convicted_after_h(0.85, hours=2, seed=seed) for seed in range(20)]
    assert None not in found_h and max(found_h) < 1.75 and np.median(found_h) < 0.75


def test_tests_of_sound_meters_never_stop_charging_for_a_tenth_of_a_quarter_hour():
    convicted_after_h(1.0, hours=300, cuts=(cuts := []))
    assert 0 < np.reshape(cuts, (-1, 90)).mean(1).max() < 0.1


@pytest.mark.parametrize("lead_ticks", [1, 2, 3])
def test_meters_that_are_ahead_of_the_sum_are_not_taken_for_late_when_probes_repeat(lead_ticks):
    lag, ages, zeros = MeterLag(), np.zeros(1, np.uint8), np.zeros(1)
    charging_kw = CHARGING_KW * np.r_[np.ones(10), np.tile([0, 0, 1, 1, 1, 1], 8)]
    for tick, (summed_kw, kw) in enumerate(zip(charging_kw, charging_kw[lead_ticks:], strict=False)):
        summed = SumReading(Quantity.BATTERY, tick, tick * TICK_S, summed_kw, NOISE_KW, ages, zeros, zeros)
        lag.match(summed, LOAD_KW + kw, CAP_KW)
        assert not lag.hidden_s


@pytest.mark.parametrize("seed", range(3))
def test_noise_under_a_cap_of_almost_0_is_not_taken_for_a_delay_or_for_drifting_load(seed):
    feeder = FeederModel(seed=seed)
    feeder.set_cap(1.0)
    for _ in range(30):
        feeder.run(60)
        assert not feeder.live.state.meters.lag.hidden_s
    assert feeder.live.state.meters.gain_check.drift < 0.05
