"""What one or two keepers can do to a secure sum, alone or together with their own shares."""

import itertools

import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import unpack
from lowmere.core.protocol.messages import MaskedShare, MaskTotal, Sketch
from lowmere.core.protocol.records import Attempted, Summed, Verified
from lowmere.core.secagg.keepers import draw_keepers
from lowmere.core.secagg.mask_keys import sign_card
from lowmere.core.secagg.masked_sum import BAD_SEEDS, OUT_OF_RANGE
from tests.hostile.sums import Attacked, but, garbage, shifted_by
from tests.protocol.world import ENROLMENT, FIRST, of_type

each_member = pytest.mark.parametrize("member", range(3))
each_order = pytest.mark.parametrize("order", list(itertools.permutations(range(3))), ids=str)


@pytest.mark.parametrize(
    ("kind", "spoil"),
    [
        (MaskTotal, garbage),
        (MaskTotal, shifted_by(600 * 128)),
        (MaskTotal, shifted_by(-1)),
        (Sketch, garbage),
    ],
)
@each_member
def test_a_keeper_that_lies_is_outvoted_and_changes_nothing(kind, spoil, member):
    clean, world = Attacked().play(1), Attacked()
    world.change(world.groups[0][member], kind, spoil)
    assert world.play(1) == clean


@pytest.mark.parametrize("unreadable", [False, True])
@each_member
def test_a_keeper_that_accuses_every_farm_changes_nothing(member, unreadable):
    clean, world = Attacked().play(1), Attacked()
    world.lie_about(world.groups[1][member], *world.sites, unreadable=unreadable)
    assert world.play(1) == clean


@pytest.mark.parametrize("kind", [Sketch, MaskTotal])
@pytest.mark.parametrize("silent", [1, 2])
def test_a_liar_is_not_believed_when_its_fellows_are_silent(kind, silent):
    world = Attacked(20)
    liar, *fellows = world.groups[0]
    world.change(liar, kind, garbage if kind is Sketch else shifted_by(-600 * 128))
    for fellow in fellows[:silent]:
        world.withhold(fellow, kind)
    evidence = world.play(1)
    assert (evidence.attempts, evidence.checked, evidence.named) == (2, but(world), {})
    assert world.has_a_true_sum(evidence)


@each_order
def test_a_plausible_lie_that_one_fellow_contradicts_never_lowers_the_sum(order):
    silent, world = Attacked(20), Attacked(20)
    liar, _, absent = (world.groups[0][member] for member in order)
    world.change(liar, MaskTotal, shifted_by(-128))
    world.withhold(absent, MaskTotal)
    for keeper in world.groups[0]:
        silent.withhold(keeper, MaskTotal)
    expected, evidence = silent.play(1), world.play(1)
    assert (evidence.version, evidence.verdict, evidence.named) == (1, expected.verdict, {})
    assert (world.sums[-1] == silent.sums[-1]).all()


@pytest.mark.parametrize("unreadable", [False, True])
@each_member
def test_one_keeper_that_accuses_every_farm_while_its_fellows_are_silent_has_none_named(member, unreadable):
    world = Attacked(20)
    liar = world.groups[0][member]
    world.lie_about(liar, *world.sites, unreadable=unreadable)
    for fellow in set(world.groups[0]) - {liar}:
        world.withhold(fellow, Sketch, MaskTotal)
    assert world.play(1).named == {}
    world.behave()
    assert world.play(2).checked == but(world)


def test_a_liar_that_answers_first_is_not_believed_before_the_others_have_spoken():
    clean, world = Attacked().play(1), Attacked()
    liar, *honest = world.groups[0]
    world.change(liar, MaskTotal, garbage)
    for keeper in honest:
        world.withhold(keeper, MaskTotal)
    world.run(1, until=Verified)
    world.deliver()
    for keeper in honest:
        assert world.owner.advance(world.now) is None
        world.owner.received(world.now, keeper, of_type(world.said[keeper], MaskTotal)[0])
    assert world.play() == clean


@pytest.mark.parametrize("farms", [9, 10, 12, 20])
@each_order
def test_a_keeper_cannot_be_passed_with_one_fellow_and_totalled_with_the_other(order, farms):
    world = Attacked(farms)
    cheat, _, misled = (world.groups[0][member] for member in order)
    world.misdeal(cheat, misled)
    world.echo(cheat, MaskTotal, misled)
    for round in 1, 2:
        evidence = world.play(round)
        assert evidence.version == round and world.has_a_true_sum(evidence)
        assert set(evidence.checked) >= set(but(world, cheat)) and set(evidence.named) <= {cheat}
    assert evidence.attempts == 1


@pytest.mark.parametrize("junk", [False, True])
@each_order
def test_a_keeper_that_parts_its_fellows_and_keeps_silent_forces_one_retry_in_a_day(order, junk):
    world = Attacked()
    cheat, _, misled = (world.groups[0][member] for member in order)
    world.misdeal(cheat, misled, junk=junk)
    world.withhold(cheat, MaskTotal)
    assert sum(world.play(round).attempts for round in (1, 2, 3)) <= 4
    assert [each.version for each in world.evidence] == [1, 2, 3] and world.has_a_true_sum(world.evidence[-1])


