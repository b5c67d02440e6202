"""A run folder: what each battery did, how each round ended, and what farms saved.

A finished run is never written over. The next one is written in `next/`, and takes its place only once it has
finished too. The old run, with its report, then moves to `previous/`.
"""

import contextlib
import fcntl
import json
import os
import shutil
import weakref
import zlib
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from lowmere.alarms import only_alarms, only_notices
from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import INTERVALS_PER_HOUR
from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.farm.machine import Dispatch
from lowmere.core.protocol.records import Evidence
from lowmere.errors import UserError
from lowmere.lab.cluster.control_messages import Adoption
from lowmere.lab.fleet.folder import Fleet, read_fleet
from lowmere.lab.plant.signal_log import SignalRow
from lowmere.lab.run.history import HISTORY_FOLDER, STORE
from lowmere.lab.run.scenario import first_interval_of
from lowmere.lab.run.store_records import FinalStoreState, OperatorActionLog
from lowmere.runtime.clock import INTERVAL_S
from lowmere.runtime.files import write_atomically, writing

MANIFEST = "run.json"  # Written first, so it also marks a folder as a run's.
RUN_FORMAT = 2  # of the evidence, the history and the fleet's digest. Up to 0.4.1 a run stated none.
EVIDENCE = "evidence.bin"  # each round's Evidence: 4 bytes of length, then its compressed encoding
SIGNAL = "signal.parquet"  # a `SignalRow` for each interval of each feeder
LOGS = "logs"
OPERATOR = "operator.toml"  # for the operator's commands, while the run lasts
OPERATIONS = "operations.json"  # what those commands did, if any were given
NODES = "nodes"  # the replicas' and farms' own folders, while the run lasts
NEXT, PREVIOUS = "next", "previous"
_CONTENTS = (
    "dispatch.parquet",
    "rounds.parquet",
    "adoptions.parquet",
    SIGNAL,
    EVIDENCE,
    LOGS,
    NODES,
    OPERATOR,
    OPERATIONS,
    HISTORY_FOLDER,
    "report.html",
    "report.png",
    MANIFEST,  # last, so that a folder that is half moved or cleared is still known as a run's
)
_NO_VERSION = -1

_ROUNDS = pa.schema(
    {
        "feeder_id": pa.string(),
        "round": pa.int64(),
        "base_version": pa.int64(),
        "outcome": pa.string(),
        "version": pa.int64(),
        "policy_sha256": pa.string(),
        "updates_counted": pa.int64(),
        "sites_checked": pa.int64(),
        "checked_peak_kw": pa.float64(),
        "cap_kw": pa.float64(),
        "uploads_due_s": pa.float64(),
        "named": pa.list_(pa.string()),
        "named_for": pa.list_(pa.string()),  # why, in the same order
        "reason": pa.string(),
        "attempts": pa.int64(),
        "alarms": pa.list_(pa.string()),  # what would page the operator
        "notices": pa.list_(pa.string()),
        "alarm_kinds": pa.list_(pa.string()),  # each one's `AlarmKind`, in the same order
        "notice_kinds": pa.list_(pa.string()),
        "messages_rejected": pa.int64(),
        "decided_s": pa.float64(),
        "length_s": pa.float64(),  # real seconds, from the clock's reaching the round until its decision
    }
)
_ADOPTIONS = pa.schema(
    {"site_id": pa.string(), "version": pa.int64(), "policy_sha256": pa.string(), "held_s": pa.float64()}
)
_SIGNAL_KEYS = {"feeder_id": pa.string(), "time": pa.timestamp("ms", "UTC")}


