"""Bids and their sale, against what the farms would really draw under it."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import pack, slots_from, unpack
from lowmere.core.grid.site import DAY
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.limits.bids import NO_SALE, STEPS, Bids, bounded_bids, ceilings
from lowmere.core.limits.check import CapCheck
from lowmere.core.limits.fleet_bounds import Roster
from lowmere.core.limits.for_feedback import feedback_inputs
from lowmere.core.limits.peaks import reported_peaks_kw
from lowmere.core.limits.scales import BID_SPAN, CLOSED
from lowmere.core.limits.seen import with_summed
from lowmere.core.limits.state import CheckState, dump_state, load_state
from lowmere.core.protocol.farm.local import ActiveLimits, StandaloneFarm, bids_for, check_vector, step_inputs
from lowmere.core.protocol.messages import Open
from lowmere.core.protocol.policy import STARTING_POLICY, sum_layout
from lowmere.lab.fleet.folder import HISTORY, with_connections
from lowmere.lab.fleet.synthetic import generate
from tests.secagg.cheating_replicas import CheatingReplicas

ROUNDS = 6  # in which the firm search finds the cap
CHEAP_FIRST = np.where(np.arange(DAY) < 8, 0.1, 0.4)


class Sale:
    """The last of some rounds at one moment. Every farm bids, but the `absent` ones too late for the sum.

    As parts of the cap, `noise` is added to every sum of bids, and `jump` to all of the last round's draws.
    """

    def __init__(
        self, absent=slice(0), noise=0.0, jump=0.0, stored=0.0, prices=CHEAP_FIRST, slot=0, earlier=None
    ):
        fleet = generate(24, days=8, seed=5, spiky=True, meter=True)
        (feeder,), now = fleet.feeders, fleet.first_interval + HISTORY + slot
        self.now, self.cap_kw, self.slots = now, feeder.cap_kw, slots_from(now)[:BID_SPAN]
        outlook = RoundInputs(
            now, now, pack(prices), pack(0 * prices), self.cap_kw, pack(np.full(DAY, self.cap_kw))
        )
        self.farms = farms = {site.site_id: StandaloneFarm.of(site) for site in feeder.sites}
        for site_id, farm in farms.items():
            past = fleet.row(site_id), slice(HISTORY + slot + 1)
            farm.history.record(fleet.first_interval, fleet.demand_kw[past], fleet.solar_kw[past])
        peaks = {
            i: pack(reported_peaks_kw(farm.history.week_before(now), outlook)) for i, farm in farms.items()
        }
        self.unchecked = list(farms)[absent]
        self.checked = [site_id for site_id in farms if site_id not in self.unchecked]

        cap_check, state, self.active = (
            CapCheck(feeder, noise_kw=0.0),
            # Not a feeder's first hour, whose reserve would never lapse while time stands still.
            dump_state(with_summed(CheckState(), Roster(feeder), self.checked)),
            ActiveLimits(STARTING_POLICY, None, outlook, False),
        )
        for round in range(1, ROUNDS + 1):
            # They have only just gone missing, so they are not listed as cut off.
            state = dump_state(replace(load_state(state), sums_missed={}))
            trial = cap_check.propose(state, outlook, peaks, earlier if round == ROUNDS else None)
            candidates = [replace(STARTING_POLICY, allowances=each) for each in trial.candidates]
            self.bids = {
                i: bids_for(farm, candidates[0], now, stored * farm.site.battery.kwh, self.active)
                for i, farm in farms.items()
            }
            summed_kw = sum(
                check_vector(farms[i], candidates, outlook, 1, self.bids[i]) for i in self.checked
            )
            sections, jump_kw = (
                sum_layout(candidates).unpack(summed_kw),
                jump * self.cap_kw * (round == ROUNDS),
            )
            sections["bid_kw"] += noise * self.cap_kw + jump_kw
            sections["draw_kw"] += jump_kw
            allowances, limit, state, self.result = cap_check.check(
                trial, STARTING_POLICY.allowances, outlook, self.checked, summed_kw
            )
            policy = replace(STARTING_POLICY, allowances=allowances or self.active.policy.allowances)
            self.active = ActiveLimits(policy, limit, outlook, False)
        self.cap_check, self.state, self.peaks = cap_check, state, peaks
        self.step, self.firm = unpack(limit.cleared), unpack(limit.allowance)[self.slots]
        self.summed_kw, self.reserve_kw = (
            unpack(kw)[self.slots] for kw in (self.result.bold_summed_kw, self.result.bold_reserve_kw)
        )

    def true_kw(self, site_ids):
        """By interval, these farms' mean draw over the last week if each had charged all of its award."""
        return self.days_kw(site_ids).mean(0)

    def days_kw(self, site_ids):
        """The same, as day x interval."""
        total_kw = np.zeros((7, BID_SPAN))
        for site_id in site_ids:
            week, award_kw = self.farms[site_id].history.week_before(self.now), self.bids[site_id].award_kw
            for (day, j), load_kw in np.ndenumerate((week.demand_kw - week.solar_kw)[:, :BID_SPAN]):
                total_kw[day, j] += load_kw + award_kw(self.step[j], self.now + j, load_kw)
        return total_kw

    def rooms_kw(self, site_id, **active):
        """What a farm may charge now with no signal, and with one."""
        farm, active = self.farms[site_id], self.active._replace(**{"bids": self.bids[site_id], **active})
        bounds, load_kw = step_inputs(farm, self.now, active).bounds, np.subtract(*farm.history.at(self.now))
        return tuple(min(max(kw - load_kw, 0.0), farm.site.battery.kw) for kw in bounds[:2])


