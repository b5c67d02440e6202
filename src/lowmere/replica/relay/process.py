"""A relay: the process that holds farms' and meters' connections, so that they outlast any owner.

    farm ── relay ── the worker that claims the farm's feeder with the highest fence, on any replica
    meter ─ relay ── the relay's own worker

It has no store, and signs nothing. The owner decides who is admitted. When a feeder's owner changes, its
farms say `Hello` again on the connections that they have. Farms' masked shares stay here, to be added up.
"""

import asyncio
import contextlib
import itertools
import logging
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import partial
from typing import NoReturn

from lowmere.core.protocol.codec import Malformed
from lowmere.core.protocol.datagrams.messages import FarmNames, OffersDatagrams, Replies, Sealed
from lowmere.core.protocol.messages import (
    MAX_FARM_MESSAGE_BYTES,
    Hello,
    MaskedShare,
    OwnerChanged,
    Ping,
    Rejected,
    Renew,
    TryAnother,
)
from lowmere.core.protocol.relay.ticks import AskedTick
from lowmere.core.protocol.settings import Timings
from lowmere.core.secagg.mask_keys import SignedMaskKey
from lowmere.replica.config import ReplicaConfig
from lowmere.replica.link import gateway
from lowmere.replica.link import messages as wire
from lowmere.replica.link.batches import LEAST_BEAT_S, Link, Wire
from lowmere.replica.link.gateway import PeerSocket, RateLimitedLog, frame
from lowmere.replica.link.greeting import OtherFormat, read_greeting, read_message
from lowmere.replica.ownership.patience import Patience
from lowmere.replica.ownership.placement import WorkerId
from lowmere.replica.relay.datagram_port import DatagramPort
from lowmere.replica.relay.peers import Client, LinkedWorker, RelayedFeeder
from lowmere.replica.relay.pings import PingAnswers
from lowmere.replica.relay.send_window import SendWindow
from lowmere.replica.relay.sums import RelaySums
from lowmere.runtime.timers import sleep_to_multiple
from lowmere.store.etcd.member_list import peer_hosts

log = logging.getLogger(__name__)

HELLO_S = 10.0
SILENCE_LOOK_S = 1.0
OWNERLESS_BEATS = 15  # for which farms are kept with no owner: an election in the store, and then a takeover
LOADING_BEATS = 120  # or while a worker is loading their feeder, since no other relay has an owner either
REMOVED_BEATS = 2  # before one counts as removed: after a pause, a relay's lists may be older than the feeder
_OWNER_CHANGED, _TRY_ANOTHER = frame(OwnerChanged()), frame(TryAnother())
_FEEDER_REMOVED = frame(Rejected(0, "unknown", "this farm's feeder has been removed", is_shut_out=True))


class _WorkersLog(RateLimitedLog):
    """Passes farms' faults to the relay's worker, so that there is one limit on how often each is named."""

    def __init__(self, tell: Callable[[wire.Notice], None]) -> None:
        super().__init__()
        self._tell = tell

    def add(self, site_id: str, what: str) -> None:
        self._tell(wire.Misbehaved(site_id, what))


