"""A farm's side of a congestion price, which it adds to its tariff. Safety never rests on it."""

import numpy as np

from lowmere.grid.arrays import Floats, unpack
from lowmere.grid.site import DAY


def congested(tariff: tuple[Floats, Floats], price: bytes, first: int) -> tuple[Floats, Floats]:
    """Import and export prices from interval `first`, with a policy's congestion `price` added.

    Both rise, because a kW exported relieves the feeder as much as a kW not imported.
    """
    if not price:
        return tariff
    bought, sold = tariff
    extra = np.abs(bought).mean() * unpack(price)[(first + np.arange(len(bought))) % DAY]
    return bought + extra, sold + extra