@pytest.fixture(scope="module")
def sale():
    return Sale()


@pytest.fixture(scope="module")
def daytime_sale():
    """At midnight this feeder has no room for a firm allowance."""
    return Sale(slot=44)


def test_a_round_with_no_sum_tells_the_live_loop_of_the_room_that_its_own_limit_leaves(daytime_sale):
    sale, outlook = daytime_sale, daytime_sale.active.outlook
    trial = sale.cap_check.propose(sale.state, outlook, sale.peaks)
    _, limit, state, _ = sale.cap_check.check(trial, sale.active.policy.allowances, outlook, [], None)
    before, after = (feedback_inputs(load_state(each)) for each in (sale.state, state))
    is_closed = unpack(limit.allowance) == CLOSED
    assert after.is_estimated and not before.is_estimated
    assert before.span_kw[is_closed].any() and not after.span_kw[is_closed].any()
    assert (after.span_kw[sale.slots] < before.span_kw[sale.slots]).all()
    assert (after.span_kw == after.firm_span_kw).all() and not after.beyond_firm_kw.any()


def test_the_lowest_price_that_passes_fills_the_cap(sale):
    assert (sale.step > 0).all() and (sale.step < NO_SALE).all()
    assert sale.summed_kw + sale.reserve_kw == pytest.approx(sale.cap_kw, rel=2e-4)
    assert (sale.true_kw(sale.checked) <= sale.summed_kw + 0.01).all()
    seen_kw = unpack(sale.result.bold_terms["seen_kw"])[sale.slots]
    assert (sale.true_kw(sale.checked) + seen_kw > 0.97 * sale.cap_kw).all()


@pytest.fixture(scope="module")
def go_back_sale():
    """Its sum is so long that it holds the days only in bands of steps."""
    return Sale(earlier=STARTING_POLICY.allowances)


def test_every_day_of_the_week_fits_under_the_cap(sale, daytime_sale, go_back_sale):
    for each in sale, daytime_sale, go_back_sale:
        assert 0.9 * each.cap_kw < each.days_kw(each.checked).max() <= each.cap_kw


def test_a_sum_with_room_for_each_step_sells_more_than_one_with_bands(sale, go_back_sale):
    gain_kw = sale.true_kw(sale.checked) - go_back_sale.true_kw(sale.checked)
    assert (gain_kw > 0.005 * sale.cap_kw).all()


@pytest.mark.parametrize("absent", [slice(0, 1), slice(5, 7), slice(10, 13)])
def test_it_covers_a_few_late_farms_whose_load_has_another_shape(absent):
    sale = Sale(absent)
    assert (sale.step < NO_SALE).all()
    assert (sale.true_kw(sale.unchecked) <= sale.reserve_kw).all()
    assert (sale.true_kw(sale.checked) <= sale.summed_kw + 0.01).all()


@pytest.mark.slow
@pytest.mark.parametrize("slot", range(BID_SPAN, DAY, BID_SPAN))
@pytest.mark.parametrize("absent", [slice(0, 1), slice(5, 7), slice(10, 13)])
def test_it_covers_late_farms_at_every_time_of_day(absent, slot):
    sale = Sale(absent, slot=slot)
    is_sold = sale.step < NO_SALE
    assert (sale.true_kw(sale.unchecked) <= sale.reserve_kw)[is_sold].all()
    assert (sale.true_kw(sale.checked) <= sale.summed_kw + 0.01)[is_sold].all()


def test_noise_that_fails_every_price_still_leaves_a_safe_sale():
    sale = Sale(slice(0, 1), noise=1.0)
    assert (sale.step > STEPS - 1).all() and (sale.step < NO_SALE).all()
    assert (sale.true_kw(sale.checked) <= sale.summed_kw + 0.01).all()
    assert (sale.true_kw(sale.farms) <= sale.cap_kw).all()


