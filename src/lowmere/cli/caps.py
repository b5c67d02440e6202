"""`lowmere caps`: temporary caps."""

from datetime import UTC, datetime
from typing import Annotated, Any

import typer

from lowmere.cli.inputs import Insist, insisting
from lowmere.cli.remote import OPERATOR_TOML, Json, OperatorToml, ask, feeder_path, order, segment, show
from lowmere.errors import UserError

caps = typer.Typer(name="caps", help="Set, schedule and cancel temporary caps.", no_args_is_help=True)


@caps.command()
def add(
    feeder: str,
    kw: float,
    start: Annotated[str | None, typer.Option(help="Such as 2027-06-01T17:00Z. Now, if left out.")] = None,
    end: Annotated[str | None, typer.Option(help="Until it is cancelled, if left out.")] = None,
    insist: Insist = False,
    config: OperatorToml = OPERATOR_TOML,
    json: Json = False,
) -> None:
    """Lower a feeder's cap, now or later. Shares scale with it. Times without an offset are UTC."""
    cap = {"cap_kw": kw, "start": _time(start, "--start"), "end": _time(end, "--end")}
    order(config, json, "POST", insisting(f"{feeder_path(feeder)}/caps", insist), cap)


@caps.command("list")
def list_caps(feeder: str, config: OperatorToml = OPERATOR_TOML, json: Json = False) -> None:
    """Show the temporary caps that are in force or to come."""
    found = ask(config, "GET", f"{feeder_path(feeder)}/caps", into=list[dict[str, Any]])
    lines = [
        f"{cap['id']}  {cap['cap_kw']:g} kW from {cap['start']} until {cap['end'] or 'further notice'}"
        for cap in found
    ]
    show(found, json, "\n".join(lines) or "There are no temporary caps.")


@caps.command()
def cancel(feeder: str, id: str, config: OperatorToml = OPERATOR_TOML, json: Json = False) -> None:
    """Cancel a temporary cap, by the id that `list` shows."""
    order(config, json, "DELETE", f"{feeder_path(feeder)}/caps/{segment(id)}")


def _time(text: str | None, option: str) -> datetime | None:
    if text is None:
        return None
    try:
        time = datetime.fromisoformat(text)
    except ValueError:
        raise UserError(f"{option}: {text!r} is not a time such as 2027-06-01T17:00Z") from None
    return time.replace(tzinfo=time.tzinfo or UTC)
