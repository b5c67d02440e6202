"""The bold allowance: what farms may charge while a live signal holds the feeder's real draw under its cap.

It is checked on the week as it was, with no demand margin and no spread, since the signal answers for those:

    bold(t) = the highest  candidate + (cap - summed draw - reserve) / the feeder's battery kWh

over the open candidates that pass, firm ones included. It is at least the firm allowance.

Arrays are per slot, or candidate x slot.
"""

from typing import NamedTuple

import numpy as np

from lowmere.grid.arrays import Floats
from lowmere.grid.site import DAY
from lowmere.limits.scales import CLOSED, OPEN
from lowmere.limits.search import highest_passing

ROUNDING = 0.001  # of the cap: left unused, since allowances and sums are stored in 32 bits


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
