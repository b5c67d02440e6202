"""Batteries that stop following the level without the owner's hearing of it, and start again (SIG-4)."""

import math

import pytest

from tests.farm.rig import Rig
from tests.farm.test_signal import BOLD_KW, hear, signed, under_a_bold_version
from tests.live_loop import battery_plant
from tests.live_loop.battery_plant import FARMS, PhysicalRig, Plant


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


async def obey(rig, level, seconds):
    for _ in range(seconds // 3):
        hear(rig, signed(rig, level))
        await rig.run(3)
    return rig.battery_kw / (level * BOLD_KW)


@pytest.fixture
async def rig(tmp_path):
    await under_a_bold_version(rig := Rig(tmp_path))
    await obey(rig, 0.4, 24)
    return rig


async def stop(rig, monkeypatch, level, seconds=9):
    with monkeypatch.context() as patch:
        meter_is_silent(patch, [rig])
        await obey(rig, level, seconds)


async def test_one_whose_level_has_risen_takes_two_minutes(rig, monkeypatch):
    await stop(rig, monkeypatch, 0.9)
    assert 0 < await obey(rig, 0.9, 3) < 0.05
    assert await obey(rig, 0.9, 60) == pytest.approx(0.54, abs=0.03)
    assert await obey(rig, 0.9, 60) == pytest.approx(1, abs=0.02)


async def test_one_whose_level_has_not_starts_at_once_and_follows_it_back_up(rig, monkeypatch):
    await stop(rig, monkeypatch, 0.1)
    assert [await obey(rig, level, 3) for level in (0.1, 0.4)] == pytest.approx([1, 1], abs=0.02)


async def test_so_does_one_whose_level_comes_back_down_since_the_owner_keeps_its_room(rig, monkeypatch):
    await stop(rig, monkeypatch, 0.9)
    assert max([await obey(rig, level, 3) for level in (0.9, 0.8, 0.7, 0.6)]) < 0.2
    assert await obey(rig, 0.4, 3) == pytest.approx(1, abs=0.02)


async def test_the_ramp_waits_until_a_cut_can_have_shown(rig, monkeypatch):
    await stop(rig, monkeypatch, 0.9)
    await obey(rig, 0.9, 30)
    cut = await obey(rig, 0.8, 3)
    assert await obey(rig, 0.8, 12) == pytest.approx(cut, abs=0.005)
    assert await obey(rig, 0.8, 12) > cut + 0.05


async def test_a_meter_that_keeps_missing_samples_does_not_keep_it_slow(rig, monkeypatch):
    for _ in range(25):
        await stop(rig, monkeypatch, 1.0, seconds=3)
        part = await obey(rig, 1.0, 6)
    assert part > 0.95


async def test_a_lapse_does_not_release_what_it_has_yet_to_take(rig, monkeypatch):
    await stop(rig, monkeypatch, 0.9, seconds=90)
    await obey(rig, 0.9, 3)
    await rig.run(24)
    reached_kw = rig.battery_kw
    await rig.run(60)
    assert rig.battery_kw <= reached_kw < 0.3 * BOLD_KW


async def test_one_that_answers_late_does_not_ramp(tmp_path, monkeypatch):
    await under_a_bold_version(farm := PhysicalRig(tmp_path, delay_s=30))
    for level, faulty, seconds in (0.4, [], 90), (0.9, [farm], 30), (0.9, [], 6):
        with monkeypatch.context() as patch:
            meter_is_silent(patch, faulty)
            for _ in range(seconds):
                hear(farm, signed(farm, level))
                await farm.second()
    assert farm.commands[-1][0] > BOLD_KW / 2
