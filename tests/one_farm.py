"""One farm's computations as methods, with no round around them."""

import math

import numpy as np

from lowmere.core.control.grant import NO_SIGNAL, long_lapsed
from lowmere.core.control.step import step
from lowmere.core.control.tracking import ControlSample, new_states
from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY
from lowmere.core.limits.gaps import unmeasured_kw
from lowmere.core.limits.summed import LAYOUT, Summed
from lowmere.core.protocol.farm import local
from lowmere.core.protocol.farm.local import StandaloneFarm
from lowmere.core.protocol.policy import STARTING_POLICY, Policy
from lowmere.lab.plant.feeder_load import STEP_S, STEPS
from lowmere.lab.plant.site import SimulatedSite, step_sites


def _with_no_signal():
    long_lapsed(states := new_states(1))
    return states[0]


class Farm(StandaloneFarm):
    train = local.local_update
    check_vector = local.check_vector
    forecast = local.forecast

    def setpoint(self, interval, stored_kwh, *active):
        """The first control step of an interval that has been observed, with no signal."""
        inputs = local.step_inputs(self, interval, local.ActiveLimits(*active))
        demand_kw, solar_kw = self.history.at(interval)
        if not math.isfinite(demand_kw + solar_kw + stored_kwh):
            return 0.0
        sample = ControlSample(*map(float, (interval * 900, demand_kw, solar_kw, 0, 0, stored_kwh)))
        state = _with_no_signal()
        state["grant_kw"] = inputs.battery.kw  # to which a lapsed grant has long since climbed
        return step(state, sample, inputs)


def dispatch(machine, moment, interval, reading):
    """What a farm's battery does in an interval of steady load, with no signal and no memory of samples."""
    site = SimulatedSite(machine.site.battery, interval, *np.array([reading[:1], reading[1:2]]))
    site.resume(interval, reading.stored_kwh)
    long_lapsed(states := new_states(1))
    run_compiled(states, site.plan(machine, moment, interval), interval)
    return site.end(machine, interval, site.row)


def run_compiled(states, row, interval):
    """One site's power at each step of an interval with no signal, as a study steps it."""
    signals, is_linked = np.array([NO_SIGNAL], float), np.ones(1, bool)
    times_s = (interval * 900.0 + STEP_S * np.arange(STEPS)).tolist()
    return [step_sites(states, row[None], signals, now_s, is_linked, True)[0] for now_s in times_s]


def flat_policy(allowance, parameters=STARTING_POLICY.parameters):
    return Policy(parameters, pack(np.full(DAY, allowance)))


def read_sum(values):
    return Summed(**LAYOUT.unpack(values))


def checked(farm, now, bids=None):
    """The farm's part of the sum, as the check reads it."""
    return read_sum(local.check_vector(farm, now, bids)).with_unmeasured(
        unmeasured_kw([local.gaps(farm, now)])
    )
