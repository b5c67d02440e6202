"""The interface of a model: what the farms learn together, for any number of parameters.

A model has two blocks of parameters, which start at zero and stay within [-1, 1]. One corrects the demand
forecast, and the other shapes the farm's claim on the cap. Arrays are for the DAY intervals after `week`.
"""

from typing import NamedTuple, Protocol

from lowmere.grid.arrays import Floats
from lowmere.grid.history import Week
from lowmere.grid.site import Site


class Claim(NamedTuple):
    """A farm's part in `import limit = baseline - given_up_kw + allowance * kwh`, by interval.

    It is held to 0 <= kwh <= the battery's and 0 <= given_up_kw, so public figures bound an absent farm.
    """

    kwh: Floats
    given_up_kw: Floats


class Model(Protocol):
    """A demand forecast and a claim, with their gradients. Each method gets only its own block."""

    forecast_names: tuple[str, ...]
    claim_names: tuple[str, ...]
    statistic_count: int

    def statistics(self, site: Site, before: Week, week: Week) -> Floats:
        """Fractions from 0 to 1, whose means over the fleet the secure sum gives the other methods.

        `before` is the week that ended a day before `week`.
        """

    def demand_kw(self, parameters: Floats, means: Floats, week: Week, now_kw: float) -> Floats:
        """Scenarios of demand, as scenario x interval, given the present reading and the latest `means`."""

    def forecast_gradient(self, parameters: Floats, means: Floats, before: Week, day_kw: Floats) -> Floats:
        """The direction that most cuts the error in forecasting `day_kw`, which followed `before`."""

    def claim(self, parameters: Floats, usual: Floats, site: Site, week: Week) -> Claim:
        """The claim, given the `usual` fleet means. An interval's must not change from check to dispatch."""

    def claim_slopes(self, parameters: Floats, usual: Floats, site: Site, week: Week) -> Claim:
        """The derivatives of `claim`, each as interval x parameter."""
