"""Checks of a tariff for gaps, wrong units, swapped columns and past dates. Files and the API share them.

A tariff names no currency, so its prices are judged against `usual_price`: roughly what a kWh costs. A spike
differs from a wrong unit in how long it lasts.
"""

from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

from lowmere.clock import INTERVAL_S, time_at

USUAL_PRICE = 0.25  # suits euros, pounds, dollars and francs
# In usual prices, of either sign. Wholesale markets cap their prices at 4 to 21 a kWh in those currencies.
SPIKE, HIGHEST = 8, 100
LONGEST_SPIKE_H = 12  # in any 24
COLUMNS = ("import_price", "export_price")
_PER_HOUR = int(3600 // INTERVAL_S)


class PriceRow(NamedTuple):
    interval: int
    row: int  # where the user will find it
    import_price: float
    export_price: float


class TariffProblem(NamedTuple):
    row: int
    column: str
    sentence: str


def when(interval: int) -> str:
    return f"{time_at(interval):%Y-%m-%d %H:%M} UTC"


def find_gap(rows: Sequence[PriceRow], way_through: str) -> TariffProblem | None:
    """The first row that follows unpriced intervals. `rows` has one for each interval, in order."""
    for before, row in pairwise(rows):
        if (apart := row.interval - before.interval) > 1:
            if apart in (2, _PER_HOUR):
                cause = "Is a row missing, or are some rows further apart than others?"
            else:
                cause = "Are rows missing, or is there a row only where the price changes?"
            gap = (
                f"there are no prices from {when(before.interval + 1)} until this row's {when(row.interval)}"
            )
            sentence = f"{gap}. {cause} Give every interval a row, or if the gap is meant, {way_through}."
            return TariffProblem(row.row, "time", sentence)
    return None


def find_wrong_unit(rows: Sequence[PriceRow], usual_price: float, way_through: str) -> TariffProblem | None:
    """A row whose price is too large, or too large for too long. `rows` is as for `find_gap`."""
    spike, highest, most = SPIKE * usual_price, HIGHEST * usual_price, LONGEST_SPIKE_H * _PER_HOUR
    for column in COLUMNS:
        high = [(row, price) for row in rows if abs(price := getattr(row, column)) > spike]
        for at, (row, price) in enumerate(high):
            if abs(price) > highest:
                why = f"even a spike stays within ±{highest:g}"
            elif at + most < len(high) and high[at + most][0].interval - row.interval < 24 * _PER_HOUR:
                why = f"prices are beyond ±{spike:g} for more than {LONGEST_SPIKE_H} of the next 24 hours"
            else:
                continue
            cause = _likely_unit([abs(each) for _, each in high], usual_price)
            sentence = (
                f"{price:g} at {when(row.interval)} can't be a price per kWh: {why}. {cause} If it is right, "
                f"as in a currency where a kWh costs far more than {usual_price:g}, {way_through}."
            )
            return TariffProblem(row.row, column, sentence)
    return None


def find_swap(rows: Sequence[PriceRow]) -> TariffProblem | None:
    """The first row where exporting pays more than importing costs, if most rows are like that."""
    # A negative import price is under a fixed export price with no mistake.
    upside_down = [row for row in rows if row.export_price > row.import_price >= 0]
    if 2 * len(upside_down) <= len(rows):
        return None
    row = upside_down[0]
    sentence = (
        f"found {row.export_price:g}; expected at most the import_price of {row.import_price:g}. It is the "
        f"higher in {len(upside_down)} of {len(rows)} quarter-hours. Are the two columns swapped?"
    )
    return TariffProblem(row.row, "export_price", sentence)


def find_all_past(rows: Sequence[PriceRow], now: int) -> TariffProblem | None:
    """The last row, if even that is over a day before the interval `now`. `rows` is in order.

    Farms train on the last day's prices, so those may be loaded or corrected alone.
    """
    if (last := rows[-1]).interval >= (earliest := now - 24 * _PER_HOUR):
        return None
    sentence = (
        f"found {when(last.interval)} as the latest time; expected prices for {when(earliest)} or later. "
        "Is it an old file, or is the year wrong?"
    )
    return TariffProblem(last.row, "time", sentence)


def spike_warning(rows: Sequence[PriceRow], usual_price: float) -> str:
    """A sentence on the largest price if it is a spike: a few hours in a wrong unit look the same."""
    price, interval = max(
        ((getattr(row, column), row.interval) for row in rows for column in COLUMNS), key=lambda p: abs(p[0])
    )
    if abs(price) <= SPIKE * usual_price:
        return ""
    return f"Check that {price:g} per kWh at {when(interval)} is a real spike, and not in another unit."


def _likely_unit(high: list[float], usual_price: float) -> str:
    cents, per_mwh = "in cents (divide by 100)", "per MWh (divide by 1000)"
    is_per_mwh = sorted(high)[len(high) // 2] > 2 * HIGHEST * usual_price
    return f"Is it {per_mwh}?" if is_per_mwh else f"Is it {cents}, or {per_mwh}?"
