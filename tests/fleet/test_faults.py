import json
import os
import pickle
import subprocess
import sys

import msgspec
import numpy as np
import pytest

from lowmere.lab.fleet.faults import NO_FAULTS, Faults, ReplicaEvent, SiteFaults, lie, read_faults
from lowmere.lab.fleet.synthetic import generate
from lowmere.learning.update import LocalUpdate
from lowmere.runtime.tables.cells import BadInput
from tests.cluster.random_faults import random_faults

FLEET = generate(sites=200, days=8)
KILL = {"round": 1, "do": "kill", "replica": 0}
CUT_OFF = {"round": 3, "do": "cut_off", "sites": 0.3, "rounds": 2}


@pytest.fixture
def read(tmp_path):
    def read(content, replicas=3):
        (tmp_path / "faults.json").write_text(content if isinstance(content, str) else json.dumps(content))
        return read_faults(tmp_path / "faults.json", FLEET, replicas)

    return read


def hit(faults, kind, round):
    return {site for site in FLEET.site_ids if getattr(faults.for_site(site, round), kind)}


def test_every_key_is_optional(read):
    assert read({}) == NO_FAULTS
    assert NO_FAULTS.for_site("farm-000000", 1) == SiteFaults()


def test_replica_events_get_defaults_and_come_in_order(read):
    pause = {"round": 9, "do": "pause", "replica": "owner", "phase": "publish", "rounds": 2}
    events = read({"events": [pause, CUT_OFF, KILL]}).replica_events
    assert events == (
        ReplicaEvent(1, "kill", 0, "collect", 1),
        ReplicaEvent(9, "pause", "owner", "publish", 2),
    )
    assert read({"events": [KILL | {"replica": 7}]}, replicas=None).replica_events[0].replica == 7


def test_chances_are_met_independently(read):
    faults = read({"sites": {"late": 0.2, "reconnect": 0.5, "duplicate": 1}})
    drawn = [faults.for_site(site, round) for site in FLEET.site_ids for round in range(1, 51)]
    rates = np.mean(
        [(f.late, f.reconnect, f.late and f.reconnect, f.duplicate, f.stale_base) for f in drawn], 0
    )
    assert rates == pytest.approx([0.2, 0.5, 0.1, 1, 0], abs=0.015)
    assert hit(faults, "late", 1) != hit(faults, "late", 2)


def test_a_late_or_reconnecting_farm_is_away_for_two_minutes_of_its_round(read):
    faults = read({"sites": {"late": 0.2, "reconnect": 0.2}})
    drawn = [faults.for_site(site, 1) for site in FLEET.site_ids]
    for farm in drawn:
        assert sum(map(farm.is_away, range(3600))) == (120 if farm.late or farm.reconnect else 0)
    assert len({farm.away_from_s for farm in drawn}) > 50


def test_silent_farms_are_drawn_apart_from_deaf_ones(read):
    faults = read({"sites": {"silent": 0.3}, "meter": {"deaf": 0.3}})
    drawn = [faults.for_site(site, round) for site in FLEET.site_ids for round in range(1, 51)]
    rates = np.mean([(farm.silent, farm.deaf, farm.silent and farm.deaf) for farm in drawn], 0)
    assert rates == pytest.approx([0.3, 0.3, 0.09], abs=0.015)


def test_site_events_hit_the_same_sites_for_exactly_their_rounds(read):
    faults = read({"events": [CUT_OFF, {"round": 4, "do": "lie", "sites": ["farm-000007"]}]})
    assert [len(hit(faults, "cut_off", round)) for round in (2, 3, 4, 5)] == [0, 60, 60, 0]
    assert hit(faults, "cut_off", 3) == hit(faults, "cut_off", 4)
    assert [hit(faults, "lie", round) for round in (3, 4, 5)] == [set(), {"farm-000007"}, set()]
    assert hit(read({"seed": 1, "events": [CUT_OFF]}), "cut_off", 3) != hit(faults, "cut_off", 3)


@pytest.mark.parametrize(("fraction", "count"), [(0, 0), (0.001, 1), (1, 200)])
def test_fractions_at_the_ends(read, fraction, count):
    assert len(hit(read({"events": [CUT_OFF | {"sites": fraction}]}), "cut_off", 3)) == count