class RunFolder:
    """Collects a run's results, and writes them in `finish`. Arrays are site x interval."""

    def __init__(self, path: Path, fleet: Fleet, rounds: int, manifest: Mapping[str, object]) -> None:
        """Refuses a folder that holds anything but a run, or that another run is being written to.

        `self.path` is where the run's files are now.
        """
        self._out, self.fleet = path, fleet
        shape = len(fleet.site_ids), rounds * INTERVALS_PER_HOUR
        self.battery_kw = np.full(shape, np.nan)
        self.cycled_kw, self.curtailed_kw = np.zeros(shape), np.zeros(shape)
        self.fallback = np.zeros(shape, bool)
        self.operations: OperatorActionLog = ()
        self._version = np.zeros(shape, np.int32)
        self._rounds: list[dict[str, object]] = []
        self._signal: list[dict[str, object]] = []
        self._adoptions: dict[str, list[Adoption]] = {}
        source = (str(fleet.folder), fleet.sha256()) if fleet.folder else (None, None)
        self._manifest = {"format": RUN_FORMAT, "fleet": source[0], "fleet_sha256": source[1], **manifest}
        try:
            self.release = weakref.finalize(self, os.close, _lock(path))  # lets another run have the folder
            _take_over(path)  # in case the last run was stopped just as it did this
            self.replaces_a_run = _is_finished(path)
            self.path = path / NEXT if self.replaces_a_run else path
            for folder in (self.path, path / PREVIOUS) if self.replaces_a_run else (self.path,):
                if folder.is_dir() and any(folder.iterdir()) and not _manifest_in(folder):
                    raise UserError(f"{folder} is not empty and is not a run folder; choose another --out")
            _clear(self.path)
            self._write_manifest({"finished": False})
            (self.path / EVIDENCE).touch()
        except OSError as error:
            raise UserError(f"{path} can't be written: {error.strerror}") from None

    def add_hour(self, site_id: str, round: int, dispatches: Sequence[Dispatch]) -> None:
        """File one farm's dispatch for each interval of a round."""
        self.add_hours([site_id], round, np.array([dispatches], float))

    def add_hours(self, site_ids: Sequence[str], round: int, dispatches: Floats) -> None:
        """The same for several farms, as farm x interval x the fields of `Dispatch`. None is NaN."""
        hour = slice((round - 1) * INTERVALS_PER_HOUR, round * INTERVALS_PER_HOUR)
        cells = [self.fleet.row(site_id) for site_id in site_ids], hour
        self.battery_kw[cells], versions, self.fallback[cells], *rest = np.moveaxis(dispatches, 2, 0)
        self.cycled_kw[cells], self.curtailed_kw[cells] = rest
        self._version[cells] = np.nan_to_num(versions, nan=_NO_VERSION)

    def add_signal(self, feeder_id: str, interval: int, row: SignalRow) -> None:
        """File a feeder's readings and live signal in one interval."""
        self._signal.append({"feeder_id": feeder_id, "time": interval * INTERVAL_S * 1000, **row})

    def add_adoptions(self, site_id: str, adoptions: Sequence[Adoption]) -> None:
        """File versions that a farm has saved."""
        self._adoptions.setdefault(site_id, []).extend(adoptions)

    def add_round(self, evidence: Evidence, began_s: float) -> None:
        """File a decided round, which began at the wall-clock time `began_s`."""
        data = zlib.compress(encode(evidence), level=1)
        with writing(self.path), (self.path / EVIDENCE).open("ab") as file:
            file.write(len(data).to_bytes(4) + data)
        self._rounds.append(_row(evidence, began_s))

    def add_operations(self, operations: OperatorActionLog) -> None:
        """File all that operators have done so far."""
        if operations != self.operations:
            self.operations = operations
            self._write(OPERATIONS, msgspec.json.encode(operations, order="deterministic"))

    def add_store(self, stored: dict[str, FinalStoreState]) -> None:
        """File what the store held at the end, by feeder."""
        self._write(f"{HISTORY_FOLDER}/{STORE}", encode(stored))

    def rounds(self) -> pa.Table:
        """The table of rounds.parquet: a row for each decided round of each feeder."""
        table = pa.Table.from_pylist(self._rounds, _ROUNDS)
        return table.sort_by([("feeder_id", "ascending"), ("round", "ascending")])

    def adoptions(self) -> pa.Table:
        """The table of adoptions.parquet: a row for each version that each farm saved."""
        saved = [each for adoptions in self._adoptions.values() for each in adoptions]
        sites = [site_id for site_id, adoptions in self._adoptions.items() for _ in adoptions]
        columns = [[getattr(each, name) for each in saved] for name in _ADOPTIONS.names[1:]]
        return pa.table([sites, *columns], schema=_ADOPTIONS)

    def finish(self, results: Mapping[str, object]) -> None:
        """Write the tables, add `results` to the manifest, and take the place of any earlier run."""
        try:
            with writing(self.path):
                self._write_tables()
                self._write_manifest({"finished": True, **results})
                _take_over(self._out)
        finally:
            self.release()
        self.path = self._out

    def _write_tables(self) -> None:
        pq.write_table(self._dispatch(), self.path / "dispatch.parquet")
        pq.write_table(self.rounds(), self.path / "rounds.parquet")
        if self._signal:
            types = {name: _SIGNAL_KEYS.get(name, pa.float64()) for row in self._signal for name in row}
            pq.write_table(pa.Table.from_pylist(self._signal, pa.schema(types)), self.path / SIGNAL)
        if self._adoptions:
            pq.write_table(self.adoptions(), self.path / "adoptions.parquet")

    def describe(self) -> str:
        """What the folder holds now, for the user."""
        if _is_finished(self.path):
            earlier = f", and the earlier one in {self._out / PREVIOUS}" if self.replaces_a_run else ""
            return f"The finished run is in {self.path}{earlier}."
        logs = f" Its logs are in {self.path / LOGS}." if (self.path / LOGS).exists() else ""
        earlier = f" The earlier run in {self._out} is as it was." if self.replaces_a_run else ""
        return f"The run did not finish, so it has no results.{logs}{earlier}"

    def _dispatch(self) -> pa.Table:
        sites, intervals = self.battery_kw.shape
        times_ms = (first_interval_of(self.fleet, 1) + np.arange(intervals)) * INTERVAL_S * 1000
        return pa.table(
            {
                "site_id": pa.array(self.fleet.site_ids).take(np.repeat(np.arange(sites), intervals)),
                "time": pa.array(np.tile(times_ms, sites), pa.timestamp("ms", "UTC")),
                "battery_kw": self.battery_kw.ravel(),
                "version": pa.array(self._version.ravel(), mask=self._version.ravel() == _NO_VERSION),
                "mode": pa.array(["policy", "fallback"]).take(self.fallback.ravel().astype(np.int8)),
                "cycled_kw": self.cycled_kw.ravel(),
                "curtailed_kw": self.curtailed_kw.ravel(),
            }
        )

    def _write_manifest(self, results: Mapping[str, object]) -> None:
        self._write(MANIFEST, json.dumps({**self._manifest, **results}, indent=2).encode() + b"\n")

    def _write(self, name: str, data: bytes) -> None:
        with writing(self.path):
            (self.path / name).parent.mkdir(exist_ok=True)
            write_atomically(self.path / name, data)


