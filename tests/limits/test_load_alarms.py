"""The cap check forecasts an overload, and pages for no noise or guess."""

import numpy as np
import pytest

from lowmere.alarms import AlarmKind
from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY, Battery, Feeder, Site
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.limits.check import check_round
from lowmere.core.limits.peaks import Declaration
from lowmere.core.limits.state import CheckState
from lowmere.core.limits.summed import LAYOUT
from lowmere.core.secagg.keepers import GROUPS
from lowmere.core.secagg.noise import group_noise
from lowmere.core.secagg.ranges import UNITS_PER_KW
from tests.limits.coop import Coop, steady_kw

CAP_KW, NOISE_KW, FARMS = 1000.0, 15.0, 20
SITES = tuple(Site(f"farm-{i:02}", 50.0, Battery(150, 75, 0.95, 0.03), import_kw=2000) for i in range(FARMS))
FEEDER, IDS = Feeder("f", CAP_KW, SITES), [site.site_id for site in SITES]


def raised(load_kw=None, cap_kw=CAP_KW, peaks_kw=(50.0,) * FARMS, seed=0) -> set[AlarmKind]:
    """The kinds that a round raises with the real sum's noise. It has no sum if `load_kw` is None."""
    outlook = RoundInputs(1000 * DAY, 1000 * DAY, b"", b"", CAP_KW, pack(np.full(DAY, cap_kw)))
    declared = {i: Declaration(pack([kw] * 6), kw) for i, kw in zip(IDS, peaks_kw, strict=False)}
    secrets = (bytes([seed, group]) * 16 for group in range(GROUPS))
    noise_kw = sum(group_noise(secret, LAYOUT.length, NOISE_KW) for secret in secrets) / UNITS_PER_KW
    summed_kw = None if load_kw is None else load_kw + noise_kw
    found = check_round(FEEDER, CheckState().declaring(FEEDER, declared), outlook, IDS, summed_kw, NOISE_KW)
    return {each.kind for each in found.result.alarms}


def pages(kinds) -> bool:
    return any(kind.pages for kind in kinds)


def test_noise_on_a_load_near_the_cap_pages_nobody_and_forecasts_no_overload():
    kinds = set().union(*(raised(0.98 * CAP_KW, seed=seed) for seed in range(200)))
    assert not pages(kinds) and AlarmKind.OVERLOAD_FORECAST not in kinds


def test_a_cap_below_the_load_is_forecast_in_its_first_round():
    assert [AlarmKind.OVERLOAD_FORECAST in raised(800, cap_kw) for cap_kw in (CAP_KW, 730)] == [False, True]


def test_what_is_assumed_for_farms_with_no_readings_is_not_told_as_their_load():
    assert raised(peaks_kw=()) == set() and not pages(raised(FARMS * 75, peaks_kw=()))
    kinds = Coop(demand_kw=np.nan * steady_kw()).run().kinds
    assert not pages(kinds) and AlarmKind.OVERLOAD_FORECAST not in kinds


def test_with_no_sum_declared_peaks_page_only_under_a_temporary_cap():
    assert raised(peaks_kw=[60] * FARMS) == {AlarmKind.PEAKS_OVER_CAP}
    assert raised(peaks_kw=[40] * FARMS) == set()
    assert raised(cap_kw=700, peaks_kw=[40] * FARMS) == {AlarmKind.TEMPORARY_CAP_UNCHECKED}


@pytest.mark.parametrize(("peak_kw", "is_told"), [(100, False), (1500, True)])
def test_only_a_peak_that_the_whole_sum_cannot_hold_is_called_overstated(peak_kw, is_told):
    assert (AlarmKind.PEAKS_OVERSTATED in raised(500, peaks_kw=[peak_kw] + [100] * 19)) == is_told
