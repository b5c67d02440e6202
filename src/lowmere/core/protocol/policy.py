"""What a version holds: what has been learned, and what the feeder allows."""

from collections.abc import Sequence

import msgspec
import numpy as np

from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY
from lowmere.core.limits.envelope import Allowances
from lowmere.core.limits.scales import OPEN
from lowmere.core.limits.worst_case import check_layout
from lowmere.core.secagg.layout import SumLayout
from lowmere.learning.update import INITIAL_PARAMETERS


class Policy(msgspec.Struct, frozen=True):
    """One version, or a candidate for one. Arrays are packed."""

    parameters: bytes  # the model's
    allowances: Allowances
    price: bytes = b""  # reserved, and always empty: see journal/fewer-rules.md


# Version 0 leaves the allowance to the safety limits, and a farm that has heard none doesn't charge.
STARTING_POLICY = Policy(INITIAL_PARAMETERS, Allowances(pack(np.full(DAY, OPEN))))


def sum_layout(candidates: Sequence[Policy]) -> SumLayout:
    """The sections of the secure sum for a check."""
    return check_layout([candidate.allowances for candidate in candidates])
