"""A feeder's live sum, joined to the clock, its farms' connections, its meters and its live loop.

A meter's reading less a sum of draws would show a farm that is missing from the sum. So replicas never get
both: meters are asked for readings only while batteries are summed, and otherwise they only check the sum.
"""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable, Iterable, Mapping
from typing import NoReturn

from lowmere.core.live.feeder_loop import FeederLoop
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.live_sum.absences import Absences
from lowmere.core.protocol.live_sum.deal_window import DealWindow
from lowmere.core.protocol.live_sum.epoch import SumPlan
from lowmere.core.protocol.live_sum.messages import LiveFromFarm, Ready
from lowmere.core.protocol.live_sum.owner import OwnerLiveSum
from lowmere.core.protocol.messages import Absence
from lowmere.core.protocol.meter_messages import Compare, Excess
from lowmere.core.protocol.relay.machine import LOCAL
from lowmere.core.protocol.relay.messages import LiveFromRelay
from lowmere.core.secagg.live.values import TICK_S, Quantity, SumReading
from lowmere.core.secagg.mask_keys import SignedMaskKey
from lowmere.replica.link.gateway import frame
from lowmere.replica.link.peer import Peer, ShareHolder
from lowmere.replica.owner.signal_sender import SignalSender
from lowmere.runtime.clock import Clock

log = logging.getLogger(__name__)


