"""The quarter-hour in progress: its mean so far, and where that ends if the flow stays as it is.

A cap is on a quarter-hour's mean, so a reading under the cap is no good news after a surge, or before a cut.
Time with no reading is left out here, unless the meters backfill it. `constraint_log.with_gap` allows for it.
"""

import math
from typing import NamedTuple

from lowmere.core.grid.bounded import Verdict
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.live.constraint import Constraint
from lowmere.core.live.means import Flow, MeasuredInterval


class RunningMean(NamedTuple):
    """A quarter-hour's readings so far, and the latest, which is taken to last until its end."""

    so_far: MeasuredInterval
    flow: Flow
    left_s: float
    left_cap_kw: float  # the mean cap of that time
    left_most_kw: float  # the most that the flow's mean in it can be, once the loop has answered each step
    whole_cap_kw: float  # the mean cap of the whole quarter-hour, with any time that was not measured

    @classmethod
    def at(
        cls,
        now_s: float,
        so_far: MeasuredInterval,
        flow: Flow,
        constraint: Constraint,
        whole_cap_kw: float,
        load_kw: float,
    ) -> "RunningMean":
        """Solar is curtailed for a coming cut in export. One in import may leave all of `load_kw`."""
        steps, cap_kw = constraint.steps_ahead(now_s), constraint.cap_kw(now_s)
        left_s, most_kw = sum(lasts_s for lasts_s, _ in steps), min(flow.bounds.most, cap_kw)
        load_kw = load_kw if constraint.side > 0 else -math.inf
        left_cap_kw = cap_kw + sum(lasts_s * (kw - cap_kw) for lasts_s, kw in steps) / left_s
        shed_kw_s = sum(lasts_s * max(most_kw - max(kw, load_kw), 0.0) for lasts_s, kw in steps)
        return cls(so_far, flow, left_s, left_cap_kw, most_kw - shed_kw_s / left_s, whole_cap_kw)

    @property
    def projected_kw(self) -> float:
        """The measured mean at the end."""
        return self._at_end(self.so_far.mean_kw, self.flow.kw)

    @property
    def projected_cap_kw(self) -> float:
        """The cap on that mean. One that changes is weighted by its time in force."""
        return self._at_end(self.so_far.cap_kw, self.left_cap_kw)

    @property
    def is_heading_over(self) -> bool:
        """Whether the measured mean is over the cap, and will end there. No reserve or guess counts."""
        so_far_kw, now_kw = self.so_far.sure_kw, self.flow.sure_kw - self.flow.carried_kw
        return so_far_kw > self.so_far.cap_kw and self._at_end(so_far_kw, now_kw) > self.projected_cap_kw

    @property
    def verdict(self) -> Verdict:
        """`over` once even stopping the flow can't save the mean. `under` only if it is, and will end so."""
        so_far = self.so_far
        unknown_s = max(INTERVAL_S - so_far.covered_s, 0.0)
        least_kw_s = so_far.least_kw * so_far.covered_s + min(self.flow.bounds.least, 0.0) * unknown_s
        if least_kw_s > self.whole_cap_kw * (so_far.covered_s + unknown_s):
            return "over"
        most_kw = self._at_end(so_far.most_kw, self.left_most_kw)
        return "may_be_over" if most_kw > self.projected_cap_kw or so_far.mean_kw > so_far.cap_kw else "under"

    def _at_end(self, so_far_kw: float, now_kw: float) -> float:
        return float(now_kw + (so_far_kw - now_kw) / (1 + self.left_s / self.so_far.covered_s))
