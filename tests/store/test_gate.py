import itertools

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from lowmere.store.etcd.config import Peer
from lowmere.store.etcd.member_list import MemberList
from lowmere.store.etcd.membership import Member, Membership
from lowmere.store.etcd.start_policy import (
    COPYING_PATIENCE_S,
    STUCK_PATIENCE_S,
    Observation,
    decide,
)
from lowmere.store.etcd.status import Status
from lowmere.store.etcd.steps import Action, NextStep
from lowmere.store.etcd.wal import Log

NAMES = "abcde"
IDS = {name: number for number, name in enumerate(NAMES, 1)}


def replica(name: str, index: int | None, size: int = 3, term: int = 2, **fields: object) -> Status:
    voters = frozenset(range(1, size + 1))
    log = None if index is None else Log(IDS[name], term, term, index, index, voters, voters, frozenset())
    return replace(Status(name, "test", "waiting", log=log), **fields)


def with_log(status: Status, **fields: object) -> Status:
    return replace(status, log=replace(status.log, **fields))


def steps(*everyone: Status, size: int | None = None) -> dict[str, NextStep]:
    """What each does without a quorum, seeing all the others."""
    names = tuple(NAMES[: size or len(everyone)])
    return {
        me.name: decide(Observation(names, me, {other.name: other for other in everyone if other != me}))
        for me in everyone
    }


def doing(action: Action, *everyone: Status, size: int | None = None) -> str:
    return "".join(name for name, step in steps(*everyone, size=size).items() if step.action is action)


def membership(voters: str, learners: str = "", leaving: int = 0) -> Membership:
    return Membership(
        tuple(Member(IDS[name], name, name in learners) for name in voters + learners), leaving, 7
    )


def with_quorum(members: Membership, me: Status | None = None, **fields: object) -> NextStep:
    return decide(replace(Observation(tuple(NAMES), me or replica("a", 9, 5), {}, members), **fields))


def test_founding_needs_every_replica_to_answer_and_be_new() -> None:
    a, b, c = (replica(name, None, is_new=True) for name in "abc")
    assert doing(Action.FOUND, a, b, c) == "abc"
    assert doing(Action.FOUND, a, b, size=3) == ""
    assert doing(Action.FOUND, a, b, replica("c", None)) == ""
    assert doing(Action.WAIT, a, b, replica("c", 9)) == "abc"


def test_a_new_cluster_waits_without_a_word_of_lost_writes() -> None:
    a, b = (replica(name, None, is_new=True) for name in "ab")
    assert "founded once all" in steps(a, b, size=3)["a"].sentence
    assert "latest writes" in steps(a, replica("b", 9), size=3)["a"].sentence


def test_nobody_starts_while_a_replica_is_silent() -> None:
    for step in steps(replica("a", 9), replica("b", 9), size=3).values():
        assert step.action is Action.WAIT
        assert "Start or reconnect c" in step.sentence


def test_a_later_term_beats_a_longer_log() -> None:
    assert doing(Action.START, replica("a", 5, term=3), replica("b", 9), replica("c", 8)) == "ab"


def test_a_removed_members_disk_is_passed_over() -> None:
    removed = with_log(replica("b", 8), member_id=99)
    assert doing(Action.START, replica("a", 9), removed, replica("c", 7)) == "ac"


def test_a_log_from_before_a_recovery_is_passed_over() -> None:
    assert (
        doing(
            Action.START,
            replica("a", 5, recovery_epoch=1),
            replica("b", 99),
            replica("c", 5, recovery_epoch=1),
        )
        == "ac"
    )


def test_a_running_learner_stops_before_a_voter_starts() -> None:
    voters = frozenset({2, 3})
    a, b, c = (with_log(replica(name, 9), voters=voters, committed_voters=voters) for name in "abc")
    running = (replace(a, state="catching_up"), b, replace(c, state="no_quorum"))
    assert (doing(Action.STOP, *running), doing(Action.START, *running)) == ("a", "")
    assert doing(Action.START, a, *running[1:]) == "b"


def test_a_damaged_voter_does_not_stop_during_an_election_that_it_is_needed_for() -> None:
    def action(my_state: str, bs_state: str) -> Action:
        me = replica("c", None, state=my_state, damage="a flipped bit")
        others = {"a": replica("a", 9), "b": replica("b", 9, state=bs_state)}
        return decide(Observation(tuple("abc"), me, others, is_unsound=True, has_clients=False)).action

    assert action("no_quorum", "no_quorum") is Action.WAIT
    assert action("no_quorum", "waiting") is action("catching_up", "no_quorum") is Action.STOP


