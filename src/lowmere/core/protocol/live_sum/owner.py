"""The owner's side of the live sum, as a pure machine: the time and messages in, messages and sums out.

It stores nothing. A new owner deals a new epoch, which takes three round trips.
"""

import math
import zlib
from collections import deque
from collections.abc import Callable

from lowmere.core.protocol.live_sum.deal_window import QUEUE_S, DealWindow
from lowmere.core.protocol.live_sum.epoch import BATCH_WAIT_S, Epoch, SumPlan
from lowmere.core.protocol.live_sum.messages import LiveFromFarm, LiveToFarm, Ready, StockSketch
from lowmere.core.protocol.live_sum.polled.messages import (
    HeldStocks,
    HoldStocks,
    Poll,
    Report,
    Reports,
    Stock,
    StockSketches,
    TickAnswer,
    TickSum,
)
from lowmere.core.protocol.relay.machine import LOCAL, Relays
from lowmere.core.protocol.relay.messages import FromRelay, ToRelay
from lowmere.core.secagg.keepers import GROUP_SIZE, GROUPS, MIN_SUM, draw_keepers
from lowmere.core.secagg.live.aggregator import MOST_SPAN_KW
from lowmere.core.secagg.live.shares import EPOCH_TICKS, Seat, Terms
from lowmere.core.secagg.live.values import LATE_TICKS, NOT_COUNTED, TICK_S, SumReading
from lowmere.core.secagg.mask_keys import SignedMaskKey

REPORT_WAIT_S = 1.0  # A tick closes sooner if every farm has answered.
# Once only this part is missing, it waits so long, unless one of them needed longer in the last tick.
LAST_FEW, BRIEF_S = 0.02, 0.1
# While this part of the farms, and two at least, report a whole tick late, a silent keeper gets a tick more.
MANY_LATE = 0.01
EARLY_S = 0.25  # by which a promised report may beat our own timer
GATHER_S, GATHERED = 3.0, 0.9  # A deal waits this long for farms to connect, unless this part of them has.
# For this long after a failure, farms that come back together get an early tick. It costs as much as any
# other, so it waits until none has come, and no tick has begun, for the second figure.
CATCH_UP_S, CATCH_UP_GAP_S = 30.0, 2.0
RENEW_TICKS = 12  # before an epoch's pads run out, the next is dealt
OVERLAP_TICKS = 3  # the longest that a new epoch waits for a report from every farm that the old one counts
# Each deal costs every farm 15 KB. So one is earned every five minutes, and this many can be saved up.
DEAL_EVERY_S, MOST_DEALS = 300.0, 4
# Once those are spent, a failed epoch is replaced from a second budget, since no sum means no grants. It adds
# at most 15 MB a month, and it takes two keepers to fail an epoch. The gap doubles while there is no sum.
REPAIR_EVERY_S, MOST_REPAIRS, REPAIR_GAP_S = 3600.0, 240, 2 * TICK_S
# Keepers are drawn afresh this often. A keeper of 900 farms uses 1 MB an hour, and new ones must agree keys.
KEEPER_TERM_S = 4 * 3600.0
# One farm's restarts earn a deal once in such a term, which is 3 MB a month. This many can be saved up.
MOST_RESTARTS = 3
_KEEPERS = GROUPS * GROUP_SIZE


