"""Sends a feeder's live signal to its farms (P8). The feeder's controller decides the level.

It sends only under a `Lease`: an owner's recent proof from the store that it still owns its feeder.
What a round says is stored first, so the fence stops an old owner. The live signal is not stored, and needs
this instead. It is no etcd lease: nothing waits for it to end, and a new owner may start while it runs.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Mapping

from msgspec import Struct

from lowmere.core.live.controller import Broadcast, FeederController, LiveStatus
from lowmere.core.live.regulator import PERIOD_S
from lowmere.core.protocol.messages import Signal
from lowmere.core.protocol.owner.round import RoundMachine
from lowmere.core.protocol.signal import LIFE_S
from lowmere.replica.coordinator.clock_guard import ClockReading
from lowmere.replica.coordinator.gateway import PeerSocket, frame
from lowmere.runtime.clock import Clock
from lowmere.store.client import Client, read_record
from lowmere.store.feeder_log import persist
from lowmere.store.layout import FeederKeys

RENEW_S = 1.0
LEASE_S = 3.0  # from asking for the proof; long enough to sit out an election in the store
# The timer is this much late, so that a reading which comes at the same moment is used by that tick.
TIE_S = 0.001


class Lease:
    """Proof of ownership, held for LEASE_S from the start of each read that found the fence unchanged."""

    def __init__(
        self, confirm_fence: Callable[[float], Awaitable[None]], read_clocks: Callable[[], ClockReading]
    ) -> None:
        """`confirm_fence` is given its deadline in seconds, and raises if it can't confirm."""
        self._confirm_fence, self._read_clocks = confirm_fence, read_clocks
        self._asked: ClockReading | None = None

    def is_held(self) -> bool:
        """Whether the last proof is fresh. The wall clock counts too, since only it shows a suspend."""
        now, asked = self._read_clocks(), self._asked
        return bool(asked and max(now.monotonic_s - asked.monotonic_s, now.wall_s - asked.wall_s) < LEASE_S)

    async def keep_renewed(self, on_renewed: Callable[[], None]) -> None:
        """Renew until cancelled. Raises Fenced once another owner has the feeder."""
        while True:
            await persist(self._renew)
            on_renewed()
            await asyncio.sleep(RENEW_S)

    async def _renew(self, wait_s: float) -> None:
        asked = self._read_clocks()
        await self._confirm_fence(min(wait_s, LEASE_S))
        self._asked = asked


class _LastSignal(Struct, frozen=True):
    """The part of a `DrawRecord` that a new owner needs before its first signal."""

    now_s: float
    status: LiveStatus


async def read_last_signal(
    client: Client, feeder_id: str, deadline_s: float
) -> tuple[float, Broadcast, tuple[float, float], bool, float]:
    """The last owner's last recorded signal, as `FeederController.resume` takes it."""
    if not (record := await read_record(client, FeederKeys(feeder_id).live, _LastSignal, deadline_s)):
        return -math.inf, Broadcast(None), (0.0, 0.0), False, 0.0
    status = record.status
    room_kw = status.firm_room_kw or 0.0, status.bold_room_kw or 0.0
    sent = Broadcast(status.level, status.firm_only)
    return record.now_s + LIFE_S, sent, room_kw, status.on_fallback, status.away_kw


class SignalSender:
    """Ticks the live loop and broadcasts its signal. It runs beside the round, and never waits for it."""

    def __init__(
        self,
        machine: RoundMachine,
        feedback: FeederController,
        fence: int,
        lease: Lease,
        clock: Clock,
        connections: Mapping[str, PeerSocket],
    ) -> None:
        self._machine, self._fence, self._lease, self._clock = machine, fence, lease, clock
        self._feedback, self._connections = feedback, connections
        self._was_metered = asyncio.Event()
        self._with_battery: frozenset[str] = frozenset()
        self.last: Signal | None = None  # the last tick's signal
        self._framed: bytes | None = None  # the same, ready to write
        self._due_s = clock.now_s()  # the timer's next tick, on the feeder's clock
        self._awaits_lease = False
        self.follow_roster()

    @property
    def has_lease(self) -> bool:
        """Whether it may send a signal now."""
        return self._lease.is_held()

    async def run(self) -> None:
        """Tick until cancelled, or Fenced. A feeder that has had no meter costs no timer and no read."""
        await self._was_metered.wait()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._lease.keep_renewed(self._send_missed_tick))
            tasks.create_task(self._keep_ticking())

    def follow_roster(self) -> None:
        """Take up the roster of the round that has just opened, and a meter that has just been added."""
        feeder = self._machine.config.feeder
        self._with_battery = frozenset(site.site_id for site in feeder.sites if site.battery.kwh)
        if self._feedback.is_metered:
            self._was_metered.set()

    def read_meter(self, meter_id: str, measured_s: float, kw: float) -> None:
        """Take a reading, and tick at once if a new level is due and every meter has been heard for it."""
        now_s = self._clock.now_s()
        self._feedback.read(now_s, meter_id, measured_s, kw)
        if self._feedback.is_due(now_s) and not self._feedback.awaits_a_reading(now_s):
            self._due_s = now_s + PERIOD_S + TIE_S
            self.tick()

    def greet(self, connection: PeerSocket) -> None:
        """Send one farm the last signal: when it joins, and at each tick. The signal carries its own time."""
        if self._framed and connection.site_id in self._with_battery:
            connection.write(self._framed)

    def tick(self) -> None:
        """Sign the signal once, and write it to every farm with a battery; without the lease, do nothing."""
        if not self._was_metered.is_set():
            return
        # In this order, a pause at any point either fails the lease or leaves the signal dated before it.
        uptime_s, now_s = self._clock.uptime_s(), self._clock.now_s()
        self._awaits_lease = not self._lease.is_held()
        if self._awaits_lease:
            return
        self._feedback.note_connected(now_s, self._connections)
        sent = self._feedback.tick(now_s)
        self.last = signal = sent and self._machine.sign_signal(sent, uptime_s, self._fence)
        self._framed = frame(signal) if signal else None
        if signal:
            for connection in self._connections.values():
                self.greet(connection)

    def _send_missed_tick(self) -> None:
        if self._awaits_lease:
            self.tick()

    async def _keep_ticking(self) -> None:
        while True:
            await self._clock.sleep_until(self._due_s)
            if (now_s := self._clock.now_s()) >= self._due_s:
                self._due_s = max(self._due_s + PERIOD_S, now_s + TIE_S)
                self.tick()
