"""A worker's decisions about feeders and its clock, from views alone."""

from collections import Counter
from dataclasses import replace

import pytest

from lowmere.core.protocol.settings import Settings
from lowmere.replica.ownership.clock_guard import ClockReading
from lowmere.replica.ownership.clock_judge import ClockJudge, FarmsVerdict
from lowmere.replica.ownership.heartbeat import ClusterView
from lowmere.replica.ownership.placement import Resignation, WorkerId
from lowmere.replica.ownership.plan import Assign, Calm, Holding, Leave, Planner, decide, store_patience_s

A, B = (WorkerId(name, 0, f"{name}:1", name) for name in "ab")
VIEW = ClusterView(Settings(0), {"f": 10}, frozenset({A, B}), {"f": A}, {"f": 7}, missed={A: 0, B: 0})
NOW = ClockReading(0, 0, 0)


def test_a_feeder_is_taken_only_from_an_owner_that_is_not_live():
    assert decide(B, VIEW, {}) == []
    assert decide(B, replace(VIEW, live=frozenset({B})), {}) == [Assign("f", 7, B)]


def test_an_owner_leaves_a_feeder_whose_fence_has_moved():
    assert decide(A, replace(VIEW, owners={"f": B}, fences={"f": 8}), {"f": Holding(7)}) == [Leave("f")]


def test_an_owner_that_ended_without_a_fault_loads_its_feeder_again():
    assert decide(A, VIEW, {"f": Holding(7, has_ended=True)}) == [Leave("f"), Assign("f", 7, A)]


def test_a_failed_owner_leaves_only_once_its_resignation_is_stored():
    held = {"f": Holding(7, has_ended=True, has_failed=True)}
    assert decide(A, VIEW, held) == []
    assert decide(A, replace(VIEW, resigned={"f": {A: Resignation(7, 1, "")}}), held) == [Leave("f")]


@pytest.mark.parametrize("is_idle", [False, True])
def test_a_feeder_is_handed_over_only_between_rounds(is_idle):
    view = replace(VIEW, sizes={"f": 10, "g": 10}, owners={"f": A, "g": A}, fences={"f": 7, "g": 8})
    actions = decide(A, view, {"f": Holding(7, is_idle), "g": Holding(8, is_idle)})
    assert actions == [Assign("g", 8, B)] * is_idle


@pytest.mark.parametrize(("workers", "calm_s", "moves"), [(2, 3, 0), (2, 300, 1), (30, 0, 1)])
def test_large_feeders_move_only_after_a_calm_unless_one_worker_has_far_too_many(workers, calm_s, moves):
    live = frozenset([A, *(WorkerId("b", index, "b:1", "b") for index in range(workers - 1))])
    sizes = {"f": 10_000, "g": 10_000}
    view = replace(VIEW, sizes=sizes, live=live, owners={"f": A, "g": A}, fences={"f": 7, "g": 8})
    assert len(decide(A, view, {"f": Holding(7, True), "g": Holding(8, True)}, calm_s)) == moves


def test_no_feeder_moves_while_farms_recover_from_a_lost_worker_even_if_that_comes_back():
    view = replace(VIEW, sizes={"f": 10, "g": 10}, owners={"f": A, "g": A}, fences={"f": 7, "g": 8})
    calm, held = Calm(), {"f": Holding(7, True), "g": Holding(8, True)}
    seen = (0, {A, B}), (1, {A, B}), (2, {A}), (3, {A, B}), (30, {A, B}), (63, {A, B})
    moves = [bool(decide(A, view, held, calm.observe(now_s, frozenset(live)))) for now_s, live in seen]
    assert moves == [False, True, False, False, False, True]


def test_each_worker_of_a_replica_that_comes_back_is_handed_only_a_few_feeders_a_second():
    givers = [WorkerId(name, index, f"{name}:1", name) for name in "acde" for index in range(3)]
    owners = {f"f{number}": givers[number % len(givers)] for number in range(1200)}
    fences, planners = dict.fromkeys(owners, 1), {giver: Planner(giver) for giver in givers}
    live = frozenset([*givers, *(WorkerId("b", index, "b:1", "b") for index in range(3))])
    view, moves = replace(VIEW, sizes=dict.fromkeys(owners, 1), live=live), Counter()
    for now_s in range(60):
        seen = replace(view, owners=dict(owners), fences=dict(fences))
        for giver, planner in planners.items():
            held = {each: Holding(1, is_idle=True) for each in owners if owners[each] == giver}
            for action in planner.actions(now_s, seen, held):
                owners[action.feeder_id], fences[action.feeder_id] = action.worker, 2
                moves[action.worker, now_s // 5] += 1
    assert moves.total() > 150 and max(moves.values()) <= 40


def test_only_a_large_cluster_sits_out_half_a_minute_with_no_quorum():
    large = replace(VIEW, sizes={str(number): 1000 for number in range(100)})
    assert store_patience_s(VIEW) == 5 and store_patience_s(large) > 30


def test_an_outvoted_worker_gives_way_until_its_clock_is_set():
    judge, split = ClockJudge("a", NOW), replace(VIEW, clocks_are_split=True)
    judge.observe(split, NOW, 0, [FarmsVerdict.FAR])
    assert not judge.gives_way
    judge.observe(split, NOW, 0, [FarmsVerdict.NEAR])
    judge.observe(split, NOW, 1e6, [])
    assert judge.gives_way
    judge.observe(split, ClockReading(600, 600, 0), 1e6, [])
    assert not judge.gives_way


def test_two_outvoted_replicas_ask_the_farms_again_after_a_round():
    judge, split = ClockJudge("a", NOW), replace(VIEW, clocks_are_split=True, giving_way=frozenset("b"))
    judge.observe(split, NOW, 0, [FarmsVerdict.FAR])
    judge.observe(split, NOW, 3600, [])
    assert judge.gives_way
    judge.observe(split, NOW, 3601, [])
    assert not judge.gives_way
