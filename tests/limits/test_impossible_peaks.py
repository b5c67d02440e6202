"""One quarter-hour that the feeder can't have carried refuses no round, and hides no true overload (P3)."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.alarms import AlarmKind
from lowmere.core.grid.arrays import unpack
from lowmere.core.grid.site import DAY, Branch
from tests.limits.coop import CAP_KW, EVERYONE, Coop, changed, steady_kw
from tests.open_bugs import still_open

WIDE = changed(EVERYONE, import_kw=900)
BRANCHED = changed(range(10), replace(WIDE, branches=(Branch("mill", 1000.0),)), branch_id="mill")


def with_a_spike(spike_kw=800.0, load_kw=60.0, days=(3,), feeder=WIDE, solar_kw=0.0):
    """Every meter reads this in the first quarter-hour of some days. The first round begins at that time."""
    coop = Coop(feeder, steady_kw(load_kw), steady_kw(solar_kw))
    coop.demand_kw[:, DAY * np.array(days, int)] = spike_kw
    return coop


@pytest.mark.parametrize("feeder", [WIDE, BRANCHED], ids=["plain", "with a branch"])
def test_an_impossible_peak_refuses_no_round_and_is_pointed_out(feeder):
    coop = with_a_spike(feeder=feeder).run()
    assert coop.published and not unpack(coop.limit.required_discharge).any()
    assert coop.kinds == {AlarmKind.PEAKS_OVERSTATED}
    assert coop.allowance[0] < 0 and coop.awarded_draw_kw() <= CAP_KW


def test_it_lifts_no_export_cap():
    coop = with_a_spike(feeder=replace(WIDE, export_cap_kw=500.0), solar_kw=20.0).run(hours=2)
    assert not coop.limit.needed_export_shares


def test_the_other_days_overload_at_that_time_is_still_refused():
    coop = with_a_spike()
    coop.demand_kw[:, np.multiply([0, 1, 2, 4, 5, 6], DAY)] = 105
    assert not coop.run().published


def test_so_is_a_true_peak_in_the_next_quarter_hour_of_the_same_day():
    coop = with_a_spike()
    coop.demand_kw[:, 3 * DAY + 1] = 400
    assert not coop.run().published


@pytest.mark.parametrize(("spike_kw", "days"), [(400, (3,)), (800, (2, 3))], ids=["possible", "repeated"])
def test_a_peak_that_may_be_true_is_refused(spike_kw, days):
    assert not with_a_spike(spike_kw, days=days).run().published


def test_peaks_that_come_one_after_another_are_not_taken_for_one():
    coop = with_a_spike(days=[], load_kw=90.0, feeder=WIDE)
    coop.demand_kw[np.arange(40), 3 * DAY + np.arange(40) % 6] = 850
    assert not coop.run().published and AlarmKind.PEAKS_OVERSTATED not in coop.kinds


@still_open("a false peak that the feeder could have carried reads just like a true one")
def test_a_false_peak_of_four_times_the_cap_refuses_no_round():
    assert with_a_spike(400).run().published
