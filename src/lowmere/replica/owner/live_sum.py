"""A feeder's live sum, joined to the clock, its farms' connections, its meters and its live loop.

A meter's reading less a sum of draws would show a farm that is missing from the sum. So replicas never get
both: meters are asked for readings only while batteries are summed, and otherwise they only check the sum.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Callable, Mapping
from typing import NoReturn

from lowmere.core.live.feeder_loop import FeederLoop
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.live_sum.deal_window import DealWindow
from lowmere.core.protocol.live_sum.epoch import Epoch
from lowmere.core.protocol.live_sum.messages import EntryAnswer, HeardReport, LiveFromFarm, Ready, TickToFarm
from lowmere.core.protocol.live_sum.owner import OwnerLiveSum, OwnerStart
from lowmere.core.protocol.live_sum.plan import SumPlan
from lowmere.core.protocol.live_sum.record import SumRecord
from lowmere.core.protocol.live_sum.tick_groups import TickGroups
from lowmere.core.protocol.meter_messages import Compare, Excess
from lowmere.core.protocol.relay.messages import TickFromRelay
from lowmere.core.protocol.replica_list import Credentials
from lowmere.core.secagg.live.values import TICK_S, Quantity, SumReading
from lowmere.core.secagg.mask_keys import SignedMaskKey
from lowmere.replica.link.gateway import frame
from lowmere.replica.link.peer import Peer, ShareHolder
from lowmere.replica.owner.absence_notices import AbsenceNotices
from lowmere.replica.owner.signal_sender import SignalSender
from lowmere.runtime.clock import Clock
from lowmere.store.feeder_log import FeederLog
from lowmere.store.recovery_marker import RecoveryMarker

log = logging.getLogger(__name__)

TIMER_SLACK_S = 0.001  # The wall clock and the uptime are never read at quite the same moment.
SHORTEST_SLEEP_S = 1e-6  # A shorter one is lost in a Unix time's rounding, so the loop would spin.


class LiveSum:
    """Feeds the owner's machine, sends what it returns, and passes each reading on. Keep `run` going."""

    def __init__(
        self,
        feeder_id: str,
        fence: int,
        clock: Clock,
        connections: Mapping[str, Peer],
        live_loop: FeederLoop,
        tell_meters: Callable[[Compare | None], None],
        window: DealWindow | None = None,
        groups: TickGroups | None = None,
    ) -> None:
        """`tell_meters` tells the meters whether readings are wanted, and sends them any question."""
        self._feeder_id, self._fence, self._clock, self._window = feeder_id, fence, clock, window
        self._groups = groups or TickGroups()
        self._start(1, b"", SumRecord())
        self.on_reading: Callable[[SumReading], None] = self._steer  # A simulation adds load here.
        self.signals: SignalSender | None = None  # while the feeder is loaded
        # Sends a tick's message to these farms, and returns those that it must go to in their sessions.
        self.send_datagrams: Callable[[list[str], TickToFarm], list[str]] = lambda site_ids, message: site_ids
        self.take_held: Callable[[], object] = bool  # Has the owner take the datagrams that wait for a batch.
        self.noise_kw, self.has_posted_meter = 0.0, False
        self.absences = AbsenceNotices(connections)
        self._is_unstored = asyncio.Event()
        self._live_loop, self._tell_meters = live_loop, tell_meters
        self._compared: dict[str, tuple[Compare, float | None]] = {}  # by branch: a question, and its sum
        self._asked_s = -math.inf  # when it last looked for meters that have no sum to check
        self._connections = connections
        self.relays: dict[str, ShareHolder] = {}  # by name; the owner keeps it current
        self._sleep: asyncio.Timeout | None = None  # which ends it early
        self._wake_s, self._logged_epoch = math.inf, -1

    def resume(self, record: SumRecord, own: Credentials, gap: RecoveryMarker) -> None:
        """Go on from the last owner's record, if it is of these replicas and this store. `begin` follows."""
        cluster = encode((own.replica_list, gap.recovery_epoch, gap.first_round))
        self._start(own.replicas.majority, cluster, record)

    def _start(self, majority: int, cluster: bytes, record: SumRecord) -> None:
        first_tick = int(self._clock.now_s() // TICK_S)
        start = OwnerStart(self._feeder_id, self._fence, first_tick, majority, cluster, record)
        self.machine = OwnerLiveSum(start, self._clock.uptime_s(), self._window)
        self.machine.may_ask, self.machine.deals.on_sent = self._has_lease, self._flush

    async def run(self) -> NoReturn:
        """Do what is due, until cancelled."""
        while True:
            self.take_held()  # No tick may close without a report that came in time.
            now_s, uptime_s, due_s = self._clock.now_s(), self._clock.uptime_s(), self.machine.wake_s
            self.machine.advance(due_s if 0 < due_s - uptime_s < SHORTEST_SLEEP_S else uptime_s)
            self._flush()
            self._ask_with_no_sum(now_s)
            asks_s = self._asked_s + TICK_S if self._live_loop.meters_branch else now_s + 6 * TICK_S
            self._wake_s = min(self._on_feeders_clock(self.machine.wake_s), asks_s)
            try:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(None) as self._sleep:
                        is_due = self._wake_s <= self._clock.now_s()  # Other tasks must still get a turn.
                        await (asyncio.sleep(0) if is_due else self._clock.sleep_until(self._wake_s))
            finally:
                self._sleep = None

    async def keep_stored(self, feeder_log: FeederLog) -> NoReturn:
        """Store absences and new epochs, until cancelled. An epoch's first tick waits for its record."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.absences.keep_stored(feeder_log.put_absences))
            while True:
                await self._is_unstored.wait()
                await feeder_log.put_sum_record(record := self.machine.record())
                self._is_unstored.clear()
                self.machine.stored(self._clock.uptime_s(), record)
                self._flush()

    @property
    def awaits_replicas(self) -> bool:
        """Whether a record is on its way to the store, or a tick to the relays."""
        return self._is_unstored.is_set() or self.machine.is_reserving

    @property
    def wants_readings(self) -> bool:
        """Whether the feeder's meters may send their readings."""
        plan = self.machine.plan
        is_of_draws = bool(plan and plan.ranges.quantity == Quantity.DRAW)
        return bool(self.signals) and self._live_loop.is_metered and not is_of_draws

    def begin(self, signals: SignalSender) -> None:
        """Start, once the feeder's roster and meters are known."""
        self.signals = signals
        self.follow()

    def end(self) -> None:
        """Stop for good, and leave the deals' window to the worker's other feeders."""
        self.signals = None
        self.machine.follow(self._clock.uptime_s(), None)
        self._groups.leave(self.machine)

    def follow(self) -> None:
        """Sum what the live loop now needs. Call it when the roster, the noise or the meters have changed."""
        if not self.signals:
            return
        ranges = self._live_loop.ranges
        # A reading that is posted to the API reaches a replica whether or not it is wanted.
        if ranges and ranges.quantity == Quantity.DRAW and self.has_posted_meter:
            text = "feeder %s has no live sum while a meter posts to the API, unless two meters steer it"
            log.warning(text, self._feeder_id, extra={"feeder": self._feeder_id})
            ranges = None
        plan = SumPlan(self._live_loop.site_ids, ranges, self.noise_kw) if ranges else None
        if plan and not (self.machine.plan and self.machine.plan.site_ids == plan.site_ids):
            self.absences.record.follow_roster(self._clock.now_s(), plan.site_ids)
        self.machine.follow(self._clock.uptime_s(), plan)
        self._flush()
        self._tell_meters(None)

    def joined(self, card: SignedMaskKey, ready: Ready | None, relay: str) -> None:
        """A farm has a new session, through this relay."""
        if not (ready and ready.stocks):  # It has restarted.
            self.absences.tell_earlier(card.site_id)
        if not ready:
            self.left(card.site_id)
            return
        self.machine.joined(self._clock.uptime_s(), card, ready, relay)
        self._flush()

    def read_excess(self, excess: Excess, meter_id: str = "") -> bool:
        """Take a meter's answer. False if it has not been asked."""
        compared = self._compared.get(self._live_loop.meters_branch.get(meter_id, ""))
        if not (self.signals and compared):
            return False
        compare, total_kw = compared
        self.signals.read_excess(compare.meaning_of(excess, total_kw), meter_id)
        return True

    def left(self, site_id: str) -> None:
        """A farm's session has ended."""
        self.machine.left(self._clock.uptime_s(), site_id)
        self._flush()

    def received(self, site_id: str, message: LiveFromFarm) -> None:
        """Take a message from a farm's session."""
        self._take(self.machine.received(self._clock.uptime_s(), site_id, message))

    def received_datagrams(self, reports: list[HeardReport], answers: list[tuple[str, EntryAnswer]]) -> None:
        """Take farms' reports, and keepers' answers."""
        now_s = self._clock.uptime_s()
        for site_id, answer in answers:
            if reading := self.machine.received(now_s, site_id, answer):
                self._take(reading)
        if reports:
            self.machine.received_reports(now_s, reports)
        self._flush()

    def relay_linked(self, name: str) -> None:
        """A relay in `relays` has just been sent our claim to the feeder."""
        self.machine.relay_linked(self._clock.uptime_s(), name)
        self._flush()

    def from_relay(self, name: str, message: TickFromRelay) -> None:
        """Take a relay's message."""
        self.machine.from_relay(self._clock.uptime_s(), name, message)
        self._flush()

    def relay_lost(self, name: str) -> None:
        """The link to a relay has ended."""
        self.machine.relay_lost(self._clock.uptime_s(), name)
        self._flush()

    def _take(self, reading: SumReading | None) -> None:
        if reading and (plan := self.machine.plan):
            self.on_reading(reading := reading._replace(taken_s=self._on_feeders_clock(reading.taken_s)))
            self.absences.note(plan.site_ids, reading)
            if reading.is_timed:
                self.machine.join_group(self._clock.uptime_s(), self._groups)
        self._flush()

    def _has_lease(self) -> bool:
        return bool(self.signals and self.signals.has_lease)

    def _on_feeders_clock(self, uptime_s: float) -> float:
        """Ticks go by the uptime, so that a clock that is set moves none of them."""
        return uptime_s + (self._clock.now_s() - self._clock.uptime_s())

    def _steer(self, reading: SumReading) -> None:
        if not self.signals:
            return
        self.signals.read_sum(reading)
        if reading.quantity == Quantity.DRAW:
            for question, total_kw in self._live_loop.questions(self._clock.now_s(), reading):
                self._compared[question.branch_id] = (compare := Compare(*question)), total_kw
                self._tell_meters(compare)

    def _ask_with_no_sum(self, now_s: float) -> None:
        if self._asked_s <= now_s < self._asked_s + TICK_S:
            return
        self._asked_s = now_s
        for question in self._live_loop.questions_with_no_sum(now_s) if self.signals else ():
            self._compared[question.branch_id] = (compare := Compare(*question)), None
            self._tell_meters(compare)

    def _flush(self) -> None:
        machine = self.machine
        for name, question in machine.relay_outbox():
            if relay := self.relays.get(name):
                relay.send(self._feeder_id, self._fence, question)
        for site_ids, message in machine.outbox():
            unsent = self.send_datagrams(site_ids, message) if isinstance(message, TickToFarm) else site_ids
            framed = frame(message) if unsent else b""
            for site_id in unsent:
                if connection := self._connections.get(site_id):
                    connection.write(framed)
        if self._sleep and self._on_feeders_clock(machine.wake_s) < self._wake_s - TIMER_SLACK_S:
            self._sleep.reschedule(0)
            self._sleep = None
        if machine.has_unstored:
            self._is_unstored.set()
        if (epochs := machine.deals.epochs) and epochs[-1].terms.epoch != self._logged_epoch:
            self._log_epoch(epochs[-1])

    def _log_epoch(self, epoch: Epoch) -> None:
        self._logged_epoch, keepers = epoch.terms.epoch, ", ".join(epoch.keepers.seats)
        how = "taken over" if epoch.is_inherited else "dealt"
        text, fields = (
            "feeder %s: epoch %d of the live sum was %s, and is kept by %s",
            {"feeder": self._feeder_id},
        )
        log.info(text, self._feeder_id, epoch.terms.epoch, how, keepers, extra=fields)
