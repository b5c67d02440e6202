"""The steps of docs/how-to/replicas.md, on real replicas, while farms take part in rounds."""

import asyncio
import contextlib
import json
import shutil
import time
from pathlib import Path

import pytest

from lowmere.core.protocol.replica_list import verify_list
from lowmere.core.secagg.mask_keys import public_key
from lowmere.farm.config import read_farm_config
from lowmere.farm.round_client import RoundClient
from lowmere.lab.cluster.ports import LOOPBACK, claim_ports
from lowmere.lab.cluster.processes import ReplicaProcess
from lowmere.provision.replicas import CoopFolder
from lowmere.runtime.clock import WallClock
from lowmere.runtime.pki.checks import expiry_s
from lowmere.runtime.pki.replica_list_cache import list_from_text
from tests.deployment.coop import SITES, Coop, eventually, running_coop, until
from tests.deployment.farms import connected, running_farms
from tests.store.test_damage import flip

pytestmark = pytest.mark.cluster


def settled(coop: Coop) -> dict[str, dict]:
    return {each["name"]: each for each in coop.ask("replicas", "list", "--wait", 120)["replicas"]}


def refused(coop: Coop, *arguments: object) -> str:
    done = coop.run("replicas", *arguments)
    assert done.returncode == 2, done.stdout + done.stderr
    return done.stderr


def start(coop: Coop, name: str) -> ReplicaProcess:
    """Start the replica whose folder `lowmere replicas` has written."""
    replica = coop.new_replica(coop.folder / "replicas" / name / "replica.toml")
    replica.start()
    return replica


def add(coop: Coop, name: str, port: int) -> ReplicaProcess:
    replica = f"{name}={LOOPBACK}:{port}"
    assert coop.ask("replicas", "add", replica)["written"]
    if len(coop.ask("replicas", "list", "--wait=120")["replicas"]) == 1:
        assert "--no-old-images" in refused(coop, "add", replica)
    assert "does not answer" in refused(coop, "add", replica, "--no-old-images")
    process = start(coop, name)
    eventually(lambda: coop.run("replicas", "add", replica, "--no-old-images").returncode == 0)
    assert name in settled(coop)
    return process


def await_a_version(farms: list[RoundClient]) -> None:
    newest = max(farm.machine.version for farm in farms)
    eventually(lambda: all(farm.machine.version > newest for farm in farms))


async def owner_found_after_a_restart(config: Path) -> str | None:
    async with connected(farm := RoundClient(read_farm_config(config), WallClock())):
        await until(lambda: farm.link.owner)
        return farm.link.owner


def test_one_replica_grows_to_three_and_is_then_replaced_elsewhere(tmp_path: Path) -> None:
    with contextlib.ExitStack() as stack:
        ports = [stack.enter_context(claim_ports()) for _ in range(3)]
        coop = stack.enter_context(running_coop(tmp_path))
        coop.keys.save(tmp_path / "keys")
        with running_farms(coop) as farms:
            await_a_version(farms)
            second = add(coop, "second", ports[0])
            add(coop, "third", ports[1])
            await_a_version(farms)

            moved = f"replica-0={LOOPBACK}:{ports[2]}"
            assert "still running" in refused(coop, "replace", moved)
            coop.replicas[0].stop()
            listed = coop.run("replicas", "list")
            assert listed.returncode == 1 and "Stop no other replica until replica-0" in listed.stdout
            coop.await_quorum()
            assert "taken by third" in refused(coop, "replace", f"replica-0={LOOPBACK}:{ports[1]}")
            (folder,) = coop.ask("replicas", "replace", moved)["written"]
            assert not {"create", "founding"} & {path.name for path in Path(folder).rglob("*")}
            start(coop, "replica-0")
            assert len(settled(coop)) == 3
            kept = CoopFolder(coop.operator).lists.list_cache
            assert kept.signed.body[0] == 1  # which an earlier release can read, after going back
            assert kept.replicas.revocations[-1][0] == kept.replicas.number

            # A renewal ends as an upgrade does: with a restart.
            (certificate,) = coop.ask("replicas", "renew", "second")["written"]
            assert settled(coop)["second"]["expires_s"] < expiry_s(certificate)
            second.stop()
            second.start()
            assert settled(coop)["second"]["expires_s"] == expiry_s(certificate)
            await_a_version(farms)

        # Its config names only the address that replica-0 has left.
        assert asyncio.run(owner_found_after_a_restart(tmp_path / SITES[0].site_id / "farm.toml"))
        made = [(each["who"], *each["what"].split()[:1]) for each in reversed(coop.ask("changes"))]
        assert made == [("engineer", verb) for verb in ("added", "added", "replaced", "renewed")]


def test_a_lost_quorum_comes_back_through_replacements_at_the_same_addresses(tmp_path: Path) -> None:
    with running_coop(tmp_path, replicas=3) as coop:
        coop.keys.save(tmp_path / "keys")
        settled(coop)
        coop.ask("operators", "add", "colleague")
        copies = [each.disk / "operators" for each in coop.replicas]
        eventually(lambda: all(each.exists() and b"colleague" in each.read_bytes() for each in copies))
        for replica in coop.replicas[1:]:
            replica.stop()
        for name in ("replica-1", "replica-2"):
            done = coop.run("replicas", "replace", name, "--json")
            assert done.returncode == 1 and "missing from" in json.loads(done.stdout)["message"], done.stderr
            start(coop, name)
        eventually(lambda: coop.run("recover", coop.configs[0], "--yes").returncode == 0)
        assert len(settled(coop)) == 3
        assert "colleague" in {each["name"] for each in coop.ask("operators", "list")}
        # The old keys sign for no later round, by the list that the cluster itself now has.
        first, listed = coop.keys.first_list(["replica-0"]), coop.ask("replicas", "list", "--wait", 120)
        key, signed = public_key(coop.keys.signing), list_from_text(listed["replica_list"])
        assert verify_list(signed, key).had_replaced(verify_list(first, key), time.time() + 3600)


