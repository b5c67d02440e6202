"""What the live sum computes, apart from the masking: ranges, rounding, carrying and noise.

    value = low + (high - low) * level / TOP_LEVEL,    level from 0 to TOP_LEVEL

`low` and `high` are whole kW, so sums are exact in units of 1 / TOP_LEVEL kW. The protocol and `PlainSum`
both use these functions. Those that are compiled can be called from other compiled code.
"""

import math
from collections.abc import Sequence
from enum import IntEnum
from typing import NamedTuple

import numba
import numpy as np
from numpy.typing import ArrayLike, NDArray

from lowmere.core.grid.arrays import Bools, Floats
from lowmere.core.grid.site import MOST_CONNECTIONS
from lowmere.core.secagg.keepers import GROUPS, MIN_SUM
from lowmere.core.secagg.ranges import MAX_CONNECTION_KW, Integers

TICK_S = 10.0
BITS = 7
TOP_LEVEL = (1 << BITS) - 1
LATE_TICKS = 2  # A farm whose last report is older than this is absent, and must be reserved for.
# A farm that is dropped from the sum shows its draw as a step. So its last report stands in for this long,
# which covers a reconnection. Meanwhile it is counted and reserved for too, which costs room.
CARRY_TICKS = 18
NOT_COUNTED = 255  # as an age
FAR_BEYOND = 2.0  # times its connection
FAR_BEYOND_S = 86400.0  # for which a farm marks its reports after such a load, so they don't trace it
NOISE_WORDS = 4  # for each group of keepers; twelve uniform numbers add up to a bell with a variance of 1
MOST_NOISE = GROUPS * NOISE_WORDS // 2  # times its deviation, either way


class Quantity(IntEnum):
    """What a live sum adds up."""

    DRAW = 0  # each farm's draw from the grid, on a feeder with fewer than two meters
    BATTERY = 1  # its battery's charging alone: a sum of draws less a meter would show a missing farm


class Ranges(NamedTuple):
    """The least and the most that each farm can report, in whole kW and in the roster's order."""

    quantity: Quantity
    low_kw: Integers
    high_kw: Integers
    sections: Integers = np.zeros(0, np.int64)  # the total that each farm is in; empty if there is only one

    @property
    def section_count(self) -> int:
        """How many totals the sum has."""
        return int(self.sections.max()) + 1 if len(self.sections) else 1

    @classmethod
    def of_draws(cls, floor_kw: ArrayLike, import_kw: ArrayLike) -> "Ranges":
        """From each farm's floor, which is negative where it may export, to its connection."""
        high_kw = _whole_kw(import_kw)
        return cls(Quantity.DRAW, np.minimum(_whole_kw(floor_kw), high_kw), high_kw)

    @classmethod
    def of_batteries(cls, battery_kw: ArrayLike) -> "Ranges":
        """From 0 to each battery's full charge. Discharge is left out, which halves what a farm can fake."""
        return cls(Quantity.BATTERY, 0 * _whole_kw(battery_kw), _whole_kw(battery_kw))

    def equals(self, other: "Ranges") -> bool:
        """Whether both are of the same quantity, with the same figures."""
        return self.quantity == other.quantity and all(map(np.array_equal, self[1:], other[1:]))


class SumReading(NamedTuple):
    """One tick's sum. Arrays are by farm, in the roster's order."""

    quantity: Quantity
    tick: int
    taken_s: float  # when its tick began, on the feeder's clock
    total_kw: float  # of each counted farm's last report, with noise
    noise_kw: float  # the standard deviation of the keepers' noise and the farms' rounding together
    age: NDArray[np.uint8]  # the farm's counted report is for tick `tick - age`; or NOT_COUNTED
    least_kw: Floats  # the least that the farm can be adding to the total: its range's low, or 0
    is_beyond: Bools  # Its load is beyond its connection, by an amount that is not in the total.
    sections_kw: tuple[tuple[float, float], ...] = ()  # each section's total and deviation, if it has any
    is_doubted: Bools | None = None  # as by `is_load_doubted`. None if no farm is.
    is_far_beyond: Bools | None = None  # It `is_beyond`, and may be FAR_BEYOND. None if no farm is.
    is_timed: bool = (
        True  # If not, `taken_s` is only a new owner's estimate, and no increment may rest on it.
    )

    @property
    def absent(self) -> NDArray[np.bool_]:
        """The farms whose present value the total says nothing of."""
        return self.age > LATE_TICKS

    def of_sections(self, sections: Sequence[int], farms: Bools) -> "SumReading":
        """The reading of some sections together, which have these farms."""
        each_kw = [self.sections_kw[at] for at in sections if at < len(self.sections_kw)]
        total_kw, noise_kw = sum(kw for kw, _ in each_kw), math.hypot(*(kw for _, kw in each_kw))
        by_farm = self.age[farms], self.least_kw[farms], self.is_beyond[farms]
        doubted, far = (
            None if each is None else each[farms] for each in (self.is_doubted, self.is_far_beyond)
        )
        figures = self.tick, self.taken_s, total_kw, noise_kw
        return SumReading(self.quantity, *figures, *by_farm, (), doubted, far, self.is_timed)


