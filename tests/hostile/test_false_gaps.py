"""A farm that adds its whole connection to the sum, and says that it has withheld or lost its week."""

import numpy as np
from msgspec.structs import replace

from lowmere.core.grid.history import WEEK
from lowmere.core.grid.site import DAY
from lowmere.core.limits.gaps import Gaps
from lowmere.core.protocol.owner.round_config import RoundConfig
from tests.open_bugs import still_open
from tests.protocol.world import FIRST, SETTINGS, World

LIAR = "farm-03"
WITHHELD, LOST = Gaps(bytes([255] * DAY)), Gaps(b"", bytes([7] * DAY), FIRST)


def with_a_liar(told: Gaps = LOST) -> World:
    world = World(import_kw=200, export_kw=0)
    liar = world.farms[LIAR]
    liar.battery.history.record(FIRST - WEEK, np.full(WEEK, 200.0), np.zeros(WEEK))
    assert world.play(1).version
    liar.round._gaps = lambda *_: told
    return world


def test_withheld_time_counts_only_as_far_as_the_summed_days_leave_it_possible():
    assert with_a_liar(WITHHELD).play(2).version


@still_open("a farm that falsely tells of gaps counts twice until it is overruled")
def test_a_farm_whose_whole_connection_fits_stops_no_round():
    assert with_a_liar().play(2).version


def test_a_farm_that_would_count_twice_is_pointed_out_and_counts_once_when_overruled():
    world = with_a_liar()
    refused = world.play(2)
    assert not refused.version and any(LIAR in alarm.text for alarm in refused.verdict.alarms)
    world.terms = RoundConfig.of(SETTINGS, replace(world.terms.feeder, overruled=(LIAR,)))
    assert world.play(3).version


def test_an_overruled_farm_whose_pump_was_off_stays_in_the_sum():
    world = World()
    world.farms[LIAR].battery.history.record(FIRST - DAY, *np.zeros((2, 4)))
    world.terms = RoundConfig.of(SETTINGS, replace(world.terms.feeder, overruled=(LIAR,)))
    assert LIAR in world.play(1).checked


def test_an_overruled_farm_with_a_gap_stays_in_a_sum_that_needs_it():
    world = World(8)
    world.farms[LIAR].battery.history.record(FIRST - WEEK, *np.full((2, DAY), np.nan))
    world.terms = RoundConfig.of(SETTINGS, replace(world.terms.feeder, overruled=(LIAR,)))
    assert world.play(1).version