def test_replacements_that_overlap_with_no_quorum_both_revoke_their_keys(tmp_path: Path) -> None:
    with running_coop(tmp_path, replicas=3) as coop:
        coop.keys.save(tmp_path / "keys")
        settled(coop)
        eventually((coop.replicas[0].disk / "operators").exists)
        for replica in coop.replicas[1:]:
            replica.stop()
        both = [
            coop.start("replicas", "replace", *words, "--config", coop.operator)
            for words in (["replica-1", "--stolen"], ["replica-2"])
        ]
        assert [each.wait() for each in both] == [1, 1]
        listed = CoopFolder(coop.operator).lists.list_cache.replicas
        assert listed.holds_charging and [each.since > 1 for each in listed.replicas] == [False, True, True]


def test_a_change_does_not_shut_out_an_old_machine_that_came_back_after_its_replacement(
    tmp_path: Path,
) -> None:
    with running_coop(tmp_path, replicas=3) as coop:
        (office := tmp_path / "office").mkdir()  # The replicas must not share the operator's folders.
        coop.keys.save(office / "keys")
        coop.operator = Path(shutil.copy(coop.operator, office))
        settled(coop)
        eventually(lambda: all((each.disk / "operators").exists() for each in coop.replicas))
        for replica in coop.replicas[1:]:
            replica.stop()
        assert "missing from" in coop.run("replicas", "replace", "replica-1").stdout
        for replica in coop.replicas[1:]:
            replica.start()
        settled(coop)
        assert not CoopFolder(coop.operator).lists.list_cache.replicas.revocations
        assert "replica-1 was replaced while there was no quorum" in refused(coop, "remove", "replica-2")

        coop.replicas[1].stop()
        coop.new_replica(office / "replicas" / "replica-1" / "replica.toml").start()
        assert len(settled(coop)) == 3


def test_all_restart_with_a_damaged_log_and_status_names_it(tmp_path: Path) -> None:
    with running_coop(tmp_path, replicas=3) as coop:
        settled(coop)
        coop.ask("operators", "add", "colleague")
        for replica in coop.replicas:
            replica.stop()
        [log] = coop.replicas[1].disk.glob("etcd/member/wal/*.wal")
        flip(log, log.read_bytes().index(b"peerURLs"))
        coop.start_all()
        assert len(settled(coop)) == 3
        assert "colleague" in {each["name"] for each in coop.ask("operators", "list")}
        eventually(lambda: "Damaged data was set aside in" in coop.run("status").stdout)


def test_a_move_that_was_cut_short_is_finished_by_running_it_again(tmp_path: Path) -> None:
    with claim_ports() as port, running_coop(tmp_path, replicas=3) as coop:
        office, move = tmp_path / "office", ("replicas", "replace", f"replica-2={LOOPBACK}:{port}")
        settled(coop)
        coop.replicas[2].stop()
        shutil.copytree(coop.configs[2].parent, office / "replicas/replica-2")
        coop.keys.save(office / "keys")
        coop.operator = Path(shutil.copy(coop.operator, office))
        shutil.copytree(office, tmp_path / "before")
        coop.await_quorum()
        coop.ask(*move)
        finished = coop.operator.read_text()
        shutil.rmtree(office)
        (tmp_path / "before").rename(office)
        coop.ask(*move)
        assert coop.operator.read_text() == finished
        coop.new_replica(office / "replicas/replica-2/replica.toml").start()
        assert len(settled(coop)) == 3


def test_an_add_or_a_removal_that_was_cut_short_is_finished_by_running_it_again(tmp_path: Path) -> None:
    with claim_ports() as port, running_coop(tmp_path, replicas=3) as coop:
        coop.keys.save(tmp_path / "keys")
        three, folder = coop.operator.read_text(), tmp_path / "replicas/new"
        add(coop, "new", port)
        four = coop.operator.read_text()
        coop.operator.write_text(three)
        coop.ask("replicas", "add", f"new={LOOPBACK}:{port}")
        assert coop.operator.read_text() == four
        assert "a replica already" in refused(coop, "add", f"new={LOOPBACK}:{port}")

        eventually(lambda: coop.run("replicas", "remove", "new").returncode == 0 or not folder.exists())
        three = coop.operator.read_text()
        coop.operator.write_text(four)
        folder.mkdir(exist_ok=True)
        shutil.copy(*tmp_path.glob("retired/new-*/replica.toml"), folder)
        settled(coop)
        coop.ask("replicas", "remove", "new")
        assert coop.operator.read_text() == three and not (folder / "replica.toml").exists()

        assert "no replica called" in refused(coop, "remove", "knew", "--stolen")
        for _ in "by its retired folder", "by the list of changes":
            assert "nothing to confirm" in refused(coop, "confirm")
            assert "no farm charges" in coop.ask("replicas", "remove", "new", "--stolen")["message"]
            assert coop.status()[1]["is_charging_held"]
            coop.ask("replicas", "confirm", "--digest", coop.ask("replicas", "confirm")["digest"])
            shutil.rmtree(tmp_path / "retired", ignore_errors=True)
        assert len(settled(coop)) == 3
