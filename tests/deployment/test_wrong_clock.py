"""Real replicas whose wall clocks are wrong, while the farms' and the operator's are right."""

import contextlib
import time
from collections.abc import Iterator
from datetime import datetime, timedelta
from pathlib import Path

import pytest

from tests.deployment.coop import FEEDER, Coop, eventually
from tests.deployment.farms import in_fallback, running_farms
from tests.time_of_day import now

pytestmark = pytest.mark.cluster

MONTH_S = 30 * 86400


class WrongCoop(Coop):
    """Three replicas, each of whose clocks is out by the seconds in its file `clock-error`."""

    def __init__(self, folder: Path, stack: contextlib.ExitStack) -> None:
        super().__init__(folder, stack, replicas=3)
        self.set_clocks(0)
        seam = str(Path(__file__).with_name("wrong_clock"))
        for replica, config in zip(self.replicas, self.configs, strict=True):
            replica.env = {"PYTHONPATH": seam, "CLOCK_ERROR_FILE": str(config.with_name("clock-error"))}

    def set_clocks(self, error_s: int, configs: list[Path] | None = None) -> None:
        for config in configs or self.configs:
            config.with_name("next").write_text(str(error_s))
            config.with_name("next").replace(config.with_name("clock-error"))

    def restart(self) -> None:
        self.stop_all()
        self.start_all()

    def health(self) -> dict:
        return {"running": False, "problems": []} | self.status()[1]

    def await_stopped(self, words: str) -> None:
        health = eventually(lambda: words in " ".join((found := self.health())["problems"]) and found)
        assert not health["running"]

    def rounds(self) -> list[int]:
        return [each["round"] for each in self.ask("rounds", "feeder", "--last", 500)]

    def await_a_version(self, farms) -> None:
        """One from now on, and not from the future."""
        first = self.settings.round_at(time.time()) + 1
        eventually(lambda: min(farm.machine.version for farm in farms) >= first)
        eventually(lambda: self.health()["running"] and in_fallback(farms) == {False})
        assert max(self.rounds()) <= self.settings.round_at(time.time())
        assert not any(farm.clock_is_wrong for farm in farms)


@contextlib.contextmanager
def wrong_coop(folder: Path) -> Iterator[WrongCoop]:
    with contextlib.ExitStack() as stack:
        coop = WrongCoop(folder, stack)
        coop.start_all()
        coop.await_quorum()
        yield coop


@pytest.mark.parametrize(
    ("error_s", "restarts", "words"),
    [
        (MONTH_S, False, "0 agree with it and 9 don't"),
        (MONTH_S, True, "0 agree with it and 9 don't"),
        (-MONTH_S, False, "30 days in the future"),
        (-MONTH_S, True, "30 days in the future"),
    ],
)
def test_the_cluster_gets_over_a_jump_of_every_replicas_clock(tmp_path, error_s, restarts, words):
    with wrong_coop(tmp_path) as coop, running_farms(coop) as farms:
        coop.await_a_version(farms)
        end = f"{now() + timedelta(days=2):%Y-%m-%dT%H:00Z}"
        coop.ask("caps", "add", "feeder", 590, "--end", end)
        before = coop.rounds()

        coop.set_clocks(error_s)
        if restarts:
            coop.restart()
        coop.await_stopped(words)
        assert "from the last round" in coop.run("caps", "add", "feeder", 580).stderr
        assert "30 days" in coop.run("confirm-clock").stderr

        coop.set_clocks(0)
        coop.await_a_version(farms)
        assert set(before) <= set(coop.rounds())
        assert [cap["cap_kw"] for cap in coop.ask("caps", "list", "feeder")] == [590]


def test_a_round_from_the_future_is_flagged_and_then_withdrawn(tmp_path):
    with wrong_coop(tmp_path) as coop:
        with running_farms(coop) as farms:
            coop.await_a_version(farms)
        before, held = coop.rounds(), farms[0].machine.version
        coop.set_clocks(MONTH_S)
        coop.await_stopped("rounds are held")
        # The operator's clock is wrong too.
        assert coop.run("confirm-clock", env=coop.replicas[0].env).returncode == 0
        eventually(lambda: max(coop.rounds()) > MONTH_S / 3)
        coop.set_clocks(0)
        coop.restart()
        coop.await_stopped("30 days in the future")
        assert "in the FUTURE" in coop.run("status").stdout

        with running_farms(coop) as farms:
            coop.await_a_version(farms)
            assert farms[0].machine.version > held
        assert set(before) <= set(coop.rounds())
        withdrawal, confirmation = (each["what"] for each in coop.ask("changes")[:2])
        assert withdrawal.startswith("withdrew the rounds of feeder") and confirmation.startswith("confirmed")


