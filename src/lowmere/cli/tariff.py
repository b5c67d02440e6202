"""`lowmere tariff`: the prices that farms plan by."""

from pathlib import Path
from typing import Annotated

import typer

from lowmere.cli.inputs import Insist, Timezone
from lowmere.cli.remote import ApiClient, as_json
from lowmere.core.grid.plausibility import (
    COLUMNS,
    USUAL_PRICE,
)
from lowmere.core.grid.site import MAIN_TARIFF

tariff = typer.Typer(name="tariff", help="Set, load and show tariffs.", no_args_is_help=True)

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
    done = api.client.tariff.set(tariff_id, file, usual_price=usual_price, insist=insist)
    api.say(done.message)
    if done.follows_market:
        found = api.client.tariff.await_market(tariff_id)
        typer.echo(f"It has {found.summary}.", err=True)
        raise typer.Exit(int(found.awaits_market))


@tariff.command()
def unset(api: ApiClient, tariff_id: TariffId) -> None:
    """Take away what `set` gave a tariff. It keeps its past prices, and those that were loaded."""
    api.say(api.client.tariff.unset(tariff_id))


@tariff.command("list")
def list_tariffs(api: ApiClient) -> None:
    """Show each tariff, how many farms are on it, and how long its prices last."""
    listed = api.client.tariff.list()
    lines = (f"{each.tariff_id}  {each.farms} farm(s)  {each.summary}" for each in listed)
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
    done = api.client.tariff.load(
        file, tariff_id, usual_price=usual_price, allow_gaps=allow_gaps, timezone=timezone, insist=insist
    )
    api.say(done)


@tariff.command()
def unload(api: ApiClient, tariff_id: TariffId) -> None:
    """Drop a tariff's loaded prices from the next quarter-hour on, so that what was `set` holds."""
    api.say(api.client.tariff.unload(tariff_id))


@tariff.command("show")
def show_tariff(
    api: ApiClient,
    tariff_id: TariffId = MAIN_TARIFF,
    days: Annotated[int, typer.Option(min=1, help="How many days to print.")] = 2,
) -> None:
    """Print a tariff's known prices from today on, as CSV."""
    found = as_json(api.client.tariff.show(tariff_id, days))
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
    api.say(api.client.tariff.locale(timezone=timezone, currency=currency))
