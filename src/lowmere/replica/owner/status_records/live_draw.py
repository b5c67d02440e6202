"""A feeder's measured draw: its owner writes it to the store each second, and `monitoring.draw` shows it.

It is the higher meter's, or else the farms' live sum. No round or signal waits for these records.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable, Iterable
from typing import NamedTuple

from lowmere.alarms import Alarm
from lowmere.core.formats.draw_record import encode_as_format_4
from lowmere.core.live.meters import RELEARN_S
from lowmere.core.live.record import DrawRecord
from lowmere.core.protocol.codec import encode
from lowmere.core.secagg.live.values import TICK_S
from lowmere.replica.owner.feeder_owner import Owner
from lowmere.runtime.clock import INTERVAL_S, Clock
from lowmere.store.client import Client, Put, RevisionIs, StoreUnavailable, read_record
from lowmere.store.draws import Draws, RecordedDraw, add_draws
from lowmere.store.layout import FeederKeys
from lowmere.store.ordered_writes import OrderedWriter

log = logging.getLogger(__name__)

EVERY_S = 1.0


async def record_draws(client: Client, clock: Clock, owners: Callable[[], Iterable[Owner]]) -> None:
    """Records a worker's feeders, for as long as the worker runs."""
    recorder = DrawRecorder(client, clock)
    while True:
        # A simulation runs many ticks in a second, and the next owner takes unstored ones for a gap.
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(EVERY_S):
                await clock.sleep_until(clock.now_s() + TICK_S)
        try:
            await recorder.record(list(owners()))
        except StoreUnavailable:
            pass
        except Exception:  # Rounds matter more.
            log.exception("can't record the feeders' real draw")


class _Inherited(NamedTuple):
    """The alarms that an owner has taken over from the last one's record."""

    since_s: float
    alarms: tuple[Alarm, ...]


class DrawRecorder:
    """Writes a worker's feeders in one transaction, after taking over the last owners' records."""

    def __init__(self, client: Client, clock: Clock) -> None:
        self._client, self._clock, self._writer = client, clock, OrderedWriter(client)
        self._inherited: dict[Owner, _Inherited] = {}
        self._kept: dict[Owner, Draws] = {}  # what was last stored for the month's proof

    async def record(self, owners: list[Owner]) -> None:
        """Store the present state of each of these owners' feeders."""
        self._inherited = {owner: each for owner, each in self._inherited.items() if owner in owners}
        for owner in owners:
            if owner.machine and owner not in self._inherited:
                await self._inherit(owner)
        records = {owner: self._record_of(owner) for owner in self._inherited}
        writes = {
            owner: Put(
                FeederKeys(owner.feeder_id).live, (encode if owner.is_upgraded else encode_as_format_4)(each)
            )
            for owner, each in records.items()
            if each
        }
        if not writes:
            return
        # If one feeder has been lost, nothing is written. The worker drops it within a heartbeat.
        fences = [RevisionIs(FeederKeys(owner.feeder_id).owner, owner.fence) for owner in writes]
        await self._writer.txn(fences, list(writes.values()))
        self._kept = {owner: each for owner, each in self._kept.items() if owner in writes}
        for owner, record in records.items():
            if record:
                await self._keep(owner, record, record.now_s)

    async def _keep(self, owner: Owner, record: DrawRecord, now_s: float) -> None:
        """Add the record's intervals that have ended to those that are kept for the month's proof."""
        ended = {
            (interval, name): RecordedDraw.of(each, record.loop.status.source == "meters")
            for name, intervals in record.loop.state.intervals.items()
            for interval, each in intervals.items()
            if (interval + 1) * INTERVAL_S <= now_s
        }
        if ended != self._kept.get(owner):
            fence = [RevisionIs(FeederKeys(owner.feeder_id).owner, owner.fence)]
            await add_draws(self._client, owner.feeder_id, ended, fence)
            self._kept[owner] = ended

    async def _inherit(self, owner: Owner) -> None:
        record = await read_record(self._client, FeederKeys(owner.feeder_id).live, DrawRecord)
        if record:
            await self._keep(owner, record, self._clock.now_s())
        self._inherited[owner] = _Inherited(self._clock.uptime_s(), record.alarms if record else ())

    def _record_of(self, owner: Owner) -> DrawRecord | None:
        if not (machine := owner.machine):
            return None
        now_s, inherited = self._clock.now_s(), self._inherited[owner]
        alarms = inherited.alarms if self._clock.uptime_s() < inherited.since_s + RELEARN_S else ()
        return DrawRecord(
            owner.fence, machine.round, time.time(), now_s, owner.feedback.handover(now_s), alarms
        )
