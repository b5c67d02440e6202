"""The real `RelayMachine`, on a link to its owner that repeats and reorders. It can die at any message."""

import itertools
import random
from collections.abc import Callable
from typing import TYPE_CHECKING

from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.messages import MaskedShare
from lowmere.core.protocol.relay.machine import RelayMachine
from lowmere.core.protocol.relay.messages import FromRelay, HeldShares, ToRelay
from lowmere.replica.link.peer import ShareHolder
from tests.schedules.faults import Faults

if TYPE_CHECKING:
    from tests.schedules.nodes import Connection, Ownership
    from tests.schedules.schedule import Schedule

RELAY_CHANCES = {"relay dies": 0.03, "relay's message repeated": 0.3, "relay's message delayed": 0.1}


class Relays:
    """Gives each connection one of its owner's three relays; in three seeds of five, one that never fails."""

    def __init__(self, schedule: "Schedule", seed: int) -> None:
        self.schedule, self._are_used, self._numbers = schedule, seed % 5 in (2, 4), itertools.count()
        self._faults = Faults(random.Random(seed), 0.0, (), RELAY_CHANCES)
        self._running: dict[tuple[int, int], Relay] = {}  # by fence and replica

    def choose(self, ownership: "Ownership") -> "Relay | None":
        if not self._are_used:
            return None
        place = ownership.fence, self._faults.rng.randrange(3)
        if place not in self._running or not self._running[place].alive:
            self._running[place] = Relay(self, ownership, f"{place[1]}/{next(self._numbers)}")
        return self._running[place]

    def strikes(self, kind: str) -> bool:
        self._faults.stopped, self._faults.struck = self.schedule.faults.stopped, self.schedule.faults.struck
        return self._faults.strikes(kind)


class Relay:
    def __init__(self, relays: Relays, ownership: "Ownership", name: str) -> None:
        self._strikes, self._schedule, self._ownership = relays.strikes, relays.schedule, ownership
        self._machine, self.alive = RelayMachine(), True
        self.connections: list[Connection] = []
        self.holder = ShareHolder(name, lambda _, __, message: self._carry(self._from_owner, encode(message)))

    def from_farm(self, site_id: str, message: MaskedShare) -> None:
        self._machine.from_farm(site_id, message)
        self._flush()

    def _from_owner(self, data: bytes) -> None:
        self._machine.from_owner(decode(data, ToRelay))
        self._flush()

    def _flush(self) -> None:
        for message in self._machine.outbox():
            self._carry(self._to_owner, encode(message))

    def _to_owner(self, data: bytes) -> None:
        """What a relay sent may arrive even after the owner has heard of its death."""
        if self._ownership.alive:
            if isinstance(message := decode(data, FromRelay), HeldShares):
                for site_id, share, _ in message.shares:
                    self._ownership.relayed[site_id, share.round].append(share)
            self._ownership.owner.from_relay(self.holder.name, message)

    def _carry(self, deliver: Callable[[bytes], None], data: bytes) -> None:
        schedule = self._schedule
        if self.alive and self._strikes("relay dies"):
            self.alive = False
            schedule.later(schedule.spell_s(), self._be_missed)
        if self.alive:
            schedule.later(
                schedule.spell_s() if self._strikes("relay's message delayed") else 0, deliver, data
            )
            if self._strikes("relay's message repeated"):
                schedule.later(schedule.spell_s(), deliver, data)

    def _be_missed(self) -> None:
        self._ownership.owner.relay_lost(self.holder.name)
        for connection in self.connections:
            connection.close()
