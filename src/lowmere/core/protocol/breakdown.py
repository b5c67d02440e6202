"""A round's check as an operator audits it: every term of the inequality, in every slot of the day."""

from collections.abc import Iterable, Mapping
from functools import singledispatch
from typing import NamedTuple

from msgspec.structs import asdict, replace

from lowmere.core.grid.arrays import Floats, pack, slots_from, unpack
from lowmere.core.grid.site import DAY
from lowmere.core.limits.bids import price_at
from lowmere.core.limits.check import CapResult, CheckResult
from lowmere.core.limits.envelope import ALL_CLOSED, SafetyLimits, expected_price
from lowmere.core.limits.explained import Breakdown, Part, Term
from lowmere.core.limits.inequality import TERM_WORDS, Terms, TermWords
from lowmere.core.limits.scales import CLOSED
from lowmere.core.protocol.records import Evidence, FixedLadderEvidence

_FALLBACK = (
    "The fallback allowance is what a farm may charge with no grant. Where it is 0, the guard and an "
    "unannounced cut leave no room for more, and the total is shown without them."
)
_REFUSED = "These figures are the best that this round found. No version was made of them."
_NO_SUM = "With no sum, every farm counts as absent, at the most that it has declared."
_AWARDS = (
    "An award holds only with a fresh grant. Where there is a price, farms are awarded what they bid at it. "
    "Later quarter-hours are left for later rounds to sell, so they show load alone."
)


class Wording(NamedTuple):
    """What a release calls the parts of its check."""

    terms: Mapping[str, TermWords]
    allowance_unit: str
    margin_rule: str


class StoredCheck(NamedTuple):
    """One allowance's check as evidence holds it. Arrays are packed, by slot."""

    title: str
    note: str
    allowance: bytes
    terms: Mapping[str, bytes]  # One that is zero throughout is left out.
    added_kw: bytes  # the reserve and the margin together
    prices: Iterable[float] = ()  # in each interval that was sold, from the round's first


@singledispatch
def breakdowns(evidence: Evidence) -> tuple[Breakdown | None, Breakdown | None]:
    """The check of the round's fallback allowance, and that of its awards. Each is None if it has none."""
    verdict, limit = evidence.verdict, evidence.limit
    wording = Wording(TERM_WORDS, "kW of charging for each kWh of battery", "the sum of the lines below")
    note = _NO_SUM if not verdict.summed_kw else _FALLBACK if evidence.policy else _REFUSED
    fallback = StoredCheck("fallback", note, verdict.allowance, verdict.terms, verdict.reserve_kw)
    even_award = ALL_CLOSED if limit.cleared else limit.headroom  # It is given only where nothing was sold.
    steps = unpack(limit.cleared)
    expected = expected_price(limit, limit.issued)[: len(steps)]
    prices = price_at(steps, 0.0 if isinstance(evidence, FixedLadderEvidence) else expected).tolist()
    awards = StoredCheck("awards", _AWARDS, even_award, verdict.award_terms, verdict.award_reserve_kw, prices)
    found = broken_down(fallback, evidence, wording)
    return found and _explained(found, evidence, wording), broken_down(awards, evidence, wording)


def _explained(fallback: Breakdown, evidence: Evidence, wording: Wording) -> Breakdown:
    verdict, idle = evidence.verdict, Terms.from_stored(evidence.verdict.idle_terms)
    why = _why_closed(verdict, caps_kw := checked_caps_kw(evidence))
    spare_kw = _rounded(caps_kw - idle.total_kw)
    if any(why):
        check = StoredCheck(
            "worst day", "", verdict.allowance, verdict.idle_terms, pack(idle.total_kw - idle.summed_kw)
        )
        fallback = replace(fallback, worst_day=broken_down(check, evidence, wording))
    shown_kw = tuple(kw if text else None for kw, text in zip(spare_kw, why, strict=True))
    return replace(fallback, why=why, spare_to_charge_kw=shown_kw)


