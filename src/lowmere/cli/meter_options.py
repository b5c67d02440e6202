"""The options that say how to read a meter's file, for `farm import` and `fleet import`."""

from typing import Annotated, Literal

import typer


def _columns(what: str) -> object:
    return typer.Option(help=f"{what} Give its name or number, and repeat the option to add up several.")


TimeColumns = Annotated[
    list[str] | None,
    typer.Option(help="The column of times, by name or number. Repeat it for a date and a time of day."),
]
DemandColumns = Annotated[
    list[str] | None, _columns("The column of all that the farm used, from its panels too.")
]
ImportColumns = Annotated[list[str] | None, _columns("The column of what came from the grid.")]
SolarColumns = Annotated[list[str] | None, _columns("The column of the panels' output.")]
ExportColumns = Annotated[list[str] | None, _columns("The column of what went to the grid.")]
HeaderRow = Annotated[
    int | None, typer.Option(min=1, help="The line that has the columns' names, if it is not found.")
]
Unit = Annotated[str | None, typer.Option(help="kW, kWh, W or Wh, if the columns' names don't say.")]
TimeFormat = Annotated[
    str | None, typer.Option(help="The form of the times, if it is not recognised, such as '%d-%b-%y %H:%M'.")
]
Stamp = Annotated[
    Literal["start", "end"] | None,
    typer.Option(help="Which end of a row its time is. By default the file says, or else start."),
]
