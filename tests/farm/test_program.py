"""`lowmere farm run` and `lowmere farm status`."""

import contextlib
import json
import signal
import subprocess
import time

import msgspec
import numpy as np
import pytest
from typer.testing import CliRunner

from lowmere.cli.farm import farm, import_history
from lowmere.client.connection import Connection
from lowmere.core.grid.arrays import unpack
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.messages import Ping
from lowmere.farm.buffered_writer import BufferedWriter
from lowmere.farm.control_loop import COMMAND_TIMEOUT_S
from lowmere.farm.going_live import record_pass
from lowmere.lab.cluster.processes import LOWMERE
from lowmere.runtime.clock import WallClock
from lowmere.runtime.config import BadConfig
from lowmere.runtime.tables.cells import time_of
from tests.deployment.coop import SITES, eventually, running_coop
from tests.devices.sunspec import SunSpecFarm
from tests.farm.rig import SITE, Rig, farm_toml

DRIVER = '[driver]\nkind = "trace"\npath = "../meter.csv"\n'


@pytest.mark.parametrize(
    ("old", "new", "key"),
    [
        ("shadow = false", 'shadow = "yes"', "shadow"),
        ("shadow = false", "shadw = true", "shadw"),
        ("[site.battery]", "[site.battery]\nshadow = true", "site.battery.shadow"),
        ("efficiency = 0.95", "efficiency = 95", "site.battery.efficiency"),
        ("share_kw = 30.0", "share_kw = nan", "site.share_kw"),
        ('site_id = "dairy"', 'site_id = "other"', "site.site_id"),
        ("127.0.0.1:", "127.0.0.1/", "replicas"),
        ('cluster_key = "', 'cluster_key = "' + "0" * 64, "cluster_key"),
        ('secret = "secret"', 'secret = "farm.crt"', "secret"),
        ('"farm.key"', '"gone.key"', "tls.key"),
        ('data_dir = "data"', 'data_dir = "secret"', "data_dir"),
        ('data_dir = "data"', 'data_dir = "/proc/nowhere"', "data_dir"),
        ('data_dir = "data"', f'data_dir = "{"x" * 300}"', "data_dir"),
        ('data_dir = "data"', r'data_dir = "a\u0000"', "data_dir"),
        ('secret = "secret"', r'secret = "a\u0000"', "secret"),
        ('"farm.key"', r'"a\u0000"', "tls.key"),
        ("../meter.csv", "gone.csv", "driver.path"),
        (DRIVER, "", "driver"),
    ],
)
def test_a_bad_config_is_refused_before_anything_starts(tmp_path, monkeypatch, old, new, key):
    monkeypatch.setattr("os.execv", lambda *_: None)
    config = farm_toml(tmp_path)
    (tmp_path / "meter.csv").write_text("time,demand_kw,solar_kw")
    config.write_text((config.read_text() + DRIVER).replace(old, new))
    with pytest.raises(BadConfig, match=f"farm.toml: .*`{key}`"):
        CliRunner().invoke(farm, ["run", str(config)], catch_exceptions=False)


async def test_an_update_is_on_record_in_plain_before_it_leaves(tmp_path, monkeypatch):
    monkeypatch.setattr("lowmere.farm.buffered_writer.SEND_WAIT_S", 60)
    rig = Rig(tmp_path)
    await rig.boot()
    update, on_record = rig.open(1), []

    async def send(message):
        on_record[:] = rig.logbook.messages(None)

    scribe = BufferedWriter(rig.logbook, WallClock())
    async with scribe.recording(lambda address: contextlib.nullcontext(Connection(send, None)))(
        "host:1"
    ) as wire:
        await wire.send(Ping())
        await wire.send(update)
    ping, sent = on_record
    assert (ping.kind, sent.kind, sent.address, sent.size_bytes) == (
        "Ping",
        "Update",
        "host:1",
        len(encode(update)),
    )
    assert list(sent.contents["step"].values()) == unpack(update.contribution.step).tolist()
    assert sent.contents["peaks"] == unpack(update.contribution.peaks).tolist() != []
    assert set(sent.contents) == {"round", "base_version", *update.contribution.__struct_fields__}


