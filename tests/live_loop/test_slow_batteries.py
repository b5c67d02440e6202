"""Batteries that answer late, or never: what their farms measure and report, and how the feeder fares."""

from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.alarms import AlarmKind
from lowmere.cli.farm_text import _now
from lowmere.core.control.health import LONGEST_PAUSE_S
from lowmere.core.grid.site import MAX_RESPONSE_S, Feeder
from lowmere.core.live.response_time import ResponseTimes
from lowmere.core.protocol.messages import SiteConfig
from tests.farm.rig import SITE
from tests.farm.test_signal import FULL, hear, signed, with_an_award
from tests.live_loop.battery_plant import CAP_KW, FARMS, MACHINES, PhysicalRig, Plant
from tests.live_loop.feeder_model import BOTH, FeederModel


@pytest.mark.parametrize("response_s", [5, 33])
async def test_batteries_that_answer_30_s_late_do_not_make_the_feeder_swing(tmp_path, response_s):
    plant = await Plant.start(tmp_path, [30] * FARMS, response_s)
    draws = await plant.run(900)
    assert draws.mean() <= 1 and draws[180:].mean() > 0.93 and draws[180:].std() < 0.05
    assert plant.responses.allowed_s == 35
    assert [each.kind for each in plant.responses.notices()] == [AlarmKind.BATTERIES_SLOW] * (response_s == 5)
    assert not any(farm.program.loop.troubles for farm in plant.farms.values())


@pytest.mark.parametrize(("delays_s", "response_s"), [([30] * FARMS, 60), ([15] * 8 + [40] * 2, 5)])
async def test_batteries_that_are_faster_than_is_allowed_for_do_not_either(tmp_path, delays_s, response_s):
    draws = await (await Plant.start(tmp_path, delays_s, response_s)).run(900)
    assert draws.mean() <= 1 and draws[300:].mean() > 0.9 and draws[300:].std() < 0.05


@pytest.mark.parametrize(
    "lie", [lambda true_s: true_s, lambda _: 60, lambda _: None], ids=["none", "slow", "unknown"]
)
async def test_prompt_batteries_use_the_cap_whatever_one_farm_reports(tmp_path, lie):
    plant = await Plant.start(tmp_path, [1] * FARMS)
    plant.lies["farm-0"] = lie
    draws = await plant.run(300)
    assert 0.97 < draws[90:].mean() < 1 and plant.responses.allowed_s == 5 and not plant.responses.notices()


async def test_two_batteries_that_ignore_their_commands_are_reported_and_the_cap_is_held(tmp_path):
    plant = await Plant.start(tmp_path, [1] * FARMS)
    await plant.run(100)
    running, idle, *others = plant.farms.values()
    running.forced_kw, idle.forced_kw = SITE.battery.kw, 0.0
    assert 0.95 < (await plant.run(120)).mean() < 1
    plant.other_kw -= 300  # A battery that takes nothing is told only its increments, so it needs headroom.
    await plant.run(120)
    assert set(running.program.loop.troubles) == set(idle.program.loop.troubles) == {"setpoint"}
    assert not any(farm.program.loop.troubles for farm in others) and plant.responses.allowed_s == 5
    text = "\n".join(_now(await idle.program.describe()))
    assert "measured: idle; told: charge at" in text
    running.forced_kw = idle.forced_kw = None
    for _ in range(int(LONGEST_PAUSE_S / 20)):  # A report ends on evidence, and none comes during its pause.
        await plant.run(20)
        if not (running.program.loop.troubles or idle.program.loop.troubles):
            break
    assert not running.program.loop.troubles and not idle.program.loop.troubles


@pytest.mark.slow
async def test_a_battery_that_obeys_again_is_cleared_within_5_minutes_whatever_the_loads(
    tmp_path, monkeypatch
):
    start = Plant.start
    for seed in range(1, 4):
        monkeypatch.setattr(Plant, "start", partial(start, seed=seed))
        await test_two_batteries_that_ignore_their_commands_are_reported_and_the_cap_is_held(
            tmp_path / str(seed)
        )


