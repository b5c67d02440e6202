"""A price, as the API lists it."""

from datetime import datetime
from typing import Annotated

from msgspec import Meta, Struct

from lowmere.core.grid.repeating_tariff import PerKwh


class Price(Struct, frozen=True, forbid_unknown_fields=True):
    """One interval's prices, per kWh."""

    time: Annotated[datetime, Meta(tz=True)]  # the start of a quarter of an hour
    import_price: PerKwh
    export_price: PerKwh
