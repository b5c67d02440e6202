"""Turnaround, coordinator CPU and memory against the size of one feeder, as a table and a plot."""

import argparse
import sys
from pathlib import Path

import numpy as np
from matplotlib.figure import Figure

from benchmarks import round as lowmere_round
from benchmarks.arguments import add_silent, parser_for

FEWEST_FARMS = 12  # What the workers hold for so few is taken as what they hold for none.


def measure(farms: int, given: argparse.Namespace) -> lowmere_round.Measured:
    words = [str(farms), f"--rounds={given.rounds}", f"--seed={given.seed}", f"--silent={given.silent}"]
    measured = lowmere_round.measure(lowmere_round.parse(words))
    print(measured.report, end="\n\n", flush=True)
    if not measured.summary.published:
        sys.exit(f"no round published with {farms} farms")
    return measured


def costs(farms: int, measured: lowmere_round.Measured, empty_mib: float) -> list[float]:
    return [
        measured.summary.turnaround_p50_s,
        measured.summary.turnaround_p99_s,
        measured.each_ms["replicas"] / farms,
        measured.each_ms["etcd"] / farms,
        (measured.memory_mib["workers"] - empty_mib) * lowmere_round.MIB / 1e3 / farms,
    ]


def plot(sizes: list[int], table: list[list[float]], given: argparse.Namespace) -> None:
    p50_s, p99_s, cpu_ms, etcd_ms, memory_kb = np.transpose(table)
    panels = [
        ("Turnaround, s", {"p99": p99_s, "p50": p50_s}, None),
        ("Coordinator CPU per farm per hour, ms", {"all replicas": cpu_ms, "of which etcd": etcd_ms}, None),
        ("Workers' memory per connected farm, KB", {"resident": memory_kb}, 150),
    ]
    figure = Figure(figsize=(13, 4), layout="constrained")
    for axes, (title, lines, target) in zip(figure.subplots(1, 3), panels, strict=True):
        for label, values in lines.items():
            axes.plot(sizes, values, "o-", label=label)
        for farms, value in zip(sizes, next(iter(lines.values())), strict=True):
            label = f"{value:.2f}" if value < 10 else f"{value:.0f}"
            axes.annotate(label, (farms, value), (0, 7), textcoords="offset points", ha="center")
        if target:
            axes.axhline(target, color="grey", linestyle="--", label=f"target: {target}")
        axes.set(title=title, xscale="log", xlabel="farms")
        axes.set_xticks(sizes, [f"{farms:,}" for farms in sizes])
        axes.minorticks_off()
        axes.margins(x=0.08)
        axes.set_ylim(0, 1.2 * max(target or 0, np.max(list(lines.values()))))
        axes.spines[["top", "right"]].set_visible(False)
        axes.legend(frameon=False)
    figure.suptitle(
        f"One feeder, three replicas and all farms on one machine; {given.rounds} rounds, "
        "5% of farms late and 5% reconnecting"
    )
    figure.savefig(given.out, dpi=110)


def parse() -> argparse.Namespace:
    parser = parser_for("cost", __doc__)
    parser.add_argument("sizes", type=int, nargs="*", default=[100, 300, 900, 3000], help="in farms")
    parser.add_argument("--rounds", type=int, default=3, help="at each size")
    add_silent(parser)
    parser.add_argument("--seed", type=int, default=0, help="of the fleets, the faults and the farms")
    parser.add_argument("--out", type=Path, default=Path("cost.png"), help="the plot")
    arguments = parser.parse_args()
    if min(arguments.sizes) <= FEWEST_FARMS:
        parser.error(f"each size must be above {FEWEST_FARMS}")
    return arguments


def main() -> None:
    given = parse()
    empty_mib = measure(FEWEST_FARMS, given).memory_mib["workers"]
    sizes = sorted(given.sizes)
    table = [costs(farms, measure(farms, given), empty_mib) for farms in sizes]
    print(*(f"{name:>9}" for name in ("farms", "p50 s", "p99 s", "CPU ms", "etcd ms", "memory KB")))
    for farms, row in zip(sizes, table, strict=True):
        print(f"{farms:>9}", *(f"{value:>9.3f}" for value in row))
    plot(sizes, table, given)


if __name__ == "__main__":
    main()
