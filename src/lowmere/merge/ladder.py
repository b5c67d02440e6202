"""The ladder: a few allowances around the one expected to meet the cap, tried in every slot at once."""

import math

import numpy as np

from lowmere.battery.physics import DAY
from lowmere.battery.policy import CLOSED, OPEN, Floats

# Bold to cautious, in units of how far the checked sum moves from one round to the next.
RUNGS = np.array([1.5, -0.5, -3.0, -14.0])
LOWEST_AIM = -0.15  # below this hardly any farm is under its ceiling
DAMPING = 0.5


def rungs(aim: Floats, cap_kw: float, farms: int, kwh: float) -> Floats:
    unit = max(0.002, 0.07 / math.sqrt(max(farms, 1))) * cap_kw / kwh
    ladder: Floats = np.maximum(aim, LOWEST_AIM) + unit * RUNGS[:, None]
    return ladder.clip(CLOSED, OPEN)


def highest_passing(allowances: Floats, passes: np.ndarray) -> np.ndarray:
    """In each slot, the row of the highest allowance that passed; the last row if none did."""
    rows: np.ndarray = np.where(passes, allowances, -np.inf).argmax(0)
    return np.where(passes.any(0), rows, len(allowances) - 1)


def next_aim(aim: Floats, ladder: Floats, spare_kw: Floats, kwh: float) -> Floats:
    """Where the rungs' spare kW would cross zero.

    The draw rises by at most `kwh` per unit of allowance, so a step on that slope from the rung nearest
    to the cap never overshoots. Small moves are mostly the sum's noise, and are damped.
    """
    nearest, slots = np.abs(spare_kw).argmin(0), np.arange(DAY)
    crossing = ladder[nearest, slots] + spare_kw[nearest, slots] / kwh
    # When all rungs agree, the draw is flat there and the nearest says little: step from the end.
    crossing = np.where((spare_kw >= 0).all(0), ladder[0] + spare_kw[0] / kwh, crossing)
    crossing = np.where((spare_kw < 0).all(0), ladder[-1] + spare_kw[-1] / kwh, crossing)
    small = np.abs(crossing - aim) < ladder[0] - ladder[2]
    moved: Floats = np.where(small, aim + DAMPING * (crossing - aim), crossing)
    return moved.clip(LOWEST_AIM, OPEN)
