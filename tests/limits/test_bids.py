"""Bids and their sale, against what the farms would really draw under it."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import pack, slots_from, unpack
from lowmere.core.grid.history import WEEK
from lowmere.core.grid.site import DAY
from lowmere.core.limits.bids import NO_SALE, STEPS, Bids, bounded_bids, ceilings
from lowmere.core.limits.envelope import is_left_out
from lowmere.core.limits.reserve import live_limits
from lowmere.core.limits.scales import BID_SPAN
from lowmere.core.limits.summed import LAYOUT
from lowmere.core.protocol.messages import Open
from lowmere.lab.fleet.folder import with_connections
from lowmere.lab.fleet.synthetic import generate
from tests.limits.coop import CAP_KW, CHEAP_FIRST, FEEDER, Coop, steady_kw
from tests.secagg.cheating_replicas import CheatingReplicas


class Sale(Coop):
    """The second round of some spiky dairy farms. All bid, but those `left_out` too late for the sum.

    As parts of the cap, `noise` is added to every sum of bids, and `jump` to all of that round's draws.
    """

    def __init__(self, left_out=(), noise=0.0, jump=0.0, stored=0.0, prices=CHEAP_FIRST, hour=0, meter=True):
        fleet = with_connections(generate(24, days=9, seed=5, spiky=True, meter=meter))
        super().__init__(fleet.feeders[0], fleet.demand_kw, fleet.solar_kw)
        self.now, self.stored, self.prices, self.cap_kw = (
            self.now + 4 * hour,
            stored,
            prices,
            self.feeder.cap_kw,
        )

        def spoil(summed_kw):
            sections = LAYOUT.unpack(summed_kw)
            sections["bid_kw"] += (noise + jump) * self.cap_kw
            sections["load_kw"] += jump * self.cap_kw
            return summed_kw

        self.run().run(left_out=left_out, spoil=spoil)
        self.step, self.slots = unpack(self.limit.cleared), slots_from(self.now)[:BID_SPAN]
        self.summed_kw = self.award_terms.summed_kw[self.slots]
        self.reserve_kw = self.award_terms.total_kw[self.slots] - self.summed_kw

    def true_kw(self, rows):
        """By interval, these farms' mean draw over the last week if each had charged all of its award."""
        total_kw = np.zeros(BID_SPAN)
        for row in rows:
            week, award_kw = self.farms[row].history.week_before(self.now), self.bids[row].award_kw
            for (_, j), load_kw in np.ndenumerate((week.demand_kw - week.solar_kw)[:, :BID_SPAN]):
                total_kw[j] += load_kw + (row in self.checked) * award_kw(self.step[j], self.now + j, load_kw)
        return total_kw / 7


@pytest.fixture(scope="module")
def sale():
    return Sale()


def test_the_lowest_price_that_passes_fills_the_cap(sale):
    assert (sale.step > 0).all() and (sale.step < NO_SALE).all()
    assert sale.summed_kw + sale.reserve_kw == pytest.approx(sale.cap_kw, rel=2e-4)
    assert sale.true_kw(sale.checked) == pytest.approx(sale.summed_kw, abs=0.01)
    assert (sale.summed_kw > 0.999 * sale.cap_kw).all()


def test_with_no_meter_the_losses_are_not_sold_and_plans_leave_the_guard_free_too():
    sale = Sale(meter=False)
    bounds, room_kw, _ = live_limits(sale.feeder, sale.state)
    delivered_kw = sale.cap_kw / (1 + sale.feeder.losses)
    assert sale.true_kw(sale.checked) == pytest.approx(delivered_kw, rel=2e-4)
    planned_kw = sum(farm.history.week_before(sale.now).baseline_kw for farm in sale.farms)[:BID_SPAN]
    planned_kw += room_kw[sale.slots]
    assert planned_kw == pytest.approx(delivered_kw - bounds.guard_kw, rel=0.01)


def test_the_live_loop_is_told_of_the_room_that_was_for_sale(sale):
    charging_kw = (
        sale.summed_kw - sum(farm.history.week_before(sale.now).baseline_kw for farm in sale.farms)[:BID_SPAN]
    )
    assert live_limits(sale.feeder, sale.state).sold_kw[sale.slots] == pytest.approx(charging_kw, rel=0.02)


@pytest.mark.parametrize("hour", range(0, 23, 2))
@pytest.mark.parametrize("left_out", [[0], [5, 6], [10, 11, 12]])
def test_it_covers_late_farms_at_every_time_of_day(left_out, hour):
    sale = Sale(left_out, hour=hour)
    assert (sale.true_kw(left_out) <= sale.reserve_kw).all()
    assert (sale.true_kw(sale.checked) <= sale.summed_kw + 0.01).all()


def test_a_farm_whose_bids_were_not_in_the_sum_has_only_its_fallback_allowance():
    sale = Sale(left_out=range(0, 24, 5))
    for row, farm in enumerate(sale.farms):
        if farm.site.battery.kw:
            allowance_kw, award_kw = sale.charging_kw(row)
            assert is_left_out(farm.site.site_id, sale.limit) == (award_kw == allowance_kw) == (row % 5 == 0)


def test_so_has_a_farm_with_no_bids_for_the_sale(sale):
    for row, bids in sale.bids.items():
        only_allowance_kw = sale.charging_kw(row)[:1] * 2
        assert sale.charging_kw(row, bids=None) == only_allowance_kw
        assert sale.charging_kw(row, bids=replace(bids, first=sale.now - 4)) == only_allowance_kw


