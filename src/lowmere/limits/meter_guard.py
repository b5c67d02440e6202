"""Whether a feeder meter's readings can be steered by. A meter that reads low would release too much.

Silent, late and stuck meters are plain to see. One that reads low is not, since the draw also falls when
batteries stop charging. So a sudden fall, or a reading too small to show one, only casts *doubt*: from then
on the meter may be showing just a part of the true draw. Doubt ends when the meter reads more than a low one
could, or when the farms' own summed draw bears it out. Until then it is harmless, as long as the draw would
be under the cap even if the doubt were right. Beyond that the meter is not used.

The farms' draw is compared only with the highest meter, so one that stays under another is not used either.
"""

import math
from typing import Literal

from lowmere.timebase import INTERVAL_S

MeterFault = Literal["silent", "late", "stuck", "impossible", "fell", "lower", "unconfirmed"]

SILENT_S = 12.0  # with no new reading
LATE_S = 20.0  # from a reading's being taken until it arrives
STUCK_S = 14.0  # of one value, which a live feeder never holds
IMPOSSIBLE = 10  # times the feeder's usual cap
FALL = 0.72  # of the reading before, or of the highest in FALL_S: less than this casts doubt
FALL_S = 5.0  # A meter that averages spreads a sudden failure over several readings.
AGREEING = 0.94  # of another meter's reading
COMPARABLE = 0.25  # of the cap: at a smaller draw, two meters need not agree
TOO_SMALL = 0.1  # of the cap
ASSUMED_PART = 0.5  # of the true draw, where the part that the meter shows is unknown
TELLING = 0.7  # of the cap: a fall from this much says what part the meter may be showing
NEAR_CAP = 0.88  # of the cap
MOST_DRAW = 1.4  # of the cap: more than any allowance and any load together reach
PLANS_CHANGE_S = 45.0  # from the start of an interval: when batteries stop charging by their own plans
TAKEOVER_S = 40.0  # from the first reading: when the last owner's signal may lapse, and the draw fall
PATIENCE_S = 14.0  # for a doubted meter to prove itself, as the draw rises


