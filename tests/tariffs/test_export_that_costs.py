"""While export costs money a farm curtails its surplus, as far as the feeder can do without it."""

import dataclasses
import math

import numpy as np
import pytest

from lowmere.core.control.grant import NO_SIGNAL, HeardSignal
from lowmere.core.control.meter_validator import SiteRatings
from lowmere.core.control.planner import BatteryParams, Targets
from lowmere.core.control.step import Bounds, StepInputs, turn
from lowmere.core.control.tracking import new_states
from lowmere.core.grid.site import DAY, Battery, Feeder, Site
from lowmere.lab.fleet.faults import read_faults
from lowmere.lab.fleet.folder import HISTORY, Fleet, read_fleet, write_fleet
from lowmere.lab.fleet.synthetic import FIRST_INTERVAL
from lowmere.lab.report.run import read_run
from lowmere.lab.study.study import Study, StudyOptions

HOURS = np.arange(HISTORY + DAY) % DAY / 4
COSTS = (HOURS >= 11) & (HOURS < 15)
SITE = Site("", 20.0, Battery(20.0, 40.0, 0.95, 0.02), import_kw=150.0, export_kw=100.0)


def studied(folder, cap_kw=2000.0, noon_kw=0.0, metered=True, stated=True):
    """A day of six farms with panels, and six with none that draw `noon_kw` more while export costs."""
    names = tuple(f"farm-{number:02}" for number in range(12))
    sites = tuple(Site(name, 20.0, SITE.battery, 150.0, 100.0) for name in names)
    has_panels = np.arange(12)[:, None] < 6
    demand_kw = 8 + np.random.default_rng(1).random((12, len(HOURS))) + noon_kw * COSTS * ~has_panels
    solar_kw = 80 * np.sin((HOURS - 6) / 12 * np.pi).clip(0) * has_panels
    feeders, prices = (Feeder("north", cap_kw, sites, metered),), (0 * HOURS + 0.25, 0.05 - 0.15 * COSTS)
    fleet = Fleet(feeders, names, FIRST_INTERVAL, demand_kw, solar_kw, *prices)
    write_fleet(dataclasses.replace(fleet, curtailing=frozenset(names if stated else ())), folder / "fleet")
    fleet = read_fleet(folder / "fleet")
    Study(
        fleet, folder / "run", StudyOptions(processes=1), read_faults({"meter": {"deaf": 0}}, fleet, None)
    ).run()
    run = read_run(folder / "run", fleet)
    accounts = run.accounts()
    return run, accounts, (-accounts.load_kw - run.powers.added_kw).clip(0)[:, COSTS[:DAY]].sum() / 4


@pytest.mark.parametrize("metered", [True, False])
def test_a_farm_stops_paying_to_export_and_keeps_its_sun_at_other_times(tmp_path, metered):
    run, accounts, exported_kwh = studied(tmp_path / "a", metered=metered)
    plain, _, unlimited_kwh = studied(tmp_path / "b", metered=metered, stated=False)
    assert exported_kwh < 0.02 * unlimited_kwh and not plain.curtailed_kw.any()
    assert run.curtailed_kw[:, ~COSTS[:DAY]].sum() < 0.01 * run.curtailed_kw.sum()
    gain = accounts.savings(run.powers).sum() - accounts.savings(plain.powers).sum()
    assert gain == pytest.approx(0.1 * unlimited_kwh, rel=0.05)


@pytest.mark.parametrize(("metered", "cap_kw"), [(True, 650.0), (False, 760.0)])
def test_solar_that_the_feeder_needs_is_not_curtailed_for_its_price(tmp_path, metered, cap_kw):
    """With no export at noon the feeder would draw 770 kW. With no meter, reserves take the rest."""
    run, accounts, _ = studied(tmp_path, cap_kw, noon_kw=120.0, metered=metered)
    assert not accounts.breaches(run.powers) and run.curtailed_kw.any()


@pytest.mark.parametrize(
    ("last", "limit_kw"),
    [
        (HeardSignal(40.0, increment=0.25), 40),
        (HeardSignal(40.0, cut=1.0), 50),
        (HeardSignal(40.0, cut=1.0, reading_age_s=60.0), math.inf),
        (HeardSignal(40.0, discharge=0.1), math.inf),
        (NO_SIGNAL, math.inf),
    ],
    ids=["more room", "a probe", "a full feeder", "an overload", "a lapse"],
)
def test_curtailment_goes_by_the_grants_increments_and_ends_with_them(last, limit_kw):
    state, bounds = new_states(1)[0], Bounds(0.0, 100.0, export_costs=1.0)
    inputs, solar_kw = StepInputs(Targets(), bounds, BatteryParams.of(SITE)), 80.0
    signals = [HeardSignal(10.0 * tick, increment=0.25) for tick in (1, 2, 3)]
    for now_s, signal in zip((10.0, 20.0, 30.0, 40.0, 56.0), [*signals, last, last], strict=True):
        figures = 10.0 - solar_kw, solar_kw, 0.0, SITE.battery.kwh
        turn(state, (now_s, now_s), figures, SiteRatings.of(SITE), inputs, signal)
        solar_kw = min(80.0, float(state["solar_limit_kw"]))
    assert state["solar_limit_kw"] == pytest.approx(limit_kw)
