"""The report: one HTML page that needs nothing else."""

from collections.abc import Callable, Iterable, Sequence
from html import escape
from importlib.resources import files
from string import Template
from typing import Any

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR
from lowmere.core.limits.reserve import RESERVE_WORDS
from lowmere.core.live.status import LIVE_RESERVE_WORDS
from lowmere.lab.report import plots
from lowmere.lab.report.events import chances_of, changes_of, effect_of, faults_of
from lowmere.lab.report.headlines import answers, intervals_over
from lowmere.lab.report.markup import MOST_ROWS, counted, folded, table
from lowmere.lab.report.plots import styled, svg
from lowmere.lab.report.run import MeterTotals
from lowmere.lab.report.score import Findings, scored
from lowmere.lab.report.with_meters import METERS_IN_WORDS
from lowmere.lab.report.year_section import year_section

FLOORS = "Large farms that draw less than their reports can show"
_RESERVES = RESERVE_WORDS | LIVE_RESERVE_WORDS | {"losses_kw": "Line losses", "floors_kw": FLOORS}


def page(found: Findings, name: str, battery_price: float | None = None) -> str:
    """The whole report as HTML. `name` is for its title, and `battery_price` is per kWh of battery."""
    cards = "".join(
        f'<div class="answer {each.tone}">{each.question}<b>{escape(each.answer)}</b>'
        f"{escape(each.detail)}</div>"
        for each in answers(found, battery_price)
    )
    folder = files("lowmere.lab.report")
    return Template(folder.joinpath("page.html").read_text()).substitute(
        name=escape(name),
        style=folder.joinpath("page.css").read_text(),
        about=_about(found),
        answers=cards,
        cap="\n".join(_cap_section(found)),
        meter="\n".join(_meter_section(found)),
        reserves="\n".join(_reserves_section(found)),
        events="\n".join(_events_section(found)),
        saving="\n".join(_saving_section(found)),
        year="\n".join(year_section(found, battery_price)),
        rounds="\n".join(_rounds_section(found)),
    )


def _about(found: Findings) -> str:
    fleet, manifest = found.run.fleet, found.run.manifest
    first, last = (str(time)[:16].replace("T", " ") for time in found.times[[0, -1]])
    text = (
        f"{counted(len(fleet.site_ids), 'farm')} on {counted(len(fleet.feeders), 'feeder')}, "
        f"{counted(found.run.hours, 'hour')} from {first} to {last}. Times are UTC. "
        f"Merge rule: {escape(str(manifest.get('rule', 'default')))}."
    )
    return text if manifest.get("check", True) else f"{text} <b>The cap check was switched off.</b>"


def _cap_section(found: Findings) -> Iterable[str]:
    accounts, many = found.accounts, len(found.accounts.rows) > 1
    if many:
        yield _figure(plots.feeder_peaks, found, 3.2)
        yield "<p>Below is the feeder whose cap was pressed hardest.</p>"
    yield _figure(plots.whole_run, found)
    if accounts.intervals > 2 * DAY:
        yield _figure(plots.tightest_day, found)
    dispatches = {
        "Lowmere": found.run.powers,
        f"{found.fixed_name} ({found.fixed_part:.0%} of each share)": found.fixed.powers,
        "Planning alone in whole shares": found.alone,
        "Uncoordinated batteries": found.uncoordinated,
        "Idle batteries": accounts.limited(0 * accounts.load_kw),
    }
    rows = [
        (
            name,
            f"{accounts.over_cap(accounts.draw_kw(powers.added_kw)).max():.1%}",
            f"{accounts.breaches(powers):,}",
            f"{intervals_over(found, powers) / INTERVALS_PER_HOUR:,g}",
            f"{accounts.export_over_cap(accounts.draw_kw(powers.added_kw)).max():.1%}",
        )
        for name, powers in dispatches.items()
    ]
    columns = ["Peak, of the cap", "Breaches", "Hours over the cap", "Peak export, of the cap"]
    yield table(["All feeders" if many else "", *columns], rows)
    if len(found.lowmere.caps) > len(accounts.rows):
        yield (
            "<p>Breaches and hours count the caps on branches, sites and export too. The other rows are "
            "given a perfect limiter on their solar.</p>"
        )
    if many:
        yield _feeder_table(found)
    if gaps := int((~accounts.metered).sum()):
        yield (
            f"<p>{gaps:,} of {accounts.metered.size:,} meter readings were missing. A gap hides real load, "
            "so it is filled from the readings on either side.</p>"
        )
    if accounts.fleet.caps:
        yield "<p>Where a temporary cap or an operator's was in force, the draw is measured against that.</p>"


