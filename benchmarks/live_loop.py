"""The live loop with every site's load switching inside the interval, and batteries that answer late.

Each row is a study of a metered feeder, so the check, the regulator and the control step are the product's.
Only the hardware differs, except in the unregulated rows, which show that a breach would be seen.
A study's farms measure no response time, so the regulator goes by `response_s` alone.
Exits 1 on a breach where `response_s` allows for the batteries.
"""

import argparse
import dataclasses
import multiprocessing
import sys
import tempfile
from collections import deque
from concurrent.futures import ProcessPoolExecutor
from contextlib import AbstractContextManager, nullcontext
from functools import partial
from itertools import groupby, product
from pathlib import Path
from typing import NamedTuple
from unittest.mock import patch

import numpy as np
import pyarrow.parquet as pq
from msgspec.structs import replace

from benchmarks.arguments import parser_for
from benchmarks.live_meter import by_sample
from lowmere.feedback.regulator import Regulator
from lowmere.grid.arrays import Floats
from lowmere.grid.site import DAY, INTERVALS_PER_HOUR, UNSTATED_KW
from lowmere.grid.time import INTERVAL_S
from lowmere.lab.fleet.faults import Chances, Faults
from lowmere.lab.fleet.folder import HISTORY, Fleet, with_connections
from lowmere.lab.fleet.synthetic import HISTORY_DAYS, generate
from lowmere.lab.plant.feeder_meter import STEP_S, STEPS, SimulatedMeters
from lowmere.lab.plant.metered_feeder import Hardware
from lowmere.lab.run.accounting import Accounting
from lowmere.lab.study.study import Study, StudyOptions

CHANCES = Chances(late=0.04, reconnect=0.04, duplicate=0.05, stale_base=0.02)
CHEAP_HOUR = 20


class Setup(NamedTuple):
    late_s: int  # from a command until the battery starts to move
    ramp_s: int  # and from then until it is there, however small the change
    response_s: float  # the feeder's setting
    is_regulated: bool = True  # False holds the signal at 1, to show that these cases need the loop

    @property
    def is_matched(self) -> bool:
        return self.is_regulated and self.response_s >= STEP_S + self.late_s + self.ramp_s


SETUPS = {
    "prompt": Setup(0, 0, 5),
    "slow": Setup(20, 10, 35),
    "slow-set-as-prompt": Setup(20, 10, 5),
    "prompt-set-as-slow": Setup(0, 0, 35),
    "slow-unregulated": Setup(20, 10, 35, is_regulated=False),
}


