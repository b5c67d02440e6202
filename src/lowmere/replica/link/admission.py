"""Admission to the farms' port. A connection is identified by its certificate, once its handshake is over.

That alone bounds nothing: a farm can have any number of keys certified, and a replica's folder any name. So
a connection is also counted as unproven, until the register has accepted its key.
"""

import asyncio
import contextlib
import ipaddress
import resource
import socket
import ssl
import time
from collections import Counter, deque
from collections.abc import Callable, Iterable
from itertools import islice
from typing import Any, NoReturn

from lowmere.runtime.pki.authority import fingerprint
from lowmere.runtime.pki.connection_limiter import ConnectionLimiter, InboundConnection
from lowmere.runtime.pki.handshakes import handshake_backlog
from lowmere.runtime.pki.tls import common_name, metered_feeder, peer_key
from lowmere.runtime.pki.tls_transport import accept_tls
from lowmere.runtime.read_queue import ReadQueue
from lowmere.runtime.resolver import RemoteResolver

# Farms are let in a few at a time, or a storm of reconnects would fill the event loop and delay heartbeats.
HANDSHAKES_PER_BATCH = 4
BATCH_S = 0.01  # the longest wait between batches for the event loop to be idle
BEHIND_S = 0.1  # and for the farms that are connected to be read. Left unanswered, they would dial too.
PROBE_S = 0.002  # A sleep this long that takes twice as long shows that the event loop is busy.
# While the store takes no heartbeats, no farm can be served, and a long queue's handshakes would keep it so.
STALLED_BATCH_S, LONG_QUEUE = 0.2, 256
MAX_HANDSHAKES = 512
HANDSHAKE_S = 20.0
# While most handshakes that finish are slow, the link is full, and more at once would finish no sooner. Then
# only as many may be young as have finished in the last SLOW_S, or FEWEST_HANDSHAKES.
SLOW_S, YOUNG_S, FEWEST_HANDSHAKES, JUDGED_HANDSHAKES = 1.0, 4.0, 4, 9
CROWDED_HANDSHAKE_S = 2.0  # for the address with the most handshakes, while others wait for room
MAX_WAITING = 16384
CONNECTIONS_PER_FARM = 4  # counted by key: a revoked certificate has the name of a farm that joined again
UNPROVEN_PER_NAME = 2 * CONNECTIONS_PER_FARM  # so that it takes more than one old key to crowd a farm
MAX_UNPROVEN = 128  # beyond the farms that may have to wait here for a takeover
LOOK_UP_S = 60.0  # between look-ups of the replicas' hosts
SWEEP_S, SWEEP_S_PER_PEER = 5.0, 0.005


async def _wait_for_idle_loop() -> None:
    """Wait until the event loop is idle, or for BATCH_S.

    Waiting for a batch to finish instead would let its slowest farm set the pace.
    """
    latest_s = time.monotonic() + BATCH_S
    while (began_s := time.monotonic()) < latest_s:
        await asyncio.sleep(PROBE_S)
        if time.monotonic() < began_s + 2 * PROBE_S:
            return


async def _addresses_of(host: str) -> list[str]:
    """It has none while its name can't be looked up."""
    with contextlib.suppress(ValueError):
        return [str(ipaddress.ip_address(host))]
    try:
        return [each["host"] for each in await RemoteResolver().resolve(host, family=socket.AF_UNSPEC)]
    except (OSError, ValueError):
        return []


def _name_in(certificate: dict[str, Any]) -> str:
    """A farm's name; or a meter's with its feeder's, since one replica's key speaks for many meters."""
    name, feeder_id = common_name(certificate), metered_feeder(certificate)
    return name if feeder_id is None else f"{feeder_id}/{name}"


class _Unproven:
    """The connections whose keys the register has not accepted. Each group is oldest first."""

    def __init__(self) -> None:
        self.all: dict[asyncio.BaseProtocol, tuple[str, InboundConnection]] = {}  # by HTTP protocol
        self._by_name: dict[str, dict[InboundConnection, None]] = {}
        self._by_address: dict[str, dict[InboundConnection, None]] = {}

    def add(self, connection: InboundConnection, name: str, room: int) -> InboundConnection | None:
        """Returns the one that must make way, if any: the oldest of the address that has the most."""
        self.all[connection.http] = name, connection
        self._by_address.setdefault(connection.address, {})[connection] = None
        (named := self._by_name.setdefault(name, {}))[connection] = None
        if len(named) > UNPROVEN_PER_NAME:
            counts = Counter(each.address for each in named)
            return max(named, key=lambda each: counts[each.address])
        if len(self.all) <= room:
            return None
        busiest = max(self._by_address.values(), key=len)
        return next(iter(busiest))

    def remove(self, http: asyncio.BaseProtocol) -> None:
        if http in self.all:
            name, connection = self.all.pop(http)
            for groups, key in (self._by_name, name), (self._by_address, connection.address):
                del groups[key][connection]
                if not groups[key]:
                    del groups[key]