def test_a_keeper_whose_lone_total_is_all_that_its_group_can_give_is_not_believed():
    world = Attacked()
    cheat, *fellows = world.groups[0]
    world.misdeal(cheat, *fellows, junk=True)
    world.change(cheat, MaskTotal, shifted_by(-600 * 128))
    evidence = world.play(1)
    assert set(evidence.checked) >= set(but(world, cheat)) and world.has_a_true_sum(evidence)
    assert set(evidence.named) <= {cheat}


@each_order
def test_a_keeper_cannot_have_a_farm_outside_its_group_left_out(order):
    world = Attacked()
    cheat, _, misled = (world.groups[0][member] for member in order)
    world.misdeal(cheat, misled)
    world.lie_about(cheat, world.others[0])
    evidence = world.play(1)
    assert set(evidence.checked) >= set(but(world, cheat)) and world.has_a_true_sum(evidence)


@each_order
def test_a_keeper_can_have_a_fellow_left_out_of_one_round_at_most(order):
    world = Attacked()
    cheat, fellow, misled = (world.groups[0][member] for member in order)
    world.misdeal(cheat, misled)
    world.lie_about(cheat, misled)
    first, second = world.play(1), world.play(2)
    assert set(first.checked) >= set(but(world, cheat, misled)) and fellow in first.checked
    assert set(second.checked) >= set(but(world, cheat)) and not first.named and not second.named


@each_member
def test_a_keeper_cannot_hide_its_own_false_proof_by_lying(member):
    world = Attacked()
    cheat = world.groups[0][member]
    world.change(cheat, MaskedShare, garbage)
    world.change(cheat, Sketch, garbage)
    evidence = world.play(1)
    assert (evidence.attempts, evidence.named, evidence.checked) == (
        1,
        {cheat: OUT_OF_RANGE},
        but(world, cheat),
    )


def test_a_keeper_cannot_hide_its_own_junk_seeds_by_saying_that_they_open():
    world = Attacked()
    cheat = world.groups[0][0]
    world.misdeal(cheat, *world.groups[0], junk=True)
    world.lie_about(cheat, cheat)
    evidence = world.play(1)
    assert (evidence.version, list(evidence.named)) == (1, [cheat])


@pytest.mark.parametrize("is_the_cheat", [True, False])
def test_a_keeper_that_keeps_silent_puts_off_naming_a_cheat_by_one_round(is_the_cheat):
    world = Attacked()
    keeper = world.groups[0][0]
    cheat = keeper if is_the_cheat else world.others[0]
    world.change(cheat, MaskedShare, garbage)
    world.withhold(keeper, Sketch, MaskTotal)
    first, second = world.play(1), world.play(2)
    assert first.checked == second.checked == but(world, cheat) and first.attempts == second.attempts == 1
    assert (first.named, second.named) == ({}, {cheat: OUT_OF_RANGE})


@pytest.mark.parametrize("third_answers", [True, False])
@pytest.mark.parametrize("unreadable", [False, True])
@pytest.mark.parametrize("victims", [1, 2, 3, 20])
@each_member
def test_two_keepers_of_a_group_get_no_farm_named_or_barred(member, victims, unreadable, third_answers):
    world = Attacked(20)
    third, accused = world.groups[0][member], (world.others + world.keepers)[:victims]
    for liar in set(world.groups[0]) - {third}:
        world.lie_about(liar, *accused, unreadable=unreadable)
    if not third_answers:
        world.withhold(third, Sketch, MaskTotal)
    evidence = world.play(1)
    assert (evidence.version, evidence.named) == (1, {})
    world.behave()
    assert world.play(2).checked == but(world)


def test_two_keepers_of_a_group_can_move_the_sum_but_name_nobody():
    """This is the limit that core/secagg/README.md states."""
    clean, world = Attacked(), Attacked()
    for liar in world.groups[0][:2]:
        world.change(liar, MaskTotal, shifted_by(50 * 128))
    clean.play(1)
    evidence = world.play(1)
    assert world.sums[0] - clean.sums[0] == pytest.approx(50)
    assert evidence.named == {}


@pytest.mark.parametrize("liars", [1, 2])
def test_it_takes_two_keepers_of_one_group_to_lower_the_sum(liars):
    """Limit L9: the total that two of a group's three keepers agree on is taken."""
    clean, world = Attacked(), Attacked()
    for liar in world.groups[0][:liars]:
        world.change(liar, MaskTotal, shifted_by(-50 * 128))
    clean.play(1)
    assert world.play(1).version == 1
    assert ((world.sums[-1] - clean.sums[0]).mean() < -10) == (liars == 2)


