"""Whether another voter confirms a worker's reads. Heartbeats need none, but an owner can't do without."""

import asyncio
import logging
from typing import NoReturn

from lowmere.replica.owner.fence_reader import FenceReader
from lowmere.replica.ownership.heartbeat import DEAD_AFTER_BEATS
from lowmere.store import layout
from lowmere.store.client import Client, Get
from lowmere.store.feeder_log import persist

log = logging.getLogger(__name__)

READ_EVERY_S = 2.0
# Of our own that got through while one read did not, so that a store that is down or slow counts for nothing.
FAILING_AFTER_BEATS = 4 * DEAD_AFTER_BEATS


class WitnessCheck:
    """Reads as an owner does, if none has lately, and counts the heartbeats that overtake the read."""

    def __init__(self, client: Client, fences: FenceReader) -> None:
        self._client, self._fences = client, fences
        self._beats: int | None = None  # since the read began; None between reads

    @property
    def is_failing(self) -> bool:
        """Whether the store takes our heartbeats, but has long answered no read."""
        return self._beats is not None and self._beats >= FAILING_AFTER_BEATS

    def count_beat(self) -> None:
        """Note that a heartbeat has been stored."""
        if self._beats is not None:
            self._beats += 1
        if self._beats == FAILING_AFTER_BEATS:
            log.warning(
                "no other replica confirms our reads, so feeders go to workers that can read; "
                "check that this replica can reach the others' client ports"
            )

    async def run(self) -> NoReturn:
        """Read until cancelled."""
        while True:
            await asyncio.sleep(READ_EVERY_S)
            while (left_s := self._fences.answered_s + READ_EVERY_S - asyncio.get_running_loop().time()) > 0:
                await asyncio.sleep(max(left_s, 0.01))
            self._beats = 0
            await persist(lambda wait_s: self._client.txn((), [Get(layout.NOTICE)], (), wait_s))
            if self.is_failing:
                log.info("another replica confirms our reads again")
            self._beats = None