class HandshakeLimiter(ConnectionLimiter[InboundConnection]):
    """Paces TLS handshakes. An address that floods us, or stalls its handshakes, mostly delays itself."""

    def __init__(
        self,
        tls: ssl.SSLContext,
        http: Callable[[], asyncio.Protocol],
        on_excess: Callable[[str, bytes], None],
        most_waiting: Callable[[], int],
        is_registered: Callable[[str, bytes], bool],
    ) -> None:
        """`on_excess` is given the name and the key's fingerprint of a farm with too many connections.

        `most_waiting` is how many farms may have to wait here for a takeover. `is_registered` is true of a
        key that is already known to be the farm's own, which its old keys then can't crowd out.
        """
        most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        super().__init__(min(MAX_WAITING, most_files // 2), MAX_WAITING, CONNECTIONS_PER_FARM)
        self._tls, self._http, self._on_excess = tls, http, on_excess
        self._started, self._unproven, self._most_waiting = 0, _Unproven(), most_waiting
        self._is_registered, self.reads = is_registered, ReadQueue()
        self.is_store_stalled: Callable[[], bool] = bool
        self._finished: deque[tuple[float, bool]] = deque(maxlen=MAX_HANDSHAKES)  # when, and whether slowly

    def peers(self) -> int:
        """How many keys have a connection."""
        return len(self._identified)

    def has_queue(self) -> bool:
        """Whether connections are waiting for their handshakes to start."""
        return bool(self._queue.addresses)

    def is_unproven(self, http: asyncio.BaseProtocol) -> bool:
        """Whether this connection still counts as one that the register has not accepted."""
        return http in self._anonymous or http in self._unproven.all

    def admit(self, http: asyncio.BaseProtocol) -> None:
        """Note that the register has accepted this connection's key."""
        self._unproven.remove(http)

    def ended(self, http: asyncio.BaseProtocol) -> None:
        """Forget an unproven connection at once, and so free its buffers."""
        if http in self._unproven.all:
            self._close(self._unproven.all[http][1])

    async def keep_preferring(self, hosts: Callable[[], Iterable[str]]) -> NoReturn:
        """Let the replicas' own hosts pass the queue, until cancelled. No farm is served until they link."""
        found: dict[str, list[str]] = {}
        while True:
            found = {host: await _addresses_of(host) or found.get(host, []) for host in hosts()}
            self._queue.preferred = [address for addresses in found.values() for address in addresses]
            await asyncio.sleep(LOOK_UP_S)

    async def drop_closing(self) -> NoReturn:
        """Abort closing connections, until cancelled. A peer that doesn't read could keep one for ever."""
        while True:
            await asyncio.sleep(max(SWEEP_S, SWEEP_S_PER_PEER * self.peers()))
            for closing in [each for held in self._identified.values() for each in held if not each.is_open]:
                self._close(closing)

    async def _make_room(self) -> None:
        if self._started % HANDSHAKES_PER_BATCH == 0:
            if self._queue.length >= LONG_QUEUE and self.is_store_stalled():
                await asyncio.sleep(STALLED_BATCH_S)
            began_s = time.monotonic()
            await _wait_for_idle_loop()
            while time.monotonic() < min(self.reads.full_s + BATCH_S, began_s + BEHIND_S):
                await asyncio.sleep(BATCH_S)
            while handshake_backlog() > HANDSHAKES_PER_BATCH:
                await asyncio.sleep(PROBE_S)
        while self._is_link_full():
            await asyncio.sleep(BATCH_S)
        while len(self._anonymous) >= MAX_HANDSHAKES:
            if slow := self._must_make_way():
                self._close(slow)
            else:
                await asyncio.sleep(BATCH_S)
        self._queue.drop_abandoned()  # A farm that waits dials other relays too, and keeps only the first.

    def _is_link_full(self) -> bool:
        """Only handshakes that finish are evidence, so no outsider can slow the others by stalling."""
        now_s, last = time.monotonic(), islice(reversed(self._finished), JUDGED_HANDSHAKES)
        if 2 * sum(is_slow and now_s < at_s + HANDSHAKE_S for at_s, is_slow in last) < JUDGED_HANDSHAKES:
            return False
        young = sum(now_s < each.began_s + YOUNG_S for each in self._anonymous.values())
        return young >= max(sum(now_s < at_s + SLOW_S for at_s, _ in self._finished), FEWEST_HANDSHAKES)

    def _must_make_way(self) -> InboundConnection | None:
        """A slow handshake of the busiest address, if another would use its place better.

        Thousands of farms may share an address. Ending theirs for each other's would only make them dial
        again, until none finished.
        """
        oldest, most = self._oldest_of_busiest()
        # An address with one handshake keeps it: that may be a farm on a slow line.
        if most == 1 or time.monotonic() < oldest.began_s + CROWDED_HANDSHAKE_S:
            return None
        counts = Counter(each.address for each in self._anonymous.values())
        is_unfair = any(2 * counts[address] < most for address in self._queue.addresses)
        return oldest if is_unfair else None

    def _start(self, tasks: asyncio.TaskGroup, address: str, accepted: socket.socket) -> InboundConnection:
        self._started += 1
        connection = InboundConnection(address, self._http())
        connection.task = tasks.create_task(self._shake_hands(connection, accepted))
        return connection

    async def _shake_hands(self, connection: InboundConnection, accepted: socket.socket) -> None:
        """Do the handshake, and identify the peer. No error may get out: it would end the worker."""
        try:
            async with asyncio.timeout(HANDSHAKE_S):
                connection.transport = transport = await accept_tls(accepted, self._tls, connection.http)
            holder = _name_in(transport.get_extra_info("peercert")), fingerprint(peer_key(transport))
        except Exception:  # It has gone, or its certificate has no name, or a key that can't be read.
            self._close(connection)
            return
        self._finished.append((now_s := time.monotonic(), now_s > connection.began_s + SLOW_S))
        if self._identify(connection, holder):
            self._on_excess(*holder)
        if self._is_registered(*holder):
            return
        if excess := self._unproven.add(connection, holder[0], MAX_UNPROVEN + self._most_waiting()):
            self._close(excess)

    def _close(self, connection: InboundConnection) -> None:
        self._unproven.remove(connection.http)
        super()._close(connection)
