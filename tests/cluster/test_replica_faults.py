"""What becomes of rounds when replicas are killed, paused, cut off, or lose their disks."""

import pytest

from lowmere.core.secagg.keepers import draw_keepers
from lowmere.lab.checker.run import verify_run
from lowmere.lab.fleet.synthetic import generate
from tests.cluster.random_faults import random_faults
from tests.cluster.runs import simulate

pytestmark = pytest.mark.cluster

PHASES = {
    "collect": {"phase": "collect"},
    "merge": {"phase": "merge"},
    "check": {"phase": "check"},
    "before_commit": {"phase": "publish", "committed": False},
    "after_commit": {"phase": "publish", "committed": True},
}


@pytest.mark.smoke
def test_killing_the_owner_in_each_phase_never_lets_a_farm_hold_an_unpublished_policy(tmp_path):
    fleet = generate(24, feeders=2, days=8, seed=3)
    events = [
        {"round": round, "do": "kill", "replica": "owner", **phase}
        for round, phase in enumerate(PHASES.values(), start=2)
    ]
    run = simulate(fleet, tmp_path, {"sites": {"reconnect": 0.1}, "events": events}, rounds=7)

    assert [strike["point"] for strike in run.manifest["strikes"]] == list(PHASES)
    run.assert_promises_kept()
    assert run.published_rounds() == [1, 2, 3, 4, 5, 6, 7]
    assert len(run.rows("adoptions")) == 24 * 7
    attempts = {
        each.round: each.attempts for each in run.evidence if each.feeder_id == fleet.feeders[0].feeder_id
    }
    assert min(attempts[4], attempts[5]) >= 2, "the draws died with the owner, so it must check again"


def test_an_owner_that_was_paused_or_cut_off_cannot_publish_what_it_had_decided(tmp_path):
    events = [
        {"round": 2, "do": "pause", "replica": "owner", **PHASES["before_commit"]},
        {"round": 4, "do": "isolate", "replica": "owner", **PHASES["before_commit"]},
        {"round": 4, "do": "kill", "replica": "store_leader", **PHASES["after_commit"]},
    ]
    run = simulate(generate(12, days=8, seed=4), tmp_path, {"events": events}, rounds=6, replicas=5)

    run.assert_promises_kept()
    assert run.published_rounds() == [1, 2, 3, 4, 5, 6]
    assert [each.round for each in run.evidence if each.attempts >= 2] == [2, 4]
    isolated = run.manifest["strikes"][1]["replicas"][0]
    assert "no quorum here" in (run.path / f"logs/replica-{isolated}.log").read_text()


@pytest.mark.parametrize("loss", ["wipe", "rollback"])
def test_a_replica_that_lost_writes_catches_up_before_it_votes(tmp_path, loss):
    # Versions 4 and 5 reach only replicas 0 and 2. In round 7, replica 0 is away and replica 2 has lost them.
    # If it voted, it would make a majority with replica 1, and they would go on from an older version.
    # From round 9, the quorum needs it.
    events = [
        {"round": 3, "do": "kill", "replica": 1, "rounds": 4},
        {"round": 6, "do": "kill", "replica": 0, "rounds": 2},
        {"round": 6, "do": loss, "replica": 2},
        {"round": 9, "do": "kill", "replica": 0, "rounds": 2},
    ]
    run = simulate(generate(12, days=8, seed=5), tmp_path, {"events": events}, rounds=10)

    run.assert_promises_kept()
    assert run.published_rounds() == [1, 2, 3, 4, 5, 8, 9, 10]
    assert 7 not in [each.round for each in run.evidence]


def test_time_moves_on_while_the_whole_cluster_is_down(tmp_path):
    events = [{"round": 2, "do": "kill", "replica": "all", "rounds": 4, "phase": "check"}]
    run = simulate(generate(12, days=8, seed=6), tmp_path, {"events": events}, rounds=7, replicas=1)

    run.assert_promises_kept()
    assert [(row["round"], row["outcome"]) for row in run.rows("rounds")] == [
        (1, "published"),
        (2, "refused"),
        (6, "published"),
        (7, "published"),
    ]
    assert run.manifest["notes"] == []
    assert [row["mode"] for row in run.rows("dispatch")[16:24]] == ["fallback"] * 4 + ["policy"] * 4


# A short run of benchmarks/soak, and the faults that only the simulator's extra keys can ask for.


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


@pytest.mark.usefixtures("patient")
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
