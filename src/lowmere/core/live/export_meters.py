"""What the export's loop concludes from meters that contradict each other, or the live sum."""

import math

from lowmere.core.live.meters import MeterReading
from lowmere.core.live.regulator import PERIOD_S

CLEAR_RISE = 0.1  # of the import cap: more than two meters' noise
REFUTED_S = 3600.0
LATE_ANSWERS = 3  # signals for which meters may still tell of an excess that the sum has shown
STEPS, EASED_IN = 5, 30  # signals: in which hidden export is sought, and in which one such step is given back


class SignDispute:
    """Settles whether the feeder imports or exports, when one meter says each and the import is over its cap.

    The import is believed, so solar is released. If both readings then grow, the flow is an export. That
    finding lasts only while cuts bring the export under its cap, since a rise in load looks the same. If
    cuts made the readings grow instead, it is not tried again for an hour.
    """

    def __init__(self) -> None:
        self._least_gap_kw, self._exports_until_s = math.inf, -math.inf
        self._tried_at_kw, self._refuted_until_s = math.inf, -math.inf

    def import_kw(
        self, now_s: float, reading: MeterReading, caps_kw: tuple[float, float], response_s: float
    ) -> float:
        """The reading that curtailment must leave room for. The caps are on import and on export."""
        (import_cap_kw, export_cap_kw), gap_kw = caps_kw, reading.kw - reading.lowest_kw
        is_mirrored = reading.lowest_kw < 0 and abs(reading.kw + reading.lowest_kw) < CLEAR_RISE * gap_kw
        if now_s < self._exports_until_s:
            is_shown = -reading.lowest_kw <= export_cap_kw and reading.lowest_kw < 0
            self._tried_at_kw = math.inf if is_shown else self._tried_at_kw
        else:
            if gap_kw > self._tried_at_kw:
                self._refuted_until_s = now_s + REFUTED_S
            is_over = reading.kw > import_cap_kw and reading.lowest_kw < 0 and now_s >= self._refuted_until_s
            self._least_gap_kw = min(self._least_gap_kw, gap_kw) if is_over else gap_kw
            is_shown = is_over and is_mirrored and gap_kw > self._least_gap_kw + CLEAR_RISE * import_cap_kw
            self._tried_at_kw = gap_kw + CLEAR_RISE * import_cap_kw if is_shown else math.inf
        if is_shown:
            self._least_gap_kw, self._exports_until_s = math.inf, now_s + response_s + 4 * PERIOD_S
        return reading.lowest_kw if now_s < self._exports_until_s else reading.kw


class UnlistedExport:
    """The export that two meters show, and the live sum does not, such as that of a neighbour's panels.

    They tell none of it within the sum's reserve, and too little while the export moves. So the most that
    they told is given up only slowly, and more is sought step by step while they read over the cap.
    """

    def __init__(self) -> None:
        self.kw, self._unshown = 0.0, 0  # and for how many signals the sum has been under the cap

    def note(self, is_over_cap: bool, is_shown: bool, told_kw: float, reserve_kw: float) -> None:
        """Call it for each signal, with whether the meters, and the sum, are over the cap.

        `told_kw` is what they read beyond the sum, if they say.
        """
        self._unshown = 0 if is_shown else self._unshown + 1
        step_kw, untold_kw = reserve_kw / STEPS, self.kw - told_kw - reserve_kw
        if is_over_cap and self._unshown > LATE_ANSWERS and untold_kw < 0:
            self.kw += step_kw
        else:
            self.kw -= max(step_kw, untold_kw) / EASED_IN
        self.kw = max(self.kw, told_kw)
