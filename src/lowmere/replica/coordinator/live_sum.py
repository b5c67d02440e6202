"""A feeder's live sum, joined to the clock and to its farms' connections."""

import asyncio
import logging
import math
from collections.abc import Callable, Mapping
from typing import NoReturn

from lowmere.core.protocol.live_sum.epoch import SumPlan
from lowmere.core.protocol.live_sum.messages import LiveFromFarm, Ready
from lowmere.core.protocol.live_sum.owner import OwnerLiveSum
from lowmere.core.secagg.live.values import TICK_S, SumReading
from lowmere.core.secagg.mask_keys import SignedMaskKey
from lowmere.replica.coordinator.gateway import PeerSocket, frame
from lowmere.runtime.clock import Clock

log = logging.getLogger(__name__)


class LiveSum:
    """Feeds an `OwnerLiveSum`, sends what it returns, and passes each reading on. Keep `run` going."""

    def __init__(
        self,
        feeder_id: str,
        fence: int,
        clock: Clock,
        connections: Mapping[str, PeerSocket],
        on_reading: Callable[[SumReading], None],
    ) -> None:
        self.machine, self.on_reading = OwnerLiveSum(feeder_id, fence, clock.now_s()), on_reading
        self._feeder_id, self._clock, self._connections = feeder_id, clock, connections
        self._sleep: asyncio.Task[None] | None = None
        self._wake_s, self._logged_deals = math.inf, 0

    async def run(self) -> NoReturn:
        """Do what is due, until cancelled."""
        while True:
            now_s = self._clock.now_s()
            self.machine.advance(now_s)
            self._flush()
            self._wake_s = min(self.machine.wake_s, now_s + 6 * TICK_S)
            self._sleep = asyncio.create_task(self._clock.sleep_until(self._wake_s))
            try:
                await asyncio.wait([self._sleep])
            finally:
                self._sleep.cancel()

    def follow(self, plan: SumPlan | None) -> None:
        """Sum this from now on."""
        self.machine.follow(self._clock.now_s(), plan)
        self._flush()

    def joined(self, card: SignedMaskKey, ready: Ready) -> None:
        """A farm has connected."""
        self.machine.joined(self._clock.now_s(), card, ready)
        self._flush()

    def left(self, site_id: str) -> None:
        """A farm's connection has ended."""
        self.machine.left(self._clock.now_s(), site_id)
        self._flush()

    def received(self, site_id: str, message: LiveFromFarm) -> None:
        """Take a farm's message."""
        if reading := self.machine.received(self._clock.now_s(), site_id, message):
            self.on_reading(reading)
        self._flush()

    def _flush(self) -> None:
        machine = self.machine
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
