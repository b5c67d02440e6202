"""The public range of each value that a farm adds to the secure sum, and its rounding to a level in it.

    value = low + step * level,    level from 0 to TOP_LEVEL

`low` and `step` follow from the farm's connection, and are whole numbers of 1 / UNITS_PER_KW.
"""

import math
from collections.abc import Sequence
from enum import IntEnum
from functools import lru_cache
from typing import Annotated, NamedTuple

import numpy as np
from msgspec import Meta
from numpy.typing import NDArray

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import UNSTATED_KW, Feeder, Site

Integers = NDArray[np.int64]

TOP_LEVEL = 511
UNITS_PER_KW = 128  # A sum can then be 16 GW above the farms' lows before it wraps round.
SUM_ROOM = 16e6  # of that, for the farms' values; the rest is for the noise
MAX_CONNECTION_KW = 200_000
MOST_CAPS = 2.0  # times the feeder's usual cap: the most of a connection that is used as a range
# Rounding errors add up to over this many times the root of the steps' squares with a chance under 2e-8.
ROUNDING_BOUND = 3.0


class ValueKind(IntEnum):
    """What a value in the sum is."""

    DRAW = 0  # from -export_kw to import_kw
    BOUND = 1  # from 0 to import_kw: a draw with no sun, whose sum must not come out too low
    NET_BOUND = 2  # as BOUND, but net of solar, so from -export_kw


class GridConnection(NamedTuple):
    """The most that a farm can import and export, in whole kW."""

    import_kw: Annotated[int, Meta(ge=0, le=MAX_CONNECTION_KW)]
    export_kw: Annotated[int, Meta(ge=0, le=MAX_CONNECTION_KW)]

    @classmethod
    def of(cls, site: Site) -> "GridConnection":
        """A site's connection, rounded up. One that is not stated is guessed from its share and battery."""
        return cls(*(min(math.ceil(kw), MAX_CONNECTION_KW) for kw in site.connection_kw))

    def on_feeder(self, cap_kw: float) -> "GridConnection":
        """The range that a farm uses: its connection, cut to MOST_CAPS times the feeder's cap.

        A draw beyond that fails the check even when clipped, and a wider range would make its steps so coarse
        that they fill the feeder.
        """
        most_kw = math.ceil(min(MOST_CAPS * cap_kw, MAX_CONNECTION_KW))
        return GridConnection(min(self.import_kw, most_kw), min(self.export_kw, most_kw))

    def fits_within(self, other: "GridConnection") -> bool:
        """Whether it is no larger than `other` in either direction."""
        return self.import_kw <= other.import_kw and self.export_kw <= other.export_kw


def lows_and_steps(connections: Sequence[GridConnection]) -> tuple[Integers, Integers]:
    """Each range's lowest value and its step, as farm x `ValueKind`, in 1 / UNITS_PER_KW kW."""
    import_kw, export_kw = np.array(connections, np.int64).reshape(-1, 2).T
    span_kw = import_kw + export_kw
    ranges_kw = {
        ValueKind.DRAW: (-export_kw, span_kw),
        ValueKind.BOUND: (0 * import_kw, import_kw),
        ValueKind.NET_BOUND: (-export_kw, span_kw),
    }
    lows, spans = UNITS_PER_KW * np.stack([ranges_kw[kind] for kind in ValueKind], -1)
    return lows, np.maximum(-(-spans // TOP_LEVEL), 1)


_own_lows_and_steps = lru_cache(1024)(lows_and_steps)


def part_of_sum_room(feeder: Feeder) -> float:
    """The part of SUM_ROOM that a feeder's stated connections can fill. Above 1, a sum could wrap round."""
    connections = [
        GridConnection.of(site).on_feeder(feeder.cap_kw)
        for site in feeder.sites
        if site.import_kw < UNSTATED_KW
    ]
    _, steps = lows_and_steps(connections)
    return float(steps.sum(0).max()) * TOP_LEVEL / UNITS_PER_KW / SUM_ROOM


def too_large_to_sum(feeder: Feeder) -> str:
    """Why a roster whose `part_of_sum_room` is above 1 is refused."""
    return (
        f"the connections of feeder {feeder.feeder_id} would need {part_of_sum_room(feeder):.0%} of what its "
        "secure sum can hold; expected at most 100%. Check that they are in kW, or list the largest lower"
    )


def to_levels(
    values: Floats, kinds: NDArray[np.uint8], connection: GridConnection, dither: Floats
) -> Integers:
    """Each value's level, after clipping to its range. `dither` is uniform from 0 to 1, one for each value.

    Rounding is at random, since always rounding up would cost the feeder half a step for every farm.
    """
    (lows,), (steps,) = _own_lows_and_steps((connection,))
    finite = np.maximum(np.fmin(values, 1e12), -1e12)  # NaN counts as the top.
    exact = (finite * UNITS_PER_KW - lows[kinds]) / steps[kinds]
    levels: Integers = np.floor(exact + dither).clip(0, TOP_LEVEL).astype(np.int64)
    return levels


def from_total(total: Integers, kinds: NDArray[np.uint8], connections: Sequence[GridConnection]) -> Floats:
    """The sum of the values, given that of step * level. A bound gains what rounding may hide."""
    lows, steps = lows_and_steps(connections)
    rounding = np.minimum(steps.sum(0), ROUNDING_BOUND * np.linalg.norm(steps, axis=0))
    is_bound = np.array(list(ValueKind)) != ValueKind.DRAW
    summed: Floats = (total + (lows.sum(0) + rounding * is_bound)[kinds]) / UNITS_PER_KW
    return summed
