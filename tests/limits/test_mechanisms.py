"""Each mechanism of the check, on the load that it is there for, and again with it switched off."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY, Battery, Feeder, Site
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.limits import check, seen, settings
from lowmere.core.limits.check import CapCheck
from lowmere.core.limits.fleet_bounds import Roster
from lowmere.core.limits.peaks import reported_peaks_kw
from lowmere.core.limits.worst_case import CheckVector
from lowmere.core.protocol.farm.local import envelope_of
from lowmere.core.protocol.policy import STARTING_POLICY
from tests.one_farm import Farm

START, HOURS = 20_000 * DAY, 8
NOW = 7 * DAY + 4 * (HOURS - 1)  # of the last round, as a column of the traces: 07:00
SLOTS = np.arange(9 * DAY) % DAY
FLAT_KW = np.full(9 * DAY, 20.0)
MILKING_KW = 10 + 25 * np.exp(-(((SLOTS - 72) / 5) ** 2))
NO_EVENT = {"design_rise": 0.0, "design_shift_h": 0.0}

on_and_off = pytest.mark.parametrize("is_on", [True, False], ids=["on", "off"])


@pytest.fixture
def none_hidden(monkeypatch):
    """The largest farm's draw would hide the loss of another part of the one-off term."""
    monkeypatch.setattr(Roster, "most_hidden_kw", lambda *_: 0.0)


@pytest.fixture
def no_one_off(monkeypatch, none_hidden):
    """That term would hide the loss of a small one."""
    monkeypatch.setattr(settings, "ONE_OFF_FARMS", 0.0)
    monkeypatch.setattr(settings, "LEAST_ONE_OFF", 0.0)


def traces(load_kw, farms=200, spread=0.01):
    return load_kw * np.random.default_rng(0).lognormal(-(spread**2) / 2, spread, (farms, len(load_kw)))


class Checked:
    """A feeder after HOURS rounds with exact sums. Every `nth` farm has a battery, and a 50 kW share."""

    def __init__(self, demand_kw, nth=4, absent=(), last_cap=1.0, **stated):
        self.cap_kw, self.demand_kw = 50.0 * len(demand_kw), demand_kw
        sizes = [nth * (row % nth == 0) for row in range(len(demand_kw))]
        sites = [Site(f"{i:03}", 50.0, Battery(150.0 * n, 60.0 * n, 0.95, 0)) for i, n in enumerate(sizes)]
        self.farms, state = [Farm.of(site) for site in sites], b""
        cap_check = CapCheck(Feeder("f", self.cap_kw, tuple(sites), **stated), noise_kw=0.0)
        present = [farm for row, farm in enumerate(self.farms) if row not in absent]
        for end in range(7 * DAY, NOW + 1, 4):
            self.limit_before = self.limit if state else None
            caps_kw = np.full(DAY, self.cap_kw * (last_cap if end == NOW else 1.0))
            outlook = RoundInputs(START + end, START, b"", b"", self.cap_kw, pack(caps_kw))
            for farm, kw in zip(self.farms, demand_kw, strict=True):
                farm.history.record(START, kw[:end], np.zeros(end))
            weeks = {farm.site.site_id: farm.history.week_before(outlook.now) for farm in self.farms}
            peaks = {site_id: pack(reported_peaks_kw(week, outlook)) for site_id, week in weeks.items()}
            trial = cap_check.propose(state, outlook, peaks)
            policies = [replace(STARTING_POLICY, allowances=each) for each in trial.candidates]
            summed_kw = sum(farm.check_vector(policies, outlook) for farm in present)
            ids = [farm.site.site_id for farm in present]
            _, self.limit, state, _ = cap_check.check(trial, trial.candidates[0], outlook, ids, summed_kw)

    def draws(self, real_kw=None, stale=()):
        """The coming day's load and draw as parts of the cap, with batteries that are never full."""
        real_kw, draw_kw = (self.demand_kw if real_kw is None else real_kw)[:, NOW : NOW + DAY], 0.0
        for row, (farm, kw) in enumerate(zip(self.farms, real_kw, strict=True)):
            limit, week = (
                self.limit_before if row in stale else self.limit,
                farm.history.week_before(START + NOW),
            )
            envelope = envelope_of(farm, week, START + NOW, STARTING_POLICY, limit, False)
            limit_kw = envelope.import_limit_kw - (kw - envelope.back_off_from_kw).clip(0)
            draw_kw = draw_kw + kw + (limit_kw - kw).clip(0, farm.site.battery.kw)
        return real_kw.sum(0) / self.cap_kw, draw_kw / self.cap_kw

    def breaches(self, real_kw=None, stale=(), cap=1.0):
        load, draw = self.draws(real_kw, stale)
        assert (draw - load).max() > 0.05, "a fleet that never charges proves nothing"
        return bool((draw > np.maximum(load, cap) + 1e-9).any())


