"""A model with another forecast, set against the one that ships."""

from lowmere import research


class LastThreeDays(research.ScenarioPlanner):
    def scenarios(self, parameters, situation):  # the coming day's net load in kW: scenario x interval
        caution = 1 + 0.2 * parameters[0]  # which the farms learn together
        return caution * situation.demand_kw[-3:] - situation.solar_kw[-3:]


fleet = research.generate_fleet(sites=16, days=8)
table = research.compare(fleet, models={"default": None, "three days": LastThreeDays()}, meters=True)
print(table.round(3).to_string(index=False))
