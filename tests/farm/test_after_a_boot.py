"""The real program after a boot, and with a clock that disagrees with the coordinator's."""

import asyncio
import random
import shutil
import time
from pathlib import Path

import pytest

from lowmere.core.grid.site import Battery, Site
from lowmere.core.protocol.messages import Pong
from lowmere.core.protocol.settings import Settings
from lowmere.farm.config import check_farm, read_farm_config
from lowmere.provision.folders import Server, write_farm
from lowmere.provision.keys import CoopKeys
from tests.farm.rig import Rig


def test_after_a_reboot_the_battery_does_not_charge_and_the_status_names_no_version(tmp_path):
    async def story() -> None:
        rig = Rig(tmp_path)
        await rig.boot()
        rig.publish()
        await rig.run(30)
        assert rig.battery_kw > 0
        await rig.boot()
        await rig.run(30)
        assert rig.battery_kw <= 0 and (await rig.program.describe()).version is None
        rig.publish()
        await rig.run(30)
        assert rig.battery_kw > 0 and (await rig.program.describe()).version == 1

    asyncio.run(story())


def test_an_outcome_from_next_month_is_not_saved_and_the_status_says_why(tmp_path):
    async def story() -> None:
        rig = Rig(tmp_path)
        await rig.boot()
        rig.hear_outcome(721)
        assert "`round` is 721" in (await rig.program.describe()).troubles["outcome"]
        rig.publish(1)
        live = await rig.program.describe()
        assert live.version == 1 and "outcome" not in live.troubles

    asyncio.run(story())


def test_once_the_clocks_agree_again_the_farm_reconnects_to_hear_what_it_missed(tmp_path):
    rig = Rig(tmp_path)
    asyncio.run(rig.boot())
    rig.open(1, skew_s=3600)
    assert rig.program.round_client.hear(Pong()) is None
    rig.open(1)
    with pytest.raises(ConnectionResetError):
        rig.program.round_client.hear(Pong())
    assert rig.program.round_client.hear(Pong()) is None


@pytest.mark.parametrize("now_s", [0.0, 4e9])
def test_a_farm_that_boots_with_a_wrong_clock_is_not_refused_for_good(tmp_path, monkeypatch, now_s):
    site, servers = Site("farm", 50, Battery(10, 5, 0.95, 0.03)), [Server("a", "a", 7100, 1)]
    path = write_farm(tmp_path / "farm", CoopKeys.create(), "feeder", site, servers, bytes(32), Settings(2e9))
    monkeypatch.setattr(time, "time", lambda: now_s)
    check_farm(path, read_farm_config(path))


async def test_a_restart_of_the_program_does_not_forget_that_the_clock_is_fast(tmp_path):
    rig = Rig(tmp_path)
    for skew_s in 3600, 0:
        await rig.boot()
        rig.open(1, skew_s=skew_s)
        await rig.boot()
        assert rig.program.round_client.clock_is_wrong == bool(skew_s)


@pytest.mark.parametrize("is_from_the_last_release", [False, True])
async def test_learnt_addresses_outlast_the_data_folder(tmp_path, is_from_the_last_release):
    rig = Rig(tmp_path)
    await rig.boot()
    if is_from_the_last_release:
        Path(rig.config.data_dir, "replicas.json").write_text('{"format":1,"replicas":["moved:1"]}')
        await rig.boot()
    else:
        rig.program.round_client.link.addresses.learn([["moved:1"]], random.Random(0))
    await rig.program.stop()
    shutil.rmtree(rig.config.data_dir)
    await rig.boot()
    assert "moved:1" in rig.program.round_client.link.addresses.all()


async def test_nor_does_a_reboot_of_the_machine_forget_that_the_clock_is_fast(tmp_path, monkeypatch):
    rig = Rig(tmp_path)
    await rig.boot()
    rig.open(1, skew_s=3600)
    (boot_id := tmp_path / "boot_id").write_text("another")
    monkeypatch.setattr("lowmere.farm.usual_boot.BOOT_ID", boot_id)
    await rig.boot()
    assert rig.program.round_client.clock_is_wrong
    await rig.boot()
    assert rig.program.round_client.clock_is_wrong
    rig.open(1)
    assert not rig.program.round_client.clock_is_wrong


async def test_a_clock_that_was_put_right_with_no_link_is_still_right_after_a_reboot(tmp_path, monkeypatch):
    rig, time_s = Rig(tmp_path), time.time
    await rig.boot()
    rig.open(1, skew_s=3600)
    monkeypatch.setattr(time, "time", lambda: time_s() - 3600)
    await rig.run(3)
    (boot_id := tmp_path / "boot_id").write_text("another")
    monkeypatch.setattr("lowmere.farm.usual_boot.BOOT_ID", boot_id)
    await rig.boot()
    assert not rig.program.round_client.clock_is_wrong
