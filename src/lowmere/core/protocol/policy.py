"""What a version holds: what has been learned, and what a farm may do by it alone."""

from typing import ClassVar

import msgspec
import numpy as np

from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY
from lowmere.core.limits.scales import OPEN
from lowmere.learning.update import INITIAL_PARAMETERS


class Policy(msgspec.Struct, frozen=True):
    """One version, or a candidate for one. Arrays are packed."""

    FORMAT: ClassVar[int] = 2

    parameters: bytes  # the model's
    allowance: bytes  # the fallback allowance, by slot. A later outcome's safety limits can only lower it.
    format_1: bytes = b""  # what an earlier release published it as, which its digest is still of


# Version 0 leaves the allowance to the safety limits, and a farm that has heard none doesn't charge.
STARTING_POLICY = Policy(INITIAL_PARAMETERS, pack(np.full(DAY, OPEN)))
