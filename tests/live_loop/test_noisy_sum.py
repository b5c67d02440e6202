"""The regulator under a live sum's full noise, with batteries that take only part of each increment."""

import numpy as np
import pytest

from lowmere.core.live.regulator import Measurement, Regulator

CAP_KW, LOAD_KW, GUARD_KW, NOISE_KW, BATTERY_KW = 1000.0, 550.0, 200.0, 15.0, 1000.0


def means_kw(taken: float, late_ticks: int) -> np.ndarray:
    """The mean draw in each of 1,000 quarter-hours, with a farm that hides the whole guard."""
    regulator, response_s = Regulator(), 10.0 * (1 + late_ticks)
    charging_kw, added_kw = [0.0] * (1 + late_ticks), [0.0] * late_ticks
    for tick, noise_kw in enumerate(np.random.default_rng(0).normal(0, NOISE_KW, 90_000).tolist()):
        measured_kw, unseen_kw = charging_kw[tick], sum(added_kw[tick:])
        figures_kw = LOAD_KW + measured_kw + noise_kw, 0.0, GUARD_KW, NOISE_KW, unseen_kw, BATTERY_KW
        seen = Measurement(10.0 * tick, *figures_kw)
        cut, increment, _ = regulator.decide(seen.taken_s, seen, CAP_KW, 250.0, response_s)
        added_kw.append(increment * BATTERY_KW)
        kept_kw = min(charging_kw[-1], (1 - cut) * measured_kw) if cut else charging_kw[-1]
        charging_kw.append(kept_kw + taken * added_kw[-1])
    return LOAD_KW + GUARD_KW + np.reshape(charging_kw[:90_000], (-1, 90)).mean(1)


@pytest.mark.parametrize(("taken", "late_ticks"), [(0.3, 0), (1.0, 0), (1.0, 3)])
def test_no_quarter_hour_passes_the_cap_though_a_farm_hides_the_whole_guard(taken, late_ticks):
    assert means_kw(taken, late_ticks).max() < 0.995 * CAP_KW