def test_rounds_go_on_after_a_version_from_the_future_once_the_co_op_skips_past_it(tmp_path, monkeypatch):
    true_time = time.time
    with wrong_coop(tmp_path) as coop:
        eventually(lambda: coop.run("changes").returncode == 0 and coop.rounds())
        coop.keys.save(tmp_path / "keys")
        assert "not in the future" in coop.run("skip-rounds", "--yes").stderr
        coop.ask("backup", backup := tmp_path / "before")
        coop.set_clocks(MONTH_S)
        coop.restart()
        monkeypatch.setattr(time, "time", lambda: true_time() + MONTH_S)
        with running_farms(coop) as farms:
            eventually(lambda: min(farm.machine.version for farm in farms) > MONTH_S / 3)
            coop.ask("pause")
            paused_in = farms[0].machine.heard_round
            eventually(lambda: min(farm.machine.heard_round for farm in farms) > paused_in + 1)
            monkeypatch.undo()
            early = farms[0].machine.version
            coop.set_clocks(0)
            coop.restart()
            coop.await_stopped("skip-rounds")

            coop.ask("skip-rounds", "--yes")
            eventually(lambda: in_fallback(farms) == {False})
            assert {farm.machine.version for farm in farms} == {early}  # Refused rounds carry it on (P4).

        with running_farms(coop) as farms:
            coop.ask("resume")
            eventually(lambda: min(farm.machine.version for farm in farms) > early)
            eventually(lambda: coop.health()["running"] and in_fallback(farms) == {False})
            assert all(abs(farm.machine.outcome.start_s - time.time()) < 120 for farm in farms)

            coop.ask("restore", backup, "--yes", "--force")  # It has the earlier timetable.
            held = max(farm.machine.version for farm in farms)
            eventually(lambda: min(farm.machine.version for farm in farms) > held + 1)


def test_rounds_resume_by_themselves_after_a_real_outage(tmp_path, monkeypatch):
    """A cluster whose last round was a month ago: it was founded and run with its clock a month slow."""
    true_time = time.time
    with contextlib.ExitStack() as stack:
        monkeypatch.setattr(time, "time", lambda: true_time() - MONTH_S)
        coop = WrongCoop(tmp_path, stack)
        monkeypatch.undo()
        coop.set_clocks(-MONTH_S)
        coop.start_all()
        eventually(lambda: coop.run("changes").returncode == 0 and coop.rounds())
        coop.set_clocks(0)
        coop.restart()
        coop.await_stopped("30 days past the start of round")
        with running_farms(coop) as farms:
            coop.await_a_version(farms)


def test_a_change_through_a_replica_with_a_slow_clock_is_dated_by_the_others(tmp_path):
    with wrong_coop(tmp_path) as coop:
        eventually(lambda: [each["workers"] for each in coop.health().get("replicas", [])] == [1, 1, 1])
        coop.ask("pause")
        coop.set_clocks(-600, coop.configs[:1])  # The command asks this one first.
        began = now()
        coop.ask("resume")
        newest = coop.ask("changes")[0]
        assert newest["what"].startswith("resumed")
        assert abs(datetime.fromisoformat(newest["time"]) - began) < timedelta(seconds=120)


def test_a_replica_with_a_wrong_clock_hides_no_cap(tmp_path):
    with wrong_coop(tmp_path) as coop:
        eventually(lambda: [each["workers"] for each in coop.health().get("replicas", [])] == [1, 1, 1])
        cap_kw = 0.9 * FEEDER.cap_kw
        coop.ask("caps", "add", "feeder", cap_kw, "--end", (now() + timedelta(1)).isoformat())
        for error_s in -MONTH_S, MONTH_S:
            coop.set_clocks(error_s, coop.configs[:1])  # The command asks this one first.
            assert [each["cap_kw"] for each in coop.ask("caps", "list", "feeder")] == [cap_kw]
            assert [each["cap_kw"] for each in coop.health()["feeders"]] == [cap_kw]


def test_rounds_go_on_with_two_survivors_of_which_one_has_its_clock_ahead(tmp_path):
    with wrong_coop(tmp_path) as coop, running_farms(coop) as farms:
        coop.await_a_version(farms)
        eventually(lambda: [each["state"] for each in coop.health().get("replicas", [])] == ["voting"] * 3)
        coop.replicas[2].stop()
        coop.set_clocks(MONTH_S, coop.configs[1:2])
        eventually(lambda: [each["workers"] for each in coop.health().get("replicas", [])][1:] == [0, 0])
        coop.await_a_version(farms)


def test_farms_fall_back_with_two_survivors_of_which_one_has_its_clock_slow(tmp_path):
    with wrong_coop(tmp_path) as coop, running_farms(coop) as farms:
        coop.await_a_version(farms)
        eventually(lambda: [each["state"] for each in coop.health().get("replicas", [])] == ["voting"] * 3)
        coop.replicas[2].stop()
        coop.set_clocks(-600, coop.configs[1:2])
        eventually(lambda: all("clock" in farm.link.trouble or farm.clock_is_wrong for farm in farms))
        eventually(lambda: in_fallback(farms) == {True})
        assert not any(farm.clock_is_wrong for farm in farms)
        coop.set_clocks(0)
        coop.await_a_version(farms)
