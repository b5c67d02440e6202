"""A short run of benchmarks/soak, and the faults that only the simulator's extra keys can ask for."""

import pytest

from lowmere.lab.checker.run import verify_run
from lowmere.lab.fleet.synthetic import generate
from lowmere.secagg.keepers import draw_keepers
from tests.cluster.random_faults import random_faults
from tests.cluster.runs import simulate

pytestmark = pytest.mark.cluster


@pytest.mark.parametrize("replicas", [3, 5])
def test_random_faults_cost_no_round_while_a_majority_runs(tmp_path, replicas):
    faults = random_faults(seed=1, rounds=12, replicas=replicas)
    run = simulate(generate(24, days=8, seed=1), tmp_path, faults, rounds=12, replicas=replicas)

    assert not verify_run(run.path, run.fleet, 2).broken
    assert run.manifest["notes"] == []
    assert len(run.manifest["strikes"]) >= 4
    outages = [event for event in faults["events"] if event.get("replica") == "all"]
    down = {event["round"] + later for event in outages for later in range(event["rounds"])}
    assert set(run.published_rounds()) >= set(range(1, 13)) - down


def test_crashed_farms_run_no_version_whatever_their_disks_hold_and_lost_keepers_cost_one_check(tmp_path):
    fleet = generate(24, days=8, seed=2)
    sites = dict(zip(("kept", "old", "empty", "corrupt"), fleet.site_ids, strict=False))
    events = [
        {"round": 5, "do": "crash", "sites": [site_id], "disk": disk, "rounds": 2}
        for disk, site_id in sites.items()
    ]
    # This one crashes as it catches up, before the round has opened.
    events += [
        {"round": round, "do": do, "sites": [fleet.site_ids[-1]]}
        for round, do in [(1, "cut_off"), (2, "crash")]
    ]
    run = simulate(fleet, tmp_path, {"events": [{"round": 3, "do": "lose_keepers"}, *events]}, rounds=7)

    assert not verify_run(run.path, run.fleet, 2).broken
    assert run.manifest["notes"] == []
    assert run.published_rounds() == [1, 2, 3, 4, 5, 6, 7]
    # A group needs two keepers, so round 5 takes a second check if two of one group are among the crashed.
    groups = draw_keepers(fleet.feeders[0].feeder_id, int(run.evidence[4].start_s // 86400), fleet.site_ids)
    is_group_lost = any(len(set(group) & set(sites.values())) > 1 for group in groups)
    assert [each.attempts for each in run.evidence] == [1, 1, 2, 1, 1 + is_group_lost, 1, 1]
    rows = run.rows("dispatch")
    hours = {
        disk: [(row["version"], row["mode"]) for row in rows if row["site_id"] == site_id][16::4]
        for disk, site_id in sites.items()
    }
    for disk in hours:
        assert hours[disk] == [(None, "fallback"), (None, "fallback"), (7, "policy")]
