"""The lines of one process's farms: the bytes that they carry, with headers, and their speed."""

import contextlib
import socket
import struct

import aiohappyeyeballs

SO_MAX_PACING_RATE = 47  # Linux's, in bytes a second
TCP_HEADERS = 52  # bytes in each packet, with IPv4 and timestamps
UDP_HEADERS = 28
_TCP_INFO = struct.Struct("120x2Q2I")  # Linux's: bytes acknowledged and received, and packets out and in


class _Socket(socket.socket):
    """Counts the bytes of its datagrams."""

    own_host, udp_bytes = "", 0

    def __init__(self, *arguments, **options) -> None:
        super().__init__(*arguments, **options)
        if self.own_host and arguments[:2] == (socket.AF_INET, socket.SOCK_DGRAM):
            self.bind((self.own_host, 0))

    def sendto(self, data: bytes, *rest) -> int:
        _Socket.udp_bytes += UDP_HEADERS + len(data)
        return super().sendto(data, *rest)

    def recvmsg(self, *arguments) -> tuple:
        received = super().recvmsg(*arguments)
        _Socket.udp_bytes += UDP_HEADERS + len(received[0])
        return received


class Lines:
    """Watches every socket that this process opens from now on. With `mbit_s`, each connection is paced."""

    def __init__(self, mbit_s: float | None, own_host: str) -> None:
        """Datagrams come from `own_host`, if it is given: one address has too few ports for all farms."""
        _Socket.own_host, socket.socket = own_host, _Socket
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
        return _Socket.udp_bytes + sum(self._bytes.values())
