"""Local training by simultaneous perturbation (SPSA): rerun yesterday with the parameters moved both ways."""

from typing import NamedTuple

import numpy as np

from lowmere.core.control.planner import CELLS, BatteryParams, PlanInputs, follow
from lowmere.core.grid.arrays import Floats, pack
from lowmere.core.grid.billing import bill
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR
from lowmere.learning.interface import Model, Yesterday
from lowmere.learning.update import ALPHA, MAX_STEP, LocalUpdate

PERTURBATION = 0.2
REPLAN = 24  # intervals between plans in a rerun; a real farm plans in every one
FULL_STEP_GAIN = 0.01  # a difference in score that earns the largest step
# Scores go in the clear (P5). Exact ones would show a day's draw in its dearest hours.
SCORE_GRAIN = 0.1
LEAST_CHANGE = 2.0**-12


class Score(NamedTuple):
    """What one rerun came to. Money is a fraction of the price of filling the battery once."""

    reward: float  # the money saved over an idle battery
    violation: float  # the energy charged beyond the farm's part of the room, at the congestion price
    over_share: float  # the energy charged beyond its fixed share, in fills


def spsa_update(
    model: Model, parameters: Floats, yesterday: Yesterday, rng: np.random.Generator
) -> LocalUpdate:
    """A step towards the rerun with the higher reward less ALPHA times violation, with no peaks."""
    rerun, direction = Rerun(model, parameters, yesterday), 2.0 * rng.integers(2, size=len(parameters)) - 1
    ahead, back = (
        rerun.score((parameters + side * PERTURBATION * direction).clip(-1, 1)) for side in (1, -1)
    )
    changes = ahead.reward - back.reward, ahead.violation - back.violation
    gain = changes[0] - yesterday.heeds_penalty * ALPHA * changes[1]
    reward_change, violation_change = (_coarse(np.sign(gain) * change) for change in changes)
    return LocalUpdate(
        step=pack(MAX_STEP * np.clip(_coarse(gain) / FULL_STEP_GAIN, -1, 1) * direction),
        reward=SCORE_GRAIN * float(np.rint((ahead.reward + back.reward) / 2 / SCORE_GRAIN)),
        violation=SCORE_GRAIN * float(np.rint((ahead.over_share + back.over_share) / 2 / SCORE_GRAIN)),
        peaks=b"",
        reward_change=reward_change,
        violation_change=violation_change,
    )


def _coarse(change: float) -> float:
    """The nearest power of two, with the same sign; 0 if it is tiny."""
    return (
        float(np.copysign(2 ** np.rint(np.log2(abs(change))), change)) if abs(change) > LEAST_CHANGE else 0.0
    )


class Rerun:
    """Dispatches a farm's last 24 hours again, each plan knowing only what was known at its time."""

    def __init__(self, model: Model, parameters: Floats, yesterday: Yesterday) -> None:
        self._model, self._yesterday = model, yesterday
        *self._situations, today = map(yesterday.situation, range(0, DAY + 1, REPLAN))
        self._site, self._battery = today.site, BatteryParams.of(today.site)
        # Every rerun's last charge is valued by one plan, so that none gains by ending emptier.
        cells = model.plan(parameters, today, self._inputs(DAY, yesterday.import_limit_kw(1.0)), 1).values[0]
        self._worth = np.append(0, cells.cumsum() * self._battery.kwh / CELLS)

    def score(self, parameters: Floats) -> Score:
        """What the day would have come to with these parameters, had nothing cut its charging."""
        day, battery = self._yesterday, self._battery
        power_kw, left_kwh = self._dispatch(parameters)
        start, end = np.interp(
            [day.stored_kwh, left_kwh], np.linspace(0, battery.kwh, CELLS + 1), self._worth
        )
        charging_kw, draw_kw = np.maximum(power_kw, 0), day.net_kw + power_kw
        wear = battery.wear_per_kwh * (charging_kw - power_kw).sum()
        saving = self._bill(day.net_kw) - self._bill(draw_kw) - wear / INTERVALS_PER_HOUR + end - start
        over_room_kwh, over_share_kwh = (
            np.minimum(np.maximum(draw_kw - limit_kw, 0), charging_kw) / INTERVALS_PER_HOUR
            for limit_kw in (day.own_limit_kw[:DAY], self._site.share_kw)
        )
        fill_price = battery.kwh * max(float(np.abs(day.tariff[0]).mean()), 1e-6)
        violation = (over_room_kwh * np.maximum(day.penalty[:DAY], day.least_penalty)).sum()
        return Score(saving / fill_price, violation / fill_price, over_share_kwh.sum() / battery.kwh)

    def _dispatch(self, parameters: Floats) -> tuple[Floats, float]:
        """The battery's kW by step, and the kWh that are left."""
        day, power_kw, stored_kwh = self._yesterday, np.empty(DAY), self._yesterday.stored_kwh
        limit_kw = day.import_limit_kw(self._model.pace(parameters))
        for start, situation in zip(range(0, DAY, REPLAN), self._situations, strict=True):
            plan = self._model.plan(parameters, situation, self._inputs(start, limit_kw), REPLAN)
            # As on a real day, the congestion price shapes the plan but stops no charging.
            steps, inputs = slice(start, start + REPLAN), plan.inputs._replace(congestion_price=np.zeros(DAY))
            (power_kw[steps],), (stored_kwh,) = follow(
                plan.values, day.net_kw[None, steps], inputs, self._battery, stored_kwh
            )
        return power_kw, stored_kwh

    def _inputs(self, start: int, limit_kw: Floats) -> PlanInputs:
        day, ahead = self._yesterday, slice(start, start + DAY)
        bought, sold = (price[ahead] for price in day.tariff)
        penalty = day.heeds_penalty * day.penalty[ahead]
        return PlanInputs(bought, sold, limit_kw[ahead], day.required_discharge[ahead], penalty)

    def _bill(self, draw_kw: Floats) -> float:
        bought, sold = self._yesterday.tariff
        return float(bill(draw_kw, bought[:DAY], sold[:DAY]).sum())
