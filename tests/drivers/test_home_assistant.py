"""The driver and the watchdog blueprint, against real Home Assistant."""

import asyncio
import json
import math
import re
import signal

import pytest
from pytest import approx

from lowmere.devices.home_assistant import HomeAssistant as Client
from lowmere.devices.home_assistant import Server
from lowmere.farm.commissioning import check_installation
from lowmere.farm.home_assistant import keep_showing
from lowmere.runtime.clock import WallClock
from tests.devices.home_assistant import SETPOINT, WATCHDOG, HomeAssistant
from tests.drivers.rig import SITE, blocks, charging_process, driver_for, opened, read_until, until
from tests.farm.farmer import farm_with_a_past
from tests.open_bugs import still_open

pytestmark = [pytest.mark.cluster, pytest.mark.tools]

OTHERS = {"current": 3.2, "max": "high"}  # attributes that a sensor may have for its own ends
# The docs' battery with a mode and a power, with helpers for its two entities, and a watchdog of its own.
MORE = (
    re.sub(r"\b(select|number)\.", r"input_\1.", blocks("home-assistant.md", "yaml")[1])
    + """
input_select:
  inverter_mode: {options: [Stop, Charge, Discharge]}
input_number:
  inverter_power: {min: 0, max: 50000}
  reserve: {min: 5, max: 80, step: 5, unit_of_measurement: "%"}
  solar_limit: {min: 0, max: 100, unit_of_measurement: "%"}
automation:
  - alias: Lowmere solar watchdog
    use_blueprint:
      path: lowmere/lowmere_watchdog.yaml
      input: {setpoint: input_number.solar_limit, resting: 20}
  - alias: Second watchdog
    use_blueprint: {path: lowmere/lowmere_watchdog.yaml, input: {setpoint: number.battery_setpoint}}
"""
)


@pytest.fixture(scope="module")
def server():
    with HomeAssistant(more_yaml=MORE) as running:
        yield running


@pytest.fixture
def home(server):
    server.call("turn_on", WATCHDOG)
    for name, value in {"farm_load": 20, "sun": 0, "battery_level": 25, "battery_setpoint": 0}.items():
        server.call("set_value", f"input_number.{name}", value=value)
    return server


async def test_readings_and_setpoints_follow_the_entities_units_ranges_and_steps(home):
    home.call("set_value", "input_number.sun", value=12.25)
    async with opened(home.driver_table) as driver:
        for asked_kw, given_kw in (70.09, 70), (-5.55, -5.5), (250, 100):
            await driver.command(asked_kw, 60)
            assert home.setpoint_kw == given_kw
            expected = approx((7.75 + given_kw, 12.25, given_kw), abs=0.03)
            sample = await read_until(driver, lambda sample, expected=expected: sample[:3] == expected)
            assert sample.stored_kwh == approx(50, abs=2) and not sample.trouble
    assert home.setpoint_kw == 0


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
@pytest.mark.deadline
async def test_the_blueprint_stops_the_battery_of_a_dead_or_frozen_controller(home, fault):
    with charging_process(home.driver_table, 50, hold_s=3) as controller:
        for _ in range(60):  # Through two holds and a sweep, it never dips.
            assert home.setpoint_kw == 50
            await asyncio.sleep(0.1)
        controller.send_signal(fault)
        await until(lambda: home.setpoint_kw == 0, within_s=3 + 1)


@pytest.mark.deadline
async def test_a_setpoint_that_arrives_after_its_countdown_is_swept_away(home):
    await until(lambda: not home.ask(f"states/{WATCHDOG}")["attributes"]["current"], within_s=70)
    home.call("set_value", SETPOINT, value=-50_000)
    await until(lambda: home.setpoint_kw == 0, within_s=5 + 1)


async def test_a_watchdog_that_is_turned_off_stops_the_battery_at_the_next_command(home):
    async with opened(home.driver_table) as driver:
        await driver.command(50, 60)
        home.call("turn_off", WATCHDOG)
        with pytest.raises(OSError, match=f"nothing would end a command.*{WATCHDOG} is off"):
            await driver.command(50, 60)
        assert home.setpoint_kw == 0


@pytest.mark.parametrize(
    ("watchdog", "complaint"),
    [("automation.none", "does not exist"), ("automation.second_watchdog", "does not count down for")],
)
async def test_no_battery_is_run_without_its_own_watchdog(home, watchdog, complaint):
    home.ask("events/lowmere_command", {"entity_id": "number.battery_setpoint", "hold_s": 5})
    await asyncio.sleep(0.5)  # The other battery's watchdog is now counting down.
    async with opened(home.driver_table | {"watchdog": watchdog}) as driver:
        with pytest.raises(OSError, match=complaint):
            await driver.command(50, 1)
        assert home.setpoint_kw == 0


@pytest.mark.deadline
async def test_the_docs_battery_with_a_mode_and_a_power(home):
    def inverter():
        return home.state("input_select.inverter_mode"), float(home.state("input_number.inverter_power"))

    setpoint = {"entity": "number.battery_setpoint", "has_watchdog": True}
    async with opened(
        home.driver_table | {"setpoint": setpoint, "watchdog": "automation.second_watchdog"}
    ) as driver:
        await driver.command(30, 60)
        assert inverter() == ("Charge", 30_000)
        await driver.command(-12, 2)
        assert inverter() == ("Discharge", 12_000)
        await until(lambda: inverter() == ("Stop", 0), within_s=2 + 1)