def test_another_process_draws_the_same_faults(read):
    faults = read({"seed": 5, "sites": {"late": 0.5}, "events": [KILL, CUT_OFF]})
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(faults), type=Faults) == faults
    script = (
        "import pickle, sys; f, ids = pickle.load(sys.stdin.buffer); print([f.for_site(s, 3) for s in ids])"
    )
    printed = subprocess.check_output(
        [sys.executable, "-c", script],
        input=pickle.dumps((faults, FLEET.site_ids)),
        env=os.environ | {"PYTHONHASHSEED": "random"},
    )
    assert printed.decode().strip() == str([faults.for_site(site, 3) for site in FLEET.site_ids])


@pytest.mark.parametrize(
    ("content", "where"),
    [
        ('{\n"seed": }', "row 2, column 9"),
        ([], "at the top level"),
        ({"event": []}, "at the top level: .*`event`"),
        ({"seed": "x"}, "at seed"),
        ({"sites": {"late": 1.5}}, "at sites.late"),
        ({"sites": {"late": float("nan")}}, "at sites.late"),
        ({"sites": {"tardy": 0.1}}, "at sites: .*tardy"),
        ({"events": [KILL, {"do": "kill"}]}, r"at events\[1\]: .*round"),
        ({"events": [{"round": 1, "do": "kill"}]}, r"at events\[0\].replica"),
        ({"events": [{"round": 1, "do": "lie"}]}, r"at events\[0\].sites"),
        ({"events": [CUT_OFF | {"sites": ["farm-000000", "who"]}]}, r"at events\[0\].sites\[1\]"),
        *(
            ({"events": [KILL, event | {key: value}]}, rf"at events\[1\].{key}: ")
            for event, key, value in [
                (KILL, "round", 0),
                (KILL, "rounds", 1.5),
                (KILL, "do", "explode"),
                (KILL, "phase", "lunch"),
                (KILL, "replica", 3),
                (KILL, "replica", -1),
                (KILL, "replica", True),
                (KILL, "replica", "leader"),
                (KILL, "sites", 0.5),
                (KILL, "disk", "old"),
                (KILL, "at_s", 0),
                (KILL, "for_s", 60),
                (KILL | {"phase": "live"}, "at_s", 3600),
                (KILL | {"phase": "live", "for_s": 60}, "by_snapshot", True),
                (KILL | {"do": "pause"}, "mid_rejoin", "voter"),
                (KILL | {"replica": "all"}, "by_snapshot", True),
                (CUT_OFF, "sites", 30),
                (CUT_OFF, "replica", 0),
            ]
        ),
    ],
)
def test_a_bad_key_is_named(read, content, where):
    with pytest.raises(BadInput, match=f"faults.json, {where}"):
        read(content)


@pytest.mark.parametrize("replicas", [3, 5])
def test_random_faults_hit_a_minority_or_restart_everything_together(read, replicas):
    events = read(random_faults(seed=0, rounds=400, replicas=replicas), replicas).replica_events
    assert events == read(random_faults(seed=0, rounds=400, replicas=replicas), replicas).replica_events
    assert len({(event.do, event.phase) for event in events}) > 30
    for round in range(1, 401):
        now = [event for event in events if event.round <= round < event.round + event.rounds]
        assert sum(event.replica != "all" for event in now) <= replicas // 2
        assert len({(event.round, event.rounds) for event in now}) <= 1


def test_random_faults_strike_in_mid_hour_only_if_asked_to(read):
    def moments(live):
        events = read(random_faults(seed=0, rounds=100, replicas=3, live=live)).replica_events
        return {event.at_s for event in events if event.phase == "live"}

    assert not moments(live=False)
    assert len(moments(live=True)) > 10


def test_a_liar_claims_the_best_score_for_three_kinds_of_hostile_step():
    honest = LocalUpdate(np.array([0.5, -0.25], "<f4").tobytes(), reward=0.1, violation=0.2, peaks=b"")
    lies = {lie(honest, "farm", round) for round in range(1, 40)}
    assert all(told.reward > 1e6 and told.violation == 0 for told in lies)
    steps = ([-1e30, 1e30], [np.nan, np.nan], [-0.5, 0.25])
    assert {told.step for told in lies} == {np.array(step, "<f4").tobytes() for step in steps}
