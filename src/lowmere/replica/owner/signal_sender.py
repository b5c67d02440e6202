"""Sends a feeder's live signal to its farms (P8). The feeder's controller decides what it says.

It sends only under a `Lease`: an owner's recent proof from the store that it still owns its feeder.
What a round says is stored first, so the fence stops an old owner. The live signal is not stored, and needs
this instead. It is no etcd lease: nothing waits for it to end, and a new owner may start while it runs.
"""

from collections.abc import Callable
from itertools import compress

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from lowmere.core.grid.arrays import Bools
from lowmere.core.live.checking_meters import Answer
from lowmere.core.live.feeder_loop import FeederLoop
from lowmere.core.protocol.signal import sign_signal, signal_of
from lowmere.core.protocol.signal_messages import Signal
from lowmere.core.secagg.live.values import Ranges, SumReading
from lowmere.replica.owner.datagram_link import DatagramLink
from lowmere.replica.owner.editions import Editions
from lowmere.replica.owner.fence_reader import LEASE_S, FenceReader, Follower
from lowmere.replica.ownership.clock_guard import ClockReading
from lowmere.runtime.clock import Clock
from lowmere.store.feeder_log import persist


class Lease:
    """Proof of ownership, held for LEASE_S from the start of each read that found the fence unchanged."""

    def __init__(
        self, fences: FenceReader, feeder_id: str, fence: int, read_clocks: Callable[[], ClockReading]
    ) -> None:
        self._fences, self._claim, self._read_clocks = fences, (feeder_id, fence), read_clocks
        self._asked: ClockReading | None = None

    def is_held(self) -> bool:
        """Whether the last proof is fresh. The wall clock counts too, since only it shows a suspend."""
        now, asked = self._read_clocks(), self._asked
        return bool(asked and max(now.monotonic_s - asked.monotonic_s, now.wall_s - asked.wall_s) < LEASE_S)

    async def keep_renewed(self, on_renewed: Callable[[], None]) -> None:
        """Renew until cancelled. Raises Fenced once another owner has the feeder."""

        def on_confirmed(asked: ClockReading) -> None:
            self._asked = asked
            on_renewed()

        on_confirmed(await persist(self._confirm))
        await self._fences.follow(Follower(*self._claim, self._read_clocks, on_confirmed))

    async def _confirm(self, wait_s: float) -> ClockReading:
        asked = self._read_clocks()
        await self._fences.confirm(*self._claim, min(wait_s, LEASE_S))
        return asked


def binding_branch(loop: FeederLoop, farms: Bools) -> str:
    """Whose cap on import was the tightest in the last signal of these farms; empty for the feeder's."""
    if len(loop.constraints) == 1 or not farms.any():
        return ""
    above = (each for each in loop.constraints if each.side > 0 and each.covered[farms.argmax()])
    tightness = {
        each.branch_id: (max(sent.decision.discharge, 0.0), sent.decision.cut, -sent.decision.increment)
        for each in above
        if (sent := loop.state.constraints[each.name].sent)
    }
    return max(tightness, key=tightness.__getitem__, default="")


class SignalSender:
    """Ticks the live loop as readings come, and sends its signal. It never waits for the round."""

    def __init__(
        self,
        feeder_id: str,
        fence: int,
        key: Ed25519PrivateKey,
        live_loop: FeederLoop,
        lease: Lease,
        clock: Clock,
        datagrams: DatagramLink,
        editions: Editions,
    ) -> None:
        self._datagrams, self._editions = datagrams, editions
        self._feeder_id, self._fence, self._key = feeder_id, fence, key
        self._live_loop, self._lease, self._clock = live_loop, lease, clock
        self.last: Signal | None = None  # that it sent
        self._awaits_lease = False
        self._is_timed = True  # as the last live sum was

    @property
    def has_lease(self) -> bool:
        """Whether it may send a signal now."""
        return self._lease.is_held()

    def ranges(self) -> Ranges | None:
        """Those of the live sum that the feeder needs; None until its roster is known."""
        return self._live_loop.ranges

    async def run(self) -> None:
        """Keep the lease until cancelled, or Fenced."""
        self._live_loop.begin(self._clock.now_s())
        await self._lease.keep_renewed(self._send_missed_tick)

    def read_meter(self, meter_id: str, measured_s: float, kw: float) -> None:
        """Take a meter's reading, and send a signal if one is due."""
        now_s = self._clock.now_s()
        self._live_loop.read(now_s, meter_id, measured_s, kw)
        if self._live_loop.is_metered and self._live_loop.is_due(now_s):
            self.tick()

    def read_sum(self, reading: SumReading) -> None:
        """Take a live sum. One of draws is answered with a signal at once."""
        self._is_timed = reading.is_timed
        self._live_loop.read_sum(self._clock.now_s(), reading)
        if not self._live_loop.is_metered:
            self.tick()

    def read_excess(self, answer: Answer, meter_id: str) -> None:
        """Take what a meter says of the last sum."""
        self._live_loop.read_excess(self._clock.now_s(), answer, meter_id)

    def tick(self) -> None:
        """Sign each next signal once, and send it to the farms that it counts on. It needs the lease."""
        # In this order, a pause at any point either fails the lease or leaves the signal dated before it.
        uptime_s, now_s, site_ids = self._clock.uptime_s(), self._clock.now_s(), self._live_loop.site_ids
        self._awaits_lease = not self._lease.is_held()
        if self._awaits_lease:
            return
        connected = np.array(self._datagrams.reached(site_ids), bool)
        signals = []
        for recipients, decision in self._live_loop.decisions(now_s, connected):
            if not (self._is_timed or self._live_loop.is_metered):
                decision = decision._replace(increment=0.0, export_increment=0.0)
            unsigned = signal_of(decision, self._fence, uptime_s, binding_branch(self._live_loop, recipients))
            named = replace(unsigned, edition=self._editions.current[1:])
            self.last = sign_signal(self._feeder_id, named, self._key)
            signals.append((list(compress(site_ids, recipients.tolist())), self.last))
        if signals:
            self._datagrams.signal(signals)

    def _send_missed_tick(self) -> None:
        if self._awaits_lease:
            self.tick()
