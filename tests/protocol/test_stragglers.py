"""A check does not wait long for a silent farm or keeper, and does not shut out a slow one."""

import pytest

from lowmere.core.protocol.messages import MaskedShare, MaskTotal, Sketch, Update
from lowmere.core.protocol.owner.gathering import UPLOAD
from lowmere.core.protocol.owner.stragglers import BRIEF_S, LINGER_S, TRIPS, Stragglers
from lowmere.core.protocol.records import Accepted, Attempted, Opened, Proposed
from tests.protocol.world import SETTINGS, World, of_type

ONE = "farm-03"
GRACE_S = SETTINGS.timings.grace_s


def silence(world, site_ids, kinds=MaskedShare | Sketch | MaskTotal):
    world.network = lambda site_id, message: (
        [message] * (site_id not in site_ids or not isinstance(message, kinds))
    )


def play_with_lag(world, round, lag_s):
    """Play a round in which ONE's draw comes so long after all the others'."""
    silence(world, {ONE}, MaskedShare)
    world.run(round, until=Attempted)
    world.deliver()
    assert world.owner.advance(world.now) is None
    arrives_s = world.now + lag_s
    if is_late := world.owner.wake_s <= arrives_s:
        world.play()
    world.now = arrives_s
    world.owner.received(world.now, ONE, of_type(world.said[ONE], MaskedShare)[-1])
    return world.evidence[-1] if is_late else world.play()


def test_a_silent_farm_holds_the_round_only_briefly_and_is_reserved_for():
    world = World()
    silence(world, {ONE})
    evidence = world.play(1)
    assert world.now == LINGER_S and evidence.version and set(world.sites) - set(evidence.checked) == {ONE}
    assert "absent_load_kw" in evidence.verdict.terms


@pytest.mark.parametrize(("farms", "silent"), [(12, 3), (9, 1), (8, 1)])
def test_farms_are_waited_for_in_full_while_many_are_missing_or_the_sum_may_need_them(farms, silent):
    world = World(farms)
    silence(world, list(world.sites)[:silent], MaskedShare)
    world.play(1)
    assert world.now == SETTINGS.timings.grace_s


def test_a_farm_on_a_slow_line_misses_only_its_first_check():
    world = World()
    assert [ONE in play_with_lag(world, round, 1.8).checked for round in range(1, 6)] == [False] + [True] * 4


def test_a_farm_too_slow_for_the_grace_period_is_not_waited_for():
    world = World()
    play_with_lag(world, 1, SETTINGS.timings.grace_s + 1)
    began_s = world.now
    world.play(2)
    assert world.now == began_s + LINGER_S


def test_a_slow_farm_that_falls_silent_is_waited_for_in_two_checks_only():
    world, waits_s = World(), []
    play_with_lag(world, 1, 1.2)
    for round in range(2, 5):
        began_s = world.now
        world.play(round)
        waits_s.append(world.now - began_s)
    assert waits_s == pytest.approx([1.8, 1.44, LINGER_S])


def take_over_without(world, away):
    """A new owner that the farms which are `away` have yet to find. Returns their cards."""
    cards = [world.identities.pop(site_id).card for site_id in away]
    world.take_over()
    return cards


@pytest.mark.parametrize("last_stored", [Opened, Attempted])
def test_a_farm_that_never_finds_a_new_owner_holds_it_only_briefly(last_stored):
    world = World()
    world.run(1, until=last_stored)
    began_s = world.now = 10.0  # The updates are due.
    take_over_without(world, [ONE])
    assert set(world.sites) - set(world.play().checked) == {ONE}
    assert world.now - began_s == UPLOAD * GRACE_S + LINGER_S < GRACE_S


@pytest.mark.parametrize(("lacking", "wait_s"), [(2, 0.25), (4, UPLOAD * GRACE_S)])
def test_a_new_owner_waits_only_briefly_for_uploads_if_nearly_all_are_stored(lacking, wait_s, monkeypatch):
    monkeypatch.setattr("lowmere.core.protocol.owner.gathering.LINGER_S", 0.25)  # as short as GRACE_S is
    world = World(30)
    late = list(world.sites)[:lacking]
    world.network = lambda site, m: [] if site in late and isinstance(m, Update) else [m]
    world.run(1, until=Accepted)
    began_s = world.now = 10.0  # The updates are due.
    world.network = lambda site, m: [] if site == late[0] and isinstance(m, Update) else [m]
    world.take_over()
    assert set(world.sites) - set(world.play().counted) == {late[0]}
    assert world.now - began_s == wait_s


def test_farms_that_leave_just_before_the_deadline_are_waited_for_if_the_sum_needs_them():
    world = World(10)
    world.network = lambda site, m: [] if site == ONE and isinstance(m, Update) else [m]
    world.run(1, until=Accepted)
    world.now = 9.5  # The updates are due at 10.
    cards = [world.identities[site_id].card for site_id in list(world.sites)[:3]]
    for card in cards:
        world.owner.participants.left(world.now, card.site_id)
    world.run(until=Proposed)
    assert world.owner.advance(world.now) is None
    for card in cards:
        world.owner.joined(world.now, card)
    assert len(world.play().checked) == 10


