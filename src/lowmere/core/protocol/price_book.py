"""All of a co-op's tariffs, and the prices that each has at any time.

An interval's price is the first of these that is known:

    1. a price that was loaded for that interval
    2. the tariff's repeating rate, plus its multiple of the day-ahead price if it follows a market
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import product
from typing import Annotated, ClassVar, Literal

import numpy as np
from msgspec import UNSET, Meta, Struct, UnsetType
from msgspec.structs import replace

from lowmere.core.grid.arrays import Floats, pack
from lowmere.core.grid.billing import DemandCharges, DemandTariff
from lowmere.core.grid.currencies import lacks_exchange_rate, rate_shows_in_a_factor
from lowmere.core.grid.holidays import near
from lowmere.core.grid.plausibility import (
    COLUMNS,
    HIGHEST,
    SPIKE,
    USUAL_PRICE,
    Doubt,
    PriceRow,
    find_export_as_a_cost,
)
from lowmere.core.grid.repeating_tariff import RepeatingTariff
from lowmere.core.grid.site import DAY, MAIN_TARIFF, Feeder, Site, checked_id
from lowmere.core.grid.tariff import RoundInputs, TariffPrices, prices
from lowmere.core.protocol.caps import TemporaryCap, with_other_caps
from lowmere.core.protocol.settings import Prices, known_prices, outlook_at, round_prices

MARKET = "market:"  # starts the name under which a market's prices are stored
MAX_DAYS = 1000  # of prices in one load, counting each tariff's: as many as fit in one transaction
TOO_MANY_DAYS = f"load at most {MAX_DAYS} days at a time, counting each tariff's"
HOURS_A_MONTH = 730
Factor = Annotated[float, Meta(ge=0, le=1000)]


def checked_tariff_id(text: str) -> str:
    """The text, if it can be a tariff's id; else ValueError."""
    if text.startswith(MARKET):
        raise ValueError(f"found {text[:80]!r}; expected an id that doesn't start with {MARKET!r}")
    return checked_id(text)


def checked_currency(code: str) -> str:
    """The code, if it is empty or has the form of an ISO 4217 currency's; else ValueError."""
    if code and not (len(code) == 3 and code.isascii() and code.isalpha() and code.isupper()):
        raise ValueError(f"found {code[:20]!r}; expected a currency's three capital letters, such as EUR")
    return code


class DayAhead(Struct, frozen=True, forbid_unknown_fields=True):
    """The market that a tariff follows, and how many times its price per kWh is added to the rates."""

    source: Literal["entsoe"]
    area: Annotated[str, Meta(pattern=r"^[A-Za-z0-9_-]{1,40}$")]  # the bidding zone, such as IE_SEM
    import_factor: Factor = 1.0  # which holds any tax, losses and exchange rate
    export_factor: Factor = 0.0
    # For a supplier that bills each hour, or half, at the market's mean price in it. If not stated, 15.
    billed_minutes: Literal[15, 30, 60] | UnsetType = UNSET

    def added_prices(self, day: Prices) -> Floats:
        """What a day of the market's prices adds to the import and the export rates, in two rows."""
        period = (day.first + np.arange(day.rows.shape[1])) * 15 // (self.billed_minutes or 15)
        period -= period[:1]
        means = np.array([np.bincount(period, row) / np.bincount(period) for row in day.rows])
        added: Floats = means[:, period] * [[self.import_factor], [self.export_factor]]
        return added

    @property
    def market(self) -> str:
        """The name under which its prices are stored, once for all the tariffs that follow it."""
        return f"{MARKET}{self.source}/{self.area}"


class TariffTerms(RepeatingTariff, frozen=True):
    """A tariff that needs no loading of prices: repeating rates, to which a market's prices may be added."""

    FORMAT: ClassVar[int] = 2

    day_ahead: DayAhead | None = None
    currency: str = ""  # if stated, it must be the co-op's
    demand: DemandCharges | UnsetType = UNSET

    def __post_init__(self) -> None:
        super().__post_init__()
        try:
            checked_currency(self.currency)
        except ValueError as error:
            raise ValueError(f"`currency`: {error}") from None

    @property
    def demand_tariff(self) -> DemandTariff | UnsetType:
        """Its demand charges, as a farm is sent them."""
        return DemandTariff(self.timezone, self.demand) if self.demand else UNSET

    @property
    def repeating(self) -> RepeatingTariff | None:
        """The whole tariff as a farm can keep it; None if it follows a market."""
        if self.day_ahead:
            return None
        return RepeatingTariff(self.timezone, self.import_price, self.export_price, self.rates)


