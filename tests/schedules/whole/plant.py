"""The feeders, and their physics: farms' loads and panels, and batteries that answer late."""

import math
import random
from collections import deque
from collections.abc import Callable
from functools import cache
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.samples import DeviceSample
from lowmere.core.grid.site import DAY, Battery, Branch, Feeder, Site, stored_after
from lowmere.core.grid.time import INTERVAL_S
from tests.schedules import workload
from tests.schedules.whole.trees import PUMPS_IMPORT_KW, RANDOM_TREE, SUNNY_EXPORT_KW, random_tree

FIRST = workload.FIRST + DAY // 2  # the first whole interval of a run, at noon
LEAD_S = 120  # from the start of a run until that interval
START_S = FIRST * INTERVAL_S - LEAD_S
SUN_KW = 70.0  # Farms with an export connection of SUNNY_EXPORT_KW have this sun every day.
KINDS = "no meter", "two meters", "one meter", "branches", "export cap"
HARSH_KINDS = "unlike farms", "metered export", "every cap"
TREE = "tree"  # It is as harsh, and a seed has it only if asked.
FIRST_UNLIKE, SIZES = 40, (1.0, 0.4, 1.6, 1.0, 0.7, 1.3, 1.0, 0.5, 1.5, 1.0)  # by the last digit of an id
LARGE_KW, PEAK = 280.0, 0.95  # one unlike farm's connection; and the part of theirs that all can draw
FIGURES = "grid_kw", "solar_kw", "battery_kw"
LATE_FIGURE_S = 8


def _harsh_feeder(kind: str) -> Feeder:
    """Unlike farms, of which the last is large. Under an export cap, one sunny farm can't curtail."""
    count, has_sun = 20 if kind == "every cap" else 12, kind != "unlike farms"
    sites = [
        Site(
            f"farm-{FIRST_UNLIKE + n}",
            45 * SIZES[n % 10],
            Battery(100, 50 * SIZES[-n % 10], 0.95, 0.03),
            workload.IMPORT_KW,
            SUNNY_EXPORT_KW * (has_sun and n % 4 < 3),
            backup_kwh=10.0,
            branch_id="spur" * (kind == "every cap" and n < 10),
        )
        for n in range(count)
    ]
    sites[-1] = replace(sites[-1], import_kw=LARGE_KW, share_kw=100.0)
    feeder = Feeder(workload.FEEDER_ID, 55.0 * count, tuple(sites), firm_cap_kw=25.0 * count)
    if has_sun:
        branches = (Branch("spur", 450.0, 250.0),) * (kind == "every cap")
        return replace(
            feeder, metered=True, meters=2, branches=branches, export_cap_kw=500.0 if branches else 60.0
        )
    return feeder


def _tree_feeder() -> Feeder:
    """A summed spur, with two transformers that have no sum: `pole` binds on import, and `mill` on export."""
    model, places = replace(workload.FEEDER.sites[0], backup_kwh=10.0), ["pole"] * 3 + ["mill"] * 3
    sites = (
        replace(model, site_id=f"farm-{n:02}", branch_id=name, export_kw=SUNNY_EXPORT_KW * (3 <= n < 8))
        for n, name in enumerate(places + ["spur"] * 5 + [""] * 9)
    )
    branches = (
        Branch("mill", 200.0, parent_id="spur", export_cap_kw=100.0),
        Branch("pole", 200.0, parent_id="spur"),
        Branch("spur", 600.0, 300.0, export_cap_kw=200.0),
    )
    return Feeder(workload.FEEDER_ID, 1000.0, tuple(sites), firm_cap_kw=800.0, branches=branches)


def sites_under(feeder: Feeder, name: str) -> tuple[Site, ...]:
    """Those under a cap, by its name in the proof."""
    return feeder.sites_under(name.partition("branch ")[2])


