"""Only its own farm.toml may stop a controller: no listing, device, disk or failed task does."""

import asyncio
import socket

import pytest
from msgspec.structs import replace

from lowmere.core.protocol.messages import SiteConfig
from lowmere.devices.batteries import DriverContext, open_driver
from lowmere.farm.app import FarmApp
from lowmere.farm.control_loop import SAMPLE_S
from lowmere.farm.supervision import RESTART_S, WATCHDOG_S
from tests.deployment.coop import in_background
from tests.deployment.test_units import installed, service
from tests.drivers.faulty_devices import Profiled
from tests.drivers.test_faults import charged_at, listed_for
from tests.farm.rig import Rig


async def test_a_listing_that_the_driver_refuses_idles_the_battery_until_it_is_corrected(
    tmp_path, monkeypatch
):
    async def start():
        rig.program = FarmApp(rig.config, driver_for, rig, waits_for_disk=True)
        await rig.program.loop.resume()

    def driver_for(site):
        return open_driver(device.table, DriverContext(site, tmp_path, False, rig))

    rig = Rig(tmp_path, site=(site := listed_for("victron-ess")))
    device = Profiled("victron-ess", rig, monkeypatch, tmp_path)
    await start()
    rig.publish()
    rig.program.round_client.hear(SiteConfig(replace(site, export_kw=100.0), 0, 2))
    for _ in "running", "restarted":
        assert not await charged_at(device, 30)
        assert "end at 98.3 kW" in (await rig.program.describe()).troubles["battery"]
        await start()
    rig.program.round_client.hear(SiteConfig(site, 0, 3))
    rig.publish(2)
    assert await charged_at(device, 60) and "battery" not in (await rig.program.describe()).troubles


@pytest.mark.parametrize(
    "part",
    [
        "control_loop.ControlLoop.resume",
        "control_loop.ControlLoop.recall",
        "app.FarmApp.follow_switch",
        "buffered_writer.BufferedWriter.keep_writing",
        "rotation.KeyRotator.run",
        "round_client.RoundClient.keep_repeating",
    ],
)
async def test_the_battery_is_still_steered_while_another_part_keeps_failing(tmp_path, monkeypatch, part):
    async def fail(*_):
        raise ValueError("a planted fault")

    await (rig := Rig(tmp_path)).boot()
    monkeypatch.setattr(f"lowmere.farm.{part}", fail)
    async with in_background(rig.program.run()):
        await asyncio.sleep(3 * RESTART_S)
        rig.commands.clear()
        await asyncio.sleep(2 * SAMPLE_S)
        assert rig.commands and not rig.is_closed


async def test_a_turn_that_fails_stops_the_battery_and_is_shown_until_one_ends(tmp_path, monkeypatch):
    await (rig := Rig(tmp_path)).boot()
    rig.publish()
    await rig.run(9)
    assert rig.battery_kw > 0
    async with in_background(rig.program.run()):
        with monkeypatch.context() as patch:
            patch.setattr(rig.program.round_client, "turn", lambda _: 1 / 0)
            await asyncio.sleep(2 * SAMPLE_S)
            rig.time_s += 30
            assert rig.battery_kw == 0 and "ZeroDivisionError" in rig.program._faults()["control"]
        await asyncio.sleep(RESTART_S + SAMPLE_S)
        assert "control" not in rig.program._faults()


async def test_systemd_is_told_to_end_the_controller_unless_its_turns_keep_ending(tmp_path, monkeypatch):
    unit = service(installed("lowmere-farm.service", tmp_path))
    assert unit["NotifyAccess"] == "main" and "stop-battery" in unit["ExecStopPost"]
    await (rig := Rig(tmp_path)).boot()
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind("")
        systemd.setblocking(False)
        monkeypatch.setenv("NOTIFY_SOCKET", "@" + systemd.getsockname()[1:].decode())
        async with in_background(rig.program.loop.run()):
            await asyncio.sleep(SAMPLE_S / 2)
            assert systemd.recv(100).split() == [b"WATCHDOG_USEC=%d" % (WATCHDOG_S * 10**6), b"WATCHDOG=1"]
            rig.read = asyncio.Event().wait
            await asyncio.sleep(WATCHDOG_S)
            with pytest.raises(BlockingIOError):
                systemd.recv(100)
