"""Backups, restores and recoveries, with real replicas and farms that stay up throughout."""

import contextlib
import shutil
import time

import pytest
from msgspec.structs import replace

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.outcome import policy_sha256
from lowmere.lab.cluster.ports import LOOPBACK, claim_ports
from lowmere.store import layout
from lowmere.store.audit import AuditEntry
from lowmere.store.backup import pack, unpack
from tests.deployment.coop import CommandLine, Coop, eventually, running_coop
from tests.deployment.farms import in_fallback, running_farms
from tests.enrolment.conftest import SITES

pytestmark = pytest.mark.cluster


class Watch:
    """Every policy that a farm has saved, by its version."""

    def __init__(self, farms) -> None:
        self._farms, self.policies = farms, {}
        for farm in farms:
            farm.instructions._on_saved = self._saved

    def _saved(self, outcome) -> None:
        self.policies.setdefault(outcome.version, set()).add(policy_sha256(outcome.policy))

    @property
    def newest(self) -> int:
        return max(farm.machine.version for farm in self._farms)

    def all_pass(self, version: int) -> None:
        eventually(lambda: min(farm.machine.version for farm in self._farms) > version)
        eventually(lambda: in_fallback(self._farms) == {False})
        assert {len(policies) for policies in self.policies.values()} == {1}


def refused_for_lost_version(coop: Coop) -> list[dict]:
    return [each for each in coop.ask("rounds", "feeder") if "the store had lost" in each["reason"]]


def test_a_running_cluster_gets_its_caps_back_and_forgets_nothing_else(coop):
    with running_farms(coop) as farms:
        watch = Watch(farms)
        watch.all_pass(0)
        token = coop.ask("operators", "add", "leaver")["token"]
        coop.ask("caps", "add", "feeder", 500, "--start", "2100-01-01T00:00Z")
        caps = coop.ask("caps", "list", "feeder")
        coop.ask("backup", "file")
        assert (coop.folder / "file").stat().st_mode & 0o077 == 0
        coop.ask("caps", "cancel", "feeder", caps[0]["id"])
        coop.ask("operators", "remove", "leaver")
        coop.ask("farms", "revoke", "farm-8")
        watch = Watch(farms[:8])
        watch.all_pass(watch.newest)
        changes, held, shut_out = coop.ask("changes"), watch.newest, farms[8].machine.heard_round

        done = coop.ask("restore", "file", "--yes")
        assert not done["whole"]
        watch.all_pass(done["first_round"] - 1)
        assert coop.ask("caps", "list", "feeder") == caps
        assert coop.ask("changes")[2:] == changes
        assert coop.ask("why", "feeder", held)["outcome"] == "published"
        assert coop.request("GET", "/api/v1/changes", token)[0] == 401
        assert farms[8].machine.heard_round == shut_out


def test_a_backup_that_has_more_than_the_store_is_kept(coop):
    (file := coop.folder / "daily").touch()
    for _ in range(2):
        coop.ask("backup", file)
    backup, lost = unpack(file.read_bytes()), {layout.CHANGES + "1": encode(AuditEntry(0, "me", "lost"))}
    for fuller in replace(backup, values=backup.values | lost), replace(backup, cluster_id="another"):
        file.write_bytes(pack(fuller))
        done = coop.run("backup", file)
        (kept,) = coop.folder.glob("daily.kept-*")
        assert (done.returncode, kept.name in done.stderr, kept.read_bytes()) == (0, True, pack(fuller))
        kept.unlink()


def test_a_bad_file_changes_nothing(coop):
    coop.ask("backup", "good")
    good = (coop.folder / "good").read_bytes()
    backup = unpack(good)
    bad = {
        "checksum": good[:-1],
        "damaged": good[:100] + bytes([good[100] ^ 1]) + good[101:],
        "not a Lowmere backup": b"",
        "is of cluster": pack(replace(backup, cluster_id="another")),
        "can't be read": pack(replace(backup, values={})),
        "members/leaving": pack(replace(backup, values=backup.values | {"/lowmere/members/leaving": b"1"})),
    }
    for words, data in bad.items():
        status, answer = coop.request("POST", "/api/v1/restore", coop.token, data)
        assert (status, words in answer.decode()) == (400, True)
    (coop.folder / "foreign").write_bytes(bad["is of cluster"])
    assert coop.run("restore", "foreign", "--yes", "--replica", coop.configs[0]).returncode == 2
    assert coop.run("restore", "missing", "--yes").returncode == 2
    assert coop.ask("changes") == []

    viewer = coop.ask("operators", "add", "onlooker", "--viewer")["token"]
    assert coop.request("GET", "/api/v1/backup", viewer)[0] == 403
    assert coop.run("backup", coop.operator).returncode == 2  # which the next command needs intact
    assert "can't write" in coop.run("backup", "no/such/folder").stderr


