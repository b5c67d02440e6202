"""A new merge rule that keeps state, set against the default and against no learning."""

import numpy as np

from lowmere import research


def median_step(parameters, steps, weights):  # steps: farm x parameter
    return parameters + np.median(steps, axis=0)


def momentum(step, state):  # The state is stored with each round, and is empty at first.
    velocity = 0.8 * state.get("velocity", 0.0) + 0.2 * step
    return velocity, {"velocity": velocity}


mine = research.make_rule(aggregate=median_step, optimiser=momentum)
fleet = research.generate_fleet(sites=16, days=8, spiky=True)
rules = {"frozen": "frozen", "default": "default", "median": mine}
table = research.compare(fleet, rules, meters=True, faults={"sites": {"late": 0.05}})
print(table.round(3).to_string(index=False))
