"""Each kind of `spoil`, on the real cluster."""

import pytest

from lowmere.lab.fleet.synthetic import generate
from tests.cluster.runs import simulate

pytestmark = pytest.mark.cluster

FARMS = 40  # A fifth of the cap is then beyond any one farm's connection.


@pytest.mark.parametrize(
    ("how", "is_named", "is_checked"),
    [
        ("garbage", True, False),
        ("understate", True, False),
        ("overstate", True, False),
        ("false_peaks", True, False),
        ("lowest", False, True),
        ("highest", False, True),
    ],
)
def test_one_farm_stops_no_round_and_causes_no_breach(tmp_path, how, is_named, is_checked):
    fleet = generate(FARMS, 1, 8, 3)
    bad = fleet.site_ids[0]
    faults = {"events": [{"round": 2, "do": "spoil", "sites": [bad], "how": how}]}
    run = simulate(fleet, tmp_path, faults, rounds=3, upload_window_s=30, farms_per_process=10)
    run.assert_promises_kept()
    assert run.published_rounds() == [1, 2, 3]
    assert [row["named"] for row in run.rows("rounds")] == [[], [bad] * is_named, []]
    assert [bad in each.checked for each in run.evidence] == [True, is_checked, True]
    assert (f"{bad} reports a peak of" in str(run.evidence[1].verdict.alarms)) == (how == "false_peaks")