def _feeder_table(found: Findings) -> str:
    feeders, peaks = found.run.fleet.feeders, found.accounts.over_cap(found.lowmere.draw_kw).max(1)
    savings = [found.lowmere.saving_by_farm[rows].sum() for rows in found.accounts.rows]
    rows = [
        (each.feeder_id, len(each.sites), f"{each.cap_kw:,.0f}", f"{peak:.1%}", f"{saving:,.0f}")
        for each, peak, saving in sorted(zip(feeders, peaks, savings, strict=True), key=lambda row: -row[1])
    ]
    columns = ["Feeder", "Farms", "Cap, kW", "Peak, of the cap", "Saving, whole run"]
    return folded("Every feeder, highest peak first", columns, rows)


def _meter_section(found: Findings) -> Iterable[str]:
    if not found.meters:
        yield "<p>The run has no readings, from a meter or from the live sum.</p>"
        return
    yield (
        "<p>This is what the coordinator saw: each interval's mean of the meters' readings or of the live "
        "sum, with their errors and faults. The section above adds up the farms' own draws instead.</p>"
    )
    yield _figure(plots.measured_draw, found)
    means_kw = {_RESERVES[name]: np.nansum(kw, 0).mean() for name, kw in found.overstated_kw.items()}
    if overstated := [(name, f"{kw:,.0f}") for name, kw in means_kw.items() if kw]:
        yield table(["In the measured draw, but not in the farms' own", "Mean, kW"], overstated)
    if np.isfinite(found.run.measured.cut).any():
        yield _figure(plots.grants, found, 2.8)

    def percent(part: float | None) -> str:
        return "none" if part is None else f"{part:.1%}"

    cells: dict[str, Callable[[MeterTotals], str]] = {
        "Hours measured": lambda each: f"{each.measured_hours:,g}",
        "Measured peak, of the cap": lambda each: percent(each.peak_over_cap),
        "Intervals over the cap": lambda each: f"{each.intervals_over_cap:,}",
        "Hours with a signal": lambda each: f"{each.signalled_hours:,.1f}",
        "Hours held back": lambda each: f"{each.held_back_hours:,.1f}",
        "Unused while held back, of the cap": lambda each: percent(each.held_back_unused),
        "Unused in all, kWh": lambda each: f"{each.unused_kwh:,.0f}",
    }
    if np.isnan(found.run.measured.held_back).all():  # An earlier release did not record it.
        cells = {name: cell for name, cell in cells.items() if "held back" not in name}
    rows = [
        (found.run.fleet.feeders[feeder].feeder_id, *(cell(each) for cell in cells.values()))
        for feeder, each in found.meters.items()
    ]
    if len(rows) == 1:
        yield table(["", rows[0][0]], zip(cells, rows[0][1:], strict=True))
    else:
        yield folded("Every measured feeder", ["Feeder", *cells], rows)
    cycled_kwh = found.run.cycled_kw.sum(1) / INTERVALS_PER_HOUR
    wear = found.run.fleet.money(cycled_kwh @ found.accounts.batteries[:, 3])
    yield (
        f"<p>Following the signal, batteries took in and gave back {cycled_kwh.sum():,.0f} kWh within single "
        f"intervals. The savings below count its losses, and its wear of {escape(wear)}.</p>"
    )


def _reserves_section(found: Findings) -> Iterable[str]:
    reserves_kw = {name: kw for name, kw in found.reserves_kw.items() if np.nan_to_num(kw).any()}
    if not reserves_kw:
        yield "<p>The run records no reserve. A feeder needs none while two meters report.</p>"
        return
    cap_kw, totals_kw = (
        found.accounts.cap_kw.sum(0),
        {name: np.nansum(kw, 0) for name, kw in reserves_kw.items()},
    )
    labelled_kw = {_RESERVES.get(name, name): kw for name, kw in totals_kw.items()}
    labelled_kw["All reserves"] = np.sum(list(totals_kw.values()), 0)
    rows = [
        (name, f"{kw.mean():,.0f}", f"{kw.max():,.0f}", f"{kw.sum() / cap_kw.sum():.1%}")
        for name, kw in labelled_kw.items()
    ]
    yield table(["Reserve", "Mean, kW", "Highest, kW", "Mean, of the cap"], rows)
    money, hours = found.run.fleet.money, (found.settled.stop - found.settled.start) / INTERVALS_PER_HOUR
    yield "<p>One meter at a feeder's head frees most of the guard, and two free all of this room.</p>"
    if not found.can_value_meters:
        yield "<p>It takes a run of two days or more to say when they would pay.</p>"
        return
    if not found.meters_worth:
        yield "<p>To value them, give <code>lowmere report</code> the option <code>--value-meters</code>.</p>"
    for count, worth in found.meters_worth.items():
        meters, yearly = METERS_IN_WORDS[count], escape(money(worth * 365 * 24 / hours))
        if worth <= 0:
            yield f"<p>A study with {meters} saved no more in {hours:,g} hours.</p>"
        else:
            yield (
                f"<p>With {meters}, farms would save about {escape(money(worth))} more in {hours:,g} hours. "
                f"If those are typical, that pays when it costs less than about <b>{yearly} a year</b>.</p>"
            )


