"""Devices that are described by a profile, on a pymodbus server. Registers are encoded by pymodbus."""

import asyncio
import itertools
import math
import re
import tomllib
from contextlib import nullcontext, suppress
from functools import partial

import msgspec
import pytest
from msgspec.structs import replace
from pymodbus.client import ModbusTcpClient
from pymodbus.constants import ExcCodes
from pymodbus.simulator import DataType, SimData, SimDevice
from pytest import approx

from lowmere.core.control.grant import LIFE_S
from lowmere.core.grid.samples import Sample
from lowmere.core.grid.site import USUAL_TIMEOUT_S
from lowmere.core.live.ledger import GRANT_LIFE_S
from lowmere.devices.batteries import DriverContext, open_driver
from lowmere.devices.batteries.modbus import PROFILES, read_profile
from lowmere.farm.going_live import fingerprint, read_pass, record_pass
from lowmere.lab.cluster.ports import LOOPBACK
from lowmere.runtime.clock import WallClock
from lowmere.runtime.config import BadConfig
from tests.devices.modbus import ModbusServer
from tests.drivers.rig import SITE, blocks, driver_for, opened, read_until
from tests.upgrade import last_release

ACME, BENCH = blocks("adding-a-modbus-device.md", "toml")
HOLDING, INPUT, WRITE_ONE, WRITE_MANY = 3, 4, 6, 16


def words(value, kind, word_order="big"):
    return ModbusTcpClient.convert_to_registers(value, ModbusTcpClient.DATATYPE[kind], word_order)


class Registers(ModbusServer):
    """Serves `values`, by unit, function and address. It takes any write but those to `read_only`."""

    def __init__(self, values):
        self.values, self.writes, self.read_only = values, [], set()

    def devices(self):
        return [
            SimDevice(
                unit,
                SimData(0, count=0xFFFF, values=0, datatype=DataType.REGISTERS),
                action=partial(self._answer, unit),
            )
            for unit in {unit for unit, _, _ in self.values}
        ]

    async def _answer(self, unit, function, start, address, count, registers, values):
        if values and address not in self.read_only:
            self.writes.append((unit, function, address, list(values)))
            self.values[unit, HOLDING, address] = list(values)
        elif not values and len(held := self.values.get((unit, function, address), ())) == count:
            registers[address : address + count] = held
        elif values or function != WRITE_ONE:  # pymodbus reads back what it has written.
            return ExcCodes.ILLEGAL_ADDRESS
        return None


@pytest.fixture
def acme():
    """The inverter of the how-to's manual: importing 41 kW, charging at 30, and with 9 kW of sun."""
    readings = {
        100: words(-41_000, "INT32", "little"),
        102: words(-3000, "INT16"),
        103: [375],
        104: [4000],
        105: [5000],
    }
    with Registers({(1, INPUT, address): held for address, held in readings.items()}) as device:
        yield device


def table_for(device, folder, profile=ACME):
    (folder / "acme.toml").write_text(profile)
    return tomllib.loads(BENCH)["driver"] | {"host": LOOPBACK, "port": device.port}


async def test_the_how_tos_profile_does_what_its_manual_says(acme, tmp_path):
    def command(hold_s, charge_w, discharge_w, mode):
        values = (
            [hold_s],
            [1],
            words(charge_w, "UINT32", "little"),
            words(discharge_w, "UINT32", "little"),
            [mode],
        )
        return [(1, WRITE_MANY, *each) for each in zip((201, 200, 202, 204, 206), values, strict=True)]

    async with opened(table_for(acme, tmp_path), folder=tmp_path) as driver:
        assert await driver.read() == approx((41, 9, 30, 75, ""))
        await driver.command(70.0009, 15)
        await driver.command(-12.5, 4.2)
    idle = command(60, 0, 0, 0)  # Its zeros come first too, so that its timeout renews no old power.
    assert acme.writes == command(15, 70_000, 0, 1) + command(5, 0, 12_500, 2) + idle[2:] + idle


async def test_a_register_that_is_refused_or_empty_is_named_and_the_rest_are_read(acme, tmp_path):
    del acme.values[1, INPUT, 100]
    acme.values[1, INPUT, 103] = [0xFFFF]
    async with opened(table_for(acme, tmp_path), folder=tmp_path, shadow=True) as driver:
        sample = await driver.read()
        await driver.command(10, 15)
    assert math.isnan(sample.grid_kw) and math.isnan(sample.stored_kwh) and sample.battery_kw == 30
    assert re.search(
        r"no grid reading: .* exception 2, for address 100; no stored .* address 103", sample.trouble
    )
    assert not acme.writes


