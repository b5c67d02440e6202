"""A farm dials one worker of each replica, so a replacement must not leave it with one that is gone."""

from types import SimpleNamespace

import pytest
from typer.testing import CliRunner

from lowmere.cli.main import app
from lowmere.core.protocol.codec import encode
from lowmere.errors import Unavailable
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.operator import replicas
from lowmere.replica.api import enrolment
from lowmere.replica.api.routes import RequestContext
from lowmere.replica.config import read_replica_config
from lowmere.replica.ownership.heartbeat import Heartbeat
from lowmere.replica.ownership.placement import WorkerId
from lowmere.store import layout
from lowmere.store.catalogue import Bootstrap, found
from lowmere.store.etcd.config import Peer
from tests.enrolment.test_init import GOOD, THREE, init
from tests.protocol.world import SETTINGS
from tests.schedules.etcd import Etcd


@pytest.mark.parametrize("old_s", [-60, 60], ids=["long ago", "by a clock that was ahead"])
async def test_a_farm_that_joins_is_sent_only_to_workers_that_their_replica_still_has(old_s):
    await found(store := Etcd(), Bootstrap(SETTINGS, ()))
    for replica, index, wall_s in ("a", 1, old_s), ("a", 0, 0), ("b", 0, -3600), ("b", 1, -3600.1):
        beat = Heartbeat(WorkerId(replica, index, f"{replica}:{index}", ""), 1e9 + wall_s)
        store.put(f"{layout.WORKERS}{replica}/{index}", encode(beat))
    call = RequestContext("me", store, SimpleNamespace(member=None), SimulatedClock(0), None)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(enrolment, "current_peers", lambda _: [SimpleNamespace(name=name) for name in "ab"])
        given = {await enrolment.worker_addresses(call, f"farm-{number}") for number in range(20)}
    assert given == {("a:0", "b:0"), ("a:0", "b:1")}


@pytest.mark.parametrize(("options", "workers"), [((), 3), (("--workers=2",), 2)])
def test_a_replacement_has_as_many_workers_as_the_replica_had(tmp_path, monkeypatch, options, workers):
    assert init(tmp_path, GOOD, *THREE, "--workers=3").returncode == 0
    path = tmp_path / "coop/replicas/b/replica.toml"
    peers: tuple[Peer, ...] = read_replica_config(path).member.peers
    monkeypatch.setattr(replicas, "_catch_up", lambda *_, shun: {})
    monkeypatch.setattr(replicas, "_peers", lambda _: {peer.name: peer for peer in peers})
    monkeypatch.setattr(replicas, "_post", lambda coop, *rest: coop.adopt(rest[-1]) or ("Replaced.", 0))
    environment = {"LOWMERE_OPERATOR": str(tmp_path / "coop/operator.toml")}
    done = CliRunner().invoke(app, ["replicas", "replace", "b", *options], env=environment)
    assert done.exit_code == 0 and any((tmp_path / "coop/retired").iterdir()), done.output
    assert read_replica_config(path).workers == workers


@pytest.mark.parametrize("has_quorum", [True, False])
def test_only_a_lost_quorum_lets_a_replacement_go_unchecked(tmp_path, monkeypatch, has_quorum):
    def unanswered(*_):
        raise Unavailable("timed out")

    assert init(tmp_path, GOOD, *THREE).returncode == 0
    peers = read_replica_config(tmp_path / "coop/replicas/b/replica.toml").member.peers
    listed = {"replicas": [{"name": "b", "state": "silent"}]} | ({} if has_quorum else {"health": {}})
    monkeypatch.setattr(replicas, "_catch_up", lambda *_, shun: listed)
    monkeypatch.setattr(replicas, "_peers", lambda _: {peer.name: peer for peer in peers})
    monkeypatch.setattr(replicas, "_post", unanswered)
    environment = {"LOWMERE_OPERATOR": str(tmp_path / "coop/operator.toml")}
    assert CliRunner().invoke(app, ["replicas", "replace", "b"], env=environment).exit_code == 1
    assert (tmp_path / "coop/retired").exists() != has_quorum
