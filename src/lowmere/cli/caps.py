"""`lowmere caps`: temporary caps on feeders, branches and sites."""

from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated, Any

import typer

from lowmere.cli.inputs import FeederId, Insist, Timezone
from lowmere.cli.remote import ApiClient, as_json
from lowmere.errors import UserError

caps = typer.Typer(name="caps", help="Set, schedule and cancel temporary caps.", no_args_is_help=True)


@caps.command("add")
def add_cap(
    api: ApiClient,
    feeder: FeederId,
    kw: Annotated[float, typer.Argument(help="The most that it may import, or with --export, export.")],
    start: Annotated[str | None, typer.Option(help="Such as 2027-06-01T17:00Z. Now, if left out.")] = None,
    end: Annotated[str | None, typer.Option(help="Until it is cancelled, if left out.")] = None,
    timezone: Timezone = None,
    branch: Annotated[str, typer.Option(help="Cap only this branch of the feeder.")] = "",
    site: Annotated[str, typer.Option(help="Cap only this site of the feeder.")] = "",
    export: Annotated[bool, typer.Option("--export", help="Cap export, and not import.")] = False,
    insist: Insist = False,
) -> None:
    """Lower the cap of a feeder, a branch or one site, now or later."""
    first, last = _time(start, "--start", timezone), _time(end, "--end", timezone)
    api.say(
        api.client.caps.add(
            feeder, kw, start=first, end=last, branch=branch, site=site, export=export, insist=insist
        )
    )


@caps.command()
def load(
    api: ApiClient,
    file: Annotated[
        Path,
        typer.Argument(
            help="CSV: cap_kw, and feeder_id, branch_id, site_id, direction, start, end, days, months.",
            exists=True,
            dir_okay=False,
        ),
    ],
    feeder: Annotated[str, typer.Option(help="The feeder, if the file doesn't say.")] = "",
    timezone: Annotated[
        str | None, typer.Option(help="The zone of times that have no offset. For times of day, the co-op's.")
    ] = None,
    insist: Insist = False,
) -> None:
    """Load caps that repeat by day and month, or that have dates. A schedule replaces its target's last."""
    api.say(api.client.caps.load(file, feeder=feeder, timezone=timezone, insist=insist))


@caps.command("list")
def list_caps(api: ApiClient, feeder: FeederId) -> None:
    """Show the temporary caps that are in force or to come."""
    found = api.client.caps.list(feeder)
    api.show(found, "\n".join(map(_listed, as_json(found))) or "There are no temporary caps.")


@caps.command()
def cancel(
    api: ApiClient, feeder: FeederId, id: Annotated[str, typer.Argument(help="The cap's id.")]
) -> None:
    """Cancel a temporary cap or a schedule, by the id that `list` shows."""
    api.say(api.client.caps.cancel(feeder, id))


def _listed(cap: dict[str, Any]) -> str:
    schedule = cap.get("schedule")
    figure = f"a schedule in {schedule['timezone']}" if schedule else f"{cap['cap_kw']:g} kW"
    figure += " or more, in steps of 5 minutes," * bool(cap.get("steps_kw"))
    figure += " of export" * (cap.get("direction") == "export")
    lines = [
        f"{cap['id']}  {figure} from {cap['start']} until {cap['end'] or 'further notice'}"
        + (f"  OpenADR event {cap['event_id']}" if cap["event_id"] else "")
        + (f"  on branch {cap['branch_id']}" if cap["branch_id"] else "")
        + (f"  on site {cap['site_id']}" if cap.get("site_id") else "")
        + (f"  NOT HELD: {cap['unheld']}" if cap.get("unheld") else "")
    ]
    for each in schedule["periods"] if schedule else ():
        days, months = (" ".join(map(str, each.get(key) or ())) for key in ("days", "months"))
        hours = f"{each.get('start', '00:00')} to {each.get('end', '24:00')}"
        lines.append(f"        {each['cap_kw']:g} kW, {hours}, {days or 'every day'}")
        lines[-1] += f", in months {months}" * bool(months)
    return "\n".join(lines)


def _time(text: str | None, option: str, timezone: str | None) -> datetime | None:
    if text is None:
        return None
    from lowmere.runtime.tables.cells import unix_s
    from lowmere.runtime.tables.times import zone_named

    try:
        return datetime.fromtimestamp(unix_s(text, zone=zone_named(timezone)), UTC)
    except ValueError as error:
        raise UserError(f"{option}: {error}") from None
