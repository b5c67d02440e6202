"""Whether the cluster is running rounds, and if not, why not and what to do."""

import asyncio
import contextlib

from msgspec import Struct

from lowmere.coordinator.config import ReplicaConfig
from lowmere.coordinator.placement import Seat
from lowmere.coordinator.presence import Presence, View
from lowmere.protocol.records import Evidence
from lowmere.store.client import Client, StoreUnavailable
from lowmere.store.feeder_log import read_last_evidence
from lowmere.store.report import Link, Status

DEADLINE_S = 3.0


class ReplicaHealth(Struct, frozen=True):
    name: str
    state: str  # a supervisor's state, or "silent"
    sentence: str
    workers: int | None = None  # that are beating with a good clock; unknown without a quorum


class FeederHealth(Struct, frozen=True):
    feeder_id: str
    farms: int
    owner: str | None
    round: int = 0  # the last one decided
    version: int = 0  # the active one
    checked: int = 0
    reason: str = "no round has been decided"
    alarms: tuple[str, ...] = ()
    suspects: tuple[str, ...] = ()


class Health(Struct, frozen=True):
    running: bool
    problems: tuple[str, ...]
    replicas: tuple[ReplicaHealth, ...]
    feeders: tuple[FeederHealth, ...] = ()


async def examine(config: ReplicaConfig) -> Health:
    """It asks every replica, so it works from any of them, whether or not that one is running."""
    member = config.member
    async with Link(member.tls, DEADLINE_S) as link:
        statuses = await link.survey(member.peers, member.cluster_id)
    names = [peer.name for peer in member.peers]
    for name in (name for name in names if name in statuses and statuses[name].state == "voting"):
        client = Client(member.peer(name).client_url, member.tls.client(), DEADLINE_S)
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(client.close)
            with contextlib.suppress(StoreUnavailable):
                if view := await Presence(client).watch():
                    last = await asyncio.gather(*(read_last_evidence(client, each) for each in view.sizes))
                    return _with_quorum(names, statuses, view, last)
    replicas = tuple(_replica(name, statuses.get(name), None) for name in names)
    problem = "The store has no quorum, so no rounds run and farms fall back. See what each replica says."
    return Health(False, (problem,), replicas)


def _with_quorum(
    names: list[str], statuses: dict[str, Status], view: View, last: list[Evidence | None]
) -> Health:
    replicas = tuple(_replica(name, statuses.get(name), view.live) for name in names)
    feeders = tuple(_feeder(feeder_id, view, each) for feeder_id, each in zip(view.sizes, last, strict=True))
    problems = [f"{each.name}: {each.sentence}" for each in replicas if each.state != "voting"]
    problems += [
        f"{each.name}: no worker is fit to own a feeder. Check its clock, its disk and its log."
        for each in replicas
        if each.state == "voting" and not each.workers
    ]
    problems += [f"{each.feeder_id} has no owner." for each in feeders if not each.owner]
    problems += [f"{each.feeder_id}: {alarm}." for each in feeders for alarm in each.alarms]
    return Health(all(each.owner for each in feeders), tuple(problems), replicas, feeders)


def _replica(name: str, status: Status | None, live: frozenset[Seat] | None) -> ReplicaHealth:
    workers = None if live is None else sum(seat.replica == name for seat in live)
    if status is None:
        sentence = "No answer. Start `lowmere replica` there, or check the network."
        return ReplicaHealth(name, "silent", sentence, workers)
    return ReplicaHealth(name, status.state, status.sentence, workers)


def _feeder(feeder_id: str, view: View, last: Evidence | None) -> FeederHealth:
    seat = view.owners.get(feeder_id)
    owner = f"{seat.replica}/{seat.index}" if seat and seat in view.live else None
    if last is None:
        return FeederHealth(feeder_id, view.sizes[feeder_id], owner)
    return FeederHealth(
        feeder_id,
        view.sizes[feeder_id],
        owner,
        last.round,
        last.version or last.base_version,
        len(last.checked),
        last.verdict.reason,
        last.verdict.alarms,
        last.suspects,
    )