async def test_a_battery_that_refuses_its_timeout_is_given_no_power(acme, tmp_path):
    acme.read_only = {201}
    driver = driver_for(table_for(acme, tmp_path), tmp_path)
    for attempt in driver.command(50, 15), driver.close():
        with pytest.raises(OSError, match="for address 201"):
            await attempt
    assert not any(any(held) for _, _, address, held in acme.writes if address != 200)


async def test_a_command_that_fails_part_way_is_followed_by_a_zero(acme, tmp_path):
    profile = ACME.replace('202, type = "uint32"', '202, function = 6, type = "uint16"')
    async with opened(table_for(acme, tmp_path, profile), folder=tmp_path) as driver:
        await driver.command(60, 15)
        with pytest.raises(OSError, match="can't hold 70000 in a uint16"):
            await driver.command(70, 15)
        assert [(kind, *held) for _, kind, address, held in acme.writes if address == 202] == [
            (WRITE_ONE, 60_000),
            (WRITE_ONE, 0),
        ]


@pytest.mark.parametrize(
    ("old", "new", "named"),
    [
        ('value = "hold_s", scale = 1', "value = 0", "nothing stops the battery"),
        ("word_order =", "watchdog_s = 300\nword_order =", "`watchdog_s`"),
        ('"int32"', '"s32"', "grid[0].type"),
        ("address = 105", "adress = 105", "`adress` - at `solar[1]`"),
        ("scale = -0.01", "scale = 0", "`battery[0]`"),
        ('"charge_power", scale = 0.001', '"charge_power"', "`command[2]`"),
        ("address = 204,", "address = 204, function = 6,", "`command[3]`"),
        ("stored = ", "# stored = ", "`stored`"),
        ("command = [", "command [", "line 16"),
    ],
)
def test_a_bad_profile_is_refused_naming_the_file_and_the_key(tmp_path, old, new, named):
    (tmp_path / "acme.toml").write_text(ACME.replace(old, new))
    with pytest.raises(BadConfig, match=rf"acme\.toml: .*{re.escape(named)}"):
        read_profile("acme.toml", tmp_path)


def test_every_included_profile_loads_and_says_if_it_is_untried(tmp_path):
    for path in PROFILES.iterdir():
        assert read_profile(path.stem, tmp_path).stop
        assert (
            read_profile(path.stem, tmp_path).tried_on_hardware or "UNTRIED ON HARDWARE" in path.read_text()
        )


def test_a_fixed_watchdog_ends_the_last_command_of_a_grant_in_time():
    assert LIFE_S + USUAL_TIMEOUT_S <= GRANT_LIFE_S


def test_a_device_whose_timeout_is_over_a_minute_opens_only_in_shadow_mode(tmp_path):
    (tmp_path / "slow.toml").write_text(
        ACME.replace('value = "hold_s", scale = 1', 'value = "hold_s", scale = 61')
    )
    table = {"kind": "modbus", "profile": "slow.toml", "host": LOOPBACK}
    driver_for(table, tmp_path, shadow=True)
    with pytest.raises(BadConfig, match=r"slow\.toml can only be read or run in shadow mode"):
        driver_for(table, tmp_path)


async def test_the_victron_profile_adds_up_its_phases_and_splits_a_setpoint_among_them():
    system = {820: 9000, 821: -500, 822: 3000, 811: 1000, 812: 1000, 813: 1500, 843: 40}
    values = {(100, HOLDING, address): words(each, "INT16") for address, each in system.items()}
    values |= {(227, HOLDING, address): words(-200, "INT16") for address in (12, 13, 14)}
    values[40, HOLDING, 2600] = [9000]
    with Registers(values) as device:
        table = {
            "kind": "modbus",
            "profile": "victron-ess",
            "host": LOOPBACK,
            "port": device.port,
            "unit": 227,
        }
        async with opened(table) as driver:
            assert await driver.read() == approx((11.5, 3.5, -6, 80, ""))
            await driver.command(-10, 15)
            assert device.writes == [(227, WRITE_MANY, each, words(-3333, "INT16")) for each in (37, 40, 41)]


