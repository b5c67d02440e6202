"""A faults file's replica events: when each is due, whom it hits, and when it is undone."""

import asyncio
import random
import time
from typing import NamedTuple

from lowmere.fleet.faults import Event, Faults
from lowmere.sim.cluster import Cluster, Replica
from lowmere.sim.cues import Point

ROLLBACK_ROUNDS = 3  # the age of the disk that a rollback brings back
ELECTION_S = 10.0

_POINTS = {"collect": Point.COLLECT, "merge": Point.MERGE, "check": Point.CHECK}


class Strike(NamedTuple):
    """An event as it happened."""

    round: int
    do: str
    replicas: list[int]
    point: str | None  # None if the round never got as far as its phase
    rounds: int
    struck_s: float


class Strikes:
    def __init__(self, faults: Faults, cluster: Cluster) -> None:
        self.history: list[Strike] = []
        self._cluster = cluster
        draw = random.Random(faults.seed)
        self._pending = [(event, _point_of(event, draw)) for event in faults.replica_events]
        self._active: list[tuple[Event, list[Replica]]] = []
        self._copies: set[int] = set()  # the rounds at whose start the disks were copied
        self._owner = cluster.replicas[0]  # the last known

    def next_point(self, round: int) -> Point | None:
        return min((point for event, point in self._pending if event.round == round), default=None)

    async def copy_disks(self, round: int) -> None:
        """Every replica's, since nobody knows yet who will be the owner or the leader."""
        wanted = {_copy_round(event) for event, _ in self._pending if event.do == "rollback"}
        for replica in self._cluster.replicas:
            for old in self._copies - wanted:
                replica.forget_copy(old)
            if round in wanted:
                await replica.copy_disk(round)
        self._copies = wanted & (self._copies | {round})

    async def strike(self, round: int, reached: Point | None, owner: Replica | None) -> None:
        """Those that are due by this point of the round; with None, all that are left."""
        self._owner = owner or self._owner
        due = [each for each in self._pending if each[0].round == round and each[1] <= (reached or each[1])]
        hits = [(event, await self._victims(event)) for event, _ in due]
        self._pending = [each for each in self._pending if each not in due]
        self._active += hits
        struck_s = time.time()
        self._enforce()
        for event, victims in hits:
            for victim in victims:
                if event.do == "wipe":
                    victim.wipe()
                elif event.do == "rollback":
                    victim.roll_back(_copy_round(event))
            numbers, point = [victim.number for victim in victims], reached.name.lower() if reached else None
            self.history.append(Strike(round, event.do, numbers, point, event.rounds, struck_s))

    def undo(self, round: float) -> bool:
        """Those whose time is up when `round` starts. Says whether there were any."""
        before = len(self._active)
        self._active = [(event, hit) for event, hit in self._active if event.round + event.rounds > round]
        if len(self._active) < before:
            self._enforce()
        return len(self._active) < before

    def _enforce(self) -> None:
        replicas = self._cluster.replicas
        faults = {each: {event.do for event, hit in self._active if each in hit} for each in replicas}
        self._cluster.switchboard.isolate(each.number for each in replicas if "isolate" in faults[each])
        for replica in replicas:
            replica.suffer(faults[replica])

    async def _victims(self, event: Event) -> list[Replica]:
        if event.replica == "all":
            return self._cluster.replicas
        if event.replica == "owner":
            return [self._owner]
        if event.replica == "store_leader":
            return [await self._leader()]
        return [self._cluster.replicas[event.replica]]

    async def _leader(self) -> Replica:
        """A cluster that is down has none, and then the last owner stands in."""
        ends_s = time.monotonic() + ELECTION_S
        while self._cluster.has_majority and time.monotonic() < ends_s:
            for replica, status in (await self._cluster.voters()).items():
                if status.is_leader:
                    return replica
            await asyncio.sleep(0.05)
        return self._owner


def _point_of(event: Event, draw: random.Random) -> Point:
    if event.phase != "publish":
        return _POINTS[event.phase]
    committed = draw.choice((False, True)) if event.committed is None else event.committed
    return Point.AFTER_COMMIT if committed else Point.BEFORE_COMMIT


def _copy_round(event: Event) -> int:
    return max(event.round - ROLLBACK_ROUNDS, 1)
