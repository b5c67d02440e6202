"""Where a farm's export share and the export cap can't both be kept."""

import numpy as np

from tests.live_loop.test_export import ONE_LARGE, Owner
from tests.open_bugs import still_open


@still_open("the export cap comes before sound farms' shares")
def test_a_sound_farm_keeps_its_export_share_whatever_another_exports():
    """Of 40 farms under a cap of 3,000 kW, one exports its whole connection."""
    assert Owner(ONE_LARGE).run(10, np.r_[np.full(39, -72.0), -400.0]).export_shed <= 0
