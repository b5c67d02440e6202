"""Commands are cut off after each of their requests. Their exit codes and words must agree with the store."""

import asyncio
import contextlib
import csv
import itertools
import json
import sys

import pytest

from lowmere.cli import main
from lowmere.operator import Client, connection
from lowmere.operator.commands import IN_DOUBT, PARTLY_DONE
from lowmere.store import layout
from lowmere.store.client import BadRequest, Put
from tests.hostile import test_late_requests

scene = test_late_requests.scene
FEEDERS = "east", "west"
FARM = {"share_kw": 1, "import_kw": 50, "battery_kwh": 0, "battery_kw": 0, "efficiency": 1, "wear_per_kwh": 0}
ANSWERS = {
    "outage": (503, {"error": "this replica has no quorum", "is_unchanged": True}),
    "refusal": (409, {"error": "A colleague came first. Nothing was changed."}),
    "login removed": (401, {"error": "this token is not known"}),
}
MARKET = """
timezone = "UTC"
import_price = 0.25
export_price = 0.05

[day_ahead]
source = "entsoe"
area = "IE_SEM"
"""


async def add_farms(scene, turn: object) -> None:
    for name in FEEDERS:
        await scene.must("POST farms?insist=true", FARM | {"site_id": f"{name}-{turn}", "feeder_id": name})


async def caps_load(scene, folder, turn):
    rows = "".join(f"{name},{50 + turn},2090-01-01T00:00Z,2090-01-02T00:00Z\n" for name in FEEDERS)
    (folder / "caps.csv").write_text("feeder_id,cap_kw,start,end\n" + rows)
    return "caps", "load", folder / "caps.csv", "--insist"


async def apply(scene, folder, turn):
    await asyncio.to_thread(Client(scene.operator).export, rosters := folder / f"rosters-{turn}")
    header, *rows = csv.reader((rosters / "feeders.csv").read_text().splitlines())
    rows = [[name, float(cap_kw) + 1, *rest] for name, cap_kw, *rest in rows]
    with (rosters / "feeders.csv").open("w", newline="") as file:
        csv.writer(file).writerows([header, *rows])
    (rosters / "holidays.csv").write_text(f"date\n{2030 + turn}-01-01\n")
    return "apply", rosters, "--yes", "--insist"


async def invite_one(scene, folder, turn):
    return "farms", "invite", "east-first"


async def invite_all(scene, folder, turn):
    return "farms", "invite", "--all", folder / f"tokens-{turn}.csv"


async def invite_new(scene, folder, turn):
    await add_farms(scene, turn)
    return "farms", "invite", "--new", folder / "tokens.csv"


async def meters_add(scene, folder, turn):
    return "meters", "add", "feeder", f"scada-{turn}", "--api"


async def tariff_set(scene, folder, turn):
    (folder / "tariff.toml").write_text(MARKET)
    return "tariff", "set", "main", folder / "tariff.toml"


@pytest.fixture
async def coop(scene, tmp_path, monkeypatch):
    """The scene with more feeders. Each is a request of its own, as in a large co-op."""
    monkeypatch.setattr("lowmere.operator.connection.PATIENCE_S", 0)
    monkeypatch.setattr("lowmere.operator.tariffs.FETCH_WAIT_S", 0)
    scene.keys.save(tmp_path / "keys")
    for name in FEEDERS:
        await scene.must("POST feeders", {"feeder_id": name, "cap_kw": 100})
    await add_farms(scene, "first")
    return scene


def run(scene, monkeypatch, capsys, words) -> tuple[int, str]:
    """A command's exit code, and all that it printed."""
    monkeypatch.setattr(sys, "argv", ["lowmere", *map(str, words), "--config", str(scene.operator)])
    monkeypatch.setattr(main.atexit, "register", id)
    with pytest.raises(SystemExit) as ended:
        main.main()
    return ended.value.code, "".join(capsys.readouterr())


class CutOff:
    """Lets so many requests through, and gives every later one the fault."""

    def __init__(self, requests: int, fault: str) -> None:
        self.left, self._fault, self._exchange = requests, fault, connection._exchange

    def __call__(self, link, *request):
        self.left -= 1
        if self.left >= 0:
            return self._exchange(link, *request)
        if self._fault in ANSWERS:
            status, answer = ANSWERS[self._fault]
            return status, json.dumps(answer).encode()
        get_response = link.getresponse

        def lose_the_answer():
            get_response().read()
            raise ConnectionResetError("the connection was reset")

        link.getresponse = lose_the_answer
        return self._exchange(link, *request)


