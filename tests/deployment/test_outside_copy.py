"""With `outside_copy`, a confirmed change outlives a lone replica's rollback, and the loss of every disk."""

import contextlib
import os
import shutil
import time
from pathlib import Path

import psutil
import pytest

from lowmere.store.backup import unpack
from tests.deployment.coop import Coop, eventually, running_coop
from tests.deployment.farms import running_farms

pytestmark = pytest.mark.cluster


@contextlib.contextmanager
def coop_with_copies(folder: Path, replicas: int):
    with contextlib.ExitStack() as stack:
        coop = Coop(folder, stack, replicas)
        (folder / "elsewhere").mkdir()
        for number, config in enumerate(coop.configs):
            config.write_text(f'outside_copy = "{folder}/elsewhere/{number}"\n{config.read_text()}')
            (folder / f"elsewhere/{number}").touch()
        coop.start_all()
        coop.await_quorum()
        yield coop


def caps_kw(coop: Coop) -> list[float]:
    return [cap["cap_kw"] for cap in coop.ask("caps", "list", "feeder")]


def test_a_confirmed_change_survives_the_loss_of_every_disk(tmp_path):
    with coop_with_copies(tmp_path, 3) as coop:

        def is_ready():  # The other two can be a quorum before this one listens.
            with contextlib.suppress(OSError):
                return coop.request("GET", "/readyz")[0] == 200

        eventually(is_ready)
        body = b'{"cap_kw": 500}'
        eventually(lambda: coop.request("POST", "/api/v1/feeders/feeder/caps", coop.token, body)[0] == 200)
        for replica in coop.replicas:
            replica.kill()
            replica.wipe()
        coop.start_all()
        eventually(lambda: coop.run("status", coop.configs[0]).stdout.count("usable log") == 3)
        coop.ask("restore", "elsewhere/0", "--yes", "--replica", coop.configs[0])
        assert 500 in caps_kw(coop)


def test_a_lone_replica_never_answers_from_a_disk_that_was_rolled_back(tmp_path):
    with coop_with_copies(tmp_path, 1) as coop:
        (replica,), token = coop.replicas, coop.ask("operators", "add", "leaver")["token"]
        replica.stop()
        replica.copy_disk(1)
        replica.start()
        coop.await_quorum()
        assert not [each for each in coop.ask("changes") if "restore" in each["kind"]]
        coop.ask("caps", "add", "feeder", 500)
        coop.ask("operators", "remove", "leaver")
        replica.kill()
        replica.roll_back(1)
        replica.start()

        def first_answer():
            with contextlib.suppress(OSError):
                status, _ = coop.request("GET", "/api/v1/changes", token)
                return status != 503 and status

        assert eventually(first_answer) == 401
        assert caps_kw(coop) == [500]


def test_a_change_is_not_confirmed_without_its_copy_and_no_other_file_is_overwritten(tmp_path):
    with coop_with_copies(tmp_path, 1) as coop:
        (tmp_path / "elsewhere").rename(tmp_path / "unmounted")
        done = coop.run("caps", "add", "feeder", 500)
        assert (done.returncode, "outside_copy" in done.stderr, caps_kw(coop)) == (3, True, [500])
        dry_run = "feeders/feeder/caps/load?dry_run=true", b'[{"cap_kw": 450}]'
        for path, body in ("session", b""), dry_run:  # These store nothing.
            assert coop.request("POST", f"/api/v1/{path}", coop.token, body)[0] == 200

        (tmp_path / "unmounted/0").write_text("someone's notes")
        (tmp_path / "unmounted").rename(tmp_path / "elsewhere")
        coop.ask("caps", "add", "feeder", 400)
        assert [each.read_text() for each in tmp_path.glob("elsewhere/0.kept-*")] == ["someone's notes"]
        assert (
            len([key for key in unpack((tmp_path / "elsewhere/0").read_bytes()).values if "/changes/" in key])
            == 2
        )


def test_a_lone_replica_waits_while_its_copys_share_is_not_mounted(tmp_path, capfd):
    with coop_with_copies(tmp_path, 1) as coop:
        (replica,), token = coop.replicas, coop.ask("operators", "add", "leaver")["token"]
        replica.stop()
        replica.copy_disk(1)
        replica.start()
        coop.await_quorum()
        coop.ask("operators", "remove", "leaver")
        replica.kill()
        replica.roll_back(1)
        (tmp_path / "elsewhere").rename(tmp_path / "share")
        (tmp_path / "elsewhere").mkdir()  # the bare mount point
        replica.start()

        def answer():
            with contextlib.suppress(OSError):
                status, _ = coop.request("GET", "/api/v1/changes", token)
                return status != 503 and status

        assert eventually(lambda: answer() or "can't vouch" in capfd.readouterr().err) is True
        (tmp_path / "share/0").rename(tmp_path / "elsewhere/0")
        assert eventually(answer) == 401


