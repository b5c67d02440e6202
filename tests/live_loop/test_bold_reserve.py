"""The bold allowance's sum and reserve, against what the farms would really draw under it."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.grid.arrays import pack, unpack
from lowmere.grid.site import DAY, Battery, Feeder, Site
from lowmere.grid.tariff import RoundInputs
from lowmere.lab.checker.claims import UNLEARNED
from lowmere.lab.checker.meter import SiteTraces
from lowmere.lab.fleet.folder import HISTORY
from lowmere.lab.fleet.synthetic import generate
from lowmere.limits.check import CapCheck
from lowmere.limits.peaks import reported_peaks_kw
from lowmere.limits.scales import CLOSED, DAY_PARTS, OPEN
from lowmere.limits.search import SearchCentre
from lowmere.limits.state import CheckState, dump_state, load_state
from lowmere.protocol.farm.local import StandaloneFarm, check_vector
from lowmere.protocol.policy import STARTING_POLICY, sum_layout

ROUNDS = 6  # in which the search finds the cap


def last_check(absent, bold_noise=0.0, jump=0.0):
    """As parts of the cap, `bold_noise` is added to every bold sum, and `jump` to the last round's draws."""
    fleet = generate(24, days=8, seed=5, spiky=True, meter=True)
    (feeder,), now = fleet.feeders, fleet.first_interval + HISTORY
    outlook = RoundInputs(now, now, b"", b"", feeder.cap_kw, pack(np.full(DAY, feeder.cap_kw)))
    farms = {site.site_id: StandaloneFarm.of(site) for site in feeder.sites}
    for site_id, farm in farms.items():
        row = fleet.row(site_id)
        farm.history.record(
            fleet.first_interval, fleet.demand_kw[row, :HISTORY], fleet.solar_kw[row, :HISTORY]
        )
    peaks = {i: pack(reported_peaks_kw(farm.history.week_before(now), outlook)) for i, farm in farms.items()}
    unchecked = list(farms)[absent]
    checked = [site_id for site_id in farms if site_id not in unchecked]

    cap_check, state = CapCheck(feeder, noise_kw=0.0), b""
    for round in range(1, ROUNDS + 1):
        # They have only just gone missing, so they are not listed as cut off, and may use the bold allowance.
        trial = cap_check.propose(dump_state(replace(load_state(state), sums_missed={})), outlook, peaks)
        candidates = [replace(STARTING_POLICY, allowances=each) for each in trial.candidates]
        summed_kw = sum(check_vector(farms[site_id], candidates, outlook) for site_id in checked)
        sections, jump_kw = sum_layout(candidates).unpack(summed_kw), jump * feeder.cap_kw * (round == ROUNDS)
        sections["bold_kw"] += bold_noise * feeder.cap_kw + jump_kw
        sections["draw_kw"] += jump_kw
        _, limit, state, result = cap_check.check(
            trial, STARTING_POLICY.allowances, outlook, checked, summed_kw[: trial.layout.length]
        )
    bold = unpack(limit.bold_allowance)
    true_kw = (
        sum(SiteTraces(fleet, site_id).bold_cases_kw(now, bold[None], UNLEARNED)[0] for site_id in site_ids)
        for site_ids in (checked, unchecked)
    )
    return bold, unpack(limit.allowance), result, *true_kw


@pytest.mark.parametrize("absent", [slice(0, 1), slice(5, 7), slice(10, 13)])
def test_it_covers_a_few_unchecked_farms_whose_load_has_another_shape(absent):
    bold, firm, result, checked_kw, unchecked_kw = last_check(absent)
    assert (bold > firm).any()
    assert (unchecked_kw <= unpack(result.bold_reserve_kw))[bold > CLOSED].all()
    assert (checked_kw <= unpack(result.bold_summed_kw) + 0.01).all()


def test_noise_that_fails_every_bold_candidate_still_leaves_a_safe_allowance_above_firm():
    bold, firm, result, checked_kw, unchecked_kw = last_check(slice(0, 1), bold_noise=1.0)
    is_limited = (firm > CLOSED) & (firm < OPEN)
    assert is_limited.any() and (bold > firm)[is_limited].all()
    assert (checked_kw <= unpack(result.bold_summed_kw) + 0.01).all()
    assert (checked_kw + unchecked_kw <= result.cap_kw)[bold > CLOSED].all()


def test_a_jump_in_load_leaves_a_bold_allowance_wherever_there_is_still_room():
    bold, firm, result, *_ = last_check(slice(0, 0), jump=0.5)
    has_room = unpack(result.summed_kw) + unpack(result.reserve_kw) < 0.8 * result.cap_kw
    assert (has_room & (firm == CLOSED)).any() and (bold > firm)[has_room].all()


def test_bold_candidates_make_room_at_once_for_load_newly_reported_beyond_a_listing():
    sites = tuple(Site(str(i), 50.0, Battery(100.0, 50.0, 0.95, 0.03), import_kw=100.0) for i in range(10))
    outlook = RoundInputs(0, 0, b"", b"", 1000.0, pack(np.full(DAY, 1000.0)))
    cap_check = CapCheck(Feeder("f", 1000.0, sites, metered=True))
    centre = SearchCentre(*np.tile([[0.5], [1000], [0.5], [1000]], DAY))
    state = dump_state(CheckState(search_centre=pack(centre)))

    def first_point(state, peak_kw):
        trial = cap_check.propose(state, outlook, {"0": pack(np.full(DAY_PARTS, peak_kw))})
        return unpack(trial.candidates[0].bold), trial.state

    usual, state = first_point(state, 80.0)
    assert first_point(state, 300.0)[0] == pytest.approx(usual - 200 / 1000)
