"""Heartbeats: which workers are alive, and which owns each feeder.

This only makes takeovers prompt: safety rests on the fence. Workers write a heartbeat instead of holding a
lease, since etcd renews every lease when its leader changes.
"""

import asyncio
import math
import statistics
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import ClassVar, NamedTuple

from msgspec import Struct, convert, msgpack
from msgspec.structs import replace

from lowmere.core.grid.time import MAX_SKEW_S
from lowmere.core.protocol.codec import converts, decode
from lowmere.core.protocol.settings import Settings, Timings
from lowmere.errors import Unavailable
from lowmere.replica.ownership.clock_leads import ClockLeads
from lowmere.replica.ownership.patience import SlowWorkers
from lowmere.replica.ownership.placement import Resignation, Resigned, WorkerId
from lowmere.replica.ownership.reach import Stray
from lowmere.runtime.clock import duration_in_words
from lowmere.store import layout
from lowmere.store.audit import agreed_time_s
from lowmere.store.client import (
    Client,
    Delete,
    Get,
    Item,
    Operation,
    Put,
    StoreUnavailable,
    revision_of,
    under,
    value_of,
)
from lowmere.store.ordered_writes import OrderedWriter
from lowmere.store.upgrade import GENERATION, encode_gated, is_upgraded_in

DEAD_AFTER_BEATS = 5  # of our own that got through, so that an outage of the store kills nobody

# An owner's event loop is busy for longer with a larger feeder. Taking that for death would only hand the
# same load to the next worker.
BEAT_S_PER_FARM = 0.0001

READ_ALL_BEATS = 120  # between reads of every owner, in case one was changed by hand
CLOCK_LOOKS = 10
LEAD_LOOK_S = 1.0  # at least


class WrongClock(Unavailable):
    """This replica's clock is in doubt. Nothing was done, and another replica may be able to do it."""


class Heartbeat(Struct, frozen=True):
    """What a worker stores, every `beat_s`, to show that it is alive."""

    FORMAT: ClassVar[int] = 4
    RELEASED_FORMAT: ClassVar[int] = 3

    worker: WorkerId
    wall_s: float
    has_given_up: bool = False  # It hears of no quorum. On a slow disk its heartbeats may still be stored.
    resigned: dict[str, Resignation] = {}  # the feeders that it has lately been unable to serve
    strays: tuple[Stray, ...] = ()  # since its last heartbeat but one
    is_slow: bool = False  # Its store answers, but late. It keeps its feeders meanwhile.
    gives_way: bool = False  # The replicas' clocks differ, and most farms' say that its own is wrong.
    lacks_witness: bool = False  # No other voter confirms its reads, so it can't run a round.
    generation: int = GENERATION  # of its software


@converts(Heartbeat, 2)
def _earlier_heartbeat(body: bytes) -> Heartbeat:
    """One that names no generation is from a release before the first."""
    return convert({"generation": 0} | msgpack.decode(body), Heartbeat)


@dataclass(frozen=True)
class ClusterView:
    """The cluster as a worker read it with its last heartbeat. `sizes` is farms by feeder."""

    settings: Settings
    sizes: dict[str, int]
    live: frozenset[WorkerId]  # and with a clock that can be trusted
    owners: dict[str, WorkerId]
    fences: dict[str, int]  # the revision at which each feeder's owner was stored
    missed: dict[WorkerId, int]  # how many of our heartbeats have passed since each worker's last
    notice: int = 0  # changes whenever the operator changes anything
    list_revision: int = 0  # of the stored replica list
    resigned: Resigned = field(default_factory=dict)
    strays: tuple[tuple[str, Stray], ...] = ()  # in the heartbeats that are new to us, with their replicas
    clocks_are_split: bool = False  # No clock has most replicas' agreement, so not even a live worker's.
    giving_way: frozenset[str] = frozenset()  # the replicas whose clocks farms have outvoted
    clock_error_s: float = 0.0  # by which this worker's clock may be out, unless it is close to most
    is_upgraded: bool = False  # Every replica runs this release: see `store.upgrade`.
    slow: frozenset[WorkerId] = frozenset()  # those whose stores have lately answered late

    @cached_property
    def takers(self) -> frozenset[WorkerId]:
        """The live workers that take new feeders: the quick ones if they are most, and otherwise all.

        After a slow spell of the whole store, the first worker to be quick again must not be given them all.
        """
        quick = self.live - self.slow
        return quick if 2 * len(quick) > len(self.live) else self.live

    @cached_property
    def timings(self) -> Timings:
        """The timings in force."""
        return timings_for(self.settings, self.sizes)

    @cached_property
    def vacant(self) -> frozenset[str]:
        """The feeders whose present owners have resigned them."""
        return frozenset(
            feeder_id
            for feeder_id, by_worker in self.resigned.items()
            if any(each.fence == self.fences.get(feeder_id) for each in by_worker.values())
        )


