"""The rounded peaks that a farm reports, from which a farm that is not in the sum is reserved for."""

import math
from collections.abc import Callable

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.history import Week
from lowmere.core.grid.site import DAY
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.limits.load_jumps import demand_after_jumps, highest_rise_kw
from lowmere.core.limits.scales import DAY_PARTS

# Peaks are rounded to a power of this, in kW. An exact one would move each day by a seventh of a reading.
PEAK_GRAIN = 1.1
MOST_ROUNDED_DOWN = math.sqrt(PEAK_GRAIN)  # a true peak is at most this many times the reported one
# What a jump adds is of single hours, not of a week. So it is rounded up to a power of this, in kW.
JUMP_GRAIN = 2.0


def reported_peaks_kw(week: Week, outlook: RoundInputs, import_kw: float = math.inf) -> Floats:
    """The highest of the week's mean demand in each of DAY_PARTS, and no less than any jump adds, in kW.

    They go in the clear (P5), so a rise is kept for a day, and doesn't show when its load ends. Rounding it
    up stops at `import_kw`: a farm that reports more is named, and reserved for in every round.
    """
    cap_kw, slot = outlook.nominal_cap_kw, outlook.now % DAY
    usual_kw = _peaks_kw(week.demand_kw, slot)
    true_kw = _peaks_kw(demand_after_jumps(week.demand_kw, cap_kw), slot)
    rise_kw = highest_rise_kw(week.demand_kw, cap_kw)
    jump_kw = np.maximum(true_kw - usual_kw, rise_kw)
    # A rise is found for a day and then kept for one, so the last two days may have it already.
    before_kw = np.minimum(usual_kw, _peaks_kw(week.demand_kw[:-2], slot))
    most_kw = np.maximum(true_kw, before_kw + rise_kw).clip(min=import_kw)
    peaks_kw = np.minimum(usual_kw + _rounded(jump_kw, JUMP_GRAIN, np.ceil), most_kw)
    return _rounded(peaks_kw, PEAK_GRAIN, np.round)


def _peaks_kw(demand_kw: Floats, slot: int) -> Floats:
    peaks_kw: Floats = np.roll(demand_kw.mean(0), slot).reshape(DAY_PARTS, -1).max(1)
    return peaks_kw


def _rounded(kw: Floats, grain: float, to_whole: Callable[[Floats], Floats]) -> Floats:
    return np.where(kw > 0, grain ** to_whole(np.log(kw.clip(min=1.0)) / math.log(grain)), 0.0)
