"""A weather service's irradiance at a farm, for the past week and the coming day."""

from typing import NamedTuple

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.history import WEEK
from lowmere.core.grid.site import DAY


class SunForecast(NamedTuple):
    """Mean irradiance in W/m², by interval from `first`; NaN where it is not known."""

    first: int
    irradiance: Floats

    def around(self, now: int) -> Floats:
        """Day x interval: the seven days before interval `now`, and the day from it."""
        places = np.arange(now - WEEK, now + DAY).reshape(-1, DAY) - self.first
        is_known = (places >= 0) & (places < len(self.irradiance))
        found: Floats = np.append(self.irradiance, np.nan)[np.where(is_known, places, -1)]
        return found
