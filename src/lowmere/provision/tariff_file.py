"""Reading tariff.csv, for `lowmere tariff load` and for fleet folders."""

from datetime import UTC, tzinfo
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np

from lowmere.core.grid.plausibility import COLUMNS, USUAL_PRICE, PriceRow
from lowmere.core.grid.time import INTERVAL_S
from lowmere.runtime.tables import cells
from lowmere.runtime.tables.times import by_row_order, steps_s, unix_times_s

TARIFF_COLUMNS = ("time", *COLUMNS)
STEPS = 1, 2, 4  # the intervals that one row can price


class TariffFile(NamedTuple):
    """What a tariff file holds."""

    rows: dict[int, PriceRow]  # by the interval at which each starts, in file order
    usual_price: float  # per kWh, as the file states it, or else USUAL_PRICE
    currency: str  # empty if the file doesn't say
    tariff_id: str

    def by_interval(self) -> list[PriceRow]:
        """A row for each interval that is priced, in order. A row of the file lasts 15, 30 or 60 minutes."""
        given = sorted(self.rows.values())
        starts = np.array([row.interval for row in given], float)
        steps = steps_s(starts * INTERVAL_S) / INTERVAL_S if len(given) > 1 else np.ones(len(given))
        lengths = np.minimum(np.where(np.isin(steps, STEPS), steps, 1), np.diff(starts, append=np.inf))
        return [
            row._replace(interval=row.interval + later)
            for row, length in zip(given, lengths, strict=True)
            for later in range(int(length))
        ]


def read_tariff(path: Path, zone: tzinfo | None = UTC) -> TariffFile:
    """The file's prices. Times with no offset are in `zone`, and are refused if that is None.

    Raises BadInput for a bad cell, two prices for one time, or a second tariff or currency.
    """
    table = cells.read_table(path, TARIFF_COLUMNS)
    given, read_time = list(cells.rows_of(table)), cells.time_reader(table, "time")
    either_s = [row.text("time", lambda text: unix_times_s(read_time(text), zone)) for row in given]
    rows: dict[int, PriceRow] = {}
    usual_price, currency, tariff_ids = USUAL_PRICE, "", set()
    for row, time_s in zip(given, by_row_order(*np.reshape(either_s, (-1, 2)).T), strict=True):
        tariff_ids.add(row.cells.get("tariff_id", ""))
        if len(tariff_ids) > 1:
            found = " and ".join(map(repr, sorted(tariff_ids)))
            raise row.bad("tariff_id", f"found {found}; expected one. Several tariffs are not supported yet.")
        interval = row.text("time", partial(cells.interval_at, time_s))
        prices = PriceRow(interval, row.number, *(row.get(key, cells.finite) for key in COLUMNS))
        if (earlier := rows.setdefault(interval, prices))._replace(row=row.number) != prices:
            raise row.bad("time", f"{row.cells['time']} comes twice, here and in row {earlier.row}")
        if row.cells.get("usual_price"):
            usual_price = row.get("usual_price", cells.positive)
        if named := row.cells.get("currency"):
            if currency not in ("", named):
                raise row.bad("currency", f"{named!r} differs from the {currency!r} of earlier rows")
            currency = named
    return TariffFile(rows, usual_price, currency, min(tariff_ids, default=""))
