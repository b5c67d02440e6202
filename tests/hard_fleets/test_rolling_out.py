"""Feeders on which most sites are not installed yet, through the real farm and round machines."""

from dataclasses import replace as changed

import pytest
from msgspec.structs import replace

from lowmere.lab.fleet.synthetic import generate
from tests.hard_fleets.cases import Case, at
from tests.hard_fleets.test_hard_fleets import Result
from tests.staged import staged

pytestmark = pytest.mark.slow


def rolling_out(meter=False, states_peak=True):
    return Case(staged(generate(60, days=11, seed=1, meter=meter), 24, states_peak)).batteries(2)


@pytest.mark.parametrize("states_peak", [True, False])
def test_every_round_publishes_and_a_meter_frees_what_the_figure_holds_back(states_peak, tmp_path):
    """With neither a figure nor meters, the other sites' connections take all the room."""
    blind = Result(rolling_out(False, states_peak), tmp_path / "blind", must_charge=states_peak)
    metered = Result(rolling_out(True, states_peak), tmp_path / "metered")
    for result in blind, metered:
        assert result.published == 1 and not any(row["alarms"] for row in result.rounds)
        assert not result.battery_kw[24:].any()
    assert metered.battery_kw[:, -96:].sum(0).max() > 1.3 * blind.battery_kw[:, -96:].sum(0).max()


def test_the_design_event_raises_the_uninstalled_sites_load_too(tmp_path):
    Result(rolling_out().cheap(16, 21, 0.05).weather(at(2), demand=1.2, sun=0.1), tmp_path)


def test_meters_hold_the_cap_with_a_figure_that_is_too_low(tmp_path):
    case = rolling_out(meter=True)
    (feeder,) = case.fleet.feeders
    feeder = replace(feeder, uninstalled_peak_kw=feeder.uninstalled_peak_kw / 3)
    case.fleet = changed(case.fleet, feeders=(feeder,))
    assert Result(case, tmp_path).published == 1
