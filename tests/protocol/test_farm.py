import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from lowmere.core.protocol.codec import Malformed
from lowmere.core.protocol.farm.machine import Clocks, SiteReading
from lowmere.core.protocol.messages import MaskedShare, Query, Unmask
from lowmere.core.protocol.outcome import sign
from lowmere.core.protocol.records import Summed
from tests.protocol.world import SETTINGS, SIGNING, World, of_type

ONE = "farm-03"


def at(round: float) -> Clocks:
    return Clocks(SETTINGS.start_of(round), SETTINGS.start_of(round))


def test_fallback_comes_after_two_rounds_with_no_outcome_and_not_sooner():
    world = World()
    world.play(1)
    farm = world.farms[ONE]
    assert not farm.limits.in_fallback(at(2.99))
    assert farm.limits.in_fallback(at(3))  # It may have been cut off as soon as it heard round 1's.


def test_a_clock_set_back_does_not_put_off_fallback():
    world = World()
    world.play(1)
    assert world.farms[ONE].limits.in_fallback(Clocks(at(1).now_s, at(5).uptime_s))


def test_a_refusal_proves_contact_but_an_old_outcome_heard_again_does_not():
    world = World()
    world.play(1)
    world.network = lambda site, m: [] if isinstance(m, MaskedShare) else [m]
    assert world.play(4).version is None
    assert not world.farms[ONE].limits.in_fallback(at(5.99))
    world.round = 8
    world.tell(ONE, world.head.outcome)
    assert world.farms[ONE].limits.in_fallback(at(8))


def test_after_a_reboot_a_farm_keeps_its_version_but_is_in_fallback_until_it_hears_an_outcome():
    world = World()
    world.play(1)
    farm = world.farms[ONE] = world.boot(ONE)
    assert (farm.version, farm.limits.in_fallback(at(1))) == (1, True)
    world.tell(ONE, world.head.outcome)
    assert not farm.limits.in_fallback(at(1))


def test_an_older_version_is_ignored_also_after_a_reboot():
    world = World()
    world.play(1)
    old = world.head.outcome
    world.play(2)
    farm = world.farms[ONE] = world.boot(ONE)
    assert world.tell(ONE, old) is None
    assert farm.version == 2


def test_a_version_is_not_run_until_it_is_saved():
    world = World()
    world.run(1)
    farm = world.farms[ONE]
    save, _ = farm.received(at(1), world.head.outcome)
    assert farm.version == 0
    farm.saved(at(1), save)
    assert farm.version == 1


@pytest.mark.parametrize(("key", "feeder_id"), [(b"x" * 32, "feeder"), (SIGNING, "another")])
def test_an_outcome_of_another_cluster_or_feeder_is_refused(key, feeder_id):
    world = World()
    world.play(1)
    outcome = replace(world.farms[ONE].outcome, round=2, version=2, feeder_id=feeder_id)
    with pytest.raises(Malformed):
        world.tell(ONE, sign(outcome, Ed25519PrivateKey.from_private_bytes(key)))


def test_a_keeper_answers_one_challenge_and_totals_one_set_for_an_attempt_even_across_a_reboot():
    world = World()
    world.play(1)
    keeper, ask = next((site, m) for site, heard in world.heard.items() for m in of_type(heard, Unmask))
    (query,) = of_type(world.heard[keeper], Query)
    another_set = replace(ask, left_out=(ONE,), farms=ask.farms - 1)
    another_challenge = replace(query, challenge=query.challenge + 1)
    assert world.tell(keeper, query) in world.said[keeper] and world.tell(keeper, ask) in world.said[keeper]
    for message, reason in (another_set, "another set"), (another_challenge, "had a challenge"):
        with pytest.raises(Malformed, match=reason):
            world.tell(keeper, message)
    world.farms[keeper] = world.boot(keeper)
    for message in query, another_challenge:
        with pytest.raises(Malformed, match="had a challenge"):
            world.tell(keeper, message)
    assert world.tell(keeper, another_set) is None


def bounds(world, moment):
    battery, now = world.farms[ONE].battery, int(moment.now_s // 900)
    battery.observe(now, SiteReading(demand_kw=20, solar_kw=0, stored_kwh=0))
    return battery.plan(moment, now).bounds


def test_a_farm_keeps_its_award_while_a_round_is_open_and_only_its_version_once_it_has_missed_it():
    world = World(import_kw=100, export_kw=0)
    world.play(1)
    world.run(2, until=Summed)
    waiting, missed = (Clocks(at(2).now_s + late_s, at(2).uptime_s + late_s) for late_s in (899, 900))
    assert bounds(world, waiting).award_kw > 30 > bounds(world, waiting).allowance_kw
    assert bounds(world, missed).award_kw == bounds(world, missed).allowance_kw < 30
    assert world.farms[ONE].limits.running_version(missed) == 1
    assert not world.farms[ONE].limits.in_fallback(missed)


def test_a_farm_whose_draw_never_reached_the_sum_has_no_award_until_a_sum_has_it_again():
    world = World(import_kw=100, export_kw=0)
    linked, world.network = (
        world.network,
        lambda site, m: [] if site == ONE and isinstance(m, MaskedShare) else [m],
    )
    world.play(1)
    assert world.farms[ONE].trust.saved.bids[1] and bounds(world, at(1)).award_kw < 30
    world.network = linked
    world.play(2)
    assert bounds(world, at(2)).award_kw > 30
