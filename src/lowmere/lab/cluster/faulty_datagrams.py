"""Datagrams in a simulation: their faults, and counting them for the lockstep.

They go over each farm's TLS connection, as where UDP is blocked, since only that can be counted. Both ends
count the requests that a farm first sends in its session, and the replies to those.
"""

import random
from collections.abc import Callable, Mapping
from typing import Generic, TypeVar
from weakref import WeakKeyDictionary

from lowmere.core.protocol.datagrams.messages import REORDERING, SIGNALS_PER_NONCE, Arrival, Replies
from lowmere.replica.worker.relayed_session import RelayedSession

CHANCE = 0.1  # on a lossy line, that a datagram is lost; and that it is repeated, and that it is late
MOST_LATE = 3  # datagrams that overtake a late one

T = TypeVar("T")


class LossyLine(Generic[T]):
    """One direction of a farm's line."""

    def __init__(self, seed: str) -> None:
        self.is_lossy, self._chance = False, random.Random(seed)
        self._late: list[tuple[int, T, bool]] = []  # with how many have yet to overtake each

    def carry(self, datagram: T) -> list[tuple[T, bool]]:
        """What arrives when a datagram is sent, each with whether it is the first copy."""
        copies = [(0, True)]
        if self.is_lossy and (draw := self._chance.random()) < 3 * CHANCE:
            late_by = self._chance.randint(1, MOST_LATE)
            copies = [[], [(0, True), (late_by, False)], [(late_by, True)]][int(draw / CHANCE)]
        waiting = [(by, datagram, is_first) for by, is_first in copies]
        waiting += [(by - 1, each, is_first) for by, each, is_first in self._late]
        self._late = [each for each in waiting if each[0]]
        return [(each, is_first) for by, each, is_first in waiting if not by]

    def clear(self) -> None:
        """Lose what is on its way."""
        self._late = []


class RecentRequests:
    """The requests of one session that may still be answered."""

    def __init__(self) -> None:
        self.signals: dict[bytes, int] = {}  # that have answered each

    def add(self, request: bytes) -> None:
        """Note a request, by anything that its replies show of it."""
        self.signals[request] = 0
        if len(self.signals) > REORDERING:
            del self.signals[next(iter(self.signals))]


class OwnersCount:
    """Adds an owner's datagrams to the counts of its farms' sessions."""

    def __init__(
        self, site_of: Callable[[bytes], str | None], sessions: Mapping[str, RelayedSession]
    ) -> None:
        self._site_of, self._sessions = site_of, sessions
        self._requests: WeakKeyDictionary[RelayedSession, RecentRequests] = WeakKeyDictionary()

    def __call__(self, relay: str, traffic: list[Arrival] | Replies) -> None:
        """Count what has come from a relay, or goes to it."""
        if isinstance(traffic, Replies):
            for header, _ in traffic.requests:
                self._count_reply(relay, header, traffic.is_signal)
            return
        for arrival in traffic:
            if not arrival.age_s and (session := self._session(relay, arrival.header)):
                self._requests.setdefault(session, RecentRequests()).add(arrival.header)
                session.count_held()

    def _count_reply(self, relay: str, header: bytes, is_signal: bool) -> None:
        session = self._session(relay, header)
        if session and session in self._requests and header in (signals := self._requests[session].signals):
            signals[header] += is_signal
            session.sent += not is_signal or signals[header] <= SIGNALS_PER_NONCE

    def _session(self, relay: str, header: bytes) -> RelayedSession | None:
        session = self._sessions.get(self._site_of(header) or "")
        return session if session and session.relay.name == relay else None
