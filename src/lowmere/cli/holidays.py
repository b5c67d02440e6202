"""`lowmere holidays`: the public holidays that farms' forecasts allow for."""

from pathlib import Path
from typing import Annotated

import typer

from lowmere.cli.remote import ApiClient

holidays = typer.Typer(name="holidays", help="Set and show public holidays.", no_args_is_help=True)


@holidays.command("set")
def set_holidays(
    api: ApiClient,
    file: Annotated[
        Path,
        typer.Argument(help="CSV with a column `date`, such as 2027-12-25.", exists=True, dir_okay=False),
    ],
) -> None:
    """Replace the public holidays. Each farm learns whether it keeps them. No price or limit changes."""
    api.say(api.client.holidays.set(file))


@holidays.command("show")
def show_holidays(api: ApiClient) -> None:
    """Print the public holidays, as CSV."""
    dates = [each.isoformat() for each in api.client.holidays.show()]
    api.show(dates, "\n".join(["date", *dates]))
