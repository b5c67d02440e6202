"""Reading tariffs' files, for `lowmere tariff` and for fleet folders: prices in CSV, and terms in TOML."""

import unicodedata
from collections import defaultdict
from collections.abc import Mapping
from datetime import UTC, tzinfo
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np

from lowmere.core.grid.plausibility import COLUMNS, USUAL_PRICE, PriceRow
from lowmere.core.grid.site import DAY, MAIN_TARIFF
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.protocol.price_book import MAX_DAYS, TOO_MANY_DAYS, TariffTerms, checked_tariff_id
from lowmere.core.protocol.settings import MAX_CURRENCY
from lowmere.runtime.config import read_config
from lowmere.runtime.tables import cells
from lowmere.runtime.tables.table import column_key
from lowmere.runtime.tables.times import JITTER_S, by_row_order, steps_s, unix_times_s

TARIFF_COLUMNS = ("time", *COLUMNS)
MAX_TERMS_BYTES = 2**17
STEPS = 1, 2, 4  # the intervals that one row can price


class TariffFile(NamedTuple):
    """What a file of prices holds."""

    tariffs: dict[str, dict[int, PriceRow]]  # by tariff_id, then by each row's first interval, in file order
    usual_price: float = USUAL_PRICE  # per kWh, if the file states it
    currency: str = ""  # likewise


def by_interval(rows: Mapping[int, PriceRow]) -> list[PriceRow]:
    """A row for each interval that is priced, in order. A row of the file lasts 15, 30 or 60 minutes."""
    given = sorted(rows.values())
    starts = np.array([row.interval for row in given], float)
    steps = steps_s(starts * INTERVAL_S) / INTERVAL_S if len(given) > 1 else np.ones(len(given))
    lengths = np.minimum(np.where(np.isin(steps, STEPS), steps, 1), np.diff(starts, append=np.inf))
    return [
        row._replace(interval=row.interval + later)
        for row, length in zip(given, lengths, strict=True)
        for later in range(int(length))
    ]


def read_tariff(
    path: Path,
    zone: tzinfo | None = UTC,
    default_id: str = MAIN_TARIFF,
    has_gaps: bool = False,
    is_one_load: bool = False,
) -> TariffFile:
    """The file's prices. Times with no offset are in `zone`, and are refused if that is None.

    Rows with no `tariff_id` are of `default_id`. Raises BadInput for a bad cell, two prices for one tariff
    and time, or a second currency; and if it `is_one_load`, as soon as it has more days than that can hold.
    """
    table = cells.read_table(path, TARIFF_COLUMNS)
    given, read_time = defaultdict(list), cells.time_reader(table, "time", has_gaps=has_gaps)
    usual_price, currency = USUAL_PRICE, ""
    either_s, days = defaultdict(list), set[tuple[str, float]]()
    for row in cells.rows_of(table):
        given[tariff_id := tariff_id_in(row, default_id)].append(row)
        either_s[tariff_id].append(row.text("time", lambda text: unix_times_s(read_time(text), zone)))
        days.add((tariff_id, (either_s[tariff_id][-1][0] + JITTER_S) // (DAY * INTERVAL_S)))
        if is_one_load and len(days) > MAX_DAYS:
            raise row.bad("time", f"the file is too long; {TOO_MANY_DAYS}")
        if row.cells.get("usual_price"):
            usual_price = row.get("usual_price", cells.positive)
        if named := unicodedata.normalize("NFKC", row.cells.get("currency", "")):
            if len(named) > MAX_CURRENCY:
                raise row.bad(
                    "currency", f"found {named[:MAX_CURRENCY]!r} and more; expected a code such as EUR"
                )
            named = named.upper() if len(named) == 3 and named.isalpha() else named
            if currency not in ("", named):
                raise row.bad("currency", f"{named!r} differs from the {currency!r} of earlier rows")
            currency = named
    _refuse_second_spellings(given, default_id)
    tariffs: dict[str, dict[int, PriceRow]] = {tariff_id: {} for tariff_id in given}
    for tariff_id, rows in given.items():
        for row, time_s in zip(rows, by_row_order(*np.reshape(either_s[tariff_id], (-1, 2)).T), strict=True):
            interval = row.text("time", partial(cells.interval_at, time_s))
            prices = PriceRow(interval, row.number, *(row.get(key, cells.finite) for key in COLUMNS))
            earlier = tariffs[tariff_id].setdefault(interval, prices)
            if earlier._replace(row=row.number) != prices:
                raise row.bad("time", f"{row.cells['time']} comes twice, here and in row {earlier.row}")
    return TariffFile(tariffs, usual_price, currency)


def _refuse_second_spellings(given: Mapping[str, list[cells.Row]], default_id: str) -> None:
    """`Night` among rows of `night` would make another tariff, and take those prices from the first."""
    spellings: dict[str, str] = {}
    for name in (default_id, *given):
        first = spellings.setdefault(column_key(unicodedata.normalize("NFKC", name)) or name, name)
        if first != name:
            problem = f"{name!r} looks like the tariff {first!r}; spell them alike, or clearly apart"
            raise given[name][0].bad("tariff_id", problem)


def tariff_id_in(row: cells.Row, default_id: str = MAIN_TARIFF) -> str:
    """The tariff that a row of prices or of sites names."""
    if not row.cells.get("tariff_id"):
        return default_id
    return row.text("tariff_id", lambda text: checked_tariff_id(unicodedata.normalize("NFC", text)))


def read_terms(path: Path) -> TariffTerms:
    """A tariff's terms, from a TOML file. Raises UserError, which names the line or the key."""
    if path.is_file() and path.stat().st_size > MAX_TERMS_BYTES:
        raise cells.BadInput(f"{path}: is over {MAX_TERMS_BYTES // 1024} KiB, which no tariff's terms need")
    return read_config(path, TariffTerms)
