"""Prints where a finished run's time went: when farms ended each phase, and what machines did meanwhile."""

import json
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

from tests.scale_check.figures import Figures, quantile
from tests.scale_check.plan import SAMPLE_S

PARTS = 0.5, 0.9, 0.99, 1.0
SHARES = "user_s", "kernel_s", "disk_wait_s", "stolen_s", "idle_s"
KINDS = "relay", "worker", "signer", "api", "copy", "etcd"
COUNTED = "Dialled", "Connected", "Hello", "DealPads", "Sealed", "Ping"


def print_phases(figures: Figures) -> None:
    """Each phase of the start, of the last round and of any failure."""
    run, round = figures.run, figures.run.paused_round
    opened_s, due_s = run.settings.start_of(round), figures.due_s(round)

    def step(name: str, after_s: float, from_s: float | np.ndarray) -> None:
        _print_waits(name, figures.first_s(name, after_s) - from_s)

    print("seconds until 50%, 90%, 99% and the last of the farms that got there; and how many never did")
    print("from the first farm's start")
    for name in "Dialled", "Connected", "Welcome", "DealPads", "StockTags":
        step(name, 0, run.connect_s)
    _print_waits("signalled", figures.signalled_s(0) - run.connect_s)
    print(f"from the opening of round {round}")
    for name in "Open", "Update", "Receipt":
        step(name, opened_s, opened_s)
    print("from each feeder's deadline")
    for name in "Check", "MaskedShare", "Query", "Unmask", "SignedOutcome":
        step(name, opened_s, due_s)
    _print_waits("saved", figures.turnaround_s(round))
    _print_waits("as announced", figures.saved_s(round) - figures.due_s(round, "opened"))
    if run.has_failure:
        print("from the failure")
        _print_waits("signalled", figures.signalled_s(run.pause_s[0]) - run.pause_s[0])
        for name in "Dialled", "Connected", "Welcome":
            step(name, run.pause_s[0], run.pause_s[0])


def _print_waits(name: str, waits_s: np.ndarray) -> None:
    ended_s = waits_s[np.isfinite(waits_s)]
    parts = "".join(f"{quantile(ended_s, part):8.2f}" for part in PARTS if len(ended_s))
    print(f"  {name:14}{parts}{len(waits_s) - len(ended_s):8}")


class Usage:
    """What `record_usage` wrote on each machine."""

    def __init__(self, out: Path) -> None:
        self._lines = defaultdict[str, list[dict]](list)
        for path in sorted(out.rglob("usage-*.jsonl")):
            for line in map(json.loads, path.read_text().splitlines()):
                self._lines[line["machine"]].append(line)

    def spent(self, role: str, from_s: float, until_s: float) -> tuple[Counter[str], dict[str, np.ndarray]]:
        """The growth of the totals of these machines, and of each of their processes."""
        totals, processes = Counter[str](), {}
        for machine, lines in self._lines.items():
            within = [line for line in lines if from_s <= line["at_s"] < until_s + 1]
            if machine.startswith(role) and within:
                first, last = within[0], within[-1]
                totals.update({name: total - first["totals"][name] for name, total in last["totals"].items()})
                for name, spent_s in last["processes"].items():
                    processes[f"{name}-{machine}"] = np.subtract(spent_s, first["processes"].get(name, 0))
        return totals, processes

    def describe(self, from_s: float, until_s: float) -> str:
        """One line on the replicas' machines and processes, and on the farms' machines."""
        span_s, (totals, processes) = until_s - from_s, self.spent("replica", from_s, until_s)
        kinds = []
        for kind in KINDS:
            cores = [s[:2].sum() / span_s for name, s in processes.items() if name.startswith(kind)]
            kinds.append(f"{sum(cores):5.2f} ({max(cores, default=0):.2f})")
        queued = sum(s[2] for s in processes.values()) / span_s
        mbit_s = (f"{8e-6 * totals[name] / span_s:4.0f}" for name in ("received_bytes", "sent_bytes"))
        return (
            f"{_shares(totals)} | {' '.join(kinds)} | {queued:5.2f} | {' '.join(mbit_s)} "
            f"{totals['written_bytes'] / 1e6 / span_s:4.0f} {totals['dropped_datagrams']:6} | "
            f"{_shares(self.spent('farms', from_s, until_s)[0])}"
        )


def _shares(totals: Counter[str]) -> str:
    whole_s = sum(totals[name] for name in SHARES) or 1
    return " ".join(f"{100 * totals[name] / whole_s:2.0f}" for name in SHARES)


def print_timeline(figures: Figures, usage: Usage) -> None:
    """A line for each sample. On one machine, the shares of replicas and of farms are the same."""
    run, signals = figures.run, figures.tables["signals"]
    print(
        "from s | replicas' % computing, in the kernel, waiting for disk, stolen, idle | cores of "
        f"{', '.join(KINDS)} (the busiest) | cores waited for | Mbit/s in, out; MB/s written; "
        f"datagrams dropped | farms' % | signals, {', '.join(COUNTED)}"
    )
    edges_s = np.array(run.samples_s)
    times_s = signals["at_s"], *(figures.messages(name)["at_s"] for name in COUNTED)
    counts = np.array([np.histogram(at_s, edges_s)[0] for at_s in times_s]).T
    for from_s, row in zip(edges_s[:-1].tolist(), counts.tolist(), strict=True):
        used = usage.describe(from_s, from_s + SAMPLE_S)
        print(f"{from_s - run.start_s:5.0f} | {used} | {' '.join(map(str, row))}")