def status(config, *options: str):
    done = CliRunner().invoke(farm, ["status", str(config), *options], catch_exceptions=False)
    return done.exit_code, json.loads(done.stdout) if "--json" in options else done.stdout


@pytest.mark.cluster
def test_a_real_farm_joins_in_reports_and_survives_a_kill(tmp_path, monkeypatch):
    folder, now = tmp_path / ("long" * 30), int(time.time() // 900)
    with running_coop(folder) as coop:
        config = coop.write_farm(SITES[0], "farm")
        config.write_text(config.read_text() + DRIVER)
        lines = [f"{time_of(each)},{20 + np.sin(each)},0" for each in range(now - 700, now + 10)]
        (folder / "meter.csv").write_text("\n".join(["time,demand_kw,solar_kw", *lines]))
        assert status(config)[0] == 3
        process = coop.start("farm", "run", config)
        eventually(lambda: "history: " in status(config)[1], 300)
        second = coop.run("farm", "run", config)
        assert second.returncode == 2 and "another controller" in second.stderr

        import_history(config, folder / "meter.csv")
        eventually(
            lambda: [each.split(":")[0] for each in status(config, "--json")[1]["problems"]] == ["prices"]
        )
        eventually(lambda: "Update to" in status(config, "--sent")[1])
        code, account = status(config, "--json", "--sent")
        assert (code, account["state"], account["sent"][0]["kind"]) == (1, "running", "Hello")
        assert account["live"]["load_kw"] == pytest.approx(20, abs=1)

        process.send_signal(signal.SIGSTOP)
        with monkeypatch.context() as patch:
            patch.setattr("lowmere.farm.status.ANSWER_S", 0.2)
            patch.setattr("lowmere.farm.database.LOCK_WAIT_S", 0.2)
            paused = status(config, "--json")
        process.kill()
        process.wait()
        assert (paused[0], paused[1]["state"]) == (3, "not answering")
        code, killed = status(config, "--json", "--sent")
        assert (code, killed["state"]) == (3, "stopped")
        assert killed["sent"][: len(account["sent"])] == account["sent"]

        process = coop.start("farm", "run", config)
        live = eventually(lambda: status(config, "--json")[1]["live"])
        assert live["round"] >= account["live"]["round"] and "history" not in live["troubles"]
        process.terminate()
        assert process.wait(60) == 0


@pytest.mark.cluster
def test_with_no_coordinator_it_holds_a_real_inverter_to_the_share_and_zeroes_it_on_stopping(tmp_path):
    config = farm_toml(tmp_path)
    with SunSpecFarm() as devices, contextlib.ExitStack() as stack:
        config.write_bytes(config.read_bytes() + msgspec.toml.encode({"driver": devices.driver_table}))
        record_pass(config)
        devices.demand_kw = SITE.share_kw + 15
        process = stack.enter_context(subprocess.Popen([LOWMERE, "farm", "run", config]))
        stack.callback(process.kill)
        eventually(lambda: devices.battery_kw == pytest.approx(-15, abs=0.1), 300)
        assert devices.reverts_in_s <= COMMAND_TIMEOUT_S
        code, text = status(config)
        assert code == 1 and "! link: 127.0.0.1" in text and "! fallback: " in text
        setpoints = []
        devices.after_write = lambda: setpoints.append(devices.controls.WSet.cvalue)
        process.terminate()
        assert process.wait(60) == 0
        assert setpoints[-1] == 0


def test_the_status_in_shadow_mode_names_the_way_to_go_live_that_the_controller_takes(tmp_path):
    config = farm_toml(tmp_path)
    config.write_text(config.read_text().replace("shadow = false", "shadow = true"))
    assert "farm check farm.toml --go-live" in status(config)[1]
