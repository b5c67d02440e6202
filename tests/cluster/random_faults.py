"""Seeded faults files that ask only for what must heal without an operator.

Replica faults come in episodes, one after another. An episode hits at most a minority, or else kills every
replica and brings all back together, at most a minority of them with an old or empty disk.
"""

import random
from collections.abc import Callable, Iterator
from typing import TypeVar, get_args

from lowmere.lab.fleet.faults import FarmDisk, MidRejoin, ReplicaAction, Spoil

T = TypeVar("T")
EventFields = dict[str, object]

QUIET_ROUNDS = 3  # at the end, in which the cluster must show that it has healed
_CHANCES = {"late": 0.05, "reconnect": 0.05, "duplicate": 0.05, "stale_base": 0.02}
_PHASES: tuple[EventFields, ...] = (
    {"phase": "collect"},
    {"phase": "merge"},
    {"phase": "check"},
    {"phase": "publish", "committed": False},
    {"phase": "publish", "committed": True},
)
_LIVE: EventFields = {"phase": "live"}
_STOPS = ("kill", "wipe", "rollback")


def random_faults(
    seed: int, rounds: int, replicas: int, *, live: bool = False, hostile: bool = False
) -> dict[str, object]:
    """What `json.dumps` makes a faults file of. For 3 or 5 replicas.

    `live` adds the phase "live", and failures of any meter. `hostile` adds a few farms that
    spoil their sums or lie. It leaves the other faults as they are.
    """
    last = rounds - QUIET_ROUNDS
    phases = _PHASES + (_LIVE,) * 3 if live else _PHASES  # three episodes in eight
    events = [*_Episodes(seed, replicas, phases).until(last), *_site_events(seed, last)]
    events += _meter_events(seed, last) if live else ()
    events += _hostile_events(seed, last) if hostile else ()
    return {"seed": seed, "sites": _CHANCES, "events": events}


class _Episodes:
    def __init__(self, seed: int, replicas: int, phases: tuple[EventFields, ...]) -> None:
        self._draw, self._replicas, self._phases = random.Random(f"replicas {seed}"), replicas, phases
        self._actions = _shuffles(self._draw, list(get_args(ReplicaAction)))
        self._ambushes = _shuffles(self._draw, list(get_args(MidRejoin)))

    def until(self, last: int) -> Iterator[EventFields]:
        kinds: list[Callable[[], list[EventFields]]] = [self._one] * 9 + [self._ambushed] * 3
        kinds += [self._by_snapshot, self._everything] + [self._two] * (4 if self._replicas == 5 else 0)
        round = 2
        for kind in _shuffles(self._draw, kinds):
            when: EventFields = self._draw.choice(self._phases) | {"round": round}
            if when["phase"] == "live":  # One moment for the whole episode, as the other phases are.
                when["at_s"] = self._draw.randrange(3000)
            rounds = self._draw.choice((1, 1, 2))
            if round + rounds > last + 1:
                return
            yield from (when | entry | {"rounds": rounds} for entry in kind())
            # After an outage, the next round is left for starting again.
            round += rounds + (kind == self._everything or self._draw.random() < 0.5)

    def _one(self) -> list[EventFields]:
        return [{"do": next(self._actions), "replica": self._victim()}]

    def _ambushed(self) -> list[EventFields]:
        return [self._stop(self._victim()) | {"mid_rejoin": next(self._ambushes)}]

    def _by_snapshot(self) -> list[EventFields]:
        return [self._stop(self._victim()) | {"by_snapshot": True}]

    def _two(self) -> list[EventFields]:
        other = self._draw.randrange(self._replicas)
        if self._draw.random() < 0.5:
            return [self._stop(other), self._stop((other + self._draw.randrange(1, 5)) % 5)]
        return [*self._one(), {"do": next(self._actions), "replica": other}]

    def _everything(self) -> list[EventFields]:
        losers = self._draw.sample(range(self._replicas), self._draw.randint(1, self._replicas // 2))
        losses = [self._draw.choice(("rollback", "rollback", "wipe")) for _ in losers]
        lost: list[EventFields] = [
            {"do": do, "replica": each} for do, each in zip(losses, losers, strict=True)
        ]
        return [{"do": "kill", "replica": "all"}, *lost]

    def _stop(self, replica: int | str) -> EventFields:
        return {"do": self._draw.choice(_STOPS), "replica": replica}

    def _victim(self) -> int | str:
        victims: list[int | str] = ["owner", "owner", "store_leader", self._draw.randrange(self._replicas)]
        return self._draw.choice(victims)


def _site_events(seed: int, last: int) -> Iterator[EventFields]:
    draw = random.Random(f"sites {seed}")
    kinds: list[EventFields] = [{"do": "crash", "disk": disk} for disk in get_args(FarmDisk)]
    kinds += [{"do": "lose_keepers"}, {"do": "cut_off"}]
    round = 1
    for kind in _shuffles(draw, kinds):
        round += draw.randint(1, 6)
        rounds = 1 if kind["do"] == "lose_keepers" else draw.choice((1, 1, 2, 5))
        if round > last:
            return
        sites: EventFields = {} if kind["do"] == "lose_keepers" else {"sites": draw.choice((0.01, 0.03, 0.1))}
        yield kind | sites | {"round": round, "rounds": min(rounds, last + 1 - round)}


def _meter_events(seed: int, last: int) -> Iterator[EventFields]:
    draw, round = random.Random(f"meter {seed}"), 0
    for how in _shuffles(draw, ["silent", "stuck", "half", "reversed"]):
        round += draw.randint(3, 12)
        if round > last:
            return
        yield {"do": "meter", "how": how, "round": round, "all": how in ("silent", "stuck")}


def _hostile_events(seed: int, last: int) -> Iterator[EventFields]:
    """A new kind begins in every round, at one farm in a thousand and at least one."""
    kinds: list[EventFields] = [{"do": "lie"}, *({"do": "spoil", "how": how} for how in get_args(Spoil))]
    shuffled = _shuffles(random.Random(f"hostile {seed}"), kinds)
    for round in range(1, last):
        yield next(shuffled) | {"round": round, "rounds": 2, "sites": 0.001}


def _shuffles(draw: random.Random, items: list[T]) -> Iterator[T]:
    """The items for ever, in one shuffled pass after another, so that a short run meets most kinds."""
    while True:
        yield from draw.sample(items, len(items))
