"""`lowmere tariff`: the prices that farms plan by."""

import math
import time
from pathlib import Path
from typing import Annotated
from urllib.parse import urlencode

import typer

from lowmere.cli.inputs import Insist, Timezone, conclude
from lowmere.cli.remote import ApiClient
from lowmere.core.grid.plausibility import (
    COLUMNS,
    USUAL_PRICE,
    Doubt,
    find_gap,
    find_wrong_unit,
    likely_mistakes,
)
from lowmere.core.grid.time import time_at
from lowmere.errors import UserError
from lowmere.runtime.clock import INTERVAL_S

tariff = typer.Typer(name="tariff", help="Load and show prices.", no_args_is_help=True)


@tariff.command()
def load(
    api: ApiClient,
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
    timezone: Timezone = None,
    insist: Insist = False,
) -> None:
    """Load prices per kWh, all or none. Rows are 15, 30 or 60 minutes apart."""
    from lowmere.provision.review import KNOWN_TARIFF_COLUMNS, InputReview
    from lowmere.provision.tariff_file import TARIFF_COLUMNS, read_tariff
    from lowmere.runtime.tables.times import zone_named

    if not 0 < usual_price < math.inf:
        raise UserError(f"--usual-price is {usual_price:g}, but must be a number above 0")
    if not (rows := (found := read_tariff(file, zone_named(timezone))).by_interval()):
        raise UserError(f"{file} holds no prices")
    gap = None if allow_gaps else find_gap(rows, "use --allow-gaps")
    if problem := gap or find_wrong_unit(rows, usual_price, "say what is usual with --usual-price"):
        raise UserError(f"{file}, row {problem.row}, column {problem.column}: {problem.sentence}")
    review = InputReview()
    review.columns(file, TARIFF_COLUMNS, KNOWN_TARIFF_COLUMNS)
    review.add_prices(file, *likely_mistakes(rows, usual_price, int(time.time() // INTERVAL_S)))
    if found.tariff_id:
        sentence = f"found {found.tariff_id!r}, but all farms have one tariff, which this would replace."
        review.add(str(file), [Doubt("tariff_id", sentence)])
    conclude(review, insist)
    prices = [{"time": time_at(row.interval)} | {key: getattr(row, key) for key in COLUMNS} for row in rows]
    query = urlencode({"usual_price": usual_price, "allow_gaps": allow_gaps, "insist": insist}).lower()
    api.change("POST", f"tariff?{query}", prices)


@tariff.command("show")
def show_tariff(api: ApiClient, days: Annotated[int, typer.Option(min=1)] = 2) -> None:
    """Print the known prices from today on, as CSV."""
    found = api.ask("GET", f"tariff?days={days}")
    columns = ("time", *COLUMNS)
    lines = [",".join(str(price[column]) for column in columns) for price in found]
    api.show(found, "\n".join([",".join(columns), *lines]))
