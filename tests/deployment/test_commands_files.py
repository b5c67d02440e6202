"""What commands leave in the operator's files, against a real API on a model of the store."""

import asyncio
import csv
import itertools
import json
import os
import subprocess

import pytest

from lowmere.cli.backup import backup
from lowmere.cli.farms import invite
from lowmere.cli.remote import ApiClient
from lowmere.core.protocol.codec import NewerFormat
from lowmere.core.protocol.joining import Token
from lowmere.core.secagg.mask_keys import public_key
from lowmere.errors import Unavailable, UserError
from lowmere.lab.cluster.processes import LOWMERE
from lowmere.operator.connection import Connection, _first_answer
from lowmere.store import layout
from lowmere.store.backup import MAGIC, Backup, pack, read_file, unpack
from lowmere.store.credentials import read_register
from tests.hostile.api import serving


@pytest.fixture
async def scene(tmp_path, monkeypatch):
    async with serving(tmp_path, monkeypatch) as scene:
        yield scene


async def test_a_backup_onto_a_link_replaces_the_file_that_it_names(scene, tmp_path):
    link, real = tmp_path / "link", tmp_path / "real"
    real.touch()
    link.symlink_to(real)
    await asyncio.to_thread(backup, ApiClient(scene.operator), link)
    assert link.is_symlink() and unpack(real.read_bytes())


def test_a_backup_never_replaces_what_is_no_regular_file(tmp_path):
    os.mkfifo(pipe := tmp_path / "pipe")
    with pytest.raises(UserError, match="not a backup"):
        backup(ApiClient(tmp_path / "operator.toml"), pipe)


async def test_tokens_that_were_stored_are_kept_when_a_later_feeder_fails(scene, tmp_path, monkeypatch):
    monkeypatch.setattr("lowmere.operator.connection.PATIENCE_S", 0)
    monkeypatch.setattr("lowmere.operator.invitations.BATCH_FARMS", 1)  # A feeder is then one change.
    scene.keys.save(tmp_path / "keys")
    await scene.must("POST feeders", {"feeder_id": "south", "cap_kw": 100})
    for feeder_id in "feeder", "south":
        farm = {"site_id": f"new-{feeder_id}", "feeder_id": feeder_id, "share_kw": 10, "import_kw": 50}
        farm |= {"battery_kwh": 0, "battery_kw": 0, "efficiency": 1, "wear_per_kwh": 0}
        await scene.must("POST farms", farm)
    notice = scene.store.revision_of(layout.NOTICE)

    async def fail_after_the_first(_):
        scene.own.is_out = scene.store.revision_of(layout.NOTICE) != notice

    scene.own.before = fail_after_the_first
    with pytest.raises(Unavailable, match="south") as raised:
        await asyncio.to_thread(invite, ApiClient(scene.operator), everyone=tmp_path / "tokens.csv")
    assert "nothing was changed" not in str(raised.value)
    rows = csv.DictReader((tmp_path / "tokens.csv").read_text().splitlines())
    assert [each["site_id"] for each in rows] == ["new-feeder"]


@pytest.mark.parametrize("is_stored", [False, True])
async def test_new_farms_tokens_outlast_a_kill_and_a_rerun_voids_none(
    scene, tmp_path, monkeypatch, is_stored
):
    monkeypatch.setattr("lowmere.operator.invitations.BATCH_FARMS", 1)
    scene.keys.save(tmp_path / "keys")
    for name in "abc":
        await scene.must("POST feeders", {"feeder_id": name, "cap_kw": 100})
        farm = {"site_id": name, "feeder_id": name, "share_kw": 10, "import_kw": 50}
        await scene.must(
            "POST farms", farm | {"battery_kwh": 0, "battery_kw": 0, "efficiency": 1, "wear_per_kwh": 0}
        )
    file, ask, posts = tmp_path / "tokens.csv", Connection.ask, itertools.count()

    def killed_at_the_second(self, method, *rest, **named):
        if method == "GET" or next(posts) != 1:
            return ask(self, method, *rest, **named)
        if is_stored:
            ask(self, method, *rest, **named)
        raise SystemError

    monkeypatch.setattr(Connection, "ask", killed_at_the_second)
    with pytest.raises(SystemError):
        await asyncio.to_thread(invite, ApiClient(scene.operator), new=file)
    first = file.read_text().splitlines()[1]
    file.write_text(file.read_text() + "c,lowmere-cut")
    await asyncio.to_thread(invite, ApiClient(scene.operator), new=file)
    rows = list(csv.DictReader(file.read_text().splitlines()))
    assert [row["site_id"] for row in rows] == list("abc") and first in file.read_text()
    for row in rows:
        stored = (await read_register(scene.store, row["site_id"])).of(row["site_id"])
        assert stored.invitation_key == public_key(Token.parse(row["token"]).invitation.private_key)


