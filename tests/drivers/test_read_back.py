"""A setpoint that is acknowledged, and that the device does not keep."""

from contextlib import nullcontext

import pytest

from lowmere.devices.batteries import DriverContext, open_driver
from tests.drivers.faulty_devices import Gateway, Home
from tests.farm.rig import SITE, Rig
from tests.open_bugs import still_open


class PolledHome(Home):
    """Its number takes a new value only every `poll_s`, and never one over 30 kW."""

    poll_s, polled_s = 0.0, 0.0

    async def act(self, path, body):
        if path.startswith("services"):
            if self.rig.time_s < self.polled_s + self.poll_s:
                body = body | {"value": self.set_kw}
            else:
                body, self.polled_s = body | {"value": min(body["value"], 30)}, self.rig.time_s
        return await super().act(path, body)


async def lower_it_for_minutes(device, folder):
    driver = open_driver(device.table, DriverContext(SITE, folder, False, device.rig))
    for kw in [50] * 40 + list(range(25, -25, -1)):
        await driver.command(kw, 15)
        device.rig.time_s += 3


@pytest.mark.parametrize("poll_s", [0, 30, 10_000])
async def test_a_number_in_home_assistant_that_keeps_an_old_power_is_an_error(poll_s, tmp_path, monkeypatch):
    device = PolledHome(Rig(tmp_path), monkeypatch, tmp_path)
    device.poll_s = poll_s
    with pytest.raises(OSError, match="stays at 30") if poll_s > 30 else nullcontext():
        await lower_it_for_minutes(device, tmp_path)


@still_open("no topic reports the setpoint, so only the battery's power can show that it was not kept")
async def test_a_setpoint_that_an_mqtt_gateway_drops_is_an_error(tmp_path, monkeypatch):
    device = Gateway("", Rig(tmp_path), monkeypatch, tmp_path)
    device.faults["write", "setpoint"], device.answers["write", "setpoint"] = "freeze", None
    try:
        await lower_it_for_minutes(device, tmp_path)
    except OSError:
        return
    raise AssertionError("every command was taken for delivered")
