"""A meter that lies, meters that only seem to, and troubles that must reach the status."""

import asyncio
import math
from collections import deque
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace
from pytest import approx

from lowmere.core.control.battery_response import BatteryResponse
from lowmere.core.control.gauge import Gauge
from lowmere.core.grid.samples import DeviceSample
from lowmere.core.protocol.messages import SUM_FORMAT, Check, FallBack, MaskedShare, SiteConfig
from lowmere.core.protocol.policy import STARTING_POLICY
from lowmere.core.protocol.summing import outlook_digest
from lowmere.core.secagg.keepers import GROUPS
from lowmere.core.secagg.mask_keys import mask_public_key, sign_card
from lowmere.farm.app import FarmApp
from lowmere.farm.gauge_file import GaugeFile
from lowmere.farm.state_file import StateFile
from tests.farm.rig import CEILING_KW, CHEAP_FIRST, KEYS, NOW, SITE, USUAL_KW, Rig
from tests.farm.test_loop import troubles
from tests.open_bugs import still_open

KEEPERS = tuple(
    (sign_card(KEYS.enrolment, f"keeper-{each}", "feeder", mask_public_key(bytes([each + 9] * 32))),)
    for each in range(GROUPS)
)


@pytest.fixture
async def rig(tmp_path):
    made = Rig(tmp_path)
    await made.boot()
    made.publish()
    return made


def fall_back(rig: Rig, load_kw: float) -> None:
    rig.load_kw, rig.stored_kwh = load_kw, 200
    rig.publish(2, prices=np.where(np.arange(96) < 30, 0.1, 0.3))
    rig.program.round_client.hear(FallBack(2))


def ramp(rig: Rig, kw_per_sample: float) -> None:
    async def command(battery_kw, hold_s):
        rig.battery_kw += np.clip(battery_kw - rig.battery_kw, -kw_per_sample, kw_per_sample)

    rig.command = command


def coarse(sample):
    return sample._replace(grid_kw=round(sample.grid_kw))


def late(field: str, samples: int):
    figures = deque(maxlen=samples + 1)

    def spoil(sample):
        figures.append(getattr(sample, field))
        return coarse(sample._replace(**{field: figures[0]}))

    return spoil


