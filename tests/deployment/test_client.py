"""The Python client, against a real API. The commands' tests cover each of its calls too."""

import asyncio
import re
import time
from pathlib import Path

import pytest
import typer

from lowmere.cli.backup import backup
from lowmere.cli.main import app
from lowmere.cli.remote import ApiClient
from lowmere.operator import Client, UserError
from lowmere.store.client import Put
from lowmere.store.segments import AUDIT, Segment
from tests.hostile import test_late_requests

scene = test_late_requests.scene
GUIDE = Path(__file__).parents[2] / "docs/how-to/python-client.md"


async def test_the_manuals_example_runs(scene, monkeypatch, capsys):
    monkeypatch.chdir(scene.operator.parent)
    (example,) = re.findall(r"```python\n(.*?)```", GUIDE.read_text(), re.DOTALL)
    on_the_tests_clock = example.replace("datetime.now(UTC)", f"datetime.fromtimestamp({time.time()}, UTC)")
    await asyncio.to_thread(exec, on_the_tests_clock, {})
    assert [each["cap_kw"] for each in await scene.must("GET feeders/south/caps")] == [600]
    assert [each["site_id"] for each in await scene.must("GET farms?feeder_id=south")] == ["hill"]
    assert " 600.0 " in capsys.readouterr().out


def test_each_command_that_asks_the_api_has_a_call_of_its_name():
    def asks(command):
        return any("--config" in each.opts and each.envvar == "LOWMERE_OPERATOR" for each in command.params)

    client, checked = Client(), 0
    for name, command in typer.main.get_command(app).commands.items():
        group = getattr(command, "commands", None)
        for word in (word for word, each in (group or {name: command}).items() if asks(each)):
            assert callable(getattr(getattr(client, name) if group else client, word.replace("-", "_")))
            checked += 1
    assert checked > 50


async def test_a_figure_that_json_would_drop_is_refused(scene):
    with pytest.raises(UserError, match="`share_kw`: found nan"):
        await asyncio.to_thread(Client(scene.operator).farms.change, "farm-0", share_kw=float("nan"))


async def test_a_backup_that_lacks_history_is_written_but_is_no_success(scene, tmp_path, monkeypatch):
    monkeypatch.setattr("lowmere.replica.history.History.source", lambda *_: lambda _: None)
    scene.store.apply((), [Put(Segment(AUDIT, 1, 2, "0" * 32).key, b"")], ())
    told = []
    made = await asyncio.to_thread(Client(scene.operator, told.append).backup, tmp_path / "backup")
    assert made.missing_history == 1 and "does not hold" in told[0]
    with pytest.raises(typer.Exit) as ended:
        await asyncio.to_thread(backup, ApiClient(scene.operator), tmp_path / "again")
    assert ended.value.exit_code == 1 and (tmp_path / "again").exists()
