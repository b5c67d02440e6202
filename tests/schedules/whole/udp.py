"""UDP in memory. While the network loses packets, datagrams are lost, repeated, late and reordered."""

import contextlib
import itertools
import random
from collections import Counter
from collections.abc import Callable, Iterator
from types import SimpleNamespace
from typing import TYPE_CHECKING

from lowmere.core.protocol.datagrams.batch import Datagrams
from lowmere.runtime.udp_port import NO_SOCKET
from tests.schedules.whole.machines import PROCESS, Machine

if TYPE_CHECKING:
    from tests.schedules.whole.network import NetworkLoop

FIRST_CLIENT_PORT = 40_000
Take = Callable[[bytes, tuple[str, int]], None]  # a datagram, and the address that it came from
LATEST_S = 30.0  # by which a late datagram comes; later than a grant lasts


class Port:
    """One socket. A paused process reads what has come once it wakes."""

    def __init__(self, number: int, take: Take) -> None:
        self.process, self.take = PROCESS.get(), take
        self.address = self.process.machine.host, number


class Udp:
    def __init__(self, loop: "NetworkLoop", seed: int) -> None:
        self.blocked = Counter[Machine]()  # whose firewalls drop all UDP
        self.dropped = 0.0  # the chance that a datagram is lost, though connections lose nothing
        self._loop, self._seed, self._numbers = loop, seed, itertools.count(FIRST_CLIENT_PORT)
        self._ports: dict[tuple[str, int], Port] = {}
        self._lines: dict[tuple[str, str], tuple[random.Random, float]] = {}  # with each one's latency

    @contextlib.contextmanager
    def listen(self, host: str, number: int, take: Callable[[Datagrams], None]) -> Iterator[SimpleNamespace]:
        def take_one(data: bytes, address: tuple[str, int]) -> None:
            take(
                Datagrams.of([(bytes([NO_SOCKET + 1]) + address[1].to_bytes(4) + address[0].encode(), data)])
            )

        def send(datagrams: Datagrams) -> None:
            for sender, data in datagrams.each(datagrams.senders[:, 0] != NO_SOCKET):
                self.send(port, (sender[5:].rstrip(b"\0").decode(), int.from_bytes(sender[1:5])), data)

        with self._open(number, take_one) as port:
            yield SimpleNamespace(send=send, is_paused=False, has_room=False, set_paused=bool)

    @contextlib.contextmanager
    def _open(self, number: int, take: Take) -> Iterator[Port]:
        port = Port(number, take)
        self._ports[port.address] = port
        try:
            yield port
        finally:
            if self._ports.get(port.address) is port:
                del self._ports[port.address]

    @contextlib.contextmanager
    def client(self, take: Callable[[bytes], None]) -> Iterator[Callable[[str, int, bytes], None]]:
        with self._open(next(self._numbers), lambda data, _: take(data)) as port:
            yield lambda ip, number, data: self.send(port, (ip, number), data)

    def send(self, sender: Port, address: tuple[str, int], data: bytes) -> None:
        if (line := (sender.address[0], address[0])) not in self._lines:
            rng = random.Random(f"{self._seed} udp {line}")
            self._lines[line] = rng, 10 ** rng.uniform(-2.3, -1)
        (rng, latency_s), chance = self._lines[line], self._loop.loss
        if self.dropped and rng.random() < self.dropped:
            return
        for _ in range((rng.random() >= chance) + (rng.random() < chance)):
            late_s = LATEST_S * rng.random() ** 4 if rng.random() < chance else 0.0
            arguments = sender, address, data
            self._loop.call_later(latency_s + late_s, self._arrive, *arguments, context=self._loop.outside)

    def _arrive(self, sender: Port, address: tuple[str, int], data: bytes) -> None:
        if not (port := self._ports.get(address)):
            return
        ends = sender.process.machine, port.process.machine
        is_blocked = any(self.blocked[machine] for machine in ends)
        if not is_blocked and self._loop.can_reach(*ends, min(address[1], sender.address[1])):
            self._loop.call_soon(port.take, data, sender.address, context=port.process.context)
