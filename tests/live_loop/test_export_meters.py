"""The export cap, where meters contradict each other or the live sum."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.bounded import Bounded
from lowmere.core.grid.site import Branch
from lowmere.core.live.constraint import constraints_of
from lowmere.core.live.export_meters import SignDispute
from lowmere.core.live.ledger import Ledger
from lowmere.core.live.meters import FeederMeters, MeterReading
from lowmere.core.protocol.meter_messages import Compare, Excess, answer_to
from lowmere.lab.fleet.folder import CapChange
from lowmere.lab.plant.feeder_meter import SimulatedMeters
from lowmere.lab.report.run import read_run
from lowmere.lab.run.scenario import first_interval_of
from lowmere.lab.study.live_feeder import LiveFeeder
from tests.sim.test_constraints import EXPORT_KW, from_round_2, study
from tests.sim.test_small_export_caps import sunny_under


def on_one_branch(meters, export_cap_kw=EXPORT_KW):
    """Its meters then only check the live sum."""
    fleet = sunny_under(export_cap_kw, metered=True)
    sites = tuple(replace(site, branch_id="mill") for site in fleet.feeders[0].sites)
    feeder = replace(fleet.feeders[0], sites=sites, meters=meters, branches=(Branch("mill", 1600.0),))
    return dataclasses.replace(fleet, feeders=(feeder,))


def with_readings(monkeypatch, changed):
    """`changed` takes the meter's number and the true kW."""

    def read(*arguments, read=SimulatedMeters.read):
        return [(name, at_s, changed(n, kw)) for n, (name, at_s, kw) in enumerate(read(*arguments))]

    monkeypatch.setattr(SimulatedMeters, "read", read)


@pytest.mark.slow
def test_a_meter_with_no_sign_does_not_free_the_export_under_a_lower_import_cap(tmp_path, monkeypatch):
    with_readings(monkeypatch, lambda meter, kw: abs(kw) if meter else kw)
    start = first_interval_of(fleet := sunny_under(EXPORT_KW, metered=True), 2)
    cut = CapChange(fleet.feeders[0].feeder_id, start, start + 12, 600.0, start)
    assert 0.9 < from_round_2(study(dataclasses.replace(fleet, caps=(cut,)), tmp_path), "export") < 1


def with_little_solar(fleet):
    fleet.solar_kw[:] /= 10
    return fleet


def with_pumps(times):
    """Four farms have solar, and their neighbours use all of it."""
    fleet = sunny_under(100.0, metered=True)
    fleet.solar_kw[4:], fleet.demand_kw[4:] = 0.0, times * fleet.demand_kw[4:]
    return fleet


IMPORTING = {
    "checking meters": lambda: with_little_solar(on_one_branch(2, 100.0)),
    "steering meters": lambda: with_little_solar(sunny_under(100.0, metered=True)),
    "neighbours use the solar": lambda: with_pumps(2.0),
    "curtailment fills the import cap": lambda: with_pumps(3.5),
}


@pytest.mark.slow
@pytest.mark.parametrize("kind", IMPORTING)
def test_a_reversed_meter_sheds_solar_under_an_alarm_and_within_the_import_cap_until_it_is_mended(
    tmp_path, monkeypatch, kind
):
    fleet, intervals = IMPORTING[kind](), []

    def run_interval(live, interval, rows, run=LiveFeeder.run_interval):
        intervals.append(interval)
        return run(live, interval, rows)

    def shed(run):
        return read_run(run.path, fleet).powers.curtailed_kw.mean(0) / fleet.solar_kw.mean()

    (tmp_path / "sound").mkdir()
    sound = shed(study(fleet, tmp_path / "sound"))
    monkeypatch.setattr(LiveFeeder, "run_interval", run_interval)
    with_readings(monkeypatch, lambda meter, kw: -kw if meter and len(intervals) <= 8 else kw)
    faulty = shed(run := study(fleet, tmp_path))
    assert faulty[4:8].mean() > 0.5 and faulty[-4:].mean() < sound[-4:].mean() + 0.02
    assert "so one of them is wrong" in str(run.rows("rounds")[2]["alarms"])
    assert from_round_2(run, "import") < 1


def test_a_meter_that_seems_frozen_near_the_export_cap_leaves_no_room_for_more_export():
    export, meters = constraints_of(sunny_under(EXPORT_KW, metered=True).feeders[0], b"")[-1], FeederMeters()
    meters.look = lambda _: MeterReading(0.0, 0.0, -100.0, 0.0, 1, -690.0, -100.0, Bounded(-690.0, -100.0))
    seen = meters.measure(0.0, export, EXPORT_KW, Ledger(0.0, export.steered_kw), 5.0)
    assert seen.draw_kw >= 0.98 * EXPORT_KW


@pytest.mark.slow
def test_unlisted_export_is_made_room_for_beside_a_meter_with_no_sign(tmp_path, monkeypatch):
    with_readings(monkeypatch, lambda meter, kw: abs(kw - 300) if meter else kw - 300)
    run = study(sunny_under(EXPORT_KW, metered=True), tmp_path)
    assert from_round_2(run, "export") + 300 / EXPORT_KW < 1


