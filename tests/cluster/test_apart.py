"""`lowmere direct` and `lowmere part`, with every machine's part on this one."""

import contextlib
import json
import re
import shutil
import subprocess
import time
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest

from lowmere.core.grid.site import stored_after
from lowmere.lab.checker.invariants import Invariant
from lowmere.lab.checker.run import verify_run
from lowmere.lab.cluster.ports import LOOPBACK, claim_ports
from lowmere.lab.cluster.processes import LOWMERE
from lowmere.lab.fleet.folder import write_fleet
from lowmere.lab.fleet.synthetic import generate
from lowmere.lab.run.history import Booted, Dispatched, read_events
from tests.cluster.runs import congested

pytestmark = pytest.mark.cluster

ROUNDS = 10


class Machines:
    def __init__(self, folder: Path, stack: contextlib.ExitStack, rounds: int = ROUNDS, records=None) -> None:
        self._folder, self._stack, self._parts, self._records = folder, stack, {}, records
        self._address, *replicas = (f"{LOOPBACK}:{stack.enter_context(claim_ports())}" for _ in range(4))
        self.director = self._spawn(
            *("direct", folder / "fleet", "--out", folder / "run", "--listen", self._address),
            *(f"--replica={each}" for each in replicas),
            *("--farm-parts=2", "--farms-per-process=5", f"--rounds={rounds}", "--upload-window=0.5"),
        )
        for part in ("replica", 0), ("replica", 1), ("replica", 2), ("farms", 0), ("farms", 1):
            self.start(*part)

    def start(self, role: str, number: int) -> None:
        folder = self._folder / f"{role}-{number}"
        self._parts[role, number] = self._spawn(
            *("part", role, number, "--director", self._address),
            *("--data", folder / "data", "--records", self._records or folder / "records"),
        )

    def kill(self, role: str, number: int) -> None:
        self._parts[role, number].kill()
        self._parts[role, number].wait()

    def await_line(self, pattern: str) -> None:
        log, ends_s = self._folder / "log", time.monotonic() + 180
        start = log.stat().st_size
        while not re.search(pattern, log.read_text()[start:]):
            assert time.monotonic() < ends_s, log.read_text()
            assert self.director.poll() is None, log.read_text()
            time.sleep(0.02)

    def exit_codes(self) -> list[int]:
        return [process.wait(timeout=300) for process in (self.director, *self._parts.values())]

    def _spawn(self, *arguments: object) -> subprocess.Popen:
        with (self._folder / "log").open("ab") as log:
            process = subprocess.Popen([LOWMERE, *map(str, arguments)], stdout=log, stderr=log)
        self._stack.callback(process.wait)
        self._stack.callback(process.kill)
        return process


def test_parts_carry_on_after_a_kill_and_their_outputs_are_joined(tmp_path):
    fleet = generate(40, days=10)
    write_fleet(fleet, tmp_path / "fleet")
    with contextlib.ExitStack() as stack:
        machines = Machines(tmp_path, stack)
        machines.await_line("round 3: 1 of 1")
        machines.kill("farms", 1)
        machines.kill("replica", 0)
        machines.await_line("20 farms heard")
        shutil.rmtree(tmp_path / "replica-0")
        machines.start("replica", 0)
        machines.start("farms", 1)
        assert machines.exit_codes() == [0] * 6

    run = tmp_path / "run"
    assert json.loads((run / "run.json").read_text())["finished"]
    rounds = pq.read_table(run / "rounds.parquet").to_pylist()
    assert (rounds[-1]["round"], rounds[-1]["sites_checked"]) == (ROUNDS, 40)
    dispatch, site = pq.read_table(run / "dispatch.parquet"), fleet.site(fleet.site_ids[-1])
    battery_kw = dispatch["battery_kw"].to_numpy().reshape(40, -1)[-1]
    assert np.isfinite(dispatch["battery_kw"].to_numpy()).all()

    events = [each for each in read_events(run / "history" / "host-7") if each.site_id == site.site_id]
    first_boot, second_boot = (each for each in events if isinstance(each, Booted))
    assert first_boot.disk.outcome is None
    assert second_boot.disk.outcome is not None
    dispatched = [each for each in events if isinstance(each, Dispatched)]
    down = np.ones(len(battery_kw), bool)
    down[[each.interval - dispatched[0].interval for each in dispatched]] = False
    assert down.any()
    assert not battery_kw[down].any()
    true_kwh = site.battery.kwh / 2
    for kw in battery_kw[:-1]:
        true_kwh = stored_after(site.battery, true_kwh, kw)
    resumed = next(each for each in dispatched if each.wall_s > second_boot.wall_s)
    assert resumed.reading.stored_kwh != site.battery.kwh / 2
    assert dispatched[-1].reading.stored_kwh == pytest.approx(true_kwh)


def test_parts_that_share_their_records_leave_a_whole_history_in_which_only_owners_go_unjudged(tmp_path):
    write_fleet(fleet := generate(10, days=10), tmp_path / "fleet")
    with contextlib.ExitStack() as stack:
        assert Machines(tmp_path, stack, 2, tmp_path / "records").exit_codes() == [0] * 6
    report = verify_run(tmp_path / "run", fleet, 1)
    assert not report.broken and not +report.gaps
    assert Invariant.LEASE in report.unjudged and {each.promise for each in report.unjudged} == {"P8"}


def test_a_metered_feeder_is_stepped_on_while_parts_are_killed(tmp_path):
    fleet, rounds = congested(40), 8
    write_fleet(fleet, tmp_path / "fleet")
    with contextlib.ExitStack() as stack:
        machines = Machines(tmp_path, stack, rounds)
        machines.await_line("round 2: 1 of 1")
        machines.kill("farms", 1)
        machines.kill("replica", 0)
        machines.await_line("20 farms heard")
        machines.start("replica", 0)
        machines.start("farms", 1)
        assert machines.exit_codes() == [0] * 6

    run = tmp_path / "run"
    assert json.loads((run / "run.json").read_text())["summary"]["breaches"] == 0
    signalled = pq.read_table(run / "signal.parquet")["signalled"].to_numpy()
    assert len(signalled) == 4 * rounds
    assert (signalled[:4] > 0.9).all()
    dispatch = pq.read_table(run / "dispatch.parquet")
    assert np.isfinite(dispatch["battery_kw"].to_numpy()).all()
    modes = np.array(dispatch["mode"].to_pylist()).reshape(40, -1)
    assert (modes[-1, 8:12] == "fallback").all()
    assert (modes[:, -1] == "policy").all()
    assert not verify_run(run, fleet, 2).broken