def test_a_half_promoted_member_with_the_latest_log_is_not_left_out() -> None:
    a = with_log(replica("a", 10), committed_voters=frozenset({2, 3}))
    rest = replica("b", 9), replica("c", 9)
    assert (doing(Action.COMMIT, a, *rest), doing(Action.WAIT, a, *rest)) == ("a", "bc")
    assert doing(Action.START, committed(a), *rest) == "ac"


@pytest.mark.parametrize(("index", "starters"), [(9, "ab"), (10, "")])
def test_a_failing_member_is_left_out_unless_it_is_ahead(index: int, starters: str) -> None:
    assert (
        doing(Action.START, replica("a", 9), replica("b", 9), replica("c", index, is_failing=True))
        == starters
    )


@settings(deadline=None, suppress_health_check=[HealthCheck.too_slow])
@given(st.data(), st.sampled_from([1, 3, 5]))
def test_whatever_the_order_exactly_a_majority_runs_with_the_best_log(data: st.DataObject, size: int) -> None:
    names, majority = NAMES[:size], size // 2 + 1
    minority = st.sets(st.sampled_from(names), max_size=majority - 1)
    empty = data.draw(minority)
    survivors = data.draw(minority) - empty
    everyone = {
        name: replica(
            name,
            None if name in empty else data.draw(st.integers(1, 4)),
            size,
            state="no_quorum" if name in survivors else "waiting",
        )
        for name in names
    }
    # Each may see any state that another has been in, as a survey is not taken at one instant.
    history = {name: [status] for name, status in everyone.items()}
    for name in data.draw(st.permutations(names)):
        others = {other: data.draw(st.sampled_from(history[other])) for other in names if other != name}
        if decide(Observation(tuple(names), everyone[name], others)).action is Action.START:
            everyone[name] = replace(everyone[name], state="no_quorum")
            history[name].append(everyone[name])
    running = [status.log.last_index for status in everyone.values() if status.state != "waiting"]
    assert len(running) == majority
    assert max(running) == max(status.log.last_index for status in everyone.values() if status.log)


def test_a_rejoin_goes_on_from_wherever_it_was_interrupted() -> None:
    assert with_quorum(membership("abcde")).action is Action.MARK_LEAVING
    assert with_quorum(membership("abcde", leaving=1)).action is Action.REMOVE
    assert with_quorum(membership("bcde", leaving=1)).action is Action.JOIN
    assert with_quorum(membership("bcde", "a", leaving=99)).action is Action.MARK_LEAVING


def test_another_replicas_removal_is_finished_first() -> None:
    step = with_quorum(membership("abcde", leaving=IDS["c"]))
    assert (step.action, step.member.name) == (Action.REMOVE, "c")


def test_an_empty_replica_removes_no_voter_that_the_quorum_needs() -> None:
    def action(voters: str, index: int | None, leaving: str = "c") -> Action:
        me, members = replica("a", index, len(voters)), membership(voters, leaving=IDS[leaving])
        return decide(Observation(tuple(voters), me, {}, members)).action

    assert action("abc", None) is Action.RESTART_OTHERS
    assert action("abc", 9) is action("abc", None, "a") is action("abcde", None) is Action.REMOVE


def test_a_learner_is_promoted_only_when_it_has_caught_up() -> None:
    me, members = replica("a", 9, 5, state="catching_up"), membership("bcde", "a")
    assert with_quorum(members, me).action is Action.WAIT
    assert with_quorum(members, me, caught_up=True).action is Action.PROMOTE
    assert with_quorum(members, with_log(me, member_id=99), caught_up=True).action is Action.STOP


def test_a_stalled_rejoin_is_undone_sooner_if_its_replica_is_silent() -> None:
    learning, answers = membership("abcd", "e"), {"e": replica("e", None, 5)}
    assert with_quorum(learning).action is Action.WAIT
    assert with_quorum(learning, blocked_s=STUCK_PATIENCE_S, others=answers).action is Action.WAIT
    assert with_quorum(learning, blocked_s=STUCK_PATIENCE_S).member.name == "e"
    assert with_quorum(learning, blocked_s=COPYING_PATIENCE_S, others=answers).member.name == "e"
    assert with_quorum(membership("abcd"), blocked_s=STUCK_PATIENCE_S).action is Action.ADD_PLACEHOLDER


def test_patience_with_a_copy_doubles_with_each_turn_that_this_replica_has_had() -> None:
    learning, answers = membership("abcd", "e"), {"e": replica("e", None, 5)}
    for times, action in ((3.9, Action.WAIT), (4, Action.MARK_LEAVING)):
        step = with_quorum(learning, blocked_s=times * COPYING_PATIENCE_S, others=answers, turns_had=2)
        assert step.action is action


