"""Farms and batteries that stop beside unchecked load, and then all start again together (SIG-4)."""

import numpy as np
import pytest

from tests.live_loop.feeder_model import FeederModel
from tests.live_loop.test_changes import fills_the_feeder_without_passing_the_cap, night


def load_rises(feeder):
    feeder.other_kw += 150.0


MEANWHILE = {
    "briefly": (id, 5),
    "for long": (id, 300),
    "for over a round": (id, 4000),
    "a new owner": (lambda feeder: feeder.change_owner(), 15),
    "three new owners": (lambda feeder: [feeder.change_owner().run(20) for _ in range(3)], 15),
    "more award": (lambda feeder: feeder.decide(award_kw=900.0), 5),
    "more load": (load_rises, 60),
}


@pytest.mark.parametrize("stopped", [3, 13, 20])
@pytest.mark.parametrize("meanwhile", MEANWHILE)
@pytest.mark.parametrize("how", ["is_off", "is_stalled", "is_cut_off", "is_deaf"])
def test_farms_that_return_take_only_the_headroom(stopped, meanwhile, how):
    feeder, (change, away_s) = night(award_kw=580.0), MEANWHILE[meanwhile]
    feeder.run(200)
    getattr(feeder, how)[:stopped] = True
    feeder.run(40)
    change(feeder)
    feeder.run(away_s)
    if how == "is_off":
        feeder.boot(slice(stopped))
    getattr(feeder, how)[:] = False
    if stopped == 20 and change is load_rises:
        feeder.run(12)  # No battery has heard of that load, until the next signal.
    fills_the_feeder_without_passing_the_cap(feeder)


@pytest.mark.parametrize("stalled_s", [2, 5, 9, 12, 25, 60])
@pytest.mark.parametrize("into_s", range(0, 10, 3))
@pytest.mark.parametrize("meters", [(), ("main", "second")], ids=["live sum", "meters"])
def test_batteries_that_stall_unseen_start_again_under_the_cap(stalled_s, into_s, meters):
    feeder = night() if meters else FeederModel(meters=())
    feeder.run(200 + into_s)
    feeder.is_stalled[:13] = True
    feeder.run(stalled_s)
    feeder.is_stalled[:] = False
    assert feeder.run(60).max() < 1


@pytest.mark.parametrize("delay_s", [15, 30])
def test_slow_batteries_that_return_take_only_the_headroom(delay_s):
    feeder = night(delay_s=delay_s, response_s=delay_s + 5)
    feeder.run(300)
    feeder.is_off[:13] = True
    feeder.run(200)
    feeder.boot(slice(13))
    fills_the_feeder_without_passing_the_cap(feeder, 200)


def test_the_room_of_farms_that_have_gone_is_used_by_the_others():
    feeder = night(award_kw=1100.0)
    feeder.run(200)
    feeder.is_off[:10] = True
    assert feeder.run(120)[-60:].min() > 0.97


@pytest.mark.parametrize("away_s", [3, 12])
def test_farms_that_keep_reconnecting_cost_the_feeder_next_to_nothing(away_s):
    feeder, draws = night(), []
    feeder.run(200)
    for turn in range(30):
        feeder.is_cut_off[:] = np.arange(20) % 5 == turn % 5
        draws += [*feeder.run(away_s)]
    assert np.mean(draws) > 0.97 and max(draws) < 1


def test_charging_goes_on_while_farms_find_a_new_owner():
    feeder = night()
    feeder.run(201)
    feeder.is_cut_off[:] = True
    draws = [*feeder.change_owner().run(10)]
    feeder.is_cut_off[:] = False
    assert min(*draws, *feeder.run(60)) > 0.95
