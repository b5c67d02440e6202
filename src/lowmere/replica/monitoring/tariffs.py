"""A tariff, as the cluster's health shows it."""

from msgspec import Struct

from lowmere.core.protocol.price_book import TariffTerms


class TariffCoverage(Struct, frozen=True):
    """One tariff, and how long its prices last."""

    tariff_id: str
    farms: int  # that are installed, and on it
    terms: TariffTerms | None
    until_s: float | None  # Prices run from now until then with no gap, as far as DAYS_AHEAD is looked.
    is_set_up: bool  # It has terms, or has lately had prices.
    awaits_market: bool  # It follows a market that has no price for now, though a loaded one may stand in.
    fetch_error: str  # why that market's last fetch failed, or its prices can't be used
    summary: str = ""  # all that, in words
