"""A faults file, and what it does to each site in each round.

Every draw is a hash of the seed, the site and the round, so all processes agree without talking.
"""

import hashlib
import json
import struct
from collections.abc import Mapping
from pathlib import Path
from typing import Annotated, Literal, cast, get_args

import msgspec
import numpy as np
from msgspec import Meta, Struct

from lowmere.core.grid.site import INTERVALS_PER_HOUR
from lowmere.core.grid.time import INTERVAL_S
from lowmere.lab.fleet.folder import Fleet
from lowmere.learning.update import LocalUpdate, forecaster_steps
from lowmere.runtime.tables.table import BadInput, read_text

Fraction = Annotated[float, Meta(ge=0, le=1)]
Rounds = Annotated[int, Meta(ge=1, le=10**9)]
ReplicaSelector = Annotated[int, Meta(ge=0, le=10**9)] | Literal["owner", "store_leader", "all"]
FaultPhase = Literal["collect", "merge", "check", "publish", "live"]
SecondOfHour = Annotated[int, Meta(ge=0, lt=3600)]
ReplicaAction = Literal[
    "kill", "pause", "isolate", "wipe", "rollback", "mute", "deafen", "kill_worker", "kill_store"
]
SiteAction = Literal["cut_off", "lie", "greedy", "crash", "lose_keepers", "spoil"]
Spoil = Literal["garbage", "understate", "overstate", "false_peaks", "lowest", "highest"]
MeterFailure = Literal["silent", "stuck", "half", "reversed", "low", "lost_phase", "high"]
MidRejoin = Literal["supervisor", "store", "voter"]
FarmDisk = Literal["kept", "old", "empty", "corrupt"]

STOPPING: frozenset[ReplicaAction] = frozenset({"kill", "wipe", "rollback"})
CUTTING: frozenset[ReplicaAction] = frozenset({"isolate", "mute", "deafen"})

LYING_REWARD = 1e9
OLD_DISK_ROUNDS = 3  # the age of the disk that a rollback or a crash brings back
AWAY_S = 120  # for which a farm that is late or reconnects also misses live sums and signals


class Chances(Struct, frozen=True, forbid_unknown_fields=True):
    """The chance of each kind of misbehaviour, for each site in each round."""

    # Above 0, each tests how rounds bear that misbehaviour; no gain was measured. Off by default, so that a
    # run has only the faults that its file asks for. Set them to study unreliable links. No journal entry
    # covers these defaults: see docs/reference/faults.md.
    late: Fraction = 0.0
    reconnect: Fraction = 0.0
    duplicate: Fraction = 0.0
    stale_base: Fraction = 0.0
    silent: Fraction = 0.0
    lossy: Fraction = 0.0


class MeterErrors(Struct, frozen=True, forbid_unknown_fields=True):
    """How every feeder's meters and live signal fall short. The last two apply with no meter too."""

    noise: Fraction = 0.01  # of each reading
    bias: Annotated[float, Meta(ge=-1, le=1)] = -0.01
    delay_s: Annotated[float, Meta(ge=0, le=3600)] = 10.0  # from a reading until batteries answer it
    deaf: Fraction = 0.08  # the chance that a site hears no signal in a round


class MeterEvent(Struct, frozen=True):
    """A failure of every feeder's first meter, from the start of `round`."""

    round: int
    how: MeterFailure
    rounds: int = 1
    all: bool = False  # of its other meters too


class ReplicaEvent(Struct, frozen=True):
    """A fault that hits a replica in `round`, and is undone `rounds` later."""

    round: int
    do: ReplicaAction
    replica: ReplicaSelector
    phase: FaultPhase = "collect"
    rounds: int = 1
    committed: bool | None = None  # In "publish": is the outcome stored yet? None leaves it to the seed.
    mid_rejoin: MidRejoin | None = None  # what is killed once the replica is back as a learner
    by_snapshot: bool = False  # The others' log moves on so far meanwhile that it can't be replayed.
    at_s: int | None = None  # In "live": simulated seconds into the hour. None leaves it to the seed.
    for_s: int | None = None  # In "live": undone after so many simulated seconds, if the hour lasts.


