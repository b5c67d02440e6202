"""What feeder meters would add to a run's saving, which only a study of its fleet with them can tell."""

import dataclasses
import tempfile
from collections.abc import Sequence
from pathlib import Path

import msgspec

from lowmere.lab.fleet.faults import Faults
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.report.run import Run, read_run
from lowmere.lab.run.folder import is_older
from lowmere.lab.study.study import Study, StudyOptions
from lowmere.learning.rules import rule_names

MOST_FARM_HOURS = 35_000  # 100 farms for two weeks. A larger study would hold a report up for minutes.
METERS_IN_WORDS = {1: "one meter", 2: "two meters"}


def with_meters(fleet: Fleet, metered: bool = True, meters: int = 2) -> Fleet:
    """The fleet with so many meters on every feeder, or with none."""
    feeders = tuple(msgspec.structs.replace(each, metered=metered, meters=meters) for each in fleet.feeders)
    return dataclasses.replace(fleet, feeders=feeders, folder=None)


def meters_worth(run: Run, span: slice, counts: Sequence[int]) -> dict[int, float]:
    """By number of meters, the saving that they add in these intervals.

    It is empty if the run is too large, or can't be repeated.
    """
    manifest, rounds = run.manifest, run.manifest["rounds"]
    is_repeatable = not is_older(manifest) and manifest["rule"] in rule_names() and not manifest.get("model")
    if not is_repeatable or len(run.fleet.site_ids) * rounds > MOST_FARM_HOURS:
        return {}
    options = StudyOptions(rounds, manifest["rule"], manifest["seed"])

    def saving(of: Run) -> float:
        return float(of.accounts().savings(of.powers)[:, span].sum())

    def studied(fleet: Fleet) -> Run:
        with tempfile.TemporaryDirectory(prefix="lowmere-") as folder:
            Study(fleet, Path(folder), options, msgspec.convert(manifest["faults"], Faults)).run()
            return read_run(Path(folder), fleet)

    is_study = "skipped_faults" in manifest  # A simulation may have had faults and orders that a study can't.
    without = saving(run if is_study else studied(run.fleet))
    return {count: saving(studied(with_meters(run.fleet, meters=count))) - without for count in counts}
