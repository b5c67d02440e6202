"""A store that answers late moves no feeder, unless one replica's stays slower than most."""

from collections import Counter

from lowmere.core.protocol.codec import decode, encode
from lowmere.replica.ownership.assignment import assign
from lowmere.replica.ownership.heartbeat import HeartbeatSender
from lowmere.replica.ownership.placement import WorkerId
from lowmere.replica.ownership.plan import MOST_HANDED, Assign, Holding, Leave, Planner
from lowmere.replica.ownership.store_pace import MOST_SLOW_BEATS
from lowmere.store import layout
from lowmere.store.client import under
from tests.coordinator.test_worker import SETTINGS
from tests.schedules.etcd import Etcd

WORKERS = [WorkerId(name, 0, "", "") for name in "abcde"]
SIZES = {f"f{number:02}": 10 for number in range(100)}


class Cluster:
    """Five workers' heartbeats and plans, with twenty feeders each."""

    async def start(self):
        self.store, self.now_s = Etcd(), 0.0
        self.store.put(layout.SETTINGS, encode(SETTINGS))
        self.store.put(layout.FEEDERS, encode(SIZES))
        self.workers = {each: (HeartbeatSender(self.store, each), Planner(each), {}) for each in WORKERS}
        for number, feeder_id in enumerate(SIZES):
            fences = await assign(self.store, [Assign(feeder_id, 0, owner := WORKERS[number % 5])], 1.0)
            self.workers[owner][2][feeder_id] = Holding(fences[feeder_id], is_idle=True)
        for sender, *_ in [*self.workers.values()] * 2:
            await sender.beat(1.0, {}, (), has_given_up=False, is_slow=False)
        return self

    async def beat(self, slow):
        """Returns how many feeders were left."""
        self.now_s, left = self.now_s + SETTINGS.timings.beat_s, 0
        for me, (sender, planner, held) in self.workers.items():
            view = await sender.beat(1.0, {}, (), has_given_up=False, is_slow=me in slow)
            for action in planner.actions(self.now_s, view, dict(held)):
                fences = {} if isinstance(action, Leave) else await assign(self.store, [action], 1.0)
                left += bool(held.pop(action.feeder_id, None))
                if fences and action.worker == me:
                    held[action.feeder_id] = Holding(fences[action.feeder_id], is_idle=True)
        return left

    async def loads(self):
        (owners,) = await self.store.read(under(layout.OWNERS))
        return Counter(decode(each.value, WorkerId) for each in owners)


async def test_a_slow_spell_that_workers_enter_and_leave_one_by_one_moves_no_feeder():
    cluster = await Cluster().start()
    entering = [WORKERS[:count] for count in range(1, 5) for _ in range(2)]
    leaving = [WORKERS[count:] for count in range(1, 6) for _ in range(MOST_SLOW_BEATS // 4)]
    assert sum([await cluster.beat(slow) for slow in entering + [WORKERS] * 60 + leaving]) == 0


async def test_a_worker_that_stays_slower_than_most_hands_its_feeders_over_a_few_at_a_time():
    cluster = await Cluster().start()
    left = [await cluster.beat(WORKERS[:1]) for _ in range(60)]
    assert sum(left) == 20 and max(left) <= 4 * MOST_HANDED
    assert await cluster.loads() == dict.fromkeys(WORKERS[1:], 25)
