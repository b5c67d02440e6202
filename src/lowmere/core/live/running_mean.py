"""The quarter-hour in progress: its mean so far, and where that ends if the flow stays as it is.

A cap is on a quarter-hour's mean, so a reading under the cap is no good news after a surge. Time with no
reading is left out here, unless the meters backfill it. `constraint_log.with_gap` allows for the rest.
"""

from typing import NamedTuple

from lowmere.core.grid.bounded import Verdict
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.live.means import Flow, MeasuredInterval


class RunningMean(NamedTuple):
    """A quarter-hour's readings so far, and the latest, which is taken to last until its end."""

    so_far: MeasuredInterval
    flow: Flow
    cap_kw: float
    left_s: float

    @property
    def projected_kw(self) -> float:
        """The measured mean at the end."""
        return self._at_end(self.so_far.mean_kw, self.flow.kw)

    @property
    def projected_cap_kw(self) -> float:
        """The cap on that mean. One that has changed is weighted by its time in force."""
        return self._at_end(self.so_far.cap_kw, self.cap_kw)

    @property
    def is_heading_over(self) -> bool:
        """Whether the measured mean is over the cap, and will end there. No reserve or guess counts."""
        so_far_kw, now_kw = self.so_far.sure_kw, self.flow.sure_kw - self.flow.carried_kw
        return so_far_kw > self.so_far.cap_kw and self._at_end(so_far_kw, now_kw) > self.projected_cap_kw

    @property
    def verdict(self) -> Verdict:
        """`over` once even stopping the flow can't save the mean. `under` only if it is, and will end so."""
        so_far, cap_kw = self.so_far, self.projected_cap_kw
        unknown_s = INTERVAL_S - so_far.covered_s
        if so_far.least_kw * so_far.covered_s + min(self.flow.bounds.least, 0.0) * unknown_s > (
            so_far.cap_kw * so_far.covered_s + self.cap_kw * max(unknown_s, 0.0)
        ):
            return "over"
        ends_over = self._at_end(so_far.most_kw, min(self.flow.bounds.most, self.cap_kw)) > cap_kw
        return "may_be_over" if ends_over or so_far.mean_kw > so_far.cap_kw else "under"

    def _at_end(self, so_far_kw: float, now_kw: float) -> float:
        return float(now_kw + (so_far_kw - now_kw) / (1 + self.left_s / self.so_far.covered_s))
