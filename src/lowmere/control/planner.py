"""Model predictive control of one battery: what stored energy is worth, and the move that follows from it.

For a known day the value of stored energy is concave and piecewise linear, so a backward pass over its
slopes is exact: each interval merges its own offers into the sorted slopes and trims both ends. The
planner does that for each of the last seven days and averages the marginal values.
"""

from typing import NamedTuple

import numba
import numpy as np

from lowmere.grid.arrays import Floats
from lowmere.grid.history import WEEK_DAYS
from lowmere.grid.site import DAY, INTERVALS_PER_HOUR, Site

CELLS = 64  # a marginal value is kept for each 64th of the battery
TIE = 1e-7  # between equal prices act now: later is less certain
_STANDBY = 0.002  # of the battery's kW: a load too small to make stored energy worth having
_MAX_SLOPES = 4 * DAY + 1


class PlanInputs(NamedTuple):
    """Prices per kWh, and the operating envelope, in each of the day's intervals from now."""

    import_price: Floats
    export_price: Floats
    import_limit_kw: Floats
    required_discharge: Floats


class BatteryParams(NamedTuple):
    """A `Battery` in the form that compiled code takes."""

    kwh: float
    kw: float
    efficiency: float
    wear_per_kwh: float

    @classmethod
    def of(cls, site: Site) -> "BatteryParams":
        """The part of the site's battery that is above its backup, which is all that the planner sees."""
        battery = site.battery
        return cls(*map(float, (site.usable_kwh, battery.kw, battery.efficiency, battery.wear_per_kwh)))


class Plan(NamedTuple):
    """What stored energy is worth over the coming day, and what that was worked out from."""

    net_kw: Floats  # scenario x interval
    inputs: PlanInputs
    values: Floats  # money per kWh, step x cell


class Targets(NamedTuple):
    """A plan for one interval, as levels of charge. They hold whatever the load turns out to be."""

    keep_kwh: float = np.inf  # discharge down to this
    from_surplus_kwh: float = 0.0  # charge up to this from the farm's own surplus
    from_grid_kwh: float = 0.0  # and up to this from the grid
    required_discharge: float = 0.0  # the fraction of the farm's import to take on, whatever the levels
    import_price: float = 0.0  # the tariff, by which the saving is counted
    export_price: float = 0.0


@numba.njit(cache=True)
def marginal_values(net, inputs, battery, parameters, steps):  # type: ignore[no-untyped-def]
    """What one more stored kWh is worth after each of the first `steps` intervals, cell by cell."""
    recency, stored_value = parameters[0], parameters[5]
    cheapest, dearest, total_weight = np.inf, -np.inf, 0.0
    for price in inputs.import_price:
        cheapest, dearest = min(cheapest, price), max(dearest, price)
    for day in range(WEEK_DAYS):
        total_weight += np.exp(0.3 * recency * day)
    values = np.zeros((steps, CELLS))
    slopes, lengths = np.empty(_MAX_SLOPES), np.empty(_MAX_SLOPES)
    for day in range(WEEK_DAYS):
        weight = np.exp(0.3 * recency * day) / total_weight
        left_over = min(cheapest, _best_gain(net[day], inputs, battery))
        slopes[0], lengths[0], count = left_over * (1 + 0.5 * stored_value), battery.kwh, 1
        for step in range(DAY - 1, -1, -1):
            if step < steps:
                _add_cells(values[step], slopes, lengths, count, weight, battery.kwh / CELLS)
            count = _step_back(slopes, lengths, count, net[day, step], inputs, step, battery, dearest)
    return values


@numba.njit(cache=True, inline="always")
def _prices(inputs, step, battery):  # type: ignore[no-untyped-def]
    """Per stored kWh: the cost from surplus, the cost from the grid, and the gain from discharging.

    Neither of the others exceeds the cost from the grid, so that the value stays concave at negative prices.
    """
    grid_cost = inputs.import_price[step] / battery.efficiency
    surplus_cost = min(inputs.export_price[step] / battery.efficiency, grid_cost)
    gain = min((inputs.import_price[step] - battery.wear_per_kwh) * battery.efficiency, grid_cost)
    return surplus_cost, grid_cost, gain


@numba.njit(cache=True)
def _best_gain(net_kw, inputs, battery):  # type: ignore[no-untyped-def]
    """The most that a stored kWh could earn on a day with this load, and at least zero.

    Energy left at the day's end is worth no more, or a farm that draws only in cheap hours would buy
    energy that it can never use.
    """
    best = 0.0
    for step in range(DAY):
        if net_kw[step] > _STANDBY * battery.kw:
            best = max(best, _prices(inputs, step, battery)[2])
    return best


