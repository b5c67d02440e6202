"""A relay's datagrams: a `ReplyBook`, joined to its UDP port and to the links to feeders' owners."""

import asyncio
import itertools
import logging
import secrets
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import NoReturn
from weakref import WeakKeyDictionary, WeakValueDictionary

from lowmere.core.protocol.datagrams.batch import SENDER_BYTES, Datagrams
from lowmere.core.protocol.datagrams.messages import Arrival, Arrivals, FarmNames, Replies, Sealed
from lowmere.core.protocol.datagrams.relay import KEPT_S, ReplyBook, warm_up_book
from lowmere.core.protocol.datagrams.sealing import (
    KEY_HEADER,
    NONCE_BYTES,
    farm_key,
    farm_name,
    header_of,
    key_as_text,
)
from lowmere.replica.config import ReplicaConfig
from lowmere.replica.link.batches import Link
from lowmere.replica.link.coalescing import Coalescer
from lowmere.replica.link.gateway import PeerSocket, frame
from lowmere.runtime import udp_port
from lowmere.runtime.pki.authority import load_key
from lowmere.runtime.timers import until_multiple_s

log = logging.getLogger(__name__)

BIND_AGAIN_S = 10.0
ARRIVAL_BYTES = 120  # on a link, roughly


class DatagramPort:
    """Passes farms' datagrams to their owners, and the replies back. Keep `run` going."""

    def __init__(self, config: ReplicaConfig, index: int, uptime_s: Callable[[], float]) -> None:
        self._address, self._uptime_s = (config.member.listen_host, config.farm_port + index), uptime_s
        self._cluster_key = bytes.fromhex(config.cluster_key)
        # The replica list names this key, so what is derived from it ends with the replica's listing.
        self._secret = load_key(Path(config.farm_tls.key)).private_numbers().private_value.to_bytes(32)
        self._book = ReplyBook(self._secret, secrets.token_bytes(NONCE_BYTES))
        self._claims: dict[Link, dict[str, FarmNames]] = {}  # by worker and feeder
        self._owners: dict[str, tuple[Link, int]] = {}  # by feeder: the highest claim, with its fence
        self._waiting: dict[str, list[Arrival]] = {}  # by feeder, until `flush`
        self._is_holding = False
        self._udp: udp_port.UdpPort | None = None
        self._numbers = itertools.count()
        self._senders = WeakKeyDictionary[PeerSocket, bytes]()  # what stands for a connection in the book
        self._connections = WeakValueDictionary[bytes, PeerSocket]()  # by that
        self.coalescer = Coalescer()  # of the whole relay

    async def run(self) -> NoReturn:
        """Serve until cancelled. While the port can't be had, farms' datagrams come over TLS."""
        is_logged = False
        while True:
            try:
                with udp_port.listen(*self._address, self._take_all) as self._udp:
                    while True:
                        await asyncio.sleep(KEPT_S)
                        self._book.forget_idle()
            except OSError as error:
                if not is_logged:
                    log.error("can't listen on UDP port %d, so farms use TLS: %s", self._address[1], error)
                is_logged = True
                await asyncio.sleep(BIND_AGAIN_S)

    def key_header(self, site_id: str, fingerprint: bytes) -> dict[str, str]:
        """The HTTP header that gives a farm its keys. They open nothing until a register names its own."""
        name = farm_name(self._cluster_key, site_id, fingerprint)
        return {KEY_HEADER: key_as_text(farm_key(self._secret, name))}

    def follow_list(self, number: int) -> None:
        """Tell the farms that ask of this replica list."""
        self._book.list_number = number

    def take(self, data: bytes, connection: PeerSocket) -> None:
        """Take a datagram that has come over TLS. A connection carries only its own farm's."""
        if header_of(data).startswith(
            farm_name(self._cluster_key, connection.site_id, connection.fingerprint)
        ):
            if not (sender := self._senders.get(connection)):
                sender = bytes([udp_port.NO_SOCKET]) + next(self._numbers).to_bytes(SENDER_BYTES - 1)
                self._senders[connection], self._connections[sender] = sender, connection
            self._take_all(Datagrams.of([(sender, data)]), is_over_tls=True)

    def flush(self) -> None:
        """Send the owners all that they have yet to hear."""
        waiting, self._waiting = self._waiting, {}
        for feeder_id, arrivals in waiting.items():
            self._pass_on(feeder_id, arrivals)

    def from_worker(self, link: Link, message: FarmNames | Replies) -> None:
        """Take an owner's message. Only the replies of a feeder's highest claim are sent."""
        if isinstance(message, FarmNames):
            self._claims.setdefault(link, {})[message.feeder_id] = message
            self._route(message.feeder_id)
        elif self._owners.get(message.feeder_id) == (link, message.fence):
            if not self._book.unsealed:  # Those of all the feeders in a link's batch are sealed together.
                asyncio.get_running_loop().call_soon(self.send_replies)
            self._book.unsealed.append(message)

    def send_replies(self) -> None:
        """Seal and send the replies that are waiting."""
        if not self._book.unsealed:
            return
        sealed = self._book.seal()
        if self._udp:
            self._udp.send(sealed)
        if self._connections:
            for sender, data in sealed.each(sealed.senders[:, 0] == udp_port.NO_SOCKET):
                if connection := self._connections.get(sender):
                    connection.write(frame(Sealed(data)))

    def keep_only(self, link: Link, fences: Mapping[str, int]) -> None:
        """Forget a worker's claims, but for these. Their feeders' names and reports stay."""
        claims = self._claims.pop(link, {})
        if kept := {each: names for each, names in claims.items() if fences.get(each) == names.fence}:
            self._claims[link] = kept
        for feeder_id in sorted(claims.keys() - kept.keys()):
            self._route(feeder_id)

    def _take_all(self, datagrams: Datagrams, is_over_tls: bool = False) -> None:
        for feeder_id, arrivals in self._book.take(self._uptime_s(), datagrams, is_over_tls).items():
            if feeder_id in self._owners:
                self._waiting.setdefault(feeder_id, []).extend(arrivals)
        self.send_replies()
        if self._waiting and not self._is_holding:
            self._hold()
        if self._waiting and not (self._udp and self._udp.is_paused):
            self.coalescer.note_message()

    def _hold(self) -> None:
        """Wait for more datagrams. If there is room they wait in the kernel, and don't wake the relay."""
        self._is_holding, hold_s = True, self.coalescer.hold_s()
        asyncio.get_running_loop().call_later(until_multiple_s(hold_s), self._end_hold)
        if self._udp:
            self._udp.set_paused(hold_s > 0 and self._udp.has_room)

    def _end_hold(self) -> None:
        self._is_holding = False
        try:
            if self._udp and self._udp.is_paused:
                self._udp.read()  # If more have come, that begins the next hold.
            self.flush()
        finally:
            if self._udp and not self._is_holding:
                self._udp.set_paused(False)

    def _route(self, feeder_id: str) -> None:
        self.send_replies()  # None of an earlier owner's may follow our answer to the next one's `Resume`.
        claims = [
            (link, claimed[feeder_id]) for link, claimed in self._claims.items() if feeder_id in claimed
        ]
        was = self._owners.pop(feeder_id, None)
        if not claims:
            return
        link, names = max(claims, key=lambda claim: claim[1].fence)
        self._owners[feeder_id] = link, names.fence
        self._book.register(feeder_id, names.names)
        if was != (link, names.fence):
            self._waiting.pop(feeder_id, None)
            self._pass_on(feeder_id, self._book.replay(self._uptime_s(), feeder_id))

    def _pass_on(self, feeder_id: str, arrivals: list[Arrival]) -> None:
        if arrivals and feeder_id in self._owners:
            link, fence = self._owners[feeder_id]
            link.send(Arrivals(feeder_id, fence, arrivals), ARRIVAL_BYTES * len(arrivals))


def warm_up_datagrams() -> None:
    """Compile all that a `DatagramPort` runs, or load it from the cache."""
    warm_up_book()
    udp_port.warm_up_port()
