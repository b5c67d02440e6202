"""The figures of a finished run, from all its machines' records."""

import json
from collections import Counter
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.at_scale.plan import Run
from benchmarks.at_scale.replica import SAMPLE_S
from lowmere.core.secagg.live.values import TICK_S

Columns = dict[str, np.ndarray]


def print_report(run: Run, out: Path) -> None:
    """A farm that never saved an outcome, or had no signal for a report, counts as infinitely late."""
    farms, ticks, feeders = (
        _columns(out.rglob(f"{name}-*.parquet")) for name in ("farms", "ticks", "feeders")
    )
    decided = _columns([max(out.rglob("rounds-*.parquet"), key=lambda path: pq.read_metadata(path).num_rows)])
    costs = [
        json.loads(line) for path in out.rglob("costs-*.jsonl") for line in path.read_text().splitlines()
    ]
    began_s, largest = _ticks_began_s(ticks), feeders["farms"].argmax()
    print(
        f"{run.plan.farms} farms on {run.plan.feeders} feeders; the largest has {feeders['farms'].max():.0f}"
    )
    for round in range(1, run.plan.rounds + 1):
        ours, rows = _where(farms, farms["round"] == round), _where(decided, decided["round"] == round)
        feeder, due_s = ours["feeder"].astype(int), np.full(run.plan.feeders, -np.inf)
        due_s[rows["feeder"]] = rows["due_s"] - run.start_s
        waits_s = ours["saved_s"] - due_s[feeder]
        draw, battery = (
            np.bincount(feeder, ours[name]) / feeders["cap_kw"] for name in ("draw_kw", "battery_kw")
        )
        print(
            f"round {round}: {rows['published'].sum()} published; {len(feeder)} farms recorded, "
            f"{rows['counted'].sum()} counted, {rows['checked'].sum()} checked\n"
            f"  turnaround       {_spread(waits_s)}; largest feeder {_spread(waits_s[feeder == largest])}\n"
            f"  tick to signal   "
            f"{_spread((ticks['signalled_s'] - began_s)[began_s // run.plan.round_s == round - 1])}\n"
            f"  longest gap      {_spread(ours['longest_gap_s'][ours['has_battery'] > 0])}\n"
            f"  mean draw        {np.median(draw):.1%} of the cap on the median feeder, "
            f"{np.median(battery):.1%} by batteries; {draw.max():.1%} on the fullest"
        )
        _print_costs(run, round, costs)
    saved = _columns(out.rglob("versions-*.parquet"))
    print(
        f"{len(saved['version'])} outcomes saved: {saved['went_back'].sum():.0f} were older than the last, "
        f"and {len(_policies(saved) - _policies(decided))} policies differ from the store's"
    )


def _policies(rows: Columns) -> set[tuple[float, ...]]:
    rows = _where(rows, rows["version"] > 0)
    return set(zip(*(rows[name].tolist() for name in ("feeder", "version", "digest")), strict=True))


def _print_costs(run: Run, round: int, costs: list[dict]) -> None:
    """The last third of a round has only ticks. What the whole costs beyond that rate is the round's."""
    cpu_s, quiet_s, memory = Counter[str](), Counter[str](), Counter[int]()
    samples, farms = int(run.plan.round_s // SAMPLE_S), run.plan.farms
    for each in costs:
        number = int((each["at_s"] - run.settings.start_of(round)) // SAMPLE_S) - 1
        if 0 <= number < samples:
            cpu_s.update(each["cpu_s"])
            quiet_s.update(each["cpu_s"] if number >= samples - samples // 3 else {})
            memory[number] += sum(each["memory"].values())
    cores = {name: s / (samples // 3 * SAMPLE_S) for name, s in quiet_s.items()}
    round_s = {name: s - cores.get(name, 0.0) * samples * SAMPLE_S for name, s in cpu_s.items()}
    for label, parts_s in ("a round", round_s), ("a tick", {name: TICK_S * n for name, n in cores.items()}):
        parts = ", ".join(f"{name} {1000 * s / farms:.3f}" for name, s in sorted(parts_s.items()))
        print(f"  CPU for {label:8} {1000 * sum(parts_s.values()) / farms:.3f} ms a farm ({parts})")
    hourly_cores = sum(cores.values()) + sum(round_s.values()) / 3600
    print(
        f"  replicas         {farms / hourly_cores:.0f} farms a core with hourly rounds; "
        f"{max(memory.values()) / 1000 / farms:.0f} KB a farm at most"
    )


def _ticks_began_s(ticks: Columns) -> np.ndarray:
    """For each report, when the feeder's first report for that tick was made."""
    keys = np.stack([ticks[name] for name in ("feeder", "fence", "tick")], axis=1)
    _, groups = np.unique(keys, axis=0, return_inverse=True)
    first_s = np.full(groups.max() + 1, np.inf)
    np.minimum.at(first_s, groups, ticks["reported_s"])
    return first_s[groups]


def _spread(waits_s: np.ndarray) -> str:
    if not len(waits_s):
        return "none"
    median_s, p99_s = np.quantile(waits_s, [0.5, 0.99], method="higher")
    return f"p50 {median_s:.2f} s, p99 {p99_s:.2f} s, never {np.isinf(waits_s).mean():.2%}"


def _columns(paths) -> Columns:
    table = pa.concat_tables(map(pq.read_table, paths))
    return {name: table[name].to_numpy() for name in table.column_names}


def _where(columns: Columns, chosen: np.ndarray) -> Columns:
    return {name: values[chosen] for name, values in columns.items()}