@numba.njit(cache=True, inline="always")
def _offers(net_kw, inputs, step, battery):  # type: ignore[no-untyped-def]
    """The kW open to the battery (from surplus, from the grid, to the farm), and each one's price per
    stored kWh."""
    room_kw = max(0.0, min(battery.kw, inputs.import_limit_kw[step] - net_kw))
    surplus_kw = min(room_kw, max(-net_kw, 0.0))
    surplus_cost, grid_cost, gain = _prices(inputs, step, battery)
    return surplus_kw, room_kw - surplus_kw, min(battery.kw, max(net_kw, 0.0)), surplus_cost, grid_cost, gain


@numba.njit(cache=True, inline="always")
def _step_back(slopes, lengths, count, net_kw, inputs, step, battery, dearest):  # type: ignore[no-untyped-def]
    surplus_kw, grid_kw, load_kw, surplus_cost, grid_cost, gain = _offers(net_kw, inputs, step, battery)
    kwh_in, kwh_out = battery.efficiency / INTERVALS_PER_HOUR, 1 / battery.efficiency / INTERVALS_PER_HOUR
    # Required discharge counts as paying a little over the day's best price, so that energy is kept for it.
    required_kw = min(load_kw, inputs.required_discharge[step] * max(net_kw, 0.0))
    required_gain = max(gain, (dearest + 0.1 * abs(dearest) - battery.wear_per_kwh) * battery.efficiency)
    count = _insert(slopes, lengths, count, surplus_cost, surplus_kw * kwh_in)
    count = _insert(slopes, lengths, count, grid_cost, grid_kw * kwh_in)
    count = _insert(slopes, lengths, count, gain, (load_kw - required_kw) * kwh_out)
    count = _insert(slopes, lengths, count, required_gain, required_kw * kwh_out)
    skip_kwh, left_kwh, kept = (surplus_kw + grid_kw) * kwh_in, battery.kwh, 0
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
def targets_at(cells, inputs, step, battery):  # type: ignore[no-untyped-def]
    """The `Targets` for one step, from the marginal values after it."""
    surplus_cost, grid_cost, gain = _prices(inputs, step, battery)
    return Targets(
        _worth_holding_kwh(cells, gain + TIE, battery.kwh),
        _worth_holding_kwh(cells, surplus_cost - TIE, battery.kwh),
        _worth_holding_kwh(cells, grid_cost - TIE, battery.kwh),
        inputs.required_discharge[step],
        inputs.import_price[step],
        inputs.export_price[step],
    )


@numba.njit(cache=True)
def move_kw(targets, stored_kwh, net_kw, import_limit_kw, battery, left):  # type: ignore[no-untyped-def]
    """The battery's kW that reaches the targets in the part of the interval that is `left`.

    It never charges above the import limit and never discharges into the grid.
    """
    kw_in, kw_out = (
        INTERVALS_PER_HOUR / battery.efficiency / left,
        INTERVALS_PER_HOUR * battery.efficiency / left,
    )
    wanted_kw = max((stored_kwh - targets.keep_kwh) * kw_out, targets.required_discharge * max(net_kw, 0.0))
    discharge_kw = min(battery.kw, max(net_kw, 0.0), stored_kwh * kw_out, wanted_kw)
    if discharge_kw > 0:
        return -discharge_kw
    room_kw = max(0.0, min(battery.kw, import_limit_kw - net_kw))
    from_surplus_kw = min((targets.from_surplus_kwh - stored_kwh) * kw_in, room_kw, max(-net_kw, 0.0))
    return max(0.0, from_surplus_kw, min((targets.from_grid_kwh - stored_kwh) * kw_in, room_kw))


@numba.njit(cache=True)
def best_move(cells, stored_kwh, net_kw, inputs, step, battery):  # type: ignore[no-untyped-def]
    """The battery's kW through one whole interval of steady load, as a plan or a rerun imagines it."""
    targets = targets_at(cells, inputs, step, battery)
    return move_kw(targets, stored_kwh, net_kw, inputs.import_limit_kw[step], battery, 1.0)


@numba.njit(cache=True)
def mean_power_kw(values, net_kw, inputs, battery, start_kwh):  # type: ignore[no-untyped-def]
    """The battery's kW in each of the DAY intervals, as the mean over the scenarios in `net_kw`."""
    power_kw = np.zeros(DAY)
    for day_kw in net_kw:
        stored_kwh = start_kwh
        for step in range(DAY):
            move_kw = best_move(values[step], stored_kwh, day_kw[step], inputs, step, battery)
            flow_kw = move_kw * battery.efficiency if move_kw > 0 else move_kw / battery.efficiency
            stored_kwh += flow_kw / INTERVALS_PER_HOUR
            power_kw[step] += move_kw / len(net_kw)
    return power_kw
