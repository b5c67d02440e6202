"""A faults file's replica events: when each is due, whom it hits, and when it is undone."""

import asyncio
import random
import time
from typing import NamedTuple

from msgspec.structs import replace

from lowmere.lab.cluster.control_messages import FaultPoint
from lowmere.lab.cluster.local import LocalCluster, Replica, ReplicaPart
from lowmere.lab.fleet.faults import Faults, ReplicaAction, ReplicaEvent, copy_round
from lowmere.store.client import Client, Put
from lowmere.store.feeder_log import persist

ELECTION_S = 10.0
LEARNER_S = 60.0  # how long a replica may take to come back as a learner
KEPT_ENTRIES = 5000  # of its log, which etcd keeps behind a snapshot
FILLER_WRITERS = 32
LATEST_LIVE_S = 3000  # into the hour, if the seed chooses: the takeover should fit into what is left

_PARTS: dict[ReplicaAction, ReplicaPart] = {"kill_worker": "worker", "kill_store": "store"}
_POINTS = {"collect": FaultPoint.COLLECT, "merge": FaultPoint.MERGE, "check": FaultPoint.CHECK}


class InjectedFault(NamedTuple):
    """A replica event as it happened. `struck_s` is by the wall clock."""

    round: int
    do: str
    replicas: list[int]
    point: str | None  # None if the round never got as far as its phase
    rounds: int
    struck_s: float
    at_s: float | None = None  # simulated seconds into the hour, in the phase "live"


