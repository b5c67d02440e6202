"""Looking up names beyond the farm's line, apart from those on its own network.

The event loop has a small pool of threads for look-ups. While the line is down, those of remote names hang
and would fill it, so that an inverter with a local name could not be reached either.
"""

import asyncio
import socket
import threading
from concurrent.futures import Future
from typing import Any

from aiohttp.abc import AbstractResolver, ResolveResult

_under_way: dict[tuple[str, int, int], Future[list[Any]]] = {}


class RemoteResolver(AbstractResolver):
    """Gives each name one thread of its own, which all callers share until it answers."""

    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_INET
    ) -> list[ResolveResult]:
        """The host's addresses. Raises OSError."""
        if (query := (host, port, family)) not in _under_way or _under_way[query].done():
            _under_way[query] = answer = Future[list[Any]]()
            answer.set_running_or_notify_cancel()  # A caller that gives up then cancels no other's wait.
            threading.Thread(target=_look_up, args=(query, answer), daemon=True).start()
        flags = socket.AI_NUMERICHOST | socket.AI_NUMERICSERV
        return [
            ResolveResult(hostname=host, host=address[0], port=port, family=kind, proto=proto, flags=flags)
            for kind, _, proto, _, address in await asyncio.wrap_future(_under_way[query])
        ]

    async def close(self) -> None:
        """Nothing is held."""


def _look_up(query: tuple[str, int, int], answer: Future[list[Any]]) -> None:
    try:
        answer.set_result(socket.getaddrinfo(*query, socket.SOCK_STREAM))
    except Exception as error:
        answer.set_exception(error)
