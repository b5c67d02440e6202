"""A farm's real program between a meter, a battery, a clock and a coordinator that the test plays."""

import asyncio
import math
import time
from pathlib import Path

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from lowmere.core.control.grant import long_lapsed
from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY, Battery, Site, stored_after
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.limits.envelope import ALL_CLOSED, SafetyLimits
from lowmere.core.protocol.messages import Open
from lowmere.core.protocol.outcome import Outcome, sign
from lowmere.core.protocol.policy import STARTING_POLICY
from lowmere.core.protocol.settings import Settings
from lowmere.devices.batteries import DeviceSample
from lowmere.farm.app import FarmApp
from lowmere.farm.config import read_farm_config
from lowmere.farm.control_loop import SAMPLE_S
from lowmere.farm.database import FarmDatabase
from lowmere.provision.folders import Server, write_farm
from lowmere.provision.keys import CoopKeys

NOW = 20_000 * DAY
SITE = Site("dairy", 30.0, Battery(200.0, 50.0, 0.95, 0.03))
KEYS = CoopKeys.create()
KEY = Ed25519PrivateKey.from_private_bytes(KEYS.of_replica("only", 1).signing)
USUAL_KW = 20.0
CEILING_KW = USUAL_KW + 0.2 * 200  # with the allowance that `publish` gives by default
CHEAP_FIRST = np.where(np.arange(DAY) < 8, 0.1, 0.3)


def farm_toml(folder: Path, site: Site | None = None) -> Path:
    return write_farm(
        folder / "farm",
        KEYS,
        "feeder",
        site or SITE,
        [Server("only", "127.0.0.1", 1, 1)],
        bytes(32),
        Settings(NOW * 900),
    )


def flat(value: float) -> bytes:
    return pack(np.full(DAY, value))


class Rig:
    """It is the program's clock and its driver."""

    def __init__(self, folder: Path, shadow: bool = False, site: Site | None = None) -> None:
        self.path = farm_toml(folder, site)
        self.config = replace(read_farm_config(self.path), shadow=shadow)
        self.logbook = FarmDatabase(Path(self.config.data_dir))
        week = range(NOW - 7 * DAY, NOW)
        self.logbook.add_history({each: (USUAL_KW + (-1) ** each / 1000, 0.0) for each in week}, False)
        self.time_s, self.load_kw, self.battery_kw, self.stored_kwh = NOW * 900.0, USUAL_KW, 0.0, 20.0
        self.spoil = lambda sample: sample
        self.commands: list[tuple[float, float]] = []
        self.draws_kw: list[float] = []
        self.is_closed = False
        self.headroom = ALL_CLOSED  # that its outcomes say is for sale, which a day's plan counts on
        self.export_share: float | None = None  # in its outcomes
        self.has_reserve, self.reserve_kwh = True, 0.0  # of its inverter
        self.waits_for_disk = True  # so that a message has taken effect when `hear` returns
        self.driver = self  # or a real one
        self.passed = None  # what its `farm check` has shown

    def now_s(self) -> float:
        return self.time_s

    uptime_s = now_s

    async def read(self) -> DeviceSample:
        return self.spoil(DeviceSample(self.load_kw + self.battery_kw, 0.0, self.battery_kw, self.stored_kwh))

    async def command(self, battery_kw: float, hold_s: float) -> None:
        assert math.isfinite(battery_kw)
        self.commands.append((battery_kw, hold_s))
        self.battery_kw = battery_kw

    async def set_reserve(self, backup_kwh: float) -> float:
        self.reserve_kwh = backup_kwh if self.has_reserve else self.reserve_kwh
        return self.reserve_kwh * self.has_reserve

    async def read_reserve(self) -> float:
        return self.reserve_kwh * self.has_reserve

    async def close(self) -> None:
        self.is_closed = True

    async def boot(self, has_climbed: bool = True) -> None:
        """Unless told, it skips the minutes in which a farm with no signal climbs to its allowance."""
        self.program = FarmApp(self.config, lambda site: self.driver, self, self.passed, self.waits_for_disk)
        # No test cuts the real power, and hours of samples would each wait for a busy disk.
        self.program._writer._pending._sync = lambda descriptor: None
        if has_climbed:
            long_lapsed(self.program.loop.battery.control_state)
        await self.program.loop.resume()

    def open(self, round: int, cap_kw: float = 1000, prices=CHEAP_FIRST, skew_s: float = 0):
        """Moves the clock on to the round. `prices` are for the day from its start."""
        now, bought = NOW + 4 * (round - 1), np.tile(prices, 3)
        self.time_s = max(self.time_s, now * 900.0)
        outlook = RoundInputs(now, now - DAY, pack(bought), pack(0 * bought), 1000.0, flat(cap_kw))
        opened = Open(round, round - 1, outlook, (now + 4) * 900, time.time() - skew_s, 10)
        return self.program.round_client.hear(opened)

    def publish(self, round: int = 1, allowance: float = 0.2, prices=CHEAP_FIRST) -> None:
        self.open(round, prices=prices)
        self.hear_outcome(round, allowance)

    def hear_outcome(self, round: int, allowance: float = 0.2) -> None:
        now = NOW + 4 * (round - 1)
        limit = SafetyLimits(now, 1000.0, 500.0, flat(1), flat(allowance), headroom=self.headroom)
        limit = replace(limit, export_share=self.export_share, export_cap_kw=self.export_share and 900.0)
        policy = replace(STARTING_POLICY, allowance=flat(allowance))
        outcome = Outcome("feeder", round, now * 900, 3600, round, policy, limit)
        self.program.round_client.hear(sign(outcome, KEY))

    async def run(self, seconds: float, load_kw: float | None = None) -> None:
        """A new load starts just after a sample, which is the worst moment."""
        for _ in range(round(seconds / SAMPLE_S)):
            await self.program.loop.turn()
            if self.reserve_kwh:
                left_kw = (self.stored_kwh - self.reserve_kwh) * SITE.battery.efficiency * 3600 / SAMPLE_S
                self.battery_kw = max(self.battery_kw, min(1e-6 - left_kw, 0.0))
            self.load_kw = self.load_kw if load_kw is None else load_kw
            self.draws_kw.append(self.load_kw + self.battery_kw)
            self.stored_kwh = stored_after(SITE.battery, self.stored_kwh, self.battery_kw * SAMPLE_S / 900)
            self.time_s += SAMPLE_S
        await asyncio.gather(*self.program._writer._writes)  # as they would have ended by the next sample
