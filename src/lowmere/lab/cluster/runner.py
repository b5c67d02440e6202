"""The runner of a simulation, which moves simulated time on, one round after another.

It has two ways of waiting. On one machine it injects the faults itself, so it knows whether an outcome can
come: time moves on as soon as a round is over, or at once if no majority is running, and a round is only
ever lost to a fault. On separate machines, faults come from outside and unannounced, so a `Pace` limits each
round by the wall clock.
"""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Callable, Collection
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from lowmere.core.grid.site import INTERVALS_PER_HOUR
from lowmere.core.limits.branch_parts import Links, for_farms
from lowmere.core.protocol.caps import TemporaryCap, with_other_caps
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.farm.machine import Dispatch
from lowmere.core.protocol.settings import Timings, outlook_at
from lowmere.errors import UserError
from lowmere.lab.cluster import control_messages as control
from lowmere.lab.cluster.control_server import ControlServer
from lowmere.lab.cluster.fault_injector import FaultInjector
from lowmere.lab.cluster.local import LocalCluster
from lowmere.lab.cluster.lockstep import Lockstep, Patience
from lowmere.lab.fleet.faults import Faults
from lowmere.lab.run.folder import LOGS, RunFolder
from lowmere.lab.run.scenario import (
    announced_in_mid_round,
    first_interval_of,
    price_book,
    temporary_caps,
)
from lowmere.lab.run.store_records import last_change_revision, last_look, read_operations
from lowmere.runtime.clock import INTERVAL_S
from lowmere.store import layout
from lowmere.store.catalogue import put_caps, put_holidays, put_tariff
from lowmere.store.client import Client, Put, StoreUnavailable
from lowmere.store.credentials import Register, read_register
from lowmere.store.feeder_log import persist, read_evidence

log = logging.getLogger(__name__)

LOOK_S = 0.1  # between questions about what nobody announces, such as a replica's having rejoined
START_S = 600.0
# In grace periods, which grow with the load on the machine. Nothing waits this long unless it is stuck.
REJOIN = 30
NO_QUORUM = 5  # while a replica is held down, for which the others may be right to wait
FAILOVER = 30
STRAGGLERS = 10


@dataclass(frozen=True)
class Pace:
    """The limits of a round on separate machines, in real seconds."""

    shortest_s: float
    longest_s: float  # the wait for an outcome


