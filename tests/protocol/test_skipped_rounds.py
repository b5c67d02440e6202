"""A farm under a timetable that the co-op has moved, after wrong clocks published a version early."""

import pytest
from msgspec.structs import replace

from lowmere.core.protocol.codec import Malformed, decode, encode
from lowmere.core.protocol.farm.state import Clocks
from lowmere.core.protocol.messages import SignedOutcome
from lowmere.core.protocol.outcome import Outcome, signature_of
from lowmere.core.protocol.replica_list import sign_list
from tests.protocol.world import REPLICA, SETTINGS, SIGNING, World

ONE, EARLY, NOW_S = "farm-03", 20, SETTINGS.start_of(2) + 60
SKIPPED = replace(REPLICA.replicas.skipping(EARLY, SETTINGS.timetable, NOW_S), number=2)


@pytest.fixture
def world():
    world = World()
    world.play(EARLY)
    assert world.farms[ONE].version == EARLY
    world.tell(ONE, sign_list(SKIPPED, SIGNING))
    return world


def test_rounds_start_at_the_same_times_under_higher_numbers():
    moved = SKIPPED.timetable(SETTINGS.timetable)
    assert moved.earliest_round(NOW_S) > EARLY + 1
    assert moved.start_of(moved.round_at(NOW_S)) == SETTINGS.start_of(2)
    again = SKIPPED.skipping(100, moved, NOW_S)
    assert [again.timetable(moved, round) for round in (EARLY, 100)] == [SETTINGS.timetable, moved]


@pytest.mark.parametrize("now_s", [NOW_S, SETTINGS.start_of(EARLY)], ids=["now", "on its date"])
def test_the_early_version_is_kept_but_never_steers(world, now_s):
    farm, moment = world.farms[ONE], Clocks(now_s, world.moment.uptime_s)
    assert (farm.version, farm.limits.running_version(moment)) == (EARLY, None)
    restarted = world.boot(ONE)
    restarted.received(moment, world.head.outcome)
    assert (restarted.version, restarted.limits.running_version(moment)) == (EARLY, None)
    assert restarted.trust.timetable == SKIPPED.timetable(SETTINGS.timetable)


def test_an_outcome_that_was_given_a_false_number_before_the_skip_is_still_refused(world):
    """Signers can't check a number against its start, so a replica's thief can have one signed (P7)."""
    true = decode(world.head.outcome.body, Outcome)
    start_s = SKIPPED.timetable(SETTINGS.timetable).start_of(EARLY)
    body = encode(replace(true, start_s=start_s, limit=replace(true.limit, issued=int(start_s // 900))))
    with pytest.raises(Malformed, match="start_s"):
        world.tell(ONE, SignedOutcome(body, (signature_of(body, REPLICA.key),)))
