"""Each of the regulator's smaller mechanisms, on the case that it is there for."""

import pytest

from lowmere.core.limits import settings
from lowmere.core.live.regulator import PERIOD_S, Regulator
from tests.live_loop.test_slow_batteries import feeder_of

CAP_KW, SPAN_KW = 1000.0, 500.0

on_and_off = pytest.mark.parametrize("is_on", [True, False], ids=["on", "off"])


def level_after(regulator, now_s, draw_kw, idle_kw, so_far=(0.0, 0.0)):
    return regulator.next_level(now_s, (now_s, draw_kw), so_far, CAP_KW, SPAN_KW, idle_kw)


def test_a_sudden_load_is_not_answered_by_taking_back_charging_that_nobody_uses():
    regulator = Regulator(PERIOD_S, 1.0)
    assert level_after(regulator, 0.0, 900.0, idle_kw=800.0) == 1
    assert level_after(regulator, PERIOD_S, 1200.0, idle_kw=800.0) < 0


@on_and_off
def test_a_low_gain_keeps_under_the_cap_when_batteries_take_twice_what_is_expected(is_on, monkeypatch):
    if not is_on:
        monkeypatch.setattr(settings, "GAIN", 1.0)
    regulator, draws_kw = Regulator(PERIOD_S, 0.0), [500.0]
    for step in range(20):
        draws_kw.append(500 + 2 * SPAN_KW * level_after(regulator, step * PERIOD_S, draws_kw[-1], 500.0))
    assert (max(draws_kw) <= CAP_KW) == is_on


@on_and_off
def test_a_small_excess_is_not_chased_with_discharge_as_the_interval_ends(is_on, monkeypatch):
    if not is_on:
        monkeypatch.setattr(settings, "LEAST_LEFT_S", 1.0)
    level = level_after(Regulator(PERIOD_S, 0.5), 898.0, 980.0, 730.0, so_far=(898.0, 985.0))
    assert (level > 0) == is_on


@on_and_off
def test_a_few_slow_batteries_among_many_do_not_slow_the_loop(is_on, monkeypatch):
    if not is_on:
        monkeypatch.setattr(settings, "SLOW_BATTERIES", 0.0)
    assert (feeder_of([40] * 3 + [5] * 47).allowed_s == 5) == is_on
