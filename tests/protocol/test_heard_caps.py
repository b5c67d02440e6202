"""A cap that a farm has heard of, and that no outcome of its own was checked against."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY
from lowmere.core.protocol.caps import TemporaryCap
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.farm.machine import Clocks, SiteReading
from lowmere.core.protocol.messages import FallBack, NewRoundInputs, Open, to_farm
from lowmere.core.protocol.owner.round_config import RoundConfig
from lowmere.core.protocol.settings import outlook_at
from lowmere.store.layout import LAST
from tests import one_farm
from tests.protocol.world import FIRST, SETTINGS, TARIFF, World, of_type

ONE, CAP_KW, FIRM_KW, DEEP_KW, SHALLOW_KW, LOAD_KW = "farm-03", 900.0, 700.0, 400.0, 800.0, 20.0


@pytest.fixture(params=[False, True], ids=["no meter", "metered"])
def world(request) -> World:
    world = World(import_kw=80, export_kw=0)
    feeder = replace(
        world.terms.feeder, cap_kw=CAP_KW, firm_cap_kw=FIRM_KW, metered=request.param, design_rise=0.1
    )
    world.terms = RoundConfig.of(SETTINGS, feeder)
    world.take_over()
    world.play(1)
    return world


def announce(world: World, cap_kw: float, start: int, length: int = 8) -> None:
    cap = TemporaryCap(FIRST + start, FIRST + start + length, cap_kw, 0)
    world.tell(ONE, NewRoundInputs(outlook_at(FIRST, CAP_KW, TARIFF, [cap])))


def bounds(world: World, offset: int):
    battery, now = world.farms[ONE].battery, FIRST + offset
    battery.observe(now, SiteReading(LOAD_KW + np.sin(offset), 0.0, 0.0))
    return battery.plan(Clocks(now * 900.0, now * 900.0), now).bounds


def may_charge(world: World, offset: int) -> bool:
    return max(bounds(world, offset)[:2]) > -math.inf


@pytest.mark.parametrize("start", [1, 6, 16, DAY + 16])
def test_it_does_not_charge_from_the_start_of_a_deep_cut(world, start):
    assert may_charge(world, start)
    announce(world, DEEP_KW, start)
    assert may_charge(world, start - 1)
    assert not any(may_charge(world, start + later) for later in range(8))


def test_under_a_cut_that_is_not_below_the_firm_cap_it_charges_by_its_fallback_allowance(world):
    before = bounds(world, 1)
    announce(world, SHALLOW_KW, 1, DAY)
    assert LOAD_KW < bounds(world, 1).award_kw == bounds(world, 1).allowance_kw < before.award_kw
    assert may_charge(world, 16)


def test_a_lower_cap_of_the_feeder_itself_is_a_cut_too(world):
    world.tell(ONE, NewRoundInputs(outlook_at(FIRST, DEEP_KW, TARIFF, ())))
    assert not may_charge(world, 1) and not may_charge(world, 16)


def test_so_is_one_in_the_opening_of_a_round_whose_outcome_it_never_hears(world):
    outlook = outlook_at(FIRST + 4, CAP_KW, TARIFF, [TemporaryCap(FIRST + 16, FIRST + 24, DEEP_KW, 0)])
    world.round = 2
    world.tell(ONE, Open(2, 1, outlook, SETTINGS.start_of(3), 0.0, None))
    assert may_charge(world, 15) and not may_charge(world, 16)


def test_neither_a_reboot_nor_its_round_said_again_makes_it_forget(world):
    announce(world, DEEP_KW, 1)
    world.farms[ONE] = world.boot(ONE)
    assert bounds(world, 1).share_kw == pytest.approx(50 * DEEP_KW / CAP_KW)
    world.tell(ONE, world.head.outcome)
    world.tell(ONE, of_type(world.heard[ONE], Open)[0])
    assert may_charge(world, 0) and not may_charge(world, 1)


def test_it_is_over_once_it_is_cancelled_or_a_later_round_has_an_outcome(world):
    announce(world, DEEP_KW, 1)
    world.tell(ONE, NewRoundInputs(outlook_at(FIRST, CAP_KW, TARIFF, ())))
    assert may_charge(world, 1)
    announce(world, DEEP_KW, 1)
    world.play(2)
    assert may_charge(world, 5)


@pytest.mark.parametrize("cap_kw", [DEEP_KW, SHALLOW_KW])
def test_it_keeps_to_its_scaled_share_from_the_start_of_a_cut_that_no_round_has_checked(world, cap_kw):
    announce(world, cap_kw, 5, 2)  # The next round would have checked it in time, so no order is given.
    shares_kw = [bounds(world, offset).share_kw for offset in range(4, 8)]
    assert shares_kw == pytest.approx([math.inf, 50 * cap_kw / CAP_KW, 50 * cap_kw / CAP_KW, math.inf])


@pytest.mark.parametrize("is_ordered", [False, True])
def test_it_goes_on_with_the_discharge_that_its_outcome_required_until_that_is_old(world, is_ordered):
    trust = world.farms[ONE].trust
    trust.outcome = replace(trust.outcome, limit=replace(trust.limit, required_discharge=pack(np.ones(DAY))))
    announce(world, SHALLOW_KW, 1, DAY)  # Its share is still well above its load.
    if is_ordered:
        world.tell(ONE, FallBack(1))
    reading = SiteReading(LOAD_KW, 0.0, 50.0)
    battery_kw = [
        one_farm.dispatch(world.farms[ONE], Clocks(now * 900.0, now * 900.0), now, reading).battery_kw
        for now in (FIRST, FIRST + 1, FIRST + 7, FIRST + 8)
    ]
    assert battery_kw[:3] == pytest.approx([-LOAD_KW] * 3, abs=0.1) and battery_kw[3] > -1


def test_a_cap_that_changes_while_a_restore_holds_the_rounds_can_be_read():
    world = World()
    world.play(1)
    world.take_over(first_round=LAST)
    world.owner.outbox()
    world.owner.revise(world.terms.feeder, outlook := outlook_at(FIRST, DEEP_KW, TARIFF, ()))
    assert [to_farm(encode(message)) for _, message in world.owner.outbox()] == [NewRoundInputs(outlook, 1)]
