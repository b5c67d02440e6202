"""Which feeders a worker takes, leaves and hands over. It does no I/O, and reads no clock.

The worker gives it each view of the cluster, and carries out the actions that come back. A wrong decision
costs only time, since every change of owner is conditional on the feeder's fence.
"""

import math
from collections import Counter
from collections.abc import Iterable, Mapping
from dataclasses import replace
from typing import NamedTuple

from lowmere.core.protocol.owner.round_config import RoundDelays
from lowmere.replica.ownership import placement
from lowmere.replica.ownership.heartbeat import DEAD_AFTER_BEATS, ClusterView
from lowmere.replica.ownership.placement import WorkerId

PATIENCE_BEATS = 2 * DEAD_AFTER_BEATS  # with no answer from the store; long enough to sit out an election
PATIENCE_S_PER_FARM = 0.0005  # or this, since every farm of a feeder that is left must be dealt to again
# After a worker has come or gone, feeders stay put for this long, since each move costs a feeder a new deal.
CALM_S_PER_FARM = 0.002
RECOVERY_S = 60.0  # more, after one has gone: its relay's farms are still finding others
OVERLOADED = 3  # times the mean load. Such a worker, as the first to start may be, hands over at once.
# A worker that took more would load them for so long that it missed its heartbeats, and lost them all.
MOST_MOVED = 50  # feeders that it takes after one heartbeat
MOST_LOADING = 300
# A feeder that is handed over has no signals until it is loaded. So a worker gives each other one only this
# many, and then rests for a beat for each worker that may be doing the same.
MOST_HANDED = 3
# A worker that is slow for this long, while most are not, hands its feeders over. After a slow spell of the
# whole store, every worker has stopped saying that it is slow by then.
LAGGING_BEATS = 3 * PATIENCE_BEATS


class Holding(NamedTuple):
    """The state of a feeder that this worker has taken."""

    fence: int
    is_idle: bool = False  # loaded, and between rounds
    has_ended: bool = False
    has_failed: bool = False  # It ended with an error, and the worker has resigned it.
    is_loading: bool = False


class Leave(NamedTuple):
    """Stop running this feeder."""

    feeder_id: str


class Assign(NamedTuple):
    """Store `worker` as the owner, if the fence is unchanged. Then run the feeder, or leave it."""

    feeder_id: str
    fence: int
    worker: WorkerId


def decide(
    me: WorkerId,
    view: ClusterView,
    held: Mapping[str, Holding],
    calm_s: float = math.inf,
    is_lagging: bool = False,
) -> list[Leave | Assign]:
    """What this worker should do now, in order. `calm_s` is as `Calm.observe` returns it.

    `is_lagging` says that its own store has been slow for LAGGING_BEATS, and most others' have not.
    """
    left = [feeder_id for feeder_id in held if _must_leave(me, view, feeder_id, held[feeder_id])]
    kept = held.keys() - left
    actions: list[Leave | Assign] = [Leave(feeder_id) for feeder_id in left]
    owners = {feeder_id: worker for feeder_id, worker in view.owners.items() if feeder_id not in view.vacant}
    placed = placement.place(view.sizes, owners, view.live, view.resigned, view.live - view.takers)
    due = [feeder_id for feeder_id, worker in placed.items() if feeder_id not in kept and worker == me]
    room = min(MOST_MOVED, MOST_LOADING - sum(held[feeder_id].is_loading for feeder_id in kept))
    actions += [Assign(feeder_id, view.fences.get(feeder_id, 0), me) for feeder_id in due[: max(room, 0)]]
    farms, ours = sum(view.sizes.values()), sum(view.sizes.get(feeder_id, 0) for feeder_id in kept)
    is_overloaded = ours * len(view.takers) > OVERLOADED * farms
    if kept and (is_lagging or is_overloaded or calm_s >= CALM_S_PER_FARM * farms):
        handed = Counter[WorkerId]()
        for feeder_id, taker in _draining(me, view) if is_lagging else _moves(me, view):
            if feeder_id in kept and held[feeder_id].is_idle and handed[taker] < MOST_HANDED:
                handed[taker] += 1
                actions.append(Assign(feeder_id, held[feeder_id].fence, taker))
    return actions


def _moves(me: WorkerId, view: ClusterView) -> Iterable[tuple[str, WorkerId]]:
    """The moves that even out the quick workers' loads. None is made while the whole store is slow."""
    if view.takers & view.slow:
        return []
    slow = view.live - view.takers
    sizes = {
        feeder_id: size for feeder_id, size in view.sizes.items() if view.owners.get(feeder_id) not in slow
    }
    if together := placement.evening_out(sizes, view.owners, view.takers, view.resigned):
        return together.items()
    move = placement.handover(sizes, view.owners, view.takers, me, view.resigned)
    return [move] if move else []


