"""For how long a battery that is asked for little or nothing is said to ignore its commands."""

import pytest

from tests.farm.rig import CHEAP_FIRST, Rig
from tests.farm.test_cross_check import spoilt
from tests.farm.test_doubts import ramp
from tests.open_bugs import still_open


async def shown(rig, seconds, load_kw):
    """At each sample, whether the battery is said to ignore its commands."""
    found = []
    for _ in range(seconds // 3):
        await rig.run(3, load_kw)
        found.append("setpoint" in rig.program.loop.troubles)
    return found


@pytest.fixture
async def rig(tmp_path):
    """A farm whose full battery carries any load, and so rests while there is none."""
    spoilt(made := Rig(tmp_path))
    made.load_kw, made.stored_kwh = 20.0, 200.0
    await made.boot()
    made.publish(allowance=0.0, prices=0.4 - CHEAP_FIRST)
    return made


@pytest.mark.parametrize("is_mended", [False, True])
async def test_a_stall_is_not_shown_while_the_battery_rests_and_is_back_with_an_unanswered_command(
    rig, is_mended
):
    await rig.run(60)
    ramp(rig, 0)
    rig.battery_kw = 0.0
    assert all((await shown(rig, 300, 20))[-60:])
    assert not any((await shown(rig, 300, 0))[-55:])
    if is_mended:
        ramp(rig, 100)
    assert set((await shown(rig, 120, 20))[0 if is_mended else 10 :]) == {not is_mended}


async def test_a_battery_that_has_rested_since_it_stalled_is_said_to_be_untested_until_it_moves(rig):
    await rig.run(60)
    ramp(rig, 0)
    rig.battery_kw = 0.0
    await rig.run(300, 20)
    await rig.run(1200, 0)
    assert "not been tested since its fault" in (await rig.program.describe()).remark
    ramp(rig, 100)
    await rig.run(60, 20)
    assert "tested" not in (await rig.program.describe()).remark


@still_open("an idle battery that has been mended gives the same figures as one that has not")
async def test_a_battery_that_ran_too_hard_and_was_mended_is_not_shown_as_faulty_while_it_rests(rig):
    await rig.run(60)
    ramp(rig, 0)
    await rig.run(150, 0)
    ramp(rig, 100)
    assert not (await shown(rig, 300, 0))[-1]


async def test_a_battery_that_ran_too_hard_is_shown_until_it_obeys_a_command_too_small_to_end_its_trial(rig):
    await rig.run(60)
    ramp(rig, 0)
    assert all((await shown(rig, 150, 0))[-20:])
    ramp(rig, 100)
    assert all(await shown(rig, 300, 0)), "an idle battery shows nothing"
    assert not any((await shown(rig, 60, 1))[-10:]) and rig.program.loop.battery.health.is_faulty


async def test_a_late_battery_that_resumes_the_last_command_that_it_took_is_not_accused(rig):
    async def refuse(battery_kw, hold_s):
        raise OSError("refused")

    await rig.run(60)
    held_kw, rig.command, rig.battery_kw = rig.battery_kw, refuse, 0.0
    await rig.run(300, load_kw=0)
    ramp(rig, 0)
    await rig.run(3)
    rig.battery_kw = held_kw  # Its timer is renewed, and the new setpoint has yet to arrive.
    assert held_kw < -15 and not any(await shown(rig, 15, 0))
    assert (await shown(rig, 60, 0))[-1], "but it must answer in time"
