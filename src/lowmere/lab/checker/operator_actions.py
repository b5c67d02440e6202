"""What an operator's changes allow on one feeder, and from which round.

Orders are read from the audit log, since one order overwrites another in the store.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass
from typing import NamedTuple

from lowmere.lab.checker.invariants import CheckReport, Events, Invariant
from lowmere.lab.run.operated_caps import is_about
from lowmere.lab.run.store_records import OperatorAction, OperatorActionLog
from lowmere.store.audit_kind import AuditKind

# These bound what a battery was told at a step.
OF_COMMANDS = {
    Invariant.SHARE,
    Invariant.GRANT,
    Invariant.AWARD,
    Invariant.ALLOWANCE,
    Invariant.ASKED_DISCHARGE,
    Invariant.CONNECTION,
}


class SentBack(NamedTuple):
    """An order to go back to a version, and the round in which it was given."""

    round: int
    version: int


@dataclass
class SentToShare:
    """An order that put farms in fallback, and the rounds in which it stood."""

    round: int
    through: float  # the last round whose outcome may leave a farm in fallback


class OperatorActions:
    """The operator's changes to one feeder during a run."""

    def __init__(
        self,
        operations: OperatorActionLog,
        feeder_id: str,
        sudden: Iterable[int] = (),
        obeys_late: bool = False,
    ) -> None:
        """`sudden` has the rounds in which a fleet folder's cap ordered farms to their shares, as in 0.6.0.

        `obeys_late` says that the faults file delays the feeder's batteries.
        """
        self._feeder_id, self._obeys_late = feeder_id, obeys_late
        self.sent_back: list[SentBack] = []
        self._to_share: list[SentToShare] = [SentToShare(round, round) for round in sudden]
        self._shut_out: dict[str, int] = {}  # the round in which each farm was revoked or removed
        self._roster_from = self._capped_from = self._cancelled_from = math.inf  # rounds
        self._priced_from = math.inf
        for operation in operations:
            self._read(operation)

    def _read(self, operation: OperatorAction) -> None:
        feeder_id, round, change = self._feeder_id, operation.round, operation.change
        if feeder_id in operation.rosters:
            self._roster_from = min(self._roster_from, round)
        if change.kind is AuditKind.TARIFF:
            self._priced_from = min(self._priced_from, round)
        if change.kind in (AuditKind.REVOCATION, AuditKind.FARM_REMOVED):
            self._shut_out.setdefault(change.target, round)
        match change.kind if is_about(change, feeder_id) or not change.target else None:
            case AuditKind.CAP:
                self._capped_from = min(self._capped_from, round)
                if through := operation.share_through[feeder_id]:
                    self._to_share.append(SentToShare(round, through))
            case AuditKind.NOMINAL_CAP:
                self._to_share.append(SentToShare(round, operation.share_through[feeder_id]))
            case AuditKind.CAP_CANCELLED:
                self._cancelled_from = min(self._cancelled_from, round)
            case AuditKind.GO_BACK if change.value is not None:
                self.sent_back.append(SentBack(round, int(change.value)))
            case AuditKind.TO_SHARE:
                self._to_share.append(SentToShare(round, math.inf))
            case AuditKind.RESUME:
                for order in self._to_share:
                    order.through = round if order.through == math.inf else order.through

    def allows_fallback(self, site_id: str, round: int, held_round: int) -> bool:
        """Whether an order explains fallback in `round`, at a farm whose last outcome is of `held_round`."""
        if self._shut_out.get(site_id, math.inf) <= round:
            return True
        return any(each.round <= round and held_round <= each.through for each in self._to_share)

    def can_judge(self, report: CheckReport, invariant: Invariant, round: int, holds: object) -> bool:
        """Whether the fleet folder still settles the invariant in this round. If not, the report says so."""
        if self._obeys_late and invariant in OF_COMMANDS:
            report.set_aside(invariant, 1, "batteries obeyed late, and the history has only what they did")
            return False
        if round >= self._roster_from and invariant.needs & (Events.ROSTER | Events.CAPS):
            fact = "roster"
        elif round >= self._priced_from and invariant is Invariant.OWN_TARIFF:
            fact = "prices"
        # An added cap can only be lower, so what is over the fleet folder's cap is over that one too.
        elif Events.CAPS in invariant.needs and (
            round >= self._cancelled_from or (round >= self._capped_from and holds)
        ):
            fact = "caps"
        else:
            return True
        report.set_aside(invariant, round, f"an operator changed the {fact}")
        return False
