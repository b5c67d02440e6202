"""`lowmere replica` and `lowmere farm run` as a deployment runs them: on the wall clock, no simulator."""

import contextlib
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest

from lowmere.cli.farm import import_history
from lowmere.core.grid.site import Battery, Feeder, Site
from lowmere.core.protocol.codec import decode
from lowmere.core.protocol.outcome import Outcome
from lowmere.core.protocol.settings import Timings
from lowmere.farm.state_file import StateFile
from lowmere.runtime.tables.cells import time_of
from tests.deployment.coop import Coop, eventually, running_coop
from tests.deployment.guide import ROOT

pytestmark = pytest.mark.cluster


def saved_version(config: Path) -> int:
    saved = StateFile(config.parent / "data").load()
    return decode(saved.outcome.body, Outcome).version if saved.outcome else 0


def test_one_replica_and_eight_farms_publish_and_save_a_version(tmp_path):
    sites = tuple(Site(f"farm-{number}", 50, Battery(100, 50, 0.95, 0.03)) for number in range(8))
    timings, now = Timings(upload_window_s=1, grace_s=2, patience_s=1), int(time.time() // 900)
    rows = [f"{time_of(interval)},{20 + 2 * interval % 5},0" for interval in range(now - 700, now + 10)]
    (tmp_path / "meter.csv").write_text("\n".join(["time,demand_kw,solar_kw", *rows]))
    with contextlib.ExitStack() as stack:
        coop = Coop(tmp_path, stack, 1, [Feeder("feeder", 400, sites)], round_s=5, timings=timings)
        code, health = coop.status(coop.configs[0])
        assert (code, health["replicas"][0]["state"]) == (3, "silent")
        coop.start_all()
        configs = [coop.write_farm(site) for site in sites]
        for config in configs:
            config.write_text(config.read_text() + '[driver]\nkind = "trace"\npath = "../meter.csv"\n')
            import_history(config, tmp_path / "meter.csv")
            coop.start("farm", "run", config)
        eventually(lambda: all(map(saved_version, configs)), 300)
        _, health = coop.status(coop.configs[0])
        assert health["running"]
        assert health["feeders"][0]["version"] >= saved_version(configs[0]) - 1 >= 0


def test_a_farms_first_start_compiles_in_a_process_of_its_own(tmp_path):
    shutil.copytree(ROOT / "src/lowmere", tmp_path / "lowmere", ignore=shutil.ignore_patterns("__pycache__"))
    done = subprocess.run(
        [sys.executable, "-m", "lowmere.farm", tmp_path / "missing.toml"],
        env=os.environ | {"NUMBA_CACHE_DIR": str(tmp_path / "cache"), "PYTHONPATH": str(tmp_path)},
        capture_output=True,
        text=True,
    )
    assert done.returncode == 2
    assert done.stderr.startswith("lowmere: ") and "missing.toml" in done.stderr
    cached_modules = {path.name.split(".")[0] for path in (tmp_path / "cache").rglob("*.nbi")}
    assert cached_modules >= {"forecast", "history", "planner", "proof", "step", "tracking", "values"}


def test_a_worker_compiles_before_it_can_own_a_feeder(tmp_path, monkeypatch):
    """In its first check it would miss its heartbeats meanwhile. It is a worker that founds the store."""
    monkeypatch.setenv("NUMBA_CACHE_DIR", str(tmp_path / "cache"))
    with running_coop(tmp_path):
        cached_modules = {path.name.split(".")[0] for path in (tmp_path / "cache").rglob("*.nbi")}
    assert cached_modules >= {"field", "proof"}
