"""One allowance's check in the form that an operator is shown."""

from typing import Literal

from msgspec import Struct

from lowmere.core.grid.site import DAY

Part = Literal["summed", "reserve", "margin"]


class Term(Struct, frozen=True):
    """One term of the inequality."""

    name: str
    part: Part
    label: str
    meaning: str
    kw: list[float]  # by slot


class Breakdown(Struct, frozen=True):
    """One allowance and its check. Lists are by slot, and each figure in kW is rounded to 0.1 by itself.

    The total is the summed term, plus the reserve, plus the margin.
    """

    title: str
    note: str  # what this allowance is
    allowance: list[float | None]  # None: no charging
    allowance_unit: str
    price: list[float | None]  # of congestion, as a part of the mean import price; None: no bids were sold
    terms: list[Term]
    reserve_kw: list[float]  # the sum of the reserve's terms
    margin_kw: list[float]
    margin_rule: str  # how the margin follows from its terms
    total_kw: list[float]
    spare_kw: list[float]  # the cap less the total
    why: tuple[str, ...] = ("",) * DAY  # a few sentences, where it allows no charging from the grid
    # There the total leaves out the guard and an unannounced cut. This is the spare once they are counted.
    spare_to_charge_kw: tuple[float | None, ...] = (None,) * DAY
    worst_day: "Breakdown | None" = None  # the check that closed those slots, with no battery charging
