"""A small version of benchmarks/privacy. Each attack must also succeed once its defence is taken away."""

import numpy as np
import pytest

from lowmere.core.limits import peaks
from lowmere.core.protocol.farm import round as farm_round
from lowmere.core.secagg import keeper, masks
from lowmere.lab.fleet.synthetic import generate
from lowmere.learning import training
from tests.open_bugs import still_open
from tests.secagg.eavesdrop import eavesdrop, eavesdrop_quietly
from tests.secagg.rebuild import Attacker


def attack(noise_kw=None):
    fleet = generate(24, days=11)
    seen = eavesdrop(fleet, noise_kw, processes=1)
    attacker, farm = Attacker(fleet, seen), seen.targets["middling"]
    assert len(seen.rounds) > fleet.rounds, "retried checks must have been opened too"
    summed = attacker.from_sums(farm) + attacker.from_retries(farm) + attacker.from_days(farm)
    summed += attacker.from_bids(farm) + attacker.from_plans(farm)
    return (
        attacker.recovered(farm, attacker.from_draws(farm), day_to_day=True),
        attacker.recovered(farm, summed, day_to_day=True),
        attacker.exact_leaks(farm),
    )


@pytest.mark.slow
@pytest.mark.parametrize("defended", [True, False])
def test_readings_can_be_rebuilt_only_without_masks_noise_and_rounding(defended, monkeypatch):
    if not defended:
        for module in masks, keeper:
            monkeypatch.setattr(module, "stream", lambda seed, context, count: np.zeros(count, "<u4"))
        monkeypatch.setattr(peaks, "USUAL_GRAIN", 1 + 1e-9)
    from_draws, from_sums, exact_leaks = attack(None if defended else 0.0)
    assert (from_draws < 0.25) == defended
    assert (from_sums < 0.25) == defended
    assert (exact_leaks == 0) == defended


@pytest.mark.slow
@pytest.mark.parametrize("defended", [True, False])
def test_rewards_show_a_farms_dearest_hours_only_if_they_are_fresh_each_hour(defended, monkeypatch):
    if not defended:
        monkeypatch.setattr(training, "SCORE_GRAIN", 1e-12)
        monkeypatch.setattr(farm_round, "SCORE_SPAN", 1)
    fleet = generate(20, days=17)
    attacker = Attacker(fleet, eavesdrop_quietly(fleet, processes=1))
    found = [attacker.hours_from_scalars(farm) for farm in range(len(fleet.site_ids))]
    assert np.quantile(found, 0.75) < 0.12 if defended else np.median(found) > 0.5


@still_open("the noise averages out")
def test_days_of_sums_do_not_show_a_farms_usual_day():
    fleet = generate(12, days=9)
    seen = eavesdrop(fleet, processes=1)
    attacker, farm = Attacker(fleet, seen), seen.targets["middling"]
    assert attacker.recovered(farm, attacker.from_sums(farm) + attacker.from_retries(farm)) < 0.25
