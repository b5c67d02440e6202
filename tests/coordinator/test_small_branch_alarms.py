"""What farms' declared peaks raise on a branch that is too small to be summed."""

import numpy as np
import pytest

from lowmere.alarms import AlarmKind
from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import Battery, Branch, Feeder, Site
from lowmere.core.limits.scales import DAY_PARTS
from lowmere.core.limits.state import CheckState, dump_state
from lowmere.replica.monitoring.unmeasured import declared_loads, doubt_alarms, doubted_branches
from tests.open_bugs import still_open

NOON_S = 12 * 3600.0


def raised(usual_kw: float) -> set[AlarmKind]:
    """At noon, where three farms with these usual peaks are on a branch of 100 kW."""
    battery = Battery(40.0, 10.0, 0.95, 0.0)
    sites = tuple(
        Site(f"farm-{n:02}", 20.0, battery, 160.0, 160.0, branch_id="pole" * (n < 3)) for n in range(12)
    )
    feeder = Feeder("f", 900.0, sites, branches=(Branch("pole", 100.0),))
    ids = [site.site_id for site in sites]
    state = CheckState(dict.fromkeys(ids, pack(np.full(DAY_PARTS, usual_kw))), dict.fromkeys(ids, usual_kw))
    doubted = doubted_branches(declared_loads(feeder, dump_state(state)), (), NOON_S)
    return {alarm.kind for alarm in doubt_alarms(doubted)}


@pytest.mark.parametrize(("usual_kw", "kinds"), [(30.0, set()), (120.0, {AlarmKind.OVER_CAP})])
def test_peaks_that_fit_raise_nothing_and_those_that_each_pass_the_cap_raise_the_alarm(usual_kw, kinds):
    assert raised(usual_kw) == kinds


@still_open("usual peaks are of demand and of four hours, and are added up as if they were one draw")
def test_pumps_that_take_turns_under_the_cap_raise_no_alarm():
    assert raised(60.0) == {AlarmKind.PEAKS_OVER_CAP}
