"""What Linux knows of a TCP connection's progress."""

import socket
import struct
from typing import Any, NamedTuple, Protocol

_TCP_INFO = struct.Struct("24xI40x2I24xI16xQ16x3I")  # the fields of `TcpInfo`, in `struct tcp_info`


class TcpInfo(NamedTuple):
    """One look at a connection. Counts are from its start."""

    unacked_packets: int
    trip_us: int  # smoothed
    trip_deviation_us: int
    resent_packets: int
    acked_bytes: int
    unsent_bytes: int
    least_trip_us: int
    data_packets_in: int  # Those that wait behind a lost one count too, and bare acknowledgements don't.

    @property
    def queued_s(self) -> float:
        """By how much a round trip may now exceed the shortest. It is TCP's own estimate, as in RFC 6298."""
        return (self.trip_us + 4 * self.trip_deviation_us - self.least_trip_us) / 1e6


class _Stream(Protocol):
    """A transport, or a WebSocket."""

    def get_extra_info(self, name: str, /) -> Any: ...


def tcp_info(stream: _Stream) -> TcpInfo | None:
    """None if the connection is closed, or the system doesn't say."""
    if not (connection := stream.get_extra_info("socket")):
        return None
    try:
        data = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        return TcpInfo(*_TCP_INFO.unpack(data))
    except (OSError, AttributeError, struct.error):
        return None
