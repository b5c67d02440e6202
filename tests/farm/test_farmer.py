"""The farmer's switch, the page's login and limits, and its statements."""

import asyncio
import csv
import http.client
import json
import socket
import ssl
import subprocess
import sys
import threading
import time
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
from pytest import approx
from typer.testing import CliRunner

from lowmere.cli.farm import farm as commands
from lowmere.farm import status
from lowmere.farm.config import read_farm_config
from lowmere.farm.going_live import record_pass
from lowmere.farm.keep_full import keep_full_until_s, set_keep_full
from lowmere.farm.page.login import SESSION_S, Login, new_password
from lowmere.farm.page.server import CONNECTIONS
from lowmere.lab.cluster.ports import LOOPBACK, claim_ports
from lowmere.runtime.sessions import Sessions
from tests.deployment.coop import eventually
from tests.devices.sunspec import SunSpecFarm
from tests.farm.farmer import served_farm
from tests.farm.rig import CEILING_KW, CHEAP_FIRST, SITE, Rig, farm_toml


@pytest.fixture
def farm(tmp_path):
    with served_farm(tmp_path) as rig:
        yield rig


def ask(farm, path, form=None, **headers):
    tls = ssl.create_default_context()
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    connection = http.client.HTTPSConnection(LOOPBACK, farm.config.page.port, timeout=60, context=tls)
    connection.request("GET" if form is None else "POST", path, form, headers)
    response = connection.getresponse()
    response.text = response.read().decode()
    return response


def log_in(farm):
    return ask(farm, "/login", f"password={farm.password.upper()}").headers["Set-Cookie"].split(";")[0]


async def keep_full(rig, for_s):
    set_keep_full(Path(rig.config.data_dir), rig.time_s, rig.time_s + for_s)
    await rig.boot()
    await rig.program.follow_switch()


async def test_keep_full_outlasts_a_restart_fills_at_a_dear_price_within_the_allowance_and_ends(tmp_path):
    rig = Rig(tmp_path)
    rig.stored_kwh = 180.0
    await keep_full(rig, 3600)
    await rig.run(30)
    assert rig.battery_kw == 0, "with no outcome it may not charge"
    rig.publish(prices=0.4 - CHEAP_FIRST)
    await rig.run(3570)
    assert rig.stored_kwh == approx(SITE.battery.kwh, abs=0.1)
    assert np.reshape(rig.draws_kw, (4, -1)).mean(1).max() <= CEILING_KW + 0.01
    assert (await rig.program.describe()).reason == "Idle: keep full is on, and the battery is full."
    await rig.program.follow_switch()
    await rig.run(30, load_kw=25.0)
    assert rig.battery_kw < -19


async def test_keep_full_still_discharges_to_keep_a_farm_in_fallback_within_its_share(tmp_path):
    rig = Rig(tmp_path)
    rig.load_kw, rig.stored_kwh = SITE.share_kw + 20, 150.0
    await keep_full(rig, 3600)
    await rig.run(900)
    assert np.mean(rig.draws_kw) <= SITE.share_kw + 0.5


def test_keep_full_can_be_ended_on_a_full_disk(tmp_path):
    set_keep_full(tmp_path, 0, 3600)
    (tmp_path / "keep-full.new").symlink_to("/dev/full")  # where a new file would be drafted
    set_keep_full(tmp_path, 0, None)
    assert keep_full_until_s(tmp_path, 0) is None


def test_the_commands_turn_the_switch_and_make_a_page_with_a_new_password_each_time(tmp_path):
    def run(name, *words):
        return CliRunner().invoke(commands, [name, str(path), *words])

    path = farm_toml(tmp_path)
    old, new = (json.loads(run("page", "--json").stdout)["password"] for _ in range(2))
    config = read_farm_config(path)
    assert [Login(Path(config.page.folder)).accepts(each) for each in (old, new)] == [False, True]
    for hours, is_taken, is_on in (
        ("168", True, True),
        ("0", True, False),
        ("169", False, False),
        ("nan", False, False),
    ):
        assert (run("keep-full", "--hours", hours).exit_code == 0) == is_taken
        assert bool(keep_full_until_s(Path(config.data_dir), time.time())) == is_on


def test_nothing_is_shown_or_changed_without_a_current_session(farm):
    expired = log_in(farm)
    farm.time_s += SESSION_S
    assert "dairy" not in ask(farm, "/", Cookie=expired).text
    replaced = log_in(farm)
    farm.time_s -= SESSION_S
    farm.password = new_password(Path(farm.config.page.folder), LOOPBACK)
    for cookie in "", replaced, log_in(farm).replace("=1", "=2"), f"{replaced}é":
        assert "dairy" not in ask(farm, "/", Cookie=cookie).text
        assert ask(farm, "/statement/2024-09.csv", Cookie=cookie).status == 403
        assert ask(farm, "/keep-full", "until=2024-10-05T08:00", Cookie=cookie).status == 403
    assert "Set-Cookie" not in ask(farm, "/login", "password=%ff").headers
    assert "dairy" in ask(farm, "/", Cookie=log_in(farm)).text
    assert not farm.program.loop.battery.keeps_full


