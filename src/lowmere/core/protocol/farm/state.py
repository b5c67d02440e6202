"""What goes into and comes out of a farm's machine: its keys, its disk, its clocks and its readings."""

from dataclasses import dataclass
from typing import ClassVar, NamedTuple

from msgspec import Struct

from lowmere.core.grid.site import Site
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.grid.time import Timetable
from lowmere.core.limits.bids import Bids
from lowmere.core.protocol.messages import (
    FromFarm,
    SignedOutcome,
    SignedReplicaList,
)
from lowmere.core.secagg.mask_keys import SignedMaskKey

LAST_ATTEMPT = (
    2**31 - 1
)  # in `Saved.keeper_answer` or `Saved.check_answer`: the farm answers no more in that round


@dataclass(frozen=True)
class Identity:
    """A farm's keys, and what it was given on joining to check others' messages by."""

    card: SignedMaskKey
    secret: bytes  # behind the card's key and the farm's masks; it never leaves the farm
    enrolment_key: bytes  # checks other farms' cards
    cluster_key: bytes  # checks the replica list, which checks outcomes
    timetable: Timetable  # checks rounds and their times
    replica_list: SignedReplicaList  # as it joined
    least_noise_kw: float = 0.0  # It takes no part in a sum with less.


class Saved(Struct, frozen=True):
    """What a farm keeps on disk."""

    FORMAT: ClassVar[int] = 6

    outcome: SignedOutcome | None = None
    outlook: RoundInputs | None = None  # the prices and caps of the last round that it heard open
    # `keeper_answer` and `check_answer` stop a farm that restarts from answering twice, which could reveal
    # readings.
    keeper_answer: tuple[int, int, bytes] = (
        0,
        0,
        b"",
    )  # the last round, attempt and challenge answered as keeper
    site: Site | None = None  # the last listing; see `stricter_of` for what it can't override
    refitted_round: int = 0  # the last round whose limits may be for a battery or connection since changed
    replica_list: SignedReplicaList | None = None  # the highest heard, which overrides the config
    check_answer: tuple[int, int, bytes] = (
        0,
        0,
        b"",
    )  # the last round, attempt and check that it gave a draw for
    drawn_as: Site | None = None  # the site that that draw was for
    bids: dict[int, Bids] = {}  # by round: those in that draw, and those that its outcome's sale is of
    revised: RoundInputs | None = None  # any newer ones
    revised_round: int = 0  # the last that had begun when those were sent
    forgotten_share_kw: float = 0.0  # what it had before a replica was revoked, until it is listed again
    refitted_s: float = 0.0  # of the last listing
    no_rises_until_s: float = 0.0  # of the last listing
    invitation_key: bytes = b""  # of the join that this is from, since a data folder is carried to the next
    check_refusal: str = ""  # why it refused the last check, if it did
    roster_share_kw: float = 0.0  # of the last listing
    drawn_imports: bytes = b""  # `Trust.imports` at the last draw
    drawn_sha256: bytes = b""  # of that draw
    absences: tuple[tuple[float, float], ...] = ()  # when the live sum lacked it, in intervals and fractions
    pause_s: float = 0.0  # the longest that a signal has set since its last outcome: see `control/grant.py`
    own_fit: bytes = b""  # of the shared forecaster, as of its last draw: see `OwnFit`


class Reaction(NamedTuple):
    """Write `save` to disk and pass it to `FarmMachine.saved`. Only if that worked, send `reply`."""

    save: Saved | None = None
    reply: FromFarm | None = None


class Clocks(NamedTuple):
    """One moment, by the wall clock (Unix time, which may be set) and by the time since boot."""

    now_s: float
    uptime_s: float


class SiteReading(NamedTuple):
    """A site's mean kW in an interval so far, and its present charge. NaN where the meter gave nothing."""

    demand_kw: float
    solar_kw: float
    stored_kwh: float


class Dispatch(NamedTuple):
    """What a battery did in one interval (mean kW; positive is charging), and under which version."""

    battery_kw: float
    version: int | None  # None while it runs no version
    fallback: bool
    cycled_kw: float = 0.0  # the mean power that went both in and out
    curtailed_kw: float = 0.0  # the mean solar that was thrown away
