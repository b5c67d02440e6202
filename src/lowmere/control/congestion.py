"""A farm's side of a congestion price: it adds the price to its tariff, and says what it plans to draw.

Only a rule that sets a price pays for this. Safety never rests on the plan.
"""

from collections.abc import Sequence

import numba
import numpy as np

from lowmere.control.planner import Plant, Terms, best_move, marginal_values
from lowmere.grid.history import Week
from lowmere.grid.prices import prices
from lowmere.grid.site import DAY, INTERVALS_PER_HOUR
from lowmere.limits.worst_case import replay_length
from lowmere.protocol.policy import Floats, Outlook, Policy, unpack


def plan_length(candidates: Sequence[Policy]) -> int:
    return DAY if candidates[0].price else 0


def sum_length(candidates: Sequence[Policy]) -> int:
    """Values in the private sum: the plan, if the first candidate asks for one, and then the replay."""
    return plan_length(candidates) + replay_length(len(candidates))


def congestion_price(policy: Policy) -> Floats:
    return unpack(policy.price) if policy.price else np.zeros(DAY)


def congested(tariff: tuple[Floats, Floats], policy: Policy, first: int) -> tuple[Floats, Floats]:
    """Both prices rise, because a kW exported relieves the feeder as much as a kW not imported."""
    if not policy.price:
        return tariff
    bought, sold = tariff
    extra = np.abs(bought).mean() * unpack(policy.price)[(first + np.arange(len(bought))) % DAY]
    return bought + extra, sold + extra


def planned_kw(week: Week, plant: Plant, policy: Policy, outlook: Outlook, stored_kwh: float) -> Floats:
    """The coming day's draw by slot, as the mean over the last seven days' loads. No ceiling is applied:
    the price has to see the demand that an allowance would hide."""
    net_kw, tariff = week.demand_kw - week.solar_kw, prices(outlook, outlook.now, DAY)
    draw_kw: Floats = net_kw.mean(0)
    if tariff is not None and plant.kwh > 0 and plant.kw > 0:
        terms = Terms(*congested(tariff, policy, outlook.now), np.full(DAY, np.inf), np.zeros(DAY))
        values = marginal_values(net_kw, terms, plant, unpack(policy.parameters), DAY)
        draw_kw += mean_power_kw(values, net_kw, terms, plant, stored_kwh)
    return np.roll(draw_kw, outlook.now % DAY)


@numba.njit(cache=True)
def mean_power_kw(values, net_kw, terms, plant, start_kwh):  # type: ignore[no-untyped-def]
    power_kw = np.zeros(DAY)
    for day_kw in net_kw:
        stored_kwh = start_kwh
        for step in range(DAY):
            move_kw = best_move(values[step], stored_kwh, day_kw[step], terms, step, plant)
            flow_kw = move_kw * plant.efficiency if move_kw > 0 else move_kw / plant.efficiency
            stored_kwh += flow_kw / INTERVALS_PER_HOUR
            power_kw[step] += move_kw / len(net_kw)
    return power_kw