class Relay:
    """Serves one of a replica's ports for farms and meters. Create it inside a running event loop."""

    def __init__(
        self, config: ReplicaConfig, index: int, uptime_s: Callable[[], float] = time.monotonic
    ) -> None:
        """The limit on a peer's messages a second goes by `uptime_s`."""
        self._config, self._place, self._uptime_s = config, (config.member.name, index), uptime_s
        self._enrolment_key, self._kept = bytes.fromhex(config.enrolment_key), config.replica_list_cache()
        self._workers: dict[tuple[str, int], LinkedWorker] = {}  # by replica and index
        self._lost: dict[tuple[str, int], WorkerId] = {}
        self._patience: dict[tuple[str, int], Patience] = {}  # with each worker, from one link to the next
        self._feeders: dict[str, RelayedFeeder] = {}
        # Of those feeders, so that no beat need walk them all.
        self._ownerless, self._farm_count = dict[str, RelayedFeeder](), 0
        self._asked: defaultdict[str, AskedTick] = defaultdict(AskedTick)  # by feeder
        self._pings = PingAnswers()
        self._sessions = itertools.count(1)
        self._beat_s, self._most_waiting = Timings().beat_s, 0  # until our own worker has said
        self.datagrams = DatagramPort(config, index, uptime_s)
        self._window = SendWindow(lambda: self.datagrams.coalescer.peers())
        self.datagrams.coalescer.is_behind = lambda: any(w.link.is_behind for w in self._workers.values())
        self._kept.on_change.add(self._take_list)

    async def run(self) -> None:
        """Serve until cancelled."""
        config, (_, index) = self._config, self._place
        hosts = partial(peer_hosts, config.member)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.keep_watch())
            tasks.create_task(self.report_silent_farms())
            tasks.create_task(self.datagrams.run())
            await gateway.serve(
                config.member.listen_host,
                config.farm_port + index,
                config.farm_tls.server(),
                self.serve_farm,
                lambda site_id, key: self._tell_own_worker(wire.TooManyConnections(site_id, key)),
                self.serve_meter,
                self._kept.headers,
                lambda: self._most_waiting,
                self._is_registered,
                gateway.Workers(self._is_listed, self.serve_worker, hosts, self._is_store_stalled),
                _WorkersLog(self._tell_own_worker),
                self.datagrams.key_header,
                self.datagrams.coalescer,
            )

    async def keep_watch(self) -> NoReturn:
        """Follow the replica list, and send away farms whose owner can't be reached from here."""
        while True:
            await sleep_to_multiple(max(self._beat_s, LEAST_BEAT_S))
            self.datagrams.follow_list(self._kept.refresh().number)
            self._pings.review(time.monotonic(), self._farm_count, self._window.rate.bytes_per_s)
            has_quorum = any(worker.claims and worker.claims.has_quorum for worker in self._workers.values())
            for feeder in list((self._feeders if self._is_in_minority() else self._ownerless).values()):
                feeder.ownerless_beats = feeder.ownerless_beats + 1 if has_quorum else 0
                for farm in list(feeder.farms) if self._is_abandoned(feeder) else ():
                    self._send_away(farm)

    async def report_silent_farms(self) -> NoReturn:
        """Tell each worker which of its farms answer no ping. They stay, since a line may only be slow."""
        while True:
            await sleep_to_multiple(SILENCE_LOOK_S)
            for worker in self._workers.values():
                if (silent := worker.watch.look(worker.socket_of)) != worker.silent:
                    worker.silent = silent
                    self._tell_of_lost([worker])

    # Farms and meters.

    async def serve_farm(self, socket: PeerSocket) -> None:
        """Serve one farm until its connection ends."""
        socket.count_rate_by(self._uptime_s)
        farm = Client(socket)
        try:
            if card := await self._take_first(farm):
                await self._carry(farm, card)
            elif farm.worker:
                await self._forward_all(farm)
        finally:
            self._drop(farm)

    async def serve_meter(self, feeder_id: str, socket: PeerSocket) -> None:
        """Serve one meter until its connection ends."""
        socket.count_rate_by(self._uptime_s)
        if worker := self._workers.get(self._place):
            self._attach(meter := Client(socket), worker, feeder_id)
            try:
                await self._forward_all(meter)
            finally:
                self._drop(meter)

    async def _take_first(self, farm: Client) -> SignedMaskKey | None:
        """Act on a farm's first message. Returns the card of a sound `Hello`."""
        socket, data = farm.socket, None
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(HELLO_S):
                data = await socket.receive_bytes()
        if not isinstance(data, bytes):
            if data:
                socket.reject(data)
            return None
        match first := read_greeting(data, socket.site_id, self._enrolment_key):
            case Hello():
                farm.feeder = feeder = self._feeder(first.card.feeder_id)
                feeder.farms[farm] = None
                self._farm_count += 1
                self._introduce(farm, feeder, data)
                return first.card
            case Renew() if worker := self._workers.get(self._place):
                self._attach(farm, worker, first.card.feeder_id, first=data)
            case Renew():
                socket.write(_TRY_ANOTHER)
            case OtherFormat():
                socket.reject(first.rejection())
                for linked in self._workers.values():
                    linked.link.send(wire.WrongFormat(socket.site_id, socket.fingerprint, first.format))
            case Rejected() if worker := self._workers.get(
                self._place
            ):  # It logs the farm, and then answers.
                self._attach(farm, worker, "", first=first)
            case Rejected():
                socket.reject(first)
        return None

    async def _carry(self, farm: Client, card: SignedMaskKey) -> None:
        backlog_bytes = 0  # that it has added to a crowded link
        while (data := await farm.socket.receive_bytes()) is not None and (feeder := farm.feeder):
            self._take(farm, feeder, card, data)
            link = farm.worker.link if farm.worker else None
            backlog_bytes = backlog_bytes + _size(data) if link and link.is_crowded else 0
            del data  # or a share would be kept until the next message
            if link and backlog_bytes > MAX_FARM_MESSAGE_BYTES:
                await link.wait_for_room()

    async def _forward_all(self, client: Client) -> None:
        while (data := await client.socket.receive_bytes()) is not None and (worker := client.worker):
            worker.link.send(wire.Forward(client.session, data), _size(data))
            await worker.link.wait_for_room()

    def _take(self, farm: Client, feeder: RelayedFeeder, card: SignedMaskKey, data: bytes | Rejected) -> None:
        """Between sessions a message is dropped, as on a broken connection. The next owner asks again."""
        message = read_message(data)
        # We answer for the connection, or an owner's failure would send its farms away from sound relays.
        if isinstance(message, Ping):
            farm.socket.write(self._pings.answer(farm.socket.site_id))
            if message.wall_s is None:
                return
        if isinstance(message, Sealed):
            self.datagrams.take(message.data, farm.socket)
        elif farm.sums and isinstance(message, MaskedShare):
            farm.sums.from_farm(farm.socket.site_id, message)
        elif farm.worker:
            farm.worker.link.send(
                wire.Forward(farm.session, data), _size(data), can_wait=isinstance(message, Ping)
            )
        elif isinstance(message, Hello) and isinstance(data, bytes):
            if message.card == card:
                self._introduce(farm, feeder, data)
            else:  # Only the first card was verified, and new keys need a new connection.
                self._hang_up(farm)

    def _feeder(self, feeder_id: str) -> RelayedFeeder:
        if feeder_id not in self._feeders:
            self._route(self._feeders.setdefault(feeder_id, RelayedFeeder(feeder_id)))
        return self._feeders[feeder_id]

    def _introduce(self, farm: Client, feeder: RelayedFeeder, hello: bytes) -> None:
        """Begin a session with the feeder's owner, or keep the `Hello` until there is one."""
        farm.hello = None if feeder.owner else hello
        if feeder.owner:
            self._attach(farm, feeder.owner[0], feeder.feeder_id, feeder.owner[1], hello)
        elif self._is_abandoned(feeder):
            self._send_away(farm)

    def _attach(
        self,
        client: Client,
        worker: LinkedWorker,
        feeder_id: str,
        fence: int = 0,
        first: bytes | Rejected | None = None,
    ) -> None:
        client.worker, client.session, socket = worker, next(self._sessions), client.socket
        worker.clients[client.session] = client
        attach = wire.Attach(client.session, socket.site_id, socket.key_der, feeder_id, fence, first)
        worker.link.send(attach, len(socket.key_der) + _size(first))

    def _detach(self, client: Client) -> None:
        if worker := client.worker:
            if client.sums:  # The owner must hear of a farm's last message before it hears that it has left.
                client.sums.flush()
            client.worker = client.sums = None
            del worker.clients[client.session]
            self._window.take_back(client.socket)
            worker.link.send(wire.Detach(client.session))

    def _drop(self, client: Client) -> None:
        self._detach(client)
        if client.feeder:
            del client.feeder.farms[client]
            self._farm_count -= 1
            client.feeder = None

    def _hang_up(self, client: Client) -> None:
        self._drop(client)
        client.socket.finish()

    def _send_away(self, farm: Client) -> None:
        self._tell_own_worker(wire.SentAway(farm.socket.site_id, farm.socket.fingerprint))
        farm.socket.write(_FEEDER_REMOVED if farm.feeder and self._is_removed(farm.feeder) else _TRY_ANOTHER)
        self._hang_up(farm)

    def _is_removed(self, feeder: RelayedFeeder) -> bool:
        """Whether the store lacks it. Its farms may be on another now, and must give up its allowance."""
        if feeder.owner or feeder.ownerless_beats <= REMOVED_BEATS:
            return False
        if self._is_in_minority() or self._is_store_stalled():
            return False
        lists = [each.registered for each in self._workers.values() if each.registered.feeders is not None]
        return bool(lists) and all(each.lacks_feeder(feeder.feeder_id) for each in lists)

    def _is_abandoned(self, feeder: RelayedFeeder) -> bool:
        """Whether its farms would do better elsewhere: no owner is to be expected, or ours is cut off too.

        If most replicas have no quorum, none has. Farms then stay, or all would shake hands for nothing.
        """
        claims = (worker.claims for worker in self._workers.values() if worker.claims)
        if feeder.owner:
            return self._is_in_minority() and all(claim.has_missed_a_beat for claim in claims)
        beats = LOADING_BEATS if any(feeder.feeder_id in each.loading for each in claims) else OWNERLESS_BEATS
        return self._is_in_minority() or feeder.ownerless_beats > beats or self._is_removed(feeder)

    def _is_store_stalled(self) -> bool:
        """Whether at most half of the linked workers stored their last heartbeats."""
        claims = [worker.claims for worker in self._workers.values() if worker.claims]
        return 2 * sum(each.has_quorum and not each.has_missed_a_beat for each in claims) <= len(claims)

    def _is_in_minority(self) -> bool:
        return len({replica for replica, _ in self._workers}) < self._kept.replicas.majority

    # Workers.

    async def serve_worker(self, key: bytes, stream: Wire) -> None:
        """Serve one worker's link until it ends. `key` is the fingerprint of its listed replica's."""
        worker = LinkedWorker(Link(stream, self._beat_s), key)
        try:
            await worker.link.run(partial(self._hear, worker), worker.is_for_meter)
        except Malformed as error:
            log.error("dropping a link from replica %s: %s", self._kept.name_of(key), error)
        finally:
            self._lose(worker)

    def _is_listed(self, key: bytes) -> bool:
        self._kept.refresh()
        return self._kept.name_of(key) is not None

    def _is_registered(self, site_id: str, key: bytes) -> bool:
        digest = wire.key_digest(site_id, key)
        return bool(self._kept.name_of(key)) or any(digest in w.registered for w in self._workers.values())

    def _tell_own_worker(self, notice: wire.Notice) -> None:
        if worker := self._workers.get(self._place):
            worker.link.send(notice)

    def _hear(self, worker: LinkedWorker, message: wire.LinkMessage) -> None:
        match message:
            case wire.Write():
                for session in message.sessions:
                    if client := worker.clients.get(session):
                        self._write(client, message.framed)
            case wire.Admit() if client := worker.clients.get(message.session):
                client.socket.admit()
                if (feeder := client.feeder) and feeder.owner:
                    client.sums = worker.sums[feeder.feeder_id, feeder.owner[1]]
                    worker.watch.add(client.session, client.socket)
            case wire.ForRelay() if sums := worker.sums.get((message.feeder_id, message.fence)):
                sums.from_owner(message.message)
            case wire.HangUp() if client := worker.clients.get(message.session):
                for framed in self._window.take_back(client.socket):
                    client.socket.write(framed)
                self._hang_up(client)
            case FarmNames() | Replies() if worker.claims:
                self.datagrams.from_worker(worker.link, message)
            case wire.Registered():
                worker.registered = message
            case wire.Claims():
                self._take_claims(worker, message)

    def _write(self, client: Client, framed: bytes) -> None:
        if client.feeder:
            self._window.write(client.socket, client.feeder.feeder_id, framed)
        else:
            client.socket.write(framed)

    def _take_claims(self, worker: LinkedWorker, claims: wire.Claims) -> None:
        if claims.replica_list:  # Its farms must hear the list before any outcome that rests on it.
            self._kept.offer(claims.replica_list)
        if self._kept.name_of(worker.key) != claims.worker.replica:
            worker.link.close()
            return
        place, is_first = (claims.worker.replica, claims.worker.index), not worker.claims
        changes = claims.fences.items() ^ (worker.claims.fences if worker.claims else {}).items()
        worker.claims, worker.link.beat_s = claims, claims.beat_s
        reserves = self._place[1] == 0  # One relay speaks for its replica: see `AskedTick`.
        worker.sums = {
            claim: worker.sums.get(claim)
            or RelaySums(
                worker.link,
                *claim,
                self._asked[claim[0]] if reserves else None,
                self.datagrams.coalescer.hurry,
            )
            for claim in claims.fences.items()
        }
        worker.link.is_local = claims.worker.replica == self._place[0]
        if place == self._place:  # Another's word would outlast its revocation.
            self._beat_s, self._most_waiting = claims.beat_s, claims.most_waiting or self._most_waiting
        self.datagrams.keep_only(worker.link, claims.fences)
        if is_first:
            worker.link.send(OffersDatagrams())
            worker.link.patience = self._patience.setdefault(place, worker.link.patience)
            if earlier := self._workers.pop(place, None):
                self._lose(earlier)
            self._workers[place] = worker
            if is_back := self._lost.get(place) == claims.worker:
                del self._lost[place]
            self._tell_of_lost(self._workers.values() if is_back else [worker])
        # A takeover brings claims for each feeder, so to route all feeders each time would take seconds.
        for feeder_id in sorted({feeder_id for feeder_id, _ in changes} & self._feeders.keys()):
            self._route(self._feeders[feeder_id])

    def _lose(self, worker: LinkedWorker) -> None:
        worker.link.close()
        self.datagrams.keep_only(worker.link, {})
        if worker.claims:
            place = worker.claims.worker.replica, worker.claims.worker.index
            if self._workers.get(place) is worker:
                del self._workers[place]
                self._lost[place] = worker.claims.worker
                self._tell_of_lost(self._workers.values())
        for feeder in self._feeders.values():
            self._route(feeder)
        for client in list(worker.clients.values()):
            self._hang_up(client)

    def _tell_of_lost(self, workers: Iterable[LinkedWorker]) -> None:
        for worker in workers:
            worker.link.send(wire.Lost(frozenset(self._lost.values()), worker.silent))

    def _route(self, feeder: RelayedFeeder) -> None:
        """Move a feeder's farms to the highest claim. An old owner may not know yet that it is one."""
        claims = [
            (worker, fence)
            for worker in self._workers.values()
            if worker.claims and (fence := worker.claims.fences.get(feeder.feeder_id))
        ]
        owner = max(claims, key=lambda claim: claim[1], default=None)
        if owner:
            self._ownerless.pop(feeder.feeder_id, None)
        else:
            self._ownerless[feeder.feeder_id] = feeder
        if owner == feeder.owner:
            return
        feeder.owner, feeder.ownerless_beats = owner, 0
        for farm in list(feeder.farms):
            if farm.worker:  # Its last Hello won't do: its share, its clock and its stocks may have changed.
                self._detach(farm)
                farm.socket.write(_OWNER_CHANGED)
            elif farm.hello:
                self._introduce(farm, feeder, farm.hello)

    def _take_list(self) -> None:
        """Cut off revoked replicas. Farms hear the list as they connect again."""
        self._asked.clear()
        for farm in [farm for feeder in self._feeders.values() for farm in feeder.farms]:
            self._hang_up(farm)
        for worker in list(self._workers.values()):
            if not self._kept.name_of(worker.key):
                self._lose(worker)


def _size(data: bytes | Rejected | None) -> int:
    return len(data) if isinstance(data, bytes) else 0
