"""Prints a finished run's figures, round by round, and then those of the whole run."""

import json
from itertools import pairwise
from pathlib import Path

import numpy as np

from benchmarks.at_scale.phases import Usage, print_phases, print_timeline
from lowmere.core.secagg.live.values import TICK_S
from tests.scale_check.figures import TICK_PROCESSES, Figures, quantile
from tests.scale_check.plan import QUIET_S, SAMPLE_S, Run
from tests.scale_check.records import where

LINE_S = 3 * SAMPLE_S  # that each line on the load covers


def print_report(run: Run, out: Path, as_json: bool) -> None:
    """From the records under `out`."""
    figures = Figures.read(run, out)
    plan, sizes = figures.run.plan, figures.tables["feeders"]["farms"]
    print(
        f"{plan.farms} farms, {plan.whole_farms} of them whole controllers, on {plan.feeders} feeders "
        f"of {sizes.min():.0f} to {sizes.max():.0f}"
    )
    for round in figures.run.rounds:
        _print_round(figures, round)
    print_phases(figures)
    print_timeline(figures, Usage(out))
    _print_load(figures)
    summary = figures.summary()
    print(
        json.dumps(summary) if as_json else "\n".join(f"{name:26}{value}" for name, value in summary.items())
    )


def _print_round(figures: Figures, round: int) -> None:
    run, feeders = figures.run, figures.tables["feeders"]
    span_s = run.settings.start_of(round), min(run.settings.start_of(round + 1), run.end_s)
    decided, waits_s = figures.decided(round), figures.turnaround_s(round)
    gaps_s, has_lapsed = figures.gaps(*span_s)
    print(
        f"round {round}: {np.count_nonzero(decided['version'])} of {len(decided['version'])} published; "
        f"{decided['counted'].sum():.0f} farms counted, {decided['checked'].sum():.0f} checked\n"
        f"  turnaround       {_spread(waits_s)}; "
        f"largest feeder {_spread(waits_s[figures.feeder == feeders['farms'].argmax()])}\n"
        f"  tick to signal   {_spread(_tick_to_signal_s(figures, *span_s))}\n"
        f"  longest gap      {_spread(gaps_s)}; {has_lapsed.mean():.2%} of grants lapsed"
    )
    if run.plan.whole_farms == run.plan.farms:
        draws = where(figures.tables["draws"], figures.tables["draws"]["round"] == round)
        draw, battery = (
            np.bincount(figures.feeder[draws["farm"].astype(int)], draws[name]) / feeders["cap_kw"]
            for name in ("draw_kw", "battery_kw")
        )
        print(
            f"  mean draw        {np.median(draw):.1%} of the cap on the median feeder, "
            f"{np.median(battery):.1%} by batteries; {draw.max():.1%} on the fullest"
        )
    _print_costs(figures, *span_s)


def _print_load(figures: Figures) -> None:
    """Where the machine's time went, in each part of the run. It shows whether the load was the limit."""
    run, traffic, stalls = figures.run, figures.tables["traffic"], figures.tables["stalls"]
    print("from s: the cores of relays, workers, other replica processes and farms; farms late, and queued")
    for from_s, until_s in pairwise(run.samples_s[:: LINE_S // SAMPLE_S]):
        cpu_s = figures.cpu_s(from_s, until_s)
        parts_s = [cpu_s.pop(name, 0.0) for name in TICK_PROCESSES]
        before, after = (traffic["cpu_s"][traffic["at_s"] == at_s].sum() for at_s in (from_s, until_s))
        cores = " ".join(f"{s / LINE_S:.2f}" for s in (*parts_s, cpu_s.total(), after - before))
        then = where(stalls, (stalls["at_s"] >= from_s) & (stalls["at_s"] < until_s))
        late_s, queued_s = (then[name].max(initial=0) for name in ("late_s", "queued_s"))
        print(f"  {from_s - run.start_s:.0f}: {cores}; {late_s:.1f} s, {queued_s:.1f} s")


def _print_costs(figures: Figures, from_s: float, until_s: float) -> None:
    """What a round costs beyond the rate of the quiet time is its own, unless a failure changed that rate."""
    farms = figures.run.plan.farms
    cores = {name: s / QUIET_S for name, s in figures.cpu_s(*figures.quiet_s()).items()}
    spent_s = figures.cpu_s(from_s, until_s)
    round_s = {name: s - cores.get(name, 0.0) * (until_s - from_s) for name, s in spent_s.items()}
    is_apart = not (figures.run.has_failure or figures.run.plan.fault_every_s)
    whole = ("a round", round_s) if is_apart else (f"{until_s - from_s:.0f} s", spent_s)
    for label, parts_s in whole, ("a tick", {name: TICK_S * n for name, n in cores.items()}):
        parts = ", ".join(f"{name} {1000 * s / farms:.3f}" for name, s in sorted(parts_s.items()))
        print(f"  CPU for {label:8} {1000 * sum(parts_s.values()) / farms:.3f} ms a farm ({parts})")
    if is_apart:
        hourly_cores = sum(cores.values()) + max(sum(round_s.values()), 0) / 3600
        print(f"  replicas         {farms / hourly_cores:.0f} farms a core with hourly rounds")


def _tick_to_signal_s(figures: Figures, from_s: float, until_s: float) -> np.ndarray:
    """For each battery's report: from its feeder's first report of that tick until the farm's next signal."""
    run, reports, signals = figures.run, figures.tables["reports"], figures.tables["signals"]
    is_timed = (reports["at_s"] >= from_s) & (reports["at_s"] < min(until_s, run.end_s - TICK_S))
    reports = where(reports, is_timed & figures.has_battery[reports["farm"].astype(int)])
    ticks = figures.feeder[reports["farm"].astype(int)], reports["fence"], reports["tick"]
    groups = np.zeros(len(reports["farm"]), np.int64)
    for column in ticks:
        values, places = np.unique(column, return_inverse=True)
        groups = np.unique(groups * len(values) + places, return_inverse=True)[1]
    first_s = np.full(len(groups), np.inf)
    np.minimum.at(first_s, groups, reports["at_s"])
    # On this scale, each farm's times come after those of the farm before it.
    apart_s = 10 * (run.end_s - run.connect_s)
    heard_s, sent_s = (rows["farm"] * apart_s + (rows["at_s"] - run.connect_s) for rows in (signals, reports))
    heard_s = np.append(np.sort(heard_s), np.inf)
    waits_s = heard_s[np.searchsorted(heard_s, sent_s)] - sent_s
    return np.where(waits_s < apart_s / 2, waits_s + reports["at_s"] - first_s[groups], np.inf)


def _spread(waits_s: np.ndarray) -> str:
    if not len(waits_s):
        return "none"
    median_s, p99_s = quantile(waits_s, 0.5), quantile(waits_s, 0.99)
    return f"p50 {median_s:.2f} s, p99 {p99_s:.2f} s, never {np.isinf(waits_s).mean():.2%}"
