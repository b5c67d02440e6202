"""The check of the live signal (P8): what owners sent, and which of it a farm could use or had to obey.

In a simulation every node's uptime is the one simulated clock, so a signal's true age is read from its
`issued_s`, and not worked out from pongs as a farm has to. Only the lease is in real seconds.
"""

import math
from bisect import bisect_left
from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.messages import Pong, Signal
from lowmere.core.protocol.outcome import Outcome
from lowmere.lab.checker.invariants import CheckReport, Invariant
from lowmere.lab.checker.versions import listed_keys, verifies
from lowmere.lab.plant.feeder_meter import STEP_S
from lowmere.lab.run.history import OwnerSeen, SignalSeen

LAPSED_S = 30.0  # from its issue, by when a signal must have stopped steering the battery
BINDING_S = 20.0  # and until when it must be obeyed, less the time that the farm's last ping took
DATING_S = 1200.0  # after its last ping, a farm may wait for another pong before it obeys a signal
LEASE_S = 3.0
WHOLE_FROM = 1023 / 1024  # A higher level takes nothing from charging while it is fresh.


class Broadcasts:
    """Judges the distinct signals that reached one host's farms. Give it them in order."""

    def __init__(self, owners: Sequence[OwnerSeen], report: CheckReport) -> None:
        self._report = report
        self._deposed_wall_s = {(owner.feeder_id, owner.fence): math.inf for owner in owners}
        for index, owner in enumerate(owners):
            for earlier in owners[:index]:
                if earlier.feeder_id == owner.feeder_id and earlier.fence < owner.fence:
                    key = earlier.feeder_id, earlier.fence
                    self._deposed_wall_s[key] = min(self._deposed_wall_s[key], owner.wall_s)
        self._now_s: list[float] = []  # rising
        self._wall_s: list[float] = []  # when the host's simulated clock was first seen to show each

    def see(self, event: SignalSeen, feeder_id: str, replica_list: str) -> bool:
        """Judges a signal's sender, and returns whether a farm may use the signal."""
        signal, where = event.signal, f"feeder {feeder_id}, round {event.signal.round}"
        is_signed = _is_signed(feeder_id, replica_list, signal)
        is_valid = is_signed and (signal.level is None or -1 <= signal.level <= 1)
        example = "{}: level {}, and its signature is {}"
        self._report.expect(
            Invariant.SIGNAL, is_valid, example, where, signal.level, "good" if is_signed else "bad"
        )
        if not self._now_s or event.now_s > self._now_s[-1]:
            self._now_s.append(event.now_s)
            self._wall_s.append(event.wall_s)
        if (deposed_wall_s := self._deposed_wall_s.get((feeder_id, signal.fence))) is None:
            # One ownership may be too short to be seen. But with none at all, the record of them is lost.
            counts = self._report.notes if self._deposed_wall_s else self._report.gaps
            counts["signals whose owner's ownership was not recorded"] += 1
            return is_valid
        # It may have been a long time on its way, but it was issued after the clock last showed less.
        before = bisect_left(self._now_s, signal.issued_s)
        issued_wall_s = self._wall_s[before - 1] if before else -math.inf
        late_s = issued_wall_s - deposed_wall_s
        example = "{}: the owner with fence {} signalled {:.1f} s after the next took over"
        self._report.expect(Invariant.LEASE, late_s <= LEASE_S, example, where, signal.fence, late_s)
        return is_valid


class Levels(NamedTuple):
    """The signal at each of a farm's steps; NaN where there is none."""

    usable: Floats  # the highest level of the bold allowance that the farm could go by
    binding: Floats  # the level that it had to go by: of the firm allowance, where none is usable


class HeardSignals:
    """The valid signals and the pongs that one farm has heard since it booted.

    The newest signal of the owner that sent the last pong replaces all before it, a withdrawal too. A farm
    may use another owner's before that owner's pong has come, but need not.
    """

    def __init__(self) -> None:
        self._pong: Pong | None = None
        self._newest: dict[int, Signal] = {}  # by fence
        self._dated: Signal | None = None  # of the last owner from which it has both a signal and a pong
        self._undated: Signal | None = None
        self._binds_until_s = -math.inf

    def synchronised(self, pong: Pong) -> None:
        """Notes a pong, by which the farm can tell the age of that owner's signals."""
        if pong.echo_s is None:
            return
        self._pong = pong
        if self._undated and self._undated.fence == pong.fence:
            self._date(self._undated, pong)

    def heard(self, signal: Signal) -> None:
        """Notes a valid signal, unless the farm has a newer one from the same owner."""
        newest = self._newest.get(signal.fence, signal)
        if (signal.issued_s, signal.round) < (newest.issued_s, newest.round):
            return
        signal = self._newest[signal.fence] = max(
            newest, signal, key=lambda each: (each.issued_s, each.round)
        )
        if self._pong and self._pong.fence == signal.fence:
            self._date(signal, self._pong)
        else:
            self._undated = signal

    def levels(
        self, times_s: Floats, arrivals: Sequence[tuple[int, Signal]], outcome: Outcome | None
    ) -> Levels:
        """The signal's levels at each of `times_s`. An arrival is the steps before it, and the signal."""
        held = np.empty((len(arrivals) + 1, 7))
        held[0] = self._held(outcome)
        for row, (_, signal) in enumerate(arrivals, 1):
            self.heard(signal)
            held[row] = self._held(outcome)
        rows = np.searchsorted([before for before, _ in arrivals], np.arange(len(times_s)), "right")
        dated, dated_bold, dated_s, undated, undated_bold, undated_s, binds_until_s = held[rows].T
        usable = np.fmax(
            np.where(times_s + STEP_S <= dated_s + LAPSED_S, dated_bold, np.nan),
            np.where(times_s + STEP_S <= undated_s + LAPSED_S, undated_bold, np.nan),
        )
        return Levels(usable, np.where((times_s < binds_until_s) & np.isnan(undated), dated, np.nan))

    def _date(self, signal: Signal, pong: Pong) -> None:
        assert pong.echo_s is not None
        self._dated, self._undated = signal, None
        doubt_s = max(pong.uptime_s - pong.echo_s, 0.0)
        is_due = signal.issued_s < pong.echo_s + DATING_S
        self._binds_until_s = signal.issued_s + BINDING_S - doubt_s if is_due else -math.inf

    def _held(self, outcome: Outcome | None) -> tuple[float, ...]:
        return *_level_of(self._dated, outcome), *_level_of(self._undated, outcome), self._binds_until_s


def _level_of(signal: Signal | None, outcome: Outcome | None) -> tuple[float, float, float]:
    """The level of a signal for this outcome, that again unless it is firm only, and its time of issue."""
    if not signal or signal.level is None or not outcome:
        return math.nan, math.nan, -math.inf
    is_bound = signal.round == outcome.round and signal.version == outcome.version
    level = math.nan if not is_bound else 1.0 if signal.level > WHOLE_FROM else signal.level
    return level, math.nan if signal.firm_only else level, signal.issued_s


@lru_cache(2**16)  # since one process reads several hosts
def _is_signed(feeder_id: str, replica_list: str, signal: Signal) -> bool:
    dated = signal.round, signal.version, signal.fence, signal.issued_s
    body = encode((feeder_id, *dated, signal.level, signal.firm_only))
    return any(verifies(key, signal.signature, b"lowmere signal" + body) for key in listed_keys(replica_list))