class OwnerLiveSum:
    """Deals epochs, polls the farms every TICK_S, and opens each tick's sum. Times are on the feeder's clock.

    After any call, send what `outbox` returns, and call `advance` once the clock shows `wake_s`.
    """

    def __init__(self, feeder_id: str, fence: int, now_s: float, window: DealWindow | None = None) -> None:
        self._feeder_id, self._fence = feeder_id, fence
        self._window, self._window_due_s = window or DealWindow(), math.inf
        self.on_deals: Callable[[], None] = lambda: None  # Another feeder's call can fill our `outbox`.
        self.plan: SumPlan | None = None
        self.epochs: list[Epoch] = []  # the one in use, and perhaps one that is to follow it
        self.deals = 0
        self._catch_up_until_s, self._polled_farms = -math.inf, 0  # that had stocks at the last poll
        self.tick, self._polled_s, self._poll_due_s = int(now_s // TICK_S), -math.inf, now_s
        self._close_due_s = self._deal_due_s = self._early_due_s = math.inf
        self._present: dict[str, Seat] = {}
        self._heard: dict[str, int] = {}  # the tick in which each of those last connected or reported
        self._awaited: set[str] = set()  # in this tick
        self._brief_until_s = math.inf  # the end of the wait for the last few
        # The farms whose reports came after that, but in time: in this tick, and in the last.
        self._slow: set[str] = set()
        self._were_slow: set[str] = set()
        self._late: set[str] = set()  # Their reports for an earlier tick came in this one.
        self._patient_until_tick = -1
        self._promised: set[str] = set()  # They reported in time, and will send the next report unasked.
        self._named: tuple[int, ...] = ()  # the epochs in the last poll; none if every farm must get the next
        # The last keepers to be unreliable. If all were remembered, farms that force deals could go through
        # the feeder until two of their own shared a group.
        self._passed_over: deque[str] = deque(maxlen=_KEEPERS)
        self._deals_spent_until_s = self._repairs_spent_until_s = -math.inf
        self._dealt_s, self._summed_s = now_s, -math.inf
        self._restarts_spent_until_s: dict[str, float] = {}  # by farm
        self._is_urgent = False  # No epoch works, so the next poll need not wait for its time.
        self._outbox: list[tuple[list[str], LiveToFarm]] = []
        self._relays, self._holding = Relays(), HoldStocks(0, ())
        self._replicas: dict[str, str] = {}  # through which each farm last connected

    @property
    def wake_s(self) -> float:
        """When `advance` next has something to do."""
        batches_s = (epoch.batch_due_s for epoch in self.epochs)
        poll_s = min(self._poll_due_s, self._early_due_s) if self.epochs else math.inf
        return min(poll_s, self._close_due_s, self._deal_due_s, self._window_due_s, *batches_s)

    def outbox(self) -> list[tuple[list[str], LiveToFarm]]:
        """Each message to send since the last call, in order, with its recipients."""
        outbox, self._outbox = self._outbox, []
        return outbox

    def relay_outbox(self) -> list[tuple[str, ToRelay]]:
        """The same for relays. Send these first."""
        return self._relays.take()

    def follow(self, now_s: float, plan: SumPlan | None) -> None:
        """Sum this from now on, or with None nothing. A sum of another quantity or roster ends at once."""
        if plan and (plan.ranges.high_kw - plan.ranges.low_kw).sum() > MOST_SPAN_KW:
            plan = None
        if plan and self.plan and plan.equals(self.plan):
            return
        if not (plan and self.plan and plan.can_replace(self.plan)):
            self.epochs, self._close_due_s = [], math.inf
            self._window.leave(self)
            self._tell_relays()
        self.plan = plan
        self._deals_spent_until_s -= DEAL_EVERY_S  # No farm can force a new plan, so its deal is free.
        self._consider_deal(now_s)

    def joined(self, now_s: float, card: SignedMaskKey, ready: Ready, relay: str = LOCAL) -> None:
        """A farm has connected. A relay's name is its replica's, a slash, and anything."""
        self._relays.meet(relay, self._holding)
        self._replicas[card.site_id] = relay.partition("/")[0]
        self._present[card.site_id], self._heard[card.site_id] = Seat(card, ready.nonce), self.tick
        self._promised.discard(card.site_id)
        for epoch in self.epochs:
            epoch.greet(card.site_id, ready)
        self._consider_deal(now_s)

    def left(self, now_s: float, site_id: str) -> None:
        """A farm's connection has ended."""
        if self._present.pop(site_id, None):
            del self._heard[site_id]
            for epoch in self.epochs:
                epoch.left(site_id)
            self._stop_awaiting(now_s, site_id)
            self._consider_deal(now_s)

    def received(self, now_s: float, site_id: str, message: LiveFromFarm) -> SumReading | None:
        """Take a farm's message. Returns the tick's reading, if this completes it.

        A message that is late, repeated or of the wrong size changes nothing, and bars nobody.
        """
        if site_id not in self._present:
            return None
        match message:
            case Report():
                self._take_report(now_s, site_id, message)
            case TickAnswer():
                return self._take_answer(now_s, site_id, message)
            case Stock():
                self._relays.local.from_farm(site_id, message)
                self._hear_local_relay(now_s)
            case StockSketch() if dealt := self._epoch(message.epoch):
                stocked = dealt.farms
                dealt.add_sketch(site_id, message)
                if dealt.farms > stocked:
                    self._begin_polling(now_s, dealt)
        return None

    def from_relay(self, now_s: float, relay: str, message: FromRelay) -> SumReading | None:
        """Take a relay's message. Returns the tick's reading, if this completes it."""
        match message:
            case Reports():
                for site_id, report in message.reports:
                    if site_id in self._present:
                        self._take_report(now_s, site_id, report)
            case TickSum() if self.epochs and message.epoch == self.epochs[0].terms.epoch:
                return self._take_answer(now_s, relay, message)
            case HeldStocks() if relay in self._relays.names:
                for site_id, stock in message.stocks:
                    if (seat := self._present.get(site_id)) and (dealt := self._epoch(stock.epoch)):
                        if site_id in dealt.awaited(now_s):
                            self._window.stock_came(now_s)
                        dealt.add_stock(now_s, relay, seat.card, stock.pads)
                self._window.serve(now_s, self)
                self._hear_local_relay(now_s)
            case StockSketches() if dealt := self._epoch(message.epoch):
                stocked = dealt.farms
                dealt.add_own_sketches(relay, message)
                if dealt.farms > stocked:
                    self._begin_polling(now_s, dealt)
        return None

    def relay_lost(self, now_s: float, relay: str) -> None:
        """A relay is gone, with its shares. Their farms are dealt to again, now or when they connect."""
        self._relays.names.pop(relay, None)
        for epoch in self.epochs:
            for site_id in epoch.forget(relay):
                if seat := self._present.get(site_id):
                    epoch.greet(site_id, Ready(seat.nonce, ()))
            self._polled_farms = min(self._polled_farms, epoch.farms)
        self._catch_up_until_s = now_s + CATCH_UP_S
        self._ask_for_room(now_s)

    def awaited_stocks(self, now_s: float) -> int:
        """How many stocks it has asked for, and still expects."""
        return sum(len(epoch.awaited(now_s)) for epoch in self.epochs)

    def send_deals(self, now_s: float, most: int) -> int:
        """Ask at most so many farms for a stock, but none while its keepers could not check it."""
        sent = 0
        for epoch in self.epochs:
            if epoch.undealt and not epoch.has_failed(self._is_there):
                sent += epoch.send_deals(now_s, most - sent)
        if sent:
            self.on_deals()
        return sent

    def _ask_for_room(self, now_s: float) -> None:
        if any(epoch.undealt for epoch in self.epochs):
            self._window.serve(now_s, self)
        self._window_due_s = now_s + QUEUE_S if any(epoch.undealt for epoch in self.epochs) else math.inf

    def _take_report(self, now_s: float, site_id: str, report: Report) -> None:
        if report.tick == self.tick + 1 and self.epochs and now_s >= self._poll_due_s - EARLY_S:
            self._poll(now_s)
        if report.tick > self.tick:
            return
        self._heard[site_id] = max(self._heard[site_id], report.tick)
        for epoch in self.epochs:
            epoch.add_report(site_id, report)
            if site_id in epoch.undealt and self._window_due_s == math.inf:
                self._ask_for_room(now_s)
        if report.tick < self.tick:
            self._late.add(site_id)
            if len(self._late) >= max(MANY_LATE * len(self._present), 2):
                self._patient_until_tick = self.tick + 1
            return
        if now_s <= self._polled_s + REPORT_WAIT_S:
            if report.repeats:
                self._promised.add(site_id)
            if now_s > self._brief_until_s:
                self._slow.add(site_id)
        self._stop_awaiting(now_s, site_id)

    def _take_answer(self, now_s: float, sender: str, answer: TickAnswer | TickSum) -> SumReading | None:
        is_in_time = self.epochs and now_s < self._polled_s + TICK_S
        if reading := self.epochs[0].add_answer(sender, answer) if is_in_time else None:
            self._summed_s = now_s
        return reading

    def _hear_local_relay(self, now_s: float) -> None:
        for message in self._relays.local.outbox():
            self.from_relay(now_s, LOCAL, message)

    def _tell_relays(self) -> None:
        """Call it whenever `epochs` has changed."""
        self._holding = HoldStocks(self._holding.number + 1, tuple(epoch.terms for epoch in self.epochs))
        self._relays.broadcast(self._holding)

    def advance(self, now_s: float) -> None:
        """Do whatever is due."""
        if self._poll_due_s > now_s + TICK_S + EARLY_S:  # The clock was set back.
            self._poll_due_s, self._named = now_s, ()
        for epoch in self.epochs:
            if now_s >= epoch.batch_due_s:
                epoch.check_batch()
        if self.epochs and now_s >= self._early_due_s:
            self._hasten_poll(now_s)
        if self.epochs and now_s >= self._poll_due_s:
            self._poll(now_s)
        if now_s >= self._close_due_s:
            self._close(now_s)
        self._hear_local_relay(now_s)
        self._consider_deal(now_s)

    def _epoch(self, number: int) -> Epoch | None:
        return next((epoch for epoch in self.epochs if epoch.terms.epoch == number), None)

    def _begin_polling(self, now_s: float, epoch: Epoch) -> None:
        """Poll early when stocks have passed after a failure, since every grant is about to lapse."""
        if epoch is not self.epochs[-1] or epoch.farms < MIN_SUM:
            return
        if self._is_urgent:
            due_s = now_s if epoch.farms >= len(self._answering()) else now_s + 2 * BATCH_WAIT_S
            self._early_due_s = min(self._early_due_s, due_s)
        elif now_s < self._catch_up_until_s and epoch.farms >= self._polled_farms + MIN_SUM:
            is_whole = epoch.farms == len(epoch.plan.site_ids)
            self._early_due_s = (self._polled_s if is_whole else now_s) + CATCH_UP_GAP_S
        if now_s >= self._early_due_s:
            self.advance(now_s)

    def _hasten_poll(self, now_s: float) -> None:
        """A poll ends the tick before it. So under load, early ones that did not wait would leave no sums."""
        if not self._is_urgent and self.epochs[0].is_totalling:
            self._early_due_s = now_s + QUEUE_S
        else:
            self._poll_due_s, self._named = min(self._poll_due_s, now_s), ()

    def _poll(self, now_s: float) -> None:
        """Begin a tick. A farm that promised a report is polled only if the epochs or the timing changed."""
        last, named = self.tick, tuple(epoch.terms.epoch for epoch in self.epochs)
        self._count_ticks(max(now_s, self._poll_due_s))
        promised = self._promised if (self.tick, named) == (last + 1, self._named) else set()
        is_late = now_s > self._poll_due_s - TICK_S + EARLY_S  # So would the reports be that it sets off.
        self._named, self._promised = () if is_late else named, set()
        self._polled_farms, self._early_due_s = self.epochs[-1].farms, math.inf
        self._is_urgent = self._is_urgent and self.epochs[-1].farms < MIN_SUM
        for epoch in self.epochs:
            epoch.end_tick(self.tick)
        self._polled_s, self._close_due_s, self._awaited = now_s, now_s + REPORT_WAIT_S, set(self._present)
        self._brief_until_s, self._were_slow, self._slow = math.inf, self._slow, set()
        self._late.clear()
        self._send([site_id for site_id in self._present if site_id not in promised], Poll(self.tick, named))

    def _count_ticks(self, now_s: float) -> None:
        """Count every tick that has become due, so that a report's age stays true across a pause."""
        ticks = max(1 + int((now_s - self._poll_due_s) // TICK_S), 0)
        self.tick, self._poll_due_s = self.tick + ticks, self._poll_due_s + ticks * TICK_S

    def _stop_awaiting(self, now_s: float, site_id: str) -> None:
        self._awaited.discard(site_id)
        if self._close_due_s == math.inf:
            return
        if not self._awaited:
            self._close(now_s)
        elif len(self._awaited) <= LAST_FEW * len(self._present):
            self._brief_until_s = min(self._brief_until_s, now_s + BRIEF_S)
            if self._awaited.isdisjoint(self._were_slow) and self.epochs[0].can_sum_every_section(self.tick):
                self._close_due_s = min(self._close_due_s, self._brief_until_s)

    def _close(self, now_s: float) -> None:
        """Ask the keepers of only one epoch to total the tick. With too few reports, wait for more."""
        if self._is_time_to_switch() and self.epochs[1].ask(self.tick, self._polled_s):
            del self.epochs[0]
            self._tell_relays()
        elif not self.epochs[0].ask(self.tick, self._polled_s):
            self._close_due_s = now_s + REPORT_WAIT_S if self._awaited else math.inf
            return
        self._close_due_s = math.inf
        self._hear_local_relay(now_s)

    def _is_time_to_switch(self) -> bool:
        if len(self.epochs) < 2:
            return False
        old, new = self.epochs
        is_overdue = self.tick >= new.dealt_tick + OVERLAP_TICKS - 1 or not old.terms.covers(self.tick)
        if is_overdue or old.has_failed(self._is_there):
            return True
        return not ((old.ages(self.tick) <= LATE_TICKS) & (new.ages(self.tick) == NOT_COUNTED)).any()

    def _consider_deal(self, now_s: float) -> None:
        self._deal_if_due(now_s)
        self._ask_for_room(now_s)

    def _deal_if_due(self, now_s: float) -> None:
        if not self.plan or len(self._present) < MIN_SUM or not self._needs_deal(now_s, self.plan):
            self._deal_due_s = math.inf
            return
        is_whole = len(self._present) >= GATHERED * len(self.plan.site_ids)
        earned_s = self._deal_earned_s
        if self.epochs and self.epochs[-1].has_failed(self._is_there):
            repair_earned_s = self._repairs_spent_until_s - (MOST_REPAIRS - 1) * REPAIR_EVERY_S
            gap_s = max(self._dealt_s - self._summed_s, REPAIR_GAP_S)
            earned_s = min(earned_s, max(repair_earned_s, self._dealt_s + gap_s))
        self._deal_due_s = max(min(self._deal_due_s, now_s if is_whole else now_s + GATHER_S), earned_s)
        if now_s >= self._deal_due_s:
            self._deal_due_s = math.inf
            self._deal(now_s, self.plan)

    @property
    def _deal_earned_s(self) -> float:
        return self._deals_spent_until_s - (MOST_DEALS - 1) * DEAL_EVERY_S

    def _needs_deal(self, now_s: float, plan: SumPlan) -> bool:
        if not self.epochs:
            return True
        newest = self.epochs[-1]
        is_ending = self.tick >= newest.terms.first_tick + EPOCH_TICKS - RENEW_TICKS
        if is_ending or newest.plan is not plan or newest.has_failed(self._is_there):
            return True
        # A keeper that has restarted will never answer again. But the last deal is kept for a failure.
        spent_s = [self._restarts_spent_until_s.get(keeper, now_s) for keeper in self._restarted(newest)]
        if spent_s and min(spent_s) <= now_s + (MOST_RESTARTS - 1) * KEEPER_TERM_S:
            return self._deals_spent_until_s <= now_s + (MOST_DEALS - 2) * DEAL_EVERY_S
        # Better keepers can wait, so that one farm can't use up the deals that a failure would need.
        unreliable = set(newest.unreliable())
        if now_s < self._deals_spent_until_s or (len(newest.seats) == _KEEPERS and not unreliable):
            return False
        drawn = {seat.card.site_id for group in self._draw(now_s) for seat in group}
        return len(drawn - unreliable) > len(newest.seats) - len(unreliable)

    def _restarted(self, epoch: Epoch) -> list[str]:
        """The keepers that have come back without their shares."""
        return [keeper for keeper, seat in epoch.seats.items() if self._present.get(keeper, seat) != seat]

    def _deal(self, now_s: float, plan: SumPlan) -> None:
        if not self.epochs:  # No poll has counted the ticks.
            self._count_ticks(now_s)
            self._poll_due_s, self._heard = now_s + TICK_S, dict.fromkeys(self._present, self.tick)
        if not (groups := self._draw(now_s)):
            return
        self._passed_over = self._to_pass_over()
        for keeper in self._restarted(self.epochs[-1]) if self.epochs else ():
            spent_s = self._restarts_spent_until_s.get(keeper, now_s)
            self._restarts_spent_until_s[keeper] = max(spent_s, now_s) + KEEPER_TERM_S
        if now_s >= self._deal_earned_s:
            self._deals_spent_until_s = max(self._deals_spent_until_s, now_s) + DEAL_EVERY_S
        else:
            self._repairs_spent_until_s = max(self._repairs_spent_until_s, now_s) + REPAIR_EVERY_S
        self._dealt_s = now_s
        self.deals, self._is_urgent = (
            self.deals + 1,
            not self.epochs or self.epochs[0].has_failed(self._is_there),
        )
        if self._is_urgent:
            self._catch_up_until_s = now_s + CATCH_UP_S
        # A keeper may still hold another owner's epoch, and must not take it for this one.
        name = zlib.crc32(f"{self._fence} {self.deals} {self.tick}".encode())
        terms = Terms(self._fence, name, self.tick + 1, plan.ranges.quantity, plan.noise_kw, groups)
        self.epochs[1:] = [epoch := Epoch(terms, plan, self._send, self._relays)]
        self._tell_relays()
        answering = self._answering()
        for site_id, seat in self._present.items():
            if site_id in answering:
                epoch.greet(site_id, Ready(seat.nonce, ()))
            else:
                epoch.put_off.add(site_id)

    def _to_pass_over(self) -> deque[str]:
        unreliable = [
            keeper for epoch in self.epochs for keeper in epoch.unreliable() + self._restarted(epoch)
        ]
        return deque(reversed(dict.fromkeys(reversed([*self._passed_over, *unreliable]))), _KEEPERS)

    def _draw(self, now_s: float) -> tuple[tuple[Seat, ...], ...]:
        """Keepers from the farms that answer polls. Where those are few, the first passed over come back.

        They are dealt into groups by replica, so that the loss of one takes as few of any group as it can.
        """
        eligible = self._answering()
        while True:
            spare = max(len(eligible) - _KEEPERS, 0)
            passed_over = [each for each in reversed(self._to_pass_over()) if each in eligible][:spare]
            drawn = draw_keepers(
                self._feeder_id, int(now_s // KEEPER_TERM_S), eligible.difference(passed_over), self._replicas
            )
            groups = tuple(tuple(self._present[keeper] for keeper in group) for group in drawn)
            # No farm could wrap a seed for a keeper with an unusable key.
            unusable = {s.card.site_id for group in groups for s in group if not s.card.has_a_usable_key()}
            if not unusable:
                return groups
            eligible -= unusable

    def _answering(self) -> set[str]:
        """The farms that answered the last poll or this one. A line can fail long before that is noticed."""
        return {site_id for site_id, tick in self._heard.items() if tick >= self.tick - 1}

    def _is_there(self, seat: Seat) -> bool:
        """Whether a keeper is answering polls, and has not restarted."""
        site_id, ticks = seat.card.site_id, 2 if self.tick <= self._patient_until_tick else 1
        return self._present.get(site_id) == seat and self._heard[site_id] >= self.tick - ticks

    def _send(self, site_ids: list[str], message: LiveToFarm) -> None:
        self._outbox.append((site_ids, message))
