"""The live loop on the real cluster: sums, readings and signals on real sockets, and faults in mid-hour."""

from collections.abc import Collection
from dataclasses import replace
from itertools import pairwise
from pathlib import Path

import msgspec
import numpy as np
import pytest

from lowmere.core.grid.site import INTERVALS_PER_HOUR
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.live.backfill import Gaps
from lowmere.core.live.gain_check import GainCheck
from lowmere.core.protocol.settings import Timings
from lowmere.core.protocol.signal_messages import WHOLE
from lowmere.core.secagg.live.values import TICK_S
from lowmere.lab.checker.run import verify_run
from lowmere.lab.checker.signals import issued_s
from lowmere.lab.checker.unmasking import noise_of_group
from lowmere.lab.fleet.faults import NO_FAULTS, Chances, Faults, MeterEvent, read_faults
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.plant.feeder_load import STEPS
from lowmere.lab.run.history import SignalSeen, read_events
from lowmere.lab.study.study import Study, StudyOptions
from tests.cluster.as_on_a_cluster import order_studies_as_a_cluster
from tests.cluster.random_faults import random_faults
from tests.cluster.runs import Run, congested, simulate, with_meters

pytestmark = pytest.mark.cluster
# Nobody is missing, so no wait need run out, however busy the machine is.
PATIENT = Timings(upload_window_s=30, check_window_s=120, grace_s=30, patience_s=10, beat_s=0.25)
with_and_without_meters = pytest.mark.parametrize("meters", [2, 0])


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


def give_studies_the_meter_tests_of(run: Run, monkeypatch: pytest.MonkeyPatch) -> None:
    """The live sum's noise decides when the first feeder's two meters are tested, by cutting all charging."""
    feeder, *others = run.fleet.feeders
    assert feeder.cap_kw not in {each.cap_kw for each in others}
    cuts_s = {
        issued_s(event.signal)
        for path in run.path.glob("history/host-*")
        for event in read_events(path)
        if isinstance(event, SignalSeen)
        and event.signal.cut == WHOLE
        and run.fleet.feeder_of(event.site_id) == feeder
    }
    assert len(cuts_s) < STEPS * INTERVALS_PER_HOUR / 2
    monkeypatch.setattr(
        GainCheck,
        "wants_a_cut",
        lambda check, now_s, _: (
            now_s in cuts_s and check._battery_kw.tolist() == [site.battery.kw for site in feeder.sites]
        ),
    )


def give_studies_the_gaps_of(run: Run, monkeypatch: pytest.MonkeyPatch) -> None:
    """A takeover leaves time with no live sum, which counts at its worst. In a study it takes no time."""
    events = (event for path in run.path.glob("history/host-*") for event in read_events(path))
    signals_s = sorted({issued_s(event.signal) for event in events if isinstance(event, SignalSeen)})
    gaps = [(end_s, end_s - at_s - TICK_S) for at_s, end_s in pairwise(signals_s) if end_s > at_s + 15]

    def unmeasured_s(_: Gaps, now_s: float) -> float:
        return sum(gap_s for end_s, gap_s in gaps if now_s - now_s % INTERVAL_S <= end_s <= now_s)

    monkeypatch.setattr(Gaps, "as_of", unmeasured_s)


def feeder_battery_kw(run: Run) -> np.ndarray:
    return column(run, "dispatch", "battery_kw").reshape(len(run.fleet.site_ids), -1).sum(0)


@with_and_without_meters
def test_a_run_follows_its_study_through_a_killed_and_a_paused_owner(tmp_path, monkeypatch, meters):
    """The kill comes in mid-tick, between the owner's poll and its signal."""
    fleet = congested(meters=meters)
    run = simulate(fleet, tmp_path, {"events": [live(1, "pause", 1000), live(2, "kill", 1005)]}, rounds=3)
    assert_sound(run)
    give_studies_the_noise_of(run, monkeypatch)
    order_studies_as_a_cluster(monkeypatch)
    if meters:
        give_studies_the_meter_tests_of(run, monkeypatch)
    else:
        give_studies_the_gaps_of(run, monkeypatch)
    studied = study(fleet, tmp_path, read_faults(tmp_path / "faults.json", fleet, None), 3)

    assert run.published_rounds() == [1, 2, 3]
    strikes = [(each["do"], each["point"], each["at_s"]) for each in run.manifest["strikes"]]
    assert strikes == [("pause", "live", 1000), ("kill", "live", 1005)]
    signalled, held_back = (column(run, "signal", name) for name in ("signalled", "held_back"))
    assert (held_back[:4] > 0.5).all(), "both the paused owner and the next had to hold batteries back"
    assert (np.delete(signalled, [1, 5]) > 0.9).all()
    charged_kw, studied_kw = feeder_battery_kw(run), feeder_battery_kw(studied)
    assert charged_kw.sum() <= 1.02 * studied_kw.sum()
    # With no meters, what a takeover's own quarter-hour loses depends on the machine's speed.
    # tests/schedules/whole/test_takeover_cost.py bounds that on simulated time.
    compared = np.delete(np.arange(len(charged_kw)), [] if meters else [1, 5])
    assert charged_kw[compared].sum() == pytest.approx(studied_kw[compared].sum(), rel=0.02)


