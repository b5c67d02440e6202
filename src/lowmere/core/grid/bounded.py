"""A power that is known only between two bounds, and what that allows one to say about a cap.

A guess, a gap in the readings, an absent farm or a doubted meter only ever widens the bounds. Permissions and
"under the cap" go by the most. "Over the cap" goes by the least.
"""

from typing import Literal, NamedTuple

Verdict = Literal["under", "may_be_over", "over", "not_measured"]


class Bounded(NamedTuple):
    """The least and the most that a power can be, in kW."""

    least: float
    most: float

    def widened(self, down_kw: float, up_kw: float) -> "Bounded":
        """These bounds, with more doubt on each side."""
        return Bounded(self.least - down_kw, self.most + up_kw)

    def with_gap(self, part: float, possible: "Bounded") -> "Bounded":
        """These bounds of a mean, if for this part of the time it may have been anything possible."""
        below_kw, above_kw = max(self.least - possible.least, 0.0), max(possible.most - self.most, 0.0)
        return self.widened(part * below_kw, part * above_kw)

    def mirrored(self) -> "Bounded":
        """The same flow, counted in the other direction: a draw as an export."""
        return Bounded(-self.most, -self.least)


def verdict_of(flow: Bounded | None, cap_kw: float) -> Verdict:
    """What is known of a flow against its cap. None is a flow that nothing measured."""
    if flow is None:
        return "not_measured"
    if flow.least > cap_kw:
        return "over"
    return "under" if flow.most <= cap_kw else "may_be_over"