def read_manifest(run: Path) -> dict[str, Any]:
    """The contents of a run's run.json. Raises UserError if there is none."""
    if not (manifest := _manifest_in(run)):
        raise UserError(f"{run} is not a run folder; `lowmere simulate` or `study` makes one")
    if manifest.get("format", 1) > RUN_FORMAT:
        raise UserError(f"{run} was made by a later release of Lowmere; open it with that one")
    return manifest


def fleet_of(run: Path, folder: Path | None = None) -> Fleet:
    """The fleet that a run was made on, from `folder` or else from where it was then. Raises UserError."""
    manifest = read_manifest(run)
    if not (folder or manifest["fleet"]):
        raise UserError(f"{run} does not say which fleet it was run on; give the folder with --fleet")
    return checked_fleet(run, read_fleet(folder or manifest["fleet"]))


def checked_fleet(run: Path, fleet: Fleet) -> Fleet:
    """The fleet. Raises UserError if the run has the digest of another."""
    manifest = read_manifest(run)
    sha256 = None if is_older(manifest) else manifest.get("fleet_sha256")
    if sha256 and sha256 != fleet.sha256():
        raise another_fleet(run, fleet)
    return fleet


def another_fleet(run: Path, fleet: Fleet) -> UserError:
    """The error for a run that was not made on this fleet."""
    where = f" in {fleet.folder}" if fleet.folder else ""
    return UserError(
        f"{run} was not run on this fleet: the sites, traces, prices or caps{where} differ; "
        "give the run's own with --fleet, or run it again"
    )


