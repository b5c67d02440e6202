"""The farm's link, on a wire that the test plays the other end of."""

import asyncio
import contextlib
import gc
from types import SimpleNamespace

from lowmere.farm.link import Link
from lowmere.protocol.messages import Ping, Welcome


class BreaksAtPing:
    def __init__(self):
        self._welcomes, self._broken = [Welcome(None, 0.01)], asyncio.Event()

    async def send(self, message):
        if isinstance(message, Ping):
            self._broken.set()
            raise ConnectionResetError

    async def receive(self):
        if self._welcomes:
            return self._welcomes.pop()
        await self._broken.wait()
        raise ConnectionResetError


def test_a_connection_that_breaks_during_a_ping_leaves_no_watcher_behind():
    errors, wires = [], []

    async def connect_five_times():
        asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))

        def dial(address):
            wires.append(BreaksAtPing())
            return contextlib.nullcontext(wires[-1])

        speaker = SimpleNamespace(hello=lambda lost: None, is_owed_a_message=lambda: True)
        running = asyncio.create_task(Link(["replica"], dial, speaker, 1.0).run())
        while len(wires) < 5 and not running.done():
            await asyncio.sleep(0.01)
        assert running.cancel()
        gc.collect()

    asyncio.run(connect_five_times())
    assert errors == []