def test_no_voter_is_ever_marked_to_leave_while_another_replica_is_outside() -> None:
    for outsider, is_learner, blocked_s in itertools.product("bcde", (True, False), (0, 1e6)):
        members = membership(NAMES.replace(outsider, ""), outsider if is_learner else "")
        step = with_quorum(members, blocked_s=blocked_s)
        assert step.action is not Action.MARK_LEAVING or step.member.is_learner


def test_a_mute_member_is_restarted_only_as_a_learner_that_has_its_snapshot() -> None:
    copying = replica("a", 9, 5, state="catching_up")
    copied = with_log(copying, learners=frozenset({IDS["a"]}))
    assert with_quorum(membership("bcde", "a"), copied, is_mute=True).action is Action.RESTART
    assert with_quorum(membership("bcde", "a"), copying, is_mute=True).action is Action.WAIT
    assert with_quorum(membership("abcde"), copied, is_mute=True).action is Action.WAIT


def test_a_disk_from_a_smaller_cluster_is_passed_over() -> None:
    """It would elect itself alone."""
    assert doing(Action.START, replica("a", 8, size=1), replica("b", 9), replica("c", 7)) == "bc"


@pytest.mark.parametrize(
    ("voters", "replicas", "starters"), [(1, 2, "a"), (2, 2, "ab"), (3, 4, "ab"), (4, 4, "abc")]
)
def test_while_it_grows_exactly_a_quorum_of_the_voters_starts(
    voters: int, replicas: int, starters: str
) -> None:
    everyone = [replica(name, 9 - IDS[name], size=voters) for name in NAMES[:replicas]]
    assert doing(Action.START, *everyone) == starters


@pytest.mark.parametrize(
    ("indexes", "starters"), [((9, 9, 9), "bcd"), ((9, 9, 2), "abd"), ((9, 8, 8), "acd")]
)
def test_while_a_fourth_voter_is_undecided_at_most_one_lagging_log_starts(
    indexes: tuple, starters: str
) -> None:
    """Two that lag could still take themselves for a majority of three."""
    everyone = [replica(name, index, size=4) for name, index in zip("abcd", (*indexes, 9), strict=True)]
    undecided = [with_log(each, committed_voters=frozenset({1, 2, 3})) for each in everyone]
    assert doing(Action.START, *undecided) == starters


def test_a_second_lagging_log_of_the_three_old_voters_is_passed_over_for_the_fourths() -> None:
    """b and c could elect one of themselves, and undo what a alone still holds."""
    undecided = with_log(replica("a", 9, size=4), commit=8, committed_voters=frozenset({1, 2, 3}))
    assert doing(Action.START, undecided, replica("b", 7), replica("c", 7), replica("d", 6)) == "acd"


@pytest.mark.parametrize(("holders", "starters"), [("a", "acd"), ("ad", "acd"), ("ab", "abd"), ("d", "bc")])
def test_all_die_while_only_some_logs_hold_a_fourth_voters_promotion(holders: str, starters: str) -> None:
    three = frozenset({1, 2, 3})
    everyone = [
        with_log(replica(name, 9, size=4), committed_voters=three) if name in holders else replica(name, 8)
        for name in "abcd"
    ]
    assert doing(Action.START, *everyone) == starters


def committed(status: Status) -> Status:
    return with_log(status, commit=status.log.last_index, committed_voters=status.log.voters)


def test_all_die_while_a_fourth_voters_removal_is_undecided_and_two_logs_lag() -> None:
    """Two that lag could elect alone, so only one may start, and for that the removal must be decided."""
    a, b, c = (
        with_log(replica(name, index), commit=6, committed_voters=frozenset({1, 2, 3, 4}))
        for name, index in zip("abc", (9, 8, 8), strict=True)
    )
    assert (doing(Action.COMMIT, a, b, c), doing(Action.START, a, b, c)) == ("a", "")
    assert doing(Action.STOP, replace(a, state="no_quorum"), b, c) == "a"
    assert doing(Action.START, committed(a), b, c) == "ac"
    assert doing(Action.WAIT, a, b, size=3) == "ab"
    assert doing(Action.WAIT, a, b, replica("c", None)) == "abc"
    survivors = (replace(each, state="no_quorum") for each in (b, c))
    assert doing(Action.STOP, committed(a), *survivors) == "c"


def test_all_die_while_only_a_fourth_voter_knows_that_it_was_promoted_and_its_log_is_the_longest() -> None:
    unaware = (
        with_log(replica(name, 8, size=4), commit=7, committed_voters=frozenset({1, 2, 3})) for name in "bc"
    )
    everyone = replica("a", 7), *unaware, replica("d", 9, size=4)
    assert (doing(Action.COPY_LOG, *everyone), doing(Action.WAIT, *everyone)) == ("abc", "d")


