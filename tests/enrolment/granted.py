"""What a farm's battery does when the live signal grants all that it can: only its limits hold it back."""

import numpy as np
from msgspec.structs import replace

from lowmere.core.control.grant import BY_METERS_S, HeardSignal, long_lapsed
from lowmere.core.control.tracking import new_states
from lowmere.core.protocol.owner.round_config import RoundConfig
from lowmere.lab.plant.feeder_load import STEP_S, STEPS
from lowmere.lab.plant.site import SimulatedSite, step_sites
from tests.protocol.world import SETTINGS, World


def roomy_world() -> World:
    """Its cap leaves room for a fallback allowance, as well as for awards."""
    world = World(import_kw=100, export_kw=100)
    world.terms = RoundConfig.of(SETTINGS, replace(world.terms.feeder, cap_kw=3000, firm_cap_kw=1500))
    world.take_over()
    return world


def granted_kw(machine, moment, interval, reading) -> float:
    """The battery's mean power in an interval of steady load, under signals that a live sum steers."""
    site = SimulatedSite(machine.site.battery, interval, *np.array([reading[:1], reading[1:2]]))
    site.resume(interval, reading.stored_kwh)
    long_lapsed(states := new_states(1))
    row = site.plan(machine, moment, interval)
    for now_s in (interval * 900.0 + STEP_S * np.arange(STEPS)).tolist():
        signals = np.array([HeardSignal(now_s, increment=1.0, reading_age_s=BY_METERS_S)], float)
        step_sites(states, row[None], signals, now_s, np.ones(1, bool), True)
    return site.end(machine, interval, site.row).battery_kw
