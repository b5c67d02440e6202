"""A comparison's trials as a table and a plot."""

import csv
from collections.abc import Iterable, Sequence
from dataclasses import astuple, fields
from pathlib import Path
from statistics import fmean

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import PercentFormatter

from lowmere.lab.report import style
from lowmere.lab.report.sweep import SweepRun

_COLUMNS = "fleet", "rule", "check", "of optimum", "peak/cap", "breaches", "rounds refused", "farms worse off"
_CHECK = {True: "on", False: "off", None: ""}
_MARKS = {
    True: (style.LOWMERE, "o", -0.14, "With the check"),
    False: (style.UNCOORDINATED, "D", 0.14, "Without the check"),
    None: (style.ALONE, "s", 0.0, "Planning alone"),
}


def write_comparison(trials: Sequence[SweepRun], out: Path) -> None:
    """The CSV has a row for every seed."""
    with (out / "compare.csv").open("w", newline="", encoding="utf-8") as file:
        csv.writer(file).writerows([[field.name for field in fields(SweepRun)], *map(astuple, trials)])
    (out / "compare.md").write_text(markdown(trials), encoding="utf-8")
    with style.styled():
        _plot(trials).savefig(out / "compare.png", dpi=130)


def markdown(trials: Sequence[SweepRun]) -> str:
    groups: dict[tuple[str, str, str], list[SweepRun]] = {}
    for trial in trials:
        groups.setdefault((trial.fleet, trial.rule, _CHECK[trial.check]), []).append(trial)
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


def _plot(trials: Sequence[SweepRun]) -> Figure:
    fleets = list(dict.fromkeys(trial.fleet for trial in trials))
    rules = list(dict.fromkeys(trial.rule for trial in trials))
    figure = Figure(figsize=(10, 0.5 + len(fleets) * (1.0 + 0.27 * len(rules))))
    grid = figure.subplots(len(fleets), 2, sharey=True, squeeze=False, gridspec_kw={"hspace": 0.08})
    for fleet, (saving, peak) in zip(fleets, grid, strict=True):
        own = [trial for trial in trials if trial.fleet == fleet]
        _dots(saving, own, rules, "of_optimum", f"{fleet}: saving, of the optimum")
        _dots(peak, own, rules, "peak_over_cap", f"{fleet}: peak draw, of the cap")
        peak.axvline(1, color=style.INK, lw=1.2, ls="--", label="Cap")
    figure.legend(*grid[0, 1].get_legend_handles_labels(), loc="outside upper center", ncols=4)
    return figure


def _dots(axes: Axes, trials: Sequence[SweepRun], rules: Sequence[str], figure: str, title: str) -> None:
    for check, (colour, marker, offset, label) in _MARKS.items():
        shown = [trial for trial in trials if trial.check is check and getattr(trial, figure) is not None]
        places = [rules.index(trial.rule) + offset for trial in shown]
        values = [getattr(trial, figure) for trial in shown]
        axes.plot(values, places, marker, color=colour, ms=5, alpha=0.85, label=label)
    axes.set_yticks(range(len(rules)), rules)
    axes.set_ylim(len(rules) - 0.5, -0.5)
    axes.xaxis.set_major_formatter(PercentFormatter(1))
    axes.set_title(title, pad=6)
