"""The check of the live signal (P8): who signed it, and the most that it can have granted one farm.

In a simulation every node's uptime is the one simulated clock, so a signal's true age is read from its
`issued`, and not worked out from pongs as a farm has to. Only the owner's lease is in real seconds.
"""

import math
from bisect import bisect_left
from collections import deque
from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from msgspec.structs import astuple

from lowmere.core.grid.arrays import Bools, Floats
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.signal_messages import STEPS_PER_S, WHOLE, Signal
from lowmere.core.secagg.live.values import TICK_S
from lowmere.lab.checker.invariants import CheckReport, Invariant
from lowmere.lab.checker.versions import listed_keys, verifies
from lowmere.lab.run.history import OwnerSeen, SignalSeen

LAPSED_S = 27.0  # from its issue. A real farm samples every 3 s, so its battery has then stopped by 30 s.
BINDING_S = 25.0  # and until when it must be obeyed, less the time that the farm's last ping took
INCREMENT_LIFE_S = 12.0
CLIMB_S = 300.0  # after a lapse, from no charging to the battery's full power
DATING_S = 1200.0  # after its last ping, a farm may wait for another pong before it obeys a signal
LEASE_S = 3.0
JUST_MEASURED_S = 20  # A signal with a younger reading says that two meters have just measured its room.
_KEPT = 32


def issued_s(signal: Signal) -> float:
    """When a signal was issued, on its owner's uptime."""
    return signal.issued / STEPS_PER_S


class Broadcasts:
    """Judges the distinct signals that reached one host's farms. Give it them in order."""

    def __init__(self, owners: Sequence[OwnerSeen], report: CheckReport, is_remote: bool = False) -> None:
        self._report, self._is_remote = report, is_remote
        self._deposed_wall_s = {(owner.feeder_id, owner.fence): math.inf for owner in owners}
        for index, owner in enumerate(owners):
            for earlier in owners[:index]:
                if earlier.feeder_id == owner.feeder_id and earlier.fence < owner.fence:
                    key = earlier.feeder_id, earlier.fence
                    self._deposed_wall_s[key] = min(self._deposed_wall_s[key], owner.wall_s)
        self._now_s: list[float] = []  # rising
        self._wall_s: list[float] = []  # when the host's simulated clock was first seen to show each

    def note_time(self, now_s: float, wall_s: float) -> None:
        """Notes what the host's simulated clock showed at a real time. That dates signals in real seconds."""
        if not self._now_s or now_s > self._now_s[-1]:
            self._now_s.append(now_s)
            self._wall_s.append(wall_s)

    def see(self, event: SignalSeen, feeder_id: str, replica_list: str) -> bool:
        """Judges a signal's sender, and returns whether a farm may use the signal."""
        signal, where = event.signal, f"feeder {feeder_id}, at {event.now_s:.0f} s"
        is_valid = is_signed(feeder_id, replica_list, signal)
        self._report.expect(Invariant.SIGNAL, is_valid, "{}: its signature is bad", where)
        self.note_time(event.now_s, event.wall_s)
        if self._is_remote:
            why = "separate machines have no common clock, so owners and their meters are not recorded"
            for claim in (Invariant.LEASE, Invariant.TWO_METERS)[: 1 + signal.releases_awards]:
                self._report.set_aside(claim, 1, why)
            return is_valid
        if (deposed_wall_s := self._deposed_wall_s.get((feeder_id, signal.fence))) is None:
            # One ownership may be too short to be seen. But with none at all, the record of them is lost.
            counts = self._report.notes if self._deposed_wall_s else self._report.gaps
            counts["signals whose owner's ownership was not recorded"] += 1
            return is_valid
        # It may have been a long time on its way, but it was issued after the clock last showed less.
        before = bisect_left(self._now_s, issued_s(signal))
        issued_wall_s = self._wall_s[before - 1] if before else -math.inf
        late_s = issued_wall_s - deposed_wall_s
        example = "{}: the owner with fence {} signalled {:.1f} s after the next took over"
        self._report.expect(Invariant.LEASE, late_s <= LEASE_S, example, where, signal.fence, late_s)
        return is_valid


