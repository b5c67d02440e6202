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
CHECKED = Pass("", BACKUP_KWH / 200, is_reserve_read=True)
RESTARTS = ["none", "stop", "crash", "lost disk"]


@pytest.fixture
def farm(tmp_path, monkeypatch):
    """Boots a farm with a live meter. It has no outcome, so it discharges towards its share."""

    async def boot(stored_kwh, load_kw=120.0, has_reserve=True, passed=CHECKED):
        monkeypatch.setattr("tests.farm.rig.SITE", replace(SITE, backup_kwh=BACKUP_KWH))
        rig = Rig(tmp_path)
        rig.load_kw, rig.stored_kwh, rig.has_reserve = load_kw, stored_kwh, has_reserve
        rig.passed = passed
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


async def refuse(*backup_kwh):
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


async def test_a_gateway_that_freezes_every_figure_does_not_spend_the_backup(farm):
    rig = await farm(BACKUP_KWH + 10)
    frozen = await rig.read()
    rig.spoil = lambda sample: frozen
    await rig.run(3900)
    assert rig.stored_kwh > BACKUP_KWH + 7 and "frozen" in rig.program.loop.troubles["setpoint"]


@pytest.mark.parametrize("how", RESTARTS)
@pytest.mark.parametrize(("every_s", "step_kwh"), [(3, 2.0), (120, 1e-9), (297, 1e-9), (297, 2.0)])
async def test_a_late_or_coarse_gauge_does_not_spend_the_backup(farm, how, every_s, step_kwh):
    rig = await farm(52.3)
    report_every(rig, every_s, step_kwh)
    rig.time_s += 600  # With little of the interval left, the last of the charge goes quickly.
    for run_s in (60, 90, 90, 60, 1800):
        await rig.run(run_s)
        await restart(rig, how)
    assert BACKUP_KWH <= rig.stored_kwh < BACKUP_KWH + 0.2


@pytest.mark.parametrize("how", RESTARTS)
@pytest.mark.parametrize("gauge", ["sound", "stuck", "too high", "wandering"])
@pytest.mark.parametrize(
    "reserve", ["set by hand", "never checked", "taken away", "lowered", "silent", "of a simulated battery"]
)
async def test_a_backup_with_no_reserve_read_back_is_never_discharged_whatever_the_gauge_shows(
    farm, reserve, gauge, how
):
    passes = {"set by hand": Pass("", 0.2), "never checked": Pass(""), "of a simulated battery": None}
    rig = await farm(55.0, has_reserve=False, passed=passes.get(reserve, CHECKED))
    rig.set_reserve = {"lowered": AsyncMock(return_value=10.0), "silent": refuse}.get(
        reserve, rig.set_reserve
    )
    for turn in range(4):
        shown_kwh = {"sound": 55.0, "stuck": 70.0, "too high": 95.0 - turn, "wandering": 55.0 + 2 * turn}
        show(rig, stored_kwh=shown_kwh[gauge])
        await rig.run(30)
        assert "so it does not discharge" in rig.program.loop.troubles["battery"]
        await restart(rig, how)
    assert rig.stored_kwh == 55


@pytest.mark.parametrize("flicker_kwh", [0.0, 0.1, -0.1, 2.0])
@pytest.mark.parametrize("stored_kwh", [70.0, 200.0])
async def test_a_gauge_that_sticks_in_use_is_reported_within_an_hour_and_until_it_moves(
    farm, stored_kwh, flicker_kwh
):
    rig = await farm(stored_kwh)
    await rig.run(30)
    stuck_kwh = rig.stored_kwh - 2
    for turn in range(30 if stored_kwh > 100 else 15):
        show(rig, stored_kwh=stuck_kwh + flicker_kwh * (turn % 2))
        await rig.run(120)
    assert rig.stored_kwh >= BACKUP_KWH and "its charge is stuck" in rig.program.loop.troubles["battery"]
    show(rig)
    await rig.run(30)
    assert not rig.program.loop.troubles


async def test_a_disk_with_an_earlier_releases_count_of_the_charge_opens_and_discharges(farm):
    rig = await farm(200.0)
    count = '{"kwh":40.0,"figure_kwh":200.0,"clock_s":1728000000.0,"first_kwh":200.0,"proved_kwh":40.0}'
    Path(rig.config.data_dir, "charge-count").write_text(count)
    Path(rig.config.data_dir, "discharge-lease").write_text("[200.0, 20.0, 40.0]")
    await rig.boot()
    await rig.run(30)
    assert rig.battery_kw < -40 and not rig.program.loop.troubles


@pytest.mark.parametrize("how", RESTARTS)
async def test_a_stall_is_reported_and_the_battery_runs_as_soon_as_it_ends(farm, how):
    rig = await farm(70.0)
    await stall(rig, 3600)
    await restart(rig, how)
    await stall(rig, 60)
    for _ in range(30):
        await stall(rig, 60)
        assert set(rig.program.loop.troubles) == {"setpoint"}
    await rig.run(30)
    assert rig.battery_kw == -SITE.battery.kw and not rig.program.loop.troubles


async def test_a_battery_that_stalled_close_to_its_backup_discharges_once_it_can(farm):
    rig = await farm(stored_kwh := BACKUP_KWH + 1)
    await stall(rig, 2700)
    await rig.run(1800)
    assert rig.stored_kwh < stored_kwh - 0.1


@pytest.mark.parametrize("wrong_kw", [-30_000, -450, 450, 6553.5])
async def test_a_wrong_figure_for_the_batterys_power_leaves_no_trace(farm, wrong_kw):
    rig = await farm(45.0)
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


async def test_discharge_outlasts_a_lost_report_of_the_reserve_and_stops_after_two_minutes_with_none(farm):
    rig = await farm(150.0)
    await rig.run(3)
    assert "confirms a reserve of 40 kWh" in "".join(_now(await rig.program.describe()))
    confirm, rig.set_reserve = rig.set_reserve, refuse
    await rig.run(90)
    assert rig.battery_kw < -40 and not rig.program.loop.troubles
    await rig.run(27)
    assert rig.battery_kw == 0 and "reports no reserve" in rig.program.loop.troubles["battery"]
    rig.set_reserve = confirm
    await rig.run(18)
    assert rig.battery_kw < 0 and not rig.program.loop.troubles


async def test_a_charge_that_may_not_be_discharged_is_not_refilled_at_any_price(farm):
    rig = await farm(BACKUP_KWH + 1, USUAL_KW, has_reserve=False)
    rig.publish(prices=0.4 - CHEAP_FIRST)
    await rig.run(30)
    assert rig.battery_kw == 0


@pytest.mark.parametrize("has_reserve", [True, False], ids=["reserve", "no reserve"])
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


async def test_a_backup_that_is_raised_past_a_reserve_that_can_only_be_read_stops_the_discharge(farm):
    rig = await farm(150.0)
    rig.set_reserve = AsyncMock(return_value=BACKUP_KWH)
    await rig.run(30)
    assert rig.battery_kw < -40
    rig.program.round_client.hear(SiteConfig(replace(SITE, backup_kwh=60.0), 0, 1))
    await rig.run(30)
    assert rig.battery_kw == 0 and "only 40 kWh for a backup of 60" in rig.program.loop.troubles["battery"]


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
    rig = await farm(41.0)
    await rig.run(30)
    show(rig, battery_kw=math.nan, stored_kwh=41.0)
    await rig.run(1800)
    rig.stored_kwh = 64.0
    show(rig)
    await rig.run(30)
    assert rig.battery_kw < -40
