"""What loads that switch inside the interval, and batteries that answer late, do to the cap and the saving.

Each row is a study in which every farm's `BatteryController.turn` is given every sample, as on a real farm.
So it plans on the mean so far, validates its meter, and measures and reports its battery's response time.
Only the hardware differs, except in the unregulated rows, which show that a breach would be seen.
Exits 1 on a breach in any other row.
"""

import argparse
import dataclasses
import multiprocessing
import sys
import tempfile
from collections import deque
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import groupby, product
from pathlib import Path
from typing import NamedTuple
from unittest.mock import patch

import numpy as np
import pyarrow.parquet as pq
from msgspec.structs import replace

from benchmarks.arguments import parser_for
from lowmere.core.control.grant import HeardSignal
from lowmere.core.grid.samples import DeviceSample
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR, UNSTATED_KW
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.protocol.farm.machine import Clocks
from lowmere.lab.fleet.faults import Chances, Faults
from lowmere.lab.fleet.folder import HISTORY, Fleet, read_fleet, with_connections
from lowmere.lab.fleet.synthetic import HISTORY_DAYS, generate
from lowmere.lab.plant import site as plant
from lowmere.lab.plant.feeder_load import STEP_S, STEPS, feeder_loads
from lowmere.lab.run.accounting import Accounting
from lowmere.lab.run.summary import Summary
from lowmere.lab.study.farms import StudyFarm
from lowmere.lab.study.study import Study, StudyOptions

CHANCES = Chances(late=0.04, reconnect=0.04, duplicate=0.05, stale_base=0.02)
CHEAP_HOUR = 20
SYNTHETIC = ["spiky", "window"]


class Setup(NamedTuple):
    late_s: int  # from a command until the battery starts to move
    ramp_s: int  # and from then until it is there, however small the change
    response_s: float  # the feeder's setting
    switches: bool = True  # False keeps each load steady within an interval, as `lowmere study` does
    is_regulated: bool = True  # False grants everything at every step, to show that these cases need the loop


SETUPS = {
    "steady": Setup(0, 0, 10, switches=False),
    "prompt": Setup(0, 0, 10),
    "slow": Setup(10, 10, 30),
    "slow-set-as-prompt": Setup(10, 10, 10),
    "prompt-set-as-slow": Setup(0, 0, 30),
    "slow-unregulated": Setup(10, 10, 30, is_regulated=False),
}