@numba.njit(cache=True)
def level_of(kw, low_kw, high_kw, dither):  # type: ignore[no-untyped-def]
    """The level of a value, clipped to its range. `dither` is uniform from 0 to 1, so no bias is left."""
    exact = (min(max(kw, low_kw), high_kw) - low_kw) * TOP_LEVEL / max(high_kw - low_kw, 1)
    return min(int(exact + dither), TOP_LEVEL)


def is_load_beyond(draw_kw: ArrayLike, battery_kw: ArrayLike, high_kw: ArrayLike) -> Bools:
    """A farm tells this unmasked. Charging does not count, since that backs off in seconds."""
    is_beyond: Bools = np.greater(np.subtract(draw_kw, np.maximum(battery_kw, 0.0)), high_kw)
    return is_beyond


def is_load_doubted(
    draw_kw: ArrayLike, battery_kw: ArrayLike, high_kw: ArrayLike, seems_dead: ArrayLike, peak_kw: ArrayLike
) -> Bools:
    """Whether a meter seems dead, or shows more load than any fuse would carry. A farm tells this too.

    Load within `peak_kw`, the declared peak that the owner is known to reserve by, needs no telling.
    """
    most_kw = np.maximum(np.multiply(MOST_CONNECTIONS, high_kw), peak_kw)
    is_huge = is_load_beyond(draw_kw, battery_kw, most_kw)
    return np.where(is_load_beyond(draw_kw, battery_kw, high_kw), is_huge, seems_dead)


@numba.njit(cache=True)
def is_summable(fresh, counted):  # type: ignore[no-untyped-def]
    """Whether a sum may be opened over so many farms, of which `fresh` reported in this tick."""
    return fresh >= MIN_SUM and 2 * fresh >= counted


@numba.njit(cache=True)
def noise_units(words, noise_kw):  # type: ignore[no-untyped-def]
    """One group's part of the noise, from NOISE_WORDS uniform words of 31 bits.

    It is worked out in integers, so that the group's members agree on it on any machine.
    """
    centred = 0
    for word in words:
        centred += (word >> 11) - (1 << 19)
    return (centred * int(noise_kw * TOP_LEVEL + 0.5) + (1 << 19)) >> 20


@numba.njit(cache=True)
def ages_at(tick, reported):  # type: ignore[no-untyped-def]
    """Each farm's age in this tick's sum, given the tick of its last report, which is negative for none."""
    ages = np.full(len(reported), NOT_COUNTED, np.uint8)
    for farm in range(len(reported)):
        if reported[farm] >= max(tick - CARRY_TICKS, 0):
            ages[farm] = tick - reported[farm]
    return ages


@numba.njit(cache=True)
def summable_ages(ages, sections):  # type: ignore[no-untyped-def]
    """The ages, with NOT_COUNTED for every farm of a section whose total may not be opened."""
    fresh, counted = np.zeros((2, sections.max() + 1 if len(sections) else 1), np.int64)
    for farm in range(len(ages)):
        section = sections[farm] if len(sections) else 0
        fresh[section] += ages[farm] == 0
        counted[section] += ages[farm] != NOT_COUNTED
    kept = ages.copy()
    for farm in range(len(ages)):
        section = sections[farm] if len(sections) else 0
        if not is_summable(fresh[section], counted[section]):
            kept[farm] = NOT_COUNTED
    return kept


def reading_of(
    ranges: Ranges,
    noise_kw: float,
    tick: int,
    taken_s: float,
    units: int | Sequence[int],
    ages: NDArray[np.uint8],
    flags: Bools,
) -> SumReading:
    """A tick's reading, given `units`, the noisy sum of span * level.

    The rows of `flags` are the reading's `is_beyond`, `is_doubted` and `is_far_beyond`.
    With sections there is a sum for each, which is 0 if none of its farms is counted.
    """
    low_kw, rounding, least_kw = _public_parts(ranges.low_kw, ranges.high_kw, ages)
    is_beyond, is_doubted, is_far = flags & (ages != NOT_COUNTED) & (ranges.quantity == Quantity.DRAW)
    each = units if isinstance(units, Sequence) else (units,)
    variance, sections_kw = noise_kw**2 + rounding, []
    if len(sections := ranges.sections):
        is_counted, step_kw = ages != NOT_COUNTED, (ranges.high_kw - ranges.low_kw) / TOP_LEVEL
        variances = np.bincount(sections, is_counted * step_kw**2 / 6) + noise_kw**2 * (
            np.bincount(sections, is_counted) > 0
        )
        totals_kw = np.bincount(sections, least_kw) + np.divide(each, TOP_LEVEL)
        variance, sections_kw = (
            variances.sum(),
            list(zip(totals_kw.tolist(), np.sqrt(variances).tolist(), strict=True)),
        )
    figures_kw = low_kw + sum(each) / TOP_LEVEL, math.sqrt(variance)
    return SumReading(
        ranges.quantity,
        tick,
        taken_s,
        *figures_kw,
        ages,
        least_kw,
        is_beyond,
        tuple(sections_kw),
        is_doubted if is_doubted.any() else None,
        is_far if is_far.any() else None,
    )