class Grants(NamedTuple):
    """What a farm can have been granted at each of its steps."""

    most_kw: Floats  # negative where it had to discharge
    has_award: Bools  # whether a fresh signal may have released its award
    is_measured: Bools  # and whether that may have been with room that two meters had just measured


class _Heard(NamedTuple):
    """A signal that a farm has heard, and may yet take."""

    signal: Signal
    issued_s: float
    binds_until_s: float = -math.inf  # while it can't be dated


class GrantBound:
    """An upper bound on one farm's grant, from the valid signals and pongs that it has heard since it booted.

        base  = the battery's power less the cut, and at most what the owner can have counted for it:
                its power just after the reading, plus the increments issued too late to show in that
        grant = max(0, base + increment * its kW), or its discharge and more

    A farm must take the newest signal of the owner that sent its last pong. It may take any other until that
    lapses, so the bound is then the higher of the two. All times are on one clock.
    """

    def __init__(self, battery_kw: float) -> None:
        self._battery_kw = battery_kw
        self._fence, self._pinged_s, self._doubt_s = -1, -math.inf, 0.0  # by its last pong
        self._newest: dict[int, int] = {}  # by fence: when it was issued
        self._waiting: list[_Heard] = []
        self._grant_kw, self._power_kw = 0.0, 0.0  # at the last step
        self._measured_kw = 0.0  # as this one begins
        self._samples: deque[tuple[float, float]] = deque(maxlen=_KEPT)  # time and kW, newest first
        self._increments: deque[tuple[int, float, float]] = deque(maxlen=_KEPT)  # fence, time of issue and kW
        self._binds_until_s, self._award_until_s = math.nan, -math.inf
        self._measured_until_s = -math.inf
        self._pause_s = 0  # from a lapse until the grant begins to climb

    def synchronised(self, fence: int, pinged_s: float, answered_s: float) -> None:
        """Notes a pong, by which the farm can tell the age of that owner's signals."""
        self._fence, self._pinged_s, self._doubt_s = fence, pinged_s, max(answered_s - pinged_s, 0.0)
        if self._waiting and self._waiting[-1].binds_until_s == -math.inf:
            self._waiting[-1] = self._dated(*self._waiting[-1][:2])

    def heard(self, signal: Signal, at_s: float) -> bool:
        """Notes a valid signal that was issued at `at_s`. False unless it is its owner's newest."""
        if is_new := signal.issued > self._newest.get(signal.fence, -1):
            self._newest[signal.fence] = signal.issued
            self._waiting.append(self._dated(signal, at_s))
            if signal.increment:
                self._increments.append((signal.fence, at_s, signal.increment / WHOLE * self._battery_kw))
        return is_new

    def step(self, now_s: float, power_kw: float, measured_kw: float | None = None) -> tuple[float, bool]:
        """The bounds, as in `Grants`, for a step in which the battery was set to `power_kw`.

        `measured_kw` is its true power as the step began, if it may lag or stall.
        """
        self._measured_kw = self._power_kw if measured_kw is None else measured_kw
        if math.isnan(self._binds_until_s):  # It has just booted.
            self._binds_until_s = now_s + BINDING_S
        self._samples.appendleft((now_s, self._measured_kw))
        if self._waiting:
            self._take_waiting(now_s)
        self._power_kw, most_kw = power_kw, self._grant_kw
        if now_s >= self._binds_until_s:
            climbed_s = max(now_s - self._binds_until_s - self._pause_s, 0.0)
            most_kw = max(most_kw, 0.0) + self._battery_kw * climbed_s / CLIMB_S
        return most_kw, now_s < self._award_until_s

    def _dated(self, signal: Signal, at_s: float) -> _Heard:
        if signal.fence != self._fence or at_s >= self._pinged_s + DATING_S:
            return _Heard(signal, at_s)
        return _Heard(signal, at_s, at_s + BINDING_S - self._doubt_s)

    def _take_waiting(self, now_s: float) -> None:
        # One that lapsed before it could be dated takes no other's place.
        usable = [e for e in self._waiting if e.binds_until_s > -math.inf or now_s < e.issued_s + LAPSED_S]
        if usable and now_s < (last := usable[-1]).binds_until_s:
            self._grant_kw, self._binds_until_s = self._granted_kw(last, now_s), last.binds_until_s
            self._award_until_s = self._measured_until_s = -math.inf
            self._note_release(last)
            self._waiting, self._pause_s = [], last.signal.pause_s
        self._waiting = [  # One that another has followed must not bind once that other is gone.
            each._replace(binds_until_s=min(each.binds_until_s, now_s))
            for each in self._waiting
            if now_s < each.issued_s + LAPSED_S
        ]
        for each in self._waiting:
            self._grant_kw = max(self._grant_kw, self._granted_kw(each, now_s))
            self._binds_until_s, self._pause_s = min(self._binds_until_s, now_s), 0
            self._note_release(each)

    def _note_release(self, heard: _Heard) -> None:
        if heard.signal.releases_awards:
            self._award_until_s = max(self._award_until_s, heard.issued_s + LAPSED_S)
            if heard.signal.reading_age_s < JUST_MEASURED_S:
                self._measured_until_s = max(self._measured_until_s, heard.issued_s + LAPSED_S)

    def _granted_kw(self, heard: _Heard, now_s: float) -> float:
        signal, is_in_time = heard.signal, now_s <= heard.issued_s + INCREMENT_LIFE_S
        if signal.discharge > 0:
            return min(self._measured_kw, 0.0) - signal.discharge / WHOLE * self._battery_kw
        left_kw = (1 - signal.cut / WHOLE) * self._measured_kw if signal.cut else math.inf
        base_kw = min(self._power_kw, left_kw, self._counted_kw(heard))
        return max(base_kw + is_in_time * signal.increment / WHOLE * self._battery_kw, 0.0)

    def _counted_kw(self, heard: _Heard) -> float:
        """The owner's figure for a farm is from its oldest reading's time, or whole ticks later."""
        signal, least_kw = heard.signal, math.inf
        early_s = heard.issued_s + BINDING_S - heard.binds_until_s  # The farm may date it so much earlier.
        own = signal.fence, heard.issued_s
        others = [(at_s, kw) for fence, at_s, kw in self._increments if (fence, at_s) != own]
        for age_s in range(signal.reading_age_s, -1, -int(TICK_S)):
            read_s, shown_kw = heard.issued_s - age_s, list[float]()
            for sampled_s, measured_kw in self._samples:
                if sampled_s <= read_s - early_s:
                    break
                shown_kw = [*shown_kw, measured_kw] if sampled_s <= read_s else [measured_kw]
            since_s = read_s - signal.response_s - 1 / STEPS_PER_S
            unshown_kw = sum(kw for at_s, kw in others if since_s < at_s)
            least_kw = min(least_kw, max(shown_kw, default=math.inf) + unshown_kw)
        return least_kw

    def over(
        self, times_s: Floats, battery_kw: Floats, arrivals: Sequence[tuple[int, Signal]]
    ) -> tuple[Grants, list[Signal]]:
        """The bounds at each step, and the signals that were new. An arrival has the steps before it."""
        bounds, new, left = [], [], list(reversed(arrivals))
        for index, step in enumerate([*zip(times_s.tolist(), battery_kw.tolist(), strict=True), None]):
            while left and left[-1][0] <= index:
                _, signal = left.pop()
                new += [signal] * self.heard(signal, issued_s(signal))
            bounds += [(*self.step(*step), step[0] < self._measured_until_s)] if step else []
        most_kw, has_award, is_measured = np.reshape(bounds, (-1, 3)).T
        return Grants(most_kw, has_award > 0, is_measured > 0), new


@lru_cache(2**16)  # since one process reads several hosts
def is_signed(feeder_id: str, replica_list: str, signal: Signal) -> bool:
    """Whether a listed replica signed the signal for this feeder."""
    body = encode((feeder_id, *astuple(signal)[:-3], *[signal.binding] * (signal.binding is not None)))
    return any(verifies(key, signal.signature, b"lowmere signal" + body) for key in listed_keys(replica_list))
