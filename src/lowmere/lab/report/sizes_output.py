"""The table and the plot of a comparison of battery sizes."""

import math
import tempfile
from pathlib import Path

import numpy as np
from matplotlib import colormaps
from matplotlib.figure import Figure
from matplotlib.ticker import StrMethodFormatter

from lowmere.core.grid.time import INTERVAL_S
from lowmere.lab.report import plots
from lowmere.lab.report.markup import counted
from lowmere.lab.report.sizes import Purchase, SizeResult, Sizing
from lowmere.runtime.tables.writing import write_csv

MOST_OF_A_YEAR_DAYS = 270
_HEADINGS = (
    "kWh",
    "price",
    "bills fall a year",
    "net a year",
    "present value",
    "payback, years",
    "farms that gain",
    "best for",
    "breaches",
)


def table(sizing: Sizing, purchase: Purchase, currency: str) -> str:
    """The results as text, and what they rest on."""
    rows = [_HEADINGS, *map(_cells, sizing.results)]
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    lines = ["  ".join(map(str.rjust, row, widths)) for row in rows]
    best = max(sizing.results, key=lambda each: each.present_value)
    verdict = f"{best.battery_kwh:g} kWh pays best" if best.present_value > 0 else "No size pays"
    terms = f"over {purchase.years:g} years at {100 * purchase.interest:g}%"
    lines += [
        "",
        f"{verdict} at the mean farm, {terms}. Money is for one farm{currency and ', in '}{currency}.",
    ]
    return "\n".join([*lines, coverage(sizing)])


def coverage(sizing: Sizing) -> str:
    """A sentence on the weeks that were studied."""
    studied = f"The year is scaled from {counted(len(sizing.weeks), 'week')}, over {sizing.span_days} days"
    return f"{studied}{', so other seasons may differ' * (sizing.span_days < MOST_OF_A_YEAR_DAYS)}."


def _cells(result: SizeResult) -> tuple[str, ...]:
    payback = f"{result.payback_years:.1f}" if math.isfinite(result.payback_years) else "never"
    money = (f"{amount:z,.0f}" for amount in result[1:5])
    return f"{result.battery_kwh:g}", *money, payback, *(f"{count:,}" for count in result[6:])


def write_sizes(sizing: Sizing, currency: str, out: Path) -> None:
    """Writes sizes.csv and sizes.png."""
    with tempfile.TemporaryDirectory(dir=out) as name:  # A full disk must leave an earlier table whole.
        write_csv(Path(name, "sizes.csv"), SizeResult._fields, sizing.results)
        with plots.styled():
            _plot(sizing, currency and f", {currency}").savefig(Path(name, "sizes.png"), dpi=130)
        for draft in list(Path(name).iterdir()):
            draft.replace(out / draft.name)


def _plot(sizing: Sizing, unit: str) -> Figure:
    figure = Figure(figsize=(plots.WIDE_IN, 3.8))
    value, seasons = figure.subplots(1, 2, width_ratios=(2, 3))
    names = [f"{each.battery_kwh:g}" for each in sizing.results]
    colours = colormaps["viridis"](np.linspace(0, 0.85, len(names)))
    value.bar(names, [each.present_value for each in sizing.results], color=colours)
    value.axhline(0, color=plots.INK, lw=1)
    value.set_xlabel("Battery, kWh")
    starts = np.array([week.start * INTERVAL_S for week in sizing.weeks]).astype("datetime64[s]")
    for name, colour, falls in zip(names, colours, sizing.by_week, strict=True):
        seasons.plot(starts, falls * 7 / 365, "o-", color=colour, ms=4, label=f"{name} kWh")
    seasons.axhline(0, color=plots.INK, lw=1)
    plots.head(value, f"Present value at the mean farm{unit}")
    plots.head(seasons, f"Fall in its bill in each week{unit}")
    for axes in value, seasons:
        axes.yaxis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
    return figure