def first_answer(coop: Coop, token: str, replica: int = 0) -> int:
    """The status of the first answer that is no refusal."""

    def answer():
        with contextlib.suppress(OSError):
            status, _ = coop.request("GET", "/api/v1/changes", token, replica=replica)
            return status != 503 and status

    return eventually(answer)


@pytest.mark.parametrize("is_whole_folder", [False, True])
def test_a_lone_replica_catches_up_if_its_etcd_alone_comes_back_on_older_files(tmp_path, is_whole_folder):
    with coop_with_copies(tmp_path, 1) as coop:
        (replica,), token = coop.replicas, coop.ask("operators", "add", "leaver")["token"]
        main, files = psutil.Process(replica.process.pid), replica.disk / "etcd"
        (etcd,) = (each for each in main.children() if each.name() == "etcd")
        main.suspend()  # so that it can't have seen the log grow
        etcd.suspend()
        shutil.copytree(files, tmp_path / "image")
        etcd.resume()
        coop.ask("operators", "remove", "leaver")
        etcd.kill()
        eventually(lambda: etcd.status() == psutil.STATUS_ZOMBIE)
        if is_whole_folder:
            shutil.rmtree(files)
        shutil.copytree(tmp_path / "image", files, dirs_exist_ok=True)
        main.resume()
        assert first_answer(coop, token) == 401


def test_a_lone_replica_on_the_folder_that_it_was_installed_from_catches_up(tmp_path):
    with contextlib.ExitStack() as stack:
        coop = Coop(tmp_path, stack)  # with no `outside_copy`
        (replica,), home = coop.replicas, coop.configs[0].parent
        shutil.copytree(home, tmp_path / "image")
        replica.start()
        coop.await_quorum()
        token = coop.ask("operators", "add", "anna")["token"]
        coop.ask("caps", "add", "feeder", 500)
        replica.kill()
        shutil.rmtree(home)
        shutil.copytree(tmp_path / "image", home)
        replica.start()
        assert (first_answer(coop, token), caps_kw(coop)) == (200, [500])


@pytest.mark.parametrize("replicas", [1, 3])
def test_replicas_that_are_rolled_back_just_after_a_round_still_have_that_round(tmp_path, replicas):
    with running_coop(tmp_path, replicas) as coop, running_farms(coop) as farms:
        coop.stop_all()
        for replica in coop.replicas:
            replica.copy_disk(1)
        coop.start_all()
        for _ in range(3):
            before = coop.settings.round_at(time.time())
            eventually(lambda before=before: any(farm.machine.version > before for farm in farms))
            for replica in coop.replicas:
                replica.kill()
            version = max(farm.machine.version for farm in farms)
            for replica in coop.replicas:
                replica.roll_back(1)
            coop.start_all()
            coop.await_quorum()
            rounds = {each["round"]: each["outcome"] for each in coop.ask("rounds", "feeder")}
            assert rounds.get(version) == "published"


def remove_the_leaver_and_roll_back(coop: Coop) -> None:
    for replica in coop.replicas:
        replica.copy_disk(1)
    coop.start_all()
    coop.ask("replicas", "list", "--wait", 120)
    coop.ask("operators", "remove", "leaver")
    for replica in coop.replicas:
        replica.kill()
        replica.roll_back(1)


@pytest.mark.parametrize(
    ("replicas", "running"),
    [(1, running_coop), (3, coop_with_copies), (3, running_coop)],
    ids=["one with no settings", "three with copies", "three with no settings"],
)
def test_replicas_that_are_all_rolled_back_never_answer_from_their_old_disks(tmp_path, replicas, running):
    with running(tmp_path, replicas) as coop:
        token = coop.ask("operators", "add", "leaver")["token"]
        coop.stop_all()
        remove_the_leaver_and_roll_back(coop)
        coop.start_all()
        assert {first_answer(coop, token, number) for number in reversed(range(replicas))} == {401}


@pytest.mark.parametrize("running", [coop_with_copies, running_coop])
def test_whole_machines_that_are_all_rolled_back_need_one_copy_from_elsewhere(tmp_path, monkeypatch, running):
    """Limit L8: with every copy rolled back, a change comes back only from a backup that holds it."""
    monkeypatch.setenv("XDG_STATE_HOME", str(state := tmp_path / "state"))
    with running(tmp_path, 3) as coop:
        token = coop.ask("operators", "add", "leaver")["token"]
        coop.stop_all()
        shutil.copytree(state, tmp_path / "old state")
        remove_the_leaver_and_roll_back(coop)
        latest = [each.read_bytes() for each in state.glob("lowmere/*.backup")]
        shutil.rmtree(state)
        (tmp_path / "old state").rename(state)
        coop.start_all()
        if running is running_coop:
            assert first_answer(coop, token) == 200
            (tmp_path / "backup").write_bytes(next(each for each in latest if b"removed the login" in each))
            coop.ask("replicas", "list", "--wait", 120)
            coop.ask("restore", "backup", "--yes")
        assert first_answer(coop, token) == 401


