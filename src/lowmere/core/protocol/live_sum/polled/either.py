"""Chooses between the polled live sum and the present one, and changes over with no tick lost."""

import math
from collections.abc import Callable
from typing import Any

from lowmere.core.protocol.live_sum.deal_window import DealWindow
from lowmere.core.protocol.live_sum.deals import Deals
from lowmere.core.protocol.live_sum.messages import LiveFromFarm, LiveToFarm, Ready
from lowmere.core.protocol.live_sum.owner import OwnerLiveSum, OwnerStart
from lowmere.core.protocol.live_sum.plan import SumPlan
from lowmere.core.protocol.live_sum.polled.owner import PolledSum
from lowmere.core.protocol.live_sum.tick_groups import TickGroups
from lowmere.core.protocol.relay.messages import LiveFromRelay, TickFromRelay, ToRelay
from lowmere.core.secagg.live.values import TICK_S, SumReading
from lowmere.core.secagg.mask_keys import SignedMaskKey

SETTLED_S = 600.0  # after an old farm's session has ended, so that one on a bad line forces few deals
OVERLAP_S = 9 * TICK_S  # the longest that farms report for both kinds, on the values that they have saved up
IDLE_S = 1.5 * TICK_S  # with no sum, after which the kind in use is not worth keeping meanwhile


class EitherSum:
    """Polls while any replica, or any farm that has lately had a session, is of the last release.

    It is used as `OwnerLiveSum`. The kind that is wanted is dealt beside the other, and then takes over.
    """

    def __init__(
        self,
        start: OwnerStart,
        now_s: float,
        window: DealWindow | None,
        is_upgraded: Callable[[], bool],
        may_ask: Callable[[], bool],
    ) -> None:
        self.carried, self.polled = OwnerLiveSum(start, now_s, window), PolledSum(start, now_s, window)
        self._is_upgraded, self._may_carry = is_upgraded, is_upgraded()
        self._in_use: OwnerLiveSum | PolledSum = self.carried if self._may_carry else self.polled
        self._wanted, self._wanted_s = self._in_use, now_s
        self.plan: SumPlan | None = None
        self._old_farms: set[str] = set()  # that have sessions
        self._old_left_s: dict[str, float] = {}  # when the others' ended, oldest first
        self.carried.may_ask = lambda: self._in_use is self.carried and may_ask()
        self.polled.may_ask = lambda: self._in_use is self.polled

    @property
    def deals(self) -> Deals[Any]:
        """Those of the kind in use."""
        return self._in_use.deals

    @property
    def wake_s(self) -> float:
        """When `advance` next has something to do."""
        return self.carried.wake_s if self.polled.is_idle else min(self.carried.wake_s, self.polled.wake_s)

    def outbox(self) -> list[tuple[list[str], LiveToFarm]]:
        """Each message to send since the last call, in order, with its recipients."""
        carried = self.carried.outbox()
        return self.polled.outbox() + (carried if self._may_carry else [])

    def relay_outbox(self) -> list[tuple[str, ToRelay]]:
        """The same for relays. Send these first."""
        carried = self.carried.relay_outbox()
        return ([] if self.polled.is_idle else self.polled.relay_outbox()) + (
            carried if self._may_carry else []
        )

    def follow(self, now_s: float, plan: SumPlan | None) -> None:
        """Sum this from now on, or with None nothing."""
        self.plan = plan
        for kind in dict.fromkeys([self._in_use, self._wanted]):
            kind.follow(now_s, plan)

    def join_group(self, now_s: float, groups: TickGroups) -> None:
        """As `OwnerLiveSum.join_group`. Polled ticks stay where they are."""
        if self._in_use is self.carried:
            self.carried.join_group(now_s, groups)

    def joined(self, now_s: float, card: SignedMaskKey, ready: Ready, relay: str) -> None:
        """A farm has a new session, through this relay."""
        self._old_left_s.pop(card.site_id, None)
        if ready.tagged is None:
            self._old_farms.add(card.site_id)
            self.carried.left(now_s, card.site_id)
        else:
            self._old_farms.discard(card.site_id)
        self._choose(now_s)
        self.polled.joined(now_s, card, ready, relay)
        if ready.tagged is not None:
            self.carried.joined(now_s, card, ready, relay)

    def left(self, now_s: float, site_id: str) -> None:
        """A farm's session has ended."""
        if site_id in self._old_farms:
            self._old_farms.remove(site_id)
            self._old_left_s[site_id] = now_s
        self.carried.left(now_s, site_id)
        self.polled.left(now_s, site_id)

    def received(
        self, now_s: float, site_id: str, message: LiveFromFarm, age_s: float = 0.0
    ) -> SumReading | None:
        """Take a farm's message. Returns the tick's reading, if this completes it."""
        polled = self.polled.received(now_s, site_id, message)
        return polled or self.carried.received(now_s, site_id, message, age_s)

    def relay_linked(self, now_s: float, relay: str) -> None:
        """There is a new link to a relay."""
        self.carried.relay_linked(now_s, relay)

    def from_relay(self, now_s: float, relay: str, message: LiveFromRelay) -> SumReading | None:
        """Take a relay's message. Returns the tick's reading, if this completes it."""
        if isinstance(message, TickFromRelay):
            return self.carried.from_relay(now_s, relay, message)
        return self.polled.from_relay(now_s, relay, message)

    def relay_lost(self, now_s: float, relay: str) -> None:
        """The link to a relay has ended."""
        self.carried.relay_lost(now_s, relay)
        self.polled.relay_lost(now_s, relay)

    def advance(self, now_s: float) -> None:
        """Do whatever is due."""
        self._choose(now_s)
        self.carried.advance(now_s)
        if not self.polled.is_idle:
            self.polled.advance(now_s)

    def _choose(self, now_s: float) -> None:
        if not self._may_carry and self._is_upgraded():
            self._may_carry = True
            self.carried.retime(now_s)
        left_s = next(reversed(self._old_left_s.values()), -math.inf)
        has_old_farm = self._old_farms or now_s < left_s + SETTLED_S
        wanted = self.carried if self._may_carry and not has_old_farm else self.polled
        if wanted is not self._wanted:
            if wanted is self._in_use:
                self._retire(now_s, self._wanted)
            self._wanted, self._wanted_s = wanted, now_s
            wanted.follow(now_s, self.plan)
        if wanted is not self._in_use and self._can_change_over(now_s):
            self._retire(now_s, self._in_use)
            self._in_use = wanted

    def _retire(self, now_s: float, kind: OwnerLiveSum | PolledSum) -> None:
        kind.follow(now_s, None)
        if kind is self.polled:
            self.polled.end_reports()

    def _can_change_over(self, now_s: float) -> bool:
        is_idle = now_s > self._in_use.deals.budget.summed_s + IDLE_S
        return is_idle or now_s >= self._wanted_s + OVERLAP_S or self._is_dealt()

    def _is_dealt(self) -> bool:
        """Whether the wanted kind has a stock from every farm that it has asked."""
        epochs = self._wanted.deals.epochs
        return any(
            each.queue.is_empty and each.stocked and each.stocked >= each.checks.names.keys()
            for each in epochs
        )
