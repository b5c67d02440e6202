"""What the export's loop concludes from meters that contradict each other, or the live sum.

As for import, it goes by the witness that shows the most: either meter, or the farms' sum. But shedding for
a reversed meter would never end. So a meter that alone shows an export is set aside if shedding adds to it.
"""

import math
from typing import NamedTuple

from lowmere.core.live.meter_monitor import METER_MISMATCH
from lowmere.core.live.meters import MeterReading
from lowmere.core.live.regulator import PERIOD_S

CLEAR_RISE = 0.1  # of the import cap: more than two meters' noise
REFUTED_S = 3600.0
TRIAL_S = 4 * PERIOD_S  # after the response time, for curtailment to show in the readings
LEAST_CLEAR = 0.03  # of the larger cap: more than one step in a checking meter's answer
NEARLY_FULL = 0.7  # of the import cap: shedding is paced by the room left, and may then never show clearly
SET_ASIDE_S = 0.0, 0.0, 300.0, REFUTED_S  # by the failed trials in a row
BELIEVED_S = 300.0  # between the trials of a meter that does not fail them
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
            self._least_gap_kw, self._exports_until_s = math.inf, now_s + response_s + TRIAL_S
        return reading.lowest_kw if self.is_export(now_s) else reading.kw

    def is_export(self, now_s: float) -> bool:
        """Whether released solar has lately made both readings grow."""
        return now_s < self._exports_until_s


class LoneExport(NamedTuple):
    """An export that only one meter shows."""

    meter_id: str
    kw: float
    is_opposed: bool = False  # The farms' sum shows an import of about that size.


class _Failures(NamedTuple):
    in_a_row: int = 0
    until_s: float = -math.inf  # up to which time, and between which exports, its meter is set aside
    least_kw: float = 0.0
    most_kw: float = 0.0


class _Trial(NamedTuple):
    since_s: float  # when solar was first shed for it, or then released
    before: LoneExport
    rise_kw: float | None = None  # under the shedding, once that has shown


