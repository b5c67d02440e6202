"""A farm's connection to whichever worker owns its feeder: one at a time, found by following redirects."""

import asyncio
import contextlib
import logging
import math
import random
import time
from collections import Counter
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NoReturn, Protocol

from lowmere.client.addresses import Addresses
from lowmere.client.connection import Connection, Connector, StandbyConnection
from lowmere.core.live.regulator import PERIOD_S
from lowmere.core.protocol import messages
from lowmere.core.protocol.codec import Malformed, NewerFormat
from lowmere.core.protocol.live_sum.messages import Poll
from lowmere.core.protocol.signal import LIFE_S
from lowmere.core.secagg.mask_keys import SignedMaskKey

log = logging.getLogger(__name__)

IDLE_PING_S = 60.0  # keeps a router's mapping alive between rounds
MAX_CONNECT_S = 120.0
RENEWAL_S = 30.0
# One replica's word sets the patience. Beyond these, a farm would finish no handshake, or sleep for days.
MIN_PATIENCE_S, MAX_PATIENCE_S = 0.01, 60.0
# Waits for a connection, in multiples of `patience_s`. An address that we guess may be a paused replica's.
# But a busy owner or standby shakes hands in turn, and giving up our place would only add to its work.
GUESS_WAIT, TURN_WAIT = 2, 8
GUESSES_PER_DOUBLING = 3  # that time out, after which our own line may be what is slow
# Polls and live signals are the owner's heartbeat, at no extra cost. One may be this late before the farm
# pings, and the ping has twice as long: in seconds, or as a fraction of `patience_s` if that is more.
SIGNAL_LATE_S, SIGNAL_LATE = 1.0, 0.2


class MessageHandler(Protocol):
    """What a `Session` gives the owner's messages to."""

    def hello(self, lost: str | None) -> messages.Hello:
        """The first message of a connection. `lost` is the address of the owner that we last knew of."""

    def hear(self, message: messages.ToFarm) -> messages.FromFarm | None:
        """Take a message, and return the reply to send, if there is one."""

    def is_owed_a_message(self) -> bool:
        """Whether a message is due, so that silence may mean a failed owner."""


