"""The owner's side of the live sum, as a pure machine: the time and messages in, messages and sums out.

It holds nothing that a tick needs but one stored record: farms carry their shares, and keep the ticks going.
"""

import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

from lowmere.core.protocol.live_sum.deal_window import DealWindow
from lowmere.core.protocol.live_sum.deals import Deals
from lowmere.core.protocol.live_sum.epoch import Epoch
from lowmere.core.protocol.live_sum.messages import (
    EntryAnswer,
    HeardReport,
    LiveFromFarm,
    LiveToFarm,
    PadStock,
    Ready,
    StockSketch,
    TickReport,
    TickTiming,
    timer_name,
)
from lowmere.core.protocol.live_sum.plan import SumPlan
from lowmere.core.protocol.live_sum.presence import Presence
from lowmere.core.protocol.live_sum.record import LONE, EpochRecord, SumRecord, context_of
from lowmere.core.protocol.live_sum.takeover import FIRST_WAIT_S, AskedTicks, Inheritance
from lowmere.core.protocol.live_sum.tick import BRANCH_WAIT_S, EARLY_S, REPORT_WAIT_S, ReportWait, TickClock
from lowmere.core.protocol.live_sum.tick_groups import TickGroups
from lowmere.core.protocol.relay.messages import LastAsked, TickFromRelay, ToRelay
from lowmere.core.secagg.live.shares import Seat
from lowmere.core.secagg.live.values import SumReading
from lowmere.core.secagg.mask_keys import SignedMaskKey

REPEAT_S = 1.0  # after which an entry goes again to the keepers that have not answered
RETRY_S = 0.25  # between looks at whether it may ask the keepers
SLACK_S = 0.01  # by which a timer that was set in whole milliseconds may seem early
RETIME_TICKS = 30  # after which every farm's timer is set again, since clocks drift


class OwnerStart(NamedTuple):
    """What an owner knows when it has loaded its feeder."""

    feeder_id: str
    fence: int
    first_tick: int  # its first number for a tick, if it inherits none
    majority: int = 1  # of the replicas
    cluster: bytes = b""  # as for `context_of`
    record: SumRecord = SumRecord()


