"""One farm's computations as methods, with no round around them."""

import math

import numpy as np
from msgspec.structs import replace

from lowmere.core.control.step import NO_SIGNAL, step
from lowmere.core.control.tracking import ControlSample, new_states
from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY
from lowmere.core.limits.envelope import Allowances, DesignEvent
from lowmere.core.limits.worst_case import read_check_vector
from lowmere.core.protocol.farm import local
from lowmere.core.protocol.farm.local import StandaloneFarm
from lowmere.core.protocol.policy import STARTING_POLICY, Policy, sum_layout
from lowmere.lab.plant.site import SimulatedSite


class Farm(StandaloneFarm):
    train = local.local_update
    check_vector = local.check_vector
    forecast = local.forecast

    def setpoint(self, interval, stored_kwh, *active):
        """The first control step of an interval that has been observed."""
        inputs = local.step_inputs(self, interval, local.ActiveLimits(*active))
        demand_kw, solar_kw = self.history.at(interval)
        if not math.isfinite(demand_kw + solar_kw + stored_kwh):
            return 0.0
        sample = ControlSample(*map(float, (interval * 900, demand_kw, solar_kw, 0, 0, stored_kwh)))
        return step(new_states(1)[0], sample, inputs, NO_SIGNAL)


def dispatch(machine, moment, interval, reading):
    """What a farm's battery does in an interval of steady load, with no memory of earlier samples."""
    site = SimulatedSite(machine.site.battery, interval, *np.array([reading[:1], reading[1:2]]))
    site.resume(interval, reading.stored_kwh)
    machine.battery.control_state = new_states(1)[0]
    site.run_alone(machine, moment, interval)
    return site.end(machine, interval, site.row)


def flat_policy(allowance, design_rise=0.0, parameters=STARTING_POLICY.parameters):
    return Policy(parameters, Allowances(pack(np.full(DAY, allowance)), event=DesignEvent(design_rise)))


def with_allowance(policy, firm: bytes):
    return replace(policy, allowances=replace(policy.allowances, firm=firm))


def read_sum(values, candidates):
    return read_check_vector(sum_layout(candidates).unpack(values))


def checked(farm, candidates, outlook):
    """The farm's part of the sum, as the check reads it."""
    return read_sum(farm.check_vector(candidates, outlook), candidates)
