"""The figures of `benchmarks/scale`, from made-up records. None may hide what went wrong."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.lab.fleet.faults import Chances
from lowmere.provision.folders import Server
from tests.scale_check.figures import Figures
from tests.scale_check.plan import Plan, Run
from tests.scale_check.records import Records, read_records, where

FARMS, START_S = 20, 1000.0  # on two feeders of ten
DUE_S = START_S + 60
TICKS_S = np.arange(START_S - 50, START_S + 210, 10.0)


@pytest.fixture
def run(tmp_path):
    Plan(FARMS, 2, (), 1, 1, 3600, Chances(), 0, 0, warm_s=60, history_days=0, spread_s=30, paused=2).save(
        tmp_path
    )
    return Run(tmp_path, START_S)


@pytest.fixture
def tables(tmp_path):
    """A run in which all went well. The second feeder's deadline is a minute after the first's."""
    records = Records()
    for feeder in 0, 1:
        records.add("feeders", feeder, 10, 500)
        records.add("opened", feeder, 1, DUE_S + 60 * feeder)
        records.add("rounds", feeder, 1, 1, 77, 10, 10, DUE_S + 60 * feeder)
        records.add("entries", feeder, START_S + 1, 10)
        records.add("sums", feeder, START_S, START_S + 2, 10 * 21.0)
    for farm in range(FARMS):
        records.add("farms", farm, farm // 10, 1, 0, START_S - 60)
        records.add("saved", farm, 1, 1, 77, DUE_S + 2 + 61 * (farm // 10))
        records.add("reports", 100 + farm, farm, 1, 5, START_S, 20.75, 0.5, 0, 127)  # It rounds to 21 kW.
        records.add("counted", 100 + farm)
        for at_s in TICKS_S:
            records.add("signals", farm, at_s, at_s + 25)
    records.write(tmp_path, "all")
    return read_records(tmp_path)


def summary(run, tables):
    sample = {"replica": 0, "cpu_s": {"lowmere-relay": 0.002}, "memory": {"etcd": 2e6}}
    costs = [sample | {"at_s": at_s} for at_s in TICKS_S]
    return Figures(run, tables, costs).summary()


def drop(tables, name, is_dropped):
    tables[name] = where(tables[name], ~is_dropped(tables[name]))


def test_a_sound_run_has_its_plain_figures(run, tables):
    expected = {"lapsed_share": 0, "gap_p95_s": 10, "turnaround_p99_s": 3, "caught_turnaround_p99_s": 2}
    expected |= {"tick_cpu_us": 100, "memory_kb": 100, "sums": 2, "wrong_sums": 0, "wrong_outcomes": 0}
    assert summary(run, tables).items() >= expected.items()


def test_a_farm_that_was_never_signalled_has_lapsed_and_never_started(run, tables):
    drop(tables, "signals", lambda rows: rows["farm"] == 3)
    figures = summary(run, tables)
    assert figures["lapsed_share"] == 1 / FARMS
    assert figures["gap_p99_s"] == figures["cold_start_s"] == run.end_s - run.connect_s


def test_farms_that_left_no_record_have_lapsed_and_saved_nothing(run, tables):
    for name in "farms", "signals", "saved":
        drop(tables, name, lambda rows: rows["farm"] < 5)
    figures = summary(run, tables)
    assert figures["lapsed_share"] == figures["unpublished_share"] == 5 / FARMS


@pytest.mark.parametrize(("missed", "lapsed_share"), [(1, 0), (2, 1 / FARMS)])
def test_a_grant_outlasts_one_missed_signal_but_not_two(run, tables, missed, lapsed_share):
    missed_s = DUE_S + 10 * np.arange(missed)
    drop(tables, "signals", lambda rows: (rows["farm"] == 3) & np.isin(rows["at_s"], missed_s))
    figures = summary(run, tables)
    assert (figures["lapsed_share"], figures["gap_p99_s"]) == (lapsed_share, 10 + 10 * missed)


def test_signals_that_stop_for_good_count_as_lapsed(run, tables):
    drop(tables, "signals", lambda rows: rows["at_s"] > DUE_S)
    assert summary(run, tables)["lapsed_share"] == 1


def test_a_signal_that_was_old_on_arrival_lapses_early(run, tables):
    tables["signals"]["lapses_s"] -= 16
    assert summary(run, tables)["lapsed_share"] == 1


def test_ticks_that_brought_no_signal_make_the_rest_dearer(run, tables):
    drop(tables, "signals", lambda rows: rows["farm"] < 10)
    assert summary(run, tables)["tick_cpu_us"] == 200


def test_a_refused_round_counts_as_a_whole_round_late(run, tables):
    tables["saved"]["version"][10:] = 0
    figures = summary(run, tables)
    assert (figures["turnaround_p99_s"], figures["unpublished_share"]) == (3600, 0.5)


def test_a_deadline_that_a_new_owner_put_back_does_not_shorten_turnaround(run, tables):
    tables["rounds"]["due_s"] += 40
    tables["saved"]["at_s"] += 40
    assert summary(run, tables)["caught_turnaround_p99_s"] == 42


def test_a_sum_that_is_one_unit_out_is_wrong(run, tables):
    tables["sums"]["kw"][0] += 1 / 127
    assert summary(run, tables)["wrong_sums"] == 1


def test_a_sum_of_a_report_that_no_farm_made_is_wrong(run, tables):
    tables["counted"]["report"][0] = 99
    assert summary(run, tables)["wrong_sums"] == 1


def test_an_earlier_ticks_sum_that_is_shown_as_a_later_one_is_wrong(run, tables):
    tables["sums"]["measured_s"][0] += 10
    tables["sums"]["stored_s"][0] += 10
    assert summary(run, tables)["wrong_sums"] == 1


def test_a_saved_policy_that_differs_from_the_stores_is_wrong(run, tables):
    tables["saved"]["digest"][0] = 78
    assert summary(run, tables)["wrong_outcomes"] == 1


def test_a_cheap_spell_after_the_quiet_time_does_not_lower_a_ticks_cost(run, tables):
    costs = [
        {"replica": 0, "at_s": at_s, "cpu_s": {"lowmere-relay": 0.002 * (at_s <= START_S)}, "memory": {}}
        for at_s in TICKS_S
    ]
    assert Figures(run, tables, costs).summary()["tick_cpu_us"] == 100


def test_a_run_whose_replica_left_no_costs_has_no_figures(run, tmp_path):
    run.plan = replace(run.plan, servers=(Server("a", "a", 7400, 1), Server("b", "b", 7400, 1)))
    (tmp_path / "costs-0.jsonl").write_text('{"replica": 0}')
    with pytest.raises(SystemExit, match="no costs of replica 1"):
        Figures.read(run, tmp_path)
