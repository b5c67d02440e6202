"""The fallback allowance: what a farm may charge once it has missed a round.

A cut-off farm can't hear of a temporary cap, so its fallback is fitted under a cap that may yet come:

    firm cap = min(FALLBACK_CAP_FRACTION * nominal cap, any cap already announced)
"""

import numpy as np

from lowmere.grid.arrays import Floats
from lowmere.grid.tariff import RoundInputs, caps_kw
from lowmere.limits import settings
from lowmere.limits.reserve import highest_within
from lowmere.limits.scales import CLOSED

FALLBACK_CAP_FRACTION = 0.5  # of the nominal cap: the deepest cut that needs nobody to hear of it
FALLBACK_PART = 0.6  # of the allowance; the rest is for load that grows while nobody can be told
FALLBACK_SPARE = 0.05  # of the nominal cap


def fallback_allowance(outlook: RoundInputs, safe: Floats, load_kw: Floats, kwh: float) -> Floats:
    """By slot, from the `safe` allowance, the feeder's load with idle batteries, and all batteries' kWh."""
    firm_kw = np.minimum(caps_kw(outlook), FALLBACK_CAP_FRACTION * outlook.nominal_cap_kw)
    firm_kw -= FALLBACK_SPARE * outlook.nominal_cap_kw
    headroom_kw = firm_kw - highest_within(load_kw, settings.ROUTINE_SLACK)
    fallback = np.minimum(FALLBACK_PART * safe, headroom_kw / max(kwh, 1.0))
    return np.where(fallback > 0, fallback, CLOSED)
