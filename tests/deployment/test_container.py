"""What deploy/ has for platforms: the container's start script, and the Grafana dashboard."""

import json
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from lowmere.core.protocol.settings import Settings
from lowmere.lab.cluster.ports import LOOPBACK
from lowmere.provision.folders import Server, write_coop
from lowmere.replica.config import read_replica_config
from lowmere.replica.monitoring.health import Health
from lowmere.replica.monitoring.metrics import exposition
from lowmere.replica.preflight import _check_keys
from tests.deployment.coop import FEEDER

DEPLOY = Path(__file__).parents[2] / "deploy"
PANELS = json.loads((DEPLOY / "grafana/lowmere.json").read_text())["panels"]
QUERIES = [target["expr"] for panel in PANELS for target in panel["targets"]]


@pytest.fixture
def keys(tmp_path) -> Path:
    """A replica's folder, mounted as a Secret is: each entry is a link into a hidden folder."""
    servers = [Server(name, LOOPBACK, 7400 + 10 * number, 1) for number, name in enumerate("abc")]
    write_coop(tmp_path / "coop", Settings(0.0), (FEEDER,), servers, "engineer")
    (mount := tmp_path / "keys").mkdir()
    for each in list((tmp_path / "coop/replicas/a").rename(mount / "..data").iterdir()):
        (mount / each.name).symlink_to(f"..data/{each.name}")
    return mount


def start(keys: Path) -> Path:
    """The config that the script would run a replica with."""
    (program := keys.with_name("lowmere")).write_text('#!/bin/sh\necho "$2"')
    program.chmod(0o700)
    command = [DEPLOY / "container/lowmere-start-replica", keys, keys.with_name("home")]
    path = f"{keys.parent}:{os.environ['PATH']}"
    return Path(subprocess.check_output(command, env={"PATH": path}, text=True).strip())


def test_keys_stay_in_their_mount_and_all_that_changes_is_outside_it(keys):
    config = read_replica_config(path := start(keys))
    _check_keys(config)
    for changing in (config.replica_list, config.member.data_dir, config.member.member_list_file):
        assert Path(changing).resolve().parent == path.parent
    secrets = list(path.parent.glob("*.key"))
    assert len(secrets) == 3 and all(each.resolve().is_relative_to(keys) for each in secrets)


def test_a_restart_takes_a_new_config_but_keeps_the_replicas_own_list_and_data(keys):
    home = start(keys).parent
    (home / "replica-list").write_text("a later list")
    (home / "data/create").unlink()
    (keys / "replica.toml").write_text("edited")
    assert start(keys).read_text() == "edited"
    assert (home / "replica-list").read_text() == "a later list" and not (home / "data/create").exists()


def test_a_lost_volume_founds_nothing_once_the_first_start_is_taken_away(keys):
    home = start(keys).parent
    assert (home / "data/create").exists()
    shutil.rmtree(home)
    shutil.rmtree(keys / "..data/data")
    assert not (start(keys).parent / "data").exists()


def test_the_dashboard_shows_only_metrics_that_exist():
    text = exposition(Health(running=True, quorum=True, answered_by="a", now_s=0.0, replicas=())).decode()
    used = set(re.findall(r"lowmere_\w+", " ".join(QUERIES)))
    assert len(used) > 10 and used <= set(re.findall(r"# TYPE (\w+)", text))


@pytest.mark.tools
def test_prometheus_takes_each_of_the_dashboards_queries(tmp_path):
    rules = [{"record": f"panel_{number}", "expr": each} for number, each in enumerate(QUERIES)]
    (tmp_path / "rules.yml").write_text(json.dumps({"groups": [{"name": "all", "rules": rules}]}))
    subprocess.run(["promtool", "check", "rules", "rules.yml"], cwd=tmp_path, check=True, stdout=sys.stderr)
