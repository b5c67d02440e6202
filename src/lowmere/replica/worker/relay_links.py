"""A worker's links to every relay in the cluster, and the farms' and meters' sessions that they carry."""

import asyncio
import contextlib
import itertools
import logging
import ssl
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterable, Mapping
from dataclasses import dataclass, field
from functools import lru_cache, partial

from lowmere.core.protocol.codec import Malformed
from lowmere.core.protocol.datagrams.messages import Arrivals
from lowmere.core.protocol.messages import Rejected
from lowmere.core.protocol.relay.messages import ToRelay
from lowmere.replica.config import ReplicaConfig
from lowmere.replica.link import messages as wire
from lowmere.replica.link.batches import MAX_BATCH_BYTES, Link, Wire
from lowmere.replica.link.coalescing import MANY_FARMS, PACE_S
from lowmere.replica.link.gateway import WORKERS_PATH, RateLimitedLog
from lowmere.replica.link.peer import ShareHolder
from lowmere.replica.owner.feeder_owner import Owner
from lowmere.replica.ownership.patience import Patience
from lowmere.replica.ownership.placement import WorkerId
from lowmere.replica.worker.relayed_session import RelayedSession
from lowmere.replica.worker.tick_batcher import TickBatcher
from lowmere.runtime.pki.replica_list_cache import ReplicaListCache
from lowmere.runtime.pki.websocket import DialProgress, open_websocket, receive_bytes
from lowmere.runtime.tcp_info import tcp_info

log = logging.getLogger(__name__)

CONNECT_S = 5.0  # for TCP
HANDSHAKE_S = 60.0  # A relay lets addresses take turns, but the link may be full.
FIRST_RETRY_S, LONGEST_RETRY_S = 0.05, 0.5

# Opens a link to the relay at an address, or raises OSError. A simulation can give its own.
RelayConnector = Callable[[str], contextlib.AbstractAsyncContextManager[Wire]]


