"""Which worker should own which feeder. Every worker works this out alone, from the same stored records."""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping
from types import MappingProxyType

from msgspec import Struct

from lowmere.core.protocol.messages import LONGEST_REDIAL_S
from lowmere.core.protocol.owner.round_config import RoundDelays

# A move makes every farm of a feeder greet a new owner, so it has to be worth this much of the giver's load.
WORTH_MOVING = 0.1
REDIAL_S_PER_FARM = 0.0012  # so that 100,000 farms connect again over two minutes
SPREAD_S_PER_FARM = 0.0003  # so that the rounds of 100,000 farms open over 30 s, and not all at once
# Farms fall due no faster than relays could connect them again, if two replicas of five were lost.
DEADLINE_S_PER_FARM = 0.002
# Each outcome costs the replicas about a third of a CPU-second, however few farms its feeder has.
GROUP_FEEDERS, SPREAD_S_PER_GROUP = 10, 2.0


class WorkerId(Struct, frozen=True, order=True):
    """One run of one worker process."""

    replica: str
    index: int
    address: str
    run: str  # new at every start: a restarted worker has lost its predecessor's state

    @property
    def name(self) -> str:
        """As the operator sees it."""
        return f"{self.replica}/{self.index}"


class Resignation(Struct, frozen=True):
    """A worker's word that it could not serve a feeder."""

    fence: int  # of that ownership
    round: int
    reason: str


Resigned = Mapping[str, Mapping[WorkerId, Resignation]]  # by feeder
_NOBODY: Resigned = MappingProxyType({})


def place(
    sizes: Mapping[str, int],
    owners: Mapping[str, WorkerId],
    live: Collection[WorkerId],
    resigned: Resigned = _NOBODY,
    slow: Collection[WorkerId] = (),
) -> dict[str, WorkerId]:
    """Each feeder's owner. Live owners stay, and the rest go, largest first, to the least loaded workers.

    Those that have resigned a feeder come last for it, and if all have, they take turns.
    The `slow` come next to last.
    """
    placed = {feeder: worker for feeder, worker in owners.items() if worker in live and feeder in sizes}
    load = _loads(sizes, placed)
    for feeder in sorted(sizes.keys() - placed.keys(), key=lambda feeder: (-sizes[feeder], feeder)):
        # A worker's siblings have probably died with it, though we may not have noticed yet.
        suspect = owners[feeder].replica if feeder in owners else None
        if live:
            turns = {each: _turn_of(each, resigned.get(feeder, {})) for each in live}
            placed[feeder] = worker = min(
                live, key=lambda s: (turns[s], s.replica == suspect, s in slow, load[s], s.index, s.replica)
            )
            load[worker] += sizes[feeder]
    return placed


def _turn_of(worker: WorkerId, resigned: Mapping[WorkerId, Resignation]) -> tuple[int, int]:
    """When its replica, and then it, last resigned; 0 for never. Siblings share a network and software."""
    fences = {each: given.fence for each, given in resigned.items() if each.replica == worker.replica}
    return max(fences.values(), default=0), fences.get(worker, 0)


def standbys(
    sizes: Mapping[str, int],
    owners: Mapping[str, WorkerId],
    live: Collection[WorkerId],
    replica: str,
    resigned: Resigned = _NOBODY,
) -> dict[str, WorkerId]:
    """Where feeders would go if `replica` failed now."""
    return place(sizes, owners, [worker for worker in live if worker.replica != replica], resigned)


def handover(
    sizes: Mapping[str, int],
    owners: Mapping[str, WorkerId],
    live: Collection[WorkerId],
    giver: WorkerId,
    resigned: Resigned = _NOBODY,
) -> tuple[str, WorkerId] | None:
    """The one move, if any, that `giver` should make. Only the worker with the best move makes it."""
    if any(owners.get(feeder) not in live for feeder in sizes):
        return None
    if any(any(_turn_of(owners[feeder], resigned[feeder])) for feeder in resigned.keys() & sizes.keys()):
        return None  # That feeder is going round the workers, and each move of it would move another.
    load = _loads(sizes, {feeder: owners[feeder] for feeder in sizes})
    taker = min(live, key=lambda worker: (load[worker], worker.index, worker.replica))

    def gain(feeder: str) -> int:
        return min(sizes[feeder], load[owners[feeder]] - load[taker] - sizes[feeder])

    movable = [each for each in sizes if each not in resigned or not any(_turn_of(taker, resigned[each]))]
    worthwhile = [feeder for feeder in movable if gain(feeder) > WORTH_MOVING * load[owners[feeder]]]
    best = max(worthwhile, key=lambda feeder: (gain(feeder), feeder), default=None)
    return (best, taker) if best is not None and owners[best] == giver else None


