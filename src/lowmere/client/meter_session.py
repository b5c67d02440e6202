"""Sending a feeder meter's readings to whichever worker owns the feeder.

The session stays connected to the owner, its standby and one worker of each replica, and sends readings to
any that asks for them. So a takeover costs no handshake, which would queue behind the feeder's farms,
and no wait for a paused owner to time out. Farms are too many for that, and use session.py.

An owner that sums the farms' draws asks for no readings, and is told only of an excess: see `Compare`.
"""

import asyncio
import contextlib
import math
import ssl
from collections.abc import Callable, Sequence
from typing import NoReturn

import aiohttp

from lowmere.core.grid.samples import FeederSample
from lowmere.core.live.backfill import PastReadings
from lowmere.core.live.meter_monitor import IMPOSSIBLE, FeederMeterMonitor
from lowmere.core.protocol.codec import Malformed, encode
from lowmere.core.protocol.meter_answers import MeterAnswers
from lowmere.core.protocol.meter_messages import (
    AskMean,
    Compare,
    Directions,
    Excess,
    FromMeter,
    MeterPing,
    MeterReceipt,
    MeterRefused,
    MeterRenewed,
    PastMean,
    RenewMeter,
    reading_at,
    to_meter,
)
from lowmere.runtime.clock import Clock
from lowmere.runtime.pki.replica_list_cache import ReplicaListCache
from lowmere.runtime.pki.websocket import keep_asking_for_lists, open_websocket, receive_bytes

MAX_MESSAGE_BYTES = 64 * 2**10
CONNECT_S = 20.0  # A worker shakes hands in turn, and a whole feeder's farms may be ahead of us.
ANSWER_S = 5.0
# How long a reading waits for an owner: until the slowest meter's next is due. An owner counts silence from a
# reading's arrival, so one that came later would make a meter that has stopped seem to report.
OFFER_S = 5.0
COMPARED_S = 10.0  # A sum is compared with the readings since the one before.
IDLE_PING_S = 30.0
FIRST_RETRY_S, LONGEST_RETRY_S = 0.1, 2.0
REFUSED_RETRY_S = 10.0
ASK_FOR_LISTS_S = 30.0


class _Worker:
    """What one worker has said on its connection."""

    def __init__(self, websocket: aiohttp.ClientWebSocketResponse) -> None:
        self.websocket = websocket
        self.wants_readings = False
        self.compare: Compare | None = None  # until it is answered
        self.answers = MeterAnswers()
        self.mean: PastMean | None = None  # that it has asked for, until that is sent
        self.addresses: tuple[str, ...] = ()
        self.heard_s = self.uptime_s = math.nan  # our uptime at its last message, and its own in that
        self.receipt: MeterReceipt | None = None


