"""A real replica, which takes the time of day from the runner, and whose workers can be held by it.

python -m lowmere.lab.cluster.replica_host RUNNER NUMBER CONFIG [copy]
"""

import asyncio
import contextlib
import sys
import time
from collections import ChainMap
from collections.abc import Callable, Coroutine, Mapping
from functools import partial
from pathlib import Path
from typing import cast
from weakref import WeakSet

from lowmere.compile_cache import log_late_compiling
from lowmere.core.protocol.records import Accepted, Decided, Entry, Sealed, Summed
from lowmere.core.secagg.live.values import Quantity, SumReading
from lowmere.lab.cluster import control_messages as control
from lowmere.lab.cluster.clock import MachineClock
from lowmere.lab.cluster.faulty_datagrams import OwnersCount
from lowmere.lab.cluster.message_counts import CountedConnection, MessageCounts, let_tasks_run
from lowmere.lab.cluster.partition_proxy import LINKS_PROXY_HOST
from lowmere.replica.api.server import Api
from lowmere.replica.config import ReplicaConfig, read_replica_config
from lowmere.replica.launcher import run_replica
from lowmere.replica.outside_copy import keep_copy, with_a_witness
from lowmere.replica.owner.feeder_owner import Owner
from lowmere.replica.relay.process import Relay
from lowmere.replica.signer.signing import run_signer
from lowmere.replica.worker.process import Worker
from lowmere.replica.worker.relay_links import RelayConnector, relay_connector
from lowmere.replica.worker.relayed_session import RelayedSession
from lowmere.runtime.logs import log_to_stderr

LOOK_S = 0.002  # between looks at whether a live sum still awaits the store or the relays
FASTEST = 100_000  # simulated seconds in a real one, by which relays limit a farm's messages

# By the kind of entry, and whether it is stored yet.
POINTS: dict[tuple[type[Entry], bool], control.FaultPoint] = {
    (Accepted, True): control.FaultPoint.COLLECT,
    (Sealed, True): control.FaultPoint.MERGE,
    (Summed, False): control.FaultPoint.CHECK,
    (Decided, False): control.FaultPoint.BEFORE_COMMIT,
    (Decided, True): control.FaultPoint.AFTER_COMMIT,
}


class PacedProcess:
    """The runner's hold on one of a replica's processes: it sets the clock, and stops at breakpoints."""

    def __init__(self, runner: control.Channel, tick: control.Tick) -> None:
        self.clock = MachineClock(tick.now_s)
        self.worker: Worker | None = None  # unless this is the API's, the signer's or the copy's process
        self._runner, self._released = runner, asyncio.Event()
        self._load_steps_kw: dict[str, float] = {}
        self._seen: WeakSet[Owner] = WeakSet()
        self._counts = MessageCounts(self._connections)
        self._obey(tick)

    def _obey(self, tick: control.Tick) -> None:
        self._breakpoint = tick.breakpoint
        if tick.wall_s is not None:
            self.clock.compare(tick.wall_s)
        self.clock.set(tick.now_s)

    async def follow(self) -> None:
        """Do as the runner says, until it hangs up."""
        while message := await self._runner.receive():
            if isinstance(message, control.Tick):
                self._obey(message)
            elif isinstance(message, control.Release):
                self._released.set()
            elif isinstance(message, control.SetTime):
                self.clock.set(message.now_s)
            elif isinstance(message, control.StepTime):
                self.clock.set_without_waking(message.now_s)
                self._load_steps_kw = message.load_steps_kw
                self._runner.send(control.Owned({}))
            elif isinstance(message, control.AskStatus):
                statuses = {
                    each.feeder_id: each.live_loop.status(self.clock.now_s()) for each in self.owners()
                }
                self._runner.send(control.Owned({}, statuses=statuses))
            elif isinstance(message, control.Exchange):
                await self._counts.catch_up(message.sent, message.wait_s)
                await self._await_replicas(message.wait_s)
                self.clock.wake_sleepers()
                await let_tasks_run()
                await self._await_replicas(message.wait_s)
                sent = await self._counts.newly_sent()
                self._runner.send(control.Owned(self._owned(), sent, self.clock.next_timer_s()))

    async def _await_replicas(self, wait_s: float) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(wait_s):
                while any(owner.live_sum.awaits_replicas for owner in self.owners()):
                    await asyncio.sleep(LOOK_S)

    def owners(self) -> list[Owner]:
        """Those that have loaded their feeders. Each is given the load's steps when it is first seen."""
        owners = [owner for owner in self.worker.owners() if owner.machine] if self.worker else []
        for owner in owners:
            if owner not in self._seen:
                self._seen.add(owner)
                sessions = cast(dict[str, RelayedSession], owner.connections)
                owner.datagrams.on_traffic = OwnersCount(owner.datagrams.routes.site_of, sessions)
                owner.live_sum.on_reading = partial(
                    self._add_step, owner.feeder_id, owner.live_sum.on_reading
                )
        return owners

    def _add_step(self, feeder_id: str, steer: Callable[[SumReading], None], reading: SumReading) -> None:
        step_kw = self._load_steps_kw.get(feeder_id, 0.0) * (reading.quantity == Quantity.DRAW)
        steer(reading._replace(total_kw=reading.total_kw + step_kw))

    def _connections(self) -> Mapping[str, CountedConnection]:
        each = [cast(dict[str, RelayedSession], owner.connections) for owner in self.owners()]
        return each[0] if len(each) == 1 else ChainMap[str, RelayedSession](*each)

    def _owned(self) -> dict[str, control.Ownership]:
        return {
            owner.feeder_id: control.Ownership(owner.fence, signals.has_lease, owner.live_sum.wants_readings)
            for owner in self.owners()
            if (signals := owner.signals)
        }

    async def probe(self, feeder_id: str, entry: Entry, stored: bool) -> None:
        """The owner's `FaultHook`: wait for the runner if this log entry is at or past the breakpoint."""
        breakpoint = self._breakpoint
        if not breakpoint or (feeder_id, entry.round) != (breakpoint.feeder_id, breakpoint.round):
            return
        point = POINTS.get((type(entry), stored))
        if point and point >= breakpoint.point:
            self._released.clear()
            self._runner.send(control.BreakpointHit(entry.round, point))
            await self._released.wait()