def timings_for(settings: Settings, sizes: dict[str, int]) -> Timings:
    """The timings as set, but with a heartbeat that the largest feeder's owner can keep up."""
    timings, farms = settings.timings, max(sizes.values(), default=0)
    return replace(timings, beat_s=max(timings.beat_s, BEAT_S_PER_FARM * farms))


class _LastHeartbeat(NamedTuple):
    revision: int
    beat: Heartbeat
    offset_s: float | None  # its clock less ours; None if the heartbeat may have been old when first seen
    seen_at: float


class FailureDetector:
    """Judges which workers are alive, by how long their stored heartbeats have not changed."""

    def __init__(self) -> None:
        self.is_only_slow: Callable[[WorkerId, int], bool] = lambda worker, revision: False
        self.last: dict[str, _LastHeartbeat] = {}  # by key
        self.is_upgraded = False  # Workers of an earlier release then stop at their first heartbeat.
        self._alive: list[_LastHeartbeat] = []
        self._looked_s = -math.inf
        self.leads = ClockLeads()

    def observe(
        self, items: Sequence[Item], now: float, dead_after: float, is_new: Callable[[str, Heartbeat], bool]
    ) -> frozenset[WorkerId]:
        """Take a read of all heartbeats. Returns the workers that are alive and fit to own a feeder.

        `now` and `dead_after` are in any one unit: a worker counts its own heartbeats, and others seconds.
        `is_new` says, of a key and its changed heartbeat, whether that can only have been stored just now.
        """
        leads_s: dict[str, float] = {}
        for key in self.last.keys() - {item.key for item in items}:
            del self.last[key]
        for item in items:
            if not (last := self.last.get(item.key)) or last.revision != item.revision:
                beat = decode(item.value, Heartbeat)
                offset_s = beat.wall_s - time.time() if is_new(item.key, beat) else None
                self.last[item.key] = _LastHeartbeat(item.revision, beat, offset_s, now)
                if offset_s is not None:
                    leads_s[beat.worker.replica] = max(offset_s, leads_s.get(beat.worker.replica, offset_s))
        slow = [each for each in self.admitted if self.is_only_slow(each.beat.worker, each.revision)]
        self._alive = [each for each in self.admitted if now < each.seen_at + dead_after or each in slow]
        self.leads.note(leads_s, {each.beat.worker.replica for each in self._alive})
        return _fit_to_own(self._alive)

    async def read_live(self, client: Client, beat_s: float) -> frozenset[WorkerId]:
        """The same, for a process that has no heartbeat of its own, and looks only now and then.

        An old heartbeat and a wrong clock look the same, so it may have to wait for a worker's next one.
        """
        dead_after_s = DEAD_AFTER_BEATS * beat_s

        def is_new(key: str, beat: Heartbeat) -> bool:
            return min(abs(beat.wall_s - time.time()), time.monotonic() - self._looked_s) < dead_after_s

        while True:
            (items,) = await client.read(under(layout.WORKERS))
            live = self.observe(items, time.monotonic(), dead_after_s, is_new)
            self._looked_s = time.monotonic()
            if all(each.offset_s is not None for each in self._alive):
                return live
            await asyncio.sleep(beat_s)

    @property
    def admitted(self) -> list[_LastHeartbeat]:
        """The last heartbeat of each worker, alive or not, whose software may still take part."""
        oldest = GENERATION if self.is_upgraded else GENERATION - 1
        return [each for each in self.last.values() if each.beat.generation >= oldest]

    @property
    def upgraded(self) -> frozenset[str]:
        """The replicas whose workers have just been seen to beat, and all with this release."""
        beating = {each.beat.worker.replica for each in self._alive if each.offset_s is not None}
        earlier = {each.beat.worker.replica for each in self._alive if each.beat.generation < GENERATION}
        return frozenset(beating - earlier)

    def to_upgrade(self, replicas: Iterable[str]) -> tuple[str, ...]:
        """Those of the replicas that keep the upgrade gate shut, or that have been rolled back since."""
        if not self.is_upgraded:
            return tuple(each for each in replicas if each not in self.upgraded)
        beats = (each.beat for each in sorted(self.last.values(), key=lambda each: each.revision))
        latest = {beat.worker.replica: beat.generation for beat in beats}
        return tuple(each for each in replicas if latest.get(each, GENERATION) < GENERATION)

    @property
    def clocks_are_split(self) -> bool:
        """Whether the replicas that are alive have no majority for any one time."""
        return _are_split(self._alive)

    @property
    def giving_way(self) -> frozenset[str]:
        """The replicas that are alive, and say that farms have outvoted their clocks."""
        return _giving_way(self._alive)

    def resigned(self) -> Resigned:
        """What each worker that is alive has resigned."""
        found: dict[str, dict[WorkerId, Resignation]] = {}
        for each in self._alive:
            for feeder_id, resignation in each.beat.resigned.items():
                found.setdefault(feeder_id, {})[each.beat.worker] = resignation
        return found

    def wall_s(self, worker: WorkerId) -> float:
        """The time by a live worker's own wall clock, as its heartbeats show. Ours may differ by minutes."""
        offsets_s = (each.offset_s or 0.0 for each in self._alive if each.beat.worker == worker)
        return time.time() + next(offsets_s, 0.0)


