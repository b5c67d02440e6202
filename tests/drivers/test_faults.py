"""Every request of every driver and profile that can go live is delayed, frozen and refused in turn.

MQTT has no requests: test_mqtt.py stops and pauses a real broker.
"""

import itertools
from functools import partial

import pytest
from msgspec.structs import replace

from lowmere.devices.batteries import DriverContext, open_driver
from lowmere.devices.batteries.modbus import PROFILES, read_profile
from lowmere.farm.control_loop import SAMPLE_S
from tests.drivers.faulty_devices import Home, Profiled, SunSpec
from tests.farm.rig import SITE, Rig

TIMEOUTS_S = {path.stem: read_profile(path.stem, PROFILES).timeout_s for path in sorted(PROFILES.iterdir())}
DEVICES = {name: partial(Profiled, name) for name in ("acme.toml", *TIMEOUTS_S)}
DEVICES |= {"704": partial(SunSpec, 704), "124": partial(SunSpec, 124), "home assistant": Home}


def listed_for(name):
    is_slow = TIMEOUTS_S.get(name, 0) > 5
    return replace(SITE, timeout_s=TIMEOUTS_S[name], import_kw=95.0, export_kw=95.0) if is_slow else SITE


async def charging_farm(name, folder, patch):
    rig = Rig(folder, site=(site := listed_for(name)))
    device = DEVICES[name](rig, patch, folder)
    driver = open_driver(device.table, DriverContext(site, folder, False, rig))
    rig.read, rig.command, rig.stop_battery = driver.read, driver.command, driver.stop_battery
    await rig.boot()
    rig.publish()
    assert await charged_at(device, 30)
    return device


async def charged_at(device, seconds):
    """Runs its farm, and gives the times at which the battery was charging."""
    rig, times_s = device.rig, []
    began_s = rig.time_s
    while rig.time_s < began_s + seconds:
        await rig.program.loop.turn()
        for _ in range(int(SAMPLE_S)):
            times_s += [rig.time_s - began_s] * (device.battery_kw > 1)
            rig.time_s += 1
    return times_s


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["delay", "freeze", "refuse"])
@pytest.mark.parametrize("name", DEVICES)
async def test_charging_ends_within_30_s_of_its_allowance_and_resumes_after_the_fault(
    name, fault, tmp_path, monkeypatch
):
    folders, broken = (tmp_path / str(count) for count in itertools.count()), {}
    for request in (await charging_farm(name, next(folders), monkeypatch)).answers:
        device = await charging_farm(name, next(folders), monkeypatch)
        device.faults = {request: fault}
        device.rig.program.round_client.machine.limits.check_refusal = "so it may not charge"
        if late_s := [
            each
            for each in await charged_at(device, 120 + listed_for(name).overrun_s)
            if each > 30 + listed_for(name).overrun_s
        ]:
            broken[request] = late_s
        device.faults, device.rig.program.round_client.machine.limits.check_refusal = {}, ""
        for _ in range(20):
            if await charged_at(device, 9) and device.battery_kw > 30:
                break
        else:
            broken[request] = device.rig.program.loop.troubles
    assert not broken
