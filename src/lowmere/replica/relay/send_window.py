"""Flow control over all of a relay's farms, so that a message to every farm overflows no queue on the way.

TCP can't do this: each connection sends a few packets, far fewer than its own window, and all send at once.
So only some connections may have a long message in flight. Their number doubles in each round trip while
acknowledgements are prompt, and falls while nearly all are late or many packets are lost. A wide link is
soon given whole bursts, and on a narrow one the messages wait here, where ticks and pings can pass them.
See journal/decisions/a-window-over-all-farms.md.
"""

import asyncio
import math
import statistics
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import Protocol

import msgspec

from lowmere.core.protocol.messages import Check
from lowmere.replica.relay.send_rate import SendRate
from lowmere.runtime.tcp_info import TcpInfo

LONG_BYTES = 1024
# A message's delay lasts until its first acknowledgement, less the connection's least round trip. The first
# is used, and not the last, so that a farm's own slow line doesn't look like a shared queue. It is looked at
# after each of these delays. After the last it leaves the window, since its farm may have gone.
LOOKS_S = 0.006, 0.012, 0.025, 0.05, 0.1, 0.15, 0.2, 0.3, 0.4, 0.6, 0.8, 1.2
PROMPT_S, LATE_S, STEP_S = 0.05, 0.2, 0.004
SAMPLED_TRIPS, TRIP_DRIFT = 15, LATE_S / 3600  # see `_UsualTrip`; the second is in seconds a second
# What one message adds to the window. A shared queue delays all, so a few that are late shrink nothing.
PROMPT, IN_TIME, LATE, RESENT = 1.0, 0.25, -0.125, -1.0
FIRST_PLACES = 4.0
FARMS_PER_PLACE = 256  # in the smallest window
PLACE_BYTES_PER_S = 12_000  # for each of those places, in the lowest rate
OVERHEAD_BYTES, SHARE_BYTES = 500, 10_000  # of headers and acknowledgements; and of the answer to a `Check`
_CHECK_TAG = msgspec.msgpack.encode(Check.__name__)


class Line(Protocol):
    """A farm's connection."""

    def write(self, framed: bytes) -> None:
        """Send a frame, without waiting."""

    def tcp_info(self) -> TcpInfo | None:
        """Its progress, if that is known."""


@dataclass(slots=True)
class _Flight:
    line: Line
    before: TcpInfo
    size_bytes: int
    sent_s: float
    trip_s: float  # with no delay
    looks: int = 0
    delay_s: float = 0.0  # at least

    @property
    def look_s(self) -> float:
        return self.sent_s + self.trip_s + LOOKS_S[self.looks]


class _UsualTrip:
    """The lowest median of farms' least round trips. It drifts up, in case the path has changed.

    A farm's own can't be believed beyond this: it may have been measured only while the link was full.
    """

    def __init__(self) -> None:
        self._trips_s: list[float] = []
        self._usual_s, self._at_s = math.inf, 0.0

    def at_most_s(self, now_s: float, trip_s: float) -> float:
        """Take one farm's least round trip, and return as much of it as is believed."""
        self._trips_s.append(trip_s)
        if len(self._trips_s) == SAMPLED_TRIPS:
            drifted_s = self._usual_s + TRIP_DRIFT * (now_s - self._at_s)
            self._usual_s, self._at_s = min(drifted_s, statistics.median(self._trips_s)), now_s
            self._trips_s.clear()
        return min(trip_s, self._usual_s, LOOKS_S[-1])


