"""Stepping simulated time, one round after another.

Time moves on as soon as a round is over, or at once if no majority is running. Otherwise the director waits,
so that a round is only ever lost to a fault, and never to its own haste.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Collection
from functools import partial

from lowmere.clock import INTERVAL_S
from lowmere.errors import UserError
from lowmere.lab.cluster import control_messages
from lowmere.lab.cluster.control_server import ControlServer
from lowmere.lab.cluster.fault_injector import FaultInjector
from lowmere.lab.cluster.local import LocalCluster
from lowmere.lab.cluster.lockstep import Lockstep, Patience
from lowmere.lab.fleet.faults import Faults
from lowmere.lab.run.final_store_state import last_look
from lowmere.lab.run.folder import LOGS, RunFolder
from lowmere.lab.run.operations import last_change_revision, read_operations
from lowmere.lab.run.scenario import first_interval_of, tariff_days, temporary_caps
from lowmere.protocol.settings import Timings
from lowmere.store.catalogue import put_caps, put_tariff
from lowmere.store.client import Client, StoreUnavailable
from lowmere.store.feeder_log import persist, read_evidence

LOOK_S = 0.1  # between questions about what nobody announces, such as a replica's having rejoined
START_S = 600.0
# In grace periods, which grow with the load on the machine. Nothing waits this long unless it is stuck.
REJOIN = 30
NO_QUORUM = 5  # while a replica is held down, for which the others may be right to wait
FAILOVER = 30
STRAGGLERS = 10


class Runner:
    def __init__(
        self, run: RunFolder, faults: Faults, timings: Timings, stage: ControlServer, cluster: LocalCluster
    ) -> None:
        self.strikes = FaultInjector(faults, cluster)
        self.lockstep = Lockstep(run, faults, timings, stage, cluster)
        self.notes: list[str] = []  # each time that a wait ran out
        self._run, self._fleet, self._faults, self._timings = run, run.fleet, faults, timings
        self._stage, self._cluster = stage, cluster
        self._round = 0
        self._began_s: dict[int, float] = {}
        self._ended: dict[int, int] = {}  # by round, the revision of the last change before it ended
        self._decided = {feeder.feeder_id: 0 for feeder in run.fleet.feeders}  # the last round in the store
        self._stuck = False  # A majority runs, yet has no quorum: too many disks were lost, say.
        self._rejoining = False

    async def run(self, rounds: int, history: bool, on_round: Callable[[int], None]) -> None:
        """`on_round` is called with 0 once all farms are connected, and then after each round."""
        await self._start()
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
        stage = self._stage
        if not await stage.until(lambda: len(stage.connected) == len(self._fleet.site_ids), START_S):
            raise UserError(f"only {len(stage.connected)} farms connected; see {self._run.path / LOGS}")
        await self._await_voters()
        await persist(lambda _: self._cluster.ask(self._announce))

    async def _run_round(self, round: int) -> None:
        linked = await self._begin(round)
        await self._open(linked)
        await self._await_outcomes(linked)
        if self.strikes.next_point(round):
            await self.strikes.strike(round, None, None)
        for hour in await self._run_hour():
            self._run.add_hour(hour.site_id, round, hour.dispatches)
            self._run.add_adoptions(hour.site_id, hour.adoptions)
        if self.strikes.has_undone_live:
            self.strikes.has_undone_live = False
            await self._await_voters()

    async def _finish(self) -> None:
        """A farm may hold a version that only a healed store can vouch for."""
        if self.strikes.undo(math.inf):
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

    async def _announce(self, client: Client) -> None:
        await put_tariff(client, tariff_days(self._fleet))
        for feeder_id in self._decided:
            await put_caps(client, feeder_id, temporary_caps(self._fleet, feeder_id))

    async def _begin(self, round: int) -> set[str]:
        """Returns the farms that have their link in this round."""
        self._round, now_s = round, first_interval_of(self._fleet, round) * INTERVAL_S
        faults = {site_id: self._faults.for_site(site_id, round) for site_id in self._fleet.site_ids}
        await self._stage.tell_hosts(
            lambda sites: control_messages.Begin(round, now_s, tuple(faults[site_id] for site_id in sites))
        )
        return {site_id for site_id, each in faults.items() if not each.cut_off}

    async def _run_hour(self) -> list[control_messages.Hour]:
        patience = self._patience()
        for feeder_id in await self.lockstep.run_hour(self._round, self.strikes, patience):
            self._note(
                f"the live loop of feeder {feeder_id} did not resume within {patience.longest_s:.0f} s"
            )
        cue = control_messages.RunHour(first_interval_of(self._fleet, self._round))
        answers = await self._stage.tell_hosts(lambda _: cue)
        return [
            hour
            for answer in answers
            if isinstance(answer, control_messages.RanHour)
            for hour in answer.hours
        ]

    def _patience(self) -> Patience:
        return Patience(lambda: self._is_up, FAILOVER * self._timings.grace_s)

    def _all_saved(self, waiting: list[str]) -> bool:
        """Takes those that have off the end of `waiting`, since it is asked after every farm's news."""
        while waiting and self._stage.heard_round[waiting[-1]] >= self._round:
            waiting.pop()
        return not waiting

    async def _open(self, linked: set[str]) -> None:
        await self.strikes.copy_disks(self._round)
        if not self._is_up:
            # The clock moves first, or the replicas would come back to an hour that the farms have left.
            self._tick()
            if self.strikes.undo(self._round):
                self._stuck, self._rejoining = False, True
            elif self._stuck:
                self._stuck = not await self._cluster.voters()
            return
        await self.strikes.trim_log(self._round)
        if self.strikes.undo(self._round):
            await self._await_voters()
        await self._await_farms(linked)
        self._tick()

    def _tick(self) -> None:
        round, point = self._round, self.strikes.next_point(self._round)
        trap = control_messages.Breakpoint(self._fleet.feeders[0].feeder_id, round, point) if point else None
        self._began_s.setdefault(round, time.time())
        self.lockstep.clock.set(now_s := first_interval_of(self._fleet, round) * INTERVAL_S)
        self._stage.tick(control_messages.Tick(now_s, trap))

    async def _await_voters(self) -> None:
        """Every replica that no fault holds, so that the next fault does not find one in mid-rejoin."""
        self._rejoining = False
        await self.strikes.ambush_rejoins(self._round)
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
            await self._stage.until(lambda: False, LOOK_S)

    async def _await_farms(self, linked: set[str]) -> None:
        stage = self._stage

        def missing() -> list[str]:
            """A farm that is to crash in this round may already have done so, while catching up."""
            return [each for each in linked - stage.connected if stage.heard_round[each] < self._round]

        if not await stage.until(lambda: not missing(), STRAGGLERS * self._timings.grace_s):
            self._note(f"{len(missing())} farms did not connect")

    async def _await_outcomes(self, linked: set[str]) -> None:
        if self._rejoining:
            await self._await_voters()
        stage, timings, round = self._stage, self._timings, self._round
        waiting = list(linked)
        all_saved = partial(self._all_saved, waiting)
        allowed_s = timings.upload_window_s + timings.check_window_s + FAILOVER * timings.grace_s
        ends_s = time.monotonic() + allowed_s
        while self._is_up and (undecided := [each for each, last in self._decided.items() if last < round]):
            if time.monotonic() > ends_s:
                self._note(f"no outcome for feeder {undecided[0]} within {allowed_s:.0f} s")
                self._stuck = not await self._cluster.voters()
                return
            if all_saved():  # The feeders that are left have no farm to tell us.
                await stage.until(lambda: stage.held, LOOK_S)
            else:
                await stage.until(lambda: stage.held or all_saved(), timings.grace_s)
            if stage.held:
                await self._strike()
                ends_s = time.monotonic() + allowed_s
            else:
                await self._collect(undecided)
        # An owner that is held after its commit has an outcome in the store, but has told nobody.
        while self._is_up and (not all_saved() or stage.held):
            if not await stage.until(lambda: stage.held or all_saved(), FAILOVER * timings.grace_s):
                self._note(f"farm {waiting[-1]} did not hear the outcome")
                return
            if stage.held:
                await self._strike()

    async def _strike(self) -> None:
        replica, worker, held = self._stage.held.pop(0)
        if held.round == self._round:
            await self.strikes.strike(held.round, held.point, self._cluster.replicas[replica])
            self._tick()
        worker.send(control_messages.Release())

    async def _collect(self, feeder_ids: Collection[str]) -> bool:
        """As we go, since the store lets old evidence expire. Says whether the store answered."""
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
