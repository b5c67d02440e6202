"""Real farms whose batteries stop following the signal without the owner's hearing of it (SIG-4)."""

import math

import pytest

from tests.live_loop import battery_plant
from tests.live_loop.battery_plant import FARMS, Plant


def meter_is_silent(patch, farms):
    for farm in farms:
        patch.setattr(farm, "spoil", lambda sample: sample._replace(grid_kw=math.nan))


def commands_fail(patch, farms):
    async def fail(battery_kw, hold_s):
        raise OSError("no answer")

    for farm in farms:
        patch.setattr(farm, "command", fail)


def signals_are_lost(patch, farms):
    for farm in farms:
        patch.setattr(farm.program.round_client, "hear", lambda message: None)


async def draws_after(tmp_path, monkeypatch, fault, stopped, seconds):
    monkeypatch.setattr(battery_plant, "MACHINES", ())  # so that only the batteries move the draw
    plant = await Plant.start(tmp_path, [1] * FARMS)
    assert (await plant.run(70))[-10:].max() < 1
    with monkeypatch.context() as patch:
        fault(patch, list(plant.farms.values())[:stopped])
        await plant.run(seconds)
    return await plant.run(100)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("fault", "stopped", "seconds"),
    [
        (meter_is_silent, 7, 7),
        (meter_is_silent, 7, 40),
        (meter_is_silent, 10, 20),
        (commands_fail, 7, 40),
        (signals_are_lost, 7, 50),
    ],
)
async def test_they_start_within_a_meters_error_of_the_cap(tmp_path, monkeypatch, fault, stopped, seconds):
    draws = await draws_after(tmp_path, monkeypatch, fault, stopped, seconds)
    assert draws.max() < 1.01 and draws[-20:].mean() > 0.95
