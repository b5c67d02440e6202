import numpy as np

from lowmere.core.grid.history import MeterHistory
from lowmere.core.grid.site import Battery
from lowmere.lab.fleet.folder import HISTORY
from lowmere.lab.plant.site import SimulatedSite


def test_a_restarted_farm_has_the_readings_from_before_its_last_week():
    """The week is mended with their help, so without them its limits differ from a running farm's."""
    demand_kw = 1.0 + np.arange(HISTORY + 20)
    yard = SimulatedSite(Battery(100, 50, 0.95, 0.03), 1000, demand_kw, 0 * demand_kw)
    history = MeterHistory(50.0)
    yard.resume(1000 + HISTORY + 16, 50.0)
    yard.give_history(history)

    assert history.at(1000) == (1.0, 0.0)
    assert np.isnan(history.at(1000 + HISTORY + 16)).all()
