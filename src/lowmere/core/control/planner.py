"""Model predictive control of one battery: what stored energy is worth, and the move that follows from it.

The planner works backwards through the day, on the marginal value of stored energy in each of CELLS parts of
the battery. It keeps one row of values for each scenario. In each interval the day may turn into any other
scenario, so no row counts on knowing the rest of its day. With v(s, e) the worth of one more kWh in scenario
s when e kWh are stored, one interval earlier:

    v(s, e) <- (1 - MIXING) * v(s, e) + MIXING * mean over s of v(s, e)
    v(s, e) <- max(v(s, e + kWh), min(v(s, e), cost))      where up to so many kWh can be stored at a cost
    v(s, e) <- max(v(s, e), min(v(s, e - kWh), gain))      where they can be discharged for a gain

The kWh are as many as the battery's kW, the import limit and the farm's load allow in that interval. Energy
is stored from the farm's surplus at the export price, or from the grid at the import price plus the
congestion price. That is only an estimate, so the scenarios see from none to twice as much of it. The battery
goes by the scenarios' mean.

A farm can't import while it has a surplus to export. So where export pays more than import costs, a charge
gives up the surplus first, and is priced at the mix of the two. The battery gets levels of charge for three
mixes, up to the dearest that any kWh is worth. It rounds the surplus's part up, so it never pays too much.

With a demand charge the draw stays under a peak limit: load above it must be met from the battery, and the
kWh of a reserve are worth more than any price. `peak_limit.py` chooses both.

In this file a `step` is an interval of the plan, counted from now, and `net_kw` is the farm's load.
"""

from typing import NamedTuple

import numba
import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR, Site

CELLS = 64  # a marginal value is kept for each 64th of the battery
TIE = 1e-7  # between equal prices act now: later is less certain
_STANDBY = 0.002  # of the battery's kW: a load too small to make stored energy worth having
MIXING = 0.05  # the chance, in each interval, that the day turns into another scenario
RESERVE_WORTH = 2.0  # times the day's highest price, so that a reserve is bought at any hour, and bid for
_GOLDEN = 0.618  # Its multiples' fractions lie evenly between 0 and 1, however many there are.
_PAD = CELLS + 2  # cells on each side of a row, which stand for less than empty and more than full
_BEYOND = 1e30  # the value of a kWh in those


class PlanInputs(NamedTuple):
    """Prices per kWh, and the operating envelope, in each of the day's intervals from now."""

    import_price: Floats
    export_price: Floats
    import_limit_kw: Floats
    required_discharge: Floats
    congestion_price: Floats = np.zeros(DAY)  # added to the price of charging from the grid
    peak_limit_kw: Floats = np.full(DAY, np.inf)  # the draw above which a demand charge would rise
    reserve_kwh: Floats = np.zeros(DAY)  # to hold at each interval's end, in order to keep under that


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
        usable_kwh = max(site.usable_kwh, 1e-6 * battery.kwh)  # The planner divides by its cells' size.
        return cls(*map(float, (usable_kwh, battery.kw, battery.efficiency, battery.wear_per_kwh)))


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
    # Where export pays more than import costs: charge up to these while the surplus gives no more than one,
    # two or three times `surplus_part` of the power.
    little_surplus_kwh: float = 0.0
    more_surplus_kwh: float = 0.0
    most_surplus_kwh: float = 0.0
    surplus_part: float = 0.0
    peak_limit_kw: float = np.inf  # Keep the interval's mean draw under this, whatever the levels.