class PlainSum:
    """The live sum without pads or proofs, for studies. `ranges` and `noise_kw` may be set between ticks."""

    def __init__(self, ranges: Ranges, noise_kw: float, rng: np.random.Generator) -> None:
        self.ranges, self.noise_kw, self._rng = ranges, noise_kw, rng
        self._reported = np.full(len(ranges.low_kw), -1, np.int64)
        self._kw, self._dither = np.zeros((2, len(ranges.low_kw)))
        self._flags = np.zeros((3, len(ranges.low_kw)), bool)
        self._far_s = np.full(len(ranges.low_kw), -math.inf)  # when each was last FAR_BEYOND

    def tick(
        self,
        tick: int,
        taken_s: float,
        kw: Floats,
        dither: Floats | None = None,
        battery_kw: Floats | float = 0.0,
        is_doubted: Bools | bool = False,
        peak_kw: Floats | float = 0.0,
    ) -> SumReading | None:
        """The sum of the farms' `kw`, which is NaN where no report came; None if too few came.

        Ticks count up from 0 or more. `dither` rounds each value, and by default is drawn here.
        `battery_kw` is the part of each draw that is its battery's, and `peak_kw` is for `is_load_doubted`.
        """
        dither = self._rng.random(len(kw)) if dither is None else dither
        fractions = self._rng.random((self.ranges.section_count, GROUPS, NOISE_WORDS))
        held, ranges = (self._reported, self._kw, self._dither), self.ranges
        if ranges.quantity == Quantity.BATTERY:  # A site with no battery sends no value.
            kw = np.where(ranges.high_kw > 0, kw, np.nan)
        has_reported = ~np.isnan(kw)
        np.copyto(self._flags[0], is_load_beyond(kw, battery_kw, ranges.high_kw), where=has_reported)
        if self._flags[0].any():
            is_doubted = is_load_doubted(kw, battery_kw, ranges.high_kw, is_doubted, peak_kw)
            self._far_s[is_load_beyond(kw, battery_kw, FAR_BEYOND * ranges.high_kw)] = taken_s
        np.copyto(self._flags[1], is_doubted, where=has_reported)
        self._flags[2] = self._flags[0] & (taken_s - self._far_s < FAR_BEYOND_S)
        is_open, units, ages = _plain_tick(tick, kw, dither, *held, *ranges[1:4], fractions, self.noise_kw)
        if not is_open:
            return None
        return reading_of(ranges, self.noise_kw, tick, taken_s, units.tolist(), ages, self._flags)


@numba.njit(cache=True)
def _plain_tick(  # type: ignore[no-untyped-def]
    tick,
    kw,
    dither,
    reported,
    held_kw,
    held_dither,
    low_kw,
    high_kw,
    sections,
    fractions,
    noise_kw,
):
    for farm in range(len(kw)):
        if not np.isnan(kw[farm]):
            reported[farm], held_kw[farm], held_dither[farm] = tick, kw[farm], dither[farm]
    ages = summable_ages(ages_at(tick, reported), sections)
    units, is_open = np.zeros(len(fractions), np.int64), np.zeros(len(fractions), np.bool_)
    for farm in range(len(kw)):
        if ages[farm] != NOT_COUNTED:
            low, high, section = low_kw[farm], high_kw[farm], sections[farm] if len(sections) else 0
            is_open[section] = True
            units[section] += (high - low) * level_of(held_kw[farm], low, high, held_dither[farm])
    for section in np.flatnonzero(is_open):
        for group in fractions[section]:
            units[section] += noise_units((group * 2**31).astype(np.int64), noise_kw)
    return is_open.any(), units, ages


@numba.njit(cache=True)
def _public_parts(low_kw, high_kw, ages):  # type: ignore[no-untyped-def]
    least_kw, rounding = np.zeros(len(ages)), 0.0
    for farm in range(len(ages)):
        if ages[farm] != NOT_COUNTED:
            least_kw[farm] = low_kw[farm]
            rounding += ((high_kw[farm] - low_kw[farm]) / TOP_LEVEL) ** 2 / 6
    return least_kw.sum(), rounding, least_kw


def _whole_kw(kw: ArrayLike) -> Integers:
    whole: Integers = np.ceil(np.clip(kw, -MAX_CONNECTION_KW, MAX_CONNECTION_KW)).astype(np.int64)
    return whole