def _draining(me: WorkerId, view: ClusterView) -> Iterable[tuple[str, WorkerId]]:
    """Where each of this worker's feeders would go among the quick workers."""
    placed = placement.place(view.sizes, view.owners, view.takers, view.resigned)
    return (
        (each, taker)
        for each, taker in placed.items()
        if view.owners.get(each) == me and taker not in view.resigned.get(each, ())
    )


def store_patience_s(view: ClusterView) -> float:
    """How long a worker keeps its feeders with no answer from the store. Any quorum may take them sooner."""
    return max(PATIENCE_BEATS * view.timings.beat_s, PATIENCE_S_PER_FARM * sum(view.sizes.values()))


def _must_leave(me: WorkerId, view: ClusterView, feeder_id: str, holding: Holding) -> bool:
    if view.fences.get(feeder_id) != holding.fence or me not in view.live or feeder_id not in view.sizes:
        return True
    # After a failure, only once the others can know of it, or we would take the feeder straight back.
    return holding.has_ended and (feeder_id in view.vacant or not holding.has_failed)


class Calm:
    """Times how long the same workers have been live."""

    def __init__(self) -> None:
        self._live: frozenset[WorkerId] = frozenset()
        self._since_s = -math.inf

    def observe(self, now_s: float, live: frozenset[WorkerId]) -> float:
        """Take the workers that are live. Returns the seconds of calm so far; negative during a recovery."""
        if live != self._live:
            self._since_s = max(self._since_s, now_s + RECOVERY_S * bool(self._live - live))
            self._live = live
        return now_s - self._since_s


class Planner:
    """One worker's decisions. It places nothing while all that the last one rested on stands."""

    def __init__(self, me: WorkerId) -> None:
        self._me, self._calm = me, Calm()
        self._rests_until_s = -math.inf  # after a handover
        self._lagging_beats = 0
        self._settled: object = None  # what it last decided to do nothing about
        self._delays: tuple[object, dict[str, RoundDelays]] = None, {}

    def actions(self, now_s: float, view: ClusterView, held: Mapping[str, Holding]) -> list[Leave | Assign]:
        """As `decide`. `now_s` is monotonic."""
        calm_s = self._calm.observe(now_s, view.live)
        calm_s = calm_s if now_s >= self._rests_until_s else -math.inf
        is_calm = calm_s >= CALM_S_PER_FARM * sum(view.sizes.values())
        self._lagging_beats = (self._lagging_beats + 1) * (self._me in view.live - view.takers)
        is_lagging = self._lagging_beats > LAGGING_BEATS and now_s >= self._rests_until_s
        state = view.live, view.slow, view.fences, view.sizes, view.resigned, held, is_calm, is_lagging
        if state == self._settled:
            return []
        actions = decide(self._me, view, held, calm_s, is_lagging)
        if any(isinstance(each, Assign) and each.worker != self._me for each in actions):
            self._rests_until_s = now_s + len(view.live) * view.timings.beat_s
        self._settled = None if actions else state
        return actions

    def round_delays(self, view: ClusterView) -> dict[str, RoundDelays]:
        """As `placement.round_delays`."""
        if (basis := (view.sizes, view.settings.round_s)) != self._delays[0]:
            self._delays = basis, placement.round_delays(*basis)
        return self._delays[1]


class LostWorkers:
    """The workers that relays have lost. Relays know of a death at once, and the store only after seconds."""

    def __init__(self, me: WorkerId) -> None:
        self._me = me
        self._views: dict[WorkerId, int] = {}  # that have come since each was lost

    def report(self, by_relay: Iterable[tuple[str, frozenset[WorkerId]]], majority: int) -> bool:
        """Take each relay's replica and the workers that it has lost. Returns whether any is newly lost.

        It takes every relay of a majority of replicas, since fewer may be the ones that are cut off or busy.
        """
        by_replica: dict[str, frozenset[WorkerId]] = {}
        for replica, workers in by_relay:
            by_replica[replica] = by_replica.get(replica, workers) & workers
        votes = Counter(worker for workers in by_replica.values() for worker in workers - {self._me})
        before = self._views
        self._views = {worker: before.get(worker, 0) for worker in votes if votes[worker] >= majority}
        return bool(self._views.keys() - before.keys())

    def leave_out(self, view: ClusterView) -> ClusterView:
        """The view, in which a lost worker is live only if it has stored a heartbeat since it was lost."""
        dead = {worker for worker, views in self._views.items() if view.missed.get(worker, 0) >= views}
        self._views = {worker: views + 1 for worker, views in self._views.items()}
        return replace(view, live=view.live - dead) if dead & view.live else view
