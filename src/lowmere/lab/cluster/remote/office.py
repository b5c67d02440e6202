"""The director's end of its lines to the parts: it gives each its orders, and joins their histories."""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from pathlib import Path

from lowmere.lab.cluster.remote import orders
from lowmere.lab.cluster.remote.orders import Line
from lowmere.lab.run.history import LARGE

log = logging.getLogger(__name__)


class NodeServer:
    def __init__(
        self,
        replica_orders: Callable[[int], orders.BeReplica | orders.NodeRefusal],
        farms_orders: Callable[[int, dict[str, int]], orders.BeFarms | orders.NodeRefusal],
        history: Path,
    ) -> None:
        self._replica_orders, self._farms_orders, self._history = replica_orders, farms_orders, history
        self._is_ending = False
        self._lines: dict[str, Line] = {}
        self._shipped_bytes: dict[orders.FarmsHello, dict[str, int]] = {}
        (history / LARGE).mkdir(parents=True, exist_ok=True)

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(Line(reader, writer)) as line, contextlib.suppress(asyncio.CancelledError):
            hello = await line.receive()
            if isinstance(hello, orders.ReplicaHello):
                await self._attend(f"replica {hello.number}", line, self._replica_orders(hello.number), {})
            elif isinstance(hello, orders.FarmsHello):
                shipped_bytes = self._shipped_bytes.setdefault(hello, {})
                order = self._farms_orders(hello.number, shipped_bytes)
                await self._attend(f"farms {hello.number}", line, order, shipped_bytes)

    def hang_up_on_farms(self, number: int) -> None:
        """The part then starts all its hosts again, if it is still there."""
        if not self._is_ending and (line := self._lines.pop(f"farms {number}", None)):
            log.info("farms %d lost", number)
            line.close()

    async def end(self, within_s: float) -> list[str]:
        """Returns the parts that did not sign off."""
        self._is_ending = True
        for line in self._lines.values():
            line.send(orders.End())
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(within_s):
                while self._lines:
                    await asyncio.sleep(0.05)
        return list(self._lines)

    async def _attend(
        self, name: str, line: Line, order: orders.AnyOrder, shipped_bytes: dict[str, int]
    ) -> None:
        line.send(order)
        if earlier := self._lines.get(name):
            earlier.close()  # A machine that loses power closes nothing.
        self._lines[name] = line
        log.info("%s joined", name)
        while isinstance(chunk := await line.receive(), orders.Chunk) and self._lines.get(name) is line:
            self._keep(chunk)
            shipped_bytes[chunk.name] = shipped_bytes.get(chunk.name, 0) + len(chunk.data)
        if self._lines.get(name) is line:
            del self._lines[name]

    def _keep(self, chunk: orders.Chunk) -> None:
        path = Path(chunk.name)
        if path.parent.name == LARGE:
            (self._history / LARGE / path.name).write_bytes(chunk.data)
        else:
            with (self._history / path.name).open("ab") as file:
                file.write(chunk.data)
