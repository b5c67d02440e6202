"""The options that say how to read a meter's file, for `farm import` and `fleet import`."""

from typing import TYPE_CHECKING, Annotated, Literal

import typer

from lowmere.cli.inputs import Insist, Timezone
from lowmere.cli.shared_options import with_options

if TYPE_CHECKING:
    from lowmere.farm.meter_files.rows import ImportOptions

Columns = list[str] | None


def _columns(what: str) -> object:
    return typer.Option(help=f"{what} Give its name or number, and repeat the option to add up several.")


def _import_options(
    time_column: Annotated[
        Columns,
        typer.Option(help="The column of times, by name or number. Repeat it for a date and a time of day."),
    ] = None,
    demand_column: Annotated[
        Columns, _columns("The column of all that the farm used, from its panels too.")
    ] = None,
    import_column: Annotated[Columns, _columns("The column of what came from the grid.")] = None,
    solar_column: Annotated[Columns, _columns("The column of the panels' output.")] = None,
    export_column: Annotated[Columns, _columns("The column of what went to the grid.")] = None,
    header_row: Annotated[
        int | None, typer.Option(min=1, help="The line that has the columns' names, if it is not found.")
    ] = None,
    unit: Annotated[
        str | None, typer.Option(help="kW, kWh, W or Wh, if the columns' names don't say.")
    ] = None,
    timezone: Timezone = None,
    time_format: Annotated[
        str | None,
        typer.Option(help="The form of the times, if it is not recognised, such as '%d-%b-%y %H:%M'."),
    ] = None,
    stamp: Annotated[
        Literal["start", "end"] | None,
        typer.Option(help="Which end of a row its time is. By default the file says, or else start."),
    ] = None,
    insist: Insist = False,
) -> "ImportOptions":
    from lowmere.farm.meter_files.rows import ImportOptions

    given = time_column, demand_column, import_column, solar_column, export_column
    times, demands, imports, solars, exports = (tuple(each or ()) for each in given)
    how = header_row, unit, timezone, time_format, stamp and stamp == "end", insist
    return ImportOptions(times, demands, imports, solars, exports, *how)


with_meter_options = with_options("options", _import_options)
