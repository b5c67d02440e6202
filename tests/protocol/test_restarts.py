"""Neither a restart, nor a line that is cut in a greeting, loses a restriction that a farm has heard."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY, Branch
from lowmere.core.grid.tariff import prices
from lowmere.core.protocol.caps import TemporaryCap
from lowmere.core.protocol.farm.local import binding_share_kw
from lowmere.core.protocol.farm.machine import Clocks, FarmMachine, Saved, SiteReading
from lowmere.core.protocol.messages import FallBack, NewRoundInputs, Query
from lowmere.core.protocol.owner.round_config import RoundConfig
from lowmere.core.protocol.price_book import PriceBook
from lowmere.core.protocol.settings import Prices, outlook_at
from lowmere.core.secagg.field import WORD
from lowmere.core.secagg.keeper import UNREADABLE
from lowmere.store import layout
from tests import one_farm
from tests.protocol.world import FIRST, SETTINGS, TARIFF, World, of_type

ONE, CAP_KW = "farm-03", 600.0
HALVED = TemporaryCap(FIRST, FIRST + 2 * DAY, CAP_KW / 2, 0)
DEARER = [Prices(FIRST - DAY, pack(np.full(4 * DAY, 0.5)), pack(np.zeros(4 * DAY)), 0)]


def share_and_price(world: World, farm) -> tuple[float, float]:
    now = FIRST + 4 * (world.round - 1)
    farm.battery.observe(now, SiteReading(20.0, 0.0, 50.0))
    price = prices(farm.limits.active_limits(world.moment).outlook, now, 1)[0][0]
    return farm.battery.plan(world.moment, now).bounds.share_kw, price


@pytest.mark.parametrize("is_in_the_round", [True, False])
@pytest.mark.parametrize("disk", ["running", "its own", "empty"])
def test_caps_and_prices_hold_from_the_first_message_of_a_greeting_and_after_a_restart(disk, is_in_the_round):
    world = World()
    world.play(1)
    card = world.identities[ONE].card
    del world.owner.participants.present[ONE]
    new = outlook_at(FIRST + 4, CAP_KW, DEARER, [HALVED])
    world.round = 2
    world.owner.begin(2, new if is_in_the_round else outlook_at(FIRST + 4, CAP_KW, TARIFF, ()), world.terms)
    world.play()
    world.owner.revise(world.terms.feeder, new)
    world.deliver()
    if disk == "empty":
        world.disks[ONE] = Saved(site=world.sites[ONE])
    if disk != "running":
        world.farms[ONE] = world.boot(ONE)
    world.owner.joined(world.now, card)
    for _, message in world.owner.outbox():
        world.tell(ONE, message)
        assert share_and_price(world, world.boot(ONE)) == (25, 0.5)
        share_kw, price = share_and_price(world, world.farms[ONE])
        assert price == 0.5 and (share_kw == 25 or is_in_the_round)


@pytest.mark.parametrize("has_an_outcome", [True, False])
def test_a_restart_keeps_a_branchs_cap(has_an_outcome):
    world = World(branch_id="mill")
    world.terms = RoundConfig.of(SETTINGS, replace(world.terms.feeder, branches=(Branch("mill", CAP_KW),)))
    world.take_over()
    if has_an_outcome:
        world.play(1)
    world.tell(ONE, NewRoundInputs(outlook_at(FIRST, CAP_KW, DEARER, [replace(HALVED, branch_id="mill")])))
    assert share_and_price(world, world.farms[ONE]) == share_and_price(world, world.boot(ONE)) == (25, 0.5)


def test_a_restart_keeps_the_discharge_that_the_last_round_required():
    world = World()
    world.owner.begin(1, outlook_at(FIRST, CAP_KW, TARIFF, [replace(HALVED, cap_kw=150.0)]), world.terms)
    world.play()
    reading = SiteReading(10.0, 0.0, 50.0)  # under its scaled share
    running, booted = (
        one_farm.dispatch(farm, world.moment, FIRST, reading) for farm in (world.farms[ONE], world.boot(ONE))
    )
    assert booted.battery_kw == pytest.approx(running.battery_kw) and running.battery_kw < -5


def test_a_cap_that_could_not_be_saved_is_saved_with_the_next_message():
    world = World()
    world.play(1)
    cut = NewRoundInputs(outlook_at(FIRST, CAP_KW, DEARER, [HALVED]))
    world.farms[ONE].received(world.moment, cut)
    world.tell(ONE, cut)
    assert share_and_price(world, world.boot(ONE)) == (25, 0.5)


def test_a_keeper_that_is_back_with_an_old_disk_answers_no_second_challenge():
    def started(site_id, nonce):
        farm = FarmMachine(site := world.sites[site_id], world.identities[site_id], Saved(site=site), nonce)
        farm.battery.history = world.farms[site_id].battery.history
        return farm

    world = World()
    for site_id, identity in world.identities.items():
        world.farms[site_id] = started(site_id, site_id.encode())
        world.owner.joined(world.now, identity.card, keeper_nonce=site_id.encode())
    assert world.play(1).version
    keeper, query = next(
        (name, each) for name, heard in world.heard.items() for each in of_type(heard, Query)
    )
    again, farm = replace(query, challenge=query.challenge + 1, half=None), started(keeper, b"new")
    farm.keeper.meet([identity.card for identity in world.identities.values()])
    assert not farm.received(world.moment, again).reply
    sketch = farm.received(world.moment, replace(again, keeper_nonce=b"new")).reply
    assert (np.frombuffer(sketch.words, WORD) == UNREADABLE).all()


@pytest.mark.parametrize("restarts", [False, True])
def test_a_cut_off_farm_trades_for_one_day_after_its_last_price_and_no_longer(restarts):
    world = World()
    world.play(1)  # Its prices end with the second day.
    farm = world.boot(ONE) if restarts else world.farms[ONE]
    battery_kw = [
        one_farm.dispatch(
            farm, Clocks(now * 900.0, now * 900.0), now, SiteReading(20.0, 0.0, 90.0)
        ).battery_kw
        for now in (FIRST + 3 * DAY - 1, FIRST + 4 * DAY - 1)
    ]
    assert battery_kw[0] < -10 and battery_kw[1] == 0


def test_nor_does_it_trade_today_by_tomorrows_prices():
    tomorrow = Prices(FIRST + DAY, pack(np.full(DAY, 0.5)), pack(np.zeros(DAY)), 0)
    assert prices(outlook_at(FIRST, CAP_KW, [tomorrow], ()), FIRST, DAY) is None
    yesterday = replace(tomorrow, first=FIRST - DAY, import_price=pack(np.full(DAY, 0.25)))
    assert prices(outlook_at(FIRST, CAP_KW, [yesterday, tomorrow], ()), FIRST, DAY)[0][0] == 0.25


def on_a_branch(is_checked: bool = True) -> World:
    world = World(branch_id="mill")
    branches = (Branch("mill", CAP_KW),) * is_checked
    world.terms = RoundConfig.of(SETTINGS, replace(world.terms.feeder, branches=branches))
    world.take_over()
    world.play(1)
    return world


def share_in(world: World, now: int) -> float:
    farm = world.farms[ONE]
    return binding_share_kw(farm.site, now, farm.limits.active_limits(Clocks(now * 900.0, now * 900.0)))


@pytest.mark.parametrize("is_checked", [True, False], ids=["raised", "new"])
def test_a_share_is_scaled_by_the_cap_that_its_branch_has_now(is_checked):
    world = on_a_branch(is_checked)
    feeder = replace(world.terms.feeder, cap_kw=4 * CAP_KW, branches=(Branch("mill", 2 * CAP_KW),))
    world.tell(ONE, NewRoundInputs(PriceBook().outlook(FIRST, feeder, [replace(HALVED, branch_id="mill")])))
    world.tell(ONE, FallBack(1))
    assert share_in(world, FIRST) == 12.5


@pytest.mark.parametrize("branch_id", ["", "mill"])
def test_a_cut_off_farm_keeps_to_a_cap_that_was_over_a_day_away(branch_id):
    world, start = on_a_branch(), FIRST + DAY + 24
    cap = replace(HALVED, start=start, end=start + 2, branch_id=branch_id)
    world.tell(ONE, NewRoundInputs(outlook_at(FIRST, CAP_KW, TARIFF, [cap])))
    assert [share_in(world, start + later) for later in range(-1, 3)] == [50, 25, 25, 50]


def test_a_lower_cap_reaches_farms_while_all_rounds_are_held():
    world = World()
    world.play(1)
    world.take_over(first_round=layout.LAST)
    world.owner.revise(world.terms.feeder, lower := outlook_at(FIRST + 4, CAP_KW, TARIFF, [HALVED]))
    world.deliver()
    assert world.heard[ONE][-1] == NewRoundInputs(lower, round=1)