class OwnerLiveSum:
    """Deals epochs, times the farms' reports, and opens each tick's sum. Times are the owner's uptime.

    After any call, send what `relay_outbox` and `outbox` return, and store any `unstored` record. Call
    `advance` once the clock shows `wake_s`.
    """

    def __init__(self, start: OwnerStart, now_s: float, window: DealWindow | None = None) -> None:
        self._fence, self._cluster, self._timer_name = start.fence, start.cluster, timer_name(start.fence)
        self.may_ask: Callable[[], bool] = lambda: True  # False while the owner may have been replaced
        self._clock, self._presence, self._wait = TickClock(start.first_tick, now_s), Presence(), ReportWait()
        self._presence.begin_tick(start.first_tick)
        name, window = (start.feeder_id, start.fence), window or DealWindow()
        self.deals = Deals(name, now_s, self._presence, window, self._send)
        self._asked = AskedTicks(start.majority, start.record.reserved, start.fence)
        self._cluster += LONE * self._asked.is_lone
        self._inheritance = Inheritance(now_s, start.record) if start.record.epochs else None
        self._repeat_due_s, self._events_in_record = math.inf, 0
        self._untimed: set[str] = set()  # farms whose reports of this tick went by an earlier owner's timing
        self._retimed: set[str] = set()  # farms that have been sent a timing for a report, in this tick
        self._unheard: set[str] = set()  # since the takeover, until the next tick begins
        self._outbox: list[tuple[list[str], LiveToFarm]] = []
        self.plan: SumPlan | None = None  # as last given to `follow`

    @property
    def wake_s(self) -> float:
        """When `advance` next has something to do."""
        if self._inheritance:
            return self._inheritance.due_s
        tick_s = self._clock.next_s if self.deals.epochs else math.inf
        return min(tick_s, self._wait.due_s, self._repeat_due_s, self.deals.wake_s)

    def outbox(self) -> list[tuple[list[str], LiveToFarm]]:
        """Each message to send since the last call, in order, with its recipients."""
        outbox, self._outbox = self._outbox, []
        return outbox

    def relay_outbox(self) -> list[tuple[str, ToRelay]]:
        """The same for relays. Send these first."""
        return self._asked.outbox()

    @property
    def has_unstored(self) -> bool:
        """Whether an epoch or a tick is waiting for `record` to be stored."""
        asked, epochs = self._asked, self.deals.epochs
        is_in_doubt = bool(epochs) and asked.is_in_doubt
        return is_in_doubt or asked.stored < asked.to_store or not all(epoch.is_stored for epoch in epochs)

    @property
    def is_reserving(self) -> bool:
        """Whether a tick is waiting for the relays to reserve it."""
        return self._wait.is_held and self.may_ask()

    def record(self) -> SumRecord:
        """What the next owner needs. Give it to `stored` before asking for another."""
        self._events_in_record = self._asked.events
        epochs = tuple(EpochRecord.of(each.terms, each.tagger.key, each.plan) for each in self.deals.epochs)
        context = context_of(self._cluster, self.deals.plan) if self.deals.plan else b""
        return SumRecord(context, epochs, self._asked.to_store)

    def stored(self, now_s: float, record: SumRecord) -> None:
        """The store has taken this record, under our fence."""
        for epoch in self.deals.epochs:
            epoch.is_stored |= any(each.terms == epoch.terms for each in record.epochs)
        self._asked.stored, self._asked.settled = record.reserved, self._events_in_record
        self._wait.look_again(now_s)
        self.advance(now_s)

    def follow(self, now_s: float, plan: SumPlan | None) -> None:
        """Sum this from now on, or with None nothing."""
        self.plan = plan
        if self._inheritance:
            self._inheritance.plan = plan
        else:
            self.deals.follow(plan)
        self.advance(now_s)

    def join_group(self, now_s: float, groups: TickGroups) -> None:
        """Bring the next tick nearer to those of its group. Call it only once this tick has its sum."""
        farms = len(self.deals.plan.site_ids) if self.deals.plan else 0
        lead_s = groups.lead_s(self, farms, self._clock.began_s)
        if lead_s and now_s + REPORT_WAIT_S < self._clock.next_s - lead_s:
            self._clock.began_s -= lead_s
            self._send_timing(now_s, sorted(self._presence.answering()))

    def joined(self, now_s: float, card: SignedMaskKey, ready: Ready, relay: str) -> None:
        """A farm has a new session, through this relay."""
        self._count_ticks(now_s)
        self._presence.joined(Seat(card, ready.nonce), relay)
        if self._inheritance:
            self._inheritance.greet(card.site_id, ready)
        else:
            self._send_timing(now_s, [card.site_id])
        for epoch in self.deals.epochs:
            epoch.greet(card.site_id, ready)
        self.advance(now_s)

    def left(self, now_s: float, site_id: str) -> None:
        """A farm's session has ended."""
        if site_id in self._presence.connected:
            self._presence.left(site_id)
            if self._inheritance:
                del self._inheritance.greetings[site_id]
            for epoch in self.deals.epochs:
                epoch.queue.remove(site_id)

    def received(
        self, now_s: float, site_id: str, message: LiveFromFarm, age_s: float = 0.0
    ) -> SumReading | None:
        """Take a farm's message, which reached a relay `age_s` ago. Returns any reading that it completes.

        Reports and answers need no session. A message that is late, repeated or false changes nothing.
        """
        match message:
            case TickReport():
                self.received_reports(now_s, [(site_id, message, age_s)])
            case EntryAnswer() if (epoch := self.deals.epoch(message.epoch)) and now_s < self._clock.next_s:
                if message.tick == self._clock.tick:
                    self._presence.expect(site_id)
                elif epoch.keepers.add_late_answer(site_id):
                    self._presence.note_congestion()
                return self._finish(now_s, epoch.add_answer(site_id, message.tick, message.totals))
            case PadStock() if (
                epoch := self.deals.epoch(message.epoch)
            ) and site_id in self._presence.connected:
                self.deals.stock_came(now_s, epoch, site_id)
                epoch.add_stock(now_s, self._presence.seats[site_id].card, message.pads)
                self.advance(now_s)
            case StockSketch() if epoch := self.deals.epoch(message.epoch):
                epoch.add_sketch(site_id, message)
                self.deals.stocks_passed(now_s, epoch)
                self.advance(now_s)
        return None

    def received_reports(self, now_s: float, reports: Sequence[HeardReport]) -> None:
        """As `received`, for many reports."""
        if self._inheritance:
            for site_id, report, age_s in reports:
                self._inheritance.add_report(site_id, report, now_s - age_s)
            self.advance(now_s)
            return
        tick = self._clock.tick
        self._count_ticks(now_s)
        clock = self._clock
        if now_s >= clock.next_s - EARLY_S and any(report.tick > clock.tick for _, report, _ in reports):
            self._count_ticks(max(now_s, clock.next_s))
        self._count_reports(now_s, reports)
        # On a full link every report is late, and is repeated. To answer each would keep the link full.
        if mistimed := [
            each for each in dict.fromkeys(self._mistimed(now_s, reports)) if each not in self._retimed
        ]:
            self._retimed.update(mistimed)
            self._send_timing(now_s, mistimed)
        if tick != self._clock.tick:
            self.deals.advance(now_s)
        if now_s >= self._wait.due_s:
            self.advance(now_s)

    def relay_linked(self, now_s: float, relay: str) -> None:
        """There is a new link to a relay, which has our claim to the feeder."""
        self._asked.relay_linked(relay)

    def from_relay(self, now_s: float, relay: str, message: TickFromRelay) -> None:
        """Take a relay's message."""
        self._asked.answered(relay, message)
        if isinstance(message, LastAsked) or (self._wait.is_held and self._asked.reserve(self._clock.tick)):
            self._wait.resume(now_s)
            self.advance(now_s)

    def relay_lost(self, now_s: float, relay: str) -> None:
        """The link to a relay has ended, after its farms' sessions. No stock goes with it."""
        self._asked.relay_lost(relay)
        self._presence.relay_lost(relay)

    def advance(self, now_s: float) -> None:
        """Do whatever is due."""
        if self._inheritance and not self._take_over(now_s, self._inheritance):
            return
        self._count_ticks(now_s)
        if self._clock.tick < self._asked.last:
            self._presence.renumber(self._asked.last)
        if now_s >= self.deals.early_due_s or self._clock.tick < self._asked.last:
            self._begin_early_tick(now_s)
        if now_s >= self._wait.due_s:
            self._close(now_s)
        if now_s >= self._repeat_due_s:
            self._repeat_entry(now_s)
        self.deals.advance(now_s)

    def _take_over(self, now_s: float, inherited: Inheritance) -> bool:
        """Go on with the last owner's epochs, or else deal afresh. False while it is too soon to tell."""
        plan, record = inherited.plan, inherited.record
        is_ours = not plan or context_of(self._cluster, plan) == record.context
        self._asked.were_all_stored = bool(plan) and is_ours and self._asked.is_lone
        if is_ours and inherited.awaits_relays(now_s, self._asked):
            return False
        is_ours = is_ours and self._asked.is_known
        clock = inherited.clock(now_s) if is_ours else None
        if is_ours and not clock and not inherited.is_in_vain(now_s):
            return False
        self._inheritance = None
        if not self._asked.is_known:
            self._asked.assume_all_of(record)
        self.deals.follow(plan)
        if clock and (plan := self.deals.plan):
            self._clock = clock
            self.deals.epochs = [
                Epoch(each.terms, each.plan(plan), self._send, each.key) for each in record.epochs
            ]
        self._clock.count(now_s)
        if clock and self._asked.were_all_stored:
            # An early tick follows. The running one may have been asked about, even if an old disk denies it.
            self._asked.last = max(self._asked.last, self._clock.tick + 1)
        self._presence.renumber(self._clock.tick)
        for epoch in self.deals.epochs:
            epoch.queue.busy_tick = self._clock.tick
            for keeper in epoch.keepers.seats:
                self._presence.expect(keeper)
            for site_id, ready in inherited.greetings.items():
                epoch.greet(site_id, ready)
        if plan and self.deals.epochs:
            self._wait.begin(self._clock.began_s + FIRST_WAIT_S, set(plan.site_ids))
            self._unheard = set(plan.site_ids)
        self._count_reports(now_s, [(site_id, last[0], 0.0) for site_id, last in inherited.reports.items()])
        self._send_timing(now_s, sorted(inherited.reports.keys() | inherited.greetings.keys()))
        return True

    def _count_ticks(self, now_s: float) -> None:
        if now_s >= self._clock.next_s and not self._inheritance:
            self._clock.count(now_s)
            self._begin_tick()

    def _begin_early_tick(self, now_s: float) -> None:
        self._clock = TickClock(max(self._clock.tick, self._asked.last) + 1, now_s)
        self._begin_tick()
        self._send_timing(now_s, sorted(self._presence.answering().union(self._presence.connected)))

    def _begin_tick(self) -> None:
        """Farms that lost their relay with the last owner try another only once a signal is overdue."""
        self.deals.begin_tick(self._clock.tick)
        self._repeat_due_s, self._untimed, self._retimed = math.inf, set(), set()
        unheard, self._unheard = self._unheard, set()
        until_s = self._clock.began_s + REPORT_WAIT_S + (FIRST_WAIT_S if unheard else 0.0)
        self._wait.begin(until_s, self._presence.answering() | unheard)
        if not self.deals.epochs:
            self._wait.end()

    def _count_reports(self, now_s: float, reports: Sequence[HeardReport]) -> None:
        """A report for a later tick is dropped, whatever its tag: a farm holds those of the whole epoch."""
        tick = self._clock.tick
        begun = [each for each in reports if each[1].tick <= tick]
        self._presence.reported(begun)
        self.deals.reported(now_s, begun)
        if self._unheard:
            self._unheard.difference_update(site_id for site_id, report, _ in begun if report.tick == tick)
        came = []
        for site_id, report, _ in begun if self.deals.epochs else ():
            if report.tick == tick and (report.shares or not self._awaits_tags(site_id)):
                came.append(site_id)
                if report.timed_by != self._timer_name:
                    self._untimed.add(site_id)
        if came:
            self._wait.came(now_s, came, self._can_sum_every_section)

    def _mistimed(self, now_s: float, reports: Sequence[HeardReport]) -> list[str]:
        """The farms whose timers may be wrong, or that report for an ended epoch."""
        tick, running_s, mistimed = self._clock.tick, now_s - self._clock.began_s, []
        if tick % RETIME_TICKS == 0:
            return [site_id for site_id, _, _ in reports]
        epochs = [epoch.terms.epoch for epoch in self.deals.epochs]
        for site_id, report, age_s in reports:
            is_in_time = report.tick == tick and -SLACK_S <= running_s - age_s <= REPORT_WAIT_S
            if not is_in_time or report.timed_by != self._timer_name:
                mistimed.append(site_id)
            for share in report.shares:
                if share.epoch not in epochs:
                    mistimed.append(site_id)
        return mistimed

    def _awaits_tags(self, site_id: str) -> bool:
        return any(epoch.awaits_tags(site_id, self._clock.tick) for epoch in self.deals.epochs)

    def _can_sum_every_section(self) -> bool:
        return self.deals.epochs[0].can_sum_every_section(self._clock.tick)

    def _lacks_a_section(self) -> bool:
        """Whether a branch would get no signal, though the farms that are still awaited would give it one."""
        awaited = self._wait.awaited
        return bool(awaited) and self.deals.epochs[0].would_gain_a_section(self._clock.tick, awaited)

    def _send_timing(self, now_s: float, site_ids: list[str]) -> None:
        next_ms, epochs = int(1000 * (self._clock.next_s - now_s)), self.deals.epochs
        names = tuple(epoch.terms.epoch for epoch in epochs)
        self._send(site_ids, TickTiming(self._fence, self._clock.tick, next_ms, names))

    def _close(self, now_s: float) -> None:
        self._presence.give_up_departed()
        in_use = self.deals.epochs[:1]
        if not self.deals.epochs or self._clock.tick <= self._asked.last:
            self._wait.end()
        elif now_s < self._clock.began_s + BRANCH_WAIT_S and self._lacks_a_section():
            self._wait.go_on(now_s)
        elif not self.may_ask():
            self._wait.due_s = now_s + RETRY_S
        elif not self._asked.reserve(self._clock.tick):
            self._wait.hold()
        elif self.deals.ask(min(self._clock.began_s, now_s)):
            self._asked.last = self._clock.tick
            self._wait.end()
            self._repeat_due_s = now_s + REPEAT_S
            if self.deals.epochs[:1] != in_use:  # Or a further deal would push it out of the farms' reports.
                self._send_timing(now_s, sorted(self._presence.answering()))
        else:
            self._wait.go_on(now_s)

    def _repeat_entry(self, now_s: float) -> None:
        self._repeat_due_s = math.inf
        if self.deals.epochs and self.deals.epochs[0].is_totalling:
            self.deals.epochs[0].send_entry()
            self._repeat_due_s = now_s + REPEAT_S

    def _finish(self, now_s: float, reading: SumReading | None) -> SumReading | None:
        """Until most farms go by our own timing, their samples may be older than they seem."""
        if not reading:
            return None
        self.deals.budget.summed_s, self._repeat_due_s = now_s, math.inf
        return reading._replace(is_timed=2 * len(self._untimed) < int((reading.age == 0).sum()))

    def _send(self, site_ids: list[str], message: LiveToFarm) -> None:
        self._outbox.append((site_ids, message))
