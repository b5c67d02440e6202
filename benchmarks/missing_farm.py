"""Measure what the feeder's meter, less the secure sum of real draw, shows of a farm that is not in the sum.

This is a model of the two figures, and not a tap on a run. It has the keepers' noise, but leaves out the
farms' rounding, which hides a little more. docs/security.md explains.
"""

import argparse
from typing import NamedTuple

import numpy as np

from lowmere.grid.arrays import Floats
from lowmere.grid.site import DAY, INTERVALS_PER_HOUR
from lowmere.lab.fleet.synthetic import HISTORY_DAYS, generate
from lowmere.lab.report.baselines import planning_alone
from lowmere.lab.run.accounting import Accounting
from lowmere.secagg.noise import noise_for

METER_GAIN = 0.99
METER_ERROR = 0.01 / 180**0.5  # of an interval's mean: 1% in each of its readings, one every 5 s


class Case(NamedTuple):
    name: str
    others_missing: float = 0.0  # the chance that each other farm is missing from a round's sum too
    non_members: float = 0.0  # their mean load as a part of the cap. It varies by a fifth, at random.
    sums: int = 1  # in each round, as when a check is tried again


CASES = (
    Case("alone"),
    Case("alone, 3 sums", sums=3),
    Case("with 5% of the rest", others_missing=0.05),
    Case("alone, non-members 10%", non_members=0.1),
)


def estimate_kw(rng: np.random.Generator, draw_kw: Floats, farm: int, cap_kw: float, case: Case) -> Floats:
    """The meter less the sum, in each interval, for an attacker who has learned the meter's gain exactly."""
    farms, intervals = draw_kw.shape
    is_present = rng.random((farms, intervals // INTERVALS_PER_HOUR)) >= case.others_missing
    is_present[farm] = False
    noise_kw = rng.exponential(noise_for(cap_kw), (case.sums, intervals)).min(0)
    summed_kw = (draw_kw * is_present.repeat(INTERVALS_PER_HOUR, axis=1)).sum(0) + noise_kw
    true_kw = draw_kw.sum(0) + case.non_members * cap_kw * rng.normal(1, 0.2, intervals)
    measured_kw = METER_GAIN * true_kw * rng.normal(1, METER_ERROR, intervals)
    difference_kw: Floats = measured_kw / METER_GAIN - summed_kw
    return difference_kw


def recovered(clue_kw: Floats, true_kw: Floats) -> float:
    """The part of the variance that the clue, in 20 quantiles, explains out of sample."""
    half = len(true_kw) // 2
    bins = np.searchsorted(np.quantile(clue_kw[:half], np.linspace(0, 1, 21)[1:-1]), clue_kw)
    means_kw = np.bincount(bins[:half], true_kw[:half], 20) / np.bincount(bins[:half], minlength=20).clip(1)
    return max(1 - float(np.mean((true_kw[half:] - means_kw[bins[half:]]) ** 2) / true_kw[half:].var()), 0.0)


def unexplained(series_kw: Floats, total_kw: Floats, *, day_to_day: bool) -> Floats:
    """What is left after fitting the feeder's total, and with `day_to_day` the series' own mean day too."""
    by_day = [each.reshape(-1, DAY) for each in (series_kw, total_kw)]
    series_kw, total_kw = ((each - each.mean(0 if day_to_day else None)).ravel() for each in by_day)
    left_kw: Floats = series_kw - total_kw * (series_kw @ total_kw) / (total_kw @ total_kw)
    return left_kw


def main() -> None:
    parser = argparse.ArgumentParser("benchmarks/missing_farm", description=__doc__)
    parser.add_argument("--farms", type=int, nargs="+", default=[30, 100, 900])
    parser.add_argument("--days", type=int, default=30, help="for which the farm is missing")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    print("Variance of a missing farm's draw recovered, of what the total leaves: in all, and day to day")
    for farms in options.farms:
        fleet = generate(farms, days=HISTORY_DAYS + options.days, seed=options.seed)
        accounting, cap_kw = Accounting(fleet, options.days * DAY), fleet.feeders[0].cap_kw
        draw_kw, rng = accounting.load_kw + planning_alone(accounting), np.random.default_rng(options.seed)
        by_size = draw_kw.std(1).argsort()
        print(f"\n{farms} farms, noise of {noise_for(cap_kw):.1f} kW")
        for name, farm in ("middling", by_size[farms // 2]), ("largest", by_size[-1]):
            true_kw, cells = draw_kw[farm], []
            for case in CASES:
                clue_kw = estimate_kw(rng, draw_kw, farm, cap_kw, case)
                in_all, day_to_day = (
                    recovered(
                        *(unexplained(kw, draw_kw.sum(0), day_to_day=each) for kw in (clue_kw, true_kw))
                    )
                    for each in (False, True)
                )
                cells.append(f"{case.name}: {in_all:.0%}, {day_to_day:.0%}")
            print(f"  {name} (standard deviation {true_kw.std():.0f} kW): " + "; ".join(cells), flush=True)


if __name__ == "__main__":
    main()
