"""The bold allowance: what farms may charge while a live signal holds the feeder's real draw under its cap.

It is checked on the week as it was, with no demand margin and no spread, since the signal answers for those:

    bold(t) = the highest  candidate + (cap - summed draw - reserve) / the feeder's battery kWh

over the open candidates that pass, firm ones included. It is at least the firm allowance.

Arrays are per slot, or candidate x slot.
"""

from typing import NamedTuple

import numpy as np

from lowmere.alarms import Alarm
from lowmere.grid.arrays import Floats, unpack
from lowmere.grid.site import DAY, INTERVALS_PER_HOUR
from lowmere.limits.scales import CLOSED, OPEN
from lowmere.limits.search import highest_passing
from lowmere.limits.state import CheckState

ROUNDING = 0.001  # of the cap: left unused, since allowances and sums are stored in 32 bits


class Metering(NamedTuple):
    """What the owner knows of its feeder's meters when a round is decided."""

    measured_kw: Floats  # the mean draw in each of the four intervals before the round; NaN where unknown
    is_reading: bool = True  # False once too few meters have reported for a long time
    alarms: tuple[Alarm, ...] = ()
    is_in_the_sum: bool = True  # the farms' own draw in those intervals, as it is only in a first attempt
    revoked: tuple[str, ...] | None = None  # the feeder's revoked meters; None if the owner has not heard


UNMEASURED = Metering(np.full(INTERVALS_PER_HOUR, np.nan))


class FeedbackInputs(NamedTuple):
    """What the last round decided for the live loop. Arrays are in kW."""

    idle_kw: Floats  # the feeder's expected draw with idle batteries
    span_kw: Floats  # what batteries could add to that under the bold allowance
    beyond_firm_kw: Floats  # the part of the span that needs a signal
    firm_span_kw: Floats  # the span under the firm allowance; only for show
    correction: float  # by which readings are multiplied, since the meter may read low
    is_trusted: bool  # False while the farms' summed draw shows the meter to be far too low

    def room_kw(self, slot: int) -> tuple[float, float]:
        """What batteries could add to the draw in this slot under the firm allowance, and under the bold."""
        return float(self.firm_span_kw[slot]), float(self.span_kw[slot])

    def firm_level(self, slot: int) -> float:
        """The level at which batteries charge as much as under the firm allowance, with no signal."""
        firm_kw, bold_kw = self.room_kw(slot)
        return firm_kw / bold_kw if bold_kw > firm_kw else 1.0

    @classmethod
    def of(cls, state: CheckState) -> "FeedbackInputs | None":
        """None until a round has been checked with a meter."""
        if not state.live_rows:
            return None
        idle_kw, span_kw, beyond_firm_kw, firm_span_kw = unpack(state.live_rows).reshape(-1, DAY)
        meter = state.reconciliation
        trust = meter.correction, not meter.short_kw
        return cls(idle_kw, span_kw, beyond_firm_kw, firm_span_kw, *trust)


class CheckedAllowance(NamedTuple):
    """An allowance, and what the check found for it."""

    allowance: Floats
    summed_kw: Floats
    reserve_kw: Floats


def bold_choice(
    candidates: CheckedAllowance,
    firm: CheckedAllowance,
    cap_kw: Floats,
    checked_kwh: float,
    absent_kwh: float,
) -> CheckedAllowance:
    """In each slot, the highest allowance that a candidate shows to fit, or `firm` if that is no lower.

    A farm's draw rises by at most its battery's kWh for each unit of allowance. So an open candidate that
    passes can be raised until that bound fills the cap. The sum's noise then costs only its own kW, and
    not the gap to the next candidate.
    """
    spare_kw = cap_kw - candidates.summed_kw - candidates.reserve_kw
    passes = (spare_kw >= 0) & (candidates.allowance > CLOSED)
    rise = (spare_kw - ROUNDING * cap_kw).clip(0) / max(checked_kwh + absent_kwh, 1.0)
    raised = (candidates.allowance + rise).clip(max=OPEN).astype(np.float32).astype(np.float64)
    rise = raised - candidates.allowance
    bounds = raised, candidates.summed_kw + rise * checked_kwh, candidates.reserve_kw + rise * absent_kwh
    rows, slots = highest_passing(raised, passes), np.arange(DAY)
    is_bolder = passes[rows, slots] & (raised[rows, slots] > firm.allowance)
    return CheckedAllowance(
        *(np.where(is_bolder, new[rows, slots], old) for new, old in zip(bounds, firm, strict=True))
    )
