"""A farm's `FarmMachine`, joined to its disk, its connection and its clock."""

import asyncio
import contextlib
import logging
import math
import secrets
import time
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

from msgspec.structs import replace

from lowmere.client.connection import Connector, dialler
from lowmere.client.datagram_keys import DatagramKeys
from lowmere.client.session import Session
from lowmere.client.ticks import Heard, TickClient
from lowmere.core.control.dispatch import has_battery
from lowmere.core.control.tracking import interval_savings
from lowmere.core.grid.samples import DeviceSample, Sample
from lowmere.core.protocol.codec import Malformed
from lowmere.core.protocol.editions.messages import EditionWanted
from lowmere.core.protocol.farm.battery_controller import BatteryCommand
from lowmere.core.protocol.farm.machine import Clocks, FarmMachine, Identity
from lowmere.core.protocol.live_sum.messages import (
    LiveFromFarm,
    LiveToFarm,
    TickFromFarm,
    TickReport,
    TickTiming,
)
from lowmere.core.protocol.messages import (
    Check,
    FallBack,
    FromFarm,
    Hello,
    Instruction,
    KeyChange,
    NewRoundInputs,
    Open,
    Pong,
    Receipt,
    Rejected,
    Rotate,
    Signal,
    SignedOutcome,
    SiteConfig,
    ToFarm,
)
from lowmere.core.protocol.outcome import Outcome
from lowmere.core.secagg.live.values import TICK_S
from lowmere.core.secagg.mask_keys import SignedMaskKey
from lowmere.core.secagg.masks import Refusal
from lowmere.farm.background_writer import BackgroundWriter
from lowmere.farm.config import FarmConfig
from lowmere.farm.instructions import InstructionHandler
from lowmere.farm.state_file import StateFile
from lowmere.farm.usual_boot import UsualBoot
from lowmere.runtime.clock import MAX_SKEW_S, Clock, WallClock
from lowmere.runtime.pki.replica_list_cache import ReplicaListCache

log = logging.getLogger(__name__)

BEFORE_DEADLINE_S = 10.0  # by which a farm that waits for its turn to connect has done so
# An `Open` that seems older than this shows a fast clock, and not a queue that has used up some of its time.
LONGEST_QUEUE_S = 5.0
FRESH_S = 30.0  # A message that waited for longer than this must not be taken to show a fast clock.


