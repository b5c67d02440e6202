"""Candidate allowances: a line search around the one expected to meet the cap, in every slot at once.

A rule proposes its candidates with a `Proposer`. The line search is checked under every rule.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from lowmere.grid.arrays import Floats
from lowmere.grid.site import DAY
from lowmere.limits.fleet_bounds import Group
from lowmere.limits.scales import CLOSED, OPEN

# Highest first, in units of how far the checked sum moves from one round to the next.
OFFSETS = np.array([1.5, -0.5, -3.0, -14.0])
BOLD_OFFSETS = np.array([1.0, -2.0, -7.0])  # and a fourth point, from `with_low_point`
LOWEST_CENTRE = -0.15  # below this hardly any farm is under its import limit
DAMPING = 0.5


class SearchCentre(NamedTuple):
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


def search_points(
    centre: Floats, cap_kw: Floats, farms: int, kwh: float, offsets: Floats = OFFSETS
) -> Floats:
    """The allowances to try around `centre`, as point x slot, highest first."""
    unit = max(0.002, 0.07 / math.sqrt(max(farms, 1))) * cap_kw / kwh
    points: Floats = np.maximum(centre, LOWEST_CENTRE) + unit * offsets[:, None]
    return points.clip(CLOSED, OPEN)


def with_low_point(points: Floats) -> Floats:
    """`points`, and one that lets farms draw no more than their baselines.

    After a jump in load it may be the only one to pass, and the bold allowance is then raised from it.
    """
    return np.vstack([points, np.clip(2 * points[-1] - points[0], CLOSED, 0.0)])


def highest_passing(allowances: Floats, passes: np.ndarray) -> np.ndarray:
    """In each slot, the row of the highest allowance that passed; the last row if none did."""
    rows: np.ndarray = np.where(passes, allowances, -np.inf).argmax(0)
    return np.where(passes.any(0), rows, len(allowances) - 1)


def next_centre(
    centre: Floats, points: Floats, drawn_kw: Floats, cap_kw: Floats, batteries: Group
) -> SearchCentre:
    """Where the draw at the search points (point x slot, kW with reserve) would cross the cap.

    The draw rises by at most the batteries' kWh per unit of allowance, so a step on that slope from the point
    nearest to the cap never overshoots. Small moves are mostly the sum's noise, and are damped.
    """
    spare_kw, slots = cap_kw - drawn_kw, np.arange(DAY)
    all_pass, all_fail = (spare_kw >= 0).all(0), (spare_kw < 0).all(0)
    # When all points agree, the draw may be flat there and the nearest says little: step from the end.
    rows = np.select([all_pass, all_fail], [0, len(points) - 1], np.abs(spare_kw).argmin(0))
    point, spare_kw = points[rows, slots], spare_kw[rows, slots]
    crossing = np.where(
        all_fail, _moved(point, spare_kw, batteries), point + spare_kw / max(batteries.kwh, 1)
    )
    small = np.abs(crossing - centre) < points[0] - points[2]
    moved = np.where(small, centre + DAMPING * (crossing - centre), crossing)
    return SearchCentre(moved.clip(LOWEST_CENTRE, OPEN), cap_kw, point, drawn_kw[rows, slots])


def _moved(allowance: Floats, by_kw: Floats, batteries: Group) -> Floats:
    """An allowance at which the draw is at most about `by_kw` higher; `by_kw` may be negative.

    Going down, the steepest slope is the rash one to assume. So that step follows the curve of what the
    batteries could charge, and crosses its flat part at once.
    """
    kwh, wanted_kw = max(batteries.kwh, 1.0), batteries.charging_kw(allowance) + by_kw
    steepest = allowance + by_kw / kwh
    along_curve = batteries.allowance_for(wanted_kw) + wanted_kw.clip(max=0) / kwh
    return np.where(by_kw < 0, np.minimum(steepest, along_curve), steepest)


# From the line search's points (point x slot) to the allowances that a rule offers (choice x slot, first
# choice first). Each slot publishes the highest of them that passes the check.
Proposer = Callable[[Floats], Floats]


def line_search(points: Floats) -> Floats:
    """Offers every point of the line search."""
    return points


def unrestrained(points: Floats) -> Floats:
    """Offers one allowance that restrains nothing, so a congested feeder refuses it."""
    return np.full((1, DAY), OPEN)