@numba.njit(cache=True, fastmath=True)
def marginal_values(net_kw, inputs, battery, steps, leftover=None):  # type: ignore[no-untyped-def]
    """What one more stored kWh is worth after each of the first `steps` intervals, in money, step x cell.

    `net_kw` is scenario x interval. A kWh that is left at the day's end is worth its cell's `leftover`, or
    with none the lowest import price, and at most `_best_gain`.
    """
    rows, values, mean = np.empty((len(net_kw), CELLS)), np.empty((steps, CELLS)), np.empty(CELLS)
    later = np.full((len(net_kw), CELLS + 2 * _PAD), -_BEYOND)
    later[:, :_PAD] = _BEYOND
    mean[:] = inputs.import_price.min()
    _fill_last(rows, mean if leftover is None else leftover, net_kw, inputs, battery)
    # Required discharge counts as paying a little over the day's best price, so that energy is kept for it.
    dearest = inputs.import_price.max()
    required_gain = (dearest + 0.1 * abs(dearest) - battery.wear_per_kwh) * battery.efficiency
    reserve_worth = RESERVE_WORTH * np.abs(inputs.import_price).max() + battery.wear_per_kwh + 2 * TIE
    for step in range(DAY - 1, -1, -1):
        for cell in range(min(int(np.ceil(inputs.reserve_kwh[step] / battery.kwh * CELLS)), CELLS)):
            for scenario in range(len(rows)):
                rows[scenario, cell] = max(rows[scenario, cell], reserve_worth)
        _mix(rows, mean, later)
        if step < steps:
            for cell in range(CELLS):
                values[step, cell] = mean[cell]
        surplus_cost, grid_cost, gain = _prices(inputs, step, battery)
        peak_limit_kw = min(inputs.peak_limit_kw[step], _BEYOND)
        limits = inputs.import_limit_kw[step], inputs.required_discharge[step], peak_limit_kw
        congestion = inputs.congestion_price[step] / battery.efficiency
        for scenario in range(len(rows)):
            filled, stored, drained, required = _moves(net_kw[scenario, step], limits, battery)
            turns = 0.5 + scenario * _GOLDEN
            cost = grid_cost + 2 * (turns - int(turns)) * congestion
            if stored > 0 and surplus_cost > cost:
                cost += (surplus_cost - cost) * stored / filled
                _buy_or_store(rows[scenario], later[scenario], (filled, cost), (stored, cost))
            elif stored > 0:
                _buy_or_store(rows[scenario], later[scenario], (filled, cost), (stored, surplus_cost))
            else:
                _buy_or_spend(rows[scenario], later[scenario], (filled, cost), (drained, gain))
            if required < 0:
                for cell in range(CELLS):
                    later[scenario, _PAD + cell] = rows[scenario, cell]
                for cell in range(CELLS):
                    rows[scenario, cell] = _spent(later[scenario], cell, required, required_gain)
    return values


@numba.njit(cache=True)
def _fill_last(rows, leftover, net_kw, inputs, battery):  # type: ignore[no-untyped-def]
    """Fills `rows` with the values at the day's end."""
    for scenario in range(len(rows)):
        best = _best_gain(net_kw[scenario], inputs, battery)
        for cell in range(CELLS):
            rows[scenario, cell] = min(leftover[cell], best)


@numba.njit(cache=True, fastmath=True)
def _mix(rows, mean, later):  # type: ignore[no-untyped-def]
    """Fills `mean` with the rows' mean, and `later` with the rows moved towards it."""
    for cell in range(CELLS):
        mean[cell] = 0.0
    for scenario in range(len(rows)):
        for cell in range(CELLS):
            mean[cell] += rows[scenario, cell] * (1 / len(rows))
    for scenario in range(len(rows)):
        for cell in range(CELLS):
            later[scenario, _PAD + cell] = rows[scenario, cell] + MIXING * (mean[cell] - rows[scenario, cell])


@numba.njit(cache=True, fastmath=True)
def _buy_or_spend(row, later, buying, spending):  # type: ignore[no-untyped-def]
    """Fills `row` with the values before an interval. Inside its caller, the loop is not vectorised."""
    (filled, cost), (drained, gain) = buying, spending
    for cell in range(CELLS):
        row[cell] = (
            _bought(later, cell, filled, cost) + _spent(later, cell, drained, gain) - later[_PAD + cell]
        )