class MeterGuard:
    """Judges one meter. Times are on the feeder's clock."""

    def __init__(self) -> None:
        self.measured_s, self.kw = -math.inf, math.nan  # the latest reading
        self._arrived_s = self._changed_s = -math.inf
        self._first_s = math.inf
        # The parts of the true draw that it may be showing. Each is True once it has become a risk.
        self._suspected: dict[float, bool] = {}
        self._doubted_s, self._risky_since_s = -math.inf, math.inf
        self._fell = False  # from near the cap, for no known reason
        self._recent: list[tuple[float, float]] = []  # readings of the last FALL_S
        self._fall_s = -math.inf  # when the last fall was first seen
        # Whether it reads less than another meter, and since when every comparison has said otherwise.
        self._is_lower, self._turning_since_s = False, math.inf
        self._impossible_s = -math.inf  # when such a reading last arrived

    def inherit(self, now_s: float, fault: MeterFault | None) -> None:
        """Keep the last owner's finding that the meter may read low, which its readings no longer show."""
        if fault == "lower":
            self._is_lower, self._doubted_s = True, now_s
        elif fault in ("fell", "unconfirmed"):
            self._suspected[FALL] = True  # the part that is hardest to rule out
            self._fell, self._doubted_s = self._fell or fault == "fell", now_s

    def note_impossible(self, now_s: float) -> None:
        """A reading came that no feeder of this size can draw. It counts as none."""
        self._impossible_s = now_s

    def note(self, now_s: float, measured_s: float, kw: float, scale_kw: float, level: float) -> None:
        """Take a reading. `scale_kw` is the higher of the cap and the usual load; `level` is the signal's."""
        if not (measured_s > self.measured_s and math.isfinite(kw)):
            return
        before_kw = self.kw if measured_s - self.measured_s <= SILENT_S else 0.0
        self._recent = [each for each in self._recent if measured_s - each[0] <= FALL_S]
        high_kw = max([before_kw, *(each_kw for _, each_kw in self._recent)])
        if kw != self.kw:
            self._changed_s = measured_s
        self.measured_s, self.kw, self._arrived_s = measured_s, kw, now_s
        self._first_s = min(self._first_s, measured_s)
        # Such a fall is doubted as one just before the takeover is, which this owner would not have seen.
        is_by_takeover = kw < FALL * before_kw and measured_s < self._first_s + TAKEOVER_S
        if before_kw < TOO_SMALL * scale_kw or is_by_takeover:
            self._suspect(ASSUMED_PART)
        elif kw < FALL * high_kw:
            if measured_s - self._fall_s >= FALL_S:
                is_expected = measured_s % INTERVAL_S < PLANS_CHANGE_S or level <= 0
                self._fell |= high_kw >= NEAR_CAP * scale_kw and not is_expected
                self._fall_s = measured_s
            self._suspect(ASSUMED_PART)  # A rise at the same moment may have hidden part of a halving.
            # A small draw often falls by any part at all, and doubting each such fall in full costs too much.
            if high_kw >= TELLING * scale_kw or kw < TOO_SMALL * high_kw:
                self._suspect(round(max(kw / high_kw, 0.0), 2))
        self._recent.append((measured_s, kw))
        self._weigh(kw / max(scale_kw, 1.0), level)

    def compare(self, other_kw: float, scale_kw: float) -> None:
        """Hold the latest reading against the highest of the other sound meters."""
        is_lower = self.kw < AGREEING * other_kw if other_kw >= COMPARABLE * scale_kw else None
        if is_lower is None or is_lower == self._is_lower:
            self._turning_since_s = math.inf
        else:
            self._turning_since_s = min(self._turning_since_s, self.measured_s)
            if self.measured_s - self._turning_since_s >= PATIENCE_S:
                self._is_lower, self._turning_since_s = is_lower, math.inf
        if self._is_lower:  # A round's mean is then the other's, and says nothing of this one.
            self._doubted_s = self.measured_s

    def confirm(self, interval: int) -> None:
        """The farms' summed draw bore out the meter's mean in this interval."""
        if self._doubted_s < interval * INTERVAL_S + PLANS_CHANGE_S:
            self._suspected, self._fell, self._is_lower = {}, False, False

    def is_fresh(self, now_s: float) -> bool:
        """Whether the latest reading is recent and moving, be it doubted or not."""
        return self.fault(now_s) in (None, "fell", "lower", "unconfirmed")

    def fault(self, now_s: float) -> MeterFault | None:
        """Why the latest reading must not be steered by, if it must not."""
        if not 0 <= now_s - self._arrived_s <= SILENT_S:
            return "impossible" if 0 <= now_s - self._impossible_s <= SILENT_S else "silent"
        if self._arrived_s - self.measured_s > LATE_S:
            return "late"
        if self.measured_s - self._changed_s >= STUCK_S:
            return "stuck"
        if self._is_lower:
            return "lower"
        if any(self._suspected.values()):
            return "fell" if self._fell else "unconfirmed"
        return None

    def _suspect(self, part: float) -> None:
        self._suspected.setdefault(part, False)
        self._doubted_s = self.measured_s

    def _weigh(self, of_cap: float, level: float) -> None:
        """Drop each suspicion that this reading refutes, and mark those that have put the cap at risk."""
        self._suspected = {
            part: is_a_risk
            for part, is_a_risk in self._suspected.items()
            if of_cap < min(max(MOST_DRAW * part, TOO_SMALL / 2), NEAR_CAP)
        }
        self._fell &= bool(self._suspected)
        over = [part for part in self._suspected if abs(of_cap) >= NEAR_CAP * part]
        is_risky = over and (level >= 1 or self._fell)
        self._risky_since_s = min(self._risky_since_s, self.measured_s) if is_risky else math.inf
        if self.measured_s - self._risky_since_s >= PATIENCE_S:
            self._suspected |= dict.fromkeys(over, True)
