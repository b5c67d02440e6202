"""A TCP proxy that can hold back what passes through it, as a full buffer or a bad line does."""

import asyncio
import contextlib

from lowmere.lab.cluster.ports import LOOPBACK


class StallingProxy:
    """`async with StallingProxy(port) as proxy:`. Clear `up` or `down` to hold that direction's bytes."""

    def __init__(self, port):
        self._target, self._tasks = port, set()
        self.up, self.down = asyncio.Event(), asyncio.Event()
        self.up.set()
        self.down.set()

    async def __aenter__(self):
        self._server = await asyncio.start_server(self._accept, LOOPBACK, 0)
        self.port = self._server.sockets[0].getsockname()[1]
        return self

    async def __aexit__(self, *error):
        self._server.close()
        for task in self._tasks:
            task.cancel()

    def _accept(self, reader, writer):
        self._tasks.add(asyncio.create_task(self._join(reader, writer)))

    async def _join(self, reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            far_reader, far_writer = await asyncio.open_connection(LOOPBACK, self._target)
            await asyncio.gather(_copy(reader, far_writer, self.up), _copy(far_reader, writer, self.down))


async def _copy(reader, writer, flowing):
    with contextlib.closing(writer):
        while data := await reader.read(2**16):
            await flowing.wait()
            writer.write(data)
