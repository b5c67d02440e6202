"""A farm's faults. They sit between its real link and its real connection, and neither knows."""

import asyncio
import contextlib
from collections import deque
from collections.abc import AsyncIterator, Callable
from functools import partial
from typing import get_args

from lowmere.client.connection import Connection, Connector
from lowmere.core.protocol.datagrams.messages import Sealed
from lowmere.core.protocol.datagrams.sealing import header_of, hint_in, hint_of
from lowmere.core.protocol.live_sum.messages import LiveToFarm
from lowmere.core.protocol.messages import (
    FromFarm,
    Hello,
    MaskedShare,
    OwnerChanged,
    Ping,
    Pong,
    Rejected,
    Signal,
    ToFarm,
    Welcome,
)
from lowmere.farm.config import FarmConfig
from lowmere.lab.cluster.faulty_datagrams import LossyLine, RecentRequests
from lowmere.lab.fleet.faults import SiteFaults
from lowmere.lab.plant.farm_faults import FarmFaults
from lowmere.runtime.clock import Clock

STRAY_S = 5.0  # how long a copy that went to another replica waits for its answer
_LIVE = get_args(LiveToFarm)


class _Session:
    """The messages between a farm and one owner since `Hello`, whatever the faults then did with them."""

    def __init__(self, address: str) -> None:
        self.address = address  # of the relay
        self.fence = self.sent = self.received = 0
        self.on_received: Callable[[], object] = bool
        self.requests = RecentRequests()
        self.early: deque[Sealed] = deque(maxlen=1)  # which waits for the welcome, so as to be counted


class _Counted:
    """A real connection. What the relay holds or answers itself, and those answers, count for no session."""

    def __init__(self, address: str, connection: Connection) -> None:
        self.address, self._connection, self.session = address, connection, _Session(address)
        self.delayed: deque[ToFarm] = deque()  # received, and not yet passed on
        self.datagrams: deque[Sealed] = deque()  # likewise

    async def send(self, message: FromFarm) -> None:
        is_for_relay = isinstance(message, MaskedShare | Ping)
        self.session.sent = 0 if isinstance(message, Hello) else self.session.sent + (not is_for_relay)
        await self._connection.send(message)

    async def send_datagram(self, datagram: Sealed, is_first: bool) -> None:
        """A relay drops a second copy, so that is not counted."""
        if is_first:
            self.session.sent += 1
            self.session.requests.add(hint_of(header_of(datagram.data)))
        await self._connection.send(datagram)

    async def receive(self) -> ToFarm:
        message = await self._connection.receive()
        if isinstance(message, Sealed):
            self.session.received += hint_in(message.data) in self.session.requests.signals
        else:
            self.session.received += not isinstance(message, Pong)
        self.session.on_received()
        return message


