"""Whole studies of metered feeders, judged by the feeder's true draw."""

import itertools
from dataclasses import replace as changed

import numpy as np
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import unpack
from lowmere.lab.fleet.faults import MeterErrors, MeterEvent
from lowmere.lab.fleet.folder import HISTORY
from lowmere.lab.fleet.synthetic import generate
from lowmere.lab.report.run import read_run
from lowmere.lab.run.folder import SIGNAL, stored_evidence
from lowmere.lab.study.study import Study, StudyOptions
from tests.hard_fleets.cases import HOSTILE, ROOMY, Case, at
from tests.hard_fleets.test_hard_fleets import FARMS, Result, with_connections
from tests.seeding import drawn

pytestmark = pytest.mark.slow

CHEAP = at(1, 20)


def metered(farms=FARMS, spiky=False, meter=True, **faults):
    case = Case(generate(farms, days=10, seed=1, spiky=spiky, meter=meter))
    case.faults = replace(case.faults, **faults)
    return case


def shocked(case):
    """Every routine runs an hour late and demand rises by a quarter, as the cheap hours begin."""
    case.demand_kw[:, CHEAP:] = 1.25 * np.roll(case.demand_kw, 4, 1)[:, CHEAP:]
    return case


@pytest.mark.parametrize("name", ROOMY | HOSTILE)
def test_no_hard_fleet_breaches_with_a_meter(name, tmp_path):
    Result((ROOMY | HOSTILE)[name](metered()), tmp_path)


def test_a_meter_earns_more_on_spiky_loads_within_what_was_checked(tmp_path):
    with_meter, without = (Result(metered(60, True, each), tmp_path / str(each)) for each in (True, False))
    assert with_meter.savings.sum() > 1.05 * without.savings.sum()
    published = [evidence for evidence in stored_evidence(tmp_path / "True") if evidence.policy]
    assert len(published) == 72
    for evidence in published:
        verdict = evidence.verdict
        assert evidence.limit.cleared
        assert (
            unpack(verdict.award_summed_kw) + unpack(verdict.award_reserve_kw)
        ).max() <= verdict.cap_kw + 0.01


def failing_on_a_cold_day(how, hours_in, tmp_path, every=False, meters=2):
    """Which rounds had an alarm about a meter, and `signal.parquet`, both from the failure on."""
    first = (CHEAP - HISTORY) // 4 + 1 + hours_in
    events = (MeterEvent(first, how, 12, every),)
    case = metered(60, spiky=True, meter_events=events).weather(at(1, 12), demand=1.2)
    case.fleet = changed(case.fleet, feeders=(replace(case.fleet.feeders[0], meters=meters),))
    result = Result(case, tmp_path)
    told = [any("meter" in alarm for alarm in each["alarms"]) for each in result.rounds]
    return told[first:], pq.read_table(tmp_path / SIGNAL)[4 * (first - 1) :]


@pytest.mark.parametrize("how", ["silent", "stuck"])
@pytest.mark.parametrize("hours_in", [0, 1])
def test_every_meter_stops_in_the_cheap_hours_of_a_cold_day(how, hours_in, tmp_path):
    told, signal = failing_on_a_cold_day(how, hours_in, tmp_path, every=True)
    assert told[0] and not told[-1]
    signalled = signal["signalled"].to_numpy()
    assert signalled[0] < 0.06 and not signalled[1:48].any() and signalled[48:].any()


@pytest.mark.parametrize("how", ["silent", "stuck", "half", "reversed"])
@pytest.mark.parametrize("hours_in", [0, 1])
def test_a_lone_meter_fails_in_the_cheap_hours_of_a_cold_day(how, hours_in, tmp_path):
    """The live sum steers, and is true."""
    _, signal = failing_on_a_cold_day(how, hours_in, tmp_path, meters=1)
    assert signal["signalled"].to_numpy().mean() > 0.95 and (signal["reserve_guard_kw"].to_numpy() > 0).all()


@pytest.mark.parametrize("how", ["half", "reversed"])
@pytest.mark.parametrize("hours_in", [0, 1])
def test_the_live_sum_finds_meters_that_all_read_low_on_a_cold_day(how, hours_in, tmp_path):
    told, _ = failing_on_a_cold_day(how, hours_in, tmp_path, every=True)
    assert told[0] and not told[-1]


@pytest.mark.parametrize(
    ("how", "hours_in"),
    [*itertools.product(["half", "reversed"], [0, 1]), ("silent", 1), ("low", 0), ("high", 0)],
)
def test_one_meter_fails_in_the_cheap_hours_of_a_cold_day(how, hours_in, tmp_path):
    told, signal = failing_on_a_cold_day(how, hours_in, tmp_path)
    assert told[0] and not told[-1] and signal["signalled"].to_numpy()[48:].any()


@pytest.mark.parametrize(
    "errors",
    [
        MeterErrors(),
        MeterErrors(delay_s=25),
        MeterErrors(delay_s=120),
        MeterErrors(noise=0),
    ],
    ids=["usual", "slow", "late", "no noise"],
)
def test_two_surprises_at_once(errors, tmp_path):
    case = shocked(metered(60, spiky=True))
    case.faults = replace(case.faults, meter=errors)
    Result(case, tmp_path, must_charge=errors.delay_s < 60)  # Readings that late give no signal.


def test_two_meters_that_both_read_4_percent_low_pass_the_cap_by_no_more_than_that(tmp_path):
    """Limit L3. test_gain_check.py has the alarm and the correction, which take hours of full charging."""
    case = shocked(metered(60, spiky=True, meter=True))
    faults, options = (
        replace(case.faults, meter=MeterErrors(bias=-0.04)),
        StudyOptions(processes=1, seed=drawn(0)),
    )
    Study(fleet := with_connections(case.fleet), tmp_path, options, faults).run()
    run = read_run(tmp_path, fleet)
    (cap,) = run.accounts().caps(run.powers.added_kw)
    assert 0.95 < cap.over_cap.max() < 1 / 0.96


def test_feeders_with_and_without_a_meter_run_side_by_side(tmp_path):
    case = Case(generate(40, 2, days=9, seed=1))
    first, second = case.fleet.feeders
    case.fleet = changed(case.fleet, feeders=(replace(first, metered=True), second))
    Result(case, tmp_path)
    rows = pq.read_table(tmp_path / SIGNAL).to_pylist()
    reserving = {row["feeder_id"] for row in rows if (row["reserve_guard_kw"] or 0) > 0}
    assert reserving == {second.feeder_id} and {row["feeder_id"] for row in rows} == {
        first.feeder_id,
        *reserving,
    }
