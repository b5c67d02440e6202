"""A farm's faults. They sit between its real link and its real connection, and neither knows."""

import asyncio
import contextlib
from collections import deque
from collections.abc import AsyncIterator, Callable
from functools import partial
from typing import get_args

from lowmere.client.connection import Connection, Connector
from lowmere.core.protocol.live_sum.messages import LiveToFarm, TickReport
from lowmere.core.protocol.messages import (
    FromFarm,
    Hello,
    OwnerChanged,
    Ping,
    Pong,
    Rejected,
    Signal,
    ToFarm,
    Welcome,
)
from lowmere.farm.config import FarmConfig
from lowmere.lab.fleet.faults import SiteFaults
from lowmere.lab.plant.farm_faults import FarmFaults
from lowmere.runtime.clock import Clock

STRAY_S = 5.0  # how long a copy that went to another replica waits for its answer
_LIVE = Signal, *get_args(LiveToFarm)


class _Session:
    """The messages between a farm and one owner since `Hello`, whatever the faults then did with them."""

    def __init__(self, address: str) -> None:
        self.address = address  # of the relay
        self.fence = self.sent = self.received = 0
        self.on_received: Callable[[], object] = bool


class _Counted:
    """A real connection. Pings that the relay answers, and its answers, count for no session."""

    def __init__(self, address: str, connection: Connection) -> None:
        self.address, self._connection, self.session = address, connection, _Session(address)
        self.delayed: deque[ToFarm] = deque()  # received, and not yet passed on

    async def send(self, message: FromFarm) -> None:
        is_for_relay = isinstance(message, Ping) and message.uptime_s is None
        self.session.sent = 0 if isinstance(message, Hello) else self.session.sent + (not is_for_relay)
        await self._connection.send(message)

    async def receive(self) -> ToFarm:
        message = await self._connection.receive()
        self.session.received += not (isinstance(message, Pong) and not message.fence)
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

    def begin(self, round: int, faults: SiteFaults) -> None:
        """Take a new round's faults."""
        self._round, self._round_began_s, self._site_faults = round, self._clock.now_s(), faults
        self._faults.begin(round, faults)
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
                    yield Connection(partial(self._send, counted), partial(self._receive, counted))
            finally:
                self._plugs.remove(plug)
                if counted:
                    self._end_session(counted)

    def _end_session(self, connection: _Counted) -> None:
        session, connection.session = connection.session, _Session(connection.address)
        connection.delayed.clear()
        if self.to_owner is session:
            self.to_owner = None
            session.on_received()
            self._on_change()

    async def _send(self, connection: _Counted, message: FromFarm) -> None:
        """Send a farm's message, which a fault may hold back, change or repeat."""
        if isinstance(message, Hello):
            self._hello = message
        if isinstance(message, TickReport) and self._is_away():
            return
        if actual := self._faults.instead_of(message):
            await self._deliver(connection, actual)
        self._maybe_drop(message)

    async def _receive(self, connection: _Counted) -> ToFarm:
        """The next message that the faults let through. While the farm is away, the live loop's wait."""
        while True:
            if connection.delayed and not self._is_away():
                return connection.delayed.popleft()
            if not isinstance(message := await connection.receive(), _LIVE):
                break
            if not (self._site_faults.deaf and isinstance(message, Signal)):
                connection.delayed.append(message)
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
