"""Try to rebuild farms' readings from all that the replicas see. docs/results.md has the figures."""

import argparse
import tempfile
from pathlib import Path

import numpy as np

from lowmere.core.grid.site import INTERVALS_PER_HOUR
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.fleet.synthetic import HISTORY_DAYS, generate
from lowmere.lab.report.baselines import planning_alone
from lowmere.lab.run.accounting import Accounting
from lowmere.lab.study.study import Study, StudyOptions
from tests.secagg.eavesdrop import Seen, eavesdrop, eavesdrop_quietly, set_noise
from tests.secagg.live_attacks import LiveView
from tests.secagg.rebuild import Attacker

ATTACKS = ("draws", "sums", "retries", "days", "scalars", "peaks", "bids", "plans")
SAMPLE = 60  # farms whose median is the typical one
TRIALS = 6  # of the links' faults, since one farm's figures vary widely with those


def figures(attacker: Attacker, seen: Seen, farm: int) -> dict[str, float]:
    tried = ATTACKS if farm in seen.targets.values() else ATTACKS[1:]
    clues = {name: getattr(attacker, f"from_{name}")(farm) for name in tried}
    every = [row for rows in clues.values() for row in rows]
    return {name: attacker.recovered(farm, clues.get(name, [])) for name in ATTACKS} | {
        "all": attacker.recovered(farm, every),
        "day to day": attacker.recovered(farm, every, day_to_day=True),
        # The same number of clues, about the wrong times: what so generous a fit finds by luck.
        "luck": attacker.recovered(farm, [np.roll(row, 24 * 4 * 3 + 37) for row in every]),
    }


def print_attacks(fleet: Fleet, seen: Seen) -> None:
    attacker = Attacker(fleet, seen)
    others = [farm for farm in range(len(fleet.site_ids)) if farm not in seen.targets.values()][:SAMPLE]
    print(f"\n{len(fleet.site_ids)} farms, {len(seen.rounds)} sums, noise of {seen.noise_kw:.1f} kW")
    groups = {"typical": others} | {name: [farm] for name, farm in seen.targets.items()}
    for name, farms in groups.items():
        found = [figures(attacker, seen, farm) for farm in farms]
        cells = [f"{key} {np.median([each[key] for each in found]):.1%}" for key in found[0]]
        exact = np.median([attacker.exact_leaks(farm) for farm in farms])
        print(f"  {name:9}", ", ".join(cells) + f", exact {exact:.0f}", flush=True)


def print_hours_from_scalars(fleet: Fleet, seen: Seen) -> None:
    attacker = Attacker(fleet, seen)
    found = [attacker.hours_from_scalars(farm) for farm in range(len(fleet.site_ids))]
    print(f"  one price's hours, from scalars: median {np.median(found):.1%}, most {max(found):.1%}")


def print_live(fleet: Fleet, seen: Seen, seed: int) -> None:
    by_size = np.argsort(np.nanmean(fleet.demand_kw, 1))
    farms = by_size[np.linspace(0, len(by_size) - 1, min(len(by_size), 20)).astype(int)]
    print(f"\n{len(by_size)} farms. Each pair is of all the variance, and of that from day to day")
    for name, carries in ("late farms dropped", False), ("the live sum", True):
        trials = []
        for trial in range(TRIALS):
            view = LiveView(fleet, seen, TRIALS * seed + trial, carries=carries)
            trials.append(view.compare(farms))
        found = np.mean(trials, 0)
        for label, (meter, summed) in ("mean farm", found.mean(0)), ("largest", found[-1]):
            print(
                f"  {name}, {label}: {summed[0]:.0%}, {summed[1]:.0%}; a meter {meter[0]:.0%}, {meter[1]:.0%}"
            )
    dated = [view.steps_dated(kw, by_size[-1]) for kw in (view.sum_kw, view.meter_kw)]
    print(f"  the largest farm's steps that are dated: {dated[0]:.0%}; a meter {dated[1]:.0%}")


def print_cost(fleet: Fleet, noise_kw: float, processes: int | None) -> None:
    """With no checks missed, so that the noise is the only difference."""
    accounting = Accounting(fleet, fleet.rounds * INTERVALS_PER_HOUR)
    cells = [f"planning alone {accounting.savings(accounting.limited(planning_alone(accounting))).sum():.0f}"]
    for each_kw in (0.0, noise_kw):
        with tempfile.TemporaryDirectory() as folder:
            study = Study(fleet, Path(folder) / "run", StudyOptions(processes=processes))
            set_noise(study, each_kw)
            cells.append(f"noise of {each_kw:.1f} kW {study.run().saving:.0f}")
    print("  saving:  ", ", ".join(cells), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser("benchmarks/privacy", description=__doc__)
    parser.add_argument("--farms", type=int, nargs="+", default=[30, 100, 900])
    parser.add_argument("--days", type=int, default=30, help="to eavesdrop for")
    parser.add_argument("--cost-days", type=int, default=4, help="over which to price the noise")
    parser.add_argument("--noise-kw", type=float, help="instead of the default")
    parser.add_argument("--only", choices=("hourly", "live"), help="which sums to attack")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--processes", type=int)
    options = parser.parse_args()
    print("Variance of a farm's readings recovered, of what public facts leave")
    for farms in options.farms:
        fleet = generate(farms, days=HISTORY_DAYS + options.days, seed=options.seed)
        quiet = eavesdrop_quietly(fleet, options.processes, options.noise_kw)
        if options.only != "hourly":
            print_live(fleet, quiet, options.seed)
        if options.only != "live":
            seen = eavesdrop(fleet, options.noise_kw, options.processes)
            print_attacks(fleet, seen)
            print_hours_from_scalars(fleet, quiet)
            if options.cost_days:
                shorter = generate(farms, days=HISTORY_DAYS + options.cost_days, seed=options.seed)
                print_cost(shorter, seen.noise_kw, options.processes)


if __name__ == "__main__":
    main()
