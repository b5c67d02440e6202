"""The `spoil` fault: what a broken or hostile farm puts into secure sums, with its own keys."""

import zlib

import numpy as np

from lowmere.lab.fleet.faults import Spoil
from lowmere.protocol.farm.machine import FarmMachine
from lowmere.secagg.field import P
from lowmere.secagg.masks import SumContext
from lowmere.secagg.ranges import TOP_LEVEL, UNITS_PER_KW, GridConnection, Integers, ValueKind, lows_and_steps

SHIFT = 0.2  # of the feeder's cap, for `understate` and `overstate`


class Spoiler:
    """Changes a farm's levels after honest code has clipped them, and before they are masked and proved.

    `false_peaks` changes messages instead, so `FarmFaults` does it.
    """

    def __init__(self) -> None:
        self.how: Spoil | None = None

    def attach(self, machine: FarmMachine) -> None:
        """Take the machine's hook for fault injection. Call it again after a reboot, with the new one."""
        machine.round.levels_hook = lambda levels, *rest: (
            spoilt_levels(self.how, levels, *rest) if self.how else levels
        )


def spoilt_levels(
    how: Spoil, levels: Integers, connection: GridConnection, terms: SumContext, cap_kw: float
) -> Integers:
    """What a farm masks in place of its true `levels`. Nothing is clipped back into range."""
    is_draw = np.isin(terms.kinds, (ValueKind.DRAW, ValueKind.BOUND, ValueKind.NET_BOUND))
    match how:
        case "garbage":
            rng = np.random.default_rng(zlib.crc32(terms.digest + levels.tobytes()))
            return rng.integers(P, size=len(levels))
        case "understate" | "overstate":
            _, (steps,) = lows_and_steps([connection])
            shift: Integers = np.rint(SHIFT * cap_kw * UNITS_PER_KW / steps[terms.kinds]).astype(np.int64)
            return levels + is_draw * (shift if how == "overstate" else -shift)
        case "lowest" | "highest":
            return np.where(is_draw, TOP_LEVEL if how == "highest" else 0, levels)
        case "false_peaks":
            return levels