@numba.njit(cache=True, fastmath=True)
def _buy_or_store(row, later, buying, storing):  # type: ignore[no-untyped-def]
    """The same, for an interval in which the farm has a surplus."""
    (filled, cost), (stored, surplus_cost) = buying, storing
    for cell in range(CELLS):
        row[cell] = min(_bought(later, cell, filled, cost), _bought(later, cell, stored, surplus_cost))


@numba.njit(cache=True, inline="always")
def _prices(inputs, step, battery):  # type: ignore[no-untyped-def]
    """Per stored kWh: the cost from surplus, the cost from the grid, and the gain from discharging.

    The gain never exceeds the cost from the grid, so that the value stays concave at negative prices.
    """
    grid_cost = inputs.import_price[step] / battery.efficiency
    surplus_cost = inputs.export_price[step] / battery.efficiency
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
def _moves(net_kw, limits, battery):  # type: ignore[no-untyped-def]
    """In cells: the most to charge, in all and from surplus; the discharge that may be, and that must be."""
    import_limit_kw, required_discharge, peak_limit_kw = limits
    room_kw = max(0.0, min(battery.kw, min(import_limit_kw, peak_limit_kw) - net_kw))
    load_kw = min(battery.kw, max(net_kw, 0.0))
    required_kw = min(load_kw, max(required_discharge * max(net_kw, 0.0), net_kw - peak_limit_kw))
    cells_in = CELLS / battery.kwh / INTERVALS_PER_HOUR * battery.efficiency
    cells_out = cells_in / battery.efficiency**2
    return (
        min(room_kw * cells_in, CELLS),
        min(min(room_kw, max(-net_kw, 0.0)) * cells_in, CELLS),
        -min((load_kw - required_kw) * cells_out, CELLS),
        -min(required_kw * cells_out, CELLS),
    )


@numba.njit(cache=True, inline="always")
def _around(later, cell, move):  # type: ignore[no-untyped-def]
    """The values on each side of `cell + move`, and how far it is from the first to the second."""
    whole = int(_PAD + move)
    # Unsigned, since a test for a negative index would stop the loop over cells from being vectorised.
    return later[np.uintp(whole + cell)], later[np.uintp(whole + cell + 1)], _PAD + move - whole


@numba.njit(cache=True, inline="always")
def _bought(later, cell, move, cost):  # type: ignore[no-untyped-def]
    (first, second, part), least = _around(later, cell, move), min(later[_PAD + cell], cost)
    return (1 - part) * max(first, least) + part * max(second, least)


@numba.njit(cache=True, inline="always")
def _spent(later, cell, move, gain):  # type: ignore[no-untyped-def]
    (first, second, part), value = _around(later, cell, move), later[_PAD + cell]
    return (1 - part) * max(value, min(first, gain)) + part * max(value, min(second, gain))


@numba.njit(cache=True)
def _worth_holding_kwh(cells, price, kwh):  # type: ignore[no-untyped-def]
    held = 0
    for cell in range(CELLS):
        held += cells[cell] > price
    return kwh * held / CELLS


@numba.njit(cache=True)
def targets_at(cells, inputs, step, battery):  # type: ignore[no-untyped-def]
    """The `Targets` for one step, from the marginal values after it."""
    surplus_cost, grid_cost, gain = _prices(inputs, step, battery)
    little = more = most = surplus_part = 0.0
    premium = (min(surplus_cost, cells[0]) - grid_cost) / 4  # The first kWh is worth the most.
    if premium > 0:
        surplus_part = premium / (surplus_cost - grid_cost)
        little = _worth_holding_kwh(cells, grid_cost + premium - TIE, battery.kwh)
        more = _worth_holding_kwh(cells, grid_cost + 2 * premium - TIE, battery.kwh)
        most = _worth_holding_kwh(cells, grid_cost + 3 * premium - TIE, battery.kwh)
    return Targets(
        _worth_holding_kwh(cells, gain + TIE, battery.kwh),
        _worth_holding_kwh(cells, surplus_cost - TIE, battery.kwh),
        _worth_holding_kwh(cells, grid_cost - TIE, battery.kwh),
        inputs.required_discharge[step],
        inputs.import_price[step],
        inputs.export_price[step],
        little,
        more,
        most,
        surplus_part,
        inputs.peak_limit_kw[step],
    )


