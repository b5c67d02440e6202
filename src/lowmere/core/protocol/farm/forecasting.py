"""What a farm knows when it plans: its week with the gaps filled, and its fit of the shared forecaster."""

from dataclasses import dataclass, field
from typing import Any

import numpy as np
from msgspec import UNSET, UnsetType
from numpy.typing import NDArray

from lowmere.core.control.forecast import on_local_clock
from lowmere.core.grid.arrays import unpack
from lowmere.core.grid.history import WEEK, Week
from lowmere.core.grid.holidays import on_holiday
from lowmere.core.grid.site import DAY, Site
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.protocol.policy import Policy
from lowmere.learning.feeder_days import doubt_kw, filled
from lowmere.learning.forecaster import Features, OwnFit, features_of
from lowmere.learning.interface import Situation
from lowmere.learning.update import in_grains


def week_to_plan_on(site: Site, week: Week, now: int, policy: Policy) -> Week:
    """The week before interval `now`, with its gaps filled from the feeder's days if those are shared."""
    days = policy.extension.feeder_days
    return filled(week, now, site.share_kw, days) if days else week


def moved_on(before: Week, week: Week, step: int) -> Week:
    """`before`, with its readings moved `step` intervals on into the last day of the next day's `week`."""

    def moved(old: NDArray[Any], new: NDArray[Any]) -> NDArray[Any]:
        return np.concatenate([old.ravel()[step:], new[-1, :step]]).reshape(-1, DAY)

    return before._replace(
        demand_kw=moved(before.demand_kw, week.demand_kw),
        solar_kw=moved(before.solar_kw, week.solar_kw),
        is_missing=moved(before.is_missing, week.is_missing),
    )


@dataclass
class Forecaster:
    """One farm's use of the shared forecaster. Under a policy that has none, it does nothing."""

    fit: OwnFit = field(default_factory=OwnFit)

    def corrected(
        self, situation: Situation, week: Week, policy: Policy, outlook: RoundInputs | None
    ) -> Situation:
        """The situation after `week`, with its holidays and the correction under the farm's own weights."""
        days = (outlook and outlook.holidays) or ()
        holidays = on_holiday(days, situation.timezone, situation.now - WEEK, WEEK + DAY).reshape(-1, DAY)
        situation = situation._replace(holidays=holidays)
        if not (shared := policy.extension.weights):
            return situation
        shift_kw = self.fit.weights(unpack(shared)) @ _features(situation).rows_kw
        return situation._replace(
            correction_kw=shift_kw + doubt_kw(week) if week.is_missing.any() else shift_kw
        )

    def trained(self, then: Situation, before: Week, week: Week, policy: Policy) -> bytes | UnsetType:
        """Its step, once it has learned from the last day of `week`. `then` and `before` are of a day ago."""
        if not (shared := policy.extension.weights):
            return UNSET
        if then.reading and week.is_sound[-1, 0]:
            is_known = week.is_sound[-1] & ~before.is_missing[0]
            self.fit.note(then.now + DAY, _features(then), then.reading[0], week.demand_kw[-1], is_known)
        return in_grains(self.fit.step(unpack(shared)))


def _features(situation: Situation) -> Features:
    assert situation.holidays is not None
    demand_kw = on_local_clock(situation.demand_kw, situation.now, situation.timezone)
    return features_of(demand_kw, situation.holidays, situation.reading[0] if situation.reading else None)