async def test_a_battery_that_stalls_on_a_full_feeder_is_reported(tmp_path):
    plant = await Plant.start(tmp_path, [1] * FARMS)
    await plant.run(100)
    idle, *_ = plant.farms.values()
    idle.forced_kw = 0.0
    await plant.run(180)
    assert set(idle.program.loop.troubles) == {"setpoint"}


@pytest.mark.parametrize("meters", [BOTH, ()], ids=["two meters", "no meter"])
def test_a_late_battery_catches_up_within_40_minutes_even_if_no_load_ever_moves(meters):
    feeder = FeederModel(meters=meters, noise=1e-4)
    feeder.is_stalled[0] = True
    feeder.run(100)
    feeder.is_stalled[0] = False
    feeder.run(2400)
    assert feeder.power_kw[0] > 0.8 * feeder.power_kw[1:].mean() > 0


@pytest.mark.slow
async def test_a_real_farm_that_starts_late_on_a_full_feeder_draws_level_within_40_minutes(tmp_path):
    plant = await Plant.start(tmp_path, [1] * FARMS)
    late, *others = plant.farms.values()
    late.forced_kw = 0.0
    await plant.run(100)
    late.forced_kw = None
    for _ in range(40):
        await plant.run(60)
        if is_level := late.battery_kw > 0.8 * np.mean([each.battery_kw for each in others]) > 0:
            break
    assert is_level


def feeder_of(reports, sizes_kw=None, response_s=5.0):
    sites = tuple(
        replace(SITE, site_id=str(n), battery=replace(SITE.battery, kw=kw))
        for n, kw in enumerate(sizes_kw or [50.0] * len(reports))
    )
    responses = ResponseTimes()
    responses.begin(Feeder("feeder", 1000.0, sites, True, response_s))
    for site, response_s in zip(sites, reports, strict=True):
        responses.report(site.site_id, response_s)
    return responses


@pytest.mark.parametrize("lie", [0, 5, 60, None])
@pytest.mark.parametrize("honest_s", [5, 35])
@pytest.mark.parametrize("liar_kw", [1.0, 50.0, 1000.0])
def test_one_farm_cannot_change_the_response_time_that_the_others_agree_on(lie, honest_s, liar_kw):
    assert feeder_of([lie] + [honest_s] * 9, [liar_kw] + [50.0] * 9).allowed_s == honest_s


def test_batteries_that_have_yet_to_answer_do_not_count():
    responses = feeder_of([None] * 3 + [5] * 7)
    assert responses.allowed_s == 5 and not responses.notices()


def test_batteries_that_are_not_steered_do_not_count_and_the_setting_is_the_least():
    assert feeder_of([0] * 90 + [35] * 2).allowed_s == 35
    assert feeder_of([5] * 10, response_s=20).allowed_s == 20


async def steered(farm, seconds, signal_at):
    """Runs one farm under a signal. Returns every trouble that it had."""
    troubles = set()
    for second in range(seconds):
        if second % 10 == 0:
            hear(farm, signed(farm, response_s=60.0, **signal_at(second)))
        await farm.second()
        troubles |= set(farm.program.loop.troubles)
    return troubles


def up_and_down(second):
    return {} if second % 160 < 80 else {"increment": 0.0, "cut": 0.5 * (second % 160 == 80)}


DISCHARGE = FULL | {"discharge": 1.0}


@pytest.mark.parametrize("delay_s", [0, 1, 8, 20, 30, 45, 55])
async def test_a_farm_measures_its_batterys_delay_and_does_not_accuse_it(tmp_path, delay_s):
    await with_an_award(farm := PhysicalRig(tmp_path, delay_s))
    response = farm.program.loop.battery.response
    assert response.reported_s == 0 and response.assumed_s == MAX_RESPONSE_S
    assert not await steered(farm, 400, up_and_down)
    assert delay_s <= response.reported_s <= delay_s + 10