def relay_connector(config: ReplicaConfig, index: int, kept: ReplicaListCache) -> RelayConnector:
    """Connects to the farms' port. Each end knows the other by its key, which must be in the replica list."""

    @lru_cache(maxsize=1)
    def tls(hour: int) -> ssl.SSLContext:
        """A new certificate for each hour, so that neither age nor a clock that was set makes it invalid."""
        context = config.tls_for_farm_port(f"{config.member.name}/{index}")
        context.check_hostname = False
        return context

    @contextlib.asynccontextmanager
    async def connect(address: str) -> AsyncIterator[Wire]:
        context = tls(int(time.time() // 3600))
        async with open_websocket(address, context, MAX_BATCH_BYTES, kept, WORKERS_PATH) as websocket:
            yield Wire(websocket.send_bytes, partial(receive_bytes, websocket), partial(tcp_info, websocket))

    return connect


@contextlib.asynccontextmanager
async def _connect_timeout() -> AsyncIterator[None]:
    """Raises TimeoutError after CONNECT_S, or after HANDSHAKE_S if the relay has been reached by then."""

    def give_up_unless_reached() -> None:
        if not (progress.has_reached or deadline.expired()):
            deadline.reschedule(0)

    (progress := DialProgress()).watch()
    async with asyncio.timeout(HANDSHAKE_S) as deadline:
        looking = asyncio.get_running_loop().call_later(CONNECT_S, give_up_unless_reached)
        try:
            yield
        finally:
            looking.cancel()


@dataclass(eq=False)
class _LinkedRelay:
    replica: str
    name: str  # as in `ShareHolder`
    link: Link
    sessions: dict[int, RelayedSession] = field(default_factory=dict)
    silent: frozenset[int] = frozenset()  # sessions
    lost: frozenset[WorkerId] = frozenset()

    def is_from_meter(self, message: wire.LinkMessage) -> bool:
        """Whether it begins a meter's session, or is part of one."""
        if isinstance(message, wire.Forward):
            return bool((session := self.sessions.get(message.session)) and session.is_meter)
        return isinstance(message, wire.Attach) and message.first is None


class RelayLinks:
    """Keeps one worker linked to the relays. Keep `run` going."""

    def __init__(
        self,
        claims: wire.Claims,
        connect: RelayConnector,
        begin: Callable[[RelayedSession, bytes | Rejected | None], Awaitable[None]],
        on_notice: Callable[[wire.Notice | wire.Lost], None],
        owner_of: Callable[[str], Owner | None],
    ) -> None:
        """`begin` is given each new session with a farm's first message, or None for a meter."""
        self.bad_peers = RateLimitedLog()
        self.on_owner: Callable[[], object] = bool  # called before an owner gets datagrams, for a simulation
        self.batcher = TickBatcher(self._send_paced)
        self._claims, self._registered = claims, wire.Registered(b"")
        self._connect, self._begin, self._on_notice = connect, begin, on_notice
        self._wanted: Mapping[str, str] = {claims.worker.address: claims.worker.replica}
        self._owner_of, self._numbers = owner_of, itertools.count()
        self._has_news = asyncio.Event()
        self._relays: list[_LinkedRelay] = []
        self._beginning: set[asyncio.Task[None]] = set()

    def follow(self, relays: Mapping[str, str]) -> None:
        """Stay linked to these relays: each one's replica, by its address."""
        if relays != self._wanted:
            self._wanted = relays
            self._has_news.set()

    def register(self, registered: wire.Registered) -> None:
        """Tell every relay, now and later, our farms' keys. They are many, so call it only once a beat."""
        if registered != self._registered:
            self._registered = registered
            for relay in self._relays:
                relay.link.send(registered, len(registered.digests))

    def claim(self, claims: wire.Claims) -> None:
        """Tell every relay, now and later, what we own. It moves the farms of a feeder that we have left."""
        if claims == self._claims:
            return
        before, self._claims = self._claims.fences, claims
        has_left_any = not before.items() <= claims.fences.items()
        taken = [feeder_id for feeder_id, fence in claims.fences.items() if before.get(feeder_id) != fence]
        for relay in self._relays:
            relay.link.beat_s = claims.beat_s
            relay.link.send(claims)
            self._introduce(relay, taken)
            for number, session in list(relay.sessions.items()) if has_left_any else ():
                if self._is_outdated(session):
                    relay.sessions.pop(number).end()

    def pace(self, sizes: Collection[int]) -> None:
        """Have ticks' messages wait for each other, if feeders of these sizes can share batches."""
        self.batcher.pace_s = PACE_S * (sum(sizes) - max(sizes, default=0) >= MANY_FARMS)
        for relay in self._relays:
            relay.link.on_paced = self.batcher.wake if self.batcher.pace_s else None

    def lost_by_relay(self) -> list[tuple[str, frozenset[WorkerId]]]:
        """For each linked relay: its replica, and the workers that it has lost."""
        return [(relay.replica, relay.lost) for relay in self._relays]

    async def run(self) -> None:
        """Keep the links, until cancelled."""
        dialling: dict[tuple[str, str], asyncio.Task[None]] = {}
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self.batcher.run())
                while True:
                    self._has_news.clear()
                    for relay in sorted(self._wanted.items() - dialling.keys()):
                        dialling[relay] = tasks.create_task(self._keep_linked(*relay))
                    for relay in dialling.keys() - self._wanted.items():
                        dialling.pop(relay).cancel()
                    await self._has_news.wait()
        finally:
            for task in self._beginning:
                task.cancel()

    async def _keep_linked(self, address: str, replica: str) -> None:
        retry_s, loop, patience = FIRST_RETRY_S, asyncio.get_running_loop(), Patience()
        while True:
            dialled_s = loop.time()
            with contextlib.suppress(OSError):
                async with contextlib.AsyncExitStack() as stack:
                    async with _connect_timeout():
                        stream = await stack.enter_async_context(self._connect(address))
                    link = Link(stream, self._claims.beat_s)
                    link.patience = patience
                    await self._serve(_LinkedRelay(replica, f"{replica}/{next(self._numbers)}", link))
                    log.info("lost the link to the relay at %s", address)
            if loop.time() > dialled_s + LONGEST_RETRY_S:
                retry_s = FIRST_RETRY_S
            await asyncio.sleep(retry_s)
            retry_s = min(2 * retry_s, LONGEST_RETRY_S)

    async def _serve(self, relay: _LinkedRelay) -> None:
        relay.link.is_local = relay.replica == self._claims.worker.replica
        relay.link.send(self._registered, len(self._registered.digests))
        relay.link.send(self._claims)
        self._relays.append(relay)
        self._introduce(relay, self._claims.fences)
        try:
            await relay.link.run(partial(self._hear, relay), relay.is_from_meter)
        except Malformed as error:
            log.error("dropping a link to replica %s: %s", relay.replica, error)
        finally:
            self._relays.remove(relay)
            for session in relay.sessions.values():
                session.end()
            for owner in filter(None, map(self._owner_of, self._claims.fences)):
                self.batcher.take(owner)  # first, or its farms would keep routes through the lost relay
                with owner.guard:
                    owner.relay_lost(relay.name)

    def _introduce(self, relay: _LinkedRelay, feeder_ids: Iterable[str]) -> None:
        for owner in filter(None, map(self._owner_of, feeder_ids)):
            self.on_owner()
            owner.live_sum.take_held = partial(self.batcher.take, owner)
            with owner.guard:
                owner.relay_linked(ShareHolder(relay.name, partial(self._ask, relay)))
                owner.datagrams.link(relay.name, relay.link)

    def _hear(self, relay: _LinkedRelay, message: wire.LinkMessage) -> None:
        match message:
            case Arrivals():
                owner = self._owner_of(message.feeder_id)
                if owner and not (self._is_outdated(message) or owner.datagrams.is_shed):
                    self.batcher.add(owner, relay.name, message.arrivals)
            case wire.ForOwner():
                self._take_sums(relay, message)
            case wire.Forward() if session := relay.sessions.get(message.session):
                session.deliver(message.data)
            case wire.Attach() if not self._is_outdated(message):
                holder = ShareHolder(relay.name, partial(self._ask, relay))
                relay.sessions[message.session] = begun = RelayedSession(
                    relay.link, message, self.bad_peers, holder
                )
                self._beginning.add(task := asyncio.create_task(self._begin_safely(begun, message.first)))
                task.add_done_callback(self._beginning.discard)
            case wire.Detach() if session := relay.sessions.pop(message.session, None):
                session.end()
            case wire.Lost():
                for number in (message.silent ^ relay.silent) & relay.sessions.keys():
                    relay.sessions[number].set_silent(number in message.silent)
                relay.lost, relay.silent = message.workers, message.silent
                self._on_notice(message)
            case wire.SentAway() | wire.Misbehaved() | wire.TooManyConnections() | wire.WrongFormat():
                self._on_notice(message)

    def _ask(self, relay: _LinkedRelay, feeder_id: str, fence: int, message: ToRelay) -> None:
        if self._claims.fences.get(feeder_id) == fence:
            relay.link.send(wire.ForRelay(feeder_id, fence, message))

    def _take_sums(self, relay: _LinkedRelay, batch: wire.ForOwner) -> None:
        if self._is_outdated(batch) or not (owner := self._owner_of(batch.feeder_id)):
            return
        with owner.guard:
            for message in batch.messages:
                owner.from_relay(relay.name, message)

    def _send_paced(self) -> None:
        for relay in self._relays:
            relay.link.send_paced()

    def _is_outdated(self, session: RelayedSession | wire.Attach | wire.ForOwner | Arrivals) -> bool:
        return bool(session.fence) and self._claims.fences.get(session.feeder_id) != session.fence

    async def _begin_safely(self, session: RelayedSession, first: bytes | Rejected | None) -> None:
        try:
            await self._begin(session, first)
        except Exception:  # of a renewal, or of a meter's admission. Neither has touched an owner.
            log.exception("dropping the connection of %s", session.site_id)
            session.close()
