"""Three real replicas: one is down, and another has a hung process or can't write what it has signed (P6)."""

import contextlib
import time
from pathlib import Path

import psutil
import pytest

from lowmere.coordinator.config import read_replica_config
from tests.deployment.coop import Coop, eventually, running_coop
from tests.deployment.farms import running_farms
from tests.deployment.test_backup import Watch

pytestmark = pytest.mark.cluster


def alarms(coop: Coop, kind: str) -> list[str]:
    return [each["text"] for each in coop.status()[1]["alarms"] if each["kind"] == kind]


def children_by_port(coop: Coop, number: int) -> dict[int | None, psutil.Process]:
    """A replica's worker, API and signer, by the port that each listens on. The signer has none."""
    return {
        next((each.laddr.port for each in child.net_connections() if each.status == "LISTEN"), None): child
        for child in psutil.Process(coop.replicas[number].process.pid).children()
        if "--multiprocessing-fork" in child.cmdline()
    }


@contextlib.contextmanager
def hung(process: psutil.Process):
    process.suspend()
    try:
        yield
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.resume()


def make_unwritable(coop: Coop, number: int) -> Path:
    """Puts a folder in the place of the file in which a replica records what it has signed."""
    record = coop.replicas[number].disk / "signed.json"
    while not record.is_dir():
        record.unlink()
        with contextlib.suppress(FileExistsError):
            record.mkdir()
    return record


def test_rounds_go_on_with_one_replica_down_when_anothers_worker_or_signer_hangs(tmp_path):
    with running_coop(tmp_path, replicas=3, round_s=4) as coop, running_farms(coop) as farms:
        watch = Watch(farms)
        watch.all_pass(0)
        coop.ask("replicas", "list", "--wait=120")
        children = children_by_port(coop, 1)
        with hung(children[read_replica_config(coop.configs[1]).farm_port]):
            coop.replicas[2].stop()
            watch.all_pass(coop.settings.round_at(time.time()) + 1)
            assert not alarms(coop, "replica_not_signing")
        with hung(children[None]):
            watch.all_pass(coop.settings.round_at(time.time()) + 1)
            assert not children[None].is_running()


def test_a_replica_that_cant_write_what_it_signs_is_named_and_an_unsigned_round_is_not_published(tmp_path):
    with running_coop(tmp_path, replicas=3, round_s=4) as coop, running_farms(coop) as farms:
        watch = Watch(farms)
        watch.all_pass(0)
        coop.ask("replicas", "list", "--wait=120")
        assert [each["is_signing"] for each in coop.status()[1]["replicas"]] == [True] * 3
        record = make_unwritable(coop, 1)
        watch.all_pass(coop.settings.round_at(time.time()))
        (alarm,) = eventually(lambda: alarms(coop, "replica_not_signing"))
        assert alarm.startswith("replica-1:") and coop.status()[1]["running"]
        assert 'lowmere_replica_signing{replica="replica-1"} 0.0' in coop.metrics()
        assert coop.run("replicas", "list").returncode == 1

        coop.replicas[2].stop()
        eventually(lambda: alarms(coop, "round_unsigned"))
        (feeder,), shown = coop.status()[1]["feeders"], coop.run("status")
        assert feeder["version"] == max(farm.machine.version for farm in farms) < feeder["last"]["round"]
        assert not feeder["last"]["published"] and not feeder["last"]["is_signed"]
        assert shown.returncode == 3 and "was left UNSIGNED" in shown.stdout
        assert 'lowmere_feeder_lacks_signers{feeder="feeder"} 1.0' in coop.metrics()

        record.rmdir()
        watch.all_pass(feeder["last"]["round"])
        eventually(lambda: coop.status()[1]["running"] and not alarms(coop, "replica_not_signing"))
