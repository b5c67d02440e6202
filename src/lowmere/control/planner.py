"""The economic half of a farm: what stored energy is worth, and the move that follows from it.

For a known day the value of stored energy is concave and piecewise linear, so a backward pass over its
slopes is exact: each interval merges its own offers into the sorted slopes and trims both ends. The
planner does that for each of the last seven days and averages the marginal values.
"""

from typing import NamedTuple

import numba
import numpy as np

from lowmere.grid.history import WEEK_DAYS
from lowmere.grid.site import DAY, INTERVALS_PER_HOUR
from lowmere.protocol.policy import Floats

CELLS = 64  # a marginal value is kept for each 64th of the battery
_TIE = 1e-7  # between equal prices act now: later is less certain
_MAX_SLOPES = 4 * DAY + 1


class Terms(NamedTuple):
    """What holds in each of the day's intervals from now."""

    import_price: Floats
    export_price: Floats
    ceiling_kw: Floats
    relief: Floats


class Plant(NamedTuple):
    """A `Battery` in the form that compiled code takes."""

    kwh: float
    kw: float
    efficiency: float
    wear_per_kwh: float


@numba.njit(cache=True)
def scenarios(demand, solar, demand_now, solar_now, parameters):  # type: ignore[no-untyped-def]
    """The net load of the coming day as each past day would have it, bent to meet the present reading."""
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


@numba.njit(cache=True)
def marginal_values(net, terms, plant, parameters, steps):  # type: ignore[no-untyped-def]
    """What one more stored kWh is worth after each of the first `steps` intervals, cell by cell."""
    recency, stored_value = parameters[0], parameters[5]
    cheapest, dearest, total_weight = np.inf, -np.inf, 0.0
    for price in terms.import_price:
        cheapest, dearest = min(cheapest, price), max(dearest, price)
    for day in range(WEEK_DAYS):
        total_weight += np.exp(0.3 * recency * day)
    values = np.zeros((steps, CELLS))
    slopes, lengths = np.empty(_MAX_SLOPES), np.empty(_MAX_SLOPES)
    for day in range(WEEK_DAYS):
        weight = np.exp(0.3 * recency * day) / total_weight
        slopes[0], lengths[0], count = cheapest * (1 + 0.5 * stored_value), plant.kwh, 1
        for step in range(DAY - 1, -1, -1):
            if step < steps:
                _add_cells(values[step], slopes, lengths, count, weight, plant.kwh / CELLS)
            count = _step_back(slopes, lengths, count, net[day, step], terms, step, plant, dearest)
    return values


@numba.njit(cache=True, inline="always")
def _offers(net_kw, terms, step, plant):  # type: ignore[no-untyped-def]
    """The kW open to the battery (from surplus, from the grid, to the farm), and each one's price per
    stored kWh. Prices are held in that order so that the value stays concave when they go negative."""
    room_kw = max(0.0, min(plant.kw, terms.ceiling_kw[step] - net_kw))
    surplus_kw = min(room_kw, max(-net_kw, 0.0))
    grid_cost = terms.import_price[step] / plant.efficiency
    surplus_cost = min(terms.export_price[step] / plant.efficiency, grid_cost)
    gain = min((terms.import_price[step] - plant.wear_per_kwh) * plant.efficiency, grid_cost)
    return surplus_kw, room_kw - surplus_kw, min(plant.kw, max(net_kw, 0.0)), surplus_cost, grid_cost, gain


@numba.njit(cache=True, inline="always")
def _step_back(slopes, lengths, count, net_kw, terms, step, plant, dearest):  # type: ignore[no-untyped-def]
    surplus_kw, grid_kw, load_kw, surplus_cost, grid_cost, gain = _offers(net_kw, terms, step, plant)
    kwh_in, kwh_out = plant.efficiency / INTERVALS_PER_HOUR, 1 / plant.efficiency / INTERVALS_PER_HOUR
    # Relief is planned for as if it paid a little over the day's best price, so that energy is kept for it.
    relief_kw = min(load_kw, terms.relief[step] * max(net_kw, 0.0))
    relief_gain = max(gain, (dearest + 0.1 * abs(dearest) - plant.wear_per_kwh) * plant.efficiency)
    count = _insert(slopes, lengths, count, surplus_cost, surplus_kw * kwh_in)
    count = _insert(slopes, lengths, count, grid_cost, grid_kw * kwh_in)
    count = _insert(slopes, lengths, count, gain, (load_kw - relief_kw) * kwh_out)
    count = _insert(slopes, lengths, count, relief_gain, relief_kw * kwh_out)
    skip_kwh, left_kwh, kept = (surplus_kw + grid_kw) * kwh_in, plant.kwh, 0
    for index in range(count):
        length = min(lengths[index] - skip_kwh, left_kwh)
        skip_kwh = max(skip_kwh - lengths[index], 0.0)
        if length > 0:
            slopes[kept], lengths[kept] = slopes[index], length
            left_kwh -= length
            kept += 1
    return kept


@numba.njit(cache=True)
def _insert(slopes, lengths, count, slope, length):  # type: ignore[no-untyped-def]
    if length <= 0:
        return count
    place = 0
    while place < count and slopes[place] > slope:
        place += 1
    if place < count and slopes[place] == slope:
        lengths[place] += length
        return count
    for index in range(count, place, -1):
        slopes[index], lengths[index] = slopes[index - 1], lengths[index - 1]
    slopes[place], lengths[place] = slope, length
    return count + 1


@numba.njit(cache=True)
def _add_cells(cells, slopes, lengths, count, weight, cell_kwh):  # type: ignore[no-untyped-def]
    index, end_kwh = 0, lengths[0]
    for cell in range(CELLS):
        while index < count - 1 and end_kwh < (cell + 0.5) * cell_kwh:
            index += 1
            end_kwh += lengths[index]
        cells[cell] += weight * slopes[index]


@numba.njit(cache=True)
def _worth_holding_kwh(cells, price, kwh):  # type: ignore[no-untyped-def]
    held = 0
    while held < CELLS and cells[held] > price:
        held += 1
    return kwh * held / CELLS


@numba.njit(cache=True)
def best_move(cells, stored_kwh, net_kw, terms, step, plant):  # type: ignore[no-untyped-def]
    """The battery's kW. It never charges above the ceiling and never discharges into the grid."""
    surplus_kw, grid_kw, load_kw, surplus_cost, grid_cost, gain = _offers(net_kw, terms, step, plant)
    kw_in, kw_out = INTERVALS_PER_HOUR / plant.efficiency, INTERVALS_PER_HOUR * plant.efficiency
    spare_kw = (stored_kwh - _worth_holding_kwh(cells, gain + _TIE, plant.kwh)) * kw_out
    discharge_kw = min(load_kw, stored_kwh * kw_out, max(spare_kw, terms.relief[step] * max(net_kw, 0.0)))
    if discharge_kw > 0:
        return -discharge_kw
    from_surplus_kw = (_worth_holding_kwh(cells, surplus_cost - _TIE, plant.kwh) - stored_kwh) * kw_in
    from_grid_kw = (_worth_holding_kwh(cells, grid_cost - _TIE, plant.kwh) - stored_kwh) * kw_in
    return max(0.0, min(from_surplus_kw, surplus_kw), min(from_grid_kw, surplus_kw + grid_kw))
