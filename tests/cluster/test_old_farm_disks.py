"""Farms that come back with old disks, on the real cluster."""

import pytest

from lowmere.lab.checker.run import verify_run
from lowmere.lab.fleet.synthetic import generate
from tests.cluster.runs import simulate

pytestmark = pytest.mark.cluster


def test_a_farm_that_loses_its_disk_and_then_gets_an_old_one_neither_runs_nor_saves_an_older_version(
    tmp_path,
):
    fleet = generate(16, 1, days=8, seed=0)
    crash = {"do": "crash", "sites": list(fleet.site_ids[:2])}
    events = [crash | {"round": 5, "disk": "corrupt"}, crash | {"round": 6, "disk": "old", "rounds": 2}]
    run = simulate(fleet, tmp_path, {"events": events}, rounds=8, replicas=1, upload_window_s=2.0)
    run.assert_promises_kept(crashed=crash["sites"])
    for site_id in crash["sites"]:
        hours = [row["version"] for row in run.rows("dispatch") if row["site_id"] == site_id][::4]
        assert hours[3:] == [4, None, None, None, 8]
    assert not verify_run(run.path, fleet, 2).broken
