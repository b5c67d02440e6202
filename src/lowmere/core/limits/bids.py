"""A farm's bids for a metered feeder's spare capacity, and the charging that the cleared price awards it.

A bid is the kW that a farm would buy in an interval at one step of a ladder of congestion prices. Whatever
its planner asks for, each is cut to a ceiling that falls as the price rises, which bounds overbidding:

    bid(step)  <= min(battery kW, ceiling(step) * claim),    ceiling(step) = BID_CEILINGS[step] * headroom
    room(step)  = min(battery kW, max(surplus, clip(bid + BID_ABSORBS * (usual - load), 0, BID_REACH * bid)))

`headroom` is the feeder's spare capacity for each kWh of its batteries, and `usual` is the farm's mean load
at that time. The secure sum adds the week's mean of load + room. The round clears at a step that may lie
between two, and a farm's award is that mix of their rooms. So the draw is the same mix of two checked sums.
After the last step comes NO_SALE, at which nothing is charged. docs/bids.md has the whole.
"""

import numpy as np
from msgspec import Struct

from lowmere.core.grid.arrays import Floats, pack, slots_from, unpack
from lowmere.core.grid.history import Week
from lowmere.core.grid.site import Site
from lowmere.core.limits import settings
from lowmere.core.limits.scales import BID_SPAN, OPEN

STEPS = len(settings.BID_PRICES)
NO_SALE = STEPS


class Bids(Struct, frozen=True):
    """One farm's bids in one round, for the BID_SPAN intervals from `first`. Arrays are packed."""

    first: int
    kw: bytes  # step x interval
    usual_kw: bytes  # by interval: its mean load over the week
    battery_kw: float

    def rooms_kw(self, load_kw: Floats) -> Floats:
        """Step x day x interval: the most that the battery may charge on days with this load."""
        bid_kw, rise_kw = unpack(self.kw).reshape(STEPS, 1, BID_SPAN), load_kw - unpack(self.usual_kw)
        room_kw = (bid_kw - settings.BID_ABSORBS * rise_kw).clip(0, settings.BID_REACH * bid_kw)
        rooms_kw: Floats = np.maximum(room_kw, -load_kw).clip(max=self.battery_kw)
        return rooms_kw

    def award_kw(self, cleared_step: float, interval: int, load_kw: float) -> float:
        """The most that the battery may charge in one of its intervals, if the farm's load is this."""
        rooms_kw = self.rooms_kw(np.full((1, BID_SPAN), load_kw))[:, 0, interval - self.first]
        return float(np.interp(cleared_step, np.arange(STEPS + 1), np.append(rooms_kw, 0.0)))


def ceilings(headroom: Floats) -> Floats:
    """Step x slot: the most that a farm may bid, in kW for each kWh of claim. The first step has no bound."""
    return np.vstack([np.full_like(headroom, OPEN), np.outer(settings.BID_CEILINGS, headroom).clip(0, OPEN)])


def bounded_bids(
    site: Site, week: Week, now: int, claim_kwh: Floats, headroom: bytes, wanted_kw: Floats
) -> Bids:
    """What the farm wants (step x interval), cut to its ceilings. `claim_kwh` is bounded, and by interval."""
    most_kw = ceilings(unpack(headroom))[:, slots_from(now)[:BID_SPAN]] * claim_kwh[:BID_SPAN]
    bid_kw = np.fmin(np.fmax(wanted_kw, 0.0), most_kw.clip(max=site.battery.kw))  # NaN counts as 0.
    usual_kw = (week.demand_kw - week.solar_kw)[:, :BID_SPAN].mean(0)
    return Bids(now, pack(bid_kw), pack(usual_kw), float(site.battery.kw))


def price_at(step: Floats) -> Floats:
    """The congestion price at these steps of the ladder, as a part of the day's mean import price."""
    return np.asarray(np.interp(step, np.arange(STEPS), settings.BID_PRICES))
