"""The best plan for one battery whose load and prices are known.

The value of stored energy is concave and piecewise linear, so it is kept as falling slopes and their
lengths. This is apart from the farms' own planner, so that a change to the product can't move its yardsticks.

A farm can't import while it has a surplus. So where export pays more than import costs, a plan prices all
charging at the mix of the two that full power would take. No charge costs less, so the saving is a bound.
"""

import numba
import numpy as np

from lowmere.core.grid.site import INTERVALS_PER_HOUR

_OWED = 1e3  # per kWh short of the last charge: far above any price
_TIE = 1e-9  # between equal prices act now: later is less certain
_MIXES = 16  # steps in the grid's part of a charge


@numba.njit(cache=True, nogil=True)
def plan(load_kw, import_price, export_price, ceiling_kw, import_kw, battery, first_kwh, last_kwh):  # type: ignore[no-untyped-def]
    """The best saving from `first_kwh` to at least `last_kwh`. It is exact while load alone is under the
    ceiling. The battery never charges the draw above that, and must discharge when load is over it.
    Nor does it charge above `import_kw`. The battery and every kWh count from its backup upwards.

    Also, for each interval, the kWh to charge up to from surplus and from the grid, and to discharge down to.
    Where export pays more, those are followed by the kWh to charge up to at each mix of surplus and grid.
    """
    kwh, kw, efficiency, wear = battery
    steps = len(load_kw)
    slopes, lengths = np.zeros(4 * steps + 2), np.zeros(4 * steps + 2)
    targets_kwh = np.zeros((steps, 3 + _MIXES))
    slopes[0], lengths[0], lengths[1] = _OWED, last_kwh, kwh - last_kwh
    count, when_empty = 2, -_OWED * last_kwh
    kwh_in, kwh_out = efficiency / INTERVALS_PER_HOUR, 1 / efficiency / INTERVALS_PER_HOUR
    for step in range(steps - 1, -1, -1):
        room_kw = max(0.0, min(kw, min(ceiling_kw[step], import_kw) - load_kw[step]))
        surplus_kw = min(room_kw, max(-load_kw[step], 0.0))
        given_kw = min(kw, max(load_kw[step], 0.0))
        forced_kw = min(given_kw, max(load_kw[step] - ceiling_kw[step], 0.0))
        offers = (  # the price of a stored kWh, and how many can be had
            (export_price[step] / efficiency, surplus_kw * kwh_in),
            (import_price[step] / efficiency, (room_kw - surplus_kw) * kwh_in),
            ((import_price[step] - wear) * efficiency, (given_kw - forced_kw) * kwh_out),
        )
        for index in range(count):
            for offer in range(3):
                if slopes[index] > offers[offer][0] + (-_TIE if offer < 2 else _TIE):
                    targets_kwh[step, offer] += lengths[index]
        (surplus_price, surplus_kwh), (grid_price, grid_kwh), spending = offers
        if surplus_price > grid_price:
            for mix in range(_MIXES):
                price = surplus_price + (grid_price - surplus_price) * mix / _MIXES
                targets_kwh[step, 3 + mix] = lengths[:count][slopes[:count] > price - _TIE].sum()
            if surplus_kwh > 0:
                price = grid_price + (surplus_price - grid_price) * surplus_kw / room_kw
                offers = (price, surplus_kwh), (price, grid_kwh), spending
        for price, length in offers:
            count = _insert(slopes, lengths, count, price, length)
        count = _spend_first(slopes, lengths, count, offers[2][0], forced_kw * kwh_out)
        when_empty += _worth(slopes, lengths, count, room_kw * kwh_in)
        when_empty -= offers[0][0] * offers[0][1] + offers[1][0] * offers[1][1]
        count = _trim(slopes, lengths, count, room_kw * kwh_in, kwh)
    return when_empty + _worth(slopes, lengths, count, first_kwh), targets_kwh


