"""The two kinds of farm in a run. Both are the product's client, with its keys, links and machines."""

import asyncio
import math
import random
import time
from collections import Counter
from collections.abc import Callable, Coroutine
from functools import cache
from importlib.metadata import version
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from benchmarks.at_scale.datagrams import KeptKeys, lose_while
from benchmarks.at_scale.joins import tls_key
from benchmarks.at_scale.messages import recorded
from benchmarks.at_scale.sums import no_noise
from benchmarks.at_scale.turns import Turns
from lowmere.client.connection import dialler
from lowmere.core.grid.arrays import pack, unpack
from lowmere.core.grid.samples import DeviceSample
from lowmere.core.grid.site import Site
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.protocol.farm import local
from lowmere.core.protocol.messages import FromFarm, HealthReport, Open, ToFarm
from lowmere.core.protocol.outcome import Outcome, policy_sha256
from lowmere.core.protocol.signal import LIFE_S
from lowmere.farm.config import read_farm_config
from lowmere.farm.round_client import RoundClient
from lowmere.lab.cluster.faulty_link import FaultyLink
from lowmere.lab.fleet.faults import AWAY_S
from lowmere.lab.plant.site import run_battery
from lowmere.lab.run.scenario import farm_secret
from lowmere.learning.update import LocalUpdate
from lowmere.provision.folders import write_farm
from lowmere.runtime.clock import WallClock
from lowmere.runtime.pki.authority import write_key
from tests.scale_check.plan import EMERGENCY_PART, Run, feeder_id, short_digest
from tests.scale_check.records import Records

SAMPLE_S = 3.0  # of a whole controller's meter
HEALTH = HealthReport(version("lowmere"), ())
_kept_keys = cache(KeptKeys)


