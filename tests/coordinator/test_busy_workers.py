"""A worker with no spare CPU keeps its feeders, and sheds the ticks of whole ones until it has room."""

import asyncio
import time

import pytest
from msgspec.structs import replace

from lowmere.core.protocol.settings import Timings
from lowmere.core.secagg.live.values import TICK_S
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.lab.cluster.local import cluster_folders
from lowmere.provision.keys import CoopKeys
from lowmere.replica.config import read_replica_config
from lowmere.replica.ownership.shedding import MOST_LOAD, Shedding
from lowmere.replica.ownership.store_pace import SLOW_WRITE_S, StorePace
from lowmere.replica.worker.process import Worker
from lowmere.store.catalogue import Bootstrap, found
from tests.coordinator.test_takeover import ROSTER
from tests.coordinator.test_worker import OWNER_KEY, SETTINGS, Member
from tests.farm.test_link import JumpingLoop
from tests.open_bugs import still_open
from tests.schedules.etcd import Etcd

SIZES = {f"f{number:02}": 1000 // (number + 1) for number in range(50)}
FARMS = sum(SIZES.values())


class Load:
    """A worker whose ticks need `demand` of its time if it serves every farm."""

    def __init__(self, keeps_backlog: bool = False) -> None:
        self._keeps_backlog = keeps_backlog
        self.now_s = self.behind_s = 0.0  # The second is the age of the oldest datagram that waits.
        self.shedding = Shedding(lambda: self.now_s)

    def run(self, demand: float, ticks: int) -> list[float]:
        """The part of the farms that is served after each tick."""
        served = []
        for _ in range(ticks):
            ends_s = self.now_s + TICK_S + 0.01
            taken_s = min(self.behind_s + TICK_S, 0.9 * TICK_S / (demand * self._served()))  # of arrivals
            with self.shedding.timing(round(FARMS * self._served() * taken_s / TICK_S)):
                self.now_s += taken_s * demand * self._served()
            self.behind_s += (TICK_S - taken_s) * self._keeps_backlog
            self.now_s = ends_s
            assert self.shedding.review(lambda: SIZES)
            served.append(self._served())
        return served

    def _served(self) -> float:
        return 1 - sum(map(SIZES.get, self.shedding.shed)) / FARMS


@pytest.mark.parametrize("demand", [0.7, 1.0, 2.0])
def test_an_overloaded_worker_settles_on_most_of_what_it_can_serve_and_serves_all_once_the_load_passes(
    demand,
):
    (load := Load()).run(demand, 6)
    shed = load.shedding.shed
    for served in load.run(demand, 30):
        assert 0.8 * MOST_LOAD < served * demand <= MOST_LOAD
    assert load.shedding.shed <= shed
    assert load.run(0.5, 1) == [1.0]


@pytest.mark.parametrize("demand", [1.2, 1.5, 2.0])
def test_an_overloaded_worker_sheds_once_and_has_caught_up_two_ticks_later(demand):
    served = (load := Load(keeps_backlog=True)).run(demand, 4)
    assert load.behind_s == pytest.approx(0) and min(served) * demand > 0.7 * MOST_LOAD


@still_open("a worker sheds only after two ticks of overload, so the feeders that it keeps are late too")
def test_the_feeders_that_an_overloaded_worker_keeps_never_fall_a_tick_behind():
    load = Load(keeps_backlog=True)
    for _ in range(6):
        load.run(2.0, 1)
        assert load.behind_s < TICK_S


def test_a_worker_sheds_nothing_for_a_burst_and_never_its_last_feeder():
    load = Load()
    assert {*load.run(5.0, 1), *load.run(0.55, 3), *load.run(5.0, 1)} == {1.0}
    load.run(100.0, 10)
    assert SIZES.keys() - load.shedding.shed == {"f00"}


@pytest.mark.parametrize("is_ours", [True, False], ids=["our loop", "the store"])
async def test_a_late_heartbeat_shows_a_slow_store_only_if_our_own_loop_was_idle(is_ours):
    pace = StorePace()
    with pace.lag:
        for _ in range(6):
            time.sleep(0.5 * is_ours)
            await asyncio.sleep(0.5 * (not is_ours))
    pace.answered(3.0, SLOW_WRITE_S, 0.5)
    assert pace.is_slow != is_ours and pace.heartbeat_s(0.5, has_quorum=True) > 2 * 3.0


@pytest.mark.parametrize("all_busy_s", [0, 100])
def test_a_feeder_settles_though_its_owner_is_too_busy_to_beat_in_time(monkeypatch, tmp_path, all_busy_s):
    etcd, founding = Etcd(), Bootstrap(replace(SETTINGS, timings=Timings(beat_s=0.5)), (ROSTER,))
    workers, beating = {}, {}

    async def beat(worker):
        while True:
            await worker._turn(asyncio)
            await asyncio.sleep(
                4.0 if worker.owners() or asyncio.get_running_loop().time() < all_busy_s else 0.5
            )

    async def run(configs):
        await found(etcd, founding)
        monkeypatch.setattr("lowmere.replica.worker.process.Client", lambda *_: Member(etcd))
        for server, path in configs.items():
            workers[server.name] = Worker(read_replica_config(path), 0, SimulatedClock(SETTINGS.epoch_s))
            beating[server.name] = asyncio.create_task(beat(workers[server.name]))
        await asyncio.sleep(60)
        settled = etcd.items[OWNER_KEY]
        await asyncio.sleep(180)
        assert etcd.items[OWNER_KEY] == settled
        (owner,) = (name for name, worker in workers.items() if worker.owners())
        beating[owner].cancel()
        await asyncio.sleep(20)
        assert etcd.items[OWNER_KEY] != settled

    with (
        cluster_folders(tmp_path, CoopKeys.create(), founding, "abc") as configs,
        asyncio.Runner(loop_factory=JumpingLoop) as runner,
    ):
        runner.run(run(configs))


@pytest.mark.parametrize("large", ["a", "z"])
def test_an_overloaded_worker_sheds_enough_whatever_its_largest_feeder_is_called(large):
    sizes, now_s, cost_s = {large: 9000, "m": 3000, "n": 4000}, 0.0, 0.0006
    shedding = Shedding(lambda: now_s)
    for tick in range(1, 10):
        farms = sum(size for name, size in sizes.items() if name not in shedding.shed)
        with shedding.timing(farms):
            now_s += farms * cost_s
        now_s = tick * (TICK_S + 0.01)
        shedding.review(lambda: sizes)
    assert 0 < farms * cost_s / TICK_S <= MOST_LOAD
