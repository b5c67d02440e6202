"""What the farms learn together: how to plan a battery, and how much of the cap to claim."""

from typing import Protocol

import numpy as np

from lowmere.core.control.forecast import scenarios
from lowmere.core.control.planner import BatteryParams, Plan, PlanInputs, marginal_values
from lowmere.core.grid.arrays import Floats, unpack
from lowmere.core.grid.history import WEEK_DAYS, Week
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR, Site
from lowmere.learning.training import spsa_update
from lowmere.learning.update import INITIAL_PARAMETERS, LocalUpdate

SHIFTABLE = 0.55  # of a day's demand: what falls in hours dear enough to be worth serving from the battery
LEAST_CLAIM = 0.6  # of the battery: with two price peaks a day, even the sunniest farm needs the grid


class Model(Protocol):
    """A farm's planner and its training. Whatever it returns, the battery stays within its envelope."""

    initial: Floats  # the parameters of version 0

    def train(
        self,
        parameters: Floats,
        site: Site,
        before: Week,
        week: Week,
        inputs: PlanInputs,
        stored_kwh: float,
        rng: np.random.Generator,
    ) -> LocalUpdate:
        """One local update, with no peaks.

        `before` is the week before yesterday, `week` ends with yesterday, and `inputs` cover yesterday
        and today. `stored_kwh` is what is stored above the backup.
        """

    def plan(
        self,
        parameters: Floats,
        site: Site,
        week: Week,
        reading: tuple[float, float] | None,
        inputs: PlanInputs,
        steps: int,
    ) -> Plan:
        """The coming day's plan, with values for its first `steps` intervals.

        `reading` is the present demand and solar in kW. With None, the past days are taken as they were.
        """

    def claim(self, parameters: Floats, site: Site, week: Week) -> Floats:
        """The kWh a day that the farm asks to shift, for each of the DAY intervals after `week`.

        An interval's claim must be no higher at dispatch than at the check, up to a day earlier.
        """


class ScenarioPlanner:
    """The planner of `control/`, with the six PARAMETERS trained by SPSA, and a claim that is not learned."""

    initial = unpack(INITIAL_PARAMETERS)

    def train(
        self,
        parameters: Floats,
        site: Site,
        before: Week,
        week: Week,
        inputs: PlanInputs,
        stored_kwh: float,
        rng: np.random.Generator,
    ) -> LocalUpdate:
        return spsa_update(
            before, week, inputs, BatteryParams.of(site), site.share_kw, parameters, stored_kwh, rng
        )

    def plan(
        self,
        parameters: Floats,
        site: Site,
        week: Week,
        reading: tuple[float, float] | None,
        inputs: PlanInputs,
        steps: int,
    ) -> Plan:
        if reading is None:
            net_kw = week.demand_kw - week.solar_kw
        else:
            net_kw = scenarios(week.demand_kw, week.solar_kw, *reading, parameters)
        return Plan(net_kw, inputs, marginal_values(net_kw, inputs, BatteryParams.of(site), steps))

    def claim(self, parameters: Floats, site: Site, week: Week) -> Floats:
        """The shiftable energy: SHIFTABLE * demand - solar in kWh a day, and at least LEAST_CLAIM.

        For interval t it is the mean of the six days from t - 7 days up to t - 1 day, so it is the same at
        the check and at dispatch, and no other farm can move it.
        """
        so_far_kwh = np.append(0, (SHIFTABLE * week.demand_kw - week.solar_kw).cumsum()) / INTERVALS_PER_HOUR
        daily_kwh: Floats = (so_far_kwh[-DAY - 1 : -1] - so_far_kwh[:DAY]) / (WEEK_DAYS - 1)
        return np.maximum(daily_kwh, LEAST_CLAIM * site.battery.kwh)
