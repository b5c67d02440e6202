"""A feeder's measured draw: its owner writes it to the store each second, and `monitoring.draw` shows it.

It is the higher meter's, or else the farms' live sum. No round or signal waits for these records.
"""

import asyncio
import logging
import math
import time
from collections.abc import Callable, Iterable
from typing import ClassVar, NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from lowmere.alarms import Alarm
from lowmere.core.live.means import MeasuredInterval
from lowmere.core.live.meter_monitor import SILENT_S
from lowmere.core.live.meters import ALARM_AFTER_S
from lowmere.core.live.status import LiveStatus
from lowmere.core.protocol.codec import encode
from lowmere.replica.coordinator.owner import Owner
from lowmere.runtime.clock import INTERVAL_S, Clock
from lowmere.store.client import Client, Put, RevisionIs, StoreUnavailable, read_record
from lowmere.store.draws import IMPORT, Draws, RecordedDraw, add_draws
from lowmere.store.layout import FeederKeys

log = logging.getLogger(__name__)

EVERY_S = 1.0
RELEARN_S = ALARM_AFTER_S + 2 * SILENT_S  # that a new owner may need to find a meter's fault for itself


class DrawRecord(Struct, frozen=True):
    """What an owner last knew of its feeder's draw."""

    FORMAT: ClassVar[int] = 3

    fence: int
    round: int
    wall_s: float  # by the owner's wall clock
    now_s: float  # by the feeder's
    status: LiveStatus
    intervals: dict[int, MeasuredInterval]
    inherited_alarms: tuple[Alarm, ...]  # of the last owner, while they may still hold
    others: dict[str, dict[int, MeasuredInterval]] = {}  # the intervals of branches and export, by name

    @property
    def alarms(self) -> tuple[Alarm, ...]:
        """This owner's alarms and the inherited ones, each once."""
        return tuple(dict.fromkeys([*self.status.alarms, *self.inherited_alarms]))


def _is_within_cap(status: LiveStatus) -> bool:
    return status.draw_kw is not None and status.draw_kw <= status.cap_kw


async def record_draws(client: Client, clock: Clock, owners: Callable[[], Iterable[Owner]]) -> None:
    """Records a worker's feeders, for as long as the worker runs."""
    recorder = DrawRecorder(client, clock)
    while True:
        await asyncio.sleep(EVERY_S)
        try:
            await recorder.record(list(owners()))
        except StoreUnavailable:
            pass
        except Exception:  # Rounds matter more.
            log.exception("can't record the feeders' real draw")


class _Inherited(NamedTuple):
    """What an owner has taken over from the last one's record."""

    since_s: float = -math.inf
    alarms: tuple[Alarm, ...] = ()
    over_cap_s: float = 0.0  # until a reading is within the cap


class DrawRecorder:
    """Writes a worker's feeders in one transaction, after taking over the last owners' records."""

    def __init__(self, client: Client, clock: Clock) -> None:
        self._client, self._clock = client, clock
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
            owner: Put(FeederKeys(owner.feeder_id).live, encode(each))
            for owner, each in records.items()
            if each
        }
        if not writes:
            return
        # If one feeder has been lost, nothing is written. The worker drops it within a heartbeat.
        fences = [RevisionIs(FeederKeys(owner.feeder_id).owner, owner.fence) for owner in writes]
        await self._client.txn(fences, list(writes.values()))
        self._kept = {owner: each for owner, each in self._kept.items() if owner in writes}
        for owner, record in records.items():
            if record:
                await self._keep(owner, record, record.now_s)

    async def _keep(self, owner: Owner, record: DrawRecord, now_s: float) -> None:
        """Add the record's intervals that have ended to those that are kept for the month's proof."""
        ended = {
            (interval, name): RecordedDraw.of(each, record.status.source == "meters")
            for name, intervals in ({IMPORT: record.intervals} | record.others).items()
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
        self._inherited[owner] = _Inherited()
        if record:
            self._inherited[owner] = _Inherited(
                self._clock.uptime_s(), record.alarms, record.status.over_cap_s
            )
            if owner.machine:
                owner.feedback.inherit(self._clock.now_s(), record.intervals, record.status.meters)
                owner.feedback.inherit_others(self._clock.now_s(), record.others)

    def _record_of(self, owner: Owner) -> DrawRecord | None:
        if not (machine := owner.machine):
            return None
        now_s, inherited = self._clock.now_s(), self._inherited[owner]
        status, intervals = owner.feedback.status(now_s), owner.feedback.intervals
        if self._clock.uptime_s() >= inherited.since_s + RELEARN_S:
            inherited = _Inherited()
        elif _is_within_cap(status):
            inherited = self._inherited[owner] = inherited._replace(over_cap_s=0.0)
        status = replace(status, over_cap_s=inherited.over_cap_s + status.over_cap_s)
        return DrawRecord(
            owner.fence,
            machine.round,
            time.time(),
            now_s,
            status,
            intervals,
            inherited.alarms,
            owner.feedback.other_intervals,
        )
