"""An owner's clock jumps, and it looks at the time before its worker's next beat can tell it so."""

import asyncio
import contextlib
import random
import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from lowmere.coordinator.config import read_replica_config
from lowmere.coordinator.heartbeat import Heartbeat
from lowmere.coordinator.placement import WorkerId
from lowmere.coordinator.signing import run_signer
from lowmere.coordinator.worker import Worker
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.lab.cluster.local import cluster_folders
from lowmere.protocol.codec import encode
from lowmere.protocol.overrides import Overrides
from lowmere.protocol.records import Opened
from lowmere.protocol.settings import Timings
from lowmere.provision.keys import CoopKeys
from lowmere.store import layout
from lowmere.store.catalogue import Bootstrap
from tests.schedules import workload
from tests.schedules.etcd import Etcd

SETTINGS = replace(workload.settings(random.Random(0)), timings=Timings(beat_s=0.01))
OWNER_KEY = layout.FeederKeys(workload.FEEDER_ID).owner


class Store(Etcd):
    """With two other replicas, which beat more slowly than ours, once it has taken the feeder."""

    def __init__(self) -> None:
        super().__init__()
        self.error_s, self.beats = 0, 0

    async def txn(self, conditions, then, otherwise=(), deadline_s=1.0):
        if then and then[0].key.startswith(layout.WORKERS) and OWNER_KEY in self.items:
            self.beats += 1
            for name in ("y", "z") if self.beats % 3 == 0 else ():
                beat = Heartbeat(WorkerId(name, 0, f"{name}:1", name), time.time() + self.error_s)
                self.put(f"{layout.WORKERS}{name}/0", encode(beat))
        return self.apply(conditions, then, otherwise)

    async def await_beats(self, count: int) -> None:
        count += self.beats
        while self.beats < count:
            await asyncio.sleep(0.001)


@pytest.mark.parametrize("hours", [1, 8760])
@pytest.mark.parametrize("others_jump_too", [True, False])
@pytest.mark.parametrize("is_confirmed", [True, False])
def test_a_round_opens_after_a_jump_only_if_other_clocks_agree_and_the_time_is_vouched_for(
    monkeypatch, tmp_path, hours, others_jump_too, is_confirmed
):
    store, clock, opened = Store(), SimulatedClock(SETTINGS.epoch_s), []
    wall = SimpleNamespace(time=time.time, monotonic=time.monotonic)
    monkeypatch.setattr("lowmere.coordinator.owner.time", wall)
    monkeypatch.setattr("lowmere.coordinator.heartbeat.time", wall)
    monkeypatch.setattr("lowmere.coordinator.worker.Client", lambda *_: store)
    monkeypatch.setattr("lowmere.coordinator.signing.Client", lambda *_: store)

    orders = Overrides(clock_confirmed_s=SETTINGS.epoch_s + hours * 3600 if is_confirmed else None)
    store.put(layout.FeederKeys(workload.FEEDER_ID).orders, encode(orders))

    async def probe(feeder_id, entry, stored):
        if stored and isinstance(entry, Opened):
            opened.append(entry.round)

    async def jump(config):
        worker = asyncio.gather(Worker(config, 0, clock, probe).run(), run_signer(config, clock))
        await store.await_beats(30)
        wall.time = lambda: time.time() + hours * 3600
        store.error_s = hours * 3600 * others_jump_too
        clock.set(SETTINGS.epoch_s + hours * 3600)
        await store.await_beats(30)
        worker.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await worker

    bootstrap = Bootstrap(SETTINGS, (workload.roster(random.Random(0)),))
    with cluster_folders(tmp_path, CoopKeys.create(), bootstrap, "a") as configs:
        (path,) = configs.values()
        asyncio.run(asyncio.wait_for(jump(read_replica_config(path)), 60))
    assert opened == ([1, 1 + hours] if others_jump_too and is_confirmed else [1])
