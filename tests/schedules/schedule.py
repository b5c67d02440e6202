"""One seed's run: a few rounds of faults, then a few without."""

import asyncio
import random
import traceback
from collections.abc import Callable, Coroutine
from typing import NamedTuple
from unittest.mock import patch

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.settings import Settings
from lowmere.store import layout
from tests.schedules import workload
from tests.schedules.etcd import Etcd
from tests.schedules.faults import Faults
from tests.schedules.history import Ended, Enrolled, FaultsStopped, History, Raised, TookOver
from tests.schedules.loop import JumpingLoop, Spinning
from tests.schedules.nodes import Farm, Ownership, Replica
from tests.schedules.relays import Relays

# One to mend connections, one for every farm to hear an outcome, and one that must publish.
CALM_ROUNDS = 3
KEYS = layout.FeederKeys(workload.FEEDER_ID)


class Clock:
    """The feeder's clock, on which an hour passes in `round_s`; and, as the `time` module, the owners'."""

    def __init__(self, loop: JumpingLoop, settings: Settings, round_s: float, begun_s: float = 0.0) -> None:
        """At the loop's start, round 1 is `begun_s` old on the feeder's clock."""
        self.monotonic, self.wall_less_monotonic_s = loop.time, 1000.0
        self._epoch_s, self._speed = settings.epoch_s + begun_s, settings.round_s / round_s

    def time(self) -> float:
        return self.monotonic() + self.wall_less_monotonic_s

    def uptime_s(self) -> float:
        return self.monotonic() * self._speed

    def now_s(self) -> float:
        return self._epoch_s + self.uptime_s()

    async def sleep_until(self, unix_s: float) -> None:
        await asyncio.sleep((unix_s - self.now_s()) / self._speed + 1e-6)


class Schedule:
    ownership_type, farm_type = Ownership, Farm
    hostile: tuple[str, ...] = ()  # farms

    def __init__(self, seed: int) -> None:
        self.rng = rng = random.Random(seed)
        self.history: History = []
        self.etcd, self._loop = Etcd(), JumpingLoop()
        self.settings = workload.settings(rng)
        self._round_s, self._stormy_rounds = rng.choice((8.0, 16.0)), rng.randint(2, 5)
        self._calm_s = self._stormy_rounds * self._round_s
        self.clock = Clock(self._loop, self.settings, self._round_s)
        self.faults = Faults(rng, self._round_s)
        self.relays = Relays(self, seed)
        self._ownerships: list[Ownership] = []
        self._farms: list[Farm] = []
        self._tasks: list[asyncio.Task] = []

    @property
    def now_s(self) -> float:
        return self._loop.time()

    def run(self) -> History:
        self._loop.set_exception_handler(lambda loop, context: self._raised(context.get("exception")))
        with (
            patch("lowmere.replica.owner.feeder_owner.time", self.clock),
            patch("lowmere.core.protocol.farm.trust.Keyring", workload.keyring),
        ):
            try:
                self._loop.run_until_complete(self._play())
            except Spinning as error:
                self._raised(error)
            history = list(self.history)
            self._wind_up()
        return history

    def record(self, event: NamedTuple) -> None:
        self.history.append((self.now_s, event))

    def later(self, delay_s: float, action: Callable, *arguments: object) -> None:
        self._loop.call_later(delay_s, action, *arguments)

    def spawn(self, work: Coroutine) -> asyncio.Task:
        task = self._loop.create_task(work)
        task.add_done_callback(lambda _: task.cancelled() or self._raised(task.exception()))
        self._tasks.append(task)
        return task

    def spell_s(self) -> float:
        """How long a node is held up: never beyond the end of the faults."""
        return min(self.faults.spell_s(), max(self._calm_s - self.now_s, 0))

    # What the workers do.

    def replace_soon(self, ownership: Ownership) -> None:
        self.later(self.spell_s(), lambda: ownership is self._ownerships[-1] and self._take_over())

    def admit(self, site_id: str, rebooted: bool) -> Ownership | None:
        """Any owner that is still running will do, unless the farm has rebooted."""
        running = [each for each in self._ownerships if each.alive and each.owner.machine]
        ownership = self.rng.choice(running) if running else None
        if not ownership or not ownership.owner.admits(site_id):
            return None
        return ownership if ownership is self._ownerships[-1] or not rebooted else None

    def _take_over(self) -> None:
        """The last owner runs on until it is fenced, or its worker notices."""
        if self._ownerships:
            last = self._ownerships[-1]
            self.later(max(self.spell_s(), last.cut_off_until_s - self.now_s), last.stop)
        else:
            self._replicas = [Replica(self, own) for own in workload.REPLICAS]
        fence = self.etcd.put(KEYS.owner, b"")
        self.record(TookOver(fence))
        self.clock.wall_less_monotonic_s = 1000 + self.rng.uniform(-2, 2)
        self._ownerships.append(self.ownership_type(self, fence))

    # The run.

    async def _play(self) -> None:
        first = int(self.settings.epoch_s // 900)
        self.etcd.put(layout.SETTINGS, encode(self.settings))
        self.etcd.put(KEYS.caps, encode(workload.caps(self.rng, first, first + 4 * self._stormy_rounds)))
        self._enrol()
        self._take_over()
        self._farms = [self.farm_type(self, site_id) for site_id in workload.SITES]
        for at_s, kind in self.faults.blows(self._calm_s):
            self.later(at_s, self._strike, kind)
        for round in range(1, self._stormy_rounds + CALM_ROUNDS + 1):
            if round == self._stormy_rounds + 1:
                self.faults.stopped = True
                self.record(FaultsStopped(round))
            await asyncio.sleep(round * self._round_s - 0.001 - self.now_s)
            for farm in self._farms:
                farm.dispatch()
        versions = [item for item in self.etcd.items.values() if "/versions/" in item.key]
        self.record(Ended({int(item.key[-10:]): item.value.hex() for item in versions}))

    def _enrol(self) -> None:
        feeder = workload.roster(self.rng)
        self.etcd.put(KEYS.roster, encode(feeder))
        self.record(Enrolled(frozenset(site.site_id for site in feeder.sites)))

    def _strike(self, kind: str) -> None:
        self.faults.struck[kind] += 1
        farm, ownership = self.rng.choice(self._farms), self._ownerships[-1]
        match kind:
            case "owner is cut off":
                ownership.cut_off_until_s = self.rng.uniform(self.now_s, self._calm_s)
                self.replace_soon(ownership)
                for leaver in self.rng.sample(self._farms, self.rng.randint(0, len(self._farms))):
                    self.later(self.spell_s(), leaver.disconnect)
            case "farm is cut off":
                farm.cut_off_until_s = self.now_s + self.rng.uniform(0, self._calm_s)
                farm.disconnect()
            case "connection breaks":
                farm.disconnect()
            case "farm loses power":
                farm.crash()
            case "roster changes":
                self._enrol()

    def _raised(self, error: BaseException | None) -> None:
        if error:
            self.record(Raised("".join(traceback.format_exception(error))))

    def _wind_up(self) -> None:
        for task in asyncio.all_tasks(self._loop):
            task.cancel()
        self._loop.run_until_complete(asyncio.wait(self._tasks))
        self._loop.close()
