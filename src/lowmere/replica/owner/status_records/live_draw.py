"""A feeder's measured draw: its owner stores it once a tick, and `monitoring.draw` shows it.

It is the higher meter's, or else the farms' live sum. A new finding or alarm is stored within a second.
No round or signal waits for these records.
"""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.live.constraint_log import overload_alarm
from lowmere.core.live.means import KEPT_INTERVALS
from lowmere.core.live.meters import RELEARN_S
from lowmere.core.live.record import DrawRecord
from lowmere.core.live.status import LiveStatus
from lowmere.core.protocol.codec import Malformed, encode
from lowmere.core.protocol.signal_messages import STEPS_PER_S
from lowmere.core.secagg.live.values import TICK_S
from lowmere.replica.owner.feeder_owner import Owner
from lowmere.runtime.clock import INTERVAL_S, Clock
from lowmere.store.client import Client, Put, RevisionIs, StoreUnavailable, read_record
from lowmere.store.draws import Draws, add_draws, add_unowned_caps, draws_in
from lowmere.store.layout import FeederKeys
from lowmere.store.ordered_writes import OrderedWriter
from lowmere.store.upgrade import encode_gated

log = logging.getLogger(__name__)

EVERY_S = 1.0  # between looks for what is new
LONGEST_S = TICK_S + 2 * EVERY_S  # between records, if no signal is sent
_SHED = Alarm(
    AlarmKind.FEEDER_SHED, "its worker is overloaded, and has dropped its ticks to keep other feeders'"
)


async def record_draws(client: Client, clock: Clock, owners: Callable[[], Iterable[Owner]]) -> None:
    """Records a worker's feeders, for as long as the worker runs."""
    recorder = DrawRecorder(client, clock)
    while True:
        # A simulation runs many ticks in a second, and the next owner takes unstored ones for a gap.
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(EVERY_S):
                await clock.sleep_until(clock.now_s() + TICK_S)
        try:
            await recorder.record(list(owners()), only_news=True)
        except StoreUnavailable:
            pass
        except Malformed:  # A stored record is damaged, which loading the feeder again would not mend.
            log.exception("can't record the feeders' real draw")


@dataclass
class _Recording:
    """What has been stored for one owner."""

    writer: OrderedWriter
    since_s: float  # uptime, when it took over the last owner's record
    alarms: tuple[Alarm, ...]  # of that record
    binding_s: dict[tuple[int, str], float]  # as in `DrawRecord`
    kept: Draws = field(default_factory=dict)  # for the month's proof
    stored_s: tuple[float, float] = -math.inf, -math.inf  # by the wall clock, and by the feeder's
    inputs: object = None  # the owner's signal and outlook then
    findings: bytes = b""
    looked_s: float = math.inf  # when `binding_s` was last added to

    def note_binding(self, now_s: float, status: LiveStatus) -> None:
        """Add the time since the last look to each cap that now binds."""
        interval, into_s = divmod(now_s, INTERVAL_S)
        lasted_s, self.looked_s = min(max(now_s - self.looked_s, 0.0), LONGEST_S), now_s
        self.binding_s = {
            at: s for at, s in self.binding_s.items() if abs(at[0] - interval) <= KEPT_INTERVALS
        }
        parts_s = {int(interval): min(lasted_s, into_s)}
        parts_s |= {int(interval) - 1: lasted_s - into_s} if lasted_s > into_s else {}
        for each in status.constraints:
            for number, part_s in parts_s.items():
                at = number, each.name
                self.binding_s[at] = min(self.binding_s.get(at, 0.0) + part_s * each.binds, INTERVAL_S)


