import asyncio
import contextlib
import json
import math
import signal
import time

import pytest
from pytest import approx

from lowmere.devices.batteries.mqtt_retained import RetainedCopy
from lowmere.runtime.pki.authority import Authority
from tests.devices.mqtt import PASSWORD, USERNAME, Broker, MqttFarm
from tests.drivers.rig import charging_process, opened, read_until, until
from tests.drivers.test_kinds import SetClock

pytestmark = pytest.mark.cluster


@pytest.fixture
def broker(tmp_path):
    with Broker(tmp_path) as running:
        yield running


@pytest.fixture
def farm(broker):
    with MqttFarm(broker) as devices:
        yield devices


def all_heard(sample):
    return not sample.trouble


def heard_on(farm, prefix):
    return [message for message in farm.heard if message.topic.startswith(prefix)]


async def drained(farm):
    """The broker keeps order, so when this comes back the farm has heard all that was sent before."""
    farm.publish("mark", "")
    await until(lambda: heard_on(farm, "mark"))
    farm.heard.remove(*heard_on(farm, "mark"))


async def caught_up(driver, farm):
    """Likewise, a driver that shows a new charge has heard all that was sent before it."""
    farm.percent += 1
    await read_until(driver, lambda sample: sample.stored_kwh == approx(2 * farm.percent))


async def test_readings_and_setpoints_follow_the_configured_paths_units_and_signs(farm):
    farm.demand_kw, farm.solar_kw, farm.percent = 61.5, 12.25, 37.5
    async with opened(farm.driver_table) as driver:
        await driver.command(70, 600)
        await read_until(driver, lambda sample: sample == approx((119.25, 12.25, 70, 75, "")))
        (command,) = heard_on(farm, "battery/set")
        assert json.loads(command.payload)["power"] == -70_000
        assert 0 < command.properties.MessageExpiryInterval <= 600
    await until(lambda: farm.battery_kw == 0)


async def test_a_command_expires_no_later_than_its_hold_ends(farm):
    async with opened(farm.driver_table) as driver:
        await driver.read()
        await asyncio.sleep(-time.time() % 1)  # Just after a whole second, rounding up would add the most.
        await driver.command(70, 600)
        ends_s = time.time() + 600
        await drained(farm)
        (command,) = heard_on(farm, "battery/set")
        assert json.loads(command.payload)["expires_s"] <= ends_s


async def test_no_command_is_left_on_the_broker_for_a_battery_that_connects_later(broker, farm):
    async with opened(farm.driver_table) as driver:
        await driver.command(70, 600)
        with MqttFarm(broker) as late:
            await drained(late)
            assert not heard_on(late, "battery/set")


@pytest.mark.deadline
async def test_a_reading_goes_stale(farm):
    table = farm.driver_table
    table["grid"]["stale_s"] = 1
    async with opened(table) as driver:
        await read_until(driver, all_heard)
        farm.silent = {"meter"}
        sample = await read_until(driver, lambda sample: math.isnan(sample.grid_kw), within_s=10)
        assert sample.trouble == "no grid reading on meter in the last 1 s" and sample.stored_kwh == 100
        farm.silent = set()
        await read_until(driver, all_heard)


async def test_a_reading_that_the_broker_kept_is_not_believed_but_a_live_one_is(farm):
    farm.silent = {"meter"}
    farm.publish("meter", '{"meters": [{"power": 1000}]}', retain=True)
    async with opened(farm.driver_table) as driver:
        assert math.isnan((await read_until(driver, lambda sample: sample.stored_kwh == 100)).grid_kw)
        farm.publish("meter", '{"meters": [{"power": 2000}]}', retain=True)
        await read_until(driver, lambda sample: sample.grid_kw == 2)


@pytest.mark.parametrize("keys", [{}, {"stale_s": 30}])
async def test_a_power_older_than_control_allows_for_is_silent_whatever_the_table_says(farm, keys):
    table, clock = farm.driver_table, SetClock()
    table["grid"] |= keys
    async with opened(table, clock=clock) as driver:
        await read_until(driver, all_heard)
        farm.silent = {"meter"}
        await caught_up(driver, farm)
        clock.seconds = 10
        assert (await driver.read()).grid_kw == 20
        clock.seconds = 10.5
        assert "no grid reading on meter in the last 10 s" in (await driver.read()).trouble


