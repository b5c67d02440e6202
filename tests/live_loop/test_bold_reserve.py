"""The bold reserve, against what unchecked farms would really have added to the sum."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.fleet.folder import HISTORY
from lowmere.fleet.synthetic import generate
from lowmere.grid.arrays import pack, unpack
from lowmere.grid.outlook import Outlook
from lowmere.grid.site import DAY
from lowmere.limits.check import CapCheck
from lowmere.limits.peaks import reported_peaks_kw
from lowmere.limits.scales import CLOSED
from lowmere.protocol.local import StandaloneFarm, check_vector
from lowmere.protocol.policy import STARTING_POLICY
from lowmere.verify.meter import Meter

ROUNDS = 6  # in which the search finds the cap


@pytest.mark.parametrize("absent", [slice(0, 1), slice(5, 7), slice(10, 13)])
def test_it_covers_a_few_unchecked_farms_whose_load_has_another_shape(absent):
    fleet = generate(24, days=8, seed=5, spiky=True, meter=True)
    (feeder,), now = fleet.feeders, fleet.first_interval + HISTORY
    outlook = Outlook(now, now, b"", b"", feeder.cap_kw, pack(np.full(DAY, feeder.cap_kw)))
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
    for _ in range(ROUNDS):
        trial = cap_check.propose(state, outlook, peaks)
        candidates = [replace(STARTING_POLICY, allowances=each) for each in trial.candidates]
        summed_kw = sum(check_vector(farms[site_id], candidates, outlook, 0.0) for site_id in checked)
        _, limit, state, result = cap_check.check(
            trial, STARTING_POLICY.allowances, outlook, checked, summed_kw
        )

    bold = unpack(limit.bold_allowance)
    true_kw = sum(Meter(fleet, site_id).bold_cases_kw(now, bold[None])[0] for site_id in unchecked)
    assert (bold > unpack(limit.allowance)).any()
    assert (true_kw <= unpack(result.bold_reserve_kw))[bold > CLOSED].all()