class DrawRecorder:
    """Stores a worker's feeders' records, after taking over the last owners'."""

    def __init__(self, client: Client, clock: Clock) -> None:
        self._client, self._clock = client, clock
        self._recordings: dict[Owner, _Recording] = {}

    async def record(self, owners: list[Owner], *, only_news: bool = False) -> None:
        """Store the present state of these owners' feeders: all, or those that have something new."""
        self._recordings = {owner: self._recordings[owner] for owner in owners if owner in self._recordings}
        looks = []
        for owner in owners:
            with owner.guard:
                if (is_due := not only_news or self._is_due(owner)) or self._may_have_found(owner):
                    looks.append(self._guarded_record(owner, is_due))
        for failure in filter(None, await asyncio.gather(*looks, return_exceptions=True)):
            raise failure

    async def _guarded_record(self, owner: Owner, is_due: bool) -> Malformed | None:
        with owner.guard:
            try:
                await self._record(owner, is_due)
            except Malformed as error:
                return error
        return None

    def _may_have_found(self, owner: Owner) -> bool:
        """With no meter, findings come with the farms' sums and their signals, or when one is overdue."""
        last = owner.signals and owner.signals.last
        is_ticking = last and self._clock.uptime_s() < last.issued / STEPS_PER_S + TICK_S + EVERY_S
        return owner.has_meters or bool(owner.connections and not is_ticking)

    def _is_due(self, owner: Owner) -> bool:
        if not (recording := self._recordings.get(owner)):
            return True
        ages_s = time.time() - recording.stored_s[0], self._clock.now_s() - recording.stored_s[1]
        return _inputs_of(owner) != recording.inputs or not all(0 <= each < LONGEST_S for each in ages_s)

    async def _record(self, owner: Owner, is_due: bool) -> None:
        if owner.machine and owner not in self._recordings:
            await self._inherit(owner)
        if not (machine := owner.machine):
            return
        now_s, recording, inputs = self._clock.now_s(), self._recordings[owner], _inputs_of(owner)
        alarms = recording.alarms if self._clock.uptime_s() < recording.since_s + RELEARN_S else ()
        alarms = tuple(each for each in alarms if each != _SHED) + (_SHED,) * owner.datagrams.is_shed
        loop = owner.live_loop.handover(now_s)
        recording.note_binding(now_s, loop.status)
        record = DrawRecord(owner.fence, machine.round, time.time(), now_s, loop, alarms, recording.binding_s)
        if (findings := _findings_in(record)) == recording.findings and not is_due:
            return
        put = Put(FeederKeys(owner.feeder_id).live, encode_gated(record, owner.is_upgraded))
        await recording.writer.txn(_fence_of(owner), [put])
        recording.stored_s, recording.inputs, recording.findings = (record.wall_s, now_s), inputs, findings
        await self._keep(owner, recording, record, now_s)

    async def _keep(self, owner: Owner, recording: _Recording, record: DrawRecord, now_s: float) -> None:
        """Keep for the month's proof the record's past intervals and breaches, and which caps now hold."""
        now = int(now_s // INTERVAL_S)
        draws: Draws = {(now, name): None for name in owner.live_loop.caps_in_force(now) if owner.is_upgraded}
        for at, each in draws_in(record).items():
            if at[0] != now:
                draws[at] = each
            elif each and each.is_breach:  # No outside copy holds the record, so a breach is filed at once.
                draws[at] = recording.kept.get(at) or each
        if news := {at: each for at, each in draws.items() if (at, each) not in recording.kept.items()}:
            await add_draws(self._client, owner.feeder_id, news, _fence_of(owner))
        recording.kept = draws

    async def _inherit(self, owner: Owner) -> None:
        record = await read_record(self._client, FeederKeys(owner.feeder_id).live, DrawRecord)
        writer = OrderedWriter(self._client, owner.fence)
        alarms, binding_s = (record.alarms, record.binding_s) if record else ((), {})
        recording = _Recording(writer, self._clock.uptime_s(), alarms, binding_s)
        if record:
            await self._keep(owner, recording, record, self._clock.now_s())
        now_s = self._clock.now_s()
        if owner.is_upgraded and not (record and now_s - record.now_s < LONGEST_S + TICK_S):
            since_s = record.now_s if record else 0.0
            await add_unowned_caps(self._client, owner.feeder_id, since_s, now_s, _fence_of(owner))
        self._recordings[owner] = recording


def _fence_of(owner: Owner) -> list[RevisionIs]:
    return [RevisionIs(FeederKeys(owner.feeder_id).owner, owner.fence)]


def _inputs_of(owner: Owner) -> object:
    return owner.signals and owner.signals.last, owner.machine and owner.machine.outlook


def _findings_in(record: DrawRecord) -> bytes:
    """All that must be stored without waiting for a tick. The figures in an alarm's text can wait."""
    state, status = record.loop.state, record.loop.status
    kinds = [each.kind for each in (*record.alarms, *status.notices)]
    caps = [
        (each.cap_kw, each.verdict, each.last_verdict, bool(overload_alarm(each)), bool(each.held_back_kw))
        for each in status.constraints
    ]
    shown = kinds, caps, status.meters, status.why_no_signal, status.is_doubted, status.response_s
    of_meters = state.meters.suspects, state.meters.gain_check.finding, state.meters.lag.ticks, state.dispute
    return encode((shown, record.now_s // INTERVAL_S, state.sums, of_meters))
