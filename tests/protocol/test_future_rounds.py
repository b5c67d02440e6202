"""Nothing that a replica with a wrong clock, or a thief of its keys, says may hold a farm for good."""

import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY
from lowmere.core.protocol.codec import Malformed
from lowmere.core.protocol.farm.machine import Clocks
from lowmere.core.protocol.messages import Ack, Check, FallBack, MaskTotal, Open, Query, SiteConfig, Unmask
from lowmere.core.protocol.outcome import Outcome, sign
from lowmere.core.protocol.owner.round_config import RoundConfig
from tests.protocol.world import FIRST, SETTINGS, SIGNING, World, of_type

ONE, NEXT_MONTH = "farm-03", 721
KEY = Ed25519PrivateKey.from_private_bytes(SIGNING)


def flat(value: float) -> bytes:
    return pack(np.full(DAY, value))


def dated(outcome: Outcome, round: int) -> Outcome:
    """As an honest owner would make it, if its clock showed that round."""
    limit = replace(outcome.limit, issued=FIRST + 4 * (round - 1))
    return replace(outcome, round=round, version=round, start_s=SETTINGS.start_of(round), limit=limit)


def with_field(struct, path, value):
    name, _, rest = path.partition(".")
    return replace(struct, **{name: with_field(getattr(struct, name), rest, value) if rest else value})


def after_round_one() -> World:
    world = World()
    world.play(1)
    return world


def is_running(world: World, version: int) -> bool:
    return all(
        farm.limits.running_version(world.moment) == version
        and not farm.limits.in_fallback(world.moment)
        and farm.limits.active_limits(world.moment).limit
        for farm in world.farms.values()
    )


@pytest.mark.parametrize(
    ("field", "value"),
    [
        ("version", 2**31 - 1),
        ("start_s", SETTINGS.start_of(NEXT_MONTH)),
        ("length_s", 1e9),
        ("limit.issued", FIRST + 400 * DAY),
        ("limit.share_scale", flat(1.01)),
        ("limit.share_scale", flat(-1)),
        ("limit.headroom", flat(5)),
        ("limit.fallback_allowance", flat(5)),
        ("limit.required_discharge", flat(1.5)),
        ("limit.required_discharge", flat(np.nan)),
        ("limit.fallback_slope", flat(-1)),
        ("limit.fallback_life", 8 * DAY),
        ("limit.ceiling_kw", np.nan),
        ("limit.firm_cap_kw", -1.0),
        ("policy.allowance", flat(-2)),
    ],
    ids=lambda each: each if isinstance(each, str) else "",
)
def test_a_signed_outcome_that_no_honest_owner_could_make_is_refused(field, value):
    world = after_round_one()
    world.round, disk, sound = 2, world.disks[ONE], dated(world.farms[ONE].outcome, 2)
    with pytest.raises(Malformed, match=f"`{field}` is"):
        world.tell(ONE, sign(with_field(sound, field, value), KEY))
    assert world.disks[ONE] == disk
    assert world.tell(ONE, sign(sound, KEY)) == Ack(2, 2)


def test_the_next_rounds_outcome_is_taken_only_within_the_allowed_skew():
    farm = after_round_one().farms[ONE]
    signed, start_s = sign(dated(farm.outcome, 2), KEY), SETTINGS.start_of(2)
    with pytest.raises(Malformed, match="`round` is 2, but by the farm's clock it can be at most 1"):
        farm.received(Clocks(start_s - 121, 0), signed)
    assert farm.received(Clocks(start_s - 119, 0), signed).reply == Ack(2, 2)


@pytest.mark.parametrize("kind", [Outcome, Open, Check, Query, Unmask, FallBack, SiteConfig])
def test_no_message_from_the_future_stops_the_rounds_before_it(kind):
    world = after_round_one()
    for site_id, farm in world.farms.items():
        for message in from_next_month(world, site_id, kind):
            if kind in (Outcome, Open, Query):
                with pytest.raises(Malformed, match="by the farm's clock"):
                    world.tell(site_id, message)
            else:
                assert not isinstance(world.tell(site_id, message), MaskTotal)
        assert farm.heard_round == 1
    assert [world.play(round).attempts for round in (2, 3)] == [1, 1]
    assert is_running(world, 3)


def from_next_month(world: World, site_id: str, kind: type) -> list:
    site = world.sites[site_id]
    if kind is Outcome:
        return [sign(dated(world.farms[site_id].outcome, NEXT_MONTH), KEY)]
    if kind is FallBack:
        return [FallBack(NEXT_MONTH)]
    if kind is SiteConfig:
        return [SiteConfig(replace(site, battery=replace(site.battery, kw=49)), NEXT_MONTH, 1)]
    heard = [replace(each, round=NEXT_MONTH) for each in of_type(world.heard[site_id], kind)]
    if kind is Open:
        return [replace(each, outlook=replace(each.outlook, now=FIRST + 30 * DAY)) for each in heard]
    return heard