class Traces(NamedTuple):
    row: int
    feeder: int
    site: Site
    first_interval: int
    demand_kw: np.ndarray
    solar_kw: np.ndarray

    def sample_kw(self, now_s: float) -> tuple[float, float]:
        """The load less solar, which differs a little at each sample, and the solar.

        No meter fails during a run, since its farm's grant would lapse through no fault of the replicas'.
        """
        column = int(now_s // INTERVAL_S) - self.first_interval
        while math.isnan(self.demand_kw[column]):
            column -= 1
        solar_kw = float(self.solar_kw[column])
        return float(self.demand_kw[column]) * random.uniform(0.99, 1.01) - solar_kw, solar_kw


class _Callback(NamedTuple):
    """Stands in for an event that nothing waits for."""

    set: Callable[[], None]


class RecordedFarm(RoundClient):
    """Records its deadlines, its reports to the live sum, its signals and the outcomes that it saves."""

    def __init__(self, run: Run, traces: Traces, data: Path, records: Records, turns: Turns) -> None:
        site, plan, clock = traces.site, run.plan, WallClock()
        secret, feeder = farm_secret(plan.seed, site.site_id), feeder_id(traces.feeder)
        path = write_farm(data / site.site_id, run.keys, feeder, site, plan.servers, secret, run.settings)
        self._config = config = read_farm_config(path)
        write_key(Path(config.tls.key), key := tls_key(secret))  # the one that it joined with
        Path(config.tls.certificate).write_bytes(run.keys.farms.admit(site.site_id, key.public_key()))
        list_cache = config.replica_list_cache()
        dial = recorded(dialler(config.tls.client(), list_cache), traces.row, records)
        dial = turns.around(dial, lambda: self.link._limits)
        self._faulty_link = FaultyLink(config, dial, clock, plan.seed, lambda: None)
        super().__init__(config, clock, self._faulty_link.dial, self._note_saved, list_cache=list_cache)
        self._run, self._traces, self._records = run, traces, records
        lose_while(self, self._faulty_link._is_away)
        self._issued_s, self.news = -math.inf, _Callback(self._note_news)
        self.machine.live.seeded_noise = no_noise
        past = int(time.time() // INTERVAL_S) - traces.first_interval
        self.machine.battery.history.record(
            traces.first_interval, traces.demand_kw[:past], traces.solar_kw[:past]
        )
        self.link.report(HEALTH)

    def start(self) -> list[Coroutine]:
        """What it runs, from now until the run ends."""
        row, feeder, site, *_ = self._traces
        self._records.add(
            "farms", row, feeder, site.battery.kwh > 0, isinstance(self, WholeFarm), time.time()
        )
        return [self.link.run(), self.keep_repeating()]

    def begin_round(self, round: int) -> None:
        """Take the faults of a round that is about to open."""
        faults = self._run.faults.for_site(self._traces.site.site_id, round)
        self._faulty_link.begin(round, faults)
        if faults.away_from_s is not None and faults.away_from_s < self._run.plan.round_s:
            from_s = time.time() + faults.away_from_s
            self._records.add("away", self._traces.row, from_s, from_s + AWAY_S)

    def hear(self, message: ToFarm) -> FromFarm | None:
        if isinstance(message, Open) and message.seconds_left is not None:
            self._records.add(
                "opened", self._traces.feeder, message.round, message.sent_s + message.seconds_left
            )
        return super().hear(message)

    def _note_news(self) -> None:
        """Record a new signal at once, and any new cap as soon as the machine has taken it."""
        uptime_s, now_s = self._clock.uptime_s(), time.time()
        if self._traces.feeder == 0 and now_s >= self._run.emergency_s:
            asyncio.get_running_loop().call_soon(self._note_cap)
        if (held := self.machine.battery.fresh_signal(uptime_s)) and held.issued_s != self._issued_s:
            self._issued_s = held.issued_s
            self._records.add("signals", self._traces.row, now_s, now_s + held.issued_s + LIFE_S - uptime_s)

    def _note_cap(self) -> None:
        outlook = self.machine.limits.outlook
        if outlook and unpack(outlook.cap_kw).min() < EMERGENCY_PART * outlook.nominal_cap_kw + 1:
            self._records.add("capped", self._traces.row, time.time())

    def _note_saved(self, outcome: Outcome) -> None:
        digest = short_digest(policy_sha256(outcome.policy))
        self._records.add("saved", self._traces.row, outcome.round, outcome.version, digest, time.time())


class WholeFarm(RecordedFarm):
    """The whole controller. It trains, plans, and steers a simulated battery."""

    def start(self) -> list[Coroutine]:
        return [*super().start(), self._run_devices()]

    async def _run_devices(self) -> None:
        """Give the controller its samples, and obey its commands."""
        run, battery = self._run, self._traces.site.battery
        power_kw, stored_kwh = 0.0, battery.kwh / 2
        samples, draw_kw, battery_kw = Counter[int](), Counter[int](), Counter[int]()  # totals, by round
        for now_s in np.arange(time.time() + random.uniform(0, SAMPLE_S), run.end_s - SAMPLE_S, SAMPLE_S):
            await asyncio.sleep(now_s - time.time())
            load_kw, solar_kw = self._traces.sample_kw(now_s)
            command = self.turn(DeviceSample(load_kw + power_kw, solar_kw, power_kw, stored_kwh))
            self.machine.battery.response.commanded(self._clock.uptime_s(), command.setpoint_kw, 20)
            power_kw, stored_kwh = run_battery(
                command.setpoint_kw, load_kw, stored_kwh, battery.kwh, battery.efficiency, SAMPLE_S
            )
            round = run.settings.round_at(now_s)
            samples[round] += 1
            battery_kw[round] += power_kw
            draw_kw[round] += power_kw + load_kw
        for round, count in samples.items():
            self._records.add(
                "draws", self._traces.row, round, draw_kw[round] / count, battery_kw[round] / count
            )


class LightFarm(RecordedFarm):
    """A farm with no planner, whose battery stays idle. Its messages have their real sizes and proofs."""

    def __init__(self, run: Run, traces: Traces, data: Path, records: Records, turns: Turns) -> None:
        super().__init__(run, traces, data, records, turns)
        _kept_keys(run).give(self, self._config)
        self.machine.live.read_kw = self._read_kw
        self.machine.round._local_update, self.machine.round._bids_for = _fixed_update, _unplanned_bids

    def _read_kw(self, _: float) -> tuple[float, float]:
        return self._traces.sample_kw(time.time())[0], 0.0


def _fixed_update(farm, policy, limit, outlook, stored_kwh, rng) -> LocalUpdate:
    """Its true declared peaks, with a made-up step and score. With no prices, it does not train."""
    unpriced = replace(outlook, import_price=b"", export_price=b"", repeating=None)
    update = local.local_update(farm, policy, limit, unpriced, stored_kwh, rng)
    step = pack(rng.normal(0, 0.01, len(update.step) // 4))
    return replace(update, step=step, reward=rng.uniform(0.05, 0.2), violation=rng.uniform(0, 0.02))


def _unplanned_bids(farm, candidate, now, stored_kwh, active):
    return local.bids_for(farm, candidate, now, stored_kwh, active._replace(outlook=None))
