"""The congestion price that the farms learn together, by dual ascent on their summed plans.

    price <- clip(FADE * price + STEP * (planned - USABLE * room) / cap, 0, MOST)

There is one for each slot, as a part of the mean import price. Nobody pays it. Plans add it to the cost of
charging from the grid, and training uses it as the penalty on charging beyond a farm's own part of the room.
journal/decisions/learning-the-price.md has the trials.
"""

from lowmere.core.grid.arrays import Floats

STEP = 0.3
USABLE = 0.9  # of the room: plans that fill more are cut, since awards go unused and load varies
FADE = 0.99  # a round, so that a price lasts only while plans keep overloading its slot
MOST = 1.0


def overload(planned_kw: Floats, room_kw: Floats, cap_kw: float) -> Floats:
    """By how much what the farms plan to take passes the usable room, as a part of the cap from -1 to 1."""
    return ((planned_kw - USABLE * room_kw) / cap_kw).clip(-1, 1)


def dual_ascent(price: Floats, overload: Floats) -> Floats:
    """The next prices, given each slot's `overload`."""
    return FADE * price + STEP * overload
