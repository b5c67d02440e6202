"""The one inequality that decides every allowance: firm, bold, fallback, and that of a round with no sum.

    summed draw + reserve + margin <= cap                                        in every slot

    reserve = seen + absent load + absent charging + uninstalled + other load + load beyond listings
    margin  = safety * (sqrt(event^2 + one_off^2) + spread)

The summed draw and the reserve are what is known, if every battery charges all that it may, so they add in
full. The margin is for what may differ from that. The design event and a one-off are rare and have separate
causes, so they add in quadrature. But once either has come it is certain, and the spread is on top of it. A
slot that is closed has no margin, since batteries that don't charge can't cause a breach.
"""

from typing import Literal, NamedTuple

import numpy as np

from lowmere.core.grid.arrays import Floats, pack, unpack
from lowmere.core.grid.site import DAY
from lowmere.core.limits.scales import CLOSED, OPEN

UNUSED = 1e-4  # of the cap: left spare, since allowances and terms are stored in 32 bits


class Terms(NamedTuple):
    """The left side of the inequality, in kW. All have one shape: by slot, or candidate x slot."""

    summed_kw: Floats  # the checked farms' draw on their last week, with batteries that are never full
    # The reserve.
    seen_kw: Floats  # above that mean: on the week's worst day, and by a rise that the last hour showed
    absent_load_kw: Floats  # of farms that are not in the sum, from the peaks that they last reported
    absent_charging_kw: Floats  # by those farms, and by checked ones that miss this outcome
    uninstalled_kw: Floats  # the load of sites with no controller yet, by the operator's figure or the meters
    other_load_kw: Floats  # that is no member's, as the feeder's meter has shown it
    over_listing_kw: Floats  # load that farms report beyond their listed connections, which no sum holds
    # The margin.
    event_kw: Floats  # what the design event would add to the draw
    spread_kw: Floats  # farms' own differences from day to day
    one_off_kw: Floats  # a load that the last week never showed, or that one farm hides

    @property
    def reserve_kw(self) -> Floats:
        """The draw that is expected, but is not in the sum."""
        absent_kw = self.absent_load_kw + self.absent_charging_kw
        return self.seen_kw + absent_kw + self.uninstalled_kw + self.other_load_kw + self.over_listing_kw

    def margin_kw(self, safety: float) -> Floats:
        """The room that is kept for a draw above what is expected."""
        return safety * (np.hypot(self.event_kw, self.one_off_kw) + self.spread_kw)

    def total_kw(self, safety: float) -> Floats:
        """What is held against the cap."""
        return self.summed_kw + self.reserve_kw + self.margin_kw(safety)

    def stored(self) -> dict[str, bytes]:
        """Each term, packed, by its name. One that is zero throughout is left out."""
        return {name: pack(kw) for name, kw in self._asdict().items() if kw.any()}

    @classmethod
    def from_stored(cls, stored: dict[str, bytes]) -> "Terms":
        """The terms, by slot, that `stored` packed. One that only an earlier release had is left out."""
        return cls(*(unpack(stored[name]) if name in stored else np.zeros(DAY) for name in cls._fields))


Part = Literal["summed", "reserve", "margin"]


class TermWords(NamedTuple):
    """How a term is shown to an operator."""

    part: Part  # of the inequality
    label: str
    meaning: str


# The API, `lowmere why` and the page know the terms only from here.
TERM_WORDS = {
    "summed_kw": TermWords("summed", "Checked farms' draw", "on their last week, charging all that they may"),
    "seen_kw": TermWords("reserve", "Seen above that", "on the week's worst day, or in the last hour"),
    "absent_load_kw": TermWords("reserve", "Absent farms' load", "from the peaks that they last reported"),
    "absent_charging_kw": TermWords(
        "reserve", "Absent farms' charging", "and that of checked farms that miss this outcome"
    ),
    "uninstalled_kw": TermWords(
        "reserve", "Uninstalled farms' load", "by the operator's figure, or the feeder's meter"
    ),
    "other_load_kw": TermWords("reserve", "Other load", "no member's, as the feeder's meter has shown it"),
    "over_listing_kw": TermWords("reserve", "Load beyond listings", "reported above a listed connection"),
    "event_kw": TermWords("margin", "Design event", "more demand, at other times, and no sun"),
    "spread_kw": TermWords("margin", "Spread", "farms' own differences from day to day"),
    "one_off_kw": TermWords("margin", "One-off load", "that the week never showed, or that one farm hides"),
}


class CheckedAllowance(NamedTuple):
    """An allowance with its terms: each by slot, or each as candidate x slot."""

    allowance: Floats
    terms: Terms

    def at(self, index: slice | int | tuple[np.ndarray, np.ndarray]) -> "CheckedAllowance":
        """The same index into the allowance and every term."""
        return CheckedAllowance(self.allowance[index], Terms(*(kw[index] for kw in self.terms)))


def highest_safe(
    candidates: CheckedAllowance,
    cap_kw: Floats,
    safety: float,
    checked_kwh: float,
    absent_kwh: float,
    most: Floats | float = OPEN,
) -> CheckedAllowance:
    """In each slot, the highest allowance up to `most` that a candidate shows to keep the inequality.

    A farm's draw rises by at most its battery's kWh for each unit of allowance. So an open candidate that
    passes is raised until that bound fills the cap, and the bound is added to its terms: they then hold for
    the allowance that is returned. A slot in which none passes gets the last candidate, with its terms.
    """
    tried, terms = candidates
    spare_kw = cap_kw - terms.total_kw(safety)
    rise = (spare_kw - UNUSED * cap_kw).clip(0) * (tried > CLOSED) / max(checked_kwh + absent_kwh, 1.0)
    raised = _rounded_down(np.minimum(tried + rise, most))
    rise = raised - tried
    bounds = terms._replace(
        summed_kw=terms.summed_kw + rise * checked_kwh,
        absent_charging_kw=terms.absent_charging_kw + rise * absent_kwh,
    )
    passes = spare_kw >= 0
    rows = np.where(passes.any(0), np.where(passes, raised, -np.inf).argmax(0), len(tried) - 1)
    return CheckedAllowance(raised, bounds).at((rows, np.arange(DAY)))


def _rounded_down(allowance: Floats) -> Floats:
    """The nearest values at or below these that 32 bits can hold."""
    nearest = allowance.astype(np.float32)
    return np.where(nearest > allowance, np.nextafter(nearest, np.float32(-np.inf)), nearest).astype(float)
