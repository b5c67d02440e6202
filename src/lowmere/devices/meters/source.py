"""What every source of the feeder's draw does."""

import math
from typing import Protocol

from lowmere.grid.samples import FeederSample


class MeterSource(Protocol):
    """It connects when it is first read, and again after any failure."""

    async def read(self) -> FeederSample | None:
        """A reading that was not given before, or None if there is none yet.

        Raises OSError, with a sentence for the installer, if the device can't be read.
        """

    async def close(self) -> None: ...


def check_scale(scale: float) -> None:
    if not 0 < scale < math.inf:
        raise ValueError(f"`scale` is {scale}, but must be above 0 and finite; `sign` reverses the direction")
