"""The one record that a feeder's live loop decides from. Its owner stores it, and the next takes it over.

Every field of these structs, and of those inside them, is saved. What `__post_init__` sets is not:

    leases              A new owner assumes the worst of the last one's, until they have lapsed.
    sources' readings   Only a fresh one may raise a permission.
    alarms' timers      `DrawRecord.inherited_alarms` stand in for them.
"""

from typing import ClassVar, NamedTuple

import numpy as np
from msgspec import Struct, field, msgpack

from lowmere.alarms import Alarm
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.live.backfill import Gaps
from lowmere.core.live.checked_sum import CheckedSum
from lowmere.core.live.constraint import Constraint
from lowmere.core.live.constraint_log import ConstraintLog
from lowmere.core.live.export import GrantedCharging
from lowmere.core.live.export_meters import SignDispute
from lowmere.core.live.interface import Decision
from lowmere.core.live.ledger import Ledger
from lowmere.core.live.means import Intervals
from lowmere.core.live.meters import FeederMeters
from lowmere.core.live.regulator import Measurement, Regulator
from lowmere.core.live.status import LiveStatus
from lowmere.core.secagg.live.values import TICK_S


class Sent(NamedTuple):
    """The decision under one cap, in that cap's own direction, and what it rested on."""

    at_s: float
    decision: Decision
    seen: Measurement
    cap_kw: float  # that it was to keep


class ConstraintState(Struct, dict=True, omit_defaults=True):
    """What is remembered under one cap."""

    log: ConstraintLog = field(default_factory=ConstraintLog)
    regulator: Regulator = field(default_factory=Regulator)
    sheds_in: int = -1  # the last interval in which farms' shares of export failed to hold the cap
    gaps: Gaps = Gaps()
    first_read_s: float | None = None  # if no owner had measured this cap before

    def __post_init__(self) -> None:
        self.sent: Sent | None = None
        self.leases: tuple[Ledger, GrantedCharging] | None = None

    def unwatched_s(self, now_s: float) -> float:
        """The part of this interval that came before the first reading, which stands for one tick."""
        if self.first_read_s is None or self.first_read_s // INTERVAL_S != now_s // INTERVAL_S:
            return 0.0
        return max(self.first_read_s % INTERVAL_S - TICK_S, 0.0)

    def leases_at(self, now_s: float, constraint: Constraint) -> tuple[Ledger, GrantedCharging]:
        """What has been granted under this cap, and to its members' batteries. Both begin at their worst."""
        if not self.leases:
            self.leases = (
                Ledger(now_s, constraint.steered_kw, constraint.sums.overrun_s),
                GrantedCharging(constraint.sums.bounds.battery_kw),
            )
        return self.leases


class LoopState(Struct, omit_defaults=True):
    """All that a feeder's live loop has measured and found."""

    constraints: dict[str, ConstraintState] = {}  # by name, with any that were lately removed
    sums: dict[str, CheckedSum] = {}  # by branch; empty for the head
    meters: FeederMeters = field(default_factory=FeederMeters)
    dispute: SignDispute = field(default_factory=SignDispute)

    @property
    def intervals(self) -> dict[str, Intervals]:
        """Each constraint's recent means."""
        return {name: own.log.means.intervals for name, own in self.constraints.items()}

    def source(self, constraint: Constraint, is_metered: bool) -> FeederMeters | CheckedSum:
        """What measures a constraint. Never both, since a meter less the sum shows a missing farm (P5)."""
        return self.meters if is_metered else self.sums[constraint.branch_id]

    def saved(self) -> "LoopState":
        """A copy, as the next owner would read it."""
        return msgpack.decode(msgpack.encode(self, enc_hook=np.generic.item), type=LoopState)


class Handover(Struct, frozen=True):
    """What the operator is shown, and what the next owner goes on from."""

    status: LiveStatus
    state: LoopState


class DrawRecord(Struct, frozen=True):
    """What an owner last knew of its feeder's draw."""

    FORMAT: ClassVar[int] = 7
    RELEASED_FORMAT: ClassVar[int] = 6

    fence: int
    round: int
    wall_s: float  # by the owner's wall clock
    now_s: float  # by the feeder's
    loop: Handover
    inherited_alarms: tuple[Alarm, ...]  # of the last owner, until this one has had time to raise them
    binding_s: dict[tuple[int, str], float] = {}  # by recent interval and cap: the time with no room left

    @property
    def alarms(self) -> tuple[Alarm, ...]:
        """This owner's alarms and the inherited ones, each once."""
        return tuple(dict.fromkeys([*self.loop.status.alarms, *self.inherited_alarms]))
