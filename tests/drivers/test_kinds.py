"""Choosing and configuring a driver, and what holds for every kind."""

import asyncio
import contextlib
import math
import re
import sys
import tomllib

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from pytest import approx

from lowmere.devices.batteries import guard
from lowmere.devices.mqtt import BrokerConnection, Setpoint, StoredEnergy
from lowmere.runtime.config import BadConfig
from tests.drivers.rig import blocks, driver_for, opened

SUNSPEC = {"kind": "sunspec", "host": "inverter.local"}
MQTT = {
    "kind": "mqtt",
    "host": "::1",
    "grid": {"topic": "grid", "unit": "W"},
    "battery": {"topic": "battery", "unit": "W"},
    "stored": {"topic": "stored", "unit": "%"},
    "setpoint": {"topic": "set", "unit": "W"},
}


@pytest.mark.parametrize(
    ("table", "named"),
    [
        ({}, "`driver.kind` is None, but must be one of home_assistant, modbus, mqtt, sunspec, trace"),
        ({"kind": ["mqtt"]}, "`driver.kind`"),
        ({"kind": "sunspec"}, "`host`"),
        ({**SUNSPEC, "host": "10.0.0.5:502"}, "`driver.host`"),
        ({**SUNSPEC, "prot": 502}, "`prot`"),
        ({**SUNSPEC, "meter": {"unit": 300}}, "`driver.meter.unit`"),
        ({**SUNSPEC, "meter": {"sing": -1}}, "`sing`"),
        ({**SUNSPEC, "solar": {"unit": 1}}, "`driver.solar`"),
        ({**MQTT, "grid": {"topic": "meter/#", "unit": "W"}}, "`driver.grid.topic`"),
        ({**MQTT, "grid": {"topic": "meter", "unit": "kWh"}}, "`driver.grid.unit`"),
        ({**MQTT, "grid": {"topic": "meter", "unit": "W", "sing": -1}}, "`sing`"),
        ({**MQTT, "setpoint": {"topic": "grid", "unit": "W"}}, "`driver.setpoint.topic`"),
        ({**MQTT, "setpoint": {"topic": "set", "unit": "W", "payload": "$power"}}, "`has_watchdog`"),
        ({**MQTT, "setpoint": {"topic": "set", "unit": "W", "payload": "$watts $hold_s"}}, "`payload`"),
        ({**MQTT, "username": "me", "password_file": "none"}, "`driver.password_file`"),
        ({**MQTT, "solar": "no"}, "`driver.solar`"),
        ({**MQTT, "reserve": {"topic": "r", "unit": "%", "set_topic": "r"}}, "`driver.reserve.set_topic`"),
        ({**MQTT, "ca": "none"}, "`driver.ca`"),
        ({"kind": "trace", "path": "none"}, "`driver.path`"),
    ],
)
def test_a_bad_table_is_refused_naming_the_key(table, named, tmp_path):
    with pytest.raises(BadConfig, match=re.escape(named)):
        driver_for(table, tmp_path)


def test_the_installers_examples_are_accepted(tmp_path):
    (tmp_path / "mqtt-password").write_text("secret")
    (tmp_path / "meter.csv").write_text("time,demand_kw,solar_kw\n")
    tables = [tomllib.loads(block)["driver"] for block in blocks("drivers.md", "toml")]
    assert {table["kind"] for table in tables} == {"sunspec", "mqtt", "trace"}
    for table in tables:
        driver_for(table, tmp_path)


def test_a_missing_extra_is_named(monkeypatch):
    monkeypatch.delitem(sys.modules, "lowmere.devices.batteries.mqtt", raising=False)
    monkeypatch.setitem(sys.modules, "aiomqtt", None)
    with pytest.raises(BadConfig, match=re.escape("pip install 'lowmere[mqtt]'")):
        driver_for(MQTT)


@pytest.fixture
def installed(tmp_path, monkeypatch):
    """The example in docs/how-to/writing-a-driver.md, in a package that tries to take a built-in name."""
    (tmp_path / "my_driver.py").write_text(*blocks("writing-a-driver.md", "python"))
    (info := tmp_path / "my_driver-1.dist-info").mkdir()
    (info / "METADATA").write_text("Name: my-driver\nVersion: 1\n")
    (info / "entry_points.txt").write_text(
        "[lowmere.drivers]\nacme = my_driver:ACME\nsunspec = my_driver:ACME\nodd = my_driver:Acme\n"
    )
    monkeypatch.syspath_prepend(tmp_path)


