"""What the farmer is told while the export cap steers the battery."""

import math

import pytest

from lowmere.core.control.planner import Targets
from lowmere.core.control.step import Bounds
from lowmere.farm.reason import Situation, reason
from tests.farm.rig import SITE


@pytest.mark.parametrize(("load_kw", "setpoint_kw"), [(-60.0, 20.0), (10.0, 20.0), (10.0, 0.0)])
def test_a_battery_that_leaves_its_plan_for_the_export_cap_says_so(load_kw, setpoint_kw):
    limits = Targets(keep_kwh=0.0), Bounds(90.0, 90.0, export_share_kw=5.0), 90.0, math.inf
    now = Situation(SITE, *limits, load_kw, 100.0, setpoint_kw, False, "0.3 per kWh", False, False, True)
    assert reason(now).endswith("to keep the feeder's export under its cap.")