def evening_out(
    sizes: Mapping[str, int],
    owners: Mapping[str, WorkerId],
    live: Collection[WorkerId],
    resigned: Resigned = _NOBODY,
) -> dict[str, WorkerId]:
    """The new owners of feeders that are worth moving together, though each may be too small by itself.

    No giver falls below the mean load and no taker passes it, so all these moves can be made at once.
    """
    if not live or any(owners.get(feeder) not in live for feeder in sizes):
        return {}
    load, moves = _loads(sizes, {feeder: owners[feeder] for feeder in sizes}), dict[str, WorkerId]()
    mean = load.total() / len(live)
    for giver in sorted(each for each in live if load[each] - mean > WORTH_MOVING * load[each]):
        before, given = load.copy(), {}
        theirs = (each for each in sizes if owners[each] == giver and sizes[each] and each not in resigned)
        for feeder in sorted(theirs, key=lambda feeder: (-sizes[feeder], feeder)):
            taker = min(live, key=lambda worker: (load[worker], worker.index, worker.replica))
            if sizes[feeder] <= min(load[giver] - mean, mean - load[taker]):
                given[feeder] = taker
                load.update({giver: -sizes[feeder], taker: sizes[feeder]})
        if len(given) > 1 and before[giver] - load[giver] > WORTH_MOVING * before[giver]:
            moves |= given
        else:
            load = before
    return moves


def _loads(sizes: Mapping[str, int], placed: Mapping[str, WorkerId]) -> Counter[WorkerId]:
    load: Counter[WorkerId] = Counter()
    for feeder, worker in placed.items():
        load[worker] += sizes[feeder]
    return load


def round_delays(sizes: Mapping[str, int], round_s: float) -> dict[str, RoundDelays]:
    """Each feeder's turn. All openings at once would fill the replicas' links, and cost the store its quorum.

    Farms ahead of a feeder delay its opening, and its deadline by more, so that a failure catches few of them
    in a check. Neither is delayed by more than a sixth of a round.
    """
    per_farm_s, turns_s = min(SPREAD_S_PER_FARM, round_s / 6 / max(sum(sizes.values()), 1)), _turns_s(sizes)
    shortening = min(1.0, round_s / 6 / max(turns_s[-1], 1))
    delays, farms_ahead = {}, 0
    for feeder, turn_s in zip(sorted(sizes), turns_s, strict=False):
        opening_s = farms_ahead * per_farm_s
        delays[feeder] = RoundDelays(opening_s // 1, max(opening_s, turn_s // 1 * shortening))
        farms_ahead += sizes[feeder]
    return delays


def _turns_s(sizes: Mapping[str, int]) -> list[float]:
    """When each feeder falls due, in the order of their ids, and then when the last has had its time."""
    turns_s, group_s = [0.0], 0.0
    for count, feeder in enumerate(sorted(sizes), 1):
        turn_s = turns_s[-1] + DEADLINE_S_PER_FARM * sizes[feeder]
        if count % GROUP_FEEDERS == 0:
            turn_s = group_s = max(turn_s, group_s + SPREAD_S_PER_GROUP)
        turns_s.append(round(turn_s, 6))
    return turns_s


def redial_within_s(farms: int, patience_s: float) -> float:
    """Over how long farms spread their redials after a failure. Those of a small co-op need not wait."""
    spread_s = min(REDIAL_S_PER_FARM * farms, LONGEST_REDIAL_S)
    return float(round(spread_s)) if spread_s > patience_s else 0.0


def addresses(workers: Iterable[WorkerId]) -> tuple[tuple[str, ...], ...]:
    """The workers' addresses, by replica.

    A replica that has moved, and has fewer workers now, leaves old heartbeats behind. Those are left out.
    """
    replicas: dict[str, list[str]] = {}
    for worker in sorted(workers, key=lambda worker: (worker.replica, worker.index)):
        found = replicas.setdefault(worker.replica, [])
        if not found or found[0].rpartition(":")[0] == worker.address.rpartition(":")[0]:
            found.append(worker.address)
    return tuple(map(tuple, replicas.values()))