@pytest.mark.parametrize("meter_unit", [30, 41, 2])
async def test_a_victron_that_loses_its_meter_gives_no_grid_figure_until_it_is_back(meter_unit):
    values = {(100, HOLDING, address): [10] for address in (820, 821, 822, 811, 812, 813, 843)}
    values |= {(227, HOLDING, address): [1] for address in (12, 13, 14)} | {(meter_unit, HOLDING, 2600): [10]}
    with Registers(values) as device:
        table = {
            "kind": "modbus",
            "profile": "victron-ess",
            "host": LOOPBACK,
            "port": device.port,
            "unit": 227,
        }
        async with opened(table) as driver:
            await read_until(driver, lambda sample: not sample.trouble)
            del values[meter_unit, HOLDING, 2600]
            sample = await driver.read()
            assert math.isnan(sample.grid_kw) and "grid meter" in sample.trouble
            values[meter_unit, HOLDING, 2600] = [10]
            assert (await driver.read()).grid_kw == approx(0.03)


@pytest.fixture
def huawei():
    sizes = {
        47246: 1,
        47087: 1,
        47083: 1,
        47247: 2,
        47249: 2,
        47100: 1,
        37113: 2,
        37765: 2,
        37760: 1,
        32064: 2,
    }
    with Registers({(1, HOLDING, address): [0] * size for address, size in sizes.items()}) as device:
        device.table = {"kind": "modbus", "profile": "huawei-luna", "host": LOOPBACK, "port": device.port}
        yield device


@pytest.mark.parametrize("status", [0, 1])
async def test_a_huawei_gives_a_grid_figure_only_while_its_meter_is_online(huawei, status):
    huawei.values[1, HOLDING, 37100] = [status]
    async with opened(huawei.table) as driver:
        assert math.isfinite((await driver.read()).grid_kw) == bool(status)


@pytest.mark.parametrize("states_its_stop", [True, False])
@pytest.mark.parametrize("refused", [set(), {47247}])
async def test_a_stop_switches_off_a_huaweis_grid_charging_and_starts_no_run(
    huawei, tmp_path, states_its_stop, refused
):
    text = (PROFILES / "huawei-luna.toml").read_text()
    (tmp_path / "own.toml").write_text(text if states_its_stop else text.partition("#: stop = [")[0])
    async with opened(huawei.table | {"profile": "own.toml"}, folder=tmp_path) as driver:
        await driver.command(20, 15)
        huawei.writes.clear()
        huawei.read_only = refused
        with pytest.raises(OSError) if refused else nullcontext():
            await driver.stop_battery()
        assert {
            address: held for _, _, address, held in huawei.writes if address in (47083, 47087, 47100)
        } == {47087: [0]}
        huawei.read_only = set()


@pytest.mark.parametrize("address", [47087, 47246])
async def test_a_setting_that_is_acknowledged_and_not_kept_is_an_error(huawei, address):
    class Forgetful(dict):
        def __setitem__(self, key, held):
            super().__setitem__(key, [1] if key[2] == address else held)

    huawei.values = Forgetful(huawei.values | {(1, HOLDING, address): [1]})
    driver = driver_for(huawei.table)
    with pytest.raises(OSError, match=f"keeps 1 at address {address}, and not 0"):
        await driver.command(-5, 15)
    assert huawei.values[1, HOLDING, 47249] == [0, 0]
    with suppress(OSError):
        await driver.close()


async def test_a_device_that_says_that_it_is_busy_is_asked_again(acme, tmp_path):
    async def busy_by_turns(*request):
        return ExcCodes.DEVICE_BUSY if next(turns) else await answer(*request)

    acme.stop()
    turns, answer, acme._answer = itertools.cycle([True, True, False]), acme._answer, busy_by_turns
    acme.start()
    async with opened(table_for(acme, tmp_path), folder=tmp_path) as driver:
        assert await driver.read() == approx((41, 9, 30, 75, ""))
        await driver.command(-5, 15)
        assert acme.values[1, HOLDING, 206] == [2]


@pytest.mark.parametrize(
    ("stop", "named"),
    [
        ('{ address = 202, type = "uint32", value = 0 }', "does not write address 204"),
        ('{ address = 201, type = "uint16", value = "hold_s", scale = 1 }', "more time"),
    ],
)
def test_a_stop_that_would_leave_the_battery_running_is_refused(tmp_path, stop, named):
    (tmp_path / "acme.toml").write_text(f"{ACME}stop = [{stop}]\n")
    with pytest.raises(BadConfig, match=named):
        read_profile("acme.toml", tmp_path)