async def test_a_figure_that_is_missing_stale_or_in_a_wrong_unit_is_silent_and_named(home):
    async def trouble(state, unit="W"):
        home.ask("states/sensor.odd", {"state": state, "attributes": {"unit_of_measurement": unit} | OTHERS})
        sample = await driver.read()
        assert math.isnan(sample.grid_kw) == bool(sample.trouble) and sample.battery_kw <= 100
        return sample.trouble

    async with opened(home.driver_table | {"grid": {"entity": "sensor.odd", "stale_s": 2}}) as driver:
        assert (await driver.read()).trouble == "Home Assistant has no entity sensor.odd"
        assert await trouble("unavailable") == "sensor.odd is unavailable"
        for state in "unknown", "nan", "inf", "1,5":
            assert "which is not a number" in await trouble(state)
        assert await trouble("5", "kWh") == "sensor.odd is in kWh; expected W or kW"
        assert not await trouble("5")
        await read_until(driver, lambda sample: "was last reported" in sample.trouble)
        assert not await trouble("5"), "a report of the same value is not counted"


async def test_shadow_mode_sets_nothing_and_a_wrong_token_is_explained(home, tmp_path):
    async with opened(home.driver_table, shadow=True) as driver:
        await driver.command(50, 60)
        assert home.setpoint_kw == 0
    (tmp_path / "wrong").write_text("baa")
    async with opened(home.driver_table | {"token_file": "wrong"}, folder=tmp_path) as driver:
        with pytest.raises(OSError, match="refuses the token"):
            await driver.read()


async def test_the_check_passes_the_pretend_battery(home):
    said = []
    await check_installation(driver_for(home.driver_table), SITE, WallClock(), said.append)
    assert "timeout    it had stopped by itself" in said and any(
        line.startswith("discharge  told") for line in said
    )
    assert home.setpoint_kw == 0


async def test_the_reserve_is_rounded_up_to_its_step_and_kept_within_its_range(home):
    async with opened(home.driver_table | {"reserve": {"entity": "input_number.reserve"}}) as driver:
        assert [await driver.set_reserve(kwh) for kwh in (41, 0, 200)] == [50, 10, 160]
        assert await driver.read_reserve() == 160


async def test_a_solar_limit_lapses_to_a_resting_value_that_is_within_the_fallback(home):
    limit = {"entity": "input_number.solar_limit", "rated_kw": 50}
    async with opened(home.driver_table | {"solar_limit": limit}) as driver:
        await driver.limit_solar(math.inf, 15, 2)
        assert float(home.state(limit["entity"])) == 100
        await until(lambda: float(home.state(limit["entity"])) == 20)
        with pytest.raises(OSError, match="to 10 or less"):
            await driver.limit_solar(40, 5, 60)
        assert float(home.state(limit["entity"])) <= 20


@still_open("the watchdog has one resting value, which must be under the lowest fallback")
async def test_a_solar_limit_lapses_to_the_fallback_itself(home):
    limit = {"entity": "input_number.solar_limit", "rated_kw": 50}
    async with opened(home.driver_table | {"solar_limit": limit}) as driver:
        await driver.limit_solar(15, math.inf, 2)
        await until(lambda: float(home.state(limit["entity"])) != 30)
        assert float(home.state(limit["entity"])) == 100


async def test_the_pages_figures_become_sensors_and_return_if_they_are_forgotten(home, tmp_path, monkeypatch):
    def sensors():
        return {each["entity_id"].removeprefix("sensor.lowmere_"): each for each in home.ask("states")}

    monkeypatch.setattr("lowmere.farm.home_assistant.SHOW_EVERY_S", 0.2)
    rig = await farm_with_a_past(tmp_path)
    showing = asyncio.create_task(keep_showing(Client(Server(**home.table), "", tmp_path), rig.program.view))
    try:
        await until(lambda: "messages_sent" in sensors())
        home.kill()
        home.launch()
        await asyncio.to_thread(home.wait_until_started)
        await until(lambda: {"status", "plan", "saving_this_month"} <= sensors().keys())
    finally:
        showing.cancel()
        await asyncio.wait([showing])
    month = sensors()["saving_this_month"]
    assert (month["state"], month["attributes"]["unit_of_measurement"]) == ("29.2", "EUR")
    assert sensors()["status"]["state"].startswith("Charging while power is cheap")
    assert sensors()["plan"]["attributes"]["plan"][0]["start"] == "2024-10-04T01:00:00+01:00"


async def test_the_battery_is_stopped_when_home_assistant_shuts_down(home):
    restored = home.folder / ".storage/core.restore_state"
    async with opened(home.driver_table) as driver:
        await driver.command(50, 60)
        home.process.terminate()
        home.process.wait()
        saved = {
            each["state"]["entity_id"]: each["state"]["state"]
            for each in json.loads(restored.read_text())["data"]
        }
        home.start()
    assert float(saved[SETPOINT]) == 0
