"""A battery's demand curve: the kW that it would buy in the coming hour, at each of a few extra prices."""

import numpy as np

from lowmere.core.control.planner import CELLS, TIE, BatteryParams, Plan
from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import INTERVALS_PER_HOUR


def demand_curve_kw(plan: Plan, battery: BatteryParams, stored_kwh: float, extra_price: Floats) -> Floats:
    """Price x step of the plan: the kW that buys, in an hour, the energy worth the tariff plus that price.

    `extra_price` is per kWh. `stored_kwh` is what is stored above the backup; below it, it is negative.
    """
    values = plan.values.copy()
    values[:INTERVALS_PER_HOUR] = np.maximum(values[:INTERVALS_PER_HOUR], values[INTERVALS_PER_HOUR - 1])
    gain = values * battery.efficiency - plan.inputs.import_price[: len(values), None]
    level_kwh = (gain > extra_price[:, None, None] - TIE).sum(2) * battery.kwh / CELLS
    curve_kw: Floats = (level_kwh - stored_kwh).clip(0) / battery.efficiency
    return curve_kw
