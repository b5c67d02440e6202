"""Stepping simulated time when the faults come from outside, unannounced.

The director can't know whether an outcome is coming, so each round has a limit, and then time moves on.
"""

import asyncio
import logging
import time
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from lowmere.clock import INTERVAL_S
from lowmere.etcd.status import Status
from lowmere.grid.site import INTERVALS_PER_HOUR
from lowmere.lab.cluster import control_messages
from lowmere.lab.cluster.control_server import ControlServer
from lowmere.lab.cluster.local import LocalCluster, Replica
from lowmere.lab.cluster.lockstep import Patience
from lowmere.lab.cluster.runner import LOOK_S, Runner
from lowmere.lab.fleet.faults import Faults
from lowmere.lab.run.folder import RunFolder
from lowmere.protocol.farm.machine import Dispatch
from lowmere.protocol.settings import Timings
from lowmere.provision.folders import Server

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Pace:
    shortest_s: float
    longest_s: float  # the wait for an outcome


class WatchedCluster(LocalCluster):
    """Replicas that we neither start nor strike. Those that last said they were voting are sound."""

    def __init__(self, servers: list[Server], replicas: list[Replica]) -> None:
        super().__init__(servers, replicas)
        self._voters: dict[Replica, Status] = {}

    @property
    def sound(self) -> list[Replica]:
        return list(self._voters)

    async def voters(self) -> dict[Replica, Status]:
        return self._voters

    async def watch(self) -> None:
        members = [replica.member for replica in self.replicas]
        while True:
            found = await self.link.survey([member.me for member in members], members[0].cluster_id)
            statuses = {replica: found.get(replica.member.name) for replica in self.replicas}
            voters = {replica: each for replica, each in statuses.items() if each and each.state == "voting"}
            if voters.keys() != self._voters.keys():
                log.info("voting: %s", ", ".join(each.name for each in voters.values()) or "nobody")
            self._voters = voters
            await asyncio.sleep(LOOK_S)


class PacingRunner(Runner):
    def __init__(
        self,
        run: RunFolder,
        faults: Faults,
        timings: Timings,
        stage: ControlServer,
        cluster: LocalCluster,
        *,
        pace: Pace,
    ) -> None:
        super().__init__(run, faults, timings, stage, cluster)
        self.hours_run = 0  # or being run
        self._pace = pace
        self._versions = dict.fromkeys(run.fleet.site_ids, 0)  # the highest that each farm has reported

    async def _run_round(self, round: int) -> None:
        began_s = time.monotonic()
        linked = await self._begin(round)
        self._tick()
        await self._await_outcomes(linked)
        log.info(
            "round %d: %d of %d feeders decided, %d farms heard, %.1f s",
            round,
            sum(last >= round for last in self._decided.values()),
            len(self._decided),
            sum(heard >= round for heard in self._stage.heard_round.values()),
            time.monotonic() - began_s,
        )
        await asyncio.sleep(began_s + self._pace.shortest_s - time.monotonic())
        self.hours_run = round
        self._file_hours(await self._run_hour())

    def _patience(self) -> Patience:
        return Patience(lambda: True, self._pace.longest_s)

    async def _await_voters(self) -> None:
        await self._stage.until(lambda: self._cluster.sound == self._cluster.replicas, None)

    async def _await_outcomes(self, linked: set[str]) -> None:
        stage, round, all_saved = self._stage, self._round, partial(self._all_saved, list(linked))
        ends_s = time.monotonic() + self._pace.longest_s
        while undecided := [each for each, last in self._decided.items() if last < round]:
            if time.monotonic() > ends_s:
                self._note(f"no outcome for feeder {undecided[0]} within {self._pace.longest_s:.0f} s")
                return
            if all_saved():
                await asyncio.sleep(LOOK_S)
            else:
                await stage.until(all_saved, self._timings.grace_s / 2)
            await self._collect(undecided)
        await stage.until(all_saved, self._timings.grace_s)

    def _file_hours(self, hours: list[control_messages.Hour]) -> None:
        for hour in hours:
            self._file(hour)
        for site_id in self._versions.keys() - {hour.site_id for hour in hours}:  # Its machine is down.
            idle = Dispatch(0.0, None, fallback=True)
            self._run.add_hour(site_id, self._round, [idle] * INTERVALS_PER_HOUR)

    def _file(self, hour: control_messages.Hour) -> None:
        last, version = self._versions[hour.site_id], hour.dispatches[-1].version
        self._run.add_hour(hour.site_id, self._round, hour.dispatches)
        # A farm that has restarted reports its version again.
        adoptions = [on_our_clock(each) for each in hour.adoptions if each.version != last]
        self._run.add_adoptions(hour.site_id, adoptions)
        self._versions[hour.site_id] = max(last, version or 0)


def on_our_clock(adoption: control_messages.Adoption) -> control_messages.Adoption:
    """It happened in this round, so if it seems whole intervals away, the farm's wall clock is wrong."""
    error_s = INTERVAL_S * round((adoption.held_s - time.time()) / INTERVAL_S)
    return replace(adoption, held_s=adoption.held_s - error_s)