class _Feeders(NamedTuple):
    """The part of a view that grows with the feeders."""

    revisions: tuple[int, int]  # of `layout.MOVED` and `layout.FEEDERS`. The rest stands while these do.
    sizes: dict[str, int]
    owners: dict[str, WorkerId]
    fences: dict[str, int]

    @classmethod
    def of(cls, revisions: tuple[int, int], sizes: list[Item], owners: list[Item]) -> "_Feeders":
        workers = {value: decode(value, WorkerId) for value in {each.value for each in owners}}
        by_feeder = {layout.feeder_of(each.key): each for each in owners}
        return cls(
            revisions,
            value_of(sizes, dict[str, int], {}),
            {feeder_id: workers[each.value] for feeder_id, each in by_feeder.items()},
            {feeder_id: each.revision for feeder_id, each in by_feeder.items()},
        )


class HeartbeatSender:
    """Stores one worker's heartbeats, and reads the state of the cluster with each."""

    def __init__(self, client: Client, worker: WorkerId) -> None:
        self._writer, self._worker = OrderedWriter(client), worker
        self._detector, self._beats, self.slow_workers = FailureDetector(), 0, SlowWorkers()
        self._detector.is_only_slow = self.slow_workers.may_yet_beat
        self._feeders: _Feeders | None = None
        self.notices: list[Item] = []  # what the last heartbeat read of `layout.NOTICE`

    def forget_owners(self) -> None:
        """Have the next heartbeat read every feeder's owner."""
        self._feeders = None

    def has_seen_upgraded(self, replicas: Iterable[str]) -> bool:
        """Whether the latest heartbeats show that all these replicas run this release."""
        return not self._detector.to_upgrade(replicas)

    async def beat(
        self,
        deadline_s: float,
        resigned: dict[str, Resignation],
        strays: tuple[Stray, ...],
        *,
        has_given_up: bool,
        is_slow: bool,
        gives_way: bool = False,
        lacks_witness: bool = False,
    ) -> ClusterView | None:
        """Store a heartbeat. Returns the cluster as of that write; None if it has no settings yet."""
        me, seen = self._worker, self._detector.last
        news = has_given_up, resigned, strays, is_slow, gives_way, lacks_witness
        mine = Heartbeat(me, time.time(), *news)
        put = Put(_key_of(me), encode_gated(mine, self._detector.is_upgraded))
        if self._beats % READ_ALL_BEATS == 0:
            self.forget_owners()
        upgraded, lists, self.notices, settings, beats = await self._store(put, deadline_s)
        if not settings or not (feeders := self._feeders):
            return None
        self._beats += 1
        self._detector.is_upgraded |= is_upgraded_in(upgraded)
        live = self._detector.observe(
            beats, self._beats, DEAD_AFTER_BEATS, lambda key, beat: key in seen or beat.worker == me
        )
        errors_s = self._detector.leads.errors_s
        live = frozenset(each for each in live if each.replica not in errors_s) or live
        fresh = [each.beat for each in seen.values() if each.seen_at == self._beats]
        return ClusterView(
            decode(settings[0].value, Settings),
            feeders.sizes,
            live,
            feeders.owners,
            feeders.fences,
            {each.beat.worker: int(self._beats - each.seen_at) for each in self._detector.admitted},
            revision_of(self.notices),
            revision_of(lists),
            self._detector.resigned(),
            tuple((beat.worker.replica, stray) for beat in fresh for stray in beat.strays),
            self._detector.clocks_are_split,
            self._detector.giving_way,
            errors_s.get(me.replica, 0.0),
            self._detector.is_upgraded,
            frozenset(each.beat.worker for each in seen.values() if each.beat.is_slow),
        )

    async def _store(self, put: Put, deadline_s: float) -> list[list[Item]]:
        """Returns what is read with the heartbeat. It is stored again if the feeders must be read."""
        keys = layout.UPGRADED, layout.REPLICA_LIST, layout.NOTICE, layout.SETTINGS
        marks = Get(layout.MOVED), Get(layout.FEEDERS, keys_only=True)
        usual: list[Operation] = [put, *map(Get, keys), under(layout.WORKERS), *marks]
        while True:
            large = [] if self._feeders else [Get(layout.FEEDERS), under(layout.OWNERS)]
            if not (result := await self._writer.txn((), usual + large, (), deadline_s)).succeeded:
                raise StoreUnavailable("another process has stored this worker's heartbeat")
            _, *found, moved, listed = result.items[: len(usual)]
            if large:
                self._feeders = _Feeders.of((revision_of(moved), revision_of(listed)), *result.items[-2:])
            if self._feeders and self._feeders.revisions == (revision_of(moved), revision_of(listed)):
                return found
            self.forget_owners()