class SwitchingHardware(Hardware):
    """Loads that switch as in `live_meter`, and batteries that answer late. It records what they did."""

    def __init__(self, fleet: Fleet, setup: Setup, swing: float, seed: int) -> None:
        self.powers_kw: list[float] = []  # of all batteries, at each step
        self.saving = 0.0  # billed step by step, so that a late battery's exports earn only the export price
        self.spilt_kwh = 0.0  # discharged into the grid
        self._fleet, self._swing, self._rng = fleet, swing, np.random.default_rng(seed)
        self._wear = np.array([site.battery.wear_per_kwh for site in fleet.feeders[0].sites])
        ramp_steps = setup.ramp_s // STEP_S
        weights = np.convolve([0.5, 0.5], np.ones(ramp_steps) / ramp_steps) if ramp_steps else [1.0]
        self._weights = np.append(weights, np.zeros(setup.late_s // STEP_S))  # oldest command first
        self._commands_kw = deque(np.zeros((len(self._weights), len(self._wear))), len(self._weights))

    def demand_kw(self, now_s: float, mean_kw: Floats) -> Floats:
        interval, into_s = divmod(int(now_s), INTERVAL_S)
        if not into_s:
            self._demands_kw = np.transpose(
                [by_sample(kw, self._rng, self._swing, STEPS) for kw in mean_kw]
            ).copy()
            self._column = interval - self._fleet.first_interval
        return self._demands_kw[into_s // STEP_S]

    def run(self, setpoint_kw: Floats, load_kw: Floats, batteries: Floats, stored_kwh: Floats) -> Floats:
        self._commands_kw.append(setpoint_kw.copy())
        # Nothing but its commands keeps a battery from discharging into the grid.
        no_load_limit_kw = np.full(len(load_kw), np.inf)
        power_kw = super().run(self._weights @ self._commands_kw, no_load_limit_kw, batteries, stored_kwh)
        idle_kw = np.nan_to_num(load_kw)
        cost = self._bill(idle_kw + power_kw) - self._bill(idle_kw) - self._wear @ power_kw.clip(max=0)
        self.saving -= cost * STEP_S / 3600
        self.spilt_kwh += (-power_kw - idle_kw.clip(min=0)).clip(min=0).sum() * STEP_S / 3600
        self.powers_kw.append(power_kw.sum())
        return power_kw

    def _bill(self, draw_kw: Floats) -> float:
        bought, sold = self._fleet.import_price[self._column], self._fleet.export_price[self._column]
        return (bought - sold) * draw_kw.clip(min=0).sum() + sold * draw_kw.sum()


def shocked(fleet: Fleet, shock: str) -> Fleet:
    """The fleet with a surprise on the second day of its run, which lasts."""
    (feeder,), demand_kw = fleet.feeders, fleet.demand_kw.copy()
    start = HISTORY + DAY + CHEAP_HOUR * INTERVALS_PER_HOUR
    if (
        shock == "late-and-cold"
    ):  # As cheap hours begin, routines run an hour late and demand is up a quarter.
        demand_kw[:, start:] = 1.25 * fleet.demand_kw[:, start - INTERVALS_PER_HOUR : -INTERVALS_PER_HOUR]
    elif shock == "jump":  # In the cheap hours, a site with no battery adds 15% of the cap.
        site = min(feeder.sites, key=lambda each: each.battery.kwh)
        demand_kw[fleet.row(site.site_id), start + INTERVALS_PER_HOUR + 1 :] += 0.15 * feeder.cap_kw
    # Connections are sized afterwards, so that they spare the feeder nothing.
    sites = tuple(replace(site, import_kw=UNSTATED_KW) for site in feeder.sites)
    feeders = (replace(feeder, sites=sites),)
    return with_connections(dataclasses.replace(fleet, feeders=feeders, demand_kw=demand_kw))


class Result(NamedTuple):
    breaches: int
    peak: float  # the highest mean draw of an interval in which the batteries added to it, of the cap
    longest_s: int  # for which charging held the draw over the cap without a break
    signalled: float  # the part of the cheap hours with a live signal
    spilt_kwh: float
    saving: float


def study(given: argparse.Namespace, case: tuple[str, str, str, int]) -> Result:
    kind, shock, name, seed = case
    setup, days = SETUPS[name], HISTORY_DAYS + given.evenings + 1
    fleet = shocked(generate(given.farms, 1, days, seed, spiky=kind == "spiky", meter=True), shock)
    feeder = replace(fleet.feeders[0], response_s=setup.response_s)
    fleet = dataclasses.replace(fleet, feeders=(feeder,))
    # It ends as cheap hours begin. Ending after them would count less charging as more saving.
    rounds = 24 * given.evenings + CHEAP_HOUR
    hardware, options = (
        SwitchingHardware(fleet, setup, given.swing, seed),
        StudyOptions(rounds, seed=seed, processes=1),
    )
    regulation = nullcontext() if setup.is_regulated else patch.object(Regulator, "next_level", _full_level)
    draws_kw: list[float] = []
    with tempfile.TemporaryDirectory(prefix="lowmere-") as out, regulation, _recording(draws_kw):
        summary = Study(fleet, Path(out), options, Faults(seed, CHANCES), lambda _: hardware).run()
        signalled = pq.read_table(Path(out) / "signal.parquet")["signalled"].to_numpy()
    added_kw = np.reshape(hardware.powers_kw, (-1, STEPS)).mean(1)
    draw_kw = Accounting(fleet, len(added_kw)).idle_kw[0] + added_kw
    is_cheap = np.arange(len(signalled)) % DAY >= CHEAP_HOUR * INTERVALS_PER_HOUR
    peak, cheap = draw_kw[added_kw > 0].max() / feeder.cap_kw, signalled[is_cheap]
    is_over = (np.array(draws_kw) > feeder.cap_kw) & (np.array(hardware.powers_kw) > 0)
    longest_s = STEP_S * max((len(list(steps)) for over, steps in groupby(is_over) if over), default=0)
    return Result(summary.breaches, peak, longest_s, cheap.mean(), hardware.spilt_kwh, hardware.saving)


def _recording(draws_kw: list[float]) -> AbstractContextManager[object]:
    """Notes the true draw at each step. Only the meters know it: they add a step in load of their own."""
    read = SimulatedMeters.read

    def read_and_note(
        meters: SimulatedMeters, now_s: float, added_kw: float
    ) -> list[tuple[str, float, float]]:
        readings = read(meters, now_s, added_kw)
        draws_kw.append(meters.true_kw)
        return readings

    return patch.object(SimulatedMeters, "read", read_and_note)


def _full_level(regulator: Regulator, *_: object) -> float:
    regulator.level = 1.0
    return regulator.level


def main(given: argparse.Namespace) -> bool:
    """Prints a row for each fleet, shock and setup. False if a matched setup had a breach."""
    rows, is_safe = list(product(given.fleets, given.shocks, given.setups)), True
    print(
        f"{'fleet':<8}{'shock':<15}{'batteries':<20}{'breaches':>9}{'peak':>8}{'over, s':>9}{'signal':>8}"
        f"{'spilt':>8}{'saving':>9}{'of first':>10}"
    )
    with ProcessPoolExecutor(given.processes, multiprocessing.get_context("spawn")) as pool:
        results = pool.map(partial(study, given), [(*row, seed) for row in rows for seed in given.seeds])
        for kind, shock, name in rows:
            each_seed = (next(results) for _ in given.seeds)
            breaches, peaks, longest_s, signalled, spilt_kwh, savings = zip(*each_seed, strict=True)
            if name == given.setups[0]:
                first_saving = sum(savings)
            is_safe &= not (SETUPS[name].is_matched and any(breaches))
            print(
                f"{kind:<8}{shock:<15}{name:<20}{sum(breaches):>9}{max(peaks):>8.1%}{max(longest_s):>9}"
                f"{np.mean(signalled):>8.0%}{sum(spilt_kwh):>8,.0f}{sum(savings):>9,.0f}"
                f"{sum(savings) / first_saving:>10.1%}",
                flush=True,
            )
    print("Over all seeds. Peak: the highest quarter-hour in which batteries added to the draw, of the cap.")
    print("Over: the longest time for which the draw was above the cap while the batteries were charging.")
    print("Signal: the part of the cheap hours that had one. Spilt: kWh discharged into the grid.")
    return is_safe


if __name__ == "__main__":
    parser = parser_for("live_loop", __doc__)
    for option, names in {
        "--fleets": ["spiky", "window"],
        "--shocks": ["none", "late-and-cold", "jump"],
        "--setups": list(SETUPS),
    }.items():
        parser.add_argument(option, nargs="+", choices=names, default=names, help="which to run")
    parser.add_argument("--farms", type=int, default=60)
    parser.add_argument("--evenings", type=int, default=3, help="to run; a shock comes on the second")
    parser.add_argument("--swing", type=float, default=0.4, help="of each site's load, either way")
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1])
    parser.add_argument("--processes", type=int, default=4)
    sys.exit(not main(parser.parse_args()))
