"""The congestion price α: what one more kW of load on the cap is worth to the fleet, in each interval.

A farm works out what a higher import limit would earn it, and how much it would add to the checked draw.
The secure sum adds up both, for a rise in the allowance, and α is their ratio:

    α(t) = sum over farms of reward(t) * need(t) / sum over farms of load(t) * need(t)

It is in mean import prices for each kWh. Nobody pays it: it is the penalty in gradients and in weights.
"""

from typing import NamedTuple

import numba
import numpy as np

from lowmere.control.planner import CELLS, BatteryParams, PlanInputs, best_move, marginal_values
from lowmere.grid.arrays import Floats, slots_from
from lowmere.grid.history import Week
from lowmere.grid.site import DAY, INTERVALS_PER_HOUR, Site
from lowmere.limits.envelope import DesignEvent
from lowmere.limits.worst_case import draw_slopes

HOURS = DAY // INTERVALS_PER_HOUR
MOST_PRICE = 10.0
LEAST_SIGNAL = 8.0  # times the sum's mean noise, which exceeds that once in 3,000 values
# kW in the secure sum for each kWh of need: as many as will fit in most farms' connections.
_SUMMED_PER_KWH = np.array([[1.0], [0.5]])


class LimitSlopes(NamedTuple):
    """What one more kW of import limit brings, in each of the DAY intervals from now."""

    reward: Floats  # saving, in mean import prices for each kWh
    load: Floats  # kW of checked draw


def limit_slopes(
    site: Site,
    week: Week,
    now: int,
    tariff: tuple[Floats, Floats],
    limit_kw: Floats,
    event: DesignEvent | None,
    stored_kwh: float,
) -> LimitSlopes:
    """The means over the farm's last seven days, each planned and run under `limit_kw` at the coming prices.

    `event` is what that limit is checked against: None for a bold one. `stored_kwh` is above the backup.
    """
    battery, net_kw = BatteryParams.of(site), week.demand_kw - week.solar_kw
    inputs = PlanInputs(*tariff, limit_kw, np.zeros(DAY))
    reward = _rewards(marginal_values(net_kw, inputs, battery, DAY), net_kw, inputs, battery, stored_kwh)
    is_free = (limit_kw > 0) & (limit_kw < site.import_kw)
    mean_price = max(float(np.abs(tariff[0]).mean()), 1e-9)
    return LimitSlopes(
        is_free * reward / mean_price,
        is_free * draw_slopes(site, week, now, limit_kw, event),
    )


def price_terms_kw(slopes: LimitSlopes, need_kwh: Floats) -> Floats:
    """A farm's part of α's numerator and denominator, as 2 x hour from now, for the secure sum."""
    terms_kw: Floats = (np.array(slopes) * need_kwh).reshape(2, HOURS, -1).mean(2) * _SUMMED_PER_KWH
    return terms_kw


def congestion_price(summed_kw: Floats, noise_kw: float, now: int) -> Floats:
    """α by slot, from the sum of `price_terms_kw`. It is 0 where limits stop next to no battery."""
    reward, load = (summed_kw - noise_kw).clip(0) / _SUMMED_PER_KWH
    hourly = np.where(summed_kw[1] > LEAST_SIGNAL * noise_kw, reward / np.maximum(load, 1e-9), 0.0)
    return np.roll(np.repeat(hourly.clip(max=MOST_PRICE), INTERVALS_PER_HOUR), slots_from(now)[0])


@numba.njit(cache=True)
def _rewards(values, net_kw, inputs, battery, start_kwh):  # type: ignore[no-untyped-def]
    """Money for each kWh that a higher limit lets in: its worth less its price, where the limit binds."""
    rewards = np.zeros(DAY)
    for day_kw in net_kw:
        stored_kwh = start_kwh
        for step in range(DAY):
            move_kw = best_move(values[step], stored_kwh, day_kw[step], inputs, step, battery)
            flow_kw = move_kw * battery.efficiency if move_kw > 0 else move_kw / battery.efficiency
            stored_kwh += flow_kw / INTERVALS_PER_HOUR
            cell, room_kw = int(stored_kwh / battery.kwh * CELLS), inputs.import_limit_kw[step] - day_kw[step]
            if 0 <= room_kw < battery.kw and move_kw >= room_kw - 1e-9 and cell < CELLS:
                gain = values[step, cell] * battery.efficiency - inputs.import_price[step]
                rewards[step] += max(gain, 0.0) / len(net_kw)
    return rewards
