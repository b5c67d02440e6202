"""What only a feeder's owner knows, written down for the operator: the round so far, and who is missing.

No round waits for these records or reads them. Lose them, and they are made again as the farms answer.
"""

import asyncio
import contextlib
import logging
import time
from collections import Counter
from collections.abc import Callable, Iterable

from msgspec import Struct

from lowmere.core.protocol.codec import Malformed, encode
from lowmere.core.protocol.owner.phases import Phase
from lowmere.core.protocol.owner.round import RoundMachine
from lowmere.replica.owner.feeder_owner import Owner
from lowmere.replica.owner.status_records.counts import RoundProgress, RoundStep
from lowmere.replica.owner.status_records.farm_reports import ReportRecorder
from lowmere.store.client import Client, Delete, Put, RevisionIs, StoreUnavailable, read_record
from lowmere.store.layout import FeederKeys
from lowmere.store.ordered_writes import OrderedWriter

log = logging.getLogger(__name__)

EVERY_S = 1.0  # between looks. Only what has changed is written.
REST_S = 10.0  # instead, once nothing changes between rounds or while late farms are awaited
AT_ONCE = 32  # feeders, whose writes then share a request

_State = tuple[int, str, int, object, bool | None]  # a change in which ends a rest
_STEPS: dict[Phase, RoundStep] = {  # the operator's coarser view of the phases
    Phase.COLLECTING: "collecting",
    Phase.SEALING: "collecting",
    Phase.MERGING: "merging",
    Phase.CHOOSING_KEEPERS: "checking",
    Phase.SUMMING: "checking",
    Phase.VERIFYING: "unmasking",
    Phase.UNMASKING: "unmasking",
    Phase.IDLE: "decided",
}


class MissingFarms(Struct, frozen=True):
    """The farms of a feeder that are behind, late or silent."""

    round: int  # the last one decided
    behind: dict[str, int] = {}  # farms that have not acknowledged it, and the last that they did; 0: none
    late: tuple[str, ...] = ()  # in touch, but with no update in the last round that was sealed
    silent: tuple[str, ...] = ()  # not connected, overdue, lacking the orders, or unheard since a check


class FeederProgress(Struct, frozen=True):
    """A feeder's round, and its `MissingFarms` as counts, so that every feeder's can be read at once."""

    round: RoundProgress | None
    late: int
    silent: int
    acknowledged: dict[int, int]  # how many farms, by the last round that they acknowledged
    clock_doubt: str = ""  # why the owner holds the rounds, if it does
    waiting_round: int = 0  # is due by a clock that the owner believes, but waits for the last to be signed
    is_held_with_too_few_farms: bool = False  # for a round to publish, even if it were opened


class ClockNote(Struct, frozen=True):
    """What a feeder's farms' clocks say of its owner's."""

    is_upheld: bool | None  # None if too few have told their time


async def record_progress(client: Client, owners: Callable[[], Iterable[Owner]]) -> None:
    """Record a worker's feeders until cancelled: a few at a time, so as not to crowd out a round's writes."""
    recorders: dict[Owner, ProgressRecorder] = {}

    async def record(owner: Owner) -> None:
        with contextlib.suppress(StoreUnavailable), owner.guard:
            try:
                await recorders[owner].record()
            except Malformed:  # A stored record is damaged, which loading the feeder again would not mend.
                log.exception("can't record the progress of feeder %s", owner.feeder_id, extra=owner.fields)

    while True:
        await asyncio.sleep(EVERY_S)
        recorders = {owner: recorders.get(owner) or ProgressRecorder(client, owner) for owner in owners()}
        due = []
        for owner, recorder in recorders.items():
            with owner.guard:
                due += [owner] * recorder.has_news
        for first in range(0, len(due), AT_ONCE):  # Farms' messages get through in between.
            await asyncio.gather(*map(record, due[first : first + AT_ONCE]))