class Runner:
    """Runs a simulation's rounds, and files what happens in the run folder."""

    def __init__(
        self,
        run: RunFolder,
        faults: Faults,
        timings: Timings,
        server: ControlServer,
        cluster: LocalCluster,
        pace: Pace | None,
    ) -> None:
        self.has_started = False  # whether every farm and replica has once been there
        self.hours_run = 0  # or being run
        self.injector = FaultInjector(faults, cluster)
        self.lockstep = Lockstep(run, faults, timings, server, cluster, self.injector)
        self.notes: list[str] = []  # each time that a wait ran out
        self._run, self._fleet, self._faults, self._timings = run, run.fleet, faults, timings
        self._server, self._cluster, self._pace = server, cluster, pace
        self._versions = dict.fromkeys(run.fleet.site_ids, 0)  # the highest that each farm has reported
        self._admitted = set(run.fleet.site_ids)
        self._round = 0
        self._began_s: dict[int, float] = {}
        self._ended: dict[int, int] = {}  # by round, the revision of the last change before it ended
        self._decided = {feeder.feeder_id: 0 for feeder in run.fleet.feeders}  # the last round in the store
        self._stuck = False  # A majority runs, yet has no quorum: too many disks were lost, say.
        self._rejoining = False

    async def run(self, rounds: int, history: bool, on_round: Callable[[int], None]) -> None:
        """Run the rounds. `on_round` is called with 0 once all farms are connected, then after each round."""
        await self._start()
        self.has_started = True
        on_round(0)
        for round in range(1, rounds + 1):
            await self._run_round(round)
            with contextlib.suppress(StoreUnavailable):
                if self._is_up:
                    self._ended[round] = await self._cluster.ask(last_change_revision)
            on_round(round)
        await self._finish()
        if history:
            await self._record_store()

    async def _start(self) -> None:
        server = self._server
        installed = sum(len(feeder.installed_sites) for feeder in self._fleet.feeders)
        if not await server.until(lambda: len(server.connected) == installed, START_S):
            raise UserError(f"only {len(server.connected)} farms connected; see {self._run.path / LOGS}")
        await self._await_voters()
        await persist(lambda _: self._cluster.ask(self._announce))

    async def _run_round(self, round: int) -> None:
        began_s = time.monotonic()
        linked = await self._begin(round)
        await self._open(linked)
        await self._await_outcomes(linked)
        if self.injector.next_point(round):
            await self.injector.inject(round, None, None)
        if self._pace:
            self._log_progress(time.monotonic() - began_s)
            await asyncio.sleep(began_s + self._pace.shortest_s - time.monotonic())
        self.hours_run = round
        self._file_hours(await self._run_hour())
        if self.injector.has_undone_live:
            self.injector.has_undone_live = False
            await self._await_voters()

    async def _finish(self) -> None:
        """A farm may hold a version that only a healed store can vouch for."""
        if self.injector.undo(math.inf):
            await self._await_voters()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(REJOIN * self._timings.grace_s):
                while self._is_up and not await self._collect(self._decided):
                    await asyncio.sleep(LOOK_S)

    async def _record_store(self) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(REJOIN * self._timings.grace_s):
                if self._is_up:
                    look = partial(last_look, feeder_ids=self._decided)
                    self._run.add_store(await persist(lambda _: self._cluster.ask(look)))

    @property
    def _is_up(self) -> bool:
        return self._cluster.has_majority and not self._stuck

    def _expects_progress(self) -> bool:
        """Whether the cluster is worth waiting for. On separate machines, it may come back at any time."""
        return self._pace is not None or self._is_up

    async def _announce(self, client: Client) -> None:
        book = price_book(self._fleet)
        await put_tariff(client, book.days, book.terms)
        await client.txn((), [put_holidays(book.holidays)])
        for feeder_id in self._decided:
            await put_caps(client, feeder_id, temporary_caps(self._fleet, feeder_id))

    async def _announce_caps(self, interval: int) -> None:
        """Do for a cap that is announced in mid-round what `lowmere caps add` would, if the store is up."""
        if not (announced := announced_in_mid_round(self._fleet, interval)) or not self._is_up:
            return
        first, outlooks = first_interval_of(self._fleet, self._round), {}
        wait_s = STRAGGLERS * self._timings.grace_s
        for feeder in (each for each in self._fleet.feeders if each.feeder_id in announced):
            # The owner's clock may stand at the round's start.
            caps = [
                replace(cap, announced=min(cap.announced, first)) if cap.announced <= interval else cap
                for cap in temporary_caps(self._fleet, feeder.feeder_id)
            ]
            with contextlib.suppress(StoreUnavailable):
                await self._cluster.ask(partial(_store_caps, feeder.feeder_id, caps))
                outlook = outlook_at(first, feeder.cap_kw, (), caps)
                outlooks[feeder.feeder_id] = for_farms(
                    with_other_caps(outlook, feeder, caps, first), feeder, b"", Links(())
                )
        await self._server.ask_hosts(lambda _: control.AwaitInputs(outlooks, wait_s))

    async def _begin(self, round: int) -> set[str]:
        """Returns the farms that have their link in this round, and that an owner would admit."""
        self._round, now_s = round, first_interval_of(self._fleet, round) * INTERVAL_S
        faults = self._faults.for_fleet(self._fleet, round)
        await self._server.ask_hosts(
            lambda host: control.Begin(round, now_s, tuple(faults[each] for each in self._server.hosts[host]))
        )
        with contextlib.suppress(StoreUnavailable):
            if self._is_up:
                self._admitted = await self._cluster.ask(self._read_admitted)
        return {site_id for site_id, each in faults.items() if not each.cut_off} & self._admitted

    async def _read_admitted(self, client: Client) -> set[str]:
        """The farms that the operator has neither revoked nor removed."""
        admitted = set()
        for feeder in self._fleet.feeders:
            register = await read_register(client, feeder.feeder_id) or Register(feeder, {}, (0, 0))
            admitted |= {each for each in register.sites if not register.of(each).revoked}
        return admitted

    async def _run_hour(self) -> list[control.Hour]:
        longest_s = self._pace.longest_s if self._pace else FAILOVER * self._timings.grace_s
        patience = Patience(self._expects_progress, longest_s)
        for feeder_id in await self.lockstep.run_hour(self._round, patience, self._announce_caps):
            self._note(f"the live loop of feeder {feeder_id} did not resume within {longest_s:.0f} s")
        answers = (await self._server.ask_hosts(lambda _: control.EndHour())).values()
        return [hour for answer in answers if isinstance(answer, control.RanHour) for hour in answer.hours]

    def _file_hours(self, hours: list[control.Hour]) -> None:
        for hour in hours:
            site_id, adoptions = hour.site_id, list(hour.adoptions)
            if self._pace:  # A farm host that has restarted reports its farms' versions again.
                last = self._versions[site_id]
                adoptions = [on_our_clock(each) for each in adoptions if each.version != last]
                self._versions[site_id] = max(last, hour.dispatches[-1].version or 0)
            self._run.add_hour(site_id, self._round, hour.dispatches)
            self._run.add_adoptions(site_id, adoptions)
        for site_id in self._versions.keys() - {hour.site_id for hour in hours}:  # Its machine is down.
            self._run.add_hour(
                site_id, self._round, [Dispatch(0.0, None, fallback=True)] * INTERVALS_PER_HOUR
            )

    def _log_progress(self, took_s: float) -> None:
        decided = sum(last >= self._round for last in self._decided.values())
        heard = sum(last >= self._round for last in self._server.heard_round.values())
        progress = f"{decided} of {len(self._decided)} feeders decided, {heard} farms heard"
        log.info("round %d: %s, %.1f s", self._round, progress, took_s)

    def _all_saved(self, waiting: list[str]) -> bool:
        """Whether all these farms have saved the outcome. It shortens `waiting`, to be quick next time."""
        while waiting and self._server.heard_round[waiting[-1]] >= self._round:
            waiting.pop()
        return not waiting

    async def _open(self, linked: set[str]) -> None:
        """Start the round at the replicas, after undoing the faults whose time is up."""
        if self._pace:
            self._tick()
            return
        await self.injector.copy_disks(self._round)
        if not self._is_up:
            # The clock moves first, or the replicas would come back to an hour that the farms have left.
            self._tick()
            if self.injector.undo(self._round):
                self._stuck, self._rejoining = False, True
            elif self._stuck:
                self._stuck = not await self._cluster.voters()
            return
        await self.injector.trim_log(self._round)
        if self.injector.undo(self._round):
            await self._await_voters()
        await self._await_farms(linked)
        self._tick()

    def _tick(self) -> None:
        round, point = self._round, self.injector.next_point(self._round)
        breakpoint = control.Breakpoint(self._fleet.feeders[0].feeder_id, round, point) if point else None
        self._began_s.setdefault(round, time.time())
        self.lockstep.clock.set(now_s := first_interval_of(self._fleet, round) * INTERVAL_S)
        self._server.tick(control.Tick(now_s, breakpoint))

    async def _await_voters(self) -> None:
        """Wait until every replica with no fault votes, so that the next fault finds none in mid-rejoin."""
        if self._pace:
            await self._server.until(lambda: self._cluster.sound == self._cluster.replicas, None)
            return
        self._rejoining = False
        await self.injector.kill_in_mid_rejoin(self._round)
        began_s = time.monotonic()
        while self._cluster.has_majority:
            voters = await self._cluster.voters()
            if len(voters) == len(self._cluster.sound):
                return
            hopeful = voters or self._cluster.sound == self._cluster.replicas
            if time.monotonic() > began_s + (REJOIN if hopeful else NO_QUORUM) * self._timings.grace_s:
                self._note(f"only {len(voters)} of {len(self._cluster.sound)} running replicas have a quorum")
                self._stuck = not voters
                return
            await self._server.until(lambda: False, LOOK_S)

    async def _await_farms(self, linked: set[str]) -> None:
        server = self._server

        def missing() -> list[str]:
            """A farm that is to crash in this round may already have done so, while catching up."""
            return [each for each in linked - server.connected if server.heard_round[each] < self._round]

        if not await server.until(lambda: not missing(), STRAGGLERS * self._timings.grace_s):
            self._note(f"{len(missing())} farms did not connect")

    async def _await_outcomes(self, linked: set[str]) -> None:
        if self._rejoining:
            await self._await_voters()
        server, timings, round = self._server, self._timings, self._round
        waiting = list(linked)
        all_saved = partial(self._all_saved, waiting)
        allowed_s = timings.upload_window_s + timings.check_window_s + FAILOVER * timings.grace_s
        allowed_s = self._pace.longest_s if self._pace else allowed_s
        ends_s = time.monotonic() + allowed_s
        while self._expects_progress() and (
            undecided := [each for each, last in self._decided.items() if last < round]
        ):
            if time.monotonic() > ends_s:
                self._note(f"no outcome for feeder {undecided[0]} within {allowed_s:.0f} s")
                self._stuck = not self._pace and not await self._cluster.voters()
                return
            if all_saved():  # The feeders that are left have no farm to tell us.
                await server.until(lambda: server.held, LOOK_S)
            else:
                await server.until(
                    lambda: server.held or all_saved(), timings.grace_s / (2 if self._pace else 1)
                )
            if server.held:
                await self._inject_at_breakpoint()
                ends_s = time.monotonic() + allowed_s
            else:
                await self._collect(undecided)
        if self._pace:  # A farm's machine may be down.
            await server.until(all_saved, timings.grace_s)
            return
        # An owner that is held after its commit has an outcome in the store, but has told nobody.
        while self._is_up and (not all_saved() or server.held):
            if not await server.until(lambda: server.held or all_saved(), FAILOVER * timings.grace_s):
                self._note(f"farm {waiting[-1]} did not hear the outcome")
                return
            if server.held:
                await self._inject_at_breakpoint()

    async def _inject_at_breakpoint(self) -> None:
        worker, held = self._server.held.pop(0)
        if held.round == self._round:
            await self.injector.inject(held.round, held.point, self._cluster.replicas[worker.replica])
            self._tick()
        worker.channel.send(control.Release())

    async def _collect(self, feeder_ids: Collection[str]) -> bool:
        """Copy new evidence from the store, which lets it expire. Says whether the store answered."""
        try:
            for feeder_id in feeder_ids:
                read = partial(read_evidence, feeder_id=feeder_id, first_round=self._decided[feeder_id] + 1)
                for evidence in await self._cluster.ask(read):
                    self._run.add_round(evidence, self._began_s[evidence.round])
                    self._decided[feeder_id] = evidence.round
            look = partial(
                read_operations, feeder_ids=self._decided, known=self._run.operations, ended=self._ended
            )
            self._run.add_operations(await self._cluster.ask(look))
        except StoreUnavailable:
            return False
        return True

    def _note(self, what: str) -> None:
        self.notes.append(f"round {self._round}: {what}")


async def _store_caps(feeder_id: str, caps: list[TemporaryCap], client: Client) -> None:
    await client.txn((), [Put(layout.FeederKeys(feeder_id).caps, encode(caps)), Put(layout.NOTICE, b"")])


def on_our_clock(adoption: control.Adoption) -> control.Adoption:
    """An adoption of this round, timed by our wall clock. The farm's may be out by whole intervals."""
    error_s = INTERVAL_S * round((adoption.held_s - time.time()) / INTERVAL_S)
    return replace(adoption, held_s=adoption.held_s - error_s)