class Session:
    """Keeps a farm connected to its feeder's owner, and fails over to the standby. Keep `run` going.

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
        self.owner: str | None = None  # while connected
        self.trouble = ""  # the last reason for not being so
        self.addresses = Addresses(replicas, folder)
        self._dial, self._handler, self._patience_s = dial, handler, patience_s
        self._random = random.Random()  # Not the module's, which forked farms would share.
        self._next: list[str] = []  # addresses to try, best first
        self._lost: str | None = None
        self._named: str | None = None  # by a replica, as the owner or the standby
        self._standby: StandbyConnection | None = None
        self._failures = self._timeouts = 0
        self._turns_missed: Counter[str] = Counter()  # timeouts just after a redirect, by owner
        self._heard_s = 0.0
        self._signalled_s = -math.inf  # when the last live signal or poll came
        self._report: messages.HealthReport | None = None
        self._report_is_due = asyncio.Event()
        self._deadline: asyncio.Timeout | None = None  # of the connection to `owner`
        self._connection: Connection | None = None  # to `owner`
        self._has_hung_up = False  # since it last dialled
        self._first_patience_s = patience_s

    def report(self, report: messages.HealthReport) -> None:
        """Tell the owner of this if it is news, and tell every later owner too."""
        if report != self._report:
            self._report = report
            self._report_is_due.set()

    async def send(self, message: messages.FromFarm) -> None:
        """Send the owner a message that answers nothing. With no connection, it is dropped."""
        with contextlib.suppress(OSError):  # The listener hears of it too.
            if self._connection:
                await self._connection.send(message)

    def hang_up(self) -> None:
        """Take nothing more from the present connection, and make another."""
        self._has_hung_up = True
        self._drop_standby()
        if self._deadline and not self._deadline.expired():
            self._deadline.reschedule(0)

    def forget_owner(self) -> None:
        """Hang up, and drop what an owner has said of where to connect and how long to wait."""
        self._next, self._named, self._lost, self._patience_s = [], None, None, self._first_patience_s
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
            await self._keep_dialling()
        finally:
            self._drop_standby()

    async def _keep_dialling(self) -> NoReturn:
        was_sent_on = False
        while True:
            replicas = self.addresses.all()
            self._next = self._next or self._random.sample(replicas, len(replicas))
            address = self._next.pop(0)
            is_sent_on = self._has_hung_up = False
            try:
                is_sent_on = await self._converse(address, was_sent_on)
            except NewerFormat as error:
                log.error("a message from %s is %s", address, error)
            except (OSError, Malformed) as error:
                self.trouble = f"{address}: {str(error) or 'no answer'}"
                if self.owner:
                    log.info("lost %s: %s", address, error or "silence")
                if isinstance(error, TimeoutError) and not self._has_hung_up:
                    self._timeouts += not self.owner
                    self._turns_missed[address] += was_sent_on and not self.owner
                    self._next = [other for other in self._next if other != address]
            finally:
                self.owner = self._deadline = None
            # At once after one failure, since a round may be waiting; then ever more slowly.
            if was_sent_on or not is_sent_on:
                self._failures += 1
                longest_s = self._patience_s * 2.0 ** min(self._failures - 6, 1)
                await asyncio.sleep(self._random.uniform(0, longest_s))
            was_sent_on = is_sent_on

    async def _converse(self, address: str, was_sent_on: bool) -> bool:
        """Use one connection until it ends. Returns True if it redirected us to the owner."""
        turn_s = self._wait_s(TURN_WAIT, self._turns_missed[address])
        guess_s = self._wait_s(GUESS_WAIT, self._timeouts // GUESSES_PER_DOUBLING)
        if not was_sent_on:  # Otherwise our line has just worked, so earlier timeouts say nothing of it.
            turn_s = max(turn_s, guess_s)
        async with (
            asyncio.timeout(turn_s if address == self._named else guess_s) as deadline,
            self._connect(address) as connection,
        ):
            # An owner answers at once. Any other may keep us until it knows what has become of the owner.
            answer_s = guess_s if address == self._lost else turn_s
            deadline.reschedule(asyncio.get_running_loop().time() + answer_s)
            await connection.send(self._handler.hello(self._lost))
            answer = await connection.receive()
            # A new farm gets its prices before it can take part.
            if isinstance(answer, messages.NewRoundInputs):
                self._handler.hear(answer)
                answer = await connection.receive()
            if isinstance(answer, messages.Redirect):
                self._follow(answer)
                return answer.owner is not None
            if isinstance(answer, messages.Rejected):
                self.trouble = f"{address} turned us away: {answer.detail}"
                log.error("%s", self.trouble)
                if answer.is_shut_out:  # Only a later outcome ends the fallback, and it will hear none.
                    self._handler.hear(messages.FallBack(0))
            if not isinstance(answer, messages.Welcome) or self._has_hung_up:
                return False
            deadline.reschedule(None)
            self._deadline, self._connection = deadline, connection
            self.owner = self._lost = address
            self._failures = self._timeouts = 0
            self._turns_missed.clear()
            self._take_welcome(answer)
            watch = asyncio.create_task(self._watch(connection, deadline))
            reporting = asyncio.create_task(self._keep_reporting(connection))
            try:
                await self._listen(connection)
            finally:
                self._deadline = self._connection = None
                watch.cancel()
                reporting.cancel()

    async def _keep_reporting(self, connection: Connection) -> None:
        with contextlib.suppress(OSError):  # The listener hears of it too.
            while True:
                self._report_is_due.clear()
                if self._report:
                    await connection.send(self._report)
                await self._report_is_due.wait()

    def _connect(self, address: str) -> contextlib.AbstractAsyncContextManager[Connection]:
        if self._standby and self._standby.address == address:
            standby, self._standby = self._standby, None
            return standby.use()
        self._drop_standby()
        return self._dial(address)

    def _drop_standby(self) -> None:
        if self._standby:
            self._standby.close()
            self._standby = None

    def _wait_s(self, patiences: int, doublings: int) -> float:
        return min(patiences * self._patience_s * 2.0 ** min(doublings, 13), MAX_CONNECT_S)

    def _follow(self, redirect: messages.Redirect) -> None:
        self._named = redirect.owner
        if redirect.owner:
            self._next = [redirect.owner, *(other for other in self._next if other != redirect.owner)]
            self._lost = redirect.owner
        else:  # Our line works and nobody is busy as the owner, so longer waits would gain nothing.
            self._timeouts = 0

    def _take_welcome(self, welcome: messages.Welcome) -> None:
        self._next = [address for address in (self.owner, welcome.standby) if address]
        self._named = welcome.standby
        self._patience_s = min(max(welcome.patience_s, MIN_PATIENCE_S), MAX_PATIENCE_S)
        self.addresses.learn(welcome.replicas, self._random, adds=True)

    async def _listen(self, connection: Connection) -> NoReturn:
        while True:
            message = await connection.receive()
            if self._has_hung_up:
                raise ConnectionResetError("connecting again")
            if isinstance(message, messages.Welcome):
                self._take_welcome(message)
                continue
            reply = self._handler.hear(message)
            self._heard_s = time.monotonic()
            if isinstance(message, messages.Signal | Poll):
                self._signalled_s = self._heard_s
            if reply:
                await connection.send(reply)

    async def _watch(self, connection: Connection, deadline: asyncio.Timeout) -> None:
        """A paused replica closes nothing, so ask when it is silent, and leave if it stays so."""
        self._heard_s = time.monotonic()
        with contextlib.suppress(OSError):
            while True:
                now_s = time.monotonic()
                silence_s, answer_s = self._waits_s(now_s)
                if now_s < (due_s := self._heard_s + silence_s):
                    await asyncio.sleep(min(max(due_s - now_s, 0.002), self._patience_s / 4))
                elif not await self._answers_a_ping(connection, answer_s):
                    break
        deadline.reschedule(0)

    def _waits_s(self, now_s: float) -> tuple[float, float]:
        """How long the owner may be silent before a ping, and how long it then has to answer."""
        is_owed = self._handler.is_owed_a_message()
        silence_s, answer_s = self._patience_s if is_owed else IDLE_PING_S, self._patience_s
        if now_s >= self._signalled_s + LIFE_S:
            return silence_s, answer_s
        late_s = max(SIGNAL_LATE_S, SIGNAL_LATE * self._patience_s)
        return min(silence_s, PERIOD_S + late_s), min(answer_s, 2 * late_s)

    async def _answers_a_ping(self, connection: Connection, answer_s: float) -> bool:
        heard_s = self._heard_s
        async with asyncio.timeout(self._patience_s):  # `wait_for` can swallow our cancellation.
            await connection.send(messages.Ping(self._wall_s()))
        for _ in range(4):
            await asyncio.sleep(answer_s / 4)
            if self._heard_s != heard_s:
                self._drop_standby()
                return True
            if self._named and not self._standby:
                self._standby = StandbyConnection(self._dial, self._named)
        return False
