"""Ten farms' real programs and the owner's controller on a virtual clock, with late or deaf batteries."""

import math
import random
from collections import deque
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY, Feeder, stored_after
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.limits.state import CheckState, dump_state
from lowmere.core.live.feeder_loop import FeederLoop
from lowmere.core.live.interface import CapsInForce, RoundChecked
from lowmere.farm.control_loop import SAMPLE_S
from tests.farm.rig import NOW, SITE, USUAL_KW, Rig
from tests.farm.test_signal import AWARD_KW, hear, signed, with_an_award
from tests.seeding import drawn

FARMS, OTHER_KW, CAP_KW = 10, 100.0, 560.0  # The whole awards would take it to 125%.
MACHINES = ((3, 45), (6, 120), (10, 300))  # kW, and the mean seconds between switching on or off
RAMP_S, METERS = 3.0, ("main", "second")


class PhysicalRig(Rig):
    """A farm whose battery gets each command `delay_s` late, and ramps. Call `second` to move it on."""

    def __init__(self, folder: Path, delay_s: float, seed: int = 0, shadow: bool = False) -> None:
        super().__init__(folder, shadow)
        self.delay_s, self.forced_kw, self.extra_kw = delay_s, None, 0.0
        self._on_its_way, self._asked_kw, self._until_s = deque(), 0.0, -math.inf
        self._random = random.Random(drawn(seed))
        self._is_on = [self._random.random() < 0.5 for _ in MACHINES]
        self.spoil = lambda sample: sample._replace(
            grid_kw=sample.grid_kw * self._random.gauss(1, 0.002),
            battery_kw=sample.battery_kw * self._random.gauss(1, 0.002),
        )

    async def command(self, battery_kw: float, hold_s: float) -> None:
        self.commands.append((battery_kw, hold_s))
        self._on_its_way.append((self.time_s + self.delay_s, battery_kw, hold_s))

    async def second(self) -> None:
        news = self.program.round_client.news
        if self.time_s % SAMPLE_S == 0 or news.is_set():
            news.clear()
            await self.program.loop.turn()
        while self._on_its_way and self._on_its_way[0][0] <= self.time_s:
            _, self._asked_kw, hold_s = self._on_its_way.popleft()
            self._until_s = self.time_s + hold_s
        wanted_kw = self._asked_kw if self.time_s < self._until_s else 0.0
        wanted_kw = wanted_kw if self.forced_kw is None else self.forced_kw
        most_kw = SITE.battery.kw / RAMP_S
        self.battery_kw += min(max(wanted_kw - self.battery_kw, -most_kw), most_kw)
        self.stored_kwh = stored_after(SITE.battery, self.stored_kwh, self.battery_kw / 900)
        self.load_kw = USUAL_KW + self.extra_kw
        for index, (kw, spell_s) in enumerate(MACHINES):
            self._is_on[index] ^= self._random.random() < 1 / spell_s
            self.load_kw += kw * (self._is_on[index] - 0.5)
        self.time_s += 1


class Plant:
    """A feeder as the cheap hours begin, in a co-op so new that no battery has moved yet."""

    @classmethod
    async def start(cls, folder: Path, delays_s: list[float], response_s: float = 5.0, seed: int = 0):
        self = cls()
        self.farms = {
            f"farm-{n}": PhysicalRig(folder / str(n), each, seed * FARMS + n)
            for n, each in enumerate(delays_s)
        }
        for farm in self.farms.values():
            await with_an_award(farm, allowance_kw=0.0)
            farm.stored_kwh = 50.0
        sites = tuple(replace(SITE, site_id=site_id) for site_id in self.farms)
        outlook = RoundInputs(NOW, NOW, b"", b"", CAP_KW, pack(np.full(DAY, CAP_KW)))
        state = CheckState(sold_kw=pack(np.full(DAY, FARMS * AWARD_KW)))
        self._live = FeederLoop()
        self._live.enrol(METERS)
        self._live.follow(
            CapsInForce(Feeder("feeder", CAP_KW, sites, True, response_s), outlook),
            RoundChecked(dump_state(state)),
        )
        self._live.begin(farm.time_s)
        self.responses, self.lies, self.other_kw, self.draws_kw = self._live.responses, {}, OTHER_KW, []
        return self

    async def run(self, seconds: int) -> np.ndarray:
        """The feeder's draw in each second, as a part of its cap."""
        farms = self.farms.values()
        for _ in range(seconds):
            self.draws_kw.append(self.other_kw + sum(farm.load_kw + farm.battery_kw for farm in farms))
            now_s = next(iter(farms)).time_s
            for meter_id in METERS:
                self._live.read(now_s, meter_id, now_s, self.draws_kw[-1] + now_s % 2 / 1000)
            for _, decision in self._live.decisions(now_s) if self._live.is_due(now_s) else ():
                for farm in farms:
                    hear(farm, signed(farm, **decision._asdict()))
            for site_id, farm in self.farms.items():
                await farm.second()
                report = self.lies.get(site_id, lambda true_s: true_s)
                self.responses.report(site_id, report(farm.program.loop.battery.response.reported_s))
        return np.array(self.draws_kw[-seconds:]) / CAP_KW
