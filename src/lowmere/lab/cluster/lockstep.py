"""Stepping the farms, meters and owners of metered feeders together through an hour, 5 s at a time.

    farms    hear the last signal, set their batteries, and report their sum
    owners   are told the time
    meters   send their readings, and an owner that takes one broadcasts its signal
    owners   say which signal that was, so that the farms' hosts know what to wait for

Only the time and those reports go through the runner. Readings and signals use their real connections.

While all is well, the next step follows at once, and a slow process is waited for. While a feeder has no
sound owner that takes its readings, simulated time goes on at one step a heartbeat, so that a takeover can
outlast a signal. While farms look for the new owner it goes at the real speed, as their timeouts do. Every
wait has a limit, so no fault can hold time still.
"""

import asyncio
import contextlib
import itertools
import math
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from lowmere.client.meter_session import MeterSession
from lowmere.core.grid.site import INTERVALS_PER_HOUR
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.protocol.messages import Signal
from lowmere.core.protocol.settings import Timings
from lowmere.core.protocol.signal import LIFE_S
from lowmere.lab.cluster import control_messages as control
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.lab.cluster.control_server import ControlServer, WorkerProcess
from lowmere.lab.cluster.fault_injector import FaultInjector
from lowmere.lab.cluster.local import LocalCluster, Replica
from lowmere.lab.fleet.faults import Faults
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.plant.feeder_meter import STEP_S, STEPS, SimulatedMeters, meter_names, simulated_meters
from lowmere.lab.run.folder import NODES, RunFolder
from lowmere.lab.run.history import History, OwnerSeen
from lowmere.lab.run.scenario import first_interval_of
from lowmere.meter.config import read_meter_config
from lowmere.provision.folders import write_meter
from lowmere.provision.keys import CoopKeys

STANDBY_STEP_S = 60  # simulated; while all is well, a worker that owns no metered feeder needs no more


class Patience(NamedTuple):
    """How long time is slowed for a feeder that has no working live loop."""

    is_worthwhile: Callable[[], bool]  # False if no owner can come, as with no majority running
    longest_s: float  # real seconds in a row, after which the rest of the hour goes at full speed


@dataclass(eq=False)
class _Feeder:
    feeder_id: str
    meters: SimulatedMeters
    sessions: dict[str, MeterSession]  # by meter id
    owner: Replica | None = None  # the one with the newest fence, if any answered at the last step
    fence: int | None = None  # of the last such owner
    has_lease: bool = False
    signal: Signal | None = None  # of that owner's last tick
    held: Signal | None = None  # the last that any owner sent
    levels: list[float] = field(default_factory=list)  # at each step of the interval so far
    troubled_s: float | None = None  # real time; since when its live loop has not worked

    def level_at(self, now_s: float) -> float:
        """The level at a farm that has heard every signal; NaN if that has lapsed or was withdrawn."""
        held = self.held
        return held.level if held and held.level is not None and now_s < held.issued_s + LIFE_S else math.nan


def meter_ids(fleet: Fleet) -> dict[str, tuple[str, ...]]:
    """The meters that a simulation's cluster starts with, by feeder."""
    return {feeder.feeder_id: meter_names(feeder) for feeder in fleet.feeders if feeder.metered}