def is_older(manifest: Mapping[str, Any]) -> bool:
    """Whether an earlier release made the run. Its tables can be read, but not its evidence or history."""
    return bool(manifest.get("format", 1) < RUN_FORMAT)


def stored_evidence(run: Path) -> Iterator[Evidence]:
    """The evidence of each of a run's rounds, in the order in which it was filed."""
    with (run / EVIDENCE).open("rb") as file:
        while size := int.from_bytes(file.read(4)):
            yield decode(zlib.decompress(file.read(size)), Evidence)


def stored_operations(run: Path) -> OperatorActionLog:
    """What operators did during a run."""
    path = run / OPERATIONS
    try:
        return msgspec.json.decode(path.read_bytes(), type=OperatorActionLog) if path.exists() else ()
    except msgspec.DecodeError as error:
        raise UserError(f"{path} is damaged: {error}") from None


def _manifest_in(folder: Path) -> dict[str, Any]:
    """Empty unless the folder is a run's. Other programs write files called run.json too."""
    try:
        manifest = json.loads((folder / MANIFEST).read_text())
    except (OSError, ValueError):
        return {}
    return manifest if isinstance(manifest, dict) and manifest.keys() >= {"fleet", "finished"} else {}


def _is_finished(run: Path) -> bool:
    return bool(_manifest_in(run).get("finished"))


def _lock(folder: Path) -> int:
    """A descriptor that keeps other runs out of the folder, until it is closed or the process ends."""
    folder.mkdir(parents=True, exist_ok=True)
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(descriptor)
        raise UserError(f"another run is being written to {folder}; choose another --out") from None
    return descriptor


def _take_over(out: Path) -> None:
    """Moves a finished run from `next/` into `out`. If it is interrupted, it can be run again."""
    if not _is_finished(out / NEXT):
        return
    if (out / MANIFEST).exists():
        if _manifest_in(out / PREVIOUS):
            _clear(out / PREVIOUS)
        _move(out, out / PREVIOUS)
    _move(out / NEXT, out)
    with contextlib.suppress(OSError):  # The user may have put something there.
        (out / NEXT).rmdir()


def _move(source: Path, target: Path) -> None:
    target.mkdir(exist_ok=True)
    for name in _CONTENTS:
        if (source / name).exists():
            (source / name).replace(target / name)


def _clear(path: Path) -> None:
    path.mkdir(parents=True, exist_ok=True)
    for name in _CONTENTS:
        if (path / name).is_dir():
            shutil.rmtree(path / name)
        (path / name).unlink(missing_ok=True)


def _row(evidence: Evidence, began_s: float) -> dict[str, object]:
    verdict = evidence.verdict
    return {
        "feeder_id": evidence.feeder_id,
        "round": evidence.round,
        "base_version": evidence.base_version,
        "outcome": "refused" if evidence.version is None else "published",
        "version": evidence.version,
        "policy_sha256": evidence.policy_sha256,
        "updates_counted": len(evidence.counted),
        "sites_checked": len(evidence.checked),
        "checked_peak_kw": verdict.checked_peak_kw,
        "cap_kw": verdict.cap_kw,
        "uploads_due_s": evidence.uploads_due_s,
        "named": list(evidence.named),
        "named_for": list(evidence.named.values()),
        "reason": verdict.reason,
        "attempts": evidence.attempts,
        "alarms": [each.text for each in only_alarms(verdict.alarms)],
        "notices": [each.text for each in only_notices(verdict.alarms)],
        "alarm_kinds": [each.kind.value for each in only_alarms(verdict.alarms)],
        "notice_kinds": [each.kind.value for each in only_notices(verdict.alarms)],
        "messages_rejected": sum(evidence.rejected.values()),
        "decided_s": evidence.decided_s,
        "length_s": evidence.decided_s - began_s,
    }
