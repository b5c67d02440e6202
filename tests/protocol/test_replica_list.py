"""P7: a farm keeps the highest replica list, and drops what a revoked replica alone left in force."""

import dataclasses
import subprocess
import sys

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.control.grant import NO_SIGNAL
from lowmere.core.grid.arrays import pack
from lowmere.core.grid.samples import DeviceSample
from lowmere.core.limits.state import dump_state, load_state
from lowmere.core.protocol.codec import Malformed, decode
from lowmere.core.protocol.farm.machine import Clocks, SiteReading
from lowmere.core.protocol.messages import (
    Ack,
    FallBack,
    NewerVersion,
    NewRoundInputs,
    Pong,
    Signal,
    SignedOutcome,
    SiteConfig,
)
from lowmere.core.protocol.outcome import Outcome, sign
from lowmere.core.protocol.owner.publisher import signed_alone
from lowmere.core.protocol.owner.round_config import RoundConfig
from lowmere.core.protocol.records import Opened
from lowmere.core.protocol.replica_list import UNTIL_CONFIRMED, sign_list
from lowmere.core.protocol.signal import COMMAND_LIFE_S, sign_signal
from lowmere.core.protocol.signal_messages import WHOLE
from lowmere.learning.update import INITIAL_PARAMETERS
from tests import one_farm
from tests.protocol.replicas import credentials
from tests.protocol.world import FIRST, REPLICA, SETTINGS, SIGNING, World, of_type

ONE = "farm-00"
A, B, THIEF = credentials(SIGNING, "abc")
NEW = credentials(SIGNING, "abd", 2)[-1]


def signed_world(firm_cap_kw=1500) -> World:
    """Round 1 is published, and the thief is one of its two signers. It has room for a fallback allowance."""
    world = World(import_kw=100, export_kw=0)
    world.terms = RoundConfig.of(SETTINGS, replace(world.terms.feeder, cap_kw=3000, firm_cap_kw=firm_cap_kw))
    for site_id, identity in world.identities.items():
        world.identities[site_id] = dataclasses.replace(identity, replica_list=A.replica_list)
        world.farms[site_id] = world.boot(site_id)
    world.replica = A
    world.take_over()
    vote_with(world, A, THIEF)
    world.play(1)
    return world


def vote_with(world: World, *replicas) -> None:
    def vote(decided):
        signed = sign(decode(decided.head.outcome.body, Outcome), *(each.key for each in replicas))
        return replace(decided, head=decided.head.signed(signed))

    world.vote = vote


def test_the_highest_list_survives_a_boot_and_no_other_replaces_it():
    world = signed_world()
    world.tell(ONE, NEW.replica_list)
    world.tell(ONE, A.replica_list)
    with pytest.raises(Malformed, match="not signed"):
        world.tell(ONE, credentials(b"x" * 32, "c", 3)[0].replica_list)
    assert world.farms[ONE].trust.replicas == world.boot(ONE).trust.replicas == NEW.replicas
    assert world.farms[ONE].version == world.boot(ONE).version == 1


def test_a_revoked_key_signs_neither_outcomes_nor_signals():
    world = signed_world()
    farm, uptime_s = world.farms[ONE], world.moment.uptime_s
    farm.battery.signal.synchronised(Pong(uptime_s, 1, 0.0))
    world.tell(ONE, signal := sign_signal("feeder", Signal(1, 0, 0, WHOLE, 0, 0, 5, 0, True), THIEF.key))
    assert farm.battery.signal.held.increment == 1
    world.tell(ONE, NEW.replica_list)
    assert farm.battery.signal.held == NO_SIGNAL
    for message in signal, sign(farm.outcome, A.key, THIEF.key):
        with pytest.raises(Malformed, match="not signed"):
            world.tell(ONE, message)
    assert world.tell(ONE, sign(farm.outcome, A.key, NEW.key)) == Ack(1, 1)