async def forget_former_workers(client: Client, view: ClusterView, replica: str, workers: int) -> None:
    """Delete the heartbeats of workers that a replica no longer has, or farms are sent to their ports."""
    if former := [each for each in view.missed if each.replica == replica and each.index >= workers]:
        await client.txn((), [Delete(_key_of(each)) for each in former])


def _key_of(worker: WorkerId) -> str:
    return f"{layout.WORKERS}{worker.replica}/{worker.index}"


async def check_clock(client: Client, replicas: int, start_s: float = 0.0) -> None:
    """Raises WrongClock unless most replicas' latest heartbeats agree with this machine's clock.

    Workers that are not running yet are given `start_s` to start.
    """
    first_seen: dict[str, int] = {}  # each heartbeat's revision. Only a change tells a slow one from an old.
    looks, until_s = 0, time.monotonic() + start_s
    while looks < CLOCK_LOOKS:  # Workers that have just got a quorum may not have beaten yet.
        (items,) = await client.read(under(layout.WORKERS))
        running, agreeing = set(), set()
        for item in items:
            beat = decode(item.value, Heartbeat)
            ahead_s = beat.wall_s - time.time()
            if first_seen.setdefault(item.key, item.revision) != item.revision or ahead_s > -MAX_SKEW_S:
                running.add(beat.worker.replica)
            if abs(ahead_s) < MAX_SKEW_S:
                agreeing.add(beat.worker.replica)
        if 2 * len(agreeing) > replicas:
            return
        looks += 2 * len(running) > replicas or time.monotonic() >= until_s
        await asyncio.sleep(0.5)
    if 2 * len(running) <= replicas:
        raise WrongClock(
            f"the workers of only {len(running)} of {replicas} replicas are running, and most must be; "
            "if they were just started, try again in a moment"
        )
    raise WrongClock("too few replicas' workers agree with this machine's clock; see `lowmere status`")


