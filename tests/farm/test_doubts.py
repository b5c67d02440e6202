"""A meter that lies, meters that only seem to, and troubles that must reach the status."""

import math
from collections import deque

import numpy as np
import pytest
from msgspec.structs import replace
from pytest import approx

from lowmere.core.protocol.messages import SUM_FORMAT, Check, FallBack, MaskedShare, SiteConfig
from lowmere.core.protocol.policy import STARTING_POLICY
from lowmere.core.protocol.summing import outlook_digest
from lowmere.core.secagg.keepers import GROUPS
from lowmere.core.secagg.mask_keys import mask_public_key, sign_card
from lowmere.farm.state_file import StateFile
from tests.farm.rig import CEILING_KW, CHEAP_FIRST, KEYS, NOW, SITE, USUAL_KW, Rig
from tests.farm.test_loop import troubles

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


async def test_a_trickle_stops_behind_a_meter_that_is_stuck(rig):
    rig.publish(2, allowance=0.002)
    await rig.run(30)
    frozen_kw = rig.draws_kw[-1]
    rig.spoil = lambda sample: sample._replace(grid_kw=frozen_kw)
    await rig.run(300, load_kw=120)
    assert max(rig.draws_kw[-75:]) == approx(120) and "may be stuck" in (await rig.program.describe()).remark
    rig.spoil = coarse
    await rig.run(900, load_kw=USUAL_KW)
    assert rig.battery_kw > 0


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