async def test_a_device_that_is_away_is_named_once_and_read_again_when_it_is_back(acme, tmp_path):
    async with opened(table_for(acme, tmp_path), folder=tmp_path) as driver:
        acme.stop()
        sample = await driver.read()
        assert math.isnan(sample.grid_kw) and sample.trouble.count("accepts no connection") == 1
        acme.start()
        assert not (await driver.read()).trouble


async def test_the_reserve_is_rounded_up_written_once_and_read_back(acme, tmp_path):
    acme.values[1, HOLDING, 210] = [5]
    async with opened(table_for(acme, tmp_path), folder=tmp_path) as driver:
        assert [await driver.set_reserve(41) for _ in range(2)] == [42, 42]
        acme.read_only = {210}
        assert await driver.set_reserve(100) == 42 == await driver.read_reserve()
    assert acme.writes == [(1, WRITE_MANY, 210, [21])]


def int32(value):
    return words(value, "INT32")


def float32(value):
    return words(value, "FLOAT32", "little")


@pytest.mark.parametrize(
    ("profile", "held", "solar_kw", "told"),
    [
        (
            "sma-storage",
            {30865: int32(9000), 30867: int32(0), 30775: int32(-2000), 30845: int32(40)},
            0,
            {41195: int32(5), 41197: int32(0), 41193: int32(2507), 40151: int32(802), 40149: int32(4000)},
        ),
        (
            "solaredge-storedge",
            {
                40206: [*words(-900, "INT16"), 0, 0, 0, 1],
                40083: [10_000, 0xFFFF],
                0xE174: float32(2000),
                0xE184: float32(40),
            },
            3,
            {
                0xE004: [4],
                0xE00A: [0],
                0xE005: [1],
                0xE00B: [15, 0],
                0xE00E: float32(0),
                0xE010: float32(4000),
                0xE00D: [4],
                0xE008: float32(20),
            },
        ),
        (
            "huawei-luna",
            {37113: int32(-9000), 37100: [1], 37765: int32(2000), 37760: [400], 32064: int32(3000)},
            3,
            {
                47246: [0],
                47087: [0],
                47083: [1],
                47247: int32(0),
                47249: int32(4000),
                47100: [2],
                47102: [200],
            },
        ),
    ],
)
async def test_a_makers_profile_reads_and_commands_and_writes_no_setting_twice(profile, held, solar_kw, told):
    held = held | {address: [7] * len(each) for address, each in told.items()}
    with Registers({(1, HOLDING, address): each for address, each in held.items()}) as device:
        async with opened(
            {"kind": "modbus", "profile": profile, "host": LOOPBACK, "port": device.port}
        ) as driver:
            assert Sample.of(await driver.read(), 0.0)[:5] == approx((9, solar_kw, 2, 80, ""))
            for _ in range(2):
                await driver.set_reserve(40)
                await driver.command(-4, 15)
            assert {address: each for _, _, address, each in device.writes} == told
            assert [address for _, _, address, _ in device.writes].count(next(iter(told))) == 1


def test_a_farm_whose_connection_would_overflow_the_registers_is_refused(tmp_path):
    farm = DriverContext(replace(SITE, import_kw=250.0), tmp_path, True, WallClock())
    with pytest.raises(BadConfig, match=r"`grid` registers of victron-ess end at 98.3 kW"):
        open_driver({"kind": "modbus", "profile": "victron-ess", "host": LOOPBACK}, farm)


async def test_an_sma_inverter_in_standby_reads_as_idle():
    held = {30865: int32(9000), 30867: int32(0), 30775: int32(-(2**31)), 30845: int32(40)}
    with Registers({(1, HOLDING, address): each for address, each in held.items()}) as device:
        async with opened(
            {"kind": "modbus", "profile": "sma-storage", "host": LOOPBACK, "port": device.port}
        ) as driver:
            assert Sample.of(await driver.read(), 0.0)[:5] == (9, 0, 0, 80, "")