def test_logging_out_ends_that_session_for_every_copy_of_its_cookie_and_no_other(farm):
    ended, other = log_in(farm), log_in(farm)
    ask(farm, "/logout", "", Cookie=ended)
    assert "dairy" not in ask(farm, "/", Cookie=ended).text and "dairy" in ask(farm, "/", Cookie=other).text
    assert "Nothing was changed" in ask(farm, "/keep-full", "until=2024-10-05T08:00", Cookie=ended).text
    after_a_restart = Sessions(Path(farm.config.data_dir) / "sessions")
    assert [each.partition("=")[2] in after_a_restart for each in (ended, other)] == [False, True]


def test_a_bad_time_a_huge_form_and_another_sites_form_change_nothing(farm):
    cookie = log_in(farm)
    for until in "", "soon", "2024-10-04T00:30", "2024-10-12T00:00", "0001-01-01T00:00", "9999-12-31T23:59":
        assert ask(farm, "/keep-full", f"until={until}", Cookie=cookie).status == 400
    assert ask(farm, "/keep-full", "x" * 5000, Cookie=cookie).status == 413
    assert ask(farm, "/keep-full", "until=2024-10-05T08:00", Cookie=cookie, Origin="null").status == 403
    assert not keep_full_until_s(Path(farm.config.data_dir), farm.time_s)


def test_a_devices_text_stays_text_and_a_damaged_logbook_leaves_the_switch(farm):
    farm.program.loop.troubles["meter"] = "<script>"
    farm.logbook.path.write_bytes(b"damaged" * 999)
    text = ask(farm, "/", Cookie=log_in(farm)).text
    assert "&lt;script&gt;" in text and "logbook: " in text and "Keep full" in text and "Saving" not in text


def test_silent_visitors_are_served_a_few_at_a_time_and_then_dropped(farm, monkeypatch):
    monkeypatch.setattr("lowmere.farm.page.server.CONNECTION_S", 3.0)
    started_s = time.monotonic()
    silent = [socket.create_connection((LOOPBACK, farm.config.page.port), 60) for _ in range(CONNECTIONS)]
    assert ask(farm, "/").status == 200 and time.monotonic() - started_s > 2.9
    for visitor in silent:
        with visitor:
            assert visitor.recv(1) == b""


def test_a_page_that_takes_a_second_to_make_is_sent_whole(farm):
    async def slow_view():
        await asyncio.sleep(1)
        return await farm.program.view()

    farm.program.page._view = slow_view
    assert ask(farm, "/", Cookie=log_in(farm)).text.endswith("</html>")


async def test_a_slow_read_of_the_switch_does_not_undo_a_later_one(tmp_path, monkeypatch):
    has_read, may_end = threading.Event(), threading.Event()

    def slow_at_first(*arguments):
        until_s = keep_full_until_s(*arguments)
        if not has_read.is_set():
            has_read.set()
            may_end.wait()
        return until_s

    await (rig := Rig(tmp_path)).boot()
    monkeypatch.setattr("lowmere.farm.app.keep_full_until_s", slow_at_first)
    earlier = asyncio.create_task(rig.program.follow_switch())
    await asyncio.to_thread(has_read.wait)
    set_keep_full(Path(rig.config.data_dir), rig.time_s, rig.time_s + 3600)
    await asyncio.wait([later := asyncio.create_task(rig.program.follow_switch())], timeout=0.5)
    may_end.set()
    await asyncio.gather(earlier, later)
    assert rig.program.loop.battery.keeps_full


def test_a_statement_goes_by_local_days_across_a_change_of_clocks(tmp_path):
    with served_farm(tmp_path, days=220) as farm:
        text = ask(farm, "/statement/2024-03.csv", Cookie=log_in(farm)).text
    *_, usual, short, total = rows = list(csv.DictReader(text.splitlines()))
    assert len(rows) == 32 and short["day"] == "2024-03-31"
    assert [row["saving"] for row in (usual, short, total)] == ["9.60", "9.20", "297.20"]
    assert (short["measured_h"], short["charged_kwh"], total["currency"]) == ("23.00", "92.00", "EUR")


@pytest.mark.cluster
def test_the_real_program_runs_without_its_page_while_the_port_is_taken_and_then_serves_it(tmp_path):
    path = farm_toml(tmp_path)
    with claim_ports() as port, SunSpecFarm() as devices, socket.create_server((LOOPBACK, port)) as other:
        tables = {"driver": devices.driver_table, "page": {"host": LOOPBACK, "port": port}}
        path.write_bytes(path.read_bytes() + msgspec.toml.encode(tables))
        record_pass(path)
        made = json.loads(CliRunner().invoke(commands, ["page", str(path), "--json"]).stdout)
        farm = SimpleNamespace(config=read_farm_config(path), password=made["password"])

        def is_troubled():
            live = status.ask(Path(farm.config.data_dir))
            return "page" in live.troubles if live and live.load_kw else None

        with subprocess.Popen([Path(sys.executable).with_name("lowmere"), "farm", "run", path]) as program:
            try:
                eventually(is_troubled, 300)
                other.close()
                eventually(lambda: is_troubled() is False, 120)
                assert "full, 100 kWh" in ask(farm, "/", Cookie=log_in(farm)).text
            finally:
                program.terminate()
        assert program.returncode == 0
