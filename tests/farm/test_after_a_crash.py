"""The service switches off charging from the grid, which a controller that crashed has left on."""

import os
import shlex
import subprocess

import msgspec
import pytest

from lowmere.farm.after_a_crash import stop_battery
from lowmere.farm.going_live import record_pass, withdraw_pass
from lowmere.farm.status import claim
from lowmere.lab.cluster.ports import LOOPBACK
from tests.deployment.test_units import installed, service
from tests.devices.sunspec import StorageFarm
from tests.drivers.rig import charging_process, opened
from tests.drivers.test_modbus import HOLDING, Registers
from tests.farm.rig import farm_toml

HUAWEI_GRID_CHARGING = 47087


def live_farm(folder, table):
    config = farm_toml(folder)
    config.write_bytes(config.read_bytes() + msgspec.toml.encode({"driver": table}))
    record_pass(config)
    return config


def test_model_124s_own_programme_does_not_charge_from_the_grid_after_a_crash_in_mid_charge(tmp_path):
    with StorageFarm() as farm:
        farm.solar_kw, table = 0.0, farm.driver_table | {"has_watchdog": True}
        with charging_process(table, 70, 600):
            pass  # It is killed.
        farm.controls.StorCtl_Mod.value, farm.own_kw = 0, 25.0  # as after its timeout
        assert farm.controls.ChaGriSet.value == 1

        hook = service(installed("lowmere-farm.service", tmp_path))["ExecStopPost"].removeprefix("-")
        subprocess.run([*shlex.split(hook)[:-1], live_farm(tmp_path, table)], check=True)
        assert farm.battery_kw == 0
        farm.controls.StorCtl_Mod.value = 0
        assert farm.battery_kw == 0


async def test_a_huawei_may_charge_from_the_grid_only_while_it_is_told_to_charge(tmp_path):
    sizes = {47246: 1, HUAWEI_GRID_CHARGING: 1, 47083: 1, 47247: 2, 47249: 2, 47100: 1}
    with Registers({(1, HOLDING, address): [0] * size for address, size in sizes.items()}) as device:
        table = {"kind": "modbus", "profile": "huawei-luna", "host": LOOPBACK, "port": device.port}
        async with opened(table) as driver:
            for kw in 20, 30, 0, 20, -5, 20:
                await driver.command(kw, 15)
            await stop_battery(live_farm(tmp_path, table))
            switched = [words for _, _, address, words in device.writes if address == HUAWEI_GRID_CHARGING]
    assert switched == [[1], [0]] * 3


@pytest.mark.parametrize("state", ["shadow mode", "no pass", "running"])
async def test_a_battery_that_is_not_ours_to_stop_is_sent_nothing(tmp_path, request, state):
    with StorageFarm() as farm:
        config, writes = live_farm(tmp_path, farm.driver_table), []
        farm.after_write = lambda: writes.append(farm.battery_kw)
        if state == "shadow mode":
            config.write_text(config.read_text().replace("shadow = false", "shadow = true"))
        elif state == "no pass":
            withdraw_pass(config)
        else:
            descriptor = claim(config.parent / "data")
            request.addfinalizer(lambda: os.close(descriptor))
        assert "nothing was sent" in await stop_battery(config) and not writes
