"""When an owner deals an epoch of the live sum, to which keepers, and when that epoch takes over."""

import math
import zlib
from collections import deque
from collections.abc import Callable, Sequence

from lowmere.core.protocol.live_sum.deal_window import FARMS_PER_STOCK, QUEUE_S, DealWindow
from lowmere.core.protocol.live_sum.epoch import Epoch
from lowmere.core.protocol.live_sum.messages import HeardReport, Ready
from lowmere.core.protocol.live_sum.plan import SumPlan
from lowmere.core.protocol.live_sum.presence import Presence
from lowmere.core.protocol.live_sum.stocks import BATCH_WAIT_S, Send
from lowmere.core.secagg.keepers import GROUP_SIZE, GROUPS, MIN_SUM, draw_keepers
from lowmere.core.secagg.live.aggregator import MOST_SPAN_KW
from lowmere.core.secagg.live.shares import EPOCH_TICKS, Seat, Terms
from lowmere.core.secagg.live.values import CARRY_TICKS, LATE_TICKS, NOT_COUNTED, TICK_S

GATHER_S, GATHERED = 3.0, 0.9  # A deal waits this long for farms to connect, unless this part of them has.
RENEW_TICKS = 60  # before an epoch's pads run out, the next is dealt; farms may need minutes to redial
# Each deal costs every farm 18 KB. So one is earned every five minutes, and this many can be saved up.
DEAL_EVERY_S, MOST_DEALS = 300.0, 4
# Once those are spent, a failed epoch is replaced from a second budget, since no sum means no grants. It adds
# at most 15 MB a month, and it takes two keepers to fail an epoch. The gap doubles while there is no sum.
REPAIR_EVERY_S, MOST_REPAIRS, REPAIR_GAP_S = 3600.0, 240, 2 * TICK_S
# Keepers are drawn afresh this often. A keeper of 900 farms uses 1 MB an hour, and new ones must agree keys.
KEEPER_TERM_S = 4 * 3600.0
# One farm's restarts earn a deal once in such a term, which is 3 MB a month. This many can be saved up.
MOST_RESTARTS = 3
_KEEPERS = GROUPS * GROUP_SIZE


class DealBudget:
    """Limits the deals that farms can force."""

    def __init__(self, now_s: float) -> None:
        self.summed_s, self._dealt_s = -math.inf, now_s
        self._deals_spent_until_s = self._repairs_spent_until_s = -math.inf
        self._restarts_spent_until_s: dict[str, float] = {}  # by farm

    def earned_s(self, is_repair: bool) -> float:
        """When the next deal may be made."""
        deal_s = self._deals_spent_until_s - (MOST_DEALS - 1) * DEAL_EVERY_S
        repair_s = self._repairs_spent_until_s - (MOST_REPAIRS - 1) * REPAIR_EVERY_S
        gap_s = max(self._dealt_s - self.summed_s, REPAIR_GAP_S)
        return min(deal_s, max(repair_s, self._dealt_s + gap_s)) if is_repair else deal_s

    def has_saved(self, now_s: float, deals: int) -> bool:
        """Whether so many deals have been saved up."""
        return self._deals_spent_until_s <= now_s + (MOST_DEALS - deals) * DEAL_EVERY_S

    def covers_restart(self, now_s: float, keeper: str) -> bool:
        """Whether this keeper's restart has earned a deal."""
        return self._restarts_spent_until_s.get(keeper, now_s) <= now_s + (MOST_RESTARTS - 1) * KEEPER_TERM_S

    def give_one(self) -> None:
        """Allow a deal that no farm can have forced."""
        self._deals_spent_until_s -= DEAL_EVERY_S

    def spend(self, now_s: float, restarted: list[str]) -> None:
        """Note a deal, and the keepers whose restarts it is for."""
        for keeper in restarted:
            spent_s = self._restarts_spent_until_s.get(keeper, now_s)
            self._restarts_spent_until_s[keeper] = max(spent_s, now_s) + KEEPER_TERM_S
        if now_s >= self.earned_s(is_repair=False):
            self._deals_spent_until_s = max(self._deals_spent_until_s, now_s) + DEAL_EVERY_S
        else:
            self._repairs_spent_until_s = max(self._repairs_spent_until_s, now_s) + REPAIR_EVERY_S
        self._dealt_s = now_s


