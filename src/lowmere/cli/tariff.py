"""`lowmere tariff`: the prices that farms plan by."""

import csv
import math
from datetime import UTC, datetime, timedelta
from itertools import pairwise
from pathlib import Path
from typing import Annotated, Any

import typer

from lowmere.cli.remote import OPERATOR_TOML, Json, OperatorToml, ask, order, show
from lowmere.errors import UserError

tariff = typer.Typer(name="tariff", help="Load and show prices.", no_args_is_help=True)
PRICES = ("import_price", "export_price")
QUARTER = timedelta(minutes=15)


@tariff.command()
def load(
    file: Annotated[
        Path, typer.Argument(help="CSV: time, import_price, export_price.", exists=True, dir_okay=False)
    ],
    config: OperatorToml = OPERATOR_TOML,
    json: Json = False,
) -> None:
    """Load prices per kWh, all or none. Rows are 15, 30 or 60 minutes apart, in UTC or with an offset."""
    rows = _read(file)
    step = min((b - a for a, b in pairwise(sorted(rows))), default=QUARTER)
    quarters = {2 * QUARTER: 2, 4 * QUARTER: 4}.get(step, 1)
    prices = [{"time": time + n * QUARTER, **row} for time, row in rows.items() for n in range(quarters)]
    order(config, json, "POST", "/api/v1/tariff", prices)


@tariff.command("show")
def show_tariff(
    days: Annotated[int, typer.Option(min=1)] = 2, config: OperatorToml = OPERATOR_TOML, json: Json = False
) -> None:
    """Print the known prices from today on, as CSV."""
    found = ask(config, "GET", f"/api/v1/tariff?days={days}", into=list[dict[str, Any]])
    columns = ("time", *PRICES)
    lines = [",".join(str(price[column]) for column in columns) for price in found]
    show(found, json, "\n".join([",".join(columns), *lines]))


def _read(path: Path) -> dict[datetime, dict[str, float]]:
    rows: dict[datetime, dict[str, float]] = {}
    with path.open(newline="", encoding="utf-8-sig", errors="replace") as file:
        reader = csv.DictReader(file, restval="", skipinitialspace=True)
        try:
            for row in reader:
                time, prices = datetime.fromisoformat(row["time"]), {key: float(row[key]) for key in PRICES}
                time = time.replace(tzinfo=time.tzinfo or UTC).astimezone(UTC)
                if not all(map(math.isfinite, prices.values())):
                    raise ValueError("a price is not a finite number")
                if rows.setdefault(time, prices) is not prices:
                    raise ValueError(f"{row['time']} comes twice")
        except KeyError as error:
            raise UserError(f"{path} has no column {error}") from None
        except (ValueError, OverflowError, csv.Error) as error:
            raise UserError(f"{path}, row {reader.line_num}: {error}") from None
    if not rows:
        raise UserError(f"{path} holds no prices")
    return rows
