"""How much of a live sum last week shows to be only the floors of large farms' ranges.

A large farm reports no less than its floor, so an idle one raises the sum, and no live figure may show by how
much. A sum over the cap counts as load, but for the part that these two figures of last week explain:

    lift       each floor, less that farm's declared draw at this time of day
    highest    the farms' highest summed demand near this time of day, from the hourly sum

A sum of up to `highest + lift` is nothing new, and any more is new load, which may be the large farm's own.
The last hourly sum holds the true demand of the hour before it, and so settles that either way:

    under the cap               a live sum of that hour is nothing new either
    newly over the cap          the rise is taken to be the large farm's, and comes off the lift

A floor also hides export. That explains a sum only where last week's sun kept its demand under the cap.
journal/decisions/a-floor-in-the-live-sum-is-unsure.md has the trials.
"""

import numpy as np

from lowmere.core.grid.arrays import Bools
from lowmere.core.grid.history import WEEK_DAYS
from lowmere.core.grid.site import DAY
from lowmere.core.limits.reserve import FarmBounds
from lowmere.core.live.means import Intervals, last_hour

USUAL_RISE = 0.1  # by which an ordinary day's readings may pass the highest quarter-hours of its last week
CLEAR_SPARE = 2.0  # times what the mean load left of the cap. If it barely fitted, some days were over.


def explained_kw(bounds: FarmBounds, present: Bools, slot: int, cap_kw: float, summed: Intervals) -> float:
    """The part of a sum of the `present` farms that may be no overload of this cap, with losses.

    `summed` has the live sum's recent means.
    """
    return _by_idle_farms_kw(bounds, present, slot, cap_kw, summed) + _by_sun_kw(bounds, slot, cap_kw)


def _by_sun_kw(bounds: FarmBounds, slot: int, cap_kw: float) -> float:
    """A usual day's demand over the cap, as far as hidden export has been keeping the load under it."""
    if bounds.mean_load_kw is None:
        return 0.0
    with_losses = 1 + bounds.losses
    hidden_kw = (bounds.lifted_kw - bounds.floor_kw.clip(0)) @ bounds.may_export(slot)
    over_kw = (1 + USUAL_RISE) * bounds.usual_kw[:, slot].sum() - cap_kw / with_losses
    spare_kw = cap_kw / with_losses - bounds.mean_load_kw[slot]
    return with_losses * max(float(min(hidden_kw, over_kw, CLEAR_SPARE * spare_kw)), 0.0)


def _by_idle_farms_kw(
    bounds: FarmBounds, present: Bools, slot: int, cap_kw: float, summed: Intervals
) -> float:
    with_losses, usual_kw, days = 1 + bounds.losses, bounds.usual_kw[:, slot], bounds.days
    peak_kw = np.minimum(bounds.highest_kw, WEEK_DAYS * usual_kw)  # on any one day of that mean
    highest_kw = with_losses * float(days.earlier_kw[slot] if days else peak_kw.sum())
    # Once a day has been over the cap, a farm that was busy on only that day may have been the cause.
    drawn_kw = usual_kw if highest_kw <= cap_kw else peak_kw
    lift_kw = with_losses * float((bounds.floor_kw - drawn_kw).clip(0) @ present)
    seen = [(highest_kw, lift_kw)]  # a demand, and what floors added to it
    if days and lift_kw:
        last_slot = (days.taken - 1) % DAY
        earlier_kw, latest_kw = (with_losses * float(kw[last_slot]) for kw in days[1:])
        if latest_kw > max(cap_kw, (1 + USUAL_RISE) * earlier_kw):
            seen = [(highest_kw, lift_kw - (latest_kw - earlier_kw))]
        else:
            for interval, each in last_hour(summed, days.taken).items():
                demand_kw = with_losses * float(days.latest_kw[interval % DAY])
                # A sum that left room may hold charging, which would pass for a lift.
                if (
                    each.is_covered
                    and demand_kw <= cap_kw
                    and each.most_kw - each.unreserved_kw > each.cap_kw
                ):
                    seen.append((demand_kw, min(each.mean_kw - demand_kw, lift_kw)))
    return max(0.0, *(kw - max(cap_kw - (1 + USUAL_RISE) * demand_kw, 0.0) for demand_kw, kw in seen))
