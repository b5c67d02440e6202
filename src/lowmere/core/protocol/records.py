"""What a feeder's owner stores. A round is a short log of these; any owner can go on from any prefix."""

from dataclasses import dataclass, field
from typing import ClassVar, assert_never

from msgspec import Struct
from msgspec.structs import replace

from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.limits.check import CheckResult
from lowmere.core.limits.envelope import SafetyLimits
from lowmere.core.protocol.merge import Proposal
from lowmere.core.protocol.messages import SignedOutcome
from lowmere.core.protocol.policy import Policy
from lowmere.core.protocol.savings import DaysSaving
from lowmere.learning.update import LocalUpdate


class Record(Struct, frozen=True, array_like=True, tag=True):
    """One entry of a round's log."""

    FORMAT: ClassVar[int] = 2

    round: int


class Opened(Record, frozen=True):
    """The round has begun, on this version and these prices and caps. Updates are due by `deadline_s`."""

    FORMAT: ClassVar[int] = 5

    base_version: int
    start_s: float  # on the feeder's clock
    length_s: float
    outlook: RoundInputs
    deadline_s: float  # on the wall clock


class Accepted(Record, frozen=True):
    """A batch of updates that count in this round, by farm."""

    FORMAT: ClassVar[int] = 6
    RELEASED_FORMAT: ClassVar[int] = 5

    contributions: dict[str, LocalUpdate]


class Sealed(Record, frozen=True):
    """No more updates are taken."""

    uploads_due_s: float


class Proposed(Record, frozen=True):
    """The updates have been merged into this candidate."""

    proposal: Proposal

    def without_state(self) -> "Proposed":
        """The entry less what grows with the feeder. A new owner works that out from the updates again."""
        return replace(self, proposal=replace(self.proposal, state=b""))


class Attempted(Record, frozen=True):
    """An attempt at the secure sum. It is stored first, so two owners never share an attempt's number."""

    attempt: int
    keepers: tuple[tuple[str, ...], ...]


class Summed(Record, frozen=True):
    """The farms whose masked draws came in; no sum is known yet. Stored before any keeper is asked."""

    attempt: int
    sites: tuple[str, ...]


class Verified(Record, frozen=True):
    """The proofs have been judged. Stored before any keeper is asked for a total."""

    attempt: int
    left_out: tuple[str, ...]  # of the farms that were `Summed`
    named: dict[str, str]  # those that are surely at fault, and why


class Evidence(Struct, frozen=True):
    """Why a round ended as it did."""

    FORMAT: ClassVar[int] = 2

    feeder_id: str
    round: int
    start_s: float
    base_version: int
    version: int | None  # None if the round was refused
    policy: Policy | None
    policy_sha256: str | None
    limit: SafetyLimits
    verdict: CheckResult
    counted: tuple[str, ...]
    weights: bytes  # float32, in the order of `counted`
    checked: tuple[str, ...]
    attempts: int
    rejected: dict[str, int]  # messages by reason, since this owner's last outcome
    uploads_due_s: float
    decided_s: float
    nominal_cap_kw: float = 0.0
    median_reward: float = 0.0  # of the counted updates
    measured_kw: bytes = b""  # as in `Measured`
    named: dict[str, str] = {}  # the farms that were surely at fault in this round, and why
    measured_caps_kw: bytes = b""
    saving: DaysSaving | None = None  # yesterday's, if there was a usable sum


class FixedLadderEvidence(Evidence, frozen=True):
    """A round stored in format 2, whose bids were at fixed prices, with no expected price added."""


class Head(Struct, frozen=True):
    """A feeder's latest outcome and merge state: all that the next round needs of the earlier ones."""

    FORMAT: ClassVar[int] = 6
    RELEASED_FORMAT: ClassVar[int] = 5

    outcome: SignedOutcome  # stored unsigned, since replicas sign only what they have read from the store
    merge_state: bytes
    # If set, a wrong clock dated the outcome in the future. It is not sent, and rounds resume at this one.
    withdrawn_from: int = 0
    basis: SignedOutcome | None = None  # the last that a majority signed, whose version is the active one

    def signed(self, outcome: SignedOutcome) -> "Head":
        """This head, with its outcome as a majority has signed it."""
        return replace(self, outcome=outcome, basis=outcome)


class Decided(Record, frozen=True):
    """The round's outcome and evidence. They are stored apart, and outlive its other entries."""

    FORMAT: ClassVar[int] = 6
    RELEASED_FORMAT: ClassVar[int] = 5

    head: Head
    evidence: Evidence


Entry = Opened | Accepted | Sealed | Proposed | Attempted | Summed | Verified | Decided


@dataclass
class RoundLog:
    """One round, as far as it is known to be stored."""

    opened: Opened
    contributions: dict[str, LocalUpdate] = field(default_factory=dict)
    sealed: Sealed | None = None
    proposal: Proposal | None = None
    attempts: int = 0
    summed: tuple[str, ...] = ()
    named: dict[str, str] = field(default_factory=dict)

    def apply(self, entry: Accepted | Sealed | Proposed | Attempted | Summed | Verified) -> None:
        """Add a stored entry."""
        match entry:
            case Accepted():
                self.contributions.update(entry.contributions)
            case Sealed():
                self.sealed = entry
            case Proposed():
                self.proposal = entry.proposal
            case Attempted():
                self.attempts = entry.attempt
            case Summed():
                self.summed = entry.sites
            case Verified():
                self.named |= entry.named
            case _:
                assert_never(entry)
