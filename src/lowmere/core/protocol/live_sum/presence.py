"""Which farms are taking part in a feeder's live sum. Ticks go by reports; only deals need sessions."""

import math
from collections.abc import Iterable

from lowmere.core.protocol.live_sum.messages import HeardReport
from lowmere.core.secagg.live.shares import Seat
from lowmere.core.secagg.live.values import CARRY_TICKS

# While this part of the farms, and two at least, report a whole tick late, a silent keeper gets a tick more.
MANY_LATE = 0.01
# While so many do that, or report again after a gap, the network or the replicas are congested. New keepers
# would then fare no better, and their deal would add to the load.
LAGGING_PART, FEWEST_LAGGING = 0.1, 3
CONGESTED_TICKS = 3  # for which that is believed
PATIENT_TICKS = CARRY_TICKS  # for which a keeper may then be silent


class Presence:
    """One owner's knowledge of its farms."""

    def __init__(self) -> None:
        self.tick = 0  # that is running
        self.seats: dict[str, Seat] = {}  # with which each farm last greeted this owner
        self.relays: dict[str, str] = {}  # through which it did
        self.connected: dict[str, None] = {}  # the farms that have sessions, in order of arrival
        self._heard: dict[str, int] = {}  # the tick in which each farm last connected or reported
        self._departed: set[str] = set()  # Their sessions have ended, and they have not reported since.
        self._late: set[str] = set()  # Their reports for an earlier tick came in this one.
        self._patient_until_tick = -1
        self._reported: dict[str, int] = {}  # the tick of each farm's newest report
        self._lagging: set[str] = set()  # in this tick
        self._many = float(FEWEST_LAGGING)
        self._congested_since = self._congested_tick = -math.inf  # its first tick, and its last evidence

    @property
    def is_congested(self) -> bool:
        """Whether many farms have lately lagged."""
        return self.tick <= self._congested_tick + CONGESTED_TICKS

    def begin_tick(self, tick: int) -> None:
        """Move on to this tick."""
        self.tick = tick
        self._late.clear()
        self._lagging.clear()
        self._many = max(LAGGING_PART * len(self.answering()), FEWEST_LAGGING)

    def renumber(self, tick: int) -> None:
        """Give the running tick another number, and take the farms with sessions to be answering in it."""
        self.tick, self._heard = tick, dict.fromkeys(self.connected, tick)
        self._reported, self._congested_tick = {}, -math.inf

    def joined(self, seat: Seat, relay: str) -> None:
        """Note a new session."""
        site_id = seat.card.site_id
        self.seats[site_id], self.relays[site_id], self.connected[site_id] = seat, relay, None
        self._reported.pop(site_id, None)  # It was away, and not slow.
        self.expect(site_id)

    def left(self, site_id: str) -> None:
        """Note that a session has ended. Its farm may go on reporting."""
        del self.connected[site_id]
        self._departed.add(site_id)

    def expect(self, site_id: str) -> None:
        """Give a farm until the end of the next tick to report."""
        self._heard[site_id] = self.tick
        self._departed.discard(site_id)

    def relay_lost(self, relay: str) -> None:
        """Give a lost relay's farms time to find another. That their sessions ended says nothing of them."""
        for site_id in self.answering():
            if self.relays.get(site_id) == relay:
                self.expect(site_id)

    def reported(self, reports: Iterable[HeardReport]) -> None:
        """Note reports for this tick or earlier ones."""
        heard, reported, running = self._heard, self._reported, self.tick
        for site_id, report, _ in reports:
            if (tick := report.tick) == running:
                heard[site_id] = tick
                if self._departed:
                    self._departed.discard(site_id)
            else:
                heard[site_id] = max(heard.get(site_id, tick), tick)
                self._late.add(site_id)
                if len(self._late) >= max(MANY_LATE * len(heard), 2):
                    self._patient_until_tick = running + 1
            if (last := reported.get(site_id, tick - 1)) < tick:
                reported[site_id] = tick
                if last < running - 1:
                    self._lagging.add(site_id)
                    if len(self._lagging) >= self._many:
                        self.note_congestion()

    def note_congestion(self) -> None:
        """Note that many farms lag."""
        self._congested_since = self._congested_since if self.is_congested else self.tick
        self._congested_tick = self.tick

    def give_up_departed(self) -> None:
        """Expect no more of the farms that have ended their sessions, and then missed this tick."""
        for site_id in [each for each in self._departed if self._heard.get(each, -1) < self.tick]:
            self.forget(site_id)

    def forget(self, site_id: str) -> None:
        """Take a farm to be gone until it is heard again."""
        self._heard.pop(site_id, None)
        self._departed.discard(site_id)

    def answering(self) -> set[str]:
        """The farms that were heard in the last tick or this one. A session can outlast its line."""
        since = self.tick - 1
        return {site_id for site_id, tick in self._heard.items() if tick >= since}

    def has_restarted(self, seat: Seat) -> bool:
        """Whether a keeper has come back without its shares."""
        return self.seats.get(seat.card.site_id, seat) != seat

    def can_check(self, seat: Seat) -> bool:
        """Whether a keeper is there, and has the session that it needs to check stocks."""
        return seat.card.site_id in self.connected and self.is_there(seat)

    def is_there(self, seat: Seat) -> bool:
        """Whether a keeper is reporting, and has not restarted."""
        ticks, heard = 2 if self.tick <= self._patient_until_tick else 1, self._heard.get(seat.card.site_id)
        if heard is None or self.has_restarted(seat):
            return False
        if self.is_congested:  # It may have begun with a long silence, in which no farm could be heard.
            return max(heard, self._congested_since) >= self.tick - PATIENT_TICKS
        return heard >= self.tick - ticks
