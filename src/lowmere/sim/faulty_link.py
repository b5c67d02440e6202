"""A farm's faults. They sit between its real link and its real connection, and neither knows."""

import asyncio
import contextlib
import random
from collections.abc import AsyncIterator, Callable

from msgspec.structs import replace

from lowmere.farm.config import FarmConfig
from lowmere.farm.wire import Dial, Wire
from lowmere.fleet.faults import SiteFaults, lie
from lowmere.protocol.codec import decode
from lowmere.protocol.messages import Check, Draw, FromFarm, Hello, Open, Signed, ToFarm, Update, Welcome
from lowmere.protocol.outcome import Outcome

STRAY_S = 5.0  # how long a copy that went to another replica waits for its answer


class FaultyLink:
    """`dial` is what the controller is given. `on_connected` hears of each Welcome, and of each loss."""

    def __init__(
        self, config: FarmConfig, dial: Dial, seed: int, on_connected: Callable[[bool], None]
    ) -> None:
        self._site_id, self._replicas = config.site.site_id, config.replicas
        self._dial, self._seed, self._on_connected = dial, seed, on_connected
        self._round, self._faults = 0, SiteFaults()
        self._drop_at: type | None = None  # the kind of message at which the connection is lost
        self._repeat: type | None = None  # the kind that is sent again
        self._stray_pick: float | None = None  # chooses another replica for the copy
        self._held: Update | None = None
        self._hello: Hello | None = None
        self._plugged_in = asyncio.Event()
        self._plugged_in.set()
        self._plug: asyncio.Timeout | None = None
        self._strays: set[asyncio.Task[None]] = set()

    def begin(self, round: int, faults: SiteFaults) -> None:
        self._round, self._faults = round, faults
        self._drop_at = self._repeat = None
        if faults.reconnect or faults.duplicate:
            draw = random.Random(f"{self._seed} {round} {self._site_id}")
            self._drop_at = draw.choice((Open, Update, Check, Draw, Signed)) if faults.reconnect else None
            self._repeat = draw.choice((Update, Update, Draw)) if faults.duplicate else None
            self._stray_pick = draw.choice((None, None, draw.random()))
        if not faults.cut_off:
            self._plugged_in.set()
            return
        self._plugged_in.clear()
        if self._plug and not self._plug.expired():
            self._plug.reschedule(0)

    @contextlib.asynccontextmanager
    async def dial(self, address: str) -> AsyncIterator[Wire]:
        await self._plugged_in.wait()
        try:
            async with asyncio.timeout(None) as self._plug, self._dial(address) as wire:
                yield _Tapped(self, wire, address)
        finally:
            self._plug = None
            self._on_connected(False)

    async def send(self, wire: Wire, address: str, message: FromFarm) -> None:
        if isinstance(message, Hello):
            self._hello = message
        if isinstance(message, Update) and message.round == self._round:
            message = self._spoilt(message)
            if self._faults.late:
                self._held = message
                self._maybe_drop(message)
                return
        await self._deliver(wire, address, message)
        self._maybe_drop(message)

    async def receive(self, wire: Wire, address: str) -> ToFarm:
        message = await wire.receive()
        if isinstance(message, Welcome):
            self._on_connected(True)
        if self._held and isinstance(message, Check | Signed) and _round_of(message) >= self._held.round:
            held, self._held = self._held, None
            await self._deliver(wire, address, held)
        self._maybe_drop(message)
        return message

    def _spoilt(self, update: Update) -> Update:
        if self._faults.lie:
            update = replace(update, contribution=lie(update.contribution, self._site_id, update.round))
        if self._faults.stale_base and update.base_version:
            return replace(update, base_version=update.base_version - 1)
        # Nothing is older than version 0, so such an upload names a time before the first round instead.
        return replace(update, round=0) if self._faults.stale_base else update

    async def _deliver(self, wire: Wire, address: str, message: FromFarm) -> None:
        await wire.send(message)
        if type(message) is not self._repeat:
            return
        self._repeat = None
        others = [other for other in self._replicas if other != address]
        if self._stray_pick is None or not others:
            await wire.send(message)
            return
        stray = asyncio.create_task(self._stray(others[int(self._stray_pick * len(others))], message))
        self._strays.add(stray)
        stray.add_done_callback(self._strays.discard)

    async def _stray(self, address: str, message: FromFarm) -> None:
        assert self._hello
        with contextlib.suppress(OSError):
            async with asyncio.timeout(STRAY_S), self._dial(address) as wire:
                await wire.send(Hello(self._hello.card, rebooted=False))
                await wire.send(message)
                await wire.receive()

    def _maybe_drop(self, message: FromFarm | ToFarm) -> None:
        if type(message) is self._drop_at:
            self._drop_at = None
            raise ConnectionResetError("dropped by the faults file")


class _Tapped:
    def __init__(self, link: FaultyLink, wire: Wire, address: str) -> None:
        self._link, self._wire, self._address = link, wire, address

    async def send(self, message: FromFarm) -> None:
        await self._link.send(self._wire, self._address, message)

    async def receive(self) -> ToFarm:
        return await self._link.receive(self._wire, self._address)


def _round_of(message: Check | Signed) -> int:
    return message.round if isinstance(message, Check) else decode(message.body, Outcome).round