@on_and_off
def test_the_design_event_covers_a_rise_in_all_demand(is_on):
    demand_kw = traces(FLAT_KW)
    assert Checked(demand_kw, **({} if is_on else NO_EVENT)).breaches(1.25 * demand_kw) != is_on


@pytest.mark.parametrize("shift", [4, -4], ids=["late", "early"])
@on_and_off
def test_each_slot_finds_the_shift_of_routine_that_adds_most(is_on, shift, monkeypatch):
    if not is_on:
        monkeypatch.setattr(check, "_rival_shifts", lambda state, now: state.worst_shifts())
    demand_kw = traces(MILKING_KW)
    assert Checked(demand_kw).breaches(1.25 * np.roll(demand_kw, shift, 1)) != is_on


@on_and_off
@pytest.mark.usefixtures("no_one_off")
def test_the_spread_covers_farms_own_differences_from_day_to_day(is_on, monkeypatch):
    if not is_on:
        monkeypatch.setattr(settings, "SPREAD_SIGMAS", 0.0)
        monkeypatch.setattr(settings, "WORST_DAY_SIGMAS", 0.0)
    assert Checked(traces(FLAT_KW, spread=0.5), **NO_EVENT).breaches() != is_on


@on_and_off
def test_the_last_hours_miss_covers_a_rise_that_goes_on_beyond_the_design_event(is_on, monkeypatch):
    if not is_on:
        above = CheckVector.above_mean_kw
        monkeypatch.setattr(
            CheckVector, "above_mean_kw", lambda *given: above(*given) * np.c_[[1, 0]][:, None]
        )
        in_event, but_today = CheckVector.each_event_adds_kw, np.arange(8)[:, None] < 7
        monkeypatch.setattr(CheckVector, "each_event_adds_kw", lambda *given: in_event(*given) * but_today)
    demand_kw = traces(FLAT_KW)
    demand_kw[:, NOW - 4 : NOW] *= 1.25
    demand_kw[:, NOW : NOW + 4] *= 1.5
    assert Checked(demand_kw).breaches() != is_on


@on_and_off
def test_a_miss_is_remembered_at_its_time_of_day(is_on, monkeypatch):
    if not is_on:
        monkeypatch.setattr(seen, "with_sum", lambda state, *_: state)
    demand_kw = traces(FLAT_KW)
    demand_kw[:, (np.arange(9 * DAY) >= 7 * DAY) & (SLOTS >= 8) & (SLOTS < 12)] *= 1.6
    assert Checked(demand_kw).breaches() != is_on


@on_and_off
@pytest.mark.usefixtures("none_hidden")
def test_a_small_feeder_keeps_room_for_a_load_that_the_week_never_showed(is_on, monkeypatch):
    if not is_on:
        monkeypatch.setattr(settings, "ONE_OFF_FARMS", 0.0)
    demand_kw = traces(FLAT_KW, farms=8)
    demand_kw[1, NOW + 2] *= 3.5
    assert Checked(demand_kw).breaches() != is_on


