"""Servers' TLS handshakes, on a thread that waits for their sockets itself.

OpenSSL lets go of Python's lock, so handshakes use a second core, and hold up no connected farm. A socket
goes to that thread once, and comes back once: a hand-over for each step cost a tenth of a connection.
"""

import asyncio
import contextlib
import os
import select
import socket
import ssl
import threading
from functools import cache
from typing import NoReturn


async def shake_hands(line: ssl.SSLSocket) -> None:
    """Complete the handshake of a non-blocking socket. After an error or a cancellation it is closed."""
    ended: asyncio.Future[None] = asyncio.get_running_loop().create_future()
    try:
        _thread().take(line, ended)
    except OSError:
        line.close()
        raise
    try:
        await ended
    except asyncio.CancelledError:
        if ended.cancelled():  # The thread may be using it, and once closed, its number could go to another.
            with contextlib.suppress(OSError):
                socket.socket.shutdown(line, socket.SHUT_RDWR)
        else:
            line.close()
        raise


def handshake_backlog() -> int:
    """How many handshakes are waiting for the CPU, and not for their peers."""
    return len(_thread().ready)


class _HandshakeThread:
    def __init__(self) -> None:
        self.ready: list[tuple[int, int]] = []  # files, with their events
        self._epoll = select.epoll()
        self._lines: dict[int, tuple[ssl.SSLSocket, asyncio.Future[None]]] = {}  # by file
        threading.Thread(target=self._run, name="handshakes", daemon=True).start()

    def take(self, line: ssl.SSLSocket, ended: asyncio.Future[None]) -> None:
        self._lines[line.fileno()] = line, ended
        self._epoll.register(line, select.EPOLLIN)

    def _run(self) -> NoReturn:
        while True:
            self.ready = self._epoll.poll()
            while self.ready:
                self._go_on(*self.ready.pop(0))

    def _go_on(self, file: int, events: int) -> None:
        try:
            self._lines[file][0].do_handshake()
        except ssl.SSLWantReadError:
            if events & select.EPOLLOUT:
                self._epoll.modify(file, select.EPOLLIN)
        except ssl.SSLWantWriteError:
            self._epoll.modify(file, select.EPOLLOUT)
        except Exception as error:
            self._give_back(file, error.with_traceback(None))
        else:
            self._give_back(file, None)

    def _give_back(self, file: int, error: Exception | None) -> None:
        self._epoll.unregister(file)
        line, ended = self._lines.pop(file)
        try:
            ended.get_loop().call_soon_threadsafe(_end, line, ended, error)
        except RuntimeError:  # That event loop has been closed.
            line.close()


def _end(line: ssl.SSLSocket, ended: asyncio.Future[None], error: Exception | None) -> None:
    if error or ended.cancelled():
        line.close()
    if ended.cancelled():
        return
    if error:
        ended.set_exception(error)
    else:
        ended.set_result(None)


_thread = cache(_HandshakeThread)
os.register_at_fork(after_in_child=_thread.cache_clear)
