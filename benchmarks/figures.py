"""Print a finished run's turnaround, and whether it counts: speed may not come from dropping farms."""

import argparse
from itertools import pairwise
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from lowmere.lab.fleet.faults import Faults, SiteFaults, read_faults
from lowmere.lab.fleet.folder import Fleet, read_fleet
from lowmere.lab.run.folder import stored_evidence

SIZES = (0, 500, 2000, 8000, 10**9)  # of feeders, in farms


def served_shares(run: Path, fleet: Fleet, faults: Faults, rounds: int) -> list[float]:
    """In each round: of the farms that the faults left alone, the share both counted and checked, or NaN."""
    served: list[set[str]] = [set() for _ in range(rounds)]
    for evidence in stored_evidence(run):
        served[evidence.round - 1] |= set(evidence.counted) & set(evidence.checked)
    shares = []
    for round, sites in enumerate(served, 1):
        left_alone = {each for each in fleet.site_ids if faults.for_site(each, round) == SiteFaults()}
        shares.append(len(left_alone & sites) / len(left_alone) if left_alone else np.nan)
    return shares


def turnarounds(run: Path, fleet: Fleet) -> pa.Table:
    """A row for each version that a farm saved."""
    saved = pq.read_table(run / "adoptions.parquet", columns=["site_id", "version", "held_s"])
    feeders = [fleet.feeder_of(site_id) for site_id in saved["site_id"].to_pylist()]
    saved = saved.append_column("feeder_id", pa.array([each.feeder_id for each in feeders]))
    saved = saved.append_column("farms", pa.array([len(each.sites) for each in feeders]))
    due = pq.read_table(run / "rounds.parquet", columns=["feeder_id", "version", "round", "uploads_due_s"])
    joined = saved.join(due, ["feeder_id", "version"], join_type="inner")
    return joined.append_column("wait_s", pc.subtract(joined["held_s"], joined["uploads_due_s"]))


def spread(waits_s: np.ndarray) -> str:
    if not len(waits_s):
        return "nothing saved"
    return "p50 {:.2f} s, p99 {:.2f} s, worst {:.2f} s".format(*np.quantile(waits_s, [0.5, 0.99, 1]))


def main() -> None:
    parser = argparse.ArgumentParser("benchmarks/figures.py", description=__doc__)
    for name in ("fleet", "run", "faults"):
        parser.add_argument(name, type=Path)
    given = parser.parse_args()
    fleet, decided = read_fleet(given.fleet), pq.read_table(given.run / "rounds.parquet")
    faults, saved = read_faults(given.faults, fleet, None), turnarounds(given.run, fleet)
    waits_s, rounds, farms = (saved[name].to_numpy() for name in ("wait_s", "round", "farms"))
    shares = served_shares(given.run, fleet, faults, int(decided["round"].to_numpy().max()))
    for round, share in enumerate(shares, 1):
        rows = decided.filter(pc.field("round") == round)
        print(
            f"round {round}: {spread(waits_s[rounds == round])}; "
            f"{rows['outcome'].to_pylist().count('published')} of {len(fleet.feeders)} published; "
            f"{share:.2%} served; {rows['length_s'].to_numpy().max():.1f} s to the last decision"
        )
    for least, most in pairwise(SIZES):
        if (chosen := (farms >= least) & (farms < most)).any():
            print(f"feeders of {farms[chosen].min()} to {farms[chosen].max()}: {spread(waits_s[chosen])}")
    print(
        f"all: {spread(waits_s)}; {np.nanmean(shares):.2%} served, {np.nanmin(shares):.2%} in the worst round"
    )


if __name__ == "__main__":
    main()