class LiveSum:
    """Feeds an `OwnerLiveSum`, sends what it returns, and passes each reading on. Keep `run` going."""

    def __init__(
        self,
        feeder_id: str,
        fence: int,
        clock: Clock,
        connections: Mapping[str, Peer],
        feedback: FeederLoop,
        tell_meters: Callable[[Compare | None], None],
        window: DealWindow | None = None,
    ) -> None:
        """`tell_meters` tells the meters whether readings are wanted, and sends them any question."""
        self.machine = OwnerLiveSum(feeder_id, fence, clock.now_s(), window)
        self.machine.on_deals = self._flush
        self.on_reading: Callable[[SumReading], None] = self._steer  # A simulation adds load here.
        self.signals: SignalSender | None = None  # while the feeder is loaded
        self.noise_kw, self.has_posted_meter = 0.0, False
        self.absences, self._has_summed = Absences(), asyncio.Event()
        self._feedback, self._tell_meters = feedback, tell_meters
        self._compared: dict[str, tuple[Compare, float | None]] = {}  # by branch: a question, and its sum
        self._asked_s = -math.inf  # when it last looked for meters that have no sum to check
        self._feeder_id, self._clock, self._connections = feeder_id, clock, connections
        self.relays: dict[str, ShareHolder] = {}  # by name; the owner keeps it current
        self._fence = fence
        self._sleep: asyncio.Task[None] | None = None
        self._wake_s, self._logged_deals = math.inf, 0

    async def run(self) -> NoReturn:
        """Do what is due, until cancelled."""
        while True:
            now_s = self._clock.now_s()
            self.machine.advance(now_s)
            self._flush()
            self._ask_with_no_sum(now_s)
            asks_s = self._asked_s + TICK_S if self._feedback.meters_branch else now_s + 6 * TICK_S
            self._wake_s = min(self.machine.wake_s, asks_s)
            self._sleep = asyncio.create_task(self._clock.sleep_until(self._wake_s))
            try:
                await asyncio.wait([self._sleep])
            finally:
                self._sleep.cancel()

    async def keep_absences(self, store: Callable[[bytes], Awaitable[None]]) -> NoReturn:
        """Store `absences` whenever they have changed, until cancelled. No tick waits for that."""
        stored = encode(self.absences)
        while True:
            await self._has_summed.wait()
            self._has_summed.clear()
            if (latest := encode(self.absences)) != stored:
                await store(stored := latest)

    @property
    def wants_readings(self) -> bool:
        """Whether the feeder's meters may send their readings."""
        plan = self.machine.plan
        is_of_draws = bool(plan and plan.ranges.quantity == Quantity.DRAW)
        return bool(self.signals) and self._feedback.is_metered and not is_of_draws

    def begin(self, signals: SignalSender) -> None:
        """Start, once the feeder's roster and meters are known."""
        self.signals = signals
        self.follow()

    def end(self) -> None:
        """Stop for good, and leave the deals' window to the worker's other feeders."""
        self.signals = None
        self.machine.follow(self._clock.now_s(), None)

    def follow(self) -> None:
        """Sum what the live loop now needs. Call it when the roster, the noise or the meters have changed."""
        if not self.signals:
            return
        ranges = self._feedback.ranges
        # A reading that is posted to the API reaches a replica whether or not it is wanted.
        if ranges and ranges.quantity == Quantity.DRAW and self.has_posted_meter:
            text = "feeder %s has no live sum while a meter posts to the API, unless two meters steer it"
            log.warning(text, self._feeder_id, extra={"feeder": self._feeder_id})
            ranges = None
        plan = SumPlan(self._feedback.site_ids, ranges, self.noise_kw) if ranges else None
        if plan and not (self.machine.plan and self.machine.plan.site_ids == plan.site_ids):
            self.absences.follow_roster(self._clock.now_s(), plan.site_ids)
        self.machine.follow(self._clock.now_s(), plan)
        self._flush()
        self._tell_meters(None)

    def joined(self, card: SignedMaskKey, ready: Ready | None, relay: str = LOCAL) -> None:
        """A farm has connected."""
        if not (ready and ready.stocks):  # It has restarted.
            self._tell(self.absences.earlier(card.site_id))
        if not ready:
            self.left(card.site_id)
            return
        self.machine.joined(self._clock.now_s(), card, ready, relay)
        self._flush()

    def read_excess(self, excess: Excess, meter_id: str = "") -> bool:
        """Take a meter's answer. False if it has not been asked."""
        compared = self._compared.get(self._feedback.meters_branch.get(meter_id, ""))
        if not (self.signals and compared):
            return False
        compare, total_kw = compared
        self.signals.read_excess(compare.meaning_of(excess, total_kw), meter_id)
        return True

    def left(self, site_id: str) -> None:
        """A farm's connection has ended."""
        self.machine.left(self._clock.now_s(), site_id)
        self._flush()

    def received(self, site_id: str, message: LiveFromFarm) -> None:
        """Take a farm's message."""
        if reading := self.machine.received(self._clock.now_s(), site_id, message):
            self._take(reading)
        self._flush()

    def from_relay(self, name: str, message: LiveFromRelay) -> None:
        """Take a relay's message."""
        if reading := self.machine.from_relay(self._clock.now_s(), name, message):
            self._take(reading)
        self._flush()

    def relay_lost(self, name: str) -> None:
        """A relay is gone, with its farms' stocks."""
        self.machine.relay_lost(self._clock.now_s(), name)
        self._flush()

    def _take(self, reading: SumReading) -> None:
        assert self.machine.plan
        self.on_reading(reading)
        self._tell(self.absences.note(self.machine.plan.site_ids, reading))
        self._has_summed.set()

    def tell_absences(self, site_ids: Iterable[str]) -> None:
        """Tell these farms what they must hide in the coming check."""
        self._tell(self.absences.so_far(self._clock.now_s(), site_ids))

    def _tell(self, absences: Iterable[tuple[str, Absence]]) -> None:
        for site_id, absence in absences:
            if connection := self._connections.get(site_id):
                connection.write(frame(absence))

    def _steer(self, reading: SumReading) -> None:
        if not self.signals:
            return
        self.signals.read_sum(reading)
        if reading.quantity == Quantity.DRAW:
            for question, total_kw in self._feedback.questions(self._clock.now_s(), reading):
                self._compared[question.branch_id] = (compare := Compare(*question)), total_kw
                self._tell_meters(compare)

    def _ask_with_no_sum(self, now_s: float) -> None:
        if self._asked_s <= now_s < self._asked_s + TICK_S:
            return
        self._asked_s = now_s
        for question in self._feedback.questions_with_no_sum(now_s) if self.signals else ():
            self._compared[question.branch_id] = (compare := Compare(*question)), None
            self._tell_meters(compare)

    def _flush(self) -> None:
        machine = self.machine
        for name, question in machine.relay_outbox():
            if relay := self.relays.get(name):
                relay.send(self._feeder_id, self._fence, question)
        for site_ids, message in machine.outbox():
            framed = frame(message)
            for site_id in site_ids:
                if connection := self._connections.get(site_id):
                    connection.write(framed)
        if self._sleep and machine.wake_s < self._wake_s:
            self._sleep.cancel()
        if machine.epochs and machine.deals > self._logged_deals:
            self._logged_deals, keepers = machine.deals, ", ".join(machine.epochs[-1].seats)
            text, fields = "feeder %s: epoch %d of the live sum is kept by %s", {"feeder": self._feeder_id}
            log.info(text, self._feeder_id, machine.deals, keepers, extra=fields)
