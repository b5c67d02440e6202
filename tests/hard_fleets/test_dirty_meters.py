"""Whatever a meter does, the farm runs on, and what it adds to the checked sum doesn't shrink."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from lowmere.core.grid.arrays import pack, unpack
from lowmere.core.grid.history import KEPT, WEEK, MeterHistory
from lowmere.core.grid.site import DAY, Battery, Site
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.limits.envelope import SafetyLimits, envelope_for
from lowmere.core.limits.gaps import unmeasured_kw
from lowmere.core.limits.scales import OPEN
from lowmere.core.protocol.farm.local import gaps
from lowmere.learning.update import flaw
from tests.limits.coop import Coop
from tests.one_farm import Farm, flat_policy, read_sum

NOW = 20_000 * DAY
SITE = Site("a", 30.0, Battery(100.0, 50.0, 0.95, 0.03), import_kw=1000.0, export_kw=100.0)
SLOTS = np.arange(DAY)
MILKING_KW = 15 + 80 * sum(np.exp(-(((SLOTS - peak) / 6) ** 2)) for peak in (28, 70))
SUN_KW = 40 * np.sin((SLOTS - 28) / 44 * np.pi).clip(0) * (SLOTS < 72)
PRICES = np.tile(np.where(SLOTS < 12, 0.1, 0.3), 2)
OUTLOOK = RoundInputs(NOW, NOW - DAY, pack(PRICES), pack(PRICES / 4), 1000.0, pack(np.full(DAY, 1000.0)))


def flat(value):
    return pack(np.full(DAY, value))


LIMIT = SafetyLimits(NOW, 1000.0, 1000.0, flat(1.0), fallback_allowance=flat(OPEN), headroom=flat(OPEN))
POLICY = flat_policy(OPEN)


def clean():
    """A week, and the present reading. Days differ by 0.2% at most: enough not to look stuck."""
    wobble = np.random.default_rng(0).uniform(0.999, 1.001, WEEK + 1)
    return np.resize(MILKING_KW, WEEK + 1) * wobble, np.resize(SUN_KW, WEEK + 1)


def metered(demand_kw, solar_kw):
    farm = Farm.of(SITE)
    farm.history.record(NOW - WEEK, demand_kw, solar_kw)
    return farm


def checked(farm):
    return read_sum(farm.check_vector(NOW)).with_unmeasured(unmeasured_kw([gaps(farm, NOW)]))


def week(demand_kw, solar_kw):
    readings = MeterHistory(unknown_kw=50.0)
    readings.record(NOW - WEEK, demand_kw, solar_kw)
    return readings.week_before(NOW)


# One day is left sound, so that each time of day has something to go by.
@settings(deadline=None, max_examples=150)
@given(
    st.lists(
        st.tuples(
            st.sampled_from(["gap", "no solar", "zero", "negative", "stuck", "spike", "solar spike"]),
            st.integers(DAY + 1, WEEK - 5),
            st.integers(4, 5 * DAY),
        ),
        max_size=5,
    )
)
def test_dirt_never_shrinks_the_load_in_the_sum_or_raises_the_anchor(faults):
    (demand_kw, solar_kw), spoilt = clean(), np.zeros(WEEK + 1, bool)
    for kind, start, length in faults:
        span = slice(start, start + (1 if "spike" in kind else length))
        if spoilt[start - 4 : span.stop + 4].any():
            continue
        spoilt[span] = True
        values = {"zero": 0.0, "negative": -5.0, "stuck": demand_kw[start], "spike": 900, "solar spike": 900}
        (solar_kw if "solar" in kind else demand_kw)[span] = values.get(kind, np.nan)
    dirty, true = checked(metered(demand_kw, solar_kw)), checked(metered(*clean()))
    assert (dirty.load_kw >= true.load_kw - 0.2).all()
    assert (dirty.days_kw >= true.days_kw - 0.2).all()
    dirty_week, true_week = week(demand_kw, solar_kw), week(*clean())
    assert dirty_week.baseline_kw == pytest.approx(true_week.baseline_kw, abs=0.2)
    dirty_kw, true_kw = (
        envelope_for(SITE, each, NOW, np.zeros(DAY), pack(np.full(DAY, 0.2)), LIMIT).allowance_kw
        for each in (dirty_week, true_week)
    )
    assert dirty_kw == pytest.approx(true_kw, abs=0.2)


@settings(deadline=None, max_examples=60)
@given(st.lists(st.floats(), min_size=1, max_size=9), st.lists(st.floats(), min_size=1, max_size=9))
def test_no_readings_can_crash_a_farm(demands_kw, solars_kw):
    farm = metered(np.resize(demands_kw, WEEK + 1), np.resize(solars_kw, WEEK + 1))
    assert flaw(farm.train(POLICY, LIMIT, OUTLOOK, 50.0, np.random.default_rng(0))) is None
    assert np.isfinite(farm.check_vector(NOW)).all()
    assert abs(farm.setpoint(NOW, 50.0, POLICY, LIMIT, OUTLOOK, False)) <= SITE.battery.kw + 1e-9


def test_a_spike_leaves_no_mark_but_a_lasting_rise_is_believed():
    demand_kw, solar_kw = clean()
    demand_kw[WEEK - 3] = 5000
    spiked, true = checked(metered(demand_kw, solar_kw)), checked(metered(*clean()))
    assert spiked.load_kw == pytest.approx(true.load_kw, abs=0.2)
    assert spiked.days_kw == pytest.approx(true.days_kw, abs=0.2)
    demand_kw = clean()[0]
    demand_kw[-DAY - 1 :] *= 8
    assert checked(metered(demand_kw, solar_kw)).days_kw[-1] == pytest.approx(8 * true.days_kw[-1], 0.05)


@pytest.mark.parametrize("dead_kw", [np.nan, 0.0])
def test_a_meter_dead_for_weeks_still_counts_for_the_peak_it_once_showed(dead_kw):
    farm = metered(*clean())
    checked(farm)
    farm.history.record(NOW - KEPT + 1, np.full(KEPT, dead_kw), np.zeros(KEPT))
    assert checked(farm).days_kw.min() >= 0.99 * MILKING_KW.max()
    coop = Coop()
    coop.demand_kw[0] = np.resize(clean()[0][:WEEK], len(coop.demand_kw[0]))
    coop.run().demand_kw[0] = dead_kw
    assert (coop.run().award_terms.absent_load_kw >= 0.99 * MILKING_KW).all() and 0 in coop.checked
    assert not unpack(farm.train(POLICY, LIMIT, OUTLOOK, 0.0, np.random.default_rng(0)).peaks).size


@pytest.mark.parametrize("reading_kw", [0.0, -3.0, 2.0])
def test_a_farm_does_not_charge_on_top_of_load_that_its_meter_hides(reading_kw):
    demand_kw, solar_kw = clean()
    assert metered(demand_kw, solar_kw).setpoint(NOW, 0.0, POLICY, LIMIT, OUTLOOK, False) > 0
    demand_kw[-4:] = reading_kw
    assert metered(demand_kw, solar_kw).setpoint(NOW, 0.0, POLICY, LIMIT, OUTLOOK, False) == 0


def test_a_farm_that_shows_no_demand_buys_no_energy():
    farm = metered(np.zeros(WEEK + 1), np.zeros(WEEK + 1))
    assert farm.setpoint(NOW, 0.0, POLICY, LIMIT, OUTLOOK, False) == 0