def test_noise_that_fails_every_price_still_leaves_a_safe_sale():
    sale = Sale([0], noise=1.0)
    assert (sale.step > STEPS - 1).all() and (sale.step < NO_SALE).all()
    assert (sale.true_kw(sale.checked) <= sale.summed_kw + 0.01).all()
    assert (sale.true_kw(range(24)) <= sale.cap_kw).all()


def test_a_jump_in_load_leaves_a_sale_wherever_there_is_still_room():
    sale = Sale(jump=0.5, hour=3)
    weeks = [farm.history.week_before(sale.now) for farm in sale.farms]
    has_room = sum(week.demand_kw - week.solar_kw for week in weeks).mean(0)[:BID_SPAN] < 0.5 * sale.cap_kw
    assert has_room.any() and ((sale.step < NO_SALE) == has_room).all()


def test_nothing_is_sold_where_load_alone_is_over_the_cap():
    sale = Sale(jump=1.0)
    assert (sale.step == NO_SALE).all() and all(np.subtract(*sale.charging_kw(row)) == 0 for row in range(24))


@pytest.mark.parametrize("unwanted", [{"stored": 1.0}, {"prices": CHEAP_FIRST[::-1]}], ids=["full", "dear"])
def test_power_that_nobody_wants_has_no_price(unwanted):
    sale = Sale(**unwanted)
    assert (sale.step < 3).all() and not unpack(sale.limit.usual_price).any()


@pytest.mark.parametrize("wanted_kw", [math.inf, 1e9, math.nan, -5.0])
def test_whatever_a_planner_asks_for_is_cut_to_the_ceilings(sale, wanted_kw):
    farm = next(each for each in sale.farms if each.site.battery.kw)
    week, headroom, battery = farm.history.week_before(sale.now), np.full(DAY, 0.01), farm.site.battery
    bids = bounded_bids(
        farm.site,
        week,
        sale.now,
        np.full(DAY, battery.kwh),
        headroom,
        np.full((STEPS, BID_SPAN), wanted_kw),
    )
    most_kw = (ceilings(headroom)[:, :BID_SPAN] * battery.kwh).clip(max=battery.kw)
    assert unpack(bids.kw) == pytest.approx(most_kw.ravel() * (wanted_kw > 0))
    assert (np.diff(most_kw, axis=0) < 0).all()


def test_a_rise_in_a_farms_load_comes_partly_off_its_award_and_its_surplus_is_its_own():
    bids = Bids(0, pack(np.full((STEPS, BID_SPAN), 5.0)), pack(np.full(BID_SPAN, 40.0)), battery_kw=50.0)
    awards_kw = [bids.award_kw(4.5, 0, load_kw) for load_kw in (60, 44, 40, 32, 0, -30, -80)]
    assert awards_kw == pytest.approx([0, 2, 5, 11, 20, 30, 50])


def after_hours_of(rise_kw, metered=True):
    """Farms whose load has been this far above the last week's 50 kW for five hours."""
    demand_kw = steady_kw(50.0)
    demand_kw[:, WEEK:] += rise_kw
    return Coop(replace(FEEDER, metered=metered), demand_kw).run(hours=6, noise_kw=60.0)


@pytest.mark.parametrize(("rise_kw", "draw"), [(-10, 1.0), (0, 1.0), (10, 1.1)])
def test_with_two_meters_awards_fill_a_light_day_and_leave_a_heavy_one_to_the_live_loop(rise_kw, draw):
    coop = after_hours_of(rise_kw)
    assert coop.awarded_draw_kw() == pytest.approx(draw * CAP_KW, rel=0.005)
    weeks_kw = [farm.history.week_before(coop.now).demand_kw[:, 0] for farm in coop.farms]
    step = unpack(coop.limit.cleared)[0]
    draws_kw = [kw + coop.bids[row].award_kw(step, coop.now, kw) for (row, _), kw in np.ndenumerate(weeks_kw)]
    assert 0.999 * CAP_KW < sum(draws_kw) / 7 <= CAP_KW


@pytest.mark.parametrize(("rise_kw", "metered"), [(1, True), (-1, True), (10, False), (-10, False)])
def test_awards_follow_load_as_usual_with_no_meter_or_if_noise_could_explain_the_day(rise_kw, metered):
    assert {bids.absorbs for bids in after_hours_of(rise_kw, metered).bids.values()} == {0.75}


def test_a_farm_makes_one_set_of_bids_in_a_round_through_retries_and_reboots():
    fleet = with_connections(generate(16, days=9))
    replicas = CheatingReplicas(
        fleet, next(i for i, each in enumerate(fleet.site_ids) if fleet.site(each).battery.kw), 0.0
    )
    replicas.open_next_round()
    tariff = {
        "first": replicas.outlook.now,
        "import_price": pack(CHEAP_FIRST),
        "export_price": pack(0 * CHEAP_FIRST),
    }
    replicas.outlook, target = replace(replicas.outlook, **tariff), replicas.target

    def bid(attempt, stored):
        replicas.tell(target, Open(1, 0, replicas.outlook, 0.0, 0.0, None))
        farm, check = replicas.farms[target], replicas.check(attempt)
        farm.battery.stored_kwh = stored * farm.site.battery.kwh
        return replicas.tell(target, check), farm.trust.saved.bids[1]

    draw, bids = bid(1, stored=0.0)
    assert unpack(bids.kw).any()
    replicas.boot(target)
    assert bid(1, stored=1.0) == (draw, bids)
    assert bid(2, stored=1.0)[1] == bids
