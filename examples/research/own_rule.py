"""A new merge rule, set against the default and against no learning."""

import numpy as np

from lowmere import research


def median_step(parameters, steps, weights):  # steps: farm x parameter
    return parameters + np.median(steps, axis=0)


fleet = research.generate_fleet(sites=16, days=8, spiky=True)
rules = {"frozen": "frozen", "default": "default", "median": research.make_rule(aggregate=median_step)}
table = research.compare(fleet, rules, meters=True, faults={"sites": {"late": 0.05}})
print(table.round(3).to_string(index=False))
