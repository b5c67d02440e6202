"""Shares one process among thousands of farms, so that a burst of one kind of work holds up no tick.

A real farm answers at once, on its own processor. Here a round's opening is seconds of work. Done in one go,
it would make every farm miss its ticks, and dial again, which is yet more work. So handshakes and sessions'
messages take turns, a few in each pass of the event loop. How long they wait is recorded.
"""

import asyncio
import contextlib
import math
import time
from collections import deque
from collections.abc import AsyncIterator, Callable
from functools import partial

from lowmere.client.connection import Connection, Connector
from lowmere.client.silence import SilenceLimits
from lowmere.core.protocol.datagrams.messages import Sealed
from lowmere.core.protocol.live_sum.messages import TickToFarm
from lowmere.core.protocol.messages import Pong, Signal, ToFarm

PER_PASS = 8


class Turns:
    """One process's queue. Keep `run` going."""

    def __init__(self) -> None:
        self._waiting = deque[tuple[float, asyncio.Future[None]]]()
        self._has_work = asyncio.Event()

    @property
    def waited_s(self) -> float:
        """How long the first in the queue has been there."""
        return time.monotonic() - self._waiting[0][0] if self._waiting else 0.0

    async def run(self) -> None:
        while True:
            await self._has_work.wait()
            self._has_work.clear()
            while self._waiting:
                for _ in range(min(PER_PASS, len(self._waiting))):
                    if not (turn := self._waiting.popleft()[1]).done():
                        turn.set_result(None)
                await asyncio.sleep(0)

    async def wait(self) -> None:
        self._waiting.append((time.monotonic(), turn := asyncio.get_running_loop().create_future()))
        self._has_work.set()
        await turn

    def around(self, dial: Connector, limits: Callable[[], SilenceLimits]) -> Connector:
        """`dial`, whose handshakes and messages wait for their turns. `limits` gives its session's."""

        async def receive(connection: Connection) -> ToFarm:
            message, silence = await connection.receive(), limits()
            if isinstance(message, Sealed | TickToFarm | Signal | Pong):  # These are cheap, and set clocks.
                return message
            silence.heard_s = math.inf  # The message has come, so this wait is no silence of the relay's.
            try:
                await self.wait()
            finally:
                silence.heard_s = asyncio.get_running_loop().time()
            return message

        @contextlib.asynccontextmanager
        async def dial_in_turn(address: str) -> AsyncIterator[Connection]:
            await self.wait()
            async with dial(address) as connection:
                yield connection._replace(receive=partial(receive, connection))

        return dial_in_turn
