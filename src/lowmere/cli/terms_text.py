"""The tables of `lowmere why`, from the API's account of a round."""

import textwrap
from collections.abc import Iterable, Iterator
from datetime import datetime
from typing import Any

from lowmere.errors import UserError

TIGHTEST_SLOTS = 8
_WIDTH = 100


def slot_at(time_of_day: str) -> int:
    """The slot that holds a time such as 17:30."""
    try:
        at = datetime.strptime(time_of_day, "%H:%M")
    except ValueError:
        raise UserError(f"--at is {time_of_day!r}, but must be a time of day such as 17:30") from None
    return at.hour * 4 + at.minute // 15


def terms_lines(found: dict[str, Any], picked: int | None) -> Iterator[str]:
    """Every term in one slot, by default the tightest, with a column for each allowance."""
    slot = found["tightest_slot"] if picked is None else picked
    columns = [each for each in (found["firm"], found["bold"]) if each]

    def row(label: str, cells: Iterable[str], meaning: str = "") -> str:
        return f"{label:<28}{''.join(f'{cell:>10}' for cell in cells)}  {meaning}".rstrip()

    def kw_row(label: str, lists: Iterable[list[float]], meaning: str = "") -> str:
        return row(label, (f"{kw[slot]:.1f}" for kw in lists), meaning)

    def result(label: str, field: str, meaning: str = "") -> str:
        return kw_row(label, (each[field] for each in columns), meaning)

    def terms(indent: str, part: str) -> Iterator[str]:
        for term in zip(*(each["terms"] for each in columns), strict=True):
            if term[0]["part"] == part:
                yield kw_row(indent + term[0]["label"], (each["kw"] for each in term), term[0]["meaning"])

    which = "the tightest; --at picks another" if picked is None else ""
    yield row(f"At {_clock(slot)} UTC, in kW", (each["title"] for each in columns), which)
    yield from terms("  ", "summed")
    yield from terms("+ ", "reserve")
    yield result("+ Margin", "margin_kw", columns[0]["margin_rule"])
    yield from terms("    ", "margin")
    yield result("= Total", "total_kw")
    yield kw_row("  Cap", [found["caps_kw"]] * len(columns))
    yield result("  Spare", "spare_kw", "the cap less the total")
    if (spare_kw := columns[0]["spare_to_charge_kw"][slot]) is not None:
        cells = [f"{spare_kw:.1f}", ""][: len(columns)]
        yield row("    with guard and cut", cells, "must be above zero for any fallback allowance")
    allowances = [_allowance(each, slot) for each in columns]
    yield row("  Allowance", allowances, columns[0]["allowance_unit"])
    if (price := columns[-1]["price"][slot]) is not None:
        yield row("  Price", ["", f"{price:.3f}"], "of congestion, as a part of the mean import price")
    yield ""
    for why in filter(None, (each["why"][slot] for each in columns)):
        yield from (*textwrap.wrap(why, _WIDTH), "")
    yield from textwrap.wrap(" ".join(each["note"] for each in columns), _WIDTH)


def tightest_lines(found: dict[str, Any]) -> Iterator[str]:
    """The parts of the inequality in the slots where the first allowance has the least to spare."""
    check = found["firm"]
    checked_kw = found["summed_kw"] or [0.0] * len(found["caps_kw"])
    columns = checked_kw, check["reserve_kw"], check["margin_kw"], found["caps_kw"], check["spare_kw"]
    yield f"Where the {check['title']} allowance has the least to spare, in kW:"
    yield "    UTC   checked   reserve    margin       cap     spare"
    for slot in sorted(sorted(range(len(checked_kw)), key=check["spare_kw"].__getitem__)[:TIGHTEST_SLOTS]):
        yield f"  {_clock(slot)}" + "".join(f"{kw[slot]:10.1f}" for kw in columns)


def _allowance(column: dict[str, Any], slot: int) -> str:
    if column["price"][slot] is not None:
        return "by bids"
    if (allowance := column["allowance"][slot]) is None:
        return "none" if column["title"] == "awards" else "closed"
    return f"{allowance:.4f}"


def _clock(slot: int) -> str:
    return f"{slot // 4:02}:{slot % 4 * 15:02}"
