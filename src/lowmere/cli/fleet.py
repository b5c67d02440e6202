"""`lowmere fleet`, which generates a fleet folder or imports one."""

import json
from datetime import datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer
from typer.core import TyperGroup

from lowmere.cli.meter_options import with_meter_options
from lowmere.cli.progress import shown_progress

if TYPE_CHECKING:
    from lowmere.farm.meter_files.rows import ImportOptions

LONG_DAYS = 60  # beyond which a study takes long enough to mention


class _GeneratesByDefault(TyperGroup):
    """Lets `lowmere fleet OUT` stand for `lowmere fleet generate OUT`."""

    def parse_args(self, ctx: Any, args: list[str]) -> list[str]:
        if args and args[0] not in (*self.commands, "--help"):
            args = ["generate", *args]
        return super().parse_args(ctx, args)


fleet = typer.Typer(
    name="fleet",
    cls=_GeneratesByDefault,
    help="Make a fleet folder to study. `lowmere fleet OUT` is short for `lowmere fleet generate OUT`.",
    no_args_is_help=True,
)


@fleet.command()
def generate(
    out: Annotated[Path, typer.Argument(help="The fleet folder to write.", file_okay=False)],
    sites: Annotated[int, typer.Option(min=1, help="Farms in all. Each adds 50 kW of cap.")] = 900,
    feeders: Annotated[int, typer.Option(min=1, help="Feeders, of uneven sizes.")] = 1,
    days: Annotated[int, typer.Option(min=8, help="Days of traces. The first 7 are history.")] = 21,
    seed: Annotated[int, typer.Option(min=0, max=2**63 - 1, help="The same seed gives the same fleet.")] = 0,
    # These four are off by default, so that the plain fleet is the simplest: dairy farms, a cheap window and
    # no meter. Each gives a study another case. --market tries a rule on prices that change daily, 5 to 12%
    # of them negative. Use it for a co-op on such a tariff. See journal/fixes/inputs/synthetic-fleet.md.
    market: Annotated[bool, typer.Option("--market", help="Day-ahead prices, not a cheap window.")] = False,
    # With --drift, load grows 25%, and milking moves 2 hours. Use it to see whether learning and the check
    # keep up. See journal/fixes/inputs/synthetic-fleet.md.
    drift: Annotated[bool, typer.Option("--drift", help="Load grows and moves later in the day.")] = False,
    # --spiky shows a loss that dairy load hides: with no meter, 0.42 to 0.60 of the optimum against about
    # 0.90, under an earlier check. Use it for load like that of homes. See
    # journal/fixes/live-loop/spiky-fleet.md.
    spiky: Annotated[bool, typer.Option("--spiky", help="Load switches, and follows the weather.")] = False,
    # --meter runs the live loop: 0.896 of the optimum against 0.738, on 200 farms with a cheap window. Use it
    # if the real feeder will have meters. See journal/measurements/what-the-fixes-cost.md.
    meter: Annotated[bool, typer.Option("--meter", help="Give every feeder two meters.")] = False,
    start_hour: Annotated[int, typer.Option(min=0, max=23, help="Of the first round, UTC.")] = 0,
    force: Annotated[bool, typer.Option("--force", help="Write into a folder that is not empty.")] = False,
) -> None:
    """Generate a synthetic dairy fleet, with a faults.json."""
    from lowmere.lab.fleet import synthetic
    from lowmere.lab.fleet.folder import write_fleet
    from lowmere.lab.fleet.synthetic import modest_faults, starting_at

    if feeders > sites:
        raise typer.BadParameter("there are more feeders than sites", param_hint="--feeders")
    # A fleet folder may hold real meter readings, which can't be made again.
    if not force and out.exists() and any(out.iterdir()):
        raise typer.BadParameter(f"{out} is not empty; --force overwrites it", param_hint="OUT")
    made = synthetic.generate(
        sites, feeders, days, seed, market=market, drift=drift, spiky=spiky, meter=meter
    )
    made = starting_at(made, start_hour)
    try:
        write_fleet(made, out)
        (out / "faults.json").write_text(json.dumps(modest_faults(seed), indent=2) + "\n")
    except OSError as error:
        raise typer.BadParameter(str(error), param_hint="OUT") from None
    cap_mw = sum(feeder.cap_kw for feeder in made.feeders) / 1000
    where = "one feeder" if feeders == 1 else f"{feeders} feeders"
    typer.echo(f"Wrote {out}: {sites:,} farms on {where}, {cap_mw:g} MW, {made.rounds} rounds to run.")


@fleet.command("import")
@with_meter_options
def import_files(
    source: Annotated[
        Path,
        typer.Argument(help="A folder with feeders.csv, sites.csv, a tariff, and each farm's meter file."),
    ],
    out: Annotated[Path, typer.Option(help="The fleet folder to write. It must be new or empty.")],
    options: "ImportOptions",
    start: Annotated[
        datetime | None,
        typer.Option(
            formats=["%Y-%m-%d"], help="The first day to use.", show_default="the first in all files"
        ),
    ] = None,
    days: Annotated[
        int | None, typer.Option(min=8, help="Days to use. The first 7 are history.", show_default="all")
    ] = None,
    peak_kw: Annotated[
        float | None, typer.Option(min=0, help="Refuse a row above this, as `lowmere farm import` does.")
    ] = None,
) -> None:
    """Make a fleet from farms' own meter files, and suggest shares, for a trial on this machine alone.

    An option for reading the files applies to each file that it fits.
    """
    from lowmere.lab.fleet.importer import TrialOptions, import_fleet

    with shown_progress("Meter file") as show:
        made = import_fleet(source, out, TrialOptions(start and start.date(), days, peak_kw, options), show)
    for warning in made.warnings:
        typer.echo(f"Warning: {warning}", err=True)
    for line in made.summary:
        typer.echo(line)
    if made.days > LONG_DAYS:
        typer.echo("A study of so many days is slow. --start and --days choose fewer.")
    typer.echo(
        f"Wrote {out}. To see what the farms would save:\n"
        f"    lowmere study {out} --out {out}-run\n"
        f"    lowmere report {out}-run --battery-price PRICE_PER_KWH"
    )
