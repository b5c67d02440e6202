"""The owner's side of the polled live sum, as a pure machine. A new owner deals a new epoch."""

import math
from collections.abc import Callable

from lowmere.core.protocol.live_sum.deal_window import QUEUE_S, DealWindow
from lowmere.core.protocol.live_sum.deals import Deals
from lowmere.core.protocol.live_sum.messages import LiveFromFarm, LiveToFarm, Ready, StockSketch
from lowmere.core.protocol.live_sum.owner import RETRY_S, OwnerStart
from lowmere.core.protocol.live_sum.plan import SumPlan
from lowmere.core.protocol.live_sum.polled.epoch import PolledEpoch
from lowmere.core.protocol.live_sum.polled.messages import (
    HeldStocks,
    HoldStocks,
    Poll,
    Report,
    Reports,
    StockSketches,
    TickAnswer,
    TickSum,
)
from lowmere.core.protocol.live_sum.presence import Presence
from lowmere.core.protocol.live_sum.tick import EARLY_S, REPORT_WAIT_S, ReportWait, TickClock
from lowmere.core.protocol.relay.machine import Relays
from lowmere.core.protocol.relay.messages import LiveFromRelay, ToRelay
from lowmere.core.secagg.keepers import MIN_SUM
from lowmere.core.secagg.live.shares import Seat, Terms
from lowmere.core.secagg.live.values import SumReading
from lowmere.core.secagg.mask_keys import SignedMaskKey

# For this long after a failure, farms that come back together get an early tick. It costs as much as any
# other, so it waits until none has come, and no tick has begun, for the second figure.
CATCH_UP_S, CATCH_UP_GAP_S = 30.0, 2.0


