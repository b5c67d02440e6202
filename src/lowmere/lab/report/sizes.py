"""Which size of battery pays: a study of each size in weeks from all over a year.

    a year's fall in bills = the mean of the weeks' falls * 365 / 7
    present value          = that * (1 - (1 + interest) ** -years) / interest - the price

The fall in bills is before wear, since the price pays for that. Each week follows a day that is not counted,
since batteries start half full for nothing.
"""

import dataclasses
import math
import os
import tempfile
from collections.abc import Callable, Sequence
from concurrent.futures import as_completed
from numbers import Real
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.history import WEEK
from lowmere.core.grid.site import DAY, MAX_AMOUNT, UNSTATED_KW, Site
from lowmere.core.protocol.farm.local import warm_up
from lowmere.errors import UserError
from lowmere.lab.fleet.faults import NO_FAULTS, Faults
from lowmere.lab.fleet.folder import HISTORY, Fleet, with_connections
from lowmere.lab.report.run import read_run
from lowmere.lab.report.year import LEAST_DAYS, YEAR
from lowmere.lab.run.scenario import check_request
from lowmere.lab.study.study import Study, StudyOptions
from lowmere.runtime.pool import process_pool

HOURS = 2.0  # that a battery lasts at full power, at a site that is listed with none
WEEKS = 12  # that stand for a year, unless another number is asked for
MOST_SIZES, MOST_YEARS = 20, 50


@dataclasses.dataclass(frozen=True)
class Purchase:
    """What a battery costs, and the money that pays for it. Raises UserError for a figure out of range."""

    price_per_kwh: float  # installed
    fixed_cost: float = 0.0  # of each battery, whatever its size
    years: float = 12.0  # its life
    interest: float = 0.06  # a year

    def __post_init__(self) -> None:
        for name, least, most, note in (
            ("price_per_kwh", 0, MAX_AMOUNT, ""),
            ("fixed_cost", 0, MAX_AMOUNT, ""),
            ("years", 1, MOST_YEARS, ""),
            ("interest", 0, 0.99, ", such as 0.06 for 6%"),
        ):
            if not (isinstance(found := getattr(self, name), Real) and least <= float(found) <= most):
                words = name.replace("_", " ").replace("kwh", "kWh")
                raise UserError(f"{words} is {found!r}; expected a number from {least} to {most:g}{note}")

    @property
    def annuity(self) -> float:
        """What 1 a year, at each year's end throughout its life, is worth now."""
        return float(1 - (1 + self.interest) ** -self.years) / self.interest if self.interest else self.years


class SizeResult(NamedTuple):
    """One size at every farm. Money is the mean farm's."""

    battery_kwh: float
    price: float
    fall_in_bills_a_year: float
    net_a_year: float  # that, less a loan's yearly payment over the battery's life
    present_value: float  # of the falls in bills, less the price
    payback_years: float  # with interest; inf if never
    farms_that_gain: int  # whose own present value is above 0
    farms_it_suits_best: int  # of those, the ones for which no other size has a higher one
    breaches: int


class Sizing(NamedTuple):
    """Each size's result, and the weeks behind them."""

    results: list[SizeResult]
    weeks: list[range]  # of intervals
    by_week: Floats  # size x week: the mean farm's fall in bills, in a year of such weeks

    @property
    def span_days(self) -> int:
        """From the start of the first week to the end of the last."""
        return (self.weeks[-1].stop - self.weeks[0].start) // DAY


