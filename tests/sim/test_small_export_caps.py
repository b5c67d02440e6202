"""Export caps that are small beside a feeder's swings, or beside the solar that nothing limits."""

import dataclasses
import random

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere import research
from lowmere.lab.fleet.folder import HISTORY
from lowmere.lab.fleet.synthetic import generate, starting_at
from lowmere.lab.run.accounting import Accounting, Powers
from tests.sim.test_constraints import from_round_2, like_farms, study

pytestmark = pytest.mark.slow


def drawn_study(seed, most_cap_kw=np.inf):
    """Five hours of a day, with up to four times the usual sun, and an export cap from 0 upwards."""
    rng = random.Random(seed)
    farms, sun, meter = rng.choice((10, 14, 20, 30)), rng.choice((1, 2, 4)), rng.random() < 0.5
    fleet = generate(farms, 1, 8, seed, market=rng.random() < 0.4, spiky=rng.random() < 0.3, meter=meter)
    (feeder,), solar_kw = fleet.feeders, sun * fleet.solar_kw
    peak_kw = np.nansum(solar_kw - fleet.demand_kw, 0).max(initial=0)
    cap_kw, panels_kw = rng.choice((0, 0, 10, 100, 100, round(0.3 * peak_kw))), np.nanmax(solar_kw, 1)
    sites = (replace(site, export_kw=float(np.ceil(panels_kw[n]))) for n, site in enumerate(feeder.sites))
    feeder = replace(feeder, sites=tuple(sites), export_cap_kw=float(min(cap_kw, most_cap_kw)))
    fleet = dataclasses.replace(fleet, solar_kw=solar_kw, feeders=(feeder,))
    fleet = starting_at(fleet, rng.choice((6, 8, 10, 13)))
    cut = {"events": [{"round": 3, "do": "cut_off", "sites": 0.15, "rounds": 2}]}
    faults = rng.choice(({}, {}, {"sites": {"late": 0.04, "reconnect": 0.04}}, cut))
    return research.study(fleet, rounds=5, faults=faults and faults | {"seed": seed}, processes=1, seed=seed)


@pytest.mark.parametrize("seed", [28, 30, 45, 87, 168, 181, 219])  # Each once had a breach.
def test_a_small_export_cap_is_held_through_the_swings_of_a_day(seed):
    assert drawn_study(seed).score.breaches == 0


def test_with_no_meter_farms_make_room_for_the_solar_that_absent_ones_may_export():
    """In the first quarter-hour of an absence, the import cap may need that solar."""
    assert (-drawn_study(29).feeders.draw_kw[9:] <= 10).all()


def test_export_that_the_reserve_for_absent_farms_needs_is_small_and_follows_an_alarm():
    """A stated limit: the import cap wins over the export cap. The other quarter-hours keep a cap of 0."""
    found = drawn_study(29, most_cap_kw=0)
    export_kw, cap_kw = -found.feeders.draw_kw, found.feeders.cap_kw
    assert all("feeder_needs_solar" in kinds for kinds in found.rounds.alarm_kinds)
    assert (export_kw[:8] <= 0).all() and (export_kw[16:] <= 0).all(), "farms are absent only in between"
    assert (export_kw < 0.03 * cap_kw).all() and (-export_kw < cap_kw).all()


def sunny_under(export_cap_kw, metered):
    fleet = like_farms(metered, export_cap_kw=export_cap_kw)
    fleet.solar_kw[:] = 5 * fleet.demand_kw[::-1]
    return fleet


def with_unlimited_solar(metered, unlimited):
    fleet = sunny_under(150.0, metered)
    (feeder,) = fleet.feeders
    sites = (
        replace(site, curtails=n >= unlimited, battery=replace(site.battery, kwh=10.0))
        for n, site in enumerate(feeder.sites)
    )
    return dataclasses.replace(fleet, feeders=(replace(feeder, sites=tuple(sites)),))


@pytest.mark.parametrize("metered", [False, True])
def test_farms_own_load_takes_up_the_solar_that_their_neighbours_cannot_limit(tmp_path, metered):
    assert 0.7 < from_round_2(study(with_unlimited_solar(metered, 4), tmp_path), "export") < 1


def test_export_that_nothing_can_limit_raises_an_alarm_beforehand_and_again_once_it_is_measured(tmp_path):
    """A stated limit."""
    run = study(with_unlimited_solar(True, 24), tmp_path)
    first, second, *_ = (each["alarm_kinds"] for each in run.rows("rounds"))
    assert from_round_2(run, "export") > 1 and first == ["export_cap_unheld"] and "export_over_cap" in second


@pytest.mark.parametrize("metered", [False, True])
def test_batteries_with_no_sun_take_up_the_solar_that_their_neighbours_cannot_limit(tmp_path, metered):
    fleet = sunny_under(150.0, metered)
    fleet.solar_kw[8:], fleet.import_price[:] = 0.0, 0.3
    (feeder,) = fleet.feeders
    sites = tuple(replace(site, curtails=n >= 8) for n, site in enumerate(feeder.sites))
    run = study(dataclasses.replace(fleet, feeders=(replace(feeder, sites=sites),)), tmp_path)
    assert 0.7 < from_round_2(run, "export") < 1


def test_a_gap_that_is_within_the_live_sums_noise_is_no_breach():
    assert drawn_study(20).score.breaches == 0


@pytest.mark.parametrize(("cap_kw", "breaches", "unsure"), [(2000.0, 0, 0), (1880.0, 0, 1), (1800.0, 4, 0)])
def test_export_that_is_over_only_by_a_filled_gap_is_counted_apart(cap_kw, breaches, unsure):
    """Each of 24 farms exports 80 kW. The first curtails all of that, except in its gap."""
    fleet = sunny_under(cap_kw, metered=False)
    fleet.demand_kw[:], fleet.solar_kw[:] = 20.0, 100.0
    fleet.demand_kw[0, HISTORY + 2] = fleet.solar_kw[0, HISTORY + 2] = np.nan
    powers, accounts = Powers(*np.zeros((3, 24, 4))), Accounting(fleet, 4)
    powers.curtailed_kw[0] = 80, 80, 0, 80
    assert (accounts.breaches(powers), accounts.may_be_over(powers)) == (breaches, unsure)


def test_a_gap_in_a_sunny_farms_trace_is_no_breach(tmp_path):
    fleet = sunny_under(50.0, metered=False)
    fleet.demand_kw[0, HISTORY + 8] = fleet.solar_kw[0, HISTORY + 8] = np.nan
    assert from_round_2(study(fleet, tmp_path), "export") < 1
