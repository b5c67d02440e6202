"""One farm's computations as methods, with no round around them."""

import numpy as np
from msgspec.structs import replace

from lowmere.grid.arrays import pack
from lowmere.grid.site import DAY
from lowmere.limits.envelope import Allowances, DesignEvent
from lowmere.limits.worst_case import read_check_vector
from lowmere.protocol.farm import local
from lowmere.protocol.farm.local import StandaloneFarm
from lowmere.protocol.policy import STARTING_POLICY, Policy, sum_layout


class Farm(StandaloneFarm):
    train = local.local_update
    check_vector = local.check_vector
    forecast = local.forecast

    def setpoint(self, interval, stored_kwh, *active):
        """One control step for a whole interval that has been observed."""
        inputs = local.step_inputs(self, interval, local.ActiveLimits(*active))
        return local.steady_step(inputs, interval, *self.history.at(interval), stored_kwh)


def flat_policy(allowance, design_rise=0.0, parameters=STARTING_POLICY.parameters):
    return Policy(parameters, Allowances(pack(np.full(DAY, allowance)), event=DesignEvent(design_rise)))


def with_allowance(policy, firm: bytes):
    return replace(policy, allowances=replace(policy.allowances, firm=firm))


def read_sum(values, candidates):
    return read_check_vector(sum_layout(candidates).unpack(values))


def checked(farm, candidates, outlook):
    """The farm's part of the sum, as the check reads it."""
    return read_sum(farm.check_vector(candidates, outlook), candidates)