@numba.njit(cache=True)
def move_kw(targets, stored_kwh, net_kw, import_limit_kw, battery, left):  # type: ignore[no-untyped-def]
    """The battery's kW that reaches the targets in the part of the interval that is `left`.

    It never charges above the import limit or the peak limit, and never discharges into the grid.
    """
    kw_in, kw_out = (
        INTERVALS_PER_HOUR / battery.efficiency / left,
        INTERVALS_PER_HOUR * battery.efficiency / left,
    )
    wanted_kw = max((stored_kwh - targets.keep_kwh) * kw_out, targets.required_discharge * max(net_kw, 0.0))
    wanted_kw = max(wanted_kw, net_kw - targets.peak_limit_kw)
    discharge_kw = min(battery.kw, max(net_kw, 0.0), stored_kwh * kw_out, wanted_kw)
    if discharge_kw > 0:
        return -discharge_kw
    room_kw = max(0.0, min(battery.kw, min(import_limit_kw, targets.peak_limit_kw) - net_kw))
    is_grid_cheaper = targets.export_price > targets.import_price
    if net_kw < 0 and is_grid_cheaper and targets.from_grid_kwh > targets.from_surplus_kwh:
        return _mixed_kw(targets, stored_kwh, -net_kw, room_kw, kw_in)
    from_surplus_kw = min((targets.from_surplus_kwh - stored_kwh) * kw_in, room_kw, max(-net_kw, 0.0))
    return max(0.0, from_surplus_kw, min((targets.from_grid_kwh - stored_kwh) * kw_in, room_kw))


@numba.njit(cache=True)
def _mixed_kw(targets, stored_kwh, surplus_kw, room_kw, kw_in):  # type: ignore[no-untyped-def]
    """The most charging that pays, where the surplus that it gives up first costs more than the grid."""
    most_kw = max(0.0, min((targets.from_surplus_kwh - stored_kwh) * kw_in, room_kw))
    levels_kwh = targets.little_surplus_kwh, targets.more_surplus_kwh, targets.most_surplus_kwh
    for times in range(1, 4):
        kw = min((min(levels_kwh[times - 1], targets.from_grid_kwh) - stored_kwh) * kw_in, room_kw)
        if kw * times * targets.surplus_part >= surplus_kw:
            most_kw = max(most_kw, kw)
    return most_kw


@numba.njit(cache=True)
def follow(values, net_kw, inputs, battery, stored_kwh):  # type: ignore[no-untyped-def]
    """The battery's kW under a plan's `values`, and the kWh that are then left, if each load is steady.

    `net_kw` and the kW are scenario x step, and the kWh are by scenario.
    """
    power_kw, left_kwh = np.zeros(net_kw.shape), np.full(len(net_kw), float(stored_kwh))
    for step in range(min(net_kw.shape[1], len(values))):
        free, limit_kw = targets_at(values[step], inputs, step, battery), inputs.import_limit_kw[step]
        cost = (inputs.import_price[step] + inputs.congestion_price[step]) / battery.efficiency
        from_grid_kwh = _worth_holding_kwh(values[step], cost - TIE, battery.kwh)
        targets = Targets(free.keep_kwh, free.from_surplus_kwh, from_grid_kwh, *free[3:])
        for scenario in range(len(net_kw)):
            kw = move_kw(targets, left_kwh[scenario], net_kw[scenario, step], limit_kw, battery, 1.0)
            flow_kw = kw * battery.efficiency if kw > 0 else kw / battery.efficiency
            power_kw[scenario, step] = kw
            left_kwh[scenario] += flow_kw / INTERVALS_PER_HOUR
    return power_kw, left_kwh
