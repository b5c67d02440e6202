"""A farm's bids for the feeder's room, and the charging that the cleared price awards it.

A bid is the kW that a farm would buy in an interval at one step of a ladder of congestion prices. Whatever
its planner asks for, each is cut to a ceiling that falls as the price rises, which bounds overbidding:

    bid(step)  <= min(battery kW, CEILINGS[step] * headroom * claim)
    room(step)  = min(battery kW, max(surplus, clip(bid + absorbs * (usual - load), 0, REACH * bid)))

`headroom` is the last outcome's room for each kWh of battery, and `usual` is the farm's mean load at that
time. The secure sum adds the week's mean of load + room. The round clears at a step that may lie between two,
and a farm's award is that mix of their rooms. So the draw is the same mix of two checked sums. After the last
step comes NO_SALE, at which nothing is charged. See docs/concepts/bids.md and journal/decisions/bids.md.
"""

import numpy as np
from msgspec import Struct

from lowmere.core.grid.arrays import Floats, pack, slots_from, unpack
from lowmere.core.grid.history import Week
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR, Site
from lowmere.core.limits.scales import BID_SPAN, OPEN

# The ladder's prices, as parts of the day's mean import price. At the first a farm bids its battery's whole
# kW. At the next three it bids for energy that is to be bought in 15, 30 and 60 minutes.
PRICES = np.array([0.0, 0.0, 0.0, 0.0, 0.03, 0.1, 0.2, 0.35, 0.5, 0.7])
STEPS = NO_SALE = len(PRICES)
# The part of the expected congestion price that is added to each. Without it, an hour that is always dear
# clears where the ceilings are lowest, and they share its room instead of the bids.
LIFTS = np.linspace(0, 1, STEPS).clip(max=0.5)
# The most that a farm may bid at each price but the first, in even shares of the headroom. They bound what
# a farm gains by overbidding: see journal/decisions/a-fair-share-of-the-room.md.
CEILINGS = 4.0, 2.4, 1.8, 1.55, 1.4, 1.3, 1.2, 1.0, 0.8
YIELDS = 0.09  # of its day's saving: the most that a farm gives up in an hour, by bidding under a ceiling
ABSORBS = 0.75  # the part of a rise in the farm's load that comes off its award, on an ordinary day
UNUSUAL = 0.02  # of the cap, beyond noise: by how much demand differs on a day that is plainly light or heavy
REACH = 4.0  # times its bid: the most that a fall in its load can raise the award to
PRICE_GAIN = 0.3  # the weight of the newest day in an hour's usual price


class Bids(Struct, frozen=True):
    """One farm's bids in one round, for the BID_SPAN intervals from `first`. Arrays are packed."""

    first: int
    kw: bytes  # step x interval
    usual_kw: bytes  # by interval: its mean load over the week
    battery_kw: float
    planned_kw: bytes = b""  # by slot: the charging that it plans for the coming day
    absorbs: float = ABSORBS

    def rooms_kw(self, load_kw: Floats) -> Floats:
        """Step x day x interval: the most that the battery may charge on days with this load."""
        bid_kw, rise_kw = unpack(self.kw).reshape(STEPS, 1, BID_SPAN), load_kw - unpack(self.usual_kw)
        room_kw = np.minimum(np.maximum(bid_kw - self.absorbs * rise_kw, 0), REACH * bid_kw)
        rooms_kw: Floats = np.minimum(np.maximum(room_kw, -load_kw), self.battery_kw)
        return rooms_kw

    def award_kw(self, cleared_step: float, interval: int, load_kw: float) -> float:
        """The most that the battery may charge in one of its intervals, if the farm's load is this."""
        rooms_kw = self.rooms_kw(np.full((1, BID_SPAN), load_kw))[:, 0, interval - self.first]
        return float(np.interp(cleared_step, np.arange(STEPS + 1), np.append(rooms_kw, 0.0)))


def absorbs_for(excess_kw: float, cap_kw: float, noise_kw: float) -> float:
    """The part of a change in a farm's load that moves its award, while demand is so far above the usual.

    On a light day it is 1, so a farm keeps the draw that was checked. On a heavy one it is 0, so it keeps the
    charging that was checked, and the live loop takes off only what doesn't fit. Either fits the week's mean.
    """
    sure_kw = np.sign(excess_kw) * max(abs(excess_kw) - noise_kw, 0.0)
    return float(np.interp(sure_kw / max(cap_kw, 1.0), (-UNUSUAL, 0.0, UNUSUAL), (1.0, ABSORBS, 0.0)))


def ceilings(headroom: Floats) -> Floats:
    """Step x interval: the most that a farm may bid, in kW for each kWh of claim."""
    return np.vstack([np.full_like(headroom, OPEN), np.outer(CEILINGS, headroom).clip(0, OPEN)])


def most_bids_kw(site: Site, now: int, claim_kwh: Floats, headroom: Floats) -> Floats:
    """Step x interval: the most that this farm may bid."""
    most_kw: Floats = ceilings(headroom[slots_from(now)[:BID_SPAN]]) * claim_kwh[:BID_SPAN]
    return most_kw.clip(max=site.battery.kw)


def bounded_bids(
    site: Site, week: Week, now: int, claim_kwh: Floats, headroom: Floats, wanted_kw: Floats
) -> Bids:
    """What the farm wants (step x interval), cut to its ceilings. `claim_kwh` is bounded, and by interval."""
    bid_kw = np.fmin(np.fmax(wanted_kw, 0.0), most_bids_kw(site, now, claim_kwh, headroom))  # NaN is 0.
    usual_kw = (week.demand_kw - week.solar_kw)[:, :BID_SPAN].mean(0)
    return Bids(now, pack(bid_kw), pack(usual_kw), float(site.battery.kw))


def lowest_step(spare_kw: Floats) -> Floats:
    """By interval, the lowest step that leaves room to spare; NO_SALE if none does.

    `spare_kw` has a row for each step and for NO_SALE. The first that fits is mixed with the one before it.
    """
    fitting, columns = (spare_kw >= 0).argmax(0), np.arange(BID_SPAN)
    left_kw, over_kw = spare_kw[fitting, columns], -spare_kw[fitting - 1, columns]
    part = np.divide(left_kw, left_kw + over_kw, out=np.zeros(BID_SPAN), where=fitting > 0)
    return np.where((spare_kw >= 0).any(0), fitting - part, NO_SALE)


def at_step(rows: Floats, step: Floats) -> Floats:
    """By interval, the mix of two rows that a step stands for. There is one for each step and for NO_SALE."""
    return np.array([np.interp(step[i], np.arange(STEPS + 1), rows[:, i]) for i in range(BID_SPAN)])


def ladder(expected_price: Floats) -> Floats:
    """Step x interval: the prices that are bid at. All prices are parts of the day's mean import price."""
    return np.asarray(PRICES[:, None] + np.outer(LIFTS, expected_price))


def price_at(step: Floats, expected_price: Floats | float = 0.0) -> Floats:
    """The `ladder`'s price at these steps."""
    price, lift = (np.interp(step, np.arange(STEPS), each) for each in (PRICES, LIFTS))
    return np.asarray(price + lift * expected_price)


def with_price(usual_price: bytes, step: Floats, now: int) -> bytes:
    """The packed fading mean of each slot's price, with that of the hour that has cleared at these steps."""
    price, hour = unpack(usual_price) if usual_price else np.zeros(DAY), slots_from(now)[:INTERVALS_PER_HOUR]
    price[hour] += PRICE_GAIN * (price_at(step[:INTERVALS_PER_HOUR]).mean() - price[hour])
    return pack(price)
