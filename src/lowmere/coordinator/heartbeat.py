"""Who is alive and who owns what. This only makes things prompt: safety rests on the fence.

Workers write a beat instead of holding a lease, since etcd renews every lease when its leader changes.
"""

import asyncio
import time
from collections.abc import Sequence
from dataclasses import dataclass

from msgspec import Struct
from msgspec.structs import replace

from lowmere.clock import MAX_SKEW_S
from lowmere.coordinator.placement import WorkerId
from lowmere.errors import Unavailable
from lowmere.protocol.codec import decode, encode
from lowmere.protocol.settings import Settings, Timings
from lowmere.store import layout
from lowmere.store.client import Client, Get, Item, Put, RevisionIs, revision_of, under

DEAD_AFTER_BEATS = 5  # of our own that got through, so that an outage of the store kills nobody

# An owner's event loop is busy for longer with a larger feeder. Taking that for death would only hand the
# same load, and all the farms' handshakes, to the next worker.
BEAT_S_PER_FARM = 0.0001


CLOCK_LOOKS = 10


class WrongClock(Unavailable):
    """Nothing was done, and another replica may be able to do it."""


class Heartbeat(Struct, frozen=True):
    seat: WorkerId
    wall_s: float
    has_given_up: bool = False  # On a slow disk its beats are stored, yet it never hears so in time.
    standbys: dict[str, WorkerId] = {}  # for its feeders


@dataclass(frozen=True)
class ClusterView:
    settings: Settings
    sizes: dict[str, int]
    live: frozenset[WorkerId]  # and with a clock that can be trusted
    owners: dict[str, WorkerId]
    fences: dict[str, int]
    standbys: dict[str, WorkerId]  # where each feeder's owner last said that its farms should go
    missed: dict[WorkerId, int]  # our beats since each worker's last
    notice: int = 0  # changes whenever the operator changes anything
    list_revision: int = 0  # of the stored replica list

    @property
    def timings(self) -> Timings:
        return timings_for(self.settings, self.sizes)


def timings_for(settings: Settings, sizes: dict[str, int]) -> Timings:
    """As set, but with a beat that the largest feeder's owner can keep."""
    timings, farms = settings.timings, max(sizes.values(), default=0)
    return replace(timings, beat_s=max(timings.beat_s, BEAT_S_PER_FARM * farms))


@dataclass
class _LastHeartbeat:
    revision: int
    beat: Heartbeat
    offset_s: float | None  # its clock less ours; unknown until we have seen it beat
    missed: int = 0


class FailureDetector:
    def __init__(self, client: Client) -> None:
        self._client = client
        self._seat: WorkerId | None = None
        self._sightings: dict[str, _LastHeartbeat] = {}

    async def beat(
        self, seat: WorkerId, deadline_s: float, standbys: dict[str, WorkerId], *, has_given_up: bool
    ) -> ClusterView | None:
        """None if the cluster has no settings yet."""
        self._seat = seat
        beat = Heartbeat(seat, time.time(), has_given_up, standbys)
        mine = Put(f"{layout.WORKERS}{seat.replica}/{seat.index}", encode(beat))
        gets = [Get(layout.SETTINGS), Get(layout.FEEDERS), under(layout.WORKERS), under(layout.OWNERS)]
        *_, lists, notices, settings, sizes, beats, owners = (
            await self._client.txn(
                (), [mine, Get(layout.REPLICA_LIST), Get(layout.NOTICE), *gets], (), deadline_s
            )
        ).items
        if not settings:
            return None
        live = self._live(beats)
        seats = {layout.feeder_of(item.key): decode(item.value, WorkerId) for item in owners}
        return ClusterView(
            decode(settings[0].value, Settings),
            decode(sizes[0].value, dict[str, int]),
            live,
            seats,
            {layout.feeder_of(item.key): item.revision for item in owners},
            {
                feeder_id: standby
                for each in self._sightings.values()
                for feeder_id, standby in each.beat.standbys.items()
                if seats.get(feeder_id) == each.beat.seat
            },
            {each.beat.seat: each.missed for each in self._sightings.values()},
            notices[0].revision if notices else 0,
            revision_of(lists),
        )

    async def assign(self, feeder_id: str, fence: int, seat: WorkerId) -> int | None:
        """Give the feeder to `seat`, unless it has changed hands since `fence`. Returns the new fence."""
        key = layout.FeederKeys(feeder_id).owner
        result = await self._client.txn([RevisionIs(key, fence)], [Put(key, encode(seat))])
        return result.revision if result.succeeded else None

    def _live(self, beats: list[Item]) -> frozenset[WorkerId]:
        for item in beats:
            last = self._sightings.get(item.key)
            if last and last.revision == item.revision:
                last.missed += 1
                continue
            beat = decode(item.value, Heartbeat)
            offset_s = beat.wall_s - time.time() if last or beat.seat == self._seat else None
            self._sightings[item.key] = _LastHeartbeat(item.revision, beat, offset_s)
        alive = [each for each in self._sightings.values() if each.missed < DEAD_AFTER_BEATS]
        return fit_to_own([(each.beat, each.offset_s) for each in alive])


async def check_clock(client: Client, replicas: int) -> None:
    """For those who don't beat: most replicas' latest beats must agree with this machine's clock."""
    for _ in range(CLOCK_LOOKS):  # Workers that have just got a quorum may not have beaten yet.
        (items,) = await client.read(under(layout.WORKERS))
        beats = [decode(item.value, Heartbeat) for item in items]
        if (
            2 * len({each.seat.replica for each in beats if abs(each.wall_s - time.time()) < MAX_SKEW_S})
            > replicas
        ):
            return
        await asyncio.sleep(0.5)
    raise WrongClock("too few replicas' workers agree with this machine's clock; see `lowmere status`")


def fit_to_own(alive: Sequence[tuple[Heartbeat, float | None]]) -> frozenset[WorkerId]:
    """Of these workers, each with its clock less ours, those whose clocks most replicas agree with."""
    clocks = {beat.seat.replica: offset_s for beat, offset_s in alive if offset_s is not None}
    # Until we know the others' clocks, we can't tell whether ours is the wrong one.
    replicas = len({beat.seat.replica for beat, _ in alive})
    working = [(beat.seat, offset_s) for beat, offset_s in alive if not beat.has_given_up]
    return frozenset(
        seat
        for seat, offset_s in working
        if offset_s is None
        or 2 * sum(abs(offset_s - other_s) < MAX_SKEW_S for other_s in clocks.values()) > replicas
    )
