"""Whether a feeder meter's readings can be steered by. A meter that reads low would release too much.

Silent, late and stuck meters are plain to see. One that reads low is not, since the draw also falls when
batteries stop charging. So a sudden fall, or a reading too small to show one, only casts *doubt*: from then
on the meter may be showing just a part of the true draw. Doubt ends when the meter reads more than a low one
could, or when the farms' own summed draw bears it out. Until then it is harmless, as long as the draw would
be under the cap even if the doubt were right. Beyond that the meter is not used.
"""

import math
from typing import Literal

from lowmere.timebase import INTERVAL_S

MeterFault = Literal["silent", "late", "stuck", "fell", "unconfirmed"]

SILENT_S = 12.0  # with no new reading
LATE_S = 20.0  # from a reading's being taken until it arrives
STUCK_S = 14.0  # of one value, which a live feeder never holds
FALL = 0.72  # of the reading before: less than this casts doubt
TOO_SMALL = 0.1  # of the cap
ASSUMED_PART = 0.5  # of the true draw, where the part that the meter shows is unknown
TELLING = 0.7  # of the cap: a fall from this much says what part the meter may be showing
NEAR_CAP = 0.88  # of the cap
MOST_DRAW = 1.4  # of the cap: more than any allowance and any load together reach
PLANS_CHANGE_S = 45.0  # from the start of an interval: when batteries stop charging by their own plans
PATIENCE_S = 14.0  # for a doubted meter to prove itself, as the draw rises


class MeterGuard:
    """Judges one meter. Times are on the feeder's clock."""

    def __init__(self) -> None:
        self.measured_s, self.kw = -math.inf, math.nan  # the latest reading
        self._arrived_s = self._changed_s = -math.inf
        # While it is doubted: the range of what it may be showing of the true draw, and the latest cause.
        self._least_part, self._most_part, self._doubted_s = 1.0, ASSUMED_PART, -math.inf
        self._fell = False  # from near the cap, for no known reason
        self._risky_since_s, self._withdrawn = math.inf, False

    def note(self, now_s: float, measured_s: float, kw: float, scale_kw: float, level: float) -> None:
        """Take a reading. `scale_kw` is the higher of the cap and the usual load; `level` is the signal's."""
        if not (measured_s > self.measured_s and math.isfinite(kw)):
            return
        before_kw = self.kw if measured_s - self.measured_s <= SILENT_S else 0.0
        if kw != self.kw:
            self._changed_s = measured_s
        self.measured_s, self.kw, self._arrived_s = measured_s, kw, now_s
        if before_kw < TOO_SMALL * scale_kw:
            self._doubt(ASSUMED_PART)
        elif kw < FALL * before_kw:
            is_expected = measured_s % INTERVAL_S < PLANS_CHANGE_S or level <= 0
            self._fell |= before_kw >= NEAR_CAP * scale_kw and not is_expected
            # A small draw often falls by any part at all, and doubting each such fall in full costs too much.
            is_telling = before_kw >= TELLING * scale_kw or kw < TOO_SMALL * before_kw
            self._doubt(kw / before_kw if is_telling else ASSUMED_PART)
        if kw >= min(MOST_DRAW * self._most_part, NEAR_CAP) * scale_kw:
            self._end_doubt()
        may_be_over = self._least_part < 1 and abs(kw) >= NEAR_CAP * self._least_part * scale_kw
        is_risky = may_be_over and (level >= 1 or self._fell)
        self._risky_since_s = min(self._risky_since_s, measured_s) if is_risky else math.inf
        self._withdrawn |= measured_s - self._risky_since_s >= PATIENCE_S

    def confirm(self, interval: int) -> None:
        """The farms' summed draw bore out the meter's mean in this interval."""
        if self._doubted_s < interval * INTERVAL_S + PLANS_CHANGE_S:
            self._end_doubt()

    def is_fresh(self, now_s: float) -> bool:
        """Whether the latest reading is recent and moving, be it doubted or not."""
        return self.fault(now_s) in (None, "fell", "unconfirmed")

    def fault(self, now_s: float) -> MeterFault | None:
        """Why the latest reading must not be steered by, if it must not."""
        if not 0 <= now_s - self._arrived_s <= SILENT_S:
            return "silent"
        if self._arrived_s - self.measured_s > LATE_S:
            return "late"
        if self.measured_s - self._changed_s >= STUCK_S:
            return "stuck"
        if self._withdrawn:
            return "fell" if self._fell else "unconfirmed"
        return None

    def _doubt(self, part: float) -> None:
        """A fall to `part` may be all the meter's fault, or a halving that a rise has partly hidden."""
        self._least_part = min(self._least_part, max(part, 0.0), ASSUMED_PART)
        self._most_part, self._doubted_s = max(self._most_part, part), self.measured_s

    def _end_doubt(self) -> None:
        self._least_part, self._most_part, self._fell, self._withdrawn = 1.0, ASSUMED_PART, False, False