@numba.njit(cache=True)
def follow(usual_kw, import_price, export_price, ceiling_kw, import_kw, readings_kw, batteries, stored_kwh):  # type: ignore[no-untyped-def]
    """Plan, then run each battery against its readings. Moves `stored_kwh` on.

    That is negative for a battery below its backup, which is then refilled first.
    """
    battery_kw = np.zeros(readings_kw.shape)
    for row, battery in enumerate(batteries):
        _, kw, efficiency, _ = battery
        kw_in, kw_out = INTERVALS_PER_HOUR / efficiency, INTERVALS_PER_HOUR * efficiency
        targets_kwh = plan(
            usual_kw[row],
            import_price[row],
            export_price[row],
            ceiling_kw[row],
            import_kw[row],
            battery,
            0.0,
            0.0,
        )[1]
        for step, load_kw in enumerate(readings_kw[row]):
            if np.isnan(load_kw):
                continue
            from_surplus, from_grid, spare = targets_kwh[step, :3] - stored_kwh[row]
            room_kw = ceiling_kw[row, step] - load_kw
            charge_kw = max(min(from_surplus * kw_in, -load_kw), from_grid * kw_in)
            most_kw = min(kw, room_kw, import_kw[row] - load_kw)
            if load_kw < 0 and export_price[row, step] > import_price[row, step]:
                charge_kw = _mixed_kw((targets_kwh[step, 3:] - stored_kwh[row]) * kw_in, -load_kw, most_kw)
            power_kw = min(most_kw, charge_kw)
            if power_kw <= 0:
                wanted_kw = max(-spare * kw_out, -room_kw)
                power_kw = -max(0.0, min(wanted_kw, kw, load_kw, stored_kwh[row] * kw_out))
            battery_kw[row, step] = power_kw
            stored_kwh[row] += power_kw / (kw_in if power_kw > 0 else kw_out)
    return battery_kw


@numba.njit(cache=True)
def _mixed_kw(wanted_kw, surplus_kw, most_kw):  # type: ignore[no-untyped-def]
    """The highest charge that is wanted at any mix, if the grid would really give that part of it."""
    best_kw = min(wanted_kw[0], most_kw)
    for mix in range(1, _MIXES):
        kw = min(wanted_kw[mix], most_kw)
        if kw * (1 - mix / _MIXES) >= surplus_kw:
            best_kw = max(best_kw, kw)
    return best_kw


@numba.njit(cache=True)
def _insert(slopes, lengths, count, slope, length):  # type: ignore[no-untyped-def]
    if length <= 0:
        return count
    place = count
    while place and slopes[place - 1] < slope:
        slopes[place], lengths[place] = slopes[place - 1], lengths[place - 1]
        place -= 1
    slopes[place], lengths[place] = slope, length
    return count + 1


@numba.njit(cache=True)
def _spend_first(slopes, lengths, count, slope, length):  # type: ignore[no-untyped-def]
    """Energy that must go now comes before dearer uses. Averaging it with them keeps the value concave."""
    index = 0
    while length > 0 and index < count and slopes[index] > slope:
        slope = (slope * length + slopes[index] * lengths[index]) / (length + lengths[index])
        length, lengths[index] = length + lengths[index], 0.0
        index += 1
    return _insert(slopes, lengths, count, slope, length)


@numba.njit(cache=True)
def _worth(slopes, lengths, count, kwh):  # type: ignore[no-untyped-def]
    worth = 0.0
    for index in range(count):
        taken_kwh = min(lengths[index], kwh)
        worth += slopes[index] * taken_kwh
        kwh -= taken_kwh
    return worth


@numba.njit(cache=True)
def _trim(slopes, lengths, count, skip_kwh, keep_kwh):  # type: ignore[no-untyped-def]
    kept = 0
    for index in range(count):
        length = min(lengths[index] - skip_kwh, keep_kwh)
        skip_kwh = max(skip_kwh - lengths[index], 0.0)
        if length > 0:
            slopes[kept], lengths[kept] = slopes[index], length
            keep_kwh -= length
            kept += 1
    return kept
