"""The cap check's inequality: in every quarter-hour of the day, these terms add up to at most the cap.

                         the fallback allowance                 the awards
    summed               the worst of seven days, and charging  the week's mean, and the awards
    absent load          declared peaks, with the design rise   usual peaks
    absent charging      the highest fallback allowance that absent farms may hold
    beyond listings      by declared peaks                      by usual peaks
    unheard, uninstalled their connections                      the same, but none with two meters
    losses               a part of all those                    the same, but none with two meters
    design rise          on the worst day                       none: the live loop sees it
    guard                one false farm, one at its connection  none: the live loop keeps it free
    cut                  down to the firm cap                   none: the live loop hears of it

A slot in which nothing is allowed has only the awards' first four terms. If they don't fit, load alone is
over the cap, and the round is refused.
"""

from typing import NamedTuple

import numpy as np

from lowmere.core.grid.arrays import Bools, Floats, pack, unpack
from lowmere.core.grid.site import DAY
from lowmere.core.limits.explained import Part

_NONE = np.zeros(DAY)


class Terms(NamedTuple):
    """The left side of the inequality, in kW by slot. TERM_WORDS says what each is."""

    summed_kw: Floats = _NONE
    absent_load_kw: Floats = _NONE
    absent_charging_kw: Floats = _NONE
    over_listing_kw: Floats = _NONE
    unheard_kw: Floats = _NONE
    uninstalled_kw: Floats = _NONE
    losses_kw: Floats = _NONE
    rise_kw: Floats = _NONE
    guard_kw: Floats = _NONE
    cut_kw: Floats = _NONE

    @property
    def total_kw(self) -> Floats:
        """What is held against the cap."""
        return sum(self[1:], self.summed_kw)

    def with_losses(self, losses: float) -> "Terms":
        """These terms, with this part of their draw lost."""
        draw_kw = self.total_kw - self.losses_kw - self.cut_kw
        return self._replace(losses_kw=losses * draw_kw.clip(0))

    def where(self, slots: Bools, otherwise: "Terms") -> "Terms":
        """These terms in some slots, and others in the rest."""
        return Terms(*(np.where(slots, *pair) for pair in zip(self, otherwise, strict=True)))

    def stored(self) -> dict[str, bytes]:
        """Each term, packed, by its name. One that is zero throughout is left out."""
        return {name: pack(kw) for name, kw in self._asdict().items() if kw.any()}

    @classmethod
    def from_stored(cls, stored: dict[str, bytes]) -> "Terms":
        """The terms that `stored` packed. One that only an earlier release had is left out."""
        return cls(**{name: unpack(stored[name]) for name in cls._fields if name in stored})


class TermWords(NamedTuple):
    """How a term is shown to an operator."""

    part: Part  # of the inequality
    label: str
    meaning: str


# The API, `lowmere why` and the page know the terms only from here.
TERM_WORDS = {
    "summed_kw": TermWords("summed", "Checked farms' draw", "on their last week, charging all that they may"),
    "absent_load_kw": TermWords("reserve", "Absent farms' load", "from the peaks that they last declared"),
    "absent_charging_kw": TermWords("reserve", "Absent farms' charging", "by any allowance that they hold"),
    "over_listing_kw": TermWords("reserve", "Load beyond listings", "declared above a listed connection"),
    "unheard_kw": TermWords("reserve", "Farms never heard", "at their connections"),
    "uninstalled_kw": TermWords("reserve", "Sites not installed", "by the operator's figure, or connections"),
    "losses_kw": TermWords("reserve", "Losses", "and other load that no farm measures"),
    "rise_kw": TermWords("margin", "Design rise", "more demand than on the week's worst day"),
    "guard_kw": TermWords("margin", "Guard", "the most that one farm can hide, or add unseen"),
    "cut_kw": TermWords("margin", "Unannounced cut", "down to the firm cap, of which farms may not hear"),
}
