"""One worker's ownership of one feeder: the round machine, joined to the store, the clock and the farms."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Awaitable, Callable, Collection
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from lowmere.core.grid.time import MAX_SKEW_S
from lowmere.core.live.feeder_loop import FeederLoop
from lowmere.core.protocol.live_sum.messages import LiveFromFarm, Ready
from lowmere.core.protocol.messages import (
    Ack,
    FromFarm,
    HealthReport,
    Hello,
    Open,
    Ping,
    Pong,
    Rejected,
    Renew,
    SiteConfigAck,
    Welcome,
)
from lowmere.core.protocol.meter_messages import Compare
from lowmere.core.protocol.owner.phases import Phase
from lowmere.core.protocol.owner.round import RoundMachine
from lowmere.core.protocol.owner.round_config import RoundConfig
from lowmere.core.protocol.records import Decided, Entry, Head, Opened, Summed
from lowmere.core.protocol.relay.machine import LOCAL
from lowmere.core.protocol.relay.messages import FromRelay, LiveFromRelay
from lowmere.core.protocol.replica_list import Credentials
from lowmere.core.secagg.mask_keys import SignedMaskKey
from lowmere.replica.coordinator.clock_guard import LATE_ROUNDS, ClockGuard, ClockReading, is_in_the_future
from lowmere.replica.coordinator.clock_judge import FarmsVerdict
from lowmere.replica.coordinator.gateway import frame
from lowmere.replica.coordinator.live_sum import LiveSum
from lowmere.replica.coordinator.peer import Peer, ShareHolder
from lowmere.replica.coordinator.roster_sync import RosterSync
from lowmere.replica.coordinator.signal_sender import Lease, SignalSender
from lowmere.runtime.clock import INTERVAL_S, Clock
from lowmere.store.catalogue import FeederConfig, read_feeder_config, read_prices_and_caps
from lowmere.store.client import Client
from lowmere.store.credentials import Meters, read_meters
from lowmere.store.feeder_log import FeederLog, Fenced, OrdersChanged, persist, withdraw_future_rounds
from lowmere.store.layout import FeederKeys
from lowmere.store.recovery_marker import first_unused_round
from lowmere.store.votes import Count, count_votes

log = logging.getLogger(__name__)

MAX_NAMED = 20  # farms in one line of the log

# The one seam for faults. It is called with (feeder, entry, False) before an entry is stored, and with
# True after, before anything that rests on the entry is sent.
FaultHook = Callable[[str, Entry, bool], Awaitable[None]]

CLOCK_LOOK_S = 0.25  # between looks at a clock that is in doubt, or that may have been set
COUNT_S = 1.0  # A new owner keeps farms waiting this long for the last outcome, and then admits them without.

T = TypeVar("T")


class ClockWasSet(Exception):
    """The owner's state goes by a time that no longer holds, so the feeder must be loaded again."""


def read_clocks(clock: Clock) -> ClockReading:
    """This machine's clocks, now."""
    return ClockReading(clock.now_s(), time.time(), time.monotonic())


