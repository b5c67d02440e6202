"""The plots of one run, and the one look that they share. Each draws on the axes that it is given."""

import io
import math
import textwrap
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any

import matplotlib.style
import numpy as np
from matplotlib.axes import Axes
from matplotlib.dates import AutoDateLocator
from matplotlib.figure import Figure
from matplotlib.layout_engine import ConstrainedLayoutEngine
from matplotlib.ticker import MaxNLocator, PercentFormatter, StrMethodFormatter

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR
from lowmere.lab.plant.feeder_load import STEPS
from lowmere.lab.report.score import Findings, Score, scored

# Colour-blind readers can tell these apart.
LOWMERE, ALONE, UNCOORDINATED = "#0072b2", "#009e73", "#e69f00"
IDLE, INK, RED = "#c5cad1", "#1c2430", "#c1272d"

WIDE_IN, NARROW_IN = 10.0, 4.2  # a plot's width on a desktop, and on a phone
NAMED_FEEDERS = 8  # More names than this don't fit under a plot.

_STYLE: dict[str, Any] = {
    "font.size": 10,
    "text.color": INK,
    "axes.spines.top": False,
    "axes.spines.right": False,
    "axes.edgecolor": "#8a929c",
    "axes.grid": True,
    "axes.grid.axis": "y",
    "axes.axisbelow": True,
    "axes.titlelocation": "left",
    "axes.titleweight": "bold",
    "axes.titlesize": 11,
    "axes.titlepad": 26,  # The legend goes under the title.
    "grid.color": "#e8eaed",
    "legend.frameon": False,
    "legend.fontsize": 9,
    "figure.constrained_layout.use": True,
    "date.converter": "concise",
    "text.parse_math": False,  # An id may hold a dollar sign.
}


def styled() -> AbstractContextManager[None]:
    """A context in which new figures get the report's look."""
    return matplotlib.style.context(_STYLE)


def head(axes: Axes, title: str) -> None:
    """Gives the axes a title, with the legend under it."""
    is_narrow = axes.figure.bbox.width <= NARROW_IN * axes.figure.dpi
    if is_narrow and isinstance(ticks := axes.xaxis.get_major_locator(), AutoDateLocator):
        ticks.minticks, ticks.maxticks = 2, dict.fromkeys(ticks.maxticks, 6)
    columns = 1 if is_narrow else 6
    lines = math.ceil(len(axes.get_legend_handles_labels()[0]) / columns)
    axes.set_title(textwrap.fill(title, 34) if is_narrow else title, pad=12 + 14 * lines)
    if axes.get_legend_handles_labels()[0]:
        spacing = {"borderaxespad": 0.1, "borderpad": 0.2, "columnspacing": 1.2, "handlelength": 1.4}
        axes.legend(loc="lower left", bbox_to_anchor=(0, 1), ncols=columns, **spacing)


def svg(figure: Figure) -> str:
    """A figure as an SVG element, for use inside a page."""
    text = io.StringIO()
    figure.savefig(text, format="svg", metadata=dict.fromkeys(["Creator", "Date", "Format", "Type"]))
    return "<svg" + text.getvalue().partition("<svg")[2]


def whole_run(axes: Axes, found: Findings) -> None:
    """Draws the most strained feeder's draw against its cap, over the whole run."""
    _draw(axes, found, slice(0, found.accounts.intervals), "")


def tightest_day(axes: Axes, found: Findings) -> None:
    """Draws that feeder's draw for the day around its tightest interval."""
    _draw(axes, found, _days_around(found, found.tightest[1], 1), ": its tightest day")


