"""The lines of one process's farms: the bytes that they carry, by the kernel's count, and their speed."""

import contextlib
import socket
import struct

import aiohappyeyeballs

SO_MAX_PACING_RATE = 47  # Linux's, in bytes a second
TCP_HEADERS = 52  # bytes in each packet, with IPv4 and timestamps
_TCP_INFO = struct.Struct("120x2Q2I")  # Linux's: bytes acknowledged and received, and packets out and in


class Lines:
    """Watches every connection that this process opens from now on. With `mbit_s`, each is paced."""

    def __init__(self, mbit_s: float | None) -> None:
        self._mbit_s, self._connect = mbit_s, aiohappyeyeballs.start_connection
        self._bytes: dict[socket.socket, int] = {}  # of each connection, at the last look
        aiohappyeyeballs.start_connection = self._open

    async def _open(self, *arguments, **options) -> socket.socket:
        opened = await self._connect(*arguments, **options)
        if self._mbit_s:
            opened.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, int(self._mbit_s * 1e6 / 8))
        self._bytes[opened] = 0
        return opened

    def total_bytes(self) -> int:
        """The bytes so far, both ways. A connection that has closed counts as it did at the last call."""
        for opened in self._bytes:
            with contextlib.suppress(OSError):
                info = opened.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
                sent, received, *packets = _TCP_INFO.unpack(info)
                self._bytes[opened] = sent + received + TCP_HEADERS * sum(packets)
        return sum(self._bytes.values())
