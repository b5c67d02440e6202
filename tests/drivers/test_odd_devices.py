"""Sound devices with habits that their owners have reported."""

import asyncio
import math

import pytest
from pymodbus.constants import ExcCodes

from lowmere.devices.batteries import guard
from lowmere.devices.batteries.home_assistant import _settable
from lowmere.devices.home_assistant import Entity
from lowmere.devices.mqtt import value_at
from tests.devices.sunspec import BATTERY, SOLAR, CurtailedFarm, StorageFarm, SunSpecFarm
from tests.drivers.rig import opened, read_until


def test_a_setpoint_with_steps_in_watts_that_is_shown_in_kw_is_not_rounded_away():
    assert _settable(-95.04, "number.setpoint", Entity("0", 0, "kW", -100, 100, step=100)) == -95


async def test_a_sleeping_solar_inverter_keeps_no_call_waiting_and_is_limited_once_it_wakes(monkeypatch):
    with SunSpecFarm() as farm, CurtailedFarm(704) as roof:
        roof.silent, roof.solar_kw = {SOLAR}, 5.0
        async with opened(
            farm.driver_table | {"solar": {"port": roof.port, "unit": SOLAR}, "curtail": True}
        ) as driver:
            await driver.read()
            with monkeypatch.context() as patch:
                patch.setattr(guard, "PATIENCE_S", 1.9)  # less than one Modbus timeout
                assert math.isnan((await driver.read()).solar_kw)
                with pytest.raises(OSError, match=r"solar inverter .* does not answer"):
                    await driver.limit_solar(10, 10, 15)
            roof.silent = set()
            await read_until(driver, lambda sample: sample.solar_kw == 5)
            await driver.limit_solar(10, 10, 15)
            assert roof.most_solar_kw == 10


async def test_a_silent_solar_inverter_beside_a_hybrid_is_not_taken_for_no_sun():
    with StorageFarm((103, 124, 160), hybrid=True) as farm:
        farm.silent = {SOLAR}
        async with opened(
            farm.driver_table | {"hybrid": {"charge_module": 3, "discharge_module": 4}}
        ) as driver:
            assert math.isnan((await driver.read()).solar_kw)


@pytest.mark.parametrize(("model", "state"), [(103, "St"), (113, "St"), (701, "InvSt")])
async def test_a_sunspec_inverter_that_gives_no_power_in_standby_reads_as_idle(model, state):
    class Standby(SunSpecFarm):
        def _measure(self, unit):
            super()._measure(unit)
            self.chains[BATTERY][model].W.value = None

    with Standby((model, 704, 713)) as farm:
        point = farm.chains[BATTERY][model].points[state]
        async with opened(farm.driver_table) as driver:
            assert math.isnan((await driver.read()).battery_kw)
            (point.value,) = (each["value"] for each in point.pdef["symbols"] if "STANDBY" in each["name"])
            assert (await driver.read()).battery_kw == 0


async def test_a_chain_that_takes_longer_to_scan_than_a_read_may_is_scanned_in_parts(monkeypatch):
    class Slow(SunSpecFarm):
        async def _on_request(self, unit, function_code, start, address, count, *more):
            await asyncio.sleep(0.3 * (count == 2 and unit == BATTERY))
            return await super()._on_request(unit, function_code, start, address, count, *more)

    monkeypatch.setattr(guard, "PATIENCE_S", 2)
    with Slow((120, 121, 122, 123, 702, 703, 701, 704, 713)) as farm:
        async with opened(farm.driver_table) as driver:
            await read_until(driver, lambda sample: sample.stored_kwh == 100)


async def test_a_busy_answer_is_not_taken_for_the_end_of_the_chain():
    class BusyOnce(SunSpecFarm):
        headings = 0

        async def _on_request(self, unit, function_code, start, address, count, *more):
            self.headings += (is_heading := count == 2 and unit == BATTERY)
            if is_heading and self.headings == 5:  # after the marker, and models 1, 701 and 713
                return ExcCodes.DEVICE_BUSY
            return await super()._on_request(unit, function_code, start, address, count, *more)

    with BusyOnce((701, 713, 704)) as farm:
        async with opened(farm.driver_table) as driver:
            await read_until(driver, lambda sample: not sample.trouble)
            await driver.command(10, 15)
            assert farm.battery_kw == 10


@pytest.mark.parametrize("missing", ["NaN", "nan", "-Infinity", "inf"])
def test_an_mqtt_field_that_is_no_number_silences_only_itself(missing):
    payload = f'{{"celsius": {missing}, "a \\" nan": {{"inf": 7}}, "power": 1500}}'.encode()
    assert [value_at(payload, path) for path in ("power", "celsius", 'a " nan.inf')] == [1500, None, 7]
