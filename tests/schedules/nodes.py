"""The real `Owner` and `FarmMachine`, with what stands between them and the world replaced."""

import asyncio
import zlib
from collections import defaultdict
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING

from msgspec.structs import replace

from lowmere.core.protocol.codec import Malformed, decode, encode
from lowmere.core.protocol.datagrams.messages import Sealed
from lowmere.core.protocol.farm.machine import FarmMachine
from lowmere.core.protocol.farm.state import Clocks, Saved, SiteReading
from lowmere.core.protocol.live_sum.messages import Ready
from lowmere.core.protocol.messages import (
    Check,
    FromFarm,
    Instruction,
    MaskedShare,
    Query,
    Rejected,
    ToFarm,
    Update,
    from_farm,
    to_farm,
)
from lowmere.core.protocol.records import Decided, Entry, Evidence, Head
from lowmere.core.protocol.replica_list import Credentials
from lowmere.replica.link.gateway import frame
from lowmere.replica.owner.feeder_owner import Owner
from lowmere.replica.signer.signing import Signer, SigningRecord
from lowmere.runtime.clock import Clock
from lowmere.store.client import Operation, Put
from tests import one_farm
from tests.coordinator.attending import attend
from tests.schedules import workload
from tests.schedules.booted_copy import assert_a_boot_loosens_nothing
from tests.schedules.etcd import Client
from tests.schedules.history import Booted, Committed, Dispatched, FarmSaid, FarmSaved, OwnerSaid

if TYPE_CHECKING:
    from tests.schedules.schedule import Schedule


class Disk:
    """A signer's disk, with all that it has ever held."""

    def __init__(self) -> None:
        self.records = [SigningRecord(is_complete=True)]

    def load(self) -> SigningRecord:
        return self.records[-1]

    async def save(self, record: SigningRecord) -> None:
        self.records.append(record)


class Replica:
    """One replica's `Signer`. It can crash before any transaction, and come back with any disk."""

    def __init__(self, schedule: "Schedule", own: Credentials) -> None:
        self._schedule, self._own, self._disk = schedule, own, Disk()
        self._start()

    def _start(self) -> None:
        schedule = self._schedule
        client = Client(schedule.etcd, schedule.faults, self._survives, lambda operations: None)
        self._task = schedule.spawn(Signer(client, schedule.clock, self._disk, lambda: self._own, int).run())

    def _survives(self) -> bool:
        schedule, records = self._schedule, self._disk.records
        if self._task.cancelling():
            return False
        if crashes := schedule.faults.strikes("signer crashes"):
            self._task.cancel()
            records.append(schedule.rng.choice([SigningRecord(), schedule.rng.choice(records), records[-1]]))
            schedule.later(schedule.spell_s(), self._start)
        return not crashes


class Ownership:
    """One owner. It can crash before any transaction and before any message to any farm."""

    def __init__(self, schedule: "Schedule", fence: int, clock: Clock | None = None) -> None:
        self.fence, self.alive, self.cut_off_until_s = fence, True, 0.0
        # By farm and round, the shares that relays have told it of, and that it has not rejected.
        self.relayed: defaultdict[tuple[str, int], list[FromFarm]] = defaultdict(list)
        self._schedule, self._faults = schedule, schedule.faults
        client = Client(schedule.etcd, schedule.faults, self._can_reach_the_store, self._committed)
        own = workload.REPLICAS[fence % len(workload.REPLICAS)]
        self.owner = Owner(workload.FEEDER_ID, fence, client, own, clock or schedule.clock, self._fault_hook)
        self._task = schedule.spawn(self.owner.run())

    def survives(self) -> bool:
        if self.alive and self._faults.strikes("owner crashes"):
            self.stop()
        return self.alive

    def stop(self) -> None:
        self.alive = False
        self._task.cancel()
        self._schedule.replace_soon(self)

    def _can_reach_the_store(self) -> bool:
        return self.survives() and (self._faults.stopped or self._schedule.now_s >= self.cut_off_until_s)

    async def _fault_hook(self, feeder_id: str, entry: Entry, is_stored: bool) -> None:
        if (
            self.fence % 2 and self.owner.machine
        ):  # Like an owner of 0.7.0, it may die between any two entries.
            self.owner.machine.following = lambda now, entry: []
        if self._faults.strikes("owner is usurped"):
            self._schedule.replace_soon(self)
        if self._faults.strikes("owner stalls"):
            await asyncio.sleep(self._schedule.spell_s())

    def _committed(self, operations: Sequence[Operation]) -> None:
        puts = {each.key.split("/")[2]: each.value for each in operations if isinstance(each, Put)}
        for each in operations:
            if isinstance(each, Put) and each.key.split("/")[2] == "log":
                self._schedule.record(Committed(self.fence, decode(each.value, Entry)))
        if "head" in puts:
            head, evidence = decode(puts["head"], Head), decode(zlib.decompress(puts["evidence"]), Evidence)
            self._schedule.record(Committed(self.fence, Decided(evidence.round, head, evidence)))