def feeder_of(kind: str) -> Feeder:
    """A feeder whose batteries, or panels, could pass each of its caps by far."""
    if kind in HARSH_KINDS:
        return _harsh_feeder(kind)
    if kind.startswith(RANDOM_TREE):
        return random_tree(kind)
    if kind == TREE:
        return _tree_feeder()
    count, model = 20 if kind == "branches" else 10, replace(workload.FEEDER.sites[0], backup_kwh=10.0)
    sites = [replace(model, site_id=f"farm-{number:02}") for number in range(count)]
    sites[1] = replace(sites[1], import_kw=55.0)  # so that one connection binds
    feeder = Feeder(workload.FEEDER_ID, 50.0 * count, tuple(sites), firm_cap_kw=40.0 * count)
    match kind:
        case "two meters" | "one meter":
            return replace(feeder, metered=True, meters=len(meters_of(kind)))
        case "branches":
            sites[:10] = [replace(site, branch_id="spur", share_kw=45.0) for site in sites[:10]]
            return replace(feeder, sites=tuple(sites), branches=(Branch("spur", 450.0, 400.0),))
        case "export cap":
            return replace(
                feeder, sites=tuple(replace(s, export_kw=SUNNY_EXPORT_KW) for s in sites), export_cap_kw=300.0
            )
        case "branch and export cap":  # No seed draws it. Its last week had no sun.
            large = Battery(400, 40, 0.95, 0.01)
            sites = [
                Site(f"farm-{n:02}", 40, large, 80, 120 * (n >= 10), branch_id="mill" * (n < 10))
                for n in range(20)
            ]
            caps = {"branches": (Branch("mill", 450.0),), "export_cap_kw": 600.0}
            return Feeder(workload.FEEDER_ID, 1600.0, tuple(sites), losses=0.0, **caps)
    return feeder


def is_harsh(kind: str) -> bool:
    """Whether its caps are cut deeply, and all that `status` says is held to the power that flows."""
    return kind in (*HARSH_KINDS, TREE) or kind.startswith(RANDOM_TREE)


def meters_of(kind: str) -> tuple[str, ...]:
    if kind.startswith(RANDOM_TREE):
        return ("main", "second")[: random_tree(kind).metered * random_tree(kind).meters]
    count = 2 if kind in ("two meters", "metered export", "every cap") else kind == "one meter"
    return ("main", "second")[:count]


