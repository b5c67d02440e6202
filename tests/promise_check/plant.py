"""What is physically true at a farm, whatever its controller believes."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

DEMAND_KW, IMPORT_KW, SHARE_KW, BACKUP_KWH = 25.0, 110.0, 70.0, 60.0
CAP_KW_A_FARM = 80.0
NO_LIMIT_KW = 1e6
JITTER_KW = 0.11  # of the demand, between two samples
WRONG_CLOCK_S = 86400
CHEAP_INTERVALS = 8  # from the run's first, on every tariff
# Two farms are on a repeating tariff with these prices. One that is only listed has few prices left.
REPEATING, CHEAP_PRICE, DEAR_PRICE = "repeating", 0.09, 0.39
ENDING = "ending"


class Devices(NamedTuple):
    """A farm's load and sun, and the last commands that its inverters took."""

    demand_kw: float = DEMAND_KW
    sun_kw: float = 0.0
    command_kw: float = 0.0
    command_ends_s: float = 0.0
    solar_limit_kw: float = 0.0
    solar_limit_ends_s: float = 0.0
    solar_fallback_kw: float = 0.0

    def battery_kw(self, now_s: float) -> float:
        return self.command_kw if now_s < self.command_ends_s else 0.0

    def solar_kw(self, now_s: float) -> float:
        is_limited = now_s < self.solar_limit_ends_s
        return min(self.sun_kw, self.solar_limit_kw if is_limited else self.solar_fallback_kw)

    def draw_kw(self, now_s: float) -> float:
        return self.demand_kw - self.solar_kw(now_s) + self.battery_kw(now_s)


class TrueDraw:
    """A farm's draw at every moment, given each state of its devices and when that began.

    It is constant between changes, so nothing is sampled: a draw that lasted a millisecond is in it.
    """

    def __init__(self, changes: Sequence[tuple[float, Devices]]) -> None:
        steps, ends_s = [], [start_s for start_s, _ in changes[1:]] + [math.inf]
        for (start_s, devices), end_s in zip(changes, ends_s, strict=True):
            lapses_s = (
                at for at in (devices.command_ends_s, devices.solar_limit_ends_s) if start_s < at < end_s
            )
            steps += [(at, devices.draw_kw(at)) for at in (start_s, *sorted(lapses_s))]
        self._starts_s, self._kw = np.array(steps).T
        self._energy = np.cumsum([0, *self._kw[:-1] * np.diff(self._starts_s)])  # in kW s, until each step

    def at(self, times_s: np.ndarray) -> np.ndarray:
        return self._kw[self._steps(times_s)]

    def extremes(self, start_s: float, end_s: float) -> tuple[float, float]:
        """The least and the most of it in this span."""
        first, last = self._steps(np.array([start_s, end_s]))
        return self._kw[first : last + 1].min(), self._kw[first : last + 1].max()

    def means(self, edges_s: np.ndarray) -> np.ndarray:
        """Its mean from each of these times to the next."""
        steps = self._steps(edges_s)
        energy = self._energy[steps] + self._kw[steps] * (edges_s - self._starts_s[steps])
        return np.diff(energy) / np.diff(edges_s)

    def _steps(self, times_s: np.ndarray) -> np.ndarray:
        """Before the first change, the first holds."""
        return np.searchsorted(self._starts_s, times_s).clip(1) - 1
