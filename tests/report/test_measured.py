"""What the report says of a run with a feeder meter, and of one without."""

import json
from dataclasses import replace

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from lowmere.lab.fleet.faults import NO_FAULTS, Faults, MeterEvent
from lowmere.lab.fleet.folder import read_fleet, write_fleet
from lowmere.lab.fleet.synthetic import generate
from lowmere.lab.report.run import Measured, MeterTotals, read_run, totals
from lowmere.lab.report.score import examine
from lowmere.lab.study.study import Study, StudyOptions
from tests.report.test_commands import lowmere


def study(folder, metered: tuple[bool, ...], rounds: int, faults=NO_FAULTS):
    fleet = generate(12 * len(metered), feeders=len(metered), days=8)
    feeders = (msgspec.structs.replace(f, metered=m) for f, m in zip(fleet.feeders, metered, strict=True))
    write_fleet(replace(fleet, feeders=tuple(feeders)), folder / "fleet")
    Study(
        read_fleet(folder / "fleet"), folder / "run", StudyOptions(rounds=rounds, processes=1), faults
    ).run()
    return folder / "run"


def test_headroom_is_counted_only_where_it_was_measured():
    draw_kw, level, signalled = [60, 90, 104, np.nan], [np.nan, 0.5, -0.2, 0.5], [0, 1, 1, 0.5]
    measured = Measured(*(np.array([each], float) for each in (draw_kw, level, signalled)))
    assert totals(measured, 0, np.full(4, 100.0)) == MeterTotals(0.75, 1.04, 1, 0.625, 0.75, 12.5, 0.05)


def test_with_no_meter_the_report_says_that_the_draw_is_not_measured(tmp_path):
    run = study(tmp_path, (False,), rounds=1)
    assert "Draw not measured" in lowmere("report", run)
    assert "Measured draw" not in (run / "report.html").read_text()


@pytest.mark.slow
def test_a_metered_run_shows_its_meter_and_counts_its_cycling(tmp_path):
    # When a meter stops in the cheap hours, batteries give back what they have just charged beyond firm.
    faults = Faults(meter_events=tuple(MeterEvent(round, "silent") for round in range(2, 25, 2)))
    run = study(tmp_path, (True, False), 24, faults)
    found, summary = examine(read_run(run)), json.loads((run / "run.json").read_text())["summary"]
    assert found.run.cycled_kw.any()
    saving = found.lowmere.saving_by_farm.sum()
    assert found.accounts.savings(found.run.battery_kw).sum() > saving == pytest.approx(summary["saving"])
    metered_kw, unmetered_kw = found.run.measured.draw_kw
    assert metered_kw == pytest.approx(found.lowmere.draw_kw[0], abs=0.05 * found.accounts.cap_kw[0, 0])
    assert np.isnan(unmetered_kw).all()

    table = pq.read_table(run / "signal.parquet")
    rows = [row | {"measured_kw": 0.0} for row in table.to_pylist()]
    rows[5]["measured_kw"], rows[6]["measured_kw"] = 1.25 * found.accounts.cap_kw[0, 5], np.nan
    pq.write_table(pa.Table.from_pylist(rows, table.schema), run / "signal.parquet")
    printed = lowmere("report", run)
    assert "Peak 125.0% of the cap. 1 interval over the cap." in printed
    assert "0.25 of 24 hours had no readings. The draw of 1 feeder is not measured." in printed
    page = (run / "report.html").read_text()
    assert 'aria-label="Measured draw on' in page and 'aria-label="The live signal"' in page