class Lockstep:
    """Runs the hours of a fleet's metered feeders. Their meters are connected inside `connected`."""

    def __init__(
        self, run: RunFolder, faults: Faults, timings: Timings, server: ControlServer, cluster: LocalCluster
    ) -> None:
        self._run, self._faults, self._timings = run, faults, timings
        self._server, self._cluster, fleet = server, cluster, run.fleet
        # The meters'. It moves with the workers', and never after: a reading is dated by both.
        self.clock = SimulatedClock(server.now_s)
        self._feeders: list[_Feeder] = []
        self._history = History(None, None)
        self._hosts = [
            index
            for index, site_ids in enumerate(server.hosts)
            if any(fleet.feeder_of(site_id).metered for site_id in site_ids)
        ]

    @contextlib.asynccontextmanager
    async def connected(self, keys: CoopKeys, history_folder: str | None) -> AsyncIterator[None]:
        """Make each meter's folder, and keep its real session to the cluster going."""
        numbers = itertools.count()
        for feeder, meters in simulated_meters(self._run.fleet, self._faults):
            feeder_id, sessions = feeder.feeder_id, {}
            for meter_id in meter_names(feeder):
                folder = self._run.path / NODES / f"meter-{next(numbers)}"
                path = write_meter(folder, keys, feeder_id, feeder.cap_kw, meter_id, self._cluster.servers)
                config = read_meter_config(path)
                sessions[meter_id] = MeterSession(
                    config.replicas, config.tls.client(), self.clock, config.replica_list_cache()
                )
            self._feeders.append(_Feeder(feeder_id, meters, sessions))
        self._history = History(history_folder if self._feeders else None, None)
        tasks = [
            asyncio.create_task(session.run()) for each in self._feeders for session in each.sessions.values()
        ]
        self._server.watches.append(lambda: next(filter(None, map(_failure, tasks)), None))
        try:
            yield
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    async def run_hour(
        self,
        round: int,
        injector: FaultInjector,
        patience: Patience,
        before: Callable[[int], Awaitable[None]],
    ) -> list[str]:
        """Step through the round's hour, calling `before` with each interval.

        Returns the feeders that ran out of patience.
        """
        first = first_interval_of(self._run.fleet, round)
        if not self._feeders:
            for interval in range(first, first + INTERVALS_PER_HOUR):
                await before(interval)
            return []
        start_s = first * INTERVAL_S
        end_s, given_up = start_s + INTERVALS_PER_HOUR * INTERVAL_S, set()
        for feeder in self._feeders:
            feeder.held = None  # A signal counts only in its own round.
            feeder.troubled_s = None if patience.is_worthwhile() else time.monotonic()
        await self._server.ask_workers(self._server.workers, control.AskSignals(), self._wait_s())
        self._find_owners()
        for now_s in range(start_s, end_s, STEP_S):
            if now_s % INTERVAL_S == 0:
                await before(now_s // INTERVAL_S)
            began_s = time.monotonic()
            was_hit = await injector.inject_live(round, now_s - start_s, self._feeders[0].owner)
            if injector.undo_live(round, now_s - start_s) or was_hit:
                self._doubt_faulty_owners()
            await self._step(float(now_s), patience)
            troubled = [feeder for feeder in self._feeders if feeder.troubled_s is not None]
            if any(self._is_awaited(feeder, patience) for feeder in troubled):
                await asyncio.sleep(began_s + self._timings.beat_s - time.monotonic())
            given_up |= {feeder.feeder_id for feeder in troubled if _is_overdue(feeder, patience)}
        return sorted(given_up)

    async def _step(self, now_s: float, patience: Patience) -> None:
        answers = await self._step_farms(now_s)
        workers = [worker for worker in self._server.workers if self._needs_step(worker, now_s)]
        self.clock.set(now_s)
        await self._server.ask_workers(workers, control.SetTime(now_s), self._wait_s())
        sending = [self._send_readings(feeder, now_s, answers, patience) for feeder in self._feeders]
        taken = await asyncio.gather(*sending)
        await self._server.ask_workers(workers, control.AskSignals(), self._wait_s())
        for feeder in self._feeders:
            self._file_level(feeder, now_s)
        self._find_owners()
        unheard = {feeder_id for answer in answers for feeder_id in answer.unheard}
        for feeder, is_taken in zip(self._feeders, taken, strict=True):
            has_owner = feeder.owner is not None and not feeder.owner.faults and feeder.has_lease
            if has_owner and is_taken and feeder.feeder_id not in unheard:
                feeder.troubled_s = None
            elif feeder.troubled_s is None:
                feeder.troubled_s = time.monotonic()

    def _needs_step(self, worker: WorkerProcess, now_s: float) -> bool:
        if not self._is_well or now_s >= worker.now_s + STANDBY_STEP_S:
            return True
        return any(feeder.feeder_id in worker.owned for feeder in self._feeders)

    @property
    def _is_well(self) -> bool:
        return all(feeder.troubled_s is None for feeder in self._feeders)

    async def _step_farms(self, now_s: float) -> list[control.RanStep]:
        signals = {feeder.feeder_id: feeder.signal for feeder in self._feeders if feeder.signal}
        message = control.RunStep(now_s, signals, max(self._timings.grace_s, STEP_S))
        answers = await self._server.ask_hosts(lambda _: message, self._hosts)
        return [answer for answer in answers if isinstance(answer, control.RanStep)]

    async def _send_readings(
        self, feeder: _Feeder, now_s: float, answers: list[control.RanStep], patience: Patience
    ) -> bool:
        """Whether an owner took what the meters had to send. A revoked meter has nothing to wait for."""
        battery_kw = sum(answer.battery_kw.get(feeder.feeder_id, 0.0) for answer in answers)
        is_taken: dict[str, bool] = {}
        for meter_id, measured_s, kw in feeder.meters.read(now_s, battery_kw):
            session = feeder.sessions[meter_id]
            if feeder.troubled_s is None and all(is_taken.values()):
                wait_s = self._timings.grace_s
            else:
                wait_s = self._timings.beat_s if session.owner or self._is_awaited(feeder, patience) else 0
            is_taken[meter_id] = await session.deliver(measured_s, kw, wait_s) or bool(session.refusal)
        return all(is_taken.values())

    def _file_level(self, feeder: _Feeder, now_s: float) -> None:
        feeder.levels.append(feeder.level_at(now_s))
        if len(feeder.levels) == STEPS:
            self._run.add_signal(feeder.feeder_id, int(now_s // INTERVAL_S), feeder.meters.row(feeder.levels))
            feeder.levels = []

    def _find_owners(self) -> None:
        """From the workers' last answers. An old owner may still think that it owns the feeder."""
        for feeder in self._feeders:
            claims = [
                (ownership, self._cluster.replicas[worker.replica])
                for worker in self._server.workers
                if (ownership := worker.owned.get(feeder.feeder_id))
            ]
            if not claims:
                feeder.owner, feeder.has_lease, feeder.signal = None, False, None
                continue
            newest, feeder.owner = max(claims, key=lambda claim: claim[0].fence)
            feeder.has_lease, feeder.signal = newest.has_lease, newest.signal
            feeder.held = newest.signal or feeder.held
            if newest.fence != feeder.fence:
                feeder.fence = newest.fence
                self._history.add(OwnerSeen("", time.time(), feeder.feeder_id, newest.fence))

    def _doubt_faulty_owners(self) -> None:
        for feeder in self._feeders:
            if feeder.troubled_s is None and (feeder.owner is None or feeder.owner.faults):
                feeder.troubled_s = time.monotonic()

    def _is_awaited(self, feeder: _Feeder, patience: Patience) -> bool:
        """Whether time is slowed for it. An owner that is cut off still signals, until its lease ends."""
        return (patience.is_worthwhile() or feeder.has_lease) and not _is_overdue(feeder, patience)

    def _wait_s(self) -> float:
        """For a process that should answer at once: long, unless a fault may be the reason."""
        return self._timings.grace_s if self._is_well else self._timings.beat_s


def _is_overdue(feeder: _Feeder, patience: Patience) -> bool:
    return feeder.troubled_s is not None and time.monotonic() > feeder.troubled_s + patience.longest_s


def _failure(session: asyncio.Task[None]) -> str | None:
    return (
        f"a meter's session has failed: {session.exception()!r}"
        if session.done() and not session.cancelled()
        else None
    )