class SheddingTrials:
    """Sets a meter aside if an export over the cap, which it alone shows, grows when solar is shed.

    A trial sheds solar and then releases it, and fails only if both steps go the wrong way. It takes two
    failures in a row, so a true export must rise and fall twice, in step with them, to fail a sound meter.
    A reading that stays is no evidence unless the farms oppose it, since they may have had nothing to shed.
    """

    def __init__(self) -> None:
        self._trial: _Trial | None = None
        self._untried: LoneExport | None = None
        self._failed: dict[str, _Failures] = {}  # by meter, if its last trial ended with a release
        self._believed_until_s: dict[str, float] = {}

    @property
    def is_releasing(self) -> bool:
        """Whether the signal must release all solar, for a trial."""
        return bool(self._trial and self._trial.rise_kw is not None)

    def is_set_aside(self, now_s: float, meter_id: str, export_kw: float) -> bool:
        """Whether a meter is not believed when it shows this export."""
        _, until_s, least_kw, most_kw = self._failed.get(meter_id, _Failures())
        return now_s < until_s and least_kw <= export_kw < most_kw

    def note_reading(
        self, now_s: float, shown: LoneExport | None, caps_kw: tuple[float, float], lag_s: float
    ) -> None:
        """Call it before each signal. The caps are the larger and the export's. A signal shows in `lag_s`."""
        rating_kw, cap_kw = caps_kw
        shown = shown if shown and shown.kw > cap_kw else None
        if self._trial and now_s >= self._trial.since_s + lag_s:
            since_s, before, rise_kw = self._trial
            has_waited = now_s >= since_s + lag_s + TRIAL_S  # as slow inverters need, for either step
            clear_kw = max(METER_MISMATCH * before.kw, LEAST_CLEAR * rating_kw)
            if not shown or shown.meter_id != before.meter_id:
                self._believe(before.meter_id, now_s)
            elif rise_kw is not None:
                # It looks only twice, since a changing flow would be back by chance at one of many looks.
                is_back = now_s < since_s + lag_s + PERIOD_S and shown.kw < before.kw + clear_kw / 2
                if has_waited or is_back or rise_kw <= clear_kw:
                    self._judge(self._trial, shown.kw, clear_kw, cap_kw)
            elif abs(rise_kw := shown.kw - before.kw) > clear_kw or has_waited:
                before = before._replace(is_opposed=before.is_opposed or shown.is_opposed)
                is_suspect = rise_kw > clear_kw or before.is_opposed or before.meter_id not in self._failed
                if is_suspect and rise_kw >= -clear_kw:
                    self._trial = _Trial(now_s, before, rise_kw)
                else:
                    self._believe(before.meter_id, now_s + BELIEVED_S)
        is_believed = shown and now_s < self._believed_until_s.get(shown.meter_id, -math.inf)
        is_settled = is_believed or (shown and self.is_set_aside(now_s, *shown[:2]))
        self._untried = None if self._trial or is_settled else shown

    def note_shedding(self, now_s: float, of_import_cap: float = 0.0) -> None:
        """Note that the signal sheds solar. A nearly full import cap opposes that, and wins."""
        if self._untried:
            self._trial = _Trial(now_s, self._untried._replace(is_opposed=of_import_cap > NEARLY_FULL))

    def _judge(self, trial: _Trial, after_kw: float, clear_kw: float, cap_kw: float) -> None:
        """End a trial whose release has shown."""
        released_s, before, rise_kw = trial
        assert rise_kw is not None
        last, left_kw, self._trial = self._failed.get(before.meter_id), after_kw - before.kw, None
        in_a_row = last.in_a_row if last and released_s < last.until_s + BELIEVED_S else 0
        if before.is_opposed:
            has_failed = left_kw < rise_kw + clear_kw / 2
        else:
            has_failed = rise_kw > clear_kw and left_kw < rise_kw - clear_kw / 2
        # The second trial begins at a release too, so it must end where it began.
        if has_failed and (in_a_row != 1 or abs(left_kw) < max(rise_kw / 2, clear_kw)):
            # If the reading stayed, shedding may have lowered it unseen. So near the cap it is believed.
            exports_kw = 0.0 if rise_kw > clear_kw else cap_kw + clear_kw, after_kw + 2 * clear_kw
            until_s = released_s + SET_ASIDE_S[in_a_row := min(in_a_row + 1, len(SET_ASIDE_S) - 1)]
            self._failed[before.meter_id] = _Failures(in_a_row, until_s, *exports_kw)
        elif last and not last.in_a_row:
            self._believe(before.meter_id, released_s + BELIEVED_S)
        else:
            self._failed[before.meter_id] = _Failures()

    def _believe(self, meter_id: str, until_s: float) -> None:
        self._failed.pop(meter_id, None)
        self._trial, self._believed_until_s[meter_id] = None, until_s


class UnlistedExport:
    """The export that a meter shows, and the live sum does not, such as that of a neighbour's panels.

    It tells none of it within the sum's reserve, and too little while the export moves. So the most that
    it told is given up only slowly, and more is sought step by step while it reads over the cap.
    """

    def __init__(self, clear_kw: float) -> None:
        """`clear_kw` is more than two sound meters differ by."""
        self._clear_kw = clear_kw
        self.kw, self._unshown = 0.0, 0  # and for how many signals the sum has been under the cap
        self.lasted_s = 0.0  # for which there has been clearly some, or none

    def note(self, is_over_cap: bool, is_shown: bool, told_kw: float, reserve_kw: float) -> None:
        """Call it for each signal, with whether the meter, and the sum, are over the cap.

        `told_kw` is what it reads beyond the sum, if it says.
        """
        self._unshown = 0 if is_shown else self._unshown + 1
        told_kw = told_kw if is_over_cap else min(told_kw, self.kw)  # Only that word is put to the test.
        was_kw, step_kw, untold_kw = self.kw, reserve_kw / STEPS, self.kw - told_kw - reserve_kw
        if is_over_cap and self._unshown > LATE_ANSWERS and untold_kw < 0:
            self.kw += step_kw
        else:
            self.kw -= max(step_kw, untold_kw) / EASED_IN
        self.kw = max(self.kw, told_kw)
        has_lasted = min(self.kw, was_kw) > self._clear_kw or self.kw == was_kw == 0
        self.lasted_s = (self.lasted_s + PERIOD_S) * has_lasted
