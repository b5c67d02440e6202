"""A farm's faults. They sit between its real link and its real connection, and neither knows."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable

from lowmere.client.connection import Connection, Connector
from lowmere.farm.config import FarmConfig
from lowmere.lab.fleet.faults import SiteFaults
from lowmere.lab.plant.farm_faults import FarmFaults
from lowmere.protocol.messages import FromFarm, Hello, Pong, Signal, ToFarm, Welcome

STRAY_S = 5.0  # how long a copy that went to another replica waits for its answer


class FaultyLink:
    """`dial` is what the controller is given. `on_connected` hears of each Welcome, and of each loss."""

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
        self._misbehaviour = FarmFaults(config.site.site_id, seed)
        self.spoiler = self._misbehaviour.spoiler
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
        return self._plugged_in.is_set() and not self._is_deaf

    def begin(self, round: int, faults: SiteFaults) -> None:
        self._round, self._is_deaf = round, faults.deaf
        self._misbehaviour.begin(round, faults)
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
        await self._plugged_in.wait()
        async with asyncio.timeout(None) as plug:
            self._plugs.add(plug)
            try:
                async with self._dial(address) as wire:
                    yield _Tapped(self, wire, address)
            finally:
                self._plugs.remove(plug)
                if self._welcomed_at == address:  # and not just a spare
                    self._on_connected(False)

    async def send(self, wire: Connection, address: str, message: FromFarm) -> None:
        if isinstance(message, Hello):
            self._hello = message
        if actual := self._misbehaviour.instead_of(message):
            await self._deliver(wire, address, actual)
        self._maybe_drop(message)

    async def receive(self, wire: Connection, address: str) -> ToFarm:
        message = await wire.receive()
        while self._is_deaf and isinstance(message, Signal):
            message = await wire.receive()
        if isinstance(message, Signal):
            self.last_signal = message
        if isinstance(message, Signal | Pong):
            self._on_signal()
            return message
        if isinstance(message, Welcome):
            self._welcomed_at = address
            self._on_connected(True)
        if self._misbehaviour.vanishes_at(message):
            self.unplug()
            raise ConnectionResetError("lost by the faults file")
        if held := self._misbehaviour.released_by(message):
            await self._deliver(wire, address, held)
        self._maybe_drop(message)
        return message

    async def _deliver(self, wire: Connection, address: str, message: FromFarm) -> None:
        await wire.send(message)
        if not self._misbehaviour.repeats(message):
            return
        others, pick = [other for other in self._replicas if other != address], self._misbehaviour.stray_pick
        if pick is None or not others:
            await wire.send(message)
            return
        stray = asyncio.create_task(self._stray(others[int(pick * len(others))], message))
        self._strays.add(stray)
        stray.add_done_callback(self._strays.discard)

    async def _stray(self, address: str, message: FromFarm) -> None:
        assert self._hello
        with contextlib.suppress(OSError):
            async with asyncio.timeout(STRAY_S), self._dial(address) as wire:
                await wire.send(Hello(self._hello.card, rebooted=False, site=self._hello.site))
                await wire.send(message)
                await wire.receive()

    def _maybe_drop(self, message: FromFarm | ToFarm) -> None:
        if self._misbehaviour.drops_at(message):
            raise ConnectionResetError("dropped by the faults file")


class _Tapped:
    def __init__(self, link: FaultyLink, wire: Connection, address: str) -> None:
        self._link, self._wire, self._address = link, wire, address

    async def send(self, message: FromFarm) -> None:
        await self._link.send(self._wire, self._address, message)

    async def receive(self) -> ToFarm:
        return await self._link.receive(self._wire, self._address)
