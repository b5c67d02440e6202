"""What the export's loop concludes from meters that contradict each other, or the live sum.

The loop steers by the source that shows the most export: either meter, or the farms' sum. So a reversed
meter costs solar, under the alarm `meters_differ`, until the operator mends or revokes that meter.
"""

import math

from msgspec import Struct

from lowmere.core.live.meters import MeterReading
from lowmere.core.live.regulator import PERIOD_S

CLEAR_RISE = 0.1  # of the import cap: more than two meters' noise
REFUTED_S = 3600.0
TRIAL_S = 4 * PERIOD_S  # after the response time, for curtailment to show in the readings
LATE_ANSWERS = 3  # signals for which meters may still tell of an excess that the sum has shown
STEPS, EASED_IN = 5, 30  # signals: in which hidden export is sought, and in which one such step is given back


class SignDispute(Struct, omit_defaults=True):
    """Settles whether the feeder imports or exports, when one meter says each and the import is over its cap.

    The import is believed, so solar is released. If both readings then grow, the flow is an export. That
    finding lasts only while cuts bring the export under its cap, since a rise in load looks the same. If
    cuts made the readings grow instead, it is not tried again for an hour.
    """

    exports_until_s: float = 0.0
    refuted_until_s: float = 0.0
    least_gap_kw: float = math.inf
    tried_at_kw: float = math.inf

    def import_kw(
        self, now_s: float, reading: MeterReading, caps_kw: tuple[float, float], response_s: float
    ) -> float:
        """The reading that curtailment must leave room for. The caps are on import and on export."""
        (import_cap_kw, export_cap_kw), gap_kw = caps_kw, reading.kw - reading.lowest_kw
        is_mirrored = reading.lowest_kw < 0 and abs(reading.kw + reading.lowest_kw) < CLEAR_RISE * gap_kw
        trial_ends_s = now_s + response_s + TRIAL_S
        self.exports_until_s = min(self.exports_until_s, trial_ends_s)  # if the clock went back
        if now_s < self.exports_until_s:
            is_shown = -reading.lowest_kw <= export_cap_kw and reading.lowest_kw < 0
            self.tried_at_kw = math.inf if is_shown else self.tried_at_kw
        else:
            if gap_kw > self.tried_at_kw:
                self.refuted_until_s = now_s + REFUTED_S
            is_over = reading.kw > import_cap_kw and reading.lowest_kw < 0 and now_s >= self.refuted_until_s
            self.least_gap_kw = min(self.least_gap_kw, gap_kw) if is_over else gap_kw
            is_shown = is_over and is_mirrored and gap_kw > self.least_gap_kw + CLEAR_RISE * import_cap_kw
            self.tried_at_kw = gap_kw + CLEAR_RISE * import_cap_kw if is_shown else math.inf
        if is_shown:
            self.least_gap_kw, self.exports_until_s = math.inf, trial_ends_s
        return reading.lowest_kw if now_s < self.exports_until_s else reading.kw


class UnlistedExport(Struct, omit_defaults=True):
    """The export that a meter shows, and the live sum does not, such as that of a neighbour's panels.

    A meter reports none of it within the sum's reserve, and too little while the export moves. So its highest
    report is given up only slowly, and more is sought step by step while the meter reads over the cap.
    """

    kw: float = 0.0
    lasted_s: float = 0.0  # for which there has been clearly some, or none
    unshown: int = 0  # for how many signals the sum has been under the cap

    def note(
        self, is_over_cap: bool, is_shown: bool, beyond_kw: float, reserve_kw: float, clear_kw: float
    ) -> None:
        """Call it for each signal, with whether the meter, and the sum, are over the cap.

        `beyond_kw` is what the meter reads beyond the sum. Two sound meters differ by under `clear_kw`.
        """
        self.unshown = 0 if is_shown else self.unshown + 1
        # Only a meter that reads over the cap raises the estimate.
        beyond_kw = beyond_kw if is_over_cap else min(beyond_kw, self.kw)
        was_kw, step_kw, spare_kw = self.kw, reserve_kw / STEPS, self.kw - beyond_kw - reserve_kw
        if is_over_cap and self.unshown > LATE_ANSWERS and spare_kw < 0:
            self.kw += step_kw
        else:
            self.kw -= max(step_kw, spare_kw) / EASED_IN
        self.kw = max(self.kw, beyond_kw)
        has_lasted = min(self.kw, was_kw) > clear_kw or self.kw == was_kw == 0
        self.lasted_s = (self.lasted_s + PERIOD_S) * has_lasted
