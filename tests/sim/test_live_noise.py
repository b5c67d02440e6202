"""A simulation's live sum is rounded and blurred by its seed, and a deployment's never is."""

import re
from pathlib import Path

import numpy as np

import lowmere
from lowmere.core.secagg.keepers import GROUPS
from lowmere.core.secagg.live.values import TOP_LEVEL, PlainSum, Ranges, level_of, noise_units
from lowmere.lab.plant.live_noise import LiveNoise, live_sum_rng


def test_simulated_farms_and_keepers_draw_what_a_study_draws():
    sections, kw = np.arange(20) % 2, np.linspace(3, 90, 20)
    ranges = Ranges.of_batteries(np.full(20, 100))._replace(sections=sections)
    plain, noise = PlainSum(ranges, 15.0, live_sum_rng(4, "north")), LiveNoise(4, "north", 700, 20, 2)

    for tick in range(700, 705):
        for section, (total_kw, _) in enumerate(plain.tick(tick, 0.0, kw).sections_kw):
            farms = np.flatnonzero(sections == section)
            units = sum(100 * level_of(kw[farm], 0, 100, noise.dither(farm, tick)) for farm in farms)
            units += sum(noise_units(noise.words(tick, section, group), 15.0) for group in range(GROUPS))
            assert total_kw == units / TOP_LEVEL


def test_only_a_simulated_farm_is_given_seeded_noise():
    root, setting = Path(lowmere.__file__).parent, re.compile(r"\.seeded_(noise|dither) =")
    setters = [str(path.relative_to(root)) for path in root.rglob("*.py") if setting.search(path.read_text())]
    assert setters == ["lab/cluster/simulated_farm.py"]
