"""A farm's net load for the coming day, as one scenario for each of the last seven days."""

import numba
import numpy as np

from lowmere.core.grid.history import WEEK_DAYS
from lowmere.core.grid.site import DAY


@numba.njit(cache=True)
def scenarios(demand, solar, demand_now, solar_now, parameters):  # type: ignore[no-untyped-def]
    """Net load in kW, scenario x interval: each past day, adjusted to meet the present reading."""
    _, spread, demand_memory, solar_memory, caution, _ = parameters
    usual, brightest, noon = np.zeros(DAY), np.zeros(DAY), 0.0
    for day in range(WEEK_DAYS):
        for column in range(DAY):
            usual[column] += demand[day, column] / WEEK_DAYS
            brightest[column] = max(brightest[column], solar[day, column])
            noon = max(noon, solar[day, column])
    dim = 0.05 * noon + 1e-9  # the ratio of two dawn readings says nothing about the sky
    net = np.empty((WEEK_DAYS, DAY))
    for day in range(WEEK_DAYS):
        surprise, clearness = 0.0, 0.0
        for column in range(DAY):
            load = usual[column] + (1 + 0.7 * spread) * (demand[day, column] - usual[column])
            load = max(load, 0.0) * (1 + 0.2 * caution)
            if column == 0:
                surprise = demand_now - load
                clearness = (max(solar_now, 0.0) + dim) / (max(solar[day, 0], 0.0) + dim) - 1
            sun = min(solar[day, column] * (1 + clearness), max(1.2 * brightest[column], solar_now))
            net[day, column] = max(load + surprise, 0.0) - sun
            surprise *= 0.75 + 0.2 * demand_memory
            clearness *= 0.93 + 0.06 * solar_memory
    return net
