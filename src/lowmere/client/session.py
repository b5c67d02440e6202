"""A farm's session with its feeder's owner, over one connection at a time to any replica's relay."""

import asyncio
import contextlib
import hashlib
import logging
import math
import random
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Protocol

from lowmere.client.addresses import Addresses
from lowmere.client.connection import Connection, Connector, DatagramAccess
from lowmere.client.dials import Dials
from lowmere.client.pacing import Pacing
from lowmere.client.silence import LATE_S, LONGEST_WAIT_S, SilenceLimits
from lowmere.core.protocol import messages
from lowmere.core.protocol.codec import Malformed, NewerFormat
from lowmere.core.protocol.datagrams.messages import Sealed
from lowmere.core.secagg.mask_keys import SignedMaskKey

log = logging.getLogger(__name__)

NO_OWNER = (  # A relay knows no rosters, so it can't tell which.
    "finds no server for this feeder: replicas are down, or the feeder was removed. "
    "If the farm was moved to another, it needs a new token"
)
RENEWAL_S = 30.0
MOST_POSTED = 8  # datagrams that wait for a connection which takes nothing more
STAGGER = 0.4  # between dials of different replicas, while none has answered; a fraction of the patience
SLOW_LOOKS = 20  # more, each a quarter of a ping's wait, unless datagrams show that the relay has failed
SLOW_WAY_S = 90.0  # at most, while they show that the way to every relay is slow
# At most between those, and before the first. A handshake that waited in a relay's queue makes a ping's wait
# long, though the line is quick; datagrams tell the two apart.
PROBE_LOOK_S = 1.0
QUEUED = 4  # between probes of a live relay at which a dial waits; in multiples of the patience
# So long before its round's deadline a farm probes its relay, which leaves time to connect to another.
PROBE_AHEAD_S, PROBE_S = 3.5, 0.5
RETURN_AFTER_S = 600.0, 1200.0  # the range of the wait before a farm tries its usual relay again


class MessageHandler(Protocol):
    """What a `Session` gives the owner's messages to."""

    def hello(self) -> messages.Hello:
        """The first message to an owner."""

    def hear(self, message: messages.ToFarm) -> messages.FromFarm | None:
        """Take a message, and return the reply to send, if there is one."""

    def is_owed_a_message(self) -> bool:
        """Whether a message is due, so that silence may mean a failed owner."""


