import numpy as np
import pytest

from lowmere.secagg.keepers import draw_keepers
from lowmere.secagg.noise import group_noise, noise_for
from lowmere.secagg.ranges import UNITS_PER_KW

SITES = [f"farm-{n}" for n in range(900)]


def keepers(feeder_id, day, present):
    return {site for group in draw_keepers(feeder_id, day, present) for site in group}


@pytest.mark.parametrize(
    ("count", "sizes"), [(2, []), (5, []), (6, [2, 2, 2]), (8, [3, 3, 2]), (900, [3, 3, 3])]
)
def test_groups_are_disjoint_and_smaller_on_small_feeders(count, sizes):
    present = SITES[:count]
    assert [len(group) for group in draw_keepers("f", 1, present)] == sizes
    assert len(keepers("f", 1, present)) == sum(sizes)
    assert draw_keepers("f", 1, present[::-1] * 2) == draw_keepers("f", 1, present)


def test_keepers_who_are_present_stay_keepers_all_day():
    assert keepers("f", 1, SITES) & set(SITES[::2]) <= keepers("f", 1, SITES[::2])


def test_keepers_change_with_the_day_and_the_feeder():
    assert len(keepers("f", 1, SITES) | keepers("f", 2, SITES) | keepers("g", 1, SITES)) > 24


def test_noise_is_never_negative_and_its_sum_has_the_size_asked_for():
    shares = np.array([group_noise(bytes([group] * 32), 5000, 100.0) for group in range(3)]) / UNITS_PER_KW
    assert shares.min() >= 0
    assert shares.sum(axis=0).std() == pytest.approx(100, rel=0.08)
    assert shares.sum(axis=0).mean() == pytest.approx(100, rel=0.08)


def test_default_noise_shrinks_with_small_feeders_and_does_not_grow_with_large_ones():
    assert [noise_for(cap_kw) for cap_kw in (450, 45_000, 500_000)] == pytest.approx([6.75, 200, 200])
