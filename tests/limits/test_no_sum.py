"""A round with no sum must allow for what silent farms still charge (RND-10)."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.alarms import AlarmKind
from lowmere.core.grid.arrays import pack, unpack
from lowmere.core.grid.site import DAY, Battery, Feeder, Site
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.limits.check import CapCheck
from lowmere.core.limits.scales import DAY_PARTS
from lowmere.core.limits.state import dump_state, load_state

NOW, CAP_KW, LOAD_KW, KWH = 20_000 * DAY, 3000.0, 20.0, 400.0
SITES = tuple(Site(f"{i:02}", 200.0, Battery(KWH, KWH, 0.95, 0), 600, 600) for i in range(14))
FEEDER = Feeder("f", CAP_KW, SITES)


def decided(state, hearing, cap_kw=CAP_KW):
    prices, cap_check = pack(np.full(3 * DAY, 0.1)), CapCheck(FEEDER)
    outlook = RoundInputs(NOW, NOW - DAY, prices, prices, CAP_KW, pack(np.full(DAY, cap_kw)))
    trial = cap_check.propose(
        state, outlook, {s.site_id: pack([LOAD_KW] * DAY_PARTS) for s in SITES[:hearing]}
    )
    return cap_check.check(trial, trial.candidates[0], outlook, (), None)


def holding(fallback):
    """All farms have reported, and may hold this fallback allowance from the day before."""
    state = load_state(decided(b"", len(SITES)).state)
    fallbacks = {NOW // DAY - 1: pack(np.full(DAY, fallback))}
    return dump_state(replace(state, allowances=(), daily_fallbacks=fallbacks))


def draw_kw(limit, hearing, fallback):
    own_kw = unpack(limit.allowance).clip(0) * KWH - unpack(limit.required_discharge) * LOAD_KW
    return len(SITES) * LOAD_KW + hearing * own_kw + (len(SITES) - hearing) * fallback * KWH


@pytest.mark.parametrize("hearing", [4, 5])
def test_farms_that_hear_charge_only_what_silent_ones_leave(hearing):
    found = decided(holding(0.6), hearing)
    assert unpack(found.limit.allowance).min() > 0
    assert draw_kw(found.limit, hearing, 0.6).max() <= CAP_KW


def test_they_discharge_for_silent_farms_under_a_cut_which_is_shown_and_pages():
    found = decided(holding(0.125), 7, cap_kw=550)
    assert draw_kw(found.limit, 7, 0.125).max() <= 550
    assert unpack(found.result.terms["absent_charging_kw"]) == pytest.approx(7 * 0.125 * KWH)
    assert [alarm.kind for alarm in found.result.alarms] == [AlarmKind.TEMPORARY_CAP_UNCHECKED]


@pytest.mark.parametrize("hearing", [0, 7])
def test_silent_farms_that_hold_no_more_than_their_part_cost_the_others_nothing(hearing):
    assert decided(holding(0.125), hearing).limit == decided(holding(0.125), len(SITES)).limit


@pytest.mark.parametrize("hearing", [0, 7])
def test_more_than_their_part_of_the_firm_cap_costs_the_others_only_their_fallback(hearing):
    limit, usual = (decided(holding(0.3), each).limit for each in (hearing, len(SITES)))
    assert replace(limit, fallback_allowance=usual.fallback_allowance) == usual
    if hearing:
        charging_kw = hearing * KWH * (0.3 + unpack(limit.fallback_allowance).clip(0))
        assert len(SITES) * LOAD_KW + charging_kw.max() <= FEEDER.lowest_cap_kw