async def alarms(rig: Rig, seconds: int) -> int:
    count = 0
    for _ in range(seconds // 3):
        await rig.run(3)
        count += bool(rig.program.loop.troubles)
    return count


@pytest.mark.parametrize("prices", [CHEAP_FIRST, 0.4 - CHEAP_FIRST], ids=["charging", "discharging"])
@pytest.mark.parametrize("kw_per_sample", [100, 3])
async def test_a_meter_that_freezes_under_a_running_battery_idles_it_until_it_thaws(
    rig, prices, kw_per_sample
):
    rig.stored_kwh = 100
    rig.publish(2, prices=prices)
    ramp(rig, kw_per_sample)
    await rig.run(60)
    whole, frozen_kw = rig.spoil, rig.draws_kw[-1]
    assert abs(rig.battery_kw) > 15
    rig.spoil = lambda sample: sample._replace(grid_kw=frozen_kw)
    await rig.run(900, load_kw=120)
    assert set(rig.draws_kw[-270:]) == {120} and "stuck" in (await troubles(rig))["meter"]
    rig.spoil, rig.load_kw = whole, USUAL_KW + 1
    await rig.run(6)
    assert rig.battery_kw and not await troubles(rig)


@pytest.mark.parametrize(
    ("spoil", "kw_per_sample", "least"),
    [
        (lambda: coarse, 100, 0.98),
        (lambda: coarse, 0.5, 0.95),
        (lambda: late("grid_kw", 2), 100, 0.9),
        (lambda: late("battery_kw", 2), 100, 0.9),
        (lambda: late("grid_kw", 4), 100, 0.9),
        (lambda: late("battery_kw", 4), 100, 0.9),
    ],
    ids=["coarse", "slow battery", "late meter", "late battery", "very late meter", "very late battery"],
)
async def test_a_steady_load_raises_no_alarm_and_costs_little_charging(rig, spoil, kw_per_sample, least):
    rig.spoil = spoil()
    ramp(rig, kw_per_sample)
    assert await alarms(rig, 900) == 0
    assert np.mean(rig.draws_kw) <= CEILING_KW + 0.1
    assert np.mean(rig.draws_kw[100:]) - USUAL_KW > least * (CEILING_KW - USUAL_KW)


async def test_a_battery_that_stops_by_itself_is_reported_as_that_and_casts_no_doubt_on_the_meter(rig):
    rig.spoil = late("battery_kw", 2)
    await rig.run(60)
    ramp(rig, 0)
    rig.battery_kw = 0.0  # full, by its own reckoning
    found = []
    for _ in range(100):
        await rig.run(3)
        found.append(set(rig.program.loop.troubles))
    assert set().union(*found) == found[-1] == {"setpoint"}
    await rig.run(6, load_kw=USUAL_KW - 1)  # Until the meter moves, these are a frozen gateway's figures too.
    assert CEILING_KW - USUAL_KW - 0.1 <= rig.program.loop.command.setpoint_kw <= CEILING_KW - USUAL_KW + 1.1
    assert set(rig.program.loop.troubles) == {"setpoint"}


async def test_a_gateway_that_freezes_every_figure_of_an_idle_battery_does_not_let_it_charge_blind(rig):
    whole, frozen = rig.spoil, await rig.read()
    rig.spoil = lambda sample: frozen
    await rig.run(900, load_kw=120)
    assert max(rig.draws_kw) > 120 and set(rig.draws_kw[30:]) == {120}
    assert "frozen" in (await troubles(rig))["setpoint"]
    rig.spoil, rig.load_kw = whole, USUAL_KW + 1
    await rig.run(9)
    assert rig.battery_kw and not await troubles(rig)


async def test_nor_when_its_meter_is_missing_now_and_then(rig):
    frozen = await rig.read()
    rig.spoil = lambda sample: frozen._replace(grid_kw=math.nan) if rig.time_s % 60 == 30 else frozen
    await rig.run(900, load_kw=120)
    assert set(rig.draws_kw[30:]) == {120}


@pytest.mark.parametrize("is_meter_live", [False, True])
async def test_nor_spend_its_backup(tmp_path, monkeypatch, is_meter_live):
    monkeypatch.setattr("tests.farm.rig.SITE", replace(SITE, backup_kwh=40.0))
    rig = Rig(tmp_path)
    await rig.boot()
    rig.load_kw, rig.stored_kwh = 120, 45.0  # With no outcome it is in fallback, and discharges.
    frozen = await rig.read()
    if is_meter_live:
        rig.spoil = lambda sample: frozen._replace(grid_kw=sample.grid_kw + math.sin(rig.time_s) / 10)
    else:
        rig.spoil = lambda sample: frozen
    await rig.run(300)
    assert is_meter_live or "frozen" in (await troubles(rig))["setpoint"]
    await rig.run(3600)
    assert 40 <= rig.stored_kwh < 45


@pytest.mark.parametrize("is_clean", [True, False])
async def test_a_restart_behind_frozen_figures_does_not_spend_the_backup(tmp_path, monkeypatch, is_clean):
    monkeypatch.setattr("tests.farm.rig.SITE", replace(SITE, backup_kwh=40.0))
    rig = Rig(tmp_path)
    rig.load_kw, rig.stored_kwh = 120, 45.0
    frozen = await rig.read()
    rig.spoil = lambda sample: frozen._replace(grid_kw=sample.grid_kw + math.sin(rig.time_s) / 10)
    for _ in range(2):
        await rig.boot()
        await rig.run(1800)
        if is_clean:
            await rig.program.loop.stop()
    assert 39.99 <= rig.stored_kwh < 45  # The seconds between the last sample and a stop are not counted.


@pytest.mark.parametrize(("gauge_kwh", "within_s"), [(49.99, 30), (50.0, 330)], ids=["reports", "is due"])
async def test_a_restart_in_a_stall_does_not_outlast_the_gauges_next_report(
    tmp_path, monkeypatch, gauge_kwh, within_s
):
    async def ignore(battery_kw, hold_s):
        pass

    monkeypatch.setattr("tests.farm.rig.SITE", replace(SITE, backup_kwh=40.0))
    rig = Rig(tmp_path)
    rig.load_kw, rig.stored_kwh = 120, 50.0
    rig.spoil = lambda sample: sample._replace(grid_kw=sample.grid_kw + math.sin(rig.time_s) / 10)
    obey, rig.command = rig.command, ignore
    await rig.boot()
    await rig.run(2700)
    await rig.program.loop.stop()
    await rig.boot()
    rig.command = obey
    rig.spoil = lambda sample: sample._replace(battery_kw=sample.battery_kw + 0.01, stored_kwh=gauge_kwh)
    await rig.run(within_s)
    assert rig.battery_kw < -20


async def test_a_battery_that_stalled_under_a_command_to_discharge_does_so_once_it_can(tmp_path, monkeypatch):
    async def command(battery_kw, hold_s):
        rig.battery_kw = 0.0 if is_stalled or abs(battery_kw) < 2 else battery_kw

    monkeypatch.setattr("tests.farm.rig.SITE", replace(SITE, backup_kwh=40.0))
    rig, is_stalled = Rig(tmp_path), True
    rig.load_kw, rig.stored_kwh, rig.command = 120, 50.0, command
    rig.spoil = lambda sample: sample._replace(grid_kw=sample.grid_kw + math.sin(rig.time_s) / 10)
    await rig.boot()
    await rig.run(2700)
    is_stalled = False
    await rig.run(300)
    assert rig.battery_kw < 0


def inverter_farm(tmp_path, monkeypatch, stored_kwh: float) -> Rig:
    """A farm in fallback that is far over its share, with a live meter and a backup of 40 kWh."""
    monkeypatch.setattr("tests.farm.rig.SITE", replace(SITE, backup_kwh=40.0))
    rig = Rig(tmp_path)
    rig.load_kw, rig.stored_kwh = 120, stored_kwh
    rig.spoil = lambda sample: sample._replace(grid_kw=sample.grid_kw + math.sin(rig.time_s) / 10)
    return rig


async def stall(rig: Rig, seconds: float) -> None:
    """The battery ignores every command for so long, and then only those under 2 kW."""
    until_s = rig.time_s + seconds

    async def command(battery_kw, hold_s):
        rig.battery_kw = 0.0 if rig.time_s < until_s or abs(battery_kw) < 2 else battery_kw

    rig.command = command
    await rig.run(seconds)


@pytest.mark.parametrize("sound_s", [0, 60], ids=["frozen idle", "frozen running"])
@pytest.mark.parametrize("runs_s", [[1200], [60] * 8])
async def test_crashes_behind_frozen_figures_far_above_the_backup_do_not_spend_it(
    tmp_path, monkeypatch, sound_s, runs_s
):
    rig = inverter_farm(tmp_path, monkeypatch, 70.0)
    await rig.boot()
    await rig.run(sound_s)
    whole, frozen = rig.spoil, await rig.read()
    rig.spoil = lambda sample: frozen._replace(grid_kw=whole(sample).grid_kw)
    for run_s in runs_s:
        await rig.run(run_s)
        await rig.boot()
    await rig.run(3000)
    assert rig.stored_kwh >= 40
    rig.spoil = whole
    await rig.run(3000)
    assert 40 <= rig.stored_kwh < 40.2


@still_open("only the disk knew what it had given")
async def test_a_restart_without_its_count_behind_frozen_figures_does_not_spend_the_backup(
    tmp_path, monkeypatch
):
    rig = inverter_farm(tmp_path, monkeypatch, 50.0)
    whole = rig.spoil
    rig.spoil = lambda sample: whole(sample)._replace(battery_kw=0.0, stored_kwh=50.0)
    await rig.boot()
    await rig.run(900)
    await rig.program.loop.stop()
    Path(rig.config.data_dir, "gauge.json").write_bytes(b"")
    await rig.boot()
    await rig.run(1800)
    assert rig.stored_kwh >= 40


@pytest.mark.parametrize("restart", [None, "stop", "crash"])
@pytest.mark.parametrize("restart_s", [0, 60], ids=["frozen", "thawed"])
async def test_a_power_figure_that_thaws_before_the_gauge_does_not_spend_the_backup(
    tmp_path, monkeypatch, restart, restart_s
):
    rig = inverter_farm(tmp_path, monkeypatch, 50.0)
    whole = rig.spoil
    rig.spoil = lambda sample: whole(sample)._replace(battery_kw=0.0, stored_kwh=50.0)
    await rig.boot()
    await rig.run(2400)
    rig.spoil = lambda sample: whole(sample)._replace(battery_kw=sample.battery_kw - 0.1, stored_kwh=50.0)
    await rig.run(restart_s)
    if restart == "stop":
        await rig.program.loop.stop()
    if restart:
        await rig.boot()
    await rig.run(300 - restart_s)
    rig.spoil = whole
    await rig.run(1800)
    assert 40 <= rig.stored_kwh < 40.2


@pytest.mark.parametrize("has_crashed", [False, True])
async def test_a_long_stall_is_reported_throughout_and_its_end_is_found(tmp_path, monkeypatch, has_crashed):
    rig = inverter_farm(tmp_path, monkeypatch, 70.0)
    await rig.boot()
    await stall(rig, 3600)
    if has_crashed:
        await rig.boot()
    await stall(rig, 3)
    for _ in range(60):
        await stall(rig, 60)
        assert set(rig.program.loop.troubles) == {"setpoint"}
    await rig.run(720)  # a tenth of the stall
    assert rig.battery_kw == -SITE.battery.kw and not rig.program.loop.troubles


@still_open("a stall that outlasts the charge for probes")
async def test_a_battery_that_stalled_close_to_its_backup_discharges_once_it_can(tmp_path, monkeypatch):
    rig = inverter_farm(tmp_path, monkeypatch, 41.0)
    await rig.boot()
    await stall(rig, 2700)
    await rig.run(1800)
    assert rig.stored_kwh < 40.9


async def test_a_pause_of_the_controller_is_not_taken_for_frozen_figures(rig):
    rig.spoil = coarse
    await rig.run(3)
    assert rig.battery_kw > 0
    rig.time_s, rig.battery_kw = rig.time_s + 120, 0.0  # Its one command ran out unseen.
    await rig.run(9)
    assert rig.battery_kw > 0


async def test_a_full_battery_that_refuses_behind_a_steady_meter_raises_no_alarm_and_still_discharges(rig):
    rig.stored_kwh, rig.spoil = 0.92 * SITE.battery.kwh, coarse
    ramp(rig, 0)
    assert await alarms(rig, 900) == 0
    rig.publish(2, prices=0.4 - CHEAP_FIRST)
    await rig.run(6)
    assert rig.program.loop.command.setpoint_kw < -15


async def test_a_trickle_that_a_coarse_meter_cannot_show_goes_on(rig):
    rig.publish(2, allowance=0.002)
    rig.spoil = coarse
    assert await alarms(rig, 300) == 0 and min(rig.draws_kw) > USUAL_KW


@still_open("a stuck meter behind a trickle")
async def test_a_trickle_stops_behind_a_meter_that_is_stuck(rig):
    rig.publish(2, allowance=0.002)
    await rig.run(30)
    frozen_kw = rig.draws_kw[-1]
    rig.spoil = lambda sample: sample._replace(grid_kw=frozen_kw)
    await rig.run(300, load_kw=120)
    assert rig.battery_kw == 0


@pytest.mark.parametrize(
    "wild", [{"grid_kw": -30_000}, {"grid_kw": -2000}, {"grid_kw": 30_000}, {"solar_kw": 9000}]
)
async def test_one_wild_sample_is_shown_and_spoils_neither_the_interval_nor_the_logbook(rig, wild):
    fall_back(rig, 45)
    await rig.run(60)
    whole, rig.spoil = rig.spoil, lambda sample: sample._replace(**wild)
    await rig.run(3)
    assert rig.battery_kw == 0 and set(await troubles(rig)) == {"meter"}
    rig.spoil = whole
    await rig.run(840)
    assert np.mean(rig.draws_kw[:300]) == approx(SITE.share_kw, abs=0.1) and not await troubles(rig)
    assert rig.logbook.readings(NOW + 4, NOW + 5) == {NOW + 4: approx((45, 0))}  # round 2's first interval


async def test_an_impossible_figure_for_the_batterys_power_does_not_count_it_empty(tmp_path, monkeypatch):
    rig = inverter_farm(tmp_path, monkeypatch, 70.0)
    await rig.boot()
    await rig.run(30, load_kw=USUAL_KW)
    await rig.run(900)
    whole, rig.spoil = rig.spoil, lambda sample: sample._replace(battery_kw=-30_000)
    await rig.run(3)
    rig.spoil = whole
    await rig.run(300, load_kw=120)
    assert rig.battery_kw == -SITE.battery.kw


@pytest.mark.parametrize("is_stopped", [False, True])
async def test_nor_does_one_that_lasts(tmp_path, monkeypatch, is_stopped):
    rig = inverter_farm(tmp_path, monkeypatch, 70.0)
    await rig.boot()
    await rig.run(30)
    whole, rig.spoil = rig.spoil, lambda sample: whole(sample)._replace(battery_kw=6553.5)
    await rig.run(30)
    rig.spoil = whole
    if is_stopped:
        await rig.run(3)
        await rig.program.loop.stop()
        await rig.boot()
    await rig.run(30)
    assert rig.battery_kw == -SITE.battery.kw and not rig.program.loop.troubles


@still_open("a wrong figure for the battery's power is not an impossible one")
async def test_nor_does_one_that_is_wrong_but_possible(tmp_path, monkeypatch):
    rig = inverter_farm(tmp_path, monkeypatch, 45.0)
    await rig.boot()
    await rig.run(30)
    whole, rig.spoil = rig.spoil, lambda sample: whole(sample)._replace(battery_kw=9 * SITE.battery.kw)
    await rig.run(60)
    rig.spoil = whole
    await rig.run(30)
    assert rig.battery_kw < -10  # With sound figures it gives 19 kW.


async def test_a_count_that_awaits_the_gauge_still_ends_after_a_restart(tmp_path, monkeypatch):
    rig = inverter_farm(tmp_path, monkeypatch, 41.0)
    await rig.boot()
    await stall(rig, 2700)
    whole, rig.spoil = rig.spoil, lambda sample: whole(sample)._replace(battery_kw=sample.battery_kw + 0.01)
    await rig.run(30)
    await rig.program.loop.stop()
    await rig.boot()
    await rig.run(300)
    assert rig.stored_kwh == 41
    await rig.run(900)
    assert 40 <= rig.stored_kwh < 40.5


@pytest.mark.parametrize("stop_s", [None, 0, 60, 600])
async def test_a_crash_while_only_the_gauge_is_frozen_does_not_spend_the_backup(
    tmp_path, monkeypatch, stop_s
):
    rig = inverter_farm(tmp_path, monkeypatch, 46.0)
    whole, rig.spoil = rig.spoil, lambda sample: whole(sample)._replace(stored_kwh=46.0)
    await rig.boot()
    await rig.run(450)
    assert rig.stored_kwh < 44
    await rig.boot()
    if stop_s is not None:
        await rig.run(stop_s)
        await rig.program.loop.stop()
        await rig.boot()
    await rig.run(2700)
    assert rig.stored_kwh >= 40
    rig.spoil = whole
    await rig.run(1800)
    assert 40 <= rig.stored_kwh < 40.2


async def test_a_load_of_many_times_the_share_is_doubted_once_and_briefly(rig):
    fall_back(rig, 40 * SITE.share_kw)
    assert await alarms(rig, 60) <= 5 and rig.battery_kw < -45
    await rig.run(300, load_kw=USUAL_KW)
    rig.load_kw = 50 * SITE.share_kw
    assert await alarms(rig, 60) == 0


@pytest.mark.parametrize("load_kw", [-10, -300])
async def test_a_farm_that_exports_with_its_solar_silent_is_told_of_the_solar(rig, load_kw):
    rig.load_kw, rig.spoil = load_kw, lambda sample: sample._replace(trouble="solar inverter is silent")
    await rig.run(30)
    [(part, sentence)] = (await troubles(rig)).items()
    assert part == "solar" and "solar inverter is silent" in sentence and rig.battery_kw == 0


async def test_being_held_to_the_share_is_not_put_down_to_the_operator_alone(rig):
    rig.program.round_client.hear(FallBack(1))
    assert "new cap" in (await rig.program.describe()).fallback


async def test_a_farm_that_cannot_answer_a_check_says_so_and_charges_nothing_until_it_can(rig):
    async def check(attempt: int, demand_kw: float, keepers=KEEPERS):
        week = {NOW - back: (demand_kw + back * demand_kw / 2000, 0) for back in range(1, 7 * 96)}
        rig.logbook.add_history(week, True)
        rig.time_s += 900
        await rig.program.loop.recall()
        controller = rig.program.round_client
        about = outlook_digest(controller.machine.limits.active_limits(controller.moment()).outlook)
        answer = controller.hear(Check(2, attempt, 1, (STARTING_POLICY,), keepers, 200.0, about, SUM_FORMAT))
        await rig.run(3)
        return answer

    rig.open(2)
    assert await check(1, USUAL_KW, KEEPERS[:1]) is None  # One keeper could read its draw.
    assert rig.battery_kw == 0 and set(await troubles(rig)) == {"check"}
    assert isinstance(await check(2, USUAL_KW), MaskedShare)
    assert rig.battery_kw > 0 and not await troubles(rig)
    assert isinstance(await check(3, 60_000), MaskedShare)  # No reading keeps it out of the sum.


async def test_a_save_that_fails_is_shown_until_one_works(rig, monkeypatch):
    def full(*_):
        raise OSError("no space left")

    with monkeypatch.context() as patch:
        patch.setattr(StateFile, "save", full)
        rig.publish(2)
    assert "no space left" in (await troubles(rig))["disk"]
    rig.publish(2)
    assert "disk" not in await troubles(rig)
    await rig.run(3)
    assert not await troubles(rig)


@pytest.mark.parametrize(("times", "is_fault"), [(1000, True), (10, False)], ids=["watts", "outgrown"])
async def test_a_meter_in_watts_is_a_lasting_fault_but_an_outgrown_connection_is_not(
    tmp_path, monkeypatch, times, is_fault
):
    monkeypatch.setattr("tests.farm.rig.SITE", replace(SITE, import_kw=69.0, export_kw=69.0))
    rig = Rig(tmp_path, shadow=True)
    await rig.boot()
    rig.publish()
    rig.spoil = lambda sample: sample._replace(grid_kw=times * sample.grid_kw)
    await rig.run(300)
    assert ("20000 kW is impossible on a connection of 69 kW" in str(await troubles(rig))) == is_fault
    assert ("meter" in rig.program.loop.troubles) == is_fault


@pytest.mark.parametrize("every_s", [120, 290])
async def test_a_gauge_that_seldom_reports_does_not_let_the_backup_be_spent(tmp_path, monkeypatch, every_s):
    monkeypatch.setattr("tests.farm.rig.SITE", replace(SITE, backup_kwh=10.0))
    rig, reported = Rig(tmp_path), {}
    rig.load_kw, rig.stored_kwh = 80.0, 20.3
    rig.spoil = lambda sample: sample._replace(
        grid_kw=sample.grid_kw + 0.01 * np.sin(rig.time_s),
        stored_kwh=reported.setdefault((rig.time_s - NOW * 900 - 40) // every_s, sample.stored_kwh),
    )
    await rig.boot()
    await rig.run(1800)  # With no outcome it is in fallback, and discharges towards its share.
    assert 10 <= rig.stored_kwh < 10.2


@pytest.mark.parametrize("flicker_kw", [0.0, 0.1])
def test_a_standby_draw_counts_neither_as_charge_nor_as_discharge(flicker_kw):
    site, gauge, response = replace(SITE, backup_kwh=40.0), Gauge(), BatteryResponse()

    def stored_kwh(now_s: float, setpoint_kw: float, battery_kw: float) -> float:
        sample = DeviceSample(USUAL_KW + math.sin(now_s), 0.0, battery_kw, 45.0)
        response.sampled(now_s, sample, site)
        response.commanded(now_s, setpoint_kw, 15)
        return gauge.stored_kwh(now_s, sample, site, response.unshown_kwh)

    assert {stored_kwh(now_s, 0, 2 + flicker_kw * (now_s % 2)) for now_s in range(0, 3600, 3)} == {45}
    *_, left_kwh = (stored_kwh(now_s, -38, -38) for now_s in range(3600, 3780, 3))
    assert left_kwh == approx(43)


async def test_a_restart_with_an_emptied_disk_does_not_spend_the_backup(tmp_path, monkeypatch):
    rig = near_backup(tmp_path, monkeypatch, 12.0, every_s=290)
    rig.load_kw = 80.0
    await rig.boot()
    await rig.run(150)
    Path(rig.config.data_dir).rename(tmp_path / "lost")
    Path(rig.config.data_dir).mkdir()
    await rig.boot()
    await rig.run(1800)
    assert 10 <= rig.stored_kwh < 10.2


@pytest.mark.parametrize("end", ["stop", "crash", "crash before the logbook is written"])
@pytest.mark.parametrize("restart_s", [150, 240, 300])
async def test_nor_does_a_restart_between_its_reports(tmp_path, monkeypatch, restart_s, end):
    monkeypatch.setattr("tests.farm.rig.SITE", replace(SITE, backup_kwh=10.0))
    rig, reported = Rig(tmp_path), {}
    rig.load_kw, rig.stored_kwh = 80.0, 12.0
    rig.time_s += 600  # With little of the interval left, the last of the charge goes quickly.
    rig.spoil = lambda sample: sample._replace(
        grid_kw=sample.grid_kw + 0.01 * np.sin(rig.time_s),
        stored_kwh=reported.setdefault((rig.time_s - NOW * 900 - 640) // 290, sample.stored_kwh),
    )
    await rig.boot()
    await rig.run(restart_s)
    if end != "crash before the logbook is written":
        await rig.program.describe()  # which writes it
    if end == "stop":
        await rig.program.loop.stop()
    await rig.boot()
    await rig.run(1800)
    assert 10 <= rig.stored_kwh < 10.2


@pytest.mark.parametrize("is_stopped", [True, False])
async def test_a_battery_near_its_backup_keeps_the_share_through_a_restart(tmp_path, monkeypatch, is_stopped):
    monkeypatch.setattr("tests.farm.rig.SITE", replace(SITE, backup_kwh=10.0))
    rig = Rig(tmp_path)
    rig.load_kw, rig.stored_kwh = SITE.share_kw + 10, 13.0
    rig.time_s += 600
    await rig.boot()
    await rig.run(30)
    await rig.program.describe()
    if is_stopped:
        await rig.program.loop.stop()
    await rig.boot()
    await rig.run(240)
    assert np.mean(rig.draws_kw) <= SITE.share_kw + 0.5


def near_backup(tmp_path, monkeypatch, stored_kwh: float, every_s: float = 3) -> Rig:
    """A farm in fallback that is 10 kW over its share, with a backup of 10 kWh, late in an interval."""
    monkeypatch.setattr("tests.farm.rig.SITE", replace(SITE, backup_kwh=10.0))
    rig, reported = Rig(tmp_path), {}
    rig.load_kw, rig.stored_kwh = SITE.share_kw + 10, stored_kwh
    rig.time_s += 600
    rig.spoil = lambda sample: sample._replace(
        grid_kw=sample.grid_kw + 0.01 * np.sin(rig.time_s),
        stored_kwh=reported.setdefault((rig.time_s - NOW * 900 - 600) // every_s, sample.stored_kwh),
    )
    return rig


@pytest.mark.parametrize("down_s", [0, 6 * 3600])
@pytest.mark.parametrize("every_s", [3, 290])
async def test_so_it_does_through_crashes_however_seldom_its_gauge_reports(
    tmp_path, monkeypatch, every_s, down_s
):
    rig = near_backup(tmp_path, monkeypatch, 13.0, every_s)
    for _ in range(3):
        await rig.boot()
        await rig.run(90)
        rig.time_s += down_s
    assert np.mean(rig.draws_kw) <= SITE.share_kw + 0.5


@pytest.mark.parametrize("fault", [None, "full", "read-only"])
async def test_the_floor_that_a_crash_leaves_does_not_let_the_backup_be_spent(tmp_path, monkeypatch, fault):
    def fail(*_):
        raise OSError(fault)

    rig = near_backup(tmp_path, monkeypatch, 12.0, every_s=290)
    rig.load_kw = 80.0
    await rig.boot()
    await rig.run(3)
    if fault:
        monkeypatch.setattr("lowmere.farm.gauge_file.write_atomically", fail)
    if fault == "read-only":
        monkeypatch.setattr("os.truncate", fail)
        monkeypatch.setattr("os.access", lambda *_: False)
    for _ in range(4):
        await rig.run(60)
        rig.stored_kwh += rig.battery_kw * 12 / 3600 / SITE.battery.efficiency  # The last command runs on.
        rig.time_s, rig.battery_kw = rig.time_s + 12, 0.0
        await rig.boot()
    await rig.run(900)
    assert 10 <= rig.stored_kwh < 10.2


async def test_the_floor_is_seldom_written(tmp_path, monkeypatch):
    rig, writes = near_backup(tmp_path, monkeypatch, 20.0), []
    monkeypatch.setattr("lowmere.farm.gauge_file.write_atomically", lambda *each: writes.append(each))
    await rig.boot()
    await rig.run(3600, load_kw=80)
    assert rig.stored_kwh < 10.1 and 2 < len(writes) <= 32
    writes.clear()
    rig.spoil = lambda sample: sample._replace(stored_kwh=11 + 2 * (rig.time_s % 2))  # It flickers.
    await rig.run(900, load_kw=USUAL_KW)
    assert len(writes) <= 6


async def test_a_stop_while_it_starts_does_not_take_a_lost_count_for_none(tmp_path, monkeypatch):
    rig = near_backup(tmp_path, monkeypatch, 12.0, every_s=290)
    rig.load_kw = 80.0
    await rig.boot()
    await rig.run(150)
    running = asyncio.create_task(FarmApp(rig.config, lambda site: rig, rig).run())
    await asyncio.sleep(0)  # until its first wait
    running.cancel()
    await asyncio.wait([running])
    await rig.boot()
    await rig.run(1800)
    assert 10 <= rig.stored_kwh < 10.2


@pytest.mark.parametrize(("count", "read"), [("null", None), ("[12,-1]", (12, -1))])
def test_the_gauge_file_of_an_earlier_release_is_read_with_no_floor(tmp_path, count, read):
    (tmp_path / "gauge.json").write_text(f'{{"format":1,"count":{count}}}')
    assert GaugeFile(tmp_path).load() == (read, 0)


async def test_a_listing_that_needs_the_installers_word_stops_charging_also_after_a_restart(rig):
    listed = replace(SITE, battery=replace(SITE.battery, kwh=2000.0, kw=500.0))
    rig.program.round_client.hear(SiteConfig(listed, 1, 1))
    for _ in range(2):
        rig.publish(2)
        await rig.run(30)
        assert rig.battery_kw <= 0 and "farm.toml" in (await troubles(rig))["check"]
        await rig.boot()


async def test_a_farm_that_cannot_save_its_answer_to_a_check_charges_nothing_until_it_can(rig, monkeypatch):
    def full(*_):
        raise OSError(28, "No space left on device")

    rig.open(2)
    client = rig.program.round_client
    digest = outlook_digest(client.machine.limits.outlook)
    check = Check(2, 1, 1, (STARTING_POLICY,), KEEPERS, 200.0, digest, SUM_FORMAT)
    with monkeypatch.context() as patch:
        patch.setattr(StateFile, "save", full)
        assert client.hear(check) is None
    await rig.run(9)
    assert rig.battery_kw <= 0 and "check" in await troubles(rig)
    assert client.hear(check)
    await rig.run(9)
    assert rig.battery_kw > 0


async def test_a_restart_does_not_forget_a_refused_check(rig):
    async def round_with(round: int, keepers, *, restarts: bool):
        rig.open(round)
        controller = rig.program.round_client
        about = outlook_digest(controller.machine.limits.outlook)
        controller.hear(Check(round, 1, round - 1, (STARTING_POLICY,), keepers, 200.0, about, SUM_FORMAT))
        if restarts:
            await rig.boot()
        rig.publish(round)
        await rig.run(6)

    await round_with(2, KEEPERS[:1], restarts=True)
    assert rig.battery_kw == 0 and set(await troubles(rig)) == {"check"}
    assert "before this start" in (await troubles(rig))["check"]  # The cause may have been mended.
    await round_with(3, KEEPERS, restarts=True)
    assert rig.battery_kw > 0 and not await troubles(rig)
