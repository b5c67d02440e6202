"""What feeder meters would add to a run's saving, which only a study of its fleet with them can tell."""

import dataclasses
import itertools
import tempfile
from collections.abc import Callable
from pathlib import Path

import msgspec

from lowmere.errors import UserError
from lowmere.lab.fleet.faults import Faults
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.report.run import Run, read_run
from lowmere.lab.run.folder import is_older
from lowmere.lab.study.study import Study, StudyOptions
from lowmere.learning.rules import rule_names

METERS_IN_WORDS = {1: "one meter", 2: "two meters"}


def with_meters(fleet: Fleet, metered: bool = True, meters: int = 2) -> Fleet:
    """The fleet with so many meters on every feeder, or with none."""
    feeders = tuple(msgspec.structs.replace(each, metered=metered, meters=meters) for each in fleet.feeders)
    return dataclasses.replace(fleet, feeders=feeders, folder=None)


def meters_worth(run: Run, span: slice, on_round: Callable[[int, int], None]) -> dict[int, float]:
    """By number of meters, the saving that they add in these intervals. Raises UserError.

    `on_round` is told how many rounds have been studied, and of how many.
    """
    manifest, rounds = run.manifest, run.manifest["rounds"]
    if is_older(manifest) or manifest["rule"] not in rule_names() or manifest.get("model"):
        raise UserError("--value-meters can't repeat a run of an earlier release, or your own rule or model")
    is_study = "skipped_faults" in manifest  # A simulation may have had faults and orders that a study can't.
    counts = (2,) if all(each.metered for each in run.fleet.feeders) else (1, 2)
    total, played = rounds * (len(counts) + (not is_study)), itertools.count(1)
    options = StudyOptions(rounds, manifest["rule"], manifest["seed"])

    def saving(of: Run) -> float:
        return float(of.accounts().savings(of.powers)[:, span].sum())

    def studied(fleet: Fleet) -> Run:
        with tempfile.TemporaryDirectory(prefix="lowmere-") as folder:
            study = Study(fleet, Path(folder), options, msgspec.convert(manifest["faults"], Faults))
            study.run(lambda round: on_round(next(played), total) if round else None)
            return read_run(Path(folder), fleet)

    without = saving(run if is_study else studied(run.fleet))
    return {count: saving(studied(with_meters(run.fleet, meters=count))) - without for count in counts}
