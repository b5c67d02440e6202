"""Reading tariff.csv, for `lowmere tariff load` and for fleet folders."""

from pathlib import Path
from typing import NamedTuple

from lowmere.core.grid.plausibility import COLUMNS, USUAL_PRICE, PriceRow
from lowmere.provision import tables

TARIFF_COLUMNS = ("time", *COLUMNS)


class TariffFile(NamedTuple):
    """What a tariff file holds."""

    rows: dict[int, PriceRow]  # by interval, in file order
    usual_price: float  # per kWh, as the file states it, or else USUAL_PRICE
    currency: str  # empty if the file doesn't say


def read_tariff(path: Path) -> TariffFile:
    """The file's prices. Raises BadInput for a bad cell, a repeated time, or a second tariff or currency."""
    rows: dict[int, PriceRow] = {}
    usual_price, currency, tariff_ids = USUAL_PRICE, "", set()
    for row in tables.read_rows(path, TARIFF_COLUMNS):
        tariff_ids.add(row.cells.get("tariff_id", ""))
        if len(tariff_ids) > 1:
            found = " and ".join(map(repr, sorted(tariff_ids)))
            raise row.bad("tariff_id", f"found {found}; expected one. Several tariffs are not supported yet.")
        if (interval := row.get("time", tables.interval)) in rows:
            raise row.bad("time", f"{row.cells['time']} comes twice, here and in row {rows[interval].row}")
        rows[interval] = PriceRow(interval, row.number, *(row.get(key, tables.finite) for key in COLUMNS))
        if row.cells.get("usual_price"):
            usual_price = row.get("usual_price", tables.positive)
        if named := row.cells.get("currency"):
            if currency not in ("", named):
                raise row.bad("currency", f"{named!r} differs from the {currency!r} of earlier rows")
            currency = named
    return TariffFile(rows, usual_price, currency)