@pytest.mark.parametrize(("do", "meters"), [("kill", 0), ("pause", 2), ("isolate", 0), ("isolate", 2)])
def test_with_every_replica_gone_in_mid_hour_time_goes_on_and_the_signal_lapses(tmp_path, do, meters):
    run = simulate(congested(meters=meters), tmp_path, {"events": [live(1, do, INTERVAL_S, "all")]}, rounds=2)

    assert_sound(run)
    signalled = column(run, "signal", "signalled")
    assert signalled[0] > 0.9
    # An owner that is cut off goes on until its lease ends.
    assert 0 < signalled[1] <= 0.5 if do == "isolate" else signalled[1] == 0
    assert not signalled[2:4].any()
    assert (signalled[5:] > 0.9).all()


@with_and_without_meters
def test_an_owner_that_wakes_within_the_hour_sends_no_more_signals(tmp_path, meters):
    faults = {"events": [live(1, "pause", 605, for_s=120)]}
    run = simulate(congested(meters=meters), tmp_path, faults, rounds=2)

    assert_sound(run)
    assert (column(run, "signal", "signalled")[1:] > 0.9).all()


def test_with_no_replica_fault_feeders_with_two_meters_one_and_none_do_what_their_study_does(
    tmp_path, monkeypatch
):
    """Both draw the same noise, so batteries do just the same; without two meters, until round 2.

    A cluster takes that hour's first sum while the round runs, before farms have stepped.
    """
    monkeypatch.setattr("lowmere.lab.cluster.simulation._timings", lambda *_: PATIENT)
    fleet = congested(72, 3)
    fleet = replace(fleet, feeders=tuple(map(with_meters, fleet.feeders, (2, 1, 0))))
    faults = msgspec.structs.replace(NO_FAULTS, meter_events=(MeterEvent(2, "silent", all=True),))
    run = simulate(fleet, tmp_path, faults, rounds=3, replicas=1)
    order_studies_as_a_cluster(monkeypatch)
    runs = run, study(fleet, tmp_path, faults, 3)

    assert_sound(run)
    ours, its = (column(each, "signal", "signalled").reshape(-1, 3).T for each in runs)
    assert ours == pytest.approx(its, abs=1.5 / STEPS)
    assert not ours[0, 5:8].any()
    for feeder in fleet.feeders:
        rows = [fleet.row(site.site_id) for site in feeder.sites]
        for name in "battery_kw", "cycled_kw":
            ours_kw, its_kw = (column(each, "dispatch", name).reshape(72, -1)[rows] for each in runs)
            same = slice(None if feeder.has_two_meters else INTERVALS_PER_HOUR)
            assert ours_kw[:, same] == pytest.approx(its_kw[:, same], abs=1e-6)
            assert ours_kw.mean(1) == pytest.approx(its_kw.mean(1), rel=0.05, abs=0.5)
            assert ours_kw.sum(0) == pytest.approx(its_kw.sum(0), abs=0.04 * feeder.cap_kw)
            assert ours_kw.sum(0).mean() == pytest.approx(its_kw.sum(0).mean(), abs=0.01 * feeder.cap_kw)


@with_and_without_meters
def test_random_faults_with_some_in_mid_hour_break_no_promise(tmp_path, meters):
    faults = random_faults(1, rounds=12, replicas=3, live=True)
    run = simulate(congested(meters=meters), tmp_path, faults, rounds=12)

    events = read_faults(tmp_path / "faults.json", run.fleet, 3).site_events
    assert_sound(run, {site_id for event in events if event.do == "crash" for site_id in event.sites})
    assert any(each["point"] == "live" for each in run.manifest["strikes"])


def test_lost_repeated_and_reordered_datagrams_break_no_promise_with_meters_or_without(tmp_path):
    fleet = congested(48, 2)
    fleet = replace(fleet, feeders=tuple(map(with_meters, fleet.feeders, (2, 0))))
    faults = msgspec.structs.replace(NO_FAULTS, chances=Chances(lossy=0.5))
    run = simulate(fleet, tmp_path, faults, rounds=2, replicas=1)

    assert_sound(run)
    assert column(run, "signal", "signalled").mean() > 0.8