@on_and_off
@pytest.mark.usefixtures("none_hidden")
def test_a_large_feeder_keeps_room_for_one_large_farm(is_on, monkeypatch):
    if not is_on:
        monkeypatch.setattr(settings, "LEAST_ONE_OFF", 0.0)
    demand_kw = traces(FLAT_KW)
    demand_kw[1, NOW + 2] += 200
    assert Checked(demand_kw, **NO_EVENT).breaches() != is_on


@on_and_off
def test_the_safety_setting_widens_the_margin(is_on):
    demand_kw = traces(FLAT_KW)
    assert Checked(demand_kw, safety=1.5 if is_on else 1.0).breaches(1.4 * demand_kw) != is_on


@on_and_off
def test_the_design_event_counts_for_absent_farms_too(is_on, monkeypatch):
    if not is_on:
        whole = check.absent_terms
        monkeypatch.setattr(check, "absent_terms", lambda *given: whole(*given[:3], 0.0, 0, *given[5:]))
    demand_kw = traces(FLAT_KW)
    absent = [row for row in range(200) if row % 4]
    assert Checked(demand_kw, absent=absent).breaches(1.25 * demand_kw) != is_on


@on_and_off
@pytest.mark.usefixtures("no_one_off")
def test_absent_farms_have_a_spread_too(is_on, monkeypatch):
    if not is_on:
        monkeypatch.setattr(settings, "ABSENT_SPREAD", 0.0)
    demand_kw = traces(FLAT_KW)
    absent = [row for row in range(200) if row % 4]
    demand_kw[absent[:8], NOW + 2] *= 2.2
    assert Checked(demand_kw, absent=absent, **NO_EVENT).breaches() != is_on


@on_and_off
@pytest.mark.usefixtures("no_one_off")
def test_room_is_kept_for_checked_farms_that_miss_a_lower_allowance(is_on, monkeypatch):
    if not is_on:
        monkeypatch.setattr(settings, "MISSING_THE_OUTCOME", 0.0)
    feeder = Checked(traces(FLAT_KW), nth=1, last_cap=0.7, **NO_EVENT)
    assert feeder.breaches(stale=range(16), cap=0.7) != is_on


@pytest.mark.parametrize(("name", "off"), [("MOST_LIFT", 0.0), ("BACK_OFF_FROM", 1e9)])
def test_the_limits_shape_leaves_more_room_to_charge_after_milking(name, off, monkeypatch):
    def charging():
        """Farms milk at different times, so a late routine moves load from one to another."""
        demand_kw = np.array(
            [np.roll(kw, row % 9) for row, kw in enumerate(traces(1.5 * MILKING_KW, spread=0.1))]
        )
        load, draw = Checked(demand_kw, nth=1).draws()
        return (draw - load)[76 - NOW % DAY : 84 - NOW % DAY].sum()

    with_it = charging()
    monkeypatch.setattr(settings, name, off)
    assert with_it > 1.03 * charging()


def test_the_last_hours_rise_costs_little_where_the_limits_absorb_it():
    def draw(rise):
        demand_kw = traces(FLAT_KW)
        demand_kw[:, NOW - 4 :] *= rise
        feeder = Checked(demand_kw, nth=1)
        assert not feeder.breaches()
        return feeder.draws()[1][:4].mean()

    assert draw(1.25) > draw(1.0) - 0.01


def test_a_rise_that_goes_on_after_a_late_milking_causes_no_breach():
    demand_kw = traces(FLAT_KW + 25 * ((SLOTS >= 20) & (SLOTS < 24)))
    demand_kw[:, NOW - 4 : NOW] *= 2.9
    demand_kw[:, NOW:] *= 1.25
    assert not Checked(demand_kw, nth=1).breaches()


def test_the_spread_is_on_top_of_the_design_event():
    demand_kw = traces(FLAT_KW, spread=0.5)
    assert not Checked(demand_kw, design_shift_h=0.0).breaches(1.28 * demand_kw)