async def work(address: str, replica: int, config: ReplicaConfig, index: int) -> None:
    """Run one of the replica's workers, on the runner's clock."""

    async def run(paced: PacedProcess) -> None:
        paced.worker = Worker(config, index, paced.clock, paced.probe, _through_proxy(config, index))
        paced.worker.relays.on_owner = paced.owners
        await paced.worker.run()

    log_late_compiling()
    await _paced(address, replica, run)


def _through_proxy(config: ReplicaConfig, index: int) -> RelayConnector | None:
    """If the replica's store is behind the partition proxy, its links to other replicas go through it too."""
    if not config.member.listen_peer_port:
        return None
    connect = relay_connector(config, index, config.replica_list_cache())
    own = {f"{config.host}:{config.farm_port + number}" for number in range(config.workers)}
    return lambda address: connect(
        address if address in own else address.replace(config.host, LINKS_PROXY_HOST)
    )


async def relay(config: ReplicaConfig, index: int) -> None:
    """Run one of the replica's relays."""
    log_late_compiling()
    await Relay(config, index, lambda: FASTEST * time.monotonic()).run()


async def serve(address: str, replica: int, config: ReplicaConfig) -> None:
    """Run the replica's API, on the runner's clock."""
    await _paced(address, replica, lambda paced: Api(config, paced.clock).run())


async def sign(address: str, replica: int, config: ReplicaConfig) -> None:
    """Run the replica's signer, on the runner's clock."""
    await _paced(address, replica, lambda paced: run_signer(config, paced.clock))


async def copy(address: str, replica: int, config: ReplicaConfig) -> None:
    """Keep the replica's outside copy, on the runner's clock."""
    await _paced(address, replica, lambda paced: keep_copy(config, paced.clock))


async def _paced(
    address: str, replica: int, body: Callable[[PacedProcess], Coroutine[None, None, None]]
) -> None:
    runner = await control.Channel.connect(address)
    runner.send(control.WorkerHello(replica))
    tick = await runner.receive()
    if isinstance(tick, control.Tick):
        paced = PacedProcess(runner, tick)
        async with asyncio.TaskGroup() as tasks:
            task = tasks.create_task(body(paced))
            await paced.follow()
            task.cancel()


if __name__ == "__main__":
    replica_config = read_replica_config(Path(sys.argv[3]))
    log_to_stderr(replica_config.member.name)
    if "copy" in sys.argv[4:]:
        replica_config = with_a_witness(replica_config)
    place = sys.argv[1], int(sys.argv[2])
    bodies = partial(work, *place), partial(serve, *place), partial(sign, *place)
    run_replica(replica_config, *bodies, relay, partial(copy, *place))
