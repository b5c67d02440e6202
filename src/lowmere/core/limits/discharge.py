"""What holds a cap that the load alone would pass: the discharge that a sum requires, or else the shares.

Farms keep to their scaled shares under a cut in the cap until a sum shows how much discharge it needs.
The sum fills in doubted readings, so that discharge binds only a farm with no fresh live signal.
A round with no sum shows nothing, so it leaves both as they were. Arrays are by slot.
"""

import numpy as np

from lowmere.core.grid.arrays import Floats, pack, unpack
from lowmere.core.grid.site import DAY
from lowmere.core.grid.tariff import RoundInputs, caps_kw
from lowmere.core.limits.envelope import ALL_ZERO
from lowmere.core.limits.state import LastSum
from lowmere.core.limits.unsummed import Unsummed
from lowmere.core.secagg.keepers import MIN_SUM

DISCHARGE_GAIN = 2.0  # times the excess is asked for, since some batteries are empty


def required_discharge(load_kw: Floats, cap_kw: Floats) -> Floats:
    """The part of its import that each battery must take on, for this measured load."""
    part: Floats = (DISCHARGE_GAIN * (load_kw - cap_kw) / load_kw.clip(1e-9)).clip(0, 1)
    return part


def standing_sum(
    last: LastSum | None, outlook: RoundInputs, load_kw: Floats | None, unsummed: Unsummed, farms: int
) -> LastSum:
    """What stands after a round of so many installed `farms` that summed `load_kw`, or had no sum.

    What is `unsummed` asks for no discharge, so where it would overfill a cut, the sum has not checked that.
    """
    cap_kw = caps_kw(outlook)
    last = last or LastSum(ALL_ZERO, pack(np.full(DAY, outlook.nominal_cap_kw)))
    if load_kw is None:
        if farms >= MIN_SUM:
            return last
        load_kw = np.zeros(DAY)  # It can never have a sum, so peaks are all the evidence that there is.
        # Nor may a lower usual cap keep its farms to their shares for good.
        last = LastSum(ALL_ZERO, pack(unpack(last.checked_cap_kw).clip(max=outlook.nominal_cap_kw)))
    # Load that needed discharge is not gone just because some of its farms are absent.
    was_kw, checked_kw = unpack(last.load_kw), unpack(last.checked_cap_kw)
    load_kw = np.where(was_kw > checked_kw, was_kw.clip(load_kw, load_kw + unsummed.most_kw), load_kw)
    left_kw = (1 - required_discharge(load_kw, cap_kw)) * load_kw + unsummed.declared_kw
    return LastSum(pack(load_kw), pack(np.where(left_kw <= cap_kw, cap_kw, np.maximum(checked_kw, cap_kw))))
