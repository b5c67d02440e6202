"""What the farms learn together: how to plan a battery, and how much of the feeder's room to count on."""

from dataclasses import dataclass

import numpy as np

from lowmere.core.control import forecast
from lowmere.core.control.planner import BatteryParams, Plan, PlanInputs, marginal_values
from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.history import Week
from lowmere.core.grid.site import DAY, Site
from lowmere.learning.interface import Model, Situation, Yesterday
from lowmere.learning.training import spsa_update
from lowmere.learning.update import PARAMETERS, LocalUpdate

# Of its demand. Farms with more solar lost by carrying leftover value: see
# journal/decisions/a-better-planner.md.
SUNNY = 0.2
MOST_PACE = 4.0  # times the usual room that a plan counts on, when the parameter `pace` is 1
PACE = PARAMETERS.index("pace")  # A subclass may add parameters after it.


@dataclass
class ScenarioPlanner(Model):
    """The planner of `core/control`, with the six PARAMETERS trained by SPSA.

    The fields are its ingredients at neutral parameters. journal/decisions/a-better-planner.md says what each
    gains.
    """

    leftover: bool = True  # value leftover energy as earlier plans did
    calendar: bool = True  # tell kinds of day apart, and follow the local clock
    recency: float = forecast.RECENCY  # how far the scenarios move towards yesterday
    spread: float = 1.15  # how far apart they lie, against the past days
    forecaster: bool = True  # add the correction that the farms have learned together

    def scenarios(self, parameters: Floats, situation: Situation) -> Floats:
        """The coming day's net load in kW, scenario x interval. Override this to try another forecast."""
        recency, spread, demand_memory, solar_memory, caution = parameters[:PACE].tolist()
        demand_kw, solar_kw = situation.demand_kw, situation.solar_kw
        if self.calendar:
            demand_kw = forecast.on_local_clock(demand_kw, situation.now, situation.timezone)
            demand_kw = forecast.of_coming_kind(demand_kw)
        shape = self.recency + 0.4 * recency, self.spread + 0.7 * spread, 1 + 0.2 * caution
        demand_kw = forecast.reshaped(demand_kw, *shape)
        if self.forecaster and situation.correction_kw is not None:
            demand_kw = np.maximum(demand_kw + situation.correction_kw, 0)
        if situation.irradiance is not None:
            solar_kw = forecast.under_forecast_sky(solar_kw, situation.irradiance)
        if situation.reading is None:
            return np.asarray(demand_kw - solar_kw)
        fades = forecast.DEMAND_FADE + 0.2 * demand_memory, 0.93 + 0.06 * solar_memory
        net_kw: Floats = forecast.from_reading(demand_kw, solar_kw, situation.reading, *fades)
        return net_kw

    def plan(self, parameters: Floats, situation: Situation, inputs: PlanInputs, steps: int) -> Plan:
        net_kw = np.ascontiguousarray(self.scenarios(parameters, situation), np.float64)
        if net_kw.ndim != 2 or not len(net_kw) or net_kw.shape[1] != DAY:  # The planner checks no index.
            raise ValueError(f"the scenarios' shape is {net_kw.shape}, but must be (scenarios, {DAY})")
        is_sunny = situation.solar_kw.sum() > SUNNY * situation.demand_kw.sum()
        leftover = situation.leftover_value if self.leftover and not is_sunny else None
        values = marginal_values(net_kw, inputs, BatteryParams.of(situation.site), steps, leftover)
        return Plan(net_kw, inputs, values)

    def pace(self, parameters: Floats) -> float:
        return float(MOST_PACE ** parameters[PACE])

    def train(self, parameters: Floats, yesterday: Yesterday, rng: np.random.Generator) -> LocalUpdate:
        return spsa_update(self, parameters, yesterday, rng)

    def claim(self, parameters: Floats, site: Site, week: Week) -> Floats:
        """Its whole battery, which is the most that counts. So no other model gains by claiming more."""
        return np.full(DAY, float(site.battery.kwh))
