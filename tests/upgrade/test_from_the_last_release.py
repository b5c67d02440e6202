"""The last release's programs make a co-op and a study. Today's take them over, as the manual says."""

import contextlib
import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from examples import trial
from lowmere import research
from lowmere.lab.cluster.ports import LOOPBACK, claim_ports
from lowmere.lab.cluster.processes import LOWMERE, ProcessGroup
from lowmere.store.backup import unpack
from lowmere.store.layout import FeederKeys
from tests.deployment.coop import eventually
from tests.upgrade import last_release
from tests.upgrade.old_coop import differences, kept

pytestmark = pytest.mark.cluster

REPLICAS = "a", "b", "c"
PROOFS_KEY = "c21bbd085f35e20e82db65a2a41ee52b95adf384abb664b11edbd94d5fab274a"
PATIENCE_S = 400  # The last release's farms may have to compile first.


class Site:
    """One machine, on which each replica and farm runs either release's program."""

    def __init__(self, folder, stack):
        self.folder, self._stack, self._running = folder, stack, {}

    def run(self, program, *words):
        env = os.environ | {"LOWMERE_OPERATOR": "coop/operator.toml"}
        command = [program, *map(str, words)]
        return subprocess.run(command, cwd=self.folder, env=env, capture_output=True, text=True)

    def must(self, program, *words):
        done = self.run(program, *words)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    def ask(self, program, *words):
        return json.loads(self.must(program, *words, "--json"))

    def start(self, program, name):
        """Whatever ran under that name is first stopped, as a service manager would."""
        if name in self._running:
            self._running[name].leader.terminate()
            self._running[name].leader.wait()
        replica = "replica", self.folder / f"coop/replicas/{name}/replica.toml"
        words = replica if name in REPLICAS else ("farm", "run", self.folder / name / "farm.toml")
        self._running[name] = group = ProcessGroup(program, *words, log=self.folder / f"{name}.log")
        self._stack.callback(group.kill)

    def await_version(self, program):
        """A round that begins after now is published, with every farm in its check."""
        eventually(lambda: self.run(program, "replicas", "list", "--wait", 60).returncode == 0, PATIENCE_S)

        def rounds():
            done = self.run(program, "rounds", "north", "--json")
            return [] if done.returncode else json.loads(done.stdout)

        under_way = max(each["round"] for each in eventually(rounds)) + 1

        def whole():
            new = (each for each in rounds() if each["round"] > under_way and each["outcome"] == "published")
            return next((each for each in new if each["sites_checked"] == len(trial.FARMS)), None)

        return eventually(whole, PATIENCE_S)


@pytest.fixture(scope="module")
def old(tmp_path_factory):
    program = last_release.install(tmp_path_factory.mktemp("release"))
    subprocess.run([program, "farm", "compile"], check=True)
    return program


@pytest.fixture
def site(tmp_path):
    with contextlib.ExitStack() as stack:
        yield Site(tmp_path, stack)


def found(site, old, ports):
    """The tutorial's co-op, on three replicas that each name an outside copy."""
    trial.write(site.folder)
    places = [f"--replica={name}={LOOPBACK}:{port}" for name, port in zip(REPLICAS, ports, strict=True)]
    site.must(old, "init", "coop", "--round-s", 8, *places)
    for name in REPLICAS:
        config = site.folder / f"coop/replicas/{name}/replica.toml"
        config.write_text(f'outside_copy = "{site.folder}/{name}.copy"\n{config.read_text()}')
        site.start(old, name)
    eventually(lambda: site.run(old, "tariff", "load", "tariff.csv").returncode == 0, PATIENCE_S)

    def join(farm):
        site.must(old, "farm", "join", site.must(old, "farms", "invite", farm).strip(), "--out", farm)
        config = site.folder / farm / "farm.toml"
        live = config.read_text().replace("shadow = true", "shadow = false")
        config.write_text(f'{live}\n[driver]\nkind = "trace"\npath = "../meter.csv"\n')
        site.must(old, "farm", "import", config, "meter.csv", "--timezone", "UTC")

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(join, trial.FARMS))
    for farm in trial.FARMS:
        site.start(old, farm)


def test_a_coop_is_upgraded_replica_by_replica_and_keeps_all_that_it_stored(site, old):
    with contextlib.ExitStack() as claims:
        found(site, old, [claims.enter_context(claim_ports()) for _ in REPLICAS])
        site.await_version(old)
        site.must(old, "caps", "add", "north", 850)
        last = site.await_version(old)
        rounds = [
            each for each in site.ask(old, "rounds", "north", "--last", 500) if each["round"] <= last["round"]
        ]
        reads = ("caps", "list", "north"), ("operators", "list"), ("why", "north", last["round"])
        told, changes = [site.ask(old, *words) for words in reads], site.ask(old, "changes")
        site.must(old, "backup", "backup")
        evidence = FeederKeys("north").evidence(last["round"])
        eventually(lambda: evidence in unpack((site.folder / "a.copy").read_bytes()).values)

        for name in REPLICAS:
            site.start(LOWMERE, name)
            site.await_version(LOWMERE)
        eventually(lambda: site.run(LOWMERE, "export", "rosters").returncode == 0)
        for farm in trial.FARMS:
            site.start(LOWMERE, farm)
        newest = site.await_version(LOWMERE)

        assert newest["version"] > last["version"]
        listed = {each["round"]: each for each in site.ask(LOWMERE, "rounds", "north", "--last", 500)}
        assert differences(rounds, [listed.get(each["round"]) for each in rounds]) == []
        assert differences(told, [site.ask(LOWMERE, *words) for words in reads]) == []
        assert {each["what"] for each in changes} <= {each["what"] for each in site.ask(LOWMERE, "changes")}
        assert not site.ask(LOWMERE, "restore", "backup", "--yes")["whole"]  # The store lacks nothing of it.
        assert not list(site.folder.glob("*.kept-*"))  # nor of the old outside copies


def test_a_fleet_and_a_run_of_the_last_release_give_the_same_report(site, old):
    site.must(old, "fleet", "fleet", "--sites", 9, "--days", 8)
    site.must(old, "study", "fleet", "--out", "run")
    told = site.must(old, "report", "run").splitlines()
    assert any("How much was saved?" in line for line in told)
    assert site.must(LOWMERE, "report", "run").splitlines()[: len(told)] == told
    assert len(research.read_run(site.folder / "run").farms) == 9
    site.must(LOWMERE, "study", "fleet", "--out", "run")
    assert (site.folder / "run/previous/dispatch.parquet").exists()


def test_a_proof_of_an_earlier_release_is_accepted_only_as_it_was_signed(site):
    """It is kept, since a new one would have to wait for the end of a quarter-hour."""
    table = kept("0.6.0", "proof.csv")
    (site.folder / "proof.csv.sig").write_bytes(kept("0.6.0", "proof.csv.sig"))
    (site.folder / "proof.csv").write_bytes(table)
    said = site.must(LOWMERE, "check-proof", "proof.csv", "--key", PROOFS_KEY)
    assert "1 possibly over it, 1000 not measured enough" in said
    (site.folder / "proof.csv").write_bytes(table.replace(b"possibly", b"no"))
    refused = site.run(LOWMERE, "check-proof", "proof.csv", "--key", PROOFS_KEY)
    assert refused.returncode == 2 and "byte for byte" in refused.stderr
