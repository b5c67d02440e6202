"""A round that an earlier release decided. Its check had other terms, and is still explained in those."""

import msgspec
import numpy as np
from msgspec import Raw, Struct
from msgspec.structs import asdict, astuple

from lowmere.core.formats.outcomes import Limits, converted_policy, with_fields
from lowmere.core.grid.arrays import unpack
from lowmere.core.limits.explained import Breakdown
from lowmere.core.limits.inequality import TermWords
from lowmere.core.protocol.breakdown import StoredCheck, Wording, breakdowns, broken_down
from lowmere.core.protocol.codec import converts, decode
from lowmere.core.protocol.records import Evidence, FixedLadderEvidence

_BID_PRICES = 0.0, 0.0, 0.0, 0.0, 0.03, 0.1, 0.2, 0.35, 0.5, 0.7
_TERMS = {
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


class _Verdict(Struct, frozen=True):
    bold_reserve_kw: bytes = b""
    bold_terms: dict[str, bytes] = {}


class _Evidence(Struct, frozen=True):
    """The fields that have changed."""

    verdict: _Verdict
    limit: Limits
    policy: Raw
    version: int | None
    marks_unsigned: bool = False


class EarlierEvidence(Evidence, frozen=True, kw_only=True):
    """Evidence in format 1. Its `verdict.terms` and `verdict.allowance` are those of its firm allowance."""

    bold: _Verdict
    sale: Limits
    marks_unsigned: bool  # Its owner marked a version that it gave up. The first releases' did not.


@converts(Evidence, 1)
def converted_evidence(body: bytes | Raw) -> Evidence:
    """The same account of the round."""
    old = msgspec.msgpack.decode(body, type=_Evidence)
    policy = converted_policy(old.policy) if old.version else None
    kept = msgspec.msgpack.decode(
        with_fields(body, policy=policy, limit=old.limit.converted()), type=Evidence
    )
    return EarlierEvidence(
        **asdict(kept), bold=old.verdict, sale=old.limit, marks_unsigned=old.marks_unsigned
    )


class _Format3Limits(Struct, frozen=True):
    learned_price: Raw = Raw()  # This is its name in those bytes, whatever `SafetyLimits` calls it.


class _Format2Or3(Struct, frozen=True):
    limit: _Format3Limits


def decode_evidence(data: bytes) -> Evidence:
    """A round's evidence in any format. Raises Malformed.

    Stored formats 2 and 3 both begin it with the byte 2. Only the limits of format 3 have a learned price.
    """
    evidence = decode(data, Evidence)
    if (
        data[0] == 2
        and not msgspec.msgpack.decode(memoryview(data)[1:], type=_Format2Or3).limit.learned_price
    ):
        return FixedLadderEvidence(*astuple(evidence))
    return evidence


def was_given_up_unmarked(evidence: Evidence, after: Evidence | None) -> bool:
    """Whether a version was given up by an owner that stored no mark. The next round then has its base."""
    is_unmarked = isinstance(after, EarlierEvidence) and not after.marks_unsigned
    return is_unmarked and after is not None and after.base_version == evidence.base_version


@breakdowns.register
def _as_it_was_checked(evidence: EarlierEvidence) -> tuple[Breakdown | None, Breakdown | None]:
    verdict, bold, limit = evidence.verdict, evidence.bold, evidence.sale
    if not verdict.allowance:  # The first release stored no terms.
        return None, None
    rule = f"the safety factor, {verdict.safety:g}, times (sqrt(event^2 + one-off^2) + spread)"
    wording = Wording(_TERMS, "kW above a farm's baseline, per kWh of its claim", rule)
    note = _NO_SUM if not verdict.summed_kw else _FIRM if evidence.policy else _REFUSED
    prices = np.interp(unpack(limit.cleared), np.arange(len(_BID_PRICES)), _BID_PRICES).tolist()
    firm = StoredCheck("firm", note, verdict.allowance, verdict.terms, verdict.reserve_kw)
    sold = StoredCheck("bold", _BOLD, limit.allowance, bold.bold_terms, bold.bold_reserve_kw, prices)
    return broken_down(firm, evidence, wording), broken_down(sold, evidence, wording)
