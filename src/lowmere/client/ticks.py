"""A farm's reports and signals, as sealed datagrams: a `FarmDatagrams`, joined to its sockets and its clock.

It needs no planner and no disk, and goes on while the farm has no session with an owner. This is the only
way for a signal into the farm, and it passes none whose edition the farm lacks: see core/protocol/editions.
"""

import asyncio
import contextlib
import math
import random
import secrets
from collections import deque
from collections.abc import Awaitable, Callable, Iterable
from typing import NoReturn

from msgspec.structs import replace

from lowmere.client.connection import DatagramAccess
from lowmere.client.datagram_keys import DatagramKeys
from lowmere.client.session import Session
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.datagrams.farm import FarmDatagrams, Reply
from lowmere.core.protocol.datagrams.messages import Sealed
from lowmere.core.protocol.datagrams.retries import Path
from lowmere.core.protocol.datagrams.sealing import BOOT_BYTES
from lowmere.core.protocol.editions.farm import CatchUp, HeldEdition
from lowmere.core.protocol.editions.messages import (
    Edition,
    EditionNamed,
    EditionPiece,
    EditionWanted,
    GreetNow,
)
from lowmere.core.protocol.live_sum.messages import EntryAnswer, TickFromFarm, TickToFarm
from lowmere.core.protocol.messages import FallBack, NewRoundInputs, Pong, Signal, ToFarm
from lowmere.core.secagg.live.values import TICK_S
from lowmere.runtime import udp

KNOCK_AFTER_S = TICK_S + 1  # from a report, if no other has followed it
ANSWER_S = 2.0  # for a replica to say which list it has
FETCH_WITHIN_S = 40.0  # Each missing key is fetched at a random time within this, one after another.
FETCH_AGAIN_S = 600.0  # from a replica that gave none

Heard = Pong | Signal | TickToFarm | FallBack | NewRoundInputs
Said = TickFromFarm | EditionWanted


