"""What a new owner must learn before it goes on with a live sum. Times are its uptime."""

import math

from lowmere.core.protocol.live_sum.messages import Ready, TickReport
from lowmere.core.protocol.live_sum.plan import SumPlan
from lowmere.core.protocol.live_sum.record import SumRecord
from lowmere.core.protocol.live_sum.tick import TickClock
from lowmere.core.protocol.relay.messages import Asking, Reserved, Resume, TickFromRelay, ToRelay
from lowmere.core.secagg.keepers import MIN_SUM
from lowmere.core.secagg.live.shares import EPOCH_TICKS
from lowmere.core.secagg.live.values import TICK_S

REPLAY_S = 0.5  # from the takeover, for relays to replay their farms' last reports
FIRST_WAIT_S = 3.0  # into its first tick, for the farms of a lost relay to try another
VOUCH_S = 3 * TICK_S  # at most, for relays that are linked to say which ticks were asked about
SILENT_S = TICK_S + FIRST_WAIT_S  # with sessions but no reports, after which no farm's timer is running


class AskedTicks:
    """Keeps two owners from asking the keepers about one tick (P5): see relay/ticks.py.

    Every tick is first reserved, by a majority of the replicas' relays or in the store. So a new owner that
    has read the store, and heard from a majority that remember, knows of them all. Only then does it go on
    with the last owner's epochs. Otherwise it deals its own, and numbers its ticks after all of theirs.

    A relay that has restarted, or has heard from a later owner, may give us a tick that our successor never
    learns of. So its replica is in doubt, and counts only once a later write shows that we still own.

    A lone replica's relay forgets everything at each restart, so there every tick is reserved in the store
    as well. That is done a tick ahead, so that none waits for a write.
    """

    def __init__(self, majority: int, stored: int, fence: int) -> None:
        """`majority` is of the replicas. `stored` is the last tick that an owner reserved in the store."""
        self.last = stored  # that any owner is known to have asked about
        self.to_store = self.stored = stored  # for the next owner; and what the store has taken of that
        # Links and doubts are numbered as events. `settled` is the last before a write that has worked.
        self.events = self.settled = 0
        self._linked: dict[str, int] = {}  # by relay
        self._doubted: dict[str, int] = {}  # by replica
        self._majority, self._fence = majority, fence
        self.is_lone = majority == 1
        self.were_all_stored = False  # The last owner's record shows that it was a lone replica's.
        self._relays: dict[str, str] = {}  # that are linked, each with its replica
        self._speakers: set[str] = set()  # those that have answered. A replica has only one that does.
        self._reached, self._answered = set[str](), set[str]()  # replicas; and those that knew of a tick
        self._wanted, self._reserved = 0, set[str]()  # a tick, and the replicas that have reserved it for us
        self._outbox: list[tuple[str, ToRelay]] = []

    def relay_linked(self, relay: str) -> None:
        """Ask a relay what it has seen. Its name is its replica's, a slash, and anything."""
        self._relays[relay] = relay.partition("/")[0]
        self._linked[relay] = self.events = self.events + 1
        self._outbox.append((relay, Resume(self._fence)))
        if self._wanted > self.last:
            self._outbox.append((relay, Asking(self._wanted, self._fence)))

    def relay_lost(self, relay: str) -> None:
        """Tell a relay no more."""
        self._relays.pop(relay, None)
        self._linked.pop(relay, None)
        self._speakers.discard(relay)

    def answered(self, relay: str, answer: TickFromRelay) -> None:
        """Take a relay's answer. One that has seen no tick may have just restarted, and so knows nothing."""
        self._reached.add(replica := relay.partition("/")[0])
        if isinstance(answer, Reserved) and answer.has_later_owner:
            self._doubted[replica] = self.events = self.events + 1
        elif not answer.tick or (self._wanted and relay not in self._speakers):
            self._doubted[replica] = max(self._doubted.get(replica, 0), self._linked.get(relay, self.events))
        self._speakers.add(relay)
        if isinstance(answer, Reserved):
            self._reserved.update([replica] * (answer.tick == self._wanted))
        elif answer.tick:
            self._answered.add(replica)
            if answer.tick != self._wanted:  # which we may have told it of ourselves
                self.last = max(self.last, answer.tick)

    @property
    def is_in_doubt(self) -> bool:
        """Whether any replica awaits a write."""
        return max(self._doubted.values(), default=0) > self.settled

    @property
    def is_known(self) -> bool:
        """Whether a majority, or the store, has told us of earlier owners' ticks."""
        return self.were_all_stored or len(self._answered) >= self._majority

    @property
    def may_become_known(self) -> bool:
        """Whether enough of the linked relays have yet to answer for that."""
        unanswered = set(self._relays.values()) - self._reached
        return len(self._answered | unanswered) >= self._majority

    def assume_all_of(self, record: SumRecord) -> None:
        """Count as asked every tick that the last owner's epochs have a pad for."""
        self.last = max(self.last, *(each.terms.first_tick + EPOCH_TICKS - 1 for each in record.epochs))

    def reserve(self, tick: int) -> bool:
        """Ask the relays for this tick, once. Returns whether a majority of the replicas have given it.

        An owner that has never reached so many, as behind a firewall, has inherited no epoch. So only its
        successors could ask about its ticks, and it reserves them in the store.
        """
        if tick != self._wanted:
            self._wanted, self._reserved = tick, set()
            spoken_for, asking = set(map(self._relays.get, self._speakers)), Asking(tick, self._fence)
            self._outbox += [
                (relay, asking)
                for relay, replica in self._relays.items()
                if relay in self._speakers or replica not in spoken_for
            ]
        if self.is_lone:
            self.to_store = max(self.to_store, tick + 1)
            if self.stored < tick:
                return False
        if len(self._reached) >= self._majority:
            return (
                sum(self._doubted.get(each, 0) <= self.settled for each in self._reserved) >= self._majority
            )
        self.to_store = max(self.to_store, tick)
        return self.stored >= tick

    def outbox(self) -> list[tuple[str, ToRelay]]:
        """Each message to send since the last call, with its relay."""
        outbox, self._outbox = self._outbox, []
        return outbox