class Connection:
    """Stands in for `gateway.Connection`. It is worse than TCP: it loses, repeats and reorders."""

    def __init__(self, schedule: "Schedule", ownership: Ownership, farm: "Farm") -> None:
        self.site_id, self.fingerprint = farm.site_id, b""
        self._schedule, self._ownership, self._farm = schedule, ownership, farm
        self._inbox: asyncio.Queue[FromFarm | None] = asyncio.Queue()
        self._last_heard: FromFarm | None = None
        self._closed = False
        self._latency_s, self._due_s = 10 ** schedule.rng.uniform(-3, -1), 0.0
        self.relay = schedule.relays.choose(ownership)
        if self.relay:
            self.relay.connections.append(self)

    async def receive(self) -> FromFarm | None:
        message = None if self._closed else await self._inbox.get()
        self._last_heard = message if self._ownership.alive else None
        return self._last_heard

    def write(self, framed: bytes) -> None:
        if not self._closed and self._ownership.survives():
            message = to_farm(framed[{126: 4, 127: 10}.get(framed[1], 2) :])
            if not isinstance(message, Sealed):
                self._schedule.record(
                    OwnerSaid(self._ownership.fence, self.site_id, message, self._cause(message))
                )
            self._carry(self._farm.hear, self, message)

    def _cause(self, message: ToFarm) -> FromFarm | None:
        """What a message answers: the last one on this connection, or a share that came by a relay."""
        is_of_a_share = isinstance(message, Rejected) and message.detail == "MaskedShare"
        relayed = is_of_a_share and self._ownership.relayed[self.site_id, message.round]
        return relayed.pop() if relayed else self._last_heard

    def reject(self, answer: ToFarm) -> None:
        self.write(frame(answer))

    def close(self) -> None:
        """What the owner has sent may still arrive, until the farm notices."""
        if not self._closed:
            self._closed = True
            self._inbox.put_nowait(None)
            self._schedule.later(self._schedule.rng.uniform(0, 0.3), self._farm.lose, self)

    def send(self, message: FromFarm) -> None:
        self._carry(self._arrive, from_farm(encode(message)))

    def _arrive(self, message: FromFarm) -> None:
        if self.relay and isinstance(message, MaskedShare):
            self.relay.from_farm(self.site_id, message)
        else:
            self._inbox.put_nowait(message)

    def _carry(self, deliver: Callable, *arguments: object) -> None:
        now_s = self._schedule.now_s
        self._due_s = max(now_s + self._latency_s, self._due_s + 1e-6)
        for delay_s in self._schedule.faults.message_delays_s():
            self._schedule.later(self._due_s - now_s + delay_s, deliver, *arguments)


