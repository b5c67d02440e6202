"""The gain of a feeder's meters, and its error, from the dips that probes made in them and in the live sum.

    gain = the meters' dips / the sum's dips,    weighted

Steps in load have heavy tails, which no model of its drift covers. So the error is the larger of the modelled
one and the jackknife's, which is wide whenever the probes disagree or the result rests on one of them.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np


class Probe(NamedTuple):
    """The dips that one cut made, in kW."""

    meter_kw: float
    sum_kw: float
    sigma_kw: float  # the standard deviation of their difference
    weight: float  # It is fixed before the cut, so that it shares no error with them.


class Estimate(NamedTuple):
    """What some probes say together."""

    gain: float
    error: float  # its standard deviation
    dip_kw: float  # the sum's mean dip

    @classmethod
    def of(cls, probes: Sequence[Probe]) -> "Estimate":
        """The estimate from one probe or more."""
        meter_kw, sum_kw, sigma_kw, weight = np.transpose(probes)
        shown, total = weight @ meter_kw, weight @ sum_kw
        error = float(np.linalg.norm(weight * sigma_kw) / total)
        if (count := len(probes)) > 1:
            without_each = (shown - weight * meter_kw) / (total - weight * sum_kw)
            # As with Student's t, the scatter of few probes is itself unsure, and so counts for more.
            widening = (count - 1) / max(count - 2, 1)
            error = max(error, float(without_each.std()) * math.sqrt(count - 1) * widening)
        return cls(float(shown / total), error, float(total / weight.sum()))

    def sigmas_under(self, gain: float) -> float:
        """By how many standard deviations it is under this gain."""
        return (gain - self.gain) / self.error

    def with_liar(self, battery_kw: float, sigmas: float) -> float:
        """The gain plus so many errors, if a farm with this battery has deepened each dip all that it can."""
        true_kw = self.dip_kw - battery_kw
        return min((self.gain + sigmas * self.error) * self.dip_kw / true_kw, 1.0) if true_kw > 0 else 1.0
