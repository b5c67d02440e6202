"""Checks for inputs that are valid but probably mistaken. Files, commands and the API share them.

A wrong unit is out by a factor of 100 or 1,000, so the bounds are wide enough for homes and factories alike.
A tariff names no currency, so its prices are judged against `usual_price`: roughly what a kWh costs. A spike
differs from a wrong unit in how long it lasts. A user who knows better can insist.
"""

from collections.abc import Iterator, Sequence
from itertools import groupby, pairwise
from typing import NamedTuple

from lowmere.core.grid.site import INTERVALS_PER_HOUR, UNSTATED_KW, Branch, Feeder, Site
from lowmere.core.grid.time import time_at

LARGEST_SHARE_KW = 20_000.0  # A site that needs more has a substation of its own.
LARGEST_EMPTY_FEEDER_KW = 100_000.0  # With no farms yet, a feeder has nothing else to be compared with.
SMALLEST_IN_WATTS = 1000.0  # No connection or battery is under 1 kW, so a lower figure is not in watts.
TIMES_CAP = 10  # The most that anything on a feeder can be, against its cap.
TIMES_SIZE = 200  # The most that a connection or battery can be, against its farm's other figures.
LIKELY_PEAK = 20  # A farm's demand is at most this many times the larger of its share and its battery's kW.
BATTERY_HOURS = 0.05, 100.0  # The least and most that a battery lasts at full power.
USUAL_BATTERY = {"efficiency": 0.95, "wear_per_kwh": 0.03}  # assumed, and said to be, where they are left out
WEAR_TIMES_PRICE = 2  # A battery that wears more than this many usual prices would never be used.
DEEPEST_CUT = 100  # A temporary cap is at least the usual one over this.

USUAL_PRICE = 0.25  # suits euros, pounds, dollars and francs
# In usual prices, of either sign. Wholesale markets cap their prices at 4 to 21 a kWh in those currencies.
SPIKE, HIGHEST = 8, 100
LONGEST_SPIKE_H = 12  # in any 24
LONGEST_FREE_AT_END_H = 1  # of prices of exactly 0 that end a file
# Export that costs money in this part of the dearest hours has the wrong sign, if there are enough hours.
MOSTLY_NEGATIVE, FEWEST_FOR_SIGN_H = 0.75, 12
COLUMNS = ("import_price", "export_price")

_WATTS = "Is it in W, not kW?"


class Doubt(NamedTuple):
    """A figure that is probably a mistake."""

    field: str
    sentence: str  # the value found, the value expected and the likely cause


def site_doubts(site: Site, cap_kw: float, usual_price: float, peak_kw: float = 0.0) -> Iterator[Doubt]:
    """The likely mistakes in a site's figures.

    `cap_kw` is its feeder's, and `peak_kw` is its highest demand or solar, if that is known.
    """
    battery = site.battery
    if site.share_kw > LARGEST_SHARE_KW:
        yield _above("share_kw", site.share_kw, LARGEST_SHARE_KW, "for one site on a feeder", _WATTS)
    connection_kw = max(site.share_kw, battery.kw, peak_kw)
    for field, kw, size_kw, size in (
        ("battery_kw", battery.kw, max(site.share_kw, peak_kw), "the farm's share or load"),
        ("import_kw", site.import_kw, connection_kw, "the farm's share, battery or load"),
        ("export_kw", site.export_kw, connection_kw, "the farm's share, battery or load"),
    ):
        if kw == UNSTATED_KW or kw < SMALLEST_IN_WATTS:
            continue
        if kw > TIMES_CAP * cap_kw:
            yield _above(field, kw, TIMES_CAP * cap_kw, f"on a feeder with a cap of {cap_kw:g} kW", _WATTS)
        elif kw > TIMES_SIZE * size_kw:
            most_kw = max(TIMES_SIZE * size_kw, SMALLEST_IN_WATTS)
            yield _above(field, kw, most_kw, f"where {size} is {size_kw:g} kW", _WATTS)
    least_h, most_h = BATTERY_HOURS
    if battery.kw and battery.kwh > most_h * battery.kw:
        basis = f"for a battery_kw of {battery.kw:g}"
        yield _above("battery_kwh", battery.kwh, most_h * battery.kw, basis, "Is it in Wh, not kWh?")
    elif 0 < battery.kwh < least_h * battery.kw:
        basis = f"for a battery_kwh of {battery.kwh:g}"
        yield _above("battery_kw", battery.kw, battery.kwh / least_h, basis, _WATTS)
    if battery.wear_per_kwh > (most := WEAR_TIMES_PRICE * usual_price):
        basis = f"where a kWh usually costs {usual_price:g}"
        yield _above("wear_per_kwh", battery.wear_per_kwh, most, basis, "Is it in cents?")


