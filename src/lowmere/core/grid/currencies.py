"""Whether a tariff's factor can hold the exchange rate from its market's currency to the co-op's."""

import math

# Roughly what a euro buys, for the currencies of Europe's markets. No price is ever converted by these.
PER_EURO = {
    **{"EUR": 1.0, "GBP": 0.85, "CHF": 0.95, "USD": 1.1, "BAM": 2.0, "BGN": 2.0, "GEL": 3.0, "PLN": 4.3},
    **{"RON": 5.0, "DKK": 7.5, "SEK": 11.0, "NOK": 11.5, "MDL": 19.0, "CZK": 25.0, "TRY": 45.0, "UAH": 48.0},
    **{"MKD": 62.0, "ALL": 100.0, "RSD": 117.0, "ISK": 145.0, "HUF": 400.0},
}
NEAR_PAR = 1.5  # A rate within this many times of 1 can't be told from tax and losses.


def lacks_exchange_rate(factor: float, market_currency: str, currency: str) -> bool:
    """Whether a factor is 1, or nearer to that than to the rate. A currency that is empty is not known."""
    if not (factor and market_currency and currency) or market_currency == currency:
        return False
    if factor == 1 or not rate_shows_in_a_factor(market_currency, currency):
        return factor == 1
    return abs(math.log(factor)) < abs(math.log(factor / _rate(market_currency, currency)))


def rate_shows_in_a_factor(market_currency: str, currency: str) -> bool:
    """Whether the rate between these is known, and too far from 1 to pass for tax."""
    return abs(math.log(_rate(market_currency, currency))) > math.log(NEAR_PAR)


def _rate(market_currency: str, currency: str) -> float:
    return PER_EURO.get(currency, math.nan) / PER_EURO.get(market_currency, math.nan)
