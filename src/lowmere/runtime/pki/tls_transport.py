"""A server's TLS transport in which OpenSSL reads and writes the socket itself.

asyncio's and uvloop's pass every byte through three buffers, which each connection keeps at their largest.
A relay holds thousands of connections that are nearly always idle. See journal/decisions/a-relays-memory.md.
"""

import asyncio
import contextlib
import os
import socket
import ssl
from typing import Any

from lowmere.runtime.pki.handshakes import shake_hands
from lowmere.runtime.read_queue import ReadQueue

RECORD_BYTES = 2**14  # A read of this size leaves nothing inside OpenSSL, where no poll would show it.
RECORDS_PER_TURN = 16  # of the event loop, from one peer
EAGER_RECORDS_PER_TURN = 1024
CROWDED_BYTES = 2**16  # unsent, at which the protocol is asked to pause
_MUST_WAIT = ssl.SSLWantReadError, ssl.SSLWantWriteError


async def accept_tls(
    accepted: socket.socket, tls: ssl.SSLContext, protocol: asyncio.Protocol
) -> asyncio.Transport:
    """Shake hands as the server, and give the connection to `protocol`. After an error it is closed."""
    accepted.setblocking(False)
    with accepted:
        accepted.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        line = tls.wrap_socket(accepted, server_side=True, do_handshake_on_connect=False)
    await shake_hands(line)
    protocol.connection_made(transport := TlsTransport(line, protocol))
    transport.resume_reading()
    return transport


class TlsTransport(asyncio.Transport):
    """An asyncio transport on a TLS socket whose handshake is over."""

    def __init__(self, line: ssl.SSLSocket, protocol: asyncio.Protocol) -> None:
        super().__init__({"socket": line, "ssl_object": line, "sslcontext": line.context})
        self._line, self._file, self._loop = line, line.fileno(), asyncio.get_running_loop()
        self._protocol: asyncio.Protocol | None = protocol  # until the socket is closed
        self._reader: asyncio.AbstractEventLoop | ReadQueue = self._loop
        self._unsent, self._gathered = bytearray(), b""
        self._is_closing = self._is_crowded = self._is_eager = False

    def read_eagerly(self) -> None:
        """Read all that has come in each turn of the event loop. Only a trusted peer may take so long.

        Otherwise a short record ends a turn's reading, so the busier the loop, the further it falls behind.
        """
        self._is_eager = True

    def read_through(self, queue: ReadQueue) -> None:
        """Wait in this queue to be read, from now on."""
        if not self._is_closing:
            self.pause_reading()
            self._reader = queue
            self.resume_reading()

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        """As asyncio's. The peer's certificate is large once parsed, so it is not kept."""
        if name == "peercert" and self._protocol:
            return self._line.getpeercert()
        return super().get_extra_info(name, default)

    def is_closing(self) -> bool:
        """Whether either side has ended the connection."""
        return self._is_closing

    def pause_reading(self) -> None:
        """Pass on no more, after this turn of the event loop."""
        if not self._is_closing:
            self._reader.remove_reader(self._file)

    def resume_reading(self) -> None:
        """Pass on what comes."""
        if not self._is_closing:
            self._reader.add_reader(self._file, self._read)

    def get_write_buffer_size(self) -> int:
        """The bytes that the socket has yet to take."""
        return len(self._unsent) + len(self._gathered)

    def write(self, data: bytes | bytearray | memoryview) -> None:
        """Send the data. Short writes in one turn of the event loop share a record, and so their packets."""
        if self._is_eager or len(self._gathered) + len(data) > RECORD_BYTES:
            self._write_gathered()
            self._write(data)
        elif not self._is_closing:
            if not self._gathered:
                self._loop.call_soon(self._write_gathered)
            self._gathered += data

    def _write_gathered(self) -> None:
        if gathered := self._gathered:
            self._gathered = b""
            self._write(gathered)

    def _write(self, data: bytes | bytearray | memoryview) -> None:
        """Send as much as the socket takes, and keep the rest."""
        if self._is_closing or not self._protocol:
            return
        if not self._unsent:
            if (sent := self._send(data)) == len(data) or not self._protocol:
                return
            data = memoryview(data)[sent:]
            self._loop.add_writer(self._file, self._send_unsent)
        self._unsent += data
        if len(self._unsent) > CROWDED_BYTES and not self._is_crowded:
            self._is_crowded = True
            self._protocol.pause_writing()

    def close(self) -> None:
        """End the connection once the peer has read all that is unsent. If it never does, call `abort`."""
        self._write_gathered()
        if not self._is_closing:
            self._is_closing = True
            self._reader.add_reader(self._file, self._discard)
            if not self._unsent:
                self._say_goodbye()

    def abort(self) -> None:
        """Close the socket at once, with only what it takes at once."""
        self._write_gathered()
        if protocol := self._protocol:
            self._protocol, self._is_closing, self._unsent = None, True, bytearray()
            self._reader.remove_reader(self._file)
            self._loop.remove_writer(self._file)
            self._line.close()
            self._loop.call_soon(protocol.connection_lost, None)

    def _read(self) -> None:
        for _ in range(EAGER_RECORDS_PER_TURN if self._is_eager else RECORDS_PER_TURN):
            try:
                data = self._line.read(RECORD_BYTES)
            except _MUST_WAIT:
                return
            except OSError:
                data = b""
            if not (data and self._protocol):
                self.abort()
                return
            try:
                self._protocol.data_received(data)
            except Exception:
                self.abort()
                raise
            if (len(data) < RECORD_BYTES and not self._is_eager) or self._is_closing:
                return

    def _send(self, data: bytes | bytearray | memoryview) -> int:
        """Returns how much was taken. OpenSSL must be given the rest next, though more may follow it."""
        sent = 0
        try:
            while sent < len(data):
                sent += self._line.write(data[sent : sent + RECORD_BYTES])
        except _MUST_WAIT:
            pass
        except OSError:
            self.abort()
        return sent

    def _send_unsent(self) -> None:
        sent = self._send(self._unsent)
        del self._unsent[:sent]
        if self._unsent or not self._protocol:
            return
        self._loop.remove_writer(self._file)
        if self._is_closing:
            self._say_goodbye()
        elif self._is_crowded:
            self._is_crowded = False
            self._protocol.resume_writing()

    def _say_goodbye(self) -> None:
        with contextlib.suppress(OSError):  # It has sent ours, and the peer's has yet to come.
            self._line.unwrap()
            self.abort()

    def _discard(self) -> None:
        """Read until the peer hangs up. A socket that is closed with bytes unread loses those it has sent."""
        try:
            if not os.read(self._file, CROWDED_BYTES):
                self.abort()
        except BlockingIOError:
            pass
        except OSError:
            self.abort()