class SiteEvent(Struct, frozen=True):
    """A fault that hits some sites from `round`, for `rounds` rounds."""

    round: int
    do: SiteAction
    sites: frozenset[str]
    rounds: int = 1
    disk: FarmDisk = "kept"  # what a crash leaves
    how: Spoil | None = None


class SiteFaults(Struct, frozen=True):
    """All that befalls one site in one round."""

    late: bool = False
    reconnect: bool = False
    duplicate: bool = False
    stale_base: bool = False
    cut_off: bool = False
    lie: bool = False
    crash: FarmDisk | None = None
    copy_disk: bool = False  # for a later crash to bring back
    lose_keepers: bool = False
    deaf: bool = False  # to the live signal
    spoil: Spoil | None = None
    silent: bool = False  # It stays connected, but does not answer the check.
    away_from_s: int | None = None  # seconds into the round, from which it is away for AWAY_S
    greedy: bool = False  # It trains on its reward alone.
    lossy: bool = False  # Its datagrams are lost, repeated, late and reordered.

    def is_away(self, into_round_s: float) -> bool:
        """Whether it can neither report to the live sum nor hear a signal, so long after the round began."""
        return self.cut_off or (
            self.away_from_s is not None and 0 <= into_round_s - self.away_from_s < AWAY_S
        )


class Faults(Struct, frozen=True):
    """A faults file, checked against its fleet."""

    seed: int = 0
    chances: Chances = Chances()
    site_events: tuple[SiteEvent, ...] = ()
    replica_events: tuple[ReplicaEvent, ...] = ()  # By round, then in file order.
    meter: MeterErrors = MeterErrors()
    meter_events: tuple[MeterEvent, ...] = ()

    def hostile(self) -> list[SiteEvent]:
        """The events for which a farm may rightly be named."""
        return [event for event in self.site_events if event.do in ("lie", "spoil")]

    def meter_fault(self, round: int, meter: int = 0) -> MeterFailure | None:
        """How each feeder's meter of this index fails in this round, if it does."""
        events = (each for each in self.meter_events if each.all or meter == 0)
        return next((each.how for each in events if each.round <= round < each.round + each.rounds), None)

    def for_fleet(self, fleet: Fleet, round: int) -> dict[str, SiteFaults]:
        """Every site's faults in a round. One that is not installed never answers."""
        return {
            site_id: self.for_site(site_id, round)
            if fleet.site(site_id).installed
            else SiteFaults(cut_off=True)
            for site_id in fleet.site_ids
        }

    def for_site(self, site_id: str, round: int) -> SiteFaults:
        """What befalls a site in a round."""
        late, reconnect, duplicate, stale_base = _draws(f"chance {self.seed} {round} {site_id}")
        deaf, silent, when, lossy = _draws(f"deaf {self.seed} {round} {site_id}")
        is_away = late < self.chances.late or reconnect < self.chances.reconnect
        events = [
            event
            for event in self.site_events
            if event.round <= round < event.round + event.rounds and site_id in event.sites
        ]
        under_way, crashes = {each.do for each in events}, [each for each in events if each.do == "crash"]
        return SiteFaults(
            late=late < self.chances.late,
            reconnect=reconnect < self.chances.reconnect,
            duplicate=duplicate < self.chances.duplicate,
            stale_base=stale_base < self.chances.stale_base,
            cut_off="cut_off" in under_way or any(each.round < round for each in crashes),
            lie="lie" in under_way,
            greedy="greedy" in under_way,
            crash=next((each.disk for each in crashes if each.round == round), None),
            copy_disk=any(
                each.disk == "old" and copy_round(each) == round and site_id in each.sites
                for each in self.site_events
            ),
            lose_keepers="lose_keepers" in under_way,
            deaf=deaf < self.meter.deaf,
            spoil=next((each.how for each in events if each.how), None),
            silent=silent < self.chances.silent,
            lossy=lossy < self.chances.lossy,
            away_from_s=int(when * (INTERVALS_PER_HOUR * INTERVAL_S - AWAY_S)) if is_away else None,
        )


