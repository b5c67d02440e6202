"""Several rules and seeds, with and without the check, on several fleets, as one table and one plot."""

import os
import tempfile
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import as_completed
from dataclasses import astuple, dataclass, fields
from functools import lru_cache
from itertools import product
from pathlib import Path
from statistics import fmean

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import PercentFormatter

from lowmere.core.grid.site import INTERVALS_PER_HOUR
from lowmere.errors import UserError
from lowmere.lab.fleet.faults import NO_FAULTS, Faults, read_faults
from lowmere.lab.fleet.folder import Fleet, read_fleet
from lowmere.lab.report import plots
from lowmere.lab.report.baselines import planning_alone
from lowmere.lab.report.run import read_run
from lowmere.lab.report.score import score
from lowmere.lab.run.accounting import Accounting
from lowmere.lab.run.scenario import check_request
from lowmere.lab.study.study import Study, StudyOptions
from lowmere.runtime.pool import process_pool
from lowmere.runtime.tables.writing import write_csv

ALONE = "planning alone"
_COLUMNS = "fleet", "rule", "check", "of optimum", "peak/cap", "breaches", "rounds refused", "farms worse off"
_CHECK = {True: "on", False: "off", None: ""}
_MARKS = {
    True: (plots.LOWMERE, "o", -0.14, "With the check"),
    False: (plots.UNCOORDINATED, "D", 0.14, "Without the check"),
    None: (plots.ALONE, "s", 0.0, "Planning alone"),
}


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
    on_run: Callable[[int, int], None] = lambda done, total: None,
) -> list[SweepRun]:
    """The score of every study, run one to a core. Raises UserError before any starts, if one is amiss."""
    named = _named(folders)
    for folder, rule in product(folders, rules):
        check_request(_inputs(folder, faults)[0], rule, None)
    studies = [
        StudyOptions(rule=rule, seed=seed, check=check, processes=1)
        for rule, check, seed in product(rules, (True, False), seeds)
    ]
    cores = processes or len(os.sched_getaffinity(0))
    # Not forked: this process may already have a solver's or a reader's threads.
    with tempfile.TemporaryDirectory(prefix="lowmere-") as scratch, process_pool(cores, "spawn") as pool:
        jobs = [
            pool.submit(_scored, name, folder, faults, options, scratch)
            for name, folder in named.items()
            for options in (*studies, None)
        ]
        for done, job in enumerate(as_completed(jobs), 1):
            job.result()
            on_run(done, len(jobs))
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


def _scored(
    name: str, folder: Path, faults: Path | None, options: StudyOptions | None, scratch: str
) -> SweepRun:
    fleet, planned = _inputs(folder, faults)
    accounts, refused = Accounting(fleet, fleet.rounds * INTERVALS_PER_HOUR), None
    if options is None:
        got = score(accounts, accounts.limited(planning_alone(accounts)))
    else:
        with tempfile.TemporaryDirectory(dir=scratch) as out:
            refused = Study(fleet, Path(out), options, planned).run().refused
            run = read_run(Path(out), fleet)
        got = score(accounts, run.powers)
    rule, check, seed = (str(options.rule), options.check, options.seed) if options else (ALONE, None, None)
    return SweepRun(
        name, rule, check, seed, got.of_optimum, got.peak_over_cap, got.breaches, refused, got.farms_worse_off
    )


def write_comparison(runs: Sequence[SweepRun], out: Path) -> None:
    """Writes compare.csv, which has a row for every seed, compare.md and compare.png."""
    with tempfile.TemporaryDirectory(dir=out) as name:  # A full disk must leave an earlier table whole.
        drafts = Path(name)
        write_csv(drafts / "compare.csv", [field.name for field in fields(SweepRun)], map(astuple, runs))
        (drafts / "compare.md").write_text(markdown(runs), encoding="utf-8")
        with plots.styled():
            _plot(runs).savefig(drafts / "compare.png", dpi=130)
        for draft in list(drafts.iterdir()):
            draft.replace(out / draft.name)


def markdown(runs: Sequence[SweepRun]) -> str:
    """The scores as a table, with one row for all the seeds of a fleet, a rule and a check."""
    groups: dict[tuple[str, str, str], list[SweepRun]] = {}
    for run in runs:
        groups.setdefault((run.fleet, run.rule, _CHECK[run.check]), []).append(run)
    rows: list[Sequence[str]] = [_COLUMNS, *((*key, *_cells(seeds)) for key, seeds in groups.items())]
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    rows.insert(1, ["-" * width for width in widths])
    lines = ["| " + " | ".join(map(str.ljust, row, widths)) + " |" for row in rows]
    if (seeds := max(map(len, groups.values()))) > 1:
        lines += ["", f"Of optimum: the mean of {seeds} seeds ± half their range. The rest: the worst seed."]
    return "\n".join(lines) + "\n"


def _cells(seeds: Sequence[SweepRun]) -> Iterable[str]:
    scores = [each.of_optimum for each in seeds if each.of_optimum is not None]
    spread = f" ± {(max(scores) - min(scores)) / 2:.3f}" if len(scores) > 1 else ""
    yield f"{fmean(scores):.3f}{spread}" if scores else ""
    yield f"{max(each.peak_over_cap for each in seeds):.3f}"
    yield str(max(each.breaches for each in seeds))
    yield str(max((each.rounds_refused for each in seeds if each.rounds_refused is not None), default=""))
    yield str(max(each.farms_worse_off for each in seeds))


def _plot(runs: Sequence[SweepRun]) -> Figure:
    fleets = list(dict.fromkeys(run.fleet for run in runs))
    rules = list(dict.fromkeys(run.rule for run in runs))
    figure = Figure(figsize=(10, 0.5 + len(fleets) * (1.0 + 0.27 * len(rules))))
    grid = figure.subplots(len(fleets), 2, sharey=True, squeeze=False, gridspec_kw={"hspace": 0.08})
    for fleet, (saving, peak) in zip(fleets, grid, strict=True):
        own = [run for run in runs if run.fleet == fleet]
        _dots(saving, own, rules, "of_optimum", f"{fleet}: saving, of the optimum")
        _dots(peak, own, rules, "peak_over_cap", f"{fleet}: peak draw, of the cap")
        peak.axvline(1, color=plots.INK, lw=1.2, ls="--", label="Cap")
    figure.legend(*grid[0, 1].get_legend_handles_labels(), loc="outside upper center", ncols=4)
    return figure


def _dots(axes: Axes, runs: Sequence[SweepRun], rules: Sequence[str], figure: str, title: str) -> None:
    for check, (colour, marker, offset, label) in _MARKS.items():
        shown = [run for run in runs if run.check is check and getattr(run, figure) is not None]
        places = [rules.index(run.rule) + offset for run in shown]
        values = [getattr(run, figure) for run in shown]
        axes.plot(values, places, marker, color=colour, ms=5, alpha=0.85, label=label)
    axes.set_yticks(range(len(rules)), rules)
    axes.set_ylim(len(rules) - 0.5, -0.5)
    axes.xaxis.set_major_formatter(PercentFormatter(1))
    axes.set_title(title, pad=6)