@pytest.mark.parametrize(("members", "keeps_award"), [("abcd", True), ("abd", False)])
def test_a_new_list_lengthens_no_command_and_one_that_revokes_ends_the_awards_release(members, keeps_award):
    world = signed_world(firm_cap_kw=1200)  # The allowance is then under the award, whatever the sum's noise.
    battery, signal_s, kw = world.farms[ONE].battery, world.moment.uptime_s, 0.0
    battery.signal.synchronised(Pong(signal_s, 1, 0.0))
    world.tell(ONE, sign_signal("feeder", Signal(1, 0, 0, WHOLE, 0, 0, 5, 0, True), THIEF.key))
    for second in range(0, 25, 2):
        if second == 24:
            before = battery.turn(
                Clocks(signal_s + 23, signal_s + 23), DeviceSample(20.23 + kw, 0.0, kw, 0.0)
            )
            world.tell(ONE, credentials(SIGNING, members, 2)[0].replica_list)
        sample = DeviceSample(20 + second / 100 + kw, 0.0, kw, 0.0)
        command = battery.turn(Clocks(signal_s + second, signal_s + second), sample)
        kw = command.setpoint_kw
    assert command.ends_s == signal_s + COMMAND_LIFE_S
    assert 20 < before.bounds.allowance_kw < before.bounds.award_kw - 5
    assert kw > before.bounds.allowance_kw - 20 if keeps_award else kw <= 0


def test_a_revoked_replicas_listing_order_and_outlook_are_dropped():
    world = signed_world()
    site = world.sites[ONE]
    world.tell(
        ONE, SiteConfig(replace(site, share_kw=1e4, battery=replace(site.battery, kwh=1e4)), 2**31 - 1, 1)
    )
    world.tell(ONE, FallBack(2**31 - 1))
    world.tell(ONE, NEW.replica_list)
    for farm in world.farms[ONE], world.boot(ONE):
        assert farm.site == replace(site, share_kw=0)
        assert farm.limits.active_limits(world.moment).outlook is None
    world.tell(ONE, SiteConfig(site, 1, 2))
    vote_with(world, A, B)
    assert ONE in world.play(2).checked
    limits = world.farms[ONE].limits.active_limits(world.moment)
    assert not limits.fallback and world.farms[ONE].trust.limit


def test_a_list_that_only_adds_a_replica_drops_nothing():
    world = signed_world()
    before = world.disks[ONE]
    world.tell(ONE, longer := credentials(SIGNING, "abcd", 2)[0].replica_list)
    assert world.disks[ONE] == replace(before, replica_list=longer)


def test_an_outcome_that_only_revoked_keys_signed_is_dropped():
    world = World()
    world.play(1)
    world.tell(ONE, NEW.replica_list)
    assert world.farms[ONE].limits.running_version(world.moment) is None
    assert world.disks[ONE].outcome is None


def test_a_version_that_no_majority_signed_is_never_sent_and_rounds_go_on_without_it():
    world = World()
    world.play(1)
    world.vote = lambda decided: decided
    assert world.play(2).version == 2
    world.take_over()
    world.deliver()
    assert len(of_type(world.heard[ONE], SignedOutcome)) == 1
    world.vote = lambda decided: signed_alone(decided, REPLICA)
    evidence = world.play(3)
    assert (evidence.base_version, evidence.version, world.farms[ONE].version) == (1, 3, 3)


def test_a_forged_version_in_the_store_gives_way_to_the_one_that_farms_hold():
    world = World()
    world.play(1)
    forged = sign(replace(world.farms[ONE].outcome, version=2**31 - 1), THIEF.key)
    world.head = replace(world.head, outcome=replace(forged, signatures=()), basis=forged)
    world.take_over()
    assert (world.play(2).base_version, world.play(3).version, world.farms[ONE].version) == (1, 3, 3)


def test_an_owner_takes_no_version_from_an_outcome_with_a_false_start():
    """Replicas know no timetable, so a thief can have one signed, and keep it for a hostile farm to show."""
    world = signed_world()
    world.run(5, until=Opened)
    false = replace(world.farms[ONE].outcome, round=4, version=4)
    world.owner.received(world.now, ONE, NewerVersion(5, sign(false, A.key, THIEF.key)))
    evidence = world.play()
    assert (evidence.base_version, evidence.version) == (1, 5)


