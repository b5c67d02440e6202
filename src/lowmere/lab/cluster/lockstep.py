"""Stepping every feeder's farms, meters and owner together through an hour. In each step:

    farms      set their batteries
    meters     send their readings
    farms      send the reports that are due
    exchange   owners and farms take turns to handle what the others have sent, until nothing is on its way
    timers     the clock moves to an owner's next timer within the step, and the last two are repeated

Only the time and counts of messages go through the runner. The messages use their real connections.

While all is well, the next step follows at once, and a slow process is waited for. While a feeder has no
sound owner, simulated time is slowed, so that a takeover can outlast a grant. While farms look for the new
owner it waits for their timeouts, which are in real seconds. So is a replaced owner's lease, and time stands
still while that runs out. Every wait has a limit, so no fault can stop time.
"""

import asyncio
import contextlib
import itertools
import math
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from lowmere.client.meter_session import MeterSession
from lowmere.core.grid.site import INTERVALS_PER_HOUR
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.live.ledger import OVERLAP_S
from lowmere.core.live.status import LiveStatus
from lowmere.core.protocol.settings import Timings
from lowmere.lab.cluster import control_messages as control
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.lab.cluster.control_server import ControlServer, WorkerProcess
from lowmere.lab.cluster.fault_injector import FaultInjector
from lowmere.lab.cluster.local import LocalCluster, Replica
from lowmere.lab.fleet.faults import Faults
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.plant.feeder_load import STEP_S, FeederLoad, feeder_loads
from lowmere.lab.plant.feeder_meter import SimulatedMeters, meter_names
from lowmere.lab.plant.signal_log import signal_row
from lowmere.lab.run.folder import NODES, RunFolder
from lowmere.lab.run.history import History, MetersRead, OwnerSeen
from lowmere.lab.run.scenario import first_interval_of
from lowmere.meter.config import read_meter_config
from lowmere.provision.folders import write_meter
from lowmere.provision.keys import CoopKeys

TROUBLED_SPEED = 20  # simulated seconds in a real one, while a feeder has no sound owner
MOST_EXCHANGES = 20  # at one moment; far more than any protocol needs
_NOT_OWNED = control.Ownership(0, has_lease=False, wants_readings=False)


class Patience(NamedTuple):
    """How long time is slowed for a feeder that has no working live loop."""

    is_worthwhile: Callable[[], bool]  # False if no owner can come, as with no majority running
    longest_s: float  # real seconds in a row, after which the rest of the hour goes at full speed


@dataclass(eq=False)
class _Feeder:
    feeder_id: str
    load: FeederLoad
    meters: SimulatedMeters
    sessions: dict[str, MeterSession] = field(default_factory=dict)  # by meter id
    worker: WorkerProcess | None = None  # the owner with the newest fence, if any gave the last answer
    owner: Replica | None = None  # that worker's
    ownership: control.Ownership = _NOT_OWNED
    fence: int | None = None  # of the last such owner
    overlap_ends_s: float = 0.0  # real time; until when a replaced owner may still hold its lease
    troubled_s: float | None = None  # real time; since when its live loop has not worked
    statuses: list[LiveStatus] = field(default_factory=list)  # in the interval so far
    readings: list[tuple[str, float, float]] = field(default_factory=list)  # likewise

    @property
    def has_sound_owner(self) -> bool:
        return self.owner is not None and not self.owner.faults


def meter_ids(fleet: Fleet) -> dict[str, tuple[str, ...]]:
    """The meters that a simulation's cluster starts with, by feeder."""
    return {feeder.feeder_id: meter_names(feeder) for feeder in fleet.feeders if feeder.metered}


