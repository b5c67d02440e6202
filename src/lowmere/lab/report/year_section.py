"""The part of the report for a co-op that has yet to buy: a year's saving, the payback, and meters' worth."""

from collections.abc import Callable, Iterable
from html import escape

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import DAY
from lowmere.lab.report.markup import counted, folded, table
from lowmere.lab.report.score import Findings
from lowmere.lab.report.with_meters import METERS_IN_WORDS
from lowmere.lab.report.year import LEAST_DAYS, LEAST_WEEKS, YEAR, Estimate, payback_years, yearly

LONGEST_LIFE = 30  # years. No battery lasts longer.


def year_headline(found: Findings, battery_price: float | None) -> tuple[str, str] | None:
    """All farms' saving in a year, and the sentences that go with it; None if the run is too short."""
    (saved, off_bills), money = _savings(found), found.run.fleet.money
    if not (year := yearly(saved.sum(0))):
        return None
    detail = (
        f"That is after wear, if the year is like these days. The run's worst {_period(found)} would make "
        f"{money(_rough(year.low))} a year, and its best {money(_rough(year.high))}; other seasons can be "
        "outside both."
    )
    if battery_price:
        price, fall = battery_price * found.accounts.batteries[:, 0].sum(), yearly(off_bills.sum(0))
        assert fall
        detail += (
            f" The batteries cost {money(price)}, which pays for their wear, and bills fall by about "
            f"{money(_rough(fall.likely))} a year. Years to pay back {money(battery_price)} per kWh: "
            f"{_payback(price, off_bills.sum(0))}."
        )
    if meters := _meters_per_year(found):
        detail += f" Feeder meters would add about {money(meters[2])}."
    return f"About {money(_rough(year.likely))}", detail


def year_section(found: Findings, battery_price: float | None) -> Iterable[str]:
    """The section's HTML. `battery_price` is per kWh of battery."""
    fleet, (saved, off_bills), sizes_kwh = found.run.fleet, _savings(found), found.accounts.batteries[:, 0]
    if (days := found.accounts.intervals // DAY - 1) < LEAST_DAYS:
        yield f"<p>It takes a run of {LEAST_DAYS + 1} days or more to estimate a year.</p>"
        return
    period = _period(found)
    yield (
        f"<p>This scales the {counted(days, 'day')} after the first to a year. In brackets are a year of the "
        f"worst {period} and one of the best. Other seasons' load, sun and prices can fall outside that.</p>"
    )
    unit = fleet.currency and f", {fleet.currency}"
    columns = ["Battery, kWh", f"Saving in the run{unit}", f"In a year{unit}"]
    columns += [f"Fall in bills a year{unit}", "Payback, years"] if battery_price else []

    def cells(kwh: float, saving: Floats, off_bill: Floats) -> list[str]:
        shown = [f"{kwh:,.0f}", _whole(saving.sum()), _in_a_year(saving)]
        return (
            [*shown, _in_a_year(off_bill), _payback(battery_price * kwh, off_bill)]
            if battery_price
            else shown
        )

    totals = cells(sizes_kwh.sum(), saved.sum(0), off_bills.sum(0))
    yield table(["", "All farms"], zip(columns, totals, strict=True))
    if battery_price:
        yield (
            f"<p>Payback is a price of {escape(fleet.money(battery_price))} per kWh of battery, "
            "over a year's fall in bills. That is the saving before wear, since the price pays for wear. "
            "Nor is interest or upkeep.</p>"
        )
    else:
        yield "<p>For the payback, give <code>lowmere report</code> a <code>--battery-price</code>.</p>"
    for count, worth in _meters_per_year(found).items():
        meters, added = METERS_IN_WORDS[count].capitalize(), escape(fleet.money(worth))
        yield f"<p>{meters} on each feeder would add about <b>{added} a year</b>.</p>"
    is_mixed = len(fleet.tariff_ids) > 1
    rows = [
        (f"{site_id} ({fleet.site(site_id).tariff_id})" if is_mixed else site_id, *cells(kwh, *figures))
        for site_id, kwh, *figures in zip(fleet.site_ids, sizes_kwh, saved, off_bills, strict=True)
        if kwh > 0
    ]
    yield folded("Each farm's year", ["Farm (tariff)" if is_mixed else "Farm", *columns], rows)


def _period(found: Findings) -> str:
    return "week" if found.accounts.intervals // DAY - 1 >= 7 * LEAST_WEEKS else "day"


def _savings(found: Findings) -> tuple[Floats, Floats]:
    """Site x interval: the saving, and the fall in the bill, which is that before wear."""
    run, accounts = found.run, found.accounts
    saved = accounts.savings(run.powers)
    return saved, saved + accounts.wear(run.powers)


def _meters_per_year(found: Findings) -> dict[int, float]:
    scale = YEAR / (found.settled.stop - found.settled.start)
    return {count: _rough(max(worth, 0.0) * scale) for count, worth in found.meters_worth.items()}


def _in_a_year(by_interval: Floats) -> str:
    return _ranged(yearly(by_interval), lambda each: _whole(_rough(each)))


def _payback(price: float, off_bill: Floats) -> str:
    year = yearly(off_bill)
    return _ranged(year and payback_years(price, year), _years)


def _ranged(estimate: Estimate | None, text: Callable[[float], str]) -> str:
    assert estimate
    likely, low, high = map(text, estimate)
    return likely if low == high else f"{likely} ({low} to {high})"


def _rough(amount: float) -> float:
    """To three figures, which is more than an estimate deserves."""
    return float(f"{amount:.3g}")


def _whole(amount: float) -> str:
    return f"{round(amount):,}"


def _years(years: float) -> str:
    return f"{years:.1f}" if years <= LONGEST_LIFE else f"over {LONGEST_LIFE}"