NO_FAULTS = Faults()


def copy_round(event: ReplicaEvent | SiteEvent) -> int:
    """The round at whose start the disk is copied, for this event to bring back as an old one."""
    return max(event.round - OLD_DISK_ROUNDS, 1)


def lie(contribution: LocalUpdate, site_id: str, round: int) -> LocalUpdate:
    """A hostile farm's update: a huge reward, no violation, and a huge, NaN or sign-flipped step."""
    step = np.frombuffer(contribution.step, "<f4")
    # Huge, yet finite, so that it gets past a check for finite values and tests the merge itself.
    hostile_steps = (np.where(step > 0, -1e30, 1e30), np.full(len(step), np.nan), -step)
    hostile = hostile_steps[int(_draws(f"lie {round} {site_id}")[0] * len(hostile_steps))]
    # In the forecaster's weights it asks for the largest step, against its own.
    against = np.where(forecaster_steps([contribution])[0] > 0, -128, 127)
    return msgspec.structs.replace(
        contribution,
        forecaster_step=against.astype(np.int8).tobytes(),
        step=hostile.astype("<f4").tobytes(),
        reward=LYING_REWARD,
        violation=0.0,
        reward_change=LYING_REWARD,
        violation_change=0.0,
    )


class _Entry(Struct, forbid_unknown_fields=True):
    round: Rounds
    do: Literal[ReplicaAction, SiteAction, "meter"]
    replica: ReplicaSelector | None = None
    sites: Fraction | list[str] | None = None
    phase: FaultPhase = "collect"
    rounds: Rounds = 1
    committed: bool | None = None
    mid_rejoin: MidRejoin | None = None
    # On, the rejoin needs a snapshot, which a short fault never does; no gain was measured. Off by default,
    # since it takes over 10,000 writes. Turn it on to test a long absence. See
    # journal/measurements/random-faults.md.
    by_snapshot: bool = False
    at_s: SecondOfHour | None = None
    for_s: Annotated[int, Meta(ge=1, lt=3600)] | None = None
    disk: FarmDisk | None = None
    how: Literal[MeterFailure, Spoil] | None = None
    # On, every meter of a feeder fails, and not just the first; no gain was measured. Off by default, since
    # meters are meant to fail apart. Turn it on to test a fault that they share.
    # journal/decisions/two-meters.md says why there are two; no entry covers this key.
    all: bool = False


class _File(Struct, forbid_unknown_fields=True):
    seed: Annotated[int, Meta(ge=-(2**63), le=2**63 - 1)] = 0
    sites: Chances = Chances()
    meter: MeterErrors = MeterErrors()
    events: tuple[_Entry, ...] = ()


def read_faults(source: Path | str | Mapping[str, object], fleet: Fleet, replicas: int | None) -> Faults:
    """The faults in a file, or its contents. Raises BadInput. With no `replicas`, theirs are ignored."""
    path = "the faults" if isinstance(source, Mapping) else str(source)
    file = _parse(source, path)
    site_events, replica_events, meter_events = [], [], []
    for index, entry in enumerate(file.events):
        where = f"{path}, at events[{index}]"
        _check_options(where, entry)
        if entry.do == "meter":
            meter_events.append(_meter_event(where, entry))
        elif entry.do in get_args(SiteAction):
            sites = _sites(where, entry, fleet, f"sites {file.seed} {index}")
            do, how = cast(SiteAction, entry.do), cast(Spoil | None, entry.how)
            site_events.append(SiteEvent(entry.round, do, sites, entry.rounds, entry.disk or "kept", how))
        else:
            action, replica = cast(ReplicaAction, entry.do), _replica(where, entry, replicas)
            options = entry.committed, entry.mid_rejoin, entry.by_snapshot, entry.at_s, entry.for_s
            replica_events.append(
                ReplicaEvent(entry.round, action, replica, entry.phase, entry.rounds, *options)
            )
    replica_events.sort(key=lambda event: event.round)
    events = tuple(site_events), tuple(replica_events)
    return Faults(file.seed, file.sites, *events, file.meter, tuple(meter_events))


