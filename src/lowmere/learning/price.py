"""The congestion price that the farms learn together, by dual ascent on their summed plans.

    price <- clip(FADE * price + STEP * (planned charging - USABLE * room) / cap, 0, MOST)

There is one for each slot, as a part of the mean import price. Nobody pays it. Plans add it to the cost of
charging beyond a farm's own part of the room, and training uses it as the penalty on such charging.
journal/learning-the-price.md has the trials.
"""

import zlib
from functools import lru_cache

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR

STEP = 0.3
USABLE = 0.9  # of the room: plans that fill more are cut, since awards go unused and load varies
FADE = 0.99  # a round, so that a price lasts only while plans keep overloading its slot
MOST = 1.0
DITHER = 0.1  # the most by which one farm's price differs from the feeder's


def overload(planned_kw: Floats, room_kw: Floats, cap_kw: float) -> Floats:
    """By how much the farms' planned charging passes the usable room, as a part of the cap from -1 to 1."""
    return ((planned_kw - USABLE * room_kw) / cap_kw).clip(-1, 1)


def dual_ascent(price: Floats, overload: Floats) -> Floats:
    """The next prices, given each slot's `overload`."""
    return FADE * price + STEP * overload


def dithered(price: Floats, site_id: str) -> Floats:
    """The prices as one farm sees them. If all saw the same, all would move to the same cheapest hour."""
    return price + np.minimum(np.maximum(_dither(site_id), -price), price)


@lru_cache(maxsize=2048)
def _dither(site_id: str) -> Floats:
    rng = np.random.default_rng(zlib.crc32(site_id.encode()))
    return rng.uniform(-DITHER, DITHER, DAY // INTERVALS_PER_HOUR).repeat(INTERVALS_PER_HOUR)
