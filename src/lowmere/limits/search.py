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


class LastCheck(NamedTuple):
    """What the last usable sum said about the rule's first choice. Arrays are per slot."""

    allowance: Floats
    price: Floats  # zero if the rule set none
    spare: Floats  # cap less worst-case draw and reserve, in kW per kWh of battery, like an allowance
    planned_load: Floats  # what farms plan to draw at that price, as a fraction of the cap; zero without one


class Candidates(NamedTuple):
    """What a rule asks to have checked."""

    allowances: Floats  # choice x slot, first choice first; each slot publishes the highest that passes
    price: Floats | None = None  # per slot, as a fraction of the mean tariff; asks farms for their plans


# (the line search's points as point x slot, the last check if there was one) -> what to check
Proposer = Callable[[Floats, LastCheck | None], Candidates]


def line_search(points: Floats, last: LastCheck | None) -> Candidates:
    """Offers every point of the line search."""
    return Candidates(points)


def unrestrained(points: Floats, last: LastCheck | None) -> Candidates:
    """Offers one allowance that restrains nothing, so a congested feeder refuses it."""
    return Candidates(np.full((1, DAY), OPEN))


PRICE_RATE = 0.05
MAX_EXCESS = 0.5  # of the cap: planners all jump at once, and one round's jump should not set the price
MAX_PRICE = 2.0  # where load alone is over the cap, no price is high enough


def next_price(last: LastCheck | None) -> Floats:
    """price <- max(0, price + PRICE_RATE * (planned draw / cap - 1))"""
    if last is None:
        return np.zeros(DAY)
    excess = np.clip(last.planned_load - 1, -MAX_EXCESS, MAX_EXCESS)
    return np.clip(last.price + PRICE_RATE * excess, 0, MAX_PRICE)


def priced(points: Floats, last: LastCheck | None) -> Candidates:
    """Offers a congestion price alone, by damped dual ascent on what farms plan to draw.

    A price is advice and bounds nothing, so a congested feeder's check refuses this.
    """
    return unrestrained(points, last)._replace(price=next_price(last))


def priced_line_search(points: Floats, last: LastCheck | None) -> Candidates:
    """Offers the line search, and a congestion price too."""
    return Candidates(points, next_price(last))


TOLERANCE = 0.03  # spare that a slot must keep, in the unit of an allowance
ASCENT = 0.25  # of the spare beyond the tolerance
LOWEST = -0.15  # a slot that must go lower than this is closed


def switched(points: Floats, last: LastCheck | None) -> Candidates:
    """Offers one allowance, stepped down where the last sum was too near the cap, and up elsewhere.

    This is switching, after CRPO and FedSGM, with the checked sum as the constraint. There is one candidate,
    so a single slot that fails refuses the round.
    """
    if last is None:
        return Candidates(points[-1:])
    # The draw rises by at most one unit for a unit of allowance, so neither step overshoots.
    margin = last.spare - TOLERANCE
    allowance = np.maximum(last.allowance, LOWEST) + np.where(margin < 0, margin, ASCENT * margin)
    # A closed slot is checked with no margins, so its spare says little: reopen it only with the search.
    reopened = np.where(points[-1] > LOWEST, LOWEST, CLOSED)
    allowance = np.where(allowance < LOWEST, CLOSED, np.minimum(allowance, OPEN))
    return Candidates(np.where(last.allowance > CLOSED, allowance, reopened)[None])
