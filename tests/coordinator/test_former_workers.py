"""A replica that is replaced with fewer workers must not go on offering their ports to farms."""

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.messages import Welcome
from lowmere.replica.coordinator.heartbeat import Heartbeat
from lowmere.replica.coordinator.placement import WorkerId
from lowmere.store import layout
from tests.coordinator.pipes import Farm
from tests.coordinator.test_resignations import FARMS, three_workers


async def test_farms_are_no_longer_told_of_a_worker_that_its_replica_lacks(monkeypatch, tmp_path):
    async with three_workers(monkeypatch, tmp_path) as scene:
        former = WorkerId("b", 1, "127.0.0.1:1", "former")
        scene.put(f"{layout.WORKERS}b/1", encode(Heartbeat(former, 0.0)))
        farm = scene.connect("a", Farm(FARMS[0]))
        await scene.beats(3)
        offered = farm.of_kind(Welcome)[-1].replicas
        assert [len(workers) for workers in offered] == [1, 1, 1]
