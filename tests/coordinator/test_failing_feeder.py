import asyncio
import random

from msgspec.structs import replace

from lowmere.coordinator.config import read_replica_config
from lowmere.coordinator.signing import run_signer
from lowmere.coordinator.worker import Worker
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.lab.cluster.local import cluster_folders
from lowmere.protocol.records import Decided
from lowmere.protocol.settings import Timings
from lowmere.provision.keys import CoopKeys
from lowmere.store.catalogue import Bootstrap
from tests.coordinator.test_clock_jump import SETTINGS, Store
from tests.schedules import workload


async def test_an_error_in_one_feeder_does_not_stop_the_workers_other_feeders(monkeypatch, tmp_path):
    store, decided = Store(), asyncio.Event()
    monkeypatch.setattr("lowmere.coordinator.worker.Client", lambda *_: store)
    monkeypatch.setattr("lowmere.coordinator.signing.Client", lambda *_: store)
    roster = workload.roster(random.Random(0))
    settings = replace(SETTINGS, timings=Timings(upload_window_s=0.2, grace_s=0.1, beat_s=0.01))
    bootstrap = Bootstrap(settings, (replace(roster, feeder_id="bad"), replace(roster, feeder_id="good")))

    async def probe(feeder_id, entry, stored):
        if feeder_id == "bad":
            raise ZeroDivisionError
        if stored and isinstance(entry, Decided):
            decided.set()

    with cluster_folders(tmp_path, CoopKeys.create(), bootstrap, "a") as configs:
        (path,) = configs.values()
        config, clock = read_replica_config(path), SimulatedClock(settings.epoch_s)
        replica = asyncio.gather(Worker(config, 0, clock, probe).run(), run_signer(config, clock))
        tasks = [replica, asyncio.create_task(decided.wait())]
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        tasks[0].cancel()
        await asyncio.wait(tasks[:1])
    assert done == {tasks[1]}