def test_a_replacement_that_is_made_but_not_confirmed_still_writes_its_folder(tmp_path):
    with coop_with_copies(tmp_path, 3) as coop:
        coop.keys.save(tmp_path / "keys")
        coop.ask("replicas", "list", "--wait", 120)
        coop.replicas[2].stop()
        coop.await_quorum()
        (tmp_path / "elsewhere").rename(tmp_path / "unmounted")
        done = coop.run("replicas", "replace", "replica-2")
        assert done.returncode == 3 and "made, but was not confirmed" in done.stdout, done.stderr
        assert (tmp_path / "replicas/replica-2/replica.toml").exists()


def test_one_replicas_storage_that_hangs_keeps_no_other_waiting(tmp_path):
    with coop_with_copies(tmp_path, 3) as coop:
        coop.stop_all()
        (tmp_path / "elsewhere/2").unlink(missing_ok=True)
        os.mkfifo(tmp_path / "elsewhere/2")
        coop.start_all()
        assert first_answer(coop, coop.token) == 200


def test_most_copies_hold_a_change_once_it_is_confirmed_and_one_that_fails_is_told_of(tmp_path):
    with coop_with_copies(tmp_path, 3) as coop:
        files = [tmp_path / f"elsewhere/{number}" for number in range(3)]
        coop.ask("replicas", "list", "--wait", 120)
        eventually(lambda: all(each.stat().st_size for each in files))
        for name in b"first", b"second", b"third":
            assert coop.request("POST", "/api/v1/operators", coop.token, b'{"name": "%s-1"}' % name)[0] == 200
            assert sum(name + b"-1" in each.read_bytes() for each in files) >= 2
        (tmp_path / "elsewhere").rename(tmp_path / "unmounted")
        eventually(lambda: "outside_copy_failing" in coop.run("status").stdout)
        (tmp_path / "unmounted").rename(tmp_path / "elsewhere")
        eventually(lambda: "outside_copy_failing" not in coop.run("status").stdout)


def test_one_lost_share_of_three_fails_no_command(tmp_path):
    with coop_with_copies(tmp_path, 3) as coop:
        coop.ask("replicas", "list", "--wait", 120)
        eventually(lambda: (tmp_path / "elsewhere/0").stat().st_size)
        (tmp_path / "elsewhere/0").unlink()
        assert coop.request("POST", "/api/v1/operators", coop.token, b'{"name": "anna-1"}')[0] == 200
        assert any(b"anna-1" in (tmp_path / f"elsewhere/{number}").read_bytes() for number in (1, 2))
        eventually(lambda: "outside_copy_failing" in coop.run("status").stdout)


def test_a_survivor_serves_nobody_after_a_recovery_until_the_copies_are_compared(tmp_path):
    with coop_with_copies(tmp_path, 3) as coop:
        token = coop.ask("operators", "add", "leaver")["token"]
        coop.ask("replicas", "list", "--wait", 120)
        coop.replicas[2].kill()
        coop.ask("operators", "remove", "leaver")
        eventually(lambda: b"removed the login" in (tmp_path / "elsewhere/1").read_bytes())
        for replica in coop.replicas[:2]:
            replica.kill()
        (tmp_path / "elsewhere/1").rename(tmp_path / "latest")

        def lose_two_disks_and_recover():
            for replica in coop.replicas[:2]:
                replica.wipe()
                replica.start()
            eventually(lambda: coop.run("status", coop.configs[2]).stdout.count("no working voter") == 3)
            eventually(lambda: coop.run("recover", coop.configs[2], "--yes").returncode == 0)

        # A first recovery, with no later copy, leaves the survivor running on a log that lacks the removal.
        (tmp_path / "elsewhere/0").unlink(missing_ok=True)
        coop.replicas[2].start()
        lose_two_disks_and_recover()
        assert first_answer(coop, token, 2) == 200
        for replica in coop.replicas[:2]:
            replica.kill()
        (tmp_path / "latest").replace(tmp_path / "elsewhere/1")
        (tmp_path / "elsewhere/0").unlink(missing_ok=True)
        os.mkfifo(tmp_path / "elsewhere/0")  # so that the comparisons take a while
        lose_two_disks_and_recover()
        assert first_answer(coop, token, 2) == 401
