"""The messages between a simulation's runner and the processes that it paces, and the channel for them.

Three kinds of process connect to the runner: farm hosts, replicas' workers and, on separate machines, nodes.
Each says hello first. `now_s` is always simulated Unix time.
"""

import asyncio
import contextlib
import math
from enum import IntEnum
from typing import Self, cast

from msgspec import Struct

from lowmere.core.grid.billing import DemandTariff
from lowmere.core.grid.site import Site
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.live.status import LiveStatus
from lowmere.core.protocol.codec import Malformed, decode, encode
from lowmere.core.protocol.farm.machine import Dispatch
from lowmere.core.protocol.settings import Settings
from lowmere.lab.fleet.faults import SiteFaults
from lowmere.lab.plant.live_noise import LiveNoise
from lowmere.provision.folders import Server
from lowmere.store.catalogue import Bootstrap


class ControlMessage(Struct, frozen=True, array_like=True, tag=True):
    """The base of every message on a `Channel`."""


# Between the runner and both farm hosts and workers, within an hour.


class Exchange(ControlMessage, frozen=True):
    """Handle the messages that the other ends have sent, and then run the timers that are due."""

    now_s: float
    sent: dict[str, int]  # by farm: the messages on its present connection so far, if that has changed
    wait_s: float  # real seconds, for those messages


# Between the runner and a farm host. Tuples are in the order of the host's farms.


class HostHello(ControlMessage, frozen=True):
    """A farm host's first message."""

    index: int


class HostedFarm(Struct, frozen=True):
    """One farm's config path and its own traces, as float64, from `first_interval` on."""

    config: str
    first_interval: int
    demand_kw: bytes
    solar_kw: bytes
    lag_s: int  # after which its battery obeys
    cap_kw: float  # its feeder's, by which a false report is sized
    noise: LiveNoise
    place: int  # among its feeder's installed farms
    resume: tuple[int, float] | None = None  # in mid-run: the next interval, and the battery's kWh
    can_curtail: bool = False  # Its inverter is set up for that.
    demand_tariff: DemandTariff | None = None  # if the fleet gives it a `demand_price` of its own


class Assign(ControlMessage, frozen=True):
    """The answer to `HostHello`: the farms that the host is to run."""

    now_s: float
    fault_seed: int
    farms: tuple[HostedFarm, ...]
    history: str | None  # the folder to record in


class FarmStanding(ControlMessage, frozen=True):
    """Whether a farm is connected, and the last round whose outcome it has heard. Sent at each change."""

    site_id: str
    connected: bool
    heard_round: int


class Begin(ControlMessage, frozen=True):
    """The start of a round, with each farm's faults in it."""

    round: int
    now_s: float
    faults: tuple[SiteFaults, ...]


class Done(ControlMessage, frozen=True):
    """The answer to a message that asks for no result."""


class RunStep(ControlMessage, frozen=True):
    """Set the batteries for the step from `now_s`, once their farms are connected to these owners."""

    now_s: float
    fences: dict[str, int]  # of the feeders that have a sound owner
    faulty: tuple[str, ...] = ()  # the addresses of the relays whose replicas are under a fault


class SendReports(ControlMessage, frozen=True):
    """Move the clock, and send the reports that farms have promised the live sum by then."""

    now_s: float


class RanStep(ControlMessage, frozen=True):
    """A farm host's answer to `RunStep`, `SendReports` and `Exchange`."""

    sent: dict[str, int]  # since its last answer, as in `Exchange`
    battery_kw: dict[str, float] = {}  # by feeder: the sum over this host's farms, after a `RunStep`


class AwaitInputs(ControlMessage, frozen=True):
    """Wait, for `wait_s` at most, until the farms that have a link have heard their feeder's new caps."""

    outlooks: dict[str, RoundInputs]  # by feeder
    wait_s: float


class EndHour(ControlMessage, frozen=True):
    """Report what each farm did in the hour."""


class Adoption(Struct, frozen=True, array_like=True):
    """A version that a farm has saved, and the wall-clock time at which it did."""

    version: int
    policy_sha256: str
    held_s: float


class Hour(Struct, frozen=True, array_like=True):
    """What one farm did in an hour: a dispatch for each interval, and the versions that it saved."""

    site_id: str
    dispatches: tuple[Dispatch, ...]
    adoptions: tuple[Adoption, ...]


class RanHour(ControlMessage, frozen=True):
    """The answer to `EndHour`."""

    hours: tuple[Hour, ...]


# Between the runner and a worker.


class FaultPoint(IntEnum):
    """The places in a round where its owner can be held, in order."""

    COLLECT = 1  # Some updates are stored.
    MERGE = 2  # The set is sealed, and nothing is proposed.
    CHECK = 3  # The masked shares are in the owner's memory, and no keeper has been asked.
    BEFORE_COMMIT = 4
    AFTER_COMMIT = 5  # and before the push


class Breakpoint(Struct, frozen=True):
    """Holds the feeder's owner at this point, or at the next if the round skips it."""

    feeder_id: str
    round: int
    point: FaultPoint


class WorkerHello(ControlMessage, frozen=True):
    """The first message of a replica's worker, API, signer or copy."""

    replica: int


