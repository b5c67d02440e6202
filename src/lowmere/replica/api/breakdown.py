"""A round's allowances, broken down into the terms of the cap check's inequality."""

from msgspec import Struct

from lowmere.core.grid.arrays import Floats, slots_from, unpack
from lowmere.core.grid.site import DAY
from lowmere.core.limits.bids import price_at
from lowmere.core.limits.inequality import TERM_WORDS, Part, Terms
from lowmere.core.limits.scales import CLOSED
from lowmere.core.protocol.records import Evidence

_FIRM = "The firm allowance holds with no live signal."
_REFUSED = "The firm figures are the best that this round offered. No version was made of them."
_NO_SUM = (
    "With no sum, every farm counts as absent. The firm figures are for the round's limit, which leaves more "
    "room where farms may still hold a higher allowance."
)
_BOLD = (
    "The bold figures hold only with a fresh signal, which stands in for most of the margin. Where there is "
    "a price, farms charge what they bid at it, and not by the allowance."
)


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

    note: str  # what this allowance is
    allowance: list[float | None]  # kW above a farm's baseline for each kWh of its claim; None: no charging
    price: list[float | None]  # of congestion, as a part of the mean import price; None: no bids were sold
    terms: list[Term]
    reserve_kw: list[float]  # the sum of the reserve's terms
    margin_kw: list[float]  # safety * (sqrt(event^2 + one-off^2) + spread), as the round worked it out
    total_kw: list[float]
    spare_kw: list[float]  # the cap less the total


def breakdowns(evidence: Evidence) -> tuple[Breakdown | None, Breakdown | None]:
    """The round's firm allowance, and its bold one if it checked one. Old evidence has neither."""
    verdict, limit = evidence.verdict, evidence.limit
    if not verdict.allowance:
        return None, None
    cap_kw = evidence.nominal_cap_kw * unpack(limit.share_scale)

    def breakdown(note: str, allowance: bytes, terms: Terms, added: bytes, sale: bytes = b"") -> Breakdown:
        prices = dict(zip(slots_from(limit.issued).tolist(), price_at(unpack(sale)).tolist(), strict=False))
        total_kw = terms.summed_kw + unpack(added)  # as stored: an earlier release had another margin
        return Breakdown(
            note,
            [round(each, 4) if each > CLOSED else None for each in unpack(allowance).tolist()],
            [round(prices[slot], 3) if slot in prices else None for slot in range(DAY)],
            [Term(name, *TERM_WORDS[name], _rounded(kw)) for name, kw in terms._asdict().items()],
            reserve_kw=_rounded(terms.reserve_kw),
            margin_kw=_rounded(unpack(added) - terms.reserve_kw),
            total_kw=_rounded(total_kw),
            spare_kw=_rounded(cap_kw - total_kw),
        )

    note = _NO_SUM if not verdict.summed_kw else _FIRM if evidence.policy else _REFUSED
    firm = breakdown(note, verdict.allowance, Terms.from_stored(verdict.terms), verdict.reserve_kw)
    if not verdict.bold_summed_kw:
        return firm, None
    bold = Terms.from_stored(verdict.bold_terms)
    return firm, breakdown(_BOLD, limit.allowance, bold, verdict.bold_reserve_kw, limit.cleared)


def _rounded(kw: Floats) -> list[float]:
    return [round(each, 1) + 0.0 for each in kw.tolist()]  # Adding zero turns -0.0 into 0.0.
