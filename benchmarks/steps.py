"""Print where each round of a kept run spent its turnaround, from the farms' own histories."""

import argparse
from collections import defaultdict
from functools import cache
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

from lowmere.core.protocol.messages import from_farm, to_farm
from lowmere.lab.run.history import LARGE, Heard, Sent, read_events

# Each column's message, and the share of them that had been heard or sent by its time.
COLUMNS = {
    "check": ("Check", 0),
    "share50": ("MaskedShare", 0.5),
    "share90": ("MaskedShare", 0.9),
    "shares": ("MaskedShare", 1),
    "query": ("Query", 0),
    "unmask": ("Unmask", 0),
    "totals": ("MaskTotal", 0.6),
    "outcome": ("SignedOutcome", 0),
    "saved50": ("Ack", 0.5),
    "saved99": ("Ack", 0.99),
}


def times_by_kind(history: Path) -> dict[str, np.ndarray]:
    @cache
    def kind_named(name: str) -> str:
        return type(to_farm((history / LARGE / name).read_bytes())).__name__

    times_s = defaultdict(list)
    for event in (event for path in history.glob("host-*") for event in read_events(path)):
        if isinstance(event, Heard):
            times_s[kind_named(event.message)].append(event.wall_s)
        elif isinstance(event, Sent):
            times_s[type(from_farm(event.message)).__name__].append(event.wall_s)
    return {kind: np.array(each) for kind, each in times_s.items()}


def main() -> None:
    parser = argparse.ArgumentParser("benchmarks/steps.py", description=__doc__)
    parser.add_argument("run", type=Path, help="of one feeder, from `benchmarks/round --out`")
    run = parser.parse_args().run
    times_s = times_by_kind(run / "history")
    saved = pq.read_table(run / "adoptions.parquet")
    print("round", *(f"{name:>7}" for name in COLUMNS), " (ms after uploads were due)")
    for row in pq.read_table(run / "rounds.parquet").to_pylist():
        held_s = saved["held_s"].to_numpy()[saved["version"].to_numpy() == row["version"]]
        cells = []
        for kind, share in COLUMNS.values():
            since_s = row["decided_s"] if kind in ("SignedOutcome", "Ack") else row["uploads_due_s"]
            found_s = times_s[kind][(times_s[kind] >= since_s) & (times_s[kind] <= held_s.max(initial=0))]
            cells.append(np.quantile(found_s, share) - row["uploads_due_s"] if len(found_s) else np.nan)
        print(f"{row['round']:>5}", *(f"{1000 * each_s:>7.0f}" for each_s in cells))


if __name__ == "__main__":
    main()
