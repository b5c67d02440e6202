"""Whether an owner may go by its clock: a `ClockGuard`, joined to the feeder's rounds and its farms."""

import logging
import math
from collections.abc import Awaitable, Callable, Collection

from lowmere.core.grid.time import MAX_SKEW_S
from lowmere.core.protocol.owner.round import RoundMachine
from lowmere.replica.owner.roster_sync import RosterSync
from lowmere.replica.ownership.clock_guard import LATE_ROUNDS, ClockGuard, ClockReading, is_in_the_future
from lowmere.replica.ownership.clock_judge import FarmsVerdict

log = logging.getLogger(__name__)


class ClockCheck:
    """One owner's doubts about its clock. With no `guard` it has none."""

    def __init__(
        self,
        feeder_id: str,
        read: Callable[[], ClockReading],
        roster_sync: RosterSync,
        guard: ClockGuard | None,
        compare_clocks: Callable[[], Awaitable[None]] | None,
    ) -> None:
        """`compare_clocks` returns only if the other replicas agree with our clock as it is now."""
        self.read, self.guard = read, guard
        self.first_offset_s = read().offset_s
        self.machine: RoundMachine | None = None  # while the feeder is loaded
        self.doubt = ""  # why rounds are held, while they are
        self.is_outvoted = False  # Neither most replicas' clocks nor most farms' agree with ours.
        self.is_restoring = False  # as of loading: a restore fences every owner when it begins and ends
        self.first_round_ever = 0  # the earliest that it may open, if the store held none of its rounds
        self._feeder_id, self._roster_sync, self._compare_clocks = feeder_id, roster_sync, compare_clocks
        self._agreed_offset_s = self.first_offset_s
        self._was_set = False  # even if it is set back: a round may have been opened meanwhile

    def heard(self, site_id: str, wall_s: float | None) -> None:
        """Note the time by an enrolled farm's clock, as evidence about our own."""
        if self.guard and wall_s is not None:
            self.guard.heard(site_id, wall_s, self.read().monotonic_s)

    def error_s(self) -> float:
        """By how much the farms' clocks say that ours is out."""
        return self.guard.error_s(self.read()) if self.guard else 0.0

    def is_witnessed(self) -> bool:
        """Whether an error of our clock would show."""
        if not self.guard:
            return True
        return self.machine is not None and self.guard.is_witnessed(self.read(), self.machine.config.settings)

    def holds_rounds(self, machine: RoundMachine, now: ClockReading) -> bool:
        """Whether no round may be opened now. `doubt` then says why."""
        doubt = self._doubt(machine, now)
        if doubt and not self.doubt:
            fields = {"feeder": self._feeder_id}
            log.warning("the rounds of feeder %s are held: %s", self._feeder_id, doubt, extra=fields)
        self.doubt = doubt
        return bool(doubt)

    def count_votes(self, machine: RoundMachine) -> bool:
        """Bring `is_outvoted` up to date, and return it."""
        is_disputed = bool(self.guard and self.guard.is_disputed())
        self.is_outvoted = is_disputed and bool(self._doubt(machine, self.read()))
        return self.is_outvoted

    def farms_verdict(self) -> FarmsVerdict:
        """What the farms' clocks say of ours."""
        if not self.is_outvoted:
            return FarmsVerdict.UPHELD if self.machine else FarmsVerdict.UNDECIDED
        if self._is_out_by_less_than(LATE_ROUNDS):
            return FarmsVerdict.NEAR
        return FarmsVerdict.FAR if self._is_out_by_less_than(math.inf) else FarmsVerdict.UNDECIDED

    def is_held_with_too_few_farms(self) -> bool:
        """Whether rounds are held for the clock, while too few farms have come for one to publish."""
        if not (self.doubt and self.guard and self.machine):
            return False
        return self.guard.has_heard_too_few(self._roster(self.machine))

    def is_early(self, machine: RoundMachine) -> bool:
        """Whether the round that is running is in the future. No replica would sign it, so it must wait."""
        if not self.guard or machine.idle:
            return False
        return is_in_the_future(machine.round, machine.config.settings, self.read().feeder_s)

    def must_reload(self, machine: RoundMachine) -> bool:
        """Whether the wall clock has been set to another time, and no round is running. Call it often.

        The machine's time goes by the clock as it was at our start, and so does the wait for the next round.
        """
        now = self.read()
        self._was_set |= abs(now.offset_s - self.first_offset_s) > MAX_SKEW_S
        if not (self.guard and self._was_set and (machine.idle or self.is_early(machine))):
            return False
        return not self.guard.jumps.recent_jump_s(now, machine.config.settings)

    async def until_in_doubt(self) -> None:
        """Returns once `count_votes` or `must_reload` may have something to find."""
        if self.guard and self.guard.until_in_doubt and not (self.is_outvoted or self._was_set):
            await self.guard.until_in_doubt()

    async def wait_out_a_jump(self) -> None:
        """If our clock has jumped, wait until the other replicas agree with it.

        A round that is opened early can't be undone, and no earlier one can follow it.
        """
        while self._compare_clocks:
            if abs((offset_s := self.read().offset_s) - self._agreed_offset_s) <= MAX_SKEW_S:
                return
            log.warning("our clock has jumped, so feeder %s waits for the others' clocks", self._feeder_id)
            await self._compare_clocks()
            self._agreed_offset_s = offset_s

    def _is_out_by_less_than(self, rounds: float) -> bool:
        if not (self.guard and (machine := self.machine)):
            return False
        return self.guard.is_out(self.read(), machine.config.settings, self._roster(machine), rounds)

    def _doubt(self, machine: RoundMachine, now: ClockReading) -> str:
        if not self.guard:
            return ""
        settings, last = machine.config.settings, machine.round
        # A feeder's first round leaves out none, even long after a restore.
        is_first = last < self.first_round_ever and not is_in_the_future(last, settings, now.feeder_s)
        last = 0 if self.is_restoring or is_first else last  # A restore holds every round there can be.
        return self.guard.doubt(now, settings, last, self._roster(machine))

    def _roster(self, machine: RoundMachine) -> Collection[str]:
        register = self._roster_sync.register
        return {s.site_id for s in register.feeder.installed_sites} if register else machine.config.site_ids