def _days_around(found: Findings, interval: int, days: int) -> slice:
    start = max(min(interval - days * DAY // 2, found.accounts.intervals - days * DAY), 0)
    return slice(start, min(start + days * DAY, found.accounts.intervals))


def _unit(cap_kw: Floats) -> tuple[str, int]:
    return ("MW", 1000) if cap_kw.max() >= 2000 else ("kW", 1)


def _steps(values: Floats, span: slice) -> Floats:
    """The span's values with the last repeated, so that its step is drawn too."""
    return np.append(values[span], values[span.stop - 1])


def measured_draw(axes: Axes, found: Findings) -> None:
    """Draws the measured means and the headroom left unused, for two days around their peak."""
    feeder, peak = found.tightest_metered
    span, (unit, kw) = _days_around(found, peak, 2), _unit(found.accounts.cap_kw[feeder])
    times = found.times[span.start : span.stop + 1]
    draw, cap = (
        _steps(each[feeder], span) / kw for each in (found.run.measured.draw_kw, found.accounts.cap_kw)
    )
    axes.step(times, draw, where="post", color=LOWMERE, lw=1.8, zorder=3, label="Measured draw")
    unused = np.maximum(np.where(np.isfinite(draw), cap - draw, 0), 0)
    axes.fill_between(times, cap - unused, cap, step="post", color="#cfe3f1", lw=0, label="Unused headroom")
    axes.step(times, cap, where="post", color=INK, lw=1.2, ls="--", zorder=4, label="Cap")
    if (over := (draw > cap)[:-1]).any():
        axes.plot(times[:-1][over], draw[:-1][over], "o", color=RED, ms=4, zorder=5, label="Over the cap")
    if (unknown := np.isnan(draw)).any():
        axes.fill_between(times, cap * unknown, step="post", color=IDLE, lw=0, label="Not measured")
    axes.set(ylabel=f"Draw, {unit}", xlim=times[[0, -1]])
    name = found.run.fleet.feeders[feeder].feeder_id if len(found.accounts.rows) > 1 else "the feeder"
    head(axes, f"Measured draw on {name}, around its peak")


def grants(axes: Axes, found: Findings) -> None:
    """Draws the increments, the charging and the reserves over the same days as `measured_draw`."""
    (feeder, peak), measured = found.tightest_metered, found.run.measured
    span, (unit, kw) = _days_around(found, peak, 2), _unit(found.accounts.cap_kw[feeder])
    times = found.times[span.start : span.stop + 1]
    charging_kw = found.run.battery_kw[found.accounts.rows[feeder]].clip(min=0).sum(0)
    axes.fill_between(
        times, _steps(charging_kw, span) / kw, step="post", color="#cfe3f1", lw=0, label="Charging"
    )
    reserved_kw = np.nansum([0 * charging_kw, *(each[feeder] for each in found.reserves_kw.values())], 0)
    offered_kw = measured.increment_kw[feeder] / STEPS
    lines = (offered_kw, LOWMERE, "Mean increment"), (reserved_kw, UNCOORDINATED, "Reserved")
    for values_kw, colour, label in lines:
        if np.nan_to_num(values_kw).any():
            axes.step(times, _steps(values_kw, span) / kw, where="post", color=colour, lw=1.6, label=label)
    if (is_cut := measured.cut[feeder, span] > 0).any():
        axes.plot(
            times[:-1][is_cut], np.zeros(is_cut.sum()), "|", color=INK, clip_on=False, label="A cut was sent"
        )
    axes.set(ylabel=f"Power, {unit}", xlim=times[[0, -1]], ylim=(0, None))
    head(axes, "What the live signal granted")


def _draw(axes: Axes, found: Findings, span: slice, when: str) -> None:
    accounts, (feeder, _) = found.accounts, found.tightest
    times = found.times[span.start : span.stop + 1]
    unit, kw = _unit(accounts.cap_kw[feeder])
    width = 1.8 if len(times) <= 3 * DAY else 1.0

    def steps(feeders_kw: Floats) -> Floats:
        return _steps(feeders_kw[feeder], span) / kw

    idle, cap, draw = steps(accounts.idle_kw), steps(accounts.cap_kw), steps(found.lowmere.draw_kw)
    axes.step(times, draw, where="post", color=LOWMERE, lw=width, zorder=3, label="Lowmere")
    others = steps(found.uncoordinated_kw)
    axes.step(
        times, others, where="post", color=UNCOORDINATED, lw=0.8 * width, label="Uncoordinated batteries"
    )
    axes.fill_between(times, idle, step="post", color=IDLE, alpha=0.6, lw=0, label="Idle batteries")
    axes.step(times, cap, where="post", color=INK, lw=1.2, ls="--", zorder=4, label="Cap")
    allowed = np.minimum(others, np.maximum(cap, idle))
    axes.fill_between(times, allowed, others, step="post", color=UNCOORDINATED, alpha=0.3, lw=0)
    if (breached := found.lowmere.caps[feeder].breached[span]).any():
        axes.plot(times[:-1][breached], draw[:-1][breached], "o", color=RED, ms=4, zorder=5, label="Breach")
    axes.set(ylabel=f"Draw, {unit}", xlim=times[[0, -1]])
    name = found.run.fleet.feeders[feeder].feeder_id if len(accounts.rows) > 1 else "the feeder"
    head(axes, f"Draw on {name}{when}")


def feeder_peaks(axes: Axes, found: Findings) -> None:
    """Draws each feeder's peak draw as a part of its cap."""
    accounts = found.accounts
    peaks = accounts.over_cap(found.lowmere.draw_kw).max(1)
    order, places = (-peaks).argsort(), np.arange(1, len(peaks) + 1)
    axes.plot(places, peaks[order], "o", color=LOWMERE, ms=4, zorder=3, label="Lowmere")
    others = accounts.over_cap(found.uncoordinated_kw).max(1)[order]
    axes.plot(places, others, "o", color=UNCOORDINATED, ms=4, label="Uncoordinated batteries")
    axes.bar(places, accounts.over_cap(accounts.idle_kw).max(1)[order], color=IDLE, label="Idle batteries")
    axes.axhline(1, color=INK, lw=1.2, ls="--", label="Cap")
    axes.set(
        xlabel="Feeders, highest peak first", ylabel="Peak draw, of the cap", xlim=(0.3, len(peaks) + 0.7)
    )
    axes.set_ylim(0, min(axes.get_ylim()[1], 4))  # A cap near zero would flatten all the rest.
    axes.yaxis.set_major_formatter(PercentFormatter(1, decimals=0))
    if len(peaks) <= NAMED_FEEDERS:
        axes.set_xticks(places, [found.run.fleet.feeders[each].feeder_id for each in order])
    else:
        axes.xaxis.set_major_locator(MaxNLocator(integer=True))
    head(axes, "Each feeder's peak")


def saving_over_time(axes: Axes, found: Findings) -> None:
    """Draws the running total of the saving, the rival's and the optimum."""
    start = scored(found.accounts).start
    times = found.times[start:]

    def line(saving: Floats, colour: str, style: str, label: str) -> None:
        axes.plot(times, np.append(0, saving.cumsum()), style, color=colour, lw=1.6, label=label)

    def named(name: str, score: Score) -> str:
        return name if score.of_optimum is None else f"{name}, {score.of_optimum:.0%}"

    line(found.lowmere.optimum, INK, ":", "Optimum")
    line(found.lowmere.saving, LOWMERE, "-", named("Lowmere", found.lowmere))
    line(found.fixed.saving, ALONE, "-", named(found.fixed_name, found.fixed))
    axes.set(ylabel=_in_currency("Saving so far, all farms", found), xlim=times[[0, -1]])
    axes.yaxis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
    head(axes, "Saving over the run's second half" if start else "Saving over the run")


def _in_currency(label: str, found: Findings) -> str:
    return f"{label}, {found.run.fleet.currency}".removesuffix(", ")


def saving_by_farm(axes: Axes, found: Findings) -> None:
    """Draws each farm's saving, beside what fixed limits would give it."""
    owners = (found.accounts.batteries[:, :2] > 0).all(1)
    ours, fixed = found.lowmere.saving_by_farm[owners], found.fixed.saving_by_farm[owners]
    order, edges = (-ours).argsort(), np.arange(len(ours) + 1) + 0.5
    axes.stairs(
        ours[order], edges, fill=True, facecolor="#b7d6ea", edgecolor=LOWMERE, lw=1.2, label="Lowmere"
    )
    size = 4.5 if len(ours) < 150 else 2.5
    axes.plot(edges[1:] - 0.5, fixed[order], "o", color=ALONE, ms=size, mew=0, label=found.fixed_name)
    axes.set(xlabel="Farms with a battery, largest saving first", ylabel=_in_currency("Saving", found))
    axes.margins(x=0.01)
    axes.xaxis.set_major_locator(MaxNLocator(integer=True))
    axes.yaxis.set_major_formatter(StrMethodFormatter("{x:,g}"))
    head(axes, "Saving per farm over the whole run")


def rounds(axes: Axes, found: Findings) -> None:
    """Draws how each hour's rounds ended, and the part of the farms in fallback."""
    run, below = found.run, np.zeros(found.run.hours + 1)
    times = found.times[::INTERVALS_PER_HOUR]
    for outcome, colour in (("refused", UNCOORDINATED), ("published", "#cfe3f1")):
        hours = [row["round"] - 1 for row in run.rounds if row["outcome"] == outcome]
        above = below + np.bincount(np.array(hours, int), minlength=len(below))[: len(below)] / len(
            found.accounts.rows
        )
        axes.fill_between(times, below, above, step="post", color=colour, lw=0, label=outcome.capitalize())
        below = above
    if len(run.rounds) < run.rounds_due:
        axes.fill_between(times, below, 1, step="post", color="#8a929c", lw=0, label="Missed")
    fallback = np.append(run.fallback_share, run.fallback_share[-1])
    axes.step(found.times, fallback, where="post", color=INK, lw=1.2, label="Farms in fallback")
    axes.set(ylabel="Of feeders, or of farms", xlim=times[[0, -1]], ylim=(0, 1.01))
    axes.yaxis.set_major_formatter(PercentFormatter(1, decimals=0))
    head(axes, "How each hour's round ended")


def _headline(found: Findings) -> str:
    ours, money = found.lowmere, found.run.fleet.money
    cap = f"breached the cap in {ours.breaches:,} intervals" if ours.breaches else "had no breach of the cap"
    return (
        f"In {found.run.hours:,} hours Lowmere {cap}, and saved {money(ours.saving_by_farm.sum())}. "
        f"{found.fixed_name}: {money(found.fixed.saving_by_farm.sum())}."
    )


def write_picture(found: Findings, path: Path) -> None:
    """Writes the report's main plots as one PNG."""
    with styled():
        figure = Figure(figsize=(12, 7.4), layout=ConstrainedLayoutEngine(w_pad=0.15, h_pad=0.12))
        axes = figure.subplot_mosaic([["draw", "draw"], ["time", "farms"]])
        (tightest_day if found.accounts.intervals > 4 * DAY else whole_run)(axes["draw"], found)
        saving_over_time(axes["time"], found)
        saving_by_farm(axes["farms"], found)
        figure.suptitle(_headline(found), x=0.012, ha="left", size=14, weight="bold")
        figure.savefig(path, dpi=130)