def _why_closed(verdict: CapResult, caps_kw: Floats) -> tuple[str, ...]:
    """By slot, why the fallback allowance lets no battery charge from the grid; empty where it does."""
    terms = Terms.from_stored(verdict.idle_terms)
    total_kw, allowance = terms.total_kw, unpack(verdict.allowance)

    def why(slot: int) -> str:
        rule = "may store only its own spare solar" if allowance[slot] == 0 else "may not charge"
        if (over_kw := total_kw[slot] - caps_kw[slot]) < -0.001 * caps_kw[slot]:
            return (
                f"Without a grant, a battery {rule} at this time: the room is kept for batteries that were "
                "just added, or the whole feeder has none."
            )
        parts = sorted(
            ((kw[slot], TERM_WORDS[name].label) for name, kw in terms._asdict().items()), reverse=True
        )
        listed = ", ".join(f"{label.lower()} {kw:,.0f}" for kw, label in parts if kw >= 0.5)
        return (
            f"Without a grant, a battery {rule} at this time. On the week's worst day, with no sun and no "
            f"charging, the check already comes to {total_kw[slot]:,.0f} kW, which is "
            f"{max(over_kw, 0):,.0f} over the cap: {listed}. "
            "The live signal may still grant room that it measures."
        )

    return tuple(why(slot) if verdict.idle_terms and allowance[slot] <= 0 else "" for slot in range(DAY))


def broken_down(check: StoredCheck, evidence: Evidence, wording: Wording) -> Breakdown | None:
    """The check with its sums worked out, or None if the round stored none."""
    if not (check.allowance and check.added_kw):
        return None
    added_kw = unpack(check.added_kw)
    terms_kw = {
        name: unpack(check.terms[name]) if name in check.terms else 0 * added_kw for name in wording.terms
    }

    def sum_of(part: Part) -> Floats:
        return sum((kw for name, kw in terms_kw.items() if wording.terms[name].part == part), 0 * added_kw)

    total_kw = sum_of("summed") + added_kw
    prices = dict(zip(slots_from(evidence.limit.issued).tolist(), check.prices, strict=False))
    return Breakdown(
        title=check.title,
        note=check.note,
        allowance=[round(each, 4) if each > CLOSED else None for each in unpack(check.allowance).tolist()],
        allowance_unit=wording.allowance_unit,
        price=[round(prices[slot], 3) if slot in prices else None for slot in range(DAY)],
        terms=[Term(name, *wording.terms[name], _rounded(kw)) for name, kw in terms_kw.items()],
        reserve_kw=_rounded(sum_of("reserve")),
        margin_kw=_rounded(added_kw - sum_of("reserve")),
        margin_rule=wording.margin_rule,
        total_kw=_rounded(total_kw),
        spare_kw=_rounded(checked_caps_kw(evidence) - total_kw),
    )


def branch_evidence(evidence: Evidence, branch_id: str) -> Evidence:
    """The round's evidence, with one branch's check and alarms in place of the whole feeder's."""
    limit, verdict = dict(evidence.limit.branches)[branch_id], evidence.verdict.branches[branch_id]
    alarms = tuple(
        each for each in evidence.verdict.alarms if each.text.startswith(f"on branch {branch_id}, ")
    )
    return replace(
        evidence,
        verdict=replace(CheckResult(**asdict(verdict)), alarms=alarms),
        limit=SafetyLimits(**asdict(limit)),
        nominal_cap_kw=limit.nominal_cap_kw,
        measured_kw=b"",
        measured_caps_kw=b"",
    )


def checked_caps_kw(evidence: Evidence) -> Floats:
    """By slot, the cap that the round was checked against."""
    return evidence.nominal_cap_kw * unpack(evidence.limit.share_scale)


def _rounded(kw: Floats) -> list[float]:
    return [round(each, 1) + 0.0 for each in kw.tolist()]  # Adding zero turns -0.0 into 0.0.