def _parse(source: Path | str | Mapping[str, object], path: str) -> _File:
    try:
        contents = source if isinstance(source, Mapping) else json.loads(read_text(Path(source)))
        return msgspec.convert(contents, _File)
    except json.JSONDecodeError as error:
        raise BadInput(f"{path}, row {error.lineno}, column {error.colno}: not JSON ({error.msg})") from None
    except (ValueError, RecursionError, msgspec.ValidationError) as error:
        problem, _, key_path = str(error).partition(" - at `$.")
        raise BadInput(f"{path}, at {key_path.rstrip('`') or 'the top level'}: {problem}") from None


def _check_options(where: str, entry: _Entry) -> None:
    if entry.disk and entry.do != "crash":
        raise BadInput(f"{where}.disk: only a crash takes a disk")
    hows = {"meter": get_args(MeterFailure), "spoil": get_args(Spoil)}.get(entry.do)
    if hows and entry.how not in hows:
        raise BadInput(f"{where}.how: it is {entry.how!r}, but {entry.do} needs one of {', '.join(hows)}")
    if entry.how and not hows:
        raise BadInput(f"{where}.how: only a meter's failure or a spoil takes a how")
    if entry.all and entry.do != "meter":
        raise BadInput(f'{where}.all: only for "meter", but the event is "{entry.do}"')
    for key in ("mid_rejoin", "by_snapshot"):
        if getattr(entry, key) and (entry.do not in STOPPING or entry.replica == "all"):
            raise BadInput(f"{where}.{key}: only for a kill, wipe or rollback of one replica")
        if getattr(entry, key) and entry.for_s:
            raise BadInput(f"{where}.{key}: only for a fault that lasts whole rounds, but for_s is given")
    for key in ("at_s", "for_s"):
        if getattr(entry, key) is not None and entry.phase != "live":
            raise BadInput(f'{where}.{key}: only for the phase "live", but the phase is "{entry.phase}"')


def _meter_event(where: str, entry: _Entry) -> MeterEvent:
    if entry.replica is not None or entry.sites is not None:
        raise BadInput(f"{where}: meter hits every feeder's meter, not a replica or sites")
    return MeterEvent(entry.round, cast(MeterFailure, entry.how), entry.rounds, entry.all)


def _replica(where: str, entry: _Entry, replicas: int | None) -> ReplicaSelector:
    if entry.sites is not None:
        raise BadInput(f"{where}.sites: {entry.do} hits a replica, not sites")
    if entry.replica is None:
        raise BadInput(f'{where}.replica: {entry.do} needs a number, "owner", "store_leader" or "all"')
    if isinstance(entry.replica, int) and replicas is not None and entry.replica >= replicas:
        raise BadInput(f"{where}.replica: there is no replica {entry.replica}, only 0 to {replicas - 1}")
    return entry.replica


def _sites(where: str, entry: _Entry, fleet: Fleet, salt: str) -> frozenset[str]:
    if entry.replica is not None:
        raise BadInput(f"{where}.replica: {entry.do} hits sites, not a replica")
    if entry.sites is None and entry.do == "lose_keepers":
        return frozenset(fleet.site_ids)
    if entry.sites is None:
        raise BadInput(f"{where}.sites: {entry.do} needs a fraction or a list of site ids")
    if isinstance(entry.sites, list):
        known = set(fleet.site_ids)
        for index, site_id in enumerate(entry.sites):
            if site_id not in known:
                raise BadInput(f"{where}.sites[{index}]: {site_id!r} is not in sites.csv")
        return frozenset(entry.sites)
    # At least one site, or a small fleet would quietly escape the fault.
    count = max(1, round(entry.sites * len(fleet.site_ids))) if entry.sites else 0
    return frozenset(sorted(fleet.site_ids, key=lambda site_id: _digest(f"{salt} {site_id}"))[:count])


def _digest(text: str) -> bytes:
    return hashlib.blake2b(text.encode(), digest_size=16).digest()


def _draws(text: str) -> list[float]:
    """Four independent numbers in [0, 1)."""
    return [word / 2**32 for word in struct.unpack("<4I", _digest(text))]
