"""A farm's backup under late, frozen and wrong figures, stalls, crashes and lost disks."""

import math
import shutil
from pathlib import Path
from unittest.mock import AsyncMock

import numpy as np
import pytest
from msgspec.structs import replace
from pytest import approx

from lowmere.cli.farm_text import _now
from lowmere.core.protocol.messages import SiteConfig
from lowmere.farm.going_live import Pass
from tests.farm.rig import CHEAP_FIRST, SITE, USUAL_KW, Rig

BACKUP_KWH = 40.0
MARGIN_KWH = 50 * 375 / 3600 / 0.95 + 2  # 375 s of full discharge, and 1% of the battery
RESTARTS = ["none", "stop", "crash", "lost disk"]
either_inverter = pytest.mark.parametrize("has_reserve", [True, False], ids=["reserve", "no reserve"])


@pytest.fixture
def farm(tmp_path, monkeypatch):
    """Boots a farm with a live meter. It has no outcome, so it discharges towards its share.

    Without `has_reserve`, the check saw one that was set by hand, and someone has since taken it away.
    """

    async def boot(stored_kwh, has_reserve=True, load_kw=120.0, is_checked=True):
        monkeypatch.setattr("tests.farm.rig.SITE", replace(SITE, backup_kwh=BACKUP_KWH))
        rig = Rig(tmp_path)
        rig.load_kw, rig.stored_kwh, rig.has_reserve = load_kw, stored_kwh, has_reserve
        rig.passed = Pass("", BACKUP_KWH / 200, has_reserve) if is_checked else None
        show(rig)
        await rig.boot()
        return rig

    return boot


def show(rig, **figures):
    """From now on the inverter shows these figures, whatever the truth."""
    rig.spoil = lambda sample: sample._replace(grid_kw=sample.grid_kw + math.sin(rig.time_s) / 10, **figures)


