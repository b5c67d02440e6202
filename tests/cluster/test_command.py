"""`lowmere simulate` as its user meets it."""

import json
import signal
import subprocess

import psutil
import pytest

from lowmere.lab.cluster.processes import LOWMERE
from lowmere.lab.fleet.folder import write_fleet
from lowmere.lab.fleet.synthetic import generate
from tests.deployment.coop import eventually

pytestmark = pytest.mark.cluster


@pytest.fixture
def command(tmp_path):
    write_fleet(generate(10, days=30), tmp_path / "fleet")
    return [LOWMERE, "simulate", tmp_path / "fleet", "--out", tmp_path / "run"]


def is_alive(process: psutil.Process) -> bool:
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL], ids=lambda n: n.name)
def test_no_process_is_left_behind_not_even_a_paused_one(command, tmp_path, number):
    faults = tmp_path / "faults.json"
    faults.write_text(json.dumps({"events": [{"round": 1, "do": "pause", "replica": 2, "rounds": 1000}]}))
    runner = psutil.Popen(
        [*command, "--faults", faults, "--farms-per-process", "1"],
        stderr=subprocess.PIPE,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),  # A background job ignores it.
    )
    try:
        eventually(lambda: any(child.status() == psutil.STATUS_STOPPED for child in runner.children()), 180)
        started = runner.children(recursive=True)
        assert [process.name() for process in started].count("etcd") == 3
        assert len(started) > 10 + 3 * 3
        runner.send_signal(number)
        _, errors = runner.communicate(timeout=60)
    finally:
        if runner.poll() is None:
            runner.kill()
    if number == signal.SIGKILL:
        eventually(lambda: not any(map(is_alive, started)), 180)
        return
    assert not any(map(is_alive, started))
    assert (runner.returncode, b"Traceback" in errors) == (130, False)
    assert not (tmp_path / "run/nodes").exists()


@pytest.mark.parametrize(
    ("options", "complaint"),
    [
        (["--replicas", "2"], "1, 3 or 5"),
        (["--rule", "best"], "fedavg"),
        (["--rounds", "9999"], "the traces end after 552"),
        (["--upload-window", "0"], "above 0"),
        (["--faults", "absent.json"], "absent.json"),
    ],
)
def test_bad_input_gets_one_line_before_anything_starts(command, tmp_path, options, complaint):
    ended = subprocess.run([*command, *options], capture_output=True, text=True, check=False)
    assert (ended.returncode, ended.stdout, ended.stderr.count("\n")) == (2, "", 1)
    assert complaint in ended.stderr
    assert not (tmp_path / "run").exists()


def test_a_folder_that_is_not_a_run_is_left_alone(command, tmp_path):
    (tmp_path / "run/logs").mkdir(parents=True)
    ended = subprocess.run(command, capture_output=True, text=True, check=False)
    assert ended.returncode == 2
    assert "not a run folder" in ended.stderr
    assert [path.name for path in (tmp_path / "run").iterdir()] == ["logs"]
