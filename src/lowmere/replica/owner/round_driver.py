"""Takes a feeder's rounds through the store: each entry is stored, and only then is the machine told."""

import asyncio
import contextlib
import logging
import math
from collections.abc import Awaitable, Callable, Mapping
from typing import TypeVar

from msgspec.structs import replace

from lowmere.core.protocol.owner.round import RoundMachine
from lowmere.core.protocol.records import Decided, Entry, Head, Opened, Summed
from lowmere.core.protocol.replica_list import Credentials
from lowmere.core.protocol.settings import Settings
from lowmere.replica.link.peer import Peer
from lowmere.replica.owner.clock_check import ClockCheck
from lowmere.replica.owner.operator_changes import OperatorChanges
from lowmere.runtime.clock import Clock
from lowmere.store.feeder_log import FeederLog, OrdersChanged
from lowmere.store.layout import FeederKeys
from lowmere.store.votes import Count, count_votes

log = logging.getLogger(__name__)

EARLY_LOOK_S = 0.25  # between looks at the clock, while the round that is running is in the future
MAX_NAMED = 20  # farms in one line of the log

# The one seam for faults. It is called with (feeder, entry, False) before an entry is stored, and with
# True after, before anything that rests on the entry is sent.
FaultHook = Callable[[str, Entry, bool], Awaitable[None]]

T = TypeVar("T")


class RoundDriver:
    """Stores one owner's entries, counts the votes on its outcomes, and takes in the operator's changes."""

    def __init__(
        self,
        feeder_id: str,
        feeder_log: FeederLog,
        own: Credentials,
        clock: Clock,
        clock_check: ClockCheck,
        changes: OperatorChanges,
        connections: Mapping[str, Peer],
        fault_hook: FaultHook | None,
        now: Callable[[], float],
        flush: Callable[[RoundMachine], None],
    ) -> None:
        """`now` gives the machine's time, and `flush` sends what the machine has to say."""
        self.wakeup = asyncio.Event()  # Set it after any input to the machine.
        self.notices = 0  # of the operator's changes, in this ownership
        self._feeder_id, self._fields, self._log, self._own = (
            feeder_id,
            {"feeder": feeder_id},
            feeder_log,
            own,
        )
        self._clock, self._clock_check, self._changes = clock, clock_check, changes
        self._connections, self._fault_hook, self._now, self._flush = connections, fault_hook, now, flush

    def notice(self) -> None:
        """Note that the operator has changed something, which is then read before the next entry."""
        self._changes.are_unread = True
        self.notices += 1
        self.wakeup.set()

    async def _take_news(self, machine: RoundMachine) -> None:
        """Act on all that the operator has changed. Anything that happens afterwards sets `wakeup`."""
        while self._changes.are_unread:
            await self._changes.take(machine)
        if machine.review_export(self._now()):
            self._flush(machine)
        self.wakeup.clear()

    async def _take_news_until(self, counting: asyncio.Task[T], machine: RoundMachine) -> T:
        """The count's result. It can take hours, in which orders, caps and revocations must still act."""
        counting.add_done_callback(lambda _: self.wakeup.set())
        round = machine.round
        try:
            while not counting.done():
                self._changes.are_unread |= (
                    machine.round != round
                )  # No `Open` brings farms that round's caps.
                round = machine.round
                await self._take_news(machine)
                if not counting.done() and machine.round == round:
                    await self._rest(machine.holders.due_s)
            return counting.result()
        finally:
            counting.cancel()

    async def _rest(self, until_s: float) -> None:
        if not self._changes.are_unread:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(None if until_s == math.inf else until_s - self._now()):
                    await self.wakeup.wait()

    async def run(self, machine: RoundMachine, first_count: asyncio.Task[None]) -> None:
        """Once the last outcome's votes are in: store each entry that the machine asks for, and tell it."""
        await self._take_news_until(first_count, machine)
        while True:
            await self._take_news(machine)
            if self._clock_check.is_early(machine):
                await asyncio.sleep(EARLY_LOOK_S)
                continue
            entry = machine.advance(self._now())
            if entry is None:
                await self._rest(min(machine.wake_s, machine.holders.due_s))
                continue
            entries = [entry, *machine.following(self._now(), entry)]
            try:
                await self._store(entries, machine.config.settings)
            except OrdersChanged:
                self.notice()
                continue
            if isinstance(entry, Decided):
                await self._publish(machine, entry)
                continue
            if isinstance(entry, Opened):
                for site_id in sorted(self._connections.keys() - machine.config.site_ids):
                    self._connections[site_id].close()
            for each in entries:
                machine.stored(self._now(), each)
            self._flush(machine)
            if isinstance(entry, Summed):
                self._log_missing_draws(machine, entry.round)

    async def _store(self, entries: list[Entry], settings: Settings) -> None:
        if self._fault_hook:
            for entry in entries:
                await self._fault_hook(self._feeder_id, entry, False)
        await self._log.append(entries[0], settings, entries[1:])
        if self._fault_hook:
            for entry in entries:
                await self._fault_hook(self._feeder_id, entry, True)

    async def _publish(self, machine: RoundMachine, entry: Decided) -> None:
        """Give the machine a stored outcome, once replicas have signed it from the store: see signing.py."""
        counting = asyncio.create_task(self._count_votes(entry.head, is_new=True))
        count = await self._take_news_until(counting, machine)
        machine.stored(self._now(), replace(entry, head=count.head or entry.head))
        self._flush(machine)
        machine.skip_through(count.unsignable_through(machine.config.settings, self._clock.now_s()))
        fields = {**self._fields, "round": entry.round, "version": entry.evidence.version}
        reason = entry.evidence.verdict.reason
        log.info("feeder %s, round %d: %s", self._feeder_id, entry.round, reason, extra=fields)

    async def count_at_takeover(self, machine: RoundMachine, head: Head | None) -> None:
        """Give the machine the votes on the head that it was loaded with, once they are in."""
        count = await self._count_votes(head)
        machine.skip_through(count.unsignable_through(machine.config.settings, self._clock.now_s()))
        if count.head:
            machine.counted(self._now(), count.head)
        self._flush(machine)

    async def _count_votes(self, head: Head | None, *, is_new: bool = False) -> Count:
        """Wait until a majority of the replicas has signed the stored outcome, or none can."""
        keys = FeederKeys(self._feeder_id)
        count = await count_votes(self._log, keys, head, self._own, self._clock, is_new=is_new)
        if count.refusals:
            message = "the last outcome of feeder %s is not sent, since no majority signed it (%s)"
            log.warning(message, self._feeder_id, "; ".join(count.refusals), extra=self._fields)
        return count

    def _log_missing_draws(self, machine: RoundMachine, round: int) -> None:
        """Name the connected farms that the check waited for in vain. They may only be slow."""
        if machine.session and (site_ids := sorted(machine.session.missing & self._connections.keys())):
            message = "feeder %s, round %d: the check waited for connected farms that sent no draw (%d): %s"
            names, fields = ", ".join(site_ids[:MAX_NAMED]), {**self._fields, "round": round}
            log.info(message, self._feeder_id, round, len(site_ids), names, extra=fields)
