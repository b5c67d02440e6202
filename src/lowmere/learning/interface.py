"""The interface of a model, and what a farm gives it to plan and to train with."""

from collections.abc import Callable, Sequence
from typing import NamedTuple, Protocol

import numpy as np

from lowmere.core.control.planner import Plan, PlanInputs
from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.history import Week
from lowmere.core.grid.site import Site
from lowmere.learning.update import PARAMETERS, LocalUpdate


class Situation(NamedTuple):
    """What a farm knows of itself when it plans."""

    site: Site
    now: int  # the plan's first interval
    demand_kw: Floats  # the last seven days, oldest first: day x interval from `now`
    solar_kw: Floats
    reading: tuple[float, float] | None = None  # the present demand and solar, in kW
    timezone: str = "UTC"
    leftover_value: Floats | None = None  # by cell, the money per kWh that is left at the plan's end
    irradiance: Floats | None = None  # W/m², of those days and the coming one; NaN where it is not known
    holidays: Floats | None = None  # likewise, 1 on a public holiday and else 0
    correction_kw: Floats | None = None  # what the forecaster adds to each scenario's demand


class Yesterday(NamedTuple):
    """A farm's last 24 hours, to be run again. A step is an interval, counted from their start."""

    situation: Callable[[int], Situation]  # as it was at a step, from 0 to DAY
    net_kw: Floats  # the load that came, by step
    stored_kwh: float  # above the backup
    tariff: tuple[Floats, Floats]  # import and export prices by step, for those hours and the next 24
    penalty: Floats  # the price of charging into congestion, per kWh, likewise
    import_limit_kw: Callable[[float], Floats]  # the draw that a plan counts on at some pace, likewise
    required_discharge: Floats
    own_limit_kw: Floats  # Charging beyond this draw is violation.
    least_penalty: float = 0.0  # what a kWh of violation counts for where that price is lower
    heeds_penalty: bool = True  # If not, it trains on its reward alone, and still reports its violation.


class Model(Protocol):
    """A farm's planner and its training. Whatever it returns, the battery stays within its envelope."""

    # One for each parameter, up to MOST_PARAMETERS. Each parameter lies in [-1, 1], and starts at 0.
    parameter_names: Sequence[str] = PARAMETERS

    def plan(self, parameters: Floats, situation: Situation, inputs: PlanInputs, steps: int) -> Plan:
        """The coming day's plan, with values for its first `steps` intervals."""

    def pace(self, parameters: Floats) -> float:
        """How many times its usual part of the feeder's room a plan counts on."""

    def train(self, parameters: Floats, yesterday: Yesterday, rng: np.random.Generator) -> LocalUpdate:
        """One local update, with no peaks."""

    def claim(self, parameters: Floats, site: Site, week: Week) -> Floats:
        """The kWh a day that the farm asks to shift, for each of the DAY intervals after `week`.

        An interval's claim must be no higher at dispatch than at the check, up to a day earlier.
        """