def _events_section(found: Findings) -> Iterable[str]:
    run = found.run
    if chances := chances_of(run):
        yield f"<p>In every round, farms had random faults: {escape(chances)}.</p>"
    if not (events := sorted([*faults_of(run), *changes_of(run)])):
        yield "<p>No other fault and no operator's change was recorded.</p>"
        return
    rows = [
        (each.what, _time_of(found, each.round, each.into_s), each.round, each.rounds, effect_of(run, each))
        for each in events[:MOST_ROWS]
    ]
    yield table(["Event", "Time", "Round", "Rounds", "Then, and in the next round"], rows)


def _time_of(found: Findings, round: int, into_s: float = 0.0) -> str:
    time = found.times[0] + np.timedelta64(3600 * (round - 1) + int(into_s), "s")
    return str(time)[:16].replace("T", " ")


def _saving_section(found: Findings) -> Iterable[str]:
    fleet, ours, fixed = found.run.fleet, found.lowmere.saving_by_farm, found.fixed.saving_by_farm
    if scored(found.accounts).start:
        yield "<p>The first plot leaves out the run's first half, in which the farms learn.</p>"
    else:
        yield "<p>Batteries start half full. In a short run, that is a large part of every saving.</p>"
    if found.run.curtailed_kw.any():
        yield "<p>The optimum never curtails, so the first plot values all sun as if it were sold.</p>"
    yield _figure(plots.saving_over_time, found)
    yield _figure(plots.saving_by_farm, found)
    batteries_kwh = found.accounts.batteries[:, 0]
    rows = [
        (fleet.site_ids[row], f"{batteries_kwh[row]:,.0f}", f"{ours[row]:,.2f}", f"{fixed[row]:,.2f}")
        for row in ours.argsort()
        if batteries_kwh[row] > 0
    ]
    columns = ["Farm", "Battery, kWh", "Lowmere", found.fixed_name]
    yield folded("Every farm with a battery, smallest saving first", columns, rows)


def _rounds_section(found: Findings) -> Iterable[str]:
    yield _figure(plots.rounds, found, 2.6)
    in_order = sorted(found.run.rounds, key=lambda row: row["round"])
    for thing in ("refusal", "alarm", "notice"):
        events = [(kind, text, row) for row in in_order for kind, text in _kinds_and_texts(thing, row)]
        yield f"<h3>{counted(len(events), thing)}</h3>" if events else f"<p>The rounds had no {thing}s.</p>"
        if events:
            columns = ["Reason, as first given", "Times", "Feeders", "First round", "Last round"]
            yield table(columns, _by_kind(events))
            rows = [
                (text, row["feeder_id"], _time_of(found, row["round"]), row["round"], row["sites_checked"])
                for _, text, row in events
            ]
            yield folded(f"Every {thing}", ["Reason", "Feeder", "Time", "Round", "Farms checked"], rows)


def _kinds_and_texts(thing: str, row: dict[str, Any]) -> Iterable[tuple[object, str]]:
    """A round's refusal, alarms or notices. A refusal has no sum, a sum over the cap, or one under it."""
    if thing != "refusal":
        return zip(row[f"{thing}_kinds"], row[f"{thing}s"], strict=True)
    kind = row["checked_peak_kw"] > row["cap_kw"] if row["sites_checked"] else None
    return [(kind, row["reason"])] if row["outcome"] == "refused" else []


def _by_kind(events: Sequence[tuple[object, str, dict[str, Any]]]) -> Iterable[Sequence[object]]:
    """One table row for each kind of event, the commonest first."""
    kinds: dict[object, list[tuple[str, dict[str, Any]]]] = {}
    for key, text, row in events:
        kinds.setdefault(key, []).append((text, row))
    for kind in sorted(kinds.values(), key=len, reverse=True):
        (text, first), (_, last) = kind[0], kind[-1]
        yield text, len(kind), len({row["feeder_id"] for _, row in kind}), first["round"], last["round"]


def _figure(plot: Callable[[Axes, Findings], None], found: Findings, height: float = 3.6) -> str:
    """The plot for a desktop and for a phone. The style sheet shows one of them."""
    pictures = ""
    with styled():
        for size in (plots.WIDE_IN, height), (plots.NARROW_IN, height + 0.6):
            figure = Figure(figsize=size)
            plot(axes := figure.subplots(), found)
            pictures += svg(figure)
    return f'<figure role="img" aria-label="{escape(axes.get_title("left"))}">{pictures}</figure>'
