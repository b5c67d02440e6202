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
    find_gap,
    find_wrong_unit,
    likely_mistakes,
)
from lowmere.core.grid.site import MAIN_TARIFF
from lowmere.core.grid.time import time_at
from lowmere.errors import UserError
from lowmere.operator.connection import segment
from lowmere.runtime.clock import INTERVAL_S

tariff = typer.Typer(name="tariff", help="Set, load and show tariffs.", no_args_is_help=True)

FETCH_WAIT_S = 45.0
TariffId = Annotated[
    str, typer.Argument(metavar="TARIFF", help="Its tariff_id. Farms that name none have `main`.")
]
UsualPrice = Annotated[
    float,
    typer.Option(
        help="Roughly what a kWh costs in your currency. Prices far beyond it are refused.",
        envvar="LOWMERE_USUAL_PRICE",
    ),
]


@tariff.command("set")
def set_terms(
    api: ApiClient,
    tariff_id: TariffId,
    file: Annotated[
        Path, typer.Argument(help="TOML: see docs/how-to/tariffs.md.", exists=True, dir_okay=False)
    ],
    usual_price: UsualPrice = USUAL_PRICE,
    insist: Insist = False,
) -> None:
    """Set a tariff's repeating rates, and any day-ahead market whose prices the replicas fetch for it."""
    from lowmere.provision.review import InputReview
    from lowmere.provision.tariff_file import read_terms

    review, terms = InputReview(), read_terms(file)
    review.terms(file, _checked(usual_price))
    conclude(review, insist)
    query = urlencode({"usual_price": usual_price, "insist": insist}).lower()
    api.change("POST", f"tariffs/{segment(tariff_id)}?{query}", terms)
    if terms.day_ahead:
        _await_prices(api, tariff_id)


def _await_prices(api: ApiClient, tariff_id: str) -> None:
    """Say what the first fetch has brought. An error waits a little, since another replica may succeed."""
    deadline_s = time.monotonic() + FETCH_WAIT_S
    while True:
        (found,) = (each for each in api.ask("GET", "tariffs") if each["tariff_id"] == tariff_id)
        if found["fetch_error"]:
            deadline_s = min(deadline_s, time.monotonic() + FETCH_WAIT_S / 5)
        if not found["awaits_market"] or time.monotonic() > deadline_s:
            typer.echo(f"It has {found['summary']}.", err=True)
            raise typer.Exit(1 if found["awaits_market"] else 0)
        time.sleep(0.5)


@tariff.command()
def unset(api: ApiClient, tariff_id: TariffId) -> None:
    """Take away what `set` gave a tariff. It keeps its past prices, and those that were loaded."""
    api.change("DELETE", f"tariffs/{segment(tariff_id)}")


@tariff.command("list")
def list_tariffs(api: ApiClient) -> None:
    """Show each tariff, how many farms are on it, and how long its prices last."""
    listed = api.ask("GET", "tariffs")
    lines = ("{tariff_id}  {farms} farm(s)  {summary}".format_map(each) for each in listed)
    api.show(listed, "\n".join(lines) or "There are no tariffs.")


@tariff.command()
def load(
    api: ApiClient,
    file: Annotated[
        Path,
        typer.Argument(
            help="CSV: time, import_price, export_price; and if wanted tariff_id.",
            exists=True,
            dir_okay=False,
        ),
    ],
    usual_price: UsualPrice = USUAL_PRICE,
    allow_gaps: Annotated[bool, typer.Option("--allow-gaps", help="Load prices that leave a gap.")] = False,
    timezone: Timezone = None,
    insist: Insist = False,
    tariff_id: Annotated[
        str, typer.Option(help="Whose prices they are, if the file doesn't say.")
    ] = MAIN_TARIFF,
) -> None:
    """Load prices per kWh, all or none. Rows are 15, 30 or 60 minutes apart."""
    from lowmere.provision.review import KNOWN_TARIFF_COLUMNS, InputReview
    from lowmere.provision.tariff_file import TARIFF_COLUMNS, by_interval, read_tariff
    from lowmere.runtime.tables.times import zone_named

    _checked(usual_price)
    tariffs, _, currency = read_tariff(file, zone_named(timezone), tariff_id, allow_gaps, is_one_load=True)
    if not tariffs:
        raise UserError(f"{file} holds no prices")
    if tariff_id != MAIN_TARIFF and tariffs.keys() != {tariff_id}:
        raise UserError(f"{file}, column tariff_id: the file names its tariffs, so leave out --tariff-id")
    review, prices = InputReview(), []
    review.columns(file, TARIFF_COLUMNS, KNOWN_TARIFF_COLUMNS)
    for name, given in tariffs.items():
        rows = by_interval(given)
        gap = None if allow_gaps else find_gap(rows, "use --allow-gaps")
        if problem := gap or find_wrong_unit(rows, usual_price, "say what is usual with --usual-price"):
            raise UserError(f"{file}, row {problem.row}, column {problem.column}: {problem.sentence}")
        review.add_prices(file, *likely_mistakes(rows, usual_price, int(time.time() // INTERVAL_S)))
        named = {} if name == MAIN_TARIFF else {"tariff_id": name}
        prices += [
            {"time": time_at(row.interval), **named} | {key: getattr(row, key) for key in COLUMNS}
            for row in rows
        ]
    conclude(review, insist)
    query = urlencode({"usual_price": usual_price, "allow_gaps": allow_gaps, "insist": insist}).lower()
    api.change("POST", f"tariff?{query}&currency={segment(currency)}", prices)


def _checked(usual_price: float) -> float:
    if not 0 < usual_price < math.inf:
        raise UserError(f"--usual-price is {usual_price:g}, but must be a number above 0")
    return usual_price


@tariff.command()
def unload(api: ApiClient, tariff_id: TariffId) -> None:
    """Drop a tariff's loaded prices from the next quarter-hour on, so that what was `set` holds."""
    api.change("DELETE", f"tariff?tariff_id={segment(tariff_id)}")


@tariff.command("show")
def show_tariff(
    api: ApiClient,
    tariff_id: TariffId = MAIN_TARIFF,
    days: Annotated[int, typer.Option(min=1, help="How many days to print.")] = 2,
) -> None:
    """Print a tariff's known prices from today on, as CSV."""
    found = api.ask("GET", f"tariff?days={days}&tariff_id={segment(tariff_id)}")
    columns = ("time", *COLUMNS)
    lines = [",".join(str(price[column]) for column in columns) for price in found]
    api.show(found, "\n".join([",".join(columns), *lines]))


@tariff.command()
def locale(
    api: ApiClient,
    timezone: Annotated[str | None, typer.Option(help="The farms' time zone, such as Europe/Dublin.")] = None,
    currency: Annotated[
        str | None, typer.Option(help="The currency of prices and battery wear, such as EUR.")
    ] = None,
) -> None:
    """Set the co-op's time zone or its currency. No price is moved or converted."""
    api.change("POST", "locale", {"timezone": timezone, "currency": currency})