class Lockstep:
    """Runs a fleet's hours. Its meters are connected inside `connected`."""

    def __init__(
        self,
        run: RunFolder,
        faults: Faults,
        timings: Timings,
        server: ControlServer,
        cluster: LocalCluster,
        injector: FaultInjector,
    ) -> None:
        self._run, self._timings, self._injector = run, timings, injector
        self._server, self._cluster = server, cluster
        # The meters'. It moves with the workers', and never after: a reading is dated by both.
        self.clock = SimulatedClock(server.now_s)
        loads = feeder_loads(run.fleet, faults)
        self._feeders = {
            each.feeder_id: _Feeder(each.feeder_id, load, SimulatedMeters(each, faults, load))
            for each in run.fleet.feeders
            for load in [loads[each.feeder_id]]
        }
        self._history = History(None, None)
        self._host_of = {site_id: host for host, site_ids in enumerate(server.hosts) for site_id in site_ids}
        self._feeder_of = {each: self._feeders[run.fleet.feeder_of(each).feeder_id] for each in self._host_of}
        self._sent_by_farms: dict[str, int] = {}  # counts that their owners have yet to be told

    @contextlib.asynccontextmanager
    async def connected(self, keys: CoopKeys, history_folder: str | None) -> AsyncIterator[None]:
        """Make each meter's folder, and keep its real session to the cluster going."""
        numbers = itertools.count()
        for feeder in self._run.fleet.feeders:
            feeder_id, sessions = feeder.feeder_id, self._feeders[feeder.feeder_id].sessions
            for meter_id in meter_names(feeder):
                folder = self._run.path / NODES / f"meter-{next(numbers)}"
                path = write_meter(folder, keys, feeder_id, feeder.cap_kw, meter_id, self._cluster.servers)
                config = read_meter_config(path)
                sessions[meter_id] = MeterSession(
                    config.replicas, config.tls.client(), self.clock, config.replica_list_cache()
                )
        self._history = History(history_folder, None)
        every = [session for feeder in self._feeders.values() for session in feeder.sessions.values()]
        tasks = [asyncio.create_task(session.run()) for session in every]
        self._server.watches.append(lambda: next(filter(None, map(_failure, tasks)), None))
        try:
            yield
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    async def run_hour(
        self, round: int, patience: Patience, before: Callable[[int], Awaitable[None]]
    ) -> list[str]:
        """Step through the round's hour, calling `before` with each interval.

        Returns the feeders that ran out of patience.
        """
        start_s = first_interval_of(self._run.fleet, round) * INTERVAL_S
        feeders, given_up = self._feeders.values(), set()
        for feeder in feeders:
            feeder.troubled_s = None if patience.is_worthwhile() else time.monotonic()
        await self._exchange(start_s, list(self._server.workers))  # what the round has left on its way
        for into_s in range(0, INTERVALS_PER_HOUR * INTERVAL_S, STEP_S):
            if into_s % INTERVAL_S == 0:
                await before((start_s + into_s) // INTERVAL_S)
            if (overlap_s := max(feeder.overlap_ends_s for feeder in feeders) - time.monotonic()) > 0:
                await asyncio.sleep(overlap_s)
            began_s = time.monotonic()
            await self._inject(round, into_s)
            if self._injector.undo_live(round, into_s):
                self._doubt_faulty_owners()
            await self._step(start_s + into_s, patience, partial(self._inject, round, into_s + STEP_S - 1))
            troubled = [feeder for feeder in feeders if feeder.troubled_s is not None]
            if any(self._is_awaited(feeder, patience) for feeder in troubled):
                await asyncio.sleep(began_s + STEP_S / TROUBLED_SPEED - time.monotonic())
            given_up |= {feeder.feeder_id for feeder in troubled if _is_overdue(feeder, patience)}
        return sorted(given_up)

    async def step_farms_alone(self, start_s: float) -> None:
        """Take a step with no live loop. Farms still meter and dispatch, so the run's record is whole."""
        await self._step_farms(float(start_s))
        for feeder in self._feeders.values():
            self._file(feeder, start_s)

    async def _inject(self, round: int, into_s: int) -> None:
        first = next(iter(self._feeders.values()))
        if await self._injector.inject_live(round, into_s, first.owner):
            self._doubt_faulty_owners()

    async def _step(
        self, start_s: float, patience: Patience, mid_step: Callable[[], Awaitable[None]]
    ) -> None:
        """`mid_step` is called whenever the owners have just sent something, and at the step's end."""
        feeders, now_s = self._feeders.values(), float(start_s)
        workers = self._set_time(now_s)
        metered = [feeder for feeder in feeders if feeder.sessions]
        battery_kw = await self._step_farms(now_s)
        await self._server.await_workers(self._answer_s)
        sending = (self._send_readings(each, now_s, battery_kw[each.feeder_id], patience) for each in metered)
        is_taken = dict(zip(metered, await asyncio.gather(*sending), strict=True))
        await self._exchange(now_s, workers, mid_step)
        while now_s < (timer_s := _next_timer_s(workers)) < start_s + STEP_S:
            self._tell_time(workers, now_s := timer_s)
            await self._server.await_workers(self._answer_s)
            await self._exchange(now_s, workers, mid_step)
        await mid_step()
        for worker in workers:
            self._server.tell_worker(worker, control.AskStatus(now_s))
        await self._server.await_workers(self._answer_s)
        for feeder in feeders:
            self._file(feeder, start_s)
            if feeder.has_sound_owner and feeder.ownership.has_lease and is_taken.get(feeder, True):
                feeder.troubled_s = None
            elif feeder.troubled_s is None:
                feeder.troubled_s = time.monotonic()

    def _set_time(self, now_s: float) -> list[WorkerProcess]:
        """Move the replicas' and meters' clocks. Returns the workers that take part in the step."""
        server, feeders = self._server, self._feeders.values()
        self.clock.set(now_s)
        server.set_time(now_s)
        owners = {feeder.worker for feeder in feeders}
        workers = [worker for worker in server.workers if worker in owners or not self._is_well]
        self._tell_time(workers, now_s)
        for worker in server.workers.difference(workers):
            server.tell_worker(worker, control.SetTime(now_s))  # It may become an owner at any moment.
        return workers

    def _tell_time(self, workers: Collection[WorkerProcess], now_s: float) -> None:
        """Await their answers before any reading or report is sent, or it could come from their future."""
        load_steps_kw = {each.feeder_id: each.load.unreported_kw(now_s) for each in self._feeders.values()}
        for worker in workers:
            self._server.tell_worker(worker, control.StepTime(now_s, load_steps_kw))

    @property
    def _is_well(self) -> bool:
        return all(feeder.troubled_s is None for feeder in self._feeders.values())

    async def _step_farms(self, now_s: float) -> dict[str, float]:
        """Returns each feeder's battery power."""
        fences = {
            each.feeder_id: each.ownership.fence for each in self._feeders.values() if each.has_sound_owner
        }
        step = control.RunStep(now_s, fences, self._cluster.faulty_relays())
        battery_kw = dict.fromkeys(self._feeders, 0.0)
        for answer in self._take(await self._server.ask_hosts(lambda _: step)):
            for feeder_id, kw in answer.battery_kw.items():
                battery_kw[feeder_id] += kw
        return battery_kw

    async def _exchange(
        self,
        now_s: float,
        workers: Collection[WorkerProcess],
        on_sent: Callable[[], Awaitable[None]] | None = None,
    ) -> None:
        """Let owners and farms take turns, until each has handled all that the other has sent."""
        self._take(await self._server.ask_hosts(lambda _: control.SendReports(now_s)))
        for _ in range(MOST_EXCHANGES):
            if not (sent_by_host := await self._ask_owners(now_s, workers)):
                return
            if on_sent:
                await on_sent()
            await self._ask_farms(now_s, sent_by_host)
            if not self._sent_by_farms:
                return

    async def _ask_owners(
        self, now_s: float, workers: Collection[WorkerProcess]
    ) -> dict[int, dict[str, int]]:
        """Returns the counts of what the owners have sent, by farm host."""
        sent_by_worker: defaultdict[WorkerProcess | None, dict[str, int]] = defaultdict(dict)
        for site_id, count in self._sent_by_farms.items():
            sent_by_worker[self._feeder_of[site_id].worker][site_id] = count
        self._sent_by_farms = {}
        for worker in workers:
            exchange = control.Exchange(now_s, sent_by_worker[worker], self._wait_s(worker) / 2)
            self._server.tell_worker(worker, exchange)
        await self._server.await_workers(self._answer_s)
        self._find_owners(workers)
        sent_by_host: defaultdict[int, dict[str, int]] = defaultdict(dict)
        for worker in workers:
            for site_id, count in worker.answer.sent.items():
                if site_id in self._host_of and self._feeder_of[site_id].worker is worker:
                    sent_by_host[self._host_of[site_id]][site_id] = count
        return sent_by_host

    async def _ask_farms(self, now_s: float, sent_by_host: dict[int, dict[str, int]]) -> None:
        owners = (feeder.worker for feeder in self._feeders.values() if feeder.worker)
        wait_s = min(map(self._wait_s, owners), default=0.0)
        asking = self._server.ask_hosts(
            lambda host: control.Exchange(now_s, sent_by_host[host], wait_s), sent_by_host
        )
        self._take(await asking)

    def _take(self, answers: dict[int, control.HostAnswer]) -> list[control.RanStep]:
        """Note what the hosts have sent."""
        steps = [answer for answer in answers.values() if isinstance(answer, control.RanStep)]
        for answer in steps:
            self._sent_by_farms |= answer.sent
        return steps

    async def _send_readings(
        self, feeder: _Feeder, now_s: float, battery_kw: float, patience: Patience
    ) -> bool:
        """Whether an owner took what the meters had to send. A revoked meter has nothing to wait for."""
        is_taken: dict[str, bool] = {}
        for meter_id, measured_s, kw in feeder.meters.read(now_s, battery_kw):
            session = feeder.sessions[meter_id]
            feeder.readings.append((meter_id, measured_s, kw))
            if feeder.owner and not feeder.ownership.wants_readings:
                session.send(measured_s, kw)  # It keeps this to itself, to compare with the next sum.
                continue
            if feeder.troubled_s is None and all(is_taken.values()):
                wait_s = self._timings.grace_s
            else:
                wait_s = self._timings.beat_s if session.owner or self._is_awaited(feeder, patience) else 0
            is_taken[meter_id] = await session.deliver(measured_s, kw, wait_s) or bool(session.refusal)
        return all(is_taken.values())

    def _file(self, feeder: _Feeder, now_s: float) -> None:
        """Note the owner's status after a step, and file the interval if that was its last."""
        if feeder.worker and (status := feeder.worker.answer.statuses.get(feeder.feeder_id)):
            feeder.statuses.append(status)
        if (now_s + STEP_S) % INTERVAL_S == 0:
            self._run.add_signal(feeder.feeder_id, int(now_s // INTERVAL_S), signal_row(feeder.statuses))
            if feeder.readings:
                self._history.add(MetersRead("", time.time(), feeder.feeder_id, feeder.readings))
            feeder.statuses, feeder.readings = [], []

    def _find_owners(self, workers: Collection[WorkerProcess]) -> None:
        """From these workers' last answers. An old owner may still think that it owns the feeder."""
        for feeder in self._feeders.values():
            claims = [
                (owned, each) for each in workers if (owned := each.answer.feeders.get(feeder.feeder_id))
            ]
            if not claims:
                feeder.worker, feeder.owner, feeder.ownership = None, None, _NOT_OWNED
                continue
            newest, worker = max(claims, key=lambda claim: claim[0].fence)
            feeder.worker, feeder.owner = worker, self._cluster.replicas[worker.replica]
            feeder.ownership = newest
            if newest.fence != feeder.fence:
                feeder.fence = newest.fence
                if any(owned.has_lease and owned.fence < newest.fence for owned, _ in claims):
                    feeder.overlap_ends_s = time.monotonic() + OVERLAP_S
                self._history.add(OwnerSeen("", time.time(), feeder.feeder_id, newest.fence))

    def _doubt_faulty_owners(self) -> None:
        for feeder in self._feeders.values():
            if feeder.troubled_s is None and not feeder.has_sound_owner:
                feeder.troubled_s = time.monotonic()

    def _is_awaited(self, feeder: _Feeder, patience: Patience) -> bool:
        """Whether time is slowed for it. An owner that is cut off still signals, until its lease ends."""
        return (patience.is_worthwhile() or feeder.ownership.has_lease) and not _is_overdue(feeder, patience)

    def _answer_s(self, worker: WorkerProcess) -> float:
        """For a worker's answer. One that is cut off gives it too, once its own waits have run out."""
        is_paused = "pause" in self._cluster.replicas[worker.replica].faults
        return self._timings.beat_s if is_paused else self._timings.grace_s

    def _wait_s(self, worker: WorkerProcess) -> float:
        """For messages between a worker and its farms: long, unless a fault may have lost them."""
        return (
            self._timings.beat_s if self._cluster.replicas[worker.replica].faults else self._timings.grace_s
        )


def _next_timer_s(workers: Collection[WorkerProcess]) -> float:
    return min((worker.answer.next_timer_s for worker in workers), default=math.inf)


def _is_overdue(feeder: _Feeder, patience: Patience) -> bool:
    return feeder.troubled_s is not None and time.monotonic() > feeder.troubled_s + patience.longest_s


def _failure(session: asyncio.Task[None]) -> str | None:
    return (
        f"a meter's session has failed: {session.exception()!r}"
        if session.done() and not session.cancelled()
        else None
    )
