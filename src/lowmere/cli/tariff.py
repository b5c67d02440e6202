"""`lowmere tariff`: the prices that farms plan by."""

import csv
import math
from datetime import UTC, datetime
from itertools import pairwise
from pathlib import Path
from typing import Annotated, Any
from urllib.parse import urlencode

import typer

from lowmere.cli.remote import OPERATOR_TOML, Json, OperatorToml, ask, order, show
from lowmere.clock import INTERVAL_S, time_at
from lowmere.errors import UserError
from lowmere.tariff_checks import COLUMNS, USUAL_PRICE, PriceRow, find_gap, find_wrong_unit

tariff = typer.Typer(name="tariff", help="Load and show prices.", no_args_is_help=True)


@tariff.command()
def load(
    file: Annotated[
        Path, typer.Argument(help="CSV: time, import_price, export_price.", exists=True, dir_okay=False)
    ],
    usual_price: Annotated[
        float,
        typer.Option(
            help="Roughly what a kWh costs in your currency. Prices far beyond it are refused.",
            envvar="LOWMERE_USUAL_PRICE",
        ),
    ] = USUAL_PRICE,
    allow_gaps: Annotated[bool, typer.Option("--allow-gaps", help="Load prices that leave a gap.")] = False,
    config: OperatorToml = OPERATOR_TOML,
    json: Json = False,
) -> None:
    """Load prices per kWh, all or none. Rows are 15, 30 or 60 minutes apart, in UTC or with an offset."""
    if not 0 < usual_price < math.inf:
        raise UserError(f"--usual-price is {usual_price:g}, but must be a number above 0")
    given = sorted(_read(file))
    step = min((b.interval - a.interval for a, b in pairwise(given)), default=1)
    length = step if step in (2, 4) else 1
    rows = [row._replace(interval=row.interval + n) for row in given for n in range(length)]
    gap = None if allow_gaps else find_gap(rows, "use --allow-gaps")
    if problem := gap or find_wrong_unit(rows, usual_price, "say what is usual with --usual-price"):
        raise UserError(f"{file}, row {problem.row}, column {problem.column}: {problem.sentence}")
    prices = [{"time": time_at(row.interval)} | {key: getattr(row, key) for key in COLUMNS} for row in rows]
    query = urlencode({"usual_price": usual_price, "allow_gaps": str(allow_gaps).lower()})
    order(config, json, "POST", f"/api/v1/tariff?{query}", prices)


@tariff.command("show")
def show_tariff(
    days: Annotated[int, typer.Option(min=1)] = 2, config: OperatorToml = OPERATOR_TOML, json: Json = False
) -> None:
    """Print the known prices from today on, as CSV."""
    found = ask(config, "GET", f"/api/v1/tariff?days={days}", into=list[dict[str, Any]])
    columns = ("time", *COLUMNS)
    lines = [",".join(str(price[column]) for column in columns) for price in found]
    show(found, json, "\n".join([",".join(columns), *lines]))


def _read(path: Path) -> list[PriceRow]:
    rows: dict[float, PriceRow] = {}
    with path.open(newline="", encoding="utf-8-sig", errors="replace") as file:
        reader = csv.DictReader(file, restval="", skipinitialspace=True)
        try:
            for row in reader:
                time, prices = datetime.fromisoformat(row["time"]), [float(row[key]) for key in COLUMNS]
                time = time.replace(tzinfo=time.tzinfo or UTC).astimezone(UTC)
                if not all(map(math.isfinite, prices)):
                    raise ValueError("a price is not a finite number")
                interval, rest_s = divmod(time.timestamp(), INTERVAL_S)
                if rest_s:
                    raise ValueError(f"{row['time']} is not the start of a quarter of an hour")
                if interval in rows:
                    raise ValueError(f"{row['time']} comes twice")
                rows[interval] = PriceRow(int(interval), reader.line_num, *prices)
        except KeyError as error:
            raise UserError(f"{path} has no column {error}") from None
        except (ValueError, OverflowError, csv.Error) as error:
            raise UserError(f"{path}, row {reader.line_num}: {error}") from None
    if not rows:
        raise UserError(f"{path} holds no prices")
    return list(rows.values())
