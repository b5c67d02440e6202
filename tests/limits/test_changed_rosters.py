"""The operator changes a feeder, while farms that can't hear of it go on by what they were last told."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import pack, unpack
from lowmere.core.grid.history import WEEK
from lowmere.core.grid.site import DAY, Battery, Feeder, Site
from lowmere.core.limits.check import CapCheck
from lowmere.core.limits.peaks import reported_peaks_kw
from lowmere.core.protocol.policy import STARTING_POLICY
from lowmere.core.protocol.settings import Prices, TemporaryCap, outlook_at
from tests.one_farm import Farm

START, CAP_KW = 20_000 * DAY, 4000.0
SITES = tuple(Site(f"{i:02}", 100.0, Battery(400.0, 200.0, 0.95, 0.01), 400, 400) for i in range(40))
FEEDER, AWAY = Feeder("f", CAP_KW, SITES, firm_cap_kw=CAP_KW), range(20)
PRICES = pack([0.01] * 4 + [0.5] * (DAY - 4)), pack([0.0] * DAY)


def changed(rows, feeder=FEEDER, **figures):
    sites = (replace(site, **figures) if row in rows else site for row, site in enumerate(feeder.sites))
    return replace(feeder, sites=tuple(sites))


def with_batteries(rows, kwh, kw):
    return changed(rows, battery=Battery(kwh, kw, 0.95, 0.01))


class Coop:
    """Farms with a steady load, and exact sums. The present hour is always the cheap one."""

    def __init__(self, load_kw=30.0):
        self.farms, self.held, self.state, self.now = [Farm.of(site) for site in SITES], {}, b"", START - 4
        self.demand_kw = load_kw * np.random.default_rng(0).lognormal(0, 0.02, (len(SITES), WEEK + 9 * DAY))
        self.caps = []

    def run(self, feeder, away=(), hours=1, has_sum=True, taken_over_with=None):
        """Only the farms that are not `away` hear their listings and the outcomes."""
        for _ in range(hours):
            self.now += 4
            outlook, present = self.outlook, {}
            for row, (farm, site) in enumerate(zip(self.farms, feeder.sites, strict=True)):
                farm.history.record(START - WEEK, *[[1], [0]] * self.demand_kw[row, : self.column + 1])
                if row not in away and site.installed:
                    farm.site, present[site.site_id] = site, farm
            weeks = {site_id: farm.history.week_before(self.now) for site_id, farm in present.items()}
            peaks = {site_id: pack(reported_peaks_kw(week, outlook)) for site_id, week in weeks.items()}
            trial = CapCheck(feeder, noise_kw=0.0).propose(self.state, outlook, peaks)
            policies = [replace(STARTING_POLICY, allowances=each) for each in trial.candidates]
            summed_kw = sum(farm.check_vector(policies, outlook) for farm in present.values())
            _, self.limit, self.state, self.result = CapCheck(taken_over_with or feeder, noise_kw=0.0).check(
                trial, trial.candidates[0], outlook, list(present) * has_sum, summed_kw if has_sum else None
            )
            self.held |= dict.fromkeys(present, self.limit)
        return self

    @property
    def outlook(self):
        return outlook_at(self.now, CAP_KW, [Prices(self.now, *PRICES, 0)], self.caps)

    @property
    def column(self):
        return self.now - START + WEEK

    def draw_kw(self, in_fallback=(), stored_kwh=0.0):
        """The feeder's draw as the last round begins."""
        return self.demand_kw[:, self.column].sum() + sum(
            farm.setpoint(self.now, stored_kwh, STARTING_POLICY, limit, self.outlook, row in in_fallback)
            for row, farm in enumerate(self.farms)
            if (limit := self.held.get(farm.site.site_id))
        )

    def reserved_kw(self):
        return unpack(self.result.terms.get("absent_charging_kw", bytes(4 * DAY)))[self.now % DAY]


@pytest.mark.parametrize(
    "after",
    [
        with_batteries(AWAY, 40, 200),
        with_batteries(AWAY, 400, 10),
        with_batteries(AWAY, 0, 0),
        changed(AWAY, import_kw=10),
    ],
    ids=["kWh", "kW", "no battery", "connection"],
)
def test_a_lower_listing_frees_nothing_that_a_cut_off_farm_still_uses(after):
    coop = Coop().run(FEEDER, hours=2).run(after, AWAY, hours=4)
    assert 0.7 * CAP_KW < coop.draw_kw(in_fallback=AWAY) <= CAP_KW


def test_the_old_battery_is_reserved_for_until_the_farm_is_back_or_its_fallback_has_lapsed():
    after = with_batteries(AWAY, 0, 0)
    back = Coop().run(FEEDER).run(after, AWAY).run(after, hours=2).run(after, AWAY)
    silent = Coop().run(FEEDER).run(after, AWAY)
    silent.now += WEEK - 12
    assert silent.run(after, AWAY).reserved_kw() > 500
    silent.now += 12
    assert silent.run(after, AWAY).reserved_kw() < 200 and back.reserved_kw() < 200


@pytest.mark.parametrize("sums_lost", [0, 2])
def test_fallbacks_from_before_and_after_a_roll_out_fit_together(sums_lost):
    after, early = replace(FEEDER, firm_cap_kw=None, uninstalled_peak_kw=480), range(10)
    before = changed(range(10, 40), after, installed=False)
    coop = Coop(load_kw=15).run(before, hours=2).run(after, early, hours=6)
    coop.run(after, early, sums_lost, has_sum=False)
    assert 0.7 * after.lowest_cap_kw < coop.draw_kw(in_fallback=range(40)) <= after.lowest_cap_kw


@pytest.mark.parametrize(("sum_before", "sum_after"), [(True, False), (False, False), (False, True)])
def test_they_fit_together_if_either_was_given_with_no_sum(sum_before, sum_after):
    after, early = replace(FEEDER, firm_cap_kw=None, uninstalled_peak_kw=480), range(10)
    before = changed(range(10, 40), after, installed=False)
    coop = Coop(load_kw=15).run(before, hours=2, has_sum=sum_before)
    coop.run(after, early, hours=6, has_sum=sum_after)
    assert 0.5 * after.lowest_cap_kw < coop.draw_kw(in_fallback=range(40)) <= after.lowest_cap_kw


@pytest.mark.parametrize("event", [{"design_rise": 0.0}, {"design_shift_h": 0.0}, {"design_shift_h": 2.0}])
def test_a_new_owner_checks_candidates_by_the_design_event_that_they_were_made_with(event):
    def limit(feeder):
        coop = Coop()
        coop.demand_kw *= 1 + np.isin(np.arange(coop.demand_kw.shape[1]) % DAY, range(14, 20))
        return coop.run(FEEDER, hours=2).run(FEEDER, range(5), taken_over_with=feeder).limit

    assert limit(replace(FEEDER, **event)) == limit(FEEDER)


def test_a_deep_cap_is_kept_from_the_first_round_that_knows_of_it():
    coop = Coop().run(FEEDER, hours=2)
    coop.caps.append(TemporaryCap(coop.now + 4, coop.now + WEEK, 500.0, 0))
    assert coop.run(FEEDER).draw_kw(stored_kwh=200.0) <= 500