class Hardware:
    """One farm's load, whose machines switch every few minutes, and its battery, which may answer late."""

    def __init__(self, farm: StudyFarm, setup: Setup, swing: float, rng: np.random.Generator) -> None:
        self.controller, self._swing, self._rng = farm.machine.battery, swing * setup.switches, rng
        ramp_steps = setup.ramp_s // STEP_S
        weights = np.convolve([0.5, 0.5], np.ones(ramp_steps) / ramp_steps) if ramp_steps else [1.0]
        self._weights = np.append(weights, np.zeros(setup.late_s // STEP_S))  # oldest command first
        self._commands_kw = deque(np.zeros(len(self._weights)), len(self._weights))
        self.loads_kw, self.powers_kw = np.zeros((2, STEPS))  # at each step of the interval in progress

    def step(self, now_s: float, row: np.ndarray, signal: HeardSignal) -> float:
        """The kW that it draws beyond its trace until the next step. `row` is its site's, in the study."""
        index, controller = int(now_s) % INTERVAL_S // STEP_S, self.controller
        if not index:
            is_on = (self._rng.integers(2) + (self._rng.random(15) < 0.25).cumsum()) % 2
            factors = np.repeat(1 + self._swing * (2 * is_on - 1), STEPS // 15)
            self.loads_kw = row[plant.DEMAND] * factors / factors.mean() - row[plant.SOLAR]
        grid_kw = self.loads_kw[index] + row[plant.POWER] + plant.FLICKER_KW * (index % 2)
        sample = DeviceSample(grid_kw, *row[[plant.SOLAR, plant.POWER, plant.STORED]])
        controller.signal.held = signal
        command = controller.turn(Clocks(now_s, now_s), sample)
        controller.response.commanded(now_s, command.setpoint_kw, 2 * STEP_S)
        self._commands_kw.append(command.setpoint_kw)
        # Nothing but its commands keeps a battery from discharging into the grid.
        battery = row[[plant.STORED, plant.KWH, plant.EFFICIENCY]]
        power_kw, row[plant.STORED] = plant.run_battery(
            self._weights @ self._commands_kw, np.inf, *battery, STEP_S
        )
        row[plant.POWER] = self.powers_kw[index] = power_kw
        row[plant.IN if power_kw > 0 else plant.OUT] += abs(power_kw) / STEPS
        row[plant.IS_BELIEVED] = command.is_tracked
        return power_kw + float(np.nan_to_num(self.loads_kw[index] - row[plant.DEMAND] + row[plant.SOLAR]))


class HardwareStudy(Study):
    """A study of one feeder, in one process, whose farms have `Hardware`. It records what they did."""

    def run_with(self, setup: Setup, swing: float) -> Summary:
        self.powers_kw: list[float] = []  # of all batteries, at each step
        self.draws_kw: list[float] = []  # the feeder's true draw, likewise
        self.saving = 0.0  # billed step by step, so that a late battery's exports earn only the export price
        self.spilt_kwh = 0.0  # discharged into the grid
        (self._live,), (self._load,) = self.live.values(), feeder_loads(self._fleet, self._faults).values()
        self._is_regulated, rng = setup.is_regulated, np.random.default_rng(self._options.seed)

        def install_hardware(round: int) -> None:
            if not round:
                self._hardware = [
                    Hardware(self.farms[each.site_id], setup, swing, rng) for each in self._live.sites
                ]

        with patch("lowmere.lab.study.live_feeder.step_sites", self._step_sites):
            return self.run(install_hardware)

    def _step_sites(
        self,
        _: object,
        rows: np.ndarray,
        heard: np.ndarray,
        now_s: float,
        is_linked: np.ndarray,
        is_draw: bool,
    ) -> tuple[float, np.ndarray]:
        added_kw, reports_kw = 0.0, np.full(len(rows), np.nan)
        for farm, (hardware, site) in enumerate(zip(self._hardware, self._live.sites, strict=True)):
            signal = HeardSignal(*heard[farm].tolist())
            signal = signal._replace(releases_awards=bool(signal.releases_awards))
            if not self._is_regulated:
                signal = signal._replace(
                    issued_s=now_s, cut=0.0, increment=1.0, discharge=-1.0, releases_awards=True
                )
            added_kw += hardware.step(now_s, rows[farm], signal)
            if is_linked[farm] and (live_kw := hardware.controller.live_kw(now_s)):
                reports_kw[farm] = live_kw[not is_draw]
            self._live.controller.responses.report(site.site_id, hardware.controller.response.reported_s)
            if (now_s + STEP_S) % INTERVAL_S == 0:
                self._bill(
                    hardware, site.battery.wear_per_kwh, int(now_s) // INTERVAL_S - self._fleet.first_interval
                )
        self.powers_kw.append(float(rows[:, plant.POWER].sum()))
        self.draws_kw.append(self._load.idle_kw(now_s) + added_kw)
        return added_kw, reports_kw

    def _bill(self, hardware: Hardware, wear_per_kwh: float, column: int) -> None:
        idle_kw, power_kw = np.nan_to_num(hardware.loads_kw), hardware.powers_kw
        draws_kw = np.array([idle_kw, idle_kw + power_kw])
        prices = np.where(draws_kw > 0, self._fleet.import_price[column], self._fleet.export_price[column])
        idle, run = (prices * draws_kw).sum(1)
        self.saving += (idle - run + wear_per_kwh * power_kw.clip(max=0).sum()) * STEP_S / 3600
        self.spilt_kwh += (-power_kw - idle_kw.clip(min=0)).clip(min=0).sum() * STEP_S / 3600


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


def study(given: argparse.Namespace, case: tuple[str, int, str, str, int]) -> Result:
    kind, meters, shock, name, seed = case
    setup, days = SETUPS[name], HISTORY_DAYS + given.evenings + 1
    if kind in SYNTHETIC:
        fleet = shocked(generate(given.farms, 1, days, seed, spiky=kind == "spiky"), shock)
    else:
        fleet = shocked(read_fleet(Path(kind)), shock)
    feeder = replace(fleet.feeders[0], response_s=setup.response_s, metered=bool(meters), meters=meters or 2)
    fleet = dataclasses.replace(fleet, feeders=(feeder,))
    # It ends as cheap hours begin. Ending after them would count less charging as more saving.
    options = StudyOptions(24 * given.evenings + CHEAP_HOUR, seed=seed, processes=1)
    with tempfile.TemporaryDirectory(prefix="lowmere-") as out:
        run = HardwareStudy(fleet, Path(out), options, Faults(seed, CHANCES))
        summary = run.run_with(setup, given.swing)
        signalled = pq.read_table(Path(out) / "signal.parquet")["signalled"].to_numpy()
    added_kw = np.reshape(run.powers_kw, (-1, STEPS)).mean(1)
    draw_kw = Accounting(fleet, len(added_kw)).idle_kw[0] + added_kw
    is_cheap = np.arange(len(signalled)) % DAY >= CHEAP_HOUR * INTERVALS_PER_HOUR
    peak, cheap = draw_kw[added_kw > 0].max() / feeder.cap_kw, signalled[is_cheap]
    is_over = (
        kw > feeder.cap_kw and added > 0 for kw, added in zip(run.draws_kw, run.powers_kw, strict=True)
    )
    longest_s = STEP_S * max((len(list(steps)) for over, steps in groupby(is_over) if over), default=0)
    return Result(summary.breaches, peak, longest_s, cheap.mean(), run.spilt_kwh, run.saving)


def main(given: argparse.Namespace) -> bool:
    """Prints a row for each fleet, meter count, shock and setup. False if a regulated one had a breach."""
    rows, is_safe = list(product(given.fleets, given.meters, given.shocks, given.setups)), True
    print(
        f"{'fleet':<8}{'meters':<8}{'shock':<15}{'hardware':<20}{'breaches':>9}{'peak':>8}"
        f"{'over, s':>9}{'signal':>8}{'spilt':>8}{'saving':>9}{'of first':>10}"
    )
    with ProcessPoolExecutor(given.processes, multiprocessing.get_context("spawn")) as pool:
        results = pool.map(partial(study, given), [(*row, seed) for row in rows for seed in given.seeds])
        for kind, meters, shock, name in rows:
            each_seed = (next(results) for _ in given.seeds)
            breaches, peaks, longest_s, signalled, spilt_kwh, savings = zip(*each_seed, strict=True)
            if name == given.setups[0]:
                first_saving = sum(savings)
            is_safe &= not (SETUPS[name].is_regulated and any(breaches))
            print(
                f"{Path(kind).name:<8}{meters:<8}{shock:<15}{name:<20}{sum(breaches):>9}"
                f"{max(peaks):>8.1%}{max(longest_s):>9}{np.mean(signalled):>8.0%}"
                f"{sum(spilt_kwh):>8,.0f}{sum(savings):>9,.0f}"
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
        "--shocks": ["none", "late-and-cold", "jump"],
        "--setups": list(SETUPS),
    }.items():
        parser.add_argument(option, nargs="+", choices=names, default=names, help="which to run")
    parser.add_argument("--fleets", nargs="+", default=SYNTHETIC, help="synthetic kinds, or fleet folders")
    parser.add_argument("--meters", type=int, nargs="+", default=[2, 0], help="at the feeder's head")
    parser.add_argument("--farms", type=int, default=60)
    parser.add_argument("--evenings", type=int, default=3, help="to run; a shock comes on the second")
    parser.add_argument("--swing", type=float, default=0.4, help="of each site's load, either way")
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1])
    parser.add_argument("--processes", type=int, default=4)
    sys.exit(not main(parser.parse_args()))