@pytest.mark.parametrize("words", ["caps add north 500kW", "go-back north", "status --colour"])
def test_a_command_that_its_parser_refuses_prints_json_if_asked(tmp_path, words):
    done = subprocess.run([LOWMERE, *words.split(), "--json"], cwd=tmp_path, capture_output=True)
    assert done.returncode == 2 and json.loads(done.stdout)["error"]


async def test_a_restore_that_is_not_agreed_to_prints_json_if_asked(scene, tmp_path):
    await asyncio.to_thread(backup, ApiClient(scene.operator), tmp_path / "file")
    command = LOWMERE, "restore", tmp_path / "file", "--json"
    done = await asyncio.to_thread(subprocess.run, command, input=b"", capture_output=True)
    assert done.returncode == 1 and "nothing was changed" in json.loads(done.stdout)["error"]


def test_a_command_passes_over_a_replica_that_is_too_old_for_a_record():
    answers = {"old": (400, json.dumps({"error": str(NewerFormat(4, 3))}).encode()), "new": (200, b"status")}
    assert _first_answer(list(answers), answers.__getitem__, 0) == b"status"


@pytest.mark.slow
@pytest.mark.parametrize(
    ("words", "size", "complaint"),
    [
        ("restore huge --yes", 3 * 2**30, "larger than the 2 GiB"),
        ("restore huge --yes", 2**29, "checksum is wrong"),
        ("restore huge --yes --replica replica.toml", 2**29, "checksum is wrong"),
        *(
            (words, 3 * 2**30, "huge: [Errno 27] it is larger than 16 MiB")
            for words in ("changes --config huge", "replica huge", "farm run huge", "meter run huge")
        ),
    ],
)
def test_a_huge_file_is_refused_without_being_read_into_memory(tmp_path, words, size, complaint):
    with (tmp_path / "huge").open("wb") as file:
        file.write(pack(Backup("test", 0.0, {})))
        file.truncate(size)
    command = ["prlimit", f"--data={2**29}", LOWMERE, *words.split()]
    env = os.environ | {"OPENBLAS_NUM_THREADS": "1"}  # Each thread's buffer counts as data.
    done = subprocess.run(command, cwd=tmp_path, env=env, capture_output=True, text=True, check=False)
    assert (done.returncode, complaint in done.stderr) == (2, True), done.stderr


def test_a_file_with_only_a_backups_first_line_is_refused_before_its_checksum(tmp_path):
    (tmp_path / "file").write_bytes(MAGIC + bytes(1000))
    with pytest.raises(UserError, match="names no cluster"):
        read_file(tmp_path / "file")


@pytest.mark.parametrize(
    ("answer", "advises"),
    [
        ((404, b"404: Not Found"), True),
        ((400, b'{"error": "bad body: Object contains unknown field `demand`"}'), True),
        ((404, b'{"error": "there is no farm x"}'), False),
    ],
)
def test_a_request_that_an_older_replica_lacks_says_to_upgrade_it(answer, advises):
    with pytest.raises(UserError) as raised:
        _first_answer(["https://a"], lambda url: answer, 0)
    assert ("upgrade every replica" in str(raised.value)) == advises
