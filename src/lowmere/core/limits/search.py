"""Which allowances a round tries: a line search from the one expected to meet the cap, in every slot at once.

Nothing here decides what is safe. A poor guess only costs saving, since the inequality judges every point.
A rule proposes its own candidates with a `Proposer`; the line search is checked under every rule.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from lowmere.core.grid.arrays import Floats, pack, unpack
from lowmere.core.grid.site import DAY
from lowmere.core.limits import settings
from lowmere.core.limits.fleet_bounds import Group
from lowmere.core.limits.scales import CLOSED, OPEN

POINTS = 3  # of the line search


class SearchCentre(NamedTuple):
    """Where the last check found the cap. Arrays are by slot."""

    allowance: Floats  # expected to meet `cap_kw`
    cap_kw: Floats
    # A point that was seen on the curve of the draw. The allowance alone can't say how far under the cap a
    # roomy feeder is, because the curve is flat once every battery is at full power.
    seen_allowance: Floats
    seen_kw: Floats


def expected_allowance(centre: bytes, cap_kw: Floats, batteries: Group) -> Floats:
    """By slot, the allowance that a packed `SearchCentre` expects to meet `cap_kw`."""
    was, cap_kw = SearchCentre(*unpack(centre).reshape(-1, DAY)), unpack(pack(cap_kw))
    raised = was.allowance + (cap_kw - was.cap_kw) / max(batteries.kwh, 1.0)
    lowered = np.minimum(was.allowance, _moved(was.seen_allowance, cap_kw - was.seen_kw, batteries))
    return np.where(cap_kw < was.cap_kw, lowered, raised)


def search_points(expected: Floats, cap_kw: Floats, batteries: Group, noise_kw: float) -> Floats:
    """The allowances to try, as point x slot: the one `expected`, one just below it, and one far below."""
    far_kw = np.maximum(settings.FAR_STEP * cap_kw, settings.FAR_NOISES * noise_kw)
    steps = np.array([0 * cap_kw, settings.NEAR_STEP * cap_kw, far_kw]) / max(batteries.kwh, 1.0)
    points: Floats = np.maximum(expected, settings.LOWEST_CENTRE) - steps
    return points.clip(CLOSED, OPEN)


def next_centre(points: Floats, total_kw: Floats, cap_kw: Floats, batteries: Group) -> bytes:
    """The packed `SearchCentre` where the totals at the points (point x slot, in kW) would cross the cap.

    It follows the slope from the lowest point to the two near ones, whose mean has less noise than either.
    """
    near, near_kw, kwh = points[:2].mean(0), total_kw[:2].mean(0), max(batteries.kwh, 1.0)
    slope = ((near_kw - total_kw[-1]) / (near - points[-1]).clip(1e-9)).clip(settings.LEAST_SLOPE * kwh, kwh)
    crossing = near + (cap_kw - near_kw) / slope
    below = _moved(points[-1], cap_kw - total_kw[-1], batteries)
    crossing = np.where(total_kw.min(0) > cap_kw, np.minimum(crossing, below), crossing)
    return pack(SearchCentre(crossing.clip(CLOSED, OPEN), cap_kw, near, near_kw))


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
