"""Local training by simultaneous perturbation (SPSA): rerun yesterday with the parameters moved both ways."""

import numba
import numpy as np

from lowmere.core.control.forecast import scenarios
from lowmere.core.control.planner import CELLS, BatteryParams, PlanInputs, best_move, marginal_values
from lowmere.core.grid.arrays import Floats, pack
from lowmere.core.grid.history import Week
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR
from lowmere.learning.update import MAX_STEP, LocalUpdate

PERTURBATION = 0.4
REPLAN = 12  # intervals between plans in a rerun; a real farm plans in every one
FULL_STEP_GAIN = 0.01  # a difference in reward that earns the largest step
# The reward and the violation go in the clear (P5). Exact ones would show a day's draw in its dearest hours.
SCORE_GRAIN = 0.1


def spsa_update(
    before: Week,
    week: Week,
    inputs: PlanInputs,
    battery: BatteryParams,
    share_kw: float,
    parameters: Floats,
    stored_kwh: float,
    rng: np.random.Generator,
) -> LocalUpdate:
    """A step towards the better of the two reruns, with no peaks.

    `before` is the week before yesterday, `week` ends with yesterday, and `inputs` cover two days.
    """
    demand_kw = np.concatenate([before.demand_kw.ravel(), week.demand_kw[-1]])
    solar_kw = np.concatenate([before.solar_kw.ravel(), week.solar_kw[-1]])
    net_kw = week.demand_kw[-1] - week.solar_kw[-1]
    # Both runs' leftovers are valued by one plan, so that neither gains by ending emptier.
    today = PlanInputs(*(row[DAY:] for row in inputs))
    net_today = week.demand_kw - week.solar_kw
    cells = marginal_values(net_today, today, battery, 1)[0]
    levels_kwh = np.linspace(0, battery.kwh, CELLS + 1)
    worth = np.concatenate([[0], cells.cumsum() * battery.kwh / CELLS])
    fill_price = battery.kwh * max(float(np.abs(inputs.import_price).mean()), 1e-6)
    direction = rng.choice([-1.0, 1.0], len(parameters))
    rewards, violations = [], []
    for side in (PERTURBATION, -PERTURBATION):
        perturbed = np.clip(parameters + side * direction, -1, 1)
        power_kw, left_kwh = _rerun(demand_kw, solar_kw, inputs, battery, perturbed, stored_kwh)
        start, end = np.interp([stored_kwh, left_kwh], levels_kwh, worth)
        rewards.append((_saving(net_kw, power_kw, inputs, battery) + end - start) / fill_price)
        beyond_kw = np.clip(net_kw + power_kw - share_kw, 0, np.maximum(power_kw, 0))
        violations.append(beyond_kw.sum() / INTERVALS_PER_HOUR / battery.kwh)
    gradient = np.clip((rewards[0] - rewards[1]) / FULL_STEP_GAIN, -1, 1)
    reward, violation = SCORE_GRAIN * np.round(np.mean([rewards, violations], 1) / SCORE_GRAIN)
    return LocalUpdate(pack(MAX_STEP * gradient * direction), float(reward), float(violation), b"")


def _saving(net_kw: Floats, power_kw: Floats, inputs: PlanInputs, battery: BatteryParams) -> float:
    """The bill with an idle battery, less the bill with this one and its wear."""
    draws_kw = np.array([net_kw, net_kw + power_kw])
    idle, run = (np.where(draws_kw > 0, inputs.import_price[:DAY], inputs.export_price[:DAY]) * draws_kw).sum(
        1
    )
    return float(idle - run + battery.wear_per_kwh * np.minimum(power_kw, 0).sum()) / INTERVALS_PER_HOUR


@numba.njit(cache=True)
def _rerun(demand_kw, solar_kw, inputs, battery, parameters, stored_kwh):  # type: ignore[no-untyped-def]
    """Dispatch the last day of the readings, each plan seeing only the week before it."""
    power_kw, past = np.empty(DAY), len(demand_kw) - DAY
    for start in range(0, DAY, REPLAN):
        now, end = past + start, start + DAY
        demand, solar = demand_kw[start:now].reshape(-1, DAY), solar_kw[start:now].reshape(-1, DAY)
        ahead = PlanInputs(
            inputs.import_price[start:end],
            inputs.export_price[start:end],
            inputs.import_limit_kw[start:end],
            inputs.required_discharge[start:end],
        )
        net = scenarios(demand, solar, demand_kw[now], solar_kw[now], parameters)
        values = marginal_values(net, ahead, battery, REPLAN)
        for step in range(REPLAN):
            net_kw = demand_kw[now + step] - solar_kw[now + step]
            move_kw = best_move(values[step], stored_kwh, net_kw, ahead, step, battery)
            flow_kw = move_kw * battery.efficiency if move_kw > 0 else move_kw / battery.efficiency
            stored_kwh += flow_kw / INTERVALS_PER_HOUR
            power_kw[start + step] = move_kw
    return power_kw, stored_kwh
