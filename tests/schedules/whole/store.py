"""The model of etcd, with a member on each replica. A member answers only while it reaches a majority."""

import asyncio
import random
from collections.abc import Callable, Iterable, Sequence
from importlib.metadata import version
from urllib.parse import urlsplit

from lowmere.store.client import DEADLINE_S, Condition, Get, Operation, TxnResult
from lowmere.store.etcd.config import Peer
from lowmere.store.etcd.status import Status
from tests.schedules import etcd
from tests.schedules.whole.machines import PROCESS, Machine
from tests.schedules.whole.network import NetworkLoop

PORT = 7400
SOFTWARE = version("lowmere")


class Store(etcd.Etcd):
    def __init__(
        self, loop: NetworkLoop, on_commit: Callable[[Sequence[Condition], Sequence[Operation]], None]
    ) -> None:
        super().__init__()
        self.loop, self._on_commit = loop, on_commit
        self.members: list[Machine] = []
        self.slow_by_s = 0.0

    def apply(self, conditions, then, otherwise) -> TxnResult:
        if (result := super().apply(conditions, then, otherwise)).succeeded:
            self._on_commit(conditions, then)
        return result

    def client(
        self, url: str, tls: object, deadline_s: float | None = None, *kept: object, **options: object
    ):
        return MemberClient(self, self.loop.machines[urlsplit(url).hostname], deadline_s or DEADLINE_S)

    def reaches(self, machine: Machine, member: Machine) -> bool:
        process = member.processes["etcd"]
        return not (process.is_dead or process.pauses) and self.loop.can_reach(machine, member, PORT)

    def has_quorum(self, member: Machine) -> bool:
        return 2 * sum(self.reaches(member, other) for other in self.members) > len(self.members)

    async def survey(self, peers: Iterable[Peer], cluster_id: str) -> dict[str, Status]:
        """What the supervisors that can be reached say of their members."""
        await asyncio.sleep(0.01)
        return {
            each.name: Status(
                each.name, cluster_id, "voting" if self.has_quorum(each) else "no_quorum", software=SOFTWARE
            )
            for each in self.members
            if self.reaches(PROCESS.get().machine, each)
        }


class MemberClient(etcd.Client):
    def __init__(self, store: Store, member: Machine, deadline_s: float) -> None:
        process = PROCESS.get()
        super().__init__(
            store,
            self,
            lambda: store.reaches(process.machine, member) and store.has_quorum(member),
            lambda operations: None,
        )
        self._deadline_s, self._rng = deadline_s, random.Random(process.entropy.random())

    def transaction_delays_s(self) -> tuple[float | None, float | None]:
        """There and back; None is never. Requests and answers are lost a tenth as often as packets."""
        there_s, back_s = (
            None if self._rng.random() < self._etcd.loop.loss / 10 else self._rng.uniform(0.001, 0.01)
            for _ in range(2)
        )
        return there_s and there_s + self._etcd.slow_by_s, back_s

    async def txn(self, conditions, then, otherwise=(), deadline_s: float | None = None) -> TxnResult:
        return await super().txn(conditions, then, otherwise, deadline_s or self._deadline_s)

    async def revisions(self, spans: Sequence[Get], deadline_s: float | None = None) -> dict[str, int]:
        return await super().revisions(spans, deadline_s)

    async def count(self, key: str, end: str) -> int:
        return len((await self.read(Get(key, end)))[0])

    async def detach_leases(self) -> None:
        """The model has none."""

    async def close(self) -> None:
        pass