@pytest.mark.slow
@pytest.mark.parametrize("fault", [*ANSWERS, "answer lost"])
@pytest.mark.parametrize(
    "prepare", [caps_load, apply, invite_one, invite_all, invite_new, meters_add, tariff_set]
)
async def test_a_command_that_is_cut_off_after_any_request_says_what_the_store_shows(
    coop, tmp_path, monkeypatch, capsys, prepare, fault
):
    for limit in "caps.MOST_TOGETHER", "rosters.PAGE_FEEDERS", "invitations.BATCH_FARMS":
        monkeypatch.setattr(f"lowmere.operator.{limit}", 1)
    for turn in itertools.count():
        words = await prepare(coop, tmp_path, turn)
        notice = coop.store.revision_of(layout.NOTICE)
        with monkeypatch.context() as patch:
            patch.setattr(connection, "_exchange", cut := CutOff(turn, fault))
            code, said = await asyncio.to_thread(run, coop, patch, capsys, words)
        if coop.store.revision_of(layout.NOTICE) == notice:
            assert code in (2, 3, 4) and PARTLY_DONE not in said and IN_DOUBT not in said, said
        elif code not in (0, 1):
            assert code == 3 and "nothing was changed" not in said.lower(), said
            assert PARTLY_DONE in said or IN_DOUBT in said, said
        if cut.left >= 0:
            break
    assert turn > 1 and code in (0, 1), said


def test_every_call_of_the_client_is_under_the_rule():
    client = Client()
    for group in client, *(each for name, each in vars(client).items() if not name.startswith("_")):
        calls = [each for name, each in vars(type(group)).items() if not name.startswith("_")]
        assert calls and all(each.__code__.co_filename.endswith("operator/commands.py") for each in calls)


async def test_a_file_of_caps_for_several_feeders_is_one_change(coop, tmp_path, monkeypatch, capsys):
    before, words = await coop.changes(), await caps_load(coop, tmp_path, 0)
    assert (await asyncio.to_thread(run, coop, monkeypatch, capsys, words))[0] == 0
    assert len(await coop.changes()) == len(before) + 1
    for name in FEEDERS:
        assert [each["cap_kw"] for each in await coop.must(f"GET feeders/{name}/caps")] == [50]


@pytest.mark.parametrize("most_together", [1, 100])
async def test_a_mistake_for_the_last_feeder_stores_no_cap(
    coop, tmp_path, monkeypatch, capsys, most_together
):
    monkeypatch.setattr("lowmere.operator.caps.MOST_TOGETHER", most_together)
    before, words = await coop.changes(), await caps_load(coop, tmp_path, 0)
    words[2].write_text(words[2].read_text().replace("west", "wets"))
    code, said = await asyncio.to_thread(run, coop, monkeypatch, capsys, words)
    assert code == 2 and "no feeder wets" in said and await coop.changes() == before


@contextlib.contextmanager
def store_takes(scene, feeders: int):
    """The store refuses a write to more feeders' rosters or caps, as etcd does one that is too large."""

    async def refuse(operations):
        puts = [each.key for each in operations if isinstance(each, Put)]
        if (
            len({layout.feeder_of(key) for key in puts if key.startswith((layout.ROSTERS, layout.CAPS))})
            > feeders
        ):
            raise BadRequest("etcdserver: request is too large")

    scene.own.before = refuse
    yield
    scene.own.before = None


@pytest.mark.parametrize("prepare", [caps_load, apply])
async def test_a_change_that_is_too_large_for_the_store_is_made_in_parts(
    coop, tmp_path, monkeypatch, capsys, prepare
):
    words = await prepare(coop, tmp_path, 0)
    with store_takes(coop, 1):
        code, said = await asyncio.to_thread(run, coop, monkeypatch, capsys, words)
    assert code == 0, said
    latest = " ".join((await coop.changes())[:3])
    assert all(name in latest for name in FEEDERS)


async def test_one_that_has_no_parts_is_refused_and_not_called_an_outage(coop, monkeypatch, capsys):
    with store_takes(coop, 0):
        code, said = await asyncio.to_thread(run, coop, monkeypatch, capsys, ["caps", "add", "east", 60])
    assert code == 2 and "too large" in said
