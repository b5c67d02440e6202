"""What replicas that cheat can read of one farm. The attack is in tests/secagg/cheating_replicas.py."""

import argparse

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.history import WEEK_DAYS
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR
from lowmere.core.limits.settings import RECENT
from lowmere.lab.fleet.folder import HISTORY, with_connections
from lowmere.lab.fleet.synthetic import HISTORY_DAYS, generate
from tests.secagg.cheating_replicas import CheatingReplicas, Read


def errors(demand_kw: Floats, reads: list[Read]) -> dict[str, float]:
    """Standard errors in kW, and the part of the variance from day to day that is recovered."""
    ends = HISTORY + INTERVALS_PER_HOUR * np.arange(len(reads))
    recent_kw = [
        read.recent_kw - demand_kw[end - RECENT : end].mean() for read, end in zip(reads, ends, strict=True)
    ]
    # A slot's mean holds for a day, so the least of that day's reads is kept.
    days, by_day_kw = -(-len(reads) // 24), demand_kw.reshape(-1, DAY)
    least_kw = np.full((days + 1, DAY), np.inf)
    for hour, read in enumerate(reads):
        at = hour // 24 + (np.arange(DAY) < hour % 24 * INTERVALS_PER_HOUR), np.arange(DAY)
        least_kw[at] = np.minimum(least_kw[at], read.week_kw)
    weeks = sum(np.eye(days + 1, days + WEEK_DAYS, k) for k in range(WEEK_DAYS)) / WEEK_DAYS
    true_kw, is_read = by_day_kw[: days + WEEK_DAYS], np.isfinite(least_kw)
    found = {
        "two hours' mean": float(np.sqrt(np.mean(np.square(recent_kw)))),
        "week's mean by slot": float((least_kw[is_read] - (weeks @ true_kw)[is_read]).std()),
    }
    if len(reads) >= 24:
        guess_kw = np.zeros_like(true_kw)
        for slot in range(DAY):
            rows, means_kw = weeks[is_read[:, slot]], least_kw[is_read[:, slot], slot]
            ridge = rows @ rows.T + 0.002 * np.eye(len(rows))
            guess_kw[:, slot] = rows.T @ np.linalg.solve(ridge, means_kw - means_kw.mean())
        changes_kw = (true_kw - true_kw.mean(0))[WEEK_DAYS:]
        found["day to day"] = float(np.corrcoef(changes_kw.ravel(), guess_kw[WEEK_DAYS:].ravel())[0, 1] ** 2)
    return found


def main() -> None:
    parser = argparse.ArgumentParser("benchmarks/cheating", description=__doc__)
    parser.add_argument("--noise-kw", type=float, default=200.0, help="the farms' floor; 22.5 for 30 farms")
    parser.add_argument("--target", choices=("middling", "largest"), default="middling")
    parser.add_argument("--days", type=int, default=30)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    fleet = with_connections(generate(100, days=HISTORY_DAYS + options.days, seed=options.seed))
    target = int(np.argsort(np.nanmean(fleet.demand_kw, 1))[50 if options.target == "middling" else -1])
    replicas, reads = CheatingReplicas(fleet, target, options.noise_kw), []
    demand_kw = replicas.demand_kw[target]
    print(f"{options.target} farm, mean demand {demand_kw.mean():.1f} kW; noise of {options.noise_kw:g} kW")
    for hours in range(1, 24 * options.days + 1):
        reads.append(replicas.read_next_round())
        if hours in (1, 24, 24 * options.days):
            cells = (f"{name} {value:.2f}" for name, value in errors(demand_kw, reads).items())
            print(f"after {hours} h:", ", ".join(cells), flush=True)


if __name__ == "__main__":
    main()