class Tick(ControlMessage, frozen=True):
    """The time at the start of a round, and where its owner is to be held."""

    now_s: float
    breakpoint: Breakpoint | None
    wall_s: float | None = None  # the runner's wall clock, if it may be on another machine


class BreakpointHit(ControlMessage, frozen=True):
    """An owner has reached a `Breakpoint`, and waits for `Release`."""

    round: int
    point: FaultPoint


class Release(ControlMessage, frozen=True):
    """Lets an owner go on from a `Breakpoint`."""


class SetTime(ControlMessage, frozen=True):
    """Move the clock of a process that takes no part in the step, and run its timers. It has no answer."""

    now_s: float


class StepTime(ControlMessage, frozen=True):
    """Move the clock. Timers wait for `Exchange`, so that the messages of that moment can come first."""

    now_s: float
    load_steps_kw: dict[str, float]  # by feeder: what its live sum sees beyond the farms' own meters


class AskStatus(ControlMessage, frozen=True):
    """Asks a worker for the state of each of its feeders' live loops, at this time."""

    now_s: float


class Ownership(Struct, frozen=True, array_like=True):
    """A worker's ownership of one feeder."""

    fence: int
    has_lease: bool  # without which it sends no signal
    wants_readings: bool  # from the feeder's meters; if not, it steers by the live sum


class Owned(ControlMessage, frozen=True):
    """A worker's answer to `StepTime`, `Exchange` and `AskStatus`."""

    feeders: dict[str, Ownership]  # after `Exchange`
    sent: dict[str, int] = {}  # since its last answer to an `Exchange`, as there
    next_timer_s: float = math.inf
    statuses: dict[str, LiveStatus] = {}  # by feeder, after `AskStatus`


# Between the runner and a node. It is all data: a node writes its own configs.


class NodeHello(ControlMessage, frozen=True):
    """A node's first message."""

    role: str  # "replica" or "farms"
    number: int
    disk_id: str  # new whenever the node's records start again from nothing


class StartReplica(Struct, frozen=True, tag=True):
    """What a node needs to run a replica."""

    bootstrap: Bootstrap
    is_new: bool  # Once the cluster runs, an empty disk must join it and not start another.


class FarmEnrolment(Struct, frozen=True, array_like=True):
    """What one farm's folder is written from."""

    row: int  # in the fleet
    feeder_id: str
    site: Site
    least_noise_kw: float


class StartFarms(Struct, frozen=True, tag=True):
    """What a machine needs to run the farm hosts from `first_host` up to `end_host`."""

    settings: Settings
    seed: int
    first_host: int
    end_host: int
    farms: tuple[FarmEnrolment, ...]


class StartNode(ControlMessage, frozen=True):
    """The answer to `NodeHello`."""

    run_id: int
    keys: dict[str, bytes]  # the files of CoopKeys
    servers: tuple[Server, ...]
    job: StartReplica | StartFarms
    shipped_bytes: dict[str, int] = {}  # how much the runner has of each history file on this disk


class NodeRefusal(ControlMessage, frozen=True):
    """The answer to the `NodeHello` of a node that the run has no use for."""

    reason: str


class Chunk(ControlMessage, frozen=True):
    """The next bytes of one of a node's history files."""

    name: str
    data: bytes


class End(ControlMessage, frozen=True):
    """The run is over. A node says it back once it has sent all its history."""


InStep = SetTime | StepTime | Exchange | AskStatus  # for a worker
ForHost = Assign | Begin | RunStep | SendReports | Exchange | AwaitInputs | EndHour
HostAnswer = Done | RanStep | RanHour
_WithWorker = WorkerHello | Tick | BreakpointHit | Release | InStep | Owned
_WithNode = NodeHello | StartNode | NodeRefusal | Chunk | End
AnyControlMessage = HostHello | FarmStanding | ForHost | HostAnswer | _WithWorker | _WithNode


class Channel:
    """A TCP connection that carries control messages, each after 4 bytes of length."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer

    @classmethod
    async def connect(cls, address: str) -> Self:
        """A channel to the runner at host:port."""
        host, _, port = address.rpartition(":")
        return cls(*await asyncio.open_connection(host, int(port)))

    def send(self, message: AnyControlMessage) -> None:
        """Queue a message. It never waits, since the other end may be paused."""
        if not self._writer.is_closing():
            data = encode(message)
            self._writer.write(len(data).to_bytes(4) + data)

    async def drain(self) -> None:
        """Wait until most of what is queued has been sent."""
        await self._writer.drain()

    async def receive(self) -> AnyControlMessage | None:
        """The next message, or None once the other end has gone or has sent something else."""
        try:
            size = int.from_bytes(await self._reader.readexactly(4))
            data = await self._reader.readexactly(size)
            return decode(data, cast(type[AnyControlMessage], AnyControlMessage))
        except (asyncio.IncompleteReadError, OSError, Malformed):
            if self._reader.exception():  # Unless the writer's copy is taken too, asyncio may log it at exit.
                with contextlib.suppress(OSError):
                    await self._writer.wait_closed()
            return None

    def close(self) -> None:
        """Hang up."""
        self._writer.close()
