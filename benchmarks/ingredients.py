"""What each ingredient of the planner and of the merge adds to the share of the best possible saving."""

import argparse
from dataclasses import replace

import pandas as pd

from lowmere import research
from lowmere.research import ScenarioPlanner

SHIPPED = ScenarioPlanner()
PLAIN = ScenarioPlanner(leftover=False, calendar=False, recency=0.0, spread=1.0, forecaster=False)
# Each row's rule and model, and the part of the farms that have each fault throughout.
ROWS: dict[str, tuple[str, ScenarioPlanner, dict[str, float]]] = {
    "the past week as it was": ("frozen", PLAIN, {}),
    "only leftover energy's value": ("frozen", replace(PLAIN, leftover=True), {}),
    "only kinds of day": ("frozen", replace(PLAIN, calendar=True), {}),
    "only recent days": ("frozen", replace(PLAIN, recency=SHIPPED.recency), {}),
    "only wider scenarios": ("frozen", replace(PLAIN, spread=SHIPPED.spread), {}),
    **{rule: (rule, SHIPPED, {}) for rule in ("frozen", "price-only", "no-price", "no-penalty", "default")},
    "default, 60% greedy": ("default", SHIPPED, {"greedy": 0.6}),
    "equal-weights, 60% greedy": ("equal-weights", SHIPPED, {"greedy": 0.6}),
    "default, 10% lying": ("default", SHIPPED, {"lie": 0.1}),
}
FLEETS = ("window", "market", "drift", "spiky")


def share_of_optimum(fleet: research.Fleet, row: str, meters: bool, seed: int) -> float | None:
    rule, model, faults = ROWS[row]
    events = [{"round": 1, "do": do, "sites": part, "rounds": fleet.rounds} for do, part in faults.items()]
    faults_file = {"seed": seed, "events": events}
    return research.study(
        fleet, rule, model=model, faults=faults_file, meters=meters, seed=seed
    ).score.of_optimum


def main() -> None:
    parser = argparse.ArgumentParser("benchmarks/ingredients", description=__doc__)
    parser.add_argument("--fleets", nargs="+", choices=FLEETS, default=FLEETS)
    parser.add_argument("--farms", type=int, default=60)
    parser.add_argument("--days", type=int, default=21, help="the first 7 are history")
    parser.add_argument("--seeds", type=int, nargs="+", default=[0])
    parser.add_argument("--no-meters", action="store_true")
    options = parser.parse_args()
    found = []
    for seed in options.seeds:
        for name in options.fleets:
            kind = {each: each == name for each in FLEETS[1:]}
            fleet = research.generate_fleet(options.farms, options.days, seed=seed, **kind)
            for row in ROWS:
                found.append((row, name, share_of_optimum(fleet, row, not options.no_meters, seed)))
                print(f"seed {seed}, {name}, {row}: {found[-1][2]}", flush=True)
    table = pd.DataFrame(found, columns=["ingredient", "fleet", "share"])
    print(table.pivot_table("share", "ingredient", "fleet", sort=False).round(3).to_string())


if __name__ == "__main__":
    main()
