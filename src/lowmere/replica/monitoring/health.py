"""The cluster's health: whether it is running rounds, and if not, why not and what to do.

`lowmere status`, the dashboard and the metrics all show this. It holds no figure of any one farm.
"""

from msgspec import Struct

from lowmere.alarms import Alarm
from lowmere.core.grid.cap_schedule import Direction
from lowmere.replica.monitoring.draw import LiveDraw, MeasuredMean
from lowmere.replica.monitoring.openadr import OpenAdrLink
from lowmere.replica.monitoring.room import UnseenRoom
from lowmere.replica.monitoring.tariffs import TariffCoverage
from lowmere.replica.owner.status_records.counts import ReportCounts, RoundProgress


class ReplicaHealth(Struct, frozen=True):
    """One replica's state."""

    name: str
    state: str  # a supervisor's state, or "silent"
    sentence: str
    workers: int | None = None  # that are beating with a good clock; unknown without a quorum
    is_leader: bool = False
    software: str = ""
    size_bytes: int = 0  # of its copy of the store
    expires_s: float | None = None  # its certificate
    is_signing: bool | None = None  # It has voted on each feeder's last outcome; unknown without a quorum.
    is_full: bool = False  # The store is over its quota, and takes no writes.
    clock_error_s: float = 0.0  # by which its clock may be out; 0 if it is within seconds of most
    unresponsive: tuple[str, ...] = ()  # those of its processes that hang, or keep ending


class OrdersInForce(Struct, frozen=True):
    """The operator's overrides that now apply to a feeder."""

    paused: bool
    to_share: bool  # Farms that obey this are not counted as in fallback.
    going_back: int | None  # to this version
    shares_until_round: int | None = None  # Farms keep to their shares until it checks a new cap.
    holds_go_back: bool = False  # Going back waits until the pause ends.


class LastRound(Struct, frozen=True):
    """How a feeder's last round ended."""

    round: int
    start_s: float
    age_s: float  # real seconds since it was decided; negative if it is in the future
    published: bool  # It passed the check, and is signed.
    reason: str
    counted: int
    checked: int
    checked_peak_kw: float
    cap_kw: float
    alarms: tuple[Alarm, ...]  # which page someone
    notices: tuple[Alarm, ...]
    named: dict[str, str]  # the first few farms that were surely at fault, and why
    named_farms: int  # how many in all
    attempts: int
    turnaround_s: float  # from when uploads were due until the decision
    is_signed: bool = True  # by a majority of the replicas. If not, no farm has its outcome,
    is_unknown: bool = False  # unless what became of it was lost with the store.
    awaits_copies: bool = False  # The signature that completes its majority waits for the outside copies.


class DoubtedBranch(Struct, frozen=True):
    """A branch that nothing measures, and whose farms' declared peaks don't fit under its cap on import."""

    branch_id: str
    cap_kw: float  # in force now
    is_likely_over: bool  # Nor does their likely load on a mean day, at this time of day.