class Owner:
    """Runs one feeder's rounds and live loop, for as long as this worker owns it.

    It feeds the `RoundMachine` the time and the farms' messages, stores its entries, and sends what it
    returns. `fence` is the revision at which it took the feeder: every write is conditional on that.
    """

    def __init__(
        self,
        feeder_id: str,
        fence: int,
        client: Client,
        own: Credentials,
        clock: Clock,
        fault_hook: FaultHook | None,
        *,
        compare_clocks: Callable[[], Awaitable[None]] | None = None,
        guard: ClockGuard | None = None,
        tell_meters: Callable[[Compare | None], None] = lambda compare: None,
        on_change: Callable[[], None] = lambda: None,
    ) -> None:
        """`compare_clocks` returns only if the other replicas agree with our clock as it is now. `guard`
        holds rounds when all their clocks may be wrong together. `tell_meters` is as for `LiveSum`.
        `on_change` is called when the feeder has been loaded, and when it has ended."""
        self._on_change = on_change
        self.feeder_id, self.fence = feeder_id, fence
        self.fields = {"feeder": feeder_id}  # of its lines in the log
        self.machine: RoundMachine | None = None
        self.feedback = FeederLoop()
        self.welcome: Welcome | None = None
        self.acknowledged: dict[str, int] = {}  # the last round, by farm; only for show
        self.new_reports: dict[str, HealthReport] = {}  # each farm's latest, until it is recorded
        self.clock_doubt = ""  # why rounds are held, while they are
        self.is_outvoted = False  # Neither most replicas' clocks nor most farms' agree with ours.
        self.loaded = asyncio.Event()  # or has given up
        self._client, self._own, self._clock, self._fault_hook = client, own, clock, fault_hook
        self._log = FeederLog(client, feeder_id, fence)
        self.connections: dict[str, Peer] = {}
        self._cards: dict[str, SignedMaskKey] = {}  # with which each farm last attended
        self.roster_sync = RosterSync(client, feeder_id, self.connections)
        self.signals: SignalSender | None = None  # while there is a machine
        self.live_sum = LiveSum(feeder_id, fence, clock, self.connections, self.feedback, tell_meters)
        self._relays = self.live_sum.relays
        self._meters_revision = 0
        self._config: tuple[tuple[int, int], RoundConfig] | None = None
        self._wakeup = asyncio.Event()
        self._has_news = False
        self._notices = 0  # of the operator's changes, in this ownership
        self._wall_less_monotonic_s = time.time() - time.monotonic()
        self._compare_clocks, self._jump_s = compare_clocks, 0.0
        self._guard = guard
        self._is_restoring = False  # as of loading: a restore fences every owner when it begins and ends
        self._first_round_ever = 0  # the earliest that it may open, if the store held none of its rounds

    async def run(self) -> None:
        """Load the feeder from the store, and run it until another owner takes over or we are cancelled."""
        try:
            head, entries = await self._log.load()
            await self._log.keep_to_list(self._own)
            await self._log.ensure_digest(head)
            stored = await self._read_feeder(self._clock.now_s())
            self._is_restoring = stored.gap.is_restoring
            self._first_round_ever = 0 if head or entries else stored.gap.first_round
            config, history = self._config_of(stored), (head, entries, stored.gap.first_round, stored.gap.end)
            machine = RoundMachine(self._now(), config, self._own, *history, self.feedback.measured)
            await self._read_overrides(machine)
            await self._begin(machine)
            await self._revise(machine)
            await self._read_meters()
            self.live_sum.absences = await self._log.absences()
            lease = Lease(self._log.confirm_fence, partial(read_clocks, self._clock))
            self.signals = signals = SignalSender(
                self.feeder_id, self.fence, self._own.key, self.feedback, lease, self._clock, self.connections
            )
            async with asyncio.TaskGroup() as tasks:
                counting = tasks.create_task(self._count_at_takeover(machine, head))
                await asyncio.wait([counting], timeout=COUNT_S)
                self._count_clocks(machine)
                self.machine = machine
                self.loaded.set()
                self.live_sum.begin(signals)
                self._on_change()
                tasks.create_task(self.live_sum.run())
                tasks.create_task(self.live_sum.keep_absences(self._log.put_absences))
                tasks.create_task(self._follow_clock(machine))
                tasks.create_task(self._drive(machine, counting))
                tasks.create_task(signals.run())
                tasks.create_task(self.roster_sync.free_shares())
                if self._guard:
                    tasks.create_task(self._watch_clock(machine, self._guard))
        except* ClockWasSet:
            log.warning("a clock was set, so feeder %s is loaded again", self.feeder_id, extra=self.fields)
        except* Fenced:
            log.info("feeder %s has another owner, or other replicas", self.feeder_id, extra=self.fields)
        finally:
            self.machine = self.signals = self.live_sum.signals = None
            self.loaded.set()
            self._on_change()  # First, so that relays keep the farms' connections for the next owner.
            for connection in self.connections.values():
                connection.close()

    def joined(
        self,
        connection: Peer,
        card: SignedMaskKey,
        ready: Ready | None = None,
        relay: ShareHolder | None = None,
    ) -> None:
        """Take in an admitted farm, and bring it up to date. With no `relay`, its shares come here."""
        if not (machine := self.machine):
            return
        if earlier := self.connections.get(card.site_id):
            earlier.reject(Rejected(0, "replaced", "a newer connection has this farm's keys"))
            earlier.close()
        self.connections[card.site_id], self._cards[card.site_id] = connection, card
        if relay:
            self._relays[relay.name] = relay
        machine.joined(self._now(), card, holder := relay.name if relay else LOCAL)
        self._flush(machine)
        self.live_sum.joined(card, ready, holder)

    def received(self, connection: Peer, message: FromFarm | Rejected) -> None:
        """Take a farm's message, or the rejection that it has earned by sending none that can be read."""
        machine, site_id = self.machine, connection.site_id
        if not machine or not self._is_current(connection):
            return
        if isinstance(message, LiveFromFarm):
            self.live_sum.received(site_id, message)
            return
        match message:
            case Ping():
                self.heard_clock(site_id, message.wall_s)
                if message.uptime_s is not None:  # The relay has answered any other.
                    connection.write(frame(Pong(message.uptime_s, self.fence, self._clock.uptime_s())))
            case Ack():
                self.acknowledged[site_id] = message.round
                return
            case HealthReport():
                self.new_reports[site_id] = message
                self.feedback.responses.report(site_id, message.response_s)
                return
            case Rejected():
                machine.reject(site_id, message)
            case SiteConfigAck():
                self.roster_sync.confirmed(site_id, message)
            case Hello() | Renew():
                machine.reject(site_id, Rejected(0, "unexpected", type(message).__name__))
            case _:
                machine.received(self._now(), site_id, message)
        self._flush(machine)

    def left(self, connection: Peer) -> None:
        """Note that a farm's connection has ended."""
        if not self._is_current(connection):
            return
        del self.connections[connection.site_id]
        if self.machine:
            self.machine.participants.left(self._now(), connection.site_id)
            self.live_sum.left(connection.site_id)
            self._wakeup.set()

    def from_relay(self, name: str, message: FromRelay) -> None:
        """Take a relay's message about the shares that it holds."""
        if not (machine := self.machine):
            return
        if isinstance(message, LiveFromRelay):
            self.live_sum.from_relay(name, message)
        else:
            machine.from_relay(self._now(), name, message)
            self._flush(machine)

    def relay_lost(self, name: str) -> None:
        """Note that the link to a relay has ended, and so its shares are gone."""
        if self._relays.pop(name, None) and (machine := self.machine):
            machine.relay_lost(self._now(), name)
            self._flush(machine)
            self.live_sum.relay_lost(name)

    def _is_current(self, connection: Peer) -> bool:
        return self.connections.get(connection.site_id) is connection

    def is_checking_with_older_card(self, card: SignedMaskKey) -> bool:
        """Whether a check is going on that may hold an older card of this farm.

        Seeds that were wrapped by or for that card don't open with this one, and a farm would be blamed.
        """
        if not self.machine or self._cards.get(card.site_id, card) == card:
            return False
        return self.machine.phase not in (Phase.IDLE, Phase.COLLECTING, Phase.SEALING)

    def read_meter(self, meter_id: str, measured_s: float, kw: float) -> None:
        """Take a reading of the feeder's draw, import positive, dated on the feeder's clock.

        It never waits. A reading is dropped while the feeder is being loaded, and once it has been left.
        """
        if self.signals:
            self.signals.read_meter(meter_id, measured_s, kw)

    def follow_meters(self, meters: Meters) -> None:
        """Tell the live loop which meters have joined and are not revoked. That decides what it steers by."""
        if 0 < meters.revision <= self._meters_revision:  # At 0 they have been deleted.
            return
        self._meters_revision = meters.revision
        self.feedback.enrol(list(meters.joined))
        self.live_sum.has_posted_meter = any(each.posts_to_api for each in meters.joined.values())
        self.live_sum.follow()

    def announce(self, welcome: Welcome) -> None:
        """Set the welcome for farms, and send it to those that are here if it has changed."""
        if welcome != self.welcome:
            self.welcome, framed = welcome, frame(welcome)
            for connection in self.connections.values():
                connection.write(framed)

    def heard_clock(self, site_id: str, wall_s: float | None) -> None:
        """Note the time by an enrolled farm's clock, as evidence about our own."""
        if self._guard and wall_s is not None:
            self._guard.heard(site_id, wall_s, time.monotonic())

    def is_outvoted_within(self, rounds: float) -> bool:
        """Whether we are outvoted by farms whose clocks are less than so many rounds from ours."""
        if not (self.is_outvoted and self._guard and (machine := self.machine)):
            return False
        now = read_clocks(self._clock)
        return self._guard.is_out(now, machine.config.settings, self._roster(machine), rounds)

    def farms_verdict(self) -> FarmsVerdict:
        """What the farms' clocks say of ours."""
        if not self.is_outvoted:
            return FarmsVerdict.UPHELD if self.machine else FarmsVerdict.UNDECIDED
        if self.is_outvoted_within(LATE_ROUNDS):
            return FarmsVerdict.NEAR
        return FarmsVerdict.FAR if self.is_outvoted_within(math.inf) else FarmsVerdict.UNDECIDED

    def is_held_with_too_few_farms(self) -> bool:
        """Whether rounds are held for the clock, while too few farms have come for one to publish."""
        if not (self.clock_doubt and self._guard and (machine := self.machine)):
            return False
        return self._guard.has_heard_too_few(self._roster(machine))

    def in_touch(self) -> set[str]:
        """The farms that are connected, or were a moment ago."""
        return self.machine.participants.in_touch(self._now()) if self.machine else set()

    def notice(self) -> None:
        """Note that the operator has changed something, which is then read before the next entry."""
        self._has_news, self._notices = True, self._notices + 1
        self._wakeup.set()

    async def _read_overrides(self, machine: RoundMachine) -> None:
        """Read the overrides, but only between entries, so that each is made and stored under the same."""
        self._has_news = False
        machine.set_overrides(orders := await self._log.orders())
        if self._guard:
            self._guard.confirmed_s = orders.clock_confirmed_s
        self._flush(machine)

    async def _read_meters(self) -> None:
        self.follow_meters(await persist(partial(read_meters, self._client, self.feeder_id)))

    async def _revise(self, machine: RoundMachine) -> None:
        """Give the machine the operator's feeder, prices and caps as they are now, without a round."""
        first, _ = self._outlook_intervals(machine)
        book, caps = await persist(partial(read_prices_and_caps, self._client, self.feeder_id, first))
        feeder = self.roster_sync.register.feeder if self.roster_sync.register else machine.config.feeder
        first, now = self._outlook_intervals(machine)
        machine.revise(feeder, book.outlook(first, feeder, caps, known_at=now))
        self._flush(machine)

    def _outlook_intervals(self, machine: RoundMachine) -> tuple[int, int]:
        """The first interval of the round that is running, or the present one if none is; and the present."""
        now_s, outlook = self._clock.now_s(), machine.outlook
        now, is_running = int(now_s // INTERVAL_S), machine.round == machine.config.settings.round_at(now_s)
        return outlook.now if outlook and is_running else now, now

    async def _take_news(self, machine: RoundMachine) -> None:
        """Act on all that the operator has changed. Anything that happens afterwards sets `_wakeup`."""
        while self._has_news:
            await self._read_overrides(machine)
            await persist(self.roster_sync.refresh)
            await self._read_meters()
            await self._revise(machine)
        self._wakeup.clear()

    async def _take_news_until(self, counting: asyncio.Task[T], machine: RoundMachine) -> T:
        """The count's result. It can take hours, in which orders, caps and revocations must still act."""
        counting.add_done_callback(lambda _: self._wakeup.set())
        round = machine.round
        try:
            while not counting.done():
                self._has_news |= machine.round != round  # No `Open` brings farms that round's caps.
                round = machine.round
                await self._take_news(machine)
                if not counting.done() and machine.round == round:
                    await self._wakeup.wait()
            return counting.result()
        finally:
            counting.cancel()

    async def _drive(self, machine: RoundMachine, first_count: asyncio.Task[None]) -> None:
        """Once the last outcome's votes are in: store each entry that the machine asks for, and tell it."""
        await self._take_news_until(first_count, machine)
        while True:
            await self._take_news(machine)
            if self._is_early(machine):
                await asyncio.sleep(CLOCK_LOOK_S)
                continue
            entry = machine.advance(self._now())
            if entry is None:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(
                        None if machine.wake_s == math.inf else machine.wake_s - self._now()
                    ):
                        await self._wakeup.wait()
                continue
            if self._fault_hook:
                await self._fault_hook(self.feeder_id, entry, False)
            try:
                await self._log.append(entry, machine.config.settings)
            except OrdersChanged:
                self.notice()
                continue
            if self._fault_hook:
                await self._fault_hook(self.feeder_id, entry, True)
            if isinstance(entry, Decided):  # Each replica now signs it from the store: see signing.py.
                counting = asyncio.create_task(self._count_votes(entry.head))
                count = await self._take_news_until(counting, machine)
                entry = replace(entry, head=count.head or entry.head)
            if isinstance(entry, Opened):
                for site_id in sorted(self.connections.keys() - machine.config.site_ids):
                    self.connections[site_id].close()
            machine.stored(self._now(), entry)
            self._flush(machine)
            if isinstance(entry, Summed):
                self._log_missing_draws(machine, entry.round)
            if isinstance(entry, Decided):
                machine.skip_through(count.unsignable_through(machine.config.settings, self._clock.now_s()))
                fields = {**self.fields, "round": entry.round, "version": entry.evidence.version}
                reason = entry.evidence.verdict.reason
                log.info("feeder %s, round %d: %s", self.feeder_id, entry.round, reason, extra=fields)

    def _is_early(self, machine: RoundMachine) -> bool:
        """Whether the round that is running is in the future. No replica would sign it, so it must wait."""
        settings, now_s = machine.config.settings, self._clock.now_s()
        return bool(self._guard) and not machine.idle and is_in_the_future(machine.round, settings, now_s)

    async def _count_at_takeover(self, machine: RoundMachine, head: Head | None) -> None:
        count = await self._count_votes(head)
        machine.skip_through(count.unsignable_through(machine.config.settings, self._clock.now_s()))
        if count.head:
            machine.counted(self._now(), count.head)
        self._flush(machine)

    async def _count_votes(self, head: Head | None) -> Count:
        """Wait until a majority of the replicas has signed the stored outcome, or none can."""
        count = await count_votes(self._log, FeederKeys(self.feeder_id), head, self._own, self._clock)
        if count.refusals:
            message = "the last outcome of feeder %s is not sent, since no majority signed it (%s)"
            log.warning(message, self.feeder_id, "; ".join(count.refusals), extra=self.fields)
        return count

    def _log_missing_draws(self, machine: RoundMachine, round: int) -> None:
        """Name the connected farms that the check waited for in vain. They may only be slow."""
        if machine.session and (site_ids := sorted(machine.session.missing & self.connections.keys())):
            message = "feeder %s, round %d: the check waited for connected farms that sent no draw (%d): %s"
            names, fields = ", ".join(site_ids[:MAX_NAMED]), {**self.fields, "round": round}
            log.info(message, self.feeder_id, round, len(site_ids), names, extra=fields)

    async def _follow_clock(self, machine: RoundMachine) -> None:
        while True:
            if not self.clock_doubt:
                await self._clock.sleep_until(machine.config.settings.start_of(machine.round + 1))
            while self._doubts_clock(machine, read_clocks(self._clock)):
                await asyncio.sleep(CLOCK_LOOK_S)
            await self._begin(machine)
            self._wakeup.set()

    async def _begin(self, machine: RoundMachine) -> None:
        """Give the machine the round that the clock is in, unless the clock is in doubt."""
        await self._doubt_a_jump()
        now, settings = read_clocks(self._clock), machine.config.settings
        is_held = self._doubts_clock(machine, now)
        now_s = min(now.feeder_s, settings.start_of(machine.round + 1) - 1) if is_held else now.feeder_s
        self.roster_sync.round = settings.round_at(now_s)
        notices = self._notices
        stored = await self._read_feeder(now_s)
        # Read first, so that no farm gets this round's outcome before its own figures in the roster.
        await persist(self.roster_sync.refresh)
        self.roster_sync.begin(loss=stored.gap if now_s < stored.gap.no_rises_until_s else None)
        if is_held:
            return
        if self._guard and not stored.gap.is_restoring and is_in_the_future(machine.round, settings, now_s):
            await self._withdraw_from(first_unused_round(settings, now_s))
        config = self._config_of(stored)
        outlook = stored.tariffs.outlook(int(now_s // INTERVAL_S), config.feeder, stored.caps)
        if (round := stored.settings.round_at(now_s)) > machine.round:
            self.roster_sync.note_roster(round, config.feeder)
        machine.begin(round, outlook, config)
        if self._notices != notices:  # What was read may be older than the revision that it has replaced.
            self.notice()

    def _doubts_clock(self, machine: RoundMachine, now: ClockReading) -> bool:
        doubt = self._doubt(machine, now)
        if doubt and not self.clock_doubt:
            log.warning("the rounds of feeder %s are held: %s", self.feeder_id, doubt, extra=self.fields)
        self.clock_doubt = doubt
        return bool(doubt)

    def _doubt(self, machine: RoundMachine, now: ClockReading) -> str:
        if not self._guard:
            return ""
        settings, last = machine.config.settings, machine.round
        # A feeder's first round leaves out none, even long after a restore.
        is_first = last < self._first_round_ever and not is_in_the_future(last, settings, now.feeder_s)
        last = 0 if self._is_restoring or is_first else last  # A restore holds every round there can be.
        return self._guard.doubt(now, settings, last, self._roster(machine))

    def _roster(self, machine: RoundMachine) -> Collection[str]:
        register = self.roster_sync.register
        return {s.site_id for s in register.feeder.installed_sites} if register else machine.config.site_ids

    def _count_clocks(self, machine: RoundMachine) -> None:
        """Send the farms away if we are outvoted. They would go by our time, and by the caps of that time."""
        is_disputed = bool(self._guard and self._guard.is_disputed())
        self.is_outvoted = is_disputed and bool(self._doubt(machine, read_clocks(self._clock)))
        for connection in self.connections.values() if self.is_outvoted else ():
            connection.close()

    async def _withdraw_from(self, round: int) -> None:
        if await persist(lambda _: withdraw_future_rounds(self._client, self.feeder_id, self.fence, round)):
            raise ClockWasSet

    async def _watch_clock(self, machine: RoundMachine, guard: ClockGuard) -> None:
        """Raises ClockWasSet, between rounds, once the wall clock has been set to another time.

        `_now` goes by the clock as it was at our start, and so does the wait for the next round.
        """
        was_set = False  # even if it is set back: a round may have been opened meanwhile
        while True:
            await asyncio.sleep(CLOCK_LOOK_S)
            self._count_clocks(machine)
            now = read_clocks(self._clock)
            was_set |= abs(now.offset_s - self._wall_less_monotonic_s) > MAX_SKEW_S
            is_at_rest = machine.idle or self._is_early(machine)
            if was_set and is_at_rest and not guard.jumps.recent_jump_s(now, machine.config.settings):
                raise ClockWasSet

    async def _doubt_a_jump(self) -> None:
        """If our clock has jumped, wait until the other replicas agree with it.

        A round that is opened early can't be undone, and no earlier one can follow it.
        """
        while self._compare_clocks and abs((jump_s := time.time() - self._now()) - self._jump_s) > MAX_SKEW_S:
            log.warning("our clock has jumped, so feeder %s waits for the others' clocks", self.feeder_id)
            await self._compare_clocks()
            self._jump_s = jump_s

    async def _read_feeder(self, now_s: float) -> FeederConfig:
        interval = int(now_s // INTERVAL_S)
        return await persist(
            lambda wait_s: read_feeder_config(self._client, self.feeder_id, interval, wait_s)
        )

    def _config_of(self, stored: FeederConfig) -> RoundConfig:
        if not self._config or self._config[0] != stored.edition:
            self._config = stored.edition, RoundConfig.of(stored.settings, stored.feeder())
        return self._config[1]

    def _flush(self, machine: RoundMachine) -> None:
        """Pass on what the machine has for the live loop and the farms, and wake `_drive`."""
        if news := machine.news():
            self.feedback.follow(*news)
            self.live_sum.noise_kw = machine.config.noise_kw
            self.live_sum.follow()
        for name, question in machine.relay_outbox():
            if relay := self._relays.get(name):
                relay.send(self.feeder_id, self.fence, question)
        for site_ids, message in machine.outbox():
            if isinstance(message, Open):
                # Farms judge their clocks by this, and `_now` ignores a suspend or a clock that is set right.
                message = replace(message, sent_s=time.time())
                self._count_clocks(machine)
                self.live_sum.tell_absences(site_ids)
            framed = frame(message)
            for site_id in site_ids:
                if (connection := self.connections.get(site_id)) and isinstance(message, Rejected):
                    connection.reject(message)
                elif connection:
                    connection.write(framed)
        self._wakeup.set()

    def _now(self) -> float:
        """Wall time that doesn't jump."""
        return time.monotonic() + self._wall_less_monotonic_s