def compare_sizes(
    fleet: Fleet,
    sizes_kwh: Sequence[float],
    purchase: Purchase,
    weeks: int,
    options: StudyOptions,
    faults: Faults = NO_FAULTS,
    on_run: Callable[[int, int], None] = lambda done, total: None,
) -> Sizing:
    """Studies each size in up to so many weeks, at all farms at once. Raises UserError before any starts."""
    if not 0 < len(sizes_kwh) <= MOST_SIZES or not all(0 < kwh < MAX_AMOUNT for kwh in sizes_kwh):
        raise UserError(
            f"the sizes are {list(sizes_kwh)}; expected 1 to {MOST_SIZES} figures in kWh, above 0"
        )
    if weeks < 1:
        raise UserError(f"the weeks of the year are {weeks}; expected 1 or more")
    if not any(feeder.installed_sites for feeder in fleet.feeders):
        raise UserError("no site of the fleet is installed, so there is no battery to size")
    check_request(fleet, options.rule if isinstance(options.rule, str) else "default", None)
    sizes_kwh, spans = sorted(set(sizes_kwh)), sample_weeks(fleet, weeks)
    fleets = [_during(with_size(fleet, kwh), span) for kwh in sizes_kwh for span in spans]
    cores = options.processes or len(os.sched_getaffinity(0))
    options = dataclasses.replace(
        options, processes=max(min(cores // len(fleets), len(fleet.site_ids) // 8), 1)
    )
    warm_up()
    with (
        tempfile.TemporaryDirectory(prefix="lowmere-") as scratch,
        process_pool(min(cores, len(fleets)), "fork") as pool,
    ):
        jobs = [pool.submit(_studied, each, options, faults, scratch) for each in fleets]
        for done, job in enumerate(as_completed(jobs), 1):
            job.result()
            on_run(done, len(jobs))
    falls, breaches = (
        np.reshape([job.result()[part] for job in jobs], (len(sizes_kwh), len(spans), -1)) for part in (0, 1)
    )
    return Sizing(results(sizes_kwh, falls.mean(1), breaches.sum((1, 2)), purchase), spans, falls.mean(2))


def results(
    sizes_kwh: Sequence[float], falls: Floats, breaches: Floats, purchase: Purchase
) -> list[SizeResult]:
    """Each size's result, from a year's fall in bills: size x farm."""
    prices = purchase.fixed_cost + purchase.price_per_kwh * np.array(sizes_kwh, float)
    values = falls * purchase.annuity - prices[:, None]
    return [
        SizeResult(
            float(kwh),
            price := float(prices[size]),
            fall := float(falls[size].mean()),
            fall - price / purchase.annuity,
            float(values[size].mean()),
            _payback_years(price, fall, purchase.interest),
            int((values[size] > 0).sum()),
            int(((values[size] > 0) & (values.argmax(0) == size)).sum()),
            int(breaches[size]),
        )
        for size, kwh in enumerate(sizes_kwh)
    ]


def _payback_years(price: float, a_year: float, interest: float) -> float:
    if a_year <= price * interest:
        return math.inf
    return -math.log1p(-price * interest / a_year) / math.log1p(interest) if interest else price / a_year


def sample_weeks(fleet: Fleet, most: int) -> list[range]:
    """The middle week of each of so many equal parts of the traces' last year. Short traces give fewer."""
    end = fleet.first_interval + fleet.demand_kw.shape[1]
    first = max(fleet.first_interval + HISTORY + DAY, end - YEAR)
    if (days := (end - first) // DAY) < LEAST_DAYS:
        found, least = fleet.demand_kw.shape[1] // DAY, HISTORY // DAY + 1 + LEAST_DAYS
        raise UserError(f"the traces have {found} days; expected {least} or more to compare sizes")
    count, length = max(min(most, days // 7), 1), min(WEEK, days * DAY)
    starts = (first + int((part + 0.5) * days / count - length / DAY / 2) * DAY for part in range(count))
    return [range(start, start + length) for start in starts]


def with_size(fleet: Fleet, kwh: float) -> Fleet:
    """The fleet with this battery at every installed site. Each keeps its ratio of kW to kWh.

    A connection that was sized from the traces, so that it never binds, grows with the battery.
    """

    def sized(site: Site) -> Site:
        if not site.installed:
            return site
        old = site.battery
        battery = replace(old, kwh=kwh, kw=kwh * (old.kw / old.kwh if old.kw * old.kwh else 1 / HOURS))
        import_kw = UNSTATED_KW if site.import_kw == unstated.site(site.site_id).import_kw else site.import_kw
        return replace(site, battery=battery, backup_kwh=min(site.backup_kwh, kwh), import_kw=import_kw)

    unstated = with_connections(_with_sites(fleet, lambda site: replace(site, import_kw=UNSTATED_KW)))
    return with_connections(_with_sites(fleet, sized))


def _with_sites(fleet: Fleet, changed: Callable[[Site], Site]) -> Fleet:
    feeders = tuple(replace(feeder, sites=tuple(map(changed, feeder.sites))) for feeder in fleet.feeders)
    return dataclasses.replace(fleet, feeders=feeders, folder=None)


def _during(fleet: Fleet, week: range) -> Fleet:
    """The fleet with only the traces of this week, the day before it, and their history."""
    first = week.start - DAY - HISTORY
    traced = slice(first - fleet.first_interval, week.stop - fleet.first_interval)
    priced = slice(traced.start, traced.stop + 2 * DAY)
    return dataclasses.replace(
        fleet,
        first_interval=first,
        demand_kw=fleet.demand_kw[:, traced],
        solar_kw=fleet.solar_kw[:, traced],
        import_price=fleet.import_price[priced],
        export_price=fleet.export_price[priced],
        tariffs={
            name: each._replace(
                import_price=each.import_price[priced], export_price=each.export_price[priced]
            )
            for name, each in fleet.tariffs.items()
        },
    )


def _studied(fleet: Fleet, options: StudyOptions, faults: Faults, scratch: str) -> tuple[Floats, int]:
    """Each installed site's fall in bills in a year of such weeks, and the breaches."""
    with tempfile.TemporaryDirectory(dir=scratch) as out:
        summary = Study(fleet, Path(out), options, faults).run()
        run = read_run(Path(out), fleet)
    accounts = run.accounts()
    falls = (accounts.savings(run.powers) + accounts.wear(run.powers))[:, DAY:].mean(1) * YEAR
    return falls[[fleet.site(site_id).installed for site_id in fleet.site_ids]], summary.breaches
