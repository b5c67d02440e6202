"""Finds a relay's silent farms, without looking at every farm each second."""

from collections import defaultdict
from collections.abc import Callable

from lowmere.replica.link.gateway import PeerSocket

# A line that is cut closes nothing. These count a relay's looks, one a second, so its pause names no farm.
# A sound farm pings an idle connection every three minutes, so it is pinged only once that is overdue.
PING_AFTER_LOOKS = 192
SILENT_AFTER_LOOKS = PING_AFTER_LOOKS + 4
_PING = b"\x89\x00"  # a WebSocket's own, which the peer's library answers


class SilenceWatch:
    """One link's sessions, each filed under the first look at which its farm could be overdue."""

    def __init__(self) -> None:
        self._looks = 0
        self._due: defaultdict[int, list[int]] = defaultdict(list)  # sessions

    def add(self, session: int, socket: PeerSocket) -> None:
        """Watch a session from now on."""
        socket.count_silence_by(self._count)
        self._due[self._looks + 1].append(session)

    def look(self, socket_of: Callable[[int], PeerSocket | None]) -> frozenset[int]:
        """Ping the farms that have been quiet, and return the silent sessions. Call it once a second."""
        self._looks += 1
        silent = []
        for session in self._due.pop(self._looks, ()):
            if not (socket := socket_of(session)):
                continue
            quiet = self._looks - socket.heard_look
            if quiet == PING_AFTER_LOOKS:
                socket.write(_PING)
            elif quiet > SILENT_AFTER_LOOKS:
                silent.append(session)
            self._due[self._looks + max(PING_AFTER_LOOKS - quiet, 1)].append(session)
        return frozenset(silent)

    def _count(self) -> int:
        return self._looks
