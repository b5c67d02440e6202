"""Day-ahead prices from ENTSO-E's Transparency Platform, through entsoe-py.

That library reads the token from ENTSOE_API_KEY, and any other address from ENTSOE_ENDPOINT_URL.
"""

import logging
import os
from datetime import datetime, timedelta
from typing import NamedTuple
from xml.etree import ElementTree

from lowmere.errors import UserError

TIMEOUT_S = 30
KWH_PER_MWH = 1000
TWO_AUCTIONS = "DE_LU", "AT"  # These zones also publish a local auction, after the European one.
DAY_AHEAD_PRICES = {"type": "A44", "contract_MarketAgreement.type": "A01", "price_Measure_Unit.name": "MWH"}


class PricedPeriod(NamedTuple):
    """A market's price per kWh from `start` until `end`. Of two that overlap, the later in a list counts."""

    start: datetime
    end: datetime
    price: float
    currency: str = "EUR"


class DamagedAnswer(UserError):
    """The market's answer was damaged on its way, so the next may be whole."""


def day_ahead_prices(area: str, start: datetime, end: datetime) -> list[PricedPeriod]:
    """The published prices of a bidding zone, such as IE_SEM, per kWh and in the zone's own currency."""
    try:
        import pandas as pd
        from entsoe import EntsoeRawClient
        from entsoe.exceptions import NoMatchingDataError
        from entsoe.mappings import lookup_area
        from entsoe.parsers import parse_prices
    except ImportError:
        raise UserError("entsoe-py is missing: install lowmere[entsoe] on the replicas") from None
    for library in "entsoe", "urllib3":  # Their lower levels log the request, which has the token.
        logging.getLogger(library).setLevel(logging.ERROR)
    if not (token := os.environ.get("ENTSOE_API_KEY")):
        raise UserError("ENTSOE_API_KEY is not set for this replica")
    try:
        zone = lookup_area(area)
    except ValueError:
        raise UserError(f"`day_ahead.area`: found {area!r}; expected a bidding zone such as IE_SEM") from None
    client, sequence = (
        EntsoeRawClient(token, retry_count=1, retry_delay=0, timeout=TIMEOUT_S),
        1 if zone.name in TWO_AUCTIONS else None,
    )
    try:
        with client.session:
            document = client.query_day_ahead_prices(
                zone, pd.Timestamp(start), pd.Timestamp(end), sequence=sequence
            )
    except NoMatchingDataError:
        return []
    except OSError as error:  # Its text has the URL, and so the token.
        status = getattr(getattr(error, "response", None), "status_code", None)
        if status in (401, 403):
            raise UserError(f"ENTSO-E refused the token in ENTSOE_API_KEY (HTTP {status})") from None
        what = f"answered with HTTP {status}" if status else f"can't be reached ({type(error).__name__})"
        raise UserError(f"ENTSO-E {what}") from None
    currency, by_length = _checked_currency(document, zone.code), parse_prices(document)
    for prices in by_length.values():
        if len(differing := prices.groupby(level=0).nunique().loc[lambda count: count > 1]):
            raise UserError(f"ENTSO-E's answer has two prices for {differing.index[0]:%Y-%m-%d %H:%M} UTC")
    return [
        PricedPeriod(time, time + timedelta(minutes=minutes), price / KWH_PER_MWH, currency)
        for minutes in (60, 30, 15)
        for time, price in by_length[f"{minutes}min"].items()
    ]


def _checked_currency(document: str, zone_code: str) -> str:
    """The currency of a whole document of this zone's prices per MWh. entsoe-py checks none of that."""
    if "Publication_MarketDocument" not in document:
        raise UserError("ENTSO-E's answer is not a document of prices")
    try:
        root = ElementTree.fromstring(document.strip())
    except ElementTree.ParseError as error:
        raise DamagedAnswer(f"ENTSO-E's answer is cut short or damaged ({error})") from None
    currency = root.findtext(".//{*}currency_Unit.name", "EUR")
    expected = {"currency_Unit.name": currency, "in_Domain.mRID": zone_code, "out_Domain.mRID": zone_code}
    for name, text in (DAY_AHEAD_PRICES | expected).items():
        for each in root.iterfind(f".//{{*}}{name}"):
            if each.text != text:
                raise UserError(f"ENTSO-E's answer, `{name}`: found {each.text}; expected {text}")
    return currency