def terms_doubts(terms: TariffTerms, usual_price: float) -> Iterator[Doubt]:
    """What looks wrong in a tariff's terms: a wrong unit or sign, or import and export swapped."""
    rates = [("", terms), *((f"rates[{number}].", rate) for number, rate in enumerate(terms.rates))]
    for (place, rate), key in product(rates, COLUMNS):
        if abs(price := getattr(rate, key) or 0.0) > SPIKE * usual_price:
            found = f"found {price:g}; expected at most {SPIKE * usual_price:g}"
            yield Doubt(place + key, f"{found} where a kWh usually costs {usual_price:g}. Is it in cents?")
    for number, charge in enumerate(terms.demand or ()):
        if doubt := demand_price_doubt(charge.price_per_kw, usual_price):
            yield Doubt(f"demand[{number}].price_per_kw", doubt)
    if not terms.day_ahead and terms.export_price > terms.import_price:
        found = f"found {terms.export_price:g}; expected at most the import_price"
        yield Doubt("export_price", f"{found} of {terms.import_price:g}. Are they swapped?")
    if not (terms.day_ahead and terms.day_ahead.export_factor):  # Beside a market's price it may be a fee.
        yield from _sign_doubts(terms)
    least, most = 1 / HIGHEST, SPIKE * usual_price / USUAL_PRICE
    for key in "import_factor", "export_factor":
        if (factor := getattr(terms.day_ahead, key, 0.0)) and not least <= factor <= most:
            found = f"found {factor:g}; expected 0, or {least:g} to {most:g}"
            yield Doubt(f"day_ahead.{key}", f"{found}. The market's price is already per kWh.")


def demand_price_doubt(price_per_kw: float, usual_price: float) -> str:
    """What looks wrong in a demand charge's price, if it is more than a kW costs in energy all month."""
    if price_per_kw <= (most := HOURS_A_MONTH * usual_price):
        return ""
    found = f"found {price_per_kw:g}; expected at most {most:g} where a kWh usually costs {usual_price:g}"
    return f"{found}. Is it in cents, or for a year? Give the price for a month."


def _sign_doubts(terms: TariffTerms) -> Iterator[Doubt]:
    keys = {rate.export_price: f"rates[{number}].export_price" for number, rate in enumerate(terms.rates)}
    if min(filter(None, [terms.export_price, *keys]), default=0) >= 0:
        return
    # Every 13th day of a year has each month, and each day of the week.
    prices = np.hstack([terms.prices(day * DAY, DAY) for day in range(0, 364, 13)])
    if found := find_export_as_a_cost([PriceRow(at, at, *each) for at, each in enumerate(prices.T.tolist())]):
        yield Doubt(keys.get(prices[1, found.row], "export_price"), found.sentence)


