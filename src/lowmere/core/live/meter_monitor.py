"""Finds the faults of a feeder's meters: of each by itself, and of each against the others.

One meter can't show that it reads low, since the draw also falls when batteries stop charging. So the loop
steers by the highest of the meters that report, and releases awards only while two do.

    silent, late, stuck, impossible    seen in one meter's own readings        it does not count as reporting
    frozen                             it holds still while another moves      nor does this one
    higher                             far over the cap, while another is not  nor this
    lower                              it is mostly under another              it counts, but raises an alarm

If two differ and one then loses its link, the other may be the faulty one. So their difference stands:
as an offset if it stayed the same while the load moved, and otherwise as a ratio.
"""

import math
from collections import deque
from collections.abc import Collection
from itertools import pairwise
from statistics import median
from typing import Literal

from msgspec import Struct

MeterFault = Literal["silent", "late", "stuck", "impossible", "frozen", "higher", "lower"]
BY_COMPARISON = ("frozen", "higher", "lower")  # the faults that only another meter shows
BY_LINK = ("silent", "late")  # those that a sound meter has if its link fails

IMPOSSIBLE = 10  # times the feeder's usual cap
METER_ERROR = 0.01  # a sound meter's own error, as a fraction
METER_MISMATCH = 0.04  # a difference from another meter that shows a fault
SMALL_DRAW = 0.1  # of the cap: too little to judge a meter by
SILENT_S = 12.0  # with no new reading, or no new value
LATE_S = 20.0  # from a reading's being taken until it arrives; and a comparison's memory
TRIMMED_READINGS = 5  # whose trimmed mean takes out noise, and a spike at one meter
STILL = 0.0025  # of the cap: a meter that stays within this while another moves is frozen
MOSTLY = 0.5  # of the time lately: a meter that is under another for longer reads lower
MOST_DRAW = 2.0  # of the cap, or of another meter's reading: more than any feeder draws


