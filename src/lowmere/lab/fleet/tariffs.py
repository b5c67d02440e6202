"""A fleet folder's tariffs: prices by interval in tariff.csv, and repeating ones in tariff[-ID].toml."""

from collections.abc import Collection, Mapping
from pathlib import Path
from typing import NamedTuple

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.plausibility import PriceRow, find_wrong_unit
from lowmere.core.grid.site import DAY, MAIN_TARIFF, MAX_AMOUNT
from lowmere.core.protocol.price_book import TariffTerms, demand_price_doubt
from lowmere.lab.fleet.traces import Mark
from lowmere.provision.tariff_file import TariffFile, by_interval, read_tariff, read_terms, tariff_id_in
from lowmere.runtime.tables.cells import BadInput, bad_cell, between, identifier, read_rows, time_of

MAX_SPAN = 20 * 366 * DAY  # intervals that a repeating tariff is worked out for
DEMAND_PRICE = "demand_price"  # a column of a fleet's sites.csv


class Tariff(NamedTuple):
    """One tariff's prices per kWh, from a fleet's first interval to the end of its traces or beyond."""

    import_price: Floats
    export_price: Floats
    terms: TariffTerms | None = None  # if it is a repeating one, which farms then know in advance


def terms_files(folder: Path) -> dict[str, Path]:
    """The folder's files of repeating tariffs, by tariff_id."""
    files = {path.stem.removeprefix("tariff-"): path for path in sorted(folder.glob("tariff-*.toml"))}
    return files | ({MAIN_TARIFF: folder / "tariff.toml"} if (folder / "tariff.toml").exists() else {})


def _tariff_files(folder: Path) -> tuple[Path, dict[str, Path]]:
    path, files = folder / "tariff.csv", terms_files(folder)
    if not path.exists() and not files:
        raise BadInput(f"{path}: can't be read, since there is no such file; nor is there a tariff.toml")
    return path, files


def check_tariff_files(folder: Path) -> None:
    """Raises BadInput if the folder has no tariff, or a repeating one that can't be read."""
    for path in _tariff_files(folder)[1].values():
        read_terms(path)


def read_tariffs(
    folder: Path, tariff_ids: Collection[str], first: Mark, last: Mark
) -> tuple[dict[str, Tariff], str]:
    """The tariffs that the sites name, over the traces from `first` to `last`; and their currency."""
    path, files = _tariff_files(folder)
    dated, usual_price, currency = read_tariff(path) if path.exists() else TariffFile({})
    if len(dated) <= 1 and len(tariff_ids) == 1 and MAIN_TARIFF in (*dated, *tariff_ids) and not files:
        dated = dict.fromkeys(
            tariff_ids, next(iter(dated.values()), {})
        )  # one for all, named in one file only
    for tariff_id in files:
        if tariff_id in dated:
            row = next(iter(dated[tariff_id].values())).row
            raise bad_cell(
                path, row, "tariff_id", f"{tariff_id!r} is also in {files[tariff_id].name}; keep one"
            )
    tariffs = {}
    for tariff_id in tariff_ids:
        if tariff_id in files:
            tariffs[tariff_id] = _repeating(files[tariff_id], first, last)
        elif tariff_id in dated:
            tariffs[tariff_id] = _dated(path, tariff_id, dated[tariff_id], usual_price, first, last)
        else:
            raise _unknown(folder / "sites.csv", tariff_id, [*dated, *files])
    return tariffs, _one_currency(currency, tariffs, files)


def read_demand_prices(sites: Path) -> dict[str, float]:
    """By site, the price of a kW of each month's peak, for those that have one."""
    rows = (row for row in read_rows(sites, ("site_id",)) if row.cells.get(DEMAND_PRICE))
    found = {row.text("site_id", identifier): row.get(DEMAND_PRICE, between(0, MAX_AMOUNT)) for row in rows}
    return {site_id: price for site_id, price in found.items() if price}


def demand_price_doubts(sites: Path, usual_price: float) -> list[str]:
    """A sentence about the highest demand price, if it seems to be in a wrong unit."""
    prices = read_demand_prices(sites)
    site_id = max(prices, key=prices.__getitem__, default="")
    doubt = demand_price_doubt(prices.get(site_id, 0.0), usual_price)
    return [f"{sites}, site {site_id}, column {DEMAND_PRICE}: {doubt}"] if doubt else []


def _one_currency(currency: str, tariffs: Mapping[str, Tariff], files: Mapping[str, Path]) -> str:
    """The currency that tariff.csv or any repeating tariff states. Raises BadInput if they differ."""
    for tariff_id, tariff in tariffs.items():
        if stated := tariff.terms and tariff.terms.currency:
            if currency not in ("", stated):
                problem = f"found {stated}; expected the {currency} of the other tariffs"
                raise BadInput(f"{files[tariff_id]}, key currency: {problem}")
            currency = stated
    return currency


def _repeating(path: Path, first: Mark, last: Mark) -> Tariff:
    terms, count = read_terms(path), last.interval + 1 - first.interval
    if terms.day_ahead:
        raise BadInput(f"{path}, key day_ahead: a fleet's prices are not fetched; put them in tariff.csv")
    if count > MAX_SPAN:
        problem = f"found {time_of(last.interval)}, but row {first.row} has {time_of(first.interval)}"
        raise bad_cell(path.with_name("traces.parquet"), last.row, "time", problem)
    bought, sold = terms.prices(first.interval, count + 2 * DAY)
    return Tariff(bought, sold, terms)


def _dated(
    path: Path, tariff_id: str, given: Mapping[int, PriceRow], usual_price: float, first: Mark, last: Mark
) -> Tariff:
    prices, end = {row.interval: row for row in by_interval(given)}, first.interval
    while end in prices:
        end += 1
    if end <= last.interval:
        of = "" if tariff_id == MAIN_TARIFF else f" of tariff {tariff_id!r}"
        problem = (
            f"there is no row{of} for {time_of(end)}, but traces.parquet runs from {time_of(first.interval)} "
            f"(its row {first.row}) to {time_of(last.interval)} (its row {last.row}). "
            "Rows must be 15, 30 or 60 minutes apart, even where the price doesn't change."
        )
        number = (
            prices[end - 1].row + 1
            if end - 1 in prices
            else min((each.row for each in prices.values()), default=2)
        )
        raise bad_cell(path, number, "time", problem)
    rows = [prices[each] for each in range(first.interval, end)]
    if wrong := find_wrong_unit(rows, usual_price, "say what is usual in a column usual_price"):
        raise bad_cell(path, *wrong)
    return Tariff(np.array([row.import_price for row in rows]), np.array([row.export_price for row in rows]))


def _unknown(sites: Path, tariff_id: str, known: list[str]) -> BadInput:
    row = next(row for row in read_rows(sites, ("site_id",)) if tariff_id_in(row) == tariff_id)
    found = repr(tariff_id) if row.cells.get("tariff_id") else "none"
    return row.bad(
        "tariff_id", f"found {found}; expected one of the folder's tariffs: {', '.join(known[:10])}"
    )