class MeterSession:
    """One meter's connections to the cluster. Keep `run` going, and call `send` or `deliver`."""

    def __init__(
        self, replicas: Sequence[str], tls: ssl.SSLContext, clock: Clock, kept: ReplicaListCache | None = None
    ) -> None:
        """`replicas` are workers' addresses, as host:port. `tls` holds the meter's certificate.

        With `kept`, it talks only to the replicas in that list.
        """
        self._kept = kept
        self.owner: str | None = None  # the last to take a reading, while it is connected
        self.refusal = ""  # why a worker last turned the meter away, until one admits it
        self.trouble = "no replica has answered yet"  # why a connection last failed
        self.named: tuple[str, ...] = ()  # the workers in the latest directions
        self._replicas, self._tls, self._clock = tuple(replicas), tls, clock
        self._workers: dict[str, _Worker] = {}  # by address, once they have admitted us
        self._past = PastReadings()
        self._monitor = FeederMeterMonitor()  # An owner that gets no readings can't judge them.
        self._offered_until_s = -math.inf  # our uptime
        self._given = self._taken = 0  # the numbers of the latest reading, and of the last that was taken
        self._certificate: bytes | None = None
        self._changed = asyncio.Event()

    def send(self, measured_s: float, kw: float) -> None:
        """Send a reading that was measured at `measured_s` on our `Clock.now_s`. It never waits."""
        self.send_sample(FeederSample(self._clock.uptime_s() - (self._clock.now_s() - measured_s), kw))

    def send_sample(self, sample: FeederSample) -> None:
        """Send a reading, in place of any that still waits for an owner."""
        if not (math.isfinite(sample.taken_s) and math.isfinite(sample.kw)):
            raise ValueError(f"{sample} is not finite")
        self._past.note(sample)
        self._monitor.note(self._clock.uptime_s(), *sample, math.inf)
        self._given += 1
        self._offered_until_s = self._clock.uptime_s() + OFFER_S
        self._notify()

    async def deliver(self, measured_s: float, kw: float, within_s: float) -> bool:
        """As `send`, and says whether an owner took it, or a later one, within this many real seconds."""
        self.send(measured_s, kw)
        number, self._offered_until_s = self._given, self._clock.uptime_s() + max(within_s, OFFER_S)
        await self._wait_for(lambda: self._taken >= number or bool(self.refusal), within_s)
        return self._taken >= number

    async def new_certificate(self, address: str) -> bytes:
        """One worker's certificate for our key, as PEM. It is not checked."""
        await self._wait_for(lambda: address in self._workers, CONNECT_S)
        self._certificate = None
        if worker := self._workers.get(address):
            async with asyncio.timeout(ANSWER_S):
                await worker.websocket.send_bytes(encode(RenewMeter()))
            await self._wait_for(lambda: self._certificate is not None, ANSWER_S)
        if not self._certificate:
            raise ConnectionError(self.refusal or self.trouble)
        return self._certificate

    async def run(self) -> NoReturn:
        """Stay connected to every worker that is known, until cancelled."""
        dialling: dict[str, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as tasks:
            if self._kept:
                asking = keep_asking_for_lists(self._workers.keys, self._tls, self._kept, ASK_FOR_LISTS_S)
                tasks.create_task(asking)
            while True:
                # Any worker may be paused or behind, so each one's directions count while it answers.
                wanted = {*self._replicas, *self.named}.union(*(w.addresses for w in self._workers.values()))
                for address in wanted - dialling.keys():
                    dialling[address] = tasks.create_task(self._keep_dialling(address))
                for address in dialling.keys() - wanted:
                    dialling.pop(address).cancel()
                await self._changed.wait()

    async def _keep_dialling(self, address: str) -> None:
        retry_s, task = FIRST_RETRY_S, asyncio.current_task()
        assert task
        while not task.cancelling():  # A task group that fails as it is cancelled raises only the failure.
            try:
                await self._converse(address)
            except* (OSError, Malformed) as errors:
                self.trouble = f"{address}: {str(errors.exceptions[0]) or 'no answer'}"
            finally:
                if self._workers.pop(address, None):
                    retry_s = FIRST_RETRY_S
                if self.owner == address:
                    self.owner = None
                self._notify()
            await asyncio.sleep(REFUSED_RETRY_S if self.refusal else retry_s)
            retry_s = min(2 * retry_s, LONGEST_RETRY_S)

    async def _converse(self, address: str) -> None:
        async with (
            asyncio.timeout(CONNECT_S) as deadline,
            open_websocket(address, self._tls, MAX_MESSAGE_BYTES, self._kept) as websocket,
        ):
            worker = _Worker(websocket)
            await self._hear(worker)
            deadline.reschedule(None)
            self._workers[address] = worker
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._keep_sending(address, worker))
                while True:
                    await self._hear(worker)

    async def _hear(self, worker: _Worker) -> None:
        match message := to_meter(await receive_bytes(worker.websocket)):
            case Directions():
                worker.wants_readings, worker.addresses = message.wants_readings, message.workers
                self.named, self.refusal = message.workers, ""
            case Compare():
                worker.compare = message
            case AskMean():
                since_s = worker.heard_s + (message.since_s - worker.uptime_s)
                worker.mean = PastMean(*self._past.mean_since(since_s))
            case MeterReceipt():
                worker.receipt = message
            case MeterRenewed():
                self._certificate = message.certificate
            case MeterRefused():
                self.refusal = message.reason
                raise ConnectionRefusedError(message.reason)
        if isinstance(message, Directions | MeterReceipt):
            if not math.isfinite(message.uptime_s):
                raise Malformed(f"`uptime_s` is {message.uptime_s}, but must be finite")
            worker.heard_s, worker.uptime_s = self._clock.uptime_s(), message.uptime_s
        self._notify()

    async def _keep_sending(self, address: str, worker: _Worker) -> None:
        """One message at a time, so that readings never queue behind a worker that has stopped reading."""
        sent = 0

        def is_due() -> bool:
            is_offered = self._given > sent and self._clock.uptime_s() <= self._offered_until_s
            return worker.wants_readings and is_offered

        while True:
            await self._wait_for(lambda: is_due() or bool(worker.compare or worker.mean), IDLE_PING_S)
            if mean := worker.mean:
                worker.mean = None
                await self._ask(worker, mean)
                continue
            message: FromMeter = self._excess(worker, worker.compare) if worker.compare else MeterPing()
            worker.compare = None
            if is_due():
                sent = self._given
                message = reading_at(*self._past.samples[-1], worker.heard_s, worker.uptime_s)
            if await self._ask(worker, message):
                self._taken, self.owner = max(self._taken, sent), address
                self._notify()

    def _excess(self, worker: _Worker, compare: Compare) -> Excess | MeterPing:
        """With no recent reading, or one that is stuck or impossible, it has nothing to say."""
        since_s = self._clock.uptime_s() - COMPARED_S
        recent_kw = [each.kw for each in self._past.samples if each.taken_s >= since_s]
        is_possible = max(map(abs, recent_kw), default=math.inf) <= IMPOSSIBLE * compare.cap_kw
        is_usable = is_possible and self._monitor.is_fresh(self._clock.uptime_s())
        return worker.answers.answer(self._clock.uptime_s(), compare, recent_kw) if is_usable else MeterPing()

    async def _ask(self, worker: _Worker, message: FromMeter) -> bool:
        """Whether the worker took a reading or an excess. Raises TimeoutError if it doesn't answer."""
        worker.receipt = None
        async with asyncio.timeout(ANSWER_S):
            await worker.websocket.send_bytes(encode(message))
            while not (receipt := worker.receipt):
                await self._changed.wait()
        return receipt.is_taken

    async def _wait_for(self, condition: Callable[[], bool], at_most_s: float) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(at_most_s):
                while not condition():
                    await self._changed.wait()

    def _notify(self) -> None:
        self._changed.set()
        self._changed.clear()
