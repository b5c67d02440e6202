"""Farms must not be offered the ports of a removed replica, or of workers that a replacement lacks."""

import pytest

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.messages import Welcome
from lowmere.replica.ownership.heartbeat import Heartbeat
from lowmere.replica.ownership.placement import WorkerId
from lowmere.store import layout
from tests.coordinator.pipes import Farm
from tests.coordinator.test_resignations import FARMS, three_workers


@pytest.mark.parametrize(("replica", "index"), [("b", 1), ("removed", 0)])
async def test_farms_are_no_longer_told_of_a_former_worker(monkeypatch, tmp_path, replica, index):
    async with three_workers(monkeypatch, tmp_path) as scene:
        former = WorkerId(replica, index, "127.0.0.1:1", "former")
        scene.put(f"{layout.WORKERS}{replica}/{index}", encode(Heartbeat(former, 0.0)))
        farm = scene.connect("a", Farm(FARMS[0]))
        await scene.beats(3)
        offered = farm.of_kind(Welcome)[-1].replicas
        assert [len(workers) for workers in offered] == [1, 1, 1]