def test_a_jump_in_load_leaves_a_sale_wherever_there_is_still_room():
    sale = Sale(jump=0.5)
    weeks = [farm.history.week_before(sale.now) for farm in sale.farms.values()]
    days_kw = sum(week.demand_kw + week.spikes_kw - week.solar_kw for week in weeks)[:, :BID_SPAN]
    has_room = days_kw.max(0) + 0.5 * sale.cap_kw < sale.cap_kw
    assert has_room.any() and ((sale.step < NO_SALE) == has_room).all()


def test_nothing_is_sold_where_load_alone_is_over_the_cap():
    sale = Sale(jump=1.0)
    assert (sale.step == NO_SALE).all() and {sale.rooms_kw(each) for each in sale.farms} == {(0, 0)}


@pytest.mark.parametrize("unwanted", [{"stored": 1.0}, {"prices": CHEAP_FIRST[::-1]}], ids=["full", "dear"])
def test_power_that_nobody_wants_has_no_price(unwanted):
    sale = Sale(**unwanted)
    assert (sale.step < 3).all() and not unpack(sale.active.limit.usual_price).any()


def test_with_no_signal_a_farm_keeps_to_both_its_award_and_the_firm_limit(daytime_sale):
    sale = daytime_sale
    unsold = replace(sale.active.limit, cleared=b"")
    rooms_kw = np.array([(*sale.rooms_kw(each), sale.rooms_kw(each, limit=unsold)[0]) for each in sale.farms])
    deaf_kw, award_kw, firm_kw = rooms_kw.T
    assert (award_kw > firm_kw).any() and (award_kw < firm_kw).any()
    assert deaf_kw == pytest.approx(np.minimum(award_kw, firm_kw))


def test_a_farm_with_no_bids_for_the_sale_charges_nothing(sale):
    for site_id, bids in sale.bids.items():
        assert sale.rooms_kw(site_id, bids=None) == (0, 0)
        assert sale.rooms_kw(site_id, bids=replace(bids, first=sale.now - 4)) == (0, 0)


def test_a_farm_that_has_bid_again_charges_only_under_a_signal_until_it_hears_the_price(daytime_sale):
    sale = daytime_sale
    assert any(sale.rooms_kw(each)[0] for each in sale.farms)
    for each in sale.farms:
        assert sale.rooms_kw(each, awaits_sale_until=sale.now + 1) == (0, sale.rooms_kw(each)[1])
        assert sale.rooms_kw(each, awaits_sale_until=sale.now + 1, has_missed_round=True) == (0, 0)


@pytest.mark.parametrize("wanted_kw", [math.inf, 1e9, math.nan, -5.0])
def test_whatever_a_planner_asks_for_is_cut_to_the_ceilings(sale, wanted_kw):
    farm = next(each for each in sale.farms.values() if each.site.battery.kw)
    week, headroom, battery = farm.history.week_before(sale.now), np.full(DAY, 0.01), farm.site.battery
    bids = bounded_bids(
        farm.site,
        week,
        sale.now,
        np.full(DAY, battery.kwh),
        pack(headroom),
        np.full((STEPS, BID_SPAN), wanted_kw),
    )
    most_kw = (ceilings(headroom)[:, :BID_SPAN] * battery.kwh).clip(max=battery.kw)
    assert unpack(bids.kw) == pytest.approx(most_kw.ravel() * (wanted_kw > 0))
    assert (np.diff(most_kw, axis=0) < 0).all()


def test_a_rise_in_a_farms_load_comes_partly_off_its_award_and_its_surplus_is_its_own():
    bids = Bids(0, pack(np.full((STEPS, BID_SPAN), 5.0)), pack(np.full(BID_SPAN, 40.0)), battery_kw=50.0)
    awards_kw = [bids.award_kw(4.5, 0, load_kw) for load_kw in (60, 44, 40, 32, 0, -30, -80)]
    assert awards_kw == pytest.approx([0, 2, 5, 11, 20, 30, 50])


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
        first, *rest = check.candidates[:4]
        first = replace(first, allowances=replace(first.allowances, headroom=pack(np.full(DAY, 0.1))))
        farm.battery.stored_kwh = stored * farm.site.battery.kwh
        return replicas.tell(target, replace(check, candidates=(first, *rest))), farm.trust.saved.bids[1]

    draw, bids = bid(1, stored=0.0)
    assert unpack(bids.kw)[BID_SPAN:].any()
    replicas.boot(target)
    assert bid(1, stored=1.0) == (draw, bids)
    assert bid(2, stored=1.0)[1] == bids