class SendWindow:
    """Writes frames to farms, each farm's in order. Feeders take turns, so none waits for another's round."""

    def __init__(self, farms: Callable[[], int]) -> None:
        self._farms, self._places = farms, FIRST_PLACES
        self._trip, self.rate = _UsualTrip(), SendRate()
        self._flying: set[Line] = set()
        self._looks: dict[int, list[_Flight]] = {}  # by the STEP_S at which they are next looked at
        self._held: dict[Line, list[bytes]] = {}
        self._queues: dict[str, deque[Line]] = {}  # by feeder, in the order of their turns

    def write(self, line: Line, feeder_id: str, framed: bytes) -> None:
        """Send a frame now, unless it is long and there is no room, or an earlier one is waiting."""
        if held := self._held.get(line):
            held.append(framed)
        elif len(framed) < LONG_BYTES:
            line.write(framed)
        elif line in self._flying:
            self.rate.spend(_now_s(), _load_bytes(framed))
            line.write(framed)
        else:
            self._held[line] = [framed]
            self._queues.setdefault(feeder_id, deque()).append(line)
            self._send_held()

    def take_back(self, line: Line) -> list[bytes]:
        """The frames that wait for this connection. They will not be sent."""
        return self._held.pop(line, [])

    def _send_held(self) -> None:
        while self._queues and self._has_room():
            if _now_s() < self.rate.free_s:
                self._looks_at(self.rate.free_s)
                return
            queue = self._queues.pop(feeder_id := next(iter(self._queues)))
            if frames := self.take_back(line := queue.popleft()):
                self._send(line, frames)
            if queue:
                self._queues[feeder_id] = queue

    def _has_room(self) -> bool:
        return len(self._flying) + 1 <= self._places

    def _send(self, line: Line, frames: list[bytes]) -> None:
        if info := line.tcp_info():
            now_s, size_bytes = _now_s(), sum(map(_load_bytes, frames))
            flight = _Flight(
                line, info, size_bytes, now_s, self._trip.at_most_s(now_s, info.least_trip_us / 1e6)
            )
            self._flying.add(line)
            self.rate.spend(now_s, size_bytes)
            self._looks_at(flight.look_s).append(flight)
        for framed in frames:
            line.write(framed)

    def _looks_at(self, at_s: float) -> list[_Flight]:
        """The messages that are looked at then. They share a timer, since a burst may have thousands."""
        step = math.floor(at_s / STEP_S) + 1
        if step not in self._looks:
            asyncio.get_running_loop().call_at(step * STEP_S, self._look, step)
        return self._looks.setdefault(step, [])

    def _look(self, step: int) -> None:
        is_full = self._held and not self._has_room()  # Otherwise it learns nothing about a larger window.
        change = sum(map(self._follow, self._looks.pop(step)))
        if is_full or change < 0:
            self._places = max(self._places + change, self._fewest_places())
        self._send_held()

    def _fewest_places(self) -> float:
        return 1 + self._farms() / FARMS_PER_PLACE

    def _follow(self, flight: _Flight) -> float:
        """Look at one message in flight. Returns what it adds to the window, once it leaves."""
        info, before = flight.line.tcp_info(), flight.before
        has_moved = info and info.acked_bytes > before.acked_bytes
        is_unfinished = info and (info.unacked_packets or info.unsent_bytes)
        if not has_moved:
            flight.delay_s = LOOKS_S[flight.looks]
        flight.looks += 1
        if is_unfinished and flight.looks < len(LOOKS_S):
            self._looks_at(flight.look_s).append(flight)
            return 0.0
        self._flying.remove(flight.line)
        if not (info and has_moved):
            return LATE if info else 0.0
        was_resent = info.resent_packets > before.resent_packets
        if not (was_resent or is_unfinished or flight.delay_s >= LATE_S):
            self.rate.came_in_time()
            return PROMPT if flight.delay_s < PROMPT_S else IN_TIME
        if self._held:
            bytes_per_s = self._places * flight.size_bytes / (flight.trip_s + max(flight.delay_s, LATE_S))
            least = self._fewest_places() * PLACE_BYTES_PER_S
            self.rate.came_late(_now_s(), flight.sent_s, bytes_per_s, least)
        return RESENT if was_resent else LATE


def _load_bytes(framed: bytes) -> int:
    """About what a frame puts on the link, with its answer."""
    return len(framed) + OVERHEAD_BYTES + SHARE_BYTES * (_CHECK_TAG in framed[:20])


def _now_s() -> float:
    return asyncio.get_running_loop().time()
