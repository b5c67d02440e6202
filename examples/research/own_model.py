"""A model that claims room for its whole battery, set against the one that ships."""

import numpy as np

from lowmere import research


class WholeBattery(research.ScenarioPlanner):
    def claim(self, parameters, site, week):  # the kWh a day to shift, for each of the next 96 intervals
        return np.full(96, site.battery.kwh)


fleet = research.generate_fleet(sites=16, days=8)
table = research.compare(fleet, models={"default": None, "whole battery": WholeBattery()}, meters=True)
print(table.round(3).to_string(index=False))