def test_garbage_that_two_keepers_agree_on_refuses_the_round_tightens_the_limit_and_raises_an_alarm():
    world = Attacked()
    before = world.play(1)
    for liar in world.groups[0][:2]:
        world.change(liar, MaskTotal, garbage)
    evidence = world.play(2)
    assert evidence.version is None
    assert "implausible" in evidence.verdict.alarms[0].text
    assert before.limit.cleared and not evidence.limit.cleared
    assert (unpack(evidence.limit.fallback_allowance) <= unpack(before.limit.fallback_allowance)).all()
    assert all(farm.outcome.limit == evidence.limit for farm in world.farms.values())


@pytest.mark.parametrize(("kind", "field"), [(Sketch, "words"), (MaskTotal, "total")])
@pytest.mark.parametrize("size", [0, 4])
def test_misshapen_answers_are_refused_even_if_two_keepers_agree_on_them(kind, field, size):
    world = Attacked(20)
    liars = world.groups[0][:2]
    for liar in liars:
        world.change(liar, kind, lambda answer: replace(answer, **{field: bytes(size)}))
    evidence = world.play(1)
    assert (evidence.version, evidence.attempts, set(evidence.named)) == (1, 2, set(liars))
    assert world.has_a_true_sum(evidence)


def test_farms_that_force_retries_cannot_search_the_feeder_for_keepers():
    world = Attacked(60)
    day = FIRST // 96
    first = {keeper for group in world.groups for keeper in group}
    bench = first | {k for group in draw_keepers("feeder", day, set(world.sites) - first) for k in group}
    cheats = [site_id for site_id in world.sites if site_id not in bench][:3]
    for cheat in cheats:
        world.misdeal(cheat, 1, 2, 4, 5, 7, 8)
    for round in 1, 2, 3:
        evidence = world.play(round)
        assert (evidence.version, evidence.checked) == (round, but(world, *cheats))
    seated = {keeper for each in of_type(world.entries, Attempted) for g in each.keepers for keeper in g}
    assert first < seated <= bench


def test_a_small_feeder_whose_groups_have_all_differed_still_seats_others_than_the_cheat():
    world = Attacked(9)
    world.lie_about(world.groups[1][0], *world.sites)
    world.lie_about(world.groups[1][1], *world.sites)
    assert world.play(1).attempts == 2
    world.behave()
    cheat = of_type(world.entries, Attempted)[-1].keepers[0][0]
    world.change(cheat, MaskTotal, garbage)
    assert [world.play(round).version for round in (2, 3)] == [2, 3]
    assert cheat not in {
        keeper for group in of_type(world.entries, Attempted)[-1].keepers for keeper in group
    }


@pytest.mark.parametrize("is_keeper", [False, True])
@pytest.mark.parametrize("key", ["unusable", "copied"])
def test_a_card_with_a_bad_key_costs_only_its_own_place_in_the_sum(key, is_keeper):
    """Enrolment refuses both kinds, but a copied key has other encodings that it does not know."""
    world = Attacked()
    cheat = world.keepers[0] if is_keeper else world.others[0]
    key = bytes(32) if key == "unusable" else world.identities[world.keepers[1]].card.key
    world.owner.joined(world.now, sign_card(ENROLMENT, cheat, "feeder", key))
    evidence = world.play(1)
    assert (evidence.version, evidence.attempts, evidence.checked) == (1, 1, but(world, cheat))
    assert evidence.named == {cheat: BAD_SEEDS}


@pytest.mark.parametrize("after", [Attempted, Summed, Verified])
@pytest.mark.parametrize("count", [1, 2, 3])
@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_keepers_that_reboot_in_mid_sum_cost_at_most_a_retry(after, count, disk):
    world = Attacked()
    world.run(1, until=after)
    if after is not Verified:  # Reboots come after the draws or the sketches, and before the totals.
        world.deliver()
    for keeper in world.groups[0][:count]:
        if disk == "empty":
            world.disks[keeper] = type(world.disks[keeper])()
        world.farms[keeper] = world.boot(keeper)
        world.owner.participants.left(world.now, keeper)
        world.owner.joined(world.now, world.identities[keeper].card)
    evidence = world.play()
    assert (evidence.version, evidence.checked, evidence.named) == (1, but(world), {})
    assert evidence.attempts == (2 if count > 1 and after is not Attempted else 1)
    assert world.has_a_true_sum(evidence)


@pytest.mark.parametrize(("after", "lost"), [(Summed, Sketch), (Verified, MaskTotal)])
def test_keepers_whose_answers_were_lost_give_them_again_when_they_reconnect(after, lost):
    clean, world = Attacked().play(1), Attacked()
    for keeper in world.keepers:
        world.withhold(keeper, lost)
    world.run(1, until=after)
    world.deliver()
    world.behave()
    for keeper in world.keepers:
        world.owner.participants.left(world.now, keeper)
        world.owner.joined(world.now, world.identities[keeper].card)
    assert replace(world.play(), rejected={}) == clean