@pytest.mark.parametrize(("keys", "kwh"), [({}, 110), ({"stale_s": 300}, math.nan)])
async def test_a_charge_that_is_sent_only_when_it_changes_lasts_unless_the_table_limits_it(farm, keys, kwh):
    table, clock = farm.driver_table | {"stored": {"topic": "soc", "unit": "%"} | keys}, SetClock()
    farm.publish("soc", "55", retain=True)
    async with opened(table, clock=clock) as driver:
        await driver.read()
        clock.seconds = 86_400
        sample = await read_until(driver, lambda sample: sample.grid_kw == 20)
        assert sample.stored_kwh == approx(kwh, nan_ok=True)


async def test_another_kind_of_message_neither_ends_a_reading_nor_prolongs_it(farm):
    table, clock = farm.driver_table, SetClock()
    table["grid"]["path"], farm.silent = "em:0.16.7.0", {"meter"}
    async with opened(table, clock=clock) as driver:
        await driver.read()
        farm.publish("meter", '{"em:0": {"1.8.0": 512000, "16.7.0": 21000}}')
        await read_until(driver, lambda sample: sample.grid_kw == 21)
        clock.seconds = 9
        farm.publish("meter", '{"emdata:0": {"1.8.0": 512000}}')
        farm.percent = 75
        assert (await read_until(driver, lambda sample: sample.stored_kwh == 150)).grid_kw == 21
        clock.seconds = 11
        assert math.isnan((await driver.read()).grid_kw)


async def test_a_setpoint_that_the_brokers_rules_refuse_is_an_error(tmp_path):
    with Broker(tmp_path, rules="topic read #") as broker, MqttFarm(broker) as farm:
        async with opened(farm.driver_table) as driver:
            with pytest.raises(OSError, match="'Not authorized' for battery/set"):
                await driver.command(20, 15)


async def test_a_command_that_is_delivered_late_ends_when_a_prompt_one_would(farm):
    async with opened(farm.driver_table) as driver:
        await driver.read()
        farm.delay_s, before_s = 2, time.time()
        await driver.command(50, 5)
        after_s = time.time()
        await until(lambda: farm.command[0] == 50)
        assert before_s + 4 < farm.command[1] <= after_s + 5  # It is in whole seconds.


async def test_the_reserve_is_sent_until_the_inverter_reports_it(farm):
    reserve = {"topic": "reserve", "path": "min_soc", "unit": "%", "set_topic": "reserve/set"}
    async with opened(farm.driver_table | {"reserve": reserve}) as driver:
        with pytest.raises(OSError, match="has not reported"):
            await driver.set_reserve(41)
        farm.publish("reserve", '{"min_soc": 5}')
        assert await driver.set_reserve(41) == 10
        farm.publish("reserve", '{"min_soc": 21}')
        await caught_up(driver, farm)
        assert await driver.set_reserve(41) == 42 == await driver.read_reserve()
        await drained(farm)
        assert [message.payload for message in heard_on(farm, "reserve/set")] == [b"21", b"21"]
    async with opened(farm.driver_table) as driver:
        assert await driver.set_reserve(41) == 0


async def test_a_reserve_that_is_sent_on_change_outlasts_a_broker_that_keeps_nothing(broker, farm):
    farm.publish("reserve", "21", retain=True)
    await drained(farm)
    async with opened(farm.driver_table | {"reserve": {"topic": "reserve", "unit": "%"}}) as driver:
        await read_until(driver, all_heard)
        assert await driver.read_reserve() == 42
        broker.kill()
        await until(lambda: not driver._driver._client)
        broker.start()
        await read_until(driver, all_heard)
        assert await driver.set_reserve(41) == 42


async def test_a_reserve_that_is_sent_on_change_outlasts_a_restart_of_the_controller_too(
    farm, tmp_path, monkeypatch
):
    monkeypatch.setattr("lowmere.devices.batteries.mqtt_retained.WRITE_GAP_S", 0.1)
    table = farm.driver_table | {"reserve": {"topic": "reserve", "unit": "%"}}
    async with opened(table, data_dir=tmp_path) as driver:
        await driver.read()
        farm.publish("reserve", "21")  # which the broker does not keep
        await until(lambda: "reserve reserve" in RetainedCopy(tmp_path).payloads)
    async with opened(table, data_dir=tmp_path) as driver:
        assert await driver.read_reserve() == 42


async def test_the_reserve_is_sent_once_though_the_broker_kept_a_report_of_it(farm):
    reserve = {"topic": "reserve", "unit": "%", "set_topic": "reserve/set"}
    farm.publish("reserve", "21", retain=True)
    await drained(farm)
    async with opened(farm.driver_table | {"reserve": reserve}) as driver:
        await read_until(driver, all_heard)
        await caught_up(driver, farm)
        assert await driver.read_reserve() == 42
        for _ in range(2):
            assert await driver.set_reserve(41) == 42
        await drained(farm)
        assert [message.payload for message in heard_on(farm, "reserve/set")] == [b"21"]