def cap_doubts(feeder: Feeder) -> Iterator[Doubt]:
    """A doubt about a cap that, read as watts, would still hold all of its farms' shares."""
    shares_kw = sum(site.share_kw for site in feeder.sites)
    if not shares_kw:
        if feeder.cap_kw > LARGEST_EMPTY_FEEDER_KW:
            yield _above("cap_kw", feeder.cap_kw, LARGEST_EMPTY_FEEDER_KW, "with no shares yet", _WATTS)
    elif feeder.cap_kw / 1000 >= 0.999 * shares_kw:  # Shares are rounded, and may be a hair over.
        found = f"found {feeder.cap_kw:.10g}; expected under 1,000 times the shares' sum of {shares_kw:g} kW"
        yield Doubt("cap_kw", f"{found}. {_WATTS}")


def new_cap_doubts(cap_kw: float, was_kw: float) -> Iterator[Doubt]:
    """A doubt about a feeder's cap that is many times its last."""
    if cap_kw > max(TIMES_CAP * was_kw, SMALLEST_IN_WATTS):
        yield _above("cap_kw", cap_kw, TIMES_CAP * was_kw, f"after a cap of {was_kw:g} kW", _WATTS)


def check_setting_doubts(feeder: Feeder) -> Iterator[Doubt]:
    """Doubts about a firm cap, or a peak of the uninstalled sites, that is far from the feeder's size."""
    for doubt in temporary_cap_doubts(feeder.firm_cap_kw or 0.0, feeder.cap_kw):
        yield doubt._replace(field="firm_cap_kw")
    shares_kw = sum(site.share_kw for site in feeder.sites if not site.installed)
    if (peak_kw := feeder.uninstalled_peak_kw) is None:
        return
    if peak_kw > TIMES_CAP * feeder.cap_kw:
        yield _above("uninstalled_peak_kw", peak_kw, feeder.cap_kw, "on this feeder", _WATTS)
    elif peak_kw < shares_kw / DEEPEST_CUT:
        found = f"found {peak_kw:g}; expected at least {shares_kw / DEEPEST_CUT:g} for sites whose shares"
        yield Doubt("uninstalled_peak_kw", f"{found} add up to {shares_kw:g} kW. Is it in MW, not kW?")


def branch_doubts(feeder: Feeder, branch: Branch) -> Iterator[Doubt]:
    """Doubts about a branch whose cap would hold nothing back, or whose firm cap is far from that cap."""
    own = feeder.on_branch(branch)
    if not own.sites:
        yield Doubt("branch_id", f"no site is on {branch.branch_id!r}, so its cap would limit nothing.")
    if branch.cap_kw > TIMES_CAP * feeder.cap_kw:
        yield _above("cap_kw", branch.cap_kw, feeder.cap_kw, "on this feeder", _WATTS)
    for doubt in temporary_cap_doubts(branch.firm_cap_kw or 0.0, branch.cap_kw):
        yield doubt._replace(field="firm_cap_kw")


