"""Finds a relay's silent farms, without looking at every farm each second."""

from collections import defaultdict
from collections.abc import Callable

from lowmere.core.secagg.live.values import TICK_S
from lowmere.replica.link.gateway import PeerSocket

# A line that is cut closes nothing. These count a relay's looks, one a second, so its pause names no farm.
# A sound farm reports at every tick, so it is pinged only once a report is overdue.
PING_AFTER_LOOKS = round(TICK_S) + 2
SILENT_AFTER_LOOKS = PING_AFTER_LOOKS + 4
IDLE_LOOKS = 180  # more, for a farm that reports by datagram, and so only pings its connection now and then
_PING = b"\x89\x00"  # a WebSocket's own, which the peer's library answers


class SilenceWatch:
    """One link's sessions, each filed under the first look at which its farm could be overdue."""

    def __init__(self) -> None:
        self._looks = 0
        self._due: defaultdict[int, list[tuple[int, int]]] = defaultdict(list)  # sessions, with their grace

    def add(self, session: int, socket: PeerSocket, *, sends_datagrams: bool) -> None:
        """Watch a session from now on."""
        socket.count_silence_by(self._count)
        self._due[self._looks + 1].append((session, IDLE_LOOKS * sends_datagrams))

    def look(self, socket_of: Callable[[int], PeerSocket | None]) -> frozenset[int]:
        """Ping the farms that have been quiet, and return the silent sessions. Call it once a second."""
        self._looks += 1
        silent = []
        for session, grace in self._due.pop(self._looks, ()):
            if not (socket := socket_of(session)):
                continue
            quiet = self._looks - socket.heard_look - grace
            if quiet == PING_AFTER_LOOKS:
                socket.write(_PING)
            elif quiet > SILENT_AFTER_LOOKS:
                silent.append(session)
            self._due[self._looks + max(PING_AFTER_LOOKS - quiet, 1)].append((session, grace))
        return frozenset(silent)

    def _count(self) -> int:
        return self._looks
