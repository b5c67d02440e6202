"""Typed messages over TCP, each after 4 bytes of length, between the processes of a simulation."""

import asyncio
import contextlib
from typing import Any, ClassVar, Generic, TypeVar

from lowmere.protocol.codec import Malformed, decode, encode

T = TypeVar("T")


class Framed(Generic[T]):
    kinds: ClassVar[Any]  # the union that T stands for

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer

    def send(self, message: T) -> None:
        """Never waits, since the other end may be paused."""
        if not self._writer.is_closing():
            data = encode(message)
            self._writer.write(len(data).to_bytes(4) + data)

    async def drain(self) -> None:
        await self._writer.drain()

    async def receive(self) -> T | None:
        """None once the other end has gone, or if it is not one of ours."""
        try:
            size = int.from_bytes(await self._reader.readexactly(4))
            message: T = decode(await self._reader.readexactly(size), self.kinds)
        except (asyncio.IncompleteReadError, OSError, Malformed):
            if self._reader.exception():  # Unless the writer's copy is taken too, asyncio may log it at exit.
                with contextlib.suppress(OSError):
                    await self._writer.wait_closed()
            return None
        return message

    def close(self) -> None:
        self._writer.close()
