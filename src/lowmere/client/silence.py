"""How long a farm's connection may be silent. It does no I/O, and reads no clock.

A replica that is paused or has lost power closes nothing. So a farm pings when a message is overdue, and
leaves if that gets no answer. Messages are overdue at every farm at once when replicas are overloaded, so
a slow answer makes the farm ping less, and wait longer.
"""

import math

from lowmere.core.live.regulator import PERIOD_S
from lowmere.core.protocol.signal import LIFE_S

IDLE_PING_S = 180.0  # keeps a router's mapping of TCP alive between rounds; the shortest last four minutes
# One replica's word sets the patience. Beyond these, a farm would finish no greeting, or sleep for days.
MIN_PATIENCE_S, MAX_PATIENCE_S = 0.01, 60.0
# A message may be this late before the farm pings, and the ping has twice as long: in seconds, or as a
# fraction of the patience if that is more.
LATE_S, LATE = 1.0, 0.2
PING_BACKOFF = 1.2  # Each ping that brings only its answer makes the next one wait this much longer.
# In multiples of the time that the last ping took: the least time until the next, and for its answer.
REST_TRIPS, ANSWER_TRIPS = 50, 4
USUAL_TRIP_S = 0.1  # This much of a ping's time shows no queue, and so earns no rest.
ANSWER_HANDSHAKES = 2  # for an answer, in multiples of the time that a recent handshake took
GREETING_WAIT = 8  # for an owner's welcome, in multiples of the patience
LONGEST_WAIT_S = 120.0


class SilenceLimits:
    """The waits of one farm, from what it has lately heard. Times are monotonic seconds."""

    def __init__(self, patience_s: float) -> None:
        self.patience_s = patience_s
        self.heard_s = 0.0
        self.is_doubted = False  # A message is overdue by another path, and none has come by this one since.
        self.asked_rest_s = (
            0  # by a crowded relay, between pings. A tick that is overdue does not wait for it.
        )
        self._turn_s = 0.0  # Behind a narrow link, a message is overdue for so long before this farm pings.
        self._turn_ends_s = -math.inf  # while one is
        self._signalled_s = self._owed_s = -math.inf  # when a tick last came, and a message was last due
        self._pings = 0  # since anything but their answers came
        self._pinged_s, self._is_answered, self._trip_s = -math.inf, True, 0.0  # of the last ping
        self._handshake_s, self._shook_s = 0.0, -math.inf
        self._stretch = 1.0  # of every wait. The silence may be our own slow line, busy with a long message.

    def set_patience(self, patience_s: float) -> None:
        """Go by an owner's figure, within bounds."""
        self.patience_s = min(max(patience_s, MIN_PATIENCE_S), MAX_PATIENCE_S)

    def take_rest(self, rest_s: int, place: float) -> None:
        """Go by a relay's `Pong`. `place` is this farm's among all, from 0 to 1."""
        self.asked_rest_s, self._turn_s = rest_s, place * min(max(rest_s - PERIOD_S, 0), PERIOD_S)

    def shook_hands(self, now_s: float, took_s: float) -> None:
        """Note how long a handshake took. On a link that is full, an answer takes about as long."""
        self._handshake_s, self._shook_s = took_s, now_s

    def is_slow(self, now_s: float) -> bool:
        """Whether the last ping, or a recent handshake, took longer than a message may be late."""
        return max(self._trip_s, self._recent_handshake_s(now_s)) > LATE_S

    def _recent_handshake_s(self, now_s: float) -> float:
        return self._handshake_s if now_s < self._shook_s + LONGEST_WAIT_S else 0.0

    def connected(self, now_s: float) -> None:
        """Note a new connection."""
        self._is_answered, self._trip_s, self.asked_rest_s, self._turn_s = True, 0.0, 0, 0.0
        self.heard(now_s)

    def pinged(self, now_s: float) -> None:
        """Note that a ping has been sent."""
        self._pinged_s, self._is_answered = now_s, False

    def heard(self, now_s: float, *, is_tick: bool = False, is_pong: bool = False) -> None:
        """Note a message. Live signals come at every tick, so they are a heartbeat at no cost."""
        self.heard_s, self._pings = now_s, min(self._pings + 1, 100) if is_pong else 0
        self.is_doubted = False
        if is_pong and not self._is_answered:
            self._is_answered, self._trip_s = True, now_s - self._pinged_s
            if self._trip_s > LATE_S and self._recent_handshake_s(now_s) > LATE_S:
                self._shook_s = now_s  # The link is still full.
        if is_tick:
            self._signalled_s = now_s

    def end_backoff(self) -> None:
        """Ping as promptly as at first. A farm with no receipt has been pinging since its round opened."""
        self._pings = 0

    def gave_up(self) -> None:
        """Note that a connection was left for its silence. The next is given twice as long."""
        self._stretch = min(2 * self._stretch, LONGEST_WAIT_S / MIN_PATIENCE_S)

    @property
    def greeting_s(self) -> float:
        """How long to wait for an owner's welcome, on a connection that answers pings."""
        if self._handshake_s > max(
            LATE_S, LATE * self.patience_s
        ):  # Another would help to keep the link full.
            return LONGEST_WAIT_S
        return min(GREETING_WAIT * self.patience_s * self._stretch, LONGEST_WAIT_S)

    def waits_s(self, now_s: float, is_owed_a_message: bool) -> tuple[float, float]:
        """How long the connection may be silent before a ping, and how long it then has to answer."""
        late_s, is_ticking = max(LATE_S, LATE * self.patience_s), now_s < self._signalled_s + LIFE_S
        silence_s = PERIOD_S + late_s if is_ticking else IDLE_PING_S
        if is_owed_a_message := is_owed_a_message or self.is_doubted:
            if self._turn_s and self._turn_ends_s == -math.inf:
                self._turn_ends_s = now_s + self._turn_s
            asked_s = max(self._pinged_s + min(self.asked_rest_s, PERIOD_S), self._turn_ends_s) - self.heard_s
            silence_s = min(silence_s, max(min(self.patience_s, late_s * PING_BACKOFF**self._pings), asked_s))
            self._owed_s = now_s
        elif now_s > self._owed_s + self.patience_s:  # The line has carried all that was due.
            self._stretch = 1.0
        self._turn_ends_s = self._turn_ends_s if is_owed_a_message else -math.inf
        answer_s = min(self.patience_s, 2 * late_s) if is_ticking or is_owed_a_message else self.patience_s
        rested_s = self._pinged_s + min(REST_TRIPS * max(self._trip_s - USUAL_TRIP_S, 0), 2 * self.patience_s)
        answer_s = max(answer_s * self._stretch, min(ANSWER_TRIPS * self._trip_s, self.patience_s))
        answer_s = max(answer_s, ANSWER_HANDSHAKES * self._recent_handshake_s(now_s))
        return max(silence_s, rested_s - self.heard_s), min(answer_s, LONGEST_WAIT_S)