class Inheritance:
    """The last owner's record, and what farms say until their reports have shown which tick is running."""

    def __init__(self, now_s: float, record: SumRecord) -> None:
        self.record = record
        self.plan: SumPlan | None = None
        self.greetings: dict[str, Ready] = {}  # of the farms that have sessions
        self.reports: dict[
            str, tuple[TickReport, float]
        ] = {}  # each farm's newest, and when it reached a relay
        self._stocked: set[str] = set()  # the farms that have greeted us with tags
        self._began_s = now_s
        self.due_s = self._replayed_s = now_s + REPLAY_S
        self._give_up_s = math.inf

    def greet(self, site_id: str, ready: Ready) -> None:
        """Keep a farm's greeting."""
        self.greetings[site_id] = ready
        (self._stocked.add if ready.tagged else self._stocked.discard)(site_id)

    def add_report(self, site_id: str, report: TickReport, at_s: float) -> None:
        """Keep a farm's report, unless it is a copy or is older."""
        last = self.reports.get(site_id)
        if not last or (report.tick, len(report.shares)) > (last[0].tick, len(last[0].shares)):
            self.reports[site_id] = report, at_s

    def clock(self, now_s: float) -> TickClock | None:
        """The farms' clock, once enough have lately reported that no one farm can move it.

        Relays replay older reports too, and the last owner may have moved its ticks since those.
        """
        if now_s < self._replayed_s:
            return None
        recent = [(report.tick, at_s) for report, at_s in self.reports.values() if now_s < at_s + SILENT_S]
        return TickClock.of_reports(now_s, recent) if len(recent) >= MIN_SUM else None

    def awaits_relays(self, now_s: float, asked: AskedTicks) -> bool:
        """Whether to wait for word of the last owner's ticks. If so, sets `due_s` for the next look."""
        until_s = self._began_s + (VOUCH_S if asked.may_become_known else FIRST_WAIT_S)
        if is_waiting := not asked.is_known and now_s < until_s:
            self.due_s = min(until_s, now_s + REPLAY_S)
        return is_waiting

    def is_in_vain(self, now_s: float) -> bool:
        """Whether the farms have lost their stocks or their timers. Sets `due_s` for the next look."""
        if now_s < self._replayed_s:
            self.due_s = self._replayed_s
            return False
        if len(self.greetings) >= MIN_SUM:
            is_stocked = 2 * len(self._stocked) >= len(self.greetings)
            self._give_up_s = min(self._give_up_s, now_s + SILENT_S if is_stocked else now_s)
        self.due_s = self._give_up_s
        return now_s >= self._give_up_s
