"""`replicas remove` is killed between its steps on the co-op's folder. Only the cluster is a model."""

import contextlib

import pytest

from lowmere.core.grid.site import Feeder
from lowmere.core.protocol.settings import Settings
from lowmere.lab.cluster.ports import LOOPBACK
from lowmere.operator import Client, replicas
from lowmere.provision.folders import Server, write_coop
from lowmere.provision.replicas import CoopFolder
from lowmere.replica.config import read_replica_config


@pytest.mark.parametrize("step", ["point_at", "retire"])
def test_a_removal_that_is_killed_at_either_step_is_finished_by_running_it_again(tmp_path, monkeypatch, step):
    servers = [Server(name, LOOPBACK, 7400 + 10 * number, 1) for number, name in enumerate("abc")]
    write_coop(home := tmp_path / "coop", Settings(0.0), (Feeder("north", 100, ()),), servers, "engineer")
    coop, peers = CoopFolder(home / "operator.toml"), [each.peer() for each in servers]
    coop.adopt(read_replica_config(home / "replicas/a/replica.toml").replica_list_cache().signed)
    client = Client(home / "operator.toml")
    monkeypatch.setattr(replicas, "_catch_up", lambda *_, shun: {"addresses": peers})
    monkeypatch.setattr(replicas, "_post", lambda *_: (peers.pop().name, 0))
    with monkeypatch.context() as killed, contextlib.suppress(ZeroDivisionError):
        killed.setattr(CoopFolder, step, lambda *_, **__: 1 / 0)
        client.replicas.remove("c")
    client.replicas.remove("c")
    assert not coop.points_at(servers[2]) and not coop.folder_of("c").exists()
