"""A fleet's demand charges are read, planned for, billed and set against the optimum."""

import dataclasses

import numpy as np
import pytest

from lowmere.core.grid.site import DAY
from lowmere.errors import UserError
from lowmere.lab.fleet.folder import read_fleet, review_fleet, write_fleet
from lowmere.lab.fleet.synthetic import generate
from lowmere.lab.report.optimum import optimum
from lowmere.lab.report.run import read_run
from lowmere.lab.report.score import score
from lowmere.lab.run.accounting import Accounting
from lowmere.lab.study.study import Study, StudyOptions
from tests.report.test_score import two_farms

APRIL = 30 * DAY  # the month in which these fleets run


def with_demand(fleet, price=16.0):
    return dataclasses.replace(fleet, demand_prices=dict.fromkeys(fleet.site_ids[1:], price))


def test_farms_that_know_their_demand_charge_lower_their_peaks_and_their_bills(tmp_path):
    plain = generate(8, days=9, seed=1, meter=True)
    write_fleet(with_demand(plain), tmp_path / "fleet")
    fleet, scores = read_fleet(tmp_path / "fleet"), []
    assert fleet.demand_prices == with_demand(plain).demand_prices
    assert not review_fleet(fleet, tmp_path / "fleet").conclude(insist=False)
    accounts = Accounting(fleet, 2 * DAY)
    for name, each in ("aware", fleet), ("unaware", dataclasses.replace(fleet, demand_prices={})):
        Study(each, tmp_path / name, StudyOptions(processes=1)).run()
        scores.append(score(accounts, read_run(tmp_path / name, each).powers))
    aware, unaware = scores
    peaks_kw = [(accounts.load_kw + kw)[1:].max(1).sum() for kw in (aware.powers[0], 0, unaware.powers[0])]
    assert peaks_kw == sorted(peaks_kw) and not aware.breaches and not aware.farms_worse_off
    assert unaware.of_optimum + 0.1 < aware.of_optimum < 1


@pytest.mark.parametrize(("price_per_kw", "saving"), [(0.0, 0.7), (0.1, 0.5), (1.0, 0.0)])
def test_the_optimum_raises_a_peak_only_where_cheap_energy_pays_for_it(price_per_kw, saving):
    """Each kW more in the cheap hour earns 0.35, up to 2 kW. The first farm has no demand charge."""
    monthly = price_per_kw * APRIL / 8
    accounts = Accounting(with_demand(two_farms(100).fleet, monthly), 8)
    assert optimum(accounts, np.zeros((2, 8)), slice(0, 8)).sum() == pytest.approx(0.7 + saving, abs=1e-4)


def test_the_optimum_shaves_a_peak_on_a_flat_rate():
    fleet = with_demand(two_farms(100).fleet, APRIL / 8)
    fleet.import_price[:], fleet.demand_kw[1, -4] = 0.2, 18.0
    # It gives 7 kW for a quarter-hour, and takes 1 kW in the seven others.
    best = optimum(Accounting(fleet, 8), np.zeros((2, 8)), slice(0, 8))
    assert best.sum() == pytest.approx(7 - 0.05 * 7 / 4, abs=1e-4)


@pytest.mark.parametrize(("cell", "words"), [("-7", "row 3, column demand_price"), ("1600", "in cents")])
def test_a_bad_demand_price_is_named(tmp_path, cell, words):
    write_fleet(with_demand(generate(8, days=8, seed=1)), tmp_path)
    (sites := tmp_path / "sites.csv").write_text(sites.read_text().replace("main,16.0", f"main,{cell}", 1))
    with pytest.raises(UserError, match=words):
        review_fleet(read_fleet(tmp_path), tmp_path).conclude(insist=False)
