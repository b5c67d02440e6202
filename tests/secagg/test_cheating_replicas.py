"""Replicas with every key but the co-op's, against real farm machines."""

import contextlib
import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.history import WEEK_DAYS
from lowmere.core.grid.site import DAY, UNSTATED_KW
from lowmere.core.limits.summed import BLOCK
from lowmere.core.protocol.codec import Malformed
from lowmere.core.protocol.messages import Check, Open, SiteConfig
from lowmere.core.protocol.owner.round_config import RoundConfig, with_noise_floor
from lowmere.core.protocol.records import Attempted
from lowmere.core.protocol.summing import MAX_ATTEMPTS, MAX_CHECKS
from lowmere.core.secagg.keepers import draw_keepers
from lowmere.core.secagg.mask_keys import mask_public_key
from lowmere.lab.fleet.folder import with_connections
from lowmere.lab.fleet.synthetic import generate
from tests.protocol.world import SETTINGS, World
from tests.secagg.cheating_replicas import CheatingReplicas

FLEET = with_connections(generate(40, days=9))
BY_SIZE = np.argsort(np.nanmean(FLEET.demand_kw, 1)).tolist()
TARGET = next(row for row in BY_SIZE[20:] if FLEET.site(FLEET.site_ids[row]).battery.kw)


@pytest.fixture
def replicas():
    replicas = CheatingReplicas(FLEET, TARGET, 200.0)
    replicas.open_next_round()
    return replicas


@pytest.mark.parametrize("floor_kw", [0.0, 22.5, 200.0])
def test_one_rounds_sums_show_the_last_weeks_readings_only_with_no_floor(floor_kw):
    sums_kw, true_kw = CheatingReplicas(FLEET, TARGET, floor_kw).read_next_round()
    readings = slice(DAY + WEEK_DAYS * DAY // BLOCK)
    estimates_kw = sums_kw.mean(0), sums_kw[:MAX_ATTEMPTS].mean(0), sums_kw.min(0)
    errors_kw = [(kw - true_kw)[readings].std() for kw in estimates_kw]
    assert (min(errors_kw) > max(3, floor_kw / 3)) == bool(floor_kw), errors_kw


def test_asking_each_member_of_a_group_about_another_set_opens_no_sum(replicas):
    assert replicas.sum_kw(replicas.check(1), sets=(0, 1, 2)) is None
    assert replicas.sum_kw(replicas.check(2), sets=(0, 0, 2)) is not None


def test_a_check_with_too_little_noise_gets_no_draw(replicas):
    with pytest.raises(Malformed, match="`noise_kw` is 199, but must be at least 200"):
        replicas.sum_kw(replicas.check(1, noise_kw=199))
    with pytest.raises(Malformed, match="`noise_kw` is 399, but must be at least 400"):
        replicas.sum_kw(replicas.check(MAX_ATTEMPTS + 1, noise_kw=399))


def test_a_farm_cannot_be_asked_about_another_time(replicas):
    earlier = replace(replicas.outlook, now=replicas.outlook.now - 1)
    with pytest.raises(Malformed, match=r"outlook\.now"):
        replicas.tell(replicas.target, Open(1, 0, earlier, 0.0, 0.0, None))
    later = replace(replicas.outlook, now=replicas.outlook.now + 4)
    with pytest.raises(Malformed, match="by the farm's clock"):
        replicas.tell(replicas.target, Open(2, 0, later, 0.0, 0.0, None))


@pytest.mark.parametrize("reboots", [False, True])
def test_a_round_has_six_different_draws_however_often_the_farm_reboots(replicas, reboots):
    draws = set()
    for ask in range(97):
        if reboots:
            replicas.boot(replicas.target)
            replicas.tell(replicas.target, Open(1, 0, replicas.outlook, 0.0, 0.0, None))
        try:
            draws.add(replicas.tell(replicas.target, replicas.check(1 + ask // 2 % 8, subject=ask / 100)))
        except Malformed:
            continue
    assert len(draws - {None}) == MAX_CHECKS


def test_a_rebooted_farm_answers_the_same_check_again(replicas):
    draw = replicas.tell(replicas.target, replicas.check(1))
    replicas.boot(replicas.target)
    replicas.tell(replicas.target, Open(1, 0, replicas.outlook, 0.0, 0.0, None))
    assert replicas.tell(replicas.target, replicas.check(1)) == draw


@pytest.mark.parametrize("field", ["import_kw", "export_kw", "kw", "kwh"])
def test_a_far_larger_listing_gets_no_draw_until_the_installer_confirms_it(field):
    def listed(site, times):
        part = site if field.endswith("port_kw") else site.battery
        grown = replace(part, **{field: min(times * getattr(part, field), UNSTATED_KW)})
        return grown if part is site else replace(site, battery=grown)

    world, farm = World(), "farm-00"
    site = world.sites[farm] = replace(world.sites[farm], import_kw=100, export_kw=100)
    world.farms[farm] = world.boot(farm)
    world.tell(farm, SiteConfig(listed(site, 2), 0, 1))
    assert farm in world.play(1).checked
    world.tell(farm, SiteConfig(listed(site, 4), 1, 2))  # Doubling again does not creep past the limit.
    world.farms[farm] = world.boot(farm)
    with pytest.raises(Malformed, match=f"{field}` is listed as .* put it in farm.toml"):
        world.play(2)
    world.sites[farm] = listed(site, 4)
    world.farms[farm] = world.boot(farm)
    world.take_over()
    assert farm in world.play(2).checked


@pytest.mark.parametrize("times", [0.5, 3])
def test_rounds_go_on_when_the_cap_changes_after_the_floor_was_pinned(times):
    world = World()
    feeder = with_noise_floor(world.terms.feeder)
    for site_id, identity in world.identities.items():
        world.identities[site_id] = dataclasses.replace(identity, least_noise_kw=feeder.least_noise_kw)
        world.farms[site_id] = world.boot(site_id)
    world.terms = RoundConfig.of(SETTINGS, replace(feeder, cap_kw=times * feeder.cap_kw))
    assert len(world.play(1).checked) == len(world.farms)


@pytest.mark.parametrize("is_enrolled", [True, False])
def test_cheating_replicas_can_pick_a_farms_keepers_only_among_enrolled_farms(is_enrolled):
    """Limit L9: a farm can't know who is present, so it can't tell whom the day's draw should choose."""
    world = World(farms=60)
    world.run(1, until=Attempted)
    (check,) = (message for _, message in world.owner.outbox() if isinstance(message, Check))
    last = set(world.sites)
    while len(last) > 9:  # the farms that the day's draw would come to last
        last -= set().union(*draw_keepers("feeder", int(SETTINGS.epoch_s // 86400), last))
    picked = tuple((world.identities[site_id].card,) for site_id in sorted(last)[:3])
    if not is_enrolled:
        picked = ((replace(picked[0][0], key=mask_public_key(bytes(range(32)))),), *picked[1:])
    answer = None
    with contextlib.suppress(Malformed):
        answer = world.tell(min(set(world.sites) - last), replace(check, keepers=picked))
    assert (answer is not None) == is_enrolled
