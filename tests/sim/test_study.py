from dataclasses import replace

import msgspec
import numpy as np
import pyarrow.parquet as pq
import pytest

from lowmere.lab.fleet.faults import Chances, Faults, SiteEvent
from lowmere.lab.fleet.synthetic import generate
from lowmere.lab.study.study import Study, StudyOptions
from tests.cluster.runs import Run, congested, simulate
from tests.cluster.test_live_loop import PATIENT


def study(fleet, path, faults=Faults(), **options) -> Run:  # noqa: B008
    Study(fleet, path, StudyOptions(**options), faults).run()
    return Run(fleet, path)


@pytest.mark.cluster
def test_without_faults_a_study_publishes_the_same_policies_as_the_real_cluster(tmp_path, monkeypatch):
    monkeypatch.setattr("lowmere.lab.cluster.simulation._timings", lambda *_: PATIENT)
    fleet = generate(36, 2, 8, 3)
    real = simulate(fleet, tmp_path / "real", {}, rounds=8, seed=5)
    studied = study(fleet, tmp_path / "study", rounds=8, seed=5)
    assert len(set(real.published().values())) == 16
    assert studied.published() == real.published()
    # Signals differ a little around a round's start, and a mean power can then differ in its last bit.
    for row, real_row in zip(studied.rows("dispatch"), real.rows("dispatch"), strict=True):
        assert row == real_row | {"battery_kw": pytest.approx(real_row["battery_kw"], rel=1e-14, abs=0)}


@pytest.mark.cluster
def test_without_faults_a_study_runs_a_feeder_as_the_real_cluster_does(tmp_path):
    fleet = congested(24, 2)
    metered, other = fleet.feeders
    fleet = replace(fleet, feeders=(metered, msgspec.structs.replace(other, metered=False)))
    real = simulate(fleet, tmp_path / "real", {}, rounds=4, seed=5, upload_window_s=60)
    studied = study(fleet, tmp_path / "study", rounds=4, seed=5)
    assert studied.published_rounds() == real.published_rounds() == [1, 2, 3, 4]
    first_studied, first_real = (
        {each.feeder_id: (each.policy, each.limit, each.weights) for each in run.evidence if each.round == 1}
        for run in (studied, real)
    )
    assert first_studied == first_real
    states = [[(row["version"], row["mode"]) for row in run.rows("dispatch")] for run in (studied, real)]
    assert states[0] == states[1]
    for feeder in fleet.feeders:
        rows = [fleet.row(site.site_id) for site in feeder.sites]
        studied_kw, real_kw = (
            np.reshape([row["battery_kw"] for row in run.rows("dispatch")], (24, -1))[rows].sum(0)
            for run in (studied, real)
        )
        assert real_kw.max() > 0.1 * feeder.cap_kw
        assert studied_kw[:4] == pytest.approx(real_kw[:4], abs=0.02 * feeder.cap_kw)
        assert studied_kw.mean() == pytest.approx(real_kw.mean(), abs=0.03 * feeder.cap_kw)


def test_the_result_depends_on_the_seed_and_not_on_the_number_of_processes(tmp_path):
    fleet, faults = generate(20, 1, 8, 3), Faults(1, Chances(0.1, 0.1, 0.1, 0.1))
    one, three, reseeded = (
        study(fleet, tmp_path / f"{processes}-{seed}", faults, rounds=4, processes=processes, seed=seed)
        for processes, seed in ((1, 0), (3, 0), (3, 1))
    )
    assert one.published() == three.published()
    for table in "dispatch", "signal":
        assert one.rows(table) == three.rows(table)
    assert one.rows("signal") != reseeded.rows("signal")


def test_site_faults_apply(tmp_path):
    fleet = generate(20, 1, 8, 3)
    cut = SiteEvent(2, "cut_off", frozenset(fleet.site_ids[:3]), rounds=4)
    run = study(fleet, tmp_path, Faults(1, Chances(late=0.2, reconnect=0.3), (cut,)), rounds=7)
    assert [row["sites_checked"] for row in run.rows("rounds")] == [20, 17, 17, 17, 17, 20, 20]
    assert sum(row["sites_checked"] - row["updates_counted"] for row in run.rows("rounds")) > 10
    modes = pq.read_table(tmp_path / "dispatch.parquet", filters=[("site_id", "=", fleet.site_ids[0])])[
        "mode"
    ]
    assert modes.to_pylist() == ["policy"] * 8 + ["fallback"] * 12 + ["policy"] * 8