@pytest.mark.parametrize(("farms", "away"), [(12, 2), (12, 4), (8, 1)])
def test_a_new_owner_waits_in_full_while_many_farms_are_away_or_the_sum_needs_them(farms, away):
    world = World(farms)
    world.run(1, until=Attempted)
    cards = take_over_without(world, list(world.sites)[:away])
    for world.now in 0.0, 0.5 * GRACE_S, 0.95 * GRACE_S:
        assert world.owner.advance(world.now) is None
    for card in cards:
        world.owner.joined(world.now, card)
    assert len(world.play().checked) == farms


def test_a_new_owner_waits_while_the_last_few_farms_keep_coming():
    world = World(50)
    world.run(1, until=Attempted)
    for card in take_over_without(world, list(world.sites)[:4]):
        world.now += 0.9 * UPLOAD * GRACE_S
        assert world.owner.advance(world.now) is None
        world.owner.joined(world.now, card)
    assert len(world.play().checked) == 50


@pytest.mark.parametrize("has_a_false_proof", [False, True])
def test_a_silent_keeper_holds_the_round_only_briefly(has_a_false_proof):
    world = World()
    keepers = [keeper for group in world.run(1, until=Attempted).keepers for keeper in group]
    silence(world, keepers[:1], Sketch | MaskTotal)
    if has_a_false_proof:
        world.farms[min(world.sites.keys() - keepers)].round.levels_hook = lambda levels, *_: levels + 10**6
    evidence = world.play()
    assert world.now == LINGER_S * has_a_false_proof
    assert evidence.version and len(evidence.checked) == 12 - has_a_false_proof


@pytest.mark.parametrize(
    ("back_s", "closes_s"), [(0.0, BRIEF_S), (0.4, 0.4 + BRIEF_S), (0.7, LINGER_S), (None, LINGER_S)]
)
def test_the_last_of_many_farms_is_given_up_soon_after_it_was_last_asked(back_s, closes_s):
    world = World(50)
    silence(world, {ONE}, MaskedShare)
    world.run(1, until=Attempted)
    world.deliver()
    world.owner.participants.left(world.now, ONE)
    assert world.owner.advance(world.now) is None
    if back_s is not None:
        world.now = back_s
        world.owner.joined(world.now, world.identities[ONE].card)
    assert len(world.play().checked) == 49 and world.now == closes_s


@pytest.mark.parametrize(
    ("farms", "silent", "closes_s"),
    [(20, 1, BRIEF_S), (30, 2, LINGER_S), (40, 2, BRIEF_S), (60, 3, LINGER_S)],
)
def test_one_or_two_silent_farms_are_the_last_few_of_a_middling_feeder(farms, silent, closes_s):
    missing = set(map(str, range(silent)))
    assert Stragglers().closes_s(0.0, farms - silent, missing, missing) == closes_s


def test_answers_that_were_sent_again_do_not_restart_the_wait_for_a_silent_farm():
    stragglers, missing = Stragglers(), set("abcde")
    stragglers.answered(0.05, "f", 0, 0, GRACE_S)
    stragglers.closes_s(0.1, 95, missing, missing)
    assert stragglers.closes_s(0.35, 99, {"a"}, missing) == pytest.approx(0.1 + BRIEF_S + TRIPS * 0.05)


@pytest.mark.parametrize(
    ("farms", "gone", "waited_s"), [(12, 1, 0), (16, 5, 0), (9, 1, GRACE_S), (20, 10, GRACE_S)]
)
def test_farms_whose_ticks_have_stopped_are_awaited_only_if_the_sum_needs_them_or_half_have(
    farms, gone, waited_s
):
    world = World(farms)
    site_ids = set(list(world.sites)[:gone])
    silence(world, site_ids, MaskedShare)
    world.owner.participants.find_silent = lambda: site_ids
    evidence = world.play(1)
    assert world.now == waited_s and set(world.sites) - set(evidence.checked) == site_ids


def test_a_farm_whose_ticks_have_stopped_is_no_keeper_but_counts_if_it_answers():
    group = set(World().run(1, until=Attempted).keepers[0])
    world = World()
    world.owner.participants.find_silent = lambda: group
    assert group.isdisjoint(keeper for each in world.run(1, until=Attempted).keepers for keeper in each)
    assert len(world.play().checked) == 12


def test_one_of_many_farms_that_is_a_little_slow_misses_only_its_first_check():
    world = World(50)
    assert [ONE in play_with_lag(world, round, 0.3).checked for round in range(1, 6)] == [False] + [True] * 4


@pytest.mark.parametrize(
    ("farms", "lags_s", "closes_s"),
    [(1, [6], 9), (1, [6, 0], BRIEF_S), (50, [6], BRIEF_S), (50, [6, 6], 9), (50, [6, 0, 6], BRIEF_S)],
)
def test_a_farm_is_not_waited_for_after_one_shared_stall_or_once_it_is_prompt_again(farms, lags_s, closes_s):
    stragglers = Stragglers()
    for round, lag_s in enumerate(lags_s):
        stragglers.begin(0.0, round, 1)
        stragglers.closes_s(0.0, 900, ["0"], {"0"})
        for farm in range(farms):
            stragglers.answered(lag_s, str(farm), round, 1, 10.0)
    stragglers.begin(0.0, len(lags_s), 1)
    assert stragglers.closes_s(0.0, 900, ["0"], {"0"}) == closes_s
