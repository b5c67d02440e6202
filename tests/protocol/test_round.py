import math

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import pack, unpack
from lowmere.core.protocol.codec import decode
from lowmere.core.protocol.messages import (
    Check,
    KeyExchange,
    MaskedShare,
    MaskTotal,
    Open,
    Query,
    Receipt,
    Rejected,
    SignedOutcome,
    Unmask,
    Update,
)
from lowmere.core.protocol.owner.round_config import RoundDelays
from lowmere.core.protocol.records import (
    Accepted,
    Attempted,
    Decided,
    Opened,
    Proposed,
    Sealed,
    Summed,
    Verified,
)
from lowmere.store.feeder_log import stored_bytes
from tests.protocol.world import RelayedRound, World, of_type

ONE = "farm-03"


def altered(update: Update, **changes) -> Update:
    return replace(update, contribution=replace(update.contribution, **changes))


def test_a_round_counts_and_checks_every_farm_and_every_farm_saves_the_version():
    world = World()
    evidence = world.play(1)
    assert evidence.version == 1
    assert evidence.counted == evidence.checked == tuple(world.sites)
    assert evidence.verdict.checked_peak_kw <= evidence.verdict.cap_kw
    assert all(disk.outcome == world.head.outcome for disk in world.disks.values())
    assert evidence.uploads_due_s == 0  # All were in, so nobody waited for the deadline.


@pytest.mark.parametrize(
    ("extra", "reason"),
    [
        (lambda update: altered(update, reward=5.0), "duplicate"),
        (lambda update: replace(altered(update, reward=5.0), base_version=7), "stale"),
        (lambda update: replace(altered(update, reward=5.0), round=2), "stale"),
        (lambda update: altered(update, reward=math.nan), "non_finite"),
        (lambda update: altered(update, step=b"short"), "non_finite"),
    ],
)
def test_a_bad_update_is_answered_and_counted_and_changes_nothing(extra, reason):
    clean, world = World().play(1), World()
    world.network = lambda site, m: [m, extra(m)] if site == ONE and isinstance(m, Update) else [m]
    evidence = world.play(1)
    assert [answer.reason for answer in of_type(world.heard[ONE], Rejected)] == [reason]
    assert evidence.rejected == {reason: 1}
    assert (evidence.policy, evidence.weights) == (clean.policy, clean.weights)


def test_a_round_that_opens_late_keeps_its_deadline_and_tells_farms_when_the_next_opens():
    world = World()
    world.owner.delays = RoundDelays(opening_s=20, deadline_s=50)
    world.play(1)
    opened, settings = of_type(next(iter(world.heard.values())), Open)[0], world.owner.config.settings
    assert opened.seconds_left == pytest.approx(settings.timings.upload_window_s + 30)
    assert opened.next_round_s == settings.start_of(2) + 20


@pytest.mark.parametrize("stored", [Sealed, Attempted])
def test_a_new_owner_of_a_round_that_closed_early_waits_for_paced_farms_until_the_deadline(stored):
    world = World()
    world.owner.delays = RoundDelays(deadline_s=200)
    world.run(1, until=stored)
    world.owner = RelayedRound(world.now, world.terms, world.replica, world.head, world.entries)
    world.owner.are_redials_paced = True
    if stored is Sealed:
        world.run(until=Proposed)
    for world.now in range(200):
        assert world.owner.advance(world.now) is None
    for identity in world.identities.values():
        world.owner.joined(world.now, identity.card)
    assert world.play().checked == tuple(world.sites) and world.now < 210


def test_a_late_update_is_dropped_but_its_farm_is_checked():
    world = World()
    world.network = lambda site, m: [] if site == ONE and isinstance(m, Update) else [m]
    world.run(1, until=Sealed)
    world.owner.received(world.now, ONE, of_type(world.said[ONE], Update)[0])
    evidence = world.play()
    assert of_type(world.heard[ONE], Rejected)[0].reason == "late"
    assert ONE not in evidence.counted
    assert ONE in evidence.checked
    assert evidence.uploads_due_s == 10


def test_a_receipt_comes_only_after_storing_and_a_retry_gets_the_same_one_from_any_owner():
    world = World()
    world.run(1, until=Opened)
    world.deliver()
    assert not of_type(world.heard[ONE], Receipt)
    world.play()
    world.take_over()
    world.owner.received(world.now, ONE, of_type(world.said[ONE], Update)[0])
    world.deliver()
    first, again = of_type(world.heard[ONE], Receipt)
    assert first == again


def test_an_update_for_a_refused_round_does_not_count_in_the_next_though_the_base_is_the_same():
    world = World()
    world.network = lambda site, m: [] if isinstance(m, MaskedShare) or site == ONE else [m]
    assert world.play(1).version is None
    old = of_type(world.said[ONE], Update)[0]
    world.network = lambda site, m: [old] if site == ONE and isinstance(m, Update) else [m]
    evidence = world.play(2)
    assert evidence.base_version == old.base_version
    assert ONE not in evidence.counted