def report_every(rig, seconds, step_kwh=1e-9):
    whole, reported = rig.spoil, {}
    rig.spoil = lambda sample: whole(sample)._replace(
        stored_kwh=reported.setdefault(rig.time_s // seconds, math.ceil(rig.stored_kwh / step_kwh) * step_kwh)
    )


async def restart(rig, how):
    if how == "stop":
        await rig.program.stop()
    if how == "lost disk":
        shutil.rmtree(rig.config.data_dir)
        Path(rig.config.data_dir).mkdir()
    if how != "none":
        await rig.boot()


async def refuse(backup_kwh):
    raise OSError("does not answer")


async def stall(rig, seconds):
    """The battery ignores every command for so long, and then only those under 2 kW."""
    until_s = rig.time_s + seconds

    async def command(battery_kw, hold_s):
        rig.battery_kw = 0.0 if rig.time_s < until_s or abs(battery_kw) < 2 else battery_kw

    rig.command = command
    await rig.run(seconds)


@pytest.mark.parametrize("how", RESTARTS)
@pytest.mark.parametrize("stored_kwh", [45.0, 70.0])
@pytest.mark.parametrize("frozen_kw", [None, 0.0, -50.0], ids=["live power", "frozen idle", "frozen running"])
async def test_an_inverters_reserve_keeps_the_backup_behind_a_frozen_gauge(farm, frozen_kw, stored_kwh, how):
    rig = await farm(stored_kwh)
    show(rig, stored_kwh=stored_kwh, **({} if frozen_kw is None else {"battery_kw": frozen_kw}))
    for run_s in (60, 60, 450, 1200, 1800):
        await rig.run(run_s)
        await restart(rig, how)
    assert rig.stored_kwh >= BACKUP_KWH
    show(rig)
    await rig.run(3000)
    assert BACKUP_KWH <= rig.stored_kwh < BACKUP_KWH + 0.2


@either_inverter
async def test_a_gateway_that_freezes_every_figure_does_not_spend_the_backup(farm, has_reserve):
    rig = await farm(BACKUP_KWH + MARGIN_KWH + 3, has_reserve)
    frozen = await rig.read()
    rig.spoil = lambda sample: frozen
    await rig.run(3900)
    assert rig.stored_kwh > BACKUP_KWH + MARGIN_KWH and "frozen" in rig.program.loop.troubles["setpoint"]


@either_inverter
@pytest.mark.parametrize("how", RESTARTS)
@pytest.mark.parametrize(("every_s", "step_kwh"), [(3, 2.0), (120, 1e-9), (297, 1e-9), (297, 2.0)])
async def test_a_late_or_coarse_gauge_does_not_spend_the_backup(farm, has_reserve, how, every_s, step_kwh):
    rig = await farm(52.3, has_reserve)
    report_every(rig, every_s, step_kwh)
    rig.time_s += 600  # With little of the interval left, the last of the charge goes quickly.
    for run_s in (60, 90, 90, 60, 1800):
        await rig.run(run_s)
        assert has_reserve or "battery" not in rig.program.loop.troubles
        await restart(rig, how)
    assert BACKUP_KWH <= rig.stored_kwh < BACKUP_KWH + 0.2 + (0 if has_reserve else MARGIN_KWH)


@pytest.mark.parametrize("stored_kwh", [48.0, 55.0, 70.0, 200.0])
async def test_with_no_reserve_a_stuck_gauge_stops_the_discharge_until_it_moves(farm, stored_kwh):
    rig = await farm(stored_kwh, has_reserve=False)
    show(rig, stored_kwh=stored_kwh)
    await rig.run(4 * 3600 if stored_kwh > 100 else 3600)
    assert rig.stored_kwh >= BACKUP_KWH and rig.battery_kw == 0
    assert "its charge is stuck" in rig.program.loop.troubles["battery"]
    rig.stored_kwh = 80.0
    show(rig)
    await rig.run(30)
    assert rig.battery_kw < -40 and not rig.program.loop.troubles


@pytest.mark.parametrize("how", RESTARTS)
async def test_with_no_reserve_restarts_behind_a_stuck_gauge_keep_the_backup(farm, how):
    rig = await farm(55.0, has_reserve=False)
    show(rig, stored_kwh=55.0)
    for _ in range(4):
        await rig.run(900)
        await restart(rig, how)
    assert rig.stored_kwh >= BACKUP_KWH


@pytest.mark.parametrize("how", ["stop", "crash"])
async def test_with_no_reserve_restarts_behind_a_flickering_gauge_keep_the_backup(farm, how):
    rig = await farm(55.0, has_reserve=False)
    for turn in range(28):
        show(rig, stored_kwh=55.0 + 2 * (turn % 2))
        await rig.run(120)
        await restart(rig, "none" if turn % 7 else how)
    assert rig.stored_kwh >= BACKUP_KWH


async def test_with_no_reserve_a_dead_gauge_that_wanders_keeps_the_backup(farm):
    rig = await farm(55.0, has_reserve=False)
    for turn in range(24):
        show(rig, stored_kwh=55.0 + 2 * (turn % 3))
        await rig.run(120)
    assert rig.stored_kwh >= BACKUP_KWH


@pytest.mark.parametrize("flicker_kwh", [0.1, -0.1, 2.0])
async def test_with_no_reserve_a_stuck_gauge_that_flickers_keeps_the_backup(farm, flicker_kwh):
    rig = await farm(55.0, has_reserve=False)
    for turn in range(24):
        show(rig, stored_kwh=55.0 + flicker_kwh * (turn % 2))
        await rig.run(120)
    assert rig.stored_kwh >= BACKUP_KWH and "its charge is stuck" in rig.program.loop.troubles["battery"]


async def test_with_no_reserve_an_inverter_whose_figures_both_freeze_keeps_its_backup(farm):
    rig = await farm(55.0, has_reserve=False)
    show(rig, battery_kw=0.0, stored_kwh=55.0)
    await rig.run(2700)
    assert rig.stored_kwh >= BACKUP_KWH


@pytest.mark.parametrize("stored_kwh", [48.0, 55.0, 200.0])
@pytest.mark.parametrize("power", [{}, {"battery_kw": 0.0}], ids=["live power", "frozen power"])
async def test_a_gauge_that_sticks_in_use_leaves_enough_for_a_lost_disk(farm, stored_kwh, power, caplog):
    rig = await farm(stored_kwh, has_reserve=False)
    await rig.run(30)
    show(rig, stored_kwh=rig.stored_kwh, **power)
    await rig.run(3600)
    assert "its charge is stuck" in caplog.text or (power and "its power is frozen" in caplog.text)
    await restart(rig, "lost disk")
    await rig.run(1800)
    for _ in range(20 * bool(power)):  # A frozen power figure slows the discharge to a trickle.
        if "its charge is stuck" not in rig.program.loop.troubles["battery"]:
            await rig.run(3600)
    assert rig.stored_kwh >= BACKUP_KWH and rig.battery_kw == 0
    assert "its charge is stuck" in rig.program.loop.troubles["battery"]


async def test_many_crashes_behind_frozen_figures_share_one_trial(farm):
    rig = await farm(70.0, has_reserve=False)
    show(rig, battery_kw=0.0, stored_kwh=70.0)
    for _ in range(40):
        await rig.run(30)
        await restart(rig, "crash")
    assert 66.5 < rig.stored_kwh < 69


async def test_commands_that_seem_to_fail_count_against_a_frozen_gauge(farm):
    rig = await farm(55.0, has_reserve=False)
    show(rig, battery_kw=0.0, stored_kwh=55.0)

    async def obey_in_silence(battery_kw, hold_s):
        rig.battery_kw = battery_kw
        raise OSError("does not answer")

    rig.command = obey_in_silence
    await rig.run(2700)
    assert 50 < rig.stored_kwh < 55


async def test_a_stall_that_ends_behind_frozen_figures_does_not_spend_the_backup(farm):
    rig = await farm(55.0, has_reserve=False)
    show(rig, battery_kw=0.0, stored_kwh=55.0)
    await stall(rig, 900)
    await rig.run(2700)
    assert 50 < rig.stored_kwh < 55


async def test_a_full_battery_whose_stall_looks_like_a_frozen_gauge_runs_after_the_next_charge(farm):
    rig = await farm(SITE.battery.kwh, has_reserve=False)
    await stall(rig, 1095)
    rig.load_kw += 40  # just as if the battery had stopped
    await stall(rig, 3600 - rig.time_s % 3600)
    assert set(rig.program.loop.troubles) == {"setpoint"}
    rig.load_kw = USUAL_KW
    rig.publish(2)
    await stall(rig, 3600)
    rig.publish(3, prices=0.4 - CHEAP_FIRST)
    await rig.run(300, load_kw=120.0)
    assert rig.battery_kw < -40 and not rig.program.loop.troubles


@either_inverter
@pytest.mark.parametrize("how", RESTARTS)
async def test_a_stall_is_reported_and_the_battery_runs_as_soon_as_it_ends(farm, has_reserve, how):
    rig = await farm(70.0, has_reserve)
    await stall(rig, 3600)
    await restart(rig, how)
    await stall(rig, 60)
    for _ in range(30):
        await stall(rig, 60)
        assert set(rig.program.loop.troubles) == {"setpoint"}
    await rig.run(30)
    assert rig.battery_kw == -SITE.battery.kw and not rig.program.loop.troubles


@either_inverter
async def test_a_battery_that_stalled_close_to_its_backup_discharges_once_it_can(farm, has_reserve):
    rig = await farm(stored_kwh := BACKUP_KWH + 1 + (0 if has_reserve else MARGIN_KWH), has_reserve)
    await stall(rig, 2700)
    await rig.run(1800)
    assert rig.stored_kwh < stored_kwh - 0.1


@either_inverter
@pytest.mark.parametrize("wrong_kw", [-30_000, -450, 450, 6553.5])
async def test_a_wrong_figure_for_the_batterys_power_leaves_no_trace(farm, has_reserve, wrong_kw):
    rig = await farm(45.0 + (0 if has_reserve else MARGIN_KWH), has_reserve)
    await rig.run(30)
    show(rig, battery_kw=wrong_kw)
    await rig.run(60)
    show(rig)
    await rig.run(30)
    assert rig.battery_kw < -10 and not rig.program.loop.troubles


@pytest.mark.parametrize("down_s", [0, 6 * 3600])
@pytest.mark.parametrize("every_s", [3, 290])
async def test_a_battery_just_above_its_reserve_keeps_the_share_through_crashes(farm, every_s, down_s):
    rig = await farm(BACKUP_KWH + 3, load_kw=SITE.share_kw + 10)
    report_every(rig, every_s)
    rig.time_s += 600
    for _ in range(3):
        await rig.run(90)
        rig.time_s += down_s
        await rig.boot()
    assert np.mean(rig.draws_kw) <= SITE.share_kw + 0.5


async def test_the_margin_is_kept_from_when_the_inverter_stops_confirming_its_reserve(farm):
    rig = await farm(BACKUP_KWH + 5)
    await rig.run(3)
    assert "confirms a reserve of 40 kWh" in "".join(_now(await rig.program.describe()))
    confirm, rig.set_reserve = rig.set_reserve, refuse
    await rig.run(63)
    assert rig.battery_kw == 0 and "7.5 kWh more are left unused" in "".join(
        _now(await rig.program.describe())
    )
    rig.set_reserve = confirm
    await rig.run(63)
    assert rig.battery_kw < 0


async def test_a_margin_is_not_refilled_at_any_price_and_leaves_a_full_battery_full(farm):
    rig = await farm(BACKUP_KWH + 1, has_reserve=False, load_kw=USUAL_KW)
    rig.publish(prices=0.4 - CHEAP_FIRST)
    await rig.run(30)
    assert rig.battery_kw == 0
    rig.stored_kwh = SITE.battery.kwh
    rig.publish(2)
    await rig.run(30)
    assert rig.battery_kw <= 0


@either_inverter
async def test_a_backup_of_the_whole_battery_fills_it_and_is_released_afterwards(tmp_path, has_reserve):
    rig = Rig(tmp_path)
    rig.stored_kwh, rig.has_reserve, rig.reserve_kwh = 100.0, has_reserve, 12.0
    show(rig)
    await rig.boot()
    await rig.run(3)
    assert rig.reserve_kwh == 12, "with no backup, the farmer's own setting stays"
    rig.program.round_client.hear(SiteConfig(replace(SITE, backup_kwh=SITE.battery.kwh), 0, 1))
    for round in range(1, 5):
        rig.publish(round, prices=0.4 - CHEAP_FIRST)
        await rig.run(3600)
    assert rig.stored_kwh == approx(SITE.battery.kwh, abs=0.01)
    status = await rig.program.describe()
    assert "no battery" not in status.limit.why and all(
        math.isfinite(step.battery_kw) for step in status.plan
    )
    rig.program.round_client.hear(SiteConfig(SITE, 5, 2))
    confirm, rig.set_reserve = rig.set_reserve, refuse
    await rig.run(3)
    rig.set_reserve = confirm
    await rig.run(63)
    assert rig.reserve_kwh == (0 if has_reserve else 12)


async def test_many_crashes_behind_frozen_figures_spend_nothing_with_no_known_reserve(farm):
    rig = await farm(70.0, has_reserve=False, is_checked=False)
    show(rig, battery_kw=0.0, stored_kwh=70.0)
    for _ in range(40):
        await rig.run(30)
        await restart(rig, "crash")
    assert rig.stored_kwh == 70


async def test_commands_that_seem_to_fail_spend_nothing_with_no_known_reserve(farm):
    rig = await farm(55.0, has_reserve=False, is_checked=False)
    show(rig, battery_kw=0.0, stored_kwh=55.0)

    async def obey_in_silence(battery_kw, hold_s):
        rig.battery_kw = battery_kw
        raise OSError("does not answer")

    rig.command = obey_in_silence
    await rig.run(2700)
    assert rig.stored_kwh == 55


async def test_a_backup_that_is_raised_past_a_reserve_set_by_hand_stops_the_discharge_and_says_why(farm):
    rig = await farm(150.0, has_reserve=False)
    await rig.run(30)
    assert rig.battery_kw < -40
    rig.program.round_client.hear(SiteConfig(replace(SITE, backup_kwh=60.0), 0, 1))
    await rig.run(30)
    assert rig.battery_kw == 0 and "only 40 kWh of a backup of 60" in rig.program.loop.troubles["battery"]


async def test_a_reserve_that_no_check_has_tried_is_not_believed_from_its_register(farm):
    rig = await farm(150.0)
    rig.passed = Pass("")  # as when the farm had no backup
    await rig.boot()
    await rig.run(30)
    assert rig.battery_kw == 0 and "farm check" in rig.program.loop.troubles["battery"]


async def test_a_reserve_that_the_inverter_reports_too_low_stops_the_discharge_until_it_is_raised(farm):
    rig = await farm(150.0)
    for reported_kwh in 10.0, BACKUP_KWH, 0.0, BACKUP_KWH:
        rig.set_reserve = AsyncMock(return_value=reported_kwh)
        await rig.run(90)
        assert (rig.battery_kw < 0) == (not rig.program.loop.troubles) == (reported_kwh == BACKUP_KWH)


@pytest.mark.parametrize("true_kwh", [90.0, 150.0, 185.0, 200.0])
async def test_a_count_that_is_far_too_low_mends_itself_in_two_cycles(farm, true_kwh):
    rig = await farm(45.0, has_reserve=False, load_kw=USUAL_KW)
    await rig.run(30)
    rig.stored_kwh = true_kwh  # as when its gauge is recalibrated
    for hour in range(14):
        is_cheap = hour % 7 < 4
        rig.publish(hour + 1, prices=CHEAP_FIRST if is_cheap else 0.4 - CHEAP_FIRST)
        await rig.run(3600, load_kw=USUAL_KW if is_cheap else 120.0)
    assert BACKUP_KWH <= rig.stored_kwh < BACKUP_KWH + 2 * MARGIN_KWH and not rig.program.loop.troubles


async def test_a_higher_reserve_outlasts_an_old_disk_until_an_owner_confirms_the_listing(farm):
    rig = await farm(105.0)
    rig.program.round_client.hear(SiteConfig(replace(SITE, backup_kwh=100.0), 0, 1))
    await rig.run(3)
    await restart(rig, "lost disk")
    await rig.run(600)
    assert rig.reserve_kwh == 100 <= rig.stored_kwh <= 102 and not rig.program.loop.troubles
    rig.program.round_client.hear(SiteConfig(replace(SITE, backup_kwh=BACKUP_KWH), 0, 2))
    await rig.run(90)
    assert rig.reserve_kwh == BACKUP_KWH and rig.battery_kw < 0


async def test_a_charge_taken_while_the_gateway_was_silent_is_used(farm):
    rig = await farm(41.0, has_reserve=False)
    await rig.run(30)
    show(rig, battery_kw=math.nan, stored_kwh=41.0)
    await rig.run(1800)
    rig.stored_kwh = 64.0
    show(rig)
    await rig.run(30)
    assert rig.battery_kw < -40
