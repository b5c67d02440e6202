"""What the director says to farm hosts and workers, and what they answer, over TCP."""

import asyncio
from enum import IntEnum
from typing import Self

from msgspec import Struct

from lowmere.lab.cluster.framed import Framed
from lowmere.lab.fleet.faults import SiteFaults
from lowmere.protocol.farm.machine import Dispatch
from lowmere.protocol.messages import Signal


class ControlMessage(Struct, frozen=True, array_like=True, tag=True):
    pass


# Between the director and a farm host. Tuples are in the order of the host's farms.


class HostHello(ControlMessage, frozen=True):
    index: int


class Brief(Struct, frozen=True):
    """One farm's config and its own traces, as float64."""

    config: str
    first_interval: int
    demand_kw: bytes
    solar_kw: bytes
    is_metered: bool  # its feeder
    resume: tuple[int, float] | None = None  # in mid-run: the next interval, and the battery's charge


class Assign(ControlMessage, frozen=True):
    now_s: float
    fault_seed: int
    farms: tuple[Brief, ...]
    history: str | None  # the folder to record in


class FarmStanding(ControlMessage, frozen=True):
    """Sent whenever it changes."""

    site_id: str
    connected: bool
    heard_round: int


class Begin(ControlMessage, frozen=True):
    round: int
    now_s: float
    faults: tuple[SiteFaults, ...]


class Begun(ControlMessage, frozen=True):
    pass


class RunStep(ControlMessage, frozen=True):
    """Set the batteries of metered feeders for the 5 s from `now_s`, once their farms have these signals."""

    now_s: float
    signals: dict[str, Signal]  # by feeder: its owner's latest; only compared with what farms have heard
    wait_s: float  # real seconds


class RanStep(ControlMessage, frozen=True):
    battery_kw: dict[str, float]  # by feeder: the sum over this host's farms
    unheard: tuple[str, ...]  # feeders with a farm that was waited for in vain


class RunHour(ControlMessage, frozen=True):
    """Run the hour of the farms on unmetered feeders, and report the hour of all."""

    first_interval: int


class Adoption(Struct, frozen=True, array_like=True):
    version: int
    policy_sha256: str
    held_s: float


class Hour(Struct, frozen=True, array_like=True):
    site_id: str
    dispatches: tuple[Dispatch, ...]
    adoptions: tuple[Adoption, ...]


class RanHour(ControlMessage, frozen=True):
    hours: tuple[Hour, ...]


# Between the director and a worker.


class FaultPoint(IntEnum):
    """The places in a round where its owner can be held, in order."""

    COLLECT = 1  # Some updates are stored.
    MERGE = 2  # The set is sealed, and nothing is proposed.
    CHECK = 3  # The draws are in the owner's memory, and no keeper has been asked.
    BEFORE_COMMIT = 4
    AFTER_COMMIT = 5  # and before the push


class Breakpoint(Struct, frozen=True):
    """Holds the feeder's owner at this point, or at the next if the round skips it."""

    feeder_id: str
    round: int
    point: FaultPoint


class WorkerHello(ControlMessage, frozen=True):
    replica: int


class Tick(ControlMessage, frozen=True):
    now_s: float
    trap: Breakpoint | None
    wall_s: float | None = None  # the director's, if it may be on another machine


class BreakpointHit(ControlMessage, frozen=True):
    round: int
    point: FaultPoint


class Release(ControlMessage, frozen=True):
    pass


class SetTime(ControlMessage, frozen=True):
    """A step within an hour. Timers wait for `AskSignals`, so that the step's reading comes before them."""

    now_s: float


class AskSignals(ControlMessage, frozen=True):
    pass


class Ownership(Struct, frozen=True, array_like=True):
    """A worker's ownership of one feeder."""

    fence: int
    has_lease: bool  # without which it sends no signal
    signal: Signal | None  # from its last tick


class Owned(ControlMessage, frozen=True):
    """The answer to `SetTime` and to `AskSignals`."""

    feeders: dict[str, Ownership]


ForHost = Assign | Begin | RunStep | RunHour
HostAnswer = Begun | RanStep | RanHour
FromHost = HostHello | FarmStanding | HostAnswer
AnyControlMessage = (
    ForHost | FromHost | WorkerHello | Tick | BreakpointHit | Release | SetTime | AskSignals | Owned
)


class Channel(Framed[AnyControlMessage]):
    kinds = AnyControlMessage

    @classmethod
    async def connect(cls, address: str) -> Self:
        host, _, port = address.rpartition(":")
        return cls(*await asyncio.open_connection(host, int(port)))
