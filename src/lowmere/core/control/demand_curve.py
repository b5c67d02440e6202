"""A battery's demand curve: the kW that it would buy in the coming hour, at each of a few extra prices."""

import numba
import numpy as np

from lowmere.core.control.planner import CELLS, TIE, BatteryParams, Plan
from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import INTERVALS_PER_HOUR


class DemandCurve:
    """What each further kWh from the grid would gain a farm, in each of its plan's first `steps`.

    `stored_kwh` is what is stored above the backup; below it, it is negative.
    """

    def __init__(self, plan: Plan, steps: int, battery: BatteryParams, stored_kwh: float) -> None:
        values = np.array(plan.values[:steps], np.float64)
        values[:INTERVALS_PER_HOUR] = np.maximum(values[:INTERVALS_PER_HOUR], values[INTERVALS_PER_HOUR - 1])
        self._gain = values * battery.efficiency - plan.inputs.import_price[:steps, None]  # step x cell
        # Both as they would be bought, before the loss in charging.
        self._cell_kwh = battery.kwh / CELLS / battery.efficiency
        self._held_kwh = stored_kwh / battery.efficiency

    def wanted_kw(self, extra_price: Floats) -> Floats:
        """The kW that buys, in an hour, all that gains more than `extra_price`. Both are price x step."""
        cells = (self._gain > extra_price[:, :, None] - TIE).sum(2)
        wanted_kw: Floats = np.maximum(cells * self._cell_kwh - self._held_kwh, 0)
        return wanted_kw

    def least_kw(self, most_kw: Floats, loss: float) -> Floats:
        """The least kW that, in an hour, gain at most `loss` less than `most_kw`. Both are price x step."""
        cells = _cells_kept(self._gain * self._cell_kwh, (self._held_kwh + most_kw) / self._cell_kwh, loss)
        least_kw: Floats = np.maximum(cells * self._cell_kwh - self._held_kwh, 0) * (cells > 0)
        return least_kw


@numba.njit(cache=True)
def _cells_kept(gain, most, loss):  # type: ignore[no-untyped-def]
    """Gives up cells from the `most` downwards, until their `gain` adds up to `loss`."""
    kept = np.zeros(most.shape)
    for price in range(most.shape[0]):
        for step in range(len(gain)):
            left = loss
            for cell in range(gain.shape[1] - 1, -1, -1):
                left -= min(max(most[price, step] - cell, 0.0), 1.0) * max(gain[step, cell], 0.0)
                if left < 0:
                    kept[price, step] = cell - left / gain[step, cell]
                    break
    return kept
