"""A fleet whose farms are on different tariffs is read, run and scored by each farm's own."""

import dataclasses

import msgspec
import numpy as np
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from lowmere.core.grid.site import DAY
from lowmere.core.protocol.price_book import TariffTerms
from lowmere.errors import UserError
from lowmere.lab.checker.invariants import Invariant
from lowmere.lab.checker.run import verify_run
from lowmere.lab.fleet.folder import read_fleet, write_fleet
from lowmere.lab.fleet.synthetic import generate
from lowmere.lab.fleet.tariffs import Tariff
from lowmere.lab.run.accounting import Accounting
from lowmere.lab.study.study import Study, StudyOptions
from tests.cluster.runs import simulate
from tests.verify.other_fleet import broken_on

MORNING = 'timezone = "Europe/Paris"\nimport_price = 0.4\nexport_price = 0.0\n'
MORNING += 'rates = [{start = "03:00", end = "06:00", import_price = 0.05}]\n'


@pytest.fixture
def folder(tmp_path):
    """Farms are in turn on the cheap evening window, a flat price, and a repeating cheap morning.

    The first round is on 31 March 2025, a day after the clocks went forward.
    """
    fleet = generate(12, days=8, seed=1, meter=True)
    fleet = dataclasses.replace(fleet, first_interval=fleet.first_interval - 14 * DAY)
    (feeder,), names = fleet.feeders, ("main", "flat", "morning")
    sites = tuple(replace(site, tariff_id=names[n % 3]) for n, site in enumerate(feeder.sites))
    tariffs = fleet.tariffs | {"flat": Tariff(np.full(8 * DAY, 0.25), np.zeros(8 * DAY))}
    tariffs["morning"] = tariffs["flat"]._replace(terms=msgspec.toml.decode(MORNING, type=TariffTerms))
    write_fleet(
        dataclasses.replace(fleet, feeders=(replace(feeder, sites=sites),), tariffs=tariffs),
        tmp_path / "fleet",
    )
    return tmp_path / "fleet"


def test_each_farm_buys_only_in_its_own_cheap_hours_and_is_billed_by_them(folder, tmp_path):
    fleet = read_fleet(folder)
    Study(fleet, tmp_path / "run", StudyOptions(processes=1)).run()
    table = pq.read_table(tmp_path / "run" / "dispatch.parquet").sort_by(
        [("site_id", "ascending"), ("time", "ascending")]
    )
    battery_kw, accounts = table["battery_kw"].to_numpy().reshape(12, DAY), Accounting(fleet, DAY)
    bought_kw = np.minimum(battery_kw, accounts.load_kw + battery_kw).clip(0)
    evening, flat, morning = (bought_kw[n::3].sum(0) for n in range(3))
    assert accounts.import_price[:3, 8].tolist() == [0.26, 0.25, 0.05]
    assert evening[80:].sum() > 0.6 * evening.sum() and morning[4:16].sum() > 0.9 * morning.sum() > 0
    assert flat.sum() < 0.05 * morning.sum()
    assert (accounts.savings(accounts.limited(battery_kw)).sum(1) >= 0).all()


@pytest.mark.cluster
def test_a_real_cluster_sends_each_farm_its_own_and_verify_would_see_another(folder, tmp_path):
    fleet = read_fleet(folder)
    simulate(fleet, tmp_path, {}, rounds=3)
    report = verify_run(tmp_path / "run", processes=1)
    assert report.examples == {} and report.checked[Invariant.OWN_TARIFF] >= 3 * 12
    (folder / "sites.csv").write_text((folder / "sites.csv").read_text().replace(",flat", ",main", 1))
    assert Invariant.OWN_TARIFF in broken_on(tmp_path / "run", read_fleet(folder))


@pytest.mark.parametrize(
    ("name", "old", "new", "words"),
    [
        (
            "sites.csv",
            ",flat",
            ",falt",
            "sites.csv, row 3, column tariff_id: found 'falt'; expected .*flat, main, morning",
        ),
        (
            "tariff.csv",
            "EUR,flat",
            "EUR,other",
            "tariff.csv, row 3, column time: there is no row of tariff 'flat'",
        ),
        (
            "tariff.csv",
            "EUR,flat",
            "EUR,main",
            "tariff.csv, row 770, column time: .* comes twice, here and in row 2",
        ),
        (
            "tariff.csv",
            "EUR,flat",
            "EUR,morning",
            "tariff.csv, row 2, column tariff_id: .*also in tariff-morning.toml",
        ),
        ("tariff.csv", "EUR,flat", "euro,flat", "tariff.csv, row 3, column currency: 'EUR' differs"),
        (
            "tariff-morning.toml",
            'currency = ""',
            'currency = "GBP"',
            "morning.toml, key currency: found GBP; expected the EUR",
        ),
    ],
)
def test_a_mistake_is_named(folder, name, old, new, words):
    (folder / name).write_text((folder / name).read_text().replace(old, new, 1))
    with pytest.raises(UserError, match=words):
        read_fleet(folder)
