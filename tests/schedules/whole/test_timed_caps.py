"""Timed caps on export and on single sites, while owners, links and farms fail."""

import pytest

from tests.schedules.whole.scenario import Fault, Scenario
from tests.schedules.whole.world import World

pytestmark = pytest.mark.slow
FAULTS = (
    Fault(70, "wrong_clock", "bystander", -8, 100),
    Fault(80, "power_cut", "owner", "same", 40),
    Fault(110, "partition", "farm-02", "everything", 100),
    Fault(130, "power_cut", "farm-02", "same", 10),
)


@pytest.mark.parametrize(("kind", "direction"), [("export cap", "export"), ("two meters", "import")])
def test_a_sites_limit_holds_through_a_takeover_and_a_restart_with_no_link(kind, direction):
    limits = [Fault(20, f"{direction}_limit", site_id, 10.0, 200) for site_id in ("farm-02", "farm-03")]
    world = World(Scenario((*limits, *FAULTS), kind, beat_s=2, late_s=5)).run()
    assert not world.breach and world.checker.site_limits.cases[direction] > 300


def test_a_cap_of_0_on_export_holds_through_a_takeover_and_a_restart_with_no_link():
    world = World(Scenario((Fault(20, "export_cap", "", 0.0, 200), *FAULTS), "export cap", beat_s=2)).run()
    assert not world.breach
    for start_s in 40, 100, 160:
        assert sum(each.kw for each in world.checker.caps.between("export", start_s, start_s + 60)) < 0