def test_farms_go_on_after_every_disk_is_lost(tmp_path):
    with running_coop(tmp_path, replicas=3) as coop, running_farms(coop) as farms:
        watch = Watch(farms)
        watch.all_pass(0)
        coop.ask("caps", "add", "feeder", 500, "--start", "2100-01-01", "--timezone", "UTC")
        coop.ask("backup", "file")
        coop.ask("farms", "change", "farm-0", "--share-kw", 10)
        coop.ask("farms", "change", "farm-1", "--share-kw", 90)
        eventually(lambda: [farm.machine.site.share_kw for farm in farms[:2]] == [10, 90])
        watch.all_pass(watch.newest + 1)
        coop.stop_all()
        held, stopped_s = watch.newest, time.time()
        for number in range(3):
            coop.replicas[number].disk.rename(tmp_path / f"lost-{number}")

        restore = ("restore", "file", "--yes", "--replica", coop.configs[0])
        assert "does not answer" in coop.run(*restore).stderr
        coop.start_all()
        eventually(lambda: coop.run("status", coop.configs[0]).stdout.count("usable log") == 3)
        done = coop.ask(*restore)
        assert done["whole"]
        coop.ask("go-back", "feeder", 0)
        assert done["first_round"] > coop.settings.round_at(stopped_s)
        watch.all_pass(held)
        assert min(version for version in watch.policies if version > held) >= done["first_round"]
        assert [each["version"] for each in refused_for_lost_version(coop)] == [held]
        assert len(coop.ask("caps", "list", "feeder")) == 1
        assert [each for each in coop.ask("rounds", "feeder") if "back to version 0" in each["reason"]]
        # Had farm-1 been cut off, it would still be using what farm-0 gave up.
        assert [farm.machine.site.share_kw for farm in farms[:2]] == [10, 50]

        # A lost disk turns up. Its log is the longest, and must not count.
        coop.stop_all()
        coop.replicas[0].wipe()
        (tmp_path / "lost-0").rename(coop.replicas[0].disk)
        coop.start_all()
        watch.all_pass(watch.newest)
        went_back, restored = (each["what"] for each in coop.ask("changes")[:2])
        assert (went_back, restored.endswith("done")) == ("sent feeder back to version 0", True)


def test_farms_go_on_after_a_recovery_that_loses_rounds(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    with running_coop(tmp_path, replicas=3) as coop, running_farms(coop) as farms:
        watch = Watch(farms)
        watch.all_pass(0)
        coop.replicas[0].stop()
        watch.all_pass(watch.newest + 1)
        coop.stop_all()
        held = watch.newest
        coop.replicas[1].wipe()
        coop.replicas[2].wipe()
        for copy in tmp_path.glob("lowmere/*-replica-[12].backup"):  # They would bring the rounds back.
            copy.unlink()
        for replica in coop.replicas[:2]:
            replica.start()
        eventually(lambda: coop.run("recover", coop.configs[0], "--yes").returncode == 0)
        recovered = coop.settings.round_at(time.time())
        watch.all_pass(held)
        (refused,) = refused_for_lost_version(coop)
        assert (refused["version"], refused["round"] > recovered) == (held, True)
        assert [each["who"] for each in coop.ask("changes")] == ["lowmere recover"]


def test_a_backup_is_restored_onto_machines_made_from_the_folder_after_a_change_of_replicas(tmp_path):
    """A founder's folder must know that another has moved, and the newcomer's that it is a replica."""
    (tmp_path / "feeders.csv").write_text("feeder_id,cap_kw\nnorth,100\n")
    (tmp_path / "sites.csv").write_text(SITES + "hill,north,50,100,50,0.95,0.03,200\n")
    with contextlib.ExitStack() as stack:
        coop = CommandLine(tmp_path, stack, tmp_path / "coop/operator.toml", None)

        def place(name):
            return f"{name}={LOOPBACK}:{stack.enter_context(claim_ports())}"

        def new_machine(name, where, without=()):
            ignored = shutil.ignore_patterns(*without)
            folder = shutil.copytree(tmp_path / "coop/replicas" / name, tmp_path / where, ignore=ignored)
            (replica := coop.new_replica(folder / "replica.toml")).start()
            return replica

        coop.ask("init", "coop", *(f"--replica={place(name)}" for name in "abc"))
        machines = {name: new_machine(name, name) for name in "abc"}
        coop.ask("replicas", "list", "--wait=120")
        machines["b"].kill()
        moved = place("b")
        eventually(lambda: coop.run("replicas", "replace", moved).returncode == 0)
        machines["b"] = new_machine("b", "moved")
        coop.ask("replicas", "list", "--wait=120")
        coop.ask("operators", "add", "colleague")
        coop.ask("backup", "file")

        for name in "abc":
            machines[name].kill()
        for name in "abc":
            new_machine(name, f"new-{name}", without=["data"])
        eventually(lambda: coop.run("status", "new-a/replica.toml").stdout.count("usable log") == 3, 60)
        assert coop.ask("restore", "file", "--yes", "--replica", "new-a/replica.toml")["whole"]
        coop.ask("replicas", "list", "--wait=120")
        assert "colleague" in {each["name"] for each in coop.ask("operators", "list")}
