"""All that a feeder's live loop has measured and found."""

from lowmere.core.live.beyond_listings import FarmsBeyond
from lowmere.core.live.checked_sum import CheckedSum
from lowmere.core.live.constraint import Constraint
from lowmere.core.live.constraint_log import ConstraintLog
from lowmere.core.live.export_meters import SignDispute
from lowmere.core.live.meters import FeederMeters
from lowmere.core.live.regulator import Regulator


class ConstraintState:
    """What is remembered under one cap."""

    def __init__(self) -> None:
        self.log, self.regulator = ConstraintLog(), Regulator()
        self.sheds_in = -1  # the last interval in which farms' shares of export failed to hold the cap


class LoopState:
    """The record that each decision rests on."""

    def __init__(self) -> None:
        self.constraints: dict[str, ConstraintState] = {}  # by name, with any that were lately removed
        self.sums: dict[str, CheckedSum] = {}  # by branch; empty for the head
        self.meters, self.dispute, self.beyond = FeederMeters(), SignDispute(), FarmsBeyond()

    def source(self, constraint: Constraint, is_metered: bool) -> FeederMeters | CheckedSum:
        """What measures a constraint. Never both, since a meter less the sum shows a missing farm (P5)."""
        return self.meters if is_metered else self.sums[constraint.branch_id]