def export_cap_doubts(feeder: Feeder) -> Iterator[Doubt]:
    """A doubt about an export cap that is far from the feeder's size."""
    if (kw := feeder.export_cap_kw or 0.0) > TIMES_CAP * feeder.cap_kw:
        yield _above("export_cap_kw", kw, TIMES_CAP * feeder.cap_kw, "on this feeder", _WATTS)
    elif 0 < kw <= (least_kw := feeder.cap_kw / 1000):
        yield Doubt("export_cap_kw", f"found {kw:g}; expected 0, or over {least_kw:g}. Is it in MW, not kW?")


def temporary_cap_doubts(cap_kw: float, usual_kw: float) -> Iterator[Doubt]:
    """A doubt about a temporary cap that is far from the feeder's usual one."""
    basis = f"on a feeder whose usual cap is {usual_kw:g} kW"
    if 0 < cap_kw < (least_kw := usual_kw / DEEPEST_CUT):
        found = f"found {cap_kw:g}; expected at least {least_kw:g} {basis}"
        yield Doubt("cap_kw", f"{found}. Is it in MW, not kW?")
    elif cap_kw > TIMES_CAP * usual_kw:
        yield _above("cap_kw", cap_kw, usual_kw, basis, _WATTS)


def load_doubts(usual_kw: float, cap_kw: float) -> Iterator[Doubt]:
    """A doubt about a load far over the cap. `usual_kw` is the sum of the sites' median demands."""
    if usual_kw > TIMES_CAP * cap_kw:
        found = f"found a usual {usual_kw:.0f} in all; expected less than the cap of {cap_kw:g} kW"
        yield Doubt("demand_kw", f"{found}. {_WATTS}")


def _above(field: str, found: float, most: float, basis: str, cause: str) -> Doubt:
    return Doubt(field, f"found {found:.10g}; expected at most {most:.10g} {basis}. {cause}")


class PriceRow(NamedTuple):
    """One interval's prices per kWh, as a user gave them."""

    interval: int
    row: int  # where the user will find it
    import_price: float
    export_price: float


class TariffProblem(NamedTuple):
    """A likely mistake in a tariff, and where it is."""

    row: int
    column: str
    sentence: str


def when(interval: int) -> str:
    """The start of an interval, as text for a message."""
    return f"{time_at(interval):%Y-%m-%d %H:%M} UTC"


def find_gap(rows: Sequence[PriceRow], way_through: str) -> TariffProblem | None:
    """The first row that follows unpriced intervals.

    `rows` has one for each priced interval, in order. `way_through` tells the user how to insist.
    """
    for before, row in pairwise(rows):
        if (apart := row.interval - before.interval) > 1:
            if apart in (2, INTERVALS_PER_HOUR):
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
    spike, highest, most = SPIKE * usual_price, HIGHEST * usual_price, LONGEST_SPIKE_H * INTERVALS_PER_HOUR
    for column in COLUMNS:
        high = [(row, price) for row in rows if abs(price := getattr(row, column)) > spike]
        for at, (row, price) in enumerate(high):
            if abs(price) > highest:
                why = f"even a spike stays within ±{highest:g}"
            elif (
                at + most < len(high) and high[at + most][0].interval - row.interval < 24 * INTERVALS_PER_HOUR
            ):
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
    rows = [row for row in rows if not row.import_price < min(row.export_price, 0)]
    upside_down = [row for row in rows if row.export_price > row.import_price]
    if 2 * len(upside_down) <= len(rows):
        return None
    row = upside_down[0]
    sentence = (
        f"found {row.export_price:g}; expected at most the import_price of {row.import_price:g}. It is the "
        f"higher in {len(upside_down)} of {len(rows)} quarter-hours. Are the two columns swapped?"
    )
    return TariffProblem(row.row, "export_price", sentence)