@pytest.mark.slow
def test_unlisted_export_is_made_room_for_beside_a_checking_meter_that_reads_low(tmp_path, monkeypatch):
    with_readings(monkeypatch, lambda meter, kw: (kw - 300) / (1 + meter))
    assert from_round_2(study(on_one_branch(meters=2), tmp_path), "export") + 300 / EXPORT_KW < 1


@pytest.mark.slow
@pytest.mark.parametrize("faulty", [abs, np.negative, lambda kw: kw / 2], ids=["no sign", "reversed", "half"])
def test_unlisted_export_beyond_the_cap_is_made_room_for_on_one_checking_meters_word(
    tmp_path, monkeypatch, faulty
):
    with_readings(monkeypatch, lambda meter, kw: faulty(kw - 400) if meter else kw - 400)
    run = study(on_one_branch(2, 100.0), tmp_path)
    assert from_round_2(run, "export") + 400 / 100 < 1
    assert "more export than the farms' sum" in str(run.rows("rounds")[-1]["alarms"])


@pytest.mark.slow
@pytest.mark.parametrize(("gain", "unlisted_kw"), [(1.15, 0), (1.0, 0), (1.0, 120)])
def test_solar_is_not_shed_in_silence_on_one_of_two_checking_meters_word(
    tmp_path, monkeypatch, gain, unlisted_kw
):
    with_readings(monkeypatch, lambda meter, kw: (kw - unlisted_kw) * gain**meter)
    alarms = str([row["alarms"] for row in study(on_one_branch(meters=2), tmp_path).rows("rounds")])
    assert ("more export than another meter" in alarms) == (gain > 1)


@pytest.mark.slow
@pytest.mark.parametrize("steer", [True, False])
def test_a_burst_of_unlisted_solar_beyond_all_shedding_sets_no_sound_meter_aside(
    tmp_path, monkeypatch, steer
):
    fleet = sunny_under(100.0, metered=True) if steer else on_one_branch(2, 100.0)
    fleet.solar_kw[:], fleet.demand_kw[:] = fleet.solar_kw / 20, fleet.demand_kw / 10
    sites = tuple(replace(site, battery=replace(site.battery, kwh=0.1)) for site in fleet.feeders[0].sites)
    fleet = dataclasses.replace(fleet, feeders=(replace(fleet.feeders[0], sites=sites),))
    unlisted_kw = iter(np.repeat([300.0, 120.0], [2 * 350, 9999]))  # by reading, so for nearly an hour
    with_readings(monkeypatch, lambda meter, kw: (abs if meter else float)(kw - next(unlisted_kw)))
    assert from_round_2(study(fleet, tmp_path), "export") + 120 / 100 < 1


def test_a_dip_in_load_is_no_export_over_the_cap():
    compare = Compare(0.0, 1000.0, caps_kw=(1000.0, 600.0), least_kw=-500.0)
    assert answer_to(compare, -300.0, -900.0) == Excess(0) and answer_to(compare, -900.0).over_cap == -1


@pytest.mark.parametrize("later_kw", [[1100.0] * 30, [1100.0] + [1500.0] * 5 + [900.0, 1100.0] * 9])
def test_rises_in_load_beside_a_reversed_meter_are_taken_for_export_for_under_a_minute(later_kw):
    dispute, draws_kw = SignDispute(), [900.0] * 3 + later_kw
    readings = (MeterReading(0, 0, kw, 0, 2, 0, -kw, None) for kw in draws_kw)
    believed_kw = [dispute.import_kw(10.0 * n, each, (800, 100), 10) for n, each in enumerate(readings)]
    assert np.sum(np.less(believed_kw, 0)) == 5


@pytest.mark.slow
@pytest.mark.parametrize("meters", [1, 2])
@pytest.mark.parametrize("unlisted_kw", [120.0, 500.0])  # within the sum's reserve, and beyond it
def test_export_that_only_checking_meters_see_is_made_room_for_and_is_within_the_bounds(
    tmp_path, monkeypatch, unlisted_kw, meters
):
    shown = []

    def run_interval(live, interval, rows, run=LiveFeeder.run_interval):
        row = run(live, interval, rows)
        shown.append(
            live.controller.handover(900.0 * interval + 890).state.intervals["export"][interval].most_kw
        )
        return row

    with_readings(monkeypatch, lambda _, kw: kw - unlisted_kw)
    monkeypatch.setattr(LiveFeeder, "run_interval", run_interval)
    run = study(on_one_branch(meters), tmp_path)
    run = read_run(run.path, run.fleet)
    export_kw = unlisted_kw - run.accounts().draw_kw(run.powers.added_kw)[0]
    assert (export_kw <= shown).all()
    assert 0.7 * EXPORT_KW < export_kw.mean() <= export_kw.max() < EXPORT_KW