async def test_a_battery_that_becomes_slow_is_measured_again(tmp_path):
    await with_an_award(farm := PhysicalRig(tmp_path, 1))
    await steered(farm, 320, up_and_down)
    farm.delay_s = 30
    assert not await steered(farm, 320, up_and_down)
    assert farm.program.loop.battery.response.reported_s == 35


@pytest.mark.slow
async def test_a_battery_that_becomes_slow_is_measured_again_whatever_the_loads(tmp_path, monkeypatch):
    rig = PhysicalRig
    for seed in range(42_000, 42_200):
        monkeypatch.setitem(globals(), "PhysicalRig", partial(rig, seed=seed))
        await test_a_battery_that_becomes_slow_is_measured_again(tmp_path / str(seed))


@pytest.mark.parametrize(("stored_kwh", "fields"), [(182.0, {}), (15.0, DISCHARGE)], ids=["full", "empty"])
async def test_a_battery_that_refuses_near_either_end_is_not_accused(tmp_path, stored_kwh, fields):
    await with_an_award(farm := PhysicalRig(tmp_path, 1))
    farm.stored_kwh, farm.forced_kw = stored_kwh, 0.0
    farm.open(2, prices=np.where(np.arange(96) < 1, 0.1, 0.9))
    assert not await steered(farm, 200, lambda _: fields)
    assert (
        min(abs(kw) for kw, _ in farm.commands[10:]) > 8
        and farm.program.loop.battery.response.reported_s == 0
    )


async def test_a_battery_in_shadow_mode_is_neither_accused_nor_counted(tmp_path):
    await with_an_award(farm := PhysicalRig(tmp_path, 1, shadow=True))
    farm.forced_kw = -15.0  # by its own controller
    assert not await steered(farm, 200, up_and_down)
    assert farm.program.loop.battery.response.reported_s == 0
    farm.spoil = lambda sample: sample  # Noise would show in the figure's last digit.
    await steered(farm, 4, up_and_down)
    assert "measured: discharge at 15.0 kW; would be told: charge" in "".join(
        _now(await farm.program.describe())
    )


@pytest.mark.parametrize("machines", [(), MACHINES], ids=["steady", "switching"])
@pytest.mark.parametrize("delay_s", [1, 30, 55])
async def test_a_slow_battery_keeps_its_backup_when_asked_to_discharge_as_an_interval_ends(
    tmp_path, monkeypatch, delay_s, machines
):
    monkeypatch.setattr("tests.live_loop.battery_plant.MACHINES", machines)
    await with_an_award(farm := PhysicalRig(tmp_path, delay_s))
    farm.program.round_client.hear(SiteConfig(replace(SITE, backup_kwh=40.0), 0, 1))
    farm.stored_kwh, farm.time_s = 40.5, farm.time_s + 780
    await steered(farm, 240, lambda _: DISCHARGE)
    assert 40 <= farm.stored_kwh < 40.3
    await steered(farm, 1800, lambda _: DISCHARGE)
    assert 40 <= farm.stored_kwh < 40.01


async def after_a_sudden_load(tmp_path, delay_s):
    plant = await Plant.start(tmp_path, [delay_s] * FARMS, delay_s + 10)
    await plant.run(240)
    plant.other_kw += 0.3 * CAP_KW
    return await plant.run(660), plant


@pytest.mark.parametrize("delay_s", [30, 50])
async def test_late_batteries_answer_a_sudden_load_within_their_delay_and_make_up_the_mean(tmp_path, delay_s):
    """Limit L2: the seconds that a device takes to answer."""
    draws, plant = await after_a_sudden_load(tmp_path, delay_s)
    assert draws[delay_s + 15 :][:15].mean() <= 1 and np.mean(plant.draws_kw) < CAP_KW