def find_export_as_a_cost(rows: Sequence[PriceRow]) -> TariffProblem | None:
    """The dearest row, if export costs money even when import is dear. Real negative prices come in a glut.

    Some suppliers write every price as a cost, so that export which earns is negative.
    """
    if len(rows) < FEWEST_FOR_SIGN_H * INTERVALS_PER_HOUR:
        return None
    prices = sorted(row.import_price for row in rows)
    # Where export never earns, it may be paid for only in a short peak.
    earns = any(row.export_price > 0 for row in rows)
    for dear_price in prices[len(rows) * 3 // 4], *([] if earns else prices[-1:]):
        dear = [row for row in rows if row.import_price >= dear_price > 0]
        if len(negative := [row for row in dear if row.export_price < 0]) > MOSTLY_NEGATIVE * len(dear):
            break
    else:
        return None
    row = max(negative, key=lambda each: each.import_price)
    sentence = (
        f"found {row.export_price:g}; expected what a kWh of export earns. It is below 0 even when import is "
        "dearest. Is it written as a cost, with the other sign?"
    )
    return TariffProblem(row.row, "export_price", sentence)


def find_all_past(rows: Sequence[PriceRow], now: int) -> TariffProblem | None:
    """The last row, if even that is over a day before the interval `now`. `rows` is in order.

    Farms train on the last day's prices, so those may be loaded or corrected alone.
    """
    if (last := rows[-1]).interval >= (earliest := now - 24 * INTERVALS_PER_HOUR):
        return None
    sentence = (
        f"found {when(last.interval)} as the latest time; expected prices for {when(earliest)} or later. "
        "Is it an old file, or is the year wrong?"
    )
    return TariffProblem(last.row, "time", sentence)


def find_spike(rows: Sequence[PriceRow], usual_price: float) -> TariffProblem | None:
    """The largest price, if it is a spike. A few hours in a wrong unit look the same."""
    row, column = max(((row, column) for row in rows for column in COLUMNS), key=lambda at: abs(getattr(*at)))
    if abs(price := getattr(row, column)) <= SPIKE * usual_price:
        return None
    sentence = f"found {price:g} per kWh at {when(row.interval)}. Is it a real spike, or in another unit?"
    return TariffProblem(row.row, column, sentence)


def placeholder_runs(rows: Sequence[PriceRow]) -> Iterator[list[PriceRow]]:
    """Each long run of free power. Some sources write 0 for prices that are not out yet."""
    for is_free, group in groupby(rows, lambda row: row.import_price == 0):
        run = list(group)
        longest_h = LONGEST_FREE_AT_END_H if run[-1] == rows[-1] else LONGEST_SPIKE_H
        if is_free and len(run) > longest_h * INTERVALS_PER_HOUR:
            yield run


def find_placeholders(rows: Sequence[PriceRow]) -> TariffProblem | None:
    """The first row of the first of the `placeholder_runs`."""
    for run in placeholder_runs(rows):
        sentence = (
            f"found 0 for {len(run) / INTERVALS_PER_HOUR:g} hours from {when(run[0].interval)}. "
            "Is power free then, or are these prices not out yet? If they are not, delete their rows."
        )
        return TariffProblem(run[0].row, "import_price", sentence)
    return None


def likely_mistakes(rows: Sequence[PriceRow], usual_price: float, now: int) -> list[TariffProblem]:
    """What must be insisted on in prices that are loaded in interval `now`. `rows` is as for `find_gap`."""
    found = [find_swap(rows), find_export_as_a_cost(rows), find_all_past(rows, now), find_placeholders(rows)]
    found.append(find_spike(rows, usual_price))
    return [each for each in found if each]


def _likely_unit(high: list[float], usual_price: float) -> str:
    cents, per_mwh = "in cents (divide by 100)", "per MWh (divide by 1000)"
    is_per_mwh = sorted(high)[len(high) // 2] > 2 * HIGHEST * usual_price
    return f"Is it {per_mwh}?" if is_per_mwh else f"Is it {cents}, or {per_mwh}?"