async def refuse_if_outvoted(client: Client) -> None:
    """Raises WrongClock if more replicas that are beating agree on another time than this machine's.

    Unlike `check_clock` it needs no majority of workers, so that a cluster in trouble can still be read.
    """
    agreed_s = await agreed_time_s(client, *await client.read(under(layout.WORKERS)))
    if abs(error_s := time.time() - agreed_s) > MAX_SKEW_S:
        raise WrongClock(
            f"this replica's clock is {duration_in_words(error_s)} from the others'; set it right"
        )


async def may_be_slow_by_s(client: Client) -> float:
    """How far any replica's clock is ahead of this machine's; 0 if two or more replicas agree with ours."""
    (items,) = await client.read(under(layout.WORKERS))
    beats, now_s = [decode(item.value, Heartbeat) for item in items], time.time()
    agreeing = {each.worker.replica for each in beats if abs(each.wall_s - now_s) < MAX_SKEW_S}
    return 0.0 if len(agreeing) > 1 else max([0.0, *(each.wall_s - now_s for each in beats)])


async def read_lead_look_s(client: Client) -> float:
    """A time in which every running worker beats, and so the most that its latest heartbeat has aged."""
    (settings,), (sizes,) = await client.read(Get(layout.SETTINGS), Get(layout.FEEDERS))
    timings = timings_for(decode(settings.value, Settings), decode(sizes.value, dict[str, int]))
    return max(LEAD_LOOK_S, 2 * timings.beat_s)


async def read_leads_s(client: Client, look_s: float = 0.0) -> list[float]:
    """How far the time in each replica's latest heartbeat is ahead of this machine's clock.

    A stopped replica's looks like a slow clock. With `look_s`, only those that beat in that time count.
    """
    (items,) = await client.read(under(layout.WORKERS))
    if look_s:
        seen = max((item.revision for item in items), default=0)
        await asyncio.sleep(look_s)
        (later,) = await client.read(under(layout.WORKERS))
        items = [item for item in later if item.revision > seen]
    beats = (decode(item.value, Heartbeat) for item in sorted(items, key=lambda item: item.revision))
    return list({each.worker.replica: each.wall_s - time.time() for each in beats}.values())


def _clocks(alive: Sequence[_LastHeartbeat]) -> list[float]:
    """Each replica's clock less ours. NaN while unknown: until then, we can't tell whether ours is wrong."""
    known = {beat.worker.replica: offset_s for _, beat, offset_s, _ in alive if offset_s is not None}
    return [known.get(replica, math.nan) for replica in {each.beat.worker.replica for each in alive}]


def _has_a_majority(offset_s: float, clocks: Sequence[float]) -> bool:
    return 2 * sum(abs(offset_s - other_s) < MAX_SKEW_S for other_s in clocks) > len(clocks)


def _are_split(alive: Sequence[_LastHeartbeat]) -> bool:
    clocks = _clocks(alive)
    return bool(clocks) and not any(math.isnan(each) or _has_a_majority(each, clocks) for each in clocks)


def _giving_way(alive: Sequence[_LastHeartbeat]) -> frozenset[str]:
    return frozenset(each.beat.worker.replica for each in alive if each.beat.gives_way)


def _fit_to_own(alive: Sequence[_LastHeartbeat]) -> frozenset[WorkerId]:
    """Those of these workers that have not given up, and whose clocks most replicas agree with.

    If there is no such clock, the latest time that most have reached stands in: no later round can be signed
    yet. But one that farms have outvoted gives way. Those that lack a witness count only if no others do.
    """
    clocks = _clocks(alive)
    if _are_split(alive):
        outvoted = _giving_way(alive)
        others = [each for each in alive if each.beat.worker.replica not in outvoted]
        clocks = [statistics.median_low(_clocks(others) or clocks)]
    fit = [
        beat
        for _, beat, offset_s, _ in alive
        if not beat.has_given_up and (offset_s is None or _has_a_majority(offset_s, clocks))
    ]
    return frozenset(beat.worker for beat in [each for each in fit if not each.lacks_witness] or fit)
