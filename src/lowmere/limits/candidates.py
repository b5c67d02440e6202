"""The ladder: a few allowances around the one expected to meet the cap, tried in every slot at once."""

import math
from typing import NamedTuple

import numpy as np

from lowmere.grid.site import DAY
from lowmere.limits.fleet_bounds import Group
from lowmere.protocol.policy import CLOSED, OPEN, Floats

# Bold to cautious, in units of how far the checked sum moves from one round to the next.
RUNGS = np.array([1.5, -0.5, -3.0, -14.0])
LOWEST_AIM = -0.15  # below this hardly any farm is under its ceiling
DAMPING = 0.5


class Aim(NamedTuple):
    """Where the last check found the cap. Arrays are per slot."""

    allowance: Floats  # expected to meet `cap_kw`
    cap_kw: Floats
    # A point that was seen on the curve of the draw. The allowance alone can't say how far under the cap a
    # roomy feeder is, because the curve is flat once every battery is at full power.
    seen_allowance: Floats
    seen_kw: Floats

    def under(self, cap_kw: Floats, batteries: Group) -> Floats:
        """The allowance expected to meet another cap."""
        raised = self.allowance + (cap_kw - self.cap_kw) / max(batteries.kwh, 1.0)
        lowered = np.minimum(self.allowance, _moved(self.seen_allowance, cap_kw - self.seen_kw, batteries))
        return np.where(cap_kw < self.cap_kw, lowered, raised)


def rungs(aim: Floats, cap_kw: Floats, farms: int, kwh: float) -> Floats:
    unit = max(0.002, 0.07 / math.sqrt(max(farms, 1))) * cap_kw / kwh
    ladder: Floats = np.maximum(aim, LOWEST_AIM) + unit * RUNGS[:, None]
    return ladder.clip(CLOSED, OPEN)


def highest_passing(allowances: Floats, passes: np.ndarray) -> np.ndarray:
    """In each slot, the row of the highest allowance that passed; the last row if none did."""
    rows: np.ndarray = np.where(passes, allowances, -np.inf).argmax(0)
    return np.where(passes.any(0), rows, len(allowances) - 1)


def next_aim(aim: Floats, ladder: Floats, drawn_kw: Floats, cap_kw: Floats, batteries: Group) -> Aim:
    """Where the draw at the rungs (rung x slot, reserve included) would cross the cap.

    The draw rises by at most the batteries' kWh per unit of allowance, so a step on that slope from the rung
    nearest to the cap never overshoots. Small moves are mostly the sum's noise, and are damped.
    """
    spare_kw, slots = cap_kw - drawn_kw, np.arange(DAY)
    all_pass, all_fail = (spare_kw >= 0).all(0), (spare_kw < 0).all(0)
    # When all rungs agree, the draw may be flat there and the nearest says little: step from the end.
    rows = np.select([all_pass, all_fail], [0, len(ladder) - 1], np.abs(spare_kw).argmin(0))
    rung, spare_kw = ladder[rows, slots], spare_kw[rows, slots]
    crossing = np.where(all_fail, _moved(rung, spare_kw, batteries), rung + spare_kw / max(batteries.kwh, 1))
    small = np.abs(crossing - aim) < ladder[0] - ladder[2]
    moved = np.where(small, aim + DAMPING * (crossing - aim), crossing)
    return Aim(moved.clip(LOWEST_AIM, OPEN), cap_kw, rung, drawn_kw[rows, slots])


def _moved(allowance: Floats, by_kw: Floats, batteries: Group) -> Floats:
    """An allowance at which the draw is at most about `by_kw` higher; `by_kw` may be negative.

    Going down, the steepest slope is the rash one to assume. So that step follows the curve of what the
    batteries could charge, and crosses its flat part at once.
    """
    kwh, wanted_kw = max(batteries.kwh, 1.0), batteries.charging_kw(allowance) + by_kw
    steepest = allowance + by_kw / kwh
    along_curve = batteries.allowance_for(wanted_kw) + wanted_kw.clip(max=0) / kwh
    return np.where(by_kw < 0, np.minimum(steepest, along_curve), steepest)
