"""Batteries that run on for a minute when their controllers die."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.limits.reserve import live_limits
from tests.limits import coop
from tests.live_loop.feeder_model import BOTH, CAP_KW, FeederModel


class Slow(FeederModel):
    timeout_s = 60.0


@pytest.mark.parametrize("meters", [BOTH, ()])
@pytest.mark.parametrize("left_s", [20, 60, 75])
def test_the_mean_holds_if_all_controllers_die_in_mid_charge_as_load_steps_by_60_percent(meters, left_s):
    feeder = Slow(load_kw=300.0, allowance_kw=0.0, award_kw=1100.0, meters=meters)
    feeder.run(1800 - left_s)
    assert feeder.charged_kw[-1] > 450
    feeder.is_off[:] = True
    feeder.set_load(900.0)
    assert feeder.run(left_s + 900).max() > 1.3
    assert feeder.worst_mean <= 1


@pytest.mark.parametrize("new_owner_s", [None, 5, 40])
def test_dead_farms_grants_go_to_no_other_farm_until_their_timeouts_even_under_a_new_owner(new_owner_s):
    feeder = Slow(load_kw=300.0, allowance_kw=0.0, award_kw=1100.0, meters=())
    feeder.run(1000)
    feeder.is_off[:4] = True
    kept, charged_until_s = [], 0
    for second in range(200):
        if second == new_owner_s:
            feeder.change_owner()
        feeder.run(1)
        if (sent := feeder.live.state.constraints["import"].sent) and sent.at_s == feeder.now_s - 1:
            kept.append((second, sent.seen.reserves_kw["live_grants_kw"]))
        charged_until_s = second if feeder.power_kw[:4].any() else charged_until_s
    # Until they are absent, their last reports are in the sum.
    assert charged_until_s > 55
    assert {kw for second, kw in kept if 40 <= second <= charged_until_s + 15} == {4 * 55.0}
    assert kept[-1][1] == 0 and max(feeder.draws_kw[-200:]) < CAP_KW


def test_charging_yields_to_a_coming_cut_a_timeout_earlier():
    feeder = Slow(load_kw=300.0, allowance_kw=0.0, award_kw=1100.0)
    feeder.set_cap(np.where(np.arange(96) < 2, CAP_KW, 310.0))
    feeder.run(1800 - 20)
    feeder.is_off[:] = True
    feeder.run(920)
    assert feeder.worst_mean <= 1


def test_it_costs_under_4_percent_of_the_cap():
    usual, slow = (
        kind(load_kw=300.0, award_kw=1100.0).run(1800)[900:].mean() for kind in (FeederModel, Slow)
    )
    assert usual - 0.04 < slow < usual


def test_the_fallback_allowance_keeps_the_same_room_for_a_time_with_no_replica():
    def allowance_kw(timeout_s):
        sites = tuple(replace(site, timeout_s=timeout_s) for site in coop.FEEDER.sites)
        state = coop.Coop(replace(coop.FEEDER, sites=sites, firm_cap_kw=coop.CAP_KW)).run().state
        battery_kw = sum(site.battery.kw for site in sites)
        return live_limits(coop.FEEDER, state).allowance_kw.max(), battery_kw

    (usual_kw, battery_kw), (slow_kw, _) = allowance_kw(None), allowance_kw(60.0)
    kept_kw = min(battery_kw, 0.6 * coop.CAP_KW) * 55 / 900
    assert slow_kw > 0 and usual_kw - slow_kw == pytest.approx(kept_kw, rel=0.05)