def test_among_four_no_placeholder_is_added() -> None:
    step = with_quorum(membership("abc"), names=tuple("abcd"), blocked_s=1e6)
    assert (step.action, step.member.name) == (Action.MARK_LEAVING, "a")


def test_among_four_two_voters_always_stay() -> None:
    assert with_quorum(membership("ab"), names=tuple("abcd"), blocked_s=1e6).action is Action.WAIT
    assert with_quorum(membership("ab", "c"), names=tuple("abcd"), blocked_s=1e6).member.name == "c"
    assert with_quorum(membership("bc", "d"), names=tuple("abcd"), blocked_s=1e6).member.name == "d"


def test_a_newcomer_joins_only_once_every_other_knows_of_it() -> None:
    member_list = MemberList(1, tuple(Peer(name, *[f"https://{name}:1"] * 3) for name in NAMES))
    aware = {name: replica(name, 9, 4, member_list=member_list) for name in "bcde"}
    unaware = aware | {"e": replica("e", 9, 4, member_list=MemberList(0, member_list.peers[1:]))}
    members = replace(membership("bcde"), newcomer="a")
    assert with_quorum(members, others=aware).action is Action.SETTLE_IN
    for others in (unaware, {name: aware[name] for name in "bcd"}):
        assert with_quorum(members, others=others).sentence.startswith("Waiting for e to learn")


def test_a_replica_outside_the_member_list_runs_nothing() -> None:
    assert with_quorum(membership("bcde"), is_in_member_list=False).action is Action.WAIT
    voting = replica("a", 9, 5, state="voting")
    assert with_quorum(membership("abcde"), voting, is_in_member_list=False).action is Action.STOP


def test_a_learner_left_by_a_replaced_machine_is_removed() -> None:
    stray = Member(99, "e", is_learner=True, is_former=True)
    members = replace(membership("abcde"), members=(stray, *membership("abcde").members))
    step = with_quorum(members)
    assert (step.action, step.member) == (Action.MARK_LEAVING, stray)


def test_one_other_replica_is_not_enough_to_rejoin_on() -> None:
    assert with_quorum(membership("bcde")).action is Action.JOIN
    assert with_quorum(membership("bcde"), is_informed=False).action is Action.WAIT


def test_a_removed_replicas_member_goes_before_any_other_may_leave() -> None:
    peers = tuple(Peer(name, *(f"https://{name}:{port}" for port in (1, 2, 3))) for name in NAMES)
    member_list = MemberList(0, peers).without("b")
    step = with_quorum(replace(membership(NAMES), member_list=member_list), names=tuple("acde"))
    assert (step.action, step.member.name) == (Action.MARK_LEAVING, "b")
    assert member_list.with_peer(peers[1]).placeholder_url("e") == MemberList(0, peers).placeholder_url("e")


def test_among_four_a_replica_restarts_though_another_died_in_its_rejoin() -> None:
    others = {name: replica(name, 9, state="voting") for name in "bc"}
    step = with_quorum(
        membership("abc", "d"), replica("a", 9), names=tuple("abcd"), others=others, blocked_s=1e6
    )
    assert step.action is not Action.WAIT


def test_two_of_three_wait_for_the_third_after_a_power_cut():
    """Limit L7: either disk may be an old one, and the silent replica may hold the last write."""
    sound = replica("a", 9), replica("b", 9)
    for step in steps(*sound, size=3).values():
        assert step.action is Action.WAIT and "`lowmere recover" in step.sentence
    assert len(doing(Action.START, *sound, replica("c", 9))) >= 2
    assert "c" in doing(Action.START, *sound, replica("c", 10))


def test_two_sound_replicas_go_on_though_the_longest_log_is_on_a_failing_etcd():
    failing = replica("c", 10, is_failing=True)
    assert doing(Action.COPY_LOG, replica("a", 9), replica("b", 9), failing) == "ab"
    assert doing(Action.START, replica("a", 10), replica("b", 9), failing) == "ab"


def test_a_replica_that_lost_its_log_rejoins_though_another_was_leaving():
    members = membership("abc", leaving=IDS["c"])
    seen = Observation(tuple("abc"), replica("a", None), {}, members)
    assert decide(replace(seen, void_mark=members.leaving_revision - 1)).action is Action.RESTART_OTHERS
    step = decide(replace(seen, void_mark=members.leaving_revision))
    assert (step.action, step.member.name) == (Action.MARK_LEAVING, "a")