class FeederHealth(Struct, frozen=True):
    """One feeder's state. `late`, `silent` and `in_fallback` are numbers of farms."""

    feeder_id: str
    farms: int  # that are installed
    owner: str | None
    version: int  # the active one
    refusals: int  # in a row
    overdue: bool  # Two rounds should have been decided since the last.
    late: int
    silent: int
    in_fallback: int
    orders: OrdersInForce
    last: LastRound | None
    progress: RoundProgress | None
    reports: ReportCounts  # what its farms last said of their health and software
    other_software: int  # farms that run a version that no replica runs
    clock_problem: str = ""  # why a clock keeps its rounds from running, and what to do
    live: LiveDraw | None = None  # None until an owner has recorded its draw
    lacks_signers: bool = False  # No majority has signed its last outcome, so farms can't have it.
    cap_kw: float = 0.0  # in force now
    nominal_cap_kw: float = 0.0  # with no temporary cap
    awaits_farms: bool = False  # It has never published, and too few farms answered for a secure sum.
    uninstalled: int = 0  # sites that draw, but have no controller yet
    never_heard: int = 0  # of its farms, those that have never acknowledged an outcome
    given_up_by: dict[str, str] = {}  # the workers that have lately been unable to serve it, and why
    metered: bool = False  # It is meant to have a meter at its head.
    is_cap_unchecked: bool = False  # The cap in force is lower than its last round was checked against.
    unseen: UnseenRoom | None = None  # what its roster alone reserves; None if it has two meters
    is_held_by_copy: bool = False  # Its last outcome has waited too long for the outside copies.
    revoked: int = 0  # farms. They are counted as silent, and in fallback, though nothing has failed.
    faulty_farms: dict[str, tuple[str, ...]] = {}  # the first few that report faults now, and those faults
    limits: int = 0  # how many usual caps it and its branches have
    alarmed_branches: tuple[str, ...] = ()  # those that an alarm of its last round or its meters is about
    doubted_branches: tuple[DoubtedBranch, ...] = ()

    @property
    def is_over_cap(self) -> bool:
        """Whether a fresh reading, or this interval's mean, is surely over any of its caps."""
        now = self.live.now if self.live else None
        return bool(now and not now.is_mean and any(each.verdict == "over" for each in now.caps))

    @property
    def is_running(self) -> bool:
        """Whether it has an owner, and nothing keeps its rounds from being decided."""
        is_served = bool(self.owner) and self.owner not in self.given_up_by
        is_held = self.lacks_signers or self.is_held_by_copy
        return is_served and not (self.overdue or self.clock_problem or is_held)


class LimitNow(Struct, frozen=True):
    """One cap in a feeder's tree. If it is measured, `DrawNow.caps` has its flow."""

    name: str  # as in the month's proof
    direction: Direction
    branch_id: str  # empty for the whole feeder
    depth: int  # 0 for the feeder, 1 for a branch that is on no other, and so on
    farms: int  # the sites under it, with those of the branches inside it
    cap_kw: float  # in force now
    usual_kw: float | None  # None if it has only a temporary cap
    is_summed: bool  # If not, its farms are too few to be measured, and each keeps to a part of it.
    limited_sites: int  # directly on it, that now have a limit of their own in this direction


class FeederDetail(Struct, frozen=True):
    """A feeder's state, with the names of the farms that need attention.

    Fallback is worked out from what farms last acknowledged, since one that is in it can't tell us.
    """

    feeder: FeederHealth
    late: tuple[str, ...]
    silent: tuple[str, ...]
    in_fallback: tuple[str, ...]
    faults: dict[str, tuple[str, ...]]  # by farm, for those that report any
    other_software: dict[str, str]  # by farm, for those that run a version that no replica runs
    measured: tuple[MeasuredMean, ...] = ()  # the last two hours' draw, with this interval so far
    silent_since_s: tuple[float | None, ...] = ()  # the start of the last round that each `silent` farm had
    revoked: tuple[str, ...] = ()  # those of `silent` that the operator has shut out
    limits: tuple[LimitNow, ...] = ()  # its tree of caps, each before those inside it


class Health(Struct, frozen=True):
    """The whole cluster's state, as one replica sees it."""

    running: bool
    quorum: bool
    answered_by: str
    now_s: float  # on the feeder's clock
    replicas: tuple[ReplicaHealth, ...]
    feeders: tuple[FeederHealth, ...] = ()
    round: int = 0  # that `now_s` is in
    round_s: float = 0.0
    tariff_until_s: float | None = None  # Every farm's prices run from now until then with no gap.
    is_charging_held: bool = False  # since a replica was stolen, until the operator confirms
    alarms: tuple[Alarm, ...] = ()  # which page someone; the gravest come first
    notices: tuple[Alarm, ...] = ()  # which can wait for office hours
    problems: tuple[str, ...] = ()  # the alarms' texts
    openadr: OpenAdrLink | None = None  # that last reached the network operator; None if none is set up
    since_s: dict[str, float] = {}  # when each alarm and notice began, by `since_key`; a new one has none yet
    timezone: str = "UTC"  # the co-op's
    pages: dict[str, str] = {}  # the address of each replica's API and page
    tariffs: tuple[TariffCoverage, ...] = ()
    to_upgrade: tuple[str, ...] = ()  # the replicas that have yet to be seen running this release
