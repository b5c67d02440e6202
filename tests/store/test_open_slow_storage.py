"""A slow disk and a fast clock that still hold up a start."""

from lowmere.replica.start_gate import agreed_lead_s
from lowmere.store.etcd.start_policy import Observation, decide
from lowmere.store.etcd.steps import Action
from tests.open_bugs import still_open
from tests.store.test_gate import replica


@still_open("just a majority is started, and only a member whose etcd exits is passed over")
def test_a_restart_is_tried_another_way_once_the_two_that_were_started_have_long_had_no_leader():
    """As when the disk of a is too slow for an election. The sound b and c would make a quorum."""
    everyone = replica("a", 9, state="no_quorum"), replica("b", 9, state="no_quorum"), replica("c", 8)
    views = (
        Observation(tuple("abc"), me, {each.name: each for each in everyone if each != me}, blocked_s=600)
        for me in everyone
    )
    assert {decide(view).action for view in views} != {Action.WAIT}


@still_open("of two clocks, the later dates a catching up, which holds rounds until that time")
def test_the_only_other_replicas_fast_clock_does_not_date_a_catching_up():
    assert agreed_lead_s({"b": 86400.0}, "a") == 0
