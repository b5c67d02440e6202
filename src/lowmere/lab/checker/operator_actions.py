"""What an operator's changes allow on one feeder, and from which round.

Orders are read from the words of the record of changes, since one order overwrites another in the store.
Words that are not understood allow nothing.
"""

import math
from dataclasses import dataclass
from typing import NamedTuple

from lowmere.lab.checker.invariants import CheckReport, Invariant
from lowmere.lab.run.operations import OperatorAction, OperatorActionLog

# The claims that take a fact from the fleet folder.
ON_THE_CAP = (
    Invariant.UNDER_CAP,
    Invariant.WHOLE_FEEDER,
    Invariant.BOLD_UNDER_CAP,
    Invariant.BOLD_WHOLE_FEEDER,
    Invariant.PEAK,
    Invariant.NO_BREACH,
)
ON_THE_ROSTER = (
    *ON_THE_CAP,
    Invariant.DRAW,
    Invariant.SUM,
    Invariant.UPPER_BOUND,
    Invariant.IN_RANGE,
    Invariant.OVER_LISTING,
    Invariant.RESERVE,
    Invariant.BOLD_DRAW,
    Invariant.BOLD_SUM,
    Invariant.BOLD_RESERVE,
    Invariant.SHARE,
    Invariant.CEILING,
    Invariant.BOLD_LIMIT,
    Invariant.FIRM_LIMIT,
    Invariant.LEVEL,
    Invariant.ASKED_DISCHARGE,
    Invariant.GIVE_BACK,
    Invariant.CONNECTION,
    Invariant.BACKUP,
)


class SentBack(NamedTuple):
    round: int
    version: int


@dataclass
class SentToShare:
    round: int
    through: float  # the last round whose outcome may leave a farm in fallback


class OperatorActions:
    def __init__(self, operations: OperatorActionLog, feeder_id: str) -> None:
        self._feeder_id = feeder_id
        self.sent_back: list[SentBack] = []
        self._to_share: list[SentToShare] = []
        self._roster_from = self._capped_from = self._cancelled_from = math.inf  # rounds
        for operation in operations:
            self._read(operation)

    def _read(self, operation: OperatorAction) -> None:
        feeder_id, round, what = self._feeder_id, operation.round, operation.change.what
        named = feeder_id, "every feeder"
        if feeder_id in operation.rosters:
            self._roster_from = min(self._roster_from, round)
        if what.startswith(f"capped {feeder_id} at "):
            self._capped_from = min(self._capped_from, round)
            if through := operation.share_through[feeder_id]:
                self._to_share.append(SentToShare(round, through))
        elif what.startswith(f"set the cap of feeder {feeder_id} to "):
            self._to_share.append(SentToShare(round, operation.share_through[feeder_id]))
        elif what.startswith(f"cancelled the cap on {feeder_id} of "):
            self._cancelled_from = min(self._cancelled_from, round)
        elif what.startswith(back := f"sent {feeder_id} back to version "):
            self.sent_back.append(SentBack(round, int(what.removeprefix(back).split()[0])))
        elif what in [f"sent the farms of {each} to their shares" for each in named]:
            self._to_share.append(SentToShare(round, math.inf))
        elif what in [f"resumed {each}" for each in named]:
            for order in self._to_share:
                order.through = round if order.through == math.inf else order.through

    def allows_fallback(self, round: int, held_round: int) -> bool:
        return any(each.round <= round and held_round <= each.through for each in self._to_share)

    def can_judge(self, tally: CheckReport, claim: Invariant, round: int, holds: object) -> bool:
        """Whether `holds`, worked out from the fleet folder, settles the claim. If not, the tally says so."""
        if round >= self._roster_from and claim in ON_THE_ROSTER:
            fact = "roster"
        # An added cap can only be lower, so what is over the fleet folder's cap is over that one too.
        elif claim in ON_THE_CAP and (
            round >= self._cancelled_from or (round >= self._capped_from and holds)
        ):
            fact = "caps"
        else:
            return True
        tally.set_aside(claim, round, f"an operator changed the {fact}")
        return False