@pytest.mark.deadline
async def test_garbage_is_silence_at_once_and_does_no_harm(farm):
    powers = ["null", "true", '"unavailable"', '"nan"', '"inf"', "1e999", "9" * 400, "[1]", "{}"]
    garbage = [f'{{"meters": [{{"power": {power}}}]}}' for power in powers]
    garbage += [b"", b"\xff\xfe", "7", '"text"', "[]", '{"meters": []}', '{"meters": 3}', "[" * 100_000]
    farm.silent = {"meter"}
    async with opened(farm.driver_table) as driver:
        await driver.read()
        for payload in garbage:
            farm.publish("meter", '{"meters": [{"power": "5000"}]}')
            await read_until(driver, lambda sample: sample.grid_kw == 5)
            farm.publish("meter", payload)
            sample = await read_until(driver, lambda sample: sample.grid_kw != 5, within_s=10)
            assert math.isnan(sample.grid_kw) and "no usable grid reading on meter" in sample.trouble


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
async def test_the_will_of_a_dead_or_frozen_controller_stops_the_battery(farm, fault):
    with charging_process(farm.driver_table, 50, hold_s=600) as controller:
        await until(lambda: farm.battery_kw == 50)
        controller.send_signal(fault)
        await until(lambda: farm.battery_kw == 0)
        if fault == signal.SIGSTOP:
            controller.send_signal(signal.SIGCONT)
            await until(lambda: farm.battery_kw == 50)


@pytest.mark.deadline
async def test_a_command_expires_when_the_broker_dies_and_the_driver_comes_back_with_it(broker, farm):
    async with opened(farm.driver_table) as driver:
        await read_until(driver, all_heard)
        await driver.command(50, 3)
        await until(lambda: farm.battery_kw == 50)
        broker.kill()
        await until(lambda: farm.battery_kw == 0, within_s=3 + 1)
        for attempt in (driver.read(), driver.command(50, 3)):
            with pytest.raises(OSError, match="no connection to the MQTT broker"):
                await attempt
        broker.start()
        await read_until(driver, all_heard)
        await drained(farm)
        await driver.command(30, 600)
        await until(lambda: farm.battery_kw == 30)


async def test_readings_from_before_a_lost_connection_are_forgotten(broker, farm):
    table = farm.driver_table
    table["grid"]["stale_s"] = 900
    async with opened(table) as driver:
        await read_until(driver, all_heard)
        farm.silent, farm.percent = {"meter"}, 25
        await read_until(driver, lambda sample: sample.stored_kwh == 50)
        broker.kill()
        farm.percent = 75
        broker.start()
        assert math.isnan((await read_until(driver, lambda sample: sample.stored_kwh == 150)).grid_kw)


async def test_a_frozen_broker_hangs_nothing_and_its_late_command_ends_in_a_zero(broker, farm):
    async with opened(farm.driver_table) as driver:
        await read_until(driver, all_heard)
        broker.pause()
        with pytest.raises(OSError, match="did not take the setpoint"):
            await driver.command(50, 600)
    broker.resume()
    await until(lambda: len(heard_on(farm, "battery/set")) >= 2)
    await drained(farm)
    assert farm.battery_kw == 0


async def test_shadow_mode_sends_nothing_not_even_at_its_death(farm):
    async with opened(farm.driver_table, shadow=True) as driver:
        await read_until(driver, all_heard)
        await driver.command(50, 60)
    with charging_process(farm.driver_table, 50, hold_s=60, shadow=True):
        pass
    await drained(farm)
    assert not farm.heard


async def test_home_assistant_is_told_of_the_sensors_and_again_when_it_starts(farm):
    async with opened(farm.driver_table) as driver:
        await read_until(driver, all_heard)
        await driver.command(70, 60)
        await until(lambda: heard_on(farm, "lowmere/"))
        (state,) = heard_on(farm, "lowmere/")
        shown = {}
        for message in heard_on(farm, "homeassistant/sensor/lowmere_farm-7/"):
            sensor = json.loads(message.payload)
            assert message.topic.endswith("/config") and sensor["state_topic"] == state.topic
            key = sensor["value_template"].removeprefix("{{ value_json.").removesuffix(" }}")
            shown[sensor["name"]] = (json.loads(state.payload)[key], sensor["unit_of_measurement"])
        assert shown["Battery setpoint"] == (70, "kW") and shown["Stored energy"] == (100, "kWh")
        farm.publish("homeassistant/status", "online")
        await until(lambda: len(heard_on(farm, "homeassistant/sensor/")) == 2 * len(shown) == 10)