async def test_another_package_adds_a_kind(installed, http_battery):
    url, commands = http_battery
    async with opened({"kind": "acme", "url": url}) as driver:
        assert await driver.read() == (30, 0, 10, 80, "")
        await driver.command(5, 15)
        assert await driver.set_reserve(40) == 0, "it has no such method, and so can have no backup"
    async with opened({"kind": "acme", "url": url}, shadow=True) as driver:
        await driver.command(6, 15)
    assert [command["kw"] for command in commands] == [5, 0]
    driver_for(SUNSPEC)
    with pytest.raises(BadConfig, match="not a DriverFactory"):
        driver_for({"kind": "odd"})


async def test_no_driver_hangs_or_is_sent_nan(installed, monkeypatch):
    async def hang(driver):
        await asyncio.Event().wait()

    monkeypatch.setattr("my_driver.Acme.read", hang)
    monkeypatch.setattr(guard, "PATIENCE_S", 0.05)
    driver = driver_for({"kind": "acme", "url": "unused"})
    with pytest.raises(OSError, match="no answer"):
        await driver.read()
    with pytest.raises(ValueError):
        await driver.command(math.nan, 15)


@pytest.fixture
async def http_battery():
    commands = []

    async def handle(request):
        if request.method == "POST":
            commands.append(await request.json())
        return web.json_response({"grid_kw": 30, "battery_kw": 10, "stored_kwh": 80})

    async with RawTestServer(handle) as server:
        yield str(server.make_url("/")), commands


@pytest.mark.parametrize(
    ("unit", "payload", "kwh"),
    [
        ("%", b" 25\n", 50),
        ("%", b"100.4", 200),
        ("%", b"-0.4", 0),
        ("%", b"121", math.nan),
        ("Wh", b"80000", 80),
        ("kWh", b"205", 200),
        ("kWh", b"80000", math.nan),
        ("kWh", b"-11", math.nan),
    ],
)
def test_stored_energy_in_each_unit(unit, payload, kwh):
    assert StoredEnergy(topic="stored", unit=unit).kwh(payload, battery_kwh=200) == approx(kwh, nan_ok=True)


def test_a_bare_setpoint_for_a_battery_with_its_own_watchdog():
    assert Setpoint("set", "kW", payload="$power", has_watchdog=True).text(12.3456, 15, 0) == "12.345"


async def test_a_broker_connection_closes_though_its_library_loses_a_cancellation(monkeypatch):
    async def listen(client):
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.Future()
        await asyncio.Future()

    monkeypatch.setattr("lowmere.devices.mqtt.TIMEOUT_S", 0)
    connection = BrokerConnection(contextlib.nullcontext, listen, print)
    task = connection.start()
    await asyncio.sleep(0)
    await asyncio.wait_for(connection.close(), 10)
    assert task.cancelled()


class SetClock:
    seconds = 0.0

    def now_s(self):
        return self.seconds

    uptime_s = now_s


async def test_the_trace_driver_plays_its_file_and_its_battery_stops_by_itself(tmp_path):
    (tmp_path / "meter.csv").write_text("time,demand_kw,solar_kw\n1970-01-01T00:00,30,5\n")
    clock = SetClock()
    async with opened({"kind": "trace", "path": "meter.csv"}, folder=tmp_path, clock=clock) as driver:
        await driver.command(40, 450)
        assert await driver.read() == (65, 5, 40, 100, "")
        clock.seconds = 899
        assert await driver.read() == approx((25, 5, 0, 100 + 0.95 * 40 / 8, ""))
        clock.seconds = 900
        assert math.isnan((await driver.read()).grid_kw)


def test_a_wrong_unit_is_named_with_its_choices():
    with pytest.raises(BadConfig, match=r"`driver\.grid\.unit`: found 'w'; expected 'W' or 'kW'"):
        driver_for({"kind": "mqtt", "host": "broker", "grid": {"topic": "grid", "unit": "w"}})
