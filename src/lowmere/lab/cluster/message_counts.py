"""Telling when every message between farms and their owners has been handled, by counting them.

Each end tells the runner how many messages it has sent on each connection. The runner tells the other end,
which waits until it has received as many. So the lockstep needs to know nothing of the protocol.
"""

import asyncio
import contextlib
from collections.abc import Callable, Mapping
from typing import NamedTuple, Protocol

LOOP_TURNS = 6  # of the event loop, in which a task that was woken has run, and has set its next timer


async def let_tasks_run() -> None:
    """Return once the tasks that have been woken are waiting again."""
    for _ in range(LOOP_TURNS):
        await asyncio.sleep(0)


class CountedConnection(Protocol):
    """One end of a farm's connection."""

    sent: int
    received: int
    on_received: Callable[[], object]  # also called when the connection ends


class _Shortfall(NamedTuple):
    connection: CountedConnection
    received: int
    missing: int
    is_lost: bool  # Later messages have come, and these still have not.


class MessageCounts:
    """One process's connections, which `connections` gives by site id."""

    def __init__(self, connections: Callable[[], Mapping[str, CountedConnection]]) -> None:
        self._connections = connections
        self._reported: dict[str, tuple[CountedConnection, int]] = {}
        self._news = asyncio.Event()
        self._shortfalls: dict[str, _Shortfall] = {}  # of connections that were behind when a wait ended

    async def catch_up(self, sent: Mapping[str, int], wait_s: float) -> None:
        """Wait, for `wait_s` at most, until as many messages have come as the other ends have `sent`.

        A connection that is new since `newly_sent` is not waited for: the count may be of an earlier one.
        Nor are messages that a relay has dropped, such as old signals of an owner that was paused.
        """
        reported = self._reported
        behind = [(site_id, reported[site_id][0]) for site_id in sent if site_id in reported]
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(wait_s):
                for site_id, connection in behind:
                    due = sent[site_id] - self._lost(site_id, connection)
                    while connection.received < due and self._is_open(site_id, connection):
                        await self._next_message(connection)
        for site_id, connection in behind:
            self._note_shortfall(site_id, connection, sent[site_id] - connection.received)

    async def newly_sent(self) -> dict[str, int]:
        """The count of each connection that is new, or has sent something, since the last call."""
        await let_tasks_run()
        before = self._reported
        self._reported = {site_id: (each, each.sent) for site_id, each in self._connections().items()}
        return {site_id: now[1] for site_id, now in self._reported.items() if before.get(site_id) != now}

    def _lost(self, site_id: str, connection: CountedConnection) -> int:
        last = self._shortfalls.get(site_id)
        return last.missing if last and last.is_lost and last.connection is connection else 0

    def _note_shortfall(self, site_id: str, connection: CountedConnection, missing: int) -> None:
        last = self._shortfalls.pop(site_id, None)
        if missing <= 0:
            return
        is_same = last and last.connection is connection and missing == last.missing
        is_lost = bool(last and is_same and (last.is_lost or connection.received > last.received))
        self._shortfalls[site_id] = _Shortfall(connection, connection.received, missing, is_lost)

    def _is_open(self, site_id: str, connection: CountedConnection) -> bool:
        return self._connections().get(site_id) is connection

    async def _next_message(self, connection: CountedConnection) -> None:
        self._news.clear()
        connection.on_received = self._news.set
        await self._news.wait()