async def test_without_home_assistant_only_setpoints_are_sent(farm):
    async with opened({**farm.driver_table, "home_assistant": False}) as driver:
        await driver.command(70, 60)
    await drained(farm)
    assert {message.topic for message in farm.heard} == {"battery/set"}


async def test_tls_and_a_password(broker, farm, tmp_path):
    (tmp_path / "right").write_text(PASSWORD + "\n")
    (tmp_path / "wrong").write_text("baa")
    Authority.create("a stranger").save(tmp_path / "stranger")
    login = {"port": broker.tls_port, "ca": str(broker.ca), "username": USERNAME, "password_file": "right"}
    async with opened({**farm.driver_table, **login}, folder=tmp_path) as driver:
        await read_until(driver, all_heard)
    for change, complaint in [({"password_file": "wrong"}, "authorized"), ({"ca": "stranger.crt"}, "verify")]:
        async with opened({**farm.driver_table, **login, **change}, folder=tmp_path) as driver:
            with pytest.raises(OSError, match=complaint):
                await driver.read()


async def test_a_solar_limit_says_when_it_lapses_or_else_keeps_to_its_fallback(farm):
    limit = {"topic": "panels/limit", "unit": "%", "rated_kw": 50}
    for table in limit, limit | {"payload": "$power", "unit": "W"}:
        async with opened(farm.driver_table | {"solar_limit": table}) as driver:
            await driver.limit_solar(math.inf, 10.2, 15)
    await drained(farm)
    leased, closing, *bare = (json.loads(message.payload) for message in heard_on(farm, "panels/limit"))
    assert closing["power"] == closing["fallback"] == 20
    assert leased == {"power": 100, "fallback": 20, "hold_s": 15, "expires_s": approx(time.time(), abs=60)}
    assert bare == [10_200] * 2


async def test_a_charge_that_is_sent_only_on_change_outlasts_a_broker_that_forgets_it(broker, farm):
    farm.publish("soc", "25", retain=True)
    async with opened(farm.driver_table | {"stored": {"topic": "soc", "unit": "%"}}) as driver:
        await read_until(driver, all_heard)
        broker.kill()
        farm.demand_kw = 33
        broker.start()
        assert (await read_until(driver, lambda sample: sample.grid_kw == 33)).stored_kwh == 50


async def test_readings_from_a_broker_whose_receipts_are_late_count_only_once_one_is_prompt(broker, farm):
    async with opened(farm.driver_table) as driver:
        await read_until(driver, all_heard)
        broker.pause()
        with pytest.raises(OSError, match="did not take the setpoint"):
            await driver.command(50, 15)
        with pytest.raises(OSError, match=r"answers late|no connection"):
            await driver.read()
        broker.resume()
        with contextlib.suppress(OSError):  # A new connection will do as well.
            await driver.command(0, 15)
        await read_until(driver, all_heard)


async def test_readings_count_again_after_a_late_receipt_though_no_command_follows(broker, farm):
    async with opened(farm.driver_table) as driver:
        await read_until(driver, all_heard)
        broker.pause()
        with pytest.raises(OSError, match="did not take the setpoint"):
            await driver.command(50, 15)
        broker.resume()
        await read_until(driver, all_heard)


async def test_a_grid_reading_whose_own_time_is_old_counts_as_silent(farm):
    grid, clock = {"topic": "dated", "path": "kw", "unit": "kW", "time_path": "time"}, SetClock()
    clock.seconds = 1e9
    async with opened(farm.driver_table | {"grid": grid}, clock=clock) as driver:
        assert not driver.has_undated_meter
        await driver.read()
        for stamp, trouble in (1e9 - 30, "is 30 s old"), ("noon", "no usable time"):
            farm.publish("dated", json.dumps({"kw": 40, "time": stamp}))
            assert math.isnan(
                (await read_until(driver, lambda now, text=trouble: text in now.trouble)).grid_kw
            )
        farm.publish("dated", json.dumps({"kw": 41, "time": 1e9 - 8}))
        await read_until(driver, lambda sample: sample.grid_kw == 41)
        clock.seconds += 3
        assert math.isnan((await driver.read()).grid_kw)
    async with opened(farm.driver_table) as driver:
        assert driver.has_undated_meter