class FaultyLink:
    """Injects one farm's network faults. The controller is given its `dial`."""

    def __init__(
        self, config: FarmConfig, dial: Connector, clock: Clock, seed: int, on_change: Callable[[], None]
    ) -> None:
        """`on_change` is called whenever `to_owner` or `can_connect` may have changed."""
        self.to_owner: _Session | None = None  # in which it was welcomed, while that lasts
        self._replicas, self._dial, self._on_change = config.replicas, dial, on_change
        self._faults = FarmFaults(config.site.site_id, seed)
        self._up, self._down = (LossyLine[Sealed](f"{seed} {config.site.site_id} {way}") for way in range(2))
        self.spoiler = self._faults.spoiler
        self.unplugged_round = 0  # the last whose outcome it can't hear, though it began with a link
        self._clock, self._round, self._round_began_s, self._site_faults = clock, 0, 0.0, SiteFaults()
        self._hello: Hello | None = None
        self._is_turned_away = False
        self._plugged_in = asyncio.Event()
        self._plugged_in.set()
        self._plugs: set[asyncio.Timeout] = set()
        self._strays: set[asyncio.Task[None]] = set()

    @property
    def can_connect(self) -> bool:
        """Whether the farm has its link, and was not turned away when it last asked to be let in."""
        return self._plugged_in.is_set() and not self._is_turned_away

    def is_looking_for(self, fence: int | None, faulty: tuple[str, ...]) -> bool:
        """Whether it could have a session with the owner of this fence through a sound relay, and hasn't."""
        has_found = self.to_owner and self.to_owner.fence == fence and self.to_owner.address not in faulty
        return bool(fence) and not has_found and self.can_connect

    def lets_hear(self, message: ToFarm) -> bool:
        """Whether a message that has reached the farm gets to its controller."""
        return not (self._site_faults.deaf and isinstance(message, Signal))

    def begin(self, round: int, faults: SiteFaults) -> None:
        """Take a new round's faults."""
        self._round, self._round_began_s, self._site_faults = round, self._clock.now_s(), faults
        self._faults.begin(round, faults)
        self._up.is_lossy = self._down.is_lossy = faults.lossy
        if not faults.cut_off:
            self._plugged_in.set()
            return
        self._plugged_in.clear()
        for plug in self._plugs:
            if not plug.expired():
                plug.reschedule(0)

    def unplug(self) -> None:
        """No new connection until the next round."""
        self.unplugged_round = self._round
        self._plugged_in.clear()

    @contextlib.asynccontextmanager
    async def dial(self, address: str) -> AsyncIterator[Connection]:
        """A `Connector` that waits while the farm is cut off."""
        await self._plugged_in.wait()
        counted = None
        async with asyncio.timeout(None) as plug:
            self._plugs.add(plug)
            try:
                async with self._dial(address) as connection:
                    counted = _Counted(address, connection)
                    send, receive = partial(self._send, counted), partial(self._receive, counted)
                    yield connection._replace(send=send, receive=receive)
            finally:
                self._plugs.remove(plug)
                if counted:
                    self._end_session(counted)

    def _end_session(self, connection: _Counted) -> None:
        session, connection.session = connection.session, _Session(connection.address)
        connection.delayed.clear()
        self._up.clear()
        if self.to_owner is session:
            self.to_owner = None
            session.on_received()
            self._on_change()

    async def _send(self, connection: _Counted, message: FromFarm) -> None:
        """Send a farm's message, which a fault may hold back, change or repeat."""
        if isinstance(message, Sealed):
            await self._send_datagram(connection, message)
            return
        if isinstance(message, Hello):
            self._hello = message
        if actual := self._faults.instead_of(message):
            await self._deliver(connection, actual)
        self._maybe_drop(message)

    async def _send_datagram(self, connection: _Counted, datagram: Sealed) -> None:
        if self.to_owner is not connection.session:
            connection.session.early.append(datagram)
        elif not self._is_away():
            for each in self._up.carry(datagram):
                await connection.send_datagram(*each)

    async def _next_let_through(self, connection: _Counted) -> ToFarm:
        """While the farm is away, datagrams are lost, and the live loop's other messages wait."""
        while True:
            if connection.datagrams:
                return connection.datagrams.popleft()
            if connection.delayed and not self._is_away():
                return connection.delayed.popleft()
            if isinstance(message := await connection.receive(), Sealed):
                arrived = [] if self._is_away() else self._down.carry(message)
                connection.datagrams.extend(datagram for datagram, _ in arrived)
            elif not isinstance(message, _LIVE):
                return message
            else:
                connection.delayed.append(message)

    async def _receive(self, connection: _Counted) -> ToFarm:
        """The next message that the faults let through."""
        if isinstance(message := await self._next_let_through(connection), (Sealed, *_LIVE)):
            return message
        if isinstance(message, OwnerChanged):
            self._end_session(connection)
        if (
            isinstance(message, Rejected) and message.reason == "replaced"
        ):  # by `_stray`, not by a second farm
            raise ConnectionResetError("replaced by a copy from the faults file")
        if self.to_owner is not connection.session and isinstance(message, Welcome | Rejected):
            self._is_turned_away = isinstance(message, Rejected)
            connection.session.fence = message.fence if isinstance(message, Welcome) else 0
            self.to_owner = None if self._is_turned_away else connection.session
            self._on_change()
            if self.to_owner and self.to_owner.early:
                await self._send_datagram(connection, self.to_owner.early.pop())
        if self._faults.vanishes_at(message):
            self.unplug()
            raise ConnectionResetError("lost by the faults file")
        if held := self._faults.released_by(message):
            await self._deliver(connection, held)
        self._maybe_drop(message)
        return message

    async def _deliver(self, connection: _Counted, message: FromFarm) -> None:
        await connection.send(message)
        if not self._faults.repeats(message):
            return
        others = [other for other in self._replicas if other != connection.address]
        if (pick := self._faults.stray_pick) is None or not others:
            await connection.send(message)
            return
        stray = asyncio.create_task(self._stray(others[int(pick * len(others))], message))
        self._strays.add(stray)
        stray.add_done_callback(self._strays.discard)

    async def _stray(self, address: str, message: FromFarm) -> None:
        assert self._hello
        with contextlib.suppress(OSError):
            async with asyncio.timeout(STRAY_S), self._dial(address) as connection:
                await connection.send(Hello(self._hello.card, rebooted=False, site=self._hello.site))
                await connection.send(message)
                await connection.receive()

    def _is_away(self) -> bool:
        return self._site_faults.is_away(self._clock.now_s() - self._round_began_s)

    def _maybe_drop(self, message: FromFarm | ToFarm) -> None:
        if self._faults.drops_at(message):
            raise ConnectionResetError("dropped by the faults file")
