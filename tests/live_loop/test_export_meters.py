"""The export cap, where meters contradict each other or the live sum."""

import dataclasses
import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.site import Branch
from lowmere.core.live.export_meters import LoneExport, SheddingTrials, SignDispute
from lowmere.core.live.meters import MeterReading
from lowmere.core.protocol.meter_messages import Compare, Excess, answer_to
from lowmere.lab.fleet.folder import CapChange
from lowmere.lab.plant.feeder_meter import SimulatedMeters
from lowmere.lab.report.run import read_run
from lowmere.lab.run.scenario import first_interval_of
from lowmere.lab.study.live_feeder import LiveFeeder
from tests.open_bugs import still_open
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


@pytest.mark.slow
def test_the_trials_of_a_reversed_checking_meter_take_under_two_minutes_an_hour(tmp_path, monkeypatch):
    with_readings(monkeypatch, lambda meter, kw: -kw if meter else kw)
    (fleet := on_one_branch(2, 100.0)).solar_kw[:] /= 10
    curtailed_kw = read_run(study(fleet, tmp_path).path, fleet).powers.curtailed_kw
    assert curtailed_kw.mean() < fleet.solar_kw.mean() * 2 / 60


@pytest.mark.slow
def test_one_reversed_meter_on_a_feeder_that_imports_sheds_no_solar(tmp_path, monkeypatch):
    with_readings(monkeypatch, lambda meter, kw: -kw if meter else kw)
    fleet = sunny_under(100.0, metered=True)
    fleet.solar_kw[:] /= 10
    assert not any(row["curtailed_kw"] > 0.5 for row in study(fleet, tmp_path).rows("dispatch"))


@pytest.mark.slow
@pytest.mark.parametrize("pumps", [2.0, 3.5])  # With more, curtailment fills the import cap.
def test_one_reversed_meter_leaves_leases_to_farms_whose_neighbours_use_their_solar(
    tmp_path, monkeypatch, pumps
):
    with_readings(monkeypatch, lambda meter, kw: -kw if meter else kw)
    fleet = sunny_under(100.0, metered=True)
    fleet.solar_kw[4:], fleet.demand_kw[4:] = 0.0, pumps * fleet.demand_kw[4:]
    curtailed_kw = read_run(study(fleet, tmp_path).path, fleet).powers.curtailed_kw
    assert curtailed_kw[:, 4:].mean() < fleet.solar_kw.mean() / 10  # Their shares are a 25th of it.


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


def believed_through(exports_kw):
    """Whether a meter is believed at each signal, if solar is shed whenever it is."""
    trials, believed = SheddingTrials(), []
    for signal, kw in enumerate(exports_kw):
        trials.note_reading(now_s := 10.0 * signal, LoneExport("m", kw), (1000, 100), 10)
        believed.append(not trials.is_set_aside(now_s, "m", kw))
        if believed[-1] and not trials.is_releasing:
            trials.note_shedding(now_s)
    return believed


def test_a_burst_of_sun_in_every_other_trial_sets_no_meter_aside():
    assert all(believed_through([300, 500, 500, 90] * 9))


@pytest.mark.parametrize("exports_kw", [[300] * 99, [300, 400, 400, 500] + [560] * 99])
def test_a_meter_is_believed_if_there_is_nothing_to_shed_or_a_release_undoes_no_growth(exports_kw):
    assert all(believed_through(exports_kw))


def test_a_neighbours_sun_that_rises_steeply_and_falls_back_sets_no_meter_aside():
    assert all(believed_through([300, 500, 500, 700] + [400] * 9))