class Farm:
    """Does what `RoundClient` does with a reaction, and can crash before the save, the reply, or after."""

    def __init__(self, schedule: "Schedule", site_id: str) -> None:
        self.site_id, self.cut_off_until_s = site_id, 0.0
        self._schedule, self._faults = schedule, schedule.faults
        self._saves = [Saved()]
        self._said: list[FromFarm] = []
        self._connection: Connection | None = None
        self._boot()
        self._redial()

    def crash(self) -> None:
        self._saves.append(self._saves[self._faults.disk_after_crash(len(self._saves))])
        self.disconnect()
        self._boot()

    def disconnect(self) -> None:
        """The owner may take a while to notice."""
        if connection := self._connection:
            self._schedule.later(self._schedule.spell_s(), connection.close)
            self.lose(connection)

    def lose(self, connection: Connection) -> None:
        if connection is self._connection:
            self._connection = None
            self._redial()

    def dispatch(self) -> None:
        moment = self._moment()
        dispatch = one_farm.dispatch(
            self._machine, moment, int(moment.now_s // 900), SiteReading(20.0, 0.0, 50.0)
        )
        self._schedule.record(Dispatched(self.site_id, moment.now_s, dispatch))

    def hear(self, connection: Connection, message: ToFarm) -> None:
        if connection is not self._connection or not isinstance(message, Instruction):
            return
        try:
            save, reply = self._machine.received(self._moment(), message)
        except Malformed:
            if self._is_overtaken(message):
                return
            raise
        if save and not (self._survives() and self._save(save)):
            return
        assert_a_boot_loosens_nothing(self._machine, self._saves[-1], self._moment())
        if reply and self._survives():
            self._reply(connection, reply)
            self._survives()

    def _is_overtaken(self, message: ToFarm) -> bool:
        """Whether the farm is right to refuse it: its round is over, or it has been past that attempt."""
        if not isinstance(message, Check | Query):
            return False
        attempt, saved = (message.round, message.attempt), self._saves[-1]
        earliest = self._schedule.settings.timetable.earliest_round(self._moment().now_s)
        if isinstance(message, Check):
            return message.round < earliest or attempt < saved.check_answer[:2]
        keeping = self._machine.keeper._keeping  # ahead of the disk, if a save failed
        return (
            message.round < earliest or attempt <= max(saved.keeper_answer, keeping[0] if keeping else ())[:2]
        )

    def _save(self, save: Saved) -> bool:
        if self._faults.strikes("farm's save fails"):
            return False
        self._saves.append(save)
        self._schedule.record(FarmSaved(self.site_id, save))
        self._machine.saved(self._moment(), save)
        self.dispatch()
        return True

    def _reply(self, connection: Connection, reply: FromFarm) -> None:
        self._schedule.record(FarmSaid(self.site_id, reply))
        self._said.append(reply)
        connection.send(reply)
        if self._faults.strikes("farm sends an old message"):
            connection.send(self._schedule.rng.choice(self._said[-16:]))
        if isinstance(reply, Update) and self._faults.strikes("farm changes its update"):
            self._reply(connection, replace(reply, contribution=workload.contribution(self._schedule.rng)))

    def _survives(self) -> bool:
        if crashes := self._faults.strikes("farm crashes"):
            self.crash()
        return not crashes

    def _boot(self) -> None:
        site_id = self.site_id
        identity = workload.identity(site_id, self._schedule.settings.timetable)
        self._machine = FarmMachine(workload.SITES[site_id], identity, self._saves[-1])
        workload.make_quick(self._machine, self._schedule.rng)
        self._schedule.record(Booted(site_id, self._saves[-1]))
        self.dispatch()

    def _redial(self) -> None:
        self._schedule.later(self._schedule.rng.uniform(0, 0.6), self._dial)

    def _dial(self) -> None:
        schedule = self._schedule
        reachable = self._faults.stopped or schedule.now_s >= self.cut_off_until_s
        if not reachable or not (ownership := schedule.admit(self.site_id, self._machine.trust.rebooted)):
            self._redial()
            return
        self._connection = Connection(schedule, ownership, self)
        schedule.spawn(self._be_attended(ownership, self._connection))
        if self._faults.strikes("farm retries its updates"):
            for update in [each for each in self._said if isinstance(each, Update)][-3:]:
                self._connection.send(update)

    async def _be_attended(self, ownership: Ownership, connection: Connection) -> None:
        if ownership.alive and ownership.owner.machine:
            holder = connection.relay and connection.relay.holder
            await attend(
                ownership.owner,
                connection,
                workload.card(self.site_id),
                self._ready(),
                holder,
                self._boot_name(),
            )
        connection.close()

    def _boot_name(self) -> bytes:
        """It sends no datagrams."""
        return b""

    def _ready(self) -> Ready | None:
        """It takes no part in the live sum, whose 360 ticks a round only a live schedule has time for."""
        return None

    def _moment(self) -> Clocks:
        return Clocks(self._schedule.clock.now_s(), self._schedule.clock.uptime_s())
