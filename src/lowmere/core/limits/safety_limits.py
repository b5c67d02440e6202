"""What an outcome asks of batteries besides an allowance: a scale for their shares, and discharge."""

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR
from lowmere.core.grid.tariff import RoundInputs, caps_kw
from lowmere.core.limits import settings
from lowmere.core.limits.inequality import Terms


def share_scale(outlook: RoundInputs) -> Floats:
    """The part of its share that a farm keeps in each slot: below 1 under a temporary cap."""
    return caps_kw(outlook).clip(0) / outlook.nominal_cap_kw if outlook.nominal_cap_kw else np.zeros(DAY)


def required_discharge(
    cap_kw: Floats,
    hearing_kw: Floats,
    idle: Terms,
    hearing_kwh: float,
    unsure_kw: Floats,
    stale_kw: Floats | float = 0.0,
) -> Floats:
    """By slot, the part of its import that each battery must take on, where the feeder would be over its cap.

    `hearing_kw` and `hearing_kwh` are the load and batteries of the farms in the sum, which will hear this
    outcome. `idle` has the terms when they don't charge. Discharge has two uses: to cancel absent farms'
    charging, which prevents a breach, and to shave load that is over the cap by itself. If the batteries are
    too small for both, they only cancel. So too for load beyond a listing, which rests on one farm's word,
    and for `unsure_kw`: load that may be there, but is not in `idle`.

    `stale_kw` is the part of that charging which is reserved in case checked farms miss this outcome. It is
    cancelled too, but no energy is kept for a day of it: such farms are absent or informed in the next round.
    """
    over_kw = hearing_kw + idle.reserve_kw - (1 - settings.LEAST_ONE_OFF) * cap_kw
    cancelling_kw = (over_kw + unsure_kw).clip(0, idle.absent_charging_kw)
    over_kw = np.maximum(over_kw - idle.over_listing_kw, cancelling_kw)
    lasting_kw = np.minimum(cancelling_kw, idle.absent_charging_kw - stale_kw)
    if lasting_kw.sum() / INTERVALS_PER_HOUR > settings.DISCHARGEABLE * hearing_kwh:
        over_kw = cancelling_kw
    part: Floats = settings.DISCHARGE_GAIN * over_kw / np.maximum(hearing_kw, 1e-9)
    return part.clip(0, 1)