def usual_kw(site: Site, interval: int) -> tuple[float, float]:
    """A farm's demand and solar in any interval, unless its load has risen."""
    number, is_day = int(site.site_id[-2:]), abs(interval % DAY - DAY // 2) < 16
    ripple = 1 + 0.02 * math.sin(interval + number)
    demand_kw = (16 + number % 10) * ripple * (4 if site.import_kw == PUMPS_IMPORT_KW else 1)
    if number >= FIRST_UNLIKE:
        demand_kw *= 6 if site.import_kw == LARGE_KW else SIZES[number % 10]
        night, hour = divmod(number - FIRST_UNLIKE, 4)
        if (
            interval - FIRST + DAY // 2 + (night + 1) * DAY
        ) // 4 == 2 * hour:  # so that it declares that peak
            demand_kw = max(demand_kw, PEAK * site.import_kw)
    return demand_kw, SUN_KW * ripple * (is_day and site.export_kw == SUNNY_EXPORT_KW)


@cache
def week_kw(site: Site) -> Floats:
    """Its demand and its solar in the seven days before the run: each is day x slot."""
    week = np.array([usual_kw(site, interval) for interval in range(FIRST - 7 * DAY, FIRST)])
    return np.roll(week.T.reshape(2, 7, DAY), FIRST % DAY, axis=2)


class Flow(NamedTuple):
    """What truly happens at one farm."""

    load_kw: float
    battery_kw: float
    commanded_kw: float
    stored_kwh: float
    idle_kw: float  # its draw with an idle battery and all its sun
    best_kw: float  # and with all that the battery can give
    dark_kw: float  # with an idle battery, and no sun that it can curtail
    is_sound: bool  # whether its devices obey, and their figures are true


class Yard:
    """One farm's load, panels and battery, which outlast its computer. It is also that computer's driver."""

    def __init__(self, site: Site, rng: random.Random, now_s: Callable[[], float], late_s: float) -> None:
        self.site, self._rng, self._now_s, self._late_s = site, rng, now_s, late_s
        self.rise, self.is_stalled = 1.0, False
        self.fixed_kw: tuple[float, float] | None = None  # demand and sun, in place of the usual
        self.is_meter_silent = False
        self.can_curtail = site.site_id != f"farm-{FIRST_UNLIKE + 2}"
        self.least_demand_kw, self.sky, self.fails_writes = 0.0, 1.0, False
        self.late_figure = self.frozen_figure = ""  # one of FIGURES
        self._samples: deque[DeviceSample] = deque(maxlen=LATE_FIGURE_S)  # one of each second
        self.last_read = DeviceSample(0.0, 0.0, 0.0, 0.0)
        is_sunny = usual_kw(site, FIRST)[1] > 0  # Then it is nearly full, so only curtailing keeps the cap.
        self.stored_kwh = rng.uniform(97, 100) if is_sunny else rng.uniform(site.backup_kwh, 30)
        self.stored_kwh += 40 * (not is_sunny and site.site_id >= f"farm-{FIRST_UNLIKE}")  # to discharge
        self.on_command: Callable[[float], None] = lambda kw: None
        self.on_refusal: Callable[[float], None] = lambda kw: None
        self._commands: deque[tuple[float, float]] = deque()  # when each takes effect, and its kW
        self._obeyed_kw = self._commanded_kw = self._until_s = self._stepped_s = self._reserve_kwh = 0.0
        self._solar_limits = math.inf, math.inf, 0.0  # in kW, now and later; and when that is
        self.step()

    @property
    def commanded_kw(self) -> float:
        return self._commanded_kw if self._now_s() < self._until_s else 0.0

    @property
    def battery_kw(self) -> float:
        while self._commands and self._commands[0][0] <= self._now_s():
            self._obeyed_kw = self._commands.popleft()[1]
        kw, is_running = self._obeyed_kw, self._now_s() < self._until_s and not self.is_stalled
        has_room = self.stored_kwh < self.site.battery.kwh if kw > 0 else self.stored_kwh > self._reserve_kwh
        return kw if is_running and has_room else 0.0

    @property
    def solar_kw(self) -> float:
        limit_kw, later_kw, until_s = self._solar_limits
        return min(self._sun_kw, limit_kw if self._now_s() < until_s else later_kw)

    @property
    def load_kw(self) -> float:
        return self._demand_kw - self.solar_kw

    @property
    def draw_kw(self) -> float:
        return self.load_kw + self.battery_kw

    def step(self) -> None:
        """Move on to the present."""
        now_s = self._now_s()
        mean_kw = self.battery_kw * (now_s - self._stepped_s) / INTERVAL_S
        self.stored_kwh, self._stepped_s = stored_after(self.site.battery, self.stored_kwh, mean_kw), now_s
        demand_kw, self._sun_kw = self.fixed_kw or usual_kw(self.site, int((START_S + now_s) // INTERVAL_S))
        self._demand_kw = max(self.rise * demand_kw, self.least_demand_kw) + self._rng.uniform(-0.1, 0.1)
        self._sun_kw *= self.sky
        self._samples.append(self._true_sample())

    def flow(self) -> Flow:
        idle_kw, has_charge = self._demand_kw - self._sun_kw, self.stored_kwh > self.site.backup_kwh + 20
        best_kw = idle_kw - has_charge * min(self.site.battery.kw, max(idle_kw, 0.0))
        faults = self.is_stalled, self.is_meter_silent, self.fails_writes, self.frozen_figure
        figures = self.load_kw, self.battery_kw, self.commanded_kw, self.stored_kwh, idle_kw, best_kw
        dark_kw = self._demand_kw if self.can_curtail else idle_kw
        return Flow(*figures, dark_kw, not any(faults))

    def _true_sample(self) -> DeviceSample:
        grid_kw = math.nan if self.is_meter_silent else self.draw_kw
        return DeviceSample(grid_kw, self.solar_kw, self.battery_kw, self.stored_kwh)

    async def read(self) -> DeviceSample:
        older = {self.late_figure: self._samples[0], self.frozen_figure: self.last_read}
        wrong = {figure: getattr(sample, figure) for figure, sample in older.items() if figure}
        self.last_read = self._true_sample()._replace(**wrong)
        return self.last_read

    def _write(self) -> None:
        if self.fails_writes:
            raise OSError("the inverter refuses the write")

    async def command(self, battery_kw: float, hold_s: float) -> None:
        if self.fails_writes:
            self.on_refusal(battery_kw)
        self._write()
        self._commands.append((self._now_s() + self._late_s, battery_kw))
        self._commanded_kw, self._until_s = battery_kw, self._now_s() + hold_s
        self.on_command(battery_kw)

    async def limit_solar(self, limit_kw: float, fallback_kw: float, hold_s: float) -> None:
        self._write()
        if not self.can_curtail:
            raise OSError("this inverter has no limit")
        self._solar_limits = limit_kw, fallback_kw, self._now_s() + hold_s

    async def set_reserve(self, backup_kwh: float) -> float:
        self._reserve_kwh = backup_kwh
        return backup_kwh

    async def close(self) -> None:
        self._until_s = 0.0
