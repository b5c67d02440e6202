"""A round's check, judged by what the farms' own traces would draw under its limits (P3, RND-8)."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from lowmere.alarms import AlarmKind
from lowmere.core.grid.arrays import pack, unpack
from lowmere.core.grid.history import WEEK
from lowmere.core.grid.site import DAY, Battery, Feeder, Site
from lowmere.core.limits.inequality import TERM_WORDS, Terms
from lowmere.core.limits.scales import BID_SPAN, CLOSED, OPEN
from lowmere.core.limits.state import load_state
from lowmere.core.limits.summed import LAYOUT
from lowmere.core.protocol.caps import TemporaryCap
from lowmere.core.protocol.farm import local
from lowmere.core.protocol.validation import _require_row
from lowmere.learning.rules import rule_named
from tests.limits.coop import CAP_KW, EVERYONE, FARMS, FEEDER, START, Coop, changed, steady_kw

SLOTS = np.arange(WEEK + 9 * DAY) % DAY


def random_coop(seed):
    """Uneven farms with routines, spikes and sun, on a feeder whose settings are drawn too."""
    rng, farms = np.random.default_rng(seed), 12
    size = 10 * (rng.pareto(3, (farms, 1)) + 0.4)
    routine = 0.3 + np.exp(-(((SLOTS - rng.integers(20, 80, (farms, 1))) / 6) ** 2))
    demand_kw = size * routine * rng.lognormal(0, 0.3, routine.shape)
    solar_kw = size * rng.uniform(0, 2, (farms, 1)) * np.exp(-(((SLOTS - 48) / 10) ** 2))
    cap_kw = rng.uniform(1, 8) * demand_kw.sum(0).max()
    sites = tuple(
        Site(f"{i:02}", cap_kw / farms, Battery(kw * rng.uniform(1, 4), kw, 0.95, 0), top + kw, sun)
        for i, (kw, top, sun) in enumerate(
            zip(4 * size[:, 0], demand_kw.max(1), solar_kw.max(1), strict=True)
        )
    )
    feeder = Feeder("f", cap_kw, sites, bool(rng.integers(2)), firm_cap_kw=rng.uniform(0.5, 1) * cap_kw)
    feeder = replace(feeder, design_rise=rng.uniform(0, 0.5), losses=rng.uniform(0, 0.1))
    coop = Coop(feeder, demand_kw, solar_kw)
    coop.now += 4 * int(rng.integers(20))
    absent = [tuple(rng.choice(farms, rng.integers(4), replace=False)) for _ in range(2)]
    return coop.run(hours=2).run(away=absent[0], left_out=absent[1], has_sum=rng.random() < 0.8)


@settings(max_examples=40, deadline=None, derandomize=True)
@given(st.integers(0, 2**32))
def test_the_fallback_allowance_fits_each_day_with_the_design_rise_and_the_awards_fit_their_mean(seed):
    coop = random_coop(seed)
    feeder, days = coop.feeder, slice(coop.column - WEEK, coop.column)
    demand_kw, solar_kw = (kw[:, days].reshape(-1, 7, DAY) for kw in (coop.demand_kw, coop.solar_kw))
    held = [np.minimum(unpack(i.allowance), unpack(j.fallback_allowance)) for i, j in coop.held.values()]
    charging_kw = sum(
        np.minimum(np.roll(each, -coop.slot).clip(0) * site.battery.kwh, site.battery.kw)
        for each, site in zip(held, feeder.sites, strict=True)
    )
    draws_kw = (1 + feeder.losses) * ((1 + feeder.design_rise) * demand_kw.sum(0) + charging_kw)
    assert (draws_kw <= feeder.lowest_cap_kw)[:, np.roll(coop.allowance, -coop.slot) > 0].all()

    mean_kw, is_awarded = (demand_kw - solar_kw)[:, :, 0].mean(1).sum(), False
    for row, farm in enumerate(coop.farms):
        if coop.held[row][1] is not coop.limit:
            mean_kw += coop.charging_kw(row, has_missed_round=True)[0]
            continue
        for load_kw in demand_kw[row, :, 0] - solar_kw[row, :, 0]:
            award_kw = local.award_kw(farm.site, coop.limit, coop.bids[row], coop.now, load_kw)
            is_awarded |= award_kw is not None
            mean_kw += 0 if award_kw is None else min(award_kw - load_kw, farm.site.battery.kw) / 7
    assert not is_awarded or mean_kw <= feeder.cap_kw

    for terms, summed, reserve in (
        (coop.terms, coop.result.summed_kw, coop.result.reserve_kw),
        (coop.award_terms, coop.result.award_summed_kw, coop.result.award_reserve_kw),
    ):
        assert not coop.published or terms.total_kw.max() <= feeder.cap_kw
        assert not summed or terms.total_kw == pytest.approx(unpack(summed) + unpack(reserve), abs=0.01)
    for row in coop.limit.fallback_allowance, coop.limit.headroom:
        _require_row("limit", row, CLOSED, OPEN)


def test_the_sum_has_366_values_and_every_term_has_words():
    assert LAYOUT.length == 366 and tuple(TERM_WORDS) == Terms._fields


def test_the_fallback_allowance_takes_all_the_room_that_its_terms_leave():
    coop = Coop(replace(FEEDER, firm_cap_kw=3500.0)).run()
    terms = Terms(*(kw[0] for kw in coop.terms))
    worst_kw = terms.summed_kw - FARMS * 400 * coop.allowance[0]
    assert coop.published and terms.total_kw == pytest.approx(CAP_KW, rel=2e-4)
    assert 1200 < worst_kw < 1260 and terms.rise_kw == pytest.approx(0.28 * worst_kw)
    assert (terms.guard_kw, terms.cut_kw) == (800, 500)
    assert terms.losses_kw == pytest.approx(3500 * 0.03 / 1.03, rel=1e-3)


def test_safety_multiplies_the_design_rise():
    usual, doubled = (Coop(replace(FEEDER, safety=each)).run().terms.rise_kw for each in (1.0, 2.0))
    assert doubled == pytest.approx(2 * usual)


@pytest.mark.parametrize(("shift_h", "closed"), [(0.0, range(48, 54)), (1.0, range(44, 58))])
def test_one_days_peak_closes_the_allowance_within_the_design_shift(shift_h, closed):
    demand_kw = steady_kw()
    demand_kw[:, 2 * DAY + 48 : 2 * DAY + 54] *= 2.8
    coop = Coop(replace(FEEDER, design_shift_h=shift_h), demand_kw).run()
    assert coop.published and list(np.flatnonzero(coop.allowance == CLOSED)) == list(closed)


def test_where_only_the_firm_cap_is_full_a_farm_may_store_its_surplus_until_it_misses_a_round():
    solar_kw = np.where(np.arange(FARMS)[:, None] == 0, 80.0, 0 * steady_kw())
    coop = Coop(replace(FEEDER, firm_cap_kw=None), solar_kw=solar_kw).run()
    assert (coop.allowance == 0).all() and coop.charging_kw(1)[0] == 0
    assert coop.charging_kw(0)[0] == pytest.approx(-coop.load_kw(0))
    assert coop.charging_kw(0, has_missed_round=True) == (0, 0)


def test_a_round_whose_load_alone_does_not_fit_is_refused_and_still_sells_where_there_is_room():
    coop = Coop().run()
    coop.caps.append(TemporaryCap(START + 40, START + 48, 1000.0, 0))
    coop.run()
    assert not coop.published and coop.result.checked_peak_kw > coop.result.cap_kw == 1000
    assert coop.kinds == {
        AlarmKind.OVERLOAD_FORECAST,
        AlarmKind.NO_ROOM_TO_CHARGE,
        AlarmKind.VERSION_TIGHTENED,
    }
    assert list(np.flatnonzero(coop.allowance == CLOSED)) == list(range(40, 48))
    assert 0.85 * CAP_KW < coop.awarded_draw_kw() <= CAP_KW


def test_batteries_must_take_on_at_least_the_load_that_is_over_the_cap():
    coop = Coop()
    coop.caps.append(TemporaryCap(START + 40, START + 48, 1000.0, 0))
    part = unpack(coop.run().limit.required_discharge)
    assert list(np.flatnonzero(part)) == list(range(40, 48))
    assert ((1 - part[40:48]) * FARMS * 30 <= 1000).all()


@pytest.mark.parametrize(
    "run",
    [
        {"feeder": changed(range(30, 40), replace(FEEDER, uninstalled_peak_kw=CAP_KW), installed=False)},
        {"feeder": changed(range(30, 40), installed=False)},
        {"away": range(30, 40)},
        {"feeder": replace(FEEDER, losses=0.5, cap_kw=1700.0)},
    ],
    ids=["the operator's figure", "uninstalled", "never heard", "losses"],
)
def test_a_reserve_stops_charging_but_asks_for_no_discharge_and_refuses_no_round(run):
    coop = Coop().run(hours=2, **run)
    assert coop.published and not unpack(coop.limit.required_discharge).any()
    assert {coop.charging_kw(row) for row in range(30)} == {(0, 0)}


def test_with_two_meters_unseen_sites_close_the_fallback_allowance_but_not_the_sale():
    coop = Coop(changed(range(30, 40), replace(FEEDER, metered=True), installed=False)).run(hours=2)
    assert (coop.allowance == CLOSED).all() and coop.awarded_draw_kw() > 0.99 * CAP_KW
    coop.run(replace(coop.feeder, meters=1))
    assert {coop.charging_kw(row) for row in range(30)} == {(0, 0)}


def test_a_farm_that_has_lost_its_readings_counts_at_its_connection_on_every_day():
    demand_kw = steady_kw()
    demand_kw[0, : WEEK - 8] = np.nan
    usual, lost = Coop().run(), Coop(demand_kw=demand_kw).run()
    assert (lost.terms.rise_kw - usual.terms.rise_kw)[:80] == pytest.approx(0.28 * (400 - 30), rel=0.02)


def test_a_battery_in_shadow_mode_is_reserved_for_in_full_and_bids_nothing():
    usual, shadow = Coop().run(hours=2), Coop()
    shadow.farms[0].shadow_kw = 200.0
    shadow.run(hours=2)
    assert shadow.terms.rise_kw - usual.terms.rise_kw == pytest.approx(0.28 * 200, rel=1e-3)
    assert load_state(shadow.state).highest_kw["00"] >= 230 and not unpack(shadow.bids[0].kw).any()


@pytest.mark.parametrize("rule", ["fedavg", "penalty"])
def test_a_baseline_rule_is_published_on_a_full_feeder_with_the_defaults_allowance(rule):
    coop, default = Coop(rule=rule).run(hours=2), Coop().run(hours=2)
    assert coop.published and coop.cut_off_draw_kw() == default.cut_off_draw_kw() <= CAP_KW


@pytest.mark.parametrize("strategy", ["fedavg", "penalty"])
def test_a_rule_that_knows_of_no_cap_is_refused_on_a_full_feeder_and_published_on_a_roomy_one(strategy):
    rule = rule_named("unrestrained")._replace(strategy=rule_named(strategy).strategy)
    coop = Coop(rule=rule).run(hours=2)
    assert not coop.published and "no allowance that the rule offers fits" in coop.result.reason
    assert coop.kinds == {AlarmKind.VERSION_TIGHTENED} and coop.cut_off_draw_kw() <= CAP_KW
    assert coop.run(replace(FEEDER, cap_kw=5 * CAP_KW, firm_cap_kw=5 * CAP_KW)).published


def test_without_the_check_plain_averaging_is_published_and_breaches():
    coop = Coop(rule="fedavg", check=False).run()
    assert coop.published and coop.cut_off_draw_kw() > 2 * CAP_KW


@pytest.mark.parametrize(
    "spoil",
    [lambda kw: kw * 0, lambda kw: kw - 1e4, lambda kw: kw * 100, lambda kw: kw * np.nan, lambda kw: kw[:-1]],
    ids=["zero", "negative", "huge", "NaN", "short"],
)
def test_an_implausible_sum_is_no_sum_and_raises_an_alarm(spoil):
    honest, spoilt, none = (Coop().run().run(**each) for each in ({}, {"spoil": spoil}, {"has_sum": False}))
    assert not spoilt.published and spoilt.kinds == {AlarmKind.SUM_IMPLAUSIBLE}
    assert spoilt.limit == none.limit and (spoilt.allowance < honest.allowance).all()


def test_a_farm_that_hides_all_its_load_from_the_sum_takes_no_allowance_over_the_cap():
    demand_kw = steady_kw()
    demand_kw[0] *= 390 / demand_kw[0].max()
    coop = Coop(replace(FEEDER, design_rise=0.0, losses=0.0), demand_kw)
    coop.run(spoil=lambda kw: kw - local.check_vector(coop.farms[0], coop.now, coop.bids[0]))
    coop.demand_kw[1, coop.column] = 400  # and another is at its connection
    assert 0.9 * CAP_KW < coop.cut_off_draw_kw() <= CAP_KW


def test_the_state_keeps_only_the_rosters_farms_and_no_impossible_declaration():
    coop = Coop().run()
    was, honest = load_state(coop.state), coop.update
    coop.update = lambda farm: replace(honest(farm), peaks=pack([1e30] * 6))
    state = load_state(coop.run(changed([0], installed=False)).state)
    assert state.peaks == {site_id: peaks for site_id, peaks in was.peaks.items() if site_id != "00"}
    assert state.highest_kw.keys() == state.batteries.keys() == state.peaks.keys()


def test_an_award_holds_until_the_next_outcome_and_ends_when_the_round_is_missed():
    coop = Coop(replace(FEEDER, firm_cap_kw=None)).run(hours=2)
    coop.now += BID_SPAN - 2
    for row in EVERYONE:
        coop.farms[row].history.record(
            START - WEEK, *(kw[row, : coop.column + 1] for kw in (coop.demand_kw, coop.solar_kw))
        )
    assert coop.awarded_draw_kw() > 0.85 * CAP_KW
    assert {coop.charging_kw(row, has_missed_round=True) for row in EVERYONE} == {(0, 0)}
