"""The room that a cap keeps for batteries that answer a step in load late.

See journal/decisions/batteries-with-long-timeouts.md, and measurements/the-largest-step-that-is-held.md.
"""

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.time import INTERVAL_S

LARGEST_STEP = 0.6  # of the cap: the step in load that must be held at any moment (L2)
PROMPT_S = 9.0  # the response time up to which the regulator's own margin holds that step


def slow_reserve_kw(response_s: float, cap_kw: float) -> float:
    """What to keep free of an interval's mean, for a step that slow batteries answer too late."""
    return LARGEST_STEP * cap_kw * max(response_s - PROMPT_S, 0.0) / INTERVAL_S


def overrun_reserve_kw(battery_kw: Floats, overrun_s: Floats, cap_kw: float) -> float:
    """What to keep free of an interval's mean, for batteries that no cut can stop until their timeouts.

    Their controllers may all die as load steps up, too late in the interval for any of it to be given back.
    """
    most_kw_s = LARGEST_STEP * cap_kw * float(overrun_s.max(initial=0))
    return min(float(battery_kw @ overrun_s), most_kw_s) / INTERVAL_S
