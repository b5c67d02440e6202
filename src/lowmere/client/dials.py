"""Dialling several addresses side by side, so that one that hangs delays a farm by seconds at most."""

import asyncio
import contextlib
import math
from collections.abc import Callable
from dataclasses import dataclass, field

from lowmere.client.connection import Connection, Connector
from lowmere.runtime.pki.websocket import DialProgress

# A busy replica shakes hands in turn, and a line may be slow, so an address's first dial keeps its place.
MAX_CONNECT_S = 120.0
# But its first packets may have been lost, and TCP resends ever more slowly. So after a while, short dials
# are made beside it, unless it has reached the replica. These are multiples of the farm's patience.
REDIAL_AFTER, REDIAL_FOR = 4, 2


@dataclass(eq=False)
class Dial:
    """One attempt to connect. It holds its connection open until `close`."""

    address: str
    began_s: float
    task: asyncio.Task[None] | None = None
    connection: Connection | None = None  # once the handshake is over
    took_s: float = 0.0  # until then
    is_alive: bool = False  # Its relay has just answered a datagram.
    has_queued: bool = False  # It was seen to wait for its handshake, at a machine that had taken it.
    progress: DialProgress = field(default_factory=DialProgress)

    def close(self) -> None:
        """Give up the attempt, or hang up."""
        if self.task:
            self.task.cancel()


class Dials:
    """The attempts that are under way. Nothing is said on any until it is taken."""

    def __init__(self, connect: Connector, on_failure: Callable[[str, OSError], None]) -> None:
        self._connect, self._on_failure = connect, on_failure
        self._dials: list[Dial] = []
        self._news = asyncio.Event()
        self.crowded_out = 0  # dials in a row that waited at a live relay, and never had their turn
        self._crowded_out_s = -math.inf  # when the last of them ended

    @property
    def queued(self) -> list[Dial]:
        """Those that a replica's machine has taken, and that wait for their handshakes."""
        return [dial for dial in self._dials if dial.progress.has_reached and not dial.connection]

    @property
    def has_answer(self) -> bool:
        """Whether a handshake is complete."""
        return any(dial.connection for dial in self._dials)

    @property
    def has_reached(self) -> bool:
        """Whether a replica's machine has taken a dial, so that the farm's own line works."""
        return any(dial.progress.has_reached for dial in self._dials)

    def start(self, address: str, patience_s: float, *, is_alive: bool = False) -> bool:
        """Dial an address, unless enough is under way. Returns whether it did.

        A dial that waits its turn at a relay which `is_alive` is enough for a while.
        """
        now_s = asyncio.get_running_loop().time()
        young = (dial for dial in self._dials if now_s < dial.began_s + REDIAL_AFTER * patience_s)
        if any(dial.is_alive and dial.progress.has_reached for dial in young):
            return False
        earlier = [dial for dial in self._dials if dial.address == address]
        if len(earlier) > 1 or any(
            dial.progress.has_reached or now_s < dial.began_s + REDIAL_AFTER * patience_s for dial in earlier
        ):
            return False
        self._dials.append(dial := Dial(address, now_s, is_alive=is_alive))
        dial.task = asyncio.create_task(
            self._hold(dial, REDIAL_FOR * patience_s if earlier else MAX_CONNECT_S)
        )
        return True

    async def wait(self, wait_s: float, *, ends_at_failure: bool = False) -> bool:
        """Return True once a handshake is complete, or False after `wait_s`."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(wait_s):
                while not self.has_answer:
                    self._news.clear()
                    await self._news.wait()
                    if ends_at_failure:
                        break
                return True
        return False

    def take(self) -> Dial | None:
        """The earliest dial that has its connection, if any has. The others are then given up."""
        if taken := next((dial for dial in self._dials if dial.connection), None):
            self._dials.remove(taken)
            self.crowded_out = 0
            self.close()
        return taken

    def close(self) -> None:
        """Give up every dial that has not been taken."""
        while self._dials:
            self._dials.pop().close()

    async def _hold(self, dial: Dial, wait_s: float) -> None:
        dial.progress.watch()
        try:
            async with asyncio.timeout(wait_s) as deadline, self._connect(dial.address) as dial.connection:
                deadline.reschedule(None)
                dial.took_s = asyncio.get_running_loop().time() - dial.began_s
                self._news.set()
                await asyncio.Future()
        except OSError as error:
            # A relay with no owners answers no datagram, but only one that runs can drop a waiting dial.
            is_dropped = dial.is_alive or (dial.has_queued and not isinstance(error, TimeoutError))
            if is_dropped and dial.began_s >= self._crowded_out_s:  # Those that waited together count once.
                self.crowded_out, self._crowded_out_s = (
                    self.crowded_out + 1,
                    asyncio.get_running_loop().time(),
                )
            self._on_failure(dial.address, error)
        finally:
            if dial in self._dials:
                self._dials.remove(dial)
                self._news.set()
