"""The cap check pages for a lasting overload, and not for noise, a busy hour, or a guess."""

import numpy as np
import pytest

from lowmere.alarms import AlarmKind
from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY, Battery, Feeder, Site
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.limits.check import CapCheck
from lowmere.core.protocol.policy import STARTING_POLICY

CAP_KW, NOISE_KW, FARMS = 1000.0, 15.0, 20
SITES = tuple(Site(f"farm-{i:02}", 50.0, Battery(150, 75, 0.95, 0.03), import_kw=400) for i in range(FARMS))
IDS = [site.site_id for site in SITES]


class Rounds:
    """A cap check that is given made-up sums, with the real sum's noise."""

    def __init__(self, peak_kw=50.0):
        self.check = CapCheck(Feeder("f", CAP_KW, SITES), noise_kw=NOISE_KW)
        self.peaks = {i: pack([peak_kw] * 6) for i in IDS} if peak_kw else {}
        self.state, self.now, self.rng = b"", 1000 * DAY, np.random.default_rng(0)

    def next(self, load_kw=None, level=1.0, cap_kw=CAP_KW) -> set[AlarmKind]:
        """The kinds that a round raises. It has no sum if `load_kw` is None."""
        self.now += 4
        prices = pack(np.zeros(2 * DAY))
        outlook = RoundInputs(self.now, self.now - DAY, prices, prices, CAP_KW, pack(np.full(DAY, cap_kw)))
        trial, summed_kw = self.check.propose(self.state, outlook, self.peaks), None
        if load_kw is not None:
            summed_kw = self.rng.exponential(NOISE_KW, trial.layout.length)
            figures = {"draw_kw": load_kw, "demand_kw": load_kw, "recent_kw": level * load_kw}
            sections = trial.layout.unpack(summed_kw)
            summed_kw = trial.layout.pack(
                **{name: kw + figures.get(name, 0) for name, kw in sections.items()}
            )
        found = self.check.check(trial, STARTING_POLICY.allowances, outlook, IDS, summed_kw)
        self.state = found.state
        return {each.kind for each in found.result.alarms}


def pages(kinds) -> bool:
    return any(kind.pages for kind in kinds)


def test_noise_on_a_load_near_the_cap_pages_nobody():
    rounds = Rounds()
    assert not any(pages(rounds.next(0.95 * CAP_KW)) for _ in range(100))


def test_a_rise_in_demand_pages_only_once_it_has_lasted():
    rounds = Rounds()
    levels = [1, 1, 1.25, 1.25, 1, 1.25, 1.25, 1.25, 1]
    told = [AlarmKind.OVERLOAD_FORECAST in rounds.next(0.95 * CAP_KW, level) for level in levels]
    assert told == [False] * 7 + [True, False]


def test_a_cap_below_the_load_pages_in_its_first_round():
    rounds = Rounds()
    assert not any(pages(rounds.next(800)) for _ in range(3))
    assert AlarmKind.OVERLOAD_FORECAST in rounds.next(800, cap_kw=730)


@pytest.mark.parametrize("load_kw", [None, FARMS * 75])
def test_what_is_assumed_for_farms_with_no_readings_is_not_told_as_their_load(load_kw):
    rounds = Rounds(peak_kw=0)
    kinds = set().union(*(rounds.next(load_kw) for _ in range(4)))
    assert not pages(kinds) and AlarmKind.PEAKS_OVER_CAP not in kinds


def test_with_no_sum_reported_peaks_page_only_under_a_temporary_cap():
    assert Rounds(peak_kw=60).next() == {AlarmKind.PEAKS_OVER_CAP}
    assert Rounds(peak_kw=40).next() == set()
    assert Rounds(peak_kw=40).next(cap_kw=700) == {AlarmKind.TEMPORARY_CAP_UNCHECKED}


def test_peaks_that_do_not_coincide_are_not_called_overstated():
    assert AlarmKind.PEAKS_OVERSTATED not in Rounds(peak_kw=100).next(500)


def test_a_jump_is_told_only_once_it_has_lasted():
    rounds, told = Rounds(), []
    for peak_kw in 50, 200, 200, 50, 200, 200, 200:
        rounds.peaks[IDS[0]] = pack([peak_kw] * 6)
        told.append(AlarmKind.LOAD_JUMPED in rounds.next(500))
    assert told == [False] * 6 + [True]
