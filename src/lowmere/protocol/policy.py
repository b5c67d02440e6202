"""What a version holds: what has been learned, and what the feeder allows."""

from collections.abc import Sequence

import msgspec
import numpy as np

from lowmere.grid.arrays import pack
from lowmere.grid.site import DAY
from lowmere.learning.parameters import INITIAL_PARAMETERS, MODEL
from lowmere.learning.price import HOURS
from lowmere.limits.envelope import Allowances
from lowmere.limits.scales import OPEN
from lowmere.limits.worst_case import check_layout
from lowmere.secagg.layout import SumLayout
from lowmere.secagg.ranges import ValueKind


class Policy(msgspec.Struct, frozen=True):
    """One version, or a candidate for one. Arrays are packed."""

    parameters: bytes  # the model's
    allowances: Allowances
    usual_means: bytes = b""  # of the model's statistics, over recent rounds; empty before a first sum
    rule_state: bytes = b""
    # From the sum that checked it, so a candidate has neither. No limit depends on them.
    price: bytes = b""  # α by slot; empty is 0
    means: bytes = b""  # of the model's statistics, over the checked farms


# Version 0 leaves the allowance to the safety limits, and a farm that has heard none doesn't charge.
STARTING_POLICY = Policy(INITIAL_PARAMETERS, Allowances(pack(np.full(DAY, OPEN))))


def sum_layout(candidates: Sequence[Policy]) -> SumLayout:
    """The sections of the secure sum: the cap check's, and then those that learning needs."""
    return check_layout([candidate.allowances for candidate in candidates]).followed_by(
        ValueKind.DEMAND, price_kw=(2, HOURS), statistics_kw=(MODEL.statistic_count + 1,)
    )
