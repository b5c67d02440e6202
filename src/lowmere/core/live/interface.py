"""What passes between the hourly round and the live loop. Neither holds the other.

round -> loop   `CapsInForce` when a round opens or the operator changes something; `RoundChecked` after it
loop -> round   `Metering`, when a round is decided
"""

import math
from typing import NamedTuple

import numpy as np

from lowmere.alarms import Alarm
from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import INTERVALS_PER_HOUR, Feeder
from lowmere.core.grid.tariff import RoundInputs


class Metering(NamedTuple):
    """What the owner knows of its feeder's meters when a round is decided."""

    measured_kw: Floats  # the mean draw in each of the four intervals before the round; NaN where unknown
    is_reading: bool = True  # False once too few meters have reported for a long time
    alarms: tuple[Alarm, ...] = ()
    # True if the sum holds the farms' draw of the last hour. For privacy, they send it only in a round's
    # first attempt.
    is_in_the_sum: bool = True
    revoked: tuple[str, ...] | None = None  # the feeder's revoked meters; None if the owner has not heard


UNMEASURED = Metering(np.full(INTERVALS_PER_HOUR, np.nan))


class FeedbackInputs(NamedTuple):
    """What the last round decided for the live loop. Arrays are in kW, by slot of the day."""

    idle_kw: Floats  # the feeder's expected draw with idle batteries
    span_kw: Floats  # what batteries could add to that under the bold allowance
    beyond_firm_kw: Floats  # the part of the span that needs a signal
    firm_span_kw: Floats  # the span under the firm allowance
    correction: float  # by which readings are multiplied, since the meter may read low
    is_trusted: bool  # False while the farms' summed draw shows the meter to be far too low
    is_estimated: bool = False  # The round had no sum, so what a level releases of the span is not known.

    def room_kw(self, slot: int) -> tuple[float, float]:
        """What batteries could add to the draw in this slot under the firm allowance, and under the bold."""
        return float(self.firm_span_kw[slot]), float(self.span_kw[slot])


class CapsInForce(NamedTuple):
    """The feeder, prices and caps that hold from now on."""

    feeder: Feeder
    outlook: RoundInputs


class RoundChecked(NamedTuple):
    """What the round that has just been decided leaves for the live loop."""

    inputs: FeedbackInputs | None  # None until a round has been checked with a meter
    ends_fallback: bool = False  # Its outcome frees farms that the operator had sent to their shares.
    # Farms also take fallback's allowance by themselves: from this time, if no later outcome has come,
    missed_s: float = math.inf
    checked_cap_kw: Floats | float = 0.0  # and in any slot whose cap is under this.


RoundNews = CapsInForce | RoundChecked
