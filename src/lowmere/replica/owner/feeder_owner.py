"""One worker's ownership of one feeder: the round machine, joined to the store, the clock and the farms."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Iterable
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from lowmere.core.live.feeder_loop import FeederLoop
from lowmere.core.protocol.datagrams.messages import Sealed
from lowmere.core.protocol.editions.messages import EditionWanted
from lowmere.core.protocol.live_sum.deal_window import DealWindow
from lowmere.core.protocol.live_sum.messages import LiveFromFarm, Ready
from lowmere.core.protocol.live_sum.tick_groups import TickGroups
from lowmere.core.protocol.messages import (
    NO_SOLAR_LIMIT,
    Ack,
    FromFarm,
    HealthReport,
    Hello,
    NewRoundInputs,
    Open,
    Ping,
    Rejected,
    Renew,
    SiteConfigAck,
    Update,
    Welcome,
)
from lowmere.core.protocol.meter_messages import Compare
from lowmere.core.protocol.owner.phases import Phase
from lowmere.core.protocol.owner.round import RoundMachine
from lowmere.core.protocol.owner.round_config import RoundConfig, RoundDelays
from lowmere.core.protocol.relay.messages import FromRelay, TickFromRelay
from lowmere.core.protocol.replica_list import Credentials
from lowmere.core.secagg.mask_keys import SignedMaskKey
from lowmere.replica.link.gateway import frame
from lowmere.replica.link.peer import Peer, ShareHolder
from lowmere.replica.owner.clock_check import ClockCheck
from lowmere.replica.owner.datagram_link import LOOK_S, DatagramLink
from lowmere.replica.owner.editions import Editions
from lowmere.replica.owner.fence_reader import FenceReader
from lowmere.replica.owner.guard import Guard
from lowmere.replica.owner.live_sum import LiveSum
from lowmere.replica.owner.named_farms import NamedFarms
from lowmere.replica.owner.operator_changes import OperatorChanges
from lowmere.replica.owner.roster_sync import RosterSync
from lowmere.replica.owner.round_driver import FaultHook, RoundDriver
from lowmere.replica.owner.signal_sender import Lease, SignalSender
from lowmere.replica.ownership.clock_guard import ClockGuard, ClockReading, is_in_the_future
from lowmere.runtime.clock import INTERVAL_S, Clock
from lowmere.runtime.timers import SharedTimer
from lowmere.store.catalogue import FeederConfig, read_feeder_config
from lowmere.store.client import Client
from lowmere.store.credentials import Meters, Register
from lowmere.store.feeder_log import FeederLog, Fenced, persist, withdraw_future_rounds
from lowmere.store.recovery_marker import first_unused_round

log = logging.getLogger(__name__)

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
        fences: FenceReader | None = None,
        deals: DealWindow | None = None,
        groups: TickGroups | None = None,
        looks: SharedTimer | None = None,
        tell_meters: Callable[[Compare | None], None] = lambda compare: None,
        on_change: Callable[[], None] = lambda: None,
    ) -> None:
        """`compare_clocks` and `guard` are as for `ClockCheck`, and `tell_meters` as for `LiveSum`.
        `on_change` is called when the feeder has been loaded, and when it has ended."""
        self._on_change, self._looks = on_change, looks or SharedTimer(LOOK_S)
        self.feeder_id, self.fence = feeder_id, fence
        self.fields = {"feeder": feeder_id}  # of its lines in the log
        self.machine: RoundMachine | None = None
        self.guard = Guard(feeder_id, self._stop)
        self.live_loop = FeederLoop()
        self.welcome: Welcome | None = None
        self.round_delays = RoundDelays()
        self.acknowledged: dict[str, int] = {}  # the last round, by farm; only for show
        self.new_reports: dict[str, HealthReport] = {}  # each farm's latest, until it is recorded
        self.loaded = asyncio.Event()  # or has given up
        self._client, self._own, self._clock = client, own, clock
        self._log, self._fences = FeederLog(client, feeder_id, fence), fences or FenceReader(client)
        self.votes = self._log.votes  # The worker's watch tells it of them.
        self._named = NamedFarms(client, self._log, feeder_id, fence)
        self.connections: dict[str, Peer] = {}
        self.unheard: set[str] = set()  # farms that answer no ping
        self._cards: dict[str, SignedMaskKey] = {}  # with which each farm last attended
        self.roster_sync = RosterSync(client, feeder_id, self.connections)
        self.datagrams = DatagramLink(feeder_id, fence, clock, own, self._served)
        self.editions = Editions(fence, clock, self.datagrams, self.roster_sync)
        self.signals: SignalSender | None = None  # while there is a machine
        shared = tell_meters, deals, groups
        self.live_sum = LiveSum(feeder_id, fence, clock, self.connections, self.live_loop, *shared)
        self._relays, self.live_sum.send_datagrams = self.live_sum.relays, self.datagrams.send
        self._meters_revision = 0
        self._config: tuple[tuple[int, int], RoundConfig] | None = None
        read = partial(read_clocks, clock)
        self.clock_check = ClockCheck(feeder_id, read, self.roster_sync, guard, compare_clocks)
        self._changes = OperatorChanges(
            feeder_id,
            self._log,
            self.roster_sync,
            self.editions,
            self.clock_check,
            self.follow_meters,
            self._flush,
        )
        parts = self._log, own, clock, self.clock_check, self._changes, self.connections
        self._driver = RoundDriver(feeder_id, *parts, fault_hook, self._now, self._flush)

    async def run(self) -> None:
        """Load the feeder from the store, and run it until another owner takes over or we are cancelled."""
        try:
            head, entries = await self._log.load()
            await self._log.keep_to_list(self._own)
            await self._log.ensure_digest(head)
            stored = await self._read_feeder(self._clock.now_s())
            self.clock_check.is_restoring = stored.gap.is_restoring
            self.clock_check.first_round_ever = 0 if head or entries else stored.gap.first_round
            config, history = self._config_of(stored), (head, entries, stored.gap.first_round, stored.gap.end)
            machine = RoundMachine(self._now(), config, self._own, *history, self.live_loop.measured)
            machine.participants.find_silent = lambda: self.datagrams.routes.silent
            await self._changes.take_orders(machine)
            await self._begin(machine)
            await self._changes.take(machine)
            for site_id, reason in (await self._named.inherit()).items():
                machine.reject(site_id, Rejected(0, reason))
                self._flush(machine)  # before that farm connects, since it has been told
            self.live_sum.absences.record, sum_record = await self._log.live_sum()
            if last := await self._log.draw_record():  # No signal may be sent without its findings.
                self.live_loop.inherit(self._clock.now_s(), last.loop)
            lease = Lease(self._fences, self.feeder_id, self.fence, self.clock_check.read)
            parts = self.live_loop, lease, self._clock, self.datagrams, self.editions
            self.signals = signals = SignalSender(self.feeder_id, self.fence, self._own.key, *parts)
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self.guard.watch())
                counting = tasks.create_task(self._driver.count_at_takeover(machine, head))
                await asyncio.wait([counting], timeout=COUNT_S)
                self._count_clocks(machine)
                self.machine = self.clock_check.machine = machine
                self.loaded.set()
                self.live_sum.resume(sum_record, self._own, stored.gap)
                self.live_sum.begin(signals)
                self._on_change()
                tasks.create_task(self.live_sum.run())
                tasks.create_task(self.live_sum.keep_stored(self._log))
                tasks.create_task(self._named.keep_stored())
                tasks.create_task(self._follow_clock(machine))
                tasks.create_task(self._driver.run(machine, counting))
                tasks.create_task(signals.run())
                tasks.create_task(self._looks.repeat(self.datagrams.look))
                tasks.create_task(self.roster_sync.free_shares())
                if self.clock_check.guard:
                    tasks.create_task(self._watch_clock(machine))
        except* ClockWasSet:
            log.warning("a clock was set, so feeder %s is loaded again", self.feeder_id, extra=self.fields)
        except* Fenced:
            log.info("feeder %s has another owner, or other replicas", self.feeder_id, extra=self.fields)
        finally:
            self._stop()
            self.live_sum.end()
            self.loaded.set()
            self._on_change()  # First, so that relays keep the farms' connections for the next owner.
            for connection in self.connections.values():
                connection.close()

    def _stop(self) -> None:
        self.machine = self.clock_check.machine = self.signals = self.live_sum.signals = None

    @property
    def is_upgraded(self) -> bool:
        """Whether no replica runs the last release. The worker sets it before `run`, and once it changes."""
        return self._log.is_upgraded

    @is_upgraded.setter
    def is_upgraded(self, is_upgraded: bool) -> None:
        self._log.is_upgraded = is_upgraded

    @property
    def has_meters(self) -> bool:
        """Whether any meter was ever enrolled on the feeder."""
        return self._meters_revision > 0

    def admits(self, site_id: str) -> bool:
        """Whether the round has this farm, or the live loop does, which follows the roster at once."""
        machine = self.machine
        return bool(machine and (site_id in machine.config.site_ids or site_id in self.live_loop.site_ids))

    def joined(
        self,
        connection: Peer,
        card: SignedMaskKey,
        ready: Ready | None,
        relay: ShareHolder,
        keeper_nonce: bytes = b"",
    ) -> None:
        """Take in an admitted farm, and bring it up to date."""
        if not (machine := self.machine):
            return
        if earlier := self.connections.get(card.site_id):
            earlier.reject(Rejected(0, "replaced", "a newer connection has this farm's keys"))
            earlier.close()
        self.connections[card.site_id], self._cards[card.site_id] = connection, card
        self.unheard.discard(card.site_id)
        self.editions.greeted(card.site_id)
        self._relays[relay.name] = relay
        machine.joined(self._now(), card, relay.name, keeper_nonce)
        self._flush(machine)
        self.live_sum.joined(card, ready, relay.name)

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
                self.clock_check.heard(site_id, message.wall_s)
                return
            case Ack():
                self.acknowledged[site_id] = message.round
                return
            case HealthReport():
                self.new_reports[site_id] = message
                self.live_loop.responses.report(site_id, message.response_s)
                machine.holders.reported(site_id, not NO_SOLAR_LIMIT.isdisjoint(message.faults))
            case Rejected():
                machine.reject(site_id, message)
            case SiteConfigAck() if message.parts:
                machine.holders.acknowledged(site_id, message.parts)
            case SiteConfigAck():
                self.roster_sync.confirmed(site_id, message)
            case Hello() | Renew() | Sealed() | EditionWanted():
                machine.reject(site_id, Rejected(0, "unexpected", type(message).__name__))
            case _:
                if isinstance(message, Update):
                    self.live_sum.absences.answered(site_id, message.round)
                machine.received(self._now(), site_id, message)
        self._flush(machine)

    def take_datagrams(self) -> None:
        """Take the farms' datagrams that `datagrams` holds."""
        if machine := self.machine:
            reports, others = self.datagrams.take()
            self.editions.note_reports(reports)
            self.live_sum.received_datagrams(reports, self.editions.answer(machine, others))

    def _served(self) -> Register | None:
        """The register, unless farms must not go by this owner."""
        return self.roster_sync.register if self.machine and not self.clock_check.is_outvoted else None

    def set_silent(self, connection: Peer, is_silent: bool) -> None:
        """Note that a farm has stopped answering pings, or answers again."""
        if self._is_current(connection):
            (self.unheard.add if is_silent else self.unheard.discard)(connection.site_id)

    def left(self, connection: Peer) -> None:
        """Note that a farm's connection has ended."""
        if not self._is_current(connection):
            return
        del self.connections[connection.site_id]
        self.datagrams.routes.left(self._clock.uptime_s(), connection.site_id)
        if self.machine:
            self.machine.participants.left(self._now(), connection.site_id)
            self.live_sum.left(connection.site_id)
            self._driver.wakeup.set()

    def from_relay(self, name: str, message: FromRelay) -> None:
        """Take a relay's message about the shares that it holds."""
        if not (machine := self.machine):
            return
        if isinstance(message, TickFromRelay):
            self.live_sum.from_relay(name, message)
        else:
            machine.from_relay(self._now(), name, message)
            self._flush(machine)

    def relay_linked(self, relay: ShareHolder) -> None:
        """Note a relay that has just been sent our claim to the feeder, whether or not it has our farms."""
        if self.machine:
            self._relays[relay.name] = relay
            self.live_sum.relay_linked(relay.name)

    def relay_lost(self, name: str) -> None:
        """Note that the link to a relay has ended, and so its shares are gone."""
        self.datagrams.unlink(name)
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
        return self.machine.phase not in (Phase.IDLE, Phase.COLLECTING)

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
        self.live_loop.enrol({meter_id: each.branch_id for meter_id, each in meters.joined.items()})
        self.live_sum.has_posted_meter = any(each.posts_to_api for each in meters.joined.values())
        self.live_sum.follow()

    def announce(self, welcome: Welcome) -> None:
        """Set the welcome for farms, and send it to those that are here if it has changed."""
        if welcome != self.welcome:
            self.welcome, framed = welcome, frame(welcome)
            for connection in self.connections.values():
                connection.write(framed)

    def in_touch(self) -> set[str]:
        """The farms that are connected and answer, or did a moment ago."""
        if not self.machine:
            return set()
        return self.machine.participants.in_touch(self._now()) - self.overdue()

    def overdue(self) -> set[str]:
        """The farms that answer no ping, send no datagram, or lack the present edition."""
        return self.unheard | self.datagrams.routes.silent | self.editions.lacking()

    def notice(self) -> None:
        """Note that the operator has changed something, which is then read before the next entry."""
        self._driver.notice()

    async def _follow_clock(self, machine: RoundMachine) -> None:
        while True:
            if not self.clock_check.doubt:
                await self._clock.sleep_until(start_s := machine.config.settings.start_of(machine.round + 1))
                if (turn_s := start_s + self.round_delays.opening_s - self._clock.now_s()) > 0:
                    await asyncio.sleep(min(turn_s, self.round_delays.opening_s))
            while self.clock_check.holds_rounds(machine, self.clock_check.read()):
                await asyncio.sleep(CLOCK_LOOK_S)
            await self._begin(machine)
            self._driver.wakeup.set()

    async def _begin(self, machine: RoundMachine) -> None:
        """Give the machine the round that the clock is in, unless the clock is in doubt."""
        await self.clock_check.wait_out_a_jump()
        machine.delays = self.round_delays
        machine.are_redials_paced = bool(self.welcome and self.welcome.redial_within_s)
        now, settings = self.clock_check.read(), machine.config.settings
        is_held = self.clock_check.holds_rounds(machine, now)
        now_s = min(now.feeder_s, settings.start_of(machine.round + 1) - 1) if is_held else now.feeder_s
        self.roster_sync.round = settings.round_at(now_s)
        notices, edition = self._driver.notices, self.editions.current
        stored = await self._read_feeder(now_s)
        # Read first, so that no farm gets this round's outcome before its own figures in the roster.
        await persist(self.roster_sync.refresh)
        self.roster_sync.begin(loss=stored.gap if now_s < stored.gap.no_rises_until_s else None)
        if is_held:
            return
        if (
            self.clock_check.guard
            and not stored.gap.is_restoring
            and is_in_the_future(machine.round, settings, now_s)
        ):
            await self._withdraw_from(first_unused_round(settings, now_s))
        config = self._config_of(stored)
        outlook = stored.tariffs.outlook(int(now_s // INTERVAL_S), config.feeder, stored.caps)
        if (round := stored.settings.round_at(now_s)) > machine.round:
            self.roster_sync.note_roster(round, config.feeder)
        machine.begin(round, outlook, config)
        if self.editions.current != edition:  # Older caps must not go out under the new edition's name.
            self._changes.revise(machine)
        if self._driver.notices != notices:  # What was read may be older than the revision that it replaced.
            self.notice()

    def _count_clocks(self, machine: RoundMachine) -> None:
        """Send the farms away if we are outvoted. They would go by our time, and by the caps of that time."""
        for connection in self.connections.values() if self.clock_check.count_votes(machine) else ():
            connection.close()

    async def _withdraw_from(self, round: int) -> None:
        if await persist(lambda _: withdraw_future_rounds(self._client, self.feeder_id, self.fence, round)):
            raise ClockWasSet

    async def _watch_clock(self, machine: RoundMachine) -> None:
        while True:
            await asyncio.sleep(CLOCK_LOOK_S)
            self._count_clocks(machine)
            if self.clock_check.must_reload(machine):
                raise ClockWasSet
            await self.clock_check.until_in_doubt()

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
        """Pass on what the machine has for the live loop and the farms, and wake the driver."""
        if news := machine.news():
            self.live_loop.follow(*news)
            if self.live_loop.is_urgent and self.signals:
                self.signals.tick()
            self.live_sum.noise_kw = machine.config.noise_kw
            self.live_sum.follow()
        for name, question in machine.relay_outbox():
            if relay := self._relays.get(name):
                relay.send(self.feeder_id, self.fence, question)
        self._named.keep_only(machine.yet_to_be_named)
        for site_ids, message in machine.outbox():
            if isinstance(message, Open):
                # Farms judge their clocks by this, and `_now` ignores a suspend or a clock that is set right.
                message = replace(message, sent_s=time.time())
                self._count_clocks(machine)
                self.live_sum.absences.tell_before_open(self._clock.now_s(), message.round, site_ids)
            elif isinstance(message, NewRoundInputs):
                message = replace(message, edition=self.editions.current)
            framed = frame(message)
            for site_id in site_ids:
                if (connection := self.connections.get(site_id)) and isinstance(message, Rejected):
                    self._named.note(site_id, message.reason)
                    connection.reject(message)
                elif connection:
                    connection.write(framed)
        self._driver.wakeup.set()

    def _now(self) -> float:
        """Wall time that doesn't jump."""
        return time.monotonic() + self.clock_check.first_offset_s


def each_guarded(owners: Iterable[Owner | None], call: Callable[[Owner], T]) -> list[T]:
    """Make a call into each of these owners, under its guard. Returns the results of those that worked."""
    results = []
    for owner in filter(None, owners):
        with owner.guard:
            results.append(call(owner))
    return results
