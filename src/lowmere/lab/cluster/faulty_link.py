"""A farm's faults. They sit between its real link and its real connection, and neither knows."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable
from functools import partial

from lowmere.client.connection import Connection, Connector
from lowmere.core.protocol.messages import FromFarm, Hello, Pong, Signal, ToFarm, Welcome
from lowmere.farm.config import FarmConfig
from lowmere.lab.fleet.faults import SiteFaults
from lowmere.lab.plant.farm_faults import FarmFaults

STRAY_S = 5.0  # how long a copy that went to another replica waits for its answer


class FaultyLink:
    """Injects one farm's network faults. The controller is given its `dial`.

    `on_connected` hears of each Welcome, and of each lost connection.
    """

    def __init__(
        self,
        config: FarmConfig,
        dial: Connector,
        seed: int,
        on_connected: Callable[[bool], None],
        on_signal: Callable[[], None],
    ) -> None:
        """`on_signal` hears of each live signal, and each pong that may date one, before the controller."""
        self.last_signal: Signal | None = None  # that got through
        self._on_signal, self._is_deaf = on_signal, False
        self._replicas, self._dial, self._on_connected = config.replicas, dial, on_connected
        self._faults = FarmFaults(config.site.site_id, seed)
        self.spoiler = self._faults.spoiler
        self.unplugged_round = 0  # the last whose outcome it can't hear, though it began with a link
        self._round = 0
        self._hello: Hello | None = None
        self._welcomed_at: str | None = None
        self._plugged_in = asyncio.Event()
        self._plugged_in.set()
        self._plugs: set[asyncio.Timeout] = set()
        self._strays: set[asyncio.Task[None]] = set()

    @property
    def lets_signals_through(self) -> bool:
        """Whether live signals can reach the farm now."""
        return self._plugged_in.is_set() and not self._is_deaf

    def begin(self, round: int, faults: SiteFaults) -> None:
        """Take a new round's faults."""
        self._round, self._is_deaf = round, faults.deaf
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
        async with asyncio.timeout(None) as plug:
            self._plugs.add(plug)
            try:
                async with self._dial(address) as connection:
                    yield Connection(
                        partial(self._send, connection, address), partial(self._receive, connection, address)
                    )
            finally:
                self._plugs.remove(plug)
                if self._welcomed_at == address:  # and not just a standby connection
                    self._on_connected(False)

    async def _send(self, connection: Connection, address: str, message: FromFarm) -> None:
        """Send a farm's message, which a fault may hold back, change or repeat."""
        if isinstance(message, Hello):
            self._hello = message
        if actual := self._faults.instead_of(message):
            await self._deliver(connection, address, actual)
        self._maybe_drop(message)

    async def _receive(self, connection: Connection, address: str) -> ToFarm:
        """The next message that the faults let through."""
        message = await connection.receive()
        while self._is_deaf and isinstance(message, Signal):
            message = await connection.receive()
        if isinstance(message, Signal):
            self.last_signal = message
        if isinstance(message, Signal | Pong):
            self._on_signal()
            return message
        if isinstance(message, Welcome):
            self._welcomed_at = address
            self._on_connected(True)
        if self._faults.vanishes_at(message):
            self.unplug()
            raise ConnectionResetError("lost by the faults file")
        if held := self._faults.released_by(message):
            await self._deliver(connection, address, held)
        self._maybe_drop(message)
        return message

    async def _deliver(self, connection: Connection, address: str, message: FromFarm) -> None:
        await connection.send(message)
        if not self._faults.repeats(message):
            return
        others, pick = [other for other in self._replicas if other != address], self._faults.stray_pick
        if pick is None or not others:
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

    def _maybe_drop(self, message: FromFarm | ToFarm) -> None:
        if self._faults.drops_at(message):
            raise ConnectionResetError("dropped by the faults file")