class ProgressRecorder:
    """Stores one owner's progress, missing farms and health reports."""

    def __init__(self, client: Client, owner: Owner) -> None:
        self._client, self._owner, self._keys = client, owner, FeederKeys(owner.feeder_id)
        self._inherited: dict[str, int] | None = None
        self._written: dict[str, Struct] = {}
        self._writer = OrderedWriter(client, owner.fence)
        self._reports = ReportRecorder(client, owner)
        self._rested_state: _State | None = None
        self._rested_until_s = 0.0

    @property
    def has_news(self) -> bool:
        """Whether `record` may have anything to do."""
        machine = self._owner.machine
        return bool(machine and (self._reports.has_news or not self._is_resting(self._state(machine))))

    async def record(self) -> None:
        """Store whatever has changed since the last call."""
        await self._reports.record()
        if not (machine := self._owner.machine):
            return
        if self._is_resting(state := self._state(machine)):
            return
        is_upheld = state[-1]
        if self._inherited is None:
            self._inherited = await self._inherit(machine)
        missing = self._missing(machine, self._inherited | self._owner.acknowledged)
        acknowledged = Counter(missing.behind.values())
        acknowledged[missing.round] += len(machine.config.site_ids) - len(missing.behind)
        round = _round_progress(machine) if machine.logs else None
        counts = len(missing.late), len(missing.silent), dict(acknowledged)
        holds = (
            self._owner.clock_check.doubt,
            machine.waiting_round,
            self._owner.clock_check.is_held_with_too_few_farms(),
        )
        progress = FeederProgress(round, *counts, *holds)

        keys = self._keys
        records = {keys.roll: missing, keys.progress: progress, keys.clock: ClockNote(is_upheld)}
        puts = [Put(key, encode(each)) for key, each in records.items() if each != self._written.get(key)]
        if puts:
            self._written = {}  # A write that times out may or may not be stored.
            dispute = Put(keys.disputed_clock, b"") if is_upheld is False else Delete(keys.disputed_clock)
            await self._writer.txn([RevisionIs(keys.owner, self._owner.fence)], [*puts, dispute])
            self._written = records
        elif machine.idle or machine.phase is Phase.COLLECTING:
            self._rested_state, self._rested_until_s = state, time.monotonic() + REST_S

    def _state(self, machine: RoundMachine) -> _State:
        owner, clock = self._owner, self._owner.clock_check
        is_upheld = clock.guard.is_upheld(clock.read(), machine.config.site_ids) if clock.guard else None
        silent, step = len(owner.overdue()), None
        if not machine.idle:
            uploads = [len(each.contributions) for each in machine.logs]
            step = machine.phase, uploads, len(owner.connections), len(owner.acknowledged)
        return machine.round, clock.doubt, silent, step, is_upheld

    def _is_resting(self, state: _State) -> bool:
        return state == self._rested_state and time.monotonic() < self._rested_until_s

    async def _inherit(self, machine: RoundMachine) -> dict[str, int]:
        """Each farm's last acknowledged round, by the last owner's record. Farms that connect correct it."""
        missing = await read_record(self._client, self._keys.roll, MissingFarms) or MissingFarms(0)
        # The record names only farms that are behind, and so none that has been added since.
        register = self._owner.roster_sync.register
        joined = (each for each in machine.config.site_ids if not register or register.of(each).key != b"")
        return dict.fromkeys(joined, missing.round) | missing.behind

    def _missing(self, machine: RoundMachine, acknowledged: dict[str, int]) -> MissingFarms:
        roster, decided = machine.config.site_ids, machine.decided_round
        sealed = [each.contributions.keys() for each in machine.logs if each.sealed]
        silent = roster - self._owner.in_touch()
        return MissingFarms(
            decided,
            {site_id: last for site_id in roster if (last := acknowledged.get(site_id, 0)) < decided},
            tuple(sorted(roster - silent - sealed[-1])) if sealed else (),
            tuple(sorted(silent)),
        )


def _round_progress(machine: RoundMachine) -> RoundProgress:
    round_log, step = machine.logs[-1], _STEPS[machine.phase]
    deadline_s = round_log.opened.deadline_s if step == "collecting" else None
    draws = len(round_log.summed) if step == "decided" else 0
    if machine.session:
        deadline_s, draws = machine.session.ends_s, len(machine.session.draws)
    return RoundProgress(round_log.opened.round, step, deadline_s, len(round_log.contributions), draws)