async def test_a_dongle_that_drops_the_first_request_of_each_connection_is_read(acme, tmp_path):
    async def relay(reader, writer):
        answers, requests = await asyncio.open_connection(LOOPBACK, acme.port)
        await reader.read(256)
        while request := await reader.read(256):
            requests.write(request)
            writer.write(await answers.read(256))
        requests.close()
        writer.close()

    async with await asyncio.start_server(relay, LOOPBACK, 0) as dongle:
        table = table_for(acme, tmp_path) | {"port": dongle.sockets[0].getsockname()[1]}
        async with opened(table, folder=tmp_path) as driver:
            assert (await driver.read()).grid_kw == 41


@pytest.mark.parametrize("shown_w", [100, 30_000])
async def test_a_device_that_is_stopped_by_its_mode_and_never_shows_a_zero_runs_again(
    acme, tmp_path, shown_w
):
    class Sticky(dict):
        def __setitem__(self, key, held):
            super().__setitem__(key, words(shown_w, "UINT32", "little") if key[2] == 202 else held)

    acme.values = Sticky(acme.values)
    async with opened(table_for(acme, tmp_path), folder=tmp_path) as driver:
        await driver.command(30, 15)
        await driver.stop_battery()
        await driver.command(-5, 15)
        assert acme.values[1, HOLDING, 206] == [2]


@pytest.mark.parametrize(
    ("profile", "released"),
    [
        ("huawei-luna", "6bcc3bf27f9b0aaf"),
        ("sma-storage", "2da387a1394dacae"),
        ("solaredge-storedge", "f9522f426dd92b35"),
        ("victron-ess", "c67c1815a68332a6"),
    ],
)
def test_a_pass_for_an_included_profile_has_the_fingerprint_that_release_0_7_0_gave_it(
    tmp_path, profile, released
):
    """Otherwise no live farm would start after an upgrade, or after a rollback."""
    site = {"site_id": "a", "share_kw": 60, "battery": msgspec.to_builtins(SITE.battery)}
    driver = {"kind": "modbus", "profile": profile, "host": "h"}
    (path := tmp_path / "farm.toml").write_bytes(msgspec.toml.encode({"site": site, "driver": driver}))
    assert fingerprint(path).startswith(released)


def farm_with_a_copy_of(profile, folder):
    site = {"site_id": "a", "share_kw": 60, "battery": msgspec.to_builtins(SITE.battery)}
    driver = {"kind": "modbus", "profile": "own.toml", "host": "h"}
    (folder / "own.toml").write_text((PROFILES / f"{profile}.toml").read_text())
    (path := folder / "farm.toml").write_bytes(msgspec.toml.encode({"site": site, "driver": driver}))
    record_pass(path)
    return path


@pytest.mark.cluster
def test_the_last_release_opens_a_farms_own_copy_of_each_profile_and_takes_its_pass(tmp_path):
    last_release.install(tmp_path)
    for profile in PROFILES.iterdir():
        (folder := tmp_path / profile.stem).mkdir()
        path = farm_with_a_copy_of(profile.stem, folder)
        assert read_profile("own.toml", folder).stop
        code = (
            "from pathlib import Path; from lowmere.farm.going_live import require_pass\n"
            "from lowmere.devices.batteries.modbus import read_profile\n"
            f"path = Path({str(path)!r}); require_pass(path)\n"
            "print(read_profile('own.toml', path.parent).name)"
        )
        assert last_release.output_of(tmp_path, code).strip() == read_profile("own.toml", folder).name


def test_a_change_to_a_marked_line_of_a_farms_own_profile_needs_a_new_check(tmp_path):
    path, profile = farm_with_a_copy_of("huawei-luna", tmp_path), tmp_path / "own.toml"
    assert read_pass(path)
    profile.write_text(profile.read_text().replace("sound = 1", "sound = 0"))
    assert not read_pass(path)


@pytest.mark.parametrize(
    ("events", "is_sound"), [(0, True), (0x10, True), (0xFFFF, True), (4, False), (0x80, False)]
)
async def test_a_solaredge_gives_no_grid_figure_while_its_meter_flags_a_lost_phase_or_sensor(
    events, is_sound
):
    values = {40206: [*words(-900, "INT16"), 0, 0, 0, 1], 40294: [events]}
    with Registers({(1, HOLDING, address): held for address, held in values.items()}) as device:
        table = {"kind": "modbus", "profile": "solaredge-storedge", "host": LOOPBACK, "port": device.port}
        async with opened(table) as driver:
            assert math.isfinite((await driver.read()).grid_kw) == is_sound