class Deals:
    """One owner's epochs. Call `advance` after any change, and once the clock shows `wake_s`."""

    def __init__(
        self,
        name: tuple[str, int],
        now_s: float,
        presence: Presence,
        window: DealWindow,
        send: Send,
    ) -> None:
        """`name` is the feeder's id and the owner's fence."""
        self._name, self._presence, self._window, self._send = name, presence, window, send
        self.on_sent: Callable[[], None] = lambda: None  # Another feeder's call can make room for our deals.
        self.farms_per_stock = FARMS_PER_STOCK
        self.plan: SumPlan | None = None
        self.epochs: list[Epoch] = []  # the one in use, and perhaps one that is to follow it
        self.count, self.budget = 0, DealBudget(now_s)
        self.is_urgent = False  # No epoch works, so the newest one's first tick need not wait for its time.
        self.early_due_s = self._due_s = self._window_due_s = math.inf
        # The last keepers to be unreliable. If all were remembered, farms that force deals could go through
        # the feeder until two of their own shared a group.
        self._passed_over: deque[str] = deque(maxlen=_KEEPERS)

    @property
    def wake_s(self) -> float:
        """When `advance` next has something to do, or an early tick is due."""
        batches_s = [epoch.checks.due_s for epoch in self.epochs]
        return min(self.early_due_s, self._due_s, self._window_due_s, *batches_s)

    def epoch(self, name: int) -> Epoch | None:
        """The epoch with this name, unless it has ended."""
        for epoch in self.epochs:
            if epoch.terms.epoch == name:
                return epoch
        return None

    def follow(self, plan: SumPlan | None) -> None:
        """Sum this from now on, or with None nothing. A sum of another quantity or roster ends at once."""
        if plan and (plan.ranges.high_kw - plan.ranges.low_kw).sum() > MOST_SPAN_KW:
            plan = None
        if plan and self.plan and plan.equals(self.plan):
            return
        if not (plan and self.plan and plan.can_replace(self.plan)):
            self.epochs, self.early_due_s = [], math.inf
            self._window.leave(self)
        self.plan = plan
        self.budget.give_one()

    def advance(self, now_s: float) -> None:
        """Check the batches that are due, deal if that is needed, and ask for stocks as room allows."""
        for epoch in self.epochs:
            if now_s >= epoch.checks.due_s:
                epoch.check_batch()
        self._deal_if_due(now_s)
        self._ask_for_room(now_s)

    def reported(self, now_s: float, reports: Sequence[HeardReport]) -> None:
        """Take reports for ticks that have begun, and deal to any farm that was put off for its silence."""
        for epoch in self.epochs:
            epoch.add_reports(reports)
            for site_id, _, _ in reports if epoch.queue.put_off else ():
                if site_id in epoch.queue.put_off:
                    epoch.queue.reported(site_id)
                    self._window_due_s = min(self._window_due_s, now_s)

    def stock_came(self, now_s: float, epoch: Epoch, site_id: str) -> None:
        """Widen the window, if this stock was awaited."""
        if site_id in epoch.queue.awaited(now_s):
            self._window.stock_came(now_s)

    def stocks_passed(self, now_s: float, epoch: Epoch) -> None:
        """Ask for an early tick if no epoch was working, since every grant is about to lapse."""
        if self.is_urgent and epoch is self.epochs[-1] and len(epoch.stocked) >= MIN_SUM:
            is_whole = len(epoch.stocked) >= len(self._eligible())
            self.early_due_s = min(self.early_due_s, now_s if is_whole else now_s + 2 * BATCH_WAIT_S)

    def begin_tick(self, tick: int) -> None:
        """End the last tick, and move on to this one."""
        self.early_due_s = math.inf
        self.is_urgent = self.is_urgent and bool(self.epochs) and len(self.epochs[-1].stocked) < MIN_SUM
        self._presence.begin_tick(tick)
        for epoch in self.epochs:
            epoch.end_tick(self._presence.connected, self._presence.is_congested)
        if len(self.epochs) > 1:
            new = self.epochs[1]
            redialling = self._presence.answering().difference(self._presence.connected, new.stocked)
            if (redialling and tick < new.terms.first_tick + RENEW_TICKS) or self._have_undealt([new]):
                new.queue.busy_tick = tick

    def ask(self, taken_s: float) -> bool:
        """Ask the keepers of only one epoch to total the tick. False if too few reports are fresh."""
        tick = self._presence.tick
        if self._is_time_to_switch():
            old, new = self.epochs
            if new.ask(tick, taken_s):
                del self.epochs[0]
                return True
            if tick == new.terms.first_tick and self._has_failed(old) and len(new.stocked) >= MIN_SUM:
                return False  # Its record or tags are on their way. Failed keepers would waste the tick.
        return self.epochs[0].ask(tick, taken_s)

    # For the window.

    @property
    def least_window(self) -> float:
        """How many stocks it would await at once, before any has come."""
        return len(self.plan.site_ids) / self.farms_per_stock if self.plan else 0.0

    def awaited_stocks(self, now_s: float) -> int:
        """How many stocks it has asked for, and still expects."""
        return sum(len(epoch.queue.awaited(now_s)) for epoch in self.epochs)

    def send_deals(self, now_s: float, most: int) -> int:
        """Ask at most so many farms for a stock, but none while its keepers could not check it."""
        sent = 0
        for epoch in self.epochs:
            if self._have_undealt([epoch]) and not epoch.keepers.have_failed(self._presence.can_check):
                sent += epoch.send_deals(now_s, most - sent)
        if sent:
            self.on_sent()
        return sent

    def _ask_for_room(self, now_s: float) -> None:
        if self._have_undealt(self.epochs) or self.awaited_stocks(now_s):
            self._window.serve(now_s, self)
        self._window_due_s = now_s + QUEUE_S if self._have_undealt(self.epochs) else math.inf

    @staticmethod
    def _have_undealt(epochs: list[Epoch]) -> bool:
        return any(epoch.queue.undealt and not epoch.is_inherited for epoch in epochs)

    def _is_time_to_switch(self) -> bool:
        """Whether the next epoch counts every farm that the old one does, or has waited for them in vain."""
        if len(self.epochs) < 2:
            return False
        (old, new), tick = self.epochs, self._presence.tick
        # A farm that is dropped shows its draw as a step. Only a renewal can wait for carried ones too.
        oldest = CARRY_TICKS if self._is_ending(old) and new.plan is old.plan else LATE_TICKS
        is_overdue = tick >= max(new.queue.busy_tick, new.terms.first_tick) + oldest
        if is_overdue or not old.terms.covers(tick) or self._has_failed(old):
            return True
        return not ((old.ages(tick) <= oldest) & (new.ages(tick) == NOT_COUNTED)).any()

    def _is_ending(self, epoch: Epoch) -> bool:
        return self._presence.tick >= epoch.terms.first_tick + EPOCH_TICKS - RENEW_TICKS

    def _has_failed(self, epoch: Epoch) -> bool:
        return epoch.keepers.have_failed(self._presence.is_there)

    def _deal_if_due(self, now_s: float) -> None:
        connected = len(self._presence.connected)
        if not self.plan or connected < MIN_SUM or not self._needs_deal(now_s):
            self._due_s = math.inf
            return
        gathered_s = now_s if connected >= GATHERED * len(self.plan.site_ids) else now_s + GATHER_S
        is_repair = bool(self.epochs) and self._has_failed(self.epochs[-1])
        self._due_s = max(min(self._due_s, gathered_s), self.budget.earned_s(is_repair))
        if now_s >= self._due_s and is_repair and self._window.is_taken(now_s, self):
            self._due_s = now_s + QUEUE_S  # It would only wait in line, and its keepers may yet come back.
        elif now_s >= self._due_s:
            self._due_s = math.inf
            self._deal(now_s, self.plan)

    def _needs_deal(self, now_s: float) -> bool:
        if not self.epochs:
            return True
        newest = self.epochs[-1]
        if self._is_ending(newest) or newest.plan is not self.plan or self._has_failed(newest):
            return True
        if newest.is_inherited and newest.queue.undealt:
            return True
        # A keeper that has restarted will never answer again. But the last deal is kept for a failure.
        if any(self.budget.covers_restart(now_s, keeper) for keeper in self._restarted(newest)):
            return self.budget.has_saved(now_s, 2)
        # Better keepers can wait, so that one farm can't use up the deals that a failure would need.
        unreliable, seats = set(newest.keepers.unreliable()), len(newest.keepers.seats)
        if not self.budget.has_saved(now_s, MOST_DEALS) or (seats == _KEEPERS and not unreliable):
            return False
        drawn = {seat.card.site_id for group in self._draw() for seat in group}
        return len(drawn - unreliable) > seats - len(unreliable)

    def _restarted(self, epoch: Epoch) -> list[str]:
        """The keepers that are back in a session, without their shares."""
        presence, seats = self._presence, epoch.keepers.seats.items()
        return [
            keeper for keeper, seat in seats if keeper in presence.connected and presence.has_restarted(seat)
        ]

    def _deal(self, now_s: float, plan: SumPlan) -> None:
        if not (groups := self._draw()):
            return
        self._passed_over, tick, fence = self._to_pass_over(), self._presence.tick, self._name[1]
        self.budget.spend(now_s, self._restarted(self.epochs[-1]) if self.epochs else [])
        self.count += 1
        self.is_urgent = not any(self._works(epoch) for epoch in self.epochs[:1])
        # A keeper may still hold another owner's epoch, and must not take it for this one.
        name = zlib.crc32(f"{fence} {self.count} {tick} {now_s}".encode())
        terms = Terms(fence, name, tick + 1, plan.ranges.quantity, plan.noise_kw, groups)
        self.epochs[1:] = [epoch := Epoch(terms, plan, self._send)]
        answering = self._presence.answering()
        for site_id in self._presence.connected:
            if site_id in answering:
                epoch.greet(site_id, Ready(self._presence.seats[site_id].nonce, ()))
            else:
                epoch.put_off(site_id)

    def _works(self, epoch: Epoch) -> bool:
        has_pads = self._presence.tick < epoch.terms.first_tick + EPOCH_TICKS
        return has_pads and len(epoch.stocked) >= MIN_SUM and not self._has_failed(epoch)

    def _to_pass_over(self) -> deque[str]:
        unreliable = [
            keeper for epoch in self.epochs for keeper in epoch.keepers.unreliable() + self._restarted(epoch)
        ]
        return deque(reversed(dict.fromkeys(reversed([*self._passed_over, *unreliable]))), _KEEPERS)

    def _eligible(self) -> set[str]:
        return self._presence.answering().intersection(self._presence.connected)

    def _draw(self) -> tuple[tuple[Seat, ...], ...]:
        """Keepers from the farms that report and have sessions. With few, the first passed over come back.

        They are dealt into groups by replica, so that the loss of one takes as few of any group as it can.
        """
        presence, eligible = self._presence, self._eligible()
        term = int(presence.tick * TICK_S // KEEPER_TERM_S)
        replicas = {site_id: presence.relays[site_id].partition("/")[0] for site_id in eligible}
        while True:
            spare = max(len(eligible) - _KEEPERS, 0)
            passed_over = [each for each in reversed(self._to_pass_over()) if each in eligible][:spare]
            drawn = draw_keepers(self._name[0], term, eligible.difference(passed_over), replicas)
            groups = tuple(tuple(presence.seats[keeper] for keeper in group) for group in drawn)
            # No farm could wrap a seed for a keeper with an unusable key.
            unusable = {s.card.site_id for group in groups for s in group if not s.card.has_a_usable_key()}
            if not unusable:
                return groups
            eligible -= unusable
