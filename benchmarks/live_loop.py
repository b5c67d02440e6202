"""What loads that switch inside the interval, and batteries that answer late, do to the cap and the saving.

Each row is a study in which every farm's `BatteryController.turn` is given every sample, as on a real farm.
So it plans on the mean so far, validates its meter, and measures and reports its battery's response time.
Only the hardware differs, except in the unregulated rows, which show that a breach would be seen.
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
from types import SimpleNamespace
from typing import NamedTuple
from unittest.mock import patch

import numpy as np
import pyarrow.parquet as pq
from msgspec.structs import replace

from benchmarks.arguments import parser_for
from lowmere.core.grid.samples import DeviceSample
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR, UNSTATED_KW
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.live.regulator import Regulator
from lowmere.core.protocol.farm.machine import Clocks
from lowmere.farm.control_loop import COMMAND_TIMEOUT_S
from lowmere.lab.fleet.faults import Chances, Faults
from lowmere.lab.fleet.folder import HISTORY, Fleet, read_fleet, with_connections
from lowmere.lab.fleet.synthetic import HISTORY_DAYS, generate
from lowmere.lab.plant.feeder_meter import STEP_S, STEPS, SimulatedMeters
from lowmere.lab.plant.site import (
    DEMAND,
    EFFICIENCY,
    FLICKER_KW,
    IN,
    IS_BELIEVED,
    KWH,
    OUT,
    POWER,
    SOLAR,
    STORED,
    run_battery,
)
from lowmere.lab.run.accounting import Accounting
from lowmere.lab.run.scenario import first_interval_of
from lowmere.lab.run.summary import Summary
from lowmere.lab.study.farms import FarmBatch, StudyFarm
from lowmere.lab.study.study import Study, StudyOptions

CHANCES = Chances(late=0.04, reconnect=0.04, duplicate=0.05, stale_base=0.02)
CHEAP_HOUR = 20
SYNTHETIC = ["spiky", "window"]


class Setup(NamedTuple):
    late_s: int  # from a command until the battery starts to move
    ramp_s: int  # and from then until it is there, however small the change
    response_s: float  # the feeder's setting
    switches: bool = True  # False keeps each load steady within an interval, as `lowmere study` does
    is_regulated: bool = True  # False holds the signal at 1, to show that these cases need the loop

    @property
    def is_matched(self) -> bool:
        return self.is_regulated and self.response_s >= STEP_S + self.late_s + self.ramp_s


SETUPS = {
    "steady": Setup(0, 0, 5, switches=False),
    "prompt": Setup(0, 0, 5),
    "slow": Setup(20, 10, 35),
    "slow-set-as-prompt": Setup(20, 10, 5),
    "prompt-set-as-slow": Setup(0, 0, 35),
    "slow-unregulated": Setup(20, 10, 35, is_regulated=False),
}


class Hardware:
    """One farm's load, whose machines switch every few minutes, and its battery, which may answer late."""

    def __init__(self, farm: StudyFarm, setup: Setup, swing: float, rng: np.random.Generator) -> None:
        self.farm, self._swing, self._rng = farm, swing * setup.switches, rng
        ramp_steps = setup.ramp_s // STEP_S
        weights = np.convolve([0.5, 0.5], np.ones(ramp_steps) / ramp_steps) if ramp_steps else [1.0]
        self._weights = np.append(weights, np.zeros(setup.late_s // STEP_S))  # oldest command first
        self._commands_kw = deque(np.zeros(len(self._weights)), len(self._weights))
        self.loads_kw, self.powers_kw = np.zeros((2, STEPS))  # at each step of the interval in progress

    def step(self, now_s: float) -> float:
        """The kW that it draws beyond its trace until the next step."""
        (interval, into_s), site, controller = (
            divmod(int(now_s), INTERVAL_S),
            self.farm.site,
            self.farm.machine.battery,
        )
        if not into_s:
            site.begin(site.reading(interval))
            site.note_version(self.farm.machine, Clocks(now_s, now_s))
            is_on = (self._rng.integers(2) + (self._rng.random(15) < 0.25).cumsum()) % 2
            factors = np.repeat(1 + self._swing * (2 * is_on - 1), STEPS // 15)
            self.loads_kw = site.row[DEMAND] * factors / factors.mean() - site.row[SOLAR]
        row, index = site.row, into_s // STEP_S
        grid_kw = self.loads_kw[index] + row[POWER] + FLICKER_KW * (index % 2)
        command = controller.turn(Clocks(now_s, now_s), DeviceSample(grid_kw, *row[[SOLAR, POWER, STORED]]))
        controller.response.commanded(now_s, command.setpoint_kw, COMMAND_TIMEOUT_S)
        self._commands_kw.append(command.setpoint_kw)
        # Nothing but its commands keeps a battery from discharging into the grid.
        power_kw, row[STORED] = run_battery(
            self._weights @ self._commands_kw, np.inf, *row[[STORED, KWH, EFFICIENCY]], STEP_S
        )
        row[POWER] = self.powers_kw[index] = power_kw
        row[IN if power_kw > 0 else OUT] += abs(power_kw) / STEPS
        row[IS_BELIEVED] = command.is_tracked
        return power_kw + float(np.nan_to_num(self.loads_kw[index] - row[DEMAND] + row[SOLAR]))


class HardwareStudy(Study):
    """A study of one feeder, in one process, whose farms have `Hardware`. It records what they did."""

    def run_with(self, setup: Setup, swing: float) -> Summary:
        self.powers_kw: list[float] = []  # of all batteries, at each step
        self.saving = 0.0  # billed step by step, so that a late battery's exports earn only the export price
        self.spilt_kwh = 0.0  # discharged into the grid
        batch = FarmBatch(self._fleet, list(self._identities.values()), self._faults.seed)
        rng = np.random.default_rng(self._options.seed)
        self._hardware = {site_id: Hardware(farm, setup, swing, rng) for site_id, farm in batch.farms.items()}
        for metered, farm in product(self._metered.values(), batch.farms.values()):
            farm.machine.battery.signal = metered.signal
        in_process = SimpleNamespace(call=lambda method, *arguments: method(batch, *arguments))
        with patch("lowmere.lab.study.study.forked_batches", lambda *_: nullcontext(in_process)):
            return self.run()

    def _run_hour(self, batches: object, round: int) -> None:
        first, ((feeder_id, outcome),) = first_interval_of(self._fleet, round), self._outcomes.items()
        if metered := self._metered.get(feeder_id):
            metered.follow(outcome)
        for interval in range(first, first + INTERVALS_PER_HOUR):
            if metered:
                self._run.add_signal(feeder_id, interval, metered.run_interval(interval, self._step))
            else:
                for now_s in range(interval * INTERVAL_S, (interval + 1) * INTERVAL_S, STEP_S):
                    self._step(float(now_s))
            self.powers_kw += sum(each.powers_kw for each in self._hardware.values()).tolist()
            for site_id, each in self._hardware.items():
                each.farm.site.end(each.farm.machine, interval, each.farm.site.row)
                self._feedback[feeder_id].responses.report(
                    site_id, each.farm.machine.battery.response.reported_s
                )
                self._bill(each, interval - self._fleet.first_interval)
        for site_id, each in self._hardware.items():
            self._run.add_hour(site_id, round, each.farm.site.take_hour())

    def _step(self, now_s: float, *_signal: object) -> float:
        return sum(each.step(now_s) for each in self._hardware.values())

    def _bill(self, hardware: Hardware, column: int) -> None:
        idle_kw, power_kw = np.nan_to_num(hardware.loads_kw), hardware.powers_kw
        draws_kw = np.array([idle_kw, idle_kw + power_kw])
        prices = np.where(draws_kw > 0, self._fleet.import_price[column], self._fleet.export_price[column])
        (idle, run), wear = (prices * draws_kw).sum(1), hardware.farm.machine.site.battery.wear_per_kwh
        self.saving += (idle - run + wear * power_kw.clip(max=0).sum()) * STEP_S / 3600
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
    options = StudyOptions(24 * given.evenings + CHEAP_HOUR, seed=seed)
    regulation = nullcontext() if setup.is_regulated else patch.object(Regulator, "next_level", _full_level)
    draws_kw: list[float] = []
    with tempfile.TemporaryDirectory(prefix="lowmere-") as out, regulation, _recording(draws_kw):
        run = HardwareStudy(fleet, Path(out), options, Faults(seed, CHANCES))
        summary = run.run_with(setup, given.swing)
        signalled = (
            pq.read_table(Path(out) / "signal.parquet")["signalled"].to_numpy() if meters else np.zeros(DAY)
        )
    added_kw = np.reshape(run.powers_kw, (-1, STEPS)).mean(1)
    draw_kw = Accounting(fleet, len(added_kw)).idle_kw[0] + added_kw
    is_cheap = np.arange(len(signalled)) % DAY >= CHEAP_HOUR * INTERVALS_PER_HOUR
    peak, cheap = draw_kw[added_kw > 0].max() / feeder.cap_kw, signalled[is_cheap]
    is_over = (kw > feeder.cap_kw and added > 0 for kw, added in zip(draws_kw, run.powers_kw, strict=False))
    longest_s = STEP_S * max((len(list(steps)) for over, steps in groupby(is_over) if over), default=0)
    return Result(summary.breaches, peak, longest_s, cheap.mean(), run.spilt_kwh, run.saving)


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
    """Prints a row for each fleet, meter count, shock and setup. False if a matched setup had a breach."""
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
            is_safe &= not (SETUPS[name].is_matched and any(breaches))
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