@pytest.mark.parametrize("is_opposed", [False, True])
@pytest.mark.parametrize("lag_s", [10, 20, 40])
@pytest.mark.parametrize("rise_kw", [20, 60, 100, 140, 300])  # in each signal, where shedding takes 100
def test_no_single_peak_of_a_neighbours_sun_sets_a_sound_meter_aside(is_opposed, lag_s, rise_kw):
    for top, falling in itertools.product(range(1, 30), [1, 2, 5, 20]):
        trials, sheds = SheddingTrials(), [False] * (lag_s // 10)
        for signal, sun_kw in enumerate(np.interp(range(90), [0, top, top + falling], [0, top * rise_kw, 0])):
            now_s, kw = 10.0 * signal, 250 + sun_kw - 100 * sheds.pop(0)
            trials.note_reading(now_s, LoneExport("m", kw, is_opposed), (1000, 100), lag_s)
            assert not trials.is_set_aside(now_s, "m", 250)
            sheds.append(not trials.is_releasing)
            if sheds[-1]:
                trials.note_shedding(now_s)


@still_open("a reversed meter gives the very same readings")
def test_sun_that_rises_and_falls_twice_in_step_with_the_trials_sets_no_meter_aside():
    assert all(believed_through([300, 500] * 2 + [300] * 9))


@still_open("a rise that outlasts a release looks like inverters that are slow")
def test_the_trials_of_a_sound_meter_under_a_rising_sun_release_solar_for_one_signal_each():
    trials, releases = SheddingTrials(), 0
    for now_s in range(0, 200, 10):
        trials.note_reading(now_s, LoneExport("m", 300 + 20 * now_s), (1000, 100), 10)
        trials.note_shedding(now_s)
        releases += trials.is_releasing
    assert releases <= 2


TOO_SLOW = still_open("a release that hardly shows in a minute is no evidence")


@pytest.mark.parametrize(
    ("late_signals", "climb_kw"),  # in each signal
    [*itertools.product([0, 1], [20, 50, 200]), (2, 200), pytest.param(2, 20, marks=TOO_SLOW)],
)
def test_a_reversed_meter_is_set_aside_behind_inverters_that_are_late_or_start_softly(late_signals, climb_kw):
    trials, solar_kw, sheds = SheddingTrials(), 200.0, [False] * late_signals
    for now_s in range(0, 300, 10):
        trials.note_reading(now_s, LoneExport("m", kw := 400 - solar_kw), (1000, 100), 10)
        sheds.append(not trials.is_releasing and not trials.is_set_aside(now_s, "m", kw))
        if sheds[-1]:
            trials.note_shedding(now_s)
        solar_kw = max(solar_kw - 100, 0) if sheds.pop(0) else min(solar_kw + climb_kw, 200)
    assert trials.is_set_aside(300, "m", 200) and solar_kw == 200


def test_a_meter_that_shedding_hardly_moved_is_believed_once_that_little_could_hold_the_cap():
    trials = SheddingTrials()
    for now_s in range(0, 130, 10):
        trials.note_reading(now_s, LoneExport("m", 300, is_opposed=True), (1000, 100), 10)
        trials.note_shedding(now_s)
    assert trials.is_set_aside(130, "m", 300) and not trials.is_set_aside(130, "m", 125)


def test_a_meter_that_was_set_aside_is_tried_again_after_five_minutes_or_once_it_shows_more():
    believed = believed_through([300, 500] * 2 + [300] * 30)
    assert not any(believed[4:-1]) and believed[-1]
    assert believed_through([300, 500] * 2 + [300, 650])[-1]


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
        shown.append(live.controller.handover(900.0 * interval + 890).intervals["export"][interval].most_kw)
        return row

    with_readings(monkeypatch, lambda _, kw: kw - unlisted_kw)
    monkeypatch.setattr(LiveFeeder, "run_interval", run_interval)
    run = study(on_one_branch(meters), tmp_path)
    run = read_run(run.path, run.fleet)
    export_kw = unlisted_kw - run.accounts().draw_kw(run.powers.added_kw)[0]
    assert (export_kw <= shown).all()
    assert 0.7 * EXPORT_KW < export_kw.mean() <= export_kw.max() < EXPORT_KW