class FaultInjector:
    """Injects a faults file's replica events into a cluster when they are due, and undoes them later."""

    def __init__(self, faults: Faults, cluster: LocalCluster) -> None:
        self.history: list[InjectedFault] = []
        self.has_undone_live = False  # since the runner last waited for replicas to rejoin
        self._cluster = cluster
        draw = random.Random(faults.seed)
        in_round = [event for event in faults.replica_events if event.phase != "live"]
        self._pending = [(event, _point_of(event, draw)) for event in in_round]
        self._pending_live = [_timed(event, draw) for event in faults.replica_events if event.phase == "live"]
        self._active: list[tuple[ReplicaEvent, list[Replica]]] = []
        self._copies: set[int] = set()  # the rounds at whose start the disks were copied
        self._owner = cluster.replicas[0]  # the last known
        self._ended: list[tuple[ReplicaEvent, list[Replica]]] = []  # and their replicas have yet to rejoin
        self._log_is_trimmed = False

    def next_point(self, round: int) -> FaultPoint | None:
        """The earliest point of this round at which a fault is still due, if any is."""
        return min((point for event, point in self._pending if event.round == round), default=None)

    async def copy_disks(self, round: int) -> None:
        """Copy the disks for a later rollback: every replica's, since nobody knows yet whom it will hit."""
        pending = [*(event for event, _ in self._pending), *self._pending_live]
        wanted = {copy_round(event) for event in pending if event.do == "rollback"}
        for replica in self._cluster.replicas:
            for old in self._copies - wanted:
                replica.forget_copy(old)
            if round in wanted:
                await replica.copy_disk_paused(round)
        self._copies = wanted & (self._copies | {round})

    async def inject(self, round: int, reached: FaultPoint | None, owner: Replica | None) -> None:
        """Inject the faults that are due by this point of the round; with None, all that are left."""
        self._owner = owner or self._owner
        due = [each for each in self._pending if each[0].round == round and each[1] <= (reached or each[1])]
        self._pending = [each for each in self._pending if each not in due]
        await self._apply([event for event, _ in due], reached.name.lower() if reached else None)

    async def inject_live(self, round: int, into_s: float, owner: Replica | None) -> bool:
        """Inject the "live" events that are due this far into the round's hour. Says whether any was."""
        self._owner = owner or self._owner
        if due := [each for each in self._pending_live if each.round == round and (each.at_s or 0) <= into_s]:
            self._pending_live = [each for each in self._pending_live if each not in due]
            await self._apply(due, "live")
        return bool(due)

    def undo_live(self, round: int, into_s: float) -> bool:
        """Undo those whose `for_s` is up this many seconds into the round's hour. Says whether any was."""
        ended = [
            (event, hit)
            for event, hit in self._active
            if event.round == round and event.for_s and (event.at_s or 0) + event.for_s <= into_s
        ]
        if ended:
            self.has_undone_live = True
            self._active = [each for each in self._active if each not in ended]
            self._enforce()
        return bool(ended)

    async def _apply(self, events: list[ReplicaEvent], point: str | None) -> None:
        hits = [(event, await self._victims(event)) for event in events]
        self._active += hits
        struck_s = time.time()
        self._enforce()
        for event, victims in hits:
            for victim in victims:
                if event.do == "wipe":
                    victim.wipe()
                elif event.do == "rollback":
                    victim.roll_back(copy_round(event))
                elif event.do in _PARTS:
                    victim.kill_only(_PARTS[event.do])
            numbers = [victim.number for victim in victims]
            self.history.append(
                InjectedFault(event.round, event.do, numbers, point, event.rounds, struck_s, event.at_s)
            )

    def undo(self, round: float) -> bool:
        """Undo the faults whose time is up when `round` starts. Says whether there were any."""
        self._ended = [(event, hit) for event, hit in self._active if event.round + event.rounds <= round]
        self._active = [each for each in self._active if each not in self._ended]
        if self._ended:
            self._enforce()
        return bool(self._ended)

    async def trim_log(self, round: int) -> None:
        """Fill etcd's log until it is compacted, if a fault asks for that. Later rejoins need a snapshot."""
        if self._log_is_trimmed or not any(event.by_snapshot for event, _ in self._active):
            return
        began_s, entries = time.time(), KEPT_ENTRIES + self._cluster.replicas[0].member.snapshot_entries

        async def fill() -> None:
            for _ in range(entries // FILLER_WRITERS + 1):
                await persist(lambda _: self._cluster.ask(_write_filler))

        await asyncio.gather(*(fill() for _ in range(FILLER_WRITERS)))
        self._log_is_trimmed = True
        self.history.append(InjectedFault(round, "trim_log", [], None, 0, began_s))

    async def kill_in_mid_rejoin(self, round: int) -> None:
        """Inject the `mid_rejoin` faults. A rejoin that is over too soon to be seen is left alone."""
        while self._ended:
            event, (learner, *_) = self._ended.pop()
            if not event.mid_rejoin or not self._cluster.has_majority:
                continue
            victim = await self._leader() if event.mid_rejoin == "voter" else learner
            if await self._becomes_learner(learner):
                victim.kill_only("store" if event.mid_rejoin == "store" else "supervisor")
                do = f"kill_{event.mid_rejoin}"
                self.history.append(InjectedFault(round, do, [victim.number], "mid_rejoin", 0, time.time()))

    async def _becomes_learner(self, replica: Replica) -> bool:
        ends_s, member = time.monotonic() + LEARNER_S, replica.member
        while not replica.faults and time.monotonic() < ends_s:
            status = (await self._cluster.link.survey([replica.peer], member.cluster_id)).get(member.name)
            if status and status.state in ("catching_up", "voting"):
                return status.state == "catching_up"
            await asyncio.sleep(0.01)
        return False

    def _enforce(self) -> None:
        replicas = self._cluster.replicas
        faults = {each: {event.do for event, hit in self._active if each in hit} for each in replicas}
        self._cluster.proxy.cut(
            mute=(each.number for each in replicas if faults[each] & {"isolate", "mute"}),
            deaf=(each.number for each in replicas if faults[each] & {"isolate", "deafen"}),
        )
        for replica in replicas:
            replica.suffer(faults[replica] - _PARTS.keys())

    async def _victims(self, event: ReplicaEvent) -> list[Replica]:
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


async def _write_filler(client: Client) -> None:
    await client.txn([], [Put("filler", b"")])


def _timed(event: ReplicaEvent, draw: random.Random) -> ReplicaEvent:
    """The event, with the second of its hour at which it is due."""
    return replace(event, at_s=draw.randrange(LATEST_LIVE_S)) if event.at_s is None else event


def _point_of(event: ReplicaEvent, draw: random.Random) -> FaultPoint:
    if event.phase != "publish":
        return _POINTS[event.phase]
    committed = draw.choice((False, True)) if event.committed is None else event.committed
    return FaultPoint.AFTER_COMMIT if committed else FaultPoint.BEFORE_COMMIT
