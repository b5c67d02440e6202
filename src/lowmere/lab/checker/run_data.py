"""What a run left on disk, and its fleet."""

import zlib
from contextlib import suppress
from functools import cache
from pathlib import Path

import numpy as np
from msgspec import convert

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR, Feeder
from lowmere.core.protocol.codec import Malformed, decode
from lowmere.core.protocol.messages import SignedOutcome, ToFarm, to_farm
from lowmere.core.protocol.outcome import Outcome
from lowmere.core.protocol.records import Evidence
from lowmere.errors import UserError
from lowmere.lab.checker.operator_actions import OperatorActions
from lowmere.lab.fleet.faults import Faults
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.plant.feeder_load import STEPS
from lowmere.lab.plant.site import battery_lag_s
from lowmere.lab.report.run import read_run
from lowmere.lab.run.folder import EVIDENCE, fleet_of, read_manifest, stored_evidence, stored_operations
from lowmere.lab.run.history import (
    HISTORY_FOLDER,
    LARGE,
    OWNERS,
    STORE,
    MetersRead,
    OwnerSeen,
    name_of,
    read_events,
)
from lowmere.lab.run.scenario import first_interval_of
from lowmere.lab.run.store_records import FinalStoreState


class Lost(Exception):
    """A large message that the history names is not on the disk, as after a power cut."""


class RunData:
    """A run folder, read for checking: its fleet, evidence, final store and operator's changes."""

    def __init__(self, run: Path, fleet: Fleet | None) -> None:
        manifest = read_manifest(run)
        self._folder = run / HISTORY_FOLDER
        self.hosts = sorted(self._folder.glob("host-*"))
        if not self.hosts:
            raise UserError(f"{run} has no history; `lowmere simulate` records one unless told not to")
        if not (run / EVIDENCE).exists():
            raise UserError(f"{run} is damaged: it has no {EVIDENCE}")
        self.fleet = fleet or fleet_of(run)
        self.results = read_run(run, self.fleet) if manifest["finished"] else None  # what `report` scores
        self.seed: int = manifest["seed"]
        self.rule: str = manifest["rule"]
        self.is_remote = bool(manifest.get("remote"))  # on separate machines
        self.rounds: int = manifest["rounds"]
        if self.results and self.results.battery_kw.shape[1] != self.rounds * INTERVALS_PER_HOUR:
            raise UserError(f"{run} is damaged: dispatch.parquet does not cover its {self.rounds} rounds")
        self.steps = self.rounds * INTERVALS_PER_HOUR * STEPS  # control steps
        self.faults = convert(manifest["faults"], Faults)
        self._hostile = self.faults.hostile()
        self.operations = stored_operations(run)
        self.first_interval = first_interval_of(self.fleet, 1)
        self.operated = {
            each.feeder_id: OperatorActions(
                self.operations,
                each.feeder_id,
                self._sudden(each.feeder_id),
                battery_lag_s(each, self.faults) > 0,
            )
            for each in self.fleet.feeders
        }
        self.evidence: dict[str, dict[int, Evidence]] = {each.feeder_id: {} for each in self.fleet.feeders}
        with suppress(zlib.error):  # A run that was killed may end in half a record.
            for evidence in stored_evidence(run):
                self.evidence[evidence.feeder_id][evidence.round] = evidence
        self.checked = {  # None were, if the sum was of no use.
            (feeder_id, round): frozenset(evidence.checked if evidence.verdict.summed_kw else ())
            for feeder_id, rounds in self.evidence.items()
            for round, evidence in rounds.items()
        }
        self.store: dict[str, FinalStoreState] = {}
        with suppress(FileNotFoundError, Malformed):  # It is then reported as a gap.
            self.store = decode((self._folder / STORE).read_bytes(), dict[str, FinalStoreState])
        owners = list(read_events(self._folder / OWNERS)) if (self._folder / OWNERS).exists() else []
        self.owners = [each for each in owners if isinstance(each, OwnerSeen)]
        self.meter_readings: dict[str, list[tuple[str, float, float]]] = {each: [] for each in self.evidence}
        for read in owners:
            if isinstance(read, MetersRead):
                self.meter_readings[read.feeder_id] += read.readings
        self.large = cache(self.read_large)
        self.outcome = cache(self._outcome)

    def read_large(self, name: str) -> ToFarm:
        """The message that is stored once under this hash. Raises `Lost` if it is missing or damaged."""
        with suppress(OSError):
            if name_of(data := (self._folder / LARGE / name).read_bytes()) == name:
                return to_farm(data)
        raise Lost

    def is_made_to(self, do: str, site_id: str, round: int) -> bool:
        """Whether the faults file has this farm "lie" or "spoil" in this round."""
        return any(
            each.do == do and site_id in each.sites and 0 <= round - each.round < each.rounds
            for each in self._hostile
        )

    def hostile_in(self, feeder_id: str, round: int, since: int | None = None) -> set[str]:
        """The feeder's farms that are made to lie or spoil in this round, or in any from `since` until it."""
        first = round if since is None else since
        events = (each for each in self._hostile if each.round <= round and first < each.round + each.rounds)
        return {i for each in events for i in each.sites if self.fleet.feeder_of(i).feeder_id == feeder_id}

    def start_of(self, round: int) -> int:
        """The round's first interval."""
        return self.first_interval + (round - 1) * INTERVALS_PER_HOUR

    def round_at(self, interval: int) -> int:
        """The round that an interval is in."""
        return (interval - self.first_interval) // INTERVALS_PER_HOUR + 1

    def caps_kw(self, feeder_id: str, nominal_kw: float, round: int, branch_id: str = "") -> Floats:
        """The cap in kW by slot, for the day from this round's start, as far as it was announced by then."""
        now = self.start_of(round)
        intervals, cap_kw = now + np.arange(DAY), np.full(DAY, np.inf)
        for cap in self.fleet.caps:
            if (
                cap.feeder_id == feeder_id
                and cap.target == ("import", branch_id, "")
                and cap.announced <= now
            ):
                during = (cap.start <= intervals) & (intervals < cap.end)
                cap_kw[during] = np.minimum(cap_kw[during], cap.cap_kw)
        return np.roll(np.where(np.isfinite(cap_kw), cap_kw, nominal_kw), now % DAY)

    def known_cap_kw(self, feeder: Feeder, interval: int) -> float:
        """The cap in an interval, as far as it had been announced before that began."""
        caps = (
            cap
            for cap in self.fleet.caps
            if cap.feeder_id == feeder.feeder_id
            and cap.target == ("import", "", "")
            and cap.announced < interval
        )
        return min((cap.cap_kw for cap in caps if cap.start <= interval < cap.end), default=feeder.cap_kw)

    def _sudden(self, feeder_id: str) -> list[int]:
        """The rounds in whose course a cap was announced that starts by the time that the next one opens."""
        summed = (cap for cap in self.fleet.caps if cap.direction == "import" and not cap.site_id)
        caps = [(cap, self.round_at(cap.announced)) for cap in summed if cap.feeder_id == feeder_id]
        return [
            n for cap, n in caps if cap.announced > self.start_of(n) and cap.start <= self.start_of(n + 1)
        ]

    def _outcome(self, name: str) -> Outcome:
        signed = self.large(name)
        if not isinstance(signed, SignedOutcome):
            raise Malformed(f"{name} is not an outcome")
        return decode(signed.body, Outcome)