class Session:
    """Keeps a farm connected to its feeder's owner, and fails over to another relay. Keep `run` going.

    `patience_s` is how long to wait for a message that is due, until an owner sets it. Other waits follow it.
    """

    def __init__(
        self,
        replicas: Sequence[str],
        dial: Connector,
        handler: MessageHandler,
        patience_s: float,
        folder: Path | None = None,
        wall_s: Callable[[], float] = time.time,
    ) -> None:
        """In `folder` it keeps the addresses of replicas that it learns of. Its pings tell `wall_s`."""
        self._wall_s = wall_s
        self.owner: str | None = None  # the address of the relay through which an owner has welcomed it
        self.trouble = ""  # the last reason for not being so
        self.refusal: messages.Rejected | None = None  # the last since it was welcomed
        self.addresses = Addresses(replicas, folder)
        self._dial, self._handler, self._first_patience_s = dial, handler, patience_s
        self._dials, self._limits = Dials(dial, self._note_trouble), SilenceLimits(patience_s)
        self._random = random.Random()  # Not the module's, which forked farms would share.
        self.pacing = Pacing(self._random)
        self._turn: asyncio.Task[None] | None = None  # that will greet a new owner
        self._salt = self._random.randbytes(8)
        self._next = [self._usual_address()]  # addresses to try, best first
        self._last_failed = ""  # address
        self._failures = 0  # since it was last welcomed
        self._report: messages.HealthReport | None = None
        self._report_is_due = asyncio.Event()
        self._deadline: asyncio.Timeout | None = None  # of the present connection
        self._connection: Connection | None = None
        self._has_hung_up = False  # on the present connection
        self.address = ""  # of the present connection, once it has said `Hello` there
        # Told of each connection's address and its offer of datagrams, and of its end with no address.
        self.on_connection: Callable[[str, DatagramAccess | None], None] = lambda address, access: None
        self.on_datagram: Callable[[bytes], None] = lambda data: None
        # The relays that are alive, if datagrams show that this one has failed; None if they can't tell.
        self.find_better: Callable[[str], list[str] | None] = lambda address: None
        self.is_way_slow: Callable[[], bool] = bool  # to every relay, by the same datagrams
        # Sends a relay a datagram, and returns a test of whether it has answered.
        self.probe: Callable[[str], Callable[[], bool]] = lambda address: bool
        self.until_deadline_s: Callable[[], float] = lambda: -math.inf  # of the round's uploads
        self._posted: set[asyncio.Task[None]] = set()

    @property
    def is_slow(self) -> bool:
        """Whether the line or the replica seems too busy for work that can wait."""
        return self._limits.is_slow(_now_s())

    def report(self, report: messages.HealthReport) -> None:
        """Tell the owner of this if it is news, and tell every later owner too."""
        if report != self._report:
            self._report = report
            self._report_is_due.set()

    async def send(self, message: messages.FromFarm) -> None:
        """Send the owner a message outside the listener's turn. With no connection, it is dropped."""
        with contextlib.suppress(OSError):  # The listener hears of it too.
            if self._connection and self.owner:
                await self._connection.send(message)

    def post(self, datagram: Sealed) -> None:
        """Send a datagram over the connection, without waiting. It needs no welcome, and may be lost."""

        async def send(connection: Connection) -> None:
            with contextlib.suppress(OSError):
                await connection.send(datagram)

        if self._connection and self.address and len(self._posted) < MOST_POSTED:
            self._posted.add(task := asyncio.create_task(send(self._connection)))
            task.add_done_callback(self._posted.discard)

    def doubt(self) -> None:
        """Ping the relay, and leave it unless it answers. A signal is overdue, or an order was."""
        self._limits.is_doubted = True

    async def datagram_access(self, address: str) -> DatagramAccess | None:
        """What another relay offers for datagrams, by a connection on which nothing is said."""
        async with asyncio.timeout(RENEWAL_S), self._dial(address) as connection:
            return connection.datagrams

    def hang_up(self) -> None:
        """Take nothing more from the present connection, and make another."""
        self._has_hung_up, self.pacing.within_s = True, 0.0
        self._dials.close()
        if self._deadline and not self._deadline.expired():
            self._deadline.reschedule(0)

    def forget_owner(self) -> None:
        """Hang up, and drop what an owner has said of where to connect and how long to wait."""
        self._next, self._limits = [], SilenceLimits(self._first_patience_s)
        self.addresses.distrust()
        self.hang_up()

    async def new_certificate(self, card: SignedMaskKey, address: str, tls_key: bytes = b"") -> bytes:
        """One worker's certificate for `tls_key`, or else for our present key, as PEM. It is not checked."""
        async with asyncio.timeout(RENEWAL_S), self._dial(address) as connection:
            await connection.send(messages.Renew(card, tls_key))
            answer = await connection.receive()
        if not isinstance(answer, messages.Renewed):
            raise ConnectionRefusedError(
                answer.detail if isinstance(answer, messages.Rejected) else "it has no quorum"
            )
        return answer.certificate

    async def run(self) -> None:
        """Connect, and connect again after any failure, until cancelled."""
        try:
            while True:
                await self._try_next()
        finally:
            self._dials.close()

    async def _try_next(self) -> None:
        """Dial one more address, and use the first connection that is made, until it ends."""
        had_lasted = False
        if not self._dials.has_answer:
            self._dial_next()
            await self._wait_for_handshake()
        if (dial := self._dials.take()) and dial.connection:
            self._limits.shook_hands(_now_s(), dial.took_s)
            lost, since_s = "", _now_s()
            try:
                await self._converse(dial.address, dial.connection)
            except NewerFormat as error:
                self.trouble = f"a message from {dial.address} is {error}"
                log.error("%s", self.trouble)
            except (OSError, Malformed) as error:
                self._note_trouble(lost := dial.address, error)
                if self.owner:
                    log.info("lost %s", self.trouble)
                    had_lasted = _now_s() - since_s > self._limits.patience_s
                if isinstance(error, TimeoutError) and not self._has_hung_up:
                    self._limits.gave_up()
                    self._next = [other for other in self._next if other != dial.address]
            finally:
                self.owner = self._deadline = self._connection = None
                dial.close()
            if not self._dials.has_answer:
                await self.pacing.wait(has_connection=False, lost=lost)
        # At once after losing a session that had lasted, since a round may be waiting; then ever more slowly.
        self._failures += 1
        if had_lasted:
            return
        longest_s = self._limits.patience_s * 2.0 ** min(self._failures - 6, 1)
        if crowded_out := min(self._dials.crowded_out, 5):  # There are more farms than the queues hold.
            longest_s = QUEUED * self._limits.patience_s * 2.0 ** (crowded_out - 1)
        await self._dials.wait(self._random.uniform(0, longest_s))

    async def _wait_for_handshake(self) -> None:
        """Wait briefly; or for as long as a dial is in the queue of a relay that answers datagrams.

        That relay is only busy, as are the others. More dials would slow them all, until none finished.
        """
        dials, patience_s = self._dials, self._limits.patience_s
        look_s = wait_s = STAGGER * patience_s / 2
        while not await dials.wait(wait_s, ends_at_failure=True):
            probes = {dial: self.probe(dial.address) for dial in dials.queued}
            if await dials.wait(look_s, ends_at_failure=True):
                return
            for dial, has_answered in probes.items():
                dial.has_queued, dial.is_alive = True, dial.is_alive or has_answered()
            if not any(has_answered() for has_answered in probes.values()):
                return
            wait_s = QUEUED * patience_s

    def _dial_next(self, but: str = "") -> None:
        """Dial the best address at which there is room for one more attempt."""
        known = self.addresses.all()
        afresh = sorted(
            self._random.sample(known, len(known)), key=lambda address: address == self._last_failed
        )
        for queue in self._next, afresh:
            self._next = queue
            while queue:
                if (address := queue.pop(0)) != but and self._dials.start(address, self._limits.patience_s):
                    return

    def _usual_address(self) -> str:
        """A random choice that lasts. Without one, farms would gather on the relay that has failed least."""
        return max(
            self.addresses.all(), key=lambda address: hashlib.sha256(self._salt + address.encode()).digest()
        )

    def _note_trouble(self, address: str, error: Exception) -> None:
        self._last_failed = address
        self.trouble = f"{address}: {str(error) or 'no answer'}"

    async def _converse(self, address: str, connection: Connection) -> None:
        """Use one connection until it ends, or we are sent away."""
        async with asyncio.timeout(None) as deadline:
            self._deadline, self._connection, self._has_hung_up = deadline, connection, False
            watch = asyncio.create_task(self._watch(address, connection, deadline))
            reporting = asyncio.create_task(self._keep_reporting(connection))
            returning = asyncio.create_task(self._return_to_usual(address, deadline))
            try:
                await self._greet(connection, deadline)
                self.address = address
                self.on_connection(address, connection.datagrams)
                await self._listen(address, connection, deadline)
            finally:
                for task in filter(None, (watch, reporting, returning, self._turn, *self._posted)):
                    task.cancel()
                self.address, self._turn = "", None
                self.on_connection("", None)

    async def _greet(self, connection: Connection, deadline: asyncio.Timeout) -> None:
        self.owner = None
        if deadline.when() is None:
            deadline.reschedule(_now_s() + self._limits.greeting_s)
        await connection.send(self._handler.hello())

    async def _greet_again(self, connection: Connection, deadline: asyncio.Timeout) -> None:
        if self.pacing.can_wait(has_connection=True):
            self.owner = None
            self._turn = asyncio.create_task(self._greet_in_turn(connection, deadline))
        else:
            await self._greet(connection, deadline)

    async def _greet_in_turn(self, connection: Connection, deadline: asyncio.Timeout) -> None:
        await self.pacing.wait(has_connection=True)
        self._turn = None
        with contextlib.suppress(OSError):  # The listener hears of it too.
            await self._greet(connection, deadline)

    async def _listen(self, address: str, connection: Connection, deadline: asyncio.Timeout) -> None:
        while True:
            message = await connection.receive()
            if self._has_hung_up:
                raise ConnectionResetError("connecting again")
            reply = None
            match message:
                case Sealed():
                    self.on_datagram(message.data)
                case messages.OwnerChanged():
                    await self._greet_again(connection, deadline)
                case messages.TryAnother():
                    self.trouble = f"{address} {NO_OWNER}"
                    self._next = [other for other in self._next if other != address]
                    return
                case messages.Rejected() if not self.owner:
                    self._take_refusal(address, message)
                    return
                case messages.Welcome():
                    deadline.reschedule(None)
                    self._take_welcome(address, message)
                case messages.Signal():
                    continue  # An owner of 0.7.0 writes one here until it has heard a datagram.
                case _ if self.owner or isinstance(message, messages.NewRoundInputs):
                    reply = self._handler.hear(message)  # A new farm gets its prices before it can take part.
            is_tick = isinstance(message, Sealed)
            self._limits.heard(_now_s(), is_tick=is_tick, is_pong=isinstance(message, messages.Pong))
            if isinstance(message, messages.Pong):
                self._limits.take_rest(message.rest_s, place=self._salt[0] / 256)
            if reply:
                await connection.send(reply)

    def _take_refusal(self, address: str, refusal: messages.Rejected) -> None:
        self.trouble, self.refusal = f"{address} turned us away: {refusal.detail}", refusal
        log.error("%s", self.trouble)
        if refusal.is_shut_out:  # Only a later outcome ends the fallback, and it will hear none.
            self._handler.hear(messages.SHUT_OUT)

    def _take_welcome(self, address: str, welcome: messages.Welcome) -> None:
        if not self.owner:
            self._report_is_due.set()
        self.owner, self._next, self._failures, self.refusal = address, [address], 0, None
        self._limits.set_patience(welcome.patience_s)
        self.pacing.within_s = welcome.redial_within_s
        self.addresses.learn(welcome.replicas, self._random, adds=True)

    async def _keep_reporting(self, connection: Connection) -> None:
        with contextlib.suppress(OSError):  # The listener hears of it too.
            while True:
                await self._report_is_due.wait()
                self._report_is_due.clear()
                if self._report and self.owner:
                    await connection.send(self._report)

    async def _return_to_usual(self, address: str, deadline: asyncio.Timeout) -> None:
        """End this connection, between rounds, once one to the usual relay is open."""
        while True:
            await asyncio.sleep(self._random.uniform(*RETURN_AFTER_S))
            if (usual := self._usual_address()) == address or self._handler.is_owed_a_message():
                continue
            self._dials.start(usual, self._limits.patience_s)
            await self._dials.wait(self._limits.patience_s)
            if self._dials.has_answer and not deadline.expired():
                self._has_hung_up = True
                deadline.reschedule(0)
                return
            self._dials.close()

    async def _watch(self, address: str, connection: Connection, deadline: asyncio.Timeout) -> None:
        """Ping when the connection is silent, and end it if it stays so."""
        limits, told_time_s, probed_s = self._limits, _now_s(), -math.inf
        limits.connected(_now_s())
        with contextlib.suppress(OSError):
            while True:
                if 0 < self.until_deadline_s() <= PROBE_AHEAD_S < _now_s() - probed_s:
                    probed_s = _now_s()
                    limits.end_backoff()
                    await self._doubt_unless_it_answers(address)
                now_s = _now_s()
                is_owed = not self._turn and (not self.owner or self._handler.is_owed_a_message())
                silence_s, answer_s = limits.waits_s(now_s, is_owed)
                if now_s < (due_s := max(limits.heard_s + silence_s, self._check_due_s(now_s))):
                    await asyncio.sleep(min(max(due_s - now_s, 0.002), limits.patience_s / 5))
                    continue
                tells_time = now_s >= told_time_s + limits.patience_s  # which is work for the owner
                told_time_s = now_s if tells_time else told_time_s
                limits.pinged(now_s)
                async with asyncio.timeout(max(limits.patience_s, answer_s)):
                    await connection.send(messages.Ping(self._wall_s() if tells_time else None))
                if not await self._is_answered(address, now_s, answer_s):
                    break
        if not deadline.expired():
            deadline.reschedule(0)

    def _check_due_s(self, now_s: float) -> float:
        """Just after a deadline the check is not yet late. A ping then would put off one that is needed."""
        left_s = self.until_deadline_s()
        return now_s + left_s + LATE_S * (1 + self._salt[0] / 256) / 2 if left_s <= 0 else -math.inf

    async def _doubt_unless_it_answers(self, address: str) -> None:
        """Probe by datagram, which costs a relay far less than a ping. A tick may be ten seconds away."""
        has_answered = self.probe(address)
        await asyncio.sleep(PROBE_S)
        if not has_answered():
            self.doubt()

    async def _is_answered(self, address: str, pinged_s: float, answer_s: float) -> bool:
        """Wait for any message, and meanwhile dial other replicas, once it is the farm's turn.

        It counts its own looks and not the time, so a pause of this process ends no connection.
        """
        turn_s, look_s = self.pacing.turn_s(has_connection=False), answer_s / 4
        look, spare_s, slow_way_s = 0, min(SLOW_LOOKS * look_s, SLOW_WAY_S), SLOW_WAY_S
        wait_s, quiet_s = min(look_s, PROBE_LOOK_S), 0.0
        # If no replica can be reached, the fault may be our own line's. If they are slow, so may ours be.
        while look < 8 or (self._dials.has_reached and look * look_s < LONGEST_WAIT_S):
            await (asyncio.sleep(wait_s) if look < 4 else self._dials.wait(wait_s))
            waited_s, wait_s = wait_s, min(look_s, PROBE_LOOK_S)
            if self._limits.heard_s >= pinged_s:
                self._dials.close()
                return True
            if not look and _now_s() < turn_s and self.pacing.can_wait(has_connection=False):
                continue
            better = None if look else self.find_better(address)
            if better:
                self._dials.start(self._random.choice(better), self._limits.patience_s, is_alive=True)
                look = 4
            elif better is not None and min(spare_s, slow_way_s) > 0:
                spare_s, slow_way_s = spare_s - waited_s * (not self.is_way_slow()), slow_way_s - waited_s
            elif not look and better is None and (quiet_s := quiet_s + waited_s) < look_s:
                continue
            elif (look := look + 1) >= 4 and self._dials.has_answer:
                break
            elif look == 2 or look % 4 == 0:
                self._dial_next(but=address if look < 8 else "")
            wait_s = look_s if look else wait_s
        self.pacing.within_s = 0.0
        return False


def _now_s() -> float:
    """The event loop's time, which a simulation can replace."""
    return asyncio.get_running_loop().time()
