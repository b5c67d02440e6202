"""The fleet's money, from farms' own measurements through the secure sum's ranges."""

from datetime import date, datetime

import numpy as np
import pytest
from msgspec.structs import replace
from pytest import approx

from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY
from lowmere.core.grid.tariff import RoundInputs, TariffPrices
from lowmere.core.limits.summed import LAYOUT
from lowmere.core.protocol.savings import HOURS, OwnSavings, summed_saving
from lowmere.core.secagg.keepers import GROUPS
from lowmere.core.secagg.noise import group_noise
from lowmere.core.secagg.ranges import UNITS_PER_KW, GridConnection, from_total, lows_and_steps, to_levels
from tests.farm.rig import NOW, Rig
from tests.protocol.world import FIRST, World

PRICE, CONNECTION, NOTHING = 0.25, GridConnection(70, 0), np.zeros(LAYOUT.length)
MORNING = int(datetime.fromisoformat("2026-10-26T09:00Z").timestamp() // 900)  # after a day of 25 hours


def outlook(now=MORNING, timezone="Europe/Dublin"):
    prices = pack(np.full(DAY, PRICE))
    return RoundInputs(now, now, prices, prices, 1000.0, b"", timezone=timezone, currency="EUR")


def values_kw(money, inputs):
    own = OwnSavings()
    own.note(MORNING - DAY, money)
    return own.added_to(NOTHING, inputs)


def summed(monies, inputs=None):
    inputs, names, rng = inputs or outlook(), list(map(str, range(len(monies)))), np.random.default_rng(0)
    levels = sum(
        to_levels(
            values_kw(money, inputs.for_farm(name)), LAYOUT.kinds, CONNECTION, rng.random(LAYOUT.length)
        )
        for name, money in zip(names, monies, strict=True)
    )
    steps = lows_and_steps([CONNECTION])[1][0, LAYOUT.kinds]
    return summed_saving(
        from_total(levels * steps, LAYOUT.kinds, [CONNECTION] * len(names)), names, inputs, 0
    )


def test_gains_and_the_losses_of_farms_that_cannot_export_add_up():
    found = summed([20, 31.5, -6, 0, 12, -1, 40, 3.5])
    assert (found.day, found.currency, found.farms) == (date(2026, 10, 25), "EUR", 8)
    assert found.money == approx(100, abs=1)


def test_farms_that_are_all_on_another_tariff_are_summed_in_the_same_money():
    dearer = TariffPrices(*[pack(np.full(DAY, 3 * PRICE))] * 2)
    inputs = replace(outlook(), other_tariffs=((frozenset("01234567"), dearer),))
    assert summed([30] * 8, inputs).money == approx(240, abs=3)


@pytest.mark.parametrize("false_money", [1e12, -1e12, np.nan, np.inf])
def test_one_farm_moves_the_total_by_no_more_than_eight_hours_of_its_connection(false_money):
    assert abs(summed([10] * 8 + [false_money]).money - 80) <= 1.04 * HOURS * PRICE * CONNECTION.import_kw


def test_the_stated_noise_is_the_sums_and_adds_no_bias():
    def noisy(seed):
        noise = sum(group_noise(bytes([seed, group] * 16), LAYOUT.length, 15.0) for group in range(GROUPS))
        return summed_saving(noise / UNITS_PER_KW, ["0"], outlook(), 15.0)

    monies, stated = [noisy(seed).money for seed in range(256)], noisy(0).noise
    assert np.std(monies) == approx(stated, rel=0.15) and abs(np.mean(monies)) < 0.2 * stated


def test_a_farm_sends_one_figure_all_day_for_the_whole_local_day_before():
    own, sent = OwnSavings(), set()
    for interval in range(MORNING - 3 * DAY, MORNING + 60):
        own.note(interval, 0.5)
        if interval >= MORNING - 36:
            sent.add(tuple(LAYOUT.unpack(own.added_to(NOTHING, outlook(interval)))["saving_kw"]))
    assert sent == {(0.5 * 100 / PRICE / HOURS, 0)}


@pytest.mark.parametrize("shadow", [False, True])
async def test_a_real_farm_sends_its_logbooks_saving_after_a_restart_and_none_in_shadow_mode(
    tmp_path, shadow
):
    def sent():
        values = rig.program.round_client.machine.round.savings.added_to(NOTHING, outlook(NOW + DAY, "UTC"))
        return np.subtract(*LAYOUT.unpack(values)["saving_kw"]) * PRICE * HOURS

    rig = Rig(tmp_path, shadow)
    await rig.boot()
    rig.publish()
    await rig.run(1200)
    await rig.program.stop()
    before = sent()
    await rig.boot()
    assert rig.logbook.saving(NOW, shadow) < -0.5
    assert [before, sent()] == approx([rig.logbook.saving(NOW, False)] * 2)


def steer(world, site_ids, *intervals):
    for site_id in site_ids:
        for interval in intervals:
            world.farms[site_id].round.savings.note(interval, 5.0)


def asked_to_add(world):
    """A list that gains an item whenever a farm adds its saving to a sum."""
    added = []
    for farm in world.farms.values():
        farm.round.savings.added_to = lambda values_kw, inputs: added.append(inputs.now) or values_kw
    return added


@pytest.mark.parametrize("steered", [1, 7, 8])
def test_no_saving_is_summed_unless_eight_farms_were_steered_yesterday(steered):
    world = World()
    steer(world, list(world.farms)[:steered], FIRST - 1)
    steer(world, world.farms, FIRST)  # All are live today.
    added, evidence = asked_to_add(world), world.play(1)
    assert evidence.policy and bool(added) == bool(evidence.saving) == (steered == 8)


def test_a_first_farm_with_no_prices_does_not_stop_the_others_saving_from_being_kept():
    inputs = replace(outlook(), other_tariffs=((frozenset("0"), TariffPrices(b"", b"")),))
    assert summed([0] + [30] * 8, inputs).money == approx(240, abs=3)


def test_yesterdays_saving_is_summed_once_so_it_has_one_figure_and_keeps_its_noise():
    world, added = World(), []
    steer(world, world.farms, FIRST - DAY, FIRST)
    savings = world.farms["farm-03"].round.savings
    savings.added_to = lambda values_kw, inputs: added.append(inputs.now) or values_kw
    first = world.play(1).saving
    world.take_over()
    assert first and world.play(2).saving == world.play(24).saving == first
    assert world.play(25).saving.day > first.day and added == [FIRST, FIRST + DAY]
