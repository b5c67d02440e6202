"""A feeder's measured draw: its owner writes it to the store each second, and any replica shows it.

It is the higher meter's, or else the farms' live sum. No round or signal waits for these records.
"""

import asyncio
import logging
import math
import time
from collections.abc import Callable, Iterable
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import asdict, replace

from lowmere.alarms import Alarm, AlarmKind, only_alarms, only_notices
from lowmere.core.grid.site import INTERVALS_PER_HOUR
from lowmere.core.live.means import MeasuredInterval
from lowmere.core.live.meter_monitor import SILENT_S, MeterFault
from lowmere.core.live.meters import ALARM_AFTER_S
from lowmere.core.live.status import LiveStatus, Source
from lowmere.core.protocol.codec import encode
from lowmere.replica.coordinator.owner import Owner
from lowmere.runtime.clock import INTERVAL_S, Clock
from lowmere.store.client import Client, Put, RevisionIs, StoreUnavailable, read_record
from lowmere.store.layout import FeederKeys

log = logging.getLogger(__name__)

EVERY_S = 1.0
STALE_S = 5.0  # after which a record says nothing of the present
OVERDUE_S = 60.0  # after which its age is itself an alarm
LONG_OVER_S = {"meters": 30.0, "farms": 60.0}  # over the cap: longer than the loop needs for a step in load
RELEARN_S = ALARM_AFTER_S + 2 * SILENT_S  # that a new owner may need to find a meter's fault for itself


class DrawRecord(Struct, frozen=True):
    """What an owner last knew of its feeder's draw."""

    fence: int
    round: int
    wall_s: float  # by the owner's wall clock
    now_s: float  # by the feeder's
    status: LiveStatus
    intervals: dict[int, MeasuredInterval]
    inherited_alarms: tuple[Alarm, ...]  # of the last owner, while they may still hold

    @property
    def alarms(self) -> tuple[Alarm, ...]:
        """This owner's alarms and the inherited ones, each once."""
        return tuple(dict.fromkeys([*self.status.alarms, *self.inherited_alarms]))


class MeasuredMean(Struct, frozen=True):
    """The mean draw in one interval, and the cap in it."""

    start_s: float
    mean_kw: float
    cap_kw: float
    disputed_kw: float = 0.0  # of `mean_kw`: what a lower meter did not show, or a sum may overstate


class DrawNow(Struct, frozen=True):
    """A feeder at this moment. The draw's figures are None while there is no fresh reading."""

    source: Source  # of the draw: the higher meter, or the farms' live sum with its losses
    draw_kw: float | None
    age_s: float | None  # of that reading
    is_doubted: bool  # The meters have been found to read low, so their reading is corrected.
    mean_kw: float | None  # in this interval so far
    cap_kw: float
    unused_kw: float | None  # the cap less the draw, or 0
    cut: float | None  # the part of their charging that the last signal took back; None while none is sent
    increment_kw: float  # the headroom that it shared out
    discharge_kw: float  # that it asked for
    level: float | None  # the part of their charging that it left, or less than 0 the discharge, down to -1
    releases_awards: bool
    why_no_signal: str
    sold_kw: float  # the room that the last round sold in this interval
    reserves_kw: dict[str, float]  # by name
    absent_farms: int  # from the live sum of draws
    meters: dict[str, MeterFault | None]
    response_s: float  # that the signal allows for batteries to answer it
    over_cap_s: float  # for how long the draw has been over the cap, without a break


class LiveDraw(Struct, frozen=True):
    """What is known of a feeder's draw. Breaches and alarms outlast the owner that found them."""

    now: DrawNow | None  # None with no word from the present owner in the last few seconds
    breaches: tuple[MeasuredMean, ...]  # in the last hour
    alarms: tuple[Alarm, ...]  # which page someone
    notices: tuple[Alarm, ...]
    overload: Alarm | None = None  # while the draw was last known to have been over the cap for long


def live_draw(record: DrawRecord, fence: int | None, age_s: float, now_s: float) -> LiveDraw:
    """What a record says when it is `age_s` old, and `fence` is that of a live owner if there is one."""
    is_current = record.fence == fence and age_s <= STALE_S
    first = int(now_s // INTERVAL_S) - INTERVALS_PER_HOUR
    is_metered = record.status.source == "meters"
    breaches = [
        each
        for each in interval_means(record, now_s, ended=True)
        if record.intervals[int(each.start_s // INTERVAL_S)].is_breach(is_metered)
    ]
    alarms = record.alarms
    if record.fence == fence and age_s > OVERDUE_S:
        text = f"the owner has stored nothing of the feeder's draw for {age_s:.0f} s"
        alarms += (Alarm(AlarmKind.DRAW_NOT_RECORDED, text),)
    return LiveDraw(
        _draw_now(record, max(age_s, 0.0)) if is_current else None,
        tuple(each for each in breaches if each.start_s >= first * INTERVAL_S),
        only_alarms(alarms),
        only_notices(alarms) + record.status.notices,
        _overload(record.status),
    )


def _overload(status: LiveStatus) -> Alarm | None:
    if status.over_cap_s < (long_s := LONG_OVER_S[status.source]) or _is_within_cap(status):
        return None
    text = f"the draw has been over the cap of {status.cap_kw:.0f} kW for more than {long_s:.0f} s"
    text += ", by the higher of meters that differ" * ("lower" in status.meters.values())
    text += ", by the farms' sum" * (status.source == "farms")
    return Alarm(AlarmKind.OVER_CAP, text)


def _is_within_cap(status: LiveStatus) -> bool:
    return status.draw_kw is not None and status.draw_kw <= status.cap_kw


def interval_means(record: DrawRecord, now_s: float, *, ended: bool) -> list[MeasuredMean]:
    """The intervals that had enough readings, oldest first; and unless `ended`, the one in progress."""
    now = int(now_s // INTERVAL_S)
    return [
        MeasuredMean(interval * INTERVAL_S, each.mean_kw, each.cap_kw, each.disputed_kw)
        for interval, each in sorted(record.intervals.items())
        if (interval < now and each.is_covered) or (interval == now and not ended)
    ]


def _draw_now(record: DrawRecord, age_s: float) -> DrawNow:
    """The owner's status as it is `age_s` later. Most of its fields are shown as they are."""
    status, draw_kw = record.status, record.status.draw_kw
    shown = {name: value for name, value in asdict(status).items() if name in DrawNow.__struct_fields__}
    shown["mean_kw"] = None if draw_kw is None else status.mean_kw
    return DrawNow(
        **shown,
        age_s=None if status.measured_s is None else record.now_s - status.measured_s + age_s,
        level=None if status.cut is None else -status.discharge or 1 - status.cut,
        unused_kw=None if draw_kw is None else max(status.cap_kw - draw_kw, 0.0),
    )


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

    async def _inherit(self, owner: Owner) -> None:
        record = await read_record(self._client, FeederKeys(owner.feeder_id).live, DrawRecord)
        self._inherited[owner] = _Inherited()
        if record:
            self._inherited[owner] = _Inherited(
                self._clock.uptime_s(), record.alarms, record.status.over_cap_s
            )
            if owner.machine:
                owner.feedback.inherit(self._clock.now_s(), record.intervals, record.status.meters)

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
        return DrawRecord(owner.fence, machine.round, time.time(), now_s, status, intervals, inherited.alarms)
