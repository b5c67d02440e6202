"""The simulated feeder meters, from a fleet's `meters` column and a faults file."""

import json
from dataclasses import replace as changed

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.time import INTERVAL_S
from lowmere.lab.fleet.faults import read_faults
from lowmere.lab.fleet.folder import read_fleet, write_fleet
from lowmere.lab.fleet.synthetic import generate
from lowmere.lab.plant.feeder_load import STEP_S, FeederLoad
from lowmere.lab.plant.feeder_meter import SimulatedMeters
from lowmere.runtime.tables.cells import BadInput

FLEET = generate(8, days=8, meter=True)
LOAD_KW = 100.0


def readings_kw(folder, *events):
    """Meter x step, in the first interval."""
    (folder / "faults.json").write_text(json.dumps({"meter": {"bias": 0, "delay_s": 5}, "events": events}))
    faults = read_faults(folder / "faults.json", FLEET, None)
    meters = SimulatedMeters(FLEET.feeders[0], faults, FeederLoad("f", 0, 0, np.full(4, LOAD_KW)))
    return np.array([[kw for *_, kw in meters.read(now_s, 0.0)] for now_s in range(0, INTERVAL_S, STEP_S)]).T


def test_there_are_two_by_default_and_each_has_noise_of_its_own(tmp_path):
    first, second = readings_kw(tmp_path)
    assert [first.std(), second.std()] == pytest.approx([1, 1], abs=0.2)
    assert abs(np.corrcoef(first, second)[0, 1]) < 0.3


@pytest.mark.parametrize("every", [False, True])
@pytest.mark.parametrize(("how", "gain"), [("half", 0.5), ("low", 0.85), ("lost_phase", 2 / 3), ("high", 9)])
def test_an_event_hits_the_first_meter_or_all(tmp_path, how, gain, every):
    read_kw = readings_kw(tmp_path, {"round": 1, "do": "meter", "how": how, "all": every})
    assert read_kw.mean(1) / LOAD_KW == pytest.approx([gain, gain if every else 1], rel=0.005)


def test_the_load_steps_once_by_the_change_to_the_next_interval_and_keeps_its_mean():
    means_kw = np.array([100.0, 160.0, 130.0, 40.0, 40.0])
    load = FeederLoad("f", 0, 0, means_kw)
    idle_kw = np.reshape([load.idle_kw(now_s) for now_s in range(0, 5 * INTERVAL_S, STEP_S)], (5, -1))
    assert idle_kw.mean(1) == pytest.approx(means_kw)
    assert idle_kw[:, -1] - idle_kw[:, 0] == pytest.approx([60, -30, -90, 0, 0])
    assert np.count_nonzero(np.diff(idle_kw), axis=1).tolist() == [1, 1, 1, 0, 0]


def test_the_meters_column_is_kept_and_checked(tmp_path):
    write_fleet(changed(FLEET, feeders=(replace(FLEET.feeders[0], meters=1),)), tmp_path)
    assert read_fleet(tmp_path).feeders[0].meters == 1
    (tmp_path / "feeders.csv").write_text("feeder_id,cap_kw,meters\nnorth,900,0\n")
    with pytest.raises(BadInput, match="meters: found 0; expected a whole number"):
        read_fleet(tmp_path)