def test_after_a_theft_a_farm_charges_only_under_a_round_that_follows_the_confirmation():
    def charges() -> bool:
        interval = FIRST + 4 * (world.round - 1)
        return (
            one_farm.dispatch(world.farms[ONE], world.moment, interval, SiteReading(20, 0, 0)).battery_kw > 0
        )

    def tell_list(number: int, charge_from_s: float) -> None:
        world.tell(ONE, sign_list(replace(A.replicas, number=number, charge_from_s=charge_from_s), SIGNING))

    world = signed_world()
    assert charges()
    tell_list(2, UNTIL_CONFIRMED)
    assert not charges()
    world.tell(ONE, A.replica_list)
    world.farms[ONE] = world.boot(ONE)
    assert ONE in world.play(2).checked and not charges()
    tell_list(3, SETTINGS.start_of(3))
    assert not charges()  # Round 2 may have had a thief's cap.
    world.play(3)
    assert charges()


def confirm_from(world: World, round: int) -> None:
    listed = sign_list(replace(A.replicas, number=2, charge_from_s=SETTINGS.start_of(round)), SIGNING)
    world.replica = dataclasses.replace(A, replica_list=listed)
    world.take_over()
    for site_id in world.farms:
        world.tell(site_id, listed)


def test_the_checks_state_from_before_a_confirmation_counts_for_nothing():
    def limit_with(peak_kw: float):
        world = signed_world()
        state = load_state(world.head.merge_state)
        state = replace(state, peaks=state.peaks | {ONE: pack(np.full(6, peak_kw))})
        world.head = replace(world.head, merge_state=dump_state(state))
        world.network = lambda site_id, message: [] if site_id == ONE else [message]
        confirm_from(world, 2)
        limit, state = world.play(2).limit, load_state(world.head.merge_state)
        assert ONE not in state.peaks
        assert state.held_allowance().min() == 1.25  # A farm that is away may hold all of the firm cap.
        world.network = lambda site_id, message: [] if site_id == "farm-01" else [message]
        world.play(3)
        assert "farm-01" in load_state(world.head.merge_state).peaks  # From then on it is kept.
        return limit.share_scale

    assert limit_with(-20_000.0) == limit_with(30.0)


def test_a_thiefs_version_does_not_steer_when_the_rounds_after_the_confirmation_are_refused():
    world = signed_world()
    farm, thiefs = world.farms[ONE], pack(np.ones(6))
    forged = replace(farm.outcome, policy=replace(farm.outcome.policy, parameters=thiefs))
    confirm_from(world, 2)
    world.round = 2
    refused = replace(
        forged, round=2, start_s=SETTINGS.start_of(2), limit=replace(forged.limit, issued=FIRST + 4)
    )
    world.tell(ONE, sign(refused, A.key, B.key))
    assert (farm.heard_round, farm.version) == (2, 1) and farm.limits.is_charging_held
    assert farm.limits.active_limits(world.moment).policy.parameters == INITIAL_PARAMETERS


def test_a_thiefs_prices_leave_no_value_of_leftover_energy():
    world = signed_world()
    battery = world.farms[ONE].battery
    battery.planning.leftover.note(FIRST + 9, np.ones(64), 1.0)
    confirm_from(world, 2)
    battery.plan(world.moment, FIRST)
    assert battery.planning.leftover.at(FIRST + 9) is None


def test_a_thiefs_prices_do_not_steer_a_farm_that_is_cut_off_after_the_confirmation():
    def prices_in_fallback(thiefs_price: float) -> bytes:
        world = signed_world()
        limits, true = world.farms[ONE].limits, world.farms[ONE].limits.outlook
        prices = pack(np.full(len(true.import_price) // 4, thiefs_price))
        world.tell(ONE, NewRoundInputs(replace(true, import_price=prices, export_price=prices)))
        limits.active_limits(world.moment)
        confirm_from(world, 2)
        world.play(2)
        world.tell(ONE, FallBack(2))
        return limits.active_limits(world.moment).outlook.import_price

    assert prices_in_fallback(1000.0) == prices_in_fallback(0.1)


@pytest.mark.slow
def test_a_command_checks_a_list_without_loading_the_compiler():
    program = """
import sys
from lowmere.core.protocol.replica_list import ListedReplica, ReplicaList, sign_list, verify_list
from lowmere.core.secagg.mask_keys import public_key
listed = ReplicaList(1, (ListedReplica("a", 1, bytes(32), bytes(32), b""),))
assert verify_list(sign_list(listed, bytes(32)), public_key(bytes(32))) == listed
assert "numba" not in sys.modules
"""
    subprocess.run([sys.executable, "-c", program], check=True)