def meter_a_week(world: World) -> None:
    for farm in world.farms.values():
        farm.battery.history.record(FIRST + 23 * DAY, np.linspace(15, 30, 7 * DAY), np.zeros(7 * DAY))


def meter_one_reading(world: World) -> None:
    """With none at all, nothing would be published. The cap lets the rest pass with no history."""
    world.terms = RoundConfig.of(SETTINGS, replace(world.terms.feeder, cap_kw=3000))
    for farm in world.farms.values():
        farm.battery.history.record(FIRST + 30 * DAY - 1, np.full(1, 20.0), np.zeros(1))


@pytest.mark.parametrize("meter_next_month", [meter_one_reading, meter_a_week])
@pytest.mark.parametrize("reboots", [False, True])
def test_farms_keep_a_version_that_was_published_while_every_clock_was_ahead(reboots, meter_next_month):
    world = after_round_one()
    stored = world.head, list(world.entries), list(world.evidence)
    meter_next_month(world)
    assert world.play(NEXT_MONTH).version == NEXT_MONTH
    assert any(disk.keeper_answer[0] == NEXT_MONTH for disk in world.disks.values())
    world.round, (world.head, world.entries, world.evidence) = 2, stored
    if reboots:
        world.farms = {site_id: world.boot(site_id) for site_id in world.sites}
    world.take_over()
    for round in (2, 3):
        world.play(round)
        for farm in world.farms.values():
            assert (farm.version, farm.limits.running_version(world.moment)) == (NEXT_MONTH, None)
            assert farm.limits.active_limits(world.moment).limit is None
    meter_next_month(world)
    world.play(NEXT_MONTH + 1)
    world.play(NEXT_MONTH + 2)
    assert is_running(world, NEXT_MONTH + 2)


@pytest.mark.parametrize("reboots", [False, True])
def test_farms_whose_clocks_were_ahead_with_the_replicas_get_over_it(reboots):
    world = after_round_one()
    stored = world.head, list(world.entries), list(world.evidence)
    world.play(NEXT_MONTH)
    assert {farm.heard_round for farm in world.farms.values()} == {NEXT_MONTH}
    assert any(disk.keeper_answer[0] == NEXT_MONTH for disk in world.disks.values())
    world.round, (world.head, world.entries, world.evidence) = 2, stored
    if reboots:
        world.farms = {site_id: world.boot(site_id) for site_id in world.sites}
    assert {farm.limits.active_limits(world.moment).limit for farm in world.farms.values()} == {None}
    world.take_over()
    world.play(2)
    assert {farm.heard_round for farm in world.farms.values()} == {2}
    assert len(world.play(3).checked) == len(world.sites)
    assert is_running(world, 3)


def test_a_keeper_that_gives_up_a_future_round_does_not_unmask_a_past_one_again():
    world = after_round_one()
    keeper, ask = next((site, m) for site, heard in world.heard.items() for m in of_type(heard, Unmask))
    world.disks[keeper] = replace(world.disks[keeper], keeper_answer=(NEXT_MONTH, 1, b""))
    world.farms[keeper] = world.boot(keeper)
    world.tell(keeper, of_type(world.heard[keeper], Open)[0])
    with pytest.raises(Malformed, match="is past"):
        world.tell(keeper, of_type(world.heard[keeper], Query)[0])
    assert world.tell(keeper, replace(ask, left_out=(ONE,), farms=ask.farms - 1)) is None
    world.owner.joined(world.now, world.identities[keeper].card)
    world.play(2)
    assert of_type(world.said[keeper], MaskTotal)[-1].round == 2


def test_a_farm_whose_own_clock_is_set_back_keeps_its_version_and_takes_no_older_one():
    world = after_round_one()
    old = world.head.outcome
    world.play(5)
    world.round, farm = 3, world.farms[ONE]
    world.tell(ONE, of_type(world.heard[ONE], Open)[0])  # A stale owner's, of a round that no clock shows.
    with pytest.raises(Malformed):
        world.tell(ONE, next(each for each in of_type(world.heard[ONE], Open) if each.round == 5))
    assert world.tell(ONE, old) is None
    assert farm.limits.running_version(world.moment) is None
    world.round = 5
    assert farm.limits.running_version(world.moment) == 5


def test_an_impossible_outcome_on_the_disk_is_dropped_at_boot_and_the_rest_is_kept():
    world = after_round_one()
    outcome, site = world.farms[ONE].outcome, replace(world.sites[ONE], share_kw=7)
    forged = replace(outcome, version=2**31 - 1, limit=replace(outcome.limit, share_scale=flat(1000)))
    world.disks[ONE] = replace(world.disks[ONE], outcome=sign(forged, KEY), site=site)
    farm = world.farms[ONE] = world.boot(ONE)
    assert (farm.outcome, farm.site) == (None, site)
    world.play(2)
    assert is_running(world, 2)
