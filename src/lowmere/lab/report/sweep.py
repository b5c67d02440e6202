"""Several rules and seeds, with and without the check, on several fleets: one study to a core."""

import multiprocessing
import os
import tempfile
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor, as_completed
from dataclasses import dataclass
from functools import lru_cache
from itertools import product
from pathlib import Path

from lowmere.errors import UserError
from lowmere.grid.site import INTERVALS_PER_HOUR
from lowmere.lab.fleet.faults import NO_FAULTS, Faults, read_faults
from lowmere.lab.fleet.folder import Fleet, read_fleet
from lowmere.lab.report.baselines import planning_alone
from lowmere.lab.report.run import read_run
from lowmere.lab.report.score import score
from lowmere.lab.run.accounting import Accounting
from lowmere.lab.run.scenario import check_request
from lowmere.lab.study.study import Study, StudyOptions

ALONE = "planning alone"


@dataclass(frozen=True)
class SweepRun:
    """One study's score, or planning alone's, which has no check, seed or rounds."""

    fleet: str
    rule: str
    check: bool | None
    seed: int | None
    of_optimum: float | None
    peak_over_cap: float
    breaches: int
    rounds_refused: int | None
    farms_worse_off: int


def compare(
    folders: Sequence[Path],
    rules: Sequence[str],
    seeds: Sequence[int],
    faults: Path | None = None,
    processes: int | None = None,
    on_trial: Callable[[int, int], None] = lambda done, total: None,
) -> list[SweepRun]:
    """Raises UserError, before any study starts, if anything is amiss."""
    named = _named(folders)
    for folder, rule in product(folders, rules):
        check_request(_inputs(folder, faults)[0], rule, None)
    studies = [
        StudyOptions(rule=rule, seed=seed, check=check, processes=1)
        for rule, check, seed in product(rules, (True, False), seeds)
    ]
    cores = processes or len(os.sched_getaffinity(0))
    # Not forked: this process may already have a solver's or a reader's threads.
    with ProcessPoolExecutor(cores, multiprocessing.get_context("spawn")) as pool:
        jobs = [
            pool.submit(_trial, name, folder, faults, options)
            for name, folder in named.items()
            for options in (*studies, None)
        ]
        try:
            for done, job in enumerate(as_completed(jobs), 1):
                job.result()
                on_trial(done, len(jobs))
        finally:
            pool.shutdown(cancel_futures=True)
    return [job.result() for job in jobs]


def _named(folders: Sequence[Path]) -> Mapping[str, Path]:
    named = {folder.resolve().name: folder for folder in folders}
    if len(named) < len(folders):
        raise UserError("the table names each fleet by its folder, so the folders' names must differ")
    return named


@lru_cache(maxsize=1)
def _inputs(folder: Path, faults: Path | None) -> tuple[Fleet, Faults]:
    fleet = read_fleet(folder)
    return fleet, read_faults(faults, fleet, None) if faults else NO_FAULTS


def _trial(name: str, folder: Path, faults: Path | None, options: StudyOptions | None) -> SweepRun:
    fleet, planned = _inputs(folder, faults)
    ledger, refused = Accounting(fleet, fleet.rounds * INTERVALS_PER_HOUR), None
    if options is None:
        got = score(ledger, planning_alone(ledger))
    else:
        with tempfile.TemporaryDirectory(prefix="lowmere-") as out:
            refused = Study(fleet, Path(out), options, planned).run().refused
            run = read_run(Path(out), fleet)
        got = score(ledger, run.battery_kw, run.cycled_kw)
    rule, check, seed = (options.rule, options.check, options.seed) if options else (ALONE, None, None)
    return SweepRun(
        name, rule, check, seed, got.of_optimum, got.peak_over_cap, got.breaches, refused, got.farms_worse_off
    )
