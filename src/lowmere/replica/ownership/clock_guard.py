"""Whether an owner may believe its clock enough to open a round. It does no I/O, and reads no clock.

A version bears its round's number, and farms never go back to a lower one, so a round that is opened early
stops rounds until its time has come. Replicas often share a time server, so their agreement is not enough.
"""

import math
import statistics
from collections.abc import Awaitable, Callable, Collection
from typing import NamedTuple

from lowmere.core.grid.time import INTERVAL_S, MAX_SKEW_S
from lowmere.core.protocol.settings import Settings
from lowmere.core.secagg.keepers import MIN_SUM
from lowmere.replica.ownership.clock_leads import CLOSE_S
from lowmere.runtime.clock import duration_in_words
from lowmere.store.recovery_marker import first_unused_round

SETTLE_ROUNDS = 0.25  # A jump that has lasted this long is taken for a clock that was set on purpose.
WITNESSES = 3  # the fewest farms whose clocks can put ours in doubt, and keep changes from being made
SAME_S = 0.75  # A clock that seems to have moved by less has not: a farm's word can take that long to come.
LATE_ROUNDS = 0.5  # A replica whose clock is slow by less than this still signs each round in time.


class ClockReading(NamedTuple):
    """A machine's clocks, read together."""

    feeder_s: float  # that rounds go by: the wall clock, except in a simulation
    wall_s: float
    monotonic_s: float

    @property
    def offset_s(self) -> float:
        """The wall clock less the monotonic one. It changes only when the clock is set, or on a suspend."""
        return self.wall_s - self.monotonic_s


class JumpDetector:
    """Compares a worker's wall clock with its monotonic one."""

    def __init__(self, now: ClockReading) -> None:
        self._settled_offset_s = self._offset_s = now.offset_s
        self._jumped_s = -math.inf

    def recent_jump_s(self, now: ClockReading, settings: Settings) -> float:
        """By how much the clock has jumped; 0 once it has jumped back, or has kept its new time."""
        if abs(now.offset_s - self._offset_s) > MAX_SKEW_S:
            self._jumped_s = now.monotonic_s
        self._offset_s = now.offset_s
        if self.is_steady(now, settings):
            self._settled_offset_s = now.offset_s
        jump_s = now.offset_s - self._settled_offset_s
        return jump_s if abs(jump_s) > MAX_SKEW_S else 0.0

    def is_steady(self, now: ClockReading, settings: Settings) -> bool:
        """Whether `recent_jump_s` has seen no jump lately, not even one back to an earlier setting."""
        return now.monotonic_s >= self._jumped_s + SETTLE_ROUNDS * settings.round_s


def is_confirmed(confirmed_s: float | None, settings: Settings, now_s: float) -> bool:
    """Whether the operator has vouched for this time. That lasts a round, so it covers no later jump."""
    return confirmed_s is not None and -MAX_SKEW_S < now_s - confirmed_s < MAX_SKEW_S + settings.round_s


def is_in_the_future(round: int, settings: Settings, now_s: float) -> bool:
    """Whether no clock that agrees with ours can have opened this round, or reserved it after a restore."""
    return round > first_unused_round(settings, now_s + MAX_SKEW_S)


def would_skip_rounds(last_round: int, settings: Settings, now_s: float) -> bool:
    """Whether a round at `now_s` would leave out others. A feeder's first round leaves out none."""
    late_s = now_s - settings.start_of(last_round + 1)
    return last_round > 0 and late_s >= max(settings.round_s, MAX_SKEW_S)


class _Verdict(NamedTuple):
    roster: Collection[str]
    offset_s: float  # of our clock
    is_upheld: bool | None