@pytest.mark.parametrize(
    "last_stored", [Opened, Accepted, Sealed, Proposed, Attempted, Summed, Verified, Decided]
)
def test_a_new_owner_finishes_the_round_from_any_stored_entry(last_stored):
    clean, world = World().play(1), World()
    world.run(1, until=last_stored)
    assert not any(of_type(heard, SignedOutcome) for heard in world.heard.values())
    world.take_over()
    if last_stored is not Decided:
        world.run()
    world.deliver()
    (evidence,) = world.evidence
    assert (evidence.counted, evidence.weights) == (clean.counted, clean.weights)
    assert evidence.policy.parameters == clean.policy.parameters
    assert evidence.attempts == (2 if last_stored in (Attempted, Summed, Verified) else 1)
    assert all(farm.version == 1 for farm in world.farms.values())


def test_a_new_owner_works_out_the_state_that_a_proposal_was_stored_without():
    clean, world = World(), World()
    for each in clean, world:
        each.play(1)
        each.run(2, until=Proposed)
    whole = world.entries[-1]
    world.entries[-1] = decode(stored_bytes(whole, is_upgraded=True), Proposed)
    assert whole.proposal.state and not world.entries[-1].proposal.state
    world.take_over()
    assert world.play().policy == clean.play().policy
    assert world.head.merge_state == clean.head.merge_state


def test_a_round_whose_hour_has_passed_is_refused_and_the_present_one_opens():
    world = World()
    world.run(1, until=Attempted)
    world.take_over()
    assert (world.play(4).round, world.evidence[0].version) == (1, None)
    assert world.play().version == 4


def test_keepers_are_asked_only_once_the_set_is_stored():
    world = World()
    world.run(1, until=Attempted)
    world.deliver()
    summed = world.owner.advance(world.now)
    world.deliver()
    assert isinstance(summed, Summed)
    assert not any(of_type(heard, Query | Unmask) for heard in world.heard.values())
    world.owner.stored(world.now, summed)
    world.deliver()
    verified = world.owner.advance(world.now)
    world.deliver()
    assert isinstance(verified, Verified)
    assert not any(of_type(heard, Unmask) for heard in world.heard.values())


def test_a_silent_keeper_group_costs_one_more_attempt_with_other_keepers():
    world = World(farms=20)
    group = world.run(1, until=Attempted).keepers[0]
    world.network = lambda site, m: [] if site in group and isinstance(m, MaskTotal) else [m]
    evidence = world.play()
    assert (evidence.attempts, evidence.version) == (2, 1)
    assert not set(group) & {k for g in of_type(world.entries, Attempted)[1].keepers for k in g}


def test_an_unchecked_farm_is_reserved_for():
    world = World()
    world.network = lambda site, m: [] if site == ONE and isinstance(m, MaskedShare) else [m]
    evidence = world.play(1)
    assert ONE not in evidence.checked
    assert unpack(evidence.verdict.reserve_kw).min() >= 22  # its mean load


def test_a_masked_draw_does_not_look_like_the_draw():
    world = World()
    world.play(1)
    (draw,), (check,) = of_type(world.said[ONE], MaskedShare), of_type(world.heard[ONE], Check)
    assert check.noise_kw > 0
    assert np.frombuffer(draw.masked, "<u4").std() > 2**29


def test_a_draw_of_the_wrong_size_names_its_sender():
    world = World()
    world.network = lambda site, m: (
        [replace(m, masked=pack([1]))] if site == ONE and isinstance(m, MaskedShare) else [m]
    )
    evidence = world.play(1)
    assert list(evidence.named) == [ONE]
    assert ONE not in evidence.checked


def test_too_few_farms_are_never_summed():
    world = World(farms=5)
    assert world.play(1).version is None
    assert not any(of_type(heard, Check) for heard in world.heard.values())


def test_a_farm_whose_seeds_are_junk_is_named_and_left_out_of_the_same_attempt():
    world = World()
    world.network = lambda site, m: (
        [replace(m, seeds=bytes(len(m.seeds)))] if site == ONE and isinstance(m, MaskedShare) else [m]
    )
    evidence = world.play(1)
    assert (evidence.attempts, list(evidence.named), len(evidence.checked)) == (1, [ONE], 11)
    assert world.play(2).attempts == 1


def test_new_keepers_meet_every_farm_before_the_check_and_only_once():
    world = World(farms=20)
    keepers = {keeper for group in world.run(1, until=Attempted).keepers for keeper in group}
    world.play()
    world.play(2)
    met = {site: [len(m.cards) for m in of_type(heard, KeyExchange)] for site, heard in world.heard.items()}
    assert met == {site: [9, 20] if site in keepers else [9] for site in world.sites}