@dataclass(frozen=True)
class PriceBook:
    """The tariffs' terms, the loaded and fetched prices of some days, and the co-op's zone and currency."""

    days: Sequence[Prices] = ()
    terms: Mapping[str, TariffTerms] = field(default_factory=dict)
    timezone: str = "UTC"
    currency: str = ""
    market_currencies: Mapping[str, str] = field(default_factory=dict)  # of those that have been fetched
    holidays: tuple[int, ...] = ()

    def currency_problem(self, terms: TariffTerms) -> str:
        """Why the market's prices can't be added to these terms' rates, if they are in another currency."""
        if not (day_ahead := terms.day_ahead):
            return ""
        theirs, ours = self.market_currencies.get(day_ahead.market, ""), self.currency or terms.currency
        for key in "import_factor", "export_factor":
            if lacks_exchange_rate(factor := getattr(day_ahead, key), theirs, ours):
                return (
                    f"the market's prices are in {theirs}, and `day_ahead.{key}` is {factor:g}; multiply "
                    f"it by what one {theirs} costs in {ours}"
                )
        return ""

    def currency_doubts(self, terms: TariffTerms) -> Iterator[Doubt]:
        """Each factor of which only the operator can say whether it holds the exchange rate."""
        if not (day_ahead := terms.day_ahead):
            return
        # A market that has yet to be fetched is most likely in euros.
        theirs, ours = self.market_currencies.get(day_ahead.market, "EUR"), self.currency or terms.currency
        if ours in ("", theirs) or rate_shows_in_a_factor(theirs, ours):
            return
        for key in "import_factor", "export_factor":
            if factor := getattr(day_ahead, key):
                asked = f"Does it include what one {theirs} of the market's prices costs in {ours}?"
                yield Doubt(f"day_ahead.{key}", f"found {factor:g}, which could be tax alone. {asked}")

    def currency_note(self, terms: TariffTerms) -> str:
        """What the factors are taken to hold, if the market's currency may not be the co-op's."""
        if not (day_ahead := terms.day_ahead) or self.currency_problem(terms):
            return ""
        theirs, ours = self.market_currencies.get(day_ahead.market, ""), self.currency or terms.currency
        if theirs in ("", ours):
            return ""
        factors = f"the factors {day_ahead.import_factor:g} and {day_ahead.export_factor:g}"
        must = f", so {factors} must include what one {theirs} costs in {ours}"
        return f"the market's are in {theirs}{must if ours else ''}"

    @property
    def tariff_ids(self) -> set[str]:
        """The tariffs that have terms, or prices on those days."""
        return {*self.terms, *(day.tariff_id for day in self.days if not day.tariff_id.startswith(MARKET))}

    def prices(self, tariff_id: str, first: int, count: int, known_at: int) -> Floats:
        """Import and export prices in two rows, as known at interval `known_at`; NaN where there is none."""
        rows = known_prices(self._dated(tariff_id), first, count, known_at)
        repeating = self._repeating(tariff_id)
        return np.where(np.isnan(rows), repeating.prices(first, count), rows) if repeating else rows

    def outlook(
        self, now: int, feeder: Feeder, caps: Sequence[TemporaryCap], known_at: int = 0
    ) -> RoundInputs:
        """A feeder's `outlook_at` interval `now`, with the tariffs of all its farms."""
        farms: dict[str, list[Site]] = defaultdict(list)
        for site in feeder.sites:
            farms[site.tariff_id].append(site)
        others = tuple(
            (frozenset(site.site_id for site in sites), self._for_round(each, now, max(now, known_at)))
            for each, sites in farms.items()
            if each != MAIN_TARIFF
        )
        outlook = replace(
            outlook_at(now, feeder.cap_kw, self._dated(MAIN_TARIFF), caps, known_at),
            timezone=self.timezone,
            currency=self.currency,
            repeating=self._repeating(MAIN_TARIFF),
            demand=self._demand(MAIN_TARIFF),
            other_tariffs=others,
            holidays=near(self.holidays, now) or UNSET,
            branches=tuple((each.branch_id, float(each.cap_kw)) for each in feeder.branches),
            export_cap_kw=UNSET if feeder.export_cap_kw is None else float(feeder.export_cap_kw),
        )
        outlook = with_other_caps(outlook, feeder, caps, max(now, known_at))
        if len(farms) <= 1:
            return outlook
        return replace(outlook, reference_price=_mean_import_price(outlook, farms.values()))

    def _for_round(self, tariff_id: str, now: int, known_at: int) -> TariffPrices:
        dated = round_prices(self._dated(tariff_id), now, known_at)
        return replace(dated, repeating=self._repeating(tariff_id), demand=self._demand(tariff_id))

    def _demand(self, tariff_id: str) -> DemandTariff | UnsetType:
        return self.terms[tariff_id].demand_tariff if tariff_id in self.terms else UNSET

    def _repeating(self, tariff_id: str) -> RepeatingTariff | None:
        return self.terms[tariff_id].repeating if tariff_id in self.terms else None

    def _dated(self, tariff_id: str) -> list[Prices]:
        """The prices that a farm can't work out for itself: a market's, and then the loaded ones."""
        blocks = []
        terms = self.terms.get(tariff_id)
        if terms and (day_ahead := terms.day_ahead) and not self.currency_problem(terms):
            for day in (day for day in self.days if day.tariff_id == day_ahead.market):
                added = day_ahead.added_prices(day)
                bought, sold = terms.prices(day.first, added.shape[1]) + added
                blocks.append(Prices(day.first, pack(bought), pack(sold), day.announced))
        return blocks + [day for day in self.days if day.tariff_id == tariff_id]


def _mean_import_price(outlook: RoundInputs, by_tariff: Iterable[Sequence[Site]]) -> float:
    """The coming day's mean size of import price. Each tariff with prices counts by its batteries' kWh."""
    total, total_kwh = 0.0, 0.0
    for sites in by_tariff:
        if day := prices(outlook.for_farm(sites[0].site_id), outlook.now, DAY):
            kwh = sum(site.battery.kwh for site in sites if site.installed)
            total, total_kwh = total + kwh * float(np.abs(day[0]).mean()), total_kwh + kwh
    return total / total_kwh if total_kwh else 0.0