class TickClient:
    """Sends a report or a knock in each tick, and passes the replies to `hear`. Keep `run` going."""

    def __init__(
        self,
        session: Session,
        keys: DatagramKeys,
        uptime_s: Callable[[], float],
        hear: Callable[[Heard], TickFromFarm | None],
        editions: HeldEdition,
        listing: Callable[[], EditionWanted],
    ) -> None:
        """`hear` returns what is to be sent in answer, if anything. A signal comes after its `Pong`."""
        self.keys, self._session, self._uptime_s, self.hear = keys, session, uptime_s, hear
        self.machine = FarmDatagrams(secrets.token_bytes(BOOT_BYTES))
        self.is_running = False
        # Awaited before each message is first sent, with the address of the session's relay.
        self.record: Callable[[str, Said], Awaitable[object]] | None = None
        self.uses_udp = True  # A simulation in lockstep can count only what goes over TLS.
        self._send_udp: Callable[[str, int, bytes], None] | None = None
        self._unsent: deque[tuple[Said, Path | None]] = deque()  # with the path of its question
        self._knock_s = -math.inf
        self._has_work = asyncio.Event()
        self._editions, self._listing, self.catch_up = editions, listing, CatchUp(editions)
        self._waiting: tuple[Edition, Reply] | None = None  # the last signal, until the farm has its edition
        editions.on_taken = self._has_work.set
        keys.on_change, session.on_connection = self._use_keys, self._connected
        session.on_datagram, session.find_better = self.received, self._find_better
        session.is_way_slow = lambda: self.machine.probes.is_way_slow
        session.probe, session.pacing.ask_relay = self._probe, self._ask_if_unchanged
        self._use_keys()

    @property
    def boot(self) -> bytes:
        """What a `Hello` says of the farm's datagrams: nothing, unless it sends any."""
        return self.machine.boot if self.is_running else b""

    @property
    def is_answered(self) -> bool:
        """Whether an owner has answered a datagram in the last tick."""
        return self.machine.retries.is_answered(self._uptime_s())

    @property
    def needs_no_connection(self) -> bool:
        """Whether ticks would go on if the TLS connection were lost."""
        return self.machine.retries.needs_no_connection(self._uptime_s())

    def send(self, message: Said, asked_by: Path | None = None) -> None:
        """Send a report or a question; or a keeper's answer, by the path of its question."""
        if self.is_running:
            self._unsent.append((message, asked_by))
            self._has_work.set()

    async def run(self) -> NoReturn:
        """Send what is due, until cancelled."""
        self.is_running = True
        try:
            with udp.client(self.received) as self._send_udp:
                while True:
                    await self.send_due()
                    due_s = min(self._knock_s, self._due_s)
                    with contextlib.suppress(TimeoutError):
                        async with asyncio.timeout(due_s - self._uptime_s()):
                            await self._has_work.wait()
        finally:
            self.is_running, self._send_udp = False, None

    async def keep_fetching_keys(self) -> NoReturn:
        """Fetch the other replicas' keys, but only while all is well, since each takes a handshake."""
        chance, asked_s = random.Random(), dict[str, float]()
        while True:
            await asyncio.sleep(chance.uniform(0, FETCH_WITHIN_S))
            now_s, known = self._uptime_s(), self._session.addresses.all()
            missing = [
                address
                for address in known
                if address not in self.keys.by_address
                and now_s > asked_s.get(address, -math.inf) + FETCH_AGAIN_S
            ]
            if missing and self._session.owner and self.is_answered and not self._session.is_slow:
                asked_s[address := chance.choice(missing)] = now_s
                await self._visit(address)

    async def keep_asking_for_lists(self, every_s: float) -> NoReturn:
        """Ask every replica for its list now and then, since a revoked one would never pass on the news.

        A datagram asks for its number. Only a replica that has a higher one, or doesn't say, is connected to.
        """
        chance = random.Random()
        while True:
            await asyncio.sleep(every_s * chance.uniform(0.5, 1))
            self.machine.ask_for_lists(self._uptime_s())
            self._flush()
            await asyncio.sleep(ANSWER_S)
            ours, theirs = self.keys.listed.replicas.number, self.machine.list_numbers
            ahead = (each for each in self._session.addresses.all() if theirs.get(each, math.inf) > ours)
            await asyncio.gather(*map(self._visit, ahead))

    async def send_due(self) -> None:
        """Send what has been given to `send`, and any knock or retry that is due."""
        machine = self.machine
        self._pass_on_waiting()
        if self.catch_up.must_ask(self._uptime_s()):
            self.send(self._listing())
        self._has_work.clear()
        while self._unsent:
            message, asked_by = self._unsent.popleft()
            if self.record:
                await self.record(self._session.address, message)
            if isinstance(message, EditionWanted):
                machine.ask(self._uptime_s(), encode(message))
            elif not isinstance(message, EntryAnswer):
                held = self._editions.edition
                payload = encode(replace(message, edition=held.digest if held else 0))
                machine.report(self._uptime_s(), payload, is_kept=bool(message.shares))
                self._knock_s = self._uptime_s() + KNOCK_AFTER_S
            elif asked_by:
                machine.answer(self._uptime_s(), asked_by, encode(message))
        if (now_s := self._uptime_s()) >= self._knock_s:
            machine.report(now_s, b"", is_kept=False)
            self._knock_s = now_s + TICK_S
        if now_s >= machine.retries.due_s:
            machine.retry(now_s)
            if not self.is_answered:
                self._session.doubt()
        self._flush()

    def received(self, data: bytes) -> None:
        """Take a datagram, from either transport."""
        due_s, now_s = self._due_s, self._uptime_s()
        if not (reply := self.machine.received(now_s, data)):
            return
        self._flush()
        match reply.messages:
            case (_, Signal(fence=fence, edition=(serial, digest))):
                edition = Edition(fence, serial, digest)
                self.catch_up.named(now_s, edition, has_session=bool(self._session.owner))
                if not (self._waiting and self._waiting[0].fence == fence and self._waiting[0] > edition):
                    self._waiting = edition, reply
            case (EditionNamed(edition),):
                self.catch_up.named(now_s, edition, has_session=bool(self._session.owner))
            case (EditionPiece() as piece,):
                if orders := self.catch_up.add_piece(now_s, piece):
                    self._session.doubt()  # It should have brought them.
                    self._pass_on(reply.path, filter(None, orders))
            case (GreetNow(),):
                self.catch_up.refused(now_s)
                self._session.doubt()
            case _:
                self._pass_on(reply.path, reply.messages)
        self._pass_on_waiting()
        if self._due_s < due_s:
            self._has_work.set()

    @property
    def _due_s(self) -> float:
        return min(self.machine.retries.due_s, self.catch_up.due_s)

    def _pass_on_waiting(self) -> None:
        if self._waiting and self._editions.covers(self._waiting[0]):
            (_, reply), self._waiting = self._waiting, None
            self._pass_on(reply.path, reply.messages)

    def _pass_on(self, path: Path, messages: Iterable[ToFarm]) -> None:
        for message in messages:
            if isinstance(message, Heard) and (answer := self.hear(message)):
                self.send(answer, path)

    def _find_better(self, address: str) -> list[str] | None:
        now_s, probes = self._uptime_s(), self.machine.probes
        if probes.is_due(now_s) and self.is_running:
            self.machine.ask_for_lists(now_s)
            self._flush()
        can_tell = self.needs_no_connection or probes.has_answered(address)
        return probes.better_than(now_s, address) if can_tell else None

    def _probe(self, address: str) -> Callable[[], bool]:
        self.machine.ask_for_list(self._uptime_s(), address)
        self._flush()
        return lambda: address in self.machine.list_numbers

    def _ask_if_unchanged(self, address: str) -> Callable[[], bool]:
        """A relay that has a new replica list has hung up on all its farms."""
        self._probe(address)
        return lambda: self.machine.list_numbers.get(address) == self.keys.listed.replicas.number

    def _connected(self, address: str, access: DatagramAccess | None) -> None:
        if address:
            self.keys.learn(address, access)
        self.machine.connected(self._uptime_s(), address)
        self._flush()

    def _use_keys(self) -> None:
        self.machine.use_keys({address: each.key for address, each in self.keys.by_address.items()})

    def _flush(self) -> None:
        for path, data in self.machine.outbox():
            if path.is_tls and self.is_running:
                self._session.post(Sealed(data))
            elif self._send_udp and self.uses_udp and (access := self.keys.by_address.get(path.address)):
                self._send_udp(access.ip, access.port, data)

    async def _visit(self, address: str) -> None:
        """Connect to a replica, which gives its list and its keys, and hang up."""
        with contextlib.suppress(OSError):
            self.keys.learn(address, await self._session.datagram_access(address))
