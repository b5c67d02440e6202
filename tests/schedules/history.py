"""What happened, in order. It is all that the checker sees. An owner is known by its fence."""

from typing import NamedTuple

from lowmere.core.control.grant import HeardSignal
from lowmere.core.protocol.farm.machine import Dispatch, Saved
from lowmere.core.protocol.live_sum.messages import LiveToFarm
from lowmere.core.protocol.messages import FromFarm, Pong, Signal, ToFarm
from lowmere.core.protocol.records import Entry


class TookOver(NamedTuple):
    fence: int


class Started(NamedTuple):
    """An owner or a farm in a live schedule, and its machine's uptime."""

    node: int | str  # a fence, or a farm's id
    uptime_s: float


class Enrolled(NamedTuple):
    roster: frozenset[str]


class Committed(NamedTuple):
    fence: int
    entry: Entry


class OwnerSaid(NamedTuple):
    fence: int
    site_id: str
    message: ToFarm
    last_heard: FromFarm | None  # on that connection


class Booted(NamedTuple):
    site_id: str
    disk: Saved


class FarmSaved(NamedTuple):
    site_id: str
    saved: Saved


class FarmSaid(NamedTuple):
    site_id: str
    message: FromFarm


class FarmHeard(NamedTuple):
    site_id: str
    message: Signal | Pong | LiveToFarm


class Sampled(NamedTuple):
    site_id: str
    signal: HeardSignal | None  # the fresh one that it holds
    load_kw: float
    battery_kw: float  # from now until its next sample
    measured_kw: float | None = None  # the battery's true power before this command, if it may lag or stall


class MeterRead(NamedTuple):
    meter_id: str


class LoadRose(NamedTuple):
    """At once, at every farm."""


class Dispatched(NamedTuple):
    site_id: str
    feeder_s: float
    dispatch: Dispatch


class Raised(NamedTuple):
    trace: str


class FaultsStopped(NamedTuple):
    round: int


class Ended(NamedTuple):
    versions: dict[int, str]  # each one's SHA-256, as the store has it


History = list[tuple[float, NamedTuple]]