class PolledSum:
    """Deals epochs, polls the farms that have sessions, and opens each tick's sum, as `OwnerLiveSum` does."""

    def __init__(self, start: OwnerStart, now_s: float, window: DealWindow | None = None) -> None:
        self.may_ask: Callable[[], bool] = lambda: True
        self._clock, self._presence, self._wait = TickClock(start.first_tick, now_s), Presence(), ReportWait()
        self._presence.begin_tick(start.first_tick)
        name, window = (start.feeder_id, start.fence), window or DealWindow()
        self.deals = Deals(name, now_s, self._presence, window, self._new_epoch)
        self.deals.farms_per_stock = 1  # Each takeover deals again, and every grant waits for that.
        self._polled_s, self._polled_farms = -math.inf, 0  # that had stocks at the last poll
        self._catch_up_until_s = -math.inf
        self._promised: set[str] = set()  # They reported in time, and will send the next report unasked.
        self._named: tuple[int, ...] = ()  # the epochs in the last poll; none if every farm must get the next
        self._outbox: list[tuple[list[str], LiveToFarm]] = []
        self._relays, self._holding = Relays(), HoldStocks(0, ())

    @property
    def wake_s(self) -> float:
        """When `advance` next has something to do."""
        tick_s = self._clock.next_s if self.deals.epochs else math.inf
        return min(tick_s, self._wait.due_s, self.deals.wake_s)

    @property
    def is_idle(self) -> bool:
        """Whether it sums nothing, and has nothing left to send."""
        return not (self.deals.plan or self._outbox or self._holding.epochs or self._relays.has_unsent)

    def outbox(self) -> list[tuple[list[str], LiveToFarm]]:
        """Each message to send since the last call, in order, with its recipients."""
        outbox, self._outbox = self._outbox, []
        return outbox

    def relay_outbox(self) -> list[tuple[str, ToRelay]]:
        """The same for relays. Send these first."""
        if (epochs := tuple(epoch.terms for epoch in self.deals.epochs)) != self._holding.epochs:
            self._holding = HoldStocks(self._holding.number + 1, epochs)
            self._relays.broadcast(self._holding)
        return self._relays.take()

    def follow(self, now_s: float, plan: SumPlan | None) -> None:
        """Sum this from now on, or with None nothing."""
        self.deals.follow(plan)
        self.advance(now_s)

    def end_reports(self) -> None:
        """Tell the farms to drop their stocks, once there is nothing to sum."""
        self._send(list(self._presence.connected), Poll(self._clock.tick, ()))

    def joined(self, now_s: float, card: SignedMaskKey, ready: Ready, relay: str) -> None:
        """A farm has a new session, through this relay."""
        self._relays.meet(relay, self._holding)
        self._presence.joined(Seat(card, ready.nonce), relay)
        self._promised.discard(card.site_id)
        for epoch in self.deals.epochs:
            epoch.greet(card.site_id, ready)
        self.advance(now_s)

    def left(self, now_s: float, site_id: str) -> None:
        """A farm's session has ended."""
        if site_id in self._presence.connected:
            self._presence.left(site_id)
            self._presence.forget(site_id)
            for epoch in self.deals.epochs:
                epoch.queue.remove(site_id)
            self._stop_awaiting(now_s, site_id)
            self.advance(now_s)

    def received(self, now_s: float, site_id: str, message: LiveFromFarm) -> SumReading | None:
        """Take a farm's message that its relay does not hold. Returns the reading, if this completes it."""
        match message:
            case TickAnswer() if self.deals.epochs and now_s < self._clock.next_s:
                return self._finish(
                    now_s, self.deals.epochs[0].add_answer(site_id, message.tick, message.totals)
                )
            case StockSketch() if epoch := self.deals.epoch(message.epoch):
                self._add_sketches(now_s, epoch, lambda: epoch.add_sketch(site_id, message))
        return None

    def from_relay(self, now_s: float, relay: str, message: LiveFromRelay) -> SumReading | None:
        """Take a relay's message. Returns the reading, if this completes it."""
        match message:
            case Reports():
                for site_id, report in message.reports:
                    if site_id in self._presence.connected:
                        self._take_report(now_s, site_id, report)
                self.advance(now_s)
            case TickSum() if (epoch := self.deals.epoch(message.epoch)) and now_s < self._clock.next_s:
                return self._finish(now_s, epoch.add_partial_sum(relay, message))
            case HeldStocks() if relay in self._relays.names:
                for site_id, stock in message.stocks:
                    if site_id in self._presence.connected and (dealt := self.deals.epoch(stock.epoch)):
                        self.deals.stock_came(now_s, dealt, site_id)
                        dealt.add_held_stock(now_s, relay, self._presence.seats[site_id].card, stock.pads)
                self.advance(now_s)
            case StockSketches() if sketched := self.deals.epoch(message.epoch):
                self._add_sketches(now_s, sketched, lambda: sketched.add_own_sketches(relay, message))
        return None

    def relay_lost(self, now_s: float, relay: str) -> None:
        """A relay is gone, with its shares. Their farms are dealt to again, now or when they connect."""
        self._relays.names.pop(relay, None)
        for epoch in self.deals.epochs:
            for site_id in epoch.forget(relay):
                if site_id in self._presence.connected:
                    epoch.greet(site_id, Ready(self._presence.seats[site_id].nonce, ()))
            self._polled_farms = min(self._polled_farms, len(epoch.stocked))
        self._catch_up_until_s = now_s + CATCH_UP_S
        self.advance(now_s)

    def advance(self, now_s: float) -> None:
        """Do whatever is due."""
        deals = self.deals
        if not deals.epochs:
            self._wait.end()
            if now_s >= self._clock.next_s:  # With no polls, no farm can have missed one.
                self._clock.count(now_s)
                self._presence.renumber(self._clock.tick)
        elif now_s >= self._clock.next_s:
            self._poll(now_s)
        elif now_s >= deals.early_due_s:
            self._poll_early(now_s)
        if now_s >= self._wait.due_s:
            self._close(now_s)
        count = deals.count
        deals.advance(now_s)
        if deals.count > count and deals.is_urgent:
            self._catch_up_until_s = now_s + CATCH_UP_S

    def _add_sketches(self, now_s: float, epoch: PolledEpoch, add: Callable[[], None]) -> None:
        """Poll early when stocks have passed after a failure, since every grant is about to lapse."""
        before, deals = len(epoch.stocked), self.deals
        add()
        if (farms := len(epoch.stocked)) > before and epoch is deals.epochs[-1]:
            if deals.is_urgent:
                deals.stocks_passed(now_s, epoch)
            elif now_s < self._catch_up_until_s and farms >= self._polled_farms + MIN_SUM:
                is_whole = farms == len(epoch.plan.site_ids)
                deals.early_due_s = (self._polled_s if is_whole else now_s) + CATCH_UP_GAP_S
            self.advance(now_s)

    def _take_report(self, now_s: float, site_id: str, report: Report) -> None:
        if (
            report.tick == self._clock.tick + 1
            and self.deals.epochs
            and now_s >= self._clock.next_s - EARLY_S
        ):
            self._poll(now_s)
        if report.tick > self._clock.tick:
            return
        self._presence.reported(site_id, report.tick)
        self.deals.reported(now_s, site_id)
        for epoch in self.deals.epochs:
            epoch.add_polled_report(site_id, report)
        if report.tick == self._clock.tick:
            if report.repeats and now_s <= self._polled_s + REPORT_WAIT_S:
                self._promised.add(site_id)
            self._stop_awaiting(now_s, site_id)

    def _poll_early(self, now_s: float) -> None:
        """A poll ends the tick before it. So under load, early ones that did not wait would leave no sums."""
        if not self.deals.is_urgent and self.deals.epochs[0].is_totalling:
            self.deals.early_due_s = now_s + QUEUE_S
        else:
            self._clock, self._named = TickClock(self._clock.tick + 1, now_s), ()
            self._begin_tick(now_s, set())

    def _poll(self, now_s: float) -> None:
        last = self._clock.tick
        self._clock.count(max(now_s, self._clock.next_s))
        self._begin_tick(now_s, self._promised if self._clock.tick == last + 1 else set())

    def _begin_tick(self, now_s: float, promised: set[str]) -> None:
        """A farm that promised a report is polled only if the epochs or the timing changed."""
        named, connected = tuple(epoch.terms.epoch for epoch in self.deals.epochs), self._presence.connected
        polled = [site_id for site_id in connected if named != self._named or site_id not in promised]
        is_late = now_s > self._clock.began_s + EARLY_S  # So would the reports be that it sets off.
        self._named, self._promised = () if is_late else named, set()
        self._polled_s, self._polled_farms = now_s, len(self.deals.epochs[-1].stocked)
        self.deals.begin_tick(self._clock.tick)
        self._wait.begin(now_s + REPORT_WAIT_S, set(connected))
        self._send(polled, Poll(self._clock.tick, named))

    def _stop_awaiting(self, now_s: float, site_id: str) -> None:
        if epochs := self.deals.epochs:
            self._wait.came(now_s, site_id, lambda: epochs[0].can_sum_every_section(self._clock.tick))

    def _close(self, now_s: float) -> None:
        if not self.may_ask():
            self._wait.due_s = now_s + RETRY_S
        elif self.deals.ask(self._polled_s):
            self._wait.end()
        else:
            self._wait.go_on(now_s)

    def _finish(self, now_s: float, reading: SumReading | None) -> SumReading | None:
        if reading:
            self.deals.budget.summed_s = now_s
        return reading

    def _new_epoch(self, terms: Terms, plan: SumPlan) -> PolledEpoch:
        return PolledEpoch(terms, plan, self._send, self._relays)

    def _send(self, site_ids: list[str], message: LiveToFarm) -> None:
        self._outbox.append((site_ids, message))