class ClockGuard:
    """One owner's evidence about its clock: the last round, a jump, farms' clocks and the operator's word."""

    def __init__(
        self,
        jumps: JumpDetector,
        is_disputed: Callable[[], bool] = bool,
        until_in_doubt: Callable[[], Awaitable[None]] | None = None,
    ) -> None:
        """`is_disputed` says whether the replicas' clocks have no majority, so that farms' must decide.

        `until_in_doubt` is for its owner to wait on. With none, that looks at the clock again and again.
        """
        self.is_disputed, self.until_in_doubt = is_disputed, until_in_doubt
        self.confirmed_s: float | None = None  # by `lowmere confirm-clock`
        self.jumps = jumps
        self._farm_offsets_s: dict[str, float] = {}  # each one's wall clock less our monotonic one
        self._newest_farm_s = -math.inf
        self._median_offset_s: float | None = None  # of those, until one changes
        self._verdict: _Verdict | None = None  # likewise

    def heard(self, site_id: str, wall_s: float, monotonic_s: float) -> None:
        """Note the time by a farm's clock. A farm has one vote, and NaN is none."""
        known_s, offset_s = self._farm_offsets_s.get(site_id, math.inf), wall_s - monotonic_s
        if math.isfinite(wall_s) and abs(offset_s - known_s) > SAME_S:
            if site_id not in self._farm_offsets_s:
                self._newest_farm_s = monotonic_s
            self._farm_offsets_s[site_id], self._median_offset_s, self._verdict = offset_s, None, None

    def doubt(self, now: ClockReading, settings: Settings, last_round: int, roster: Collection[str]) -> str:
        """Why no round may be opened now, for the operator to read. It is empty if one may."""
        jump_s = self.jumps.recent_jump_s(now, settings)
        skips = would_skip_rounds(last_round, settings, now.feeder_s)
        is_ahead = is_in_the_future(last_round, settings, now.feeder_s)
        is_in_doubt = jump_s or skips or is_ahead or self.is_disputed()
        if not is_in_doubt or is_confirmed(self.confirmed_s, settings, now.feeder_s):
            return ""
        gaps_s = self._gaps_s(now, roster)
        agreeing = sum(gap_s < MAX_SKEW_S for gap_s in gaps_s)
        # Farms may have jumped with us, so a large jump must also last. So must a jump back to an earlier
        # setting, since that may have been the wrong one.
        has_lasted = self.jumps.is_steady(now, settings) or not (skips or is_ahead)
        if has_lasted and self._are_most(agreeing, now, settings, roster):
            return ""
        if jump_s:
            what = f"has just jumped {'forward' if jump_s > 0 else 'back'} by {duration_in_words(jump_s)}"
        elif not (skips or is_ahead):
            what = "differs from the other replicas'"
        else:
            distance = duration_in_words(now.feeder_s - settings.start_of(last_round))
            what = f"is {distance} {'before' if is_ahead else 'past'} the start of round {last_round}"
        votes = f"of {len(roster)} farms, {agreeing} agree with it and {len(gaps_s) - agreeing} don't"
        return f"the owner's clock {what}; {votes}"

    def error_s(self, now: ClockReading) -> float:
        """How far our clock is from the middle farm's: 0 if it is close, and an interval if it is far.

        Any one farm may lie, so of two the nearer counts, and one alone does not.
        """
        offsets_s = self._farm_offsets_s.values()
        if len(offsets_s) < WITNESSES:
            gap_s = min(abs(each - now.offset_s) for each in offsets_s) if len(offsets_s) > 1 else 0.0
        else:
            if self._median_offset_s is None:
                self._median_offset_s = statistics.median(offsets_s)
            gap_s = abs(self._median_offset_s - now.offset_s)
        return INTERVAL_S if gap_s >= MAX_SKEW_S else gap_s * (gap_s >= CLOSE_S)

    def is_witnessed(self, now: ClockReading, settings: Settings) -> bool:
        """Whether enough farms have told their time to show an error, or the operator vouches for ours."""
        return len(self._farm_offsets_s) >= WITNESSES or is_confirmed(
            self.confirmed_s, settings, now.feeder_s
        )

    def has_heard_too_few(self, roster: Collection[str]) -> bool:
        """Whether too few farms have told their time for any round to publish."""
        return sum(site_id in roster for site_id in self._farm_offsets_s) < MIN_SUM

    def is_upheld(self, now: ClockReading, roster: Collection[str]) -> bool | None:
        """Whether most farms that have told their time agree with ours; None if too few say either."""
        last = self._verdict
        if not last or last.roster is not roster or abs(last.offset_s - now.offset_s) > SAME_S:
            gaps_s = self._gaps_s(now, roster)
            against = sum(gap_s >= MAX_SKEW_S for gap_s in gaps_s)
            is_told = max(against, len(gaps_s) - against) >= WITNESSES
            last = self._verdict = _Verdict(
                roster, now.offset_s, 2 * against <= len(gaps_s) if is_told else None
            )
        return last.is_upheld

    def is_out(self, now: ClockReading, settings: Settings, roster: Collection[str], rounds: float) -> bool:
        """Whether most farms' clocks differ from ours, by less than so many rounds."""
        near = sum(MAX_SKEW_S <= each < rounds * settings.round_s for each in self._gaps_s(now, roster))
        return self._are_most(near, now, settings, roster)

    def _gaps_s(self, now: ClockReading, roster: Collection[str]) -> list[float]:
        return [
            abs(each - now.offset_s) for site_id, each in self._farm_offsets_s.items() if site_id in roster
        ]

    def _are_most(self, farms: int, now: ClockReading, settings: Settings, roster: Collection[str]) -> bool:
        """After an outage many farms may stay away, so once no more are arriving, those that came decide."""
        have_gathered = now.monotonic_s >= self._newest_farm_s + settings.timings.grace_s
        return 2 * farms > len(self._gaps_s(now, roster) if have_gathered and farms >= MIN_SUM else roster)