class RoundClient:
    """Takes part in rounds: gives each message to the machine, and saves before it answers."""

    def __init__(
        self,
        config: FarmConfig,
        clock: Clock,
        dial: Connector | None = None,
        on_saved: Callable[[Outcome], None] = lambda outcome: None,
        disk: StateFile | None = None,
        list_cache: ReplicaListCache | None = None,
        writer: BackgroundWriter | None = None,
    ) -> None:
        """`list_cache` holds the list of replicas that `dial` may connect to.

        With no `writer`, as for a simulated farm, its files are written on the event loop.
        """
        self._list_cache = list_cache or config.replica_list_cache()
        self._clock = clock
        self._identity = config.identity()
        self._key_changes = config.key_files().rotations().changes
        self.is_asked_to_rotate = False
        self._disk = disk or StateFile(Path(config.data_dir))
        self.machine = FarmMachine(config.site, self._identity, self._disk.load(), secrets.token_bytes(16))
        self.news = asyncio.Event()  # set when what the battery must obey may have changed
        self._sending: set[asyncio.Task[None]] = set()
        self.instructions = InstructionHandler(
            self.machine, self._disk, writer, self.moment, self._send_later, on_saved, self.news
        )
        self.link = Session(
            config.replicas,
            dial or dialler(config.tls.client(), self._list_cache),
            self,
            config.patience_s,
            Path(config.tls.trusted).parent,  # beside the keys, which outlast a lost data folder
            self._vouched_s,
        )
        self.link.addresses.take_over_from(Path(config.data_dir))
        keys = DatagramKeys(self._list_cache, self.card.key, Path(config.tls.trusted).parent)
        if writer:
            self.link.addresses.write = writer.deferred(self.link.addresses.write)
            self._list_cache.write = writer.deferred(self._list_cache.write)
            keys.write = writer.deferred(keys.write)
        self.ticks = TickClient(
            self.link, keys, clock.uptime_s, self._hear_datagram, self.machine.editions, self._listing
        )
        self.link.pacing.spare_s = self._spare_s
        self.link.until_deadline_s = lambda: self._deadline_s - time.monotonic()
        self._usual_boot = UsualBoot(Path(config.data_dir), _boot_s, writer)
        self._open: Open | None = None
        self._quiet_until_s = -math.inf  # Once our update is in, nothing is due before the deadline.
        self._deadline_s = -math.inf
        self._true_boot_s = (
            self._usual_boot.owners_boot_s
        )  # when this machine booted, by the coordinator's clock
        self._fresh_until_s = math.inf  # the uptime until which no message can have waited for over FRESH_S
        self.signal_trouble = ""  # why it refused the last live signal
        self._missed_by_clock = False  # An outcome may have gone unused because the clocks differed.
        self._live_sum_refusal, self._is_retimed = "", asyncio.Event()
        self._list_cache.on_change.add(self._take_list)
        self._take_list()

    @property
    def save_trouble(self) -> str:
        """Why the last save failed, or that the present one is overdue."""
        return self.instructions.save_trouble

    @property
    def outcome_trouble(self) -> str:
        """Why it refused the last outcome."""
        return self.instructions.outcome_trouble

    @property
    def skew_s(self) -> float:
        """By how much our clock is ahead of the coordinator's, counting any setting of it since."""
        return 0.0 if self._true_boot_s is None else _boot_s() - self._true_boot_s

    @property
    def clock_is_wrong(self) -> bool:
        """Whether our clock is too far from the coordinator's for the battery to run."""
        return bool(self._clock_trouble())

    def _clock_trouble(self) -> str:
        if self._true_boot_s is None and self.machine.limits.holds_a_future_outcome(self.moment()):
            return f"it is earlier than round {self.machine.heard_round}, whose outcome this farm has saved"
        return f"{self.skew_s:+.0f} s from the coordinator's" if abs(self.skew_s) > MAX_SKEW_S else ""

    @property
    def is_clock_confirmed(self) -> bool:
        """Whether our clock has been compared with the coordinator's since we started, and agrees."""
        return self._true_boot_s is not None and not self.clock_is_wrong

    @property
    def card(self) -> SignedMaskKey:
        """The farm's signed mask key."""
        return self._identity.card

    @property
    def is_in_a_round(self) -> bool:
        """Whether it is connected, and awaits the outcome of the round that is open."""
        return bool(self.link.owner and self._open and self._open.round > self.machine.heard_round)

    def use_keys(self, identity: Identity, key_changes: tuple[KeyChange, ...]) -> None:
        """Go by rotated keys, and connect again. The link's TLS context must already hold the new key."""
        self._identity, self._key_changes, self.is_asked_to_rotate = identity, key_changes, False
        self.machine.use_keys(identity)
        self.ticks.keys.begin_again(identity.card.key)
        self.link.hang_up()

    def turn(self, sample: DeviceSample | Sample) -> BatteryCommand:
        """The battery controller's answer to a sample taken now."""
        if self._usual_boot.owners_boot_s is not None and not self.clock_is_wrong:  # It has been put right.
            self._usual_boot.note_owners(None)
        # An allowance is for a time of day, and a reading filed under the wrong one spoils later checks.
        skew_s = None if self._true_boot_s is None else self.skew_s
        command = self.machine.battery.turn(self.moment(), sample, self._clock_trouble(), skew_s)
        if command.is_tracked and not (state := self.machine.battery.control_state)["is_shadow"]:
            for interval, saving in interval_savings(state):
                self.machine.round.savings.note(interval, saving)
        return command

    async def keep_repeating(self) -> NoReturn:
        """Send the live sum's report at each tick, and hear the replies, until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.ticks.run())
            tasks.create_task(self.ticks.keep_fetching_keys())
            while True:
                self._is_retimed.clear()
                wait_s = min(self.machine.live.report_due_s - self._clock.uptime_s(), TICK_S)
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(wait_s):
                        await self._is_retimed.wait()
                self.repeat_if_due()

    def repeat_if_due(self) -> None:
        """Send the live sum's report, if one is due."""
        if report := self.machine.live.due_report(self._clock.uptime_s()):
            self.ticks.send(report)

    def hello(self) -> Hello:
        """The first message to an owner."""
        self.instructions.greeted()
        self._list_cache.refresh()
        self._fresh_until_s = WallClock().uptime_s() + FRESH_S
        self.is_asked_to_rotate = False  # An owner that wants it asks again.
        hello = self.machine.trust.hello(self.moment(), self._vouched_s(), self._key_changes)
        ready, nonce = self.machine.live.ready(), self.machine.keeper.nonce
        return replace(hello, live_sum=ready, keeper_nonce=nonce, boot=self.ticks.boot)

    def hear(self, message: ToFarm) -> FromFarm | None:
        """The answer to a message, if any.

        Raises ConnectionResetError once a wrong clock is right, so that the owner repeats what was missed.
        """
        if self._missed_by_clock and not self.clock_is_wrong:
            self._missed_by_clock = False
            raise ConnectionResetError("connecting again, now that the clocks agree")
        if isinstance(message, LiveToFarm):
            return self._answer_live_sum(message)
        match message:
            case Signal() | Pong():
                self._take_signal(message)
                return None
            case Open():
                self._note_open(message)
            case Receipt() if self._open and self._open.round == message.round:
                self._quiet_until_s = self._deadline_s
                self.machine.round.take_receipt(message)
            case Check():  # It may come before the deadline, and the round needs us from now on.
                self._quiet_until_s = self._deadline_s = -math.inf
            case SignedOutcome():
                self._quiet_until_s = -math.inf
            case Rotate():
                self.is_asked_to_rotate = message.mask_key == self.card.key
            case Rejected():
                log.info("round %d: rejected as %s: %s", message.round, message.reason, message.detail)
        if isinstance(message, Open | NewRoundInputs | SignedOutcome | FallBack | SiteConfig):
            self.news.set()
        return self.instructions.hear(message) if isinstance(message, Instruction) else None

    def _hear_datagram(self, message: Heard) -> TickFromFarm | None:
        try:
            answer = self.hear(message)
        except ConnectionResetError:
            self.link.hang_up()
            return None
        return answer if isinstance(answer, TickFromFarm) else None

    def _listing(self) -> EditionWanted:
        return EditionWanted(self.machine.trust.listed, self.machine.trust.saved.refitted_s)

    def _take_list(self) -> None:
        """Gives the machine a newer replica list, and has the owner say everything again."""
        if self._list_cache.signed and self._list_cache.replicas.number > self.machine.trust.replicas.number:
            log.info("now going by replica list %d", self._list_cache.replicas.number)
            if self._list_cache.replicas.may_revoke(self.machine.trust.replicas):
                self._true_boot_s = None  # One replica alone gave us this.
                self._usual_boot.note_owners(None)
            self.instructions.hear(self._list_cache.signed)
            self._open = None
            self.link.forget_owner()
            self.news.set()

    def is_owed_a_message(self) -> bool:
        """Whether the owner should be sending something now, so that silence means it has failed."""
        if self._open is None:
            return False
        if self._open.round <= self.machine.heard_round:
            return self._clock.now_s() >= self._open.next_round_s
        return time.monotonic() >= self._quiet_until_s

    def _spare_s(self, has_connection: bool) -> float:
        """For how long it can go without a session: while its ticks need none, and until its round does."""
        signal, opened = self.machine.battery.fresh_signal(self._clock.uptime_s()), self._open
        is_served = signal.releases_awards if signal else not has_battery(self.machine.site)
        if not (opened and is_served and self.machine.live.tagged):
            return 0.0
        if self.ticks.catch_up.needs_session(self._clock.uptime_s()):
            return 0.0
        if not (has_connection or self.ticks.needs_no_connection):
            return 0.0
        if opened.round > self.machine.heard_round:
            return self._deadline_s - BEFORE_DEADLINE_S - time.monotonic()
        window_s = max((opened.seconds_left or 0.0) - BEFORE_DEADLINE_S, 0.0)
        return opened.next_round_s + window_s - self._clock.now_s()

    def _take_signal(self, message: Signal | Pong) -> None:
        """Wakes the control loop if there is a new signal."""
        receiver, uptime_s = self.machine.battery.signal, self._clock.uptime_s()
        was = receiver.held
        if isinstance(message, Pong):
            receiver.synchronised(message)
        else:
            try:
                receiver.heard(uptime_s, message)
            except Malformed as error:
                if not self.signal_trouble:
                    log.error("ignoring live signals until one is valid: %s", error)
                self.signal_trouble = str(error)
                return
            self.signal_trouble = ""
        if receiver.held != was:
            self.machine.note_pause()
            self.instructions.save_news()
            self.news.set()

    def _answer_live_sum(self, message: LiveToFarm) -> LiveFromFarm | None:
        if isinstance(message, TickTiming):
            self._is_retimed.set()
        try:
            reply = self.machine.live.received(self._clock.uptime_s(), message)
        except Refusal as refusal:
            if str(refusal) != self._live_sum_refusal:
                log.warning("not answering a %s of the live sum: %s", type(message).__name__, refusal)
            self._live_sum_refusal = str(refusal)
            return None
        if isinstance(reply, TickReport):
            self.ticks.send(reply)
            return None
        return reply

    def _vouched_s(self) -> float:
        """The time that we tell an owner, which skips rounds on its farms' word.

        A time server that we share may have set every clock ahead. Our uptime shows that, so it goes first.
        """
        jump_s = _boot_s() - self._usual_boot.boot_s
        return time.time() - (
            jump_s if jump_s >= max(self.machine.trust.timetable.round_s, MAX_SKEW_S) else 0
        )

    def _note_open(self, opened: Open) -> None:
        self._open, self._quiet_until_s = opened, -math.inf
        skew_s, is_fresh = time.time() - opened.sent_s, WallClock().uptime_s() < self._fresh_until_s
        waited_s = skew_s if 0 < skew_s < LONGEST_QUEUE_S else 0.0
        self._deadline_s = time.monotonic() + (opened.seconds_left or 0) - waited_s
        if skew_s - self.skew_s > FRESH_S and not is_fresh:
            # It may have waited on a full link, or while we were paused.
            # A slew moves the uptime too, so a slow clock that was slewed right looks the same.
            if skew_s > MAX_SKEW_S or self.skew_s < -MAX_SKEW_S:  # A new greeting's `Open` will decide.
                self.link.hang_up()
                return
            skew_s = skew_s if self._true_boot_s is None else self.skew_s
        self._true_boot_s = _boot_s() - skew_s
        if self.clock_is_wrong:
            self._missed_by_clock = True
            self._usual_boot.note_owners(self._true_boot_s)
            log.error("our clock is %+.0f s from the coordinator's, so the battery stays idle", self.skew_s)
            return
        timetable, now_s = self.machine.trust.timetable, self._clock.now_s()
        if timetable.earliest_round(now_s) <= opened.round <= timetable.latest_round(now_s):
            self._usual_boot.note(_boot_s())

    def _send_later(self, reply: FromFarm) -> None:
        self._sending.add(task := asyncio.create_task(self.link.send(reply)))
        task.add_done_callback(self._sending.discard)

    def moment(self) -> Clocks:
        """The present time, by both clocks."""
        return Clocks(self._clock.now_s(), self._clock.uptime_s())


def _boot_s() -> float:
    """When this machine started, by its clock. It moves only if the clock is set."""
    return time.time() - WallClock().uptime_s()
