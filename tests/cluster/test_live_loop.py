"""Metered feeders on the real cluster: readings and signals on real sockets, and faults in mid-hour."""

from collections.abc import Collection
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np
import pytest

from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.protocol.signal import LIFE_S
from lowmere.errors import UserError
from lowmere.lab.checker.run import verify_run
from lowmere.lab.checker.unmasking import noise_of_group
from lowmere.lab.fleet.faults import NO_FAULTS, Faults, MeterEvent, read_faults
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.fleet.synthetic import generate
from lowmere.lab.study.study import Study, StudyOptions
from tests.cluster.random_faults import random_faults
from tests.cluster.runs import Run, congested, simulate

pytestmark = pytest.mark.cluster


def live(round: int, do: str, at_s: int, replica: str = "owner", **more: int) -> dict:
    return {"round": round, "do": do, "replica": replica, "phase": "live", "at_s": at_s, **more}


def study(fleet: Fleet, folder: Path, faults: Faults, rounds: int) -> Run:
    Study(fleet, folder / "study", StudyOptions(rounds, processes=1), faults).run()
    return Run(fleet, folder / "study")


def column(run: Run, table: str, name: str) -> np.ndarray:
    return np.array([row[name] for row in run.rows(table)])


def assert_sound(run: Run, crashed: Collection[str] = ()) -> None:
    run.assert_promises_kept(crashed)
    assert run.manifest["notes"] == []
    assert not verify_run(run.path, run.fleet, 2).broken


def give_studies_the_noise_of(run: Run, monkeypatch: pytest.MonkeyPatch) -> None:
    """A sum's noise is seeded by every farm's values, so a takeover that is a step longer draws another."""
    noises, by_secret = [], {}  # by round, and then by group of keepers

    def recorded(*arguments):
        noises.append(noise_of_group(*arguments))
        return noises[-1]

    def replayed(secret, *_):
        if secret not in by_secret:
            by_secret[secret] = noises.pop(0)
        return by_secret[secret]

    monkeypatch.setattr("lowmere.lab.checker.totals.noise_of_group", recorded)
    verify_run(run.path, run.fleet, 2)
    monkeypatch.undo()
    monkeypatch.setattr("lowmere.core.secagg.keeper.group_noise", replayed)


def test_a_run_follows_its_study_through_a_killed_and_a_paused_owner(tmp_path, monkeypatch):
    fleet = congested()
    run = simulate(fleet, tmp_path, {"events": [live(1, "pause", 1000), live(2, "kill", 1000)]}, rounds=3)
    assert_sound(run)
    give_studies_the_noise_of(run, monkeypatch)
    studied = study(fleet, tmp_path, read_faults(tmp_path / "faults.json", fleet, None), 3)

    assert run.published_rounds() == [1, 2, 3]
    strikes = [(each["do"], each["point"], each["at_s"]) for each in run.manifest["strikes"]]
    assert strikes == [("pause", "live", 1000), ("kill", "live", 1000)]
    signalled, level = (column(run, "signal", name) for name in ("signalled", "level"))
    assert (level[:4] < 0.9).all(), "both the paused owner and the next had to hold batteries back"
    assert (np.delete(signalled, [1, 5]) > 0.9).all()
    ours_kw, its_kw = (
        column(each, "dispatch", "battery_kw").reshape(24, -1).sum(0) for each in (run, studied)
    )
    assert ours_kw.sum() == pytest.approx(its_kw.sum(), rel=0.02)


@pytest.mark.parametrize("do", ["kill", "pause", "isolate"])
def test_with_every_replica_gone_in_mid_hour_time_goes_on_and_the_signal_lapses(tmp_path, do):
    run = simulate(congested(), tmp_path, {"events": [live(1, do, INTERVAL_S, "all")]}, rounds=2)

    assert_sound(run)
    signalled = column(run, "signal", "signalled")
    assert signalled[0] > 0.9
    # An owner that is cut off goes on until its lease ends.
    assert 0 < signalled[1] <= (0.5 if do == "isolate" else LIFE_S / INTERVAL_S)
    assert not signalled[2:4].any()
    assert (signalled[5:] > 0.9).all()


def test_an_owner_that_wakes_within_the_hour_sends_no_more_signals(tmp_path):
    run = simulate(congested(), tmp_path, {"events": [live(1, "pause", 600, for_s=120)]}, rounds=2)

    assert_sound(run)
    assert (column(run, "signal", "signalled")[1:] > 0.9).all()


def test_with_no_replica_fault_a_mixed_fleet_does_what_its_study_does(tmp_path):
    fleet = congested(48, 2)
    fleet = replace(
        fleet, feeders=(fleet.feeders[0], msgspec.structs.replace(fleet.feeders[1], metered=False))
    )
    faults = msgspec.structs.replace(NO_FAULTS, meter_events=(MeterEvent(2, "silent", all=True),))
    run = simulate(fleet, tmp_path, faults, rounds=3, replicas=1, upload_window_s=30)
    studied = study(fleet, tmp_path, faults, 3)

    assert_sound(run)
    assert {row["feeder_id"] for row in run.rows("signal")} == {fleet.feeders[0].feeder_id}
    for table, name in ("signal", "signalled"), ("dispatch", "battery_kw"), ("dispatch", "cycled_kw"):
        assert column(run, table, name) == pytest.approx(column(studied, table, name), abs=0.01)
    assert not column(run, "signal", "signalled")[5:8].any()


def test_random_faults_with_some_in_mid_hour_break_no_promise(tmp_path):
    fleet = congested()
    run = simulate(fleet, tmp_path, random_faults(1, rounds=12, replicas=3, metered=True), rounds=12)

    events = read_faults(tmp_path / "faults.json", run.fleet, 3).site_events
    assert_sound(run, {site_id for event in events if event.do == "crash" for site_id in event.sites})
    assert any(each["point"] == "live" for each in run.manifest["strikes"])


def test_a_fault_in_mid_hour_is_refused_without_a_meter(tmp_path):
    with pytest.raises(UserError, match='"live" needs a meter'):
        simulate(generate(24, days=8), tmp_path, {"events": [live(1, "kill", 0)]}, rounds=1)