class FeederMeterMonitor(Struct, dict=True, omit_defaults=True, eq=False):
    """Judges one meter. What a comparison showed, only another can clear. Times are on the feeder's clock."""

    under: float = 0.0  # the part of the time lately that it was under another
    left_behind_s: float = math.inf  # when another first spanned METER_MISMATCH while it held still
    is_higher: bool = False
    # By other meter that it differed from when they were last compared: its own reading then, and that one's.
    # An offset is kept as the readings at 0, which have no ratio.
    differences: dict[str, tuple[float, float]] = {}

    def __post_init__(self) -> None:
        self.measured_s, self.kw = -math.inf, math.nan  # the latest reading
        self.arrived_s = self._changed_s = self.sound_s = -math.inf  # the third: last seen with no fault
        self._unusable_s = -math.inf  # when a reading last arrived that counts as none
        self._unusable_as: MeterFault = "silent"
        self._recent: deque[tuple[float, float]] = deque(maxlen=TRIMMED_READINGS)  # time and kW
        self._period_s = math.inf  # between its last two readings
        self._compared_s = -math.inf
        self._still_s = self._still_kw = math.inf  # the reading from which it has not moved
        # each other meter's least and most since then
        self._spans_kw: dict[FeederMeterMonitor, tuple[float, float]] = {}
        self._first_differences = dict(self.differences)  # the earliest that were as far apart as those

    def note_impossible(self, now_s: float) -> None:
        """Note a reading that no feeder of this size can draw. It counts as no reading."""
        self._unusable_s, self._unusable_as = now_s, "impossible"

    def note(self, now_s: float, measured_s: float, kw: float, scale_kw: float) -> None:
        """Take a reading. `scale_kw` is the feeder's usual cap."""
        if measured_s < self.measured_s and now_s - measured_s > LATE_S:
            self._unusable_s, self._unusable_as = now_s, "late"
        if not (measured_s > self.measured_s and math.isfinite(kw)):
            return
        self._recent.append((measured_s, kw))
        self._period_s = measured_s - self.measured_s
        if kw != self.kw:
            self._changed_s = measured_s
        if self._still_kw == math.inf:
            self._still_s, self._still_kw = measured_s, kw
        elif abs(kw - self._still_kw) > STILL * scale_kw:
            self._still_s, self._still_kw = measured_s, kw
            self._spans_kw, self.left_behind_s = {}, math.inf
        self.measured_s, self.kw, self.arrived_s = measured_s, kw, now_s
        if self._is_frozen:  # From now on that holds by any clock.
            self.left_behind_s = -math.inf

    def compare(self, others: Collection["FeederMeterMonitor"], scale_kw: float) -> None:
        """Compare this meter with the others that have a fresh reading."""
        credible = [each for each in others if not each.is_higher]
        is_lower = any(is_under(self.kw, each.kw, scale_kw) for each in credible if not each._is_frozen)
        if others:
            elapsed_s, self._compared_s = min(self.measured_s - self._compared_s, SILENT_S), self.measured_s
            self.under = is_lower + (self.under - is_lower) * math.exp(-elapsed_s / LATE_S)
        if not credible:
            # Those that left it behind have failed since, so it may have been right. But if it reads less
            # than they last did, going by it would release what they had withheld.
            if self._spans_kw and all(each.is_higher or each.kw <= self.kw for each in self._spans_kw):
                self._spans_kw, self.left_behind_s = {}, math.inf
            return
        other_kw = max(each.kw for each in credible)
        if self.kw > MOST_DRAW * max(scale_kw, other_kw):
            self.is_higher = True
        elif other_kw >= SMALL_DRAW * scale_kw and not is_under(other_kw, self.kw, scale_kw):
            self.is_higher = False
        for each in credible:
            if len(each._recent) < TRIMMED_READINGS or each._recent[0][0] < self._still_s + SILENT_S:
                continue  # It may only be showing, a little later, the last move of this one.
            middle_kw = sorted(kw for _, kw in each._recent)[1:-1]
            seen_kw = (*self._spans_kw.get(each, ()), sum(middle_kw) / len(middle_kw))
            self._spans_kw[each] = min(seen_kw), max(seen_kw)
            moved_kw = max(max(seen_kw) - min(seen_kw), each._step_kw(self._period_s))
            if moved_kw >= METER_MISMATCH * scale_kw:
                self.left_behind_s = min(self.left_behind_s, each.measured_s)

    def note_difference(self, other_id: str, other: "FeederMeterMonitor", scale_kw: float) -> None:
        """Remember how it differs from a meter that has just read, in case that one's link fails."""
        since_s = max(self._returned_s, other._returned_s)  # Earlier readings are of another load.
        own_kw, other_kw = ([kw for at_s, kw in each._recent if at_s >= since_s] for each in (self, other))
        if not (own_kw and other_kw):
            return
        both_kw = median(own_kw), median(other_kw)
        if _agree(*both_kw, scale_kw):
            if abs(both_kw[0]) >= SMALL_DRAW * scale_kw:
                self.differences.pop(other_id, None)
                self._first_differences.pop(other_id, None)
        elif max(self.under, other.under) > MOSTLY or other.is_higher:
            self.differences[other_id] = self._as_offset_or_ratio(other_id, both_kw, scale_kw)

    def _as_offset_or_ratio(
        self, other_id: str, both_kw: tuple[float, float], scale_kw: float
    ) -> tuple[float, float]:
        """Two readings that differ, as `differences` keeps them. A ratio would multiply an offset."""
        (own_kw, other_kw), first = both_kw, self._first_differences
        own_then_kw, other_then_kw = first.setdefault(other_id, both_kw)
        if not _agree(own_kw + other_then_kw - own_then_kw, other_kw, scale_kw):
            first[other_id] = both_kw
        elif abs(own_kw - own_then_kw) > METER_MISMATCH * scale_kw and not (
            own_then_kw and _agree(own_kw * other_then_kw / own_then_kw, other_kw, scale_kw)
        ):
            first[other_id] = 0.0, other_then_kw - own_then_kw
            return 0.0, other_kw - own_kw
        return both_kw

    def implied_kw(self, other_id: str, scale_kw: float) -> tuple[float, float]:
        """What a meter that it differed from would read now: by their ratio, and by their difference."""
        own_kw, other_kw = self.differences[other_id]
        shifted_kw = self.kw + other_kw - own_kw
        has_ratio = abs(own_kw) > METER_MISMATCH * scale_kw
        return self.kw * other_kw / own_kw if has_ratio else shifted_kw, shifted_kw

    @property
    def is_set_aside(self) -> bool:
        """Whether a comparison has shown that it is not to be steered by."""
        return self.is_higher or self._is_frozen

    def forget_comparisons(self) -> None:
        """Forget what other meters showed about this one, since one of them has been revoked."""
        self._spans_kw, self.left_behind_s = {}, math.inf
        self.under, self.is_higher, self.differences = 0.0, False, {}
        self._first_differences = {}

    def is_fresh(self, now_s: float) -> bool:
        """Whether its own readings show no fault."""
        return self.fault(now_s) in (None, *BY_COMPARISON)

    def fault(self, now_s: float) -> MeterFault | None:
        """The gravest thing that is wrong with it, if anything is."""
        if not 0 <= now_s - self.arrived_s <= SILENT_S:
            return self._unusable_as if 0 <= now_s - self._unusable_s <= SILENT_S else "silent"
        if self.arrived_s - self.measured_s > LATE_S:
            return "late"
        if self.measured_s - self._changed_s >= SILENT_S:
            return "stuck"
        if self.is_higher:
            return "higher"
        if self._is_frozen:
            return "frozen"
        return "lower" if self.under > MOSTLY else None

    def _step_kw(self, lasting_s: float) -> float:
        """How far its last two readings both are from all the recent ones before, if they span `lasting_s`.

        The loop takes a step in load back within two readings, too soon for a trimmed mean to show it.
        """
        *before, (first_s, first_kw), (last_s, last_kw) = self._recent
        if last_s - first_s < 0.9 * lasting_s:  # A slower meter may have missed it.
            return 0.0
        before_kw = [kw for _, kw in before]
        return max(min(first_kw, last_kw) - max(before_kw), min(before_kw) - max(first_kw, last_kw))

    @property
    def _returned_s(self) -> float:
        """When its recent readings began again after a silence, if they hold one."""
        gaps = pairwise(at_s for at_s, _ in self._recent)
        return max((end_s for start_s, end_s in gaps if end_s - start_s > LATE_S), default=-math.inf)

    @property
    def _is_frozen(self) -> bool:
        return self.measured_s >= self.left_behind_s + SILENT_S


def is_under(kw: float, other_kw: float, scale_kw: float) -> bool:
    """Whether `kw` is less than `other_kw` by more than two sound meters differ."""
    return other_kw - kw > METER_MISMATCH * max(abs(kw), abs(other_kw)) + METER_ERROR * scale_kw


def _agree(kw: float, other_kw: float, scale_kw: float) -> bool:
    return not is_under(min(kw, other_kw), max(kw, other_kw), scale_kw)
